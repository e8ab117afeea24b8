use baton_protocol::codec::Damaged;
use baton_protocol::{Denial, Error as Refusal};

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(
        "this client expired, or its servers lost what they had not stored; open and write the file again"
    )]
    Lost,
    #[error("the store is full")]
    StoreFull,
    #[error("the store failed: {0}")]
    Store(String),
    #[error(
        "it is not known whether the change has been made: the store is full or refuses, or it was too long ago"
    )]
    OutcomeUnknown { is_full: bool },
    #[error("{key} is damaged ({why}); restore it from a replica or a backup")]
    Damaged { key: String, why: Damaged },
    #[error(transparent)]
    Denied(Denial),
    #[error("the server's answer does not fit the question")]
    BadAnswer,
    #[error(
        "this client had a wrong size of the file, so its writes were refused; please report this bug"
    )]
    WrongSize,
    #[error("the file is not open for that")]
    BadHandle,
    #[error("too many levels of symbolic links")]
    TooManyLinks,
    #[error("there is no data at or after that offset")]
    NoData,
    #[error("the client has been shut down")]
    ShutDown,
}

impl Error {
    pub fn is_not_found(&self) -> bool {
        matches!(self, Error::Refused(Refusal::NotFound))
    }

    /// Whether the store is full or refuses, or the servers do, so that the same call may succeed later.
    pub fn is_refusal_by_the_store(&self) -> bool {
        matches!(
            self,
            Error::StoreFull
                | Error::Store(_)
                | Error::Denied(_)
                | Error::Refused(Refusal::NoSpace)
        )
    }

    /// Whether a write that has met this error may yet be stored, once somebody has made room, given
    /// keys back, restored an object or cleared the quarantine.
    pub(crate) fn may_pass(&self) -> bool {
        self.is_refusal_by_the_store()
            || matches!(self, Error::Refused(Refusal::Corrupt | Refusal::Quarantined))
    }

    /// The error of a call that needs writes which another client is keeping.
    pub fn of_kept_writes(is_full: bool) -> Error {
        match is_full {
            true => Error::StoreFull,
            false => Error::Store("it refuses changes that the call needs".into()),
        }
    }

    /// For a call that has made its change, and then fails at a later step. The error must not
    /// suggest that nothing has changed.
    pub fn after_a_change(self) -> Error {
        match self {
            Error::Store(_) | Error::Denied(_) => Error::OutcomeUnknown { is_full: false },
            Error::StoreFull => Error::OutcomeUnknown { is_full: true },
            error => error,
        }
    }

    pub fn errno(&self) -> i32 {
        match self {
            Error::Refused(refusal) => match refusal {
                Refusal::NotFound => libc::ENOENT,
                Refusal::Exists => libc::EEXIST,
                Refusal::NotDirectory => libc::ENOTDIR,
                Refusal::IsDirectory => libc::EISDIR,
                Refusal::NotEmpty | Refusal::HasSnapshots => libc::ENOTEMPTY,
                Refusal::Stale => libc::ESTALE,
                Refusal::Invalid | Refusal::NameCollides => libc::EINVAL,
                Refusal::NameTooLong | Refusal::TooDeep => libc::ENAMETOOLONG,
                Refusal::NoAttribute => libc::ENODATA,
                Refusal::TooLarge => libc::EFBIG,
                Refusal::TooManyHolds => libc::ENFILE,
                Refusal::NoSpace | Refusal::Kept { is_full: true } => libc::ENOSPC,
                Refusal::OverQuota => libc::EDQUOT,
                Refusal::OtherVolume => libc::EXDEV,
                Refusal::IsVolume => libc::EBUSY,
                Refusal::ReadOnly => libc::EROFS,
                Refusal::Denied => libc::EPERM,
                Refusal::NoAccess => libc::EACCES,
                Refusal::Locked => libc::EAGAIN,
                Refusal::Raced | Refusal::Delegated | Refusal::MoveRefused => libc::EBUSY,
                Refusal::Expired
                | Refusal::PastGrant
                | Refusal::Corrupt
                | Refusal::Overdue
                | Refusal::Quarantined
                | Refusal::Withdrawn
                | Refusal::Kept { is_full: false }
                | Refusal::Truncated
                | Refusal::NoSnapshot
                | Refusal::Forgotten => libc::EIO,
            },
            Error::Lost | Error::Store(_) | Error::Damaged { .. } | Error::BadAnswer => libc::EIO,
            Error::StoreFull | Error::OutcomeUnknown { is_full: true } => libc::ENOSPC,
            Error::OutcomeUnknown { is_full: false } | Error::WrongSize => libc::EIO,
            Error::Denied(Denial::Release) => libc::EPROTONOSUPPORT,
            Error::Denied(Denial::Expired) => libc::EKEYEXPIRED,
            Error::BadHandle => libc::EBADF,
            Error::TooManyLinks => libc::ELOOP,
            Error::NoData => libc::ENXIO,
            Error::ShutDown => libc::ENOTCONN,
        }
    }
}

/// Why a shard can take no request: its store says no, or its server will not talk to us.
#[derive(Clone, Copy)]
pub(crate) enum StoreRefusal {
    Store { is_full: bool },
    Denied(Denial),
}

impl StoreRefusal {
    /// For a call that has changed nothing.
    pub fn error(self) -> Error {
        match self {
            StoreRefusal::Store { is_full: true } => Error::StoreFull,
            StoreRefusal::Store { .. } => {
                Error::Store("it refuses the server; `baton status` says why".into())
            }
            StoreRefusal::Denied(why) => Error::Denied(why),
        }
    }

    pub fn unknown_outcome(self) -> Error {
        self.error().after_a_change()
    }
}
