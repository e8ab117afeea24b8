//! One shard's part in taking a snapshot.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::snapshot::Era;
use baton_protocol::stored::Value;
use baton_protocol::{Id, Region, SessionId, ShardId, Tick};

use super::Post;
use crate::commit::Clients;
use crate::context::{Context, Frozen, Watch};
use crate::format::{Key, PastCuts, Stamp};
use crate::peer::{Readiness, SnapshotMessage, Stage, Ticket};
use crate::state::{Call, Edit, Eras, Lsn, Role, SnapshotEdit};
use crate::waiting::Wait;
use crate::writers::{losses, marks};

#[derive(Default)]
pub(super) struct Member {
    /// By volume.
    parts: BTreeMap<Id, Part>,
    /// The transactions that have outlasted a drain. Nothing is made to wait again until they have ended.
    stuck: BTreeSet<(Id, Call)>,
}

struct Part {
    era: Era,
    leader: ShardId,
    heard: Tick,
    step: Step,
    /// How far the leader has asked it to go.
    goal: Frozen,
    /// Nothing waits for the snapshot after this. Each step that it takes puts that off.
    frozen_until: Tick,
    unflushed: u32,
    /// The last answer, and what had happened by then.
    told: Option<(Ticket, Stage)>,
    seen: Watch,
    is_owed_an_answer: bool,
}

enum Step {
    New,
    Flushing(Round),
    Flushed,
    Draining,
    /// Once that has lapsed, the ticket is still good until a change is made.
    Frozen,
    Ended(Lsn),
    Failed,
}

/// What was created in a directory has no hold until that is flushed. So the first round is of all
/// directories, each next one of the new subdirectories of the last, and the last of all files.
struct Round {
    /// Those of this round, and those of all so far.
    directories: [BTreeSet<Id>; 2],
    /// Its place among the arrivals of requests.
    arrived: u64,
    asked: Option<Tick>,
    awaited: Vec<(Id, SessionId)>,
}

impl Round {
    fn after(last: Option<&mut Round>, cx: &Context, clients: &mut Clients, volume: Id) -> Round {
        let buffers = || {
            let all = cx.state.own.holds.starting_at(Role::Buffers, volume).map(|(key, _)| key);
            all.take_while(|(id, _)| {
                id.is_under(&volume) && !is_off(Defence::SnapshotsFlushWriters)
            })
        };
        let is_new = |dir: &Id| {
            last.as_ref().map(|it| &it.directories).is_none_or(|[parents, all]| {
                dir.birthplace().is_some_and(|it| parents.contains(&it)) && !all.contains(dir)
            })
        };
        let mut awaited =
            Vec::from_iter(buffers().filter(|(id, _)| id.is_directory() && is_new(id)));
        let these = BTreeSet::from_iter(awaited.iter().map(|(id, _)| *id));
        let mut all = last.map(|it| std::mem::take(&mut it.directories[1])).unwrap_or_default();
        all.extend(&these);
        if these.is_empty() {
            awaited = buffers().filter(|(id, _)| !id.is_directory()).collect();
        }
        let arrived = clients.callbacks.next_arrival();
        Round { directories: [these, all], arrived, asked: None, awaited }
    }

    /// Returns how many more of the writers have been given up. A slow one never is: the attempt fails instead.
    fn advance(&mut self, cx: &mut Context, clients: &mut Clients) -> u32 {
        let (now, timing, mut given_up) = (cx.now(), cx.timing(), 0);
        let Clients { callbacks, sessions, liveness, .. } = clients;
        let mut is_over = |writer: &mut (Id, SessionId)| {
            let has_flushed =
                callbacks.await_flush(cx, (sessions, liveness), *writer, self.arrived);
            let is_lacking = has_flushed.is_ok_and(|it| {
                !it || losses::may_concern(cx, *writer) || marks::has_lent_pages(cx, *writer)
            });
            given_up += u32::from(is_lacking);
            has_flushed.is_ok()
        };
        // Thousands may be awaited, so most turns look no further than the first that is.
        if self.asked.is_none_or(|at| now - at >= timing.tick()) {
            self.asked = Some(now);
            self.awaited.retain_mut(|writer| !is_over(writer));
        }
        while self.awaited.pop_if(&mut is_over).is_some() {}
        given_up
    }
}

impl Member {
    pub fn join(&mut self, cx: &mut Context, from: (ShardId, Id), era: Era, goal: Frozen) {
        self.part(cx, from, era).into_iter().for_each(|it| it.goal = it.goal.max(goal));
    }

    /// A later attempt replaces an earlier one, and what is said of that is ignored from then on.
    fn part(
        &mut self,
        cx: &mut Context,
        (leader, volume): (ShardId, Id),
        era: Era,
    ) -> Option<&mut Part> {
        if self.parts.get(&volume).is_none_or(|part| part.era < era) {
            thaw(cx, volume);
            cx.freezes.0.insert(volume, Watch { frozen: Frozen::Moves, ..Watch::default() });
            let part = Part {
                era,
                leader,
                heard: cx.now(),
                step: Step::New,
                goal: Frozen::Nothing,
                frozen_until: cx.now() + cx.timing().drain(cx.log.latency),
                unflushed: 0,
                told: None,
                seen: Watch::default(),
                is_owed_an_answer: true,
            };
            self.parts.insert(volume, part);
        }
        let part = self.parts.get_mut(&volume).filter(|part| part.era == era)?;
        (part.heard, part.is_owed_an_answer) = (cx.now(), true);
        Some(part)
    }

    pub fn end(
        &mut self,
        cx: &mut Context,
        from @ (_, volume): (ShardId, Id),
        (era, ticket): (Era, Ticket),
        eras: Eras,
    ) {
        let Some(part) = self.part(cx, from, era) else { return };
        let is_still = part.told == Some((ticket, Stage::Still))
            && part.seen.changes == cx.freezes.0[&volume].changes
            || is_off(Defence::ErasEndOnlyWhileStill);
        let is_current =
            cx.state.own.snapshots.eras.get(&volume).is_none_or(|it| it.current <= era);
        part.step = match part.step {
            Step::Ended(_) => return,
            _ if is_still && is_current => Step::Ended(end_era(cx, volume, era, eras)),
            _ => Step::Failed,
        };
        thaw(cx, volume);
    }

    /// Ends the freezes that have lasted too long, and forgets the attempts whose leaders have gone quiet.
    pub fn lapse(&mut self, cx: &mut Context) {
        self.parts.retain(|&volume, part| {
            let is_wanted = cx.now() - part.heard < cx.timing().read_lease();
            if part.frozen_until <= cx.now() || !is_wanted {
                thaw(cx, volume);
            }
            if !is_wanted {
                cx.freezes.0.remove(&volume);
            }
            is_wanted
        });
    }

    pub fn poll(&mut self, cx: &mut Context, post: &mut Post, clients: &mut Clients) {
        let own = &cx.state.own;
        self.stuck.retain(|it| own.intents.contains_key(it) || own.transactions.contains_key(it));
        for (&volume, part) in &mut self.parts {
            let stage = part.advance(cx, clients, volume, &mut self.stuck);
            let watch = cx.freezes.0[&volume];
            let seen = std::mem::replace(&mut part.seen, watch);
            let is_news = part.told.is_none_or(|(_, told)| told != stage)
                || seen.imports != watch.imports
                || stage == Stage::Still && seen.changes != watch.changes;
            if is_news {
                part.told = Some((post.draw_ticket(cx), stage));
            }
            let is_due = std::mem::take(&mut part.is_owed_an_answer) || is_news;
            if let Some((ticket, _)) = part.told.filter(|_| is_due) {
                let (regions, unflushed) = (regions_in(cx, volume), part.unflushed);
                let readiness = Readiness { ticket, stage, regions, unflushed };
                let eras = cx.state.own.snapshots.eras.get(&volume);
                let later = eras.filter(|it| stage == Stage::Failed && it.current > part.era);
                let era = later.map_or(part.era, |it| Era(it.current.0 - 1));
                post.send(cx, part.leader, volume, SnapshotMessage::Ready(era, readiness));
            }
        }
    }

    pub fn check_invariants(&self, cx: &Context) {
        assert!(self.parts.keys().eq(cx.freezes.0.keys()));
    }
}

impl Part {
    fn advance(
        &mut self,
        cx: &mut Context,
        clients: &mut Clients,
        volume: Id,
        stuck: &mut BTreeSet<(Id, Call)>,
    ) -> Stage {
        let watch = cx.freezes.0[&volume];
        let has_imported = watch.imports != self.seen.imports;
        let has_lapsed = watch.frozen == Frozen::Nothing;
        match self.step {
            // The writers of what has arrived may not have been asked.
            Step::Flushing(_) | Step::Flushed | Step::Draining if has_imported => {
                self.step = Step::New
            }
            Step::Frozen if has_imported || has_lapsed && watch.changes != self.seen.changes => {
                self.step = Step::Failed
            }
            Step::Draining | Step::Frozen if has_lapsed && !is_settled(cx, volume) => {
                stuck.extend(transactions_in(cx, volume));
                self.step = Step::Failed;
            }
            _ => {}
        }
        loop {
            self.step = match &mut self.step {
                Step::New => {
                    self.unflushed = 0;
                    Step::Flushing(Round::after(None, cx, clients, volume))
                }
                Step::Flushing(round) => {
                    self.unflushed += round.advance(cx, clients);
                    match round.directories[0].is_empty() {
                        _ if !round.awaited.is_empty() => return Stage::Flushing,
                        false => Step::Flushing(Round::after(Some(round), cx, clients, volume)),
                        true if transactions_in(cx, volume).any(|it| stuck.contains(it)) => {
                            return Stage::Flushing;
                        }
                        true => Step::Flushed,
                    }
                }
                Step::Flushed if self.goal >= Frozen::Transactions => {
                    cx.freezes.0.insert(volume, Watch { frozen: Frozen::Transactions, ..watch });
                    self.frozen_until = cx.now() + cx.timing().drain(cx.log.latency);
                    Step::Draining
                }
                Step::Draining if self.goal == Frozen::Changes => {
                    cx.freezes.0.insert(volume, Watch { frozen: Frozen::Changes, ..watch });
                    self.frozen_until = cx.now() + cx.timing().freeze(cx.log.latency);
                    Step::Frozen
                }
                Step::Draining if is_settled(cx, volume) => return Stage::Drained,
                Step::Frozen if is_settled(cx, volume) => return Stage::Still,
                Step::Flushed | Step::Draining | Step::Frozen => return Stage::Flushed,
                Step::Ended(lsn) if cx.log.await_durable(*lsn) => return Stage::Ended,
                Step::Ended(_) => return Stage::Ending,
                Step::Failed => {
                    thaw(cx, volume);
                    return Stage::Failed;
                }
            };
        }
    }
}

fn thaw(cx: &mut Context, volume: Id) {
    if cx
        .freezes
        .0
        .get_mut(&volume)
        .is_some_and(|it| std::mem::take(&mut it.frozen) > Frozen::Moves)
    {
        cx.waiting.wake(Wait::Thaw);
    }
}

/// With no intent anywhere, every transaction has been made whole or not at all. One that is coordinated
/// here would soon make intents elsewhere, and spoil the tickets there.
fn is_settled(cx: &Context, volume: Id) -> bool {
    transactions_in(cx, volume).next().is_none()
}

fn transactions_in(cx: &Context, volume: Id) -> impl Iterator<Item = &(Id, Call)> {
    let filed = cx.state.own.intents.keys().chain(cx.state.own.transactions.keys());
    filed
        .filter(move |(id, _)| id.is_under(&volume) && !is_off(Defence::SnapshotsAwaitTransactions))
}

fn regions_in(cx: &Context, volume: Id) -> Vec<Region> {
    let below = cx.state.ownership.roots().into_iter().filter(|it| it.is_under(&volume));
    let roots = below.filter(|it| *it != volume).chain(cx.owns(volume).then_some(volume));
    roots.map(|root| cx.state.ownership.region(root)).collect()
}

/// Backlogs have no versions, so the snapshot is given the cuts that hide extents in it.
fn end_era(cx: &mut Context, volume: Id, era: Era, eras: Eras) -> Lsn {
    cx.log(Edit::Snapshot(SnapshotEdit::Eras { volume, eras }));
    let backlogs = cx.state.own.backlogs.range(volume..).take_while(|(it, _)| it.is_under(&volume));
    let cuts = backlogs.filter(|(_, it)| !it.cuts.is_empty()).map(|(file, backlog)| {
        (*file, PastCuts(backlog.cuts.iter().map(|it| (it.range.clone(), it.layer)).collect()))
    });
    for (file, cuts) in Vec::from_iter(cuts) {
        let (home, value) = (file.home(), Some(Stamp::of(era).onto(cuts.store())));
        cx.log(Edit::Put { home, key: Key::cuts(file).until(era.next()), value });
        let listing = cx.state.own.snapshots.listing(home, era);
        listing.into_iter().for_each(|it| cx.log(Edit::Snapshot(it)));
    }
    cx.need_store(cx.log.latest);
    cx.log.latest
}
