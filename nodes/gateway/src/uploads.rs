//! The blocks that a gateway has created, until it learns that they are committed or gone. This
//! module does no I/O, and the simulator runs it too.
//!
//! A block that no extent uses is invisible, so a client could fill the store with such blocks
//! unnoticed. Each upload therefore counts against the **allowance** of its session and of its
//! credential until a server has settled it. A gateway that restarts forgets all this, and the daily
//! sweep finds what is left.
//!
//! An allowance alone would stop honest clients for good. They commit blocks in batches, each whole
//! and in its file's order, so an allowance can be full of blocks that all wait for others. A few
//! batches at a time may therefore have an **overdraft**, which has room for the whole of any batch.
//! An honest client asks for one only for the batch that its file commits next. That batch then waits
//! for nothing, so its overdraft comes back, however small the allowances are. The exception is a batch
//! without the right to buffer, which may wait for one with that right. So the two kinds have
//! overdrafts of their own.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_net::admin::{SETTLE_MAX, Unsettled};
use baton_protocol::store::StoreError;
use baton_protocol::{BATCH_BYTES_MAX, BlockId, FLUSH_EXTENTS_MAX, Id, NextBatch, SessionId, Tick};

use crate::Limits;
use crate::delays::SLOW;

/// The pause between two questions to the servers about uploads.
pub const AUDIT_GAP: Duration = Duration::from_millis(250);
/// Every upload counts as at least this many bytes, which limits their number too.
const CHARGE_MIN: u64 = 256 << 10;
/// A session or credential may have one overdraft of each kind for so much of its allowance, and at
/// least one. So overdrafts can at most treble the number of its blocks.
const ALLOWANCE_PER_OVERDRAFT: u64 = FLUSH_EXTENTS_MAX as u64 * CHARGE_MIN;
/// Discards have a limit of their own, since they are what empties a full allowance.
const DISCARDS_PER_SESSION: u64 = SETTLE_MAX as u64;
const DISCARDS_PER_CREDENTIAL: u64 = 16 * DISCARDS_PER_SESSION;
/// By this age nearly every upload has been committed, so one question settles it.
const FIRST_QUESTION: Duration = Duration::from_secs(3);
/// Uploads are asked about together, and no more often than this unless one is urgent.
const ROUND: Duration = Duration::from_secs(2);
const QUESTION_GAP_MAX: Duration = Duration::from_secs(60);

pub type Key = (Id, BlockId);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct BatchKey {
    first_block: Key,
    kind: Item,
}

pub struct Uploads {
    unsettled: BTreeMap<Key, Upload>,
    overdrafts: BTreeMap<BatchKey, Overdraft>,
    accounts: Accounts,
    next_round: Tick,
    /// When the first question was asked that no answer from any server has followed.
    unanswered_since: Option<Tick>,
}

#[derive(Default)]
struct Upload {
    credential: u64,
    /// `None` if it is known only from its discard.
    charge: Option<Charge>,
    /// How many puts of it are under way.
    puts: u32,
    is_discarded: bool,
    /// When the client last did something to it. An answer to an earlier question settles nothing.
    changed: Tick,
    asked: Tick,
}

#[derive(Clone, Copy)]
struct Charge {
    bytes: u64,
    /// `None` if it counts against the allowances.
    overdraft: Option<BatchKey>,
}

/// It lasts until all of its blocks are settled.
struct Overdraft {
    credential: u64,
    blocks: usize,
    bytes: u64,
}

impl Uploads {
    pub fn new(limits: Limits) -> Uploads {
        let (unsettled, overdrafts, next_round) = Default::default();
        let accounts = Accounts { limits, used: BTreeMap::new() };
        Uploads { unsettled, overdrafts, accounts, next_round, unanswered_since: None }
    }

    /// What the uploads and discards that are not settled count as.
    pub fn bytes(&self) -> u64 {
        let bytes = |upload: &Upload| upload.charge.map_or(0, |charge| charge.bytes);
        self.unsettled.values().map(|upload| bytes(upload).max(CHARGE_MIN)).sum()
    }

    /// Returns whether the block may be put. If so, call [`Uploads::end`] when the put is over,
    /// however it ends. With a `batch`, it may use that batch's overdraft.
    pub fn begin(
        &mut self,
        now: Tick,
        credential: u64,
        key: Key,
        bytes: u64,
        batch: Option<NextBatch>,
    ) -> bool {
        let earlier = self.unsettled.get(&key);
        let credential = earlier.map_or(credential, |upload| upload.credential);
        let charge = match earlier.and_then(|upload| upload.charge) {
            Some(paid) => Some(paid).filter(|paid| bytes <= paid.bytes.max(CHARGE_MIN)),
            None => self.charge(credential, key, bytes, batch),
        };
        if charge.is_some() {
            let upload = self.touch(now, credential, key);
            (upload.charge, upload.puts) = (charge, upload.puts + 1);
        }
        charge.is_some()
    }

    /// Whether the session's own limit would allow it another overdraft, while its credential's does not.
    pub fn waits_for_neighbours(
        &self,
        session: SessionId,
        credential: u64,
        batch: NextBatch,
    ) -> bool {
        let kind = Item::Overdrafts { is_buffered: batch.is_buffered };
        let has_all = |owner| self.accounts.used(kind, owner) >= self.accounts.limit(kind, owner);
        !has_all(Owner::Session(session)) && has_all(Owner::Credential(credential))
    }

    /// What to tell a client that is over a limit, if the limit is not to blame. While no server says
    /// what has been committed, no allowance comes back, and the client should go by another route.
    pub fn cut_off(&self, now: Tick) -> Option<StoreError> {
        let is_cut_off = self.unanswered_since.is_some_and(|since| now - since > SLOW);
        is_cut_off.then(|| StoreError::Unavailable("no server answers the gateway".into()))
    }

    pub fn end(&mut self, now: Tick, key: Key) {
        let upload = self.unsettled.get_mut(&key).expect("nothing is settled during its put");
        (upload.puts, upload.changed, upload.asked) = (upload.puts - 1, now, now);
    }

    /// Returns whether the discard was noted. The block may have gone by way of another gateway.
    pub fn discard(&mut self, now: Tick, credential: u64, key: Key) -> bool {
        let earlier = self.unsettled.get(&key);
        let credential = earlier.map_or(credential, |upload| upload.credential);
        let is_noted = earlier.is_some_and(|upload| upload.is_discarded)
            || self.accounts.take(Item::Discards, owners(key, credential), 1);
        if is_noted {
            self.touch(now, credential, key).is_discarded = true;
        }
        is_noted
    }

    /// The uploads to ask a server about now. The longer that one stays unsettled, the less often it
    /// is asked about. Credentials and their sessions take turns, so that no flood delays another's.
    pub fn take_due(&mut self, now: Tick) -> Vec<Unsettled> {
        let (accounts, is_round) = (&self.accounts, now >= self.next_round);
        let is_due = |(key, upload): &(&Key, &mut Upload)| {
            let is_urgent = upload.frees_others()
                || owners(**key, upload.credential).iter().any(|it| accounts.is_filling(*it));
            let gap = QUESTION_GAP_MAX.min((upload.asked - upload.changed) / 2);
            let waited = now - upload.asked;
            upload.puts == 0 && waited >= gap && (is_urgent || is_round && waited >= FIRST_QUESTION)
        };
        let mut due: Vec<_> = self.unsettled.iter_mut().filter(is_due).collect();
        if is_round && due.len() <= SETTLE_MAX {
            self.next_round = now + ROUND;
        }
        if !due.is_empty() {
            self.unanswered_since.get_or_insert(now);
        }
        due.sort_by_key(|(_, upload)| (!upload.frees_others(), upload.asked));
        take_turns(&mut due, |((_, block), _)| block.session);
        take_turns(&mut due, |(_, upload)| upload.credential);
        let ask = |(&(file, block), upload): (&Key, &mut Upload)| {
            upload.asked = now;
            Unsettled { file, block, is_discarded: upload.is_discarded }
        };
        due.into_iter().take(SETTLE_MAX).map(ask).collect()
    }

    /// A server says that these blocks, which were due at `asked_at`, are committed or gone.
    pub fn settle(&mut self, asked_at: Tick, blocks: &[Key]) {
        self.unanswered_since = None;
        for key in blocks {
            if self.unsettled.get(key).is_some_and(|it| it.puts == 0 && it.changed < asked_at)
                && let Some(upload) = self.unsettled.remove(key)
            {
                self.refund(*key, upload);
            }
        }
    }

    /// Panics unless the accounts add up to the uploads, and are within their limits.
    pub fn check_invariants(&self) {
        let mut accounts = Accounts { limits: self.accounts.limits, used: BTreeMap::new() };
        let mut overdrawn = BTreeMap::<BatchKey, (usize, u64)>::new();
        for (key, upload) in &self.unsettled {
            let owners = owners(*key, upload.credential);
            assert!(!upload.is_discarded || accounts.take(Item::Discards, owners, 1));
            match upload.charge {
                Some(Charge { bytes, overdraft: None }) => {
                    assert!(accounts.take(Item::Allowance, owners, bytes.max(CHARGE_MIN)));
                }
                Some(Charge { bytes, overdraft: Some(batch) }) => {
                    let sum = overdrawn.entry(batch).or_default();
                    *sum = (sum.0 + 1, sum.1 + bytes);
                }
                None => assert!(upload.is_discarded),
            }
        }
        for (batch, Overdraft { credential, blocks, bytes }) in &self.overdrafts {
            assert!(accounts.take(batch.kind, owners(batch.first_block, *credential), 1));
            assert!(*blocks <= FLUSH_EXTENTS_MAX && *bytes <= BATCH_BYTES_MAX);
            assert_eq!(overdrawn.remove(batch), Some((*blocks, *bytes)));
        }
        assert!(overdrawn.is_empty() && accounts.used == self.accounts.used);
    }

    fn touch(&mut self, now: Tick, credential: u64, key: Key) -> &mut Upload {
        let upload = self.unsettled.entry(key).or_default();
        (upload.credential, upload.changed, upload.asked) = (credential, now, now);
        upload
    }

    fn charge(
        &mut self,
        credential: u64,
        key: Key,
        bytes: u64,
        batch: Option<NextBatch>,
    ) -> Option<Charge> {
        let owners = owners(key, credential);
        if self.accounts.take(Item::Allowance, owners, bytes.max(CHARGE_MIN)) {
            return Some(Charge { bytes, overdraft: None });
        }
        let NextBatch { number, is_buffered } = batch?;
        let first_block = (key.0, BlockId { number, ..key.1 });
        let batch = BatchKey { first_block, kind: Item::Overdrafts { is_buffered } };
        if !self.overdrafts.contains_key(&batch) && self.accounts.take(batch.kind, owners, 1) {
            self.overdrafts.insert(batch, Overdraft { credential, blocks: 0, bytes: 0 });
        }
        let overdraft = self.overdrafts.get_mut(&batch)?;
        (overdraft.blocks < FLUSH_EXTENTS_MAX && overdraft.bytes + bytes <= BATCH_BYTES_MAX).then(
            || {
                (overdraft.blocks, overdraft.bytes) =
                    (overdraft.blocks + 1, overdraft.bytes + bytes);
                Charge { bytes, overdraft: Some(batch) }
            },
        )
    }

    fn refund(&mut self, key: Key, upload: Upload) {
        let payers = owners(key, upload.credential);
        if upload.is_discarded {
            self.accounts.give_back(Item::Discards, payers, 1);
        }
        let Some(Charge { bytes, overdraft }) = upload.charge else { return };
        let Some(batch) = overdraft else {
            return self.accounts.give_back(Item::Allowance, payers, bytes.max(CHARGE_MIN));
        };
        let overdraft = self.overdrafts.get_mut(&batch).expect("it lasts as long as its blocks");
        (overdraft.blocks, overdraft.bytes) = (overdraft.blocks - 1, overdraft.bytes - bytes);
        if overdraft.blocks == 0 {
            self.accounts.give_back(batch.kind, owners(batch.first_block, overdraft.credential), 1);
            self.overdrafts.remove(&batch);
        }
    }
}

/// Puts each owner's first item before anybody's second, and so on.
fn take_turns<T, O: Ord>(items: &mut Vec<T>, owner_of: impl Fn(&T) -> O) {
    let mut turns = BTreeMap::<O, usize>::new();
    let with_turn =
        |item| (*turns.entry(owner_of(&item)).and_modify(|it| *it += 1).or_default(), item);
    let mut ranked: Vec<_> = items.drain(..).map(with_turn).collect();
    ranked.sort_by_key(|(turn, _)| *turn);
    items.extend(ranked.into_iter().map(|(_, item)| item));
}

impl Upload {
    /// Whether other uploads are likely to be waiting for it to be settled.
    fn frees_others(&self) -> bool {
        self.is_discarded || self.charge.is_some_and(|charge| charge.overdraft.is_some())
    }
}

/// What each session and each credential has of the things that are limited.
struct Accounts {
    limits: Limits,
    used: BTreeMap<(Item, Owner), u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    /// In bytes.
    Allowance,
    Overdrafts {
        is_buffered: bool,
    },
    Discards,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    Session(SessionId),
    Credential(u64),
}

fn owners((_, block): Key, credential: u64) -> [Owner; 2] {
    [Owner::Session(block.session), Owner::Credential(credential)]
}

impl Accounts {
    /// Takes from both owners' accounts, or from neither.
    fn take(&mut self, item: Item, owners: [Owner; 2], amount: u64) -> bool {
        let fits = owners.iter().all(|it| self.used(item, *it) + amount <= self.limit(item, *it));
        for owner in owners.into_iter().filter(|_| fits) {
            *self.used.entry((item, owner)).or_default() += amount;
        }
        fits
    }

    fn give_back(&mut self, item: Item, owners: [Owner; 2], amount: u64) {
        for owner in owners {
            match self.used(item, owner).checked_sub(amount).expect("it was taken before") {
                0 => self.used.remove(&(item, owner)),
                left => self.used.insert((item, owner), left),
            };
        }
    }

    fn is_filling(&self, owner: Owner) -> bool {
        self.used(Item::Allowance, owner) > self.limit(Item::Allowance, owner) / 4
    }

    fn used(&self, item: Item, owner: Owner) -> u64 {
        self.used.get(&(item, owner)).copied().unwrap_or(0)
    }

    fn limit(&self, item: Item, owner: Owner) -> u64 {
        let (allowance, discards) = match owner {
            Owner::Session(_) => (self.limits.uncommitted_per_session, DISCARDS_PER_SESSION),
            Owner::Credential(_) => {
                (self.limits.uncommitted_per_credential, DISCARDS_PER_CREDENTIAL)
            }
        };
        match item {
            Item::Allowance => allowance,
            Item::Overdrafts { .. } => (allowance / ALLOWANCE_PER_OVERDRAFT).max(1),
            Item::Discards => discards,
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Token;

    use super::*;

    const MIB: u64 = 1 << 20;

    fn key(session: u64, number: u64) -> Key {
        (Id::ROOT, BlockId { session: SessionId(session), token: Token(1), number })
    }

    fn with_allowances(uncommitted_per_session: u64, uncommitted_per_credential: u64) -> Uploads {
        let limits = Limits::default();
        Uploads::new(Limits { uncommitted_per_session, uncommitted_per_credential, ..limits })
    }

    fn upload(uploads: &mut Uploads, now: u64, credential: u64, key: Key) -> bool {
        let is_accepted = uploads.begin(Tick(now), credential, key, MIB, None);
        is_accepted.then(|| uploads.end(Tick(now), key)).is_some()
    }

    fn buffered(number: u64) -> NextBatch {
        NextBatch { number, is_buffered: true }
    }

    fn overdraw(uploads: &mut Uploads, key: Key, bytes: u64, batch: u64) -> bool {
        let is_accepted = uploads.begin(Tick(1), 7, key, bytes, Some(buffered(batch)));
        is_accepted.then(|| uploads.end(Tick(1), key)).is_some()
    }

    #[test]
    fn a_session_and_a_credential_stop_at_their_limits_until_their_uploads_are_settled() {
        let mut uploads = with_allowances(4 * MIB, 6 * MIB);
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

    #[test]
    fn the_first_batch_and_discards_get_in_when_later_batches_have_taken_the_allowance() {
        let mut uploads = with_allowances(4 * MIB, 4 * MIB);
        assert!((10..14).all(|number| upload(&mut uploads, 1, 7, key(1, number))));
        assert!(!upload(&mut uploads, 1, 7, key(1, 1)));
        assert!((1..10).all(|number| overdraw(&mut uploads, key(1, number), MIB, 1)));
        assert!(uploads.discard(Tick(1), 7, key(2, 99)));

        assert!(!overdraw(&mut uploads, key(2, 1), MIB, 1), "the credential has one overdraft");
        assert_eq!(
            [1, 2].map(|it| uploads.waits_for_neighbours(SessionId(it), 7, buffered(1))),
            [false, true]
        );
        uploads.check_invariants();
        uploads.settle(Tick(2), &Vec::from_iter((1..10).map(|number| key(1, number))));
        assert!(overdraw(&mut uploads, key(2, 1), MIB, 1));
        uploads.check_invariants();
    }

    #[test]
    fn a_flush_that_waits_for_a_buffer_does_not_have_the_overdraft_which_that_buffer_needs() {
        let mut uploads = with_allowances(0, 0);
        let unbuffered = Some(NextBatch { number: 1, is_buffered: false });
        assert_eq!(
            [1, 2].map(|it| uploads.begin(Tick(1), 7, key(it, 1), MIB, unbuffered)),
            [true, false]
        );
        assert_eq!([3, 4].map(|it| overdraw(&mut uploads, key(it, 1), MIB, 1)), [true, false]);
        uploads.check_invariants();
    }

    #[test]
    fn a_gateway_that_no_server_answers_says_so_until_one_does() {
        let mut uploads = with_allowances(MIB, MIB);
        assert!(upload(&mut uploads, 1, 7, key(1, 0)));
        let asked = Tick(1) + FIRST_QUESTION;
        assert_eq!(uploads.cut_off(asked), None, "it has asked nothing yet");
        assert_eq!(uploads.take_due(asked).len(), 1);
        assert!(uploads.cut_off(asked).is_none() && uploads.cut_off(asked + 2 * SLOW).is_some());
        uploads.settle(asked, &[]);
        assert_eq!(uploads.cut_off(asked + 2 * SLOW), None);
    }

    #[test]
    fn a_flood_of_uploads_delays_the_settlement_of_no_other_session_or_credential() {
        let mut uploads = with_allowances(1 << 40, 1 << 40);
        let flood = 3 * SETTLE_MAX as u64;
        assert!((0..flood).all(|n| upload(&mut uploads, 1, 7, key(1, n))));
        assert!((0..flood).all(|n| upload(&mut uploads, 1, 8, key(100 + n, 0))));
        assert!(upload(&mut uploads, 2, 7, key(2, 0)) && upload(&mut uploads, 2, 9, key(3, 0)));
        let due = uploads.take_due(Tick(2) + FIRST_QUESTION);
        assert!([key(2, 0), key(3, 0)].iter().all(|key| due.iter().any(|it| it.block == key.1)));
    }

    #[test]
    fn a_client_that_calls_every_block_urgent_and_discards_without_end_stays_bounded() {
        let accepted = |bytes, session: fn(u64) -> u64, batch: fn(u64) -> u64| {
            let mut uploads = with_allowances(0, 0);
            let overdraws =
                |n: &u64| overdraw(&mut uploads, key(session(*n), *n), bytes, batch(*n));
            let accepted = (0..10_000).filter(overdraws).count();
            uploads.check_invariants();
            accepted
        };
        assert_eq!(accepted(MIB, |_| 1, |_| 0), (BATCH_BYTES_MAX / MIB) as usize);
        assert_eq!(accepted(1, |_| 1, |_| 0), FLUSH_EXTENTS_MAX);
        assert_eq!(accepted(1, |_| 1, |n| n), 1);
        assert_eq!(accepted(1, |n| n, |_| 0), 1);

        let mut uploads = with_allowances(0, 0);
        assert!(overdraw(&mut uploads, key(1, 0), 1, 0));
        assert!(!overdraw(&mut uploads, key(1, 0), MIB, 0), "it grew after it was charged");
        let discarded = (0..100_000).filter(|n| uploads.discard(Tick(1), 7, key(n / 5000, *n)));
        assert_eq!(discarded.count() as u64, DISCARDS_PER_CREDENTIAL);
    }
}
