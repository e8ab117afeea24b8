//! What a client had cached before a takeover is granted again in one request, as far as it is still true.

#![cfg(debug_assertions)]

use baton_client::Access;
use baton_protocol::message::ToShard;
use baton_protocol::sabotage::Defence;
use baton_sim::world::{secs, sleep};

use crate::defences::needs_with;
use crate::guesses::{PACKAGES, find, import, install, small_files, wave};
use crate::stage::*;

#[test]
fn a_takeover_and_the_shards_return_each_cost_a_client_a_few_requests() {
    for crowd in [0, 20] {
        tell_with(small_files(), async move |stage| {
            let (cluster, lib) = (&stage.cluster, install(&stage).await);
            let mut actors = wave(&stage, lib, crowd).await;
            actors.push(cluster.client());
            let most_requests = async || {
                let mut most = 0;
                for actor in &actors {
                    let is_request = |it: &ToShard| matches!(it, ToShard::Request(_));
                    let requests = Tally::of(sent_by(actor, None, is_request));
                    for package in 0..PACKAGES {
                        import(actor, lib, package, 0).await;
                    }
                    most = most.max(requests.get());
                }
                most
            };
            assert!(most_requests().await > PACKAGES as u64 || crowd > 0);
            let death = cluster.kill_server(stage.server_of(A));
            sleep(secs(1)).await;
            let after_takeover = most_requests().await;
            death.lasting(secs(1)).await;
            sleep(secs(8)).await;
            assert_eq!(stage.server_of(A), usize::from(A.0));
            let after_return = most_requests().await;
            assert!(after_takeover.max(after_return) <= 6, "{after_takeover} and {after_return}");
        });
    }
}

#[test]
fn what_the_successor_has_changed_is_not_taken_from_the_shelf() {
    for defence in [Defence::ShelvedLayoutsAreCompared, Defence::ReclaimedListingsAreCompared] {
        needs_with(small_files(), defence, "stale read", async |stage| {
            let (lib, reader) = (install(&stage).await, stage.cluster.client());
            let read = async || {
                find(&reader, lib, "site").await;
                sleep(secs(1) / 10).await;
                let file = find(&reader, stage.shot, "file").await;
                reader.open(file, Access::Read).read(0..4).await.unwrap();
            };
            read().await;
            let death = stage.cluster.kill_server(stage.server_of(A));
            stage.publish().await;
            sleep(READ_LEASE).await;
            read().await;
            death.heal();
        });
    }
}
