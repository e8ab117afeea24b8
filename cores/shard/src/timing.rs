//! Every interval of the shard that follows from the two leases, and how they must relate.

use std::time::Duration;

use baton_protocol::{Leases, stretch_for_drift};

/// The shard's intervals. They scale with the leases, so that tests can shrink them all at once.
#[derive(Clone, Copy, Debug)]
pub struct Timing(Leases);

impl Timing {
    pub fn new(leases: Leases) -> Timing {
        Timing(leases)
    }

    /// Panics if an interval has been tuned so that a protocol which relies on it cannot work.
    pub fn check_relations(self) {
        let (lease, tick) = (self.read_lease(), self.tick());
        assert!(self.claim_lease() <= lease, "a read of the claim promises no more than an append");
        assert!(self.writer_silence() >= lease, "a writer may buffer until its read lease ends");
        assert!(self.orphan_life() >= self.write_lease(), "an orphan outlasts a hold in transit");
        assert!(tick <= self.longest_step(), "an idle shard's time counts as served");
        assert!(4 * self.heartbeat() <= lease, "one slow append does not end the shard's lease");
        assert!(2 * self.claim_poll() <= self.claim_lease(), "reads of the claim overlap");
        assert!(4 * tick <= self.contention(), "waiting changes renew their marks in time");
        assert!(2 * self.callback_resend() <= self.writer_silence(), "a writer is asked twice");
        assert!(self.crowded_renewal() <= self.write_lease() / 2, "holds are renewed in time");
        assert!(
            self.move_notice() + self.announcement() <= self.unnotified_wait(),
            "a live exporter is heard in time"
        );
        assert!(
            self.precopy_limit() + tick <= self.offer_life(),
            "a slow precopy ends in an export"
        );
        assert!(self.offer_life() <= self.acceptance_life(), "an importer outwaits the offer");
        assert!(self.offer_life() <= self.operator_move_wait(), "an operator outwaits the offer");
    }
}

/// Leases.
impl Timing {
    /// How long a client may use its capabilities after it last heard from the shard.
    pub fn read_lease(self) -> Duration {
        self.0.read
    }

    /// How long a hold lasts after the last request that named it.
    pub fn write_lease(self) -> Duration {
        self.0.write
    }

    /// What a read of the claim is good for. It is short, because a successor can claim only once
    /// it has noticed the failure, whereas the last append was made before.
    pub fn claim_lease(self) -> Duration {
        self.0.read * 9 / 16
    }
}

/// Housekeeping.
impl Timing {
    /// How long bulk work gives way to a busy shard before one step of it is let through.
    pub fn bulk_wait(self) -> Duration {
        self.0.read / 8
    }

    /// How often the shard looks at its timers.
    pub fn tick(self) -> Duration {
        self.0.read / 64
    }

    /// A longer gap between two steps means that the process was not running, and does not count as
    /// time served.
    pub fn longest_step(self) -> Duration {
        self.0.read / 8
    }
}

/// The log.
impl Timing {
    /// How often an idle shard appends, which renews its own lease.
    pub fn heartbeat(self) -> Duration {
        self.0.read / 8
    }

    /// However slow an append was, the shard takes changes for this long after it, if it has any lease.
    /// That covers the next append too, unless they take so long that holds would age in the meantime.
    pub fn service_after_append(self, usual: Duration) -> Duration {
        self.0.read / 2 + usual.min(self.0.write / 4)
    }

    /// What a record adds to the shard's lease, if an append and a read of the claim take so long. It is
    /// nothing unless the leases from both have gaps. As above, it covers the next append too.
    pub fn lease_extension(self, append: Duration, claim_read: Duration) -> Duration {
        match append > self.0.read / 2 && claim_read > self.0.read / 4 {
            true => append + append.min(self.0.write / 4),
            false => Duration::ZERO,
        }
    }

    /// The store may say no for this long before calls fail, as while keys are replaced or a server
    /// gives up its ballast. A call may have waited a read lease for something else before.
    pub fn refusal_patience(self) -> Duration {
        self.0.read / 2
    }

    /// How often a shard whose log is refused tells the others. They believe it for four times as long.
    pub fn refusal_notice(self) -> Duration {
        self.0.read / 16
    }

    /// How long a read waits for a writer or for a bundle while the store refuses the log. It is long
    /// enough for a dead writer to fall silent.
    pub fn refused_read_wait(self) -> Duration {
        self.writer_silence() + self.0.read / 8
    }

    /// How long a shard goes on appending while it cannot note the log's end.
    pub fn end_patience(self, append: Duration) -> Duration {
        self.0.write / 4 + append
    }

    /// How often the shard reads its claim, to see whether a successor wants it.
    pub fn claim_poll(self) -> Duration {
        self.0.read / 8
    }

    /// For how long each step of a move puts off a checkpoint.
    pub fn checkpoint_delay(self) -> Duration {
        self.0.read / 8
    }
}

/// Predecessors of release 0.2.0.
impl Timing {
    /// How long a successor waits before it fences blind. Its predecessor answers early only under a
    /// lease from the claim. A witness then takes a quarter of a read lease to notice that it has been left
    /// with edits, and is given another to deposit them.
    pub fn blind_wait(self) -> Duration {
        stretch_for_drift(self.claim_lease() + self.0.read / 4) + self.0.read / 4
    }
}

/// Readers.
impl Timing {
    /// For how long a capability is withheld after a change last wanted it, and a directory is not
    /// listed whole after one of its names changed.
    pub fn contention(self) -> Duration {
        self.0.read / 2
    }

    /// A directory that has changed within this time is expected to change again.
    pub fn change_memory(self) -> Duration {
        self.0.read * 30
    }

    /// A notice to one of a crowd waits no longer for its turn. A client that is using its cache has renewed
    /// its lease by then, and has had the notice with the answer.
    pub fn notice_wait(self) -> Duration {
        self.0.read / 2
    }

    /// For so long a stripe's subdirectories stay as they are for the clients that count them.
    pub fn longest_pause(self) -> Duration {
        self.0.read / 4
    }

    /// A mount follows the move of a directory that it has used within this time.
    pub fn directory_in_use(self) -> Duration {
        self.0.read * 3
    }

    /// A reader is called slow only if it has had this long to answer a revocation. Among thousands of idle
    /// clients, some leases are always about to end.
    pub fn time_to_answer(self) -> Duration {
        self.0.read / 4
    }

    /// How long it is remembered that a directory's old times are gone. A sync that waits for that is
    /// woken by the end of a revocation, which may come a read lease later.
    pub fn old_times_memory(self) -> Duration {
        self.0.read * 2
    }

    /// How long past the end of its lease a client that came with a move may take to link.
    pub fn adopted_client_wait(self) -> Duration {
        self.0.read * 30
    }
}

/// Writers.
impl Timing {
    /// A buffering writer that has been unheard for this long has stopped buffering, so readers
    /// need not wait for it.
    pub fn writer_silence(self) -> Duration {
        self.0.read
    }

    /// A client that is using the shard, or waiting for it, speaks at least this often.
    pub fn renewal_gap(self) -> Duration {
        self.0.read * 3 / 4
    }

    /// A crowd of writers that is finding a new owner is over once none has come for this long.
    pub fn arrival_gap(self) -> Duration {
        self.0.read * 3 / 4
    }

    /// How long after a flush the shard has the file's holders catch up, if the writer has not.
    /// A writer does that after a quarter of a read lease.
    pub fn announcement_patience(self) -> Duration {
        self.0.read / 2
    }

    /// How long a flush request or a recall stays unanswered before it is sent again.
    pub fn callback_resend(self) -> Duration {
        self.0.read / 8
    }

    /// How long a writer has before its flush is overdue, and how often it is reminded from then on.
    pub fn reminder(self) -> Duration {
        self.0.read
    }

    /// The most time that one prompt canary vouches for.
    pub fn canary_reach(self) -> Duration {
        self.0.read * 2
    }

    /// How long a writer has for a flush: a write lease, and what the store needs for a mount's
    /// buffers if it takes `one_block` for each. Those are 64 whole blocks one after another at most,
    /// or 4,096 small ones of which 64 are sent at once.
    pub fn flush_limit(self, one_block: Duration) -> Duration {
        self.0.write + one_block * 64
    }

    /// A hold's silence is logged once its session has been unheard for this long, and again whenever
    /// it has grown by a read lease.
    pub fn notable_silence(self) -> Duration {
        self.0.read * 3 / 2
    }

    /// The same for a session that a successor has not heard at all, from the end of its grace.
    pub fn absence(self) -> Duration {
        self.0.read / 8
    }

    /// The most silence that a shard logs unless it has inherited as much. The rest of the lease lets the
    /// holder find a successor.
    pub fn inherited_silence(self) -> Duration {
        self.0.write.saturating_sub(self.0.read * 2)
    }

    /// The age at which the shard renews a hold by itself for a client whose link is too full to do
    /// so.
    pub fn crowded_renewal(self) -> Duration {
        self.0.write / 4
    }

    /// How long a transaction waits for a reader, with its earlier parts hidden from everybody, before
    /// it gives way and has its client wait instead.
    pub fn hidden_wait(self) -> Duration {
        self.0.read / 16
    }

    /// How long a lock is kept for the waiter whose turn it is, besides the time for a few appends.
    /// The waiter may have to flush and to take a hold first.
    pub fn lock_turn(self) -> Duration {
        self.0.read / 4
    }

    /// How long a successor lets the waiters for locks come back before it serves any. Each asks four times in a read lease.
    pub fn lock_gathering(self) -> Duration {
        self.0.read / 2
    }

    /// How long a live exporter is given to tell a writer that its file has moved.
    pub fn move_notice(self) -> Duration {
        self.0.read / 4
    }

    /// How long a writer is excused while its exporter is unheard. It is longer than any takeover,
    /// so an exporter that is unheard for longer is merely cut off from this shard.
    pub fn unnotified_wait(self) -> Duration {
        self.0.read * 2
    }

    /// How long an unlinked file without a hold is kept. Any client that has it open, and is within
    /// its lease, has taken a hold by then.
    pub fn orphan_life(self) -> Duration {
        self.0.write + self.0.read
    }

    /// A window of a file is at rest, and may be compacted, once it has been unwritten for this
    /// long.
    pub fn window_rest(self) -> Duration {
        self.0.read * 2
    }
}

/// Transactions.
impl Timing {
    /// How long a coordinator waits for an answer before it sends its command again.
    pub fn txn_resend(self) -> Duration {
        self.0.read / 16
    }

    /// How long a transaction may go without a verdict, if the store takes `one_append` for each
    /// record. The largest has 64 commands to prepare, one after another, and each needs two.
    pub fn txn_limit(self, one_append: Duration) -> Duration {
        self.0.write + one_append * 128
    }

    /// How long a name is kept for the next rename in its queue, besides the time for a few
    /// appends.
    pub fn rename_turn(self) -> Duration {
        self.0.read / 4
    }
}

/// Snapshots.
impl Timing {
    /// The longest that an attempt holds changes up, if the store takes `one_append` for each record.
    pub fn freeze(self, one_append: Duration) -> Duration {
        (self.0.read / 16 + one_append * 8).min(self.0.read)
    }

    /// The same for moves, while writers flush, and then for transactions, while the old ones end.
    pub fn drain(self, one_append: Duration) -> Duration {
        self.freeze(one_append) * 4
    }

    /// How long a transaction of so many parts may go without a verdict while a snapshot waits for it.
    pub fn hurried_txn_limit(self, one_append: Duration, parts: usize) -> Duration {
        (self.hidden_wait() + one_append * 3 * parts as u32).min(self.txn_limit(one_append))
    }

    /// How long a request for a snapshot may go unanswered, or a schedule unmet.
    pub fn snapshot_wait(self) -> Duration {
        self.0.write + self.0.read * 4
    }
}

/// Routing and moves.
impl Timing {
    /// A shard that has not been heard to serve for this long is away. It has missed two announcements.
    pub fn peer_silence(self) -> Duration {
        self.announcement() * 5 / 2
    }

    /// How long the clients of a shard that is back take to find it, and to follow its redirects.
    pub fn redirection(self) -> Duration {
        self.0.read * 2
    }

    /// How long a count of the volumes' usage waits for a shard that does not answer.
    pub fn census_patience(self) -> Duration {
        self.0.read / 2
    }

    /// How often a shard tells the others what it owns.
    pub fn announcement(self) -> Duration {
        self.0.read / 2
    }

    /// How long a request waits for news of its owner before it is sent to each shard in turn.
    pub fn routing_wait(self) -> Duration {
        self.0.read / 2
    }

    /// A hold that has not been renewed for this long has its silence logged, whatever else its
    /// client says.
    pub fn overdue_renewal(self) -> Duration {
        self.0.write / 2
    }

    /// A shard whose append has taken longer than this accepts no subtree.
    pub fn healthy_append(self) -> Duration {
        self.0.read / 8
    }

    /// Chunks that are logged later than this after the offer prolong it no more.
    pub fn longest_precopy(self) -> Duration {
        self.0.read * 2
    }

    /// How long after its offer, or its last chunk, an exporter stops sending keys ahead, and exports the rest.
    pub fn precopy_limit(self) -> Duration {
        self.0.read / 8 * 3
    }

    /// How often the log's anchor is written, depending on whether there have been edits since.
    pub fn log_end_copy_interval(self, has_edits: bool) -> Duration {
        self.0.read / if has_edits { 8 } else { 2 }
    }

    /// How long after either an exporter drops a move that it has not committed.
    pub fn offer_life(self) -> Duration {
        self.0.read / 2
    }

    /// How long an importer expects a subtree after it last heard of the move.
    pub fn acceptance_life(self) -> Duration {
        self.0.read / 2
    }

    /// How long an exporter first waits before it sends a bundle again. The wait then doubles three
    /// times.
    pub fn bundle_resend(self) -> Duration {
        self.0.read / 16
    }

    /// How long an operator's move may wait for an importer that is not ready.
    pub fn operator_move_wait(self) -> Duration {
        self.0.read * 8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_relations_hold_for_leases_of_any_length() {
        for nanos in (0..1000).chain([1_000_003, 2_000_000_000, 3_600_000_000_000]) {
            let read = Duration::from_nanos(nanos);
            Timing::new(Leases { read, write: read * 10 }).check_relations();
        }
    }
}
