//! Requests about open files.

use baton_client::{Access, File};
use baton_fuse::{ALL_PAGES, Caller, Errno, HandleId, NodeId};
use baton_net::clock::tick as now;
use baton_protocol::Id;
use bytes::Bytes;

use crate::answer::Answer;
use crate::caches::{Caches, Changing};
use crate::convert::Result;
use crate::pages::Pages;
use crate::serve::{FileSystem, done};

/// The most that one `copy_file_range` copies. Callers loop.
const COPY_MAX: u64 = 4 << 20;

pub struct OpenFile {
    pub file: File,
    pub node: NodeId,
    pub is_direct: bool,
    flags: i32,
}

pub fn access(flags: i32) -> Access {
    if flags & libc::O_ACCMODE == libc::O_RDONLY { Access::Read } else { Access::Write }
}

impl OpenFile {
    pub fn is_writable(&self) -> bool {
        access(self.flags) == Access::Write
    }

    /// Whatever can be read can be mapped.
    pub fn uses_pages(&self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_WRONLY
    }

    pub async fn seek(&self, offset: u64, whence: i32) -> Result<Answer> {
        Ok(Answer::Offset(match whence {
            _ if offset > i64::MAX as u64 => return Err(Errno::NXIO.into()),
            libc::SEEK_DATA => self.file.seek_data(offset).await?,
            libc::SEEK_HOLE => self.file.seek_hole(offset).await?,
            _ => return Err(Errno::INVAL.into()),
        }))
    }
}

/// A read or write for which the kernel has locked pages that it will then keep.
struct Transfer<'a>(&'a Caches, NodeId);

impl<'a> Transfer<'a> {
    fn start(caches: &'a Caches, node: NodeId) -> Transfer<'a> {
        caches.pages(node, |pages| {
            pages.filled();
            pages.transfers += 1;
        });
        Transfer(caches, node)
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.0.pages(self.1, |pages| pages.transfers = pages.transfers.saturating_sub(1));
    }
}

impl FileSystem {
    /// Writers bypass the page cache. It would show their bytes before we have taken them, keep
    /// pages locked while we wait for other mounts, and cut an append in two at a page boundary.
    /// So do readers of a file that keeps changing, since its pages would only be dropped again.
    /// Without an inode probe everybody does, since we could not tell the kernel of a truncate.
    /// Before Linux 6.6 that rules out shared mappings, which most readable files must allow.
    pub fn opened(&self, file: File, node: NodeId, flags: i32) -> OpenFile {
        let mut open = OpenFile { file, node, flags, is_direct: false };
        open.is_direct = if self.maps_direct_files {
            open.is_writable()
                || self.caches.inode_probe.is_none()
                || self.caches.ledger().is_contended(node, now())
        } else {
            !open.uses_pages() || (open.is_writable() && flags & libc::O_APPEND != 0)
        };
        open
    }

    pub async fn open(&self, node: NodeId, id: Id, flags: i32) -> Result<OpenFile> {
        let open = self.opened(self.client.open(id, access(flags)), node, flags);
        if open.uses_pages() && self.caches.pages(node, |pages| !pages.is_empty()) {
            let inode = open.file.attr().await?.value;
            if self.caches.pages(node, |pages| pages.is_stale(&inode)) {
                self.caches.drop_pages(node, Some(inode.data_version)).await;
            }
        }
        Ok(open)
    }

    pub async fn read(
        &self,
        open: &OpenFile,
        offset: u64,
        size: u32,
        fills_pages: bool,
        thread: u32,
    ) -> Result<Answer> {
        let _transfer = fills_pages.then(|| Transfer::start(&self.caches, open.node));
        loop {
            let began_at = self.caches.pages(open.node, |pages| pages.size.newest_version());
            let pieces = open.file.read_pieces(offset, size as usize).await?;
            let end = offset + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
            // A short read would take back a greater size that some reader has since been told.
            let is_overtaken = |pages: &mut Pages| {
                pages.size.read_to_the_end(thread, end, now());
                pages.size.newer_than(began_at).is_some_and(|newer| newer > end)
            };
            let is_short = fills_pages && end < offset + size as u64;
            if !(is_short && self.caches.pages(open.node, is_overtaken)) {
                return Ok(Answer::Pieces(pieces));
            }
        }
    }

    pub async fn write(
        &self,
        open: &OpenFile,
        offset: u64,
        data: Bytes,
        flags: i32,
        drop_setid: bool,
        thread: u32,
    ) -> Result<Answer> {
        let (len, appends) = (data.len(), flags & libc::O_APPEND != 0);
        let is_write_back = access(flags) == Access::Read;
        let holds_pages = is_write_back || !open.is_direct;
        let _transfer = holds_pages.then(|| Transfer::start(&self.caches, open.node));
        self.caches.pages(open.node, |pages| pages.size.may_grow_to(offset + len as u64));
        if drop_setid {
            open.file.check_generation()?;
            self.drop_setid(open.file.id()).await?;
        }
        let changing = self.caches.changing(open.node).await;
        if appends {
            open.file.append(data).await?;
        } else if is_write_back {
            self.write_back(open, offset, data).await?;
        } else {
            open.file.write(offset, data).await?;
        }
        let may_be_mapped = self.caches.pages(open.node, |pages| {
            pages.wrote(!appends && (holds_pages || pages.may_be_mapped()));
            pages.size.may_grow_to(offset + len as u64);
            if pages.handles > 0 {
                pages.size.will_be_set_by(thread, now());
            }
            pages.may_be_mapped() || pages.size.end_is_being_read()
        });
        if may_be_mapped && !holds_pages {
            let changed = if appends { ALL_PAGES } else { offset..offset + len as u64 };
            self.caches.drop_some_pages(open.node, changed).await;
        }
        drop(changing);
        // The kernel follows up with an `fsync` only when it has used its pages.
        if flags & libc::O_DSYNC != 0 && !holds_pages {
            open.file.sync().await?;
        }
        Ok(Answer::Count(len))
    }

    /// The stores into these pages have returned long ago, so a failure here is a lost write.
    async fn write_back(&self, open: &OpenFile, offset: u64, data: Bytes) -> Result<()> {
        let bytes = offset..offset + data.len() as u64;
        let written = async {
            self.check_write_back(open.node)?;
            open.file.write(offset, data).await
        };
        Ok(written.await.inspect_err(|why| {
            open.file.lost(bytes, why);
            // The kernel keeps the pages as if they were clean, with the lost stores in them.
            self.caches.pages(open.node, |pages| pages.wrote(false));
        })?)
    }

    pub async fn fallocate(
        &self,
        open: &OpenFile,
        caller: Caller,
        offset: u64,
        length: u64,
        mode: i32,
    ) -> Result<Answer> {
        const ZEROING: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE;
        if mode & !(ZEROING | libc::FALLOC_FL_KEEP_SIZE) != 0 {
            return Err(Errno::OPNOTSUPP.into());
        }
        let _changing = self.before_changing(open, caller).await?;
        self.caches.pages(open.node, |pages| pages.size.may_grow_to(offset + length));
        if mode & ZEROING != 0 {
            open.file.punch_hole(offset, length).await?;
        }
        if mode & libc::FALLOC_FL_KEEP_SIZE == 0 {
            open.file.allocate(offset + length).await?;
        }
        Ok(Answer::Done)
    }

    /// Saves the trip through the kernel's pages and back.
    pub async fn copy_range(
        &self,
        (from, from_offset): (&OpenFile, u64),
        (to, to_offset): (&OpenFile, u64),
        length: u64,
        caller: Caller,
    ) -> Result<Answer> {
        let data = from.file.read(from_offset, length.min(COPY_MAX) as usize).await?;
        let len = data.len();
        let _changing = self.before_changing(to, caller).await?;
        self.caches.pages(to.node, |pages| pages.size.may_grow_to(to_offset + len as u64));
        to.file.write(to_offset, data).await?;
        if to.flags & libc::O_DSYNC != 0 {
            to.file.sync().await?;
        }
        Ok(Answer::Count(len))
    }

    /// For changes other than `write`, about which the kernel does not say who is privileged.
    async fn before_changing(&self, open: &OpenFile, caller: Caller) -> Result<Changing<'_>> {
        open.file.check_generation()?;
        self.caches.pages(open.node, |pages| pages.wrote(true));
        if caller.uid != 0 {
            self.drop_setid(open.file.id()).await?;
        }
        Ok(self.caches.changing(open.node).await)
    }

    pub async fn close(&self, open: &OpenFile, lock_owner: u64) -> Result<Answer> {
        let written = match open.is_writable() {
            true if self.sync_close => open.file.sync().await,
            true => open.file.check(),
            false => Ok(()),
        };
        self.locks.closed_by(open, lock_owner).await;
        done(written)
    }

    pub async fn release(&self, handle: HandleId) -> Result<Answer> {
        let open = self.files.remove(handle)?;
        if open.uses_pages() {
            self.caches.pages(open.node, Pages::closed);
        }
        self.locks.released(&open, handle).await;
        Ok(Answer::Done)
    }
}
