//! Holds a client that may not act as root to the modes, ACLs and sticky bits of what it changes.
//! [`baton_protocol::permission`] has the rules.

use baton_protocol::permission::{Identities, Need};
use baton_protocol::{Id, Inode, Op};

use super::draft::Draft;
use crate::waiting::Halt;

/// An owner could change the mode first, so to refuse one would protect nothing. And its mount may
/// be buffering just such a change.
pub(super) fn open_to_its_owner(inode: Inode) -> Inode {
    Inode { mode: inode.mode | 0o700, ..inode }
}

impl Draft<'_> {
    /// Judges an operation by its target. What it needs of other inodes, which other shards may
    /// own, is returned, and becomes [steps](crate::state::Step::Needs).
    pub fn judge(&self, op: &Op, who: &Identities, is_open: bool) -> Result<Vec<(Id, Need)>, Halt> {
        Ok(who.judge(op, &open_to_its_owner(self.inode(op.target())?), is_open)?)
    }

    /// The file's bytes have been changed by a client that acts as these users.
    pub fn drop_powers(&mut self, file: Id, who: &Identities) -> Result<(), Halt> {
        let before = self.inode(file)?;
        let mut after = Inode { mode: who.mode_after_a_write(&before), ..before.clone() };
        after.drop_capabilities();
        if after != before {
            self.set_inode(file, &after);
        }
        Ok(())
    }
}
