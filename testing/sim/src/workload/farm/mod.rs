//! Random programs on a few clients, with random moves and random faults.
//!
//! Each seed also draws which calls and which faults it uses at all, since many bugs show only
//! when something else is absent (swarm testing).

mod extremes;
mod mapping;
mod nemesis;
mod program;
mod succession;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use baton_protocol::message::IN_FLIGHT_MAX;
use baton_protocol::{Entry, Id, Kind, Origin, ShardId};
use futures::future::{join, join_all};
use program::{Mix, Program};

use crate::nodes::{Actor, Cluster, Rogue, drift, name};
use crate::world::{Machine, Pid, Task, ms, now, sleep, world};
use crate::{audit, trace};

/// What the programs of one run share.
pub struct Farm {
    pub cluster: Cluster,
    mix: Mix,
    actors: RefCell<Vec<Actor>>,
    /// Those of the mounts that say where they are, by their numbers.
    origins: RefCell<BTreeMap<usize, Origin>>,
    /// Some have been removed since.
    dirs: RefCell<Vec<Id>>,
    /// Files that everybody uses, and that keep their first names.
    hot: Vec<Entry>,
    programs: RefCell<Vec<Task<()>>>,
    closing: Cell<bool>,
}

pub async fn run(cluster: &Cluster) {
    run_after(cluster, async { Duration::ZERO }).await;
}

/// `prelude` runs once the tree is laid out, and before the first client is hired. The farm then
/// runs for as much longer as it says.
pub async fn run_after(cluster: &Cluster, prelude: impl Future<Output = Duration>) {
    run_in(cluster, Id::ROOT, prelude).await;
}

/// The same, below `top`.
pub async fn run_in(cluster: &Cluster, top: Id, prelude: impl Future<Output = Duration>) {
    let dice = &world().dice;
    let mut farm = Farm::lay_out(cluster, top).await;
    farm.mix.duration += prelude.await;
    let farm = Rc::new(farm);
    (0..dice.among(2..6)).for_each(|_| farm.hire());
    let until = now() + farm.mix.duration;
    let chores = [
        Pid::DIRECTOR.spawn(farm.clone().move_subtrees(until)),
        Pid::DIRECTOR.spawn(farm.clone().sweep(until)),
        Pid::DIRECTOR.spawn(farm.clone().misbehave(until)),
        Pid::DIRECTOR.spawn(farm.clone().keep_a_log(until)),
        Pid::DIRECTOR.spawn(farm.clone().hoard(until)),
        Pid::DIRECTOR.spawn(farm.clone().shred(until)),
        Pid::DIRECTOR.spawn(farm.clone().churn(until)),
        Pid::DIRECTOR.spawn(farm.clone().succeed_a_client(until)),
        Pid::DIRECTOR.spawn(farm.clone().store_and_write(until)),
    ];
    let shuffle = Box::pin(super::stripes::shuffle(cluster, top, until));
    join(Box::pin(nemesis::run(&farm, until)), shuffle).await;

    trace!(Machine::Director, "ALL IS HEALED");
    farm.closing.set(true);
    join_all(farm.programs.take().into_iter().chain(chores)).await;
}

impl Farm {
    async fn lay_out(cluster: &Cluster, top: Id) -> Farm {
        let (dice, founder) = (&world().dice, cluster.client());
        let mut dirs = vec![top];
        let mkdir = async |parent, text: &str| {
            founder.create(parent, &name(text), Kind::Directory).await.expect("a new name").id
        };
        Box::pin(super::stripes::set_policy(cluster, top)).await;
        if dice.chance(0.1) {
            // Deep enough that ids stop growing.
            for _ in 0..21 {
                dirs[0] = mkdir(dirs[0], "deep").await;
            }
        }
        for number in 0..dice.among(1..6) {
            dirs.push(mkdir(dice.pick(&dirs), &format!("n{number}")).await);
        }
        super::stripes::scatter(cluster, &dirs);
        let mut hot = Vec::new();
        for number in 0..dice.among(1..4) {
            let name = name(&format!("hot{number}"));
            hot.push(
                founder.create(dice.pick(&dirs), &name, Kind::File).await.expect("a new name"),
            );
        }
        founder.client.shutdown().await.expect("nothing to lose");
        // If a move overtook its goodbye, it would be waited for like any dead reader.
        sleep(ms(100)).await;
        let (cluster, mix, dirs) = (cluster.clone(), Mix::draw(&cluster.settings), dirs.into());
        Farm {
            cluster,
            mix,
            dirs,
            hot,
            actors: RefCell::default(),
            origins: RefCell::default(),
            programs: RefCell::default(),
            closing: Cell::default(),
        }
    }

    /// Starts one more client, with its programs.
    fn hire(self: &Rc<Farm>) {
        // In these seeds the mounts share two machines.
        let machine = baton_protocol::Machine(self.actors.borrow().len() as u64 % 2);
        let place = self.origins.borrow().len() as u64;
        self.employ(match world().dice.chance(0.1) {
            true => self.cluster.client_with(0, |options| options.write_through = true),
            false if world().seed % 5 < 2 => self.mount_at(Origin { machine, place }),
            false => self.cluster.client(),
        });
    }

    /// It has the shards evict any mount that was there before.
    fn mount_at(&self, origin: Origin) -> Actor {
        let mount = self.cluster.client_with(drift(), |it| {
            (it.machine, it.place, it.shares_its_place) =
                (Some(origin.machine), origin.place, false);
        });
        self.origins.borrow_mut().insert(mount.number, origin);
        drop(mount.spawn(async |mount| {
            sleep(world().dice.spread(ms(1), ms(500))).await;
            mount.client.inherit_losses().await
        }));
        mount
    }

    /// Kills the client, and starts another. A mount is mostly replaced in its place, on a machine that lives on.
    fn replace(self: &Rc<Farm>, actor: &Actor) {
        self.cluster.kill_client(actor);
        self.actors.borrow_mut().retain(|other| other.number != actor.number);
        let origin = self.origins.borrow().get(&actor.number).copied();
        let Some(origin) = origin.filter(|_| world().dice.chance(0.8)) else { return self.hire() };
        self.cluster.break_client_links(actor, |_| true);
        self.cluster.history.borrow_mut().evicted.insert(actor.number);
        world().trace.count("lease: mounts replaced in their place");
        self.employ(self.mount_at(origin));
    }

    fn employ(self: &Rc<Farm>, actor: Actor) {
        let dice = &world().dice;
        for _ in 0..dice.among(1..3) {
            let program = actor.spawn(|actor| Program::new(self.clone(), actor).run());
            self.programs.borrow_mut().push(program);
        }
        if dice.chance(0.4) {
            drop(actor.spawn(|actor| Program::new(self.clone(), actor).watch()));
        }
        self.actors.borrow_mut().push(actor);
    }

    fn any_dir(&self) -> Id {
        world().dice.pick(&self.dirs.borrow())
    }

    fn any_shard(&self) -> ShardId {
        ShardId(world().dice.below(self.cluster.settings.servers as u64) as u16)
    }

    async fn move_subtrees(self: Rc<Farm>, until: Duration) {
        let (dice, operator) = (&world().dice, self.cluster.client());
        let gap = (self.mix.duration / dice.pick(&[1, 10, 10, 40, 100])).max(ms(1));
        while now() < until {
            sleep(dice.up_to(2 * gap)).await;
            for _ in 0..dice.pick(&[1, 1, 3]) {
                let (mut dir, to) = (self.any_dir(), self.any_shard());
                if dir.is_striped() && dice.chance(0.8) {
                    dir = dice.pick(&Vec::from_iter(dir.stripes()));
                }
                match dice.chance(0.1) {
                    true => drop(operator.client.move_dir(dir, to).await),
                    false => self.cluster.wish(dir, to),
                }
            }
        }
    }

    async fn move_a_hot_file(self: Rc<Farm>) {
        let dice = &world().dice;
        let home = dice.pick(&self.hot).id.home();
        for _ in 0..dice.below(3) {
            sleep(dice.spread(ms(1), self.cluster.settings.leases.read)).await;
            self.cluster.wish(home, self.any_shard());
        }
    }

    async fn sweep(self: Rc<Farm>, until: Duration) {
        let (dice, sweeper) = (&world().dice, self.cluster.client());
        while now() < until {
            sleep(dice.up_to(self.mix.duration / 2)).await;
            audit::sweep(&sweeper).await;
        }
    }

    /// A slow writer has a file to itself, so that only its link tells a shard that it lives. Just
    /// after a write it is away for a moment, the file moves, and somebody looks.
    async fn keep_a_log(self: Rc<Farm>, until: Duration) {
        let (dice, cluster, lease) =
            (&world().dice, &self.cluster, self.cluster.settings.leases.read);
        if !dice.chance(0.15) {
            return;
        }
        let (writer, tail) = (cluster.client(), cluster.client());
        let Ok(log) = writer.create_open(self.any_dir(), &name("log")).await else { return };
        while now() < until {
            sleep(lease + dice.up_to(lease)).await;
            drop(log.append(1).await);
            if dice.chance(0.7) {
                cluster.blink(&writer, dice.up_to(lease / 8));
            }
            cluster.wish(log.id.home(), self.any_shard());
            sleep(dice.spread(ms(1), lease / 8)).await;
            drop(tail.stat(log.id).await);
        }
    }

    /// One client keeps more files dirty than it may have requests in flight.
    async fn hoard(self: Rc<Farm>, until: Duration) {
        let dice = &world().dice;
        if !dice.chance(0.02) {
            return;
        }
        let hoarder = self.cluster.client_with(0, |options| {
            (options.dirty_bytes, options.cached_facts) = (64 << 20, 10_000);
        });
        let (dir, mut files) = (self.any_dir(), Vec::new());
        for number in (0..IN_FLIGHT_MAX + 20).take_while(|_| now() < until) {
            files.extend(hoarder.create_open(dir, &name(&format!("h{number}"))).await);
        }
        while now() < until {
            for file in files.iter().take_while(|_| now() < until) {
                drop(file.append(1).await);
            }
            sleep(dice.up_to(self.mix.duration / 2)).await;
        }
        drop(hoarder.sync_all().await);
    }

    async fn misbehave(self: Rc<Farm>, until: Duration) {
        let dice = &world().dice;
        if dice.chance(0.2) {
            sleep(dice.up_to(until.saturating_sub(now()))).await;
            Rogue::new(&self.cluster).write_past_grant(dice.pick(&self.hot).id).await;
        }
    }
}
