//! How a machine's users share the holds and locks that a shard allows their mount.
//!
//! A shard knows only the mount, and refuses all of its users alike. So the mount refuses a greedy one sooner.

use std::sync::Arc;

use baton_protocol::{Holdings, Id};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Seven eighths of what a shard with the default memory allows a session. The rest is for root, and for the reserves.
const LIMIT: usize = 7 << 14;
/// A user may have this much even when others have taken all.
const RESERVE: usize = 256;
/// An open file counts one. Locked ranges may take only half of a session's part.
const RANGE: usize = 2;

#[derive(Clone, Default)]
pub struct Shares(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    by_user: Holdings,
    /// How often each user has each file open. It takes one hold, however often that is.
    open: FxHashMap<(u32, Id), usize>,
}

/// Counts against a user until it is dropped.
pub struct Charge {
    shares: Shares,
    user: u32,
    what: Charged,
}

enum Charged {
    File(Id),
    Ranges(usize),
}

impl Shares {
    /// For another file, or another range.
    pub fn has_room(&self, user: u32) -> bool {
        let is_within =
            |all: &Holdings| all.of(user.into()) < RESERVE || all.has_reserve(user.into(), LIMIT);
        user == 0 || is_within(&self.0.lock().by_user)
    }

    pub fn may_open(&self, user: u32, id: Id) -> bool {
        self.has_room(user) || self.0.lock().open.contains_key(&(user, id))
    }

    pub fn charge_file(&self, user: u32, id: Id) -> Charge {
        let Table { by_user, open } = &mut *self.0.lock();
        let count = open.entry((user, id)).or_default();
        by_user.take(user.into(), usize::from(*count == 0));
        *count += 1;
        Charge { shares: self.clone(), user, what: Charged::File(id) }
    }

    pub fn charge_ranges(&self, user: u32, count: usize) -> Charge {
        self.0.lock().by_user.take(user.into(), RANGE * count);
        Charge { shares: self.clone(), user, what: Charged::Ranges(count) }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let Table { by_user, open } = &mut *self.shares.0.lock();
        let amount = match self.what {
            Charged::Ranges(count) => RANGE * count,
            Charged::File(id) => {
                let count = open.get_mut(&(self.user, id)).expect("it has been charged");
                *count -= 1;
                usize::from(*count == 0 && open.remove(&(self.user, id)).is_some())
            }
        };
        by_user.give_back(self.user.into(), amount);
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Ino;

    use super::*;

    #[test]
    fn many_greedy_users_stay_within_a_sessions_part_and_leave_room_for_another() {
        let (shares, file) = (Shares::default(), |ino| Id::ROOT.file(Ino(ino)));
        let mut charges = Vec::new();
        for user in 1..=50 {
            while shares.has_room(user) {
                charges.push(match user % 2 {
                    0 => shares.charge_ranges(user, 1),
                    _ => shares.charge_file(user, file(2 + charges.len() as u64)),
                });
            }
        }
        assert!(charges.len() < 1 << 17 && shares.has_room(51) && shares.has_room(0));
        assert!(shares.may_open(1, file(2)) && !shares.may_open(1, file(1 << 20)));
        charges.clear();
        let table = shares.0.lock();
        assert_eq!((table.by_user.total(), table.open.len()), (0, 0));
    }
}
