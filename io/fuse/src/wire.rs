//! The kernel's structs are runs of native-endian integers, read and written here field by field.

use baton_protocol::Kind;
use bytes::{Buf, Bytes};
use rustix::io::Errno;

use crate::NodeId;

pub const NANOS: i64 = 1_000_000_000;
/// The kernel's number for the real root. No file system may use it for another inode.
pub(crate) const REAL_ROOT: NodeId = NodeId(u64::MAX - 1);
/// The number of a file that this crate serves itself. No file system may use it for an inode.
pub(crate) const OWN_FILE: NodeId = NodeId(u64::MAX - 2);

/// Translates a number that the kernel has sent.
pub(crate) fn from_kernel(number: u64) -> NodeId {
    if NodeId(number) == REAL_ROOT { NodeId::ROOT } else { NodeId(number) }
}

/// The number to send to a kernel that knows the file system's root as `root`.
pub(crate) fn for_kernel(node: NodeId, root: NodeId) -> u64 {
    if node == NodeId::ROOT { root.0 } else { node.0 }
}

const TYPES: [(Kind, u32); 7] = [
    (Kind::File, libc::S_IFREG),
    (Kind::Directory, libc::S_IFDIR),
    (Kind::Symlink, libc::S_IFLNK),
    (Kind::Fifo, libc::S_IFIFO),
    (Kind::Socket, libc::S_IFSOCK),
    (Kind::CharDevice, libc::S_IFCHR),
    (Kind::BlockDevice, libc::S_IFBLK),
];

pub fn type_bits(kind: Kind) -> u32 {
    TYPES.iter().find(|it| it.0 == kind).map_or(0, |it| it.1)
}

pub fn kind_of(mode: u32) -> Kind {
    TYPES.iter().find(|it| it.1 == mode & libc::S_IFMT).map_or(Kind::File, |it| it.0)
}

/// Reads a request. Every method fails with `EINVAL` if the request ends too soon.
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    pub fn u32(&mut self) -> Result<u32, Errno> {
        self.0.try_get_u32_ne().map_err(|_| Errno::INVAL)
    }

    pub fn u64(&mut self) -> Result<u64, Errno> {
        self.0.try_get_u64_ne().map_err(|_| Errno::INVAL)
    }

    pub fn take(&mut self, len: usize) -> Result<&'a [u8], Errno> {
        self.0.split_off(..len).ok_or(Errno::INVAL)
    }

    /// Passes over fields that we have no use for.
    pub fn skip(&mut self, len: usize) -> Result<&mut Self, Errno> {
        self.take(len)?;
        Ok(self)
    }

    pub fn bytes(&mut self, len: u32) -> Result<Bytes, Errno> {
        self.take(len as usize).map(Bytes::copy_from_slice)
    }

    /// A string that ends in a zero byte.
    pub fn name(&mut self) -> Result<Bytes, Errno> {
        let len = self.0.iter().position(|&byte| byte == 0).ok_or(Errno::INVAL)?;
        Ok(Bytes::copy_from_slice(&self.take(len + 1)?[..len]))
    }
}

/// Builds a reply or a notice.
#[derive(Default)]
pub struct Record(pub Vec<u8>);

impl Record {
    /// Room for the largest fixed reply, an entry with an open handle.
    pub fn new() -> Record {
        Record(Vec::with_capacity(144))
    }

    pub fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.extend_from_slice(bytes);
        self
    }

    pub fn u16(&mut self, value: u16) -> &mut Self {
        self.bytes(&value.to_ne_bytes())
    }

    pub fn u32(&mut self, value: u32) -> &mut Self {
        self.bytes(&value.to_ne_bytes())
    }

    pub fn u64(&mut self, value: u64) -> &mut Self {
        self.bytes(&value.to_ne_bytes())
    }

    pub fn zeros(&mut self, len: usize) -> &mut Self {
        self.0.resize(self.0.len() + len, 0);
        self
    }
}
