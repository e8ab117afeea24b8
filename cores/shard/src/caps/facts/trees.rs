//! Guesses: the directories below one that was asked for, told and granted in one reply.

use std::collections::VecDeque;

use baton_protocol::codec::encoded_len;
use baton_protocol::message::{Cap, Fact};
use baton_protocol::pack::Part;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{BRANCHES_GUESSED, Entry, GUESSES_MAX, Id, Kind, Name, Scope};
use rustc_hash::FxHashSet;

use super::Facts;
use crate::format::PageId;
use crate::waiting::{Halt, Wait};

/// The most directories that are considered for one reply.
const CANDIDATES_MAX: usize = 2 * GUESSES_MAX;
const REPLY_BYTES: usize = 256 << 10;
/// A shorter listing is cheaper to send than to fetch from a gateway.
const PACKED_MIN: usize = 1 << 10;
/// Hashing so many bytes costs about as much as stepping over a key.
const HASHED_PER_KEY: usize = 128;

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

    /// A lookup in `dir` has found `entry`. If that is a popular directory, or a symlink to one beside it, tells
    /// the next steps of the path too.
    pub fn rest_of_a_path(&mut self, dir: Id, entry: Entry, scope: &Scope) -> Option<()> {
        if !self.cx.quarantine.is_empty() || !self.is_stored(dir) {
            return None;
        }
        let (name, next) = match entry.kind {
            Kind::Symlink if entry.id.home() == dir => {
                let target = self.view.inode(entry.id).ok()?.target;
                let step = target.slice_ref(target.split(|byte| *byte == b'/').next()?);
                let (name, next) =
                    self.view.name(dir, Name::try_from(step).ok()?.hashed()).ok()??;
                (Some(name), next)
            }
            _ => (None, entry),
        };
        self.listings.demand(next.id, false, self.now).filter(|it| it.is_popular())?;
        if let Some(name) = name.filter(|_| !self.has_listed(dir)) {
            self.known_name(dir, name, Some(next), true);
        }
        if self.guesses.iter().all(|(guessed, _)| *guessed != next.id) {
            self.trees([next.id].into(), scope, false);
        }
        Some(())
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

    /// Grants again what a client had from a predecessor, or by an earlier link. Returns the pages that it has lacked.
    pub fn reclaim(&mut self, had: &[(Id, Part)]) -> Vec<PageId> {
        let (mut met, mut missing) = (FxHashSet::default(), Vec::new());
        for &(dir, listing) in had.iter().filter(|(dir, _)| met.insert(*dir)) {
            if self.guessed_bytes < REPLY_BYTES
                && self.cx.quarantine.is_empty()
                && !self.view.budget.is_half_spent()
                && let Err(Halt::Wait(Wait::Page(page))) = self.grant_again(dir, listing)
            {
                missing.push(page);
            }
        }
        missing
    }

    fn grant_again(&mut self, dir: Id, had: Part) -> Result<(), Halt> {
        if !dir.is_directory() || !self.cx.owns(dir) || !self.may_tell_unasked(dir)? {
            return Ok(());
        }
        let has_room = self.listings.has_bytes_for_guesses(self.now);
        let inode = self.view.inode(dir)?;
        let Some(encoded) = self.encoded(dir)?.filter(|_| inode.nlink > 0) else { return Ok(()) };
        let is_same = encoded.part.unwrap_or_else(|| Part::of(&encoded.bytes)) == had
            || is_off(Defence::ReclaimedListingsAreCompared);
        let (listing, left_out) = (encoded.bytes.clone(), encoded.left_out.clone());
        let packed = encoded.part.filter(|_| listing.len() >= PACKED_MIN);
        if packed.is_none() {
            self.view.budget.charge_turn(listing.len() / HASHED_PER_KEY);
        }
        let fact = match is_same.then_some(had).or(packed) {
            Some(listing) => Fact::Pack { dir, listing, granted: true },
            None if !has_room => return Ok(()),
            None => {
                self.guessed_bytes += listing.len();
                Fact::Listing { dir, listing, granted: true }
            }
        };
        self.guessed_bytes += inode.xattrs.iter().map(encoded_len).sum::<usize>();
        self.known_inode(dir, inode, None);
        self.tell_listing(fact, (dir, left_out));
        Ok(())
    }

    /// What nobody waits for must not make its reply wait for the log, or show an edit that could be lost.
    fn is_stored(&self, dir: Id) -> bool {
        let cx = self.cx;
        cx.state.own.dirty.homes.get(&dir).is_none_or(|it| it.latest <= cx.log.committed)
            && cx.log_refusal().is_none()
            && self.view.own.buffering(dir).is_none()
    }

    fn may_tell_unasked(&self, dir: Id) -> Result<bool, Halt> {
        let now = self.now;
        Ok(self.is_stored(dir)
            && self.is_worth_listing(dir)
            && [Cap::Inode(dir), Cap::Home(dir)].iter().all(|it| self.caps.may_grant(*it, now))
            && self.may_list(dir)?)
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
        if !self.may_tell_unasked(dir)? {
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
