//! A client with so many holds that it renews them in batches.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use baton_client::{Access, Stale, UpperCache};
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::{Id, Kind, Lock, LockKind, LockMode, ShardId, Timestamp};
use baton_shard::Limits;
use baton_sim::faults::Fault;
use baton_sim::history::Victim;
use baton_sim::nodes::{Actor, Opened, Settings, name};
use baton_sim::world::{Gate, Refusing, Rule, Traffic, Verdict, ms, now, sleep, within, world};
use futures::future::{BoxFuture, join_all};

use crate::hostile::{EVICTED, expect_errors};
use crate::stage::*;

const EXPIRED: &str = "lease: holds expired";
const DIRECTORIES: usize = 8;
const FILES_IN_EACH: usize = 12;

/// Directories in the shot, full of files that one client has locked and may not cache.
async fn lock_many(stage: &Stage) -> (Actor, Vec<Id>, Vec<Opened>) {
    let (locker, mut dirs, mut files) = (stage.cluster.client(), Vec::new(), Vec::new());
    let (kind, mode) = (LockKind::Flock, LockMode::Exclusive);
    for number in 0..DIRECTORIES {
        let take = name(&format!("take{number}"));
        let dir = stage.operator.create(stage.shot, &take, Kind::Directory).await.unwrap().id;
        dirs.push(dir);
        for number in 0..FILES_IN_EACH {
            let file = stage.operator.create(dir, &name(&format!("f{number}")), Kind::File).await;
            let file = locker.open(file.unwrap().id, Access::Read);
            let lock = Lock { kind, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
            file.lock(lock, true).await.unwrap();
            files.push(file);
        }
    }
    sleep(READ_LEASE).await;
    for file in &files {
        stage.operator.utimens(file.id, Timestamp(7)).await.unwrap();
    }
    (locker, dirs, files)
}

#[test]
fn many_holds_outlast_a_storm_of_moves() {
    tell_once(0, Settings::default(), async |stage| {
        let (_locker, dirs, _files) = lock_many(&stage).await;
        let (until, operator) = (now() + 2 * WRITE_LEASE, &stage.operator.client);
        let chase = async |(first, dir): (usize, Id)| {
            for to in (first..).take_while(|_| now() < until) {
                drop(operator.move_dir(dir, ShardId((to % 3) as _)).await);
                sleep(ms(200)).await;
            }
        };
        join_all(dirs.into_iter().enumerate().map(chase)).await;
        assert_eq!(world().trace.counted(EXPIRED), 0);
    });
}

#[test]
fn many_holds_outlast_a_move_whose_shards_lose_sight_of_each_other() {
    for cut_after in 0..8 {
        tell_once(cut_after, Settings::default(), async move |stage| {
            let (_locker, dirs, _files) = lock_many(&stage).await;
            for dir in &dirs[DIRECTORIES / 2..] {
                stage.operator.client.move_dir(*dir, B).await.unwrap();
            }
            let (cut_at, dir) = (now() + ms(cut_after), dirs[0]);
            let cut = stage.cluster.hold("fault: shards apart", Victim::Service, move |it| {
                matches!(it, Traffic::Peer { from: A, to: B }) && now() >= cut_at
            });
            drop(within(READ_LEASE, stage.operator.client.move_dir(dir, B)).await);
            cut.lasting(3 * WRITE_LEASE).await;
            sleep(WRITE_LEASE).await;
            assert_eq!(world().trace.counted(EXPIRED), 0);
        });
    }
}

#[test]
fn many_holds_that_have_left_a_shard_outlast_the_refusal_of_its_log() {
    tell(async |stage| {
        let (_locker, dirs, _files) = lock_many(&stage).await;
        stage.operator.client.move_dir(dirs[1], B).await.unwrap();
        sleep(ms(50)).await;
        stage.cluster.make_store_refuse(Refusing::Log(A)).lasting(3 * WRITE_LEASE).await;
        sleep(WRITE_LEASE).await;
        assert_eq!(world().trace.counted(EXPIRED), 0);
    });
}

/// The client's requests reach the shards at so many bytes a second.
fn thin_link(actor: &Actor, rate: u32) -> Rule {
    let (number, mut busy_until) = (actor.number, now());
    Rule::new(move |traffic| match traffic {
        Traffic::Up { client, message: ToShard::Request(request), .. } if client == number => {
            let bytes = request.op.bytes() as u64 + 50;
            busy_until = busy_until.max(now()) + Duration::from_secs(bytes) / rate;
            let gate = Gate::default();
            let verdict = gate.hold();
            Fault::new(move || gate.open()).heal_after(busy_until - now());
            verdict
        }
        _ => Verdict::Pass,
    })
}

/// Small files travel inside their flushes, by the same link as renewals and answers to reminders.
async fn write_small_files(stage: &Stage, rate: u32, cells: u64) -> (Actor, Vec<Opened>, Rule) {
    let (writer, mut files) = (stage.cluster.client(), Vec::new());
    for number in 0..450 {
        files.push(writer.create_open(stage.shot, &name(&format!("f{number}"))).await.unwrap());
    }
    let thin = thin_link(&writer, rate);
    for file in &files {
        file.write(0..cells).await.unwrap();
    }
    (writer, files, thin)
}

fn with_real_sizes() -> Settings {
    Settings { cell: 1024, inline_bytes: 16 << 10, ..Settings::default() }
}

#[test]
fn small_files_that_take_longer_than_a_write_lease_to_send_are_all_saved() {
    for (rate, cells) in [(250_000, 15), (80_000, 4)] {
        tell_once(0, with_real_sizes(), async move |stage| {
            let slowness = stage.cluster.trouble(Victim::Service);
            let (writer, _files, _thin) = write_small_files(&stage, rate, cells).await;
            assert_eq!(within(20 * WRITE_LEASE, writer.sync_all()).await, Some(Ok(())));
            assert_eq!(world().trace.counted(EXPIRED), 0);
            slowness();
        });
    }
}

#[test]
fn a_writer_whose_answers_are_behind_its_flushes_neither_expires_nor_is_evicted() {
    tell_once(0, with_real_sizes(), async |stage| {
        let slowness = stage.cluster.trouble(Victim::Service);
        expect_errors(&stage);
        let (writer, files, thin) = write_small_files(&stage, 20_000, 15).await;
        sleep(READ_LEASE).await;
        let last = stage.cluster.client().open(files[files.len() - 1].id, Access::Read);
        drop(within(6 * WRITE_LEASE, last.read(0..1)).await);
        drop(thin);
        writer.sync_all().await.unwrap();
        assert_eq!(world().trace.counted(EXPIRED), 0);
        slowness();
    });
}

/// The shards' replies reach the client at so many bytes a second, and all else that they say is behind those.
fn thin_link_back(actor: &Actor, rate: u32) -> Rule {
    let (number, mut busy_until) = (actor.number, now());
    Rule::new(move |traffic| match traffic {
        Traffic::Down { client, message: ToClient::Reply(reply), .. } if client == number => {
            busy_until = busy_until.max(now()) + Duration::from_secs(reply.bytes() as u64) / rate;
            let gate = Gate::default();
            let verdict = gate.hold();
            Fault::new(move || gate.open()).heal_after(busy_until - now());
            verdict
        }
        _ => Verdict::Pass,
    })
}

#[test]
fn a_writer_whose_reminders_are_behind_the_small_files_that_it_reads_is_not_evicted() {
    tell_once(0, with_real_sizes(), async |stage| {
        let slowness = stage.cluster.trouble(Victim::Service);
        expect_errors(&stage);
        let (maker, small, _) = write_small_files(&stage, u32::MAX, 15).await;
        maker.sync_all().await.unwrap();
        let (writer, file) = stage.writer();
        file.write(0..4).await.unwrap();
        let thin = thin_link_back(&writer, 20_000);
        for id in small.iter().take(90).map(|it| it.id) {
            let read = async move |it: Actor| drop(it.open(id, Access::Read).read(0..15).await);
            drop(writer.spawn(read));
        }
        sleep(READ_LEASE).await;
        let other = stage.cluster.client().open(stage.file, Access::Read);
        drop(within(3 * WRITE_LEASE, other.read(0..1)).await);
        drop(thin);
        assert_eq!(world().trace.counted(EVICTED) + world().trace.counted(EXPIRED), 0);
        file.write(0..4).await.and(file.sync().await).unwrap();
        slowness();
    });
}

#[test]
fn a_writer_that_hears_nothing_at_all_holds_another_up_for_one_write_lease() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        file.write(0..4).await.unwrap();
        let (victim, down) = (Victim::Client(writer.number), sent_to(&writer, None, anything));
        let deaf = stage.cluster.hold("fault: client deaf", victim, down);
        let (_other, theirs) = stage.writer();
        let took = timed(theirs.write(0..4)).await;
        assert!(took < WRITE_LEASE + 2 * READ_LEASE, "{took:?}");
        deaf.heal();
    });
}

#[test]
fn a_file_that_is_opened_when_no_holds_are_left_outlives_its_name() {
    // One session may have two of them.
    let settings =
        Settings { limits: Limits { holds: 4, ..Limits::default() }, ..Settings::default() };
    tell_once(0, settings, async |stage| {
        let (reader, names) = (stage.cluster.client(), ["a", "b", "c"].map(name));
        let mut files = Vec::new();
        for name in &names {
            let id = stage.operator.create(stage.shot, name, Kind::File).await.unwrap().id;
            files.push(reader.open(id, Access::Read));
            reader.stat(id).await.unwrap();
        }
        for name in &names {
            stage.operator.unlink(stage.shot, name).await.unwrap();
        }
        sleep(3 * WRITE_LEASE).await;
        // The checker of errors judges these.
        for file in &files {
            drop(file.read(0..1).await);
        }
    });
}

/// Its catch-ups never end, once it is stuck.
#[derive(Default)]
struct SlowCache {
    begun: AtomicUsize,
    is_stuck: AtomicBool,
}

impl UpperCache for SlowCache {
    fn forget(&self, _: Vec<Stale>) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn catch_up(&self, _: Id) -> BoxFuture<'static, ()> {
        if !self.is_stuck.load(Relaxed) {
            return Box::pin(async {});
        }
        self.begun.fetch_add(1, Relaxed);
        Box::pin(std::future::pending())
    }
}

/// H740.
#[cfg(debug_assertions)]
#[test]
fn after_a_lapse_very_many_files_catch_up_in_turn_and_none_waits_for_one_that_is_stuck() {
    use baton_protocol::sabotage::{Defence, without};
    const FILES: usize = 600;
    let story = async |stage: Stage| {
        let (cache, mut files) = (Arc::<SlowCache>::default(), Vec::new());
        let mount = stage.cluster.client_with(0, |it| it.upper_cache = Some(cache.clone() as _));
        for number in 0..FILES {
            files.push(mount.create_open(stage.shot, &name(&format!("f{number}"))).await.unwrap());
        }
        sleep(4 * READ_LEASE).await;
        let paused = stage.cluster.pause_client(&mount);
        sleep(2 * READ_LEASE).await;
        cache.is_stuck.store(true, Relaxed);
        let begun = || cache.begun.load(Relaxed);
        paused.heal();
        sleep(READ_LEASE / 2).await;
        assert!((1..FILES * 3 / 4).contains(&begun()), "{} catch-ups have begun", begun());
        sleep(2 * READ_LEASE).await;
        assert!(begun() >= FILES, "only {} catch-ups have begun", begun());
    };
    tell_once(0, Settings::default(), story);
    let all_at_once = || run(0, false, Settings::default(), story).result;
    let caught = without(Defence::CatchUpsTakeTurns, all_at_once).unwrap_err();
    assert!(caught.contains("catch-ups have begun") && !caught.contains("only"), "{caught}");
}
