//! A store that says no to a shard's log fails the calls that need it, and loses nothing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use baton_client::{Access, Caller, Client, Error, RenameMode};
use baton_protocol::message::{IN_FLIGHT_MAX, ToClient, ToShard};
use baton_protocol::sabotage::Defence;
use baton_protocol::store::StoreOp;
use baton_protocol::{Id, Kind, ShardId, Timestamp};
use baton_shard::Input;
use baton_sim::faults::both_ways;
use baton_sim::history::Victim;
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::world::{
    Gate, Machine, Refusing, Room, Rule, Traffic, is_of_log, ms, secs, sleep, within, world,
};
use futures::future::join_all;

use crate::defences::needs_on;
use crate::stage::*;

async fn failure_of<T>(call: impl Future<Output = Result<T, Error>>) -> Error {
    within(secs(4), call).await.expect("the call is still waiting").err().expect("it succeeded")
}

#[test]
fn a_sync_fails_while_the_log_is_refused_and_later_succeeds_with_all_its_data() {
    tell_through_the_store(async |stage| {
        let (_writer, file) = stage.writer();
        file.write(0..1).await.and(file.sync().await).unwrap();
        let refusing = stage.cluster.make_store_refuse(Refusing::Writes);
        let stamp = file.write(0..1).await.unwrap();
        for _ in 0..2 {
            assert!(matches!(failure_of(file.sync()).await, Error::Store(_)));
        }
        let reader = stage.operator.open(stage.file, Access::Read);
        assert!(matches!(failure_of(reader.read(0..1)).await, Error::Store(_)));
        // By now the writer's hold is in doubt, so that even buffering would have to wait.
        sleep(2 * WRITE_LEASE).await;
        assert!(matches!(failure_of(file.write(1..2)).await, Error::Store(_)));
        refusing.heal();
        sleep(READ_LEASE).await;
        file.sync().await.unwrap();
        assert_eq!(reader.read(0..1).await.unwrap(), [stamp]);
    });
}

#[test]
fn changes_fail_for_good_or_wait_if_they_are_in_a_record_that_may_yet_be_stored() {
    tell_through_the_store(async |stage| {
        let client = stage.bystander().await;
        client.lookup(stage.shot, &name("file")).await.unwrap();
        let create = async |text: String| client.create(stage.shot, &name(&text), Kind::File).await;
        let sent = Rc::new(RefCell::new(Vec::new()));
        let (number, record) = (client.number, sent.clone());
        let recorder = Rule::watch(move |traffic| {
            if let Traffic::Up { client, message: message @ ToShard::Request(_), .. } = traffic
                && client == number
            {
                record.borrow_mut().push(message.clone());
            }
        });
        let full = stage.cluster.fill_store(Room::None);
        let mut early = std::pin::pin!(create("early".into()));
        assert!(within(secs(4), &mut early).await.is_none(), "its fate is not known");
        let late = (0..2 * IN_FLIGHT_MAX).map(|it| failure_of(create(format!("late{it}"))));
        assert!(join_all(late).await.iter().all(|error| *error == Error::StoreFull));
        assert_eq!(failure_of(client.truncate(stage.file, 1)).await, Error::StoreFull);
        assert_eq!(client.stat(stage.file).await.unwrap().size, 4);
        full.heal();
        early.await.unwrap();
        drop(recorder);
        sleep(ms(400)).await;
        // Not even a network that repeats every request can bring one of them back.
        sent.take().iter().for_each(|message| stage.cluster.inject(number, message));
        sleep(2 * READ_LEASE).await;
        assert_eq!(client.list(stage.shot).await.unwrap().len(), 2);
        assert_eq!(client.stat(stage.file).await.unwrap().size, 4);
    });
}

#[test]
fn the_late_answer_to_a_withdrawn_write_fails_no_call_that_began_after_the_refusal() {
    tell_through_the_store(async |stage| {
        let ((writer, file), (_other, rival)) = (stage.writer(), stage.writer());
        for it in [&file, &rival, &file] {
            it.write(0..1).await.unwrap();
        }
        let refusal = stage.cluster.make_store_refuse(Refusing::Writes);
        let mut withdrawn = std::pin::pin!(file.write(0..1));
        assert!(within(secs(1), &mut withdrawn).await.is_none(), "its fate is not known");
        let cut = stage.cluster.isolate_client(&writer);
        let death = stage.cluster.kill_server(stage.server_of(A));
        refusal.heal();
        sleep(2 * READ_LEASE).await;
        cut.heal_after(ms(100));
        let (_, later) = futures::join!(withdrawn, file.punch(2..3));
        later.unwrap();
        death.heal();
    });
}

#[test]
fn reads_fail_while_everything_is_refused() {
    tell_through_the_store(async |stage| {
        let refusing = stage.cluster.make_store_refuse(Refusing::Everything);
        sleep(READ_LEASE).await;
        assert!(matches!(failure_of(stage.operator.stat(stage.file)).await, Error::Store(_)));
        refusing.heal();
    });
}

#[test]
fn a_store_that_is_only_silent_fails_nothing() {
    tell(async |stage| {
        let (_writer, file) = stage.writer();
        let stalled = stage.cluster.stall_store(2 * WRITE_LEASE);
        file.write(0..1).await.and(file.sync().await).unwrap();
        stalled.heal();
    });
}

/// Looks at everything in the shot, and fails if any of that fails or is late.
async fn look_around(stage: &Stage, reader: &Actor) {
    let look = async {
        reader.stat(stage.shot).await.unwrap();
        assert_eq!(reader.list(stage.shot).await.unwrap().len(), 1);
        assert!(reader.lookup(stage.shot, &name("file")).await.unwrap().is_some());
        reader.open(stage.file, Access::Read).read(0..4).await.unwrap();
    };
    within(ms(3200), look).await.expect("the reads are still waiting");
}

#[test]
fn reads_go_on_past_changes_that_are_not_stored() {
    tell(async |stage| {
        let maker = stage.bystander().await;
        let reader = stage.cluster.client();
        maker.utimens(stage.file, Timestamp(1)).await.unwrap();
        let full = stage.cluster.fill_store(Room::None);
        let mover = stage.cluster.client();
        let anchor = stage.anchors[1];
        drop(mover.spawn(async move |it| it.client.move_dir(anchor, B).await));
        sleep(ms(50)).await;
        let (shot, file) = (stage.shot, stage.file);
        drop(maker.spawn(async move |it| it.create(shot, &name("new"), Kind::Directory).await));
        drop(maker.spawn(async move |it| it.truncate(file, 1).await));
        sleep(ms(50)).await;
        reader.stat(shot).await.unwrap();
        assert_eq!(reader.list(shot).await.unwrap().len(), 1);
        look_around(&stage, &reader).await;
        full.heal();
        sleep(READ_LEASE).await;
        assert_eq!(reader.list(shot).await.unwrap().len(), 2, "the stored state was cached");
    });
}

fn is_append_of(shard: ShardId) -> impl Fn(Traffic) -> bool {
    move |traffic| {
        matches!(traffic, Traffic::Stored { op: StoreOp::Put { key, body, .. }, .. }
            if is_of_log(key, Some(shard)) && body.len() > HEARTBEAT_BYTES)
    }
}

const HEARTBEAT_BYTES: usize = 26;

#[test]
fn a_subtree_is_read_wherever_the_store_has_stopped_its_move() {
    // The export is refused, or the import is, or the bundle comes only when the importer knows that.
    for (is_exported, delay) in [(false, ms(0)), (true, ms(0)), (true, ms(2600))] {
        tell_through_the_store(async move |stage| {
            let (reader, newcomer) = (stage.reader().await, stage.cluster.client());
            stage.operator.utimens(stage.file, Timestamp(1)).await.unwrap();
            let (shot, stored, bundle) = (stage.shot, Gate::default(), Gate::default());
            let export = is_exported.then(|| Rule::hold(&stored, is_append_of(A)));
            let mut full = (!is_exported).then(|| stage.cluster.fill_store(Room::None));
            drop(stage.operator.spawn(async move |it| it.client.move_dir(shot, B).await));
            if is_exported {
                stored.reached().await;
                full = Some(stage.cluster.fill_store(Room::None));
            }
            let late = Rule::hold(&bundle, move |it| {
                is_exported && matches!(it, Traffic::Peer { from: A, to: B })
            });
            drop(export);
            stored.open();
            sleep(delay).await;
            drop(late);
            bundle.open();
            for _ in 0..3 {
                join_all([&reader, &newcomer].map(|it| look_around(&stage, it))).await;
                sleep(READ_LEASE).await;
            }
            let late = name("late");
            assert_eq!(
                failure_of(newcomer.create(shot, &late, Kind::File)).await,
                Error::StoreFull
            );
            assert_eq!(stage.cluster.host(B).status().subtrees.contains(&shot), is_exported);
            full.unwrap().heal();
            sleep(READ_LEASE).await;
            // The exporter must not keep the pages that it has read meanwhile.
            stage.publish().await;
            sleep(WRITE_LEASE).await;
            stage.move_to(A).await;
            look_around(&stage, &newcomer).await;
        });
    }
}

#[test]
fn a_writer_that_dies_while_the_log_is_refused_falls_silent() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        file.write(0..1).await.and(file.sync().await).unwrap();
        let full = stage.cluster.fill_store(Room::None);
        sleep(2 * READ_LEASE).await;
        look_around(&stage, &stage.operator).await;
        stage.cluster.kill_client(&writer);
        look_around(&stage, &stage.operator).await;
        full.heal();
    });
}

#[test]
fn so_does_one_whose_directory_the_store_has_stopped_in_a_move() {
    tell(async |stage| {
        let ((writer, file), shot) = (stage.writer(), stage.shot);
        file.write(0..1).await.and(file.sync().await).unwrap();
        let full = stage.cluster.fill_store(Room::None);
        drop(stage.operator.spawn(async move |it| it.client.move_dir(shot, B).await));
        stage.cluster.kill_client(&writer);
        sleep(2 * READ_LEASE).await;
        let reader = stage.cluster.client();
        let read = within(secs(4), reader.open(stage.file, Access::Read).read(0..1)).await;
        read.expect("the read is still waiting").expect("a synced file cannot be read");
        full.heal();
    });
}

#[test]
fn a_writer_whose_flush_has_met_a_stopped_move_is_not_taken_for_silent() {
    tell_through_the_store(async |stage| {
        let (writer, file) = stage.writer();
        file.write(0..1).await.and(file.sync().await).unwrap();
        let stamp = file.write(0..1).await.unwrap();
        let cluster = stage.cluster.clone();
        let redirects =
            Tally::of(sent_to(&writer, None, |it| matches!(it, ToClient::Redirect { .. })));
        let export = stage.cluster.hold("fault: one log stalled", Victim::Store, move |traffic| {
            matches!(traffic, Traffic::Store { op, .. } if is_of_log(op.key(), Some(A)))
                && !cluster.host(A).status().subtrees.contains(&stage.shot)
        });
        stage.cluster.wish(stage.shot, B);
        while stage.cluster.host(A).status().subtrees.contains(&stage.shot) {
            sleep(ms(1)).await;
        }
        let syncing = writer.spawn(async move |_| (drop(file.sync().await), file));
        sleep(ms(300)).await;
        assert_eq!(redirects.get(), 0);
        let full = stage.cluster.fill_store(Room::None);
        export.heal();
        sleep(3 * READ_LEASE).await;
        let read = stage.cluster.client().open(stage.file, Access::Read).read(0..1).await;
        assert!(read.is_err() || read == Ok(vec![stamp]), "{read:?}");
        full.heal();
        syncing.await;
    });
}

#[test]
fn names_that_exist_are_found_beside_a_create_that_the_store_refuses() {
    tell_through_the_store(async |stage| {
        let maker = stage.cluster.client();
        let dir = maker.create(stage.shot, &name("frames"), Kind::Directory).await.unwrap().id;
        maker
            .create(dir, &name("old"), Kind::File)
            .await
            .and(maker.client.wait_for_owners_log(dir).await)
            .unwrap();
        let full = stage.cluster.fill_store(Room::None);
        unless_undecided(&maker, maker.create(dir, &name("new"), Kind::File)).await.unwrap_err();
        assert!(stage.operator.lookup(dir, &name("old")).await.unwrap().is_some());
        assert_eq!(stage.operator.lookup(dir, &name("new")).await, Ok(None));
        full.heal();
    });
}

#[test]
fn a_full_store_that_falls_silent_makes_reads_wait() {
    tell(async |stage| {
        let full = stage.cluster.fill_store(Room::None);
        sleep(2 * READ_LEASE).await;
        let stalled = stage.cluster.stall_store(READ_LEASE);
        sleep(READ_LEASE * 3 / 4).await;
        look_around(&stage, &stage.operator).await;
        stalled.heal();
        full.heal();
    });
}

#[test]
fn a_shard_that_was_resigning_reads_on() {
    tell(async |stage| {
        let reader = stage.reader().await;
        stage.cluster.host(A).tell(Input::Resign);
        sleep(ms(100)).await;
        let full = stage.cluster.fill_store(Room::None);
        sleep(2 * READ_LEASE).await;
        look_around(&stage, &reader).await;
        full.heal();
    });
}

#[test]
fn a_refusal_is_believed_as_soon_as_it_has_lasted_half_a_read_lease() {
    tell_through_the_store(async |stage| {
        let (_writer, file) = stage.writer();
        file.write(0..1).await.and(file.sync().await).unwrap();
        let full = stage.cluster.fill_store(Room::None);
        // Only a change whose caller has been killed ends before its outcome is known.
        let (caller, new) = (Caller::default(), name("new"));
        let create = Client::called_by(
            Some(caller.clone()),
            stage.operator.create(stage.shot, &new, Kind::File),
        );
        let (took, ()) = futures::join!(timed(failure_of(create)), async {
            sleep(ms(100)).await;
            stage.operator.client.withdraw_call(&caller);
        });
        assert!((READ_LEASE / 2 - ms(20)..READ_LEASE / 2 + ms(100)).contains(&took), "{took:?}");
        full.heal();
    });
}

#[test]
fn a_refusal_that_is_known_is_not_waited_for_again() {
    // A write of one cell travels in its flush, and so meets only the log's refusal.
    for (refusing, cells) in [(Refusing::Blocks, 40), (Refusing::Writes, 40), (Refusing::Writes, 1)]
    {
        tell_through_the_store(async move |stage| {
            let (writer, file) = stage.writer();
            let other = writer.create_open(stage.shot, &name("other")).await.unwrap();
            file.write(0..cells).await.and(other.write(0..cells).await).unwrap();
            let refusing = stage.cluster.make_store_refuse(refusing);
            failure_of(file.sync()).await;
            let reader = stage.operator.open(stage.file, Access::Read);
            let took = timed(async {
                for _ in 0..2 {
                    failure_of(reader.read(0..1)).await;
                    failure_of(other.sync()).await;
                    failure_of(file.sync()).await;
                    failure_of(file.write(0..cells)).await;
                }
            });
            let took = took.await;
            assert!(took < READ_LEASE / 4, "{took:?}");
            refusing.heal();
        });
    }
}

#[test]
fn calls_fail_in_time_on_a_shard_that_the_store_lets_nobody_take_over() {
    for refusing in [Refusing::Writes, Refusing::Log(A)] {
        tell(async move |stage| {
            let (writer, file) = stage.writer();
            file.write(0..1).await.and(file.sync().await).unwrap();
            let refusing = stage.cluster.make_store_refuse(refusing);
            let stamp = file.write(0..1).await.unwrap();
            let death = stage.cluster.kill_server(stage.server_of(A));
            failure_of(file.sync()).await;
            failure_of(stage.cluster.client().stat(stage.file)).await;
            failure_of(writer.create(stage.shot, &name("new"), Kind::File)).await;
            let (from, to) = ((Id::ROOT, name("shot")), (Id::ROOT, name("final")));
            let rename = || stage.operator.rename(from.clone(), to.clone(), RenameMode::Replace);
            // The root's shard may not know of the refusal before the first.
            failure_of(unless_undecided(&stage.operator, rename())).await;
            failure_of(rename()).await;
            refusing.heal();
            death.heal();
            sleep(2 * READ_LEASE).await;
            assert_eq!((file.sync().await, file.read(0..1).await), (Ok(()), Ok(vec![stamp])));
        });
    }
}

/// The log of either shard is refused from each of its appends in turn.
#[test]
fn a_rename_that_one_refused_log_stops_halfway_fails_only_what_needs_it_and_in_time() {
    let was_caught = Rc::new(Cell::new(false));
    let stops = [A, B].into_iter().flat_map(|it| (0..4).map(move |n| (it, n)));
    for ((shard, appends), goes_back) in stops.flat_map(|it| [(it, false), (it, true)]) {
        let was_caught = was_caught.clone();
        tell_through_the_store(async move |stage| {
            let (shot, there, reader) = (stage.shot, stage.anchors[2], stage.cluster.client());
            let (open, other) = (reader.open(stage.file, Access::Read), name("other"));
            for dir in [shot, there] {
                stage.operator.create(dir, &other, Kind::File).await.unwrap();
            }
            let (mut from, mut to) = ((shot, name("file")), (there, name("file")));
            // The file stays with its shard, so on its way back its own part is not the coordinator's.
            if goes_back {
                stage.operator.rename(from.clone(), to.clone(), RenameMode::Replace).await.unwrap();
                (from, to) = (to, from);
            }
            sleep(2 * READ_LEASE).await;
            let (seen, gate) = (Cell::new(0), Gate::default());
            let is_append = is_append_of(shard);
            let last = Rule::hold(&gate, move |it| {
                is_append(it) && seen.replace(seen.get() + 1) + 1 == appends
            });
            let mut refusing =
                (appends == 0).then(|| stage.cluster.make_store_refuse(Refusing::Log(shard)));
            let mover = stage.cluster.client();
            let rename = mover.spawn(async move |it| {
                unless_undecided(&it, it.rename(from, to, RenameMode::Replace)).await
            });
            if refusing.is_none() {
                within(ms(500), gate.reached()).await;
                refusing = Some(stage.cluster.make_store_refuse(Refusing::Log(shard)));
            }
            drop(last);
            gate.open();
            within(ms(2000), rename).await.expect("the rename is still waiting");

            let looks = async {
                for dir in [shot, there] {
                    let (_, listed) =
                        (reader.lookup(dir, &name("file")).await, reader.list(dir).await);
                    assert_eq!(reader.stat(dir).await.is_ok(), listed.is_ok());
                    reader.client.getattr(dir).await.and(reader.lookup(dir, &other).await).unwrap();
                }
                was_caught.set(reader.stat(stage.file).await.is_err() || was_caught.get());
                open.read(0..4).await.unwrap();
                let again = reader.rename(
                    (shot, other.clone()),
                    (there, name("file")),
                    RenameMode::Replace,
                );
                unless_undecided(&reader, again).await.unwrap_err();
            };
            within(secs(4), looks).await.expect("the reads are still waiting");
            refusing.unwrap().heal();
        });
    }
    assert!(was_caught.get());
}

/// An append was stored although its writer was told otherwise, so a successor shows it at once.
#[test]
fn the_stored_state_is_not_shown_once_a_successor_may_show_more() {
    let settings = Settings { rumour: secs(60), ..Settings::default() };
    needs_on(
        Log::IN_THE_STORE,
        settings,
        Defence::StoredReadsConfirmTheClaim,
        "went back",
        async |stage| {
            let (reader, old) = (stage.bystander().await, Machine::Server(stage.server_of(A)));
            let full = stage.cluster.fill_store(Room::None);
            let maker = &stage.operator;
            unless_undecided(maker, maker.create(stage.shot, &name("new"), Kind::File))
                .await
                .unwrap_err();
            let appends = Rc::new(RefCell::new(Vec::new()));
            let (record, gate) = (appends.clone(), Gate::default());
            let recorder = Rule::watch(move |traffic| match traffic {
                Traffic::Store { op, .. } if is_of_log(op.key(), Some(A)) => {
                    record.borrow_mut().push(op.clone());
                }
                _ => {}
            });
            sleep(READ_LEASE / 2).await;
            drop(recorder);
            assert_eq!(reader.list(stage.shot).await.unwrap().len(), 1);

            let deaf =
                Rule::hold(&gate, move |it| matches!(it, Traffic::Store { by, .. } if by == old));
            let ways = both_ways(old, stage.cluster.servers().filter(|other| *other != old));
            let cut = stage.cluster.cut("fault: server cut from peers", Victim::Service, ways);
            full.heal();
            appends.take().iter().for_each(|append| drop(world().store.apply(old, append)));
            stage.cluster.start_rival(A, stage.server_of(B));
            sleep(ms(200)).await;
            assert!(stage.cluster.hosts(A).iter().any(|it| it.status().serving));
            if let Some(Ok(names)) = within(READ_LEASE, reader.list(stage.shot)).await {
                assert_eq!(names.len(), 2, "the directory went back");
            }
            drop(deaf);
            gate.open();
            cut.heal();
            stage.cluster.break_client_links(&reader, anything);
        },
    );
}

#[test]
fn a_read_whose_reply_waits_for_the_log_when_that_is_refused_is_answered_from_the_stored_state() {
    tell_through_the_store(async |stage| {
        let (writer, reader) = (stage.bystander().await, stage.cluster.client());
        reader.stat(stage.file).await.unwrap();
        let refusing = stage.cluster.make_store_refuse(Refusing::Log(A));
        let list = async {
            sleep(ms(50)).await;
            reader.list(stage.shot).await
        };
        // A refusal is forgotten while the store is slow to repeat it, so the read meets it anew.
        let lapse = async {
            let (number, hold) = (reader.number, Gate::default());
            sleep(ms(500)).await;
            let _requests = Rule::hold(
                &hold,
                move |it| matches!(it, Traffic::Up { client, .. } if client == number),
            );
            sleep(ms(700)).await;
            let slow = stage.cluster.hold(
                "slow appends",
                Victim::Store,
                |it| matches!(it, Traffic::Store { op, .. } if is_of_log(op.key(), None)),
            );
            sleep(ms(1500)).await;
            hold.open();
            sleep(ms(300)).await;
            slow.heal();
        };
        let new = name("new");
        let create =
            failure_of(unless_undecided(&writer, writer.create(stage.shot, &new, Kind::File)));
        let (_, names, ()) = futures::join!(create, list, lapse);
        assert_eq!(names.unwrap().len(), 1);
        refusing.heal();
    });
}

#[test]
fn a_live_host_whose_log_is_refused_keeps_its_shard_and_its_readers_while_its_writes_are_slow() {
    tell(async |stage| {
        let host = stage.server_of(A);
        let refusing = stage.cluster.make_store_refuse(Refusing::Log(A));
        sleep(READ_LEASE).await;
        let slow = stage.cluster.hold("slow writes", Victim::Store, move |traffic| {
            matches!(traffic, Traffic::Store { by, op: StoreOp::Put { .. } } if by == Machine::Server(host))
        });
        sleep(secs(3)).await;
        slow.heal();
        sleep(READ_LEASE).await;
        assert_eq!(stage.cluster.client().stat(stage.file).await.unwrap().size, 4);
        refusing.heal();
    });
}

/// A writer that stayed with the claimant would seem silent to the host, whose readers would pass it.
#[test]
fn a_server_whose_claim_is_refused_gives_way_to_a_host_that_is_back() {
    for refusing in [Refusing::Blocks, Refusing::Writes] {
        tell_through_the_store(async move |stage| {
            let (writer, file) = stage.writer();
            file.write(0..1).await.and(file.sync().await).unwrap();
            stage.operator.stat(stage.file).await.unwrap();
            let refusing = stage.cluster.make_store_refuse(refusing);
            let stamp = file.write(4..5).await.unwrap();
            let pause = stage.cluster.pause_server(stage.server_of(A));
            sleep(secs(2)).await;
            stage.cluster.break_links(ms(0), |_, client| client == writer.number);
            sleep(secs(1)).await;
            pause.heal();
            sleep(2 * READ_LEASE).await;
            let size = stage.operator.stat(stage.file).await.map(|it| it.size);
            assert!(matches!(size, Ok(5) | Err(Error::Store(_))), "{size:?}");
            for _ in 0..8 {
                stage.cluster.client().lookup(stage.shot, &name("other")).await.unwrap();
            }
            refusing.heal();
            sleep(2 * READ_LEASE).await;
            assert_eq!((file.sync().await, file.read(4..5).await), (Ok(()), Ok(vec![stamp])));
        });
    }
}
