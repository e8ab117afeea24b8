//! Snapshots of a volume that spans shards.

use std::cell::Cell;
use std::rc::Rc;

use baton_client::{Access, Error, RenameMode};
use baton_protocol::snapshot::{Keep, PastRead, Schedule, Snapshot};
use baton_protocol::store::StoreOp;
use baton_protocol::{Error as Refusal, Id, Kind, ShardId};
use baton_shard::{Effect, Limits};
use baton_sim::campaign::Campaign;
use baton_sim::history::Victim;
use baton_sim::nodes::{Settings, name};
use baton_sim::picture::Picture;
use baton_sim::workload::snapshots::Album;
use baton_sim::world::{Gate, Machine, Rule, Traffic, ms, secs, sleep, world};
use baton_sim::{audit, workload};
use futures::future::{join, join_all, join3};

use crate::stage::*;

fn eager() -> Settings {
    Settings { inline_bytes: 0, ..Settings::default() }
}

/// A volume, and a directory of it on each of two other shards.
async fn spread_volume(stage: &Stage) -> (Album, [Id; 2]) {
    let (album, founder) = (Album::found(&stage.cluster).await, stage.cluster.client());
    let on = async |shard: ShardId| {
        let dir = founder.create(album.volume, &name(&shard.to_string()), Kind::Directory).await;
        let dir = dir.unwrap().id;
        founder.client.move_dir(dir, shard).await.map(|()| dir).unwrap()
    };
    let dirs = [on(A).await, on(B).await];
    founder.client.shutdown().await.unwrap();
    sleep(2 * READ_LEASE).await;
    (album, dirs)
}

async fn take_and_look(stage: &Stage, album: &Album) -> (Snapshot, Picture) {
    let snapshot = album.take().await.unwrap();
    let picture = album.look_at(&stage.operator, &snapshot).await.unwrap();
    (snapshot, picture)
}

#[test]
fn random_runs_with_snapshots_keep_every_promise_and_leave_nothing_behind() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..150, threads, workload::run_with_snapshots, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --snapshots --trace {seed}"
        );
    }
    for path in
        ["taken", "deleted", "read again", "compared", "read of a schedule", "answers judged"]
    {
        assert!(campaign.counts.contains_key(&*format!("snapshots: {path}")), "never {path}");
    }
}

#[test]
fn random_runs_with_snapshots_through_gateways_do_so_too() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let run = workload::run_with_snapshots_through_gateways;
    let campaign = Campaign::of(0..30, threads, run, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "{why}\nFor its trace: cargo run -p baton-sim -- --gateways --snapshots --trace {seed}"
        );
    }
    for path in ["snapshots: read again", "gateways: uploads that could overdraw"] {
        assert!(campaign.counts.contains_key(path), "never reached: {path}");
    }
}

async fn closed_files_are_kept(stage: Stage) {
    let ((album, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
    let own = client.create(dir, &name("own"), Kind::Directory).await.unwrap().id;
    let mut written = Vec::new();
    for number in 0..20 {
        let file = client.create_open(own, &name(&number.to_string())).await.unwrap();
        written.push((file.id, file.write(0..3).await.unwrap()));
    }
    let took = timed(album.take()).await;
    let snapshot = album.list().await.unwrap().remove(0);
    let picture = album.look_at(&stage.operator, &snapshot).await.unwrap();
    for (file, stamp) in written {
        let cells =
            picture.0.get(&file).map(|it| Vec::from_iter(it.cells.values().map(|it| it.stamp)));
        assert_eq!(cells, Some(vec![stamp; 3]), "a closed file is missing");
    }
    assert!(took < ms(200), "it has waited {took:?} for some timer");
}

async fn overwritten_blocks_are_kept(stage: Stage) {
    let ((album, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
    let file = client.create_open(dir, &name("frame")).await.unwrap();
    let blocks = || world().store.list(&format!("data/{}.", file.id)).len();
    let overwrite = async || {
        file.write(0..4).await.unwrap();
        file.sync().await.unwrap();
        sleep(secs(1)).await;
    };
    overwrite().await;
    let [(first, _), (second, _)] =
        [take_and_look(&stage, &album).await, take_and_look(&stage, &album).await];
    for _ in 0..3 {
        overwrite().await;
        assert_eq!(blocks(), 2, "a block that no snapshot has is deleted at once");
    }
    for (snapshot, left) in [(second, 2), (first, 1)] {
        audit::sweep(&stage.operator).await;
        sleep(secs(1)).await;
        album.look_at(&stage.operator, &snapshot).await.unwrap();
        album.delete(&snapshot).await.unwrap();
        sleep(READ_LEASE).await;
        assert_eq!(blocks(), left);
        let gone = client.client.read_past(file.id, snapshot.era, PastRead::Inode).await;
        assert_eq!(gone, Err(Refusal::Stale.into()));
    }
}

/// The importer has none of the volume when the snapshot is taken, and hears no notice.
async fn an_importer_keeps_the_snapshot(stage: Stage) {
    let ((album, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
    for (_, entry) in client.list(album.volume).await.unwrap() {
        client.client.move_dir(entry.id, A).await.unwrap();
    }
    let over = stage.cluster.trouble(Victim::Service);
    let deaf = Rule::lose(|it| matches!(it, Traffic::Peer { from: ROOT, to: B }));
    let (snapshot, _) = take_and_look(&stage, &album).await;
    client.client.move_dir(dir, B).await.unwrap();
    client.create(dir, &name("later"), Kind::Directory).await.unwrap();
    album.look_at(&stage.operator, &snapshot).await.unwrap();
    drop((deaf, over()));
}

/// Holds back all that one shard tells another, from when any sends a message of this kind.
fn hold_from(stage: &Stage, gate: &Gate, kind: &'static str, way: (ShardId, ShardId)) -> Rule {
    let has_come = Rc::new(Cell::new(false));
    let flag = has_come.clone();
    stage.cluster.set_tripwire(move |_, effect| {
        flag.set(matches!(effect, Effect::Peer { message, .. } if message.kind() == kind));
        !flag.get()
    });
    Rule::hold(gate, move |it| {
        has_come.get() && matches!(it, Traffic::Peer { from, to } if (from, to) == way)
    })
}

/// One shard is told to end the era long after the others, when its freeze has lapsed unheard.
async fn a_slow_shard_does_not_smear_the_moment(stage: Stage) {
    let ((album, _), runner) = (spread_volume(&stage).await, stage.cluster.client());
    let (over, end) = (stage.cluster.trouble(Victim::Service), Gate::default());
    let _slow = hold_from(&stage, &end, "end-era", (ROOT, B));
    let mute = hold_from(&stage, &Gate::default(), "end-era", (B, ROOT));
    let meddling = async {
        sleep(ms(300)).await;
        album.run_relay(&runner, 6).await;
        end.open();
        sleep(ms(50)).await;
        drop(mute);
    };
    let ((), (snapshot, _)) = join(meddling, take_and_look(&stage, &album)).await;
    album.look_at(&stage.operator, &snapshot).await.unwrap();
    over();
}

/// The rename has its verdict, and one of its two shards has yet to hear that.
async fn a_rename_is_whole_or_absent(stage: Stage) {
    let ((album, [from, to]), client) = (spread_volume(&stage).await, stage.cluster.client());
    let frame = client.create(from, &name("frame"), Kind::File).await.unwrap().id;
    let (over, verdict) = (stage.cluster.trouble(Victim::Service), Gate::default());
    let _late = hold_from(&stage, &verdict, "prepared", (A, B));
    let rename = client.rename((from, name("frame")), (to, name("frame")), RenameMode::Replace);
    let taking = async {
        verdict.reached().await;
        join(take_and_look(&stage, &album), async { (sleep(secs(1)).await, verdict.open()) }).await
    };
    let (renamed, ((_, picture), _)) = join(rename, taking).await;
    assert!(renamed.is_ok() && picture.0.contains_key(&frame), "it has neither name");
    over();
}

async fn a_deletion_that_is_lost_costs_nothing(stage: Stage) {
    let ((album, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
    let (snapshot, _) = take_and_look(&stage, &album).await;
    stage.operator.create(dir, &name("later"), Kind::File).await.unwrap();
    let (leader, volume, it) = (stage.server_of(ROOT), album.volume, snapshot.name.clone());
    let mute = Rule::lose(
        move |it| matches!(it, Traffic::Store { by, op: StoreOp::Put { .. } } if by == Machine::Server(leader)),
    );
    drop(client.spawn(async move |client| client.client.delete_snapshot(volume, it).await));
    sleep(ms(600)).await;
    stage.cluster.kill_client(&client);
    let fault = stage.cluster.kill_server(leader);
    drop((mute, fault.heal()));
    sleep(3 * READ_LEASE).await;
    album.look_at(&stage.operator, &snapshot).await.unwrap();
}

/// Each story passes as it stands, and is caught without its defence.
#[cfg(debug_assertions)]
mod needs {
    use baton_protocol::sabotage::Defence::*;

    use super::*;
    use crate::defences::{needs, needs_on, needs_with};

    #[test]
    fn a_snapshot_has_what_was_closed_and_never_synced() {
        needs_with(eager(), SnapshotsFlushWriters, "closed file is missing", closed_files_are_kept);
    }

    #[test]
    fn a_block_lasts_exactly_as_long_as_the_snapshots_that_have_it() {
        needs_with(eager(), SweepsSpareSnapshots, "MissingBlock", overwritten_blocks_are_kept);
    }

    #[test]
    fn eras_go_with_a_move() {
        needs(ErasMove, "cannot be read", an_importer_keeps_the_snapshot);
    }

    #[test]
    fn a_snapshot_waits_for_every_owner_and_for_a_moment_that_all_share() {
        needs(SnapshotsCoverTheVolume, "cannot be read", a_slow_shard_does_not_smear_the_moment);
        needs(ErasEndOnlyWhileStill, "no one moment", a_slow_shard_does_not_smear_the_moment);
    }

    #[test]
    fn a_snapshot_waits_for_transactions() {
        needs(SnapshotsAwaitTransactions, "neither name", a_rename_is_whole_or_absent);
    }

    #[test]
    fn nothing_is_pruned_before_the_store_has_the_deletion() {
        needs_on(
            Log::IN_THE_STORE,
            Settings::default(),
            DeletionsWaitForTheStore,
            "cannot be read",
            a_deletion_that_is_lost_costs_nothing,
        );
    }
}

#[test]
fn a_snapshot_that_is_taken_while_a_file_is_freed_has_only_what_was_visible() {
    let limits = Limits { keys_per_turn: 8, fragments: usize::MAX, ..Limits::default() };
    tell_with(
        Settings { limits, busy: ms(2), inline_bytes: 0, ..Settings::default() },
        async |stage| {
            let ((album, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
            let file = client.create_open(dir, &name("shreds")).await.unwrap();
            for cell in (0..4000).step_by(2) {
                file.write(cell..cell + 1).await.unwrap();
            }
            let (before, whole) = take_and_look(&stage, &album).await;
            file.punch(10..3990).await.unwrap();
            file.write(3000..3003).await.unwrap();
            file.sync().await.unwrap();
            let during = album.take().await.unwrap();
            audit::sweep(&stage.operator).await;
            sleep(WRITE_LEASE).await;
            audit::sweep(&stage.operator).await;
            let punched = &album.look_at(&client, &during).await.unwrap().0[&file.id];
            assert!(punched.inode.is_freeing);
            assert_eq!((whole.0[&file.id].cells.len(), punched.cells.len()), (2000, 5 + 3 + 5));
            album.look_at(&client, &before).await.unwrap();
            album.conclude().await;
        },
    );
}

#[test]
fn a_removed_tree_is_kept_and_then_freed_although_no_list_has_room_for_it() {
    let limits = Limits { kept_homes: 0, dirty_age: ms(300), ..Limits::default() };
    tell_with(Settings { limits, ..eager() }, async |stage| {
        let ((album, [top, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
        let mut dirs = vec![top];
        for _ in 0..5 {
            let dir =
                client.create(dirs[dirs.len() - 1], &name("d"), Kind::Directory).await.unwrap().id;
            client.create_open(dir, &name("f")).await.unwrap().write(0..2).await.unwrap();
            dirs.push(dir);
        }
        let (snapshot, _) = take_and_look(&stage, &album).await;
        for pair in dirs.windows(2).rev() {
            client.unlink(pair[1], &name("f")).await.unwrap();
            sleep(READ_LEASE).await;
            client.client.move_dir(pair[1], B).await.unwrap();
            client.rmdir(pair[0], &name("d")).await.unwrap();
        }
        sleep(3 * WRITE_LEASE).await;
        album.look_at(&client, &snapshot).await.unwrap();
        album.conclude().await;
        sleep(WRITE_LEASE).await;
        assert_eq!(world().store.list(&format!("dir/{top}")).len(), 1);
    });
}

#[test]
fn a_schedule_keeps_the_newest_of_each_rule_and_says_when_it_cannot() {
    tell(async |stage| {
        let ((album, _), client) = (spread_volume(&stage).await, &stage.operator.client);
        let (by_hand, _) = take_and_look(&stage, &album).await;
        let rules = vec![Keep { every: 2, count: 3 }, Keep { every: 10, count: 2 }];
        client.set_schedule(album.volume, Schedule(rules)).await.unwrap();
        sleep(secs(35)).await;
        let (listed, report) = client.snapshots(album.volume).await.unwrap();
        let of = |every| Vec::from_iter(listed.iter().filter(|it| it.every == Some(every)));
        assert_eq!(
            (&listed[0], of(2).len(), of(10).len(), report.is_failing),
            (&by_hand, 3, 2, false)
        );
        assert!(stage.operator.pid.now().wall.0 - of(2)[0].taken.0 < 8_000_000_000);

        let deaf = Rule::lose(|it| matches!(it, Traffic::Peer { from: ROOT, to: B }));
        let refused = client.create_snapshot(album.volume, name("never")).await;
        assert_eq!(refused, Err(Refusal::NoSnapshot.into()));
        sleep(secs(3)).await;
        let (_, report) = client.snapshots(album.volume).await.unwrap();
        assert_eq!((report.count, report.is_failing), (6, true));
        drop(deaf);
        sleep(READ_LEASE).await;
        assert!(!client.snapshots(album.volume).await.unwrap().1.is_failing);
    });
}

#[test]
fn h214_a_snapshot_is_prompt_among_constant_moves_and_renames_that_wait_for_a_reader() {
    tell(async |stage| {
        let ((album, dirs), cluster) = (spread_volume(&stage).await, &stage.cluster);
        let (reader, is_over) = (cluster.client(), &Cell::new(false));
        let slow = cluster.slow_client(&reader, ms(400));
        let renaming = (0..6).map(async |number| {
            let (client, it, [mut from, mut to]) =
                (cluster.client(), name(&format!("f{number}")), dirs);
            client.create(from, &it, Kind::File).await.unwrap();
            sleep(ms(150) * number).await;
            while !is_over.get() {
                reader.lookup(from, &it).await.unwrap();
                client
                    .rename((from, it.clone()), (to, it.clone()), RenameMode::Replace)
                    .await
                    .unwrap();
                (from, to) = (to, from);
            }
        });
        let moving = async {
            for shard in [ROOT, A].into_iter().cycle().take_while(|_| !is_over.get()) {
                cluster.wish(dirs[0], shard);
                sleep(ms(20)).await;
            }
        };
        let taking = async {
            for _ in 0..20 {
                sleep(ms(700)).await;
                let took = timed(async { album.take().await.unwrap() }).await;
                assert!(took < ms(400), "{took:?}");
            }
            is_over.set(true);
        };
        join3(join_all(renaming), moving, taking).await;
        slow.heal();
    });
}

#[test]
fn h221_write_back_goes_on_in_a_region_whose_move_a_snapshot_holds_back() {
    let limits = Limits { dirty_bytes: 4 << 10, ..Limits::default() };
    tell_with(Settings { limits, ..Settings::default() }, async |stage| {
        let ((album, [dir, _]), cluster) = (spread_volume(&stage).await, &stage.cluster);
        let (client, silent) = (cluster.client(), cluster.client());
        let file = silent.create_open(dir, &name("log")).await.unwrap();
        file.write(0..1).await.unwrap();
        let frames = client.create(dir, &name("frames"), Kind::Directory).await.unwrap().id;
        let pause = cluster.pause_client(&silent);
        let working = async {
            for number in 0..200 {
                if number == 10 {
                    cluster.wish(dir, B);
                }
                let took =
                    timed(client.create(frames, &name(&number.to_string()), Kind::File)).await;
                assert!(took < ms(200), "{took:?}");
            }
        };
        join(album.take(), working).await.0.unwrap();
        pause.heal();
    });
}

#[test]
fn nothing_is_frozen_while_a_rename_is_stuck() {
    tell(async |stage| {
        let ((album, [from, to]), client) = (spread_volume(&stage).await, stage.cluster.client());
        client.create(from, &name("frame"), Kind::File).await.unwrap();
        let (over, verdict) = (stage.cluster.trouble(Victim::Service), Gate::default());
        let _stuck = hold_from(&stage, &verdict, "prepared", (A, B));
        let rename = client.rename((from, name("frame")), (to, name("frame")), RenameMode::Replace);
        let working = async {
            for _ in 0..30 {
                sleep(ms(100)).await;
                assert!(timed(album.run_relay(&stage.operator, 1)).await < ms(50));
            }
            verdict.open();
        };
        let taking = async {
            verdict.reached().await;
            join(take_and_look(&stage, &album), working).await
        };
        join(rename, taking).await.0.unwrap();
        over();
    });
}

#[test]
fn a_snapshot_says_that_a_silent_writer_has_not_flushed() {
    tell(async |stage| {
        let ((album, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
        let frame = client.create(dir, &name("frame"), Kind::File).await.unwrap().id;
        let file = client.open(frame, Access::Write);
        file.write(0..1).await.unwrap();
        file.sync().await.unwrap();
        file.write(1..2).await.unwrap();
        let pause = stage.cluster.pause_client(&client);
        let (snapshot, picture) = take_and_look(&stage, &album).await;
        assert_eq!((snapshot.unflushed, picture.0[&frame].cells.len()), (1, 1));
        pause.heal();
    });
}

#[test]
fn a_snapshot_waits_for_a_silent_mount_with_buffered_writes() {
    tell_with(baton_sim::nodes::Settings { mounts: 1.0, ..Default::default() }, async |stage| {
        let ((album, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
        let file = client.create_open(dir, &name("frame")).await.unwrap();
        file.write(0..5).await.unwrap();
        stage.cluster.pause_client(&client).heal_after(2 * READ_LEASE);
        let (snapshot, picture) = take_and_look(&stage, &album).await;
        assert_eq!((snapshot.unflushed, picture.0[&file.id].cells.len()), (0, 5));
    });
}

#[test]
fn u11_a_snapshot_has_the_writes_of_a_slow_writer_or_fails() {
    tell_with(eager(), async |stage| {
        let ((album, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
        let over = stage.cluster.trouble(Victim::Service);
        for (it, delay) in [("slow", WRITE_LEASE * 3 / 4), ("slower", WRITE_LEASE * 2)] {
            let (file, upload) =
                (client.create_open(dir, &name(it)).await.unwrap(), Gate::default());
            let _slow = Rule::hold(
                &upload,
                |it| matches!(it, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if key.starts_with("data/")),
            );
            file.write(0..5).await.unwrap();
            let (taken, ()) = join(album.take(), async {
                sleep(delay).await;
                upload.open();
            })
            .await;
            let listed = stage.operator.client.snapshots(album.volume).await.unwrap().0;
            if delay < WRITE_LEASE {
                let picture = album.look_at(&stage.operator, &listed[0]).await.unwrap();
                assert_eq!((listed[0].unflushed, picture.0[&file.id].cells.len()), (0, 5));
            } else {
                assert_eq!((taken, listed.len()), (None, 1));
            }
        }
        over();
    });
}

#[test]
fn a_snapshot_counts_the_files_of_a_mount_that_expires_while_it_waits() {
    tell_with(Settings { mounts: 1.0, ..Default::default() }, async |stage| {
        let ((album, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
        let frame = stage.operator.create(dir, &name("frame"), Kind::File).await.unwrap().id;
        let file = client.open(frame, Access::Write);
        file.write(0..5).await.unwrap();
        stage.cluster.kill_client(&client);
        assert_eq!(take_and_look(&stage, &album).await.0.unflushed, 1);
    });
}

#[test]
fn wrong_requests_are_refused_and_a_volume_outlasts_its_snapshots() {
    tell(async |stage| {
        let (operator, it) = (&stage.operator, name("it"));
        let (client, volume) = (&operator.client, operator.create_volume(&it).await.unwrap().id);
        client.move_dir(volume, A).await.unwrap();
        client.create_snapshot(volume, it.clone()).await.unwrap();
        let refusals = [
            (client.create_snapshot(volume, it.clone()).await, Refusal::Exists),
            (client.create_snapshot(stage.shot, it.clone()).await, Refusal::Invalid),
            (client.create_snapshot(Id::of_volume(99), it.clone()).await, Refusal::Stale),
            (client.delete_snapshot(volume, name("other")).await, Refusal::NotFound),
            (
                client.set_schedule(volume, Schedule(vec![Keep { every: 0, count: 1 }])).await,
                Refusal::Invalid,
            ),
            (client.remove_volume(&it).await, Refusal::HasSnapshots),
        ];
        refusals.into_iter().for_each(|(told, why)| assert_eq!(told, Err(Error::Refused(why))));
        client.delete_snapshot(volume, it.clone()).await.unwrap();
        operator.remove_volume(&it).await.unwrap();
        assert_eq!(client.create_snapshot(volume, it).await, Err(Refusal::Stale.into()));
    });
}
