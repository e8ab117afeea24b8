//! Requests about attributes, extended ones too.

use std::time::Duration;

use baton_client::{Attr, Leased};
use baton_fuse::{Caller, Errno, HandleId, SetAttr, SetTime, Space};
use baton_kernel_cache::RequestContext;
use baton_protocol::{AttrChange, Id, XattrMode};
use bytes::Bytes;
use tokio::time::timeout;

use crate::acl::{self, Acl};
use crate::answer::Answer;
use crate::caller::{self, Credentials, Truncater};
use crate::convert::{self, Result};
use crate::files::Transfer;
use crate::serve::{FileSystem, done};

/// What `df -i` shows. Nothing limits or counts the files.
const FILES: u64 = 1 << 40;
const SETID: u16 = acl::SETUID | acl::SETGID;
/// An mtime that is further ahead of our clock than this lies in the future, and a truncate resets it.
const CLOCKS_DIFFER_BY_NS: i64 = 1_000_000_000;
const MAPPED_TRUNCATE_PATIENCE: Duration = Duration::from_millis(250);

impl FileSystem {
    pub async fn getattr(
        &self,
        context: &RequestContext,
        reading: Option<HandleId>,
    ) -> Result<Answer> {
        let attr = self.client.getattr(context.id).await?;
        if self.long_names && context.id.is_directory() {
            self.pass_gate(context, !attr.valid_for.is_zero()).await?;
        } else if self.long_names && !attr.valid_for.is_zero() {
            self.renew_neighbours(context);
        }
        match reading {
            Some(_) => self.caches.prepare_to_read(&attr.value).await,
            None => self.caches.before_telling(&attr.value).await,
        }
        Ok(Answer::Attr(attr))
    }

    pub async fn setattr(&self, id: Id, caller: Caller, asked: SetAttr) -> Result<Answer> {
        if let Some(handle) = asked.handle.filter(|_| asked.size.is_some())
            && self.is_rollback(handle, caller).await?
        {
            return Ok(Answer::Changed(self.client.getattr(id).await?));
        }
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
        if change.mode.is_some() || asked.size.is_some() || asked.drop_setid {
            let inode = self.client.getattr(id).await?.value;
            if let Some((mode, acl)) = change.mode.zip(Acl::of(&inode, acl::ACCESS)) {
                let acl = acl.with_permissions(mode).beyond_the_mode();
                change.xattr = Some((acl::ACCESS.into(), acl, XattrMode::Any));
            }
            let mode = change.mode.unwrap_or(inode.mode);
            if asked.drop_setid && mode & SETID != 0 {
                let less = Credentials::of(caller).without_setid(mode, inode.gid);
                change.mode = change.mode.map(|_| less).or((less != mode).then_some(less));
            }
            let now = convert::timestamp(SetTime::Now);
            if asked.size.is_some() && inode.mtime.0 > now.0 + CLOCKS_DIFFER_BY_NS {
                change.mtime = Some(now);
            }
        }
        // Until we answer a truncate, the kernel cannot drop the file's dirty pages. Another mount
        // that is truncating it too may be waiting for just that, so neither may wait long for the other.
        let node = asked.size.and_then(|_| self.caches.ledger().node(id));
        let mapped = node.filter(|node| self.is_mapped_for_writing(*node));
        let holds_pages = mapped.map(|node| Transfer::start(&self.caches, node));
        let attr = self.change(id, change).await?.ok_or(Errno::STALE)?;
        // During a truncate the kernel writes no page back, so dropping one could wait for ever.
        if asked.size.is_none() {
            self.caches.before_telling(&attr.value).await;
        } else if holds_pages.is_some() {
            timeout(MAPPED_TRUNCATE_PATIENCE, self.client.let_others_catch_up(id))
                .await
                .unwrap_or(Ok(()))?;
        } else {
            self.client.let_others_catch_up(id).await?;
        }
        Ok(Answer::Changed(attr))
    }

    /// After a failed asynchronous write the kernel truncates the file to the size that it
    /// remembers, which may be older than another mount's data. The request is that of `ftruncate`.
    /// If we cannot see which it is and a write has just failed, we fail: a rollback ignores that.
    async fn is_rollback(&self, handle: HandleId, caller: Caller) -> Result<bool> {
        let follows_a_failed_write = self.files.get(handle)?.take_failed_write();
        match caller::truncater(caller.thread).await {
            None if follows_a_failed_write => Err(Errno::AGAIN.into()),
            truncater => Ok(truncater == Some(Truncater::Rollback)),
        }
    }

    async fn change(&self, id: Id, change: AttrChange) -> Result<Option<Leased<Attr>>> {
        let node = self.caches.ledger().node(id).ok_or(Errno::STALE)?;
        let _changing = self.caches.changing(node).await;
        Ok(self.client.setattr(id, change).await?)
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

    pub async fn get_xattr(&self, id: Id, name: &[u8], room: u32) -> Result<Answer> {
        let inode = self.client.getattr(id).await?.value;
        // The kernel caches no label, and `ls -l` asks for every file's until it hears that the
        // file system has none.
        let is_label = self.long_names && name == b"security.selinux";
        let absent = if is_label { Errno::OPNOTSUPP } else { Errno::NODATA };
        fitted(acl::xattr(&inode, name).ok_or(absent)?.clone(), room)
    }

    pub async fn list_xattrs(&self, id: Id, caller: Caller, room: u32) -> Result<Answer> {
        let mut list = Vec::new();
        for (name, _) in &self.client.getattr(id).await?.value.xattrs {
            if caller.uid == 0 || !name.starts_with(b"trusted.") {
                list.extend(name.iter().chain(&[0]));
            }
        }
        fitted(list.into(), room)
    }

    pub async fn set_xattr(
        &self,
        id: Id,
        name: Bytes,
        value: Bytes,
        flags: i32,
        drop_setgid: bool,
    ) -> Result<Answer> {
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
        done(self.change(id, change).await)
    }

    pub async fn remove_xattr(&self, id: Id, name: Bytes) -> Result<Answer> {
        let is_acl = name == acl::ACCESS || name == acl::DEFAULT;
        let mode = if is_acl { XattrMode::Any } else { XattrMode::MustExist };
        done(
            self.change(id, AttrChange { xattr: Some((name, None, mode)), ..Default::default() })
                .await,
        )
    }

    pub async fn statfs(&self) -> Result<Answer> {
        let space = self.client.statfs().await?;
        Ok(Answer::Space(Space {
            bytes: space.total,
            free_bytes: space.available,
            files: FILES,
            free_files: FILES,
            longest_name: 255,
        }))
    }
}

fn fitted(value: Bytes, room: u32) -> Result<Answer> {
    match room as usize {
        0 => Ok(Answer::Count(value.len())),
        room if room < value.len() => Err(Errno::RANGE.into()),
        _ => Ok(Answer::Data(value)),
    }
}
