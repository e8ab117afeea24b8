//! When a directory's attributes may have a timeout. A file's never have one.
//!
//! Linux takes an answer in field by field, and a `stat` reads them without a lock. It marks the attributes valid
//! first, then sets their timeout, and stores the times last. So for a moment the old fields are valid, under the old
//! timeout and then under the new one, although a notice has said that they are stale. No notice ends a timeout.
//!
//! Hence **the kernel takes in no answer while its copy may be stale and its timeout may run**, and gets the next
//! timeout only once it has been seen to have stored the change. So that this seldom holds anybody up, we end the
//! timeout just before the copy becomes stale. `journal/attribute-timeouts.md` has the alternatives.

use std::time::Duration;

use baton_client_core::Attr;
use baton_protocol::{Inode, Tick};
use serde::{Deserialize, Serialize};

use super::{Ledger, RequestContext};
use crate::errands::{Errand, Version};
use crate::node_id::NodeId;
use crate::recall::Chore;
use crate::timing::MARGIN;

/// So many requests with no change among them are worth a look at what the kernel has.
const REQUESTS_FOR_A_LOOK: u32 = 4;

/// What the kernel has under a directory's last timeout.
#[derive(Default)]
enum Timed {
    #[default]
    Nothing,
    /// These attributes, which are right until that lease ends.
    Leased(Attr, Tick),
    Stale,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Directory {
    told: Version,
    /// The kernel may still have an earlier version.
    has_changed: bool,
    /// For the attributes, since the last change or look.
    #[serde(skip)]
    requests: u32,
    last_timeout: Duration,
    /// A late thread may start a timeout just before the notice that would void it. This stays when a timeout is
    /// ended, so that a directory which keeps changing does not get one after another.
    #[serde(skip)]
    may_run_until: Tick,
    #[serde(skip)]
    timed: Timed,
    /// A [`Chore::EndTimeout`] is under way.
    #[serde(skip)]
    is_ending: bool,
}

impl Directory {
    pub fn new(inode: &Inode) -> Directory {
        Directory { told: Version::of(inode), ..Directory::default() }
    }

    /// Returns whether these attributes may have a timeout, since the kernel is known to have them already.
    pub fn tell(&mut self, inode: &Inode) -> bool {
        if self.told != Version::of(inode) {
            (self.told, self.has_changed, self.requests) = (Version::of(inode), true, 0);
        }
        !self.has_changed && !self.is_ending
    }

    /// A directory that we have made is about to be filled, so a timeout would only have to be ended.
    pub fn expect_a_change(&mut self) {
        self.has_changed = true;
    }

    /// Another process has given the last timeout, and has just sent its notice.
    pub fn inherit(&mut self, now: Tick) {
        if !self.last_timeout.is_zero() {
            (self.timed, self.may_run_until) = (Timed::Stale, now + self.last_timeout + MARGIN);
        }
    }

    /// Returns the timeout for attributes whose lease ends then. It is half of what the lease allows, so that it
    /// ends in time even if it starts just before the deputy's notice.
    pub fn promise(&mut self, inode: &Inode, until: Tick, now: Tick) -> Duration {
        let (timeout, is_running) = ((until - (now + MARGIN)) / 2, now < self.may_run_until);
        self.last_timeout = if is_running { self.last_timeout.max(timeout) } else { timeout };
        self.may_run_until = self.may_run_until.max(until);
        self.timed = Timed::Leased(inode.clone().into(), until);
        timeout
    }

    fn leased(&self, now: Tick) -> Option<&Attr> {
        match &self.timed {
            Timed::Leased(attr, until) if now < *until => Some(attr),
            _ => None,
        }
    }
}

impl Ledger {
    /// Whether a notice must make the kernel ignore an answer with these attributes.
    pub fn must_be_ignored(&mut self, node: NodeId, inode: &Inode, now: Tick) -> bool {
        match self.directory(node).and_then(|it| it.leased(now)) {
            Some(leased) => Version::of(leased) != Version::of(inode),
            None => self.ignores_attrs_until(node, now).is_some(),
        }
    }

    /// Until when the kernel must take in no attributes of this node, if it must not now.
    pub(crate) fn ignores_attrs_until(&self, node: NodeId, now: Tick) -> Option<Tick> {
        let dir = self.nodes.get(&node)?.directory.as_ref()?;
        let is_stale = !matches!(dir.timed, Timed::Nothing) && dir.leased(now).is_none();
        (is_stale && now < dir.may_run_until).then_some(dir.may_run_until)
    }

    /// Whether the kernel's copy is right, and has a timeout that may run.
    pub fn can_end_timeout(&self, node: NodeId, now: Tick) -> bool {
        self.nodes.get(&node).and_then(|it| it.directory.as_ref()?.leased(now)).is_some()
    }

    /// Returns the chore, unless it is under way. No timeout is given until it ends.
    pub(crate) fn begin_to_end_timeout(&mut self, node: NodeId) -> Option<Chore> {
        let was_ending = std::mem::replace(&mut self.directory(node)?.is_ending, true);
        (!was_ending).then_some(Chore::EndTimeout(node))
    }

    /// The answer, if the request is that chore's. It repeats what the kernel has, so a `stat` may meet either.
    pub fn attrs_to_end_timeout(&mut self, context: &RequestContext, now: Tick) -> Option<Attr> {
        self.errands.of(context.thread).filter(|it| matches!(it, Errand::EndTimeout(_)))?;
        self.directory(context.node)?.leased(now).cloned()
    }

    /// The end of a [`Chore::EndTimeout`]. If it has failed, the timeout is left to run out.
    pub(crate) fn has_tried_to_end_timeout(&mut self, node: NodeId, has_ended: bool) {
        if let Some(dir) = self.directory(node).filter(|it| it.is_ending) {
            (dir.is_ending, dir.timed) =
                (false, if has_ended { Timed::Nothing } else { Timed::Stale });
        }
    }

    /// For before the notice which says that the attributes are stale. Returns whether they may have a timeout.
    pub(crate) fn outdate(&mut self, node: NodeId) -> bool {
        let timed = self.directory(node).filter(|it| !matches!(it.timed, Timed::Nothing));
        timed.map(|dir| dir.timed = Timed::Stale).is_some()
    }

    /// For after that notice, since no timeout starts later.
    pub(crate) fn has_outdated(&mut self, node: NodeId, now: Tick) {
        if let Some(dir) = self.directory(node).filter(|it| matches!(it.timed, Timed::Stale)) {
            dir.may_run_until = dir.may_run_until.min(now + dir.last_timeout + MARGIN);
        }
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
