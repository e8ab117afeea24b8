//! Faults of keepers, beside any other workload.
//!
//! Processes die and freeze, links are cut, disks stall and the power fails without number. Once in a run, one
//! disk may go bad, or two may be lost. No answer may be taken back through any of it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use futures::future::{Either, join_all, select};

use crate::audit;
use crate::faults::{Fault, both_ways};
use crate::history::Victim;
use crate::nodes::{Cluster, Keeper};
use crate::world::{Pid, ms, now, secs, sleep, world};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Kill,
    Pause,
    Cut,
    StallDisk,
    /// Of all servers and all keepers.
    PowerCut,
    /// It goes back, is emptied, or rots.
    BadDisk,
    TwoLostDisks,
    ChangeRoster,
}

struct Nemesis {
    cluster: Cluster,
    in_force: Cell<u32>,
    /// Ends the excuse that shards have while too few keepers are well.
    outage: RefCell<Option<Fault>>,
    has_harmed_a_disk: Cell<bool>,
    /// The one keeper that two lost disks have left. It must keep its life.
    survivor: Cell<Option<usize>>,
    older_disks: RefCell<Vec<Vec<u8>>>,
}

pub async fn around<T>(cluster: &Cluster, workload: impl Future<Output = T>) -> T {
    use Kind::*;
    let dice = &world().dice;
    let all = [
        (Kill, 6),
        (Pause, 4),
        (Cut, 4),
        (StallDisk, 3),
        (PowerCut, 3),
        (BadDisk, 3),
        (TwoLostDisks, 1),
        (ChangeRoster, 2),
    ];
    let kinds = Vec::from_iter(all.into_iter().filter(|_| dice.chance(0.5)));
    let nemesis = Rc::new(Nemesis {
        cluster: cluster.clone(),
        in_force: Cell::default(),
        outage: RefCell::default(),
        has_harmed_a_disk: Cell::default(),
        survivor: Cell::default(),
        older_disks: RefCell::new(cluster.keepers.iter().map(|it| it.copy_of_disk()).collect()),
    });
    let (faults, gap) = (RefCell::new(Vec::new()), dice.pick(&[ms(400), secs(2), secs(5)]));
    let strike = async {
        while !cluster.has_begun_faults.get() {
            sleep(ms(20)).await;
        }
        let until = now() + secs(30);
        while !kinds.is_empty() && now() < until {
            sleep(dice.up_to(2 * gap)).await;
            audit::the_logs_are_whole();
            faults
                .borrow_mut()
                .push(Pid::DIRECTOR.spawn(nemesis.clone().inflict(dice.weighted(&kinds))));
        }
        std::future::pending::<T>().await
    };
    let (Either::Left((result, _)) | Either::Right((result, _))) =
        select(Box::pin(workload), Box::pin(strike)).await;
    join_all(faults.take()).await;
    result
}

/// Loses all processes and all keepers' disks at a random moment, and audits what the store has.
pub async fn abandon_in_the_middle_of(cluster: &Cluster, workload: impl Future<Output = ()>) {
    let moment = async {
        while !cluster.has_begun_faults.get() {
            sleep(ms(20)).await;
        }
        sleep(world().dice.spread(ms(100), secs(8))).await;
    };
    drop(select(Box::pin(workload), Box::pin(moment)).await);
    cluster.give_up_undrained_records();
    audit::the_logs_are_whole();
    audit::the_tree_is_whole(cluster).await;
}

impl Nemesis {
    async fn inflict(self: Rc<Nemesis>, kind: Kind) {
        let (dice, cluster) = (&world().dice, &self.cluster);
        let keeper = dice.pick(&cluster.keepers);
        let lease = cluster.settings.leases.read;
        let duration =
            dice.weighted(&[(dice.spread(ms(1), secs(1)), 3), (dice.up_to(3 * lease), 2)]);
        let is_alone =
            self.in_force.get() == 0 && cluster.keepers.iter().all(|it| self.vouches(it));
        let Some((what, fault)) = self.begin(kind, keeper) else { return };
        cluster.fault(what, Victim::Service, || {}).heal();
        if !is_alone || matches!(kind, Kind::PowerCut | Kind::TwoLostDisks) {
            self.outage
                .borrow_mut()
                .get_or_insert_with(|| Fault::new(cluster.trouble(Victim::Service)));
        }
        self.in_force.set(self.in_force.get() + 1);
        fault.lasting(duration).await;
        self.in_force.set(self.in_force.get() - 1);
        if self.in_force.get() == 0 {
            Fault::all(self.outage.take()).heal();
        }
    }

    /// Whether it counts for every log.
    fn vouches(&self, keeper: &Keeper) -> bool {
        let shards = self.cluster.settings.servers as u64;
        keeper.status().is_some_and(|it| it.subjects == shards && it.subjects_behind == 0)
    }

    fn begin(&self, kind: Kind, keeper: Rc<Keeper>) -> Option<(&'static str, Fault)> {
        let (dice, cluster) = (&world().dice, &self.cluster);
        let revive = |keeper: Rc<Keeper>| Fault::new(move || keeper.revive());
        let is_spared = self.survivor.get() == Some(keeper.number);
        if dice.chance(0.3) {
            self.older_disks.borrow_mut()[keeper.number] = keeper.copy_of_disk();
        }
        Some(match kind {
            Kind::Kill if !is_spared => {
                keeper.cut_power();
                ("fault: keeper killed", revive(keeper))
            }
            Kind::Pause => {
                let pid = keeper.pid().inspect(|pid| pid.pause())?;
                ("fault: keeper paused", Fault::new(move || pid.resume()))
            }
            Kind::Cut => {
                let mut pairs = both_ways(keeper.machine(), cluster.servers());
                pairs.retain(|_| dice.chance(0.7));
                pairs.iter().for_each(|&(from, to)| world().net.cut(from, to));
                let mend = move || pairs.iter().for_each(|&(from, to)| world().net.mend(from, to));
                ("fault: keeper cut off", Fault::new(mend))
            }
            Kind::StallDisk => {
                keeper.stall_disk(true);
                ("fault: keeper's disk stalled", Fault::new(move || keeper.stall_disk(false)))
            }
            Kind::PowerCut if self.survivor.get().is_none() => {
                let servers =
                    Fault::all((0..cluster.settings.servers).map(|it| cluster.kill_server(it)));
                cluster.keepers.iter().for_each(|it| it.cut_power());
                // Some come back at once.
                cluster.keepers.iter().filter(|_| dice.chance(0.5)).for_each(Keeper::revive);
                let keepers = cluster.keepers.iter().cloned().map(revive);
                ("fault: power cut of everything", Fault::all(keepers.chain([servers])))
            }
            Kind::BadDisk if !self.has_harmed_a_disk.replace(true) => {
                let what = match dice.below(3) {
                    0 => {
                        keeper.empty_disk();
                        "fault: keeper's disk emptied"
                    }
                    1 => {
                        keeper.rot_disk();
                        "fault: keeper's disk rotten"
                    }
                    _ => {
                        keeper.replace_disk(self.older_disks.borrow()[keeper.number].clone());
                        "fault: keeper's disk gone back"
                    }
                };
                (what, revive(keeper))
            }
            Kind::TwoLostDisks
                if cluster.keepers.len() == 3
                    && keeper.lives.get() == 1
                    && self.vouches(&keeper)
                    && !self.has_harmed_a_disk.replace(true) =>
            {
                self.survivor.set(Some(keeper.number));
                let lost = Vec::from_iter(
                    cluster.keepers.iter().filter(|it| it.number != keeper.number).cloned(),
                );
                lost.iter().for_each(|it| it.empty_disk());
                let (owner, file_system) =
                    (dice.below(cluster.settings.servers as u64), cluster.file_system());
                let owner = cluster.kill_server(owner as usize);
                // One keeper cannot vouch by itself, so an operator must.
                let replace = Fault::new(move || {
                    lost.iter().for_each(Keeper::revive);
                    lost.iter().for_each(|it| it.found(file_system));
                });
                ("fault: two keepers' disks lost", Fault::all([replace, owner]))
            }
            Kind::ChangeRoster if cluster.keepers.len() > 3 => {
                let mut listed = Vec::from_iter(cluster.keepers.iter().map(|it| it.listed()));
                for _ in 0..dice.below(listed.len() as u64 - 2) {
                    listed.remove(dice.below(listed.len() as u64) as usize);
                }
                cluster.listed.replace(listed);
                ("keepers: roster changed", Fault::all([]))
            }
            _ => return None,
        })
    }
}
