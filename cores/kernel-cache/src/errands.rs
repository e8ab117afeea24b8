//! System calls that the mount makes on itself, to do what no notice can.
//!
//! The mount knows its own threads' requests by their numbers, and a call's return proves that the
//! kernel has taken their answers in.

use baton_protocol::{Inode, Name, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::node_id::NodeId;

/// So many may be under way at once. One that expires an absent name lasts until the lock is free.
const ERRANDS_MAX: usize = 64;

/// Tells one state of a directory's attributes from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub ctime: Timestamp,
    pub mtime: Timestamp,
    pub nlink: u32,
}

impl Version {
    pub(crate) fn of(&Inode { ctime, mtime, nlink, .. }: &Inode) -> Version {
        Version { ctime, mtime, nlink }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Errand {
    /// List the directory. The answer holds just these names.
    Renew { dir: NodeId, names: Vec<Name> },
    /// Walk to the name, and be refused at the gate with `ESTALE`. The kernel's second try trusts no
    /// name, so without any lock it drops an absent one, and asks about a present one. The answer is
    /// `node`, with no timeout.
    Expire { dir: NodeId, name: Name, node: Option<NodeId> },
    /// Look up the name in `parent`, and be told that it leads to `dir`.
    Move { dir: NodeId, parent: NodeId, name: Name },
    /// Rename it from one parent to the other, and be told that this is done. The name leads to `dir` in
    /// the first, and is absent from the second. Unlike a lookup, a rename waits for its locks.
    Carry { dir: NodeId, from: NodeId, to: NodeId, name: Name },
    /// Take its lock, and let go again. Others are waiting for that, so its requests must wait for nothing.
    Pass(NodeId),
    /// See that the kernel has stored this version of the directory's attributes, without making it ask.
    Look(NodeId, Version),
    /// Ask for the directory's attributes, and see that the kernel has taken in an answer with no timeout.
    EndTimeout(NodeId),
}

#[derive(Default)]
struct Progress {
    /// `None` while the thread is still on its way to the directory.
    errand: Option<Errand>,
    times_at_gate: u32,
    was_answered: bool,
}

/// The errands under way, by thread.
#[derive(Default)]
pub struct Errands(FxHashMap<u32, Progress>);

impl Errands {
    /// From now on no gate holds this thread. Returns false if too many errands are under way.
    #[must_use]
    pub fn begin(&mut self, thread: u32) -> bool {
        let has_room = self.0.len() < ERRANDS_MAX;
        let earlier = has_room.then(|| self.0.insert(thread, Progress::default())).flatten();
        assert!(earlier.is_none(), "a thread runs one errand at a time");
        has_room
    }

    /// The thread's next system call is the errand itself.
    pub fn arrive(&mut self, thread: u32, errand: Errand) {
        self.0.get_mut(&thread).expect("the errand has begun").errand = Some(errand);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn end(&mut self, thread: u32) {
        self.0.remove(&thread);
    }

    /// Whether the thread is let through the gate, if it is on an errand.
    pub(crate) fn lets_through(&mut self, thread: u32, gate: NodeId) -> Option<bool> {
        let progress = self.0.get_mut(&thread)?;
        let expires = matches!(progress.errand, Some(Errand::Expire { dir, .. }) if dir == gate);
        progress.times_at_gate += u32::from(expires);
        Some(progress.times_at_gate != 1)
    }

    /// Whether an expiry has got through the gate on its second try.
    pub fn trusts_no_name(&self, thread: u32) -> bool {
        self.0.get(&thread).is_some_and(|progress| progress.times_at_gate > 1)
    }

    /// The node, if any, that an errand's lookup is to find. `None` if the lookup is like any other.
    /// Unless a change has the directory locked, an expiry's lookup may not be a revalidation.
    pub(crate) fn finds(
        &mut self,
        thread: u32,
        asked: (NodeId, &Name),
        is_locked: bool,
    ) -> Option<Option<NodeId>> {
        let progress = self.0.get_mut(&thread)?;
        let found = match progress.errand.as_ref()? {
            Errand::Move { dir, parent, name } if (*parent, name) == asked => Some(Some(*dir)),
            Errand::Carry { dir, from, name, .. } if (*from, name) == asked => Some(Some(*dir)),
            Errand::Carry { to, name, .. } if (*to, name) == asked => Some(None),
            Errand::Expire { dir, name, node } if (*dir, name) == asked && is_locked => Some(*node),
            _ => None,
        };
        progress.was_answered |= found.is_some();
        found
    }

    pub fn of(&self, thread: u32) -> Option<&Errand> {
        self.0.get(&thread)?.errand.as_ref()
    }

    /// Whether the kernel has asked about the errand's name, and not just used what it had.
    pub fn was_answered(&self, thread: u32) -> bool {
        self.0.get(&thread).is_some_and(|progress| progress.was_answered)
    }

    /// The names that are left to renew, if the thread is listing the directory for that.
    pub fn names_to_renew(&mut self, thread: u32, listed: NodeId) -> Option<&mut Vec<Name>> {
        match self.0.get_mut(&thread)?.errand.as_mut()? {
            Errand::Renew { dir, names } if *dir == listed => Some(names),
            _ => None,
        }
    }
}
