//! One seed's run: a random cluster, random programs on it, random faults, and then an audit.
//!
//! Each seed also draws which calls and which faults it uses at all, since many bugs show only
//! when something else is absent (swarm testing).

mod nemesis;
mod program;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use baton_protocol::{Entry, Id, Kind, Leases, ShardId};
use baton_shard::Limits;
use futures::future::join_all;
use program::{Mix, Program};

use crate::nodes::{Actor, Cluster, Rogue, Settings, name};
use crate::world::{Machine, Pid, Task, Weather, ms, now, secs, sleep, within, world};
use crate::{audit, trace};

/// What the programs of one run share.
pub struct Farm {
    pub cluster: Cluster,
    mix: Mix,
    actors: RefCell<Vec<Actor>>,
    /// Some have been removed since.
    dirs: RefCell<Vec<Id>>,
    /// Files that everybody uses, and that keep their first names.
    hot: Vec<Entry>,
    programs: RefCell<Vec<Task<()>>>,
    closing: Cell<bool>,
}

pub fn tiny_limits() -> Limits {
    let dice = &world().dice;
    Limits {
        cache_bytes: dice.pick(&[0, 2 << 10, 1 << 20]),
        page_bytes: dice.pick(&[200, 600, 64 << 10]),
        dirty_bytes: dice.pick(&[2 << 10, 16 << 10, 1 << 20]),
        dirty_age: dice.pick(&[ms(5), ms(300), secs(10)]),
        log_records: dice.pick(&[4, 20, 200]),
        capabilities: dice.pick(&[8, 40, 1 << 20, 1 << 20]),
        fragments: dice.pick(&[3, 8, 128]),
    }
}

fn settings() -> Settings {
    let dice = &world().dice;
    Settings {
        servers: dice.weighted(&[(1, 1), (2, 4), (3, 10), (4, 2), (5, 1)]),
        leases: dice.pick(&[
            Leases::default(),
            Leases { read: secs(2), write: secs(9) },
            Leases { read: secs(1), write: secs(6) },
        ]),
        limits: tiny_limits(),
        busy: dice.spread(Duration::from_micros(5), ms(3)),
        rumour: dice.pick(&[ms(10), ms(400), ms(400)]),
        cached_facts: dice.pick(&[8, 40, 10_000, 10_000]),
        dirty_bytes: dice.pick(&[128, 1 << 20]),
        inline_bytes: dice.pick(&[0, 24, 16 << 10]),
        block_cache_bytes: dice.pick(&[0, 1 << 20]),
    }
}

/// Nothing that a healthy cluster may use as an excuse.
fn fair_weather() -> Weather {
    let dice = &world().dice;
    let delay = dice.spread(Duration::from_micros(50), ms(4));
    Weather { delay, spiky: dice.pick(&[0.0, 0.02, 0.2]), spike: ms(40), lossy: 0.0 }
}

pub async fn run() {
    let world = world();
    let (dice, settings) = (&world.dice, settings());
    trace!(Machine::Director, "{settings:?}");
    world.net.weather.set(Weather { lossy: dice.pick(&[0.0, 0.0, 0.03]), ..fair_weather() });
    world.store.weather.set(fair_weather());
    world.store.etags.set(dice.chance(0.3));

    let cluster = Cluster::start(settings);
    let farm =
        Rc::new(within(secs(60), Farm::lay_out(&cluster)).await.expect("the first calls finish"));
    (0..dice.among(2..6)).for_each(|_| farm.hire());
    let until = now() + farm.mix.duration;
    let chores = [
        Pid::DIRECTOR.spawn(farm.clone().move_subtrees(until)),
        Pid::DIRECTOR.spawn(farm.clone().sweep(until)),
        Pid::DIRECTOR.spawn(farm.clone().misbehave(until)),
    ];
    nemesis::run(&farm, until).await;

    trace!(Machine::Director, "ALL IS HEALED");
    farm.closing.set(true);
    let finished = async { (join_all(farm.programs.take()).await, join_all(chores).await) };
    if within(secs(300), finished).await.is_none() {
        audit::hung(&cluster);
    }
    audit::conclude(&cluster, dice.chance(0.5)).await;
}

impl Farm {
    async fn lay_out(cluster: &Cluster) -> Farm {
        let (dice, founder) = (&world().dice, cluster.client());
        let mut dirs = vec![Id::ROOT];
        let mkdir = async |parent, text: &str| {
            founder.create(parent, &name(text), Kind::Directory).await.expect("a new name").id
        };
        if dice.chance(0.1) {
            // Deep enough that ids stop growing.
            for _ in 0..21 {
                dirs[0] = mkdir(dirs[0], "deep").await;
            }
        }
        for number in 0..dice.among(1..6) {
            dirs.push(mkdir(dice.pick(&dirs), &format!("n{number}")).await);
        }
        let mut hot = Vec::new();
        for number in 0..dice.among(1..4) {
            let name = name(&format!("hot{number}"));
            hot.push(
                founder.create(dice.pick(&dirs), &name, Kind::File).await.expect("a new name"),
            );
        }
        founder.client.shutdown().await.expect("nothing to lose");
        let (cluster, mix, dirs) = (cluster.clone(), Mix::draw(), dirs.into());
        Farm {
            cluster,
            mix,
            dirs,
            hot,
            actors: RefCell::default(),
            programs: RefCell::default(),
            closing: Cell::default(),
        }
    }

    /// Starts one more client, with its programs.
    fn hire(self: &Rc<Farm>) {
        let dice = &world().dice;
        let actor = match dice.chance(0.1) {
            true => self.cluster.client_with(0, |options| options.write_through = true),
            false => self.cluster.client(),
        };
        for _ in 0..dice.among(1..3) {
            let program = actor.spawn(|actor| Program::new(self.clone(), actor).run());
            self.programs.borrow_mut().push(program);
        }
        self.actors.borrow_mut().push(actor);
    }

    fn any_dir(&self) -> Id {
        world().dice.pick(&self.dirs.borrow())
    }

    async fn move_subtrees(self: Rc<Farm>, until: Duration) {
        let (dice, operator) = (&world().dice, self.cluster.client());
        let gap = (self.mix.duration / dice.pick(&[1, 10, 10, 40, 100])).max(ms(1));
        while now() < until {
            sleep(dice.up_to(2 * gap)).await;
            for _ in 0..dice.pick(&[1, 1, 3]) {
                let (dir, to) = (
                    self.any_dir(),
                    ShardId(dice.below(self.cluster.settings.servers as u64) as u16),
                );
                match dice.chance(0.1) {
                    true => drop(operator.client.move_dir(dir, to).await),
                    false => self.cluster.wish(dir, to),
                }
            }
        }
    }

    async fn sweep(self: Rc<Farm>, until: Duration) {
        let (dice, sweeper) = (&world().dice, self.cluster.client());
        while now() < until {
            sleep(dice.up_to(self.mix.duration / 2)).await;
            audit::sweep(&sweeper).await;
        }
    }

    async fn misbehave(self: Rc<Farm>, until: Duration) {
        let dice = &world().dice;
        if dice.chance(0.2) {
            sleep(dice.up_to(until.saturating_sub(now()))).await;
            Rogue::new(&self.cluster).write_past_grant(dice.pick(&self.hot).id).await;
        }
    }
}
