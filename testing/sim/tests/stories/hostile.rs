//! A writer that does not flush is evicted, unless it cannot help it.

use baton_sim::history::Victim;
use baton_sim::nodes::Rogue;
use baton_sim::world::{Gate, Rule, Traffic, sleep, within, world};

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

#[test]
fn a_writer_whose_blocks_are_stuck_keeps_its_hold_while_the_store_is_well_for_everybody_else() {
    tell(async |stage| {
        let ((writer, file), link) = (stage.writer(), Gate::default());
        let (machine, slowness) = (writer.machine(), stage.cluster.trouble(Victim::Store));
        let _thin =
            Rule::hold(&link, move |it| matches!(it, Traffic::Store { by, .. } if by == machine));
        file.write(0..20).await.unwrap();
        let mut publish = Box::pin(stage.publish());
        assert!(within(10 * WRITE_LEASE, &mut publish).await.is_none());
        link.open();
        slowness();
        publish.await;
        file.sync().await.unwrap();
        assert_eq!(world().trace.counted(EVICTED), 0);
    });
}

#[test]
fn a_writer_keeps_its_hold_however_long_a_busy_store_takes_with_its_blocks() {
    for upload_time in [READ_LEASE / 2, 2 * WRITE_LEASE] {
        tell(async move |stage| {
            let gateways = stage.cluster.start_gateways(2, Default::default(), 1);
            let ((_writer, file), slowness) =
                (stage.writer(), stage.cluster.trouble(Victim::Service));
            gateways.upload_time.set(upload_time);
            for number in 0..40 {
                file.write(number * 100..number * 100 + 20).await.unwrap();
                drop(within(READ_LEASE / 100, file.sync()).await);
            }
            assert!(stage.publish().await > 3 * WRITE_LEASE / 2);
            gateways.upload_time.set(Default::default());
            slowness();
            file.sync().await.unwrap();
            assert_eq!(world().trace.counted(EVICTED), 0);
        });
    }
}
