//! What a shard asks of its log, wherever that is kept. No implementation does I/O or reads a clock.
//!
//! A log is a row of records, whose bytes it does not look at. Each start of a shard has a **term**, which
//! it wins by the claim, and makes one [`Log`]:
//!
//! ```text
//! read(from)  ->  Records, Records, ..., End     replay
//! fence(..)   ->  Fenced                         no earlier term can append any more
//! append(..)  ->  Progress::committed passes it  a client may be answered
//!                 Progress::drained passes it    pages, claims and other shards may depend on it
//! trim(below)                                    a checkpoint stands in for those records
//! ```

use baton_protocol::Tick;
use baton_protocol::store::{StoreOp, Version};
use bytes::Bytes;

/// Every method may add to `out`, and the caller carries that out in order.
pub trait Log {
    /// Asks for the next records from this position on. It is answered by one [`Event::Records`], or by
    /// [`Event::End`] if there are none.
    fn read(&mut self, now: Tick, from: u64, out: &mut Vec<Output>);

    /// Puts the term's first record where [`Event::End`] said, and shuts all earlier terms out for ever.
    /// It is answered by [`Event::Fenced`] or [`Event::Outrun`].
    fn fence(&mut self, now: Tick, position: u64, record: Bytes, out: &mut Vec<Output>);

    /// Adds a record at the next position. At most [`Log::window`] are not committed at any time.
    fn append(&mut self, now: Tick, position: u64, record: Bytes, out: &mut Vec<Output>);

    /// Something waits for the records below this position to be drained, so that is not put off.
    fn need_drained(&mut self, below: u64);

    /// The stored claim names a checkpoint that covers the records below this position.
    fn trim(&mut self, below: u64, out: &mut Vec<Output>);

    /// The answer to an [`Output::Store`] that has not been cancelled.
    fn stored(&mut self, now: Tick, tag: Tag, answer: Answer, out: &mut Vec<Output>);

    /// Called after each batch of inputs and appends. Returns when to call it again at the latest.
    fn poll(&mut self, now: Tick, out: &mut Vec<Output>) -> Option<Tick>;

    fn progress(&self) -> Progress;

    /// How many appends may be uncommitted at once. It is zero while the log can take none.
    fn window(&self, now: Tick) -> usize;
}

/// Neither position ever falls, and `drained <= committed`. Both are zero before the fence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The records below it are durable, and known to be whole: a successor finds them all, or does not serve.
    pub committed: u64,
    /// The same holds of the records below it for somebody who has only the store.
    pub drained: u64,
}

/// Chosen by the log, to pair an answer with its operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(pub u64);

#[derive(Debug)]
pub enum Output {
    /// The caller repeats it until it has an [`Answer`]. A put that seems lost is read back, and has won if
    /// its own bytes are there.
    Store {
        tag: Tag,
        op: StoreOp,
    },
    /// The answer is not wanted. The operation may still happen.
    Cancel(Tag),
    Event(Event),
}

#[derive(Debug)]
pub enum Answer {
    Found(Bytes, Version),
    Missing,
    Won(Version),
    Lost,
    Deleted,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// At least one record. The first is at the position that was asked for, and the others follow it.
    Records(Vec<Bytes>),
    /// The log ends at the position that was asked for, and nothing is known to have been lost beyond it.
    End,
    /// The fence is committed and drained. The first append has this position.
    Fenced { next: u64 },
    /// An earlier term has added a record since [`Event::End`]. The caller reads on from there.
    Outrun,
    /// A later term has the log. Nothing more is committed.
    Deposed,
    /// The log cannot be served. The caller first makes sure that no successor has trimmed this object.
    Damaged { key: String, why: String },
}
