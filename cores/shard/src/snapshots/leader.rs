//! The side that takes a volume's snapshots, names them, and follows its schedule.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::snapshot::{Era, Keep, SNAPSHOTS_MAX, Snapshot, SnapshotsReport};
use baton_protocol::{Error, Id, Name, Region, ShardId, Tick, Timestamp};

use super::{Post, all_shards};
use crate::context::Context;
use crate::peer::{Readiness, SnapshotMessage, Stage, Ticket};
use crate::state::{self, Call, Catalog, Edit, Eras, Lsn};
use crate::waiting::{Admitted, Halt, Wait};

/// Each of its maps is by volume.
#[derive(Default)]
pub struct Leader {
    attempts: BTreeMap<Id, Attempt>,
    /// Each attempt may hold changes up, so none follows a failed one until then. The rest doubles each time.
    resting: BTreeMap<Id, (Tick, Duration)>,
    /// Since when the schedule has been waiting for a snapshot.
    due: BTreeMap<Id, Tick>,
    /// The last era that a shard has passed, if the catalog lacks it, as after an incomplete copy was adopted.
    passed: BTreeMap<Id, Era>,
}

struct Attempt {
    era: Era,
    /// What the shards are told at the end. It dates from the drawing, which is stored by then: a later
    /// deletion may yet be lost, and a shard that heard of it would prune the snapshot.
    eras: Eras,
    cause: Cause,
    step: Step,
    /// When the step began, and when its command is next sent.
    since: Tick,
    send_at: Tick,
    answers: BTreeMap<ShardId, Readiness>,
}

#[derive(PartialEq, Eq)]
enum Cause {
    Request(Call),
    Schedule(Keep, Name),
}

enum Step {
    Drawing(Lsn),
    Flushing,
    Draining,
    Freezing,
    /// With the tickets of the shards that have yet to answer.
    Ending(Moment, BTreeMap<ShardId, Ticket>),
    /// It waits for its name.
    Taken(Moment),
}

#[derive(Clone, Copy)]
struct Moment {
    taken: Timestamp,
    unflushed: u32,
}

impl Leader {
    /// The edit that names a snapshot which was begun for this request.
    pub fn take(
        &mut self,
        cx: &mut Context,
        (volume, name): (Id, &Name),
        request: &Admitted,
    ) -> Result<Edit, Halt> {
        let (cause, catalog) = (Cause::Request(request.call()), catalog_of(cx, volume));
        let by_hand = catalog.snapshots.iter().filter(|it| it.every.is_none()).count();
        if catalog.has(name) {
            return Err(Error::Exists.into());
        } else if by_hand >= SNAPSHOTS_MAX / 2 || !has_room(&catalog) {
            return Err(Error::TooLarge.into());
        }
        match self.attempts.get(&volume).filter(|it| it.cause == cause) {
            Some(&Attempt { era, step: Step::Taken(moment), .. }) => {
                Ok(naming(cx, volume, (name.clone(), era), moment, None).ok_or(Error::Stale)?)
            }
            _ if cx.now() - request.since > cx.timing().snapshot_wait() => {
                Err(Error::NoSnapshot.into())
            }
            _ => {
                self.begin(cx, volume, cause);
                Err(Wait::File(volume).into())
            }
        }
    }

    pub(super) fn follow_schedules(&mut self, cx: &mut Context) {
        self.resting.retain(|_, (until, _)| cx.now() < *until + cx.timing().write_lease());
        let due = cx.state.own.snapshots.catalogs.iter().filter_map(|(volume, catalog)| {
            let mut rules = Vec::from_iter(catalog.schedule.0.iter().copied());
            // A short period may be due again before its snapshot is taken.
            rules.sort_by_key(|rule| rule.every);
            let mut named = rules.into_iter().map(|rule| (rule, rule.name_at(cx.wall())));
            Some((*volume, named.rfind(|(_, name)| catalog.is_due(name))?))
        });
        let due = BTreeMap::from_iter(due);
        self.due.retain(|volume, _| due.contains_key(volume));
        for (volume, (rule, name)) in due {
            self.due.entry(volume).or_insert(cx.now());
            let mut catalog = catalog_of(cx, volume);
            make_room(&mut catalog, rule);
            if cx.may_change().is_ok() && has_room(&catalog) {
                self.begin(cx, volume, Cause::Schedule(rule, name));
            }
        }
    }

    fn begin(&mut self, cx: &mut Context, volume: Id, cause: Cause) {
        let is_resting = self.resting.get(&volume).is_some_and(|(until, _)| cx.now() < *until);
        if !self.attempts.contains_key(&volume) && !is_resting {
            let catalog = catalog_of(cx, volume);
            let era = catalog.drawn.max(self.passed.remove(&volume).unwrap_or_default()).next();
            let mut eras = catalog.eras_before(era.next());
            eras.kept.insert(era);
            cx.log(Catalog { drawn: era, ..catalog }.edit(volume));
            let (step, since, answers) = (Step::Drawing(cx.log.latest), cx.now(), BTreeMap::new());
            self.attempts
                .insert(volume, Attempt { era, eras, cause, step, since, send_at: since, answers });
        }
    }

    pub(super) fn hear(&mut self, (from, volume): (ShardId, Id), era: Era, new: Readiness) {
        let Some(attempt) = self.attempts.get_mut(&volume) else { return };
        let is_ahead = new.stage == Stage::Failed && attempt.era < era && era.next() < Era::LAST;
        if is_ahead {
            self.passed.entry(volume).and_modify(|it| *it = era.max(*it)).or_insert(era);
        }
        if (attempt.era == era || is_ahead)
            && attempt.answers.get(&from).is_none_or(|old| old.ticket < new.ticket)
        {
            attempt.answers.insert(from, new);
        }
    }

    pub(super) fn poll(&mut self, cx: &mut Context, post: &mut Post, peers: &[ShardId]) {
        self.attempts.retain(|&volume, attempt| {
            let goes_on = attempt.advance(cx, volume);
            let newest = cx.state.own.snapshots.catalogs[&volume].snapshots.last();
            let is_named = newest.is_some_and(|it| it.era == attempt.era);
            if goes_on && !is_named {
                attempt.command(cx, post, volume, peers);
                return true;
            } else if !is_named {
                let rest = self.resting.get(&volume).map_or(cx.timing().tick(), |it| 2 * it.1);
                let rest = rest.min(cx.timing().read_lease());
                self.resting.insert(volume, (cx.now() + rest, rest));
            } else {
                self.resting.remove(&volume);
                if let Cause::Schedule(..) = attempt.cause {
                    self.due.remove(&volume);
                }
            }
            cx.waiting.wake(Wait::File(volume));
            false
        });
    }

    /// The era of the attempt that is under way.
    pub(super) fn undecided(&self, volume: Id) -> Option<Era> {
        self.attempts.get(&volume).map(|attempt| attempt.era)
    }

    pub fn report(&self, cx: &Context, volume: Id) -> SnapshotsReport {
        let Some(catalog) = cx.state.own.snapshots.catalogs.get(&volume) else {
            return SnapshotsReport::default();
        };
        let is_late = |since: &Tick| cx.now() - *since > cx.timing().snapshot_wait();
        SnapshotsReport {
            count: catalog.snapshots.len() as u32,
            newest: catalog.snapshots.last().cloned(),
            schedule: catalog.schedule.clone(),
            is_failing: self.due.get(&volume).is_some_and(is_late),
        }
    }

    pub(super) fn export(&mut self, region: &Region) {
        self.attempts.retain(|volume, _| !region.contains(volume));
    }

    pub(super) fn check_invariants(&self, cx: &Context) {
        for (volume, attempt) in &self.attempts {
            assert_eq!(cx.state.own.snapshots.catalogs[volume].drawn, attempt.era);
        }
    }
}

impl Attempt {
    /// Returns false if it must be given up.
    fn advance(&mut self, cx: &mut Context, volume: Id) -> bool {
        let owners = |stage: Stage| {
            self.answers.iter().filter(move |(_, it)| it.stage == stage && !it.regions.is_empty())
        };
        let next = match &mut self.step {
            Step::Drawing(lsn) => cx.log.await_durable(*lsn).then_some(Step::Flushing),
            Step::Flushing => cover(volume, owners(Stage::Flushed)).then_some(Step::Draining),
            Step::Draining | Step::Freezing if owners(Stage::Failed).next().is_some() => {
                return false;
            }
            Step::Draining => cover(volume, owners(Stage::Drained)).then_some(Step::Freezing),
            Step::Freezing => cover(volume, owners(Stage::Still)).then(|| {
                let unflushed = owners(Stage::Still).map(|(_, it)| it.unflushed).sum();
                let tickets = owners(Stage::Still).map(|(shard, it)| (*shard, it.ticket));
                Step::Ending(Moment { taken: cx.wall(), unflushed }, tickets.collect())
            }),
            Step::Ending(moment, awaited) => {
                awaited.retain(|shard, _| self.answers[shard].stage != Stage::Ended);
                if awaited.keys().any(|shard| self.answers[shard].stage == Stage::Failed) {
                    return false;
                }
                awaited.is_empty().then_some(Step::Taken(*moment))
            }
            Step::Taken(_) => None,
        };
        if let Some(step) = next {
            (self.step, self.since, self.send_at) = (step, cx.now(), cx.now());
            cx.waiting.wake(Wait::File(volume));
        }
        let patience = match (&self.step, &self.cause) {
            (Step::Taken(moment), Cause::Schedule(rule, name)) => {
                let edit = naming(cx, volume, (name.clone(), self.era), *moment, Some(*rule));
                edit.into_iter().for_each(|edit| cx.log(edit));
                return false;
            }
            (Step::Freezing | Step::Taken(_), _) => cx.timing().read_lease(),
            _ => cx.timing().snapshot_wait(),
        };
        cx.now() - self.since <= patience
    }

    fn command(&mut self, cx: &mut Context, post: &mut Post, volume: Id, peers: &[ShardId]) {
        if cx.now() < self.send_at {
            return;
        }
        self.send_at = cx.now() + cx.timing().txn_resend();
        let era = self.era;
        for shard in all_shards(cx, peers) {
            let command = match &self.step {
                Step::Flushing => SnapshotMessage::Flush(era),
                Step::Draining => SnapshotMessage::Drain(era),
                Step::Freezing => SnapshotMessage::Freeze(era),
                Step::Ending(_, awaited) if let Some(&ticket) = awaited.get(&shard) => {
                    SnapshotMessage::End { era, ticket, eras: self.eras.clone() }
                }
                Step::Drawing(_) | Step::Ending(..) | Step::Taken(_) => continue,
            };
            post.send(cx, shard, volume, command);
        }
    }
}

/// Whether no part of the volume is in a bundle, or at a shard that is not among these.
fn cover<'a>(volume: Id, answers: impl Iterator<Item = (&'a ShardId, &'a Readiness)>) -> bool {
    let regions = Vec::from_iter(answers.flat_map(|(_, it)| &it.regions));
    let roots = BTreeSet::from_iter(regions.iter().map(|region| region.root));
    let holes = regions.iter().flat_map(|region| &region.holes);
    let holes = holes.filter(|_| !is_off(Defence::SnapshotsCoverTheVolume));
    holes.chain([&volume]).all(|root| roots.contains(root))
}

fn catalog_of(cx: &Context, volume: Id) -> Catalog {
    cx.state.own.snapshots.catalog(volume)
}

fn has_room(catalog: &Catalog) -> bool {
    catalog.snapshots.len() < SNAPSHOTS_MAX && catalog.drawn.next() < Era::LAST
}

/// Drops the oldest snapshots of a rule that is about to have one more.
fn make_room(catalog: &mut Catalog, rule: Keep) {
    let is_its = |snapshot: &Snapshot| snapshot.every == Some(rule.every);
    let count = catalog.snapshots.iter().filter(|it| is_its(it)).count();
    let excess = (count + 1).saturating_sub(rule.count.into());
    catalog.snapshots.extract_if(.., |it| is_its(it)).take(excess).for_each(drop);
}

/// `None` if the volume is being removed, or the rule has been changed meanwhile.
fn naming(
    cx: &Context,
    volume: Id,
    (name, era): (Name, Era),
    Moment { taken, unflushed }: Moment,
    rule: Option<Keep>,
) -> Option<Edit> {
    let mut catalog = catalog_of(cx, volume);
    let is_wanted = !catalog.is_closed
        && rule.is_none_or(|rule| catalog.schedule.0.contains(&rule))
        && !cx.state.own.intents_on(volume).any(|step| *step == state::Step::Retire);
    catalog.note_change(cx.io.level(), cx.wall());
    rule.into_iter().for_each(|rule| make_room(&mut catalog, rule));
    let every = rule.map(|rule| rule.every);
    catalog.snapshots.push(Snapshot { name, era, taken, every, unflushed });
    is_wanted.then(|| catalog.edit(volume))
}
