//! What a mount makes of the shards' records of its machine's losses.
//!
//! A shard says with each inode whether there are any. The mount then **reviews** the file before each call
//! that depends on it: it takes over what other mounts have lost, forgets what has been cut off or
//! acknowledged elsewhere, and tells the shard what it has mended.

use std::collections::BTreeMap;

use baton_protocol::message::Fact;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{ByteRanges, Id, Mark, MarkReport, Op, Tick};
use rangemap::RangeSet;

use super::Losses;
use crate::{Config, Error};

/// A file of which its shard has records, or had when we last heard.
#[derive(Default)]
pub(super) struct Recorded {
    /// When a reply last said so, by [`Losses::clock`].
    heard: u64,
    /// The version of each session's record that has been dealt with. Nothing is taken over twice, since
    /// it may have been mended or acknowledged.
    pub versions: BTreeMap<baton_protocol::SessionId, u64>,
}

/// When a review began. Its answer says nothing of what has happened since.
#[derive(Clone, Copy)]
pub struct Review(u64);

/// What is left to do after a review.
#[derive(Default)]
pub struct Findings {
    pub amendments: Vec<Op>,
    /// The shard has a mark or a record of this very session.
    pub has_own: bool,
}

impl Config {
    /// Whether a sync of this whole mount answers for another mount's writes. It does if it may have replaced
    /// that mount: it is in the same place, or it began after they were made.
    pub fn succeeds(&self, mark: &Mark) -> bool {
        self.origin == Some(mark.origin) || mark.since <= self.on_the_machine(self.began)
    }

    /// Marks are dated by the one clock that all mounts of a machine share.
    pub(crate) fn on_the_machine(&self, tick: Tick) -> u64 {
        tick.0.saturating_add_signed(-self.clock_lead)
    }
}

impl Losses {
    pub fn learn(&mut self, config: &Config, facts: &[Fact]) {
        for fact in facts {
            if let Fact::Incomplete { id, machine } = fact
                && config.origin.is_some_and(|it| it.machine == *machine)
                && !is_off(Defence::InodesTellOfLosses)
            {
                self.clock += 1;
                self.recorded.entry(*id).or_default().heard = self.clock;
            }
        }
    }

    /// Whether a review could change what this table says of the file, given the inodes that we have been told.
    pub fn is_suspect(&self, id: Id) -> bool {
        self.recorded.contains_key(&id) || self.files.contains_key(&id)
    }

    pub fn begin_review(&self) -> Review {
        Review(self.clock)
    }

    /// `reports` are all that the shard has of the file. `is_settled` unless this mount may have lost more of
    /// it than it knows.
    pub fn review(
        &mut self,
        config: &Config,
        (id, Review(began)): (Id, Review),
        reports: &[MarkReport],
        is_settled: bool,
    ) -> Findings {
        self.keep_only_reported(id, began, reports);
        let own = || reports.iter().filter(|it| it.session == config.session);
        let is_settled = is_settled && own().all(|it| it.is_lost);
        let mut findings = Findings { has_own: own().next().is_some(), ..Findings::default() };
        if findings.has_own && !is_settled {
            self.mark_maybe_lost(id);
        }
        let records = || reports.iter().filter(|it| it.is_lost);
        if records().next().is_none() {
            if self.recorded.get(&id).is_some_and(|it| it.heard <= began) {
                self.recorded.remove(&id);
            }
            return findings;
        }
        self.clock += 1;
        for MarkReport { session, mark, .. } in records() {
            let recorded = self.recorded.entry(id).or_default();
            recorded.heard = self.clock;
            let dealt_with = recorded.versions.get(session).copied().unwrap_or(0);
            let (is_news, is_own) = (dealt_with < mark.version, *session == config.session);
            if is_news && !is_own {
                match config.succeeds(mark) {
                    true => self.record(id, &Error::Lost, mark.bytes.iter()),
                    false => self.add(id, &Error::Lost, mark.bytes.iter()),
                }
            }
            let lacking = self.files.get(&id).into_iter().flat_map(|it| it.bytes.iter().cloned());
            let missing = match self.overflow.is_none() && (is_settled || !is_own) {
                true => mark.bytes.within(lacking),
                false if self.files.contains_key(&id) => mark.bytes.clone(),
                false => continue,
            };
            self.recorded
                .entry(id)
                .or_default()
                .versions
                .insert(*session, dealt_with.max(mark.version));
            // Even an amendment that changes no byte says that a loss of our own is certain.
            if missing != mark.bytes || is_news && is_own {
                let (session, version) = (*session, mark.version);
                findings.amendments.push(Op::Amend { id, session, version, missing });
            }
        }
        findings
    }

    /// What was lost under a mark is in that mark or in its record, until it is cut off or acknowledged.
    fn keep_only_reported(&mut self, id: Id, began: u64, reports: &[MarkReport]) {
        if self.files.get(&id).is_none_or(|it| it.is_unmarked || it.grown > began) {
            return;
        }
        let everything = ByteRanges::from_iter(std::iter::once(0..u64::MAX));
        let bytes = reports.iter().flat_map(|it| match it.mark.has_pages && !it.is_lost {
            true => everything.iter(),
            false => it.mark.bytes.iter(),
        });
        let reported = RangeSet::from_iter(bytes.filter(|it| !it.is_empty()));
        reported.gaps(&(0..u64::MAX)).for_each(|gone| self.remove(id, gone));
    }
}
