//! Keeps the kernel's count of a file's links from going too low.
//!
//! The kernel subtracts one when it takes in our answer to a removal, or to a rename that replaces the
//! file. If it has been told the lower count by then, it may come to believe zero, and then refuses
//! `link` without asking. So meanwhile it is made to ignore what it is told, or, where it needs the size, is
//! told a count from which the removals have yet to be subtracted.

use baton_protocol::{Id, Inode};

use super::Ledger;
use crate::node_id::NodeId;

impl Ledger {
    /// Whether the kernel has any file that has had several names.
    pub fn has_linked_files(&self) -> bool {
        !self.linked.is_empty()
    }

    /// The file is about to lose a name. Returns whether it may have another, and if so
    /// [`Ledger::end_unlink`] must follow once the kernel has taken in our answer.
    #[must_use]
    pub fn begin_unlink(&mut self, file: Id) -> bool {
        let is_linked = self.linked.contains(&file);
        self.unlinks.extend(is_linked.then_some(file));
        is_linked
    }

    /// The same for a file that has turned out to have another name.
    pub fn begin_late_unlink(&mut self, file: Id) {
        self.unlinks.push(file);
    }

    pub fn end_unlink(&mut self, file: Id) {
        let at = self.unlinks.iter().position(|it| *it == file).expect("it has begun");
        self.unlinks.swap_remove(at);
    }

    /// How many links the kernel may have yet to subtract.
    pub fn unlinks_of(&self, file: Id) -> u32 {
        self.unlinks.iter().filter(|it| **it == file).count() as u32
    }

    /// Whether the kernel must ignore these attributes of the node. A new mode or owner matters more.
    pub fn would_miscount(&self, node: NodeId, inode: &Inode) -> bool {
        self.nodes.get(&node).is_some_and(|known| {
            self.unlinks.contains(&known.id)
                && known.ownership == (inode.mode, inode.uid, inode.gid)
                && inode.nlink > 0
        })
    }
}
