//! Files and directories that are huge beside the small budgets of most seeds.
//!
//! What takes ten million extents on a real shard takes a few dozen here, so cuts, folds, gaps and
//! short answers all happen among the faults and moves. A shard asserts its own budget.

use std::rc::Rc;
use std::time::Duration;

use baton_client::Access;
use baton_protocol::{Kind, WINDOW};

use super::Farm;
use crate::nodes::name;
use crate::world::{now, sleep, world};

impl Farm {
    /// One client shreds a file into many extents and removes them wholesale. Another watches.
    pub(super) async fn shred(self: Rc<Farm>, until: Duration) {
        let (dice, cluster) = (&world().dice, &self.cluster);
        if !dice.chance(0.25) || cluster.settings.cell > 8 {
            return;
        }
        let (writer, reader) = (cluster.client(), cluster.client());
        let dir = self.any_dir();
        let Ok(mut file) = writer.create_open(dir, &name("shreds")).await else { return };
        let watched = reader.open(file.id, Access::Read);
        let span = dice.pick(&[24, 100]);
        let first = dice.pick(&[0, WINDOW / cluster.settings.cell - span / 2]);
        for _ in (0..12).take_while(|_| now() < until) {
            let start = first + dice.below(2);
            let mut is_sound = true;
            for cell in (start..start + span).step_by(2).take_while(|_| now() < until) {
                is_sound &= file.write(cell..cell + 1).await.is_ok();
            }
            is_sound &= file.sync().await.is_ok();
            for _ in (0..dice.among(1..4)).take_while(|_| now() < until) {
                let from = first + dice.pick(&[0, dice.below(span)]);
                let cells = from..from + 1 + dice.below(span);
                is_sound &= match dice.below(4) {
                    0 => writer.truncate(file.id, dice.pick(&[0, from])).await.is_ok(),
                    1 => file.punch(cells).await.is_ok(),
                    _ => file.write(cells).await.is_ok() && file.sync().await.is_ok(),
                };
                if dice.chance(0.3) {
                    cluster.wish(dir, self.any_shard());
                }
                if dice.chance(0.5) {
                    drop(watched.read(first..first + span).await);
                }
            }
            if !is_sound {
                file = writer.open(file.id, Access::Write);
            }
            sleep(dice.up_to(self.mix.duration / 8)).await;
        }
        if dice.chance(0.3) {
            drop(writer.unlink(dir, &name("shreds")).await);
        }
    }

    /// A directory is filled and emptied, and then listed and removed while its tombstones last.
    pub(super) async fn churn(self: Rc<Farm>, until: Duration) {
        let (dice, cluster) = (&world().dice, &self.cluster);
        if !dice.chance(0.05) {
            return;
        }
        let (worker, parent) = (cluster.client(), self.any_dir());
        let Ok(dir) = worker.create(parent, &name("churn"), Kind::Directory).await else { return };
        let mut names: Vec<_> = (0..30).map(|number| name(&format!("c{number}"))).collect();
        for name in names.iter().take_while(|_| now() < until) {
            drop(worker.create(dir.id, name, Kind::File).await);
        }
        names.truncate(dice.pick(&[29, 30]));
        for name in names.iter().take_while(|_| now() < until) {
            drop(worker.unlink(dir.id, name).await);
        }
        cluster.wish(dir.id, self.any_shard());
        drop(cluster.client().list(dir.id).await);
        drop(worker.rmdir(parent, &name("churn")).await);
    }
}
