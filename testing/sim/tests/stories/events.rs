//! The events of a volume that spans shards.

use std::time::Duration;

use baton_client::events::{EventError, Verb};
use baton_client::{Access, RenameMode};
use baton_protocol::events::SegmentId;
use baton_protocol::{Id, Kind, Lock, LockKind, LockMode, Machine, ShardId};
use baton_shard::Limits;
use baton_sim::campaign::Campaign;
use baton_sim::history::Victim;
use baton_sim::nodes::{Settings, name};
use baton_sim::workload::{self, events::Chronicle, events::Follower};
use baton_sim::world::{Rule, Traffic, ms, secs, sleep, within, world};

use crate::stage::*;

/// A segment has four events.
fn settings() -> Settings {
    Settings { limits: Limits { page_bytes: 128, ..Limits::default() }, ..Settings::default() }
}

fn told(story: impl AsyncFnOnce(Stage) + Clone + 'static) {
    tell_on(&[Log::Keepers], settings(), story);
}

async fn mkdir_on(stage: &Stage, parent: Id, text: &str, shard: ShardId) -> Id {
    let dir = stage.operator.create(parent, &name(text), Kind::Directory).await.unwrap().id;
    stage.operator.client.move_dir(dir, shard).await.map(|()| dir).unwrap()
}

/// The next round of a follower, each event as a verb and a path.
async fn news(follower: &mut Follower) -> Result<Vec<String>, EventError> {
    follower.follow(1, Duration::ZERO).await?;
    let lines = follower.reports.drain(..).map(|it| {
        format!(
            "{:?} {}",
            it.verb,
            Vec::from_iter(it.path.iter().flatten().map(|it| it.to_string())).join("/")
        )
    });
    Ok(lines.collect())
}

fn segments() -> Vec<String> {
    world().store.list(SegmentId::PREFIX).into_iter().map(|(key, _)| key).collect()
}

#[test]
fn random_runs_give_each_change_one_event_and_each_follower_its_share() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..64, threads, workload::run_with_events, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --events --trace {seed}"
        );
    }
    for path in ["events: of abandoned files", "events: segments stored", "transaction: committed"]
    {
        assert!(campaign.counts.get(path).is_some_and(|it| *it > 0), "never reached: {path}");
    }
}

#[cfg(debug_assertions)]
mod defences {
    use baton_protocol::bulk::Wanted;
    use baton_protocol::events::{Question, Recording};
    use baton_protocol::message::ToShard;
    use baton_protocol::sabotage::Defence;
    use baton_protocol::{Op, Timestamp};
    use baton_sim::world::Gate;

    use super::*;

    fn needs(defence: Defence, symptom: &str, story: impl AsyncFnOnce(Stage) + Clone + 'static) {
        crate::defences::needs_on(&[Log::Keepers], settings(), defence, symptom, story);
    }

    #[test]
    fn a_rename_between_shards_has_its_event() {
        needs(Defence::VerdictsHaveEvents, "an event is missing", async |stage| {
            world().has_true_walls.set(true);
            let mut chronicle = Chronicle::found(&stage.cluster).await;
            let a = mkdir_on(&stage, chronicle.volume, "a", A).await;
            let b = mkdir_on(&stage, chronicle.volume, "b", B).await;
            stage.operator.create(a, &name("f"), Kind::File).await.unwrap();
            stage
                .operator
                .rename((a, name("f")), (b, name("g")), RenameMode::Replace)
                .await
                .unwrap();
            chronicle.judge().await.unwrap();
        });
    }

    /// So does a shard that is added later.
    #[test]
    fn a_shard_that_was_never_told_learns_from_a_move_that_a_volume_is_recorded() {
        needs(Defence::RecordingsMove, "was not recorded", async |stage| {
            let volume = stage.operator.create_volume(&name("show")).await.unwrap().id;
            let (admin, streams) =
                (stage.cluster.client(), stage.operator.client.events(volume, None));
            let is_told = |it: &ToShard| matches!(it, ToShard::Request(it) if matches!(it.op, Op::Events { question: Question::Record(Recording { .. }), .. }));
            let _untold = Rule::lose(sent_by(&admin, Some(B), is_told));
            let recorded = admin.client.events(volume, Some(secs(1))).record(Some(secs(99))).await;
            assert_eq!(recorded, Err(EventError::Unanswered(B)));
            stage.cluster.kill_client(&admin);
            let mut follower = Follower::new(streams.clone(), Vec::new());
            assert_eq!(news(&mut follower).await, Err(EventError::PartlyRecorded));
            let dir = mkdir_on(&stage, volume, "b", B).await;
            stage.operator.create(dir, &name("f"), Kind::File).await.unwrap();
            assert_eq!(streams.summaries().await.unwrap()[2].end.index, 1, "it was not recorded");
            streams.record(Some(secs(99))).await.unwrap();
            assert_eq!(news(&mut follower).await.unwrap(), ["Create b", "Create b/f"]);
            assert!(streams.recording().await.unwrap().unwrap().whole_since > Some(Timestamp(0)));
        });
    }

    #[test]
    fn no_event_is_shown_before_its_change_is_committed() {
        needs(Defence::EventsWaitForTheLog, "Create a/f", async |stage| {
            let chronicle = Chronicle::found(&stage.cluster).await;
            let a = mkdir_on(&stage, chronicle.volume, "a", A).await;
            let mut follower = Follower::new(chronicle.streams.clone(), Vec::new());
            let (maker, log) = (stage.cluster.client(), Gate::default());
            let over = stage.cluster.trouble(Victim::Store);
            let _ = maker.lookup(a, &name("f")).await;
            let stall = Rule::hold(&log, |it| is_append_to(A, it));
            let made = maker.spawn(async move |it| it.create(a, &name("f"), Kind::File).await);
            sleep(ms(50)).await;
            assert_eq!(within(ms(300), news(&mut follower)).await, None);
            drop(stall);
            log.open();
            over();
            made.await.unwrap().unwrap();
            assert_eq!(news(&mut follower).await.unwrap(), ["Create a", "Create a/f"]);
        });
    }

    /// W2061.
    #[test]
    fn a_frame_is_not_missed_if_its_directory_is_renamed_while_a_reader_seeks_its_name() {
        needs(Defence::SearchesFollowRenames, "the frame's event", async |stage| {
            let (operator, replace) = (&stage.operator, RenameMode::Replace);
            let volume = operator.create_volume(&name("show")).await.unwrap().id;
            let out = mkdir_on(&stage, volume, "out", A).await;
            let inbox = mkdir_on(&stage, volume, "in", B).await;
            let file = operator.create(out, &name("f"), Kind::File).await.unwrap().id;
            operator.rename((out, name("f")), (inbox, name("f")), replace).await.unwrap();
            operator.client.events(volume, None).record(Some(secs(999))).await.unwrap();
            operator.open(file, Access::Write).append(1).await.unwrap();
            sleep(READ_LEASE).await;

            // Its search of the tree begins with a look at the path.
            let (reader, gate) = (stage.cluster.client(), Gate::default());
            let number = reader.number;
            let _slow = Rule::hold(&gate, move |traffic| {
                matches!(traffic, Traffic::Up { client, message: ToShard::Request(it), .. }
                    if client == number && matches!(it.op, Op::Scan { wanted: Wanted::Named(_), .. }))
            });
            let rename = async {
                gate.reached().await;
                let (from, to) = ((volume, name("in")), (volume, name("done")));
                operator.rename(from, to, replace).await.unwrap();
                gate.open();
            };
            let mut follower = Follower::new(reader.client.events(volume, None), vec![name("in")]);
            let (shown, ()) = futures::join!(news(&mut follower), rename);
            assert_eq!(shown.unwrap(), ["Write in/f"], "the frame's event");
        });
    }

    #[test]
    fn a_server_whose_clock_is_behind_does_not_put_a_frame_before_the_rename_of_its_directory() {
        needs(Defence::ShardsShareClocks, "staging/sub/f", async |stage| {
            stage.cluster.host(B).pid.set_wall_error(-30_000_000_000);
            stage.cluster.host(ROOT).pid.set_wall_error(30_000_000_000);
            let chronicle = Chronicle::found(&stage.cluster).await;
            let volume = chronicle.volume;
            let staging = mkdir_on(&stage, volume, "staging", ROOT).await;
            let sub = mkdir_on(&stage, staging, "sub", B).await;
            sleep(READ_LEASE).await;
            let (from, to) = ((volume, name("staging")), (volume, name("incoming")));
            stage.operator.rename(from, to, RenameMode::Replace).await.unwrap();
            // Clocks drift apart far faster here than any real ones.
            sleep(ms(100)).await;
            stage.operator.create(sub, &name("f"), Kind::File).await.unwrap();
            let all = news(&mut Follower::new(chronicle.streams, Vec::new())).await.unwrap();
            assert_eq!(all[2..], ["Rename incoming", "Create incoming/sub/f"]);
        });
    }
}

/// What happens to a file between the lapse of its writer's grant and that writer's return.
#[derive(Clone, Copy, Debug)]
enum Meanwhile {
    Nothing,
    Takeover,
    Move,
}

/// How that writer ends.
#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Closes,
    ClosesBesideAReader,
    IsStopped,
}

/// W1942. It may close the file before it hears of the lapse, or after.
fn close_after_a_lapse(meanwhile: Meanwhile) {
    for end in [End::Closes, End::ClosesBesideAReader, End::IsStopped] {
        for has_heard in [false, true] {
            tell_on(&[Log::Keepers], Settings { mounts: 1.0, ..settings() }, async move |stage| {
                let events = events_after_a_lapse(&stage, meanwhile, has_heard, end).await;
                let expected = if end == End::IsStopped { "Abandon a/f" } else { "Write a/f" };
                assert_eq!(events, [expected], "{end:?}, heard: {has_heard}");
            });
        }
    }
}

async fn events_after_a_lapse(
    stage: &Stage,
    meanwhile: Meanwhile,
    has_heard: bool,
    end: End,
) -> Vec<String> {
    let chronicle = Chronicle::found(&stage.cluster).await;
    let dir = mkdir_on(stage, chronicle.volume, "a", A).await;
    let [writer, mapper] = [1, 2]
        .map(|machine| stage.cluster.client_with(0, |it| it.machine = Some(Machine(machine))));
    let id = writer.create(dir, &name("f"), Kind::File).await.unwrap().id;
    let frame = writer.open(id, Access::Write);
    let reader = (end == End::ClosesBesideAReader).then(|| writer.open(id, Access::Read));
    frame.write(0..4).await.and(frame.sync().await).unwrap();
    // The release of this hold is no event, wherever it is made.
    let locker = stage.operator.open(id, Access::Read);
    let (kind, mode) = (LockKind::Flock, LockMode::Shared);
    let lock = Lock { kind, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
    locker.lock(lock, false).await.unwrap();

    let paused = stage.cluster.pause_client(&writer);
    let mapped = mapper.open(id, Access::Write);
    mapper.client.prepare_to_map(id).await.unwrap();
    drop(mapped);
    mapper.client.shutdown().await.unwrap();
    let mut follower = Follower::new(chronicle.streams.clone(), Vec::new());
    assert_eq!(
        news(&mut follower).await.unwrap()[1..],
        ["Create a/f", "Write a/f"],
        "the mapper's"
    );
    match meanwhile {
        Meanwhile::Nothing => {}
        Meanwhile::Takeover => {
            stage.cluster.kill_server(stage.server_of(A)).lasting(2 * READ_LEASE).await
        }
        Meanwhile::Move => stage.operator.client.move_dir(dir, B).await.unwrap(),
    }
    paused.heal();
    if has_heard {
        sleep(WRITE_LEASE / 2).await;
    }
    if end == End::IsStopped {
        let _ = writer.client.shutdown().await;
    }
    drop((frame, locker));
    sleep(2 * READ_LEASE).await;
    let mut events = news(&mut follower).await.unwrap();
    drop(reader);
    sleep(READ_LEASE).await;
    events.extend(news(&mut follower).await.unwrap().into_iter().map(|it| format!("{it}, late")));
    events
}

#[test]
fn a_frame_is_finished_by_a_writer_whose_right_to_write_lapsed_while_it_was_silent() {
    close_after_a_lapse(Meanwhile::Nothing);
}

#[test]
fn so_it_is_after_a_takeover() {
    close_after_a_lapse(Meanwhile::Takeover);
}

#[test]
fn so_it_is_after_a_move() {
    close_after_a_lapse(Meanwhile::Move);
}

#[test]
fn a_volume_without_events_logs_sends_and_stores_nothing_for_them() {
    told(async |stage| {
        let quiet = stage.operator.create_volume(&name("quiet")).await.unwrap().id;
        let chronicle = Chronicle::found(&stage.cluster).await;
        let (a, b) = (mkdir_on(&stage, quiet, "a", A).await, mkdir_on(&stage, quiet, "b", B).await);
        for it in ["1", "2", "3", "4", "5"].map(name) {
            stage.operator.create_open(a, &it).await.unwrap().append(1).await.unwrap();
            stage.operator.rename((a, it.clone()), (b, it), RenameMode::Replace).await.unwrap();
        }
        sleep(READ_LEASE).await;
        let streams = stage.operator.client.events(quiet, None);
        for summaries in [streams.summaries().await, chronicle.streams.summaries().await] {
            assert!(summaries.unwrap().iter().all(|it| it.end == Default::default()));
        }
        assert_eq!(
            news(&mut Follower::new(streams, Vec::new())).await,
            Err(EventError::NotRecorded)
        );
        assert_eq!(segments(), [""; 0]);
    });
}

#[test]
fn events_expire_and_a_cursor_that_has_missed_some_is_refused() {
    told(async |stage| {
        let chronicle = Chronicle::found(&stage.cluster).await;
        chronicle.streams.record(Some(secs(16))).await.unwrap();
        let a = mkdir_on(&stage, chronicle.volume, "a", A).await;
        let [mut late, mut idle, mut new] =
            [(); 3].map(|()| Follower::new(chronicle.streams.clone(), Vec::new()));
        assert_eq!(news(&mut late).await.unwrap(), ["Create a"]);
        for number in 0..10 {
            stage.operator.create(a, &name(&format!("f{number}")), Kind::File).await.unwrap();
        }
        assert_eq!(news(&mut idle).await.unwrap().len(), 11);
        sleep(secs(6)).await;
        assert_eq!(segments().len(), 4);
        // One clock that is years ahead deletes nothing.
        stage.cluster.host(A).pid.set_wall_error(1 << 57);
        sleep(secs(4)).await;
        assert_eq!(segments().len(), 4);
        stage.cluster.kill_server(stage.server_of(A)).lasting(secs(1)).await;
        sleep(secs(20)).await;
        assert_eq!(segments(), [""; 0]);
        stage.operator.unlink(a, &name("f3")).await.unwrap();
        assert_eq!(news(&mut late).await, Err(EventError::Expired));
        for follower in [&mut idle, &mut new] {
            assert_eq!(news(follower).await.unwrap(), ["Remove a/f3"]);
        }
    });
}

#[test]
fn a_cursor_does_not_span_a_time_without_events_and_a_lost_segment_is_an_error() {
    told(async |stage| {
        let chronicle = Chronicle::found(&stage.cluster).await;
        let (volume, streams) = (chronicle.volume, chronicle.streams);
        let make = async |prefix: &str| {
            for number in 0..9 {
                stage
                    .operator
                    .create(volume, &name(&format!("{prefix}{number}")), Kind::File)
                    .await
                    .unwrap();
            }
            sleep(2 * READ_LEASE).await;
        };
        let mut follower = Follower::new(streams.clone(), Vec::new());
        make("f").await;
        assert_eq!((news(&mut follower).await.unwrap().len(), segments().len()), (9, 2));
        streams.record(None).await.unwrap();
        make("g").await;
        assert_eq!(
            (news(&mut follower).await, segments().len()),
            (Err(EventError::NotRecorded), 0)
        );
        streams.record(Some(secs(999))).await.unwrap();
        make("h").await;
        assert_eq!(news(&mut follower).await, Err(EventError::OtherRecording));
        let key = segments().remove(0);
        world().store.damage(&key);
        let lost = EventError::Lost(SegmentId::from_key(&key).unwrap());
        assert_eq!(news(&mut Follower::new(streams, Vec::new())).await, Err(lost));
    });
}

#[test]
fn an_old_file_is_found_wherever_it_was_named_when_it_was_written() {
    told(async |stage| {
        let (operator, replace) = (&stage.operator, RenameMode::Replace);
        let volume = operator.create_volume(&name("show")).await.unwrap().id;
        let (out, inbox) =
            (mkdir_on(&stage, volume, "out", A).await, mkdir_on(&stage, volume, "in", B).await);
        let take = mkdir_on(&stage, inbox, "take", A).await;
        let mut files = Vec::new();
        for (text, born, dir) in [
            ("a", inbox, inbox),
            ("b", out, inbox),
            ("c", out, take),
            ("d", inbox, out),
            ("e", out, out),
        ] {
            files.push(operator.create(born, &name("new"), Kind::File).await.unwrap());
            operator.rename((born, name("new")), (dir, name(text)), replace).await.unwrap();
        }
        let streams = operator.client.events(volume, None);
        streams.record(Some(secs(999))).await.unwrap();
        for file in &files {
            operator.open(file.id, Access::Write).append(1).await.unwrap();
            sleep(ms(300)).await;
        }
        operator.rename((inbox, name("a")), (out, name("a2")), replace).await.unwrap();
        operator.rename((inbox, name("take")), (out, name("took")), replace).await.unwrap();
        operator.link(inbox, &name("e2"), files[4]).await.unwrap();
        let expected = [
            "Write in/a",
            "Write in/b",
            "Write in/take/c",
            "Rename out/a2",
            "Rename out/took",
            "Link in/e2",
        ];
        assert_eq!(news(&mut Follower::new(streams, vec![name("in")])).await.unwrap(), expected);
    });
}

/// W3306. The second follower knows of the links only what it finds.
#[test]
fn a_file_with_several_names_is_shown_by_the_one_that_was_asked_for() {
    told(async |stage| {
        let (Chronicle { volume, streams, .. }, operator) =
            (Chronicle::found(&stage.cluster).await, &stage.operator);
        let (work, out) =
            (mkdir_on(&stage, volume, "work", A).await, mkdir_on(&stage, volume, "out", B).await);
        let (mut files, mut expected) = (Vec::new(), Vec::new());
        for (text, others) in [("few", 0), ("many", 20), ("moved", 0), ("withdrawn", 0)] {
            let file = operator.create(work, &name(text), Kind::File).await.unwrap();
            for other in 0..others {
                operator.link(work, &name(&format!("{other}")), file).await.unwrap();
            }
            operator.link(out, &name(text), file).await.unwrap();
            files.push(file.id);
            expected.push(format!("Write out/{text}"));
        }
        let [mut early, mut late] =
            [(); 2].map(|()| Follower::new(streams.clone(), vec![name("out")]));
        news(&mut late).await.unwrap();
        let (from, to) = ((work, name("moved")), (work, name("anew")));
        operator.rename(from, to, RenameMode::Replace).await.unwrap();
        for file in files {
            operator.open(file, Access::Write).append(1).await.unwrap();
            sleep(READ_LEASE).await;
        }
        operator.unlink(out, &name("withdrawn")).await.unwrap();
        expected.push("Remove out/withdrawn".into());
        assert_eq!(news(&mut late).await.unwrap(), expected);
        assert_eq!(news(&mut early).await.unwrap()[5..], expected);
    });
}

/// W4481.
#[test]
fn a_file_that_is_removed_before_its_writing_ends_is_shown_by_its_last_name() {
    told(async |stage| {
        let Chronicle { volume, streams, .. } = Chronicle::found(&stage.cluster).await;
        let frame = stage.cluster.client().create_open(volume, &name("f")).await.unwrap();
        frame.append(1).await.and(frame.sync().await).unwrap();
        let mut follower = Follower::new(streams, vec![name("f")]);
        assert_eq!(news(&mut follower).await.unwrap(), ["Create f"]);
        stage.operator.unlink(volume, &name("f")).await.unwrap();
        drop(frame);
        sleep(READ_LEASE).await;
        assert_eq!(news(&mut follower).await.unwrap(), ["Remove f", "Write f"]);
    });
}

#[test]
fn a_link_between_shards_into_a_removed_directory_fails_as_it_does_without_events() {
    told(async |stage| {
        let (volume, operator) = (Chronicle::found(&stage.cluster).await.volume, &stage.operator);
        let (a, b) =
            (mkdir_on(&stage, volume, "a", A).await, mkdir_on(&stage, volume, "b", B).await);
        let file = operator.create(a, &name("f"), Kind::File).await.unwrap();
        operator.rmdir(volume, &name("b")).await.unwrap();
        let linked = within(secs(5), operator.link(b, &name("f"), file)).await;
        assert_eq!(linked, Some(Err(baton_protocol::Error::NotFound.into())));
    });
}

#[test]
fn a_frame_whose_writer_is_evicted_killed_or_unmounted_is_not_called_finished() {
    told(async |stage| {
        let chronicle = Chronicle::found(&stage.cluster).await;
        let mut follower = Follower::new(chronicle.streams, Vec::new());
        for how in ["evicted", "killed", "unmounted", "closed"] {
            let writer = stage.cluster.client();
            let frame = writer.create_open(chronicle.volume, &name(how)).await.unwrap();
            frame.append(1).await.unwrap();
            frame.sync().await.unwrap();
            match how {
                "evicted" => stage.cluster.evict(&writer),
                "killed" => stage.cluster.kill_client(&writer),
                "unmounted" => writer.client.shutdown().await.unwrap(),
                _ => sleep(WRITE_LEASE).await,
            }
            let _open = (how != "closed").then_some(frame.clone());
            drop(frame);
            sleep(WRITE_LEASE + 2 * READ_LEASE).await;
            let end = if how == "closed" { Verb::Write } else { Verb::Abandon };
            assert_eq!(
                news(&mut follower).await.unwrap(),
                [format!("Create {how}"), format!("{end:?} {how}")]
            );
        }
    });
}

#[test]
fn changes_wait_while_the_store_takes_no_segments_and_none_loses_its_event() {
    told(async |stage| {
        world().has_true_walls.set(true);
        let mut chronicle = Chronicle::found(&stage.cluster).await;
        let (volume, gate) = (chronicle.volume, baton_sim::world::Gate::default());
        let over = stage.cluster.trouble(Victim::Store);
        let stall = Rule::hold(
            &gate,
            |it| matches!(it, Traffic::Store { op, .. } if op.key().starts_with(SegmentId::PREFIX)),
        );
        let mut making = stage.operator.spawn(async move |maker| {
            for number in 0..300 {
                maker.create(volume, &name(&format!("f{number}")), Kind::File).await.unwrap();
            }
        });
        assert_eq!(within(secs(3), &mut making).await, None);
        assert_eq!(chronicle.streams.summaries().await.unwrap()[0].end.segment, 64);
        stage.publish().await;
        drop(stall);
        gate.open();
        making.await.unwrap();
        over();
        chronicle.judge().await.unwrap();
    });
}
