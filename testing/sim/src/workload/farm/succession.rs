//! A client works under a lock, is away until it has expired, and then carries on as if nothing had
//! happened, with its old handles and with the calls that it had begun. Another takes its place.

use std::rc::Rc;
use std::time::Duration;

use baton_client::Access;
use baton_protocol::{Kind, Lock, LockKind, LockMode};
use futures::future::join_all;

use super::Farm;
use super::program::Program;
use crate::history::Victim;
use crate::nodes::{Actor, Opened, name};
use crate::world::{Task, Traffic, now, secs, sleep, within, world};

impl Farm {
    pub(super) async fn succeed_a_client(self: Rc<Farm>, until: Duration) {
        let (dice, cluster) = (&world().dice, &self.cluster);
        if !dice.chance(0.15) {
            return;
        }
        sleep(dice.up_to(until.saturating_sub(now()))).await;
        let leases = cluster.settings.leases;
        let (old, new) = (cluster.client(), cluster.client());
        let Ok(file) = new.create(self.any_dir(), &name("job"), Kind::File).await else { return };
        let file = file.id;
        let lock = old.open(file, Access::Read);
        if !self.take_the_job(&lock).await {
            return;
        }
        let (lead, away) = (dice.up_to(secs(2)), leases.write + leases.read + dice.up_to(secs(4)));
        let end = now() + lead + away + secs(3);
        let mut programs = self.work_stubbornly(&old, 3, end);

        sleep(lead).await;
        let (number, shard) = (old.number, self.any_shard());
        let fault = match dice.below(4) {
            0 => cluster.pause_client(&old),
            1 => cluster.isolate_client(&old),
            choice => {
                let is_stuck = move |traffic: Traffic| {
                    matches!(traffic, Traffic::Up { client, shard: to, .. }
                        if client == number && (choice == 2 || to == shard))
                };
                cluster.hold("fault: requests stuck on their way", Victim::Client(number), is_stuck)
            }
        };
        fault.heal_after(away);
        sleep(leases.write / 2).await;
        let successor = new.open(file, Access::Read);
        // The lock comes free only if the shard that has it is among those that have lost touch.
        let taken = within(end.saturating_sub(now()), self.take_the_job(&successor)).await;
        if taken == Some(true) {
            world().trace.count("lease: a successor took the lock");
            programs.extend(self.work_stubbornly(&new, 2, end));
        }
        join_all(programs).await;
        drop((lock, successor));
    }

    async fn take_the_job(&self, file: &Opened) -> bool {
        let (kind, mode, owner) =
            (LockKind::Range, LockMode::Exclusive, self.cluster.serial().into());
        file.lock(Lock { kind, mode, owner, pid: 1, first: 0, last: 0 }, true).await.is_ok()
    }

    fn work_stubbornly(
        self: &Rc<Farm>,
        actor: &Actor,
        programs: usize,
        until: Duration,
    ) -> Vec<Task<()>> {
        let start =
            |_| actor.spawn(|actor| Program::new(self.clone(), actor).run_stubbornly(until));
        (0..programs).map(start).collect()
    }
}
