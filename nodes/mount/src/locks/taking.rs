//! What a mount notes as a lock is taken, by which its holders can be told from others once it is lost.
//!
//! Linux does not show which open file description has a lock of ours. But it can compare two descriptors. So we note
//! the descriptor through which the lock was taken, for as long as that is not closed.

use std::iter::successors;

use baton_fuse::Descriptor;

use crate::caller::processes::{self, Moment};

/// It says nothing by default, as for a lock that an older release has granted.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Taking {
    /// Of the owner's first lock on the file.
    pub since: Moment,
    /// Of its last.
    pub at: Moment,
    pub user: u32,
    /// The descriptor's number in the processes that are its `witnesses`.
    number: u32,
    /// The taker, and the eldest of its ancestors from which it has the descriptor, as `flock 9` has it from a shell.
    witnesses: [Option<u32>; 2],
    /// The mount has no other description of the node that is open in the same way.
    pub is_alone: bool,
}

impl Taking {
    pub fn by(user: u32) -> Taking {
        let now = Moment::now();
        Taking { since: now, at: now, user, ..Taking::default() }
    }

    /// `used` is in a call for a description's lock. This can wait for an `execve`.
    pub fn witnessed(self, taker: u32, used: Descriptor) -> Taking {
        let shares =
            |it: &u32| used.is_the_same_as(Descriptor { thread: *it, ..used }) == Some(true);
        let elders = successors(processes::parent_of(taker), |it| processes::parent_of(*it));
        let witnesses = [Some(taker).filter(shares), elders.take_while(shares).last()];
        Taking { number: used.number, witnesses, ..self }
    }

    /// The owner has had a lock on the file since `earlier`.
    pub fn after(self, earlier: Taking) -> Taking {
        Taking { since: earlier.since, ..self }
    }

    pub fn witnesses(&self) -> impl Iterator<Item = Descriptor> + use<> {
        let number = self.number;
        self.witnesses.into_iter().flatten().map(move |thread| Descriptor { thread, number })
    }

    /// The one that goes on running while the lock is taken.
    pub fn elder(&self) -> Option<Descriptor> {
        self.witnesses[1].map(|thread| Descriptor { thread, number: self.number })
    }

    /// That process, or one that is unknown, has closed a descriptor of the description. Its number may lead to another next.
    pub fn strike(&mut self, closer: Option<u32>) {
        for witness in &mut self.witnesses {
            witness.take_if(|it| closer.is_none_or(|closer| closer == *it));
        }
    }

    pub fn words(&self) -> [u64; 4] {
        let pair = |high: u32, low: u32| u64::from(high) << 32 | u64::from(low);
        let [taker, elder] = self.witnesses.map(Option::unwrap_or_default);
        let last = self.at.0 << 1 | u64::from(self.is_alone);
        [self.since.0, pair(self.user, self.number), pair(taker, elder), last]
    }

    pub fn of_words([since, whose, witnesses, last]: [u64; 4]) -> Taking {
        let halves = |word: u64| [(word >> 32) as u32, word as u32];
        let [user, number] = halves(whose);
        let witnesses = halves(witnesses).map(|it| Some(it).filter(|it| *it != 0));
        let (since, at, is_alone) = (Moment(since), Moment(last >> 1), last & 1 == 1);
        Taking { since, at, user, number, witnesses, is_alone }
    }
}
