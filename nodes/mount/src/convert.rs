//! The same things in the kernel's words and in ours.

use std::time::{SystemTime, UNIX_EPOCH};

use baton_fuse::{self as fuse, Errno, SetTime};
use baton_protocol::{Inode, Kind, Name, Timestamp};
use bytes::Bytes;

/// `st_blksize`, by which `stdio`, Python and `cp` size their buffers.
const PREFERRED_TRANSFER: u32 = 128 << 10;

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
        atime: inode.atime,
        mtime: inode.mtime,
        ctime: inode.ctime,
        mode: type_bits(inode.kind) | u32::from(inode.mode),
        nlink: inode.nlink,
        uid: inode.uid,
        gid: inode.gid,
        rdev: inode.rdev,
        block_size: PREFERRED_TRANSFER,
    }
}

pub fn xattr_names(inode: &Inode, caller: fuse::Caller) -> Bytes {
    let shown = inode.xattrs.iter().filter(|it| caller.uid == 0 || !it.0.starts_with(b"trusted."));
    shown.flat_map(|(name, _)| name.iter().copied().chain([0])).collect()
}

pub fn timestamp(time: SetTime) -> Timestamp {
    Timestamp(match time {
        SetTime::To(to) => to.0,
        SetTime::Now => {
            SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as i64)
        }
    })
}
