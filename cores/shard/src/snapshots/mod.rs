//! Taking a snapshot at one moment on all shards, and telling them which to keep.
//!
//! The owner of a volume's top directory **leads**. Every shard is a **member**, and so is the leader.
//!
//! 1. The leader draws an era, and has the store take that.
//! 2. **Flush.** Each member has its writers flush what they had buffered, since `close` commits nothing.
//!    From now on it puts moves off.
//! 3. **Drain.** Each lets its transactions end, aborts those that linger, and begins no more.
//! 4. **Freeze.** Each makes changes wait, and answers with a ticket and the regions that it owns.
//! 5. **End.** Once those cover the volume, each ends the era and thaws, but only if nothing has happened
//!    since its ticket. So there was a moment at which all were as the snapshot has them.
//! 6. When the store has that of each, the leader names the snapshot.
//!
//! Changes wait for one round trip, and for no write to the store. Reads do not wait. An attempt that is
//! disturbed is given up, and the next has a new era. **Notices** tell the members of that, and of
//! deletions. They are repeated until each shard has logged them.

mod leader;
mod member;
mod notices;

use std::collections::VecDeque;

use baton_protocol::{Id, Level, Region, ShardId};

pub use self::leader::Leader;
use self::member::Member;
use self::notices::Notices;
use crate::commit::Clients;
use crate::context::{Context, Frozen};
use crate::peer::{Message, SnapshotMessage, Ticket};

#[derive(Default)]
pub struct Snapshotting {
    pub leader: Leader,
    member: Member,
    notices: Notices,
    post: Post,
}

/// The way to all shards, this one included.
#[derive(Default)]
struct Post {
    local: VecDeque<(Id, SnapshotMessage)>,
    tickets: u64,
}

impl Post {
    fn send(&mut self, cx: &mut Context, to: ShardId, volume: Id, message: SnapshotMessage) {
        match to == cx.config.id {
            true => self.local.push_back((volume, message)),
            false => cx.io.tell(to, Message::Snapshot(volume, message)),
        }
    }

    fn draw_ticket(&mut self, cx: &Context) -> Ticket {
        self.tickets += 1;
        (cx.log.term, self.tickets)
    }
}

/// A shard that has heard of no peers yet still has itself.
fn all_shards(cx: &Context, peers: &[ShardId]) -> Vec<ShardId> {
    peers.iter().copied().filter(|it| *it != cx.config.id).chain([cx.config.id]).collect()
}

impl Snapshotting {
    pub fn hear(&mut self, cx: &mut Context, from: ShardId, volume: Id, message: SnapshotMessage) {
        let Snapshotting { leader, member, notices, .. } = self;
        // The leader has that level, so the cluster has.
        cx.io.raise_level(Level::L15);
        match message {
            SnapshotMessage::Flush(era) => member.join(cx, (from, volume), era, Frozen::Moves),
            SnapshotMessage::Drain(era) => {
                member.join(cx, (from, volume), era, Frozen::Transactions)
            }
            SnapshotMessage::Freeze(era) => member.join(cx, (from, volume), era, Frozen::Changes),
            SnapshotMessage::End { era, ticket, eras } => {
                member.end(cx, (from, volume), (era, ticket), eras)
            }
            SnapshotMessage::Ready(era, readiness) => leader.hear((from, volume), era, readiness),
            SnapshotMessage::Notice(ticket, eras) => notices.take(cx, (from, volume), ticket, eras),
            SnapshotMessage::Noted(ticket) => notices.noted((from, volume), ticket),
        }
    }

    /// Call it at the end of each turn.
    pub fn poll(&mut self, cx: &mut Context, clients: &mut Clients, peers: &[ShardId]) {
        self.member.lapse(cx);
        if cx.store_is_full() && cx.is_serving() {
            // A shard refuses removals for a snapshot's sake until it hears of its deletion.
            self.notices.send(cx, &mut self.post, &self.leader, peers);
        }
        while cx.is_serving() {
            self.leader.poll(cx, &mut self.post, peers);
            self.member.poll(cx, &mut self.post, clients);
            let Some((volume, message)) = self.post.local.pop_front() else { break };
            self.hear(cx, cx.config.id, volume, message);
        }
    }

    /// Call it now and then, while the shard serves.
    pub fn keep_house(&mut self, cx: &mut Context, peers: &[ShardId]) {
        self.notices.repeat();
        self.notices.send(cx, &mut self.post, &self.leader, peers);
        self.leader.follow_schedules(cx);
    }

    /// The importer finds an era that was drawn and has no name, and so gives it up.
    pub fn export(&mut self, region: &Region) {
        self.leader.export(region);
        self.notices.export(region);
    }

    pub fn check_invariants(&self, cx: &Context) {
        self.leader.check_invariants(cx);
        self.member.check_invariants(cx);
    }
}
