//! The same things in the kernel's words and in ours.

use std::time::{SystemTime, UNIX_EPOCH};

use baton_fuse::{self as fuse, Errno, LockRequest, SetTime, Timespec};
use baton_protocol::{Inode, Kind, Lock, LockKind, LockMode, Name, Timestamp};
use bytes::Bytes;

/// `st_blksize`, by which `stdio`, Python and `cp` size their buffers.
const PREFERRED_TRANSFER: u32 = 128 << 10;
const NANOS: i64 = 1_000_000_000;

const TYPES: [(Kind, u32); 7] = [
    (Kind::File, libc::S_IFREG),
    (Kind::Directory, libc::S_IFDIR),
    (Kind::Symlink, libc::S_IFLNK),
    (Kind::Fifo, libc::S_IFIFO),
    (Kind::Socket, libc::S_IFSOCK),
    (Kind::CharDevice, libc::S_IFCHR),
    (Kind::BlockDevice, libc::S_IFBLK),
];

/// Why a request failed. Every error becomes an errno here, and nowhere else.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Failure(pub Errno);

pub type Result<T> = std::result::Result<T, Failure>;

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Failure {
        Failure(errno)
    }
}

impl From<baton_client::Error> for Failure {
    fn from(error: baton_client::Error) -> Failure {
        let errno = Errno::from_raw_os_error(error.errno());
        // The application learns only the number.
        if errno == Errno::IO {
            tracing::warn!(%error, "a call failed");
        }
        Failure(errno)
    }
}

pub fn name(bytes: Bytes) -> Result<Name> {
    Ok(Name::try_from(bytes).map_err(baton_client::Error::from)?)
}

pub fn type_bits(kind: Kind) -> u32 {
    TYPES.iter().find(|(ours, _)| *ours == kind).map_or(0, |(_, bits)| *bits)
}

pub fn kind(mode: u32) -> Kind {
    TYPES
        .iter()
        .find(|(_, bits)| *bits == mode & libc::S_IFMT)
        .map_or(Kind::File, |(kind, _)| *kind)
}

pub fn permissions(mode: u32) -> u16 {
    (mode & 0o7777) as u16
}

pub fn attr(inode: &Inode) -> fuse::Attr {
    fuse::Attr {
        ino: inode.ino.0,
        size: if inode.kind == Kind::Symlink { inode.target.len() as u64 } else { inode.size },
        blocks: inode.stored.div_ceil(512),
        atime: timespec(inode.atime),
        mtime: timespec(inode.mtime),
        ctime: timespec(inode.ctime),
        mode: type_bits(inode.kind) | u32::from(inode.mode),
        nlink: inode.nlink,
        uid: inode.uid,
        gid: inode.gid,
        rdev: inode.rdev,
        block_size: PREFERRED_TRANSFER,
    }
}

pub fn timespec(time: Timestamp) -> Timespec {
    Timespec { seconds: time.0.div_euclid(NANOS), nanos: time.0.rem_euclid(NANOS) as u32 }
}

pub fn timestamp(time: SetTime) -> Timestamp {
    Timestamp(match time {
        SetTime::To(to) => to.seconds.saturating_mul(NANOS).saturating_add(to.nanos.into()),
        SetTime::Now => {
            SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as i64)
        }
    })
}

pub fn lock(request: &LockRequest) -> Lock {
    let fuse::Lock { kind, first, last, pid } = request.lock;
    let mode = match kind {
        fuse::LockKind::Shared => LockMode::Shared,
        fuse::LockKind::Exclusive => LockMode::Exclusive,
        fuse::LockKind::Unlocked => LockMode::Unlock,
    };
    let kind = if request.is_flock { LockKind::Flock } else { LockKind::Range };
    Lock { kind, mode, owner: request.owner, pid, first, last }
}

/// The answer to `F_GETLK`.
pub fn conflict(lock: Option<Lock>) -> fuse::Lock {
    let kind = match lock.map(|lock| lock.mode) {
        Some(LockMode::Shared) => fuse::LockKind::Shared,
        Some(LockMode::Exclusive) => fuse::LockKind::Exclusive,
        Some(LockMode::Unlock) | None => fuse::LockKind::Unlocked,
    };
    let (first, last, pid) = lock.map_or((0, 0, 0), |lock| (lock.first, lock.last, lock.pid));
    fuse::Lock { kind, first, last: last.min(i64::MAX as u64), pid }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_before_1970_survives_and_one_beyond_our_range_is_clamped() {
        let there_and_back = |time| timespec(timestamp(SetTime::To(time)));
        let early = Timespec { seconds: -5, nanos: 1 };
        assert_eq!(there_and_back(early), early);
        let late = there_and_back(Timespec { seconds: i64::MAX, nanos: 7 });
        assert_eq!(late, timespec(Timestamp(i64::MAX)));
    }
}
