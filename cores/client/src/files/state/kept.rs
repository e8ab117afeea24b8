//! Why the store has refused a file's writes, and when it is tried again.

use baton_protocol::Tick;

use super::buffer::Waiter;
use crate::Error;

/// Where on its way a batch can be refused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Step {
    Upload,
    /// The shard has refused the flush, or the grant for it.
    Commit,
    /// The shard cannot even log an answer.
    Log,
}

#[derive(Default)]
pub(crate) struct Kept {
    /// Why an upload has been refused, if none has succeeded since.
    pub upload: Option<Error>,
    /// Why a commit has been refused, if none has succeeded since.
    pub commit: Option<Error>,
    /// The store is to be tried again, as soon as no change is in flight.
    pub is_due: bool,
    /// Since when a try has been under way, and has not been refused.
    pub trying_since: Option<Tick>,
    /// Until then, the shard is taken to be unable to log anything.
    pub log_refused_until: Tick,
    pub must_reconcile: bool,
    /// Those who wait to hear what a truncate leaves of the kept writes.
    pub after_truncate: Vec<Waiter>,
}
