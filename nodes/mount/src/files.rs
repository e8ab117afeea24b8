//! Requests about open files.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use baton_client::{Access, File};
use baton_fuse::{ALL_PAGES, Caller, Errno, HandleId, NodeId};
use baton_kernel_cache::Pages;
use baton_net::clock::tick as now;
use baton_protocol::{Entry, Id};
use bytes::Bytes;
use futures::future::join_all;

use crate::answer::Answer;
use crate::caches::Caches;
use crate::caller;
use crate::convert::Result;
use crate::serve::{FileSystem, done};
use crate::write_back::{Bypass, Bypasses};

/// The most that one `copy_file_range` copies. Callers loop.
const COPY_MAX: u64 = 4 << 20;
/// How long the rename of a directory waits for the mapped files that may be elsewhere.
const SLOW_WRITE_BACK: Duration = Duration::from_millis(250);

pub struct OpenFile {
    pub file: File,
    pub node: NodeId,
    pub is_direct: bool,
    /// The kernel tells us of each `close`, and not only of the last.
    pub reports_close: bool,
    flags: i32,
    last_write_failed: AtomicBool,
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

    pub fn may_be_stored_into(&self) -> bool {
        self.is_writable() && self.uses_pages()
    }

    pub fn note_write(&self, has_failed: bool) {
        self.last_write_failed.store(has_failed, Relaxed);
    }

    pub fn take_failed_write(&self) -> bool {
        self.last_write_failed.swap(false, Relaxed)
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

/// A request during which the kernel cannot drop pages that it will then keep.
pub struct Transfer<'a>(&'a Caches, NodeId);

impl<'a> Transfer<'a> {
    pub fn start(caches: &'a Caches, node: NodeId) -> Transfer<'a> {
        caches.pages(node, Pages::start_transfer);
        Transfer(caches, node)
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.0.pages(self.1, Pages::end_transfer);
    }
}

impl FileSystem {
    /// Writers bypass the page cache. It would show their bytes before we have taken them, keep
    /// pages locked while we wait for other mounts, and cut an append in two at a page boundary.
    /// So do readers of a file that keeps changing, since its pages would only be dropped again.
    /// Without an inode probe everybody does, since we could not tell the kernel of a truncate.
    /// Before Linux 6.6 that rules out shared mappings, which most readable files must allow.
    pub fn opened(&self, file: File, node: NodeId, flags: i32) -> OpenFile {
        let was_locked = self.caches.pages(node, |pages| pages.was_locked());
        let reports_close = was_locked || access(flags) == Access::Write;
        let mut open = OpenFile {
            file,
            node,
            flags,
            reports_close,
            is_direct: false,
            last_write_failed: false.into(),
        };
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
        // An asynchronous write with `RWF_APPEND` lands at the size that the kernel believes.
        if open.uses_pages() || flags & libc::O_APPEND == 0 {
            let mut attr = open.file.attr().await?;
            // Nothing will be revoked from us, so only a hold tells the file's writers of us.
            if attr.valid_for.is_zero() {
                open.file.watch().await;
                attr = open.file.attr().await?;
            }
            self.caches.show_new_bytes(&attr.value).await;
        }
        Ok(open)
    }

    /// Sets the kernel's size and pages right, for the calls that use them without asking us.
    pub async fn catch_up(&self, id: Id) {
        if let Ok(attr) = self.client.getattr(id).await {
            self.caches.show_new_bytes(&attr.value).await;
        }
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
        // A writable handle from before an expiry can no longer read. But a page belongs to every
        // mapping of the file, and a failure to fill it would kill the process with `SIGBUS`.
        let is_expired = fills_pages && open.is_writable() && open.file.check_generation().is_err();
        let reopened = is_expired.then(|| self.client.open(open.file.id(), Access::Read));
        let file = reopened.as_ref().unwrap_or(&open.file);
        loop {
            let began_at = self.caches.pages(open.node, |pages| pages.size().newest_version());
            let pieces = file.read_pieces(offset, size as usize).await?;
            let end = offset + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
            // A short read would take back a greater size that some reader has since been told.
            let is_overtaken = |pages: &mut Pages| {
                pages.size().read_to_the_end(thread, end, now());
                pages.size().newer_than(began_at).is_some_and(|newer| newer > end)
            };
            let is_short = fills_pages && end < offset + size as u64;
            if !(is_short && self.caches.pages(open.node, is_overtaken)) {
                if fills_pages && self.keeps_originals(open.node) {
                    self.originals.remember(open.node, offset, &pieces.concat(), size as usize);
                }
                return Ok(Answer::Pieces(pieces));
            }
        }
    }

    pub async fn write(
        &self,
        open: &OpenFile,
        caller: Caller,
        (offset, data): (u64, Bytes),
        flags: i32,
        drop_setid: bool,
    ) -> Result<Answer> {
        let (len, end) = (data.len(), offset + data.len() as u64);
        let is_write_back = access(flags) == Access::Read;
        let holds_pages = is_write_back || !open.is_direct;
        let _transfer = holds_pages.then(|| Transfer::start(&self.caches, open.node));
        let appends = !is_write_back && self.appends(open, caller, offset, flags).await;
        self.caches.pages(open.node, |pages| pages.size().may_grow_to(end));
        if drop_setid {
            open.file.check_generation()?;
            self.drop_setid(open.file.id(), caller, true).await?;
        }
        let changing = self.caches.changing(open.node).await;
        let write = async |data: Bytes| {
            let mut landed = offset;
            if appends {
                landed = open.file.append(data.clone()).await?;
            } else if is_write_back {
                self.write_back(open, offset, data.clone()).await?;
            } else {
                open.file.write(offset, data.clone()).await?;
            }
            self.caches.pages(open.node, |pages| {
                pages.wrote(!appends && (holds_pages || pages.may_be_mapped()));
                pages.size().may_grow_to(end);
                if pages.is_open() {
                    pages.size().will_be_set_by(caller.thread, now());
                }
            });
            Ok(Bypass::write(landed, data))
        };
        if holds_pages {
            self.bypasses(open).write_back(offset, data, write).await?;
        } else {
            let landed = self.bypass_pages(open, appends, write(data)).await?;
            // The kernel will believe that the file ends where it meant the append to end.
            if landed.end > end && self.caches.pages(open.node, |pages| pages.is_open()) {
                self.catch_up(open.file.id()).await;
            }
        }
        drop(changing);
        // The kernel follows up with an `fsync` only when it has used its pages.
        if flags & libc::O_DSYNC != 0 && !holds_pages {
            open.file.sync().await?;
        } else if !holds_pages {
            open.file.announce_if_written_through().await?;
        }
        Ok(Answer::Count(len))
    }

    /// The files that may have stores in a shared mapping which the kernel has not written back.
    pub fn mapped_for_writing(&self) -> Vec<NodeId> {
        let mut nodes = self.files.nodes_with(OpenFile::may_be_stored_into);
        nodes.retain(|node| self.caches.pages(*node, |pages| pages.may_be_mapped()));
        nodes
    }

    pub fn is_mapped_for_writing(&self, node: NodeId) -> bool {
        self.caches.pages(node, |pages| pages.may_be_mapped())
            && self.files.any_of(node, OpenFile::may_be_stored_into)
    }

    /// Has the kernel write back what was stored into a file that is about to get another name, so
    /// that those stores are committed first as writes are. A directory may hold any file.
    ///
    /// A write-back can wait a whole write lease for a dead writer. So if some are slow, we find out
    /// which files are really below the directory, which is in `parent`, and wait only for those.
    pub async fn collect_stores(&self, mut mapped: Vec<NodeId>, published: Entry, parent: Id) {
        mapped.retain(|node| published.id.is_directory() || node.0 == published.ino.0);
        if published.id.is_directory() {
            let tries = mapped.iter().map(|it| self.caches.try_to_drop_pages(*it, SLOW_WRITE_BACK));
            let mut were_dropped = join_all(tries).await.into_iter();
            mapped.retain(|_| were_dropped.next() == Some(false));
            let slow = mapped.iter().filter_map(|node| self.id(*node).ok()).collect();
            if let Ok(below) = self.client.published_with(published.id, parent, slow).await {
                mapped.retain(|node| self.id(*node).is_ok_and(|id| below.contains(&id)));
            }
        }
        join_all(mapped.into_iter().map(|node| self.caches.drop_pages(node, None))).await;
    }

    /// Mapping a handle that bypasses the page cache drops the file's pages, so each page that is
    /// stored into has been filled while such a handle was open. Before Linux 6.6 that is not so.
    fn keeps_originals(&self, node: NodeId) -> bool {
        self.maps_direct_files && self.files.any_of(node, OpenFile::may_be_stored_into)
    }

    /// Writes what was stored into these pages, and leaves their other bytes as the file has them.
    async fn write_stores(
        &self,
        open: &OpenFile,
        offset: u64,
        pages: Bytes,
    ) -> baton_client::Result<()> {
        let Some(stores) = self.originals.compare(open.node, offset, &pages) else {
            return open.file.write_back(offset, pages).await;
        };
        let is_alone = || open.file.size_while_sole_writer().is_some();
        let was_alone = is_alone();
        let merged = stores.merge(&pages, &open.file.read(offset, pages.len()).await?);
        if was_alone && is_alone() {
            // No other mount can be writing, and whole pages make fewer extents.
            open.file.write_back(offset, merged).await?;
        } else {
            let write = |span: std::ops::Range<usize>| {
                open.file.write_back(offset + span.start as u64, merged.slice(span))
            };
            join_all(stores.spans().into_iter().map(write))
                .await
                .into_iter()
                .try_for_each(|it| it)?;
        }
        self.originals.remember(open.node, offset, &pages, pages.len());
        Ok(())
    }

    /// The stores into these pages have returned long ago, so a failure here is a lost write.
    async fn write_back(&self, open: &OpenFile, offset: u64, data: Bytes) -> Result<()> {
        let bytes = offset..offset + data.len() as u64;
        let written = async {
            self.check_write_back(open.node)?;
            self.write_stores(open, offset, data).await
        };
        Ok(written.await.inspect_err(|why| {
            open.file.lost(bytes, why);
            // The kernel keeps the pages as if they were clean, with the lost stores in them.
            self.caches.pages(open.node, |pages| pages.wrote(false));
        })?)
    }

    /// The kernel passes on `O_APPEND`, but not the flags of `pwritev2` that override it. It only
    /// puts an append at the size that it remembers. So we ask the caller when the offset and
    /// `O_APPEND` disagree, unless the offset is sure to be the end of the file either way.
    async fn appends(&self, open: &OpenFile, caller: Caller, offset: u64, flags: i32) -> bool {
        let by_descriptor = flags & libc::O_APPEND != 0;
        let by_offset = self.caches.pages(open.node, |pages| pages.size().may_be_believed(offset));
        if by_offset == by_descriptor || open.file.size_while_sole_writer() == Some(offset) {
            return by_descriptor;
        }
        caller::appends(caller.thread).await.unwrap_or(by_descriptor)
    }

    fn bypasses(&self, open: &OpenFile) -> Arc<Bypasses> {
        self.bypasses.of(open.node)
    }

    /// Makes a change that the kernel's pages know nothing of, and drops those that it concerns.
    /// After an append that is all of them, since the kernel has the wrong idea of where it went.
    async fn bypass_pages(
        &self,
        open: &OpenFile,
        appends: bool,
        change: impl Future<Output = Result<Bypass>>,
    ) -> Result<std::ops::Range<u64>> {
        let drop_pages = async |changed| {
            let in_use =
                |pages: &mut Pages| pages.may_be_mapped() || pages.size().end_is_being_read();
            if self.caches.pages(open.node, in_use) {
                let range = if appends { ALL_PAGES } else { changed };
                self.caches.drop_some_pages(open.node, range).await;
            }
        };
        self.bypasses(open).make(change, drop_pages).await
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
        open.file.check_generation()?;
        self.drop_setid(open.file.id(), caller, false).await?;
        let _changing = self.caches.changing(open.node).await;
        self.caches.pages(open.node, |pages| pages.wrote(true));
        if mode & ZEROING != 0 {
            let punch = async {
                open.file.punch_hole(offset, length).await?;
                Ok(Bypass { range: offset..offset + length, data: None })
            };
            self.bypass_pages(open, false, punch).await?;
        }
        if mode & libc::FALLOC_FL_KEEP_SIZE == 0 {
            self.caches.pages(open.node, |pages| pages.size().may_grow_to(offset + length));
            open.file.allocate(offset + length).await?;
        }
        open.file.announce_if_written_through().await?;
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
        if len == 0 {
            return Ok(Answer::Count(0));
        }
        to.file.check_generation()?;
        self.drop_setid(to.file.id(), caller, false).await?;
        let _changing = self.caches.changing(to.node).await;
        self.caches.pages(to.node, |pages| {
            pages.wrote(true);
            pages.size().may_grow_to(to_offset + len as u64)
        });
        let write = async {
            to.file.write(to_offset, data.clone()).await?;
            Ok(Bypass::write(to_offset, data))
        };
        self.bypass_pages(to, false, write).await?;
        if to.flags & libc::O_DSYNC != 0 {
            to.file.sync().await?;
        }
        to.file.announce_if_written_through().await?;
        Ok(Answer::Count(len))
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
        if open.may_be_stored_into() && !self.keeps_originals(open.node) {
            self.originals.forget(open.node);
        }
        self.locks.released(&open, handle).await;
        Ok(Answer::Done)
    }
}
