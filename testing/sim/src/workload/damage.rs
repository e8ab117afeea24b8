//! A run in which the store loses and corrupts objects, and gets them back some time later, while
//! directories move, servers die and the collector runs without a pause.
//!
//! Each client has a tree of its own and knows what must be in it. It checks three things:
//!
//! - An answer is right, or it is an error.
//! - An error comes only while an object of that very tree is damaged.
//! - Once every object is back, all that was acknowledged is there, so nothing live was collected.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use baton_client::{Access, Error, RenameMode};
use baton_protocol::store::{StoreOp, StoreReply};
use baton_protocol::{Id, Kind, Leases, Name, ShardId, codec};
use futures::future::{join_all, join5};

use super::{PATIENCE, STEPS_MAX, fair_weather, settings, usual_keepers};
use crate::audit;
use crate::faults::Fault;
use crate::history::{NEVER, Stamp};
use crate::nodes::{Actor, Cluster, Settings, name};
use crate::world::{Machine, ms, now, secs, sleep, within, world};

const LENGTH: Duration = secs(40);
/// How long a shard may go on refusing after an object is back, and a reply may take to arrive.
const AFTERMATH: Duration = secs(2);
const CELLS_MAX: u64 = 12;

#[derive(Clone)]
enum Node {
    Directory(Id),
    /// With the stamp in each of its cells, unless a failed write has left them in doubt.
    File(Id, Option<Vec<Stamp>>),
}

/// What one client knows of its tree.
struct Tree {
    top: Id,
    names: BTreeMap<(Id, Name), Node>,
    /// Every id that a create has returned.
    ids: BTreeSet<Id>,
}

struct Run {
    cluster: Cluster,
    until: Duration,
    dirs: RefCell<Vec<Id>>,
    /// The key of each object that was damaged, and when.
    damage: RefCell<Vec<(String, Range<Duration>)>>,
}

pub async fn run() {
    let world = world();
    world.limit_steps(STEPS_MAX);
    world.net.weather.set(fair_weather());
    world.store.weather.set(fair_weather());
    world.store.etags.set(world.dice.chance(0.3));
    let leases = Leases { read: secs(1), write: secs(6) };
    let (rumour, keepers) = (ms(100), usual_keepers());
    let settings = Settings { leases, servers: 3, keepers, rumour, mounts: 0.0, ..settings(false) };
    let cluster = Cluster::start(settings);
    within(PATIENCE, harm_and_check(&cluster)).await.unwrap_or_else(|| audit::hung(&cluster));
}

async fn harm_and_check(cluster: &Cluster) {
    let (founder, mut trees) = (cluster.client(), Vec::new());
    for text in ["a", "b", "c"] {
        let top = founder.create(Id::ROOT, &name(text), Kind::Directory).await.expect("a name").id;
        trees.push(Tree { top, names: BTreeMap::new(), ids: BTreeSet::new() });
    }
    let dirs = RefCell::new(trees.iter().map(|tree| tree.top).collect());
    let run =
        Run { cluster: cluster.clone(), until: now() + LENGTH, dirs, damage: RefCell::default() };
    let collect = run.repeat(secs(2), async || audit::sweep(&founder).await);
    let damage = join_all((0..2).map(|_| run.repeat(secs(2), async || run.damage_one().await)));
    let work = join_all(trees.iter_mut().map(|tree| run.work(tree)));
    join5(work, damage, collect, run.keep_moving(), run.kill_servers()).await;

    sleep(AFTERMATH).await;
    Fault::all((0..3).map(|server| cluster.kill_server(server))).heal();
    let auditor = cluster.client();
    audit::sweep(&auditor).await;
    for tree in &trees {
        for node in tree.names.values().cloned() {
            tree.check(&auditor, node).await.expect("every object has been put back");
        }
        tree.check(&auditor, Node::Directory(tree.top)).await.expect("it has been put back");
    }
}

impl Tree {
    fn dirs(&self) -> Vec<Id> {
        let below = self.names.values().filter_map(|node| match node {
            Node::Directory(id) => Some(*id),
            Node::File(..) => None,
        });
        below.chain([self.top]).collect()
    }

    fn names_in(&self, dir: Id) -> BTreeSet<Name> {
        self.names.keys().filter(|(of, _)| *of == dir).map(|(_, name)| name.clone()).collect()
    }

    /// Panics at a wrong answer.
    async fn check(&self, actor: &Actor, node: Node) -> Result<(), Error> {
        match node {
            Node::Directory(dir) => {
                let listed = actor.list(dir).await?.into_iter().map(|(name, _)| name);
                assert_eq!(BTreeSet::from_iter(listed), self.names_in(dir), "the names in {dir}");
            }
            Node::File(id, Some(cells)) => {
                let read = actor.open(id, Access::Read).read(0..CELLS_MAX).await?;
                assert_eq!(read, cells, "the contents of {id}");
            }
            Node::File(_, None) => {}
        }
        world().trace.count("damage: right answers");
        Ok(())
    }

    /// One random call. A refused change of names has changed nothing.
    async fn step(
        &mut self,
        cluster: &Cluster,
        actor: &Actor,
        reader: &Actor,
    ) -> Result<(), Error> {
        let dice = &world().dice;
        let new = (dice.pick(&self.dirs()), name(&format!("n{}", cluster.serial())));
        let names = Vec::from_iter(self.names.clone());
        match (dice.below(10), (!names.is_empty()).then(|| dice.pick(&names))) {
            (0..3, _) | (_, None) => {
                let kind = dice.pick(&[Kind::Directory, Kind::File, Kind::File]);
                let id = actor.create(new.0, &new.1, kind).await?.id;
                assert!(self.ids.insert(id), "{id} was handed out twice");
                let is_file = kind == Kind::File;
                let node = if is_file { Node::File(id, Some(vec![])) } else { Node::Directory(id) };
                self.names.insert(new, node);
            }
            (3..6, Some((key, Node::File(id, Some(mut cells))))) => {
                self.names.insert(key.clone(), Node::File(id, None));
                let start = dice.below(CELLS_MAX.min(cells.len() as u64 + 1));
                let end = dice.among(start..CELLS_MAX) + 1;
                let file = actor.open(id, Access::Write);
                let stamp = file.write(start..end).await?;
                file.sync().await?;
                cells.resize(cells.len().max(end as usize), stamp);
                cells[start as usize..end as usize].fill(stamp);
                self.names.insert(key, Node::File(id, Some(cells)));
            }
            (6, Some((key, Node::File(..)))) => {
                actor.unlink(key.0, &key.1).await?;
                self.names.remove(&key);
            }
            (3..7, Some((key, Node::Directory(id)))) if self.names_in(id).is_empty() => {
                actor.rmdir(key.0, &key.1).await?;
                self.names.remove(&key);
            }
            (7, Some((key, node @ Node::File(_, Some(_))))) => {
                actor.rename(key.clone(), new.clone(), RenameMode::Replace).await?;
                self.names.remove(&key);
                self.names.insert(new, node);
            }
            (_, Some((_, node))) => self.check(reader, node).await?,
        }
        Ok(())
    }
}

impl Run {
    async fn repeat(&self, period: Duration, action: impl AsyncFn()) {
        while now() < self.until {
            sleep(world().dice.up_to(2 * period)).await;
            action().await;
        }
    }

    async fn work(&self, tree: &mut Tree) {
        let (actor, reader) = (self.cluster.client(), self.cluster.client());
        while now() < self.until {
            sleep(world().dice.up_to(ms(400))).await;
            let began = now();
            if let Err(error) = tree.step(&self.cluster, &actor, &reader).await {
                world().trace.count("damage: errors");
                let is_to_blame = |(key, during): &(String, Range<Duration>)| {
                    key.contains(&tree.top.to_string())
                        && during.end.saturating_add(AFTERMATH) > began
                };
                let has_excuse = self.damage.borrow().iter().any(is_to_blame);
                assert!(has_excuse, "{error:?} under {}, where nothing is damaged", tree.top);
            }
            let known = &mut *self.dirs.borrow_mut();
            known.extend(tree.dirs().iter().filter(|it| !known.contains(it)).collect::<Vec<_>>());
        }
    }

    async fn damage_one(&self) {
        let (dice, store) = (&world().dice, &world().store);
        let (prefix, counted) = dice.weighted(&[
            (("dir/", "damage: heads"), 10),
            (("leaf/", "damage: leaves"), 5),
            (("data/i", "damage: blocks"), 3),
            (("log/", "damage: log records and fences"), 1),
            (("run/", "damage: runs"), 1),
            (("index/", "damage: indexes"), 1),
            (("snap/", "damage: checkpoints"), 1),
            (("shard/", "damage: claims"), 1),
        ]);
        let keys = store.list(prefix).into_iter().map(|(key, _)| key);
        let keys: Vec<_> = keys.filter(|key| is_behind_its_anchor(key)).collect();
        let Some(key) = (!keys.is_empty()).then(|| dice.pick(&keys)) else { return };
        if !store.damage(&key) {
            return;
        }
        world().trace.count(counted);
        let index = self.damage.borrow().len();
        self.damage.borrow_mut().push((key.clone(), now()..NEVER));
        sleep(dice.spread(ms(500), secs(16))).await;
        store.put_back(&key);
        self.damage.borrow_mut()[index].1.end = now();
    }

    /// Also moves directories that have been removed.
    async fn keep_moving(&self) {
        let dice = &world().dice;
        self.repeat(dice.pick(&[ms(100), secs(1)]), async || {
            self.cluster.wish(dice.pick(&self.dirs.borrow()), ShardId(dice.below(3) as u16));
        })
        .await;
    }

    async fn kill_servers(&self) {
        let dice = &world().dice;
        self.repeat(secs(6), async || {
            self.cluster.kill_server(dice.below(3) as usize).lasting(dice.up_to(secs(2))).await;
        })
        .await;
    }
}

/// The loss of the very end of a log, which its anchor has yet to cover, leaves no trace.
fn is_behind_its_anchor(key: &str) -> bool {
    let Some((shard, position)) = key.strip_prefix("log/").and_then(|it| it.split_once('/')) else {
        return true;
    };
    let key = baton_shard::log_end_copy_key(ShardId(shard.parse().expect("a shard")));
    let anchor = world().store.apply(Machine::Director, &StoreOp::Get { key: key.clone() });
    let Ok(StoreReply::Found { body, .. }) = anchor else { return false };
    let (anchor, ..): (u64, u64, u64) = codec::unseal(&key, &body).expect("anchors are left alone");
    u64::from_str_radix(position, 16).expect("a position") < anchor
}
