//! The farm in a volume whose snapshots are taken, read and deleted, by hand and on a schedule.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_client::Error;
use baton_protocol::snapshot::{Era, Keep, Schedule, Snapshot};
use baton_protocol::store::{StoreOp, StoreReply};
use baton_protocol::{Error as Refusal, Id, Kind, Name};
use futures::future::{join, join4};

use super::volumes::any_shard;
use super::{farm, slow_store};
use crate::history::{NEVER, Trouble, Victim};
use crate::nodes::{Actor, Cluster, name};
use crate::picture::{Picture, Unread};
use crate::world::{Machine, moment, ms, now, secs, sleep, within, world};
use crate::{audit, check, trace};

/// A snapshot as it was first read, and when it was taken if it must have all that had returned by then.
type FirstSight = (Picture, Option<Range<Duration>>);

/// What a run knows of one volume's snapshots.
pub struct Album {
    cluster: Cluster,
    pub volume: Id,
    operator: Actor,
    /// When each was taken that was asked for, and has not been asked to be deleted.
    taken: RefCell<BTreeMap<Name, Range<Duration>>>,
    pictures: RefCell<BTreeMap<Era, FirstSight>>,
    /// Files that grow by one cell in turn, so that no moment has a later one longer than an earlier.
    relay: Vec<Id>,
    /// How often one has. It is `None` once an outcome is unknown.
    relayed: Cell<Option<u64>>,
}

pub(super) async fn run(cluster: &Cluster) -> Album {
    let (dice, album) = (&world().dice, Album::found(cluster).await);
    let (has_begun, is_over) = (&Cell::new(false), &Cell::new(false));
    let work = async {
        let prelude = async {
            has_begun.set(true);
            Duration::ZERO
        };
        match world().seed % 13 {
            0 => slow_store::run_in(cluster, album.volume, || has_begun.set(true)).await,
            _ => farm::run_in(cluster, album.volume, prelude).await,
        }
        is_over.set(true);
    };
    let gap = dice.pick(&[ms(30), ms(300), secs(1), secs(5)]);
    let goes_on = async |gaps: u32| {
        sleep(dice.up_to(gap.max(now() / 8) * gaps)).await;
        while !has_begun.get() {
            sleep(ms(20)).await;
        }
        !is_over.get()
    };
    let (runner, reader) = (cluster.client(), cluster.client());
    let taking = async {
        while goes_on(1).await {
            let steps = dice.pick(&[0, 0, 8]);
            if let (Some(snapshot), ()) = join(album.take(), album.run_relay(&runner, steps)).await
                && dice.chance(0.6)
            {
                drop(album.look_at(&reader, &snapshot).await);
            }
        }
    };
    let deleting = async {
        while goes_on(4).await {
            album.meddle(&reader).await;
        }
    };
    let moving = async {
        while goes_on(3).await {
            cluster
                .wish(dice.pick(&[Id::ROOT, dice.pick(&album.relay).home()]), any_shard(cluster));
        }
    };
    join4(work, taking, deleting, moving).await;
    album
}

impl Album {
    /// Makes the volume, with a directory on each shard.
    pub async fn found(cluster: &Cluster) -> Album {
        let (founder, calm) = (cluster.client(), "no fault has begun");
        let volume = founder.create_volume(&name("show")).await.expect(calm).id;
        let mut relay = Vec::new();
        for shard in cluster.shards() {
            let it = name(&format!("relay{shard}"));
            let dir = founder.create(volume, &it, Kind::Directory).await.expect(calm).id;
            relay.push(founder.create(dir, &it, Kind::File).await.expect(calm).id);
        }
        founder.client.shutdown().await.expect(calm);
        // If a move overtook its goodbye, it would be waited for like any dead reader.
        sleep(ms(100)).await;
        relay.iter().zip(cluster.shards()).for_each(|(file, to)| cluster.wish(file.home(), to));
        let (cluster, operator, relayed) = (cluster.clone(), cluster.client(), Some(0).into());
        let (taken, pictures) = Default::default();
        Album { cluster, volume, operator, taken, pictures, relay, relayed }
    }

    pub async fn run_relay(&self, runner: &Actor, steps: u64) {
        for _ in 0..steps {
            let (Some(step), files) = (self.relayed.take(), self.relay.len() as u64) else {
                return;
            };
            let grown =
                runner.truncate(self.relay[(step % files) as usize], 1 + step / files).await;
            self.relayed.set(grown.ok().map(|()| step + 1));
        }
    }

    pub async fn take(&self) -> Option<Snapshot> {
        let (it, began) = (name(&format!("s{}", self.cluster.serial())), moment());
        trace!(self.operator.machine(), "SNAPSHOT {it}");
        self.taken.borrow_mut().insert(it.clone(), began..NEVER);
        let taken = self.operator.client.create_snapshot(self.volume, it.clone()).await;
        trace!(self.operator.machine(), "SNAPSHOT {it} -> {taken:?}");
        let is_calm = self.cluster.history.borrow().troubles.is_empty();
        assert!(taken.is_ok() || !is_calm, "no snapshot, though all was well: {taken:?}");
        taken.ok()?;
        world().trace.count("snapshots: taken");
        self.taken.borrow_mut().entry(it.clone()).and_modify(|during| during.end = moment());
        self.list().await?.into_iter().find(|found| found.name == it)
    }

    pub async fn list(&self) -> Option<Vec<Snapshot>> {
        let began = moment();
        let (listed, _) = self.operator.client.snapshots(self.volume).await.ok()?;
        for (name, _) in self.taken.borrow().iter().filter(|(_, during)| during.end < began) {
            assert!(listed.iter().any(|it| it.name == *name), "snapshot {name} is lost");
        }
        Some(listed)
    }

    pub async fn delete(&self, snapshot: &Snapshot) -> Result<(), Error> {
        self.taken.borrow_mut().remove(&snapshot.name);
        trace!(self.operator.machine(), "DELETE {snapshot:?}");
        self.operator.client.delete_snapshot(self.volume, snapshot.name.clone()).await
    }

    /// Reads some snapshot again, and may delete it or change the schedule.
    async fn meddle(&self, reader: &Actor) -> Option<()> {
        let dice = &world().dice;
        if dice.chance(0.1) {
            let rule = |every| Keep { every, count: dice.among(1..4) as u16 };
            let rules = [1, 5].into_iter().filter(|_| dice.chance(0.5)).map(rule).collect();
            self.operator.client.set_schedule(self.volume, Schedule(rules)).await.ok()?;
        }
        let snapshot = dice.pick(&self.list().await.filter(|it| !it.is_empty())?);
        let deleting = async {
            sleep(dice.up_to(ms(500))).await;
            if dice.chance(0.7) && self.delete(&snapshot).await.is_ok() {
                world().trace.count("snapshots: deleted");
            }
        };
        join(self.look_at(reader, &snapshot), deleting).await.0.ok().map(drop)
    }

    /// Reads all of a snapshot, and fails the run if that is unsound or has changed.
    pub async fn look_at(&self, reader: &Actor, snapshot: &Snapshot) -> Result<Picture, Unread> {
        let picture = match Picture::of(
            reader,
            self.volume,
            snapshot.era,
            self.cluster.settings.cell,
        )
        .await
        {
            Ok(picture) => picture,
            Err(Unread::Failed(error)) if error.is_refusal_by_the_store() => {
                return Err(error.into());
            }
            Err(why) => {
                let is_gone = matches!(
                    why,
                    Unread::MissingBlock(_) | Unread::Failed(Error::Refused(Refusal::Stale))
                );
                let is_listed = self.list().await.is_some_and(|all| all.contains(snapshot));
                assert!(
                    is_gone && !is_listed,
                    "a snapshot cannot be read: {why:?} in {snapshot:?}"
                );
                return Err(why);
            }
        };
        if let Err(flaw) = picture.check_tree() {
            panic!("a snapshot has part of a transaction: {flaw} in {snapshot:?}");
        }
        let sizes = Vec::from_iter(self.relay.iter().rev().map(|it| picture.0[it].inode.size));
        let spread = sizes[sizes.len() - 1].abs_diff(sizes[0]);
        assert!(
            sizes.is_sorted() && spread <= self.cluster.settings.cell,
            "a snapshot is of no one moment: {sizes:?} in {snapshot:?}"
        );
        // The checkers know by themselves when a writer may have been silent, but expect a reader to fail
        // where it cannot flush.
        let is_of_a_client = |it: &Trouble| matches!(it.victim, Victim::Client(_));
        let is_whole = snapshot.unflushed == 0
            || self.cluster.history.borrow().troubles.iter().all(is_of_a_client);
        let during = self
            .taken
            .borrow()
            .get(&snapshot.name)
            .filter(|it| it.end < NEVER && is_whole)
            .cloned();
        self.compare_with_an_older(reader, snapshot.era, &picture).await;
        let mut pictures = self.pictures.borrow_mut();
        world().trace.count(match (pictures.contains_key(&snapshot.era), snapshot.every) {
            (true, _) => "snapshots: read again",
            (false, None) => "snapshots: read",
            (false, Some(_)) => "snapshots: read of a schedule",
        });
        if picture.0.values().any(|it| it.inode.is_freeing) {
            world().trace.count("snapshots: read with hidden extents");
        }
        let (first, _) = pictures.entry(snapshot.era).or_insert((picture.clone(), during));
        for (id, was) in &first.0 {
            assert_eq!(
                Some(was),
                picture.0.get(id),
                "a snapshot has changed: {id} in {snapshot:?}"
            );
        }
        Ok(picture)
    }

    async fn compare_with_an_older(
        &self,
        reader: &Actor,
        era: Era,
        picture: &Picture,
    ) -> Option<()> {
        let is_older = |it: &Era| *it < era && self.pictures.borrow().contains_key(it);
        let older = Vec::from_iter(self.list().await?.iter().map(|it| it.era).filter(is_older));
        let since = *older.get(world().dice.below(older.len().max(1) as u64) as usize)?;
        let old = self.pictures.borrow()[&since].0.clone();
        match old.check_changes(reader, (self.volume, since..era), picture).await {
            Ok(()) => world().trace.count("snapshots: compared"),
            Err(error) if error.is_refusal_by_the_store() => {}
            Err(error) => {
                let left = self.list().await?;
                let is_gone = [since, era].iter().any(|era| left.iter().all(|it| it.era != *era));
                assert!(is_gone && error == Refusal::Stale.into(), "no changes: {error:?}");
            }
        }
        Some(())
    }

    /// For when all is healed, and the live tree has been audited. Reads each snapshot once more, judges
    /// all that were ever read against the history, deletes them, and finds nothing left of them.
    pub async fn conclude(&self) {
        let (cluster, well) = (&self.cluster, "all is well");
        self.operator.client.set_schedule(self.volume, Schedule::default()).await.expect(well);
        let last_rites = async {
            let (operator, relay) = (cluster.client(), self.relay.clone());
            let (taken, pictures) = (self.taken.take().into(), self.pictures.take().into());
            let (volume, relayed) = (self.volume, None.into());
            let successor = Album {
                cluster: cluster.clone(),
                volume,
                operator,
                taken,
                pictures,
                relay,
                relayed,
            };
            let mut left = successor.list().await.expect(well);
            while !left.is_empty() {
                let snapshot = left.swap_remove(world().dice.below(left.len() as u64) as usize);
                successor.look_at(&successor.operator, &snapshot).await.expect(well);
                successor.delete(&snapshot).await.expect(well);
                sleep(world().dice.up_to(cluster.settings.leases.read / 2)).await;
            }
            self.pictures.replace(successor.pictures.take());
            // The heads of a removed tree go one level at a time.
            for _ in 0..40 {
                sleep(cluster.settings.limits.dirty_age + 2 * cluster.settings.leases.read).await;
                let is_clean = cluster.running().iter().all(|it| it.status().dirty_bytes == 0);
                if is_clean && page_with_past_keys().is_none() {
                    break;
                }
            }
            assert_eq!(page_with_past_keys(), None, "left behind");
        };
        let audit = audit::nothing_is_left_behind_after(cluster, last_rites);
        within(secs(1200), audit).await.unwrap_or_else(|| audit::hung(cluster));
        self.judge();
    }

    /// Whatever a snapshot holds, a client must have been able to read while that was taken.
    pub fn judge(&self) {
        let mut history = self.cluster.history.borrow().clone();
        let (client, cell, mut sights) =
            (self.operator.number, self.cluster.settings.cell, Vec::new());
        for (picture, during) in self.pictures.borrow().values() {
            sights.extend(
                during.iter().flat_map(|it| picture.sights(&history, client, it.clone(), cell)),
            );
        }
        world().trace.add("snapshots: answers judged", sights.len() as u64);
        history.calls.extend(sights);
        history.calls.sort_by_key(|call| call.start);
        if let Err(violation) = check::all_but_progress(&history) {
            panic!("with what c{client} has read of snapshots: {violation}");
        }
    }
}

fn page_with_past_keys() -> Option<String> {
    let keys = ["dir/", "leaf/"].into_iter().flat_map(|prefix| world().store.list(prefix));
    keys.map(|(key, _)| key).find(|key| {
        let page = world().store.apply(Machine::Director, &StoreOp::Get { key: key.clone() });
        matches!(page, Ok(StoreReply::Found { body, .. }) if baton_shard::has_past_keys(key, &body))
    })
}
