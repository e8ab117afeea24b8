//! What the kernel may believe one file's size to be.
//!
//! A `read` through the page cache ends where the kernel thinks that the file ends. It asks us
//! first, but ignores the answer if anything else has touched the inode meanwhile. And it believes
//! the size in the reply to a change, however old. So we keep a lower bound, which only a notice
//! raises, and an upper one, which only a look at the inode lowers.

use baton_protocol::{Inode, Tick};

use crate::timing::TAKEN_IN_WITHIN;

pub struct Size {
    at_least: u64,
    at_most: u64,
    /// The last few sizes that the kernel was given, newest first. It believes one of them.
    given: [u64; 3],
    /// Looks at the inode that are under way, and the greatest size told since the first began.
    looks: u32,
    told_meanwhile: u64,
    /// Counts the replies that may have shortened the file.
    ends_told: u64,
    /// The highest data version that a reader may be relying on, and its size.
    newest: (u64, u64),
    /// Threads whose answer depends on the size once they run, and when they were answered.
    /// Some have read a page with the end of the file in it, and some will set the size.
    read_the_end: Vec<(u32, Tick)>,
    setting: Vec<(u32, Tick)>,
}

/// A moment, by which to tell whether the size has been spoken of since.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Mark(u64);

fn note(threads: &mut Vec<(u32, Tick)>, thread: u32, now: Tick) {
    threads.retain(|(other, _)| *other != thread);
    threads.push((thread, now));
}

impl Size {
    pub fn new(inode: &Inode) -> Size {
        Size {
            at_least: inode.size,
            at_most: inode.size,
            given: [inode.size; 3],
            looks: 0,
            told_meanwhile: 0,
            ends_told: 0,
            newest: (inode.data_version, inode.size),
            read_the_end: Vec::new(),
            setting: Vec::new(),
        }
    }

    pub fn may_seem_longer_than(&self, size: u64) -> bool {
        self.at_most > size
    }

    pub fn may_seem_shorter_than(&self, size: u64) -> bool {
        self.at_least < size
    }

    pub fn may_be_believed(&self, size: u64) -> bool {
        self.given.contains(&size)
    }

    fn give(&mut self, size: u64) {
        if size != self.given[0] {
            self.given = [size, self.given[0], self.given[1]];
        }
    }

    pub fn mark(&self) -> Mark {
        Mark(self.ends_told)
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
        self.ends_at(inode.size);
        self.may_grow_to(inode.size);
    }

    /// By attributes, a notice or a write of ours. None of these is sure to have done it yet.
    pub fn may_grow_to(&mut self, size: u64) {
        self.give(size.max(self.given[0]));
        self.at_most = self.at_most.max(size);
        self.told_meanwhile = self.told_meanwhile.max(size);
    }

    pub fn start_look(&mut self) {
        if self.looks == 0 {
            self.told_meanwhile = 0;
        }
        self.looks += 1;
    }

    pub fn end_look(&mut self, seen: Option<u64>) {
        self.looks = self.looks.saturating_sub(1);
        self.at_most = seen.map_or(self.at_most, |seen| seen.max(self.told_meanwhile));
    }

    /// A short read tells the kernel where the file ends, as attributes do.
    pub fn read_to_the_end(&mut self, thread: u32, end: u64, now: Tick) {
        self.ends_at(end);
        note(&mut self.read_the_end, thread, now);
    }

    pub fn will_be_set_by(&mut self, thread: u32, now: Tick) {
        note(&mut self.setting, thread, now);
    }

    fn ends_at(&mut self, size: u64) {
        self.give(size);
        self.at_least = self.at_least.min(size);
        self.ends_told += 1;
    }

    /// Whether some reader may hold the last page, and be about to look at the size.
    pub fn end_is_being_read(&self) -> bool {
        !self.read_the_end.is_empty()
    }

    /// Those who must have run before the size is changed.
    pub fn threads(&self) -> Vec<u32> {
        self.read_the_end.iter().chain(&self.setting).map(|(thread, _)| *thread).collect()
    }

    /// A notice has lengthened the file, unless some reply has overtaken it.
    pub fn grown(&mut self, since: Mark, size: u64) {
        if since == self.mark() {
            self.at_least = self.at_least.max(size);
        }
    }

    pub fn sweep(&mut self, now: Tick) {
        for threads in [&mut self.read_the_end, &mut self.setting] {
            threads.retain(|(_, at)| now - *at < TAKEN_IN_WITHIN);
        }
    }

    pub fn last_closed(&mut self) {
        (self.read_the_end, self.setting) = (Vec::new(), Vec::new());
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
        let notice = size.mark();
        size.read_to_the_end(7, 0, Tick(0));
        size.grown(notice, 512);
        assert!(size.may_seem_shorter_than(512));
    }

    #[test]
    fn neither_attributes_nor_a_write_are_sure_to_have_lengthened_the_file() {
        let mut size = Size::new(&inode(1, 0));
        size.told(&inode(2, 100));
        size.may_grow_to(200);
        assert!(size.may_seem_shorter_than(1) && size.may_seem_longer_than(199));
    }

    #[test]
    fn only_a_look_shows_that_the_file_has_become_shorter_for_the_kernel() {
        let mut size = Size::new(&inode(1, 300));
        size.told(&inode(2, 0));
        assert!(size.may_seem_longer_than(299));
        size.start_look();
        size.may_grow_to(100);
        size.end_look(Some(0));
        assert!(size.may_seem_longer_than(99) && !size.may_seem_longer_than(100));
    }

    #[test]
    fn a_slow_reply_does_not_take_back_what_a_reader_relies_on() {
        let mut size = Size::new(&inode(1, 0));
        size.rely_on(&inode(3, 300));
        size.told(&inode(2, 200));
        assert_eq!((size.newer_than(2), size.newer_than(3)), (Some(300), None));
    }
}
