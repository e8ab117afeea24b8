//! A mount that wants pages, beside another that has the right to buffer and has fallen silent.

#![cfg(debug_assertions)]

use std::time::Duration;

use baton_client::Access;
use baton_protocol::Machine;
use baton_protocol::sabotage::Defence;
use baton_sim::nodes::{Actor, Opened, Settings};
use baton_sim::world::{Gate, Rule, sleep, within};

use crate::defences::needs_with;
use crate::stage::*;

fn mounts() -> Settings {
    Settings { mounts: 1.0, ..Settings::default() }
}

fn mount(stage: &Stage, machine: u64) -> (Actor, Opened) {
    let actor = stage.cluster.client_with(0, |it| it.machine = Some(Machine(machine)));
    let file = actor.open(stage.file, Access::Write);
    (actor, file)
}

async fn idle_writer(stage: &Stage) -> (Actor, Opened) {
    let (writer, file) = mount(stage, 1);
    file.write(0..4).await.and(file.sync().await).unwrap();
    (writer, file)
}

/// Whether another mount is lent pages so soon. If so, it appends to the file, and leaves.
async fn is_lent_within(stage: &Stage, patience: Duration) -> bool {
    let (mapper, file) = mount(stage, 2);
    let lent = within(patience, mapper.client.prepare_to_map(stage.file)).await;
    if let Some(lent) = &lent {
        lent.as_ref().unwrap();
        file.append(1).await.and(file.sync().await).unwrap();
    }
    drop(file);
    lent.is_some()
}

#[test]
fn pages_are_lent_past_a_silent_writer_that_has_marked_nothing_and_it_carries_on() {
    for writes in 1..=3 {
        tell_with(mounts(), async move |stage| {
            let (writer, file) = idle_writer(&stage).await;
            let paused = stage.cluster.pause_client(&writer);
            assert!(is_lent_within(&stage, ONE_LEASE).await, "a page waited for an idle writer");
            paused.heal();
            for _ in 0..writes {
                file.append(1).await.unwrap();
            }
            file.sync().await.unwrap();
            let cells = stage.operator.open(stage.file, Access::Read).read(0..100).await;
            assert_eq!(cells.unwrap().len(), 5 + writes);
        });
    }
}

#[test]
fn a_flush_that_meets_a_lapse_is_made_however_often_that_happens() {
    tell_once(0, mounts(), async |stage| {
        let (writer, file) = idle_writer(&stage).await;
        stage.blame(&writer);
        for _ in 0..24 {
            sleep(3 * READ_LEASE).await;
            file.append(1).await.and(file.sync().await).unwrap();
            let gate = Gate::default();
            let _cut_off = Rule::hold(&gate, sent_by(&writer, None, anything));
            let _unbuffered = file.file.unbuffered();
            let others = async {
                assert!(is_lent_within(&stage, ONE_LEASE).await);
                sleep(READ_LEASE).await;
                gate.open();
            };
            futures::join!(file.append(1), others).0.unwrap();
        }
    });
}

#[test]
fn but_not_past_one_with_a_write_in_its_buffer_or_with_pages() {
    for has_pages in [false, true] {
        tell_with(mounts(), async move |stage| {
            let (writer, file) = idle_writer(&stage).await;
            match has_pages {
                true => writer.client.prepare_to_map(stage.file).await.unwrap(),
                false => drop(file.write(0..1).await.and(file.write(1..2).await).unwrap()),
            }
            let paused = stage.cluster.pause_client(&writer);
            assert!(!is_lent_within(&stage, WRITE_LEASE / 2).await);
            paused.heal();
            file.sync().await.unwrap();
        });
    }
}

#[test]
fn nor_past_one_of_an_older_release() {
    tell_with(Settings { wire: 19, ..mounts() }, async |stage| {
        let (writer, _file) = idle_writer(&stage).await;
        let paused = stage.cluster.pause_client(&writer);
        assert!(!is_lent_within(&stage, WRITE_LEASE / 2).await);
        paused.heal();
    });
}

/// As between the pieces of a long append.
#[test]
fn nor_past_one_that_keeps_others_out() {
    needs_with(mounts(), Defence::LoansSecureTheBuffer, "came in between", async |stage| {
        let (writer, file) = idle_writer(&stage).await;
        let _alone = file.file.cover_pages().await.unwrap();
        let paused = stage.cluster.pause_client(&writer);
        assert!(!is_lent_within(&stage, WRITE_LEASE / 2).await, "another mount came in between");
        paused.heal();
    });
}

/// A mount takes a write at the file's end for an append, for as long as nobody else can write.
#[test]
fn an_append_that_was_on_its_way_does_not_land_on_what_came_after_the_lapse() {
    needs_with(mounts(), Defence::WritesKeepToTheirTenure, "at the old end", async |stage| {
        let (writer, file) = idle_writer(&stage).await;
        let size = writer.client.getattr(stage.file).await.unwrap().value.size;
        let (tenure, gate) = (file.file.ends_at(size).unwrap(), Gate::default());
        stage.blame(&writer);
        let _cut_off = Rule::hold(&gate, sent_by(&writer, None, anything));
        let _unbuffered = file.file.unbuffered();
        let others = async {
            assert!(is_lent_within(&stage, ONE_LEASE).await);
            sleep(READ_LEASE).await;
            gate.open();
        };
        let (landed, ()) = futures::join!(file.file.write_in(tenure, size, "x".into()), others);
        assert_eq!(landed, Ok(false), "it has landed at the old end");
    });
}
