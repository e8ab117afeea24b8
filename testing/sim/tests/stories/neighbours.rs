//! Two clients of one machine, of which one has an exclusive lock. The story does what their mounts do with a register.

#![cfg(debug_assertions)]

use baton_client::{Access, Error};
use baton_protocol::Tick;
use baton_sim::history::Victim;
use baton_sim::world::{Traffic, ms, now, secs, sleep};

use crate::expiry::{succeed, worker};
use crate::stage::*;

#[test]
fn a_change_that_is_stuck_on_its_way_does_not_outlive_a_neighbours_lock() {
    tell(async |stage| {
        let (neighbour, file) = (stage.cluster.client(), stage.file);
        neighbour.stat(file).await.unwrap();
        // Each client has a clock of its own here. This is a write lease from now, in the neighbour's.
        let until = neighbour.client.announce_locks(false).1;
        let (holder, _lock) = worker(&stage).await;
        let frozen = stage.cluster.pause_client(&holder);
        neighbour.client.follow_neighbours(until);
        // On its own the neighbour would give this change until after the lock has passed on.
        sleep(WRITE_LEASE * 5 / 8).await;
        let number = neighbour.number;
        let is_its =
            move |it: Traffic| matches!(it, Traffic::Up { client, .. } if client == number);
        let stuck = stage.cluster.hold("fault: requests stuck", Victim::Client(number), is_its);
        let truncate = neighbour.spawn(async move |it| it.truncate(file, 0).await);
        succeed(&stage).await;
        stuck.heal();
        sleep(secs(2)).await;
        stage.cluster.expire_with_a_neighbour(&neighbour);
        assert!(matches!(truncate.await, Some(Err(Error::Lost))));
        frozen.heal();
    });
}

#[test]
fn a_client_that_expires_with_its_neighbour_stores_the_writes_that_have_returned() {
    // They are in its buffer, or in a flush that the shard refuses as overdue.
    for wait in [ms(0), 2 * READ_LEASE] {
        tell(async move |stage| {
            let neighbour = stage.cluster.client();
            stage.blame(&neighbour);
            let old = neighbour.open(stage.file, Access::Write);
            old.write(0..1).await.and(old.sync().await).unwrap();
            old.write(0..40).await.unwrap();
            neighbour.client.follow_neighbours(Tick(0));
            sleep(wait).await;
            stage.cluster.expire_with_a_neighbour(&neighbour);
            assert_eq!(old.write(0..1).await, Err(Error::Lost));
            neighbour.open(stage.file, Access::Write).sync().await.expect("nothing is lost");
            assert!(neighbour.client.unstored().await.is_empty());
        });
    }
}

#[test]
fn an_evicted_client_keeps_its_lock_for_as_long_as_it_has_announced_unless_nobody_has_read_that() {
    for is_followed in [true, false] {
        tell(async move |stage| {
            let (holder, _lock) = worker(&stage).await;
            let announced = now();
            holder.client.announce_locks(true);
            stage.cluster.evict(&holder);
            sleep(READ_LEASE).await;
            if !is_followed {
                holder.client.withdraw_announcements_before(holder.client.generation());
            }
            worker(&stage).await;
            assert_eq!(now() - announced > WRITE_LEASE * 7 / 8, is_followed);
        });
    }
}
