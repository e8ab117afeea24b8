//! The pages of a file that are lent to the upper cache, and who waits to borrow some.

use baton_protocol::Tick;

use super::buffer::Waiter;
use crate::Ticket;

/// What pages are borrowed for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Borrower {
    /// It waits while pages are being taken back.
    Fetch,
    /// A write of pages that the upper cache has already. A take-back may be waiting for it, so it
    /// joins even a loan that is ending. That lasts until the write has returned its pages too.
    Write,
    /// A fetch for which such a write may be waiting, and which therefore joins in the same way.
    FetchBesideWrite,
    /// It waits as a fetch does, and takes no page.
    Turn,
}

impl Borrower {
    /// Only a fetch gives the upper cache a page that can be stored into, so only that needs a mark.
    pub(crate) fn fetches(self) -> bool {
        matches!(self, Borrower::Fetch | Borrower::FetchBesideWrite)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Stage {
    #[default]
    None,
    Out {
        since: Tick,
    },
    /// The upper cache is dropping the pages.
    Returning,
}

#[derive(Default)]
pub(crate) struct Loan {
    pub stage: Stage,
    /// The writes and the take-back that have yet to return their pages.
    pub users: usize,
    /// They are not jobs, because the write-backs for which they wait must pass them.
    pub borrowers: Vec<(Ticket, Borrower)>,
    /// The recalls to which the file will give way once it has its pages back.
    pub after_return: Vec<Waiter>,
    pub has_given_way: bool,
    /// The mark for the borrowers has just been answered, so they get their pages even if a recall has come.
    pub is_promised: bool,
    /// A fetch has been given pages, which have not come back.
    pub has_fetched: bool,
    /// Those pages are wanted back at once, whatever becomes of the right to buffer.
    pub is_called_in: bool,
    pub lapse: Option<Lapse>,
}

#[derive(Clone, Copy)]
pub(crate) struct Lapse {
    /// As that of the hold which has ended.
    pub confirmed: Tick,
    pub heard: Tick,
}

impl Loan {
    pub fn has_pages(&self) -> bool {
        self.stage != Stage::None
    }

    pub fn is_returning(&self) -> bool {
        self.stage == Stage::Returning
    }

    pub fn is_idle(&self) -> bool {
        !self.has_pages() && self.users == 0 && self.borrowers.is_empty()
    }
}
