//! What is logged of [events](baton_protocol::events).

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::events::{Event, Expired, Position, Recording};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, Timestamp};
use serde::{Deserialize, Serialize};

use crate::format::are_counts;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EventEdit {
    /// It counts unless the shard has a greater one.
    Record(Recording),
    Add(Box<Event>),
    /// Closes the open segment, and so settles what its object holds.
    Close,
    /// The store has the first segment that it lacked.
    Stored,
    Expire(Expired),
    /// The volume is gone.
    Forget,
}

/// Its size does not grow with the segments that are stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    pub expired: Option<Expired>,
    /// The number of the first segment that the store may lack.
    pub stored: u64,
    /// Those from there on, but for the last.
    pub closed: VecDeque<Vec<Event>>,
    pub open: Vec<Event>,
}

impl Stream {
    pub fn first_segment(&self) -> u64 {
        self.expired.map_or(0, |it| it.end.segment + 1)
    }

    pub fn end(&self) -> Position {
        Position { segment: self.stored + self.closed.len() as u64, index: self.open.len() as u32 }
    }
}

/// Each of its maps is by volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Events {
    /// Every move carries a copy of these, and of `latest`.
    pub recordings: BTreeMap<Id, Recording>,
    /// The time of the last event.
    pub latest: Timestamp,
    /// They stay behind in a move. Each is of its volume's present recording.
    pub streams: BTreeMap<Id, Stream>,
}

impl Events {
    /// The volume that `id` is in, if that is being recorded.
    pub fn recorded(&self, id: Id) -> Option<Id> {
        let volume = if self.recordings.is_empty() { None } else { id.volume() };
        volume.filter(|it| self.recordings.get(it).is_some_and(|it| it.keep.is_some()))
    }

    pub(super) fn apply(&mut self, volume: Id, edit: EventEdit) {
        match (edit, self.streams.get_mut(&volume)) {
            (EventEdit::Record(new), _) => {
                let own = self.recordings.entry(volume).or_insert(new);
                let old = std::mem::replace(own, new.max(*own));
                if own.keep.is_none() || own.began != old.began {
                    self.streams.remove(&volume);
                }
            }
            (EventEdit::Add(event), _) => {
                self.latest = event.time;
                self.streams.entry(volume).or_default().open.push(*event);
            }
            (EventEdit::Close, Some(stream)) => {
                stream.closed.push_back(std::mem::take(&mut stream.open));
            }
            (EventEdit::Stored, Some(stream)) => {
                stream.stored += u64::from(stream.closed.pop_front().is_some());
            }
            (EventEdit::Expire(expired), Some(stream)) => stream.expired = Some(expired),
            (EventEdit::Forget, _) => {
                self.recordings.remove(&volume);
                self.streams.remove(&volume);
            }
            (_, None) => {}
        }
    }

    pub(super) fn for_a_move(&self) -> Events {
        if self.recordings.is_empty() || is_off(Defence::RecordingsMove) {
            return Events::default();
        }
        Events { recordings: self.recordings.clone(), latest: self.latest, ..Events::default() }
    }

    pub(super) fn absorb(&mut self, Events { recordings, latest, .. }: Events) {
        recordings.into_iter().for_each(|(volume, it)| self.apply(volume, EventEdit::Record(it)));
        self.latest = self.latest.max(latest);
    }

    pub(super) fn is_sound(&self) -> bool {
        self.streams.iter().all(|(volume, it)| {
            self.recorded(*volume).is_some()
                && are_counts([it.stored])
                && it.expired.is_none_or(|expired| expired.end.segment < it.stored)
        })
    }
}
