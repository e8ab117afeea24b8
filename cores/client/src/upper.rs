//! The cache above this one, which is the kernel's in a mount.
//!
//! Dropping something there can take long, so it happens aside. Only the acknowledgements that
//! depend on it wait, and a writer that waits for those gives up after one read lease.
//!
//! A mapping's dirty pages go only once they are written back, which takes the shard. The upper cache
//! is then **storing** that file, and the shard is told so ahead of the acknowledgement.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::Id;
use baton_protocol::message::{Cap, ToShard};

use crate::turn::Turn;
use crate::{Effect, LinkId, Stale};

/// Beyond this the upper cache is stuck, and writers will have to wait out our lease.
const ACKNOWLEDGEMENTS_MAX: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Upper {
    forgetting: BTreeMap<u64, BTreeSet<Cap>>,
    last: u64,
    /// How many drops of each file's pages are waiting for write-backs.
    storing: BTreeMap<Id, usize>,
    acknowledgements: Vec<Acknowledgement>,
}

struct Acknowledgement {
    link: LinkId,
    revocation: u64,
    cap: Cap,
    after: Vec<u64>,
    has_said_storing: bool,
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
    /// Says as much as is true by now. Returns whether that was all.
    fn send(&mut self, turn: &mut Turn, storing: &BTreeMap<Id, usize>) -> bool {
        if !self.after.is_empty() {
            return false;
        }
        let number = self.revocation;
        let is_done = !storing.keys().any(|id| self.cap.covers_inode(*id));
        if is_done {
            turn.send(self.link, ToShard::Revoked { number });
        } else if !std::mem::replace(&mut self.has_said_storing, true) {
            turn.send(self.link, ToShard::Storing { number });
        }
        is_done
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

    /// Gives a part of what is being forgotten under `number` a number of its own.
    pub fn set_apart(&mut self, number: u64, part: &[Stale]) -> u64 {
        let part = BTreeSet::from_iter(part.iter().map(Stale::cap));
        let rest = self.forgetting.get_mut(&number).expect("it is being forgotten");
        rest.retain(|cap| !part.contains(cap));
        self.last += 1;
        for waiting in self.acknowledgements.iter_mut().filter(|it| it.after.contains(&number)) {
            waiting.after.extend(concerns(waiting.cap, &part).then_some(self.last));
        }
        self.forgetting.insert(self.last, part);
        self.last
    }

    /// We may have dropped it earlier, for want of room, and the upper cache not yet.
    pub fn acknowledge(&mut self, turn: &mut Turn, link: LinkId, revocation: u64, cap: Cap) {
        let unfinished = self.forgetting.iter().filter(|(_, caps)| concerns(cap, caps));
        let after = unfinished.map(|(number, _)| *number).collect();
        let mut due = Acknowledgement { link, revocation, cap, after, has_said_storing: false };
        if !due.send(turn, &self.storing) && self.acknowledgements.len() < ACKNOWLEDGEMENTS_MAX {
            self.acknowledgements.push(due);
        }
    }

    pub fn forgotten(&mut self, turn: &mut Turn, number: u64) {
        self.forgetting.remove(&number);
        self.acknowledgements.retain_mut(|waiting| {
            waiting.after.retain(|other| *other != number);
            !waiting.send(turn, &self.storing)
        });
    }

    pub fn begin_storing(&mut self, id: Id) {
        *self.storing.entry(id).or_default() += 1;
    }

    pub fn end_storing(&mut self, turn: &mut Turn, id: Id) {
        *self.storing.get_mut(&id).expect("only what has begun ends") -= 1;
        self.storing.retain(|_, drops| *drops > 0);
        self.acknowledgements.retain_mut(|waiting| !waiting.send(turn, &self.storing));
    }

    pub fn is_storing(&self, id: Id) -> bool {
        self.storing.contains_key(&id)
    }

    /// Whether a shard is waiting to hear that the file's pages are gone.
    pub fn is_awaited(&self, id: Id) -> bool {
        self.acknowledgements.iter().any(|waiting| waiting.cap.covers_inode(id))
    }

    pub fn is_settled(&self) -> bool {
        self.forgetting.is_empty()
    }
}
