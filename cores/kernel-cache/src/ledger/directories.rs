//! When a directory's attributes may have a timeout. A file's never have one.
//!
//! Linux takes an answer in field by field, and a `stat` reads them without a lock. It marks the attributes
//! valid first, then sets their timeout, and stores the times last. So for a moment the old times are valid, under
//! the old timeout and then under the new one, while another `stat` may have shown the new times from its own answer.
//!
//! Hence the kernel must ignore a change for as long as the last timeout may run, and gets the next timeout only
//! once it has been seen to have stored that change. `journal/attribute-timeouts.md` has the alternatives.

use std::time::Duration;

use baton_protocol::{Inode, Tick};
use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::errands::Version;
use crate::node_id::NodeId;
use crate::recall::Chore;
use crate::timing::MARGIN;

/// So many requests with no change among them are worth a look at what the kernel has.
const REQUESTS_FOR_A_LOOK: u32 = 4;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Directory {
    told: Version,
    /// The kernel may still have an earlier version.
    has_changed: bool,
    /// For the attributes, since the last change or look.
    #[serde(skip)]
    requests: u32,
    last_timeout: Duration,
    /// A late thread may start a timeout just before the notice that would void it.
    #[serde(skip)]
    may_run_until: Tick,
}

impl Directory {
    pub fn new(inode: &Inode) -> Directory {
        Directory { told: Version::of(inode), ..Directory::default() }
    }

    /// Returns whether the kernel is known to have these attributes already.
    pub fn tell(&mut self, inode: &Inode) -> bool {
        if self.told != Version::of(inode) {
            (self.told, self.has_changed, self.requests) = (Version::of(inode), true, 0);
        }
        !self.has_changed
    }

    /// A notice has just ended the last timeout.
    pub fn was_recalled(&mut self, now: Tick) {
        if !self.last_timeout.is_zero() {
            self.may_run_until = now + self.last_timeout + MARGIN;
        }
    }

    pub fn promise(&mut self, timeout: Duration, until: Tick, now: Tick) {
        let is_running = now < self.may_run_until;
        self.last_timeout = if is_running { self.last_timeout.max(timeout) } else { timeout };
        self.may_run_until = self.may_run_until.max(until + timeout);
    }
}

impl Ledger {
    /// Whether a notice must make the kernel ignore an answer with these attributes. A new mode or owner
    /// has to get through, since the kernel judges calls by those.
    pub fn must_be_ignored(&mut self, node: NodeId, inode: &Inode, now: Tick) -> bool {
        let may_lack_mode = self.may_lack_mode(node, inode);
        let Some(dir) = self.directory(node) else { return false };
        let is_news = dir.has_changed || dir.told != Version::of(inode);
        if !is_news || may_lack_mode {
            return false;
        }
        // No timeout starts after that notice.
        dir.may_run_until = dir.may_run_until.min(now + dir.last_timeout + MARGIN);
        now < dir.may_run_until
    }

    /// Counts a request for a directory's attributes.
    pub fn asked_for_attrs(&mut self, node: NodeId, now: Tick) -> Option<Chore> {
        let dir = self.directory(node).filter(|it| it.has_changed && now >= it.may_run_until)?;
        dir.requests = dir.requests.saturating_add(1);
        (dir.requests == REQUESTS_FOR_A_LOOK).then_some(Chore::Look(node, dir.told))
    }

    /// The end of a [`Chore::Look`].
    pub(crate) fn has_looked(&mut self, node: NodeId, version: Version, is_stored: bool) {
        if let Some(dir) = self.directory(node).filter(|it| it.told == version) {
            (dir.has_changed, dir.requests) = (!is_stored, 0);
        }
    }

    fn directory(&mut self, node: NodeId) -> Option<&mut Directory> {
        self.nodes.get_mut(&node)?.directory.as_deref_mut()
    }
}
