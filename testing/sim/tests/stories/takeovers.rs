//! What a lost server costs its writers: the wait for its leases passes while it is being missed.

use baton_sim::faults::{Fault, both_ways};
use baton_sim::history::Victim;
use baton_sim::world::{Machine, ms, secs, sleep};

use crate::stage::*;

fn costs_at_most(milliseconds: u64, strike: fn(&Stage, usize) -> Fault) {
    tell(async move |stage| {
        let (_writer, file) = stage.writer();
        file.write(0..4).await.and(file.sync().await).unwrap();
        let fault = strike(&stage, stage.server_of(A));
        let took = timed(async { file.write(0..4).await.and(file.sync().await).unwrap() }).await;
        assert!(took < ms(milliseconds), "the sync took {took:?}");
        sleep(secs(1)).await;
        fault.heal();
    });
}

#[test]
fn a_frozen_server_costs_little_more_than_a_killed_one() {
    costs_at_most(2200, |stage, server| stage.cluster.kill_server(server));
    costs_at_most(2300, |stage, server| stage.cluster.pause_server(server));
}

#[test]
fn so_does_one_that_has_lost_the_store() {
    costs_at_most(2700, |stage, server| {
        let ways = both_ways(Machine::Server(server), [Machine::Store]);
        stage.cluster.cut("fault: server cut from the store", Victim::Service, ways)
    });
}
