//! The blocks that a gateway has created, until it learns that they are committed or gone.
//!
//! A block that no extent uses is invisible, so a client could fill the store with such blocks
//! unnoticed. Each upload therefore counts against its session and its credential until a server
//! has settled it. A gateway that restarts forgets all this, and the daily sweep finds what is left.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_net::admin::{SETTLE_MAX, Unsettled};
use baton_protocol::{BlockId, Id, SessionId, Tick};

use crate::{Caller, Limits};

/// Every upload counts as at least this many bytes, which limits their number too.
const CHARGE_MIN: u64 = 256 << 10;
/// By this age nearly every upload has been committed, so one question settles it.
const FIRST_QUESTION: Duration = Duration::from_secs(3);
/// Uploads are asked about together, and no more often than this unless one is urgent.
const ROUND: Duration = Duration::from_secs(2);
const QUESTION_GAP_MAX: Duration = Duration::from_secs(60);

type Key = (Id, BlockId);

pub struct Uploads {
    limits: Limits,
    unsettled: BTreeMap<Key, Upload>,
    by_session: Totals<SessionId>,
    by_credential: Totals<u64>,
    next_round: Tick,
}

struct Upload {
    credential: u64,
    charge: u64,
    /// How many puts of it are under way.
    puts: u32,
    is_discarded: bool,
    /// When the client last did something to it. An answer to an earlier question settles nothing.
    changed: Tick,
    asked: Tick,
}

struct Totals<K>(BTreeMap<K, u64>);

impl<K: Ord + Copy> Totals<K> {
    fn of(&self, owner: K) -> u64 {
        self.0.get(&owner).copied().unwrap_or(0)
    }

    fn add(&mut self, owner: K, bytes: u64) {
        *self.0.entry(owner).or_default() += bytes;
    }

    fn subtract(&mut self, owner: K, bytes: u64) {
        match self.of(owner).checked_sub(bytes).expect("only what was charged is refunded") {
            0 => self.0.remove(&owner),
            left => self.0.insert(owner, left),
        };
    }
}

impl Uploads {
    pub fn new(limits: Limits) -> Uploads {
        let (by_session, by_credential) = (Totals(BTreeMap::new()), Totals(BTreeMap::new()));
        Uploads {
            limits,
            unsettled: BTreeMap::new(),
            by_session,
            by_credential,
            next_round: Tick(0),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.by_credential.0.values().sum()
    }

    /// Unless this fails, call [`Uploads::end`] when the put is over, however it ends.
    pub fn begin(
        &mut self,
        now: Tick,
        caller: Caller,
        key: Key,
        bytes: u64,
    ) -> Result<(), &'static str> {
        self.charge(now, caller, key, bytes)?.puts += 1;
        Ok(())
    }

    pub fn end(&mut self, now: Tick, key: Key) {
        let upload = self.unsettled.get_mut(&key).expect("nothing is settled during its put");
        (upload.puts, upload.changed, upload.asked) = (upload.puts - 1, now, now);
    }

    /// The block may have been uploaded by way of another gateway.
    pub fn discard(&mut self, now: Tick, caller: Caller, key: Key) -> Result<(), &'static str> {
        self.charge(now, caller, key, 0)?.is_discarded = true;
        Ok(())
    }

    /// The uploads to ask a server about now. The longer that one stays unsettled, the less often it
    /// is asked about.
    pub fn take_due(&mut self, now: Tick) -> Vec<Unsettled> {
        let Uploads { limits, by_session, by_credential, .. } = self;
        let is_round = now >= self.next_round;
        let is_due = |((_, block), upload): &(&Key, &mut Upload)| {
            let is_urgent = upload.is_discarded
                || by_session.of(block.session) > limits.uncommitted_per_session / 4
                || by_credential.of(upload.credential) > limits.uncommitted_per_credential / 4;
            let gap = QUESTION_GAP_MAX.min((upload.asked - upload.changed) / 2);
            let waited = now - upload.asked;
            upload.puts == 0 && waited >= gap && (is_urgent || is_round && waited >= FIRST_QUESTION)
        };
        let mut due: Vec<_> = self.unsettled.iter_mut().filter(is_due).collect();
        if is_round && due.len() <= SETTLE_MAX {
            self.next_round = now + ROUND;
        }
        due.sort_by_key(|(_, upload)| upload.asked);
        let ask = |(&(file, block), upload): (&Key, &mut Upload)| {
            upload.asked = now;
            Unsettled { file, block, is_discarded: upload.is_discarded }
        };
        due.into_iter().take(SETTLE_MAX).map(ask).collect()
    }

    /// A server says that these blocks, which were due at `asked_at`, are committed or gone.
    pub fn settle(&mut self, asked_at: Tick, blocks: &[Key]) {
        for key in blocks {
            if self.unsettled.get(key).is_some_and(|it| it.puts == 0 && it.changed < asked_at)
                && let Some(upload) = self.unsettled.remove(key)
            {
                self.by_session.subtract(key.1.session, upload.charge);
                self.by_credential.subtract(upload.credential, upload.charge);
            }
        }
    }

    fn charge(
        &mut self,
        now: Tick,
        caller: Caller,
        key: Key,
        bytes: u64,
    ) -> Result<&mut Upload, &'static str> {
        let (session, earlier) = (key.1.session, self.unsettled.get(&key));
        let credential = earlier.map_or(caller.credential, |upload| upload.credential);
        let more = bytes.max(CHARGE_MIN).saturating_sub(earlier.map_or(0, |upload| upload.charge));
        if self.by_session.of(session) + more > self.limits.uncommitted_per_session {
            return Err("this session has uploaded too much that it has not committed");
        }
        if self.by_credential.of(credential) + more > self.limits.uncommitted_per_credential {
            return Err(
                "this credential's clients have uploaded too much that they have not committed",
            );
        }
        self.by_session.add(session, more);
        self.by_credential.add(credential, more);
        let new = Upload {
            credential,
            charge: 0,
            puts: 0,
            is_discarded: false,
            changed: now,
            asked: now,
        };
        let upload = self.unsettled.entry(key).or_insert(new);
        (upload.charge, upload.changed, upload.asked) = (upload.charge + more, now, now);
        Ok(upload)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Token;
    use baton_protocol::message::Rights;

    use super::*;

    const MIB: u64 = 1 << 20;

    fn key(session: u64, number: u64) -> Key {
        (Id::ROOT, BlockId { session: SessionId(session), token: Token(1), number })
    }

    fn upload(uploads: &mut Uploads, now: u64, credential: u64, key: Key) -> bool {
        let begun = uploads.begin(Tick(now), Caller { rights: Rights::ALL, credential }, key, MIB);
        begun.map(|()| uploads.end(Tick(now), key)).is_ok()
    }

    #[test]
    fn a_session_and_a_credential_stop_at_their_limits_until_their_uploads_are_settled() {
        let (uncommitted_per_session, uncommitted_per_credential) = (4 * MIB, 6 * MIB);
        let limits =
            Limits { uncommitted_per_session, uncommitted_per_credential, ..Limits::default() };
        let mut uploads = Uploads::new(limits);
        let mut accepted = |credential, session| {
            (0..10).filter(|n| upload(&mut uploads, 1, credential, key(session, *n))).count()
        };
        assert_eq!([accepted(7, 1), accepted(7, 2), accepted(7, 3), accepted(8, 4)], [4, 2, 0, 4]);

        let due: Vec<_> = uploads.take_due(Tick(2)).iter().map(|it| (it.file, it.block)).collect();
        // The server may have looked before this second upload of the same block.
        assert!(upload(&mut uploads, 3, 7, key(1, 0)));
        uploads.settle(Tick(2), &due);
        assert_eq!(uploads.bytes(), MIB);
        assert!(upload(&mut uploads, 4, 7, key(3, 0)));
    }
}
