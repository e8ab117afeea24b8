use serde::{Deserialize, Serialize};

/// Why a shard refused an operation. A refused change has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("no such file or directory")]
    NotFound,
    #[error("the name or attribute exists")]
    Exists,
    #[error("not a directory")]
    NotDirectory,
    #[error("is a directory")]
    IsDirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("the file no longer exists")]
    Stale,
    #[error("invalid argument")]
    Invalid,
    #[error("the name is longer than 255 bytes")]
    NameTooLong,
    #[error("another name in the directory has the same hash; choose a different name")]
    NameCollides,
    #[error("no such attribute")]
    NoAttribute,
    #[error("too large")]
    TooLarge,
    #[error("the credential is read-only")]
    ReadOnly,
    #[error("the credential does not allow this")]
    Denied,
    #[error("the mode or the ACL does not allow this")]
    NoAccess,
    #[error("another owner holds a conflicting lock")]
    Locked,
    #[error("a name is no longer what the request expected; look again and retry")]
    Raced,
    #[error(
        "another client must first give up its delegation of a directory; await that and retry"
    )]
    Delegated,
    #[error("the directories are too many levels apart")]
    TooDeep,
    #[error("the write lease ran out, and unsynced writes and locks were lost")]
    Expired,
    /// The only refusal of a change that is not final: see [`Deadline`](crate::message::Deadline).
    #[error("the change has outlasted its deadline; send it again with a later one")]
    Overdue,
    #[error("the write passes the size that its writer was granted")]
    PastGrant,
    #[error("stored metadata is damaged; the server's log names the object")]
    Corrupt,
    #[error("the request is so old that its outcome is no longer known")]
    Forgotten,
    #[error("the other server is not ready to take the directory")]
    MoveRefused,
    #[error("the store is full")]
    NoSpace,
    #[error("the request has killed a server, and is not tried again; the servers' logs name it")]
    Quarantined,
    #[error("the client withdrew the change before it was made")]
    Withdrawn,
    #[error("the client, or all clients together, hold too many files and locks on this server")]
    TooManyHolds,
    #[error("another client keeps writes to the file, which the store does not take")]
    Kept { is_full: bool },
    #[error("another client has truncated the file under this one's writes; reconcile and retry")]
    Truncated,
    #[error("the volume's quota does not allow this")]
    OverQuota,
    #[error("nothing can be linked or renamed into a volume, or out of one")]
    OtherVolume,
    #[error("a volume cannot be renamed, and only `baton volume remove` removes it")]
    IsVolume,
    #[error(
        "no snapshot could be taken: a server of the volume is away, a writer is too slow, or a rename is stuck"
    )]
    NoSnapshot,
    #[error("the volume has snapshots; delete them first")]
    HasSnapshots,
}

/// Why the servers will not talk to a client at all, until a person has changed something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("the servers run a release that cannot serve this one; mount again with theirs")]
    Release,
    #[error("the credential has expired; put a new one from `baton credential issue` in its file")]
    Expired,
}
