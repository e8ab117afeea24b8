//! A file's hold, and what keeps an open file alive while it has none.

use baton_protocol::{Grant, Id, Tick, Token};

use crate::cache::Sponsor;

/// An unbroken stretch of time in which no other client can write to a file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tenure(pub(crate) u64);

pub(crate) struct Hold {
    pub token: Token,
    pub grant: Option<Grant>,
    /// When we last asked something that renewed it.
    pub renewed: Tick,
    /// The same, if that has been answered. The hold lasts at least a write lease from then.
    pub confirmed: Tick,
    pub sponsor: Option<Sponsor>,
    /// Until then we hear of every reader who comes, as far as we have last looked.
    pub audible_until: Tick,
    pub last_write: Tick,
    /// Another writer wants the buffer, or we have stopped using it.
    pub recalled: bool,
    /// Not before this do we ask for a buffer that was refused or recalled.
    pub ask_buffer_at: Tick,
    /// The right to buffer was asked for `to_keep`, so it does not lapse while we are silent.
    pub is_for_keeps: bool,
}

/// Makes sure that an open file outlives its last name.
pub(crate) struct OpenFileGuard {
    /// When a capability last covered the file.
    pub covered: Tick,
    /// Since then, we have asked for another.
    pub asked: bool,
    /// The upper cache has been told that the lease has lapsed.
    pub lapsed: bool,
    /// A hold was refused, so there is no use in asking again.
    pub hopeless: bool,
    /// A `GetAttr` is in flight. It may wait long for another client's flush, so no renewal waits for it.
    pub looking: bool,
    /// A `RenewHold` is in flight.
    pub renewing: bool,
    /// A change has been in flight since that was sent, so its answer may be out of date.
    pub overtaken: bool,
    /// The write at the head of the queue has tried to get the `Cap::Inode` back.
    pub regained: bool,
    /// The hold is to be renewed with the next batch.
    pub awaits_batch: bool,
    /// The target of the `RenewHolds` that is in flight for it.
    pub batched_with: Option<Id>,
}

impl OpenFileGuard {
    pub fn in_flight(&mut self, is_renewal: bool) -> &mut bool {
        if is_renewal { &mut self.renewing } else { &mut self.looking }
    }

    pub fn new(now: Tick) -> OpenFileGuard {
        OpenFileGuard {
            covered: now,
            asked: false,
            lapsed: false,
            hopeless: false,
            looking: false,
            renewing: false,
            overtaken: false,
            regained: false,
            awaits_batch: false,
            batched_with: None,
        }
    }
}
