//! What a file's mark covers, and how far the next one should reach.

use std::ops::Range;

use baton_protocol::{Mark, Tick};

use crate::habits::{FirstWrite, Sequel};
use crate::session::Session;

const EXACT_MARKS: u8 = 8;

/// The writes since the file was opened, synced or given other attributes.
#[derive(Default)]
enum Writes {
    #[default]
    None,
    One(FirstWrite),
    Several,
}

#[derive(Default)]
pub(crate) struct Marking {
    writes: Writes,
    /// The hold's mark, unless that is known to be blank.
    pub logged: Option<Mark>,
    /// A flush that has been sent may have taken its bytes out.
    pub may_lack_bytes: bool,
    /// Writes that it covers have been dropped.
    pub has_lost: bool,
    /// The last hold has ended with pages lent, so its record covers whatever was stored into them.
    pub has_recorded_pages: bool,
    pub exact_marks: u8,
    /// A mark of pages has been called invalid, and asked for again.
    pub has_retried: bool,
    /// A mark for pages has been refused, so until then only a new fetch asks for one.
    pub pages_refused_until: Tick,
}

impl Marking {
    pub fn covers(&self, bytes: &Range<u64>) -> bool {
        !self.may_lack_bytes && self.logged.as_ref().is_some_and(|it| it.bytes.covers(bytes))
    }

    pub fn has_pages(&self) -> bool {
        self.logged.as_ref().is_some_and(|it| it.has_pages)
    }

    pub fn has_lost(&self) -> bool {
        self.has_lost
    }

    /// For a flush that is being sent. Returns whether the mark must stay.
    pub fn ends_unless(&mut self, leaves_writes: bool) -> bool {
        let stays = self.logged.is_some() && (leaves_writes || self.has_lost);
        self.may_lack_bytes |= !stays;
        stays
    }

    /// A flush that has left nothing behind has been committed.
    pub fn flushed(&mut self, has_released: bool) {
        let left = self.logged.take().filter(|it| it.has_pages && !has_released);
        self.logged = left.map(|it| it.without_bytes());
    }

    /// `None` unless a write of these bytes would be the first.
    pub fn first_write(&self, session: &Session, bytes: &Range<u64>) -> Option<FirstWrite> {
        let is_first = matches!(self.writes, Writes::None) && session.config.origin.is_some();
        is_first.then(|| FirstWrite::new(bytes, session.config.inline_bytes))
    }

    /// Whether this write had better be committed than marked.
    pub fn is_likely_alone(&self, session: &Session, bytes: &Range<u64>) -> bool {
        self.first_write(session, bytes).is_some_and(|it| session.habits.expects_no_other(it))
    }

    pub fn note_write(&mut self, session: &mut Session, bytes: &Range<u64>) {
        let next = self.first_write(session, bytes).map_or(Writes::Several, Writes::One);
        if let Writes::One(first) = std::mem::replace(&mut self.writes, next) {
            session.habits.learn(first, Sequel::Write);
        }
    }

    pub fn note_open(&mut self) {
        self.writes = Writes::None;
    }

    /// A rename may yet follow.
    pub fn note_close(&self, session: &mut Session) {
        if let Writes::One(first) = self.writes {
            session.habits.learn(first, Sequel::Close);
        }
    }

    pub fn note_wait(&mut self, session: &mut Session) {
        if let Writes::One(first) = std::mem::take(&mut self.writes) {
            session.habits.learn(first, Sequel::Wait);
        }
    }

    /// What to mark for a write of these bytes to a file of this size.
    pub fn reach(&mut self, is_one_of_many: bool, bytes: Range<u64>, size: u64) -> Range<u64> {
        let mut marked = self.logged.iter().flat_map(|it| it.bytes.iter());
        // More is also likely to follow a write that begins where the last has ended.
        if is_one_of_many || marked.any(|it| it.end == bytes.start) {
            self.exact_marks = EXACT_MARKS;
        }
        if self.exact_marks < EXACT_MARKS {
            self.exact_marks += 1;
            bytes
        } else if bytes.end <= size {
            0..size
        } else {
            bytes.start.min(size)..u64::MAX
        }
    }
}
