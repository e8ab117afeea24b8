//! What the kernel may believe one file's size to be.
//!
//! A `read` through the page cache ends where the kernel thinks that the file ends. It asks us
//! first, but ignores the answer if anything else has touched the inode meanwhile. So we keep a
//! lower and an upper bound, which only a notice or a look at the inode is sure to move.
//!
//! The answer to a change or a write is never ignored, and takes effect whenever its thread next
//! runs, which may be long after a newer size was told. Such an answer is **late** until it is
//! known to have been taken in. Its thread holds the inode's lock until then, so the proof is
//! another request from that thread, anybody else's getting the lock, or a look at the inode that
//! finds a mark which only that answer carries.
//!
//! Attributes that change the size are followed by a **cut**: their thread waits for the page at that
//! size, and fills the rest of it with zeros, whatever the size has become meanwhile. So the size of an
//! open file is changed only by notices and by our own calls, whose end we see, and is not raised until then.

use baton_protocol::{Inode, Timestamp};
use serde::{Deserialize, Serialize};

/// A race with other calls on the file can defeat a correction or two, but hardly so many.
const CORRECTIONS_MAX: u8 = 8;

#[derive(Default, Serialize, Deserialize)]
pub struct Size {
    at_least: u64,
    at_most: u64,
    /// The widest that those bounds have been since the lock's present holder may have got it.
    lately: Span,
    /// Every size that the kernel may believe lies in one of these spans. The newest is first.
    given: [Span; 3],
    /// Looks at the inode that are under way, and the greatest size told since the first began.
    #[serde(skip)]
    looks: u32,
    #[serde(skip)]
    told_meanwhile: u64,
    /// Notices under way that may lengthen the file.
    #[serde(skip)]
    lengthenings: u32,
    /// Counts the replies that may have shortened the file.
    ends_told: u64,
    /// The highest data version that a reader may be relying on, and its size.
    newest: (u64, u64),
    /// The least end at which a fetch has come short since we last heard from the lock's holder.
    padded_from: Option<u64>,
    late: Option<LateAnswer>,
    late_answers: u64,
    last_mark: u8,
    /// We are waiting for the inode's lock. This is the last answer before that, and the widest
    /// that the bounds have been since.
    #[serde(skip)]
    pass: Option<(Late, Span)>,
    /// How many writes in a row have been refused without their size being ruled out.
    #[serde(skip)]
    vain_corrections: u8,
    /// Requests in hand for which the kernel holds the inode's lock.
    #[serde(skip)]
    locked: u32,
    /// Our own threads that are asking for attributes, and where each may be about to cut the pages.
    #[serde(skip)]
    own_calls: Vec<(u32, Option<u64>)>,
    /// A late answer's mark has been seen, but its thread may still have the lock, and the pages to cut.
    late_cut: Option<LateCut>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LateCut {
    thread: u32,
    at: u64,
    /// A greater size cannot wait for the cut: it was shown ahead of an overdue answer, or the lock's holder may need it.
    is_overrun: bool,
}

/// The least and the greatest of some sizes.
type Span = (u64, u64);

fn contains((least, most): Span, size: u64) -> bool {
    (least..=most).contains(&size)
}

/// A moment, by which to tell whether the size has been spoken of since.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Mark(u64);

/// Names a late answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Late(u64);

#[derive(Serialize, Deserialize)]
struct LateAnswer {
    /// Zero if it cannot be seen.
    thread: u32,
    size: u64,
    /// It sets the size. Otherwise it only raises it.
    sets: bool,
    /// It answers a piece of a write, whose call may have more to come.
    may_go_on: bool,
    /// The kernel surely had that size already.
    was_believed: bool,
    /// A notice has raised the size ahead of it.
    is_overrun: bool,
    /// The least and the greatest of `size` and of all that has been told since.
    span: Span,
    /// The false atime by which it can be seen in the kernel.
    mark: Option<Timestamp>,
    /// Somebody has waited for the mark in vain, so others only look for it.
    is_overdue: bool,
    /// Nobody should wait for it. Either we cannot get the lock, or it answers a piece of a write
    /// whose next piece has arrived, and takes effect with that one.
    is_beyond_proof: bool,
    sweeps: u8,
}

impl Size {
    pub fn new(inode: &Inode) -> Size {
        Size {
            at_least: inode.size,
            at_most: inode.size,
            lately: (inode.size, inode.size),
            given: [(inode.size, inode.size); 3],
            newest: (inode.data_version, inode.size),
            ..Size::default()
        }
    }

    /// No page lies beyond this.
    pub fn at_most(&self) -> u64 {
        self.at_most
    }

    /// The kernel believes no less than this, once the writes that we have answered have returned.
    pub fn least(&self) -> u64 {
        self.late.as_ref().map_or(0, |late| late.span.0).max(self.at_least)
    }

    pub fn may_seem_longer_than(&self, size: u64) -> bool {
        self.at_most > size
    }

    pub fn may_seem_shorter_than(&self, size: u64) -> bool {
        self.at_least < size
    }

    /// False only if the kernel has surely believed other sizes for as long as the inode has been
    /// locked. Its holder may have read the size a while before we hear from it.
    pub fn may_be_believed(&self, size: u64) -> bool {
        contains(self.lately, size) && self.given.iter().any(|span| contains(*span, size))
    }

    /// Whether passing the lock would rule out more sizes.
    pub fn has_doubts(&self) -> bool {
        self.lately != (self.at_least, self.at_most)
    }

    /// The lock's holder is waiting for us, so whoever gets it next will find the size as it is now.
    pub fn forget_doubts(&mut self) {
        self.lately = (self.at_least, self.at_most);
    }

    /// A write at this size is being refused as a possible append, and we have tried to correct
    /// the kernel. Returns whether it is worth making again, which ends any loop of tries.
    pub fn refuse_write(&mut self, size: u64) -> bool {
        self.forget_doubts();
        let in_vain = self.may_be_believed(size);
        self.vain_corrections =
            if in_vain { self.vain_corrections % CORRECTIONS_MAX + 1 } else { 0 };
        self.vain_corrections < CORRECTIONS_MAX
    }

    /// The spans that record all that is told from some moment on.
    fn open_spans(&mut self) -> impl Iterator<Item = &mut Span> {
        let late = self.late.iter_mut().map(|late| &mut late.span);
        late.chain(self.pass.iter_mut().map(|(_, span)| span)).chain([&mut self.lately])
    }

    fn give(&mut self, size: u64) {
        let [newest, older, oldest] = self.given;
        if newest != (size, size) {
            self.given = [(size, size), newest, (older.0.min(oldest.0), older.1.max(oldest.1))];
        }
    }

    /// From now on no reply may give an older size than this.
    pub fn rely_on(&mut self, inode: &Inode) {
        if inode.data_version >= self.newest.0 {
            self.newest = (inode.data_version, inode.size);
        }
    }

    pub fn newest(&self) -> u64 {
        self.newest.1
    }

    pub fn newest_version(&self) -> u64 {
        self.newest.0
    }

    /// The size to tell instead, if that of this data version has been overtaken.
    pub fn newer_than(&self, data_version: u64) -> Option<u64> {
        (self.newest.0 > data_version).then_some(self.newest.1)
    }

    pub fn told(&mut self, inode: &Inode) {
        self.rely_on(inode);
        self.may_end_at(inode.size);
        self.may_grow_to(inode.size);
    }

    /// Attributes tell the kernel where the file ends, and so does a short read of its pages.
    pub fn may_end_at(&mut self, size: u64) {
        self.give(size);
        self.at_least = self.at_least.min(size);
        self.ends_told += 1;
        self.open_spans().for_each(|(least, _)| *least = size.min(*least));
    }

    /// Whether the answer to a write may yet raise the size above this.
    pub fn may_rise_above(&self, size: u64) -> bool {
        self.late.as_ref().is_some_and(|it| !it.sets && it.size > size && !it.is_beyond_proof)
    }

    /// A fetch is about to come short here, and the kernel will pad its page with zeros.
    pub fn will_be_padded(&mut self, end: u64) {
        self.padded_from = Some(self.padded_from.map_or(end, |it| it.min(end)));
    }

    /// Where those zeros begin that the lock's holder would show by raising the size to this.
    pub fn padding_below(&self, end: u64) -> Option<u64> {
        self.padded_from.filter(|it| *it < end)
    }

    fn may_grow_to(&mut self, size: u64) {
        self.give(size);
        self.at_most = self.at_most.max(size);
        self.told_meanwhile = self.told_meanwhile.max(size);
        self.open_spans().for_each(|(_, most)| *most = size.max(*most));
    }

    /// The thread is being answered a change, and will take over this size whatever it has heard since.
    pub fn will_be_set(&mut self, size: u64, thread: u32) {
        let was_believed = self.is_surely(size);
        self.may_end_at(size);
        self.answered(size, true, thread);
        self.late.iter_mut().for_each(|late| late.was_believed = was_believed);
    }

    /// Changes the atime in the answer that is about to be sent by one or two nanoseconds,
    /// whichever it was not last time. It must have no timeout, so that no `stat` shows that.
    pub(crate) fn mark_answer(&mut self, atime: &mut Timestamp) {
        self.last_mark = self.last_mark % 2 + 1;
        atime.0 = atime.0.wrapping_add(self.last_mark.into());
        self.late.iter_mut().for_each(|late| late.mark = Some(*atime));
    }

    /// The late answer and its mark, which any other attributes that the kernel took in would wipe out.
    pub fn marked(&self) -> Option<(Late, Timestamp)> {
        Some((Late(self.late_answers), self.late.as_ref()?.mark?))
    }

    /// The thread is being answered a write, and will make the file at least this long.
    pub fn will_reach(&mut self, end: u64, thread: u32) {
        self.forget_doubts();
        self.answered(end, false, thread);
    }

    fn answered(&mut self, size: u64, sets: bool, thread: u32) {
        self.may_grow_to(size);
        self.late_cut = None;
        self.late_answers += 1;
        self.late = Some(LateAnswer {
            thread,
            size,
            sets,
            may_go_on: !sets,
            was_believed: false,
            is_overrun: false,
            span: (size, size),
            is_beyond_proof: false,
            sweeps: 0,
            mark: None,
            is_overdue: false,
        });
    }

    /// A request has arrived for which the kernel holds the inode's lock, and which is a write if
    /// it has an offset. Returns whether somebody is waiting for this news.
    pub fn heard_with_the_lock(&mut self, offset: Option<u64>) -> bool {
        (self.late_cut, self.padded_from) = (None, None);
        match &mut self.late {
            // The kernel raises the size once, after the last piece.
            Some(late) if late.may_go_on && offset == Some(late.size) => {
                late.is_beyond_proof = true;
                self.pass.is_some()
            }
            _ => self.settle(),
        }
    }

    /// A write is about to fail, which ends its call. So the next at that offset is of another.
    pub fn write_failed(&mut self) {
        self.late.iter_mut().for_each(|late| late.may_go_on = false);
    }

    /// A request has arrived that no thread makes in the middle of a write or a change. Returns as above.
    pub fn heard_from(&mut self, thread: u32) -> bool {
        self.late_cut.take_if(|cut| thread != 0 && cut.thread == thread);
        thread != 0 && self.late.as_ref().is_some_and(|late| late.thread == thread) && self.settle()
    }

    /// Whether a late answer may be about to change the size.
    pub(crate) fn may_yet_be_set(&self) -> bool {
        self.at_least < self.at_most
            && self.late.as_ref().is_some_and(|it| it.sets && !it.is_beyond_proof)
    }

    pub fn is_overdue(&self) -> bool {
        self.late.as_ref().is_some_and(|late| late.is_overdue)
    }

    /// The answer's mark has not come in time, and may come yet.
    pub fn missed_mark(&mut self, answer: Late) {
        let late = self.late.as_mut().filter(|_| answer == Late(self.late_answers));
        late.into_iter().for_each(|late| late.is_overdue = true);
    }

    /// Whether a late answer could cut the file short of this, with any stores beyond its own size.
    pub fn may_fall_below(&self, size: u64) -> bool {
        self.late.as_ref().is_some_and(|it| it.sets && it.size < size && !it.is_beyond_proof)
    }

    /// Nothing more is to be learnt from the answer's mark. Returns as above.
    pub fn looked_for(&mut self, answer: Late, was_found: bool) -> bool {
        let Some(late) = self.late.as_mut().filter(|_| answer == Late(self.late_answers)) else {
            return false;
        };
        late.mark = None;
        if was_found && !(late.was_believed && late.span == (late.size, late.size)) {
            self.late_cut = Some(LateCut {
                thread: late.thread,
                at: late.size,
                is_overrun: late.is_overrun && late.is_overdue,
            });
        }
        was_found && self.settle()
    }

    fn settle(&mut self) -> bool {
        let Some(LateAnswer { sets, span: (least, most), .. }) = self.late.take() else {
            return false;
        };
        // What was told before the answer is ignored after it, but a notice is not.
        self.at_least = self.at_least.max(least);
        self.lately.0 = self.lately.0.max(least);
        self.ends_told += u64::from(sets);
        if sets && self.lengthenings == 0 {
            (self.at_most, self.lately.1) = (self.at_most.min(most), self.lately.1.min(most));
        }
        self.pass.is_some()
    }

    /// The late answer that could make the kernel believe something other than this size.
    pub fn late_against(&self, size: u64) -> Option<Late> {
        let differs = |late: &LateAnswer| late.size > size || (late.sets && late.size < size);
        let late = self.late.as_ref().filter(|late| differs(late) && !late.is_beyond_proof);
        late.map(|_| Late(self.late_answers))
    }

    /// Returns whether the caller should wait for the inode's lock, and then call [`Size::end_pass`].
    pub fn start_pass(&mut self) -> bool {
        let is_first = self.pass.is_none();
        self.pass.get_or_insert((Late(self.late_answers), (self.at_least, self.at_most)));
        is_first
    }

    pub fn is_passing(&self) -> bool {
        self.pass.is_some()
    }

    /// If the lock cannot be had there will be no proof, so nobody should wait for one.
    pub fn end_pass(&mut self, has_had_the_lock: bool) {
        let Some((answer, (least, most))) = self.pass.take() else { return };
        let is_behind_it = answer == Late(self.late_answers);
        self.late_cut.take_if(|_| is_behind_it);
        if has_had_the_lock {
            self.lately = (self.lately.0.max(least), self.lately.1.min(most));
            _ = is_behind_it && self.settle();
        } else if let Some(late) = self.late.as_mut().filter(|_| is_behind_it) {
            late.is_beyond_proof = true;
        }
    }

    /// Is true once for an answer that sets the size, when it has been late for a whole sweep.
    pub(crate) fn is_due_to_settle(&mut self) -> bool {
        self.late.as_mut().is_some_and(|late| {
            late.sweeps = late.sweeps.saturating_add(1);
            late.sets && late.sweeps == 2
        })
    }

    /// Whether a later sweep may find it due to settle.
    pub(crate) fn is_settling(&self) -> bool {
        self.late.as_ref().is_some_and(|late| late.sweeps < 2)
    }

    /// A notice is about to make the file at least this long.
    pub fn start_lengthening(&mut self, size: u64) -> Mark {
        self.lengthenings += 1;
        self.late.iter_mut().for_each(|late| late.is_overrun |= size > late.size);
        self.may_grow_to(size);
        Mark(self.ends_told)
    }

    /// It has made it this long, unless some reply has overtaken it or still may.
    pub fn end_lengthening(&mut self, began: Mark, size: u64) {
        self.lengthenings = self.lengthenings.saturating_sub(1);
        self.may_grow_to(size);
        let late = self.late.as_ref().filter(|late| late.sets);
        if began == Mark(self.ends_told) {
            self.at_least = self.at_least.max(late.map_or(size, |late| late.size.min(size)));
        }
    }

    /// Returns whether somebody is waiting for this news.
    pub fn start_locked(&mut self) -> bool {
        self.locked += 1;
        self.pass.is_some()
    }

    pub fn end_locked(&mut self) {
        self.locked = self.locked.saturating_sub(1);
    }

    /// Whether the lock's holder is waiting for an answer of ours.
    pub fn is_locked_for_us(&self) -> bool {
        self.locked > 0
    }

    /// One of our own threads is about to make a call that may bring the kernel new attributes.
    pub fn start_own_call(&mut self, thread: u32) {
        self.own_calls.push((thread, None));
    }

    pub fn end_own_call(&mut self, thread: u32) {
        self.own_calls.retain(|(it, _)| *it != thread);
    }

    pub fn is_own_call(&self, thread: u32) -> bool {
        self.own_calls.iter().any(|(it, _)| *it == thread)
    }

    /// The thread is about to be [told](Size::told) this size.
    pub fn may_be_cut_by(&mut self, thread: u32, size: u64) {
        let may_change = !self.is_surely(size);
        let call = self.own_calls.iter_mut().find(|(it, _)| *it == thread);
        call.into_iter().for_each(|(_, cut)| *cut = may_change.then_some(size));
    }

    /// The threads that may be about to cut the pages, ours or a late caller's, and a mark for [`Size::has_cut`].
    pub fn own_cutters(&self) -> (Vec<u32>, Mark) {
        let cutters = self.own_calls.iter().filter_map(|(thread, cut)| cut.map(|_| *thread));
        let late = self.late_cut.map(|cut| cut.thread);
        (cutters.chain(late).collect(), Mark(self.ends_told + self.late_answers))
    }

    /// The thread has been seen past its cut. That says nothing of an answer that it has had since the mark.
    pub fn has_cut(&mut self, thread: u32, began: Mark) {
        if began == Mark(self.ends_told + self.late_answers) {
            self.late_cut.take_if(|cut| cut.thread == thread);
            let call = self.own_calls.iter_mut().find(|(it, _)| *it == thread);
            call.into_iter().for_each(|(_, cut)| *cut = None);
        }
    }

    pub fn is_surely(&self, size: u64) -> bool {
        (self.at_least, self.at_most) == (size, size)
    }

    /// The lowest place short of `end` at which the pages may be about to be cut.
    pub fn cut_below(&self, end: u64) -> Option<u64> {
        let late = self.late_cut.filter(|cut| !cut.is_overrun).map(|cut| cut.at);
        self.own_cut_below(end).into_iter().chain(late).filter(|cut| *cut < end).min()
    }

    /// The same for our own calls alone.
    pub fn own_cut_below(&self, end: u64) -> Option<u64> {
        self.own_calls.iter().filter_map(|(_, cut)| *cut).filter(|cut| *cut < end).min()
    }

    /// The same for a cut that is no reason to keep the size down.
    pub fn overrun_cut_below(&self, end: u64) -> Option<u64> {
        self.late_cut.filter(|cut| cut.is_overrun && cut.at < end).map(|cut| cut.at)
    }

    /// Whether a change has had its answer, and may be waiting for a page. If it is a truncate, the kernel
    /// takes in no smaller size until then.
    pub fn has_unfinished_change(&self) -> bool {
        self.late.as_ref().is_some_and(|it| it.sets && !it.is_beyond_proof)
            || self.late_cut.is_some()
    }

    /// Whether there is a cut whose end only the inode's lock can show.
    pub fn has_late_cut(&self) -> bool {
        self.late_cut.is_some()
    }

    /// The size is needed by a caller that may have that lock, and no page has been locked for long.
    /// The cut may still come, so the pages beyond it must wait instead.
    pub fn overrun_late_cut(&mut self) {
        self.late_cut.iter_mut().for_each(|cut| cut.is_overrun = true);
    }

    /// Whether a call that has the inode's lock is in hand, or may not have ended.
    pub fn may_be_changing(&self) -> bool {
        self.locked > 0 || self.late.is_some()
    }

    pub fn start_look(&mut self) {
        if self.looks == 0 {
            self.told_meanwhile = if self.lengthenings > 0 { self.at_most } else { 0 };
        }
        let late = self.late.as_ref().map_or(0, |late| late.size);
        self.told_meanwhile = self.told_meanwhile.max(late);
        self.looks += 1;
    }

    pub fn end_look(&mut self, seen: Option<u64>) {
        self.looks = self.looks.saturating_sub(1);
        if let Some(seen) = seen {
            self.at_most = seen.max(self.told_meanwhile).clamp(self.at_least, self.at_most);
        }
    }

    /// Panics if the bounds contradict each other.
    pub fn check_invariants(&self) {
        assert!(self.at_least <= self.at_most, "the kernel can believe no size");
        assert!(contains(self.lately, self.at_least) && contains(self.lately, self.at_most));
        if let Some(late) = &self.late {
            assert!(late.size <= self.at_most && (!late.sets || self.at_least <= late.size));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn inode(data_version: u64, size: u64) -> Inode {
        Inode { data_version, size, ..Inode::default() }
    }

    #[test]
    fn after_a_short_read_the_kernel_may_believe_the_file_short() {
        let mut size = Size::new(&inode(1, 512));
        let notice = size.start_lengthening(512);
        size.may_end_at(0);
        size.end_lengthening(notice, 512);
        assert!(size.may_seem_shorter_than(512));
    }

    #[test]
    fn neither_attributes_nor_a_write_are_sure_to_have_lengthened_the_file() {
        let mut size = Size::new(&inode(1, 0));
        size.told(&inode(2, 100));
        size.will_reach(200, 7);
        assert!(size.may_seem_shorter_than(1) && size.may_seem_longer_than(199));
    }

    #[test]
    fn only_a_look_shows_that_the_file_has_become_shorter_for_the_kernel() {
        let mut size = Size::new(&inode(1, 300));
        size.told(&inode(2, 0));
        assert!(size.may_seem_longer_than(299));
        size.start_look();
        size.will_reach(100, 7);
        size.end_look(Some(0));
        assert!(size.may_seem_longer_than(99) && !size.may_seem_longer_than(100));
    }

    #[test]
    fn pages_may_be_cut_until_the_call_that_changed_the_size_has_returned() {
        let mut size = Size::new(&inode(1, 100));
        size.start_own_call(7);
        size.may_be_cut_by(7, 100);
        assert_eq!(size.cut_below(u64::MAX), None);
        size.start_lengthening(4097);
        size.may_be_cut_by(7, 100);
        assert_eq!([100, 101].map(|end| size.cut_below(end)), [None, Some(100)]);
        size.end_own_call(7);
        assert_eq!(size.cut_below(101), None);
    }

    #[test]
    fn a_look_at_a_thread_ends_only_the_cut_of_an_earlier_answer() {
        let mut size = Size::new(&inode(1, 300));
        size.start_own_call(7);
        let [first, second] = [200, 100].map(|told| {
            size.may_be_cut_by(7, told);
            size.told(&inode(1, told));
            size.own_cutters().1
        });
        size.has_cut(7, first);
        assert_eq!((size.own_cutters().0, size.cut_below(u64::MAX)), (vec![7], Some(100)));
        size.has_cut(7, second);
        assert!(size.cut_below(u64::MAX).is_none());
    }

    #[test]
    fn the_mark_of_an_answer_that_changes_the_size_does_not_show_that_it_has_cut_the_pages() {
        for (answered, ahead, cuts) in [
            (100, None, [None, None]),
            (50, None, [Some(50), None]),
            (100, Some(200), [None, Some(100)]),
        ] {
            let mut size = Size::new(&inode(1, 100));
            size.will_be_set(answered, 7);
            size.mark_answer(&mut Timestamp(0));
            if let Some(ahead) = ahead {
                size.missed_mark(size.marked().unwrap().0);
                size.start_lengthening(ahead);
            }
            size.looked_for(size.marked().unwrap().0, true);
            assert_eq!([size.cut_below(200), size.overrun_cut_below(200)], cuts);
            size.start_pass();
            size.end_pass(true);
            assert!(!size.has_late_cut());
        }
    }

    #[test]
    fn a_cut_that_is_waited_for_no_more_is_not_taken_to_be_over() {
        let mut size = Size::new(&inode(1, 100));
        size.will_be_set(50, 7);
        size.mark_answer(&mut Timestamp(0));
        size.looked_for(size.marked().unwrap().0, true);
        size.overrun_late_cut();
        assert_eq!([size.cut_below(200), size.overrun_cut_below(200)], [None, Some(50)]);
        size.heard_with_the_lock(None);
        assert_eq!(size.overrun_cut_below(200), None);
    }

    #[test]
    fn a_slow_reply_does_not_take_back_what_a_reader_relies_on() {
        let mut size = Size::new(&inode(1, 0));
        size.rely_on(&inode(3, 300));
        size.told(&inode(2, 200));
        assert_eq!((size.newer_than(2), size.newer_than(3)), (Some(300), None));
    }

    #[test]
    fn an_answer_is_late_until_its_own_thread_or_the_lock_proves_otherwise() {
        let mut size = Size::new(&inode(1, 100));
        for (thread, is_proof) in [(0, false), (7, true)] {
            size.will_be_set(100, thread);
            size.heard_from(8);
            assert!(size.late_against(200).is_some() && size.late_against(100).is_none());
            size.heard_from(thread);
            assert_eq!(size.late_against(200).is_none(), is_proof);
        }
        size.will_be_set(100, 0);
        assert!(size.start_pass() && !size.start_pass());
        size.will_be_set(100, 0);
        size.end_pass(true);
        assert!(size.late_against(200).is_some());
        size.heard_with_the_lock(None);
        assert!(size.late_against(200).is_none());
    }

    #[test]
    fn the_locks_holder_may_have_read_the_size_before_a_notice_raised_it() {
        let mut size = Size::new(&inode(1, 100));
        let notice = size.start_lengthening(200);
        size.end_lengthening(notice, 200);
        assert!(size.may_be_believed(100) && size.has_doubts());
        size.start_pass();
        size.end_pass(true);
        assert!(!size.may_be_believed(100) && !size.has_doubts());
    }

    #[test]
    fn an_answer_whose_mark_is_overdue_can_still_cut_the_file_short() {
        let mut size = Size::new(&inode(1, 100));
        size.will_be_set(100, 7);
        size.mark_answer(&mut Timestamp(0));
        let (answer, _) = size.marked().unwrap();
        size.missed_mark(answer);
        assert!(size.may_fall_below(101) && !size.may_fall_below(100) && size.marked().is_some());
        size.looked_for(answer, true);
        assert!(!size.may_fall_below(101));
    }

    #[test]
    fn the_next_piece_of_a_write_does_not_prove_that_the_file_has_grown() {
        let mut size = Size::new(&inode(1, 0));
        size.will_reach(4096, 7);
        size.heard_with_the_lock(Some(4096));
        assert!(size.may_be_believed(0) && size.late_against(0).is_none());
        size.will_reach(5000, 7);
        size.heard_with_the_lock(None);
        assert!(
            size.may_be_believed(5000) && !size.may_be_believed(4096) && !size.may_be_believed(0)
        );
    }
}
