//! Deletes the blocks that no extent uses any more, once the edits that freed them are durable.

use baton_protocol::{BlockId, Id};

use crate::context::Context;
use crate::io::Purpose;
use crate::state::Lsn;

const DELETES_IN_FLIGHT: usize = 32;
/// How many blocks are taken from the garbage at a time.
const BATCH: usize = 4096;

#[derive(Default)]
pub struct Collector {
    /// Blocks that were garbage at the LSN `as_of`, to be deleted once the log is durable that far.
    batch: Vec<(Id, BlockId)>,
    as_of: Lsn,
    deleting: usize,
}

impl Collector {
    pub fn delete_some(&mut self, cx: &mut Context) {
        if self.batch.is_empty() && self.deleting == 0 {
            self.as_of = cx.log.latest;
            self.batch.extend(cx.state.garbage.iter().take(BATCH));
        }
        while self.as_of <= cx.log.durable
            && self.deleting < DELETES_IN_FLIGHT
            && let Some((file, block)) = self.batch.pop()
        {
            self.deleting += 1;
            cx.io.delete(Purpose::Collect(file, block), block.key(file));
        }
    }

    pub fn deleted(&mut self, cx: &mut Context, file: Id, block: BlockId) {
        cx.forget_collected(file, block);
        self.deleting -= 1;
        self.delete_some(cx);
    }

    pub fn check_invariants(&self, cx: &Context) {
        assert!(self.deleting <= DELETES_IN_FLIGHT);
        assert!(self.batch.iter().all(|block| cx.state.garbage.contains(block)));
    }
}
