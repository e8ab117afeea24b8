//! The cache above this one, which is the kernel's in a mount.
//!
//! Dropping something there can take long, so it happens aside. Only the acknowledgements that
//! depend on it wait, and a writer that waits for those gives up after one read lease.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::message::{Cap, ToShard};

use crate::turn::Turn;
use crate::{Effect, LinkId, Stale};

/// Beyond this the upper cache is stuck, and writers will have to wait out our lease.
const ACKNOWLEDGEMENTS_MAX: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Upper {
    forgetting: BTreeMap<u64, BTreeSet<Cap>>,
    last: u64,
    acknowledgements: Vec<Acknowledgement>,
}

struct Acknowledgement {
    link: LinkId,
    revocation: u64,
    after: Vec<u64>,
}

/// Whether a revocation of `cap` must wait until `caps` have been forgotten.
fn concerns(cap: Cap, caps: &BTreeSet<Cap>) -> bool {
    match cap {
        Cap::Home(home) => caps.iter().any(|cap| cap.home() == home),
        Cap::Times(dir) => caps.contains(&Cap::Inode(dir)),
        Cap::Name(..) | Cap::Inode(_) => caps.contains(&cap),
    }
}

impl Acknowledgement {
    /// Returns whether it was due, and has been sent.
    fn send(&self, turn: &mut Turn) -> bool {
        if self.after.is_empty() {
            turn.send(self.link, ToShard::Revoked { number: self.revocation });
        }
        self.after.is_empty()
    }
}

impl Stale {
    pub(crate) fn cap(&self) -> Cap {
        match self {
            Stale::Name(dir, name) => Cap::Name(*dir, name.hashed()),
            Stale::Inode(id) => Cap::Inode(*id),
        }
    }
}

impl Upper {
    pub fn forget(&mut self, turn: &mut Turn, stale: Vec<Stale>) {
        if !stale.is_empty() {
            self.last += 1;
            self.forgetting.insert(self.last, stale.iter().map(Stale::cap).collect());
            turn.effects.push(Effect::Forget { number: self.last, stale });
        }
    }

    /// We may have dropped it earlier, for want of room, and the upper cache not yet.
    pub fn acknowledge(&mut self, turn: &mut Turn, link: LinkId, revocation: u64, cap: Cap) {
        let unfinished = self.forgetting.iter().filter(|(_, caps)| concerns(cap, caps));
        let after = unfinished.map(|(number, _)| *number).collect();
        let due = Acknowledgement { link, revocation, after };
        if !due.send(turn) && self.acknowledgements.len() < ACKNOWLEDGEMENTS_MAX {
            self.acknowledgements.push(due);
        }
    }

    pub fn forgotten(&mut self, turn: &mut Turn, number: u64) {
        self.forgetting.remove(&number);
        self.acknowledgements.retain_mut(|waiting| {
            waiting.after.retain(|other| *other != number);
            !waiting.send(turn)
        });
    }

    pub fn is_forgetting(&self, home: baton_protocol::Id) -> bool {
        self.forgetting.values().any(|caps| concerns(Cap::Home(home), caps))
    }

    pub fn is_settled(&self) -> bool {
        self.forgetting.is_empty()
    }
}
