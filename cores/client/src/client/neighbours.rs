//! Ties the client's write lease to those of the other clients of its machine.

use baton_protocol::Tick;

use super::Core;
use crate::files::Buffers;
use crate::turn::Turn;

impl Core {
    /// Returns until when the client's locks are sure to stand. If it expires sooner, it keeps the exclusive
    /// ones until then all the same.
    pub fn announce_locks(&mut self, has_exclusive: bool) -> Tick {
        let turn = &mut self.session.turn;
        turn.write_lease.announce(has_exclusive, turn.now)
    }

    /// No neighbour has read what was announced before the last expiry, so those locks can go.
    pub fn withdraw_old_announcements(&mut self) {
        self.session.turn.write_lease.withdraw_old_announcements();
        self.judge_claims(|core| core.files.poll_all(&mut core.session));
    }

    /// The neighbours' exclusive locks are sure to stand until then. The client makes no change that could outlast one.
    pub fn follow_neighbours(&mut self, until: Tick) {
        let Turn { write_lease, now, .. } = &mut self.session.turn;
        let doubted = write_lease.doubts_neighbours(*now);
        write_lease.follow_neighbours(until);
        if doubted && !write_lease.doubts_neighbours(*now) {
            self.judge_claims(|core| core.files.poll_all(&mut core.session));
        }
    }

    /// A neighbour has lost an exclusive lock. The client expires, but stores the writes that have returned.
    pub fn expire_with_a_neighbour(&mut self) {
        self.expire(Buffers::Spared);
    }
}
