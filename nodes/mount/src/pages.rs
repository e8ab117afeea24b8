//! What the kernel's page cache may hold of one file. No I/O happens here.
//!
//! The kernel drops pages by itself when size or mtime change. That is not enough: both can stay
//! the same while the bytes change, and mappings never ask. So we go by the data version.

use baton_protocol::{Inode, Tick};

pub struct Pages {
    /// Open handles that use the page cache, and so perhaps mappings.
    pub handles: u32,
    /// Reads and writes under way that hold pages locked.
    pub transfers: u32,
    /// No cached page is older than this. `None` if some may hold bytes of no version at all.
    version: Option<u64>,
    /// Counts the transfers that filled pages, and how many of them the last drop undid.
    fills: u64,
    dropped_fills: u64,
    /// Some page may hold a write of ours, which an expired lease would take back.
    written: bool,
    trusted_until: Tick,
    is_being_checked: bool,
    /// The kernel's idea of the size is at least this, even if it has ignored some replies.
    certain_size: u64,
    told_size: u64,
    /// Counts the replies that may have shortened the file.
    ends_told: u64,
}

/// How things stood when a notice was begun.
#[derive(Default)]
pub struct Notifying {
    fills: u64,
    ends_told: u64,
}

impl Pages {
    pub fn new(inode: &Inode) -> Pages {
        Pages {
            handles: 0,
            transfers: 0,
            version: Some(inode.data_version),
            fills: 0,
            dropped_fills: 0,
            written: false,
            trusted_until: Tick(0),
            is_being_checked: false,
            certain_size: inode.size,
            told_size: inode.size,
            ends_told: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.fills == self.dropped_fills
    }

    pub fn is_stale(&self, inode: &Inode) -> bool {
        !self.is_empty() && self.version != Some(inode.data_version)
    }

    /// Whether a mapping could be showing some page.
    pub fn may_be_mapped(&self) -> bool {
        self.handles > 0 && !self.is_empty()
    }

    pub fn may_seem_longer_than(&self, size: u64) -> bool {
        self.told_size.max(self.certain_size) > size
    }

    pub fn may_seem_shorter_than(&self, size: u64) -> bool {
        self.certain_size < size
    }

    /// The kernel is about to be given these attributes. Returns whether it may trust them, and
    /// with them read its pages without asking.
    pub fn told(&mut self, inode: &Inode, until: Tick) -> bool {
        self.ends_at(inode.size);
        self.told_size = inode.size;
        self.confirm(inode, until) || self.handles == 0
    }

    /// Returns whether the pages are those of this inode, which is current until then.
    pub fn confirm(&mut self, inode: &Inode, until: Tick) -> bool {
        if self.is_stale(inode) {
            return false;
        }
        self.version = Some(inode.data_version);
        self.trusted_until = self.trusted_until.max(until);
        true
    }

    pub fn closed(&mut self) {
        self.handles = self.handles.saturating_sub(1);
    }

    pub fn filled(&mut self) {
        self.fills += 1;
    }

    /// The kernel is about to hear, by attributes or by a short read, that the file ends here.
    pub fn ends_at(&mut self, size: u64) {
        self.certain_size = self.certain_size.min(size);
        self.ends_told += 1;
    }

    pub fn grown_to(&mut self, size: u64) {
        self.certain_size = self.certain_size.max(size);
    }

    /// A notice has lengthened the file, unless some reply has overtaken it.
    pub fn end_growth(&mut self, notice: Notifying, size: u64) {
        self.filled();
        if notice.ends_told == self.ends_told {
            self.grown_to(size);
        }
    }

    /// We have written to the file, and perhaps seen to it that the pages show that.
    pub fn wrote(&mut self, pages_follow: bool) {
        self.written = true;
        self.version = self.version.filter(|_| pages_follow);
    }

    /// Returns whether the pages must go now. Those of a closed file can wait for the next open,
    /// which may find the version unchanged.
    pub fn revoked(&mut self) -> bool {
        self.trusted_until = Tick(0);
        self.version = self.version.filter(|_| !self.written);
        self.may_be_mapped()
    }

    /// Returns whether the caller should find out if the pages are still current, and then call
    /// [`Pages::end_check`].
    pub fn start_check(&mut self, horizon: Tick) -> bool {
        let is_due = self.may_be_mapped() && self.trusted_until < horizon && !self.is_being_checked;
        self.is_being_checked |= is_due;
        is_due
    }

    pub fn end_check(&mut self) {
        self.is_being_checked = false;
    }

    pub fn start_notice(&self) -> Notifying {
        Notifying { fills: self.fills, ends_told: self.ends_told }
    }

    /// `version` was current before the drop began, so whatever was read since is no older.
    pub fn end_drop(&mut self, dropping: Notifying, version: Option<u64>) {
        self.dropped_fills = self.dropped_fills.max(dropping.fills);
        self.written &= !self.is_empty();
        self.version = version.or(self.version);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn version(data_version: u64) -> Inode {
        Inode { data_version, ..Inode::default() }
    }

    #[test]
    fn pages_survive_a_revocation_that_left_the_bytes_alone() {
        let mut pages = Pages::new(&version(1));
        pages.filled();
        assert!(!pages.revoked());
        assert!(!pages.is_stale(&version(1)) && pages.is_stale(&version(2)));
    }

    #[test]
    fn a_write_that_was_lost_with_its_lease_does_not_linger_in_the_pages() {
        let mut pages = Pages::new(&version(1));
        pages.filled();
        pages.wrote(true);
        pages.revoked();
        assert!(pages.is_stale(&version(1)));
    }

    #[test]
    fn after_a_short_read_the_kernel_may_believe_the_file_short() {
        let mut pages = Pages::new(&Inode { size: 512, ..Inode::default() });
        let notice = pages.start_notice();
        pages.ends_at(0);
        pages.end_growth(notice, 512);
        assert!(pages.may_seem_shorter_than(512));
    }

    #[test]
    fn a_page_read_during_a_drop_still_counts() {
        let mut pages = Pages::new(&version(1));
        pages.filled();
        let dropping = pages.start_notice();
        pages.filled();
        pages.end_drop(dropping, Some(2));
        assert!(!pages.is_stale(&version(2)) && pages.is_stale(&version(3)));
    }
}
