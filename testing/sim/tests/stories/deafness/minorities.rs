//! Faults that never heal, in a minority of the servers. Every shard must go on committing meanwhile.

use std::cell::Cell;
use std::time::Duration;

use baton_client::RenameMode;
use baton_protocol::Kind;
use baton_sim::faults::{Fault, both_ways};
use baton_sim::history::Victim;
use baton_sim::nodes::{Cluster, Settings, name};
use baton_sim::world::{Machine, Traffic, ms, now, secs, sleep, within, world};
use futures::future::join_all;

use crate::stage::*;

const LASTING: Duration = secs(45);
/// Two faults' worth. A server may get its shard back once before it is known to flap.
const BOUND: Duration = secs(8);

type Ailment = fn(&Cluster, usize) -> Fault;

fn cut_from(cluster: &Cluster, server: usize, others: impl Iterator<Item = Machine>) -> Fault {
    let sick = Machine::Server(server);
    let ways = both_ways(sick, others.filter(|it| *it != sick));
    cluster.cut("fault: server partly cut off", Victim::Service, ways)
}

const NOTHING: Ailment = |_, _| Fault::all([]);
const WITHOUT_PEERS: Ailment = |cluster, server| cut_from(cluster, server, cluster.servers());
const WITHOUT_STORE: Ailment =
    |cluster, server| cut_from(cluster, server, [Machine::Store].into_iter());

/// Each sick server has `always` throughout, and `again` each time that it has been well for a moment.
fn shards_go_on(always: Ailment, again: Ailment) {
    let rhythms = [(0, 300), (0, 1000), (20, 1800), (1000, 200), (1500, 3300), (2500, 1400)];
    for (seed, (ill, well)) in rhythms.into_iter().cycle().take(2 * rhythms.len()).enumerate() {
        let sick = if seed < rhythms.len() { 1..2 } else { 1..3 };
        let settings = Settings { servers: 2 * sick.len() + 1, ..Settings::default() };
        tell_once(seed as u64, settings, async move |stage| {
            let (cluster, is_over) = (&stage.cluster, Cell::new(false));
            let ail = async |server| {
                let lasting = always(cluster, server);
                while !is_over.get() {
                    again(cluster, server).lasting(ms(ill)).await;
                    sleep(ms(well) + world().dice.up_to(ms(well / 10))).await;
                }
                lasting.heal();
            };
            futures::join!(join_all(sick.map(ail)), async {
                join_all((0..stage.anchors.len()).map(|shard| keep_working(&stage, shard))).await;
                is_over.set(true);
            });
        });
    }
}

async fn keep_working(stage: &Stage, shard: usize) {
    let (client, until) = (stage.cluster.client(), now() + LASTING);
    let (here, there) = (stage.anchors[shard], stage.anchors[(shard + 1) % stage.anchors.len()]);
    let (log, frame) = (name("log"), name(&format!("frame{shard}")));
    let file = in_time(client.create_open(here, &log)).await.unwrap();
    while now() < until {
        in_time(async { file.write(0..4).await.and(file.sync().await) }).await.unwrap();
        in_time(client.create(here, &frame, Kind::File)).await.unwrap();
        let (from, to) = ((here, frame.clone()), (there, frame.clone()));
        in_time(client.rename(from, to, RenameMode::Replace)).await.unwrap();
        sleep(ms(300)).await;
    }
}

async fn in_time<T>(call: impl Future<Output = T>) -> T {
    within(BOUND, call).await.expect("a call should end, since most servers are well")
}

#[test]
fn a_minority_that_keeps_crashing_stops_no_shard() {
    shards_go_on(NOTHING, Cluster::kill_server);
}

#[test]
fn nor_does_one_that_keeps_crashing_where_no_other_server_hears_it() {
    shards_go_on(WITHOUT_PEERS, Cluster::kill_server);
}

#[test]
fn nor_does_one_that_keeps_crashing_without_the_store() {
    shards_go_on(WITHOUT_STORE, Cluster::kill_server);
}

#[test]
fn nor_does_one_that_keeps_freezing() {
    shards_go_on(NOTHING, Cluster::pause_server);
}

#[test]
fn nor_does_one_that_keeps_losing_its_peers() {
    shards_go_on(NOTHING, WITHOUT_PEERS);
}

#[test]
fn nor_does_one_that_keeps_losing_the_store() {
    shards_go_on(NOTHING, WITHOUT_STORE);
}

#[test]
fn a_takeover_needs_no_data_store() {
    let is_answered = tell_once(0, Settings::default(), async |stage| {
        let is_of_data =
            |it: Traffic| matches!(it, Traffic::Store { op, .. } if op.key().starts_with("data/"));
        let away = stage.cluster.hold("fault: data store away", Victim::Store, is_of_data);
        let dead = stage.cluster.kill_server(stage.server_of(A));
        let mut change = std::pin::pin!(stage.operator.chgrp(stage.file));
        let is_answered = within(LASTING, &mut change).await.is_some();
        Fault::all([away, dead]).heal();
        if !is_answered {
            change.await.unwrap();
        }
        is_answered
    });
    baton_known_bugs::expect_failure("U25", "a chgrp waits", || {
        assert!(is_answered, "a chgrp waits for the data store");
    });
}
