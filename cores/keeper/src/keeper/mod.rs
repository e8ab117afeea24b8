//! One keeper. It takes notes and records, and answers for them once they are on its disk.
//!
//! It reads its disk only when it starts, and has all undrained records in memory. So within one life it
//! forgets nothing, whatever becomes of the disk. It has no timer, and calls nobody.
//!
//! Its driver gives it all messages that have arrived and then calls [`Keeper::poll`], so that one sync serves
//! them all. If a write or a sync fails, the driver ends the process, since the disk's contents are then unknown.

mod contents;
mod history;
pub mod ring;

use std::collections::BTreeMap;

use baton_protocol::ShardId;
use baton_protocol::sabotage::{Defence, is_off};
use bytes::Bytes;

use self::contents::Contents;
pub use self::ring::{Condition, Unusable, Write};
use self::ring::{Entry, Recovered, Ring};
use crate::index::{how_many_fit, weight};
use crate::message::{
    Call, Caller, DiskId, FromKeeper, KeeperStatus, Life, Records, Refusal, Reply, Standing,
    Subject, ToKeeper,
};
use crate::stamp::{Stamp, Writer};

/// While this many replies wait for a sync, further messages are dropped.
const OWED_MAX: usize = 1 << 16;
/// A reply has no more records than this, unless one is longer by itself.
const REPLY_BYTES: usize = 1 << 20;
/// The longest key of an object, and the most that a note weighs with it.
const KEY_BYTES_MAX: usize = 200;
const NOTE_BYTES: usize = KEY_BYTES_MAX + 56;

/// Chosen by the driver for each connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Send {
        link: Link,
        message: FromKeeper,
    },
    /// The driver writes it, syncs it, and calls [`Keeper::synced`]. No other comes before that.
    Write(Write),
}

pub struct Keeper {
    life: Life,
    condition: Condition,
    ring: Ring,
    contents: Contents,
    /// These three last for one life.
    was_founded_in_this_life: bool,
    /// With the count of swaps that it had then.
    caught_up: BTreeMap<Subject, u64>,
    sealed_terms: BTreeMap<ShardId, u64>,
    /// What the next batch must have. Beyond the ring's room only the weight is kept, and it will be a snapshot.
    unwritten: Vec<Entry>,
    unwritten_bytes: usize,
    /// The replies that wait for the next batch, and for the one that is being written.
    owed: Vec<Effect>,
    writing: Option<Vec<Effect>>,
    appends: u64,
    refusals: u64,
    syncs: u64,
}

impl Keeper {
    /// `image` is the whole ring, or zeros for a new one. The driver syncs the file before it reads that, since
    /// an earlier life may have left a write in the kernel's cache. It draws `life` and `new_disk` at random.
    pub fn start(image: &[u8], life: Life, new_disk: DiskId) -> Result<Keeper, Unusable> {
        let Recovered { ring, entries, older, condition } = Ring::recover(image, new_disk)?;
        let history = Contents::replay(older.into_iter().chain(entries.iter().cloned())).history;
        let contents = Contents { history, ..Contents::replay(entries) };
        Ok(Keeper {
            life,
            condition,
            ring,
            contents,
            was_founded_in_this_life: false,
            caught_up: BTreeMap::new(),
            sealed_terms: BTreeMap::new(),
            unwritten: Vec::new(),
            unwritten_bytes: 0,
            owed: Vec::new(),
            writing: None,
            appends: 0,
            refusals: 0,
            syncs: 0,
        })
    }

    pub fn condition_at_start(&self) -> Condition {
        self.condition
    }

    pub fn status(&self) -> KeeperStatus {
        let subjects = self.contents.subjects.keys();
        KeeperStatus {
            life: self.life,
            disk: self.ring.disk,
            file_system: self.contents.file_system,
            is_founded: self.contents.is_founded,
            subjects: subjects.len() as u64,
            subjects_behind: subjects.filter(|it| self.standing(it) < Standing::Current).count()
                as u64,
            undrained_bytes: self.contents.record_bytes as u64,
            room_bytes: self.ring.room() as u64,
            appends: self.appends,
            refusals: self.refusals,
            syncs: self.syncs,
        }
    }

    pub fn heard(&mut self, link: Link, message: ToKeeper, out: &mut Vec<Effect>) {
        if self.owed.len() >= OWED_MAX {
            return;
        }
        let (message, needs_a_sync) = match message {
            ToKeeper::Status => (FromKeeper::Status(self.status()), false),
            ToKeeper::Found { file_system, replaces } => {
                self.found(file_system, replaces);
                (FromKeeper::Status(self.status()), true)
            }
            ToKeeper::Call { caller, call: Call::Drained { writer, position, record } } => {
                if let Subject::Log(shard) = caller.subject
                    && self.contents.file_system == Some(caller.file_system)
                    && self.contents.log(shard).is_some_and(|it| it.stamp.writer == writer)
                {
                    self.change(Entry::Drained { shard, position, record });
                }
                return;
            }
            ToKeeper::Call { caller, call } => {
                let reply = self.answer(&caller, call).unwrap_or_else(|refusal| {
                    self.refusals += 1;
                    Reply::Refused(refusal)
                });
                let needs_a_sync = matches!(reply, Reply::Noted { .. } | Reply::Synced { .. });
                (FromKeeper::Reply { caller, life: self.life, reply }, needs_a_sync)
            }
        };
        let waits = needs_a_sync && !is_off(Defence::KeepersSyncFirst);
        if waits { &mut self.owed } else { out }.push(Effect::Send { link, message });
    }

    /// Begins the next write, unless one is under way.
    pub fn poll(&mut self, out: &mut Vec<Effect>) {
        if self.writing.is_some() {
            return;
        }
        let entries = std::mem::take(&mut self.unwritten);
        let batch = match std::mem::take(&mut self.unwritten_bytes) {
            0 => return out.append(&mut self.owed),
            bytes if bytes > self.ring.room() => None,
            _ => self.ring.append(&entries),
        };
        out.push(Effect::Write(
            batch.unwrap_or_else(|| self.ring.snapshot(self.contents.entries())),
        ));
        self.writing = Some(std::mem::take(&mut self.owed));
    }

    /// The last write is durable.
    pub fn synced(&mut self, out: &mut Vec<Effect>) {
        self.syncs += 1;
        out.extend(self.writing.take().expect("a write is under way"));
    }

    pub fn check_invariants(&self) {
        self.contents.check_invariants();
        assert!(self.contents.record_bytes <= self.ring.room());
        assert!(self.contents.subjects.len() * NOTE_BYTES <= self.ring.room());
        assert!(self.owed.len() <= OWED_MAX);
    }

    fn change(&mut self, entry: Entry) {
        self.unwritten_bytes = self.unwritten_bytes.saturating_add(match &entry {
            Entry::Record { record, .. } | Entry::Drained { record, .. } => weight(record),
            _ => NOTE_BYTES,
        });
        match self.unwritten_bytes <= self.ring.room() {
            true => self.unwritten.push(entry.clone()),
            false => self.unwritten.clear(),
        }
        self.contents.apply(entry);
        self.contents.history.keep_at_most(2 * self.ring.room());
    }

    fn found(&mut self, id: u64, replaces: Option<u64>) {
        if let Some(other) = self.contents.file_system.filter(|it| *it != id) {
            if replaces != Some(other) {
                return;
            }
            self.caught_up.clear();
            self.sealed_terms.clear();
        }
        self.change(Entry::FileSystem { id, is_founded: true });
        self.was_founded_in_this_life = true;
    }

    fn standing(&self, subject: &Subject) -> Standing {
        let contents = &self.contents;
        let is_newer_than_this_life = matches!(subject, Subject::Log(shard)
        if self.caught_up.get(&Subject::Logs).is_some_and(|logs| {
            *logs <= u64::from(shard.0) || is_off(Defence::OnlyLaterLogsNeedNoCatchingUp)
        }));
        if self.was_founded_in_this_life
            || is_newer_than_this_life
            || self.caught_up.contains_key(subject)
        {
            Standing::Current
        } else if contents.is_founded || contents.subjects.contains_key(subject) {
            Standing::Restarted
        } else if contents.file_system.is_some() {
            Standing::Joined
        } else {
            Standing::Empty
        }
    }

    fn answer(&mut self, caller: &Caller, call: Call) -> Result<Reply, Refusal> {
        let Caller { file_system, subject, .. } = caller;
        if let Some(ours) = self.contents.file_system.filter(|it| it != file_system) {
            return Err(Refusal::OtherFileSystem(ours));
        }
        match (call, subject) {
            (_, Subject::Log(shard)) if shard.0 >= ShardId::LIMIT => Err(Refusal::OutOfTurn),
            (_, Subject::Object(key)) if key.len() > KEY_BYTES_MAX => Err(Refusal::OutOfTurn),
            (Call::Ask, _) => {
                let (standing, stamp) = (self.standing(subject), self.contents.stamp(subject));
                Ok(Reply::Known { disk: self.ring.disk, standing, stamp })
            }
            (Call::Note { stamp, catches_up }, _) => self.note(caller, stamp, catches_up),
            (Call::Append { life, .. }, _)
                if life != self.life && !is_off(Defence::RecordsNameALife) =>
            {
                Err(Refusal::OutOfTurn)
            }
            (Call::Append { writer, position, record, .. }, &Subject::Log(shard)) => {
                self.append(shard, writer, position, record)
            }
            (Call::Seal { writer, from }, &Subject::Log(shard)) => {
                Ok(self.seal(shard, writer, from, false))
            }
            (Call::Salvage { writer, from }, &Subject::Log(shard)) => {
                Ok(self.seal(shard, writer, from, true))
            }
            (_, Subject::Object(_) | Subject::Logs) | (Call::Drained { .. }, _) => {
                Err(Refusal::OutOfTurn)
            }
        }
    }

    fn note(
        &mut self,
        caller: &Caller,
        stamp: Stamp,
        catches_up: Option<Life>,
    ) -> Result<Reply, Refusal> {
        let subject = &caller.subject;
        let held = self.contents.subjects.get(subject).map(|it| it.stamp);
        match held {
            Some(held) if held.writer == stamp.writer && held.follows(stamp) => {}
            Some(held) if !stamp.follows(held) && !is_off(Defence::KeepersRefuseForks) => {
                return Ok(Reply::Contradicted { stamp: held });
            }
            None if (self.contents.subjects.len() + 1) * NOTE_BYTES > self.ring.room() => {
                return Err(Refusal::Full);
            }
            _ => {
                if self.contents.file_system.is_none() {
                    self.change(Entry::FileSystem { id: caller.file_system, is_founded: false });
                }
                self.change(Entry::Note { subject: subject.clone(), stamp });
            }
        }
        if catches_up == Some(self.life) {
            self.caught_up.entry(subject.clone()).or_insert(self.contents.stamp(subject).swaps);
        }
        Ok(Reply::Noted { standing: self.standing(subject), stamp: self.contents.stamp(subject) })
    }

    fn append(
        &mut self,
        shard: ShardId,
        writer: Writer,
        position: u64,
        record: Bytes,
    ) -> Result<Reply, Refusal> {
        if self.sealed_terms.get(&shard) >= Some(&writer.term)
            && !is_off(Defence::SealsRefuseRecords)
        {
            return Err(Refusal::Sealed);
        }
        let kept = self.contents.log(shard).filter(|it| it.stamp.writer == writer);
        let end =
            kept.map(|it| it.end()).filter(|end| position <= *end).ok_or(Refusal::OutOfTurn)?;
        if position < end {
            return Ok(Reply::Synced { end });
        }
        if self.contents.record_bytes + weight(&record) > self.ring.room() {
            return Err(Refusal::Full);
        }
        let end = end.checked_add(1).ok_or(Refusal::OutOfTurn)?;
        self.appends += 1;
        self.change(Entry::Record { shard, position, record });
        Ok(Reply::Synced { end })
    }

    /// A seal need not be on disk, since the next life takes no record that names this one.
    fn seal(&mut self, shard: ShardId, writer: Writer, from: u64, salvages: bool) -> Reply {
        let sealed = self.sealed_terms.entry(shard).or_default();
        *sealed = writer.term.max(*sealed);
        let stamp = self.contents.stamp(&Subject::Log(shard));
        let kept = self.contents.log(shard).filter(|_| stamp.writer == writer);
        // The history of a keeper that has missed this writer may be of a deposed one.
        let salvages = salvages && kept.is_some();
        let mut rest =
            if salvages { self.contents.history.unbroken_from(shard, from) } else { Vec::new() };
        if let Some(kept) = kept.filter(|it| (stamp.end..it.end()).contains(&from)) {
            rest = kept.records.range((from - stamp.end) as usize..).collect();
        }
        rest.truncate(how_many_fit(rest.iter().copied(), REPLY_BYTES));
        let (records, end) = (rest.into_iter().cloned().collect(), kept.map_or(0, |it| it.end()));
        Reply::Records(Records { writer, disk: self.ring.disk, stamp, from, records, end })
    }
}
