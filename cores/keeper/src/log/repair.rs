//! An operator's repair of a log whose store has gone back, with the records that keepers still have.
//!
//! It is a takeover that builds on the keepers' last note in place of the index's stamp. It restores only the
//! log. Pages and blocks that the store has lost too are then known to be missing, and reading them fails.
//!
//! No server does this by itself, since the store may be a copy that was put there by mistake. Logs depend on
//! each other, so the caller sees every one [`Finding::Ready`] or [`Finding::Sound`] before it lets any go ahead.

use baton_log::{Answer, Output, Tag};
use baton_protocol::Tick;
use baton_protocol::sabotage::{Defence, is_off};
use bytes::Bytes;

use super::context::{Context, FOREIGN};
use super::owner::Owner;
use super::salvage::{Outcome, Salvage};
use super::setup::{Setup, Wait};
use super::takeover::Inherited;
use crate::index::Index;
use crate::message::{FromKeeper, KeeperName, Reply, ToKeeper};
use crate::notes::{Comparison, Look, Seen};
use crate::stamp::Stamp;

const FORKED: &str = "the store and the keepers may know of different courses of this log";
const CHANGED: &str = "the index has changed during the repair";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    Waiting(Wait),
    /// The store has not gone back for this log, and nothing is done to it.
    Sound,
    /// The keepers have all that the store lacks.
    Ready {
        records: u64,
    },
    /// The log's next owner needs a term above this one.
    Repaired {
        term: u64,
    },
    Impossible(String),
}

pub struct Repair {
    cx: Context,
    phase: Phase,
    listed: Vec<KeeperName>,
}

enum Phase {
    Reading { tag: Tag, look: Look },
    Comparing { read: Box<Inherited>, look: Look, salvage: Option<Salvage> },
    Swapping(Box<Owner>),
    Over(Finding),
}

impl Repair {
    /// Of the setup, the term and `first` are not used. Keepers that are listed and that the index does not
    /// name are asked too, since the next owner would believe them.
    pub fn begin(setup: Setup, listed: Vec<KeeperName>, out: &mut Vec<Output>) -> Repair {
        let mut cx = Context::new(setup);
        Repair { phase: Repair::read(&mut cx, out), cx, listed }
    }

    fn read(cx: &mut Context, out: &mut Vec<Output>) -> Phase {
        Phase::Reading { look: cx.notes.begin_look(), tag: cx.get_index(out) }
    }

    pub fn take_messages(&mut self) -> Vec<(KeeperName, ToKeeper)> {
        self.cx.notes.take_messages()
    }

    pub fn finding(&self) -> Finding {
        let doubt = |keepers| Finding::Waiting(Wait::Vouching(self.cx.notes.doubt(keepers)));
        match &self.phase {
            Phase::Comparing { read, salvage, .. } => {
                let keepers = &read.index.keepers;
                match salvage.as_ref().filter(|it| it.is_checked) {
                    Some(it) => {
                        Finding::Ready { records: it.beyond(read.index.stamp.end).len() as u64 }
                    }
                    None => doubt(keepers),
                }
            }
            Phase::Swapping(owner) if owner.swaps() > 0 => doubt(&owner.index.keepers),
            Phase::Reading { .. } | Phase::Swapping(_) => Finding::Waiting(Wait::Store),
            Phase::Over(finding) => finding.clone(),
        }
    }

    /// The records that it would put back, with their positions, once the finding is [`Finding::Ready`].
    pub fn records(&self) -> Vec<(u64, Bytes)> {
        let Phase::Comparing { read, salvage: Some(salvage), .. } = &self.phase else {
            return Vec::new();
        };
        let end = read.index.stamp.end;
        (end..u64::MAX).zip(salvage.beyond(end).iter().cloned()).collect()
    }

    /// Does nothing unless the finding is [`Finding::Ready`].
    pub fn go_ahead(&mut self, now: Tick) {
        let is_ready = matches!(self.finding(), Finding::Ready { .. });
        if is_ready && let Phase::Comparing { read, salvage: Some(salvage), .. } = &mut self.phase {
            let stamp = Stamp { end: read.index.stamp.end, ..salvage.stamp };
            self.cx.setup.term = stamp.writer.term + 1;
            let (index, version) = (Index { stamp, ..read.index.clone() }, read.version.clone());
            let inherited =
                Inherited { index, version, undrained: salvage.beyond(stamp.end).to_vec() };
            // The context lists no keepers, so its swap opens no segment.
            self.phase = Phase::Swapping(Box::new(Owner::new(now, inherited, &self.cx)));
        }
    }

    pub fn heard(&mut self, now: Tick, from: &KeeperName, message: FromKeeper) {
        match (self.cx.notes.heard(now, from, message), &mut self.phase) {
            (
                Some((_, Reply::Records(records))),
                Phase::Comparing { read, salvage: Some(salvage), .. },
            ) => salvage.heard(from, records, &read.index.keepers),
            (Some((_, Reply::Contradicted { .. })), _) => self.give_up(FORKED),
            _ => {}
        }
    }

    pub fn stored(&mut self, now: Tick, answered: Tag, answer: Answer) {
        match (&mut self.phase, answer) {
            (&mut Phase::Reading { tag, .. }, _) if tag != answered => {}
            (&mut Phase::Reading { look, .. }, Answer::Found(body, version)) => {
                match Index::open(self.cx.setup.shard, &body) {
                    Ok(index) if index.keepers.is_empty() => self.give_up("it names no keepers"),
                    Ok(index) => {
                        self.cx.talk_to(&[&index.keepers[..], &self.listed].concat());
                        let read = Box::new(Inherited {
                            index,
                            version: Some(version),
                            undrained: Vec::new(),
                        });
                        self.phase = Phase::Comparing { read, look, salvage: None };
                    }
                    Err(why) => self.give_up(why),
                }
            }
            (&mut Phase::Reading { look, .. }, _) => {
                self.cx.talk_to(&self.listed);
                let index = Index { keepers: self.listed.clone(), ..Index::default() };
                let read = Box::new(Inherited { index, version: None, undrained: Vec::new() });
                self.phase = Phase::Comparing { read, look, salvage: None };
            }
            (Phase::Swapping(owner), answer) => {
                if owner.stored(now, answered, answer, &mut self.cx).is_err() {
                    self.give_up(CHANGED);
                }
            }
            (Phase::Comparing { .. } | Phase::Over(_), _) => {}
        }
    }

    /// Returns when to call it again at the latest. No output is an event.
    pub fn poll(&mut self, now: Tick, out: &mut Vec<Output>) -> Option<Tick> {
        let due = match &mut self.phase {
            Phase::Comparing { .. } => self.compare(now, out).unwrap_or_else(|why| {
                self.give_up(why);
                None
            }),
            Phase::Swapping(owner) => {
                owner.advance(&mut self.cx, out);
                match owner.noted {
                    Some(stamp) => {
                        self.phase = Phase::Over(Finding::Repaired { term: stamp.writer.term })
                    }
                    None => _ = owner.poll(now, &mut self.cx, out),
                }
                None
            }
            Phase::Reading { .. } | Phase::Over(_) => None,
        };
        if let Phase::Over(_) = self.phase {
            return None;
        }
        due.into_iter().chain(self.cx.notes.poll(now)).min()
    }

    fn compare(&mut self, now: Tick, out: &mut Vec<Output>) -> Result<Option<Tick>, String> {
        let (Phase::Comparing { read, look, salvage }, cx) = (&mut self.phase, &mut self.cx) else {
            return Ok(None);
        };
        let Index { stamp, keepers, tail, .. } = &read.index;
        if cx.notes.are_most_foreign(keepers) {
            return Err(FOREIGN.into());
        }
        let Some(latest) = cx.notes.latest_of_all(keepers, read.version.is_none()) else {
            *salvage = None;
            return Ok(None);
        };
        let agrees_with = |stamp| cx.notes.compare(Seen { stamp, look: *look });
        match agrees_with(*stamp) {
            Comparison::Agrees => self.phase = Phase::Over(Finding::Sound),
            Comparison::LookAgain => self.phase = Repair::read(cx, out),
            Comparison::WentBack if read.version.is_none() => {
                return Err("the store is older than this whole log".into());
            }
            Comparison::WentBack
                if !latest.follows(*stamp) || agrees_with(latest) != Comparison::Agrees =>
            {
                return Err(FORKED.into());
            }
            Comparison::WentBack
                if latest.keeper_changes != stamp.keeper_changes
                    && !is_off(Defence::RepairsNeedTheSameKeepers) =>
            {
                return Err("the log has gone on with other keepers".into());
            }
            Comparison::WentBack => {
                salvage.take_if(|it| it.stamp != latest);
                // A former owner's swap can land after the store has gone back, with records that a successor had
                // replaced. Stamps do not show that, but if the last record is right, so are all before it.
                let is_sure =
                    latest.writer == stamp.writer || is_off(Defence::RepairsCompareTheLastRecord);
                let overlap = if is_sure { None } else { Some(tail.last().ok_or(FORKED)?) };
                let salvage = salvage
                    .get_or_insert_with(|| Salvage::new(latest, stamp.end - u64::from(!is_sure)));
                let is_settled = salvage.outcome != Outcome::Fetching;
                if is_settled && overlap.is_some() && overlap != salvage.found.first() {
                    return Err(FORKED.into());
                }
                salvage.is_checked = false;
                match salvage.outcome {
                    Outcome::Conflict => return Err(FORKED.into()),
                    Outcome::Fetching => return Ok(Some(salvage.poll(now, keepers, cx))),
                    Outcome::Whole => salvage.is_checked = true,
                    Outcome::Gap(position) => {
                        return Err(format!("no keeper has its record {position} any more"));
                    }
                }
            }
        }
        Ok(None)
    }

    fn give_up(&mut self, why: impl ToString) {
        self.phase = Phase::Over(Finding::Impossible(why.to_string()));
    }
}
