//! A client that has expired, and a write that has been lost. Each story is told twice: as it
//! stands, and with the defence that it is about switched off, when a checker must catch it.

#![cfg(debug_assertions)]

use std::cell::Cell;
use std::rc::Rc;

use baton_client::{Access, Caller, Client, Error, RenameMode};
use baton_protocol::message::ToShard;
use baton_protocol::sabotage::Defence;
use baton_protocol::{Entry, Id, Ino, Kind, Lock, LockKind, LockMode, Op};
use baton_shard::Event;
use baton_sim::faults::both_ways;
use baton_sim::history::Victim;
use baton_sim::nodes::{Actor, Opened, Settings, name};
use baton_sim::world::{
    Gate, Machine, Refusing, Room, Rule, Traffic, ms, now, secs, sleep, within,
};

use crate::defences::needs;
use crate::stage::*;

const TOO_LATE: &str = "after its client had expired";
const HIDDEN: &str = "misses a change that was durable";

/// A new client that holds the job's lock, which is at another shard than the shot. It waits for it.
pub async fn worker(stage: &Stage) -> (Actor, Opened) {
    let (actor, dir) = (stage.cluster.client(), stage.anchors[2]);
    drop(actor.create(dir, &name("job"), Kind::File).await);
    let job = actor.open(actor.lookup(dir, &name("job")).await.unwrap().unwrap().id, Access::Read);
    job.lock(flock(&actor, LockMode::Exclusive), true).await.unwrap();
    (actor, job)
}

fn flock(actor: &Actor, mode: LockMode) -> Lock {
    Lock {
        kind: LockKind::Flock,
        mode,
        owner: actor.number as u64,
        pid: 1,
        first: 0,
        last: u64::MAX,
    }
}

/// Takes the lock as soon as it is free, and writes the shot's file.
pub async fn succeed(stage: &Stage) {
    let _successor = worker(stage).await;
    stage.publish().await;
}

/// A client with a closed file `draft` in `dir`, whose only write an expiry has lost.
async fn lose_a_write(stage: &Stage, dir: Id) -> (Actor, Entry) {
    let writer = stage.cluster.client();
    let file = writer.create_open(dir, &name("draft")).await.unwrap();
    let cut = stage.cluster.isolate_client(&writer);
    file.write(0..40).await.unwrap();
    let entry = Entry { id: file.id, ino: Ino(file.id.serial()), kind: Kind::File };
    drop(file);
    cut.lasting(WRITE_LEASE + 2 * READ_LEASE).await;
    sleep(2 * READ_LEASE).await;
    (writer, entry)
}

#[test]
fn a_truncate_that_is_stuck_on_its_way_does_not_outlive_a_lock_at_another_shard() {
    needs(Defence::ChangesHaveDeadlines, TOO_LATE, async |stage| {
        let ((old, _lock), file) = (worker(&stage).await, stage.file);
        old.stat(file).await.unwrap();
        let number = old.number;
        let is_its =
            move |it: Traffic| matches!(it, Traffic::Up { client, .. } if client == number);
        let stuck = stage.cluster.hold("fault: requests stuck", Victim::Client(number), is_its);
        let truncate = old.spawn(async move |old| old.truncate(file, 0).await);
        sleep(ms(100)).await;
        // Awake, it would give up the silent link, and with it what is stuck there.
        let frozen = stage.cluster.pause_client(&old);
        succeed(&stage).await;
        stuck.heal();
        frozen.lasting(secs(1)).await;
        truncate.await;
    });
}

#[test]
fn a_rename_across_shards_that_is_slow_to_prepare_does_not_outlive_its_client() {
    needs(Defence::TransactionsHaveDeadlines, TOO_LATE, async |stage| {
        let (old, _lock) = worker(&stage).await;
        let (from, to) = ((stage.anchors[0], name("draft")), (stage.shot, name("new")));
        old.create(from.0, &from.1, Kind::File).await.unwrap();
        old.lookup(to.0, &to.1).await.unwrap();
        let between = |it: Traffic| matches!(it, Traffic::Peer { from: ROOT, to: A });
        let slow = stage.cluster.hold("fault: shards out of touch", Victim::Service, between);
        let target = to.clone();
        let rename =
            old.spawn(async move |old| old.rename(from, target, RenameMode::Replace).await);
        sleep(ms(100)).await;
        let frozen = stage.cluster.pause_client(&old);
        let (successor, _lock) = worker(&stage).await;
        successor.lookup(to.0, &to.1).await.unwrap();
        slow.heal();
        frozen.lasting(secs(2)).await;
        rename.await;
    });
}

#[test]
fn a_change_that_waited_in_doubt_is_not_made_once_the_client_has_found_that_it_expired() {
    needs(Defence::OldCallsAreVoid, "had expired", async |stage| {
        let ((old, _lock), shot) = (worker(&stage).await, stage.shot);
        let cut = stage.cluster.isolate_client(&old);
        let unlink = old.spawn(async move |old| old.unlink(shot, &name("file")).await);
        succeed(&stage).await;
        stage.operator.lookup(shot, &name("file")).await.unwrap();
        cut.heal();
        unlink.await;
    });
}

#[test]
fn a_handle_that_was_idle_through_the_expiry_changes_nothing() {
    needs(Defence::OldHandlesAreFenced, "after it had expired", async |stage| {
        let (old, _lock) = worker(&stage).await;
        let idle = old.open(stage.file, Access::Write);
        let frozen = stage.cluster.pause_client(&old);
        succeed(&stage).await;
        frozen.heal();
        sleep(secs(2)).await;
        drop(idle.write(0..4).await);
        drop(idle.truncate(1).await);
        old.open(stage.file, Access::Write).append(1).await.expect("the client carries on");
    });
}

#[test]
fn an_evicted_client_hears_of_it_from_whichever_shard_it_turns_to() {
    needs(Defence::EvictionsAreAnnounced, "it has been evicted", async |stage| {
        let (old, _lock) = worker(&stage).await;
        let idle = old.open(stage.file, Access::Write);
        stage.cluster.evict(&old);
        sleep(ms(100)).await;
        // The shard that had its lock cannot tell it.
        let number = old.number;
        let from_b = move |it: Traffic| matches!(it, Traffic::Down { client, shard: B, .. } if client == number);
        let deaf = stage.cluster.hold("fault: replies stuck", Victim::Client(number), from_b);
        stage.publish().await;
        assert_eq!(idle.truncate(1).await, Err(Error::Lost), "it has been evicted");
        let new = old.open(stage.file, Access::Write);
        new.append(1).await.unwrap();
        deaf.heal();
        sleep(WRITE_LEASE).await;
        new.append(1).await.expect("one eviction is one expiry, however many shards tell of it");
    });
}

#[test]
fn an_outage_of_the_shard_with_the_lock_holds_changes_up_and_fails_none() {
    tell(async |stage| {
        let (actor, _lock) = worker(&stage).await;
        let file = actor.open(stage.file, Access::Write);
        file.write(0..4).await.unwrap();
        let servers: Vec<_> = (0..3).map(|it| stage.cluster.pause_server(it)).collect();
        let truncate = actor.spawn(async move |_| (file.truncate(1).await, file.sync().await));
        sleep(3 * WRITE_LEASE).await;
        servers.into_iter().for_each(|it| it.heal());
        assert_eq!(truncate.await, Some((Ok(()), Ok(()))));
        assert_eq!(actor.client.stats().expiries, 0);
    });
}

#[test]
fn a_second_sync_reports_what_the_first_did() {
    needs(Defence::LossesAreKept, HIDDEN, async |stage| {
        let (writer, draft) = lose_a_write(&stage, stage.shot).await;
        for _ in 0..2 {
            drop(writer.sync_all().await);
            drop(writer.open(draft.id, Access::Read).sync().await);
        }
    });
}

#[test]
fn no_rename_exchange_or_link_publishes_a_file_that_lacks_a_write() {
    for way in 0..4 {
        needs(Defence::PublishingChecksForLosses, HIDDEN, async move |stage| {
            let dir = stage.operator.create(stage.shot, &name("take"), Kind::Directory).await;
            let dir = dir.unwrap().id;
            let (writer, entry) = lose_a_write(&stage, dir).await;
            let (draft, file) = ((dir, name("draft")), (stage.shot, name("file")));
            let (take, last) = ((stage.shot, name("take")), (stage.shot, name("last")));
            drop(match way {
                0 => writer.rename(draft, file, RenameMode::Replace).await,
                1 => writer.rename(file, draft, RenameMode::Exchange).await,
                2 => writer.link(last.0, &last.1, entry).await,
                _ => writer.rename(take, last, RenameMode::Replace).await,
            });
        });
    }
}

#[test]
fn a_loss_ends_when_the_file_is_written_again_or_emptied_or_removed_by_anybody() {
    for way in 0..4 {
        tell(async move |stage| {
            let (writer, draft) = lose_a_write(&stage, stage.shot).await;
            assert_eq!(writer.sync_all().await, Err(Error::Lost));
            assert_eq!(writer.client.stats().lost_writes, 1);
            match way {
                0 => writer.open(draft.id, Access::Write).write(0..40).await.map(drop),
                1 => writer.truncate(draft.id, 0).await,
                2 => writer.unlink(stage.shot, &name("draft")).await,
                _ => stage.operator.unlink(stage.shot, &name("draft")).await,
            }
            .unwrap();
            assert_eq!(writer.sync_all().await, Ok(()));
        });
    }
}

#[test]
fn the_list_of_losses_waits_for_a_flush_that_was_in_flight_at_the_expiry() {
    tell(async |stage| {
        let (old, job) = worker(&stage).await;
        let file = old.open(stage.file, Access::Write);
        file.write(0..1).await.and(file.sync().await).unwrap();
        let flushes = sent_by(&old, None, is_flush);
        let stuck = stage.cluster.hold("fault: flush stuck", Victim::Client(old.number), flushes);
        file.write(0..1).await.unwrap();
        sleep(READ_LEASE).await;
        stage.cluster.evict(&old);
        sleep(ms(100)).await;
        let (kind, mode, owner) = (LockKind::Flock, LockMode::Shared, old.number as u64);
        let lock = Lock { kind, mode, owner, pid: 1, first: 0, last: u64::MAX };
        job.lock(lock, false).await.unwrap_err();
        let (losses, ()) = futures::join!(old.client.unstored(), stuck.lasting(ms(100)));
        assert_eq!(Vec::from_iter(losses.iter().map(|it| it.id)), [stage.file]);
    });
}

/// The writer's blocks are held up for sixteen write leases and it answers no reminder, so shard B evicts it.
/// Just then, what that shard sends to the writer is two seconds late.
#[test]
fn a_writer_that_is_evicted_for_not_flushing_changes_nothing_once_its_lock_has_passed_on() {
    tell(async |stage| {
        let (old, _lock) = worker(&stage).await;
        stage.blame(&old);
        let (log, machine) =
            (old.create_open(stage.anchors[2], &name("log")).await.unwrap(), old.machine());
        let is_its = move |it: Traffic| matches!(it, Traffic::Store { by, .. } if by == machine);
        let stuck = stage.cluster.hold("fault: blocks stuck", Victim::Store, is_its);
        let _mute = Rule::lose(sent_by(&old, None, |it| matches!(it, ToShard::Flushing { .. })));
        log.write(0..20).await.unwrap();
        let id = log.id;
        let _reader = stage.cluster.client().spawn(async move |reader| reader.stat(id).await);
        let (cluster, is_to_old) = (stage.cluster.clone(), sent_to(&old, Some(B), anything));
        let late =
            stage.cluster.hold("fault: replies late", Victim::Client(old.number), move |it| {
                is_to_old(it)
                    && cluster.count_events(|it| matches!(it, Event::Defaulted { .. })) > 0
            });
        let _successor = worker(&stage).await;
        late.heal_after(secs(2));
        stuck.heal();
        stage.publish().await;
        // The audit finds this change, which destroys what the successor has synced.
        drop(old.truncate(stage.file, 0).await);
        sleep(WRITE_LEASE).await;
    });
}

/// The lock's holder and the server of shard B are cut off together, as in one rack.
#[test]
fn a_renewal_that_a_deposed_owner_has_confirmed_does_not_outlast_the_hold_at_its_successor() {
    tell_with(Settings { rumour: secs(4), ..Settings::default() }, async |stage| {
        let ((old, _lock), shot, renewed) =
            (worker(&stage).await, stage.shot, Rc::new(Cell::new(now())));
        let is_renewal = sent_by(
            &old,
            Some(B),
            |it| matches!(it, ToShard::Request(it) if matches!(it.op, Op::RenewHold { .. })),
        );
        let last = renewed.clone();
        let _watch = Rule::watch(move |it| _ = is_renewal(it).then(|| last.set(now())));
        sleep(WRITE_LEASE / 2).await;
        sleep(renewed.get() + WRITE_LEASE / 2 - ms(1700) - now()).await;

        let (server, before) = (stage.server_of(B), renewed.get());
        let others = stage.cluster.servers().chain([Machine::Store]);
        let pairs = both_ways(Machine::Server(server), others);
        let rack = stage.cluster.cut("fault: rack cut off", Victim::Service, pairs);
        while renewed.get() == before {
            sleep(ms(1)).await;
        }
        sleep(ms(20)).await;
        let away = stage.cluster.pause_client(&old);
        sleep(secs(5)).await;
        rack.heal_after(WRITE_LEASE);

        let _successor = worker(&stage).await;
        let slow = stage.cluster.hold("fault: replies slow", Victim::Client(old.number), {
            sent_to(&old, Some(B), anything)
        });
        away.heal();
        slow.heal_after(ms(500));
        // The audit finds this change.
        old.spawn(async move |old| old.unlink(shot, &name("file")).await).await;
        sleep(WRITE_LEASE).await;
    });
}

/// The operator's order reaches only the shard with the lock, and the client hears of it at once.
/// Its truncate is on its way to another shard, ahead of the news that it is void.
#[test]
fn an_evicted_client_keeps_its_lock_until_its_old_changes_can_no_longer_be_made() {
    tell(async |stage| {
        let ((old, _lock), file) = (worker(&stage).await, stage.file);
        old.stat(file).await.unwrap();
        let to_a = sent_by(&old, Some(A), anything);
        let stuck = stage.cluster.hold("fault: requests stuck", Victim::Client(old.number), to_a);
        let truncate = old.spawn(async move |old| old.truncate(file, 0).await);
        sleep(ms(10)).await;
        stage.cluster.evict_at(&old, |shard| shard == B);
        let healed = now() + ms(600);
        stuck.heal_after(ms(600));
        let _successor = worker(&stage).await;
        assert!(now() >= healed, "the lock has passed on while the truncate could still be made");
        truncate.await;
    });
}

#[test]
fn an_evicted_client_that_is_alive_gives_its_lock_up_long_before_the_lease_ends() {
    tell(async |stage| {
        let ((old, _lock), began) = (worker(&stage).await, now());
        stage.cluster.evict(&old);
        worker(&stage).await;
        assert!(now() - began < READ_LEASE);
    });
}

#[test]
fn a_locks_next_holder_is_not_shown_the_state_before_a_change_that_the_store_has_yet_to_take() {
    for dies in [false, true] {
        tell_through_the_store(async move |stage| {
            let (shot, file, anchor) = (stage.shot, stage.file, stage.anchors[1]);
            let (old, lock) = worker(&stage).await;
            for text in ["doomed", "kept"] {
                old.create(shot, &name(text), Kind::File).await.unwrap();
            }
            let doomed = old.lookup(shot, &name("doomed")).await.unwrap().unwrap();
            old.stat(file).await.and(old.stat(anchor).await).unwrap();
            let refusing = stage.cluster.make_store_refuse(Refusing::Log(A));
            let failed = futures::join!(
                async { unless_undecided(&old, old.unlink(shot, &name("doomed"))).await.is_err() },
                async {
                    unless_undecided(&old, old.create(shot, &name("new"), Kind::File))
                        .await
                        .is_err()
                },
                async { unless_undecided(&old, old.truncate(file, 1)).await.is_err() },
                async { unless_undecided(&old, old.chgrp(anchor)).await.is_err() },
            );
            assert_eq!(failed, (true, true, true, true));
            if dies {
                stage.cluster.kill_client(&old);
            } else {
                lock.lock(flock(&old, LockMode::Unlock), false).await.unwrap();
            }

            let (next, lock) = worker(&stage).await;
            for text in ["doomed", "new"] {
                next.lookup(shot, &name(text)).await.expect_err("the older state is shown");
            }
            next.list(shot).await.unwrap_err();
            next.stat(anchor).await.unwrap_err();
            next.stat(file).await.unwrap_err();
            next.open(file, Access::Read).read(0..4).await.unwrap_err();
            // All else goes on, as do all reads of a client without locks.
            next.stat(shot).await.and(next.lookup(shot, &name("kept")).await).unwrap();
            assert_eq!(stage.operator.lookup(shot, &name("doomed")).await, Ok(Some(doomed)));
            lock.lock(flock(&next, LockMode::Unlock), false).await.unwrap();
            assert_eq!(next.lookup(shot, &name("new")).await, Ok(None));
            refusing.heal();
            sleep(READ_LEASE).await;
            assert_eq!(next.lookup(shot, &name("doomed")).await, Ok(None));
            assert_eq!(next.stat(file).await.unwrap().size, 1);
        });
    }
}

#[test]
fn a_locks_next_holder_is_not_shown_a_name_whose_removal_between_shards_is_decided_and_unstored() {
    tell(async |stage| {
        let (old, lock) = worker(&stage).await;
        let (from, to) = ((stage.anchors[0], name("frame")), (stage.shot, name("frame")));
        old.create(from.0, &from.1, Kind::File).await.unwrap();
        old.rename(from, to.clone(), RenameMode::Replace).await.unwrap();
        old.lookup(to.0, &to.1).await.unwrap();
        let apart = stage.cluster.hold("fault: shards apart", Victim::Service, |it| {
            matches!(it, Traffic::Peer { from: ROOT, to: A })
        });
        let (removed, refusing) =
            futures::join!(unless_undecided(&old, old.unlink(to.0, &to.1)), async {
                sleep(ms(300)).await;
                let refusing = stage.cluster.make_store_refuse(Refusing::Log(A));
                apart.heal();
                refusing
            });
        removed.unwrap_err();
        lock.lock(flock(&old, LockMode::Unlock), false).await.unwrap();
        let (next, _lock) = worker(&stage).await;
        next.lookup(to.0, &to.1).await.expect_err("the older state is shown");
        next.stat(stage.shot).await.and(next.lookup(stage.shot, &name("file")).await).unwrap();
        refusing.heal();
        sleep(READ_LEASE).await;
        assert_eq!(next.lookup(to.0, &to.1).await, Ok(None));
    });
}

#[test]
fn a_rename_between_shards_that_has_failed_is_not_taken_up_again_when_the_store_recovers() {
    // The vote comes before, with or after the withdrawn copy of the request.
    for delay in [ms(300), ms(600), ms(900), ms(1200)] {
        tell(async move |stage| {
            let (old, lock) = worker(&stage).await;
            let (from, to) = ((stage.shot, name("file")), (stage.anchors[2], name("file")));
            for (dir, name) in [&from, &to] {
                old.stat(*dir).await.and(old.lookup(*dir, name).await).unwrap();
            }
            let refusing = stage.cluster.make_store_refuse(Refusing::Log(A));
            let apart = stage.cluster.hold("fault: shards apart", Victim::Service, |it| {
                matches!(it, Traffic::Peer { from: B, to: A })
            });
            unless_undecided(&old, old.rename(from, to.clone(), RenameMode::Replace))
                .await
                .unwrap_err();
            lock.lock(flock(&old, LockMode::Unlock), false).await.unwrap();
            let (next, _lock) = worker(&stage).await;
            assert_eq!(next.lookup(to.0, &to.1).await, Ok(None));
            refusing.heal();
            sleep(delay).await;
            apart.heal();
            sleep(READ_LEASE).await;
            assert_eq!(
                next.lookup(to.0, &to.1).await,
                Ok(None),
                "it was made under the next holder"
            );
        });
    }
}

#[test]
fn an_unlock_does_not_wait_for_a_killed_callers_change_that_the_store_refuses() {
    for is_full in [false, true] {
        tell_through_the_store(async move |stage| {
            let ((old, lock), file, caller) = (worker(&stage).await, stage.file, Caller::default());
            old.stat(file).await.unwrap();
            let refusing = match is_full {
                true => stage.cluster.fill_store(Room::None),
                false => stage.cluster.make_store_refuse(Refusing::Log(A)),
            };
            let its = Some(caller.clone());
            drop(old.spawn(async move |old| Client::called_by(its, old.truncate(file, 1)).await));
            sleep(ms(100)).await;
            old.client.withdraw_call(&caller);
            let unlocked =
                within(READ_LEASE, lock.lock(flock(&old, LockMode::Unlock), false)).await;
            assert_eq!(unlocked.expect("the unlock is still waiting").is_err(), is_full);
            if !is_full {
                let (next, _lock) = worker(&stage).await;
                next.stat(file).await.expect_err("the older state is shown");
            }
            refusing.heal();
        });
    }
}

#[test]
fn an_unlock_does_not_wait_for_a_killed_callers_change_that_has_met_a_move() {
    baton_known_bugs::expect_failure("H73", "the unlock took", || {
        tell_through_the_store(async |stage| {
            let ((old, lock), file, caller) = (worker(&stage).await, stage.file, Caller::default());
            old.stat(file).await.unwrap();
            let gate = Gate::default();
            let is_request = |it: &ToShard| matches!(it, ToShard::Request(_));
            let _late = Rule::hold(&gate, sent_by(&old, Some(A), is_request));
            let its = Some(caller.clone());
            drop(old.spawn(async move |old| Client::called_by(its, old.truncate(file, 1)).await));
            sleep(ms(10)).await;
            old.client.withdraw_call(&caller);
            stage.move_to(ROOT).await;
            let refusing = stage.cluster.make_store_refuse(Refusing::Log(ROOT));
            gate.open();
            let took = timed(lock.lock(flock(&old, LockMode::Unlock), false)).await;
            assert!(took < READ_LEASE + secs(2), "the unlock took {took:?}");
            refusing.heal();
        });
    });
}

#[test]
fn a_size_that_the_low_level_stat_has_shown_does_not_go_back() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        let before = stage.operator.client.stat(stage.file).await.unwrap().value.size;
        file.write(0..8).await.unwrap();
        let shown = writer.client.stat(stage.file).await.unwrap().value.size;
        assert!(shown > before);
        stage.cluster.kill_client(&writer);
        let later = stage.operator.client.stat(stage.file).await.unwrap().value.size;
        assert!(later >= shown, "one stat showed {shown} bytes, and a later stat showed {later}");
    });
}

#[test]
fn a_removed_file_stays_for_a_reader_that_is_evicted() {
    tell(async |stage| {
        let reader = stage.cluster.client();
        let file = reader.open(stage.file, Access::Read);
        file.stat().await.unwrap();
        stage.operator.unlink(stage.shot, &name("file")).await.unwrap();
        sleep(2 * WRITE_LEASE).await;
        let paused = stage.cluster.pause_client(&reader);
        stage.cluster.evict(&reader);
        sleep(READ_LEASE).await;
        paused.heal();
        sleep(2 * WRITE_LEASE).await;
        assert_eq!(file.read(0..4).await.expect("the file has been freed").len(), 4);
    });
}

#[test]
fn a_write_that_was_committed_succeeds_although_its_client_expires_before_it_hears_of_that() {
    tell(async |stage| {
        let (reader, (writer, file)) = (stage.cluster.client(), stage.writer());
        let other = writer.create_open(stage.shot, &name("other")).await.unwrap();
        other.write(0..1).await.unwrap();
        stage.keep_reading(&reader);
        for _ in 0..3 {
            sleep(READ_LEASE).await;
            file.write(0..1).await.unwrap();
        }
        file.sync().await.unwrap();
        let gate = Gate::default();
        let cut_off = Rule::hold(&gate, sent_to(&writer, None, anything));
        stage.blame(&writer);
        let expire = async {
            sleep(ms(100)).await;
            let cut = stage.cluster.isolate_client(&writer);
            sleep(2 * WRITE_LEASE).await;
            drop(cut_off);
            gate.open();
            cut.heal();
        };
        // It begins a new page, and so goes through.
        let (written, ()) = futures::join!(file.write(0..600), expire);
        assert!(written.is_ok() && writer.client.stats().expiries == 1, "{written:?}");
    });
}
