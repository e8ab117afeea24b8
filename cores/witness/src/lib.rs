//! The witness core: it keeps the newest edits of other servers' shards in memory, until it is told
//! that the store has them. [`baton_protocol::witness`] describes the conversation.
//!
//! A witness cannot read the edits. Beside answering, it does one thing: it writes a tail to the store
//! if its owner does not say in time that the store has it.

use std::collections::BTreeMap;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::store::{Condition, StoreOp, StoreReply, StoreResult};
use baton_protocol::witness::{
    Batch, Deposit, FromWitness, LogMark, Order, TAIL_BYTES_MAX, TICKS_TO_DEPOSIT, Testimony,
    ToWitness, WitnessId,
};
use baton_protocol::{ShardId, codec};

/// The memory that a batch takes beside its edits.
const BATCH_OVERHEAD: usize = 64;
/// The most memory for one shard. A shard stays far below this, unless its messages are reordered.
const MEMORY_MAX: usize = 8 * TAIL_BYTES_MAX;
/// A deposit is tried again beside the earlier attempts, so that one slow request does not lose it.
const ATTEMPTS_MAX: u32 = 4;

pub struct Witness {
    id: WitnessId,
    tails: BTreeMap<ShardId, Tail>,
    /// By shard, the attempts at a deposit that are under way.
    attempts: BTreeMap<ShardId, u32>,
}

/// What is kept of the latest term of one shard. A later term begins only once its fence is in the
/// store, and from then on nobody needs the edits of an earlier one.
#[derive(Default)]
struct Tail {
    term: u64,
    is_sealed: bool,
    /// Every edit up to this one is here or in the store.
    through: u64,
    /// By the LSN that each follows.
    batches: BTreeMap<u64, Batch>,
    memory: usize,
    /// The ticks since the oldest batch became the oldest.
    age: u32,
    /// The store is known to have a deposit that reaches this far.
    deposited: u64,
}

impl Witness {
    /// The incarnation in `id` must differ for every start of the server.
    pub fn new(id: WitnessId) -> Witness {
        Witness { id, tails: BTreeMap::new(), attempts: BTreeMap::new() }
    }

    /// Returns the answer for the sender, if the sender deserves one.
    pub fn step(&mut self, ToWitness { shard, term, order }: ToWitness) -> Option<FromWitness> {
        if shard.0 >= ShardId::LIMIT {
            return None;
        }
        let tail = self.tails.entry(shard).or_default();
        if term > tail.term {
            *tail = Tail { term, ..Tail::default() };
        }
        let testimony = match order {
            _ if term < tail.term => return None,
            Order::Hold { .. } if tail.is_sealed => return None,
            Order::Hold { stored, batches } => {
                Testimony::Holding { through: tail.hold(stored, batches) }
            }
            Order::Seal => {
                tail.is_sealed = !is_off(Defence::SealedWitnessesRefuse);
                // The tail stays, because this successor may die before its fence is stored.
                Testimony::Sealed { tail: tail.batches.values().cloned().collect() }
            }
        };
        Some(FromWitness { witness: self.id, term, testimony })
    }

    /// To be called every [`witness_tick`](baton_protocol::witness::witness_tick). Returns the first
    /// operation of each attempt at a deposit. Every result must be given to [`Witness::stored`].
    pub fn tick(&mut self) -> Vec<(ShardId, StoreOp)> {
        let mut begun = Vec::new();
        for (&shard, tail) in self.tails.iter_mut().filter(|(_, tail)| tail.is_only_here()) {
            tail.age = TICKS_TO_DEPOSIT.min(tail.age + 1);
            let attempts = self.attempts.entry(shard).or_default();
            if tail.age == TICKS_TO_DEPOSIT
                && *attempts < ATTEMPTS_MAX
                && !is_off(Defence::WitnessesDeposit)
            {
                *attempts += 1;
                begun.push((shard, StoreOp::Get { key: Deposit::key(shard) }));
            }
        }
        begun
    }

    /// For each shard, the last edit that it has acknowledged, unless the store is known to have that.
    pub fn unsaved(&self) -> BTreeMap<ShardId, LogMark> {
        let tails = self.tails.iter().filter(|(_, tail)| tail.is_only_here());
        tails
            .map(|(shard, tail)| (*shard, LogMark { term: tail.term, lsn: tail.through }))
            .collect()
    }

    /// Whether the store is known to have the edits up to one that was [`Witness::unsaved`].
    pub fn is_saved(&self, shard: ShardId, mark: LogMark) -> bool {
        let tail = &self.tails[&shard];
        let oldest = tail.batches.first_key_value();
        tail.term > mark.term
            || tail.deposited >= mark.lsn
            || oldest.is_none_or(|(after, _)| *after >= mark.lsn)
    }

    /// Returns the attempt's next operation, if it has one. An attempt reads the shard's deposit, and
    /// swaps it if it falls short. The next attempt finds out how that went.
    pub fn stored(&mut self, shard: ShardId, result: StoreResult) -> Option<StoreOp> {
        let swap = result.ok().and_then(|reply| self.tails.get_mut(&shard)?.swap_for(shard, reply));
        if swap.is_none() {
            *self.attempts.get_mut(&shard).expect("an attempt was begun") -= 1;
        }
        swap
    }
}

impl Tail {
    /// Whether it has acknowledged edits that the store is not known to have.
    fn is_only_here(&self) -> bool {
        let oldest = self.batches.first_key_value();
        self.deposited < self.through && oldest.is_some_and(|(after, _)| *after < self.through)
    }

    fn swap_for(&mut self, shard: ShardId, found: StoreReply) -> Option<StoreOp> {
        let (key, reaches) = (Deposit::key(shard), LogMark { term: self.term, lsn: self.through });
        let when = match found {
            StoreReply::Found { body, version } => {
                match codec::unseal::<Deposit>(&key, &body) {
                    Ok(found) if found.reaches >= reaches => self.deposited = self.through,
                    // It may reach further.
                    Err(codec::Damaged::Newer(_)) => return None,
                    _ => {}
                }
                Condition::Matches(version)
            }
            StoreReply::Missing => Condition::Absent,
            StoreReply::Written(_) | StoreReply::Deleted => return None,
        };
        self.is_only_here().then(|| {
            let tail = self.batches.range(..self.through).map(|(_, it)| it.clone()).collect();
            StoreOp::Put { body: codec::seal(&key, &Deposit { reaches, tail }), key, when }
        })
    }

    fn hold(&mut self, stored: u64, batches: Vec<Batch>) -> u64 {
        let memory = |batch: &Batch| BATCH_OVERHEAD + batch.edits.len();
        while let Some(first) = self.batches.first_entry().filter(|it| it.get().through <= stored) {
            self.memory -= memory(&first.remove());
            self.age = 0;
        }
        self.through = self.through.max(stored);
        for batch in batches {
            let is_new = (self.through..batch.through).contains(&batch.after)
                && !self.batches.contains_key(&batch.after);
            if is_new && self.memory + memory(&batch) <= MEMORY_MAX {
                self.memory += memory(&batch);
                self.batches.insert(batch.after, batch);
            }
        }
        while let Some(next) = self.batches.get(&self.through) {
            self.through = next.through;
        }
        self.through
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::store::Version;

    use super::*;

    fn witness() -> Witness {
        Witness::new(WitnessId { server: ShardId(1), incarnation: 7 })
    }

    fn batch(after: u64, through: u64) -> Batch {
        Batch { after, through, edits: vec![0; 1000].into() }
    }

    fn tell(witness: &mut Witness, term: u64, order: Order) -> Option<Testimony> {
        witness.step(ToWitness { shard: ShardId(0), term, order }).map(|it| it.testimony)
    }

    fn hold(witness: &mut Witness, term: u64, stored: u64, batch: Batch) -> Option<u64> {
        match tell(witness, term, Order::Hold { stored, batches: vec![batch] })? {
            Testimony::Holding { through } => Some(through),
            sealed => panic!("{sealed:?}"),
        }
    }

    #[test]
    fn it_acknowledges_nothing_beyond_a_gap_until_the_store_has_filled_it() {
        let witness = &mut witness();
        assert_eq!(hold(witness, 1, 0, batch(0, 2)), Some(2));
        assert_eq!(hold(witness, 1, 0, batch(5, 6)), Some(2));
        assert_eq!(hold(witness, 1, 5, batch(6, 9)), Some(9));
        let tail = vec![batch(5, 6), batch(6, 9)];
        assert_eq!(tell(witness, 1, Order::Seal), Some(Testimony::Sealed { tail }));
    }

    #[test]
    fn a_sealed_witness_keeps_its_tail_and_is_silent_until_a_later_term() {
        let witness = &mut witness();
        hold(witness, 1, 0, batch(0, 2));
        let sealed = Some(Testimony::Sealed { tail: vec![batch(0, 2)] });
        assert_eq!(tell(witness, 1, Order::Seal), sealed);
        assert_eq!(hold(witness, 1, 0, batch(2, 3)), None);
        assert_eq!(tell(witness, 1, Order::Seal), sealed);
        assert_eq!(hold(witness, 3, 0, batch(0, 1)), Some(1));
        assert_eq!(tell(witness, 1, Order::Seal), None);
    }

    fn attempts_in(witness: &mut Witness, ticks: u32) -> usize {
        (0..ticks).map(|_| witness.tick().len()).sum()
    }

    fn found(term: u64, lsn: u64) -> StoreResult {
        let deposit = Deposit { reaches: LogMark { term, lsn }, tail: Vec::new() };
        let body = codec::seal(&Deposit::key(ShardId(0)), &deposit);
        Ok(StoreReply::Found { body, version: Version("1".into()) })
    }

    #[test]
    fn it_deposits_nothing_while_the_owner_keeps_storing() {
        let witness = &mut witness();
        for lsn in 0..10 {
            hold(witness, 1, lsn, batch(lsn, lsn + 1));
            assert_eq!(attempts_in(witness, TICKS_TO_DEPOSIT - 1), 0);
        }
        assert_eq!(attempts_in(witness, 100), ATTEMPTS_MAX as usize);
    }

    #[test]
    fn a_deposit_is_swapped_only_for_one_that_reaches_further() {
        for (term, lsn, is_swapped) in [(1, 9, true), (2, 4, true), (2, 5, false), (3, 1, false)] {
            let witness = &mut witness();
            hold(witness, 2, 0, batch(0, 5));
            assert_eq!(attempts_in(witness, TICKS_TO_DEPOSIT), 1);
            assert_eq!(witness.stored(ShardId(0), found(term, lsn)).is_some(), is_swapped);
            assert_eq!(attempts_in(witness, 1), usize::from(is_swapped));
            hold(witness, 2, 0, batch(5, 6));
            assert_eq!(attempts_in(witness, 1), 1, "a tail that has grown is deposited again");
        }
    }

    #[test]
    fn it_acknowledges_no_more_than_it_has_room_for() {
        let witness = &mut witness();
        let held = (0..100_000).map(|lsn| hold(witness, 1, 0, batch(lsn, lsn + 1))).last();
        assert_eq!(held, Some(Some((MEMORY_MAX / (1000 + BATCH_OVERHEAD)) as u64)));
    }
}
