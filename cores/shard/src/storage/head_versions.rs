//! Telling a directory's head from an older version of it.
//!
//! How often a head has been written is kept where it cannot go back: in the state, which the log
//! vouches for, or once that has too many counts, in the head's birthplace, whose own head is checked
//! in the same way. A head that has had so many writes is believed at once.
//!
//! Each write of a head but its creation is also followed by a write of its **head version**, a tiny object
//! with the same count. Any other head is read again together with that, and is damaged if it is behind
//! either count. A head version that is late, lost or damaged says too little, and so never condemns a sound
//! head. An operator deletes it to make do with an older head, or empties it if that head never had one.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::codec::seal;
use baton_protocol::store::Condition;
use baton_protocol::{Id, Region};
use bytes::Bytes;

use crate::format::head_version_key;
use crate::io::{Answer, Io, Purpose};

/// The store has the head as of its write with this number.
pub fn write_head_version(home: Id, writes: u64, io: &mut Io) {
    let key = head_version_key(home);
    let body = seal(&key, &writes);
    io.cancel(|purpose| *purpose == Purpose::WriteHeadVersion(home));
    io.put(Purpose::WriteHeadVersion(home), key, body, Condition::Always);
}

/// The head has been deleted.
pub fn delete_head_version(home: Id, io: &mut Io) {
    io.cancel(|purpose| *purpose == Purpose::WriteHeadVersion(home));
    io.delete(Purpose::WriteHeadVersion(home), head_version_key(home));
}

/// The reads of heads and their head versions.
#[derive(Default)]
pub struct HeadVersions {
    /// The heads that are read with their head versions, until they have been judged.
    wanted: BTreeSet<Id>,
    /// Whichever of the two has been read, while the other has not.
    halves: BTreeMap<Id, Half>,
    /// What the head version said when its head was last found to be behind it.
    ahead: BTreeMap<Id, u64>,
}

enum Half {
    Head(Answer),
    Anchor(Option<Bytes>),
}

pub enum Age {
    Sound,
    /// The last owner may have written both between the two reads, so they must be read again.
    InDoubt,
    Older,
}

impl HeadVersions {
    /// No read of the head may be under way.
    pub fn set_wanted(&mut self, home: Id, is_wanted: bool) {
        match is_wanted {
            true => self.wanted.insert(home),
            false => self.wanted.remove(&home),
        };
    }

    pub fn is_wanted(&self, home: Id) -> bool {
        self.wanted.contains(&home)
    }

    /// Returns the head and its head version, if it has one, once both have been read.
    pub fn head_read(&mut self, home: Id, head: Answer) -> Option<(Answer, Option<Bytes>)> {
        self.join(home, Half::Head(head))
    }

    /// The same as [`HeadVersions::head_read`].
    pub fn anchor_read(&mut self, home: Id, anchor: Answer) -> Option<(Answer, Option<Bytes>)> {
        let anchor = match anchor {
            Answer::Found(body, _) => Some(body),
            _ => None,
        };
        self.join(home, Half::Anchor(anchor))
    }

    fn join(&mut self, home: Id, half: Half) -> Option<(Answer, Option<Bytes>)> {
        match (self.halves.remove(&home), half) {
            (Some(Half::Head(head)), Half::Anchor(anchor))
            | (Some(Half::Anchor(anchor)), Half::Head(head)) => Some((head, anchor)),
            (Some(_), _) => unreachable!("a head is read once at a time"),
            (None, half) => self.halves.insert(home, half).and(None),
        }
    }

    /// A head is older only if it is also behind a head version that was read before it was asked for.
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
        self.wanted.retain(|home| !region.contains(home));
        self.halves.retain(|home, _| !region.contains(home));
        self.ahead.retain(|home, _| !region.contains(home));
    }
}
