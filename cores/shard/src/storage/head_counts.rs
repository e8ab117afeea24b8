//! Telling a directory's head from an older version of it.
//!
//! Each write of a head raises its **count**. That is kept where it cannot go back: in the state, which the
//! log vouches for, or once that has too many counts, in the head's birthplace, whose own head is checked
//! in the same way. A head is believed only if it has reached that count, and nothing that is missing
//! from the store changes this. An operator can have the shard write an older head again, with a count that passes.
//!
//! A successor knows only the count of its checkpoint or its log, and has all later keys dirty. So it may rightly build
//! on a head that has gone back a little, [whose leaves are all there](super::spent_leaves). Counts leap with each
//! epoch, so that the head which that has displaced is not believed if it comes back.

use baton_protocol::codec::seal;
use baton_protocol::store::{Condition, Version};
use baton_protocol::{Id, Level};

use crate::format::{COUNT_LIMIT, Head, head_version_key};
use crate::io::{Io, Purpose};

/// More writes than one head has between two checkpoints.
const WRITES_OF_AN_EPOCH: u64 = 1 << 16;

/// The count of the write that replaces `head` in this epoch.
pub fn next_count(head: &Head, epoch: u64) -> u64 {
    let of_epochs = |epochs: u64| epochs.saturating_mul(WRITES_OF_AN_EPOCH);
    let leapt = head.writes.saturating_add(of_epochs(epoch.saturating_sub(head.epoch)));
    leapt.max(of_epochs(epoch)).min(COUNT_LIMIT / 2).max(head.writes) + 1
}

/// What has been found of a damaged head that an operator would make do with.
pub enum Sought {
    Unread,
    /// It is whole, and has been given the count that it lacks.
    Older(Head, Version),
    /// It is missing or corrupt.
    Useless,
}

/// Below level 16 the format has a **head version** beside each head, a tiny object with its count.
/// A release of those levels may take the shard over, and looks for it. `None` deletes it.
pub fn set_head_version(home: Id, count: Option<u64>, io: &mut Io) {
    if io.level() < Level::L16 {
        let (purpose, key) = (Purpose::WriteHeadVersion(home), head_version_key(home));
        io.cancel(|it| *it == purpose);
        match count {
            Some(count) => io.put(purpose, key.clone(), seal(&key, &count), Condition::Always),
            None => io.delete(purpose, key),
        }
    }
}
