//! Writing what a mapping has stored, and no byte between its stores.

use std::collections::VecDeque;
use std::ops::Range;

use baton_client_core::{Borrower, Write};
use baton_protocol::Id;
use bytes::Bytes;
use futures::future::OptionFuture;

use crate::{Client, File, Result};

/// The stores into one page are committed together, as a disk would have them.
const PAGE: u64 = 4096;
/// A write-back of no more runs than this is not worth a read.
const RUNS_UNMERGED_MAX: usize = 16;
/// A wider grant, which a growing file needs now and then, begins a new tenure.
const MERGE_ATTEMPTS: usize = 2;

/// The runs that are still to be written, and the pages that hold them.
struct Runs<'a> {
    offset: u64,
    pages: &'a Bytes,
    left: VecDeque<Range<u64>>,
}

impl Runs<'_> {
    fn bytes(&self, run: &Range<u64>) -> Bytes {
        self.pages.slice((run.start - self.offset) as usize..(run.end - self.offset) as usize)
    }

    /// Takes the runs of as many whole pages as fit into one write, and into `len` bytes.
    fn take(&mut self, len: u64) -> Option<Write> {
        let page_of = |run: &Range<u64>| run.start / PAGE * PAGE;
        let too_many = self.left.get(Write::RUNS_MAX).map_or(u64::MAX, page_of);
        let (end, mut taken) = (too_many.min(page_of(self.left.front()?) + len), Vec::new());
        while let Some(run) = self.left.pop_front_if(|run| run.start < end) {
            taken.push((run.start, self.bytes(&(run.start..run.end.min(end)))));
            if run.end > end {
                self.left.push_front(end..run.end);
            }
        }
        Some(Write::Back(taken))
    }
}

impl Client {
    /// For pages that can be stored into. Once this returns, no other client changes the file before
    /// the upper cache has given them back, or this client has expired. It waits and fails as a write does.
    pub async fn prepare_to_map(&self, id: Id) -> Result<()> {
        self.borrow_pages(id, Borrower::Fetch).await
    }

    /// The same while the caller of [`File::cover_pages`] is waiting for this fetch.
    pub async fn prepare_to_map_beside_a_write(&self, id: Id) -> Result<()> {
        self.borrow_pages(id, Borrower::FetchBesideWrite).await
    }

    /// Returns once a client that wants the file's pages back has had its turn.
    pub async fn await_next_loan(&self, id: Id) -> Result<()> {
        self.borrow_pages(id, Borrower::Turn).await
    }

    /// See [`Core::lent_until`](baton_client_core::Core::lent_until).
    pub fn lent_until(&self, id: Id) -> Option<baton_protocol::Tick> {
        self.driver().with(|core| core.lent_until(id))
    }

    async fn borrow_pages(&self, id: Id, who: Borrower) -> Result<()> {
        self.driver().begin(|core, ticket| core.borrow_pages(ticket, id, who)).1.await.map(drop)
    }
}

/// While this lasts, no other client changes the file, unless this one expires.
pub struct LentPages(Client, Id);

impl LentPages {
    pub fn is_being_taken_back(&self) -> bool {
        self.0.driver().with(|core| core.is_taking_pages_back(self.1))
    }
}

impl Drop for LentPages {
    fn drop(&mut self) {
        self.0.driver().with(|core| core.pages_returned(self.1));
    }
}

impl File {
    /// Fails while the client is keeping so many stores that no more may be made.
    pub fn check_room_for_stores(&self) -> Result<()> {
        self.client.driver().with(|core| core.check_room_for_stores())
    }

    /// As [`Client::prepare_to_map`], for pages that the upper cache has already. This does not wait
    /// for a take-back. If one [is under way](File::is_taking_pages_back) it may have missed them, and
    /// the caller must drop them itself before it lets go of the result.
    pub async fn cover_pages(&self) -> Result<LentPages> {
        self.check_generation()?;
        let lent = LentPages(self.client.clone(), self.id);
        self.client.borrow_pages(self.id, Borrower::Write).await?;
        Ok(lent)
    }

    /// While the result lasts, the file's writes are committed before they return, so none is kept for later.
    pub fn unbuffered(&self) -> impl Sized {
        let driver = self.client.driver();
        driver.with(|core| core.stop_buffering(self.id));
        scopeguard::guard((), |()| driver.with(|core| core.resume_buffering(self.id)))
    }

    /// A write-back has brought stores, which are a claim from now on even if it has to wait for its turn.
    pub fn note_stores(&self) {
        self.client.driver().with(|core| core.note_stores(self.id));
    }

    pub fn is_taking_pages_back(&self) -> bool {
        self.client.driver().with(|core| core.is_taking_pages_back(self.id))
    }

    /// Writes these runs of a mapping's `pages`, which begin at `offset`, and leaves the bytes
    /// between them alone. The runs are in order and apart. The caller keeps its other writes away meanwhile.
    ///
    /// Their stores have returned long ago, so a store that is full or refuses does not fail this.
    /// They are then kept, and only a sync fails.
    pub async fn write_back_runs(
        &self,
        offset: u64,
        pages: &Bytes,
        runs: &[Range<u64>],
    ) -> Result<()> {
        let _lent =
            OptionFuture::from((!runs.is_empty()).then(|| self.cover_pages())).await.transpose()?;
        self.write_runs(Runs { offset, pages, left: runs.iter().cloned().collect() }).await?;
        let driver = self.client.driver();
        driver.with(|core| runs.iter().for_each(|run| core.stored(self.handle, run.clone())));
        Ok(())
    }

    async fn write_runs(&self, mut runs: Runs<'_>) -> Result<()> {
        for attempt in 0..=MERGE_ATTEMPTS {
            if runs.left.len() <= RUNS_UNMERGED_MAX {
                break;
            }
            // Any write asks for the right to write alone.
            if attempt > 0 {
                self.change(runs.take(PAGE).expect("there are runs")).await?;
            }
            if self.merge(&runs).await.is_some() {
                return Ok(());
            }
        }
        while let Some(write) = runs.take(Write::AT_MAX as u64) {
            self.change(write).await?;
        }
        Ok(())
    }

    /// Each run makes an extent. So while no other client can be writing, they are laid over the
    /// file's own bytes and written as one. `None` if they have to be written in some other way.
    async fn merge(&self, runs: &Runs<'_>) -> Option<()> {
        let tenure = self.client.driver().with(|core| core.tenure(self.id))?;
        let start = runs.left.front()?.start;
        let len =
            Some((runs.left.back()?.end - start) as usize).filter(|it| *it <= Write::AT_MAX)?;
        let mut merged = self.read_pieces(start, len).await.ok()?.concat();
        merged.resize(len, 0);
        for run in &runs.left {
            let within = |at: u64| (at - runs.offset) as usize;
            merged[(run.start - start) as usize..(run.end - start) as usize]
                .copy_from_slice(&runs.pages[within(run.start)..within(run.end)]);
        }
        self.change(Write::Merged(start, merged.into(), tenure)).await.ok().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_parted_only_at_the_ends_of_pages() {
        let pages = Bytes::from(vec![1; 3 * PAGE as usize]);
        let single_bytes = |bytes: Range<u64>| bytes.step_by(2).map(|at| at..at + 1);
        let across = std::iter::once(PAGE - 2..PAGE + 1);
        let left =
            single_bytes(2000..PAGE - 2).chain(across).chain(single_bytes(PAGE + 2..3 * PAGE));
        let mut runs = Runs { offset: 0, pages: &pages, left: left.collect() };
        let mut spans = Vec::new();
        while let Some(Write::Back(taken)) = runs.take(Write::AT_MAX as u64) {
            assert!(taken.len() <= Write::RUNS_MAX);
            let (last, bytes) = taken.last().unwrap();
            spans.push(taken[0].0..last + bytes.len() as u64);
        }
        assert_eq!(spans, [2000..PAGE, PAGE..2 * PAGE - 1, 2 * PAGE..3 * PAGE - 1]);
    }
}
