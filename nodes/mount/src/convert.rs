//! The same things in the kernel's words and in ours.

use std::time::{SystemTime, UNIX_EPOCH};

use baton_fuse::{self as fuse, Errno, SetTime};
use baton_protocol::{Inode, Name, Timestamp, stripes};
use bytes::Bytes;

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

pub fn permissions(mode: u32) -> u16 {
    (mode & 0o7777) as u16
}

pub fn xattr_names(inode: &Inode, caller: fuse::Caller) -> Bytes {
    let names = inode.xattrs.iter().map(|it| &it.0).filter(|it| *it != stripes::POLICY);
    let shown = names.filter(|it| caller.uid == 0 || !it.starts_with(b"trusted."));
    shown.flat_map(|name| name.iter().copied().chain([0])).collect()
}

pub fn timestamp(time: SetTime) -> Timestamp {
    Timestamp(match time {
        SetTime::To(to) => to.0,
        SetTime::Now => {
            SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as i64)
        }
    })
}
