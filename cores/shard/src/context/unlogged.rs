//! All that happens to the logged state without an edit. Each method says why a successor that
//! replays the log, and so misses it, comes to no harm.

use std::collections::BTreeSet;
use std::ops::Range;

use baton_protocol::{BlockId, Id, SessionId, Watermark};

use super::Context;
use crate::format::Key;
use crate::state::{Call, Lsn, SubtreeState};

impl Context {
    /// Every log record carries the count of inode numbers drawn, so it needs no edit of its own.
    pub fn draw_inos(&mut self, count: u64) {
        self.state.0.inos_drawn += count;
    }

    /// Drops the completion records whose answers the client has. A successor only keeps more.
    pub fn advance_watermark(&mut self, session: SessionId, answered: &Watermark) {
        self.state.0.own.session(session).advance(answered, self.served);
    }

    /// Notes whose share the session counts against, unless it has one. Its first record logs that.
    pub fn charge_session(&mut self, session: SessionId, credential: u64) {
        self.state.0.own.session(session).credential.get_or_insert(credential);
    }

    /// Drops what is remembered for clients that can never come back. A successor only keeps more.
    pub fn forget_revoked(&mut self, revoked: &BTreeSet<u64>) {
        self.state.0.own.forget_revoked(self.config.generation, revoked);
    }

    /// Drops dirty keys that are in pages now, as they were at `as_of`. A successor writes them again.
    /// So each state has either the keys, or the count of `writes` that shows a head without them.
    pub fn forget_written(&mut self, home: Id, keys: Range<Key>, as_of: Lsn, writes: u64) {
        assert!(as_of <= self.log.durable, "a page knows more than the log");
        self.state.0.own.dirty.written(home, keys, as_of, self.served);
        self.state.0.own.head_counts.insert(home, writes);
    }

    /// Drops a head's count that has been logged for its birthplace. A successor passes it on again.
    pub fn forget_head_count(&mut self, home: Id) {
        self.state.0.own.head_counts.remove(&home);
    }

    /// Drops the dirty keys of a home whose head has been deleted, except the evidence of that if
    /// its birthplace has yet to be told. A successor finds the home dead again.
    pub fn forget_dead(&mut self, home: Id, keeps_evidence: bool) {
        self.forget_head_count(home);
        match keeps_evidence {
            true => self.state.0.own.dirty.keep_only_evidence(home, self.served),
            false => self.state.0.own.dirty.forget(home),
        }
    }

    /// Drops a block that has been deleted from the garbage. A successor deletes it again.
    pub fn forget_collected(&mut self, file: Id, block: BlockId) {
        self.state.0.garbage.remove(&(file, block));
    }

    /// For the clocks that are kept beside the logged records. A successor starts them afresh.
    pub fn clocks_mut(&mut self) -> &mut SubtreeState {
        &mut self.state.0.own
    }

    /// A successor finds that out again when it is given the verdict.
    pub fn note_stuck_intent(&mut self, key: (Id, Call)) {
        self.state.0.own.intents.entry(key).and_modify(|intent| intent.is_stuck = true);
    }
}
