//! How a mount's programs have lately gone on after a first write, and after a close.
//!
//! That write must wait for a commit in any case. Knowing what is likely to follow, the mount picks the one commit
//! that saves the next. A wrong guess costs a commit, or a wider mark, and never an answer.
//! `journal/first-writes.md` has the counts.

use std::ops::Range;
use std::time::Duration;

use baton_protocol::Tick;

/// So many more small writes must have been waited for at once than continued, since a few prove nothing.
const LONE_WRITES_ENOUGH: u8 = 32;
const LONE_WRITES_MAX: u8 = LONE_WRITES_ENOUGH + 16;
/// So many writers make a **series**, if each is closed soon after the last.
const SERIES: u8 = 32;
/// A program's buffer is a multiple of this, and few whole files are.
const SECTOR: u64 = 512;

/// The first write since a file was opened, synced or given other attributes.
#[derive(Clone, Copy)]
pub(crate) struct FirstWrite {
    /// It travels inside its flush.
    is_small: bool,
    may_begin_a_stream: bool,
}

impl FirstWrite {
    pub fn new(bytes: &Range<u64>, inline_bytes: usize) -> FirstWrite {
        FirstWrite {
            is_small: bytes.end - bytes.start <= inline_bytes as u64,
            may_begin_a_stream: bytes.start == 0 && bytes.end.is_multiple_of(SECTOR),
        }
    }
}

/// What has followed it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sequel {
    Write,
    Close,
    /// A call that needs it committed: a sync, a rename, a link or a change of attributes.
    Wait,
}

#[derive(Default)]
pub(crate) struct Habits {
    lone_writes: u8,
    /// The last write that may have begun a stream did.
    has_streams: bool,
    closes_in_a_row: u8,
    last_close: Tick,
}

impl Habits {
    pub fn learn(&mut self, write: FirstWrite, sequel: Sequel) {
        if write.is_small && !self.expects_a_stream(write) {
            self.lone_writes = match sequel {
                Sequel::Write => self.lone_writes.saturating_sub(1),
                Sequel::Close => self.lone_writes,
                Sequel::Wait => (self.lone_writes + 1).min(LONE_WRITES_MAX),
            };
        }
        if write.may_begin_a_stream {
            self.has_streams = sequel == Sequel::Write;
        }
    }

    /// Then one wide mark serves for all of it.
    pub fn expects_a_stream(&self, write: FirstWrite) -> bool {
        write.may_begin_a_stream && self.has_streams
    }

    /// Then its commit is no slower than its mark would be, and leaves nothing for a sync or a rename to wait for.
    pub fn expects_no_other(&self, write: FirstWrite) -> bool {
        write.is_small && self.has_lone_writes() && !self.expects_a_stream(write)
    }

    /// A writer has been closed. It begins a new series if there has been none for `pause`.
    pub fn note_close(&mut self, now: Tick, pause: Duration) {
        let goes_on = now - std::mem::replace(&mut self.last_close, now) < pause;
        self.closes_in_a_row = if goes_on { self.closes_in_a_row.saturating_add(1) } else { 1 };
    }

    /// Then a create is likely to follow the close, and would wait at the keepers for the sync of its flush.
    pub fn is_in_a_series(&self) -> bool {
        self.closes_in_a_row > SERIES
    }

    pub fn has_lone_writes(&self) -> bool {
        self.lone_writes >= LONE_WRITES_ENOUGH
    }
}
