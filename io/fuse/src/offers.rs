//! The sizes that the [`Deputy`](crate::Deputy) may give the kernel while this process stands still.
//!
//! `sendfile` and its like end at the kernel's size without a request, and a greater one makes them ask.
//! But the kernel would show the zeros that pad a last page, and give that size to an `lseek` that has
//! had its answer. So the deputy first drops the pages and passes the inode's lock, and raises the size only
//! if we have decided nothing meanwhile. We [listen](Offers::listen) before each decision. It and we both
//! write first and read then, so either it sees that we are awake, or we hear of its size.

use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::{ALL_PAGES, Kernel, NodeId, Post, sys};

/// These are set in turn, beside the size that is offered.
const BEGUN: u64 = 1 << 63;
const TAKEN: u64 = 1 << 62;
const HEARD: u64 = 1 << 61;
const ENDED: u64 = 1 << 60;
const SIZE: u64 = ENDED - 1;

/// A file's node, the size that is offered or zero, and when that is due.
pub(crate) type Offer = [AtomicU64; 3];

#[derive(Clone, Copy)]
pub struct Offers {
    pub(crate) decisions: &'static AtomicU64,
    pub(crate) has_news: &'static AtomicU64,
    pub(crate) used: &'static AtomicU64,
    pub(crate) offers: &'static [Offer],
}

/// What the deputy has done to a file's size. Each comes once, and in this order.
pub enum Raising {
    /// It may reach the kernel at any time from now on.
    Begun(u64),
    Ended,
}

impl Offers {
    /// Offers a size from a time on, which is in nanoseconds since the machine's start, or else nothing.
    /// Returns false, and changes nothing, until we have heard that an offer which was taken has ended.
    pub fn make(&self, post: &Post, node: NodeId, offer: Option<(u64, u64)>) -> bool {
        let [its_node, word, its_due] = &self.offers[post.0];
        if word.fetch_update(SeqCst, SeqCst, |it| (it & TAKEN == 0).then_some(0)).is_err() {
            return false;
        }
        if let Some((size, due)) = offer.filter(|(size, _)| *size <= SIZE) {
            its_node.store(node.0, SeqCst);
            its_due.store(due, SeqCst);
            word.store(size, SeqCst);
        }
        true
    }

    /// Only one thread may do this at a time.
    pub fn listen(&self, mut hear: impl FnMut(NodeId, Raising)) {
        self.decisions.fetch_add(1, SeqCst);
        if self.has_news.load(SeqCst) == 0 {
            return;
        }
        self.has_news.store(0, SeqCst);
        for [node, word, _] in self.in_use().iter().filter(|it| it[1].load(SeqCst) & TAKEN != 0) {
            let (node, was) = (NodeId(node.load(SeqCst)), word.fetch_or(HEARD, SeqCst));
            if was & HEARD == 0 {
                hear(node, Raising::Begun(was & SIZE));
            }
            if was & ENDED != 0 {
                word.store(0, SeqCst);
                hear(node, Raising::Ended);
            }
        }
    }

    pub(crate) fn in_use(&self) -> &'static [Offer] {
        &self.offers[..self.used.load(SeqCst) as usize]
    }

    pub(crate) fn size([_, word, _]: &Offer) -> Option<u64> {
        Some(word.load(SeqCst) & SIZE).filter(|size| *size > 0)
    }

    /// Returns whether the offer is due, and has no task yet.
    pub(crate) fn begin([_, word, due]: &Offer, now: u64) -> bool {
        let is_due = |it| (1..=SIZE).contains(&it) && due.load(SeqCst) <= now;
        word.fetch_update(SeqCst, SeqCst, |it| is_due(it).then_some(it | BEGUN)).is_ok()
    }

    /// For an offer that has got no task after all.
    pub(crate) fn put_back([_, word, _]: &Offer) {
        _ = word.fetch_update(SeqCst, SeqCst, |it| (it & TAKEN == 0).then_some(it & SIZE));
    }

    /// The work of one of the deputy's tasks. It waits for the answer to any call that has a page or the lock.
    pub(crate) fn take(&self, offer: &Offer, connection: BorrowedFd) {
        let ([node, word, _], decisions) = (offer, self.decisions.load(SeqCst));
        let (offered, node) = (word.load(SeqCst), NodeId(node.load(SeqCst)));
        if offered & !SIZE != BEGUN {
            return;
        }
        let dropped = rustix::io::write(connection, &Kernel::notice_of_pages(node, &ALL_PAGES));
        _ = rustix::io::write(connection, &Kernel::notice_of_lock(node));
        let is_still = || self.decisions.load(SeqCst) == decisions;
        if !is_still() {
            return Offers::put_back(offer);
        }
        if dropped.is_ok()
            && word.compare_exchange(offered, offered | TAKEN, SeqCst, SeqCst).is_ok()
        {
            self.has_news.store(1, SeqCst);
            if is_still() {
                let notice = Kernel::notice_of_size(node, offered & SIZE);
                _ = sys::write_with_unreadable_byte(&connection, &notice);
            }
            word.fetch_or(ENDED, SeqCst);
            self.has_news.store(1, SeqCst);
        }
    }
}
