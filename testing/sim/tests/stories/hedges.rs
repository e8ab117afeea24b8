//! What meets a frozen daemon of the store is written again under another name.

use baton_protocol::store::StoreOp;
use baton_protocol::{BlockId, Kind};
use baton_sim::history::Victim;
use baton_sim::nodes::{Settings, name};
use baton_sim::world::{Gate, Rule, Traffic, Verdict, ms, secs, within};

use crate::stage::*;

async fn sync_beside(stage: &Stage, is_stalled: fn(&str) -> bool) {
    let (_frozen, thaw) = (stage.cluster.trouble(Victim::Store), Gate::default());
    let gate = thaw.clone();
    let _stall = Rule::new(move |traffic| match traffic {
        Traffic::Store { op: StoreOp::Put { key, .. }, .. } if is_stalled(key) => gate.hold(),
        _ => Verdict::Pass,
    });
    let file = stage.cluster.client().create_open(stage.shot, &name("frame")).await.unwrap();
    for start in 0..20 {
        file.write(start..start + 32).await.unwrap();
        within(secs(1), file.sync()).await.expect("it waits for the daemon").unwrap();
    }
    thaw.open();
}

#[test]
fn syncs_go_on_while_the_first_three_names_of_every_block_are_stalled() {
    tell_with(Settings { hedges: true, ..Settings::default() }, async |stage| {
        sync_beside(&stage, |key| BlockId::from_key(key).is_some_and(|(_, it)| it.number % 4 > 0))
            .await;
    });
}

#[test]
fn syncs_go_on_while_the_note_of_the_logs_end_and_its_first_spare_are_stalled() {
    tell_on(&[Log::Objects], Settings { hedges: true, ..Settings::default() }, async |stage| {
        sync_beside(&stage, |key| key.starts_with("end/") && !key.ends_with(".2")).await;
    });
}

#[test]
fn a_sync_does_not_wait_for_the_note_of_an_older_change() {
    tell_on(&[Log::Objects], Settings { hedges: true, ..Settings::default() }, async |stage| {
        let (client, shot, gate) = (stage.cluster.client(), stage.shot, Gate::default());
        let file = client.create_open(shot, &name("frame")).await.unwrap();
        file.write(0..32).await.unwrap();
        let _slow = Rule::hold(
            &gate,
            |traffic| matches!(traffic, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if key == "end/1"),
        );
        let older = client.spawn(async move |client| {
            client.create(shot, &name("older"), Kind::File).await.unwrap();
        });
        gate.reached().await;
        within(ms(40), file.sync()).await.expect("it waits until the note is late").unwrap();
        gate.open();
        older.await;
    });
}
