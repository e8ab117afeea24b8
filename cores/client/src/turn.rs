//! One step of the core: its time, and what the driver must do afterwards.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::message::ToShard;
use baton_protocol::{BlockId, Id, ShardId, Tick};
use bytes::Bytes;

use crate::write_lease::{NEVER, WriteLease};
use crate::{Answer, Config, Error, Inquiry, LinkId, Stale, Stats, Ticket};

#[derive(Debug)]
pub enum Effect {
    /// Connect, tell `connected`, and then pass each message to `receive`. Report failure, or the
    /// end, to `unlinked`.
    Dial(LinkId),
    Send(LinkId, ToShard),
    Close(LinkId),
    /// Only the first for a ticket counts. Another can follow [`Error::OutcomeUnknown`].
    Done(Ticket, Result<Answer, Error>),
    /// A flush has been committed to a file that another client holds. See `Op::CatchUp`.
    Watched {
        file: Id,
        /// Its writes have not returned yet.
        went_through: bool,
    },
    /// Have the upper cache ask before it next shows the file's bytes. Then tell `warned`.
    Warn(Id, Inquiry),
    /// The store has refused writes to the file, so no flush will tell its other holders of them.
    Refused(Id),
    /// Have the upper cache catch up with the file. Then tell `caught_up`, if a shard has asked.
    CatchUp(Id, Option<Inquiry>),
    /// Have the upper cache drop the file's pages and write their stores back, and tell `pages_returned`.
    TakePagesBack(Id),
    /// Store the concatenated pieces as one block, and tell `uploaded`. A block that the store has
    /// refused comes again, with the same bytes.
    Upload {
        file: Id,
        block: BlockId,
        pieces: Vec<Bytes>,
    },
    /// Have the store copy the original, and tell `uploaded`.
    Copy {
        file: Id,
        block: BlockId,
        original: baton_protocol::Original,
    },
    /// Delete a block that will never be committed. If that fails, the collector will.
    Discard {
        file: Id,
        block: BlockId,
    },
    /// Make the upper cache drop these, and tell `forgotten`.
    Forget {
        number: u64,
        stale: Vec<Stale>,
    },
    /// It is this owner's turn to take the lock for which it has queued.
    Unlocked {
        id: Id,
        owner: u64,
    },
    /// The client has expired, and a new [`Generation`] has begun.
    Expired,
    /// The shard's log lacks what this client has seen of it. The driver must stop the client.
    Forgotten {
        shard: ShardId,
    },
    /// The store has begun to refuse writes that had returned to their callers. They are kept.
    Keeping {
        why: Error,
    },
    /// Changes to the file that had returned to their callers have been dropped.
    Lost {
        file: Id,
        bytes: u64,
        why: Error,
    },
}

/// The time of the current step, and all that steps have to say to the driver.
pub(crate) struct Turn {
    pub now: Tick,
    pub wake: Tick,
    pub effects: Vec<Effect>,
    pub stats: Stats,
    pub write_lease: WriteLease,
    /// The writes that are being seen through, although their callers have gone.
    pub orphaned_writes: BTreeSet<Ticket>,
    /// Until then, what arrives may have been waiting for us while we were frozen.
    waking_until: Tick,
}

impl Turn {
    pub fn new(config: &Config) -> Turn {
        let (effects, stats, orphaned_writes) = Default::default();
        let write_lease = WriteLease::new(config.leases.write);
        Turn {
            now: Tick(0),
            wake: NEVER,
            effects,
            stats,
            write_lease,
            orphaned_writes,
            waking_until: Tick(0),
        }
    }

    /// Begins a step. Returns whether it is so overdue that the client must have been frozen.
    pub fn begin(&mut self, now: Tick, read_lease: Duration) -> bool {
        let was_frozen = now > self.now + read_lease && now - self.wake.min(now) > read_lease;
        if was_frozen {
            self.waking_until = now + read_lease / 4;
        }
        self.now = now;
        was_frozen
    }

    /// A refusal by the store that arrives now may be of any age, so it only causes another try.
    pub fn is_waking(&self) -> bool {
        self.now < self.waking_until
    }

    pub fn send(&mut self, link: LinkId, message: ToShard) {
        self.stats.messages += 1;
        self.effects.push(Effect::Send(link, message));
    }

    pub fn done(&mut self, ticket: Ticket, result: Result<Answer, Error>) {
        self.orphaned_writes.remove(&ticket);
        self.effects.push(Effect::Done(ticket, result));
    }

    pub fn wake_by(&mut self, time: Tick) {
        self.wake = self.wake.min(time);
    }

    /// Lets the caller find out what a part of a step waits for. It must wake by the result afterwards.
    pub fn take_wake(&mut self) -> Tick {
        std::mem::replace(&mut self.wake, NEVER)
    }

    /// Whether `time` has come. If not, we will be woken when it does.
    pub fn reached(&mut self, time: Tick) -> bool {
        if self.now < time {
            self.wake_by(time);
        }
        self.now >= time
    }
}
