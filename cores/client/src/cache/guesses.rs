//! Directories that are fetched before anybody wants them, and packs.
//!
//! A guess is cached under ordinary capabilities. One that nobody has used is soon given back, so that no
//! writer waits for us on its account. It is kept if a quarter of its siblings have been used.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use baton_protocol::message::Listing;
use baton_protocol::pack::{PackId, Part};
use baton_protocol::{BRANCHES_GUESSED, GUESSES_MAX, Id, Layout, Tick};
use rustc_hash::FxHashMap;

use super::{Cache, Guessed, Sponsor, home};
use crate::turn::Turn;
use crate::{LinkId, extents};

/// Each subdirectory that is used after the first pays for so many of its siblings.
const SIBLINGS: usize = 24;
/// A longer listing is fetched from its pack only when it is wanted.
const LISTING_GUESSED_MAX: u32 = 16 << 10;
/// So many small files under one parent are fetched without their neighbours.
const WAITS_ALONE: u32 = 3;
/// A gateway sends so much in about the time of a wait.
const PACKED_BYTES_PER_WAIT: u64 = 256 << 10;
/// More guesses than this are kept as if they had been used.
const TRACKED_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Guesses {
    /// When each is to be given back.
    due: VecDeque<(Tick, Id)>,
    /// The directories that have had their first use in this turn.
    pub entered: Vec<Id>,
    /// When each was given back, for as long as a request from before then may be unanswered.
    given_back: FxHashMap<Id, Tick>,
}

impl Guesses {
    /// The shard may have made this grant before it heard that the home was given back.
    pub fn voids_grant(&self, home: Id, asked: Tick) -> bool {
        if super::replies::is_sabotaged() {
            // To void more is harmless in itself, and has more grants passed over.
            let latest = self.given_back.values().max();
            return self.given_back.contains_key(&home) && Some(&asked) <= latest;
        }
        self.given_back.get(&home).is_some_and(|at| asked <= *at)
    }
}

/// Layouts that lie side by side in a pack.
pub struct PackedLayouts {
    pub pack: PackId,
    pub files: Vec<(Id, Part, Range<u32>)>,
}

impl Cache {
    pub fn has_home(&self, dir: Id) -> bool {
        self.homes.contains_key(&dir)
    }

    /// A reply has just brought the first that we have of this directory, unasked.
    pub fn guessed(&mut self, turn: &mut Turn, dir: Id) {
        if let Some(home) =
            self.homes.get_mut(&dir).filter(|_| self.guesses.due.len() < TRACKED_MAX)
        {
            let due = turn.now + self.read_lease * 5 / 2;
            home.unused_until = Some(due);
            self.guesses.due.push_back((due, dir));
            turn.wake_by(due);
        }
    }

    /// A caller has been given this directory's listing.
    pub fn entered(&mut self, dir: Id) {
        self.guesses.entered.push(dir);
    }

    /// What is worth fetching now, each with the directory that names it.
    pub fn take_wanted(&mut self) -> Vec<(Id, Vec<Id>)> {
        let mut wanted = Vec::new();
        for dir in std::mem::take(&mut self.guesses.entered) {
            if let Some(home) = self.homes.get_mut(&dir)
                && home.subdirectories().nth(BRANCHES_GUESSED).is_none()
            {
                wanted.push((dir, home.next_subdirectories(BRANCHES_GUESSED)));
            }
            if let Some(parent) = dir.birthplace()
                && let Some(home) = self.homes.get_mut(&parent)
            {
                home.entries += 1;
                if home.first_entered.get_or_insert(dir) != &dir {
                    wanted.push((parent, home.next_subdirectories(SIBLINGS)));
                }
            }
        }
        wanted.iter_mut().for_each(|(_, dirs)| dirs.retain(|it| !self.has_listing(*it)));
        wanted
    }

    /// Whether to ask for the data of the small files beside this one too. A program that keeps waiting for such
    /// files under one parent gets those at once, if the caller `can_afford` so many bytes. Its read waits for them,
    /// so the shard is asked for more than `cheap_bytes` only once two waits in a row have been in one directory.
    /// Each earlier wait for a pack's files has paid for some of the rest.
    pub fn wants_neighbours(
        &mut self,
        id: Id,
        cheap_bytes: u64,
        can_afford: impl FnOnce(u64) -> bool,
    ) -> bool {
        let Some(home) = self.homes.get_mut(&id.home()) else { return false };
        let Some(bytes) = home.lacking_data(id) else { return false };
        let paid = home.pack.map_or(0, |_| home.read_singly * PACKED_BYTES_PER_WAIT);
        let (is_due, is_cheap) =
            (home.wants_neighbours(bytes), bytes <= cheap_bytes || home.pack.is_some());
        let parent = id.home().birthplace().and_then(|it| self.homes.get_mut(&it));
        let is_promising = parent.is_some_and(|parent| {
            parent.waits_below = parent.waits_below.saturating_add(1);
            let stays = parent.last_waited_in.replace(id.home()) == Some(id.home());
            parent.waits_below > WAITS_ALONE && (stays || is_cheap)
        });
        is_due
            || is_promising
                && self.weight < self.weight_max / 2
                && can_afford(bytes.saturating_sub(paid))
    }

    /// From the second file of a directory on, its listing. From the second under one parent on, those of
    /// its siblings too. Each may come again, since guesses stop when they lack credit or are slow.
    pub fn had_to_fetch(&mut self, now: Tick, file: Id, files: Guessed) -> Vec<Arc<Listing>> {
        let (dir, mut dirs) = (file.home(), Vec::new());
        if self.homes.get_mut(&dir).is_some_and(|it| *it.first_fetched.get_or_insert(file) != file)
        {
            dirs.push(dir);
        }
        if let Some(parent) = dir.birthplace().and_then(|it| self.homes.get_mut(&it))
            && *parent.first_fetched.get_or_insert(file) != file
        {
            dirs.extend([dir].into_iter().chain(parent.subdirectories().take(GUESSES_MAX)));
        }
        dirs.iter()
            .filter_map(|dir| self.homes.get_mut(dir)?.hint(files, now, self.read_lease / 8))
            .take(SIBLINGS)
            .collect()
    }

    /// Drops the guesses that are due, as far as `is_free` allows. Returns them by their sponsors, which must be
    /// told at once. No unanswered request was sent before `oldest_request`.
    pub fn give_back(
        &mut self,
        turn: &mut Turn,
        oldest_request: impl FnOnce() -> Option<Tick>,
        is_free: impl Fn(Id) -> bool,
    ) -> BTreeMap<LinkId, Vec<Id>> {
        let (guesses, mut by_link) = (&mut self.guesses, BTreeMap::<_, Vec<_>>::new());
        if !guesses.due.front().is_some_and(|(due, _)| turn.reached(*due)) {
            return by_link;
        }
        let oldest = oldest_request();
        guesses.given_back.retain(|_, at| oldest.is_some_and(|asked| asked <= *at));
        // Those that are nearly due go in the same message.
        let soon = turn.now + self.read_lease / 4;
        while let Some((due, dir)) = guesses.due.pop_front_if(|(due, _)| *due <= soon) {
            let parent = dir.birthplace().and_then(|it| self.homes.get(&it));
            if let Some(home) = self.homes.get(&dir).filter(|it| it.is_unused(dir, due))
                && !parent.is_some_and(home::Home::is_used_throughout)
                && let Sponsor::Link(link) = home.sponsor
                && guesses.given_back.len() < TRACKED_MAX
                && is_free(dir)
            {
                self.homes.remove(&dir);
                guesses.given_back.insert(dir, turn.now);
                by_link.entry(link).or_default().push(dir);
            }
        }
        guesses.due.front().inspect(|(due, _)| turn.wake_by(*due));
        by_link
    }

    /// The pack whose listing we have been granted, and have yet to fetch.
    pub fn promised_listing(&self, dir: Id) -> Option<PackId> {
        let home = self.homes.get(&dir).filter(|it| !it.is_listed())?;
        Some(PackId { dir, listing: home.pack? })
    }

    /// A caller is waiting for this directory's pack. From the second under one parent on, returns some others.
    pub fn promised_siblings(&mut self, dir: Id) -> Vec<PackId> {
        let Some(parent) = dir.birthplace().and_then(|it| self.homes.get_mut(&it)) else {
            return Vec::new();
        };
        parent.packs_awaited += 1;
        let Some(round) = parent.packs_awaited.checked_sub(2) else { return Vec::new() };
        let siblings =
            Vec::from_iter(parent.subdirectories().skip(round * SIBLINGS).take(SIBLINGS));
        let packs = siblings.into_iter().filter_map(|it| self.promised_listing(it));
        packs.filter(|it| it.dir != dir && it.listing.len <= LISTING_GUESSED_MAX).collect()
    }

    pub fn unpack_listing(&mut self, pack: PackId, listing: Listing) {
        if self.promised_listing(pack.dir) == Some(pack) {
            self.weight += home::listing_weight(&listing);
            self.homes.get_mut(&pack.dir).expect("it has a promise").fulfil(Arc::new(listing));
        }
    }

    /// Where a pack has the file's layout, or with `neighbours` all of its layouts.
    pub fn packed_layouts(&mut self, id: Id, neighbours: bool) -> Option<PackedLayouts> {
        let home = self.homes.get_mut(&id.home())?;
        let pack = PackId { dir: id.home(), listing: home.pack? };
        home.as_listed(id)?;
        let files = pack.layouts(home.listing.as_ref()?).filter(|it| neighbours || it.0 == id);
        let files = Vec::from_iter(files);
        files.iter().any(|it| it.0 == id).then_some(PackedLayouts { pack, files })
    }

    /// With no layouts, the pack could not be had, and is not tried again.
    pub fn unpack_layouts(&mut self, pack: PackId, layouts: Option<Vec<(Id, Layout)>>) {
        let home = self.homes.get_mut(&pack.dir);
        let Some(home) = home.filter(|it| it.is_listed() && it.pack == Some(pack.listing)) else {
            return;
        };
        home.pack.take_if(|_| layouts.is_none());
        for (id, layout) in layouts.into_iter().flatten() {
            if let Some(cached) = home.as_listed(id) {
                cached.layout.learn(&layout);
                self.weight += 1 + extents::weight(&layout.extents);
            }
        }
    }
}
