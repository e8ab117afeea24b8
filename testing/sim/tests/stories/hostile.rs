//! A writer that does not flush is evicted, unless it cannot help it.

use baton_protocol::store::StoreOp;
use baton_sim::nodes::Rogue;
use baton_sim::world::{Gate, Rule, Traffic, sleep, world};

use crate::stage::*;

const EVICTED: &str = "lease: writers evicted for not flushing";

#[test]
fn a_rogue_that_sits_on_a_file_is_evicted_after_a_write_lease() {
    tell(async |stage| {
        let (mut rogue, file) = (Rogue::new(&stage.cluster), stage.file);
        let publish = async {
            sleep(READ_LEASE).await;
            stage.publish().await
        };
        let ((), took) = futures::join!(rogue.sit_on(file, 3 * WRITE_LEASE), publish);
        assert!((WRITE_LEASE..WRITE_LEASE + 4 * READ_LEASE).contains(&took), "{took:?}");
        assert_eq!(world().trace.counted(EVICTED), 1);
    });
}
