//! A server is killed, or frozen until it has been deposed, between every two effects of a move,
//! a transaction, a checkpoint, a takeover and a collection. So is a client, around its uploads.

use std::cell::Cell;
use std::rc::Rc;

use baton_client::{Access, RenameMode};
use baton_protocol::bulk::WholeFile;
use baton_protocol::{Kind, NewInode, ShardId};
use baton_shard::{Event, Input, Limits};
use baton_sim::audit;
use baton_sim::history::Victim;
use baton_sim::nodes::{Settings, name};
use baton_sim::world::{Machine, Pid, Rule, Traffic, ms, secs, sleep, sleep_until, world};

use crate::stage::*;

/// Falls just before one effect, counted from when it is armed.
#[derive(Clone)]
struct Blow {
    step: u64,
    kills: bool,
    /// By default it hits the server whose effect that is.
    victim: Option<ShardId>,
    fell: Rc<Cell<bool>>,
}

impl Blow {
    async fn during(&self, stage: &Stage, watched: &'static [ShardId], work: impl Future) {
        let (cluster, blow, mut steps) = (stage.cluster.clone(), self.clone(), 0);
        stage.cluster.set_tripwire(move |running, _| {
            steps += u64::from(watched.contains(&running.id));
            if steps > blow.step {
                let server = blow.victim.map_or(running.server, |shard| cluster.host(shard).server);
                let fault = if blow.kills {
                    cluster.kill_server(server)
                } else {
                    cluster.pause_server(server)
                };
                fault.heal_after(secs(5));
                blow.fell.set(true);
            }
            !blow.fell.get()
        });
        work.await;
        stage.cluster.clear_tripwires();
        sleep(secs(6)).await;
    }
}

fn at_every_step(
    limits: Limits,
    victims: &[Option<ShardId>],
    story: impl AsyncFnOnce(Stage, Blow) + Clone + 'static,
) {
    at_every_step_on(Log::USUAL, Settings { limits, ..Settings::default() }, victims, story);
}

fn at_every_step_on(
    logs: &[Log],
    settings: Settings,
    victims: &[Option<ShardId>],
    story: impl AsyncFnOnce(Stage, Blow) + Clone + 'static,
) {
    for (&victim, kills) in victims.iter().flat_map(|victim| [(victim, true), (victim, false)]) {
        let falls = |&step: &u64| {
            // An odd seed's audit reads everything from the store.
            let fell = [0, 1].map(|seed| {
                let story = story.clone();
                // Neighbouring steps have the seeds on the other logs.
                let log = logs[(seed + step) as usize % logs.len()];
                tell_once(seed, log.settings(&settings), async move |stage| {
                    let blow = Blow { step, kills, victim, fell: Rc::default() };
                    story(stage, blow.clone()).await;
                    blow.fell.get()
                })
            });
            fell.contains(&true)
        };
        let steps = (0..).take_while(falls).count();
        println!("{}: {steps} steps", std::thread::current().name().unwrap_or_default());
        assert!(steps >= 10, "only {steps} steps");
    }
}

fn eager() -> Limits {
    Limits { page_bytes: 300, dirty_age: ms(50), log_records: 4, fragments: 3, ..Limits::default() }
}

#[test]
fn either_side_of_a_move_fails_at_every_step() {
    at_every_step(Limits::default(), &[Some(A), Some(B)], async |stage, blow| {
        let (_reader, (_, file)) = (stage.reader().await, stage.writer());
        file.write(0..20).await.unwrap();
        let writing = async {
            for _ in 0..3 {
                file.append(1).await.unwrap();
                file.sync().await.unwrap();
            }
        };
        let moving = stage.operator.client.move_dir(stage.shot, B);
        blow.during(&stage, &[A, B], futures::future::join(moving, writing)).await;
    });
}

#[test]
fn either_side_of_a_move_with_precopy_fails_at_every_step() {
    at_every_step(ahead_of_time(), &[Some(A), Some(B)], async |stage, blow| {
        stage.litter().await;
        let changing = async {
            for _ in 0..3 {
                stage.operator.chgrp(stage.file).await.unwrap();
            }
        };
        let moving = stage.operator.client.move_dir(stage.shot, B);
        blow.during(&stage, &[A, B], futures::future::join(moving, changing)).await;
        assert!(blow.fell.get() || world().trace.counted("move: chunks sent ahead") > 1);
    });
}

#[test]
fn bulk_changes_during_a_move_are_made_once_whichever_side_fails_at_whichever_step() {
    at_every_step(eager(), &[Some(A), Some(B)], async |stage, blow| {
        let [importer, reader] = [(); 2].map(|()| stage.cluster.client().client);
        let new = |kind| NewInode { kind, mode: 0o755, ..NewInode::default() };
        let made = importer.create(stage.shot, &name("in"), new(Kind::Directory)).await;
        let (dir, names) = (made.unwrap().entry.value.id, ["a", "b", "c", "sub"].map(name));
        let files = names.clone().map(|called| {
            let (kind, data) =
                if called == names[3] { (Kind::Directory, "") } else { (Kind::File, "x") };
            let (atime, mtime) = Default::default();
            WholeFile { name: called, new: new(kind), atime, mtime, data: data.into() }
        });
        let listed = async || reader.readdir(dir, Default::default()).await.unwrap().names.len();
        assert_eq!(listed().await, 0);
        let changing = async {
            importer.create_many(dir, files.into()).await.unwrap();
            let found = importer.lookup_many(dir, &names[..3], false).await.unwrap();
            let found = Vec::from_iter(found.into_iter().flatten().map(|it| (it.name, it.entry)));
            assert_eq!(reader.open(found[2].1.id, Access::Read).read(0, 9).await.unwrap(), "x");
            assert_eq!(listed().await, 4);
            importer.unlink_many(dir, &found).await.unwrap();
            assert_eq!(listed().await, 1);
        };
        let moving = stage.operator.client.move_dir(stage.shot, B);
        blow.during(&stage, &[A, B], futures::future::join(changing, moving)).await;
        // The history has none of this.
        importer.rmdir(dir, &names[3]).await.unwrap();
        importer.rmdir(stage.shot, &name("in")).await.unwrap();
    });
}

#[test]
fn any_side_of_a_rename_across_three_shards_fails_at_every_step() {
    at_every_step(Limits::default(), &[Some(ROOT), Some(A), Some(B)], async |stage, blow| {
        let (renamer, watcher) = (stage.cluster.client(), stage.cluster.client());
        let (from, to) = ((stage.shot, name("from")), (stage.anchors[2], name("to")));
        let born_elsewhere = (stage.anchors[0], name("born"));
        renamer.create(born_elsewhere.0, &born_elsewhere.1, Kind::Directory).await.unwrap();
        renamer.rename(born_elsewhere, from.clone(), RenameMode::Replace).await.unwrap();
        renamer.create(to.0, &to.1, Kind::Directory).await.unwrap();
        let watching = async {
            for (dir, name) in [&from, &to].repeat(4) {
                watcher.lookup(*dir, name).await.unwrap();
                sleep(ms(2)).await;
            }
        };
        let renaming =
            async { renamer.rename(from.clone(), to.clone(), RenameMode::Replace).await.unwrap() };
        blow.during(&stage, &[ROOT, A, B], futures::future::join(renaming, watching)).await;
    });
}

#[test]
fn a_server_fails_at_every_step_of_splitting_pages_and_trimming_its_log() {
    at_every_step(eager(), &[None], async |stage, blow| {
        let client = stage.cluster.client();
        stage.cluster.events.take();
        let filling = async {
            for number in 0..8 {
                client
                    .create(stage.shot, &name(&format!("frame{number}")), Kind::File)
                    .await
                    .unwrap();
            }
            sleep(ms(400)).await;
        };
        blow.during(&stage, &[A], filling).await;
        assert!(stage.cluster.count_events(|event| matches!(event, Event::Split { .. })) > 0);
        assert!(
            stage.cluster.count_events(|event| matches!(event, Event::Checkpointed { .. })) > 0
        );
    });
}

#[test]
fn a_successor_fails_at_every_step_of_a_takeover() {
    at_every_step(eager(), &[None], async |stage, blow| {
        let (_reader, (_, file)) = (stage.reader().await, stage.writer());
        file.append(1).await.unwrap();
        file.sync().await.unwrap();
        file.append(1).await.unwrap();
        stage.cluster.pause_server(stage.server_of(A)).heal_after(secs(3));
        let serving = |event: &Event| matches!(event, Event::Serving { .. });
        stage.cluster.events.take();
        let taking_over = async {
            while stage.cluster.count_events(serving) == 0 {
                sleep(ms(10)).await;
            }
        };
        let synced = file.sync();
        let (_, synced) = futures::join!(blow.during(&stage, &[A], taking_over), synced);
        synced.unwrap();
    });
}

#[test]
fn an_owner_fails_at_every_step_of_going_over_to_keepers() {
    let settings = Settings { limits: eager(), upgraded_at: secs(6), ..Settings::default() };
    at_every_step_on(&[Log::Keepers], settings, &[None], async |stage, blow| {
        // Each server hears of the level a second after the one before.
        sleep_until(secs(6 + stage.server_of(A) as u64)).await;
        let changing = async {
            for _ in 0..2 {
                stage.operator.chgrp(stage.file).await.unwrap();
            }
        };
        blow.during(&stage, &[A], changing).await;
        assert!(stage.cluster.host(A).replication().is_some());
    });
}

#[test]
fn a_server_fails_at_every_step_of_compacting_and_collecting() {
    at_every_step(eager(), &[None], async |stage, blow| {
        let (writer, file) = stage.writer();
        let collecting = async {
            for cells in [0..40, 10..30, 20..35, 5..15, 0..25] {
                file.write(cells).await.unwrap();
                file.sync().await.unwrap();
            }
            audit::sweep(&stage.operator).await;
            sleep(ms(500)).await;
        };
        blow.during(&stage, &[A], collecting).await;
        writer.open(stage.file, Access::Read).read(0..40).await.unwrap();
        assert!(blow.fell.get() || world().store.list("data/i").len() < 5, "nothing was collected");
    });
}

#[test]
fn either_side_fails_at_every_step_of_a_resignation() {
    at_every_step(Limits::default(), &[None], async |stage, blow| {
        let (writer, file) = stage.writer();
        file.append(1).await.and(file.sync().await).unwrap();
        let reader = stage.cluster.client();
        reader.stat(stage.file).await.unwrap();
        stage.cluster.events.take();
        stage.cluster.trouble(Victim::Service)();
        stage.cluster.host(A).tell(Input::Resign);
        let succeeding = async {
            while stage.cluster.count_events(|event| matches!(event, Event::Serving { .. })) == 0 {
                sleep(ms(10)).await;
            }
            writer.chgrp(stage.file).await.unwrap();
            reader.stat(stage.file).await.unwrap();
        };
        blow.during(&stage, &[A], succeeding).await;
    });
}

#[test]
fn a_server_fails_at_every_step_of_reaping_a_removed_tree() {
    at_every_step(eager(), &[None], async |stage, blow| {
        let client = stage.cluster.client();
        let dir = client.create(stage.shot, &name("scratch"), Kind::Directory).await.unwrap().id;
        let names = ["a", "b", "c", "d"].map(name);
        for name in &names {
            let file = client.create_open(dir, name).await.unwrap();
            file.write(0..40).await.and(file.sync().await).unwrap();
        }
        sleep(ms(200)).await;
        for name in &names {
            client.unlink(dir, name).await.unwrap();
        }
        client.rmdir(stage.shot, &name("scratch")).await.unwrap();
        client.client.shutdown().await.unwrap();
        let remains = || {
            let keys = world().store.list("").into_iter();
            keys.filter(|(key, _)| key.contains(&dir.to_string())).count()
        };
        sleep(WRITE_LEASE + secs(1)).await;
        assert!(remains() > 5, "blocks, leaves and a head");
        blow.during(&stage, &[A], sleep(secs(2))).await;
        audit::nothing_is_left_behind(&stage.cluster).await;
        assert_eq!(remains(), 0);
    });
}

#[test]
fn a_writer_or_the_collector_dies_at_every_step_of_a_collection() {
    for hits_the_writer in [true, false] {
        let falls = |&step: &u32| {
            tell_once(0, Settings::default(), async move |stage| {
                let ((writer, file), sweeper) = (stage.writer(), stage.cluster.client());
                let victim = if hits_the_writer { writer.clone() } else { sweeper.clone() };
                let (cluster, target, mut steps) = (stage.cluster.clone(), victim.clone(), 0);
                let blow = Rule::watch(move |traffic| {
                    let by = match traffic {
                        Traffic::Up { client, .. } | Traffic::Down { client, .. } => {
                            Machine::Client(client)
                        }
                        Traffic::Store { by, .. } | Traffic::Stored { by, .. } => by,
                        Traffic::Peer { .. } | Traffic::Keeper { .. } => return,
                    };
                    steps += u32::from(by == target.machine());
                    if by == target.machine() && steps == step + 1 {
                        let (cluster, target) = (cluster.clone(), target.clone());
                        Pid::DIRECTOR.detach(async move { cluster.kill_client(&target) });
                    }
                });
                let writing = writer.spawn(async move |_| {
                    for cells in [0..40, 0..40, 20..60] {
                        file.write(cells).await.and(file.sync().await).unwrap();
                    }
                });
                let sweeping = sweeper.spawn(async move |sweeper| {
                    for _ in 0..12 {
                        audit::sweep(&sweeper).await;
                        sleep(ms(1)).await;
                    }
                });
                futures::join!(writing, sweeping);
                drop(blow);
                let fell = !victim.pid.is_alive();
                audit::nothing_is_left_behind(&stage.cluster).await;
                fell
            })
        };
        let steps = (0..).take_while(falls).count();
        println!("{}: {steps} steps", std::thread::current().name().unwrap_or_default());
        assert!(steps >= 10, "only {steps} steps");
    }
}
