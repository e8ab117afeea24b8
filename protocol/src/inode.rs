use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Id, Ino, Timestamp, acl, codec};

/// The most that the names and values of one inode's extended attributes may add up to.
pub const XATTR_BYTES_MAX: usize = 128 << 10;
/// The most extended attributes that an inode can be created with.
pub const NEW_XATTRS_MAX: usize = 1024;
/// The extended attribute that gives a program some of root's powers.
pub const FILE_CAPABILITIES: &[u8] = b"security.capability";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    #[default]
    File,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

/// What a name leads to. None of it ever changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: Id,
    pub ino: Ino,
    pub kind: Kind,
}

impl Entry {
    pub const ROOT: Entry = Entry { id: Id::ROOT, ino: Ino::ROOT, kind: Kind::Directory };
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inode {
    pub ino: Ino,
    pub kind: Kind,
    /// Permission, setuid, setgid and sticky bits.
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// Zero once unlinked. A directory counts two, and one for each subdirectory.
    pub nlink: u32,
    pub rdev: u32,
    pub size: u64,
    /// Bytes that are not holes.
    pub stored: u64,
    /// More extents were removed than a shard can count at once, and it is still freeing them.
    /// Until it has, `stored` may be too high. It is never too low.
    pub is_freeing: bool,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
    /// Rises by one with each flush and truncate, and with nothing else. But see [`stripes`](crate::stripes).
    pub data_version: u64,
    /// Where a directory other than the root is named now.
    pub parent: Option<Id>,
    /// Where a symlink points.
    pub target: Bytes,
    pub xattrs: Vec<(Bytes, Bytes)>,
}

/// A digest of all that decides who may change the names in a directory, and what a new inode inherits there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules(u64);

impl Inode {
    pub fn rules(&self) -> Rules {
        let acls = [acl::ACCESS, acl::DEFAULT].map(|name| acl::xattr(self, name));
        Rules(xxhash_rust::xxh3::xxh3_64(&codec::encode(&(self.mode, self.uid, self.gid, acls))))
    }

    /// Every write does this. The kernel leaves it to us where writes bypass its pages.
    pub fn drop_capabilities(&mut self) {
        self.xattrs.retain(|(name, _)| name != FILE_CAPABILITIES);
    }
}

/// The memory that they take.
pub(crate) fn weigh_xattrs(xattrs: &[(Bytes, Bytes)]) -> usize {
    size_of_val(xattrs) + xattrs.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
}

/// The client works out what is inherited (setgid, default ACLs) from the parent that it caches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewInode {
    pub kind: Kind,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub rdev: u32,
    pub target: Bytes,
    #[serde(deserialize_with = "crate::codec::at_most::<_, _, NEW_XATTRS_MAX>")]
    pub xattrs: Vec<(Bytes, Bytes)>,
    /// Those of its directory, by which the client has let its user make it. If they have changed, the
    /// answer is `Error::Raced`.
    pub rules: Option<Rules>,
}

impl NewInode {
    pub fn born(&self, ino: Ino, dir: Id, at: Timestamp) -> Inode {
        let is_directory = self.kind == Kind::Directory;
        Inode {
            ino,
            kind: self.kind,
            mode: self.mode & 0o7777,
            uid: self.uid,
            gid: self.gid,
            nlink: if is_directory { 2 } else { 1 },
            rdev: self.rdev,
            size: self.target.len() as u64,
            atime: at,
            mtime: at,
            ctime: at,
            parent: is_directory.then(|| dir.unstriped()),
            target: self.target.clone(),
            xattrs: self.xattrs.clone(),
            ..Inode::default()
        }
    }
}

/// `chmod`, `chown`, `truncate` and `utimensat`. A truncate that names no mtime raises it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttrChange {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<Timestamp>,
    pub mtime: Option<Timestamp>,
    /// Set, or with `None` removed, in the same step: an ACL must change together with the mode.
    pub xattr: Option<(Bytes, Option<Bytes>, XattrMode)>,
    pub presumed: Presumed,
    /// `mtime` is the time at which the change was begun, so a later mtime stays. It travels as an
    /// [`Op::Touch`](crate::Op::Touch).
    #[serde(skip)]
    pub is_touch: bool,
}

/// What a client has relied on in allowing a change of attributes, or in working it out. Another may
/// have changed that since, and the answer is then `Error::Raced`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presumed {
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    /// A mask, and the bits of the mode that it selects.
    pub mode: (u16, u16),
    /// A digest of the access ACL but for the bits that the mode mirrors, or of its absence.
    pub acl: Option<u64>,
}

impl Presumed {
    pub fn holds_for(&self, inode: &Inode) -> bool {
        let (mask, bits) = self.mode;
        self.uid.is_none_or(|uid| uid == inode.uid)
            && self.gid.is_none_or(|gid| gid == inode.gid)
            && inode.mode & mask == bits
            && self.acl.is_none_or(|digest| digest == digest_of_acl(inode))
    }

    /// Also presumes that the access ACL stays as it is in `inode`, whatever a `chmod` does to it.
    pub fn keep_acl(&mut self, inode: &Inode) {
        self.acl = Some(digest_of_acl(inode));
    }

    /// Also presumes that these bits of the mode stay as they are in `inode`.
    pub fn keep_mode(&mut self, mask: u16, inode: &Inode) {
        let mask = mask | self.mode.0;
        self.mode = (mask, inode.mode & mask);
    }
}

fn digest_of_acl(inode: &Inode) -> u64 {
    let acl =
        acl::Acl::of(inode, acl::ACCESS).and_then(|it| it.with_permissions(0).beyond_the_mode());
    xxhash_rust::xxh3::xxh3_64(&acl.unwrap_or_default())
}

impl AttrChange {
    pub fn gives_capabilities(&self) -> bool {
        matches!(&self.xattr, Some((name, Some(_), _)) if name == FILE_CAPABILITIES)
    }

    /// Whether an earlier write would undo the change if it were committed afterwards.
    pub fn must_follow_writes(&self) -> bool {
        self.size.is_some() || self.mtime.is_some() || self.gives_capabilities()
    }

    /// Sets the mode, the owner and the times.
    pub fn apply_to(&self, inode: &mut Inode) {
        inode.mode = self.mode.map_or(inode.mode, |mode| mode & 0o7777);
        inode.uid = self.uid.unwrap_or(inode.uid);
        inode.gid = self.gid.unwrap_or(inode.gid);
        inode.atime = self.atime.unwrap_or(inode.atime);
        if let Some(mtime) = self.mtime {
            inode.mtime = if self.is_touch { mtime.max(inode.mtime) } else { mtime };
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrMode {
    Any,
    MustBeNew,
    MustExist,
}
