//! What clients asked and were told, and what was done to them. The checkers see nothing else.
//!
//! Files are written and read in whole [`Cell`]s, and every offset and size here counts those.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use baton_client::{Error, RenameMode};
use baton_protocol::{Entry, Id, Leases, Lock, Machine, Name, Timestamp};

/// The end of a call that never returned, or of a fault that never healed.
pub const NEVER: Duration = Duration::MAX;

/// Tells one write from every other. Zero is a hole.
pub type Stamp = u32;

/// What a write puts in each of its cells, so that a read shows where its bytes came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Cell {
    pub stamp: Stamp,
    /// Its place in the write.
    pub index: u32,
}

/// One open file of one client.
pub type Handle = u32;

#[derive(Clone, Debug)]
pub enum Ask {
    Write { file: Id, handle: Handle, cells: Range<u64>, stamp: Stamp },
    Append { file: Id, handle: Handle, len: u64, stamp: Stamp },
    Punch { file: Id, handle: Handle, cells: Range<u64> },
    Allocate { file: Id, handle: Handle, size: u64 },
    Read { file: Id, handle: Handle, cells: Range<u64> },
    Sync { file: Id, handle: Handle },
    SyncAll,
    Lock { file: Id, handle: Handle, lock: Lock },
    Truncate { file: Id, size: u64 },
    Utimens { file: Id, mtime: Timestamp },
    Chgrp { file: Id, gid: Stamp },
    Stat { file: Id },
    Lookup { dir: Id, name: Name },
    List { dir: Id },
    Create { dir: Id, name: Name, directory: bool },
    Link { dir: Id, name: Name, file: Id },
    Remove { dir: Id, name: Name, directory: bool },
    Rename { from: (Id, Name), to: (Id, Name), mode: RenameMode },
}

#[derive(Clone, Debug)]
pub enum Told {
    Done,
    Landed(u64),
    Cells(Vec<Cell>),
    Attr(Attr),
    Entry(Option<Entry>),
    Names(Vec<(Name, Entry)>),
    Failed(Error),
    /// The client died or gave up. The call may yet take effect, at any time.
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attr {
    pub size: u64,
    pub mtime: Timestamp,
    pub gid: Stamp,
    pub nlink: u32,
    pub parent: Option<Id>,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub client: usize,
    pub ask: Ask,
    pub told: Told,
    pub start: Duration,
    pub end: Duration,
    /// How often the client knew itself to have expired when the call began, or when its handle
    /// was opened.
    pub generation: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    /// It was dead, frozen, slow or cut off.
    Client(usize),
    /// As if each of them were.
    AllClients,
    /// Servers or their network: calls may wait, but nobody may lose anything.
    Service,
    /// As with `Service`, but it is the store that is slow, unsure or refusing.
    Store,
    /// The store is full, so what was buffered may be refused. The writer must be told.
    Room,
}

#[derive(Clone, Debug)]
pub struct Trouble {
    pub victim: Victim,
    pub during: Range<Duration>,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub leases: Leases,
    /// In order of their starts.
    pub calls: Vec<Call>,
    pub troubles: Vec<Trouble>,
    /// Until the first trouble, a call that takes longer than this has waited for something that
    /// never came. That breaks no promise, but it is what a user would feel.
    pub prompt: Option<Duration>,
    pub evicted: BTreeSet<usize>,
    /// Of the clients that are mounts.
    pub machines: BTreeMap<usize, Machine>,
    /// Where each is mounted there.
    pub places: BTreeMap<usize, u64>,
    /// When the store denied requests, as opposed to being slow, silent or full.
    pub store_refused: Vec<Range<Duration>>,
    /// Whether it has ever denied reads too.
    pub store_refused_reads: bool,
    /// The calls that failed with [`Error::OutcomeUnknown`], as their callers saw them. In `calls`
    /// they have no end, because they may take effect until [`History::over_by`].
    pub unknown_outcomes: Vec<Call>,
    /// When a volume may have had a quota that its users can reach.
    pub quotas: Vec<Range<Duration>>,
    /// Some change of a quota has failed, and may yet be made.
    pub has_unsure_quota: bool,
}

impl Ask {
    pub fn file(&self) -> Option<Id> {
        match self {
            Ask::Write { file, .. }
            | Ask::Append { file, .. }
            | Ask::Punch { file, .. }
            | Ask::Allocate { file, .. }
            | Ask::Read { file, .. }
            | Ask::Sync { file, .. }
            | Ask::Lock { file, .. }
            | Ask::Truncate { file, .. }
            | Ask::Utimens { file, .. }
            | Ask::Chgrp { file, .. }
            | Ask::Stat { file } => Some(*file),
            _ => None,
        }
    }

    pub fn handle(&self) -> Option<Handle> {
        match self {
            Ask::Write { handle, .. }
            | Ask::Append { handle, .. }
            | Ask::Punch { handle, .. }
            | Ask::Allocate { handle, .. }
            | Ask::Read { handle, .. }
            | Ask::Sync { handle, .. }
            | Ask::Lock { handle, .. } => Some(*handle),
            _ => None,
        }
    }

    pub fn is_sync(&self) -> bool {
        matches!(self, Ask::Sync { .. } | Ask::SyncAll)
    }
}

impl Call {
    pub fn succeeded(&self) -> bool {
        !matches!(self.told, Told::Failed(_) | Told::Nothing)
    }
}

impl History {
    /// When a call has taken effect, or never will. One that failed with an unknown outcome has until
    /// the store recovers: until the servers, the store and its own client have been well for as long
    /// as a fault may delay a call.
    pub fn over_by(&self, call: &Call) -> Duration {
        let Some(failed) = self.unknown_outcomes.iter().find(|it| it.start == call.start) else {
            return call.end;
        };
        let delay = self.leases.read + Duration::from_secs(2);
        let mut well_since = failed.end;
        for Trouble { victim, during } in &self.troubles {
            let is_anothers = matches!(*victim, Victim::Client(other) if other != call.client);
            if !is_anothers && during.start < well_since.saturating_add(delay) {
                well_since = well_since.max(during.end);
            }
        }
        well_since.saturating_add(delay)
    }

    /// Whether they are one client, or mounts of one machine, which answer for each other's lost writes.
    pub fn are_together(&self, one: usize, other: usize) -> bool {
        let machine = self.machines.get(&one);
        one == other || machine.is_some() && machine == self.machines.get(&other)
    }

    /// For how much of a span of time the victim was in trouble, counting overlaps twice.
    pub fn troubled(&self, victim: Victim, during: Range<Duration>) -> Duration {
        let one_of_all = matches!(victim, Victim::Client(_)).then_some(Victim::AllClients);
        let theirs =
            self.troubles.iter().filter(|it| it.victim == victim || Some(it.victim) == one_of_all);
        let overlap = |trouble: &Trouble| {
            let start = trouble.during.start.max(during.start);
            trouble.during.end.min(during.end).saturating_sub(start)
        };
        theirs.map(overlap).fold(Duration::ZERO, Duration::saturating_add)
    }

    /// Whether the store was full, or else denied requests, during a call or shortly before it.
    pub fn store_said_no(&self, is_full: bool, call: &Call) -> bool {
        let lately = call.start.saturating_sub(self.leases.write)..call.end;
        match is_full {
            true => !self.troubled(Victim::Room, lately).is_zero(),
            false => self.was_refusing(lately),
        }
    }

    /// Whether the call adds something while its caller waits, under a quota. A shard that is cut off
    /// from the others goes by the last that it has heard of.
    pub fn may_be_over_quota(&self, call: &Call) -> bool {
        use Ask::{Allocate, Append, Create, Truncate, Write};
        let lately = call.start.saturating_sub(self.leases.write)..call.end;
        let is_calm = [Victim::Service, Victim::Store]
            .iter()
            .all(|it| self.troubled(*it, lately.clone()).is_zero());
        matches!(
            call.ask,
            Create { .. } | Write { .. } | Append { .. } | Allocate { .. } | Truncate { .. }
        ) && self.quotas.iter().any(|it| it.start < call.end && (call.start < it.end || !is_calm))
    }

    /// Whether the client could answer whenever it was asked to flush. If the store says no, the
    /// answer fails the reader, so that is no excuse for old bytes.
    pub fn answered(&self, client: usize, during: Range<Duration>) -> bool {
        let is_stall = |it: &Trouble| {
            it.victim == Victim::Store
                && it.during.start < during.end
                && during.start < it.during.end
                && !self.was_refusing(it.during.start..it.during.start + Duration::from_micros(1))
        };
        !self.was_silent(client, during.clone()) && !self.troubles.iter().any(is_stall)
    }

    /// Whether a shard may have heard nothing from the client for a read lease. It renews twice in
    /// one, so a trouble of a quarter is too short for that, unless servers are changing too.
    pub fn was_silent(&self, client: usize, during: Range<Duration>) -> bool {
        let (read, own) = (self.leases.read, Victim::Client(client));
        let lately = during.start.saturating_sub(read)..during.end;
        let is_upheaval = |it: &Trouble| {
            !matches!(it.victim, Victim::Client(_))
                && it.during.start < lately.end
                && it.during.end.saturating_add(read) > lately.start
        };
        !self.troubled(own, during).is_zero()
            && (self.troubled(own, lately.clone()) > read / 4
                || self.may_have_expired(client, lately.end)
                || self.troubles.iter().any(is_upheaval))
    }

    /// Whether the store was full or refused at some time then, so that writes may have been kept.
    pub fn may_have_kept(&self, during: Range<Duration>) -> bool {
        let lately = during.start.saturating_sub(self.leases.read)..during.end;
        !self.troubled(Victim::Room, lately.clone()).is_zero() || self.was_refusing(lately)
    }

    pub fn was_refusing(&self, during: Range<Duration>) -> bool {
        self.store_refused.iter().any(|it| it.start < during.end && during.start < it.end)
    }

    /// Whether the client's own troubles, and nobody else's, can explain a lost write lease. It
    /// renews four times in a lease, so even with backoff that takes half of one.
    pub fn may_have_expired(&self, client: usize, by: Duration) -> bool {
        self.evicted.contains(&client)
            || self.troubled(Victim::Client(client), Duration::ZERO..by) >= self.leases.write / 2
    }
}

impl fmt::Debug for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.stamp, self.index)
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{:.6}, ", self.start.as_secs_f64())?;
        match self.end {
            NEVER => write!(f, "never]")?,
            end => write!(f, "{:.6}]", end.as_secs_f64())?,
        }
        write!(f, " c{} {:?} -> {:?}", self.client, self.ask, self.told)
    }
}
