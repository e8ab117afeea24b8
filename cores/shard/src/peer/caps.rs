//! The capabilities of a region, as they travel in a bundle. They are never logged.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::message::Cap;
use baton_protocol::{Id, Lock, SessionId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::ids::{ClientId, Holders, Slot};

/// In it, a [`ClientId`] is a position in `clients`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExportedCaps {
    pub clients: Vec<ExportedClient>,
    pub tables: Vec<ExportedCapTable>,
    /// The revocations under way, with how much longer each holder would be waited for.
    pub revocations: Vec<(Cap, Vec<(ClientId, Duration)>)>,
    pub watchers: Vec<ExportedWatcher>,
    pub waiters: Vec<ExportedWaiter>,
}

/// A place in the queue for a lock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportedWaiter {
    pub id: Id,
    pub session: SessionId,
    pub lock: Lock,
    pub waited: Duration,
}

/// A session that has said `Watching`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportedWatcher {
    pub session: SessionId,
    /// The file, and the credential against which it counts. `None` stands for every file.
    pub file: Option<(Id, u64)>,
    pub age: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportedClient {
    pub session: SessionId,
    pub lease_left: Duration,
    pub silent_for: Duration,
}

/// Who may cache what of one home directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportedCapTable {
    pub home: Id,
    pub slots: FxHashMap<Slot, Holders>,
    /// The slots that a listing of the directory does not cover.
    pub holes: BTreeSet<Slot>,
    /// How many names have changed in quick succession, who began that, and whether others joined.
    pub changes: (u32, SessionId, bool),
    /// How long ago a name last changed.
    pub changed_ago: Option<Duration>,
    pub stillness: super::Stillness,
}
