//! The farm in a volume with events, which pipelines follow while they are killed and go on from their cursors.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use baton_client::events::{EventError, Report, Start, Streams, Verb};
use baton_protocol::events::{Cursor, SegmentId};
use baton_protocol::store::StoreOp;
use baton_protocol::{Id, Timestamp};
use futures::future::{join, join_all};

use super::farm;
use crate::check::events::{Path, Tree, Verdict, match_calls, match_writes, replay};
use crate::nodes::{Cluster, name};
use crate::world::{Machine, Store, ms, now, secs, sleep, within, world};
use crate::{audit, trace};

const KEEP: Duration = secs(30 * 86_400);
const WELL: &str = "all is well";

/// What one pipeline has been shown.
pub struct Follower {
    streams: Streams,
    path: Path,
    cursor: Option<Cursor>,
    pub reports: Vec<Report>,
}

/// The events of one volume, from its start.
pub struct Chronicle {
    cluster: Cluster,
    pub volume: Id,
    pub streams: Streams,
    pub followers: Vec<Follower>,
}

impl Follower {
    pub fn new(streams: Streams, path: Path) -> Follower {
        Follower { streams, path, cursor: None, reports: Vec::new() }
    }

    /// Runs a new reader for so many rounds. It may be dropped at any point.
    pub async fn follow(&mut self, rounds: u64, pause: Duration) -> Result<(), EventError> {
        use Verb::*;
        let verbs =
            BTreeSet::from([Create, Link, Remove, Rename, Exchange, Write, Abandon, Truncate]);
        let start = self.cursor.clone().map_or(Start::Since(Timestamp(0)), Start::After);
        let mut reader = self.streams.reader(vec![self.path.clone()], verbs, start).await?;
        for _ in 0..rounds {
            while let Some(report) = reader.next().await? {
                self.reports.push(report);
                self.cursor = Some(reader.cursor());
            }
            self.cursor = Some(reader.cursor());
            sleep(pause).await;
        }
        Ok(())
    }
}

pub(super) async fn run(cluster: &Cluster) -> Chronicle {
    let (dice, mut chronicle) = (&world().dice, Chronicle::found(cluster).await);
    let (volume, is_over) = (chronicle.volume, &Cell::new(false));
    let work = async {
        farm::run_in(cluster, volume, async { Duration::ZERO }).await;
        is_over.set(true);
    };
    for path in [vec![], vec![name("n0")], vec![name("n0"), name("n1")]] {
        chronicle.followers.push(Follower::new(cluster.client().client.events(volume, None), path));
    }
    let follow = async |follower: &mut Follower| {
        let pause = dice.pick(&[ms(20), ms(300), secs(3)]);
        while !is_over.get() {
            let pause = pause.max(now() / 40);
            let followed =
                within(dice.up_to(20 * pause), follower.follow(dice.among(1..20), pause)).await;
            if let Some(Err(error)) = followed {
                let is_refused =
                    matches!(&error, EventError::Client(it) if it.is_refusal_by_the_store());
                assert!(is_refused, "a follower has failed: {error}");
                sleep(pause).await;
            }
            world().trace.count("events: followers resumed");
        }
    };
    let sweeping = async {
        while !is_over.get() {
            sleep(secs(3).max(now() / 8)).await;
            sweep(&chronicle.streams).await;
        }
    };
    join(join(work, sweeping), join_all(chronicle.followers.iter_mut().map(follow))).await;
    chronicle
}

/// As the collector does, but for the wait for the store.
async fn sweep(streams: &Streams) -> Option<()> {
    let seen = world().store.list(SegmentId::PREFIX);
    let summaries = streams.summaries().await.ok()?;
    for (key, _) in seen {
        let segment = SegmentId::from_key(&key).expect("only segments have such keys");
        if segment.is_spent(&summaries[usize::from(segment.shard.0)]) {
            drop(Store::execute(crate::world::Pid::DIRECTOR, StoreOp::Delete { key }));
        }
    }
    Some(())
}

impl Chronicle {
    pub async fn found(cluster: &Cluster) -> Chronicle {
        let (founder, calm) = (cluster.client(), "no fault has begun");
        let volume = founder.create_volume(&name("show")).await.expect(calm).id;
        founder.client.shutdown().await.expect(calm);
        let streams = cluster.client().client.events(volume, None);
        streams.record(Some(KEEP)).await.expect(calm);
        Chronicle { cluster: cluster.clone(), volume, streams, followers: Vec::new() }
    }

    /// For when all is healed. The clients are killed, so that every file is finished or abandoned.
    pub async fn conclude(mut self) {
        let (cluster, leases) = (self.cluster.clone(), self.cluster.settings.leases);
        cluster.clients().for_each(Machine::kill);
        sleep(2 * (leases.write + 3 * leases.read)).await;
        let judged = within(secs(600), self.judge()).await.unwrap_or_else(|| audit::hung(&cluster));
        judged.unwrap_or_else(|flaw| panic!("{flaw}"));
        self.streams.record(None).await.expect(WELL);
        for _ in 0..100 {
            sleep(leases.read).await;
            if world().store.list(SegmentId::PREFIX).is_empty() {
                return;
            }
            sweep(&self.streams).await;
        }
        panic!("left behind: {:?}", world().store.list(SegmentId::PREFIX));
    }

    /// Nothing may be changing.
    pub async fn judge(&mut self) -> Verdict {
        self.streams = self.cluster.client().client.events(self.volume, None);
        let mut whole = Follower::new(self.streams.clone(), Path::new());
        whole.follow(1, Duration::ZERO).await.expect(WELL);
        let (all, tree) = (whole.reports, self.walk().await);
        all.iter().for_each(|it| trace!(Machine::Director, "EVENT {it:?}"));
        world().trace.add("events: judged", all.len() as u64);
        world().trace.add(
            "events: of abandoned files",
            all.iter().filter(|it| it.verb == Verb::Abandon).count() as u64,
        );
        world()
            .trace
            .add("events: segments stored", world().store.list(SegmentId::PREFIX).len() as u64);
        for follower in &mut self.followers {
            follower.streams = self.streams.clone();
            follower.follow(1, Duration::ZERO).await.expect(WELL);
        }
        if !world().has_true_walls.get() {
            return self
                .followers
                .iter()
                .filter(|it| it.path.is_empty())
                .try_for_each(|it| has_the_same(&all, it));
        }
        let history = self.cluster.history.borrow();
        match_calls(&history, self.volume, &all)?;
        match_writes(&history, self.volume, &all)?;
        let mut replayed = Tree::new();
        all.iter().try_for_each(|it| replay(&mut replayed, it))?;
        if replayed != tree {
            return Err(format!(
                "an event is missing: they lead to {replayed:?}, and not to {tree:?}"
            ));
        }
        self.followers.iter().try_for_each(|it| has_its_share(&all, it))
    }

    async fn walk(&self) -> Tree {
        let (walker, mut tree, mut left) =
            (self.cluster.client(), Tree::new(), vec![(Path::new(), self.volume)]);
        while let Some((path, dir)) = left.pop() {
            for (name, entry) in walker.list(dir).await.expect(WELL) {
                let path = [&path[..], &[name]].concat();
                left.extend(entry.id.is_directory().then(|| (path.clone(), entry.id)));
                tree.insert(path, entry.id);
            }
        }
        walker.client.shutdown().await.expect(WELL);
        tree
    }
}

/// Where clocks jump, paths can be wrong. But no event of a name may be missed or repeated.
fn has_the_same(all: &[Report], follower: &Follower) -> Verdict {
    let of_names = |reports: &[Report]| {
        let mut keys = Vec::from_iter(
            reports
                .iter()
                .filter(|it| it.verb <= Verb::Exchange)
                .map(|it| (it.time, it.id, it.verb)),
        );
        keys.sort();
        keys
    };
    let (expected, shown) = (of_names(all), of_names(&follower.reports));
    if expected == shown {
        Ok(())
    } else {
        Err(format!("a follower was shown {shown:?}, and not {expected:?}"))
    }
}

/// A follower has been shown each event of its path once, and nothing else. A file with several names is shown by
/// one that is there. One that was removed before the follower last resumed may be shown without a path.
fn has_its_share(all: &[Report], follower: &Follower) -> Verdict {
    let (top, mut shown, mut tree) = (&follower.path, follower.reports.clone(), Tree::new());
    for report in all {
        let names =
            Vec::from_iter(tree.iter().filter(|(_, id)| **id == report.id).map(|(path, _)| path));
        let is_same = |it: &Report| match report.verb <= Verb::Exchange {
            true => it == report,
            false if report.is_removed => {
                it == report && report.path.iter().all(|it| it.starts_with(top))
                    || *it == Report { path: None, ..report.clone() }
            }
            false => {
                it.path.as_ref().is_some_and(|it| names.contains(&it) && it.starts_with(top))
                    && *report == Report { path: report.path.clone(), ..it.clone() }
            }
        };
        let mut paths = report.path.iter().chain(&report.from);
        let is_due = match report.verb {
            Verb::Create | Verb::Link => paths.any(|it| it.starts_with(top)),
            Verb::Remove | Verb::Rename | Verb::Exchange => {
                paths.any(|it| it.starts_with(top) || top.starts_with(it))
            }
            _ if report.is_removed => paths.any(|it| it.starts_with(top)),
            _ => names.iter().any(|it| it.starts_with(top)),
        };
        match shown.iter().position(is_same) {
            Some(at) if is_due || report.verb > Verb::Exchange => drop(shown.remove(at)),
            None if is_due => {
                let other = shown.iter().find(|it| it.time == report.time);
                return Err(format!(
                    "a follower of {top:?} has missed {report:?}, and has {other:?}"
                ));
            }
            _ => {}
        }
        replay(&mut tree, report)?;
    }
    shown
        .first()
        .map_or(Ok(()), |it| Err(format!("a follower of {top:?} was shown {it:?} besides")))
}
