//! Quotas of a volume that spans shards.

use std::cell::Cell;
use std::rc::Rc;

use baton_client::Error;
use baton_protocol::volume::QuotaChange;
use baton_protocol::{Error as Refusal, Id, Kind, ShardId};
use baton_shard::Effect;
use baton_sim::campaign::Campaign;
use baton_sim::history::NEVER;
use baton_sim::nodes::name;
use baton_sim::workload;
use baton_sim::world::{Rule, Traffic, now, secs, sleep};

use crate::stage::*;

const OVER: Option<Error> = Some(Error::Refused(Refusal::OverQuota));
const CELL: u64 = 8;

/// A volume, and a directory of it on each of two other shards.
async fn spread_volume(stage: &Stage) -> (Id, [Id; 2]) {
    let operator = &stage.operator;
    let show = operator.create_volume(&name("show")).await.unwrap().id;
    let on = async |shard: ShardId| {
        let dir =
            operator.create(show, &name(&shard.to_string()), Kind::Directory).await.unwrap().id;
        operator.client.move_dir(dir, shard).await.map(|()| dir).unwrap()
    };
    (show, [on(A).await, on(B).await])
}

async fn limit(stage: &Stage, show: Id, bytes: Option<u64>, files: Option<u64>) {
    stage.cluster.history.borrow_mut().quotas.push(now()..NEVER);
    let change = QuotaChange { bytes: Some(bytes), files: Some(files) };
    stage.operator.client.set_quota(show, change).await.unwrap();
    assert!(stage.operator.client.volumes(Id::ROOT).await.unwrap().is_exact);
}

#[test]
fn random_runs_in_volumes_keep_every_promise_and_count_exactly() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..200, threads, workload::run_in_volumes, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --volumes --trace {seed}"
        );
    }
    for path in ["calls: refused by a quota", "volumes: removed", "volumes: usage checked"] {
        assert!(campaign.counts.contains_key(path), "never reached: {path}");
    }
}

#[test]
fn one_client_fills_a_quota_exactly_across_shards_and_room_made_at_one_is_at_once_free_at_another()
{
    tell(async |stage| {
        let ((show, dirs), client) = (spread_volume(&stage).await, stage.cluster.client());
        limit(&stage, show, Some(120 * CELL), Some(2 + 60)).await;
        for number in 0..60 {
            let file = client.create_open(dirs[number / 7 % 2], &name(&number.to_string())).await;
            file.unwrap().write(0..2).await.unwrap();
        }
        assert_eq!(client.create_open(dirs[1], &name("last")).await.err(), OVER);

        client.unlink(dirs[0], &name("0")).await.unwrap();
        let last = client.create_open(dirs[1], &name("last")).await.unwrap();
        assert_eq!(last.write(0..3).await.err(), OVER);
        last.write(1000..1002).await.unwrap();
        assert_eq!([last.append(1).await.err(), last.write(0..1).await.err()], [OVER; 2]);
        assert_eq!([last.allocate(2000).await.err(), last.truncate(2000).await.err()], [OVER; 2]);
        last.write(1000..1002).await.expect("an overwrite takes no room");
        last.truncate(0).await.unwrap();
        last.append(2).await.unwrap();
        client.sync_all().await.unwrap();
        stage.publish().await;
    });
}

#[test]
fn what_was_buffered_before_a_quota_fell_is_stored_and_no_more_is_accepted() {
    tell(async |stage| {
        let ((show, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
        let own = client.create(dir, &name("own"), Kind::Directory).await.unwrap().id;
        let file = client.create_open(own, &name("buffered")).await.unwrap();
        let stamp = file.write(0..50).await.unwrap();
        limit(&stage, show, Some(CELL), Some(1)).await;
        assert!(client.client.is_dirty(file.id));
        file.sync().await.unwrap();
        assert_eq!(file.append(1).await.err(), OVER);
        assert_eq!(client.create(own, &name("next"), Kind::File).await.err(), OVER);
        assert_eq!(file.read(0..60).await.unwrap(), [stamp; 50]);
        let used = &client.client.volumes(show).await.unwrap().volumes[0];
        assert_eq!((used.bytes, used.files), (50 * CELL, 4));
    });
}

#[test]
fn a_removed_file_counts_for_as_long_as_it_is_written() {
    tell(async |stage| {
        let ((show, dirs), client) = (spread_volume(&stage).await, stage.cluster.client());
        limit(&stage, show, Some(10 * CELL), None).await;
        let log = client.create_open(dirs[0], &name("log")).await.unwrap();
        let frame = client.create_open(dirs[1], &name("frame")).await.unwrap();
        log.append(4).await.unwrap();
        client.unlink(dirs[0], &name("log")).await.unwrap();
        log.append(6).await.unwrap();
        assert_eq!([log.append(1).await.err(), frame.append(1).await.err()], [OVER; 2]);
        drop(log);
        sleep(secs(1)).await;
        frame.append(10).await.unwrap();
    });
}

#[test]
fn a_full_volume_stays_full_through_the_takeover_of_any_shard() {
    tell(async |stage| {
        let ((show, dirs), client) = (spread_volume(&stage).await, stage.cluster.client());
        client.create(dirs[0], &name("only"), Kind::File).await.unwrap();
        limit(&stage, show, None, Some(3)).await;
        for shard in [ROOT, A, B] {
            let fault = stage.cluster.kill_server(stage.server_of(shard));
            for dir in dirs {
                assert_eq!(client.create(dir, &name("more"), Kind::File).await.err(), OVER);
            }
            fault.heal();
            sleep(WRITE_LEASE).await;
        }
    });
}

#[test]
fn room_that_was_made_at_a_shard_which_is_then_cut_off_is_not_denied() {
    for has_room in [true, false] {
        tell(async move |stage| {
            let ((show, dirs), client) = (spread_volume(&stage).await, stage.cluster.client());
            client.create(dirs[0], &name("old"), Kind::File).await.unwrap();
            limit(&stage, show, None, Some(3)).await;
            sleep(READ_LEASE).await;
            assert_eq!(client.create(dirs[1], &name("new"), Kind::File).await.err(), OVER);
            let apart = Rule::lose(|it| matches!(it, Traffic::Peer { from: A, to: B, .. }));
            if has_room {
                client.unlink(dirs[0], &name("old")).await.unwrap();
            }
            let created =
                client.spawn(async move |it| it.create(dirs[1], &name("new"), Kind::File).await);
            sleep(4 * READ_LEASE).await;
            drop(apart);
            assert_eq!(created.await.unwrap().err(), if has_room { None } else { OVER });
        });
    }
}

#[test]
fn neither_statfs_nor_a_refused_job_keeps_the_other_shards_busy() {
    tell(async |stage| {
        let ((show, [dir, _]), client) = (spread_volume(&stage).await, stage.cluster.client());
        limit(&stage, show, None, Some(1)).await;
        let told = Rc::new(Cell::new(0));
        let counter = told.clone();
        stage.cluster.set_tripwire(move |_, effect| {
            let is_tally =
                matches!(effect, Effect::Peer { message, .. } if message.kind() == "tally");
            counter.set(counter.get() + u64::from(is_tally));
            true
        });
        let began = now();
        for _ in 0..1000 {
            client.client.capacity(dir).await.unwrap();
        }
        assert!(told.get() < 500, "{}", told.get());
        for _ in 0..300 {
            assert_eq!(client.create(dir, &name("more"), Kind::File).await.err(), OVER);
        }
        let ticks = (now() - began).div_duration_f64(READ_LEASE / 64) as u64;
        assert!(told.get() < 5 * (64 + ticks), "{} in {ticks} ticks", told.get());
    });
}
