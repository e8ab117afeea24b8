//! Read capabilities: which client may cache what, and how a capability is taken back. None of it
//! is logged; a successor waits out one read lease instead.

mod cap_table;
mod exported_caps;
mod facts;
mod listings;
mod revocation;
mod thinning;

use std::collections::BTreeMap;

use baton_protocol::message::Cap;
use baton_protocol::{Id, Tick};
use rustc_hash::FxHashMap;

use self::cap_table::CapTable;
pub use self::facts::Facts;
pub use self::listings::Listings;
use self::revocation::{Contention, Revocation};
use crate::context::Context;
use crate::sessions::Sessions;
use crate::timing::Timing;

/// However low the limit is, there may be this many more capabilities while recalls catch up.
const OVERSHOOT_MIN: usize = 4096;
/// With more tables than this, the small ones are swept in every tick.
const TABLES_KEPT: usize = 8192;

pub struct Caps {
    timing: Timing,
    /// By home directory.
    tables: BTreeMap<Id, CapTable>,
    /// Where the search for tables that nobody needs goes on.
    swept: Id,
    /// The sum over all the tables.
    capabilities: usize,
    revocations: BTreeMap<Cap, Revocation>,
    revocations_made: u64,
    /// The revocations under way, by the number that a client's answer quotes.
    by_number: FxHashMap<u64, Cap>,
    contended: BTreeMap<Cap, Contention>,
    next_calming: Tick,
}

impl Caps {
    pub fn new(timing: Timing) -> Caps {
        Caps {
            timing,
            tables: BTreeMap::new(),
            swept: Id::ROOT,
            capabilities: 0,
            revocations: BTreeMap::new(),
            revocations_made: 0,
            by_number: FxHashMap::default(),
            contended: BTreeMap::new(),
            next_calming: Tick(0),
        }
    }

    pub fn count(&self) -> usize {
        self.capabilities
    }

    /// Whether grants have outrun the recalls. A thief can see to that, by always having a colder
    /// directory than the one in which it hoards.
    pub fn is_overfull(&self, limit: usize) -> bool {
        self.capabilities > limit.saturating_add(OVERSHOOT_MIN.max(limit / 4))
    }

    /// Recalls a few of the coldest directories, if there are more capabilities than the limit.
    ///
    /// Changes wait for a recall, so none follows another before they have had their turn. Otherwise
    /// one slow reader could keep them out for ever.
    pub fn shed(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        // A move carries every table, also those that are empty or whose clients have left.
        for _ in 0..(self.tables.len() / TABLES_KEPT).min(8) {
            self.sweep_up_to(sessions, cx.now(), 64);
        }
        for _ in 0..16 {
            if self.capabilities > cx.config.limits.capabilities
                && let Some(coldest) = self.sweep(sessions, cx.now())
                && !self.is_wanted(Cap::Home(coldest), cx.now())
            {
                self.recall(cx, sessions, coldest);
            }
        }
    }

    pub fn check_invariants(&self) {
        self.tables.values().for_each(CapTable::check_invariants);
        assert_eq!(
            self.capabilities,
            self.tables.values().map(|it| it.capabilities).sum::<usize>()
        );
        assert_eq!(self.by_number.len(), self.revocations.len());
        for (cap, revocation) in &self.revocations {
            assert_eq!(self.by_number.get(&revocation.number), Some(cap));
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::message::{Request, Rights, ToClient};
    use baton_protocol::{Op, Seq, SessionId};

    use super::*;
    use crate::interface::LinkId;
    use crate::testkit::*;
    use crate::waiting::Admitted;

    #[test]
    fn a_change_waits_for_a_silent_holder_exactly_until_its_lease_ends() {
        let (mut cx, mut sessions, session) = (context(), Sessions::default(), SessionId(1));
        let (mut caps, cap) = (Caps::new(cx.timing()), Cap::Inode(directory()));
        sessions.link(&mut cx, LinkId(0), identity(session), ToClient::Resumed);
        let client = sessions.id_of(session).unwrap();
        sessions.renew(&mut cx, client, 0);
        caps.grant(cap, client, cx.now());

        for is_free in [false, false, true] {
            caps.expire(&mut cx, &mut sessions);
            assert_eq!(caps.clear(&mut cx, &mut sessions, &[cap], |_| None).is_ok(), is_free);
            caps.check_invariants();
            pass(&mut cx, LEASE / 2);
        }
    }

    #[test]
    fn the_tables_of_a_client_that_has_left_do_not_pile_up() {
        let (mut cx, mut sessions) = (context(), Sessions::default());
        let mut caps = Caps::new(cx.timing());
        for serial in 0..3 * TABLES_KEPT as u64 {
            let dir = Id::ROOT.subdirectory(serial, baton_protocol::Ino(2));
            caps.grant(Cap::Inode(dir), crate::ids::ClientId(0), cx.now());
        }
        for _ in 0..200 {
            pass(&mut cx, LEASE / 2);
            caps.shed(&mut cx, &mut sessions);
        }
        assert!(caps.tables.len() < TABLES_KEPT);
        caps.check_invariants();
    }

    #[test]
    fn a_sync_of_a_directory_does_not_wait_for_the_recalls_of_later_grants() {
        let (mut cx, mut sessions, session) = (context(), Sessions::default(), SessionId(1));
        let (mut caps, dir, link) = (Caps::new(cx.timing()), directory(), LinkId(0));
        sessions.link(&mut cx, link, identity(session), ToClient::Resumed);
        let client = sessions.id_of(session).unwrap();
        let (seq, op, handled) = (Seq(1), Op::CatchUp { id: dir }, Vec::new());
        let request = Request {
            seq,
            answered_below: seq,
            age: 0,
            handled,
            permit: None,
            has_locks: false,
            op,
        };
        let (rights, since, heard) = (Rights::ALL, cx.now(), cx.served());
        let sync = Admitted {
            author: Default::default(),
            is_let_in: true.into(),
            client,
            link,
            session,
            rights,
            request,
            arrived: 1,
            since,
            heard,
            charged: 0,
        };

        for is_over in [false, true] {
            make_durable(&mut cx);
            sessions.link(&mut cx, link, identity(session), ToClient::Resumed);
            sessions.renew(&mut cx, client, 0);
            caps.grant(Cap::Inode(dir), client, cx.now());
            caps.recall(&mut cx, &mut sessions, dir);
            assert!(caps.is_revoking(Cap::Home(dir)));
            assert_eq!(caps.clear_old_times(&mut cx, &mut sessions, (&sync, 1)).is_ok(), is_over);
            pass(&mut cx, LEASE);
            caps.sweep(&sessions, cx.now());
        }
    }
}
