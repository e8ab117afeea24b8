//! A shard's log in the store, and the edits in it.

pub type Term = u8;
/// The number of edits in a shard's history up to and including some edit.
pub type Lsn = usize;
/// Two servers, each with the incarnation that it had when it was named.
pub type Witnesses = [(u8, u8); 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Edit {
    Change {
        number: u8,
        term: Term,
    },
    Name(Witnesses),
    Export,
    /// The exporter forgets the bundle.
    Delivered,
    Import,
    /// It is blind if its writer could seal no witness. It names the witnesses of the new term.
    Fence {
        term: Term,
        is_blind: bool,
        witnesses: Witnesses,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub term: Term,
    pub edits: Vec<Edit>,
}

/// What a replay finds: the records up to the first free position.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replay {
    pub history: Vec<Edit>,
    pub term: Term,
    pub free_position: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Log {
    records: Vec<Option<Record>>,
    pipeline: usize,
}

impl Log {
    pub fn new(first: Record, pipeline: u8) -> Log {
        Log { records: vec![Some(first)], pipeline: pipeline.into() }
    }

    /// Returns whether the position was free.
    pub fn put_if_absent(&mut self, position: usize, record: Record) -> bool {
        self.records.resize(self.records.len().max(position + 1), None);
        let is_free = self.records[position].is_none();
        self.records[position].get_or_insert(record);
        is_free
    }

    /// A fence skips the positions that the deposed owner may still write.
    pub fn position_after_fence(&self, fence: usize) -> usize {
        fence + self.pipeline
    }

    pub fn replay(&self) -> Replay {
        let mut replay = Replay { history: Vec::new(), term: 1, free_position: 0 };
        while let Some(Some(record)) = self.records.get(replay.free_position) {
            replay.history.extend(&record.edits);
            replay.free_position = if record.term == replay.term {
                replay.free_position + 1
            } else {
                self.position_after_fence(replay.free_position)
            };
            replay.term = record.term;
        }
        replay
    }
}

/// The witnesses at the end of a history.
pub fn witnesses_of(history: &[Edit]) -> Witnesses {
    let named = history.iter().rev().find_map(|edit| match *edit {
        Edit::Name(witnesses) | Edit::Fence { witnesses, .. } => Some(witnesses),
        _ => None,
    });
    named.expect("every history begins by naming witnesses")
}

/// Whether a history shows that the edit which had this LSN in this term was lost.
pub fn shows_loss(history: &[Edit], (of_term, lsn): (Term, Lsn)) -> bool {
    let fence = history.iter().enumerate().find_map(|(before, edit)| match *edit {
        Edit::Fence { term, is_blind, .. } if term > of_term => Some((before, is_blind)),
        _ => None,
    });
    fence.is_some_and(|(survivors, is_blind)| is_blind && lsn > survivors)
}
