//! Which inodes the kernel holds when it asks us to remove or rename a name.
//!
//! The request has only names, and the shards act on what those lead to by then. But when we report success,
//! the kernel acts on the inodes that it has looked up: it takes a link from a file, marks a directory as dead
//! for good, and moves its copy of the source. So **no attempt is made on other inodes than the kernel holds.**
//! The call gets `ESTALE`, and Linux starts it again, trusting no cached name.
//!
//! It does so only once. The second try is therefore shown a **double** of what it removes: a stand-in for that
//! call alone, to which the kernel may do what it likes. A source that it moves wrongly is moved back later.
//!
//! A rename's target is shown a double too if the source may be the same inode, which another mount has moved
//! between the two lookups. The kernel would report success, or `ENOTEMPTY`, without asking us.

use baton_protocol::{Entry, Inode};
use serde::{Deserialize, Serialize};

use super::{Change, Held, Ledger};
use crate::node_id::NodeId;
use crate::places::Place;
use crate::recall::Recall;

/// What we know of the call that one thread is making.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Call {
    /// What it was told of the last two names that it asked for, the later one first.
    told: [Option<(Place, Option<NodeId>)>; 2],
    /// The names of its call that has got `ESTALE`, and whether that removes what the last leads to.
    repeats: Option<(Vec<Place>, bool)>,
    /// The last double that it was shown.
    double: Option<NodeId>,
    /// Where its `chdir` has met a stand-in, and has got `ESTALE`.
    reenters: Option<Place>,
}

/// The kernel would act on the wrong inode.
#[derive(Debug, PartialEq)]
pub struct MustStartAgain {
    /// The directories that the change would move. The kernel had better have them in place by then.
    pub moved: Vec<NodeId>,
}

impl Ledger {
    /// The thread is being told what the name leads to.
    pub(super) fn note_answer(&mut self, thread: u32, place: Place, node: Option<NodeId>) {
        let call = self.calls.entry(thread).or_default();
        // Without its first name the call ends, and we would not hear of that. The directories may be others by now.
        call.repeats.take_if(|(places, _)| {
            node.is_none() && places.iter().rposition(|it| it.1 == place.1) == Some(0)
        });
        if let Some((last, found)) = call.told[0].as_ref().filter(|it| it.0 != place) {
            call.reenters.take_if(|it| it == last && !found.is_some_and(Ledger::is_stand_in));
            call.told.swap(0, 1);
        }
        call.told[0] = Some((place, node));
    }

    /// The threads of which something is noted. Nothing says when one ends.
    pub fn callers(&self) -> Vec<u32> {
        self.calls.keys().copied().collect()
    }

    pub fn forget_caller(&mut self, thread: u32) {
        self.calls.remove(&thread);
    }

    /// The thread has the names' directories locked. It has either asked for each name under that lock, or
    /// used a timeout, which no invalidation can end meanwhile. Also returns whether this is its second try.
    pub(super) fn take_held(&mut self, thread: u32, places: &[Place]) -> (Vec<Held>, bool) {
        let Call { told, repeats, double, .. } = self.calls.remove(&thread).unwrap_or_default();
        let names = |places: &[Place]| Vec::from_iter(places.iter().map(|it| it.1.clone()));
        let removes = repeats.filter(|it| names(&it.0) == names(places)).map(|it| it.1);
        let held = |(at, place): (usize, &Place)| {
            // A source is present.
            let may_be = |node: &Option<NodeId>| node.map_or(at > 0, |it| !self.is_forgotten(it));
            let told =
                told.iter().flatten().find(|it| it.0 == *place).map(|it| it.1).filter(may_be);
            let gate = self.gate(place.0);
            let trusted = gate.and_then(|it| it.trusted_node(&place.1)).filter(may_be);
            let is_revoking = gate.is_some_and(|it| it.revoking_nodes(&place.1).count() > 0);
            // The last one may have ended in the kernel, so what is removed must bear that out.
            let is_second_try = |told: Option<NodeId>| {
                removes.is_some_and(|it| {
                    !it || at + 1 < places.len() || told.is_none() || told == double
                })
            };
            let held = match (told, trusted) {
                // A second try uses no timeout. Otherwise what it was told may be of an earlier call.
                (Some(told), _) if is_second_try(told) => Some(told),
                (Some(told), Some(trusted)) if told != trusted => None,
                _ => told.or(trusted).filter(|_| !is_revoking),
            };
            held.map_or(Held::Unknown, |it| it.map_or(Held::Nothing, Held::Node))
        };
        (places.iter().enumerate().map(held).collect(), removes.is_some())
    }

    /// An attempt is about to be made on these entries, and `removes` the last. If it may be, returns the
    /// attributes that the kernel must forget first, since it will not know how they change.
    pub fn attempt(
        &mut self,
        change: &mut Change,
        entries: &[Option<Entry>],
        removes: bool,
    ) -> Result<Recall, MustStartAgain> {
        let (mut misled, mut moved, mut is_refused) = (Vec::new(), Vec::new(), false);
        for (at, (&held, entry)) in change.held.iter().zip(entries).enumerate() {
            let is_removed = removes && at + 1 == entries.len();
            let real = entry.and_then(|it| self.node(it.id));
            let copy = real.filter(|it| !is_removed && !self.places.of(*it).is_empty());
            moved.extend(copy);
            let (node, is_harmless) = match held {
                Held::Nothing => (None, true),
                Held::Node(it) if Ledger::is_stand_in(it) => (None, true),
                // The kernel has two nodes for one inode, and does not know that this rename does nothing.
                Held::Node(it) if is_removed && at > 0 && entries[0] == *entry => (Some(it), false),
                Held::Node(it) if self.id(it) == entry.map(|it| it.id) => continue,
                Held::Node(it) => (Some(it), false),
                Held::Unknown => (None, false),
            };
            is_refused |= match is_removed {
                true => !is_harmless,
                false => !change.is_repeated && (!is_harmless || copy.is_some()),
            };
            misled.extend(node.into_iter().chain(real));
        }
        if is_refused {
            return Err(MustStartAgain { moved });
        }
        let mut recall = Recall::default();
        for node in misled {
            if !change.misled.contains(&node) {
                recall.attrs.extend(self.attrs_changing(node).attrs);
                change.misled.push(node);
            }
        }
        Ok(recall)
    }

    /// The thread's call on these names is about to get `ESTALE`, and `removes` the last.
    pub fn starts_again(&mut self, thread: u32, places: Vec<Place>, removes: bool) {
        self.calls.entry(thread).or_default().repeats = Some((places, removes));
    }

    /// Whether the thread may be on the second try of a call.
    pub fn may_repeat(&self, thread: u32) -> bool {
        self.calls.get(&thread).is_some_and(|it| it.repeats.is_some())
    }

    /// The thread is about to make this stand-in its working directory, where `getcwd` would fail for good.
    /// Returns its parent if the call is to start again, which it has not done yet.
    pub fn must_reenter(&mut self, thread: u32, stand_in: NodeId) -> Option<NodeId> {
        let place = self.places.of(stand_in).last()?.clone();
        let (reenters, parent) = (&mut self.calls.entry(thread).or_default().reenters, place.0);
        *reenters = reenters.is_none().then_some(place);
        reenters.is_some().then_some(parent)
    }

    /// The kernel is about to hear that it may remove what the change's last name leads to.
    pub fn removed(&mut self, change: &Change) {
        if let Some(&Held::Node(node)) = change.held.last()
            && let Some(known) = self.nodes.get_mut(&node).filter(|it| it.id.is_directory())
        {
            // The removal may yet be lost, and then the directory needs another node.
            known.is_dead = true;
            self.places.remove(node);
        }
    }

    /// Whether the kernel takes this directory for removed.
    pub fn is_dead(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.is_dead)
    }

    /// The kernel is about to hear that it may make this rename.
    pub fn renamed(&mut self, change: &Change, is_exchange: bool) {
        change.places.iter().for_each(|place| self.places.displace(place));
        match is_exchange {
            true => self.moved(change, 1),
            false => self.removed(change),
        }
        self.moved(change, 0);
    }

    fn moved(&mut self, change: &Change, from: usize) {
        let (source, target) = (&change.places[from], &change.places[1 - from]);
        let Held::Node(node) = change.held[from] else { return };
        self.each(&[node], |_, known| {
            known.found_in = Some(target.0);
            known
                .found_by
                .iter_mut()
                .filter(|it| *it == source)
                .for_each(|it| *it = target.clone());
        });
        if self.id(node).is_some_and(|id| id.is_directory()) {
            self.places.remove(node);
            self.places.add(node, target.clone());
        }
    }

    /// Whether the thread may be on its second try to remove what has this name. A rename has just asked for its source.
    pub fn may_remove_again(&self, thread: u32, here: &Place) -> bool {
        let Some(Call { told, repeats: Some((places, true)), .. }) = self.calls.get(&thread) else {
            return false;
        };
        let before = told.iter().flatten().find(|it| it.0 != *here);
        match &places[..] {
            [source, target] => target.1 == here.1 && before.is_some_and(|it| it.0.1 == source.1),
            places => places[0].1 == here.1,
        }
    }

    /// The other names by which the thread may have found the inode, if it is in a rename.
    pub fn other_names(&self, entry: Entry, here: &Place, thread: u32) -> Vec<Place> {
        let is_it = |node: Option<NodeId>| node.and_then(|it| self.id(it)) == Some(entry.id);
        let told = self.calls.get(&thread).into_iter().flat_map(|it| it.told.iter().flatten());
        let told = told.filter(|it| is_it(it.1)).map(|it| &it.0);
        let known = self.nodes.get(&self.node_for(entry.ino)).into_iter();
        let timed = known.flat_map(|it| it.found_by.iter().chain(it.revoked_name.as_deref()));
        let timed =
            timed.filter(|it| *it != here && self.believed_nodes(it).into_iter().any(is_it));
        told.filter(|it| *it != here).chain(timed).cloned().collect()
    }

    /// Counts a double that is about to be sent, and returns its node.
    pub fn tell_double(&mut self, asked: (u32, Place), entry: Entry, inode: &Inode) -> NodeId {
        let (thread, node) = (asked.0, self.tell_stand_in(asked, entry, inode));
        *self.calls.entry(thread).or_default().double.insert(node)
    }

    pub(super) fn tell_stand_in(
        &mut self,
        (thread, place): (u32, Place),
        entry: Entry,
        inode: &Inode,
    ) -> NodeId {
        let node = self.stand_in(entry, inode);
        match entry.id.is_directory() {
            true => self.places.add(node, place.clone()),
            false => self.places.displace(&place),
        }
        self.note_answer(thread, place, Some(node));
        node
    }
}
