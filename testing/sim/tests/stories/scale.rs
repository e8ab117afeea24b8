//! The three failures that appear only at scale, with as many clients as a render farm has.
//! Times are virtual: they show what waits for what, and nothing of CPU.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use baton_client::Access;
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::{Id, Kind, ShardId};
use baton_shard::{Effect, Event};
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::world::{Rule, Traffic, ms, now, secs, sleep, world};
use futures::future::join_all;

use crate::stage::*;

#[derive(Clone, Default)]
struct Waits(Rc<RefCell<Vec<Duration>>>);

impl Waits {
    async fn time(&self, work: impl Future) {
        let took = timed(work).await;
        self.0.borrow_mut().push(took);
    }

    fn count(&self) -> usize {
        self.0.borrow().len()
    }

    fn percentile(&self, percent: usize) -> Duration {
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
}

/// Returns the 99th percentile of `fsync`, the longest, and the longest pause.
fn flush_move(twist: Twist) -> [Duration; 3] {
    tell_once(0, Settings::default(), async move |stage| {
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
            stage.move_to(to).await;
            sleep(secs(2)).await;
        }
        programs.await;
        let figures = [waits.percentile(99), waits.percentile(100), longest_pause(&stage)];
        println!(
            "flush-move, {twist:?}: {} syncs; p99, longest, pause: {figures:.1?}",
            waits.count()
        );
        figures
    })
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
    let [still, ..] = flush_move(Twist::NoMoves);
    for twist in [Twist::Plain, Twist::NoticesDropped, Twist::SomeFrozen] {
        let [p99, longest, pause] = flush_move(twist);
        assert!(p99 <= 2 * still && longest < ms(100) && pause < ms(100), "{twist:?}");
    }
}

#[test]
fn flush_move_while_the_exporter_or_the_importer_is_killed() {
    let [_, longest, _] = flush_move(Twist::ServersKilled);
    assert!(longest < 2 * READ_LEASE + secs(2));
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

/// Returns the messages for each call, and the 99th percentile of a call.
fn storm(duration: Duration, moves_per_minute: u32) -> (f64, Duration) {
    const SERVERS: u64 = 24;
    tell_once(
        0,
        Settings { servers: SERVERS as usize, ..Settings::default() },
        async move |stage| {
            let (dice, founder) = (&world().dice, stage.cluster.client());
            let mkdir = async |dir, text: String| {
                founder.create(dir, &name(&text), Kind::Directory).await.unwrap().id
            };
            let (mut dirs, mut shots) = (Vec::new(), Vec::<Rc<Vec<Id>>>::new());
            for server in 0..SERVERS {
                let sequence = mkdir(Id::ROOT, format!("sequence{server}")).await;
                stage.operator.client.move_dir(sequence, ShardId(server as u16)).await.unwrap();
                dirs.push(sequence);
                for shot in 0..2 {
                    let shot = mkdir(sequence, format!("shot{shot}")).await;
                    let mut files = Vec::new();
                    for number in 0..40 {
                        files.push(
                            founder
                                .create(shot, &name(&format!("f{number}")), Kind::File)
                                .await
                                .unwrap()
                                .id,
                        );
                    }
                    dirs.push(shot);
                    shots.push(files.into());
                }
            }
            founder.client.shutdown().await.unwrap();

            let (waits, start) = (Waits::default(), now() + secs(3));
            let programs = join_all((0..4300).map(|number| {
                let (files, waits) = (shots[number % shots.len()].clone(), waits.clone());
                stage.cluster.client().spawn(async move |client| {
                    let dice = &world().dice;
                    while now() < start + duration {
                        let (file, access) = (
                            dice.pick(&files),
                            dice.weighted(&[(Access::Read, 9), (Access::Write, 1)]),
                        );
                        let call = async {
                            let file = client.open(file, access);
                            match access {
                                Access::Read => file.read(0..2).await.map(drop).unwrap(),
                                Access::Write => {
                                    file.write(0..2).await.and(file.sync().await).unwrap()
                                }
                            }
                        };
                        if now() < start {
                            call.await
                        } else {
                            waits.time(call).await
                        }
                        sleep(dice.up_to(secs(2))).await;
                    }
                })
            }));
            sleep(start - now()).await;
            let messages = Tally::messages();
            while moves_per_minute > 0 && now() < start + duration {
                stage.cluster.wish(dice.pick(&dirs), ShardId(dice.below(SERVERS) as u16));
                sleep(secs(60) / moves_per_minute).await;
            }
            programs.await;

            let (per_call, p99) =
                (messages.get() as f64 / waits.count() as f64, waits.percentile(99));
            let subtrees: usize =
                stage.cluster.running().iter().map(|it| it.status().subtrees.len()).sum();
            let moves = world().trace.counted("move: completed") - SERVERS - 2;
            println!(
                "storm, {moves} moves: {} calls, {per_call:.3} messages each, p99 {p99:.1?}, {subtrees} subtrees",
                waits.count()
            );
            assert!(subtrees <= dirs.len() + 5);
            (per_call, p99)
        },
    )
}

/// `STORM_SECONDS=600` makes it the whole ten minutes, and `STORM_MOVES` sets the moves a minute.
#[test]
fn storm_of_60_moves_a_minute_under_4300_clients() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let duration = secs(setting("STORM_SECONDS", 20).into());
    let calm = std::thread::spawn(move || storm(duration, 0));
    let ((messages, p99), (calm_messages, calm_p99)) =
        (storm(duration, setting("STORM_MOVES", 60)), calm.join().unwrap());
    assert!(messages <= 1.1 * calm_messages && p99 <= calm_p99 * 3 / 2);
}
