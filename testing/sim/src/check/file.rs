//! One file's part of a history, and from when each change to it binds whom.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_protocol::Id;

use super::vouchers::Vouchers;
use crate::history::{Ask, Call, Cell, History, NEVER, Stamp, Told};

/// A file's group is checked as one more cell, beyond the reach of any truncate.
pub const GROUP: u64 = u64::MAX - 1;

pub struct File<'a> {
    pub history: &'a History,
    pub calls: Vec<&'a Call>,
    pub changes: Vec<Change<'a>>,
}

pub struct Change<'a> {
    pub call: &'a Call,
    /// Empty for an append that never returned and that nobody saw.
    pub cells: Range<u64>,
    pub stamp: Stamp,
    /// The file is at least this large just after it.
    pub reach: u64,
    /// When it had certainly become durable.
    pub committed: Duration,
    /// When its call could no longer make it.
    call_over: Duration,
}

pub fn files(history: &History) -> impl Iterator<Item = File<'_>> {
    let mut calls = BTreeMap::<Id, Vec<&Call>>::new();
    let mut syncs_of_all = BTreeMap::<usize, Vec<&Call>>::new();
    for call in &history.calls {
        match (&call.ask, call.ask.file()) {
            (Ask::SyncAll, _) => syncs_of_all.entry(call.client).or_default().push(call),
            (_, Some(file)) => calls.entry(file).or_default().push(call),
            _ => {}
        }
    }
    let vouchers = Vouchers::in_history(history);
    calls.into_values().map(move |calls| {
        let changes = calls.iter().filter_map(|call| Change::of(history, call)).collect();
        let mut file = File { history, calls, changes };
        file.learn_from_reads();
        file.learn_from_vouchers(&vouchers);
        file.learn_from_syncs(&syncs_of_all);
        file
    })
}

/// Each cell that a call saw. What lies past the end of the file is as good as a hole.
pub fn seen(call: &Call) -> Vec<(u64, Cell)> {
    let hole = Cell { stamp: 0, index: 0 };
    match (&call.ask, &call.told) {
        (Ask::Read { cells, .. }, Told::Cells(got)) => {
            cells.clone().zip(got.iter().copied().chain(std::iter::repeat(hole))).collect()
        }
        (Ask::Stat { .. }, Told::Attr(attr)) => vec![(GROUP, Cell { stamp: attr.gid, index: 0 })],
        _ => Vec::new(),
    }
}

impl<'a> Change<'a> {
    fn of(history: &History, call: &'a Call) -> Option<Change<'a>> {
        let (cells, stamp, reach) = match (&call.ask, &call.told) {
            (Ask::Write { cells, stamp, .. }, _) => (cells.clone(), *stamp, cells.end),
            (Ask::Append { len, stamp, .. }, Told::Landed(at)) => (*at..at + len, *stamp, at + len),
            (Ask::Append { stamp, .. }, _) => (0..0, *stamp, 0),
            (Ask::Punch { cells, .. }, _) => (cells.clone(), 0, 0),
            (Ask::Allocate { size, .. }, _) => (0..0, 0, *size),
            (Ask::Truncate { size, .. }, _) => (*size..GROUP, 0, *size),
            (Ask::Utimens { .. }, _) => (0..0, 0, 0),
            (Ask::Chgrp { gid, .. }, _) => (GROUP..GROUP + 1, *gid, 0),
            _ => return None,
        };
        let unbuffered = call.ask.handle().is_none() && call.succeeded();
        Some(Change {
            call,
            cells,
            stamp,
            reach,
            committed: if unbuffered { call.end } else { NEVER },
            call_over: match call.told {
                Told::Failed(_) => NEVER,
                _ => history.over_by(call),
            },
        })
    }

    /// After this it has taken effect, or never will.
    pub fn over(&self) -> Duration {
        self.call_over.min(self.committed)
    }

    pub fn precedes(&self, later: &Change) -> bool {
        self.over() < later.call.start
    }

    pub fn is_unplaced_append(&self) -> bool {
        matches!(self.call.ask, Ask::Append { .. }) && self.cells.is_empty()
    }
}

impl<'a> File<'a> {
    /// What another client has seen is committed.
    fn learn_from_reads(&mut self) {
        for read in &self.calls {
            for (at, cell) in seen(read).into_iter().filter(|(_, cell)| cell.stamp != 0) {
                let Some(change) = self.changes.iter_mut().find(|it| it.stamp == cell.stamp) else {
                    continue;
                };
                if let (true, Ask::Append { len, .. }) =
                    (change.is_unplaced_append(), &change.call.ask)
                {
                    let start = at.saturating_sub(cell.index.into());
                    (change.cells, change.reach) = (start..start + len, start + len);
                }
                if change.call.client != read.client {
                    change.committed = change.committed.min(read.end);
                }
            }
        }
    }

    /// A write that has been lost fails every later sync and publication by its client, and by the other
    /// mounts of its machine, whose reads it fails too. That is unless one of them has written those cells again,
    /// they have been cut off, or the file has been removed.
    fn learn_from_vouchers(&mut self, vouchers: &Vouchers) {
        let is_named = |call: &&&Call| matches!(call.told, Told::Attr(attr) if attr.nlink > 0);
        let named_until = self.calls.iter().filter(is_named).map(|it| it.start).max();
        let Some(named_until) = named_until else { return };
        for index in 0..self.changes.len() {
            let Change { call: write, cells, .. } = &self.changes[index];
            let (Ask::Write { file, .. } | Ask::Append { file, .. }) = write.ask else { continue };
            let repairs = self.changes.iter().filter(|other| {
                let is_cut = matches!(other.call.ask, Ask::Truncate { .. })
                    && self.history.machines.contains_key(&write.client);
                (is_cut || self.history.are_together(other.call.client, write.client))
                    && !std::ptr::eq(other.call, *write)
                    && !matches!(other.call.ask, Ask::Append { .. })
                    && other.call.end > write.start
                    && other.cells.start < cells.end
                    && cells.start < other.cells.end
            });
            let until = repairs.map(|it| it.call.start).fold(named_until, Duration::min);
            let is_a_copy = |it: &&Call| {
                matches!(it.ask, Ask::Read { .. }) && it.succeeded() && it.client != write.client
            };
            let copies = self.calls.iter().copied().filter(is_a_copy);
            let proofs = vouchers.of(file).chain(copies).filter(|it| {
                // A sync of everything answers for another mount only if it has taken its place (W1007).
                let place = |call: &Call| self.history.places.get(&call.client);
                self.history.are_together(it.client, write.client)
                    && (!matches!(it.ask, Ask::SyncAll) || place(it) == place(write))
                    && write.succeeded()
                    && write.end < it.start
                    && it.end < until
            });
            let committed = self.changes[index].committed;
            self.changes[index].committed = proofs.map(|it| it.end).fold(committed, Duration::min);
        }
    }

    /// A sync that succeeds vouches for all before it, back to the last loss that was reported. A
    /// store that is full or refuses loses nothing.
    /// And changes through one handle commit in order, so each vouches for those before it.
    fn learn_from_syncs(&mut self, syncs_of_all: &BTreeMap<usize, Vec<&Call>>) {
        let mut own = BTreeMap::<usize, Vec<&Call>>::new();
        self.calls.iter().for_each(|call| own.entry(call.client).or_default().push(call));
        for index in (0..self.changes.len()).rev() {
            let write = self.changes[index].call;
            if !write.succeeded() {
                continue;
            }
            let everywhere = syncs_of_all.get(&write.client).into_iter().flatten();
            let own = own[&write.client].iter().chain(everywhere).filter(|it| it.end > write.start);
            let failed = own.clone().filter(|call| match &call.told {
                Told::Failed(baton_client::Error::Refused(baton_protocol::Error::OverQuota)) => {
                    false
                }
                Told::Failed(error) => !error.is_refusal_by_the_store(),
                told => matches!(told, Told::Nothing),
            });
            let first_failure = failed.map(|call| call.start).min().unwrap_or(NEVER);
            let shares_its_fate = |later: &Call| {
                let never_lost = || !self.history.may_have_expired(write.client, later.end);
                let same_handle =
                    later.ask.handle().is_some() && later.ask.handle() == write.ask.handle();
                later.start > write.end
                    && later.end < first_failure
                    && (same_handle || matches!(later.ask, Ask::SyncAll) || never_lost())
            };
            let synced = own.filter(|it| it.ask.is_sync() && it.succeeded() && shares_its_fate(it));
            let followers = self.changes[index + 1..].iter().filter(|later| {
                later.stamp != 0
                    && later.call.client == write.client
                    && later.call.ask.handle() == write.ask.handle()
                    && shares_its_fate(later.call)
            });
            let proofs = synced.map(|sync| sync.end).chain(followers.map(|later| later.committed));
            self.changes[index].committed =
                proofs.fold(self.changes[index].committed, Duration::min);
        }
    }

    /// Whether `observer` must see the change, or something newer.
    pub fn binds(&self, change: &Change, observer: &Call) -> bool {
        change.committed < observer.start || self.buffer_binds(change.call, observer)
    }

    /// The same, for what the `earlier` call wrote or saw, if that may have been only in its
    /// client's buffer.
    pub fn buffer_binds(&self, earlier: &Call, observer: &Call) -> bool {
        let (history, writer) = (self.history, earlier.client);
        let may_lose = history.may_have_expired(writer, observer.end);
        earlier.succeeded()
            && earlier.end < observer.start
            && match writer == observer.client {
                true => !may_lose,
                false => history.answered(writer, earlier.start..observer.end),
            }
    }
}
