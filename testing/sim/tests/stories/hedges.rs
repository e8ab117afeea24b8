//! An upload that meets a frozen daemon of the store is sent again under another name.

use baton_protocol::BlockId;
use baton_protocol::store::StoreOp;
use baton_sim::history::Victim;
use baton_sim::nodes::{Settings, name};
use baton_sim::world::{Gate, Rule, Traffic, Verdict, secs, within};

use crate::stage::*;

#[test]
fn syncs_go_on_while_the_first_three_names_of_every_block_are_stalled() {
    tell_with(Settings { hedges_uploads: true, ..Settings::default() }, async |stage| {
        let (_frozen, thaw) = (stage.cluster.trouble(Victim::Store), Gate::default());
        let gate = thaw.clone();
        let is_stalled =
            |key: &str| BlockId::from_key(key).is_some_and(|(_, it)| it.number % 4 > 0);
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
    });
}
