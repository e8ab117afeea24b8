//! Asks for the directories that the cache expects to be wanted, gives back those that were not, and takes packs in.

use baton_protocol::message::{Cap, Listing, ToShard};
use baton_protocol::pack::PackId;
use baton_protocol::{GUESSES_MAX, Id, Layout, Op, Outcome, ShardId};

use super::Core;
use crate::answer::Learned;
use crate::cache::PackedLayouts;
use crate::requests::Purpose;
use crate::session::Session;
use crate::{Answer, DirPage};

/// More would stand in the way of what callers are waiting for.
const GUESSES_IN_FLIGHT: usize = 8;

impl Core {
    /// Dials the shard before anything is asked of it.
    pub fn link_early(&mut self, shard: ShardId) {
        self.session.links.dial_once(&mut self.session.turn, shard);
    }

    pub fn is_owner_crowded(&self, id: Id) -> bool {
        self.session.links.is_crowded(self.session.requests.map.owner(id))
    }

    /// A guess stays with its parent's shard, so that it keeps no other lease alive.
    pub(super) fn guess(&mut self) {
        let session = &mut self.session;
        for (dir, mut roots) in session.cache.take_wanted() {
            let owner = |id| session.requests.map.owner(id);
            roots.retain(|root| owner(*root) == owner(dir));
            if !roots.is_empty() && session.guesses_in_flight < GUESSES_IN_FLIGHT {
                session.guesses_in_flight += 1;
                session.ask(Op::Trees { dir, roots }, Purpose::Guess);
            }
        }
    }

    /// A call is about to ask about this home, which may be one of many that a broken link has cost.
    pub(super) fn reclaim(&mut self, dir: Id) {
        let session = &mut self.session;
        let owner = |id| session.requests.map.owner(id);
        for had in
            session.cache.take_reclaims(dir, |it| owner(it) == owner(dir)).chunks(GUESSES_MAX)
        {
            session.guesses_in_flight += 1;
            session.ask(Op::Reclaim { dir, had: had.to_vec() }, Purpose::Guess);
        }
    }

    pub(super) fn give_guesses_back(&mut self) {
        let Session { turn, cache, requests, upper, .. } = &mut self.session;
        // The upper cache may still have something of an earlier copy.
        let is_free =
            |dir| !upper.is_forgetting(dir) && requests.told(Cap::Home(dir)).next().is_none();
        for (link, dirs) in cache.give_back(turn, || requests.oldest_sent(), is_free) {
            for dirs in dirs.chunks(GUESSES_MAX) {
                turn.send(link, ToShard::GiveBack { dirs: dirs.to_vec() });
            }
        }
    }

    /// The pack from which the directory's listing can be had without asking a shard.
    pub fn promised_listing(&self, dir: Id) -> Option<PackId> {
        self.session.cache.promised_listing(dir)
    }

    /// The listings to fetch on a guess, while a caller waits for this directory's.
    pub fn promised_siblings(&mut self, dir: Id) -> Vec<PackId> {
        self.session.cache.promised_siblings(dir)
    }

    pub fn unpack_listing(&mut self, pack: PackId, listing: Listing) {
        self.session.cache.unpack_listing(pack, listing);
    }

    /// Answers the `Lookup` or `ReadDir` that a listing was fetched for, if the cache now can.
    pub fn answer_from_listing(&mut self, op: &Op) -> Option<Answer> {
        let mut answer = Answer::at(0);
        match *op {
            Op::Lookup { dir, ref name, .. } => {
                let entry = self.cached_name(dir, name)?.value;
                answer.facts.push(Learned::Name { dir, name: name.clone(), entry, granted: true });
            }
            Op::ReadDir { dir, after } => {
                let DirPage { names, more } = self.cached_page(dir, after)?;
                answer.outcome = Outcome::Names { names, more };
            }
            _ => return None,
        }
        Some(answer)
    }

    /// Where a pack has the file's layout, or with `neighbours` all of its layouts.
    pub fn packed_layouts(&mut self, id: Id, neighbours: bool) -> Option<PackedLayouts> {
        self.session.cache.packed_layouts(id, neighbours)
    }

    /// `None` if they could not be had.
    pub fn unpack_layouts(&mut self, pack: PackId, layouts: Option<Vec<(Id, Layout)>>) {
        self.session.cache.unpack_layouts(pack, layouts);
    }
}
