//! A client whose session goes on in another process.

#![cfg(debug_assertions)]

use baton_client::Access;
use baton_protocol::sabotage::Defence;
use baton_protocol::{Kind, Lock, LockKind, LockMode};
use baton_sim::nodes::{Settings, name};
use baton_sim::world::{ms, sleep, world};

use crate::defences::needs;
use crate::stage::*;

fn flock(owner: u64, mode: LockMode) -> Lock {
    Lock { kind: LockKind::Flock, mode, owner, pid: 1, first: 0, last: u64::MAX }
}

#[test]
fn a_holder_commits_its_buffered_writes_first() {
    needs(Defence::HoldersComeToRest, "stale read", async |stage| {
        let (mut mount, file) = stage.writer();
        file.write(0..8).await.and(file.write(4..8).await).unwrap();
        let mut files = [file];
        mount.hand_over(&mut files, ms(10)).await;
        files[0].sync().await.unwrap();
        stage.cluster.client().open(stage.file, Access::Read).read(0..8).await.unwrap();
    });
}

#[test]
fn an_heir_keeps_a_lock_beyond_a_write_lease() {
    needs(Defence::HeirsKeepTheLocks, "lock", async |stage| {
        let (mut mount, file) = stage.writer();
        file.lock(flock(1, LockMode::Exclusive), false).await.unwrap();
        let mut files = [file];
        mount.hand_over(&mut files, WRITE_LEASE / 2).await;
        sleep(2 * WRITE_LEASE).await;
        let (_rival, theirs) = stage.writer();
        assert!(theirs.lock(flock(2, LockMode::Shared), false).await.is_err(), "the lock is lost");
        files[0].lock(flock(1, LockMode::Unlock), false).await.unwrap();
        let freed = theirs.lock(flock(2, LockMode::Shared), false).await;
        freed.expect("the lock is free");
    });
}

#[test]
fn handovers_amid_moves_and_takeovers_fail_no_call() {
    tell_with(Settings { mounts: 0.5, ..Settings::default() }, async |stage| {
        let ((mut mount, file), (_other, theirs)) = (stage.writer(), stage.writer());
        let nameless = mount.create_open(stage.shot, &name("scratch")).await.unwrap();
        mount.unlink(stage.shot, &name("scratch")).await.unwrap();
        file.lock(flock(1, LockMode::Exclusive), false).await.unwrap();
        let mut files = [file, nameless];
        for round in 0..12 {
            let mover = stage.clone();
            match world().dice.below(3) {
                0 => stage.cluster.kill_server(stage.server_of([A, B][round % 2])).heal(),
                1 => drop(
                    stage.operator.spawn(async move |_| mover.move_to([B, A][round % 2]).await),
                ),
                _ => drop(theirs.append(1).await.unwrap()),
            }
            for file in &files {
                file.append(2).await.and(file.write(1..3).await).unwrap();
            }
            mount.hand_over(&mut files, world().dice.spread(ms(1), READ_LEASE / 4)).await;
            mount.create(stage.shot, &name(&format!("f{round}")), Kind::File).await.unwrap();
            for file in files.iter().chain([&theirs]) {
                file.read(0..64).await.unwrap();
            }
            theirs.lock(flock(2, LockMode::Shared), false).await.unwrap_err();
        }
        mount.sync_all().await.unwrap();
    });
}
