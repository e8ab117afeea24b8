//! A note in the data store of how far a shard's log has come.
//!
//! A log that has lost its end, or that has been put back from an older copy, looks whole from
//! inside. Served like that, it would take every newer block for garbage. The anchor lives with the
//! blocks, so it is not rolled back with the metadata, and a replay that stops short of it is refused.
//!
//! Only positions that are durable are written, so a late write can make it too low, but never too high.

use baton_protocol::codec::{seal, unseal};
use baton_protocol::store::Condition;
use baton_protocol::{ShardId, Tick};

use crate::interface::Config;
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::state::Lsn;

pub fn anchor_key(shard: ShardId) -> String {
    format!("data/anchor.{shard}")
}

/// The position that replay must reach. An anchor that is missing or corrupt demands nothing, and
/// is soon written anew.
pub fn position_in(shard: ShardId, answer: Answer) -> u64 {
    let Answer::Found(body, _) = answer else { return 0 };
    unseal(&anchor_key(shard), &body).map_or(0, |(position, _): (u64, u64)| position)
}

/// Keeps the anchor close behind the log. Nothing waits for its writes.
#[derive(Default)]
pub struct Anchor {
    is_writing: bool,
    /// When the last write began, and the last edit that it covered.
    last: Option<(Tick, Lsn)>,
}

impl Anchor {
    /// All records before `position` are in the store, and they hold the edits up to `durable`.
    pub fn poll(
        &mut self,
        now: Tick,
        (position, durable): (u64, Lsn),
        config: &Config,
        io: &mut Io,
    ) {
        let is_due = self.last.is_none_or(|(at, covered)| {
            now - at >= config.timing().anchor_interval(covered < durable)
        });
        if is_due && !self.is_writing {
            (self.is_writing, self.last) = (true, Some((now, durable)));
            let key = anchor_key(config.id);
            // The time shows `baton adopt` that a shard lives, even while its log stands still.
            let body = seal(&key, &(position, now.0));
            io.put(Purpose::Log(LogIo::WriteAnchor), key, body, Condition::Always);
        }
    }

    pub fn written(&mut self) {
        self.is_writing = false;
    }
}
