//! The three failures that appear only at scale, with as many clients as a render farm has.
//! Times are virtual: they show what waits for what, and nothing of CPU.

mod bursts;
mod fanout;
mod storm;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use baton_client::Access;
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::store::StoreOp;
use baton_protocol::{Kind, ShardId};
use baton_shard::{Effect, Event};
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::world::{Rule, Traffic, ms, now, secs, sleep, world};
use futures::future::join_all;

use crate::stage::*;

#[derive(Clone, Default)]
pub struct Waits(Rc<RefCell<Vec<Duration>>>);

impl Waits {
    pub async fn time(&self, work: impl Future) {
        let took = timed(work).await;
        self.0.borrow_mut().push(took);
    }

    pub fn count(&self) -> usize {
        self.0.borrow().len()
    }

    pub fn percentile(&self, percent: usize) -> Duration {
        let mut waits = self.0.borrow_mut();
        waits.sort_unstable();
        waits[(waits.len() - 1) * percent / 100]
    }
}

fn longest_pause(stage: &Stage) -> Duration {
    let pause = |(.., event): &(_, _, Event)| match event {
        Event::Moved { pause, .. } => *pause,
        _ => Duration::ZERO,
    };
    stage.cluster.events.borrow().iter().map(pause).max().unwrap_or_default()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Twist {
    NoMoves,
    Plain,
    NoticesDropped,
    SomeFrozen,
    /// The exporter and the importer by turns, a little further into each move.
    ServersKilled,
    /// A, the exporter, or B, the importer, at one of the [`STEPS`] of the first move.
    Killed(ShardId, &'static str),
}

const STEPS: [&str; 8] = [
    "offer",
    "accept",
    "logging the export",
    "bundle",
    "importing",
    "logging the import",
    "imported",
    "moved",
];

/// Returns the 99th percentile of `fsync`, the longest, and the longest pause.
fn flush_move(log: Log, twist: Twist) -> [Duration; 3] {
    tell_once(0, log.settings(&Settings::default()), async move |stage| {
        let clients: Vec<Actor> = (0..2000).map(|_| stage.cluster.client()).collect();
        let (waits, until, shot) = (Waits::default(), now() + secs(12), stage.shot);
        let programs = clients.iter().map(|client| {
            let (waits, timed) = (waits.clone(), client.number % 100 > 1);
            client.spawn(async move |client| {
                let (dice, log) = (&world().dice, name(&format!("log{}", client.number / 2)));
                let file = match client.number % 2 {
                    0 => client.create_open(shot, &log).await.ok(),
                    _ => None,
                };
                while now() < until {
                    sleep(dice.up_to(secs(1))).await;
                    let Some(file) = &file else {
                        // Without the notices the link's contract is broken, and caches with it.
                        let found = client.client.lookup(shot, &log).await.unwrap().value;
                        if let Some(entry) =
                            found.filter(|_| twist != Twist::NoticesDropped && timed)
                        {
                            client.stat(entry.id).await.unwrap();
                        }
                        continue;
                    };
                    file.append(2).await.unwrap();
                    let syncing = async { file.sync().await.unwrap() };
                    if timed { waits.time(syncing).await } else { syncing.await }
                }
            })
        });
        let programs = join_all(programs);

        let _notices = Rule::lose(move |traffic| {
            let is_notice = matches!(
                traffic,
                Traffic::Down { message: ToClient::Moved { .. } | ToClient::Adopted { .. }, .. }
            );
            is_notice && twist == Twist::NoticesDropped
        });
        sleep(secs(1)).await;
        for client in clients.iter().filter(|it| twist == Twist::SomeFrozen && it.number % 200 < 2)
        {
            stage.cluster.pause_client(client).heal_after(secs(10));
        }
        for (round, to) in
            [B, A, B, A, B].into_iter().enumerate().filter(|_| twist != Twist::NoMoves)
        {
            if twist == Twist::ServersKilled && round % 2 == 0 {
                kill_during_move(&stage, round);
            }
            if let (Twist::Killed(victim, step), 0) = (twist, round) {
                kill_at(&stage, victim, step);
            }
            stage.move_to(to).await;
            sleep(secs(2)).await;
        }
        programs.await;
        if let Twist::Killed(..) = twist {
            assert_eq!(world().trace.counted("fault: server killed"), 1, "{twist:?}");
        }
        let figures = [waits.percentile(99), waits.percentile(100), longest_pause(&stage)];
        println!(
            "flush-move on {log:?}, {twist:?}: {} syncs; p99, longest, pause: {figures:.1?}",
            waits.count()
        );
        figures
    })
}

fn kill_at(stage: &Stage, victim: ShardId, step: &'static str) {
    let (cluster, shot) = (stage.cluster.clone(), stage.shot);
    stage.cluster.set_tripwire(move |running, effect| {
        let reached = match effect {
            Effect::Peer { message, .. } => message.kind(),
            Effect::Report(Event::Imported { .. }) => "importing",
            Effect::Report(Event::Moved { .. }) => "moved",
            Effect::Keeper { .. } => {
                match (running.id, running.status().subtrees.contains(&shot)) {
                    (A, false) => "logging the export",
                    (B, true) => "logging the import",
                    _ => return true,
                }
            }
            _ => return true,
        };
        if reached == step {
            cluster.kill_server(cluster.host(victim).server).heal_after(secs(20));
        }
        reached != step
    });
}

fn kill_during_move(stage: &Stage, round: usize) {
    let cluster = stage.cluster.clone();
    stage.cluster.set_tripwire(move |_, effect| {
        let victim = match (round, effect) {
            (0, Effect::Report(Event::Exported { .. })) => A,
            (2, Effect::Report(Event::Exported { .. }))
            | (4, Effect::Report(Event::Imported { .. })) => B,
            _ => return true,
        };
        cluster.kill_server(cluster.host(victim).server).heal_after(secs(20));
        (0..3).filter(|_| round > 0).for_each(|server| cluster.revive(server));
        false
    });
}

#[test]
fn flush_move_2000_clients_and_half_of_them_sync() {
    // Keepers make a sync quicker, and a move still waits for the store. So that sets the bound for both logs.
    let [still, ..] = flush_move(Log::Objects, Twist::NoMoves);
    let on_keepers =
        [Twist::Plain, Twist::NoticesDropped, Twist::SomeFrozen].map(|it| (Log::Keepers, it));
    for (log, twist) in [(Log::Objects, Twist::Plain)].into_iter().chain(on_keepers) {
        let [p99, longest, pause] = flush_move(log, twist);
        assert!(p99 <= 2 * still && longest < ms(100) && pause < ms(100), "{twist:?}");
    }
}

#[test]
fn moves_at_most_double_a_sync_on_keepers() {
    let [[still, ..], [moving, ..]] =
        [Twist::NoMoves, Twist::Plain].map(|it| flush_move(Log::Keepers, it));
    baton_known_bugs::expect_failure("P1632", "moves take a sync", || {
        assert!(moving <= 2 * still, "moves take a sync from {still:?} to {moving:?}");
    });
}

#[test]
fn flush_move_while_the_exporter_or_the_importer_is_killed() {
    let [_, longest, _] = flush_move(Log::Keepers, Twist::ServersKilled);
    assert!(longest < 2 * READ_LEASE + secs(2));
}

#[test]
#[ignore = "a minute of CPU; scripts/campaign runs it"]
fn flush_move_while_either_side_is_killed_at_each_step() {
    for (victim, step) in STEPS.into_iter().flat_map(|step| [(A, step), (B, step)]) {
        let [_, longest, _] = flush_move(Log::Keepers, Twist::Killed(victim, step));
        assert!(longest < READ_LEASE + secs(2), "{victim} at {step}");
    }
}

#[test]
fn a_move_carries_and_reads_nothing_of_20000_cold_files() {
    tell_once(0, Settings::default(), async |stage| {
        let cost = async |to| {
            let pages = Tally::of(|traffic| {
                matches!(traffic, Traffic::Store { op: StoreOp::Get { key } | StoreOp::Put { key, .. }, .. }
                    if key.starts_with("dir/") || key.starts_with("leaf/"))
            });
            stage.cluster.events.take();
            stage.move_to(to).await;
            sleep(ms(100)).await;
            let is_heavy = |event: &Event| matches!(event, Event::Moved { bytes: 20_000.., .. });
            assert_eq!(stage.cluster.count_events(is_heavy), 0, "a byte for each file");
            (longest_pause(&stage), pages.get())
        };
        sleep(secs(30)).await;
        let ((empty, _), client) = (cost(B).await, stage.cluster.client());
        for number in 0..200 {
            let dir = name(&format!("take{number}"));
            let dir = client.create(stage.shot, &dir, Kind::Directory).await.unwrap().id;
            let names: Vec<_> = (0..100).map(|number| name(&format!("f{number}"))).collect();
            join_all(names.iter().map(|name| client.create(dir, name, Kind::File))).await;
        }
        client.client.shutdown().await.unwrap();
        sleep(secs(30)).await;
        let (full, pages) = cost(A).await;
        println!("cold files: a pause of {empty:.1?} with none, and of {full:.1?} with 20,000");
        assert!(pages == 0 && full < empty * 3 / 2, "{pages} pages");
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Laggards {
    None,
    Frozen,
    Slow,
    Mute,
    FrozenAndTheFileMoves,
}

fn fanout(laggards: Laggards) -> Duration {
    tell_once(0, Settings::default(), async move |stage| {
        let (readers, file): (Vec<Actor>, _) =
            ((0..3000).map(|_| stage.cluster.client()).collect(), stage.file);
        let until = now() + secs(7);
        let programs = join_all(readers.iter().map(|reader| {
            reader.spawn(async move |reader| {
                let file = reader.open(file, Access::Read);
                while now() < until {
                    file.read(0..1).await.unwrap();
                    sleep(world().dice.up_to(secs(2))).await;
                }
            })
        }));
        sleep(secs(1)).await;
        let mut rules = Vec::new();
        for reader in readers.iter().step_by(100) {
            match laggards {
                Laggards::None => {}
                Laggards::Slow => stage.cluster.slow_client(reader, secs(3)).heal_after(secs(4)),
                Laggards::Mute => rules.push(Rule::lose(sent_by(reader, None, |it| {
                    matches!(it, ToShard::Revoked { .. })
                }))),
                _ => stage.cluster.pause_client(reader).heal_after(secs(4)),
            }
        }
        let requests =
            Tally::of(|it| matches!(it, Traffic::Up { message: ToShard::Request(_), .. }));
        let (took, ()) = futures::join!(stage.publish(), async {
            sleep(ms(5)).await;
            let neighbour =
                stage.operator.create_open(stage.shot, &name("neighbour")).await.unwrap();
            let held_up =
                timed(async { neighbour.append(1).await.and(neighbour.sync().await).unwrap() });
            assert!(held_up.await < ms(50));
            if laggards == Laggards::FrozenAndTheFileMoves {
                stage.move_to(B).await;
            }
        });
        programs.await;
        println!(
            "fanout, {laggards:?}: the writer waited {took:.1?}; {} requests followed",
            requests.get()
        );
        assert!(requests.get() < 8 * 3000, "the readers came back in a storm");
        assert_eq!(world().trace.counted("lease: holds expired"), 0);
        took
    })
}

#[test]
fn fanout_to_3000_healthy_readers() {
    assert!(fanout(Laggards::None) < ms(50));
}

#[test]
fn fanout_to_3000_readers_of_whom_30_lag() {
    for laggards in
        [Laggards::Frozen, Laggards::Slow, Laggards::Mute, Laggards::FrozenAndTheFileMoves]
    {
        assert!(fanout(laggards) < ONE_LEASE, "{laggards:?}");
    }
}
