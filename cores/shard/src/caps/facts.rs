//! What a reply tells a client, and which of it the client may cache.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::codec::{encode, encoded_len};
use baton_protocol::message::{Cap, Fact, Listing};
use baton_protocol::{Entry, Id, Inode, Layout, Name, NameHash, Region, SessionId, Tick};
use bytes::Bytes;

use super::Caps;
use crate::context::Context;
use crate::ids::ClientId;
use crate::namespace::{Draft, layout_weight};
use crate::state::{Lsn, Role, ids_in};
use crate::storage::Cache;
use crate::waiting::{Admitted, Halt};

/// A plain listing has room for where a file's blocks are, and for next to no data: most of those
/// who look in a directory read few of its files.
const LEAN_LAYOUT: u64 = 512;
const LISTING_NAMES: usize = 4096;
const LISTING_LEAVES: usize = 24;
const LISTINGS_KEPT: Duration = Duration::from_secs(10);
/// Data that nobody has asked for yet must not fill the link on which leases are renewed.
const GUESSED_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const GUESSED_AHEAD: Duration = Duration::from_secs(1);

struct Encoded {
    bytes: Bytes,
    /// The serials of the files that were not quiet.
    left_out: Vec<u64>,
    seen: Lsn,
}

/// Listings as last encoded, or `None` for a directory that is too large. A launch wave asks for
/// the same ones a thousand times.
#[derive(Default)]
pub struct Listings {
    by_dir: BTreeMap<Id, (Tick, Option<Encoded>)>,
    bytes: usize,
    /// When the listings with data so far will have been sent, at the rate that they are allowed.
    guessed_until: Tick,
}

impl Listings {
    pub fn forget(&mut self, dir: Id) {
        if let Some((_, Some(encoded))) = self.by_dir.remove(&dir) {
            self.bytes -= encoded.bytes.len();
        }
    }

    pub fn export(&mut self, region: &Region) {
        ids_in(&self.by_dir, region).into_iter().for_each(|dir| self.forget(dir));
    }

    pub fn check_invariants(&self, cx: &Context) {
        let encoded = self.by_dir.values().flat_map(|(_, it)| it);
        assert_eq!(self.bytes, encoded.map(|it| it.bytes.len()).sum::<usize>());
        assert!(self.by_dir.keys().all(|dir| cx.owns(*dir)));
    }

    pub fn forget_old(&mut self, now: Tick) {
        self.by_dir.retain(|_, (made, _)| now - *made < LISTINGS_KEPT);
        self.bytes = self.by_dir.values().flat_map(|(_, it)| it).map(|it| it.bytes.len()).sum();
    }
}

/// Gathers the facts of one reply. They are granted only once the reply is complete, so that a
/// request that has to wait leaves no capability behind.
pub struct Facts<'a> {
    pub view: Draft<'a>,
    caps: &'a mut Caps,
    listings: &'a mut Listings,
    client: ClientId,
    session: SessionId,
    now: Tick,
    listing_bytes: usize,
    /// Nothing that is read from the stored state may be cached, so nothing is told of it unasked.
    pub may_grant: bool,
    /// Otherwise only writers and mappings are granted anything, since they cannot do without.
    has_room: bool,
    told: Vec<Fact>,
    /// What is left out of a listing that was encoded for this reply alone.
    left_out: Option<Vec<u64>>,
}

impl<'a> Facts<'a> {
    pub fn new(
        cx: &'a Context,
        cache: &'a Cache,
        (caps, listings): (&'a mut Caps, &'a mut Listings),
        admitted: &Admitted,
    ) -> Facts<'a> {
        let (view, now) = (Draft::of(cx, cache), cx.now());
        let (client, session) = (admitted.client, admitted.session);
        let (may_grant, told) = (!cx.is_in_stored_state(), Vec::new());
        let left_out = None;
        let listing_bytes = cx.config.limits.listing_bytes;
        let has_room = !caps.is_overfull(cx.config.limits.capabilities);
        Facts {
            view,
            caps,
            listings,
            client,
            session,
            now,
            may_grant,
            has_room,
            listing_bytes,
            told,
            left_out,
        }
    }

    /// Whether somebody else may have writes to `id` that the shard has not seen. A writer that has yet
    /// to hear of a truncate counts as somebody else, since it would lay its buffer over the inode.
    pub fn is_buffered_elsewhere(&self, id: Id) -> bool {
        let buffer = self.view.own.buffering(id);
        buffer.is_some_and(|(writer, hold)| writer != self.session || hold.truncated_to.is_some())
    }

    pub fn name(&mut self, dir: Id, name: &Name) -> Result<Option<Entry>, Halt> {
        let found = self.view.name(dir, name.hashed())?;
        let collides = found.as_ref().is_some_and(|(other, _)| other != name);
        let entry = found.filter(|_| !collides).map(|(_, entry)| entry);
        self.known_name(dir, name.clone(), entry, !collides);
        Ok(entry)
    }

    pub fn known_name(&mut self, dir: Id, name: Name, entry: Option<Entry>, worth_it: bool) {
        let granted = worth_it
            && self.may_grant
            && self.has_room
            && !self.is_buffered_elsewhere(dir)
            && (entry.is_some() || !self.caps.is_busy(dir, self.now))
            && self.caps.may_grant(Cap::Name(dir, name.hashed()), self.now);
        self.told.push(Fact::Name { dir, name, entry, granted });
    }

    pub fn inode(&mut self, id: Id) -> Result<(), Halt> {
        let inode = self.view.inode(id)?;
        let layout = self.view.small_layout((id, &inode), Listing::LAYOUT_MAX).unwrap_or(None);
        self.known_inode(id, inode, layout);
        Ok(())
    }

    /// Tells the inode, unless that would take a page, a flush request or a wait.
    pub fn inode_if_at_hand(&mut self, id: Id, is_owned: bool) {
        if is_owned && self.may_grant && !self.is_buffered_elsewhere(id) {
            _ = self.inode(id);
        }
    }

    pub fn known_inode(&mut self, id: Id, inode: Inode, layout: Option<Layout>) {
        let (cap, now) = (Cap::Inode(id), self.now);
        let granted = match self.view.own.buffering(id) {
            _ if !self.may_grant => false,
            Some((writer, _)) => writer == self.session && !self.caps.is_wanted(cap, now),
            // A client that caches an open file takes no hold on it, and this one would need to.
            None if inode.nlink == 0 && !self.view.own.holds.contains_key(&(id, self.session)) => {
                false
            }
            None => self.has_room && self.caps.may_grant(cap, now),
        };
        let times_granted = granted
            && id.is_directory()
            && !self.caps.is_busy(id, now)
            && self.caps.may_grant(Cap::Times(id), now);
        self.told.push(Fact::Inode { id, inode, layout, granted, times_granted });
    }

    fn may_list(&self, dir: Id) -> Result<bool, Halt> {
        Ok(dir.is_directory()
            && self.may_grant
            && self.has_room
            && self.caps.is_quiet(dir, self.now)
            && !self.is_buffered_elsewhere(dir)
            && self.view.own.intents_on(dir).next().is_none()
            && self.view.cache.leaf_count(dir)? <= LISTING_LEAVES)
    }

    /// Whether the directory was small and quiet enough to be told whole.
    pub fn listing(&mut self, dir: Id) -> Result<bool, Halt> {
        if !self.may_list(dir)? {
            return Ok(false);
        }
        if !self.listings.by_dir.contains_key(&dir) {
            let encoded = self.encode_listing(dir, LEAN_LAYOUT)?;
            if self.listings.bytes > self.listing_bytes {
                *self.listings = Listings::default();
            }
            self.listings.bytes += encoded.as_ref().map_or(0, |it| it.bytes.len());
            self.listings.by_dir.insert(dir, (self.now, encoded));
        }
        let Some(encoded) = &self.listings.by_dir[&dir].1 else { return Ok(false) };
        self.view.saw(encoded.seen);
        self.told.push(Fact::Listing { dir, listing: encoded.bytes.clone(), granted: true });
        Ok(true)
    }

    /// Tells a listing with the data of its small files. Such a listing is not kept, since it would
    /// crowd out a hundred plain ones.
    pub fn listing_with_data_if_at_hand(&mut self, dir: Id) {
        if self.listings.guessed_until < self.now + GUESSED_AHEAD
            && let Ok(true) = self.may_list(dir)
            && let Ok(Some(encoded)) = self.encode_listing(dir, Listing::LAYOUT_MAX)
        {
            let cost =
                Duration::from_secs_f64(encoded.bytes.len() as f64 / GUESSED_BYTES_PER_SECOND);
            self.listings.guessed_until = self.listings.guessed_until.max(self.now) + cost;
            self.left_out = Some(encoded.left_out);
            self.told.push(Fact::Listing { dir, listing: encoded.bytes, granted: true });
        }
    }

    pub fn empty_listing(&mut self, dir: Id) {
        if self.has_room {
            let listing = encode(&Listing::default()).into();
            self.told.push(Fact::Listing { dir, listing, granted: true });
        }
    }

    fn encode_listing(&self, dir: Id, layout_max: u64) -> Result<Option<Encoded>, Halt> {
        let (names, more) = self.view.names(dir, NameHash(0), LISTING_NAMES)?;
        if more {
            return Ok(None);
        }
        let inodes = self.view.inodes_born_in(dir, LISTING_NAMES)?;
        let (mut files, mut left_out, mut budget) = (Vec::new(), Vec::new(), Listing::DATA_MAX);
        // The capability covers the files that did not fit too, unless they are named here.
        if inodes.len() == LISTING_NAMES || self.view.budget.is_spent() {
            left_out.extend(self.caps.wanted_files(dir, self.now).map(|file| file.serial()));
        }
        for inode in inodes {
            let (id, own) = (dir.file(inode.ino), self.view.own);
            let xattrs = inode.xattrs.iter().map(encoded_len);
            let weight = (xattrs.sum::<usize>() + inode.target.len()) as u64;
            if inode.nlink == 0
                || weight > budget
                || own.holds.in_role(Role::Writes, id, self.view.budget).next().is_some()
                || own.intents_on(id).next().is_some()
                || !self.caps.may_grant(Cap::Inode(id), self.now)
            {
                left_out.push(id.serial());
                continue;
            }
            budget -= weight;
            let layout = self.view.small_layout((id, &inode), layout_max.min(budget))?;
            budget -= layout.as_ref().map_or(0, layout_weight);
            files.push((id, inode, layout));
        }
        files.sort_unstable_by_key(|(id, ..)| *id);
        let bytes = encode(&Listing { names, files }).into();
        Ok(Some(Encoded { bytes, left_out, seen: self.view.seen() }))
    }

    /// Records the grants. Returns the facts, and the last edit that they depend on.
    pub fn grant(self) -> (Vec<Fact>, Lsn) {
        let (client, now) = (self.client, self.now);
        for fact in &self.told {
            match fact {
                Fact::Name { dir, name, granted: true, .. } => {
                    self.caps.grant(Cap::Name(*dir, name.hashed()), client, now);
                }
                &Fact::Inode { id, granted: true, times_granted, .. } => {
                    self.caps.grant(Cap::Inode(id), client, now);
                    if times_granted {
                        self.caps.grant(Cap::Times(id), client, now);
                    }
                }
                Fact::Listing { dir, .. } => {
                    let encoded = self.listings.by_dir.get(dir).and_then(|(_, it)| it.as_ref());
                    let left_out = self.left_out.as_ref().or(encoded.map(|it| &it.left_out));
                    let left_out = left_out.map_or(&[][..], Vec::as_slice);
                    self.caps.grant_listing(*dir, left_out, client, now);
                }
                _ => {}
            }
        }
        (self.told, self.view.seen())
    }
}
