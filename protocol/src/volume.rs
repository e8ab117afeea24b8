//! A **volume** is a directory in the root with its own usage, quota and credentials.
//!
//! Its id says that it is one, and nothing is linked or renamed into it or out of it. So
//! [`Id::volume`] tells anybody which volume a file is in, with no table and no I/O.
//!
//! # Quotas
//! A change that has returned to its caller is never refused. So a client buffers nothing in a volume
//! that is [`Nearing`] its quota, and each create or write there is judged while its caller waits.

use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};

use crate::{Entry, Error, Id, Inode, Name};

/// The table of volumes travels in one message.
pub const VOLUMES_MAX: usize = 1024;

/// Signed, because it is also a change of usage, or the sum of those that one shard has made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Without holes.
    pub bytes: i64,
    /// Inodes of every kind.
    pub files: i64,
}

impl Usage {
    /// What an inode counts for. A volume's own directory is free, and so is whatever has no name, as a stripe.
    pub fn of(id: Id, inode: &Inode) -> Usage {
        match inode.nlink == 0 || id.is_volume() || id.is_stripe() {
            true => Usage::default(),
            false => Usage { bytes: inode.stored as i64, files: 1 },
        }
    }
}

/// A client can claim more bytes than any store holds, and removing them must still undo that.
impl Add for Usage {
    type Output = Usage;

    fn add(self, Usage { bytes, files }: Usage) -> Usage {
        Usage { bytes: self.bytes.wrapping_add(bytes), files: self.files.wrapping_add(files) }
    }
}

impl Sub for Usage {
    type Output = Usage;

    fn sub(self, Usage { bytes, files }: Usage) -> Usage {
        Usage { bytes: self.bytes.wrapping_sub(bytes), files: self.files.wrapping_sub(files) }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Usage) {
        *self = *self + other;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub bytes: Option<u64>,
    pub files: Option<u64>,
}

impl Quota {
    /// What may still be added. It is negative beyond the quota.
    pub fn room(self, used: Usage) -> Usage {
        let left = |most: Option<u64>, used: i64| {
            most.and_then(|it| i64::try_from(it).ok()).map_or(i64::MAX, |most| most - used.max(0))
        };
        Usage { bytes: left(self.bytes, used.bytes), files: left(self.files, used.files) }
    }
}

/// The limits to replace. The others stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaChange {
    pub bytes: Option<Option<u64>>,
    pub files: Option<Option<u64>>,
}

impl QuotaChange {
    pub fn applied_to(self, old: Quota) -> Quota {
        Quota { bytes: self.bytes.unwrap_or(old.bytes), files: self.files.unwrap_or(old.files) }
    }
}

/// The limits of a volume that one client's buffers might pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nearing {
    pub bytes: bool,
    pub files: bool,
}

impl Nearing {
    /// More than a mount buffers.
    pub const MARGIN: Usage = Usage { bytes: 96 << 20, files: 1024 };

    pub fn with(room: Usage) -> Nearing {
        let Usage { bytes, files } = Nearing::MARGIN;
        Nearing { bytes: room.bytes < bytes, files: room.files < files }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    pub name: Name,
    pub quota: Quota,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeReport {
    pub name: String,
    pub id: Id,
    pub bytes: u64,
    pub files: u64,
    /// The part of `bytes` that is in removed files which are still being written.
    pub removed_bytes: u64,
    pub quota: Quota,
    /// Only in the status of the shard that owns its top directory.
    pub snapshots: Option<crate::snapshot::SnapshotsReport>,
}

/// Refuses to give `entry` a name in `dir`, or to take one away, if that concerns a volume's boundary.
pub fn check_boundary(dir: Id, entry: Entry) -> Result<(), Error> {
    if entry.id.is_volume() {
        Err(Error::IsVolume)
    } else if entry.id.volume() != dir.volume() {
        Err(Error::OtherVolume)
    } else {
        Ok(())
    }
}

/// What `statfs` tells of a volume, or of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    pub total: u64,
    /// What is not used.
    pub free: u64,
    /// The part of that for which the store has room.
    pub available: u64,
    pub files: u64,
    pub free_files: u64,
}
