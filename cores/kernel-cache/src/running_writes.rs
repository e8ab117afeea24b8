//! The writes through the page cache that may have put bytes into pages which their file lacks.

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::node_id::NodeId;

/// Names a write's announcement or one of its pieces, and the copying that follows the answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Step(u64);

/// A file is forgotten with its last handle.
#[derive(Default)]
pub struct RunningWrites {
    files: FxHashMap<NodeId, File>,
    last: Step,
}

#[derive(Default)]
struct File {
    /// Each thread's last step, and whether that has been answered. Only one of them has the inode's
    /// lock, but a `getxattr` looks like an announcement, and nothing marks a write's last piece.
    threads: FxHashMap<u32, (Step, bool)>,
    /// The pieces that are not in the file yet.
    unsettled: Vec<(Step, Range<u64>)>,
    /// It has had a handle that can read pages.
    may_be_seen: bool,
}

impl RunningWrites {
    /// A moment after every step so far.
    pub fn now(&mut self) -> Step {
        self.last.0 += 1;
        self.last
    }

    pub fn announced(&mut self, node: NodeId, thread: u32) -> Step {
        let (step, file) = (self.now(), self.files.entry(node).or_default());
        file.threads.insert(thread, (step, false));
        step
    }

    /// Whoever has the inode's lock is waiting for us, so nobody is copying.
    pub fn heard_with_the_lock(&mut self, node: NodeId) {
        self.files.entry(node).and_modify(|file| file.threads.retain(|_, it| !it.1));
    }

    /// The piece's thread has the inode's lock, so every other write has ended.
    pub fn arrived(&mut self, node: NodeId, thread: u32, bytes: Range<u64>) -> Step {
        let (step, file) = (self.now(), self.files.entry(node).or_default());
        file.threads.clear();
        file.threads.insert(thread, (step, false));
        file.unsettled.push((step, bytes));
        step
    }

    pub fn settled(&mut self, node: NodeId, step: Step) {
        self.files.entry(node).and_modify(|file| file.unsettled.retain(|it| it.0 != step));
    }

    pub fn answered(&mut self, node: NodeId, step: Step) {
        self.settled(node, step);
        let steps = self.files.get_mut(&node).into_iter().flat_map(|it| it.threads.values_mut());
        steps.filter(|it| it.0 == step).for_each(|it| it.1 = true);
    }

    /// The thread has had its answer early.
    pub fn let_go(&mut self, node: NodeId, thread: u32) {
        if let Some(step) = self.files.get_mut(&node).and_then(|it| it.threads.get_mut(&thread)) {
            step.1 = true;
        }
    }

    /// No piece follows this step.
    pub fn ended(&mut self, node: NodeId, step: Step) {
        self.files.entry(node).and_modify(|file| file.threads.retain(|_, it| it.0 != step));
    }

    /// `has_any` says whether the node has a handle that can read its pages.
    pub fn note_readers(&mut self, node: NodeId, has_any: impl FnOnce() -> bool) {
        self.files.entry(node).and_modify(|file| file.may_be_seen = file.may_be_seen || has_any());
    }

    pub fn forget(&mut self, node: NodeId) {
        self.files.remove(&node);
    }

    pub fn may_be_seen(&self, node: NodeId) -> bool {
        self.files.get(&node).is_some_and(|it| it.may_be_seen)
    }

    /// The threads that may be copying bytes of which we have not heard.
    pub fn copying(&self, node: NodeId) -> Vec<(u32, Step)> {
        let threads = self.files.get(&node).into_iter().flat_map(|it| &it.threads);
        threads.filter(|(_, it)| it.1).map(|(thread, it)| (*thread, it.0)).collect()
    }

    /// Whether a piece that came `before` then has yet to change some of these bytes.
    pub fn has_unsettled(&self, node: NodeId, bytes: &Range<u64>, before: Step) -> bool {
        let mut pieces = self.files.get(&node).into_iter().flat_map(|it| &it.unsettled);
        pieces.any(|(step, it)| *step < before && it.start < bytes.end && bytes.start < it.end)
    }

    /// Whether all that was copied after this step has been settled.
    pub fn is_past(&self, node: NodeId, step: Step) -> bool {
        let is_past =
            |it: &File| it.unsettled.is_empty() && it.threads.values().all(|it| it.0 != step);
        self.files.get(&node).is_none_or(is_past)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_may_be_copying_from_each_answer_until_the_next_piece_of_any_thread() {
        let (node, mut writes) = (NodeId(2), RunningWrites::default());
        let first = writes.announced(node, 7);
        assert_eq!(writes.copying(node), []);
        writes.answered(node, first);
        assert_eq!(writes.copying(node), [(7, first)]);

        let (before, piece, after) = (writes.now(), writes.arrived(node, 8, 10..20), writes.now());
        assert_eq!(writes.copying(node), []);
        assert!(writes.has_unsettled(node, &(0..11), after) && !writes.is_past(node, first));
        assert!(!writes.has_unsettled(node, &(0..10), after));
        assert!(!writes.has_unsettled(node, &(0..11), before));

        writes.let_go(node, 8);
        assert_eq!(writes.copying(node), [(8, piece)]);
        assert!(writes.has_unsettled(node, &(0..11), after));
    }
}
