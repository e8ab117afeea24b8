//! All that a keeper must not forget. Only entries of the ring change it, so a replay of those restores it.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::ShardId;
use baton_protocol::sabotage::{Defence, is_off};
use bytes::Bytes;

use super::history::History;
use super::ring::Entry;
use crate::index::weight;
use crate::message::Subject;
use crate::stamp::Stamp;

#[derive(Default)]
pub(super) struct Contents {
    pub file_system: Option<u64>,
    pub is_founded: bool,
    pub subjects: BTreeMap<Subject, Kept>,
    /// The weight of all records.
    pub record_bytes: usize,
    pub history: History,
}

#[derive(Default)]
pub(super) struct Kept {
    pub stamp: Stamp,
    /// The records of the stamp's writer, from the stamp's end on.
    pub records: VecDeque<Bytes>,
}

impl Kept {
    pub fn end(&self) -> u64 {
        self.stamp.end.saturating_add(self.records.len() as u64)
    }
}

impl Contents {
    pub fn replay(entries: impl IntoIterator<Item = Entry>) -> Contents {
        let mut contents = Contents::default();
        entries.into_iter().for_each(|entry| contents.apply(entry));
        contents
    }

    pub fn stamp(&self, subject: &Subject) -> Stamp {
        self.subjects.get(subject).map(|it| it.stamp).unwrap_or_default()
    }

    pub fn log(&self, shard: ShardId) -> Option<&Kept> {
        self.subjects.get(&Subject::Log(shard))
    }

    pub fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Snapshot { .. } => {}
            Entry::Drained { shard, position, record } => self.history.add(shard, position, record),
            Entry::FileSystem { id, is_founded } => {
                if self.file_system != Some(id) {
                    *self = Contents::default();
                }
                (self.file_system, self.is_founded) = (Some(id), is_founded);
            }
            Entry::Note { subject, stamp } => {
                let kept = self.subjects.entry(subject.clone()).or_default();
                let (start, is_same_writer) = (kept.stamp.end, stamp.writer == kept.stamp.writer);
                let stored = stamp.end.min(kept.end()).saturating_sub(start) as usize;
                // A successor's first swap has closed the segment, and what it left out was never committed.
                let spent = if is_same_writer { stored } else { kept.records.len() };
                // After any other swap, the store may have a later writer's records in their places.
                let are_stored = is_same_writer
                    || kept.stamp.swaps.checked_add(1) == Some(stamp.swaps)
                    || is_off(Defence::OnlyStoredRecordsAreSalvaged);
                for (record, position) in kept.records.drain(..spent).zip(start..u64::MAX) {
                    self.record_bytes -= weight(&record);
                    if let Subject::Log(shard) = subject
                        && are_stored
                        && position < stamp.end
                    {
                        self.history.add(shard, position, record);
                    }
                }
                kept.stamp = stamp;
            }
            Entry::Record { shard, position, record } => {
                let kept = self.subjects.get_mut(&Subject::Log(shard));
                if let Some(kept) = kept.filter(|it| it.end() == position) {
                    self.record_bytes += weight(&record);
                    kept.records.push_back(record);
                }
            }
        }
    }

    /// The entries that make an empty keeper the same as this one.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let is_founded = self.is_founded;
        let file_system = self.file_system.map(|id| Entry::FileSystem { id, is_founded });
        file_system.into_iter().chain(self.subjects.iter().flat_map(|(subject, kept)| {
            let records = kept.records.iter().zip(kept.stamp.end..u64::MAX);
            let records = records.filter_map(move |(record, position)| match *subject {
                Subject::Log(shard) => {
                    Some(Entry::Record { shard, position, record: record.clone() })
                }
                Subject::Object(_) | Subject::Logs => None,
            });
            [Entry::Note { subject: subject.clone(), stamp: kept.stamp }].into_iter().chain(records)
        }))
    }

    pub fn check_invariants(&self) {
        let records = self.subjects.values().flat_map(|it| &it.records);
        assert_eq!(self.record_bytes, records.map(weight).sum::<usize>());
        assert!(self.file_system.is_some() || self.subjects.is_empty());
    }
}
