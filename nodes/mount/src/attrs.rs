//! Requests about attributes, extended ones too.

use std::sync::Arc;

use baton_client::{Attr, Client, Leased};
use baton_fuse::{Caller, Errno, NodeId, SetAttr, SetTime, Space};
use baton_protocol::acl::{self, Acl};
use baton_protocol::{AttrChange, Id, Inode, XattrMode};
use bytes::Bytes;

use crate::caller::{self, Credentials};
use crate::convert::{self, Result};
use crate::kernel::Caches;

/// What `df -i` shows. Nothing limits or counts the files.
const FILES: u64 = 1 << 40;
const SETID: u16 = acl::SETUID | acl::SETGID;
/// An mtime that is further ahead of our clock than this lies in the future, and a truncate resets it.
const CLOCKS_DIFFER_BY_NS: i64 = 1_000_000_000;

/// Whether a request that asks for nothing is a `chown` with neither a user nor a group. That still costs a
/// file its setuid bit, and so is for its owner. The kernel sends the same ahead of some writes, which take
/// the bit themselves unless the writer is privileged. In doubt it is safer gone.
async fn is_idle_chown(caller: Caller, inode: &Inode) -> Result<bool> {
    let is_owner = caller.uid == 0 || caller.uid == inode.uid;
    match caller::changes_owner(caller.thread).await {
        Some(true) if !is_owner => Err(Errno::PERM.into()),
        is_chown => Ok(is_owner && is_chown != Some(false)),
    }
}

#[derive(Clone)]
pub struct Attrs {
    client: Client,
    caches: Arc<Caches>,
    /// A file without a security label says that the file system has none.
    denies_labels: bool,
}

impl Attrs {
    pub fn new(client: Client, caches: Arc<Caches>, denies_labels: bool) -> Attrs {
        Attrs { client, caches, denies_labels }
    }

    /// The change that a `setattr` stands for, with all that follows from it.
    pub async fn complete(&self, id: Id, caller: Caller, asked: &SetAttr) -> Result<AttrChange> {
        let mut change = AttrChange {
            mode: asked.mode.map(convert::permissions),
            uid: asked.uid,
            gid: asked.gid,
            size: asked.size,
            atime: asked.atime.map(convert::timestamp),
            // A truncate raises mtime by itself, where our own clock might lower it.
            mtime: asked.mtime.filter(|_| asked.size.is_none()).map(convert::timestamp),
            xattr: None,
        };
        let is_empty = *asked == SetAttr::default() && !id.is_directory();
        if change.mode.is_some() || asked.size.is_some() || asked.drop_setid || is_empty {
            let inode = self.client.getattr(id).await?.value;
            if let Some((mode, acl)) = change.mode.zip(Acl::of(&inode, acl::ACCESS)) {
                let acl = acl.with_permissions(mode).beyond_the_mode();
                change.xattr = Some((acl::ACCESS.into(), acl, XattrMode::Any));
            }
            let mode = change.mode.unwrap_or(inode.mode);
            if mode & SETID != 0
                && (asked.drop_setid || is_empty && is_idle_chown(caller, &inode).await?)
            {
                let less = Credentials::of(caller).without_setid(mode, inode.gid);
                change.mode = change.mode.map(|_| less).or((less != mode).then_some(less));
            }
            let now = convert::timestamp(SetTime::Now);
            if asked.size.is_some() && inode.mtime.0 > now.0 + CLOCKS_DIFFER_BY_NS {
                change.mtime = Some(now);
            }
        }
        Ok(change)
    }

    pub async fn change(&self, id: Id, change: AttrChange) -> Result<Option<Leased<Attr>>> {
        let node = self.caches.ledger().node(id).ok_or(Errno::STALE)?;
        let _changing = self.caches.changing(node).await;
        Ok(self.client.setattr(id, change).await?)
    }

    /// The answer to a change that was made, to a file that was gone by the time that we heard so. On
    /// `ESTALE` the kernel would make the change again, to whatever has the name now.
    pub fn of_a_removed_file(&self, node: NodeId, asked: &SetAttr) -> Result<Leased<Attr>> {
        let told = self.caches.ledger().as_last_told(node).ok_or(Errno::STALE)?;
        let inode = Inode { nlink: 0, size: asked.size.unwrap_or(told.size), ..told };
        Ok(Leased::uncached(inode.into()))
    }

    /// The caller is changing the file's bytes, which takes its setuid and setgid bits away unless
    /// the caller is privileged. The kernel says that only of a `write`.
    pub async fn drop_setid(&self, id: Id, caller: Caller, is_unprivileged: bool) -> Result<()> {
        let inode = self.client.getattr(id).await?.value;
        if inode.mode & SETID == 0 {
            return Ok(());
        }
        let mut credentials = Credentials::of(caller);
        credentials.keeps_setid &= !is_unprivileged;
        let mode = credentials.without_setid(inode.mode, inode.gid);
        if mode != inode.mode && !credentials.keeps_setid {
            self.change(id, AttrChange { mode: Some(mode), ..AttrChange::default() }).await?;
        }
        Ok(())
    }

    pub async fn get_xattr(&self, id: Id, name: &[u8]) -> Result<Bytes> {
        let inode = self.client.getattr(id).await?.value;
        // The kernel caches no label, and `ls -l` asks for every file's until it hears that the
        // file system has none.
        let is_label = self.denies_labels && name == b"security.selinux";
        let absent = if is_label { Errno::OPNOTSUPP } else { Errno::NODATA };
        Ok(acl::xattr(&inode, name).ok_or(absent)?.clone())
    }

    pub async fn list_xattrs(&self, id: Id, caller: Caller) -> Result<Bytes> {
        let mut list = Vec::new();
        for (name, _) in &self.client.getattr(id).await?.value.xattrs {
            if caller.uid == 0 || !name.starts_with(b"trusted.") {
                list.extend(name.iter().chain(&[0]));
            }
        }
        Ok(list.into())
    }

    pub async fn set_xattr(
        &self,
        id: Id,
        name: Bytes,
        value: Bytes,
        flags: i32,
        drop_setgid: bool,
    ) -> Result<()> {
        let mut change = AttrChange::default();
        if name == acl::ACCESS {
            let acl = Acl::parse(&value).ok_or(Errno::INVAL)?;
            let kept = if drop_setgid { 0o7000 & !acl::SETGID } else { 0o7000 };
            change.mode =
                Some(self.client.getattr(id).await?.value.mode & kept | acl.permissions());
            change.xattr = Some((name, acl.beyond_the_mode(), XattrMode::Any));
        } else {
            // The kernel checks who may set these, and nobody's right to set any other.
            let spaces: [&[u8]; 4] = [b"user.", b"trusted.", b"security.", acl::DEFAULT];
            if !spaces.iter().any(|space| name.starts_with(space)) {
                return Err(Errno::OPNOTSUPP.into());
            }
            let mode = match flags {
                libc::XATTR_CREATE => XattrMode::MustBeNew,
                libc::XATTR_REPLACE => XattrMode::MustExist,
                _ => XattrMode::Any,
            };
            change.xattr = Some((name, Some(value), mode));
        }
        self.change(id, change).await.map(drop)
    }

    pub async fn remove_xattr(&self, id: Id, name: Bytes) -> Result<()> {
        let is_acl = name == acl::ACCESS || name == acl::DEFAULT;
        let mode = if is_acl { XattrMode::Any } else { XattrMode::MustExist };
        let change = AttrChange { xattr: Some((name, None, mode)), ..AttrChange::default() };
        self.change(id, change).await.map(drop)
    }

    pub async fn statfs(&self) -> Result<Space> {
        let space = self.client.statfs().await?;
        Ok(Space {
            bytes: space.total,
            free_bytes: space.available,
            files: FILES,
            free_files: FILES,
            longest_name: 255,
        })
    }
}
