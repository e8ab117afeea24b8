//! One writer of a file that a crowd has open.

use std::cell::Cell;
use std::rc::Rc;

use baton_client::Access;
use baton_protocol::message::ToClient;
use baton_sim::nodes::{Settings, name};
use baton_sim::world::{Rule, Traffic, sleep};

use crate::stage::*;

const READERS: usize = 80;

#[test]
fn an_overwrite_and_its_sync_make_one_round_with_a_crowd() {
    tell_once(0, Settings::default(), async |stage| {
        let file = stage.cluster.client().create_open(stage.shot, &name("hot")).await.unwrap();
        file.write(0..4).await.unwrap();
        file.sync().await.unwrap();
        let readers = [(); READERS].map(|()| stage.cluster.client().open(file.id, Access::Read));
        for reader in &readers {
            reader.read(0..4).await.unwrap();
        }
        sleep(READ_LEASE).await;

        let asked = Rc::new(Cell::new(0));
        let count = asked.clone();
        let _rule = Rule::watch(move |traffic| {
            if let Traffic::Down { message, .. } = traffic
                && let ToClient::CatchUp { .. } | ToClient::Warn { .. } = message
            {
                count.set(count.get() + 1);
            }
        });
        file.write(0..4).await.unwrap();
        assert_eq!(asked.get(), READERS);
        file.sync().await.unwrap();
        sleep(READ_LEASE).await;
        assert_eq!(asked.get(), READERS);
        for reader in &readers {
            reader.read(0..4).await.unwrap();
        }
    });
}
