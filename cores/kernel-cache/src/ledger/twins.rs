//! The ledger's rules for files that were open when the client expired.
//!
//! Linux does not say which descriptor is behind an `fchmod`, nor which mapping is behind a
//! write-back, but it always names the node. So a node is **old** while it has descriptors from
//! before an expiry, and nothing is changed through it. The file's names then lead to a new node,
//! its **twin**, which has the same `st_ino` and pages of its own.
//!
//! A directory gets a twin if its removal is lost while the kernel still has it, since Linux never takes that back.
//!
//! The kernel takes twins for different files, so a change through one tells it nothing about the
//! others. They are therefore promised no attributes, and the mount drops their pages. Nor do their
//! mappings share memory, so only the node to which the names lead can be opened.

use baton_client_core::Generation;
use baton_protocol::Ino;
use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::node_id::NodeId;

/// Who is using a node, and since when.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Users {
    descriptors: u32,
    /// The generation of the first of them, or `None` if the node is not in use.
    since: Option<Generation>,
    /// It has a user whose end we will not see, so it stays old until the kernel forgets it.
    is_retired: bool,
    /// Some mapping has stored into its pages since it was last out of use.
    has_stores: bool,
}

impl Ledger {
    /// The client has expired, and `generation` has begun. Every node that is open is now old. The
    /// mount must take back all promises before it counts a request as new, since names that the
    /// kernel has cached still lead to those nodes.
    pub fn expire(&mut self, generation: Generation) {
        self.generation = self.generation.max(generation);
    }

    pub fn is_old(&self, node: NodeId) -> bool {
        self.generation != Generation(0)
            && self.users(node).and_then(|it| it.since).is_some_and(|it| it < self.generation)
    }

    /// The node that a name of this inode leads to now. The kernel may not have it yet.
    pub fn node_for(&self, ino: Ino) -> NodeId {
        let named = self.twins.get(&ino).and_then(|all| all.last()).copied();
        let named = named.unwrap_or(NodeId(ino.0));
        let is_usable = |node: &NodeId| !self.is_old(*node) && !self.is_dead(*node);
        if is_usable(&named) {
            return named;
        }
        // If every id is taken, the file can be read but not changed until one is free.
        NodeId::all_for(ino).find(is_usable).unwrap_or(named)
    }

    /// Whether the file's names lead to another node, so that only a bind mount, a file handle or a descriptor leads here.
    pub fn is_superseded(&self, node: NodeId) -> bool {
        self.is_old_or_twin(node) && self.node_for(node.ino()) != node
    }

    /// The other nodes of the same file. Nearly always there are none.
    pub fn twins_of(&self, node: NodeId) -> Vec<NodeId> {
        let all = self.twins.get(&node.ino()).filter(|all| all.contains(&node));
        all.into_iter().flatten().copied().filter(|twin| *twin != node).collect()
    }

    /// Counts a descriptor that is about to be handed out. One that can write says in which
    /// generation it was opened, and is refused if the node's users are of another age.
    #[must_use]
    pub fn admit(&mut self, node: NodeId, writer_of: Option<Generation>) -> bool {
        let now = self.generation;
        let Some(users) = self.users_mut(node) else { return true };
        let since = *users.since.get_or_insert(writer_of.unwrap_or(now));
        let fits = writer_of.is_none_or(|opened_in| (opened_in < now) == (since < now));
        users.descriptors += u32::from(fits);
        fits
    }

    /// A descriptor that was admitted has been released, and all its mappings with it.
    pub fn dismiss(&mut self, node: NodeId) {
        let Some(users) = self.users_mut(node) else { return };
        users.descriptors = users.descriptors.saturating_sub(1);
        if users.descriptors == 0 && !users.is_retired {
            *users = Users::default();
        }
    }

    /// A call from before the expiry has got hold of this file's node without opening it. Returns
    /// whether that has made the node old, in which case its names must be taken back.
    #[must_use]
    pub fn retire(&mut self, node: NodeId) -> bool {
        let Some(users) = self.users_mut(node).filter(|it| it.since.is_none()) else {
            return false;
        };
        (users.since, users.is_retired) = (Some(Generation(0)), true);
        true
    }

    /// If the node is old, it stays so when its descriptors are closed. Returns whether it is.
    pub fn keep_old(&mut self, node: NodeId) -> bool {
        let is_old = self.is_old(node);
        self.users_mut(node).into_iter().for_each(|users| users.is_retired |= is_old);
        is_old
    }

    /// The kernel is writing back what a mapping has stored.
    pub fn note_stores(&mut self, node: NodeId) {
        self.users_mut(node).into_iter().for_each(|users| users.has_stores = true);
    }

    /// Whether a mapping of this node may have stored bytes that the file lacks.
    pub fn may_have_lost_stores(&self, node: NodeId) -> bool {
        self.is_old(node) && self.users(node).is_some_and(|users| users.has_stores)
    }

    /// Whether the node's attributes can change without the kernel's seeing it.
    pub(super) fn is_old_or_twin(&self, node: NodeId) -> bool {
        self.is_old(node) || self.twins.get(&node.ino()).is_some_and(|all| all.len() > 1)
    }

    /// The kernel is being told of `node`, by a name of the file or else by a file handle.
    pub(super) fn list_twin(&mut self, node: NodeId, is_named: bool) {
        let (ino, usual) = (node.ino(), NodeId(node.ino().0));
        if node == usual && !self.twins.contains_key(&ino) {
            return;
        }
        let has_usual = self.nodes.contains_key(&usual);
        let all = self.twins.entry(ino).or_insert(Vec::from_iter(has_usual.then_some(usual)));
        if is_named {
            all.retain(|twin| *twin != node);
            all.push(node);
        } else if !all.contains(&node) {
            all.insert(0, node);
        }
    }

    /// The kernel has forgotten `node`. Returns another node of its file, if there is one.
    pub(super) fn strike_twin(&mut self, node: NodeId) -> Option<NodeId> {
        let all = self.twins.get_mut(&node.ino())?;
        all.retain(|twin| *twin != node);
        let named = all.last().copied();
        if all.iter().all(|twin| twin.0 == node.ino().0) {
            self.twins.remove(&node.ino());
        }
        named
    }

    pub(super) fn check_twins(&self) {
        for (ino, all) in &self.twins {
            assert!(all.iter().any(|node| node.0 != ino.0), "{ino:?} needs no record of twins");
            assert!(all.iter().all(|node| node.ino() == *ino && self.nodes.contains_key(node)));
        }
        for Users { descriptors, since, is_retired, .. } in self.nodes.values().map(|it| &it.users)
        {
            assert_eq!(since.is_some(), *descriptors > 0 || *is_retired);
        }
    }

    fn users(&self, node: NodeId) -> Option<&Users> {
        Some(&self.nodes.get(&node)?.users)
    }

    fn users_mut(&mut self, node: NodeId) -> Option<&mut Users> {
        Some(&mut self.nodes.get_mut(&node)?.users)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use baton_client_core::Stale;
    use baton_protocol::{Entry, Id, Inode, Kind, Tick};

    use super::*;

    const NOW: Tick = Tick(1_000_000_000);

    fn file() -> Entry {
        Entry { id: Id::ROOT.file(Ino(9)), ino: Ino(9), kind: Kind::File }
    }

    fn look_up(ledger: &mut Ledger) -> NodeId {
        let node = ledger.remember(file(), &Inode::default());
        ledger.check_invariants();
        node
    }

    /// A ledger in its second generation, and a node that was opened in the first.
    fn expired() -> (Ledger, NodeId) {
        let mut ledger = Ledger::rooted_at(baton_protocol::Id::ROOT);
        let old = look_up(&mut ledger);
        assert!(ledger.admit(old, Some(Generation(0))));
        ledger.expire(Generation(1));
        (ledger, old)
    }

    #[test]
    fn writers_of_different_generations_never_share_a_node() {
        let (mut ledger, old) = expired();
        let new = look_up(&mut ledger);
        assert!(new != old && new.ino() == old.ino());
        assert!(!ledger.admit(old, Some(Generation(1))) && ledger.admit(old, None));
        assert!(ledger.admit(new, Some(Generation(1))) && !ledger.admit(new, Some(Generation(0))));
        assert!(ledger.is_old(old) && !ledger.is_old(new));
    }

    #[test]
    fn names_keep_to_the_new_node_when_the_old_one_is_closed() {
        let (mut ledger, first) = expired();
        let second = look_up(&mut ledger);
        assert!(ledger.admit(second, None));
        ledger.dismiss(first);
        assert_eq!(look_up(&mut ledger), second);
        assert!(ledger.is_superseded(first) && !ledger.is_superseded(second));

        ledger.expire(Generation(2));
        assert_eq!(look_up(&mut ledger), first);
        ledger.dismiss(second);
        assert_eq!(look_up(&mut ledger), first);
    }

    #[test]
    fn a_node_that_an_old_call_has_reached_stays_old_until_it_is_forgotten() {
        let (mut ledger, first) = expired();
        assert!(ledger.keep_old(first));
        ledger.dismiss(first);
        let second = look_up(&mut ledger);
        assert!(!ledger.keep_old(second) && ledger.retire(second));
        assert!(ledger.is_old(first) && ledger.is_old(second));
        ledger.forget(first, 1);
        assert_eq!(look_up(&mut ledger), first);
        assert!(!ledger.is_old(first));
    }

    #[test]
    fn a_revocation_reaches_every_twin_and_none_is_promised_an_acl() {
        let (mut ledger, old) = expired();
        let new = look_up(&mut ledger);
        let timeout = |ledger: &mut Ledger, node| {
            let (context, lease) = (ledger.begin(node, 7, NOW).unwrap(), Duration::from_secs(2));
            ledger.acl_due(&context, lease) - NOW
        };
        for node in [old, new] {
            assert!(timeout(&mut ledger, node).is_zero());
            ledger.opened(node);
            ledger.pages(node).unwrap().will_fill();
        }
        let recall = ledger.revoke(vec![Stale::Inode(file().id)], NOW);
        assert!(recall.pages.contains(&old) && recall.pages.contains(&new));

        ledger.forget(old, 1);
        assert!(!timeout(&mut ledger, new).is_zero());
        assert_eq!(ledger.node(file().id), Some(new));
        ledger.forget(new, 1);
        assert!(ledger.twins.is_empty() && ledger.node(file().id).is_none());
    }

    #[test]
    fn a_file_handle_brings_back_its_own_node_and_leaves_the_names_alone() {
        let (mut ledger, old) = expired();
        let new = look_up(&mut ledger);
        ledger.forget(old, 1);
        ledger.remember_by_handle(old, file(), &Inode::default());
        assert_eq!((look_up(&mut ledger), ledger.twins_of(new)), (new, vec![old]));
    }
}
