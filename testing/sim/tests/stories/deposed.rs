//! A host that has a successor, and does not know that yet.

use baton_protocol::Kind;
use baton_sim::faults::both_ways;
use baton_sim::history::Victim;
use baton_sim::nodes::{Settings, name};
use baton_sim::workload::snapshots::Album;
use baton_sim::world::{Gate, Machine, Rule, Traffic, secs, sleep};
use futures::future::join;

use crate::stage::*;

#[test]
fn it_does_not_deny_a_snapshot_that_its_successor_has_taken() {
    tell_with(Settings { rumour: secs(60), ..Settings::default() }, async |stage| {
        let (album, reader) = (Album::found(&stage.cluster).await, stage.cluster.client());
        let dir = reader.create(album.volume, &name("shot"), Kind::Directory).await.unwrap().id;
        reader.client.move_dir(dir, A).await.unwrap();
        sleep(2 * READ_LEASE).await;
        reader.list(dir).await.unwrap();

        let (old, gate) = (Machine::Server(stage.server_of(A)), Gate::default());
        let deaf =
            Rule::hold(&gate, move |it| matches!(it, Traffic::Store { by, .. } if by == old));
        let ways = both_ways(old, stage.cluster.servers().filter(|other| *other != old));
        let cut = stage.cluster.cut("fault: server cut from peers", Victim::Service, ways);
        stage.cluster.start_rival(A, stage.server_of(B));
        let snapshot = album.take().await.unwrap();
        let heal = async {
            sleep(READ_LEASE / 4).await;
            drop(deaf);
            gate.open();
            cut.heal();
        };
        join(album.look_at(&reader, &snapshot), heal).await.0.unwrap();
    });
}
