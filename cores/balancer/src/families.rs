//! Placing directories before they turn hot.
//!
//! A launch keeps a new shot hot for a few seconds, which is over before any move could help. But
//! when load has had to be moved out of several children of one directory, the others are likely to
//! be next. Such a directory is a **family**, and its cold children are dealt out to the servers in
//! turn. Each is dealt once, so this cannot go back and forth.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{Id, ShardId, Tick};

use crate::picture::Picture;
use crate::{Move, Reason};

/// Load must have been moved out of this many children.
const EVIDENCE: usize = 3;
/// A family is forgotten this long after the last such move.
const MEMORY: Duration = Duration::from_secs(24 * 3600);
const FAMILIES_MAX: usize = 1024;
/// New children wait about this long to be noticed.
const LISTING_GAP: Duration = Duration::from_secs(5);
const LISTED_AT_ONCE: usize = 8;
/// Only the youngest are dealt.
const CHILDREN_MAX: usize = 256;
/// Nothing is dealt beyond this many subtrees for each server, since every client holds their map.
const SUBTREES_PER_SERVER: usize = 32;

#[derive(Default)]
struct Family {
    relieved: BTreeSet<Id>,
    until: Tick,
    listing_due: Tick,
    /// The youngest first, each with whether it has its place.
    children: Vec<(Id, bool)>,
    /// The serial of the youngest child when it was first listed.
    known_through: Option<u64>,
}

#[derive(Default)]
pub struct Families {
    by_parent: BTreeMap<Id, Family>,
    turn: usize,
}

impl Families {
    /// `dir` is being moved for its load.
    pub fn relieved(&mut self, now: Tick, dir: Id) {
        for (child, parent) in dir.lineage().zip(dir.lineage().skip(1)) {
            if self.by_parent.len() < FAMILIES_MAX || self.by_parent.contains_key(&parent) {
                let family = self.by_parent.entry(parent).or_default();
                family.relieved.extend((family.relieved.len() < EVIDENCE).then_some(child));
                family.until = now + MEMORY;
            }
        }
    }

    pub fn listings_wanted(&mut self, now: Tick) -> Vec<Id> {
        self.by_parent.retain(|_, family| now < family.until);
        let is_due = |it: &Family| it.relieved.len() == EVIDENCE && it.listing_due <= now;
        let mut due: Vec<_> = self.by_parent.iter_mut().filter(|(_, it)| is_due(it)).collect();
        due.sort_by_key(|(_, family)| family.listing_due);
        due.truncate(LISTED_AT_ONCE);
        due.iter_mut().for_each(|(_, family)| family.listing_due = now + LISTING_GAP);
        due.into_iter().map(|(&parent, _)| parent).collect()
    }

    pub fn listed(&mut self, parent: Id, mut children: Vec<Id>) {
        let Some(family) = self.by_parent.get_mut(&parent) else { return };
        // What was renamed into it was born elsewhere, and belongs to another family.
        children.retain(|child| child.is_subtree() && child.birthplace() == Some(parent));
        children.sort_by_key(|child| std::cmp::Reverse(child.serial()));
        children.truncate(CHILDREN_MAX);
        family.known_through.get_or_insert(children.first().map_or(0, Id::serial));
        let placed: BTreeMap<_, _> = family.children.iter().copied().collect();
        let remember = |child| (child, placed.get(&child) == Some(&true));
        family.children = children.into_iter().map(remember).collect();
    }

    /// The move of a child was dropped, so it is dealt again.
    pub fn dropped(&mut self, child: Id) {
        let family = child.birthplace().and_then(|parent| self.by_parent.get_mut(&parent));
        let children = family.into_iter().flat_map(|family| &mut family.children);
        children.filter(|(it, _)| *it == child).for_each(|(_, placed)| *placed = false);
    }

    /// The next cold child that should leave its parent's shard.
    pub fn deal(&mut self, picture: &Picture, may_move: impl Fn(Id) -> bool) -> Option<Move> {
        let takers: Vec<ShardId> = picture.takers().collect();
        if picture.subtrees() >= SUBTREES_PER_SERVER * takers.len() {
            return None;
        }
        for Family { children, known_through, .. } in self.by_parent.values_mut() {
            for (child, placed) in children.iter_mut().filter(|it| !it.1 && may_move(it.0)) {
                let (from, is_cold) = (picture.unplaced(*child), picture.is_cold(*child));
                // A new one is being filled, and is dealt once it has cooled. An old one that is in
                // use stays: it may fall silent only because every client has come to cache it.
                *placed = from.is_none() || is_cold || Some(child.serial()) <= *known_through;
                if let Some(from) = from.filter(|_| is_cold) {
                    self.turn += 1;
                    let to = takers[self.turn % takers.len()];
                    if to != from {
                        return Some(Move { dir: *child, from, to, reason: Reason::Ahead });
                    }
                }
            }
        }
        None
    }
}
