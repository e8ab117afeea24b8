//! Requests about open files.

mod mappings;
mod open_file;
mod originals;
mod truncate;
mod twins;
mod write_back;

use std::sync::Arc;

use baton_client::{Access, Client, File, Generation};
use baton_fuse::{ALL_PAGES, Caller, Errno, HandleId, NodeId, Opened};
use baton_kernel_cache::{Ledger, Pages};
use baton_net::clock::tick as now;
use baton_protocol::Id;
use bytes::Bytes;

pub use self::open_file::{OpenFile, access};
use self::originals::Originals;
use self::write_back::{Bypass, BypassTable, Bypasses};
use crate::attrs::Attrs;
use crate::caller;
use crate::convert::Result;
use crate::handles::Handles;
use crate::kernel::{Caches, Transfer};

/// The most that one `copy_file_range` copies. Callers loop.
const COPY_MAX: u64 = 4 << 20;

pub struct Files {
    client: Client,
    caches: Arc<Caches>,
    attrs: Attrs,
    handles: Handles<OpenFile>,
    bypasses: BypassTable,
    originals: Originals,
    /// `close` waits as `fsync` does.
    sync_close: bool,
    /// The kernel can map a handle that bypasses the page cache.
    maps_direct_files: bool,
}

impl Files {
    pub fn new(
        client: Client,
        caches: Arc<Caches>,
        attrs: Attrs,
        sync_close: bool,
        maps_direct_files: bool,
    ) -> Files {
        Files {
            client,
            caches,
            attrs,
            handles: Handles::new(),
            bypasses: BypassTable::default(),
            originals: Originals::default(),
            sync_close,
            maps_direct_files,
        }
    }

    pub fn get(&self, handle: HandleId) -> Result<Arc<OpenFile>> {
        self.handles.get(handle)
    }

    /// Fails if an expiry has come between the file's opening and that of the node's other users.
    pub fn hand_out(
        &self,
        ledger: &mut Ledger,
        mut file: OpenFile,
        (thread, opened_in): (u32, Generation),
    ) -> Result<Opened> {
        if !ledger.admit(file.node, file.is_writable().then_some(opened_in)) {
            return Err(Errno::IO.into());
        }
        file.reports_close |= !caller::Descriptor::can_be_watched(thread);
        if file.uses_pages() {
            ledger.opened(file.node);
        }
        let (direct, flush_on_close) = (file.is_direct, file.reports_close);
        // We drop stale pages ourselves: the kernel would do it too late for a concurrent open.
        Ok(Opened {
            handle: self.handles.insert(file.node, file),
            direct,
            keep_pages: true,
            flush_on_close,
        })
    }

    /// Whether `test` holds for any of the node's open files.
    pub fn any_of(&self, node: NodeId, test: impl Fn(&OpenFile) -> bool) -> bool {
        self.handles.any_of(node, test)
    }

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
                || self.caches.inode_probe().is_none()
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
            self.caches.show_new_bytes(node, &attr.value).await;
        }
        Ok(open)
    }

    /// Sets the kernel's size and pages right, for the calls that use them without asking us.
    pub async fn catch_up(&self, node: NodeId, id: Id) {
        if let Ok(attr) = self.client.getattr(id).await {
            self.caches.show_new_bytes(node, &attr.value).await;
        }
    }

    pub async fn read(
        &self,
        open: &OpenFile,
        offset: u64,
        size: u32,
        fills_pages: bool,
        thread: u32,
    ) -> Result<Vec<Bytes>> {
        let _transfer = fills_pages.then(|| Transfer::start(&self.caches, open.node));
        loop {
            let began_at = self.caches.pages(open.node, |pages| pages.size().newest_version());
            let pieces = open.file.read_pieces(offset, size as usize).await?;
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
                return Ok(pieces);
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
    ) -> Result<usize> {
        let (len, end) = (data.len(), offset + data.len() as u64);
        let is_write_back = access(flags) == Access::Read;
        let holds_pages = is_write_back || !open.is_direct;
        let _transfer = holds_pages.then(|| Transfer::start(&self.caches, open.node));
        let appends = !is_write_back && self.appends(open, caller, offset, flags).await;
        self.caches.pages(open.node, |pages| pages.size().may_grow_to(end));
        if drop_setid {
            open.file.check_generation()?;
            self.attrs.drop_setid(open.file.id(), caller, true).await?;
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
                self.catch_up(open.node, open.file.id()).await;
            }
        }
        drop(changing);
        // The kernel follows up with an `fsync` only when it has used its pages.
        if flags & libc::O_DSYNC != 0 && !holds_pages {
            open.file.sync().await?;
        } else if !holds_pages {
            open.file.announce_if_written_through().await?;
        }
        Ok(len)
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
    ) -> Result<()> {
        const ZEROING: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE;
        if mode & !(ZEROING | libc::FALLOC_FL_KEEP_SIZE) != 0 {
            return Err(Errno::OPNOTSUPP.into());
        }
        open.file.check_generation()?;
        self.attrs.drop_setid(open.file.id(), caller, false).await?;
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
        Ok(())
    }

    /// Saves the trip through the kernel's pages and back.
    pub async fn copy_range(
        &self,
        (from, from_offset): (&OpenFile, u64),
        (to, to_offset): (&OpenFile, u64),
        length: u64,
        caller: Caller,
    ) -> Result<usize> {
        let data = from.file.read(from_offset, length.min(COPY_MAX) as usize).await?;
        let len = data.len();
        if len == 0 {
            return Ok(0);
        }
        to.file.check_generation()?;
        self.attrs.drop_setid(to.file.id(), caller, false).await?;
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
        Ok(len)
    }

    pub async fn close(&self, open: &OpenFile) -> Result<()> {
        Ok(match open.is_writable() {
            true if self.sync_close => open.file.sync().await,
            true => open.file.check(),
            false => Ok(()),
        }?)
    }

    pub fn release(&self, handle: HandleId) -> Result<Arc<OpenFile>> {
        let open = self.handles.remove(handle)?;
        self.caches.ledger().dismiss(open.node);
        if open.uses_pages() {
            self.caches.pages(open.node, Pages::closed);
        }
        if open.may_be_stored_into() && !self.keeps_originals(open.node) {
            self.originals.forget(open.node);
        }
        Ok(open)
    }
}
