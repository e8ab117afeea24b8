//! What the kernel's page cache may hold of one file.
//!
//! The kernel drops pages by itself when size or mtime change. That is not enough: both can stay
//! the same while the bytes change, and mappings never ask. So we go by the data version.

use std::ops::{Range, RangeInclusive};

use baton_protocol::{Inode, Tick};
use serde::{Deserialize, Serialize};

use crate::in_hand::{InHand, Transit};
use crate::residue::Residue;
use crate::size::Size;

/// What can be under way.
#[derive(Clone, Copy)]
pub enum Busy {
    /// A request that keeps the kernel from dropping some page until we answer it.
    Transfer,
    /// Until it is answered the kernel writes no page back, and so drops no dirty one.
    Truncate,
    /// It may be waiting for one of those.
    Notice,
    /// A fetch's wait for the kernel to take in a size. Meanwhile attributes must not wait for all pages to go.
    Sizing,
    /// A catch-up for which other mounts may have stopped waiting.
    Lag,
    /// A change of ours that goes past the pages. It can lengthen the file without changing its version.
    Bypass,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Pages {
    size: Size,
    /// Open handles that use the page cache, and so perhaps mappings.
    handles: u32,
    #[serde(skip)]
    busy: [u32; 6],
    #[serde(skip)]
    pub in_hand: InHand,
    /// No cached page is older than this. `None` if some may hold bytes of no version at all.
    version: Option<u64>,
    /// Counts the requests that have filled pages, and how many of those came before a drop of all pages.
    fills: u64,
    dropped_fills: u64,
    #[serde(skip)]
    residue: Residue,
    /// When the last write-back arrived.
    #[serde(skip)]
    written_back_at: Option<Tick>,
    /// Counts our writes that the pages have not followed.
    missed_writes: u64,
    /// Some page may hold a write of ours, which an expired lease would take back.
    written: bool,
    /// Some page has been handed out while the file was open for reading and writing.
    expects_stores: bool,
    /// The kernel may be trusting attributes by which the file is all one hole.
    seems_a_hole: bool,
    /// See [`Standing::is_nameless`].
    is_nameless: bool,
    #[serde(skip)]
    trusted_until: Tick,
    #[serde(skip)]
    is_being_checked: bool,
    /// No page is padded at an older end than that of this data version, though some may be stale.
    unpadded_for: Option<u64>,
    /// When the latest catch-up began that has set the size and the pages right.
    #[serde(skip)]
    caught_up_at: Tick,
    /// When they were last found to lack something that no catch-up could bring.
    #[serde(skip)]
    fell_behind_at: Tick,
    /// When another mount last said that it has writes in its buffer. Only a reader makes up for that.
    #[serde(skip)]
    warned_at: Tick,
    /// A copy from the open file has had to begin again.
    is_copied: bool,
    /// For each catch-up in hand, until when other mounts are sure to wait for it.
    #[serde(skip)]
    owed: Vec<Tick>,
    /// When the last [`Busy::Lag`] ended.
    #[serde(skip)]
    lagged_until: Tick,
}

/// What is known of an open file.
pub struct Standing {
    /// The kernel has it right until this time, which may have passed.
    pub until: Tick,
    /// Those that the kernel may believe.
    pub sizes: RangeInclusive<u64>,
    /// The kernel may count no link to it, and may then take its own gate away at any time.
    pub is_nameless: bool,
}

/// How things stood when a drop was begun.
#[derive(Default)]
pub struct Dropping {
    fills: u64,
    fetches: u64,
    missed_writes: u64,
}

fn is_a_hole(inode: &Inode) -> bool {
    inode.size > 0 && inode.stored == 0
}

/// What the kernel may have of one file.
#[derive(Clone, Copy, Default)]
pub struct Share {
    pub bytes: u64,
    /// Each may be another process's mapping.
    pub handles: u32,
}

impl Pages {
    pub fn new(inode: &Inode) -> Pages {
        Pages {
            size: Size::new(inode),
            version: Some(inode.data_version),
            residue: Residue::none(),
            seems_a_hole: is_a_hole(inode),
            is_nameless: inode.nlink == 0,
            ..Pages::default()
        }
    }

    pub fn size(&mut self) -> &mut Size {
        &mut self.size
    }

    pub(crate) fn newest_size_and_version(&self) -> (u64, u64) {
        (self.size.newest(), self.size.newest_version())
    }

    pub fn share(&self) -> Share {
        Share { bytes: self.cached_bytes(), handles: self.handles }
    }

    /// Whether any handle that uses the page cache is open.
    pub fn is_open(&self) -> bool {
        self.handles > 0
    }

    pub(crate) fn opened(&mut self) {
        self.handles += 1;
    }

    /// A request has arrived after which the kernel will keep some page.
    pub fn will_fill(&mut self) {
        self.fills += 1;
    }

    /// The kernel is about to get these pages.
    pub fn fetched(&mut self, bytes: Range<u64>) {
        self.residue.fetched(bytes);
    }

    /// The most that the kernel may have.
    pub fn cached_bytes(&self) -> u64 {
        let fetched = self.residue.bytes().unwrap_or(if self.is_empty() { 0 } else { u64::MAX });
        fetched.min(self.size.at_most().max(self.size.newest()))
    }

    /// What to drop in order to be rid of so many of those.
    pub fn oldest(&self, bytes: u64) -> Vec<Range<u64>> {
        self.residue.oldest(if bytes < self.cached_bytes() { bytes } else { u64::MAX })
    }

    /// The data version with whose changes since the pages can be brought up to date, if there is one.
    pub fn oldest_version(&self) -> Option<u64> {
        self.version.filter(|_| !self.has(Busy::Bypass))
    }

    pub fn start(&mut self, work: Busy) {
        self.busy[work as usize] += 1;
    }

    pub fn end(&mut self, work: Busy) {
        self.busy[work as usize] = self.busy[work as usize].saturating_sub(1);
    }

    pub fn has(&self, work: Busy) -> bool {
        self.busy[work as usize] > 0
    }

    pub fn written_back(&mut self, now: Tick) {
        self.written_back_at = Some(now);
    }

    pub fn was_written_back_since(&self, since: Tick) -> bool {
        self.written_back_at >= Some(since)
    }

    /// Meanwhile the kernel takes in no smaller size, but for the one in the truncate's answer.
    pub fn is_being_truncated(&self) -> bool {
        self.has(Busy::Truncate)
    }

    pub fn has_transfers(&self) -> bool {
        self.has(Busy::Transfer) || self.has(Busy::Truncate)
    }

    pub(crate) fn check_invariants(&self) {
        self.size.check_invariants();
    }

    pub fn is_empty(&self) -> bool {
        self.fills == self.dropped_fills
    }

    pub fn was_ever_filled(&self) -> bool {
        self.fills > 0
    }

    pub fn is_stale(&self, inode: &Inode) -> bool {
        !self.is_empty() && (self.version != Some(inode.data_version) || self.is_outgrown(inode))
    }

    /// Whether this size may come from a change of ours that has yet to drop the old last page.
    fn is_outgrown(&self, inode: &Inode) -> bool {
        self.has(Busy::Bypass) && self.size.may_seem_shorter_than(inode.size)
    }

    /// Whether a mapping could be showing some page.
    pub fn may_be_mapped(&self) -> bool {
        self.handles > 0 && !self.is_empty()
    }

    /// The kernel is about to be given these attributes. Returns whether it may trust them, and
    /// with them read its pages without asking.
    pub fn told(&mut self, inode: &Inode, until: Tick) -> bool {
        self.size.told(inode);
        self.is_nameless |= inode.nlink == 0;
        let hides_stores = self.would_hide_stores(inode);
        self.seems_a_hole |= is_a_hole(inode) && !hides_stores;
        // Until it has taken in the answer to a truncate, the kernel would keep its old size with them.
        let is_truncating = self.is_being_truncated() || self.size.may_yet_be_set();
        (self.confirm(inode, until) || self.handles == 0) && !hides_stores && !is_truncating
    }

    /// The kernel is getting a page that a mapping may store into. Returns whether it must forget the
    /// attributes that it has, because they [would hide that](Pages::would_hide_stores).
    pub fn expect_stores(&mut self) -> bool {
        self.expects_stores = true;
        std::mem::take(&mut self.seems_a_hole)
    }

    /// Whether these attributes give no blocks to a file that may have been stored into. `tar -S`
    /// would not read it.
    pub fn would_hide_stores(&self, inode: &Inode) -> bool {
        self.expects_stores && is_a_hole(inode)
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
        self.expects_stores &= self.handles > 0;
        self.is_copied &= self.handles > 0;
        if let Some((answer, _)) = self.size.marked().filter(|_| self.handles == 0) {
            self.size.looked_for(answer, false);
        }
    }

    /// Whether these attributes would let a reader see the zeros that fill up the last page.
    pub fn would_show_padding(&self, inode: &Inode) -> bool {
        self.handles > 0
            && self.is_stale(inode)
            && self.size.may_seem_shorter_than(inode.size)
            && (self.unpadded_for != Some(inode.data_version) || self.is_outgrown(inode))
    }

    /// All pages have been dropped but those of fetches, which will heed this inode's size. Each drop
    /// makes the kernel ignore the attributes that it precedes, so the next must go without one.
    pub fn unpadded(&mut self, dropping: Dropping, inode: &Inode) {
        self.unpadded_for =
            (dropping.missed_writes == self.missed_writes).then_some(inode.data_version);
    }

    /// Whether the kernel may be told these attributes without anything being done first.
    pub fn may_be_told(&self, inode: &Inode) -> bool {
        let may_cut = self.is_open() && !self.size.is_surely(inode.size);
        !may_cut && self.size.marked().is_none()
    }

    /// We have written to the file, and perhaps seen to it that the pages show that.
    pub fn wrote(&mut self, pages_follow: bool) {
        self.written = true;
        if !pages_follow {
            self.missed_a_write();
        }
    }

    /// There has been a write that the pages do not show, and that has changed no version.
    pub fn missed_a_write(&mut self) {
        self.missed_writes += 1;
        self.unpadded_for = None;
        self.version = None;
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

    pub fn caught_up(&mut self, began: Tick) {
        self.caught_up_at = self.caught_up_at.max(began);
    }

    /// Only a catch-up that begins later makes up for that.
    pub fn fell_behind(&mut self, now: Tick) {
        self.fell_behind_at = Tick(now.0 + 1);
    }

    pub fn warned(&mut self, now: Tick) {
        self.warned_at = Tick(now.0 + 1);
    }

    pub fn copy_began_again(&mut self) {
        self.is_copied = true;
    }

    /// Whether each lapse would slow the mount's other reads, or could make a copy begin again and again.
    pub fn is_costly_unverified(&self) -> bool {
        self.is_nameless || self.is_copied
    }

    /// Whether the size and the pages may lack what another mount has written.
    pub fn may_be_behind(&self, cover: &Range<Tick>, now: Tick) -> bool {
        self.has_had_a_gap(cover, now) || self.caught_up_at < self.warned_at
    }

    fn has_had_a_gap(&self, cover: &Range<Tick>, now: Tick) -> bool {
        cover.end <= now || self.caught_up_at < cover.start.max(self.fell_behind_at)
    }

    /// Another mount waits for a catch-up, but perhaps only until the present cover ends, even if that is renewed.
    pub fn owe_catch_up(&mut self, until: Tick) {
        self.owed.push(until);
    }

    pub fn end_catch_up(&mut self, until: Tick) {
        let at = self.owed.iter().position(|it| *it == until);
        at.into_iter().for_each(|at| _ = self.owed.swap_remove(at));
    }

    /// Until when other mounts are sure to wait for all the catch-ups in hand.
    pub fn owed_until(&self) -> Option<Tick> {
        self.owed.iter().copied().min()
    }

    /// Whether a catch-up would help, and none is in hand.
    pub fn needs_catch_up(&self, cover: &Range<Tick>, now: Tick) -> bool {
        self.owed.is_empty() && now < cover.end && self.has_had_a_gap(cover, now)
    }

    /// Until when the size and the pages are sure to lack nothing that another mount has synced.
    pub fn right_until(&self, cover: &Range<Tick>, now: Tick) -> Tick {
        let end = if self.may_be_behind(cover, now) { Tick(0) } else { cover.end };
        self.owed.iter().copied().fold(end, Tick::min)
    }

    pub fn standing(&self, cover: &Range<Tick>, now: Tick) -> Standing {
        let sizes = self.size.least()..=self.size.at_most();
        Standing { until: self.right_until(cover, now), sizes, is_nameless: self.is_nameless }
    }

    /// The kernel is about to count a link less, which may be its last.
    pub fn loses_a_name(&mut self) {
        self.is_nameless = true;
    }

    pub fn end_lag(&mut self, now: Tick) {
        self.end(Busy::Lag);
        self.lagged_until = now;
    }

    /// Since when other mounts' changes have returned only after the kernel had their size, if they do now.
    pub fn in_step_since(&self, cover: &Range<Tick>, now: Tick) -> Option<Tick> {
        (!self.has(Busy::Lag) && !self.may_be_behind(cover, now))
            .then(|| cover.start.max(self.lagged_until))
    }

    /// Of those that may still read again. Their pages are locked, and show nothing yet.
    pub fn has_fetches(&self) -> bool {
        self.in_hand.has(Transit::Fetch)
    }

    pub fn start_drop(&self) -> Dropping {
        let Pages { fills, missed_writes, .. } = *self;
        Dropping { fills, fetches: self.residue.fetches(), missed_writes }
    }

    /// These pages have been dropped, but for those of fetches, which have no bytes yet.
    pub fn end_drop_of(&mut self, dropping: &Dropping, bytes: &Range<u64>) {
        self.residue.dropped(bytes, dropping.fetches);
    }

    /// `version` was current before the drop began, so whatever was read since is no older. But a
    /// write that is still buffered changes no version, and may have spoilt a page behind the drop.
    pub fn end_drop(&mut self, dropping: Dropping, version: Option<u64>) {
        self.dropped_fills = self.dropped_fills.max(dropping.fills);
        self.written &= !self.is_empty();
        self.end_drop_of(&dropping, &(0..u64::MAX));
        self.end_drop_of_changes(dropping, version);
    }

    /// The same for a drop of all that has changed from [`Pages::oldest_version`] up to `version`.
    pub fn end_drop_of_changes(&mut self, dropping: Dropping, version: Option<u64>) {
        let is_unspoilt = dropping.missed_writes == self.missed_writes;
        self.version = version.filter(|_| is_unspoilt).or(self.version);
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
        pages.will_fill();
        assert!(!pages.revoked());
        assert!(!pages.is_stale(&version(1)) && pages.is_stale(&version(2)));
    }

    #[test]
    fn a_write_that_was_lost_with_its_lease_does_not_linger_in_the_pages() {
        let mut pages = Pages::new(&version(1));
        pages.will_fill();
        pages.wrote(true);
        pages.revoked();
        assert!(pages.is_stale(&version(1)));
    }

    #[test]
    fn a_drop_does_not_vouch_for_a_page_that_a_write_has_spoilt_behind_it() {
        let mut pages = Pages::new(&version(1));
        let dropping = pages.start_drop();
        pages.will_fill();
        pages.wrote(false);
        pages.end_drop(dropping, Some(1));
        assert!(pages.is_stale(&version(1)));
    }

    #[test]
    fn no_attributes_are_trusted_until_the_kernel_has_taken_in_a_truncate() {
        let (mut pages, longer) = (Pages::new(&version(1)), Inode { size: 100, ..version(2) });
        pages.start(Busy::Truncate);
        assert!(!pages.told(&longer, Tick(1)));
        pages.end(Busy::Truncate);
        pages.size().will_be_set(100, 7);
        assert!(!pages.told(&longer, Tick(1)));
        pages.size().heard_from(7);
        assert!(pages.told(&longer, Tick(1)));
    }

    #[test]
    fn attributes_need_only_one_drop_around_a_fetch_that_waits_for_them() {
        let (mut pages, longer) = (Pages::new(&version(1)), Inode { size: 100, ..version(2) });
        pages.opened();
        pages.will_fill();
        assert!(pages.would_show_padding(&longer));
        pages.unpadded(pages.start_drop(), &longer);
        assert!(!pages.would_show_padding(&longer) && pages.is_stale(&longer));
    }

    #[test]
    fn a_renewed_cover_vouches_neither_for_a_slow_catch_up_nor_for_one_that_has_failed() {
        let (mut pages, cover) = (Pages::new(&version(1)), Tick(0)..Tick(90));
        pages.owe_catch_up(Tick(20));
        assert_eq!(pages.right_until(&cover, Tick(5)), Tick(20));
        pages.fell_behind(Tick(6));
        pages.caught_up(Tick(6));
        pages.end_catch_up(Tick(20));
        assert!(
            pages.right_until(&cover, Tick(7)) == Tick(0) && pages.needs_catch_up(&cover, Tick(7))
        );
        pages.caught_up(Tick(8));
        assert_eq!(pages.right_until(&cover, Tick(9)), Tick(90));
        assert_eq!(pages.right_until(&(Tick(95)..Tick(99)), Tick(96)), Tick(0));
    }

    #[test]
    fn a_page_read_during_a_drop_still_counts() {
        let mut pages = Pages::new(&version(1));
        pages.will_fill();
        let dropping = pages.start_drop();
        pages.will_fill();
        pages.end_drop(dropping, Some(2));
        assert!(!pages.is_stale(&version(2)) && pages.is_stale(&version(3)));
    }
}
