//! Holds: the logged side of a client's rights. One hold carries a session's grant to write a
//! file, its locks on the file, and its claim that the file outlive its last name.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{Error, FILE_SIZE_MAX, Grant, Lock, LockMode, Mark, Release, Token};
use serde::{Deserialize, Serialize};

use super::ServiceTime;

/// Asking for more is a logged round trip, so a grant is generous: it bounds a faulty client, and
/// nothing has to be searched when its holder dies.
const GRANT_MIN: u64 = 64 << 20;
const LOCKS_MAX: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub token: Token,
    /// Whose share it counts against.
    pub credential: u64,
    pub grant: Option<Grant>,
    pub locks: Vec<Lock>,
    /// Blocks with lower numbers can no longer be committed.
    pub next_block: u64,
    /// On a directory, only a stored hold of release 0.2.0 has any, and nothing reads them. On a file they say that
    /// the hold [is tethered](Hold::is_tethered). Every release stores and moves them unchanged.
    pub used_inos: Vec<u8>,
    /// When a request last named the hold. Renewals are not logged.
    pub heard: ServiceTime,
    /// When a successor's grace ended. That renews the hold, but is no sign of life from its holder.
    pub graced: Option<ServiceTime>,
    /// The log says that it has gone unrenewed for so long. No renewal is answered before that is undone.
    pub silence: Duration,
    /// How much of that had passed before a takeover, and so before `heard`.
    pub inherited: Duration,
    /// The hold is honoured no more. It loses its grant as soon as the shard may change things, and
    /// ends once it has no locks.
    pub is_evicted: bool,
    /// A truncate to this size has overtaken the holder's buffer, and the holder has yet to hear.
    pub truncated_to: Option<u64>,
    /// No request has named it since it came with a move. That one has is not logged.
    pub has_moved: bool,
    /// See [`Op::Show`](baton_protocol::Op::Show). It is stored by an edit and a table of its own.
    #[serde(skip)]
    pub is_shown: bool,
    /// See [`Op::Mark`](baton_protocol::Op::Mark). It is stored in the same way.
    #[serde(skip)]
    pub mark: Option<Arc<Mark>>,
    /// Its holder counts on the right to buffer only as far as it has marked that. It is not logged, and no move
    /// carries it.
    #[serde(skip)]
    pub may_lapse: bool,
    /// Its holder will find it wherever it has moved. That is not logged either.
    #[serde(skip)]
    pub is_sought: bool,
}

impl Hold {
    pub fn new(token: Token) -> Hold {
        Hold {
            token,
            credential: 0,
            grant: None,
            locks: Vec::new(),
            next_block: 0,
            used_inos: Vec::new(),
            heard: ServiceTime::default(),
            graced: None,
            silence: Duration::ZERO,
            inherited: Duration::ZERO,
            is_evicted: false,
            truncated_to: None,
            has_moved: false,
            is_shown: false,
            mark: None,
            may_lapse: false,
            is_sought: false,
        }
    }

    pub(super) fn without_locks(&self) -> Hold {
        Hold {
            locks: Vec::new(),
            used_inos: self.used_inos.clone(),
            mark: self.mark.clone(),
            ..*self
        }
    }

    /// Only a blank mark tells that a hold which buffers has nothing to lose.
    pub fn may_have_unstored(&self) -> bool {
        self.buffers() && (self.mark.is_none() || self.unstored().is_some())
    }

    /// Its mark, unless that is blank.
    pub fn unstored(&self) -> Option<&Mark> {
        self.mark.as_deref().filter(|it| !it.is_blank())
    }

    /// Whether nothing would be lost or broken if its grant were taken away unasked.
    pub fn is_idle(&self) -> bool {
        self.may_lapse && self.buffers() && !self.may_have_unstored() && !self.is_shown
    }

    /// Where its write lease runs from, but for what it has inherited.
    pub fn renewed(&self) -> ServiceTime {
        self.heard.max(self.graced.unwrap_or_default())
    }

    pub fn renew(&mut self, heard: ServiceTime) {
        if !self.is_evicted && self.heard < heard {
            (self.heard, self.inherited) = (heard, Duration::ZERO);
        }
    }

    /// Its grant, unless that has [lapsed](Grant::LAPSED).
    pub fn usable_grant(&self) -> Option<Grant> {
        self.grant.filter(|it| *it != Grant::LAPSED)
    }

    /// See [`Op::Tether`](baton_protocol::Op::Tether). It means nothing for a directory.
    pub fn is_tethered(&self) -> bool {
        !self.used_inos.is_empty()
    }

    pub fn tether(&mut self) {
        self.used_inos = vec![1];
    }

    /// Whether others count on it for its whole lease, even if its holder is evicted.
    pub fn outlasts_eviction(&self) -> bool {
        !self.locks.is_empty() || self.is_tethered()
    }

    pub fn buffers(&self) -> bool {
        self.grant.is_some_and(|grant| grant.buffer)
    }

    pub fn allow(&mut self, write_to: u64, buffer: bool) {
        let size = write_to.saturating_mul(2).clamp(GRANT_MIN, FILE_SIZE_MAX);
        let size = size.max(self.grant.map_or(0, |old| old.size));
        self.grant = Some(Grant { size, buffer, delegation: None });
    }

    pub fn released(mut self, release: Release) -> Option<Hold> {
        self.grant = match release {
            Release::Buffer => {
                self.grant.map(|grant| Grant { buffer: false, delegation: None, ..grant })
            }
            Release::Write => None,
            Release::Hold => return None,
        };
        // Nothing is buffered any more that a truncate could have overtaken.
        Some(Hold { truncated_to: None, ..self })
    }

    /// Replaces whatever the lock's owner had in its range, and joins it to neighbours like it.
    pub fn lock(&mut self, mut new: Lock) {
        let touches = |old: &mut Lock| {
            (old.kind, old.owner) == (new.kind, new.owner)
                && old.first <= new.last.saturating_add(1)
                && new.first <= old.last.saturating_add(1)
        };
        let (first, last) = (new.first, new.last);
        for old in self.locks.extract_if(.., touches).collect::<Vec<_>>() {
            if old.mode == new.mode {
                (new.first, new.last) = (new.first.min(old.first), new.last.max(old.last));
                continue;
            }
            self.locks.extend((old.first < first).then(|| Lock { last: first - 1, ..old }));
            self.locks.extend((old.last > last).then(|| Lock { first: last + 1, ..old }));
        }
        self.locks.extend((new.mode != LockMode::Unlock).then_some(new));
    }

    /// Whether the hold would have more locks after this one. Fails if that would be too many.
    pub fn grows_by(mut self, new: Lock) -> Result<bool, Error> {
        let before = self.locks.len();
        self.lock(new);
        if self.locks.len() > LOCKS_MAX {
            Err(Error::TooLarge)
        } else {
            Ok(self.locks.len() > before)
        }
    }

    pub(super) fn mark_used(&mut self, index: u16) {
        let byte = usize::from(index / 8);
        self.used_inos.resize(self.used_inos.len().max(byte + 1), 0);
        self.used_inos[byte] |= 1 << (index % 8);
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::LockKind;

    use super::*;

    fn lock(mode: LockMode, first: u64, last: u64) -> Lock {
        Lock { kind: LockKind::Range, mode, owner: 1, pid: 1, first, last }
    }

    #[test]
    fn unlocking_the_middle_splits_a_lock_and_locking_it_again_joins_it() {
        let mut hold = Hold::new(Token(1));
        hold.lock(lock(LockMode::Shared, 0, u64::MAX));
        hold.lock(lock(LockMode::Unlock, 10, 19));
        assert_eq!(
            hold.locks,
            [lock(LockMode::Shared, 0, 9), lock(LockMode::Shared, 20, u64::MAX)]
        );
        hold.lock(lock(LockMode::Shared, 10, 19));
        assert_eq!(hold.locks, [lock(LockMode::Shared, 0, u64::MAX)]);
    }
}
