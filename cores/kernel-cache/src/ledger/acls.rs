//! For how long the kernel may keep an ACL.
//!
//! Only a notice keeps it from caching one, and that also has it ignore the attributes that are on their way. Every
//! check of permissions asks for the ACL, so such notices could keep it from ever taking in a new mode.

use std::time::Duration;

use baton_client_core::Stale;
use baton_protocol::{Inode, Tick};

use super::{Ledger, RequestContext};
use crate::node_id::NodeId;
use crate::timing::MARGIN;

impl Ledger {
    /// When an ACL that answers this request must go, unless it is revoked.
    pub fn acl_due(&self, context: &RequestContext, valid_for: Duration) -> Tick {
        let is_promised = self.nodes.get(&context.node).is_some_and(|it| it.attrs_withheld == 0)
            && !Ledger::is_stand_in(context.node)
            && !self.is_old_or_twin(context.node);
        let valid_for = if is_promised { valid_for } else { Duration::ZERO };
        self.until(context, &Stale::Inode(context.id), valid_for).earlier_by(MARGIN)
    }

    /// The number of the last change of mode or owner that the kernel was told, if it may have ignored that.
    pub fn unseen_mode(&self, node: NodeId) -> Option<u32> {
        self.nodes.get(&node).filter(|it| it.modes_seen != it.modes_told).map(|it| it.modes_told)
    }

    /// Whether the kernel may have another mode or owner than this.
    pub fn may_lack_mode(&self, node: NodeId, inode: &Inode) -> bool {
        let ownership = (inode.mode, inode.uid, inode.gid);
        self.unseen_mode(node).is_some()
            || self.nodes.get(&node).is_some_and(|it| it.ownership != ownership)
    }

    pub fn mode_is_seen(&mut self, node: NodeId, number: u32) {
        self.each(&[node], |_, known| known.modes_seen = number);
    }
}
