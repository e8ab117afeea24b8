//! A ledger that another process has left, which went on with the same kernel until a moment ago.
//!
//! It is passed on in its serialized form, which is pinned. That skips the indexes, the leases, and all that
//! belongs to a request or a notice in hand. The other process has sent the notices for all timeouts and ACLs.

use baton_protocol::Tick;

use super::Ledger;
use crate::recall::Recall;

impl Ledger {
    /// Whether no work is half done, given that no request and no call of ours is.
    pub fn can_be_handed_over(&self) -> bool {
        self.errands.is_empty()
            && !self.places.is_any_moving()
            && self.renames.is_empty()
            && self.unlinks.is_empty()
    }

    /// For a ledger that has just been deserialized. It has no lease, so every long name is taken back.
    pub fn inherit(&mut self, now: Tick) -> Recall {
        self.by_id.reserve(self.nodes.len());
        for (&node, known) in &mut self.nodes {
            if !Ledger::is_stand_in(node) {
                self.by_id.insert(known.id, node);
                self.by_age.push_back(node);
            }
            if known.gate.is_some() || known.pages.is_open() {
                self.live.insert(node);
            }
            known.gate.iter_mut().for_each(|it| it.abandon_drop());
            known.directory.iter_mut().for_each(|it| it.inherit(now));
            known.used_at = known.directory.is_some().then_some(now);
            known.pages.revoked();
            if known.pages.was_ever_filled() {
                known.pages.written_back(now);
            }
        }
        self.revoke_all()
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }
}
