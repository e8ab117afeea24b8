//! The losses of earlier clients in this one's place. Their shards have records of them already.

use std::ops::Range;

use baton_protocol::Id;

use super::Core;
use crate::Error;

impl Core {
    pub fn inherit_loss(&mut self, id: Id, bytes: Range<u64>) {
        if self.check_complete(id).is_ok() {
            self.session.inherited.insert(id);
        }
        self.session.losses.record(id, &Error::Lost, [bytes]);
    }

    /// Whether the file is incomplete, and only by what earlier clients have lost.
    pub fn is_loss_inherited(&self, id: Id) -> bool {
        self.session.inherited.contains(&id) && self.check_complete(id).is_err()
    }

    pub fn forget_inherited_loss(&mut self, id: Id) {
        if self.session.inherited.remove(&id) {
            self.session.losses.forget(id);
        }
    }
}
