//! Homes that have lost their sponsor, as in a takeover. Nothing in them may be used, but most of it is still true.
//!
//! The first call that misses one asks for all of its owner's at once, by the hashes of their listings. The
//! answer is made of ordinary grants. So the shelf only saves sending what they describe: a listing with the
//! same hash, and the layout of a file with the same inode.

use std::cmp::Reverse;

use baton_protocol::pack::Part;
use baton_protocol::{GUESSES_MAX, Id};

use super::Cache;
use super::home::Home;

/// The most homes that one miss reclaims.
const RECLAIMS_MAX: usize = 4 * GUESSES_MAX;

impl Cache {
    pub(super) fn shelve(&mut self, id: Id, mut home: Home) {
        self.stale.extend(home.told(id));
        if home.unused_until.is_none() {
            home.retire();
            self.unreclaimed.extend(home.is_listed().then_some(id));
            self.shelf.insert(id, home);
        }
    }

    pub(super) fn unshelve(&mut self, id: Id) -> Option<Home> {
        self.unreclaimed.remove(&id);
        self.shelf.remove(&id)
    }

    /// If `missed` has yet to be asked for again, returns it with those that go along, the latest used first.
    pub fn take_reclaims(
        &mut self,
        missed: Id,
        goes_along: impl Fn(Id) -> bool,
    ) -> Vec<(Id, Part)> {
        if !self.unreclaimed.contains(&missed) {
            return Vec::new();
        }
        let mut dirs =
            Vec::from_iter(self.unreclaimed.iter().copied().filter(|it| goes_along(*it)));
        if dirs.len() == 1 {
            // The call itself will fetch it.
            return Vec::new();
        }
        dirs.sort_by_cached_key(|dir| (*dir != missed, Reverse(self.shelf[dir].used), *dir));
        let reclaim = |dir| {
            self.unreclaimed.remove(&dir);
            Some((dir, self.shelf.get_mut(&dir)?.hash_listing()?))
        };
        dirs.into_iter().take(RECLAIMS_MAX).filter_map(reclaim).collect()
    }
}
