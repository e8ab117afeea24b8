//! Copying between files without fetching their bytes.
//!
//! This is only ever a shortcut. Whatever hinders it, such as a block that has just been replaced or a full or slow
//! store, the caller reads and writes the bytes instead, and so meets those paths' patience and errors.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_client_core::{Excerpt, Write};
use baton_protocol::{BlockId, Error as Refusal, Id, Original, Tick, WINDOW};
use bytes::Bytes;
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::driver::Driver;
use crate::{BlockCopy, Copied, Error, File, PastNode, Result, SnapshotTree};

/// Under way at once, for all files. That is an eighth of what a gateway allows a session by default.
const WINDOWS_MAX: u32 = 64;
/// In one flush. With fewer, a store that is slow to answer would mostly be idle.
const WINDOWS_MIN: u32 = 8;
/// Before a block that was over a gateway's limit is offered again.
const PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct Copies {
    under_way: Semaphore,
    pace: Mutex<Pace>,
}

struct Pace {
    /// In one flush. The file's readers wait for that, so it is kept to a part of a read lease.
    windows: u32,
    /// After a failure, the shortcut is not tried before this.
    resumes: Tick,
}

impl Default for Copies {
    fn default() -> Copies {
        let pace = Pace { windows: WINDOWS_MIN, resumes: Tick::default() };
        Copies { under_way: Semaphore::new(WINDOWS_MAX as usize), pace: pace.into() }
    }
}

/// A file that is copied. It gives nothing of a file that lacks a write which this machine has lost.
#[derive(Clone, Copy)]
pub enum Reader<'a> {
    Live(&'a File),
    Past(&'a SnapshotTree, &'a PastNode),
}

/// The beginning of a range of a file. It is empty only at the file's end.
pub enum Part {
    Excerpt(Excerpt),
    Bytes(Bytes),
}

impl Part {
    pub fn is_empty(&self) -> bool {
        match self {
            Part::Excerpt(it) => it.range.is_empty(),
            Part::Bytes(it) => it.is_empty(),
        }
    }
}

impl Reader<'_> {
    /// Where the bytes are. None is fetched.
    pub async fn excerpt(self, Range { start, end }: Range<u64>) -> Result<Excerpt> {
        let range = start..end.min(start.saturating_add(u64::from(WINDOWS_MAX) * WINDOW));
        let excerpt = match self {
            Reader::Live(file) => file.excerpt(range).await?,
            Reader::Past(tree, file) => tree.excerpt(file, range).await?,
        };
        self.check().await.map(|()| excerpt)
    }

    /// The bytes up to the end of a window, where the next excerpt can begin.
    pub async fn window(self, Range { start, end }: Range<u64>) -> Result<Bytes> {
        let len = (end - start).min(WINDOW - start % WINDOW);
        let bytes = match self {
            Reader::Live(file) => file.read(start, len as usize).await?,
            Reader::Past(tree, file) => tree.read(file, start, len as u32).await?.concat().into(),
        };
        self.check().await.map(|()| bytes)
    }

    async fn check(self) -> Result<()> {
        match self {
            Reader::Live(file) => file.check_readable().await,
            Reader::Past(..) => Ok(()),
        }
    }
}

impl File {
    /// Writes the part at `offset`, and returns how many bytes that were. Of an excerpt it writes only the
    /// beginning, durably and atomically. That may be nothing, and the caller then puts a [window](Reader::window).
    pub async fn put(&self, offset: u64, part: Part) -> Result<u64> {
        match part {
            Part::Excerpt(excerpt) => self.copy(offset, &excerpt).await,
            Part::Bytes(bytes) => {
                self.write(offset, bytes.clone()).await.map(|()| bytes.len() as u64)
            }
        }
    }

    async fn copy(&self, offset: u64, excerpt: &Excerpt) -> Result<u64> {
        let driver = self.client.driver();
        let (Copies { under_way, pace }, host) = (&driver.copies, &driver.host);
        let Pace { windows, resumes } = *pace.lock();
        let Some(copy) = excerpt.copy_to(offset, windows.into()).filter(|_| host.now() >= resumes)
        else {
            return Ok(0);
        };
        let range = copy.range();
        let len = range.end - range.start;
        let taken = len.div_ceil(WINDOW) as u32;
        let _room = under_way.acquire_many(taken).await;
        let began = host.now();
        match self.change(Write::Copy(copy)).await {
            Err(Error::Refused(Refusal::Raced)) => {
                pace.lock().resumes = host.now() + host.leases().read;
                return Ok(0);
            }
            outcome => outcome?,
        };
        let (took, aim) = (host.now() - began, host.leases().read / 4);
        if took > 2 * aim {
            pace.lock().windows = WINDOWS_MIN.max(windows / 2);
        } else if took < aim && taken == windows {
            pace.lock().windows = WINDOWS_MAX.min(2 * windows);
        }
        self.end_write().await.map(|()| len)
    }
}

impl Driver {
    pub async fn copy_block(self: Arc<Self>, file: Id, block: BlockId, original: Original) {
        let copy = async {
            loop {
                match self.host.copy(BlockCopy { file, block, original }).await {
                    Ok(Copied::OverLimit) => self.host.sleep(PAUSE).await,
                    outcome => return outcome == Ok(Copied::Stored),
                }
            }
        };
        let patience = self.host.sleep(self.host.leases().read);
        if let Either::Left((true, _)) = select(pin!(copy), patience).await {
            return self.with(|core| core.uploaded(file, block, Ok(original.hash)));
        }
        self.with(|core| core.uploaded(file, block, Err(Refusal::Raced.into())));
        // An attempt that was not answered may have stored it.
        self.discard(file, block).await;
    }
}
