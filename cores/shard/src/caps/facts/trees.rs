//! Guesses: the directories below one that was asked for, told and granted in one reply.

use std::collections::VecDeque;

use baton_protocol::message::{Cap, Fact};
use baton_protocol::{BRANCHES_GUESSED, GUESSES_MAX, Id, Scope};
use rustc_hash::FxHashSet;

use super::Facts;
use crate::format::PageId;
use crate::waiting::{Halt, Wait};

/// The most directories that are considered for one reply.
const CANDIDATES_MAX: usize = 2 * GUESSES_MAX;
const REPLY_BYTES: usize = 256 << 10;
/// A shorter listing is cheaper to send than to fetch from a gateway.
const PACKED_MIN: usize = 1 << 10;

impl Facts<'_> {
    /// After the listing of a directory that a crowd uses, tells what that crowd has asked for below it.
    pub fn tree_of_a_crowd(&mut self, dir: Id, scope: &Scope) {
        if let Some(Some(encoded)) = self.listings.get(dir, self.now)
            && encoded.part.is_some()
        {
            let roots = encoded.subdirectories.iter().take(CANDIDATES_MAX).copied().collect();
            self.trees(roots, scope, false);
        }
    }

    /// Tells the nearest directories first. Unless it `explores`, it keeps to those that others have wanted.
    /// Returns the pages that it has lacked.
    pub fn trees(&mut self, mut next: VecDeque<Id>, scope: &Scope, explores: bool) -> Vec<PageId> {
        let (mut met, mut missing) = (FxHashSet::default(), Vec::new());
        let (mut told, mut bytes) = (0, 0);
        while let Some(dir) = next.pop_front()
            // A guess could meet what has killed a server, and would count as another task.
            && self.cx.quarantine.is_empty()
            && told < GUESSES_MAX
            && bytes < REPLY_BYTES
            && !self.view.budget.is_half_spent()
            && self.listings.has_bytes_for_guesses(self.now)
        {
            if !met.insert(dir) || !scope.contains(dir) {
                continue;
            }
            match self.guess(dir, explores) {
                Ok(Some(len)) => (told, bytes) = (told + 1, bytes + len),
                Err(Halt::Wait(Wait::Page(page))) => {
                    missing.push(page);
                    continue;
                }
                _ => continue,
            }
            let encoded = self.listings.get(dir, self.now).flatten();
            let below = encoded.map_or(&[][..], |it| &it.subdirectories);
            if !explores || below.len() <= BRANCHES_GUESSED {
                next.extend(
                    below.iter().take(CANDIDATES_MAX.saturating_sub(met.len() + next.len())),
                );
            }
        }
        self.guessed_bytes += bytes;
        missing
    }

    /// Returns the bytes of the listing, if the directory was told.
    fn guess(&mut self, dir: Id, explores: bool) -> Result<Option<usize>, Halt> {
        let (cx, now) = (self.cx, self.now);
        if !dir.is_directory() || !cx.owns(dir) || self.caps.is_lister(dir, self.client) {
            return Ok(None);
        }
        let Some(demand) = self.listings.demand(dir, explores, now) else { return Ok(None) };
        let is_popular = demand.is_popular();
        if !demand.allows_a_guess() {
            self.guesses.push((dir, false));
            return Ok(None);
        }
        // A guess must not make its reply wait for the log, or show an edit that could be lost.
        let is_stored =
            cx.state.own.dirty.homes.get(&dir).is_none_or(|it| it.latest <= cx.log.durable);
        if !is_stored
            || cx.log_refusal().is_some()
            || self.view.own.buffering(dir).is_some()
            || [Cap::Inode(dir), Cap::Home(dir)].iter().any(|it| !self.caps.may_grant(*it, now))
            || !self.may_list(dir)?
        {
            return Ok(None);
        }
        let inode = self.view.inode(dir)?;
        let Some(encoded) = self.encoded(dir)?.filter(|_| inode.nlink > 0) else { return Ok(None) };
        // An empty directory is as a rule about to be filled, unless it is on a search path.
        if !encoded.has_names && !is_popular {
            self.guesses.push((dir, false));
            return Ok(None);
        }
        let (len, fact) = match encoded
            .part
            .filter(|_| encoded.bytes.len() >= PACKED_MIN.min(cx.config.limits.page_bytes / 4))
        {
            Some(listing) => (0, Fact::Pack { dir, listing, granted: true }),
            None => (
                encoded.bytes.len(),
                Fact::Listing { dir, listing: encoded.bytes.clone(), granted: true },
            ),
        };
        let left_out = encoded.left_out.clone();
        self.known_inode(dir, inode, None);
        self.tell_listing(fact, (dir, left_out));
        self.guesses.push((dir, true));
        Ok(Some(len))
    }
}
