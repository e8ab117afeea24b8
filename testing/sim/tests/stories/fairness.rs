//! One call, or one client's many calls, must not take what other calls need.
//!
//! Calls that come in thousands go straight to the library, past the history.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use baton_client::{Access, Client, File, RenameMode};
use baton_protocol::message::ToShard;
use baton_protocol::{Entry, Id, Kind, Lock, LockKind, LockMode, NewInode, Op};
use baton_sim::history::Victim;
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::world::{Gate, Rule, Traffic, ms, now, secs, sleep, within};
use futures::future::{join, join_all};

use crate::stage::*;

/// Far longer than a call takes when nothing is in its way, and far shorter than any lease.
const PROMPTLY: Duration = ms(400);

async fn make(client: &Client, dir: Id, text: &str, kind: Kind) -> Entry {
    let new = NewInode { kind, ..NewInode::default() };
    client.create(dir, &name(text), new).await.unwrap().entry.value
}

/// Writes and syncs the stage's file again and again for most of a write lease.
async fn is_never_held_up(actor: &Actor, file: Id) {
    let (file, until) = (actor.open(file, Access::Write), now() + WRITE_LEASE - secs(6));
    while now() < until {
        let took = timed(async {
            file.write(0..4).await.unwrap();
            file.sync().await.unwrap();
        });
        let took = took.await;
        assert!(
            took < PROMPTLY,
            "a call that has nothing to do with the dead client took {took:?}"
        );
        sleep(ms(250)).await;
    }
}

#[test]
fn five_thousand_writes_that_wait_for_a_dead_client_keep_no_other_call_out() {
    tell_once(0, Settings::default(), async |stage| {
        let (dead, waiting) = (stage.cluster.client(), stage.cluster.client());
        let dir = make(&dead.client, stage.shot, "frames", Kind::Directory).await.id;
        let created = (0..5000).map(async |number| {
            let name = name(&number.to_string());
            dead.client.create_open(dir, &name, NewInode::default()).await.unwrap().1
        });
        let theirs = join_all(created).await;
        stage.cluster.kill_client(&dead);
        let began = now();

        let ours: Vec<_> =
            theirs.iter().map(|file| waiting.client.open(file.id(), Access::Write)).collect();
        let writes = join_all(ours.iter().map(|file| file.write(0, "ours".into())));
        let others = async {
            sleep(secs(3)).await;
            is_never_held_up(&waiting, stage.file).await;
            let kept = stage.cluster.host(A).status().waiting;
            assert!(kept < 500, "the shard keeps {kept} requests");
        };
        let (written, ()) = join(writes, others).await;
        assert!(written.iter().all(Result::is_ok));
        assert!(now() - began < WRITE_LEASE + READ_LEASE + secs(2), "{:?}", now() - began);

        for number in 0..5000 {
            waiting.client.unlink(dir, &name(&number.to_string())).await.unwrap();
        }
        waiting.client.rmdir(stage.shot, &name("frames")).await.unwrap();
    });
}

/// The slow writer is alive, but its blocks are late. Another writer has the stage's file.
async fn read_behind_reads_of_a_slow_writers_files(stage: Stage, count: usize) {
    let (slow, reader) = (stage.cluster.client(), stage.cluster.client());
    let dir = make(&slow.client, stage.shot, "frames", Kind::Directory).await.id;
    let _busy = stage.cluster.trouble(Victim::Store);
    let created = (0..count).map(async |number| {
        let name = name(&number.to_string());
        slow.client.create_open(dir, &name, NewInode::default()).await.unwrap().1
    });
    let theirs = join_all(created).await;
    slow.client.sync_all().await.unwrap();
    let (late, machine) = (Gate::default(), slow.machine());
    let _late = Rule::hold(
        &late,
        move |traffic| matches!(traffic, Traffic::Store { by, .. } if by == machine),
    );
    join_all(theirs.iter().map(async |file| file.write(0, vec![1; 256].into()).await.unwrap()))
        .await;

    let reads = join_all(theirs.iter().map(|file| reader.client.stat(file.id())));
    let unrelated = async {
        sleep(secs(1)).await;
        let (writer, file) = stage.writer();
        file.write(0..4).await.unwrap();
        assert!(writer.client.is_dirty(stage.file));
        let read = within(READ_LEASE + secs(2), reader.stat(stage.file)).await;
        assert!(read.is_some(), "a stat of a healthy writer's file is still waiting");
        late.open();
    };
    assert!(join(reads, unrelated).await.0.iter().all(Result::is_ok));
    drop(theirs);
    for number in 0..count {
        reader.client.unlink(dir, &name(&number.to_string())).await.unwrap();
    }
    reader.client.rmdir(stage.shot, &name("frames")).await.unwrap();
}

#[test]
fn reads_that_wait_for_a_slow_writer_keep_no_other_read_out() {
    let tell = |count| {
        tell_once(0, Settings::default(), async move |stage| {
            read_behind_reads_of_a_slow_writers_files(stage, count).await;
        });
    };
    tell(200);
    baton_known_bugs::expect_failure("K64", "is still waiting", || tell(500));
}

#[test]
fn a_change_across_shards_in_a_dead_client_s_directory_neither_waits_nor_hides_anything() {
    for change in ["rename", "exchange", "link", "unlink", "rmdir"] {
        tell_once(0, Settings::default(), async move |stage| {
            let (changer, writer) = (stage.cluster.client(), stage.cluster.client());
            let entry = changer.lookup(stage.shot, &name("file")).await.unwrap().unwrap();
            // The dead client's directory has a higher id than the shot, so it is prepared last.
            let far = changer.create(Id::ROOT, &name("far"), Kind::Directory).await.unwrap().id;
            let home = if change == "rmdir" { stage.shot } else { far };
            let dead = stage.cluster.client();
            let dir = dead.create(home, &name("theirs"), Kind::Directory).await.unwrap().id;
            assert!(stage.file < dir || change == "rmdir");
            stage.operator.client.move_dir(dir, B).await.unwrap();
            match change {
                "unlink" => dead.link(dir, &name("f"), entry).await.unwrap(),
                "exchange" => _ = dead.create(dir, &name("f"), Kind::File).await.unwrap(),
                _ => {}
            }
            dead.client.wait_for_owners_log(dir).await.unwrap();
            stage.cluster.kill_client(&dead);
            sleep(READ_LEASE).await;

            let (from, to) = ((stage.shot, name("file")), (dir, name("f")));
            let changing = timed(async {
                let changed = match change {
                    "rename" => changer.rename(from, to, RenameMode::Replace).await,
                    "exchange" => changer.rename(from, to, RenameMode::Exchange).await,
                    "link" => changer.link(dir, &to.1, entry).await,
                    "unlink" => changer.unlink(dir, &to.1).await,
                    _ => changer.rmdir(stage.shot, &name("theirs")).await,
                };
                assert_eq!(changed, Ok(()), "{change}");
            });
            let others = async {
                sleep(ms(100)).await;
                let listed = within(PROMPTLY, writer.list(stage.shot)).await;
                assert!(listed.is_some(), "{change} hides the shot's names");
                is_never_held_up(&writer, stage.file).await;
            };
            let (waited, ()) = join(changing, others).await;
            assert!(waited < ONE_LEASE, "{change} waited for the dead client");
        });
    }
}

#[test]
fn a_directory_can_leave_a_tree_of_any_depth_and_is_refused_entry_to_one_that_is_too_deep() {
    tell_once(0, Settings::default(), async |stage| {
        let actor = stage.cluster.client_with(0, |options| options.cached_facts = 100_000);
        let (client, mut dirs, top) = (&actor.client, vec![stage.shot], stage.anchors[2]);
        for _ in 0..4200 {
            dirs.push(make(client, dirs[dirs.len() - 1], "d", Kind::Directory).await.id);
        }
        let (deepest, deep, leaf) = (dirs[4200], dirs[4000], name("leaf"));
        make(client, deepest, "leaf", Kind::Directory).await;
        let rename = async |from, to| {
            let renamed = client.rename(from, &leaf, to, &leaf, RenameMode::Replace);
            within(secs(60), renamed).await.expect("it ends").map_err(|error| error.errno())
        };

        assert!(timed(async { rename(deepest, top).await.unwrap() }).await < PROMPTLY);
        let too_long = std::io::Error::from_raw_os_error(rename(top, deepest).await.unwrap_err());
        assert_eq!(too_long.kind(), std::io::ErrorKind::InvalidFilename);
        let took = timed(async { rename(top, deep).await.unwrap() }).await;
        println!("into a depth of 4,000: {took:?}");
        assert!(took < READ_LEASE + secs(2), "{took:?}");
        let cycle =
            client.rename(stage.shot, &name("d"), deep, &name("up"), RenameMode::Replace).await;
        assert_eq!(cycle, Err(baton_protocol::Error::Invalid.into()));

        client.rmdir(deep, &leaf).await.unwrap();
        for dir in dirs.iter().rev().skip(1) {
            client.rmdir(*dir, &name("d")).await.unwrap();
        }
    });
}

fn flock(mode: LockMode) -> Lock {
    Lock { kind: LockKind::Flock, mode, owner: 1, pid: 1, first: 0, last: u64::MAX }
}

fn opened(stage: &Stage) -> (Actor, File) {
    let actor = stage.cluster.client();
    let file = actor.client.open(stage.file, Access::Write);
    (actor, file)
}

/// Who got the lock in two seconds, in order, and how many changes of locks the shard was asked for.
fn contend(waiters: usize) -> (Vec<usize>, u64) {
    tell_once(0, Settings::default(), async move |stage| {
        let asked = Tally::of(|traffic| {
            matches!(traffic, Traffic::Up { message: ToShard::Request(it), .. }
                if matches!(it.op, Op::Lock { .. }))
        });
        let (order, until) = (RefCell::new(Vec::new()), now() + secs(2));
        let contenders = (0..waiters).map(async |number| {
            let (_actor, file) = opened(&stage);
            while now() < until {
                file.lock(flock(LockMode::Exclusive), true).await.unwrap();
                order.borrow_mut().extend((now() < until).then_some(number));
                file.lock(flock(LockMode::Unlock), false).await.unwrap();
            }
        });
        join_all(contenders).await;
        (order.into_inner(), asked.get())
    })
}

#[test]
fn a_lock_goes_round_its_waiters_in_order_at_a_cost_that_does_not_grow_with_them() {
    let [(alone, _), (order, asked)] = [1, 32].map(contend);
    println!("alone {}; 32 waiters {}, with {asked} logged requests", alone.len(), order.len());
    assert!(order.len() >= alone.len() * 3 / 4, "{} against {}", order.len(), alone.len());
    assert!(asked <= 2 * (order.len() as u64 + 32), "{asked} requests for {} locks", order.len());
    assert!(order.iter().zip(&order[32..]).all(|(one, a_round_later)| one == a_round_later));
}

#[test]
fn waiters_that_have_given_up_or_died_keep_the_lock_from_nobody() {
    tell(async |stage| {
        let [holder, quitter, last] = [(); 3].map(|()| opened(&stage));
        let exclusive = flock(LockMode::Exclusive);
        holder.1.lock(exclusive, true).await.unwrap();
        assert_eq!(within(ms(50), quitter.1.lock(exclusive, true)).await, None);
        let unlock = async |file: &File, after| {
            sleep(after).await;
            file.lock(flock(LockMode::Unlock), false).await.unwrap();
        };
        let took = timed(join(last.1.lock(exclusive, true), unlock(&holder.1, ms(50)))).await;
        assert!(took < ms(150), "{took:?}");

        for _ in 0..20 {
            let (actor, file) = opened(&stage);
            let file = Rc::new(file);
            drop(actor.spawn(async move |_| drop(file.lock(exclusive, true).await)));
            sleep(ms(10)).await;
            stage.cluster.kill_client(&actor);
        }
        let took = timed(join(holder.1.lock(exclusive, true), unlock(&last.1, ms(50)))).await;
        assert!(took < READ_LEASE + secs(1), "{took:?}");
    });
}

#[test]
fn a_holder_s_upgrade_does_not_queue_behind_those_who_wait_for_it() {
    tell(async |stage| {
        let [holder, waiter] = [(); 2].map(|()| opened(&stage));
        holder.1.lock(flock(LockMode::Shared), true).await.unwrap();
        let upgrade = async {
            sleep(ms(50)).await;
            let upgraded = within(PROMPTLY, holder.1.lock(flock(LockMode::Exclusive), true)).await;
            assert_eq!(upgraded, Some(Ok(())));
            holder.1.lock(flock(LockMode::Unlock), false).await.unwrap();
        };
        join(waiter.1.lock(flock(LockMode::Exclusive), true), upgrade).await.0.unwrap();
    });
}

#[test]
fn a_rename_between_shards_that_waits_for_a_silent_reader_holds_up_no_listing() {
    let took = tell_once(0, Settings::default(), async |stage| {
        // Parts are prepared in the order of their ids, and the anchor is older than the shot.
        let (from, to) = ((stage.anchors[2], name("frame")), (stage.shot, name("frame")));
        let (mover, silent) = (stage.cluster.client(), stage.cluster.client());
        mover.create(from.0, &from.1, Kind::File).await.unwrap();
        sleep(2 * READ_LEASE).await;
        silent.list(stage.shot).await.unwrap();
        let cut = stage.cluster.isolate_client(&silent);
        let rename = mover.spawn(async move |it| it.rename(from, to, RenameMode::Replace).await);
        sleep(ms(100)).await;
        let took = timed(stage.operator.list(stage.anchors[2])).await;
        rename.await.unwrap().unwrap();
        cut.heal();
        took
    });
    assert!(took < READ_LEASE / 4, "the listing took {took:?}");
}

#[test]
fn waiters_for_a_lock_keep_their_order_through_a_move_and_a_takeover() {
    let order = |(event, pause): (&'static str, Duration)| {
        tell_once(0, Settings::default(), async move |stage| {
            let (id, served) = (stage.file, Rc::new(RefCell::new(Vec::new())));
            let (kind, last) = (LockKind::Flock, u64::MAX);
            let flock = move |owner, mode| Lock { kind, mode, owner, pid: 1, first: 0, last };
            let first = stage.operator.open(id, Access::Read);
            first.lock(flock(99, LockMode::Exclusive), true).await.unwrap();
            let mut waiters = Vec::new();
            for owner in 0..8 {
                let served = served.clone();
                waiters.push(stage.cluster.client().spawn(async move |actor| {
                    let file = actor.open(id, Access::Read);
                    file.lock(flock(owner, LockMode::Exclusive), true).await.unwrap();
                    served.borrow_mut().push(owner);
                    file.lock(flock(owner, LockMode::Unlock), false).await.unwrap();
                }));
                sleep(ms(310)).await;
            }
            match event {
                "move" => stage.move_to(B).await,
                "takeover" => stage.cluster.kill_server(stage.server_of(A)).heal(),
                _ => {}
            }
            sleep(pause).await;
            first.lock(flock(99, LockMode::Unlock), false).await.unwrap();
            join_all(waiters).await;
            served.take()
        })
    };
    for event in ["nothing", "move", "takeover"] {
        for pause in [Duration::ZERO, 2 * READ_LEASE] {
            let served = order((event, pause));
            assert!(served.is_sorted(), "{pause:?} after {event}, they were served as {served:?}");
        }
    }
}
