//! Many clients publish onto one name, across shards, and the store is slow.

use std::time::Duration;

use baton_client::RenameMode;
use baton_protocol::{Error, Id, Kind, NameHash};
use baton_sim::nodes::name;
use baton_sim::world::{Weather, ms, now, secs, sleep, within, world};
use futures::future::join_all;

use crate::stage::*;

/// One operation of the store takes two to four times its `delay`.
fn each_publishes_within(limit: Duration, clients: usize, delay: Duration) {
    tell(async move |stage| {
        // Files are born in the first, so a rename holds the one that it replaces before its name.
        let (drafts, shot, until) = (stage.anchors[1], stage.anchors[2], now() + 4 * limit);
        let slow = stage.cluster.unsettle_store(Weather::calm(delay));
        let publishers = (0..clients).map(|_| stage.cluster.client()).map(async |client| {
            let draft = name(&format!("draft{}", client.number));
            while now() < until {
                client.create(drafts, &draft, Kind::File).await.unwrap();
                let (from, to) = ((drafts, draft.clone()), (shot, name("latest")));
                let renamed = within(limit, client.rename(from, to, RenameMode::Replace)).await;
                assert_eq!(renamed, Some(Ok(())));
            }
        });
        join_all(publishers).await;
        slow.heal();
    });
}

#[test]
fn losers_do_not_crowd_out_the_rename_whose_turn_it_is() {
    each_publishes_within(secs(2), 12, ms(6));
}

#[test]
fn a_turn_lasts_as_long_as_the_store_needs() {
    each_publishes_within(secs(15), 5, ms(80));
}

#[test]
fn an_exchange_awaits_its_turn_for_its_first_name_too() {
    tell(async move |stage| {
        let (drafts, shot, until) = (stage.anchors[1], stage.anchors[2], now() + secs(8));
        stage.cluster.client().create(shot, &name("latest"), Kind::File).await.unwrap();
        let slow = stage.cluster.unsettle_store(Weather::calm(ms(6)));
        let publishers = (0..12).map(|_| stage.cluster.client()).map(async |client| {
            let draft = name(&format!("draft{}", client.number));
            client.create(drafts, &draft, Kind::File).await.unwrap();
            while now() < until {
                let (from, to) = ((shot, name("latest")), (drafts, draft.clone()));
                let exchanged = within(secs(2), client.rename(from, to, RenameMode::Exchange));
                assert_eq!(exchanged.await, Some(Ok(())));
            }
        });
        join_all(publishers).await;
        slow.heal();
    });
}

#[test]
fn renames_from_another_shard_keep_neither_a_listing_nor_a_removal_waiting() {
    tell(async move |stage| {
        let (drafts, until, visitor) = (stage.anchors[2], now() + secs(12), stage.cluster.client());
        let slow = stage.cluster.unsettle_store(Weather::calm(ms(6)));
        visitor.create(stage.shot, &name("stays"), Kind::File).await.unwrap();
        let publishers = (0..48).map(|_| stage.cluster.client()).map(async |client| {
            let own = name(&format!("frame{}", client.number));
            client.create(drafts, &own, Kind::File).await.unwrap();
            let mut way = [drafts, stage.shot];
            while now() < until {
                sleep(world().dice.up_to(ms(20))).await;
                let [from, to] = way.map(|dir| (dir, own.clone()));
                client.rename(from, to, RenameMode::Replace).await.unwrap();
                way.reverse();
            }
        });
        let visit = async {
            while now() < until {
                sleep(secs(1)).await;
                let listed = within(secs(1), visitor.client.readdir(stage.shot, NameHash(0))).await;
                assert!(listed.is_some_and(|it| it.is_ok()), "the listing is still waiting");
                let removed = within(secs(1), visitor.client.rmdir(Id::ROOT, &name("shot"))).await;
                assert_eq!(removed, Some(Err(Error::NotEmpty.into())));
            }
        };
        futures::join!(join_all(publishers), visit);
        slow.heal();
    });
}
