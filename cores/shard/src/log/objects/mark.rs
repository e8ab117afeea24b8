//! What a server knows of how far a log has come, and what it makes of a store that disagrees.

use std::ops::Range;

use baton_protocol::codec::{seal, unseal};
use bytes::Bytes;

use super::{PIPELINE, position_in_end};
use crate::format::open;
use crate::interface::Mark;
use crate::log::end_copy::Note;
use crate::log::record::Record;

impl Mark {
    pub(crate) fn note(self) -> Note {
        Note { position: self.position, term: self.term, time: 0 }
    }

    /// The last record is at the last of these or, if it is a fence, at the first.
    pub fn last_positions(self) -> Range<u64> {
        self.position.saturating_sub(PIPELINE)..self.position
    }

    /// Whether the record at one of those is of another course of the log, if it takes up the last. One that
    /// is corrupt is left to its shard.
    pub fn is_contradicted_by(self, at: u64, key: &str, record: &[u8]) -> Option<bool> {
        let (term, span) =
            open::<Record>(key, record).map_or((self.term, 1), |it| (it.term, it.reach().0));
        (at + span >= self.position).then_some(term != self.term)
    }

    /// The same for the record in its fence's place. A store that goes back has the same terms again.
    pub fn has_lost_its_fence_to(self, key: &str, record: &[u8]) -> bool {
        let both = self.fence.zip(open::<Record>(key, record).ok());
        both.is_some_and(|(fence, record)| (fence.term, fence.began) != (record.term, record.dated))
    }

    /// Whether two readings of the note of the end show that somebody is extending a shorter log.
    pub fn is_undercut(self, key: &str, earlier: &[u8], later: &[u8]) -> bool {
        let both = position_in_end(key, earlier).zip(position_in_end(key, later));
        both.is_some_and(|(earlier, later)| earlier < later && later + PIPELINE < self.position)
    }

    /// An end copy that lets no shorter log start, unless the present one does that.
    pub fn end_copy(self, key: &str, present: Option<&[u8]>) -> Option<Bytes> {
        let present = present.map_or(Ok(Note::default()), |it| unseal::<Note>(key, it)).ok()?;
        let reach = |note: Note| (note.term >> 32, note.position);
        (reach(present) < reach(self.note())).then(|| seal(key, &self.note()))
    }

    /// A note of the end that stops the log's owner and lets no other start, however long the log has grown. It
    /// has the term before the generation's first, so every fence counts as one that has grown over it.
    pub fn objection(self, key: &str, present: Option<&[u8]>) -> Option<Bytes> {
        let position = present.and_then(|it| position_in_end(key, it)).unwrap_or(self.position);
        let objection = seal(key, &Note { position, term: self.term >> 32 << 32, time: 0 });
        (present != Some(&objection[..])).then_some(objection)
    }
}
