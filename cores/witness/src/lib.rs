//! The witness core: it keeps the newest edits of other servers' shards in memory, until it is told
//! that the store has them. [`baton_protocol::witness`] describes the conversation.
//!
//! A witness cannot read the edits, needs no clock, and speaks only when it is spoken to.

use std::collections::BTreeMap;

use baton_protocol::ShardId;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::witness::{
    Batch, FromWitness, Order, TAIL_BYTES_MAX, Testimony, ToWitness, WitnessId,
};

/// The memory that a batch takes beside its edits.
const BATCH_OVERHEAD: usize = 64;
/// The most memory for one shard. A shard stays far below this, unless its messages are reordered.
const MEMORY_MAX: usize = 8 * TAIL_BYTES_MAX;

pub struct Witness {
    id: WitnessId,
    tails: BTreeMap<ShardId, Tail>,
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
}

impl Witness {
    /// The incarnation in `id` must differ for every start of the server.
    pub fn new(id: WitnessId) -> Witness {
        Witness { id, tails: BTreeMap::new() }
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
}

impl Tail {
    fn hold(&mut self, stored: u64, batches: Vec<Batch>) -> u64 {
        let memory = |batch: &Batch| BATCH_OVERHEAD + batch.edits.len();
        while let Some(first) = self.batches.first_entry().filter(|it| it.get().through <= stored) {
            self.memory -= memory(&first.remove());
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

    #[test]
    fn it_acknowledges_no_more_than_it_has_room_for() {
        let witness = &mut witness();
        let held = (0..100_000).map(|lsn| hold(witness, 1, 0, batch(lsn, lsn + 1))).last();
        assert_eq!(held, Some(Some((MEMORY_MAX / (1000 + BATCH_OVERHEAD)) as u64)));
    }
}
