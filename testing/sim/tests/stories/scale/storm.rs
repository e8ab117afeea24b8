//! Busy subtrees, nested and opposing, that keep moving between 24 servers under 4,300 clients.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use baton_client::Access;
use baton_protocol::message::ToClient;
use baton_protocol::{Id, Kind, ShardId};
use baton_shard::{Effect, Event, Limits, Status};
use baton_sim::history::Victim;
use baton_sim::nodes::{Settings, name};
use baton_sim::world::{Rule, Traffic, ms, now, secs, sleep, world};
use futures::future::join_all;

use super::Waits;
use crate::stage::*;

const SERVERS: u64 = 24;

struct Storm {
    stage: Stage,
    /// Sequences, and the two shots in each.
    dirs: Vec<Id>,
    shots: Vec<Rc<Vec<Id>>>,
    waits: Waits,
}

/// What must not grow with the number of moves.
#[derive(Clone, Copy, Debug)]
struct Weight {
    subtrees: u64,
    capabilities: u64,
    /// All the logged state, completion records too.
    checkpoint_bytes: u64,
    /// What takeovers would have to replay.
    log_records: u64,
}

struct Figures {
    messages_per_call: f64,
    p99: Duration,
    /// After each tenth of the run.
    weights: Vec<Weight>,
}

fn in_a_farm<T: 'static>(story: impl AsyncFnOnce(Storm) -> T + Clone + 'static) -> T {
    let settings = Settings { servers: SERVERS as usize, ..Settings::default() };
    tell_once(0, settings, async move |stage| story(Storm::lay_out(stage).await).await)
}

impl Storm {
    async fn lay_out(stage: Stage) -> Storm {
        let founder = stage.cluster.client();
        let create = async |dir, text: String, kind| {
            founder.create(dir, &name(&text), kind).await.unwrap().id
        };
        let (mut dirs, mut shots) = (Vec::new(), Vec::new());
        for server in 0..SERVERS {
            let sequence = create(Id::ROOT, format!("sequence{server}"), Kind::Directory).await;
            stage.operator.client.move_dir(sequence, ShardId(server as u16)).await.unwrap();
            dirs.push(sequence);
            for shot in 0..2 {
                let shot = create(sequence, format!("shot{shot}"), Kind::Directory).await;
                let mut files = Vec::new();
                for number in 0..40 {
                    files.push(create(shot, format!("f{number}"), Kind::File).await);
                }
                dirs.push(shot);
                shots.push(files.into());
            }
        }
        founder.client.shutdown().await.unwrap();
        Storm { stage, dirs, shots, waits: Waits::default() }
    }

    /// The clients begin now, and their calls are timed from `start`.
    fn work(&self, start: Duration, duration: Duration) -> impl Future + use<> {
        join_all((0..4300).map(|number| {
            let (files, waits) =
                (self.shots[number % self.shots.len()].clone(), self.waits.clone());
            self.stage.cluster.client().spawn(async move |client| {
                let dice = &world().dice;
                while now() < start + duration {
                    let file = dice.pick(&files);
                    let access = dice.weighted(&[(Access::Read, 9), (Access::Write, 1)]);
                    let call = async {
                        let file = client.open(file, access);
                        match access {
                            Access::Read => file.read(0..2).await.map(drop).unwrap(),
                            Access::Write => file.write(0..2).await.and(file.sync().await).unwrap(),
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
        }))
    }

    fn total(&self, of: impl Fn(Status) -> u64) -> u64 {
        self.stage.cluster.running().iter().map(|running| of(running.status())).sum()
    }

    fn weigh(&self) -> Weight {
        let store = &world().store;
        Weight {
            subtrees: self.total(|status| status.subtrees.len() as u64),
            capabilities: self.total(|status| status.capabilities),
            checkpoint_bytes: store.list("snap/").iter().map(|(_, bytes)| *bytes as u64).sum(),
            // The shard weighs a run so.
            log_records: (store.list("log/").len() + 16 * store.list("run/").len()) as u64,
        }
    }
}

fn storm(duration: Duration, moves_per_minute: u32) -> Figures {
    in_a_farm(async move |storm| {
        let (dice, start) = (&world().dice, now() + secs(3));
        let programs = storm.work(start, duration);
        sleep(start - now()).await;
        let (messages, moved) = (Tally::messages(), world().trace.counted("move: completed"));
        let moving = async {
            while moves_per_minute > 0 && now() < start + duration {
                storm
                    .stage
                    .cluster
                    .wish(dice.pick(&storm.dirs), ShardId(dice.below(SERVERS) as u16));
                sleep(secs(60) / moves_per_minute).await;
            }
        };
        let weighing = (1..=10).map(async |tenth| {
            sleep(duration * tenth / 10).await;
            storm.weigh()
        });
        let (weights, ..) = futures::join!(join_all(weighing), moving, programs);

        let (calls, p99) = (storm.waits.count(), storm.waits.percentile(99));
        let messages_per_call = messages.get() as f64 / calls as f64;
        let moves = world().trace.counted("move: completed") - moved;
        println!(
            "storm, {moves} moves: {calls} calls, {messages_per_call:.3} messages each, p99 {p99:.1?}"
        );
        assert!(storm.weigh().subtrees as usize <= storm.dirs.len() + 5);
        Figures { messages_per_call, p99, weights }
    })
}

fn storms<const N: usize>(duration: Duration, rates: [u32; N]) -> [Figures; N] {
    let runs = rates.map(|rate| std::thread::spawn(move || storm(duration, rate)));
    runs.map(|run| run.join().unwrap())
}

impl Figures {
    fn is_as_good_as(&self, calm: &Figures) -> bool {
        self.messages_per_call <= 1.1 * calm.messages_per_call && self.p99 <= calm.p99 * 3 / 2
    }
}

#[test]
fn of_60_moves_a_minute_for_20_seconds() {
    let [calm, stormy] = storms(secs(20), [0, 60]);
    assert!(stormy.is_as_good_as(&calm));
}

#[test]
#[ignore = "several minutes; scripts/campaign runs it"]
fn of_60_moves_a_minute_for_10_minutes() {
    let [calm, stormy] = storms(secs(600), [0, 60]);
    let (halfway, end) = (stormy.weights[4], stormy.weights[9]);
    println!("storm: halfway {halfway:?}, at the end {end:?}, without moves {:?}", calm.weights[9]);
    assert!(stormy.is_as_good_as(&calm));
    // In the first minutes each shard is still meeting sessions, and each shot is leaving home.
    let is_flat = |of: fn(Weight) -> u64| of(end) <= of(halfway) * 5 / 4;
    assert!(is_flat(|it| it.subtrees) && is_flat(|it| it.capabilities));
    assert!(is_flat(|it| it.checkpoint_bytes));
    assert!(end.log_records <= SERVERS * Limits::default().log_records);
}

#[test]
#[ignore = "it measures; scripts/campaign runs it"]
fn of_ever_more_moves_degrades_in_the_end() {
    let rates = [0, 60, 120, 240, 1200, 6000];
    let runs = storms(secs(20), rates);
    let last = rates.iter().zip(&runs).take_while(|(_, run)| run.is_as_good_as(&runs[0])).last();
    let (last, _) = last.unwrap();
    println!("storm: within the limits up to {last} moves a minute, of {rates:?}");
    assert!((60..6000).contains(last));
}

/// The traffic around the move of one shot.
#[derive(Debug)]
struct Surge {
    /// In each of the ten seconds after the move was asked for. Redirects are left out, and so is the copy of its
    /// request that each comes with.
    messages: Vec<u64>,
    /// The same for two seconds, a little later.
    messages_afterwards: u64,
    most_redirects: u64,
    most_queued: u64,
    bundles: u64,
}

/// A stalled importer has accepted and then hears nothing, so the shot has no owner for ten seconds.
fn move_a_shot(is_stalled: bool) -> Surge {
    in_a_farm(async move |storm| {
        let (cluster, shot, importer) = (&storm.stage.cluster, storm.dirs[1], ShardId(5));
        let programs = storm.work(now(), secs(20));
        sleep(secs(6)).await;
        let all = Tally::messages();
        let redirects =
            Tally::of(|it| matches!(it, Traffic::Down { message: ToClient::Redirect { .. }, .. }));
        let (most_redirects, others) = (Cell::new(0), || all.get() - 2 * redirects.get());
        let rate_over = async |seconds| {
            let (before, redirected) = (others(), redirects.get());
            sleep(secs(seconds)).await;
            most_redirects.set(most_redirects.get().max((redirects.get() - redirected) / seconds));
            (others() - before) / seconds
        };

        let (over, exporter) = (cluster.trouble(Victim::Service), cluster.host(ROOT));
        let exports = exporter.status().counters.exports;
        let deaf = Rule::lose(move |traffic| {
            matches!(traffic, Traffic::Peer { from: ROOT, to } if to == importer)
                && is_stalled
                && exporter.status().counters.exports > exports
        });
        let bundles = Rc::new(Cell::new(0));
        let sent = bundles.clone();
        cluster.set_tripwire(move |_, effect| {
            let is_bundle =
                matches!(effect, Effect::Peer { message, .. } if message.kind() == "bundle");
            sent.set(sent.get() + u64::from(is_bundle));
            true
        });
        cluster.events.take();
        cluster.wish(shot, importer);
        let (mut messages, mut most_queued) = (Vec::new(), 0);
        for _ in 0..10 {
            messages.push(rate_over(1).await);
            most_queued = most_queued.max(storm.total(|status| status.waiting));
        }
        let imported = |event: &Event| matches!(event, Event::Imported { .. });
        assert_eq!(cluster.count_events(imported), usize::from(!is_stalled));
        drop(deaf);
        over();
        sleep(ms(1500)).await;
        assert_eq!(cluster.count_events(imported), 1);
        let messages_afterwards = rate_over(2).await;
        programs.await;
        let (most_redirects, bundles) = (most_redirects.get(), bundles.get());
        Surge { messages, messages_afterwards, most_redirects, most_queued, bundles }
    })
}

/// It is held against the same seconds of a run with no stall, in which single seconds differ from their mean by 5%.
#[test]
fn a_stalled_importer_causes_no_flood_and_no_growing_queue() {
    let [stalled, calm] = std::thread::scope(|scope| {
        let runs = [true, false].map(|is_stalled| scope.spawn(move || move_a_shot(is_stalled)));
        runs.map(|it| it.join().unwrap())
    });
    println!("stalled importer: {stalled:?}\nwith no stall: {calm:?}");
    let [stalled_rate, calm_rate] =
        [&stalled, &calm].map(|it| it.messages.iter().sum::<u64>() / 10);
    assert!(stalled_rate < calm_rate * 103 / 100);
    assert!(stalled.messages.iter().all(|it| *it < calm_rate * 11 / 10));
    assert!(stalled.messages_afterwards < calm.messages_afterwards * 11 / 10);
    let its_clients = 4300_u64.div_ceil(2 * SERVERS);
    assert!(stalled.most_queued < 3 * its_clients && stalled.bundles < 20);
    assert!(stalled.most_redirects < 30 * its_clients);
}
