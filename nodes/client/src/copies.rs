//! Copying between files without fetching their bytes.
//!
//! This is only ever a shortcut. Whatever hinders it, such as a block that has just been replaced or a full or slow
//! store, the caller reads and writes the bytes instead, and so meets those paths' patience and errors.

use std::ops::Range;

use baton_client_core::{Edit, Excerpt, Write};
use baton_protocol::{Error as Refusal, WINDOW};
use bytes::Bytes;

use crate::copy_pace::{Pace, WINDOWS_MAX, WINDOWS_MIN};
use crate::{Error, File, PastNode, Result, SnapshotTree};

/// A file that is copied. It gives nothing of a file that lacks a write which this machine has lost.
#[derive(Clone, Copy)]
pub enum Reader<'a> {
    Live(&'a File),
    Past(&'a SnapshotTree, &'a PastNode),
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
    /// Returns how many of the excerpt's first bytes are now at `offset`.
    pub(crate) async fn copy(
        &self,
        write: fn(Edit) -> Write,
        offset: u64,
        excerpt: &Excerpt,
    ) -> Result<u64> {
        let (pace, host) = (self.client.copy_pace(), &self.client.driver().host);
        let Pace { windows, resumes } = *pace.lock();
        let Some(copy) = excerpt.copy_to(offset, windows.into()).filter(|_| host.now() >= resumes)
        else {
            return Ok(0);
        };
        let range = copy.range();
        let len = range.end - range.start;
        let taken = len.div_ceil(WINDOW) as u32;
        let began = host.now();
        match self.change(write(Edit::Copy(copy))).await {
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
