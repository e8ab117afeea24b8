//! Telling a directory's head from an older version of it.
//!
//! Each write of a head is followed by a write of its **anchor**, a tiny object that says how often
//! the head has been written. The two are read together, and a head that is behind its anchor is
//! damaged. An anchor that is late, lost or damaged says too
//! little, and so never condemns a sound head. An operator deletes it to make do with an older one.
//!
//! An anchor can go back with its head. So the count is also kept where it cannot: in the state, which
//! the log vouches for, or once that has too many, in the head's birthplace, whose own head is checked
//! in the same way. That count takes no write of its own, and says nothing while the anchor is deleted.

use std::collections::BTreeMap;

use baton_protocol::codec::seal;
use baton_protocol::store::Condition;
use baton_protocol::{Id, Region};

use crate::format::{head_anchor_key, writes_in_anchor};
use crate::io::{Answer, Io, Purpose};

/// The store has the head as of its write with this number.
pub fn write_anchor(home: Id, writes: u64, io: &mut Io) {
    let key = head_anchor_key(home);
    let body = seal(&key, &writes);
    io.cancel(|purpose| *purpose == Purpose::WriteHeadAnchor(home));
    io.put(Purpose::WriteHeadAnchor(home), key, body, Condition::Always);
}

/// The head has been deleted.
pub fn delete_anchor(home: Id, io: &mut Io) {
    io.cancel(|purpose| *purpose == Purpose::WriteHeadAnchor(home));
    io.delete(Purpose::WriteHeadAnchor(home), head_anchor_key(home));
}

/// The reads of heads and their anchors.
#[derive(Default)]
pub struct Anchors {
    /// Whichever of the two has been read, while the other has not.
    halves: BTreeMap<Id, Half>,
    /// What the anchor said when its head was last found to be behind it.
    ahead: BTreeMap<Id, u64>,
}

enum Half {
    Head(Answer),
    Anchor(Option<u64>),
}

pub enum Age {
    Sound,
    /// The last owner may have written both between the two reads, so they must be read again.
    InDoubt,
    Older,
}

impl Anchors {
    /// Returns the head and what its anchor says, if it has one, once both have been read.
    pub fn head_read(&mut self, home: Id, head: Answer) -> Option<(Answer, Option<u64>)> {
        self.join(home, Half::Head(head))
    }

    /// The same as [`Anchors::head_read`].
    pub fn anchor_read(&mut self, home: Id, anchor: Answer) -> Option<(Answer, Option<u64>)> {
        let writes = match anchor {
            Answer::Found(body, _) => writes_in_anchor(home, &body),
            _ => None,
        };
        self.join(home, Half::Anchor(writes))
    }

    fn join(&mut self, home: Id, half: Half) -> Option<(Answer, Option<u64>)> {
        match (self.halves.remove(&home), half) {
            (Some(Half::Head(head)), Half::Anchor(writes))
            | (Some(Half::Anchor(writes)), Half::Head(head)) => Some((head, writes)),
            (Some(_), _) => unreachable!("a head is read once at a time"),
            (None, half) => self.halves.insert(home, half).and(None),
        }
    }

    /// A head is older only if it is also behind an anchor that was read before it was asked for.
    pub fn judge(&mut self, home: Id, writes: u64, anchor: u64) -> Age {
        if writes >= anchor {
            self.ahead.remove(&home);
            return Age::Sound;
        }
        match self.ahead.insert(home, anchor) {
            Some(earlier) if writes < earlier => Age::Older,
            _ => Age::InDoubt,
        }
    }

    /// The reads have been given up.
    pub fn abandon(&mut self, home: Id) {
        self.halves.remove(&home);
    }

    pub fn export(&mut self, region: &Region) {
        self.halves.retain(|home, _| !region.contains(home));
        self.ahead.retain(|home, _| !region.contains(home));
    }
}
