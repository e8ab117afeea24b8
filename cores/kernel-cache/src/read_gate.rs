//! When reads must wait at a gate, since the kernel's size or pages may lack what another mount has written.
//!
//! Each file that is open for reading is **trusted** until a deadline, and **unverified** from then on. Whoever is
//! running must shut the **mount's gate** at the earliest deadline. That slows every read, so it opens again once
//! each file whose reads we must see has a **gate of its own**.
//!
//! `copy_file_range` is cut to the kernel's size before it comes to a gate, and its thread may lose its processor
//! in between for any time. So once a file has grown while unverified, we see its reads until it is closed, and take each
//! thread's first to have seen the old size.

use std::collections::BTreeSet;

use baton_protocol::Tick;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::node_id::NodeId;
use crate::pages::Standing;

/// A file that has had more readers than this forgets them.
const THREADS_MAX: usize = 1024;

#[derive(Default)]
pub struct ReadGate {
    files: FxHashMap<NodeId, File>,
    /// Of the trusted files.
    deadlines: BTreeSet<(Tick, NodeId)>,
    /// The files that keep the mount's gate shut, each after whether it is nameless.
    ungated: BTreeSet<(bool, NodeId)>,
}

#[derive(Default)]
struct File {
    /// `None` while it is unverified.
    trusted_until: Option<Tick>,
    /// The kernel's size was no less than this when we last heard.
    least: u64,
    /// The least size from which it has grown while unverified, and the threads that have been answered since it last did.
    outgrown: Option<(u64, FxHashSet<u32>)>,
    has_gate: bool,
    is_nameless: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Pass,
    /// It may have seen a size as small as `least`. If the file `is_unverified`, that must be set right first.
    Hold {
        least: u64,
        is_unverified: bool,
    },
}

impl File {
    fn needs_gate(&self) -> bool {
        self.trusted_until.is_none() || self.outgrown.is_some()
    }
}

impl ReadGate {
    /// Returns whether to shut the mount's gate.
    #[must_use]
    pub fn trust(&mut self, node: NodeId, standing: Standing, now: Tick) -> bool {
        let (until, (least, most)) = (standing.until, standing.sizes.into_inner());
        // A new file counts as trusted so far.
        let new = || File { trusted_until: Some(Tick(u64::MAX)), ..File::default() };
        let file = self.files.entry(node).or_insert_with(new);
        let before = std::mem::replace(&mut file.trusted_until, (now < until).then_some(until));
        before.inspect(|it| _ = self.deadlines.remove(&(*it, node)));
        self.deadlines.extend(file.trusted_until.map(|it| (it, node)));
        if before.is_none_or(|it| it <= now) && most > file.least {
            let earlier = file.outgrown.take().map_or(least, |(it, _)| it);
            file.outgrown = Some((earlier.min(file.least), FxHashSet::default()));
        }
        file.least = least;
        let was_ungated = self.ungated.remove(&(file.is_nameless, node));
        file.is_nameless = standing.is_nameless;
        file.has_gate &= !file.is_nameless;
        let is_ungated = file.needs_gate() && !file.has_gate;
        self.ungated.extend(is_ungated.then_some((file.is_nameless, node)));
        is_ungated && !was_ungated
    }

    /// The same for a directory whose removal may be lost. Linux lists it as empty without asking.
    pub fn distrust(&mut self, dir: NodeId) -> bool {
        self.trust(dir, Standing { until: Tick(0), sizes: 0..=0, is_nameless: false }, Tick(0))
    }

    /// The least size that a read of the file may have seen before it came to the gate.
    pub fn least_seen(&self, node: NodeId) -> Option<u64> {
        let file = self.files.get(&node)?;
        Some(file.outgrown.as_ref().map_or(file.least, |(least, _)| file.least.min(*least)))
    }

    /// The file is no longer open for reading.
    pub fn close(&mut self, node: NodeId) {
        let Some(file) = self.files.remove(&node) else { return };
        file.trusted_until.inspect(|it| _ = self.deadlines.remove(&(*it, node)));
        self.ungated.remove(&(file.is_nameless, node));
    }

    /// When the mount's gate must be shut, unless a file's trust is renewed.
    pub fn deadline(&self) -> Option<Tick> {
        self.deadlines.first().map(|(at, _)| *at)
    }

    pub fn judge(&self, node: NodeId, thread: u32, now: Tick) -> Verdict {
        let Some(file) = self.files.get(&node) else { return Verdict::Pass };
        let is_unverified = file.trusted_until.is_none_or(|it| it <= now);
        match file.outgrown.as_ref().filter(|(_, answered)| !answered.contains(&thread)) {
            Some((least, _)) => Verdict::Hold { least: file.least.min(*least), is_unverified },
            None if is_unverified => Verdict::Hold { least: file.least, is_unverified },
            None => Verdict::Pass,
        }
    }

    /// The thread's read is about to be answered, so its next call sees the size as it is now.
    pub fn answer(&mut self, node: NodeId, thread: u32) {
        let outgrown = self.files.get_mut(&node).and_then(|it| it.outgrown.as_mut());
        if let Some((_, answered)) = outgrown.filter(|_| thread != 0) {
            if answered.len() == THREADS_MAX {
                answered.clear();
            }
            answered.insert(thread);
        }
    }

    /// Whether the mount's gate may be opened.
    pub fn may_open(&self, now: Tick) -> bool {
        self.ungated.is_empty() && self.deadline().is_none_or(|it| now < it)
    }

    /// The files that keep the mount's gate shut for want of their own.
    pub fn wanting_gates(&self) -> impl Iterator<Item = NodeId> {
        self.ungated.iter().map_while(|&(is_nameless, node)| (!is_nameless).then_some(node))
    }

    pub fn has_got_gate(&mut self, node: NodeId) {
        if let Some(file) = self.files.get_mut(&node) {
            file.has_gate |= self.ungated.remove(&(false, node));
        }
    }

    /// Returns whether the file's own gate must now be taken away.
    pub fn give_up_gate(&mut self, node: NodeId) -> bool {
        self.files.get_mut(&node).is_none_or(|file| {
            file.has_gate &= file.needs_gate();
            !file.needs_gate()
        })
    }

    /// Panics unless the indexes agree with the files. It visits every file, so it is for tests.
    pub fn check_invariants(&self) {
        let trusted = self.files.iter().filter_map(|(node, it)| Some((it.trusted_until?, *node)));
        assert_eq!(self.deadlines, trusted.collect(), "the gate could be shut at the wrong time");
        let ungated = self.files.iter().filter(|(_, it)| it.needs_gate() && !it.has_gate);
        let ungated = ungated.map(|(node, it)| (it.is_nameless, *node));
        assert_eq!(self.ungated, ungated.collect(), "a read could pass unseen");
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    const LOG: NodeId = NodeId(2);
    const FRAME: NodeId = NodeId(3);

    fn trust(gate: &mut ReadGate, node: NodeId, (until, size): (u64, u64), now: u64) -> bool {
        let standing = Standing { until: Tick(until), sizes: size..=size, is_nameless: false };
        let must_shut = gate.trust(node, standing, Tick(now));
        gate.check_invariants();
        must_shut
    }

    #[test]
    fn the_gate_is_open_until_the_earliest_deadline_and_then_holds_only_that_file() {
        let mut gate = ReadGate::default();
        assert!(!trust(&mut gate, LOG, (10, 100), 0) && !trust(&mut gate, FRAME, (20, 7), 0));
        assert_eq!((gate.deadline(), gate.judge(LOG, 1, Tick(9))), (Some(Tick(10)), Pass));
        assert!(gate.may_open(Tick(9)) && !gate.may_open(Tick(10)));
        assert_eq!(gate.judge(LOG, 1, Tick(10)), Hold { least: 100, is_unverified: true });
        assert_eq!(gate.judge(FRAME, 1, Tick(10)), Pass);
        gate.close(LOG);
        gate.check_invariants();
        assert_eq!((gate.deadline(), gate.may_open(Tick(10))), (Some(Tick(20)), true));
    }

    #[test]
    fn each_new_doubt_shuts_the_gate_once() {
        let mut gate = ReadGate::default();
        assert!(trust(&mut gate, LOG, (0, 100), 1) && !trust(&mut gate, LOG, (0, 100), 2));
        assert_eq!((gate.deadline(), gate.may_open(Tick(2))), (None, false));
        assert!(!trust(&mut gate, LOG, (10, 100), 3) && trust(&mut gate, LOG, (10, 100), 10));
    }

    #[test]
    fn a_threads_first_read_keeps_the_old_size_however_late_though_nobody_noticed_the_doubt() {
        let mut gate = ReadGate::default();
        trust(&mut gate, LOG, (10, 100), 0);
        trust(&mut gate, LOG, (40, 200), 30);
        gate.answer(LOG, 1);
        trust(&mut gate, LOG, (70, 300), 60);
        assert_eq!(gate.judge(LOG, 1, Tick(61)), Hold { least: 100, is_unverified: false });
        gate.answer(LOG, 1);
        assert_eq!(gate.judge(LOG, 1, Tick(61)), Pass);
        assert_eq!(gate.judge(LOG, 2, Tick(61)), Hold { least: 100, is_unverified: false });
        assert!(!gate.may_open(Tick(61)) && !gate.give_up_gate(LOG));
        assert_eq!(gate.judge(LOG, 1, Tick(70)), Hold { least: 300, is_unverified: true });
    }

    #[test]
    fn growth_of_a_trusted_file_holds_no_read() {
        let mut gate = ReadGate::default();
        trust(&mut gate, LOG, (10, 100), 0);
        trust(&mut gate, LOG, (15, 200), 5);
        assert_eq!((gate.judge(LOG, 1, Tick(6)), gate.may_open(Tick(6))), (Pass, true));
    }

    #[test]
    fn a_files_own_gate_spares_the_others_until_it_loses_its_name() {
        let mut gate = ReadGate::default();
        trust(&mut gate, LOG, (0, 100), 1);
        assert_eq!(Vec::from_iter(gate.wanting_gates()), [LOG]);
        gate.has_got_gate(LOG);
        assert!(!trust(&mut gate, LOG, (0, 100), 2) && !gate.give_up_gate(LOG));
        assert!(gate.may_open(Tick(2)));
        let nameless = Standing { until: Tick(0), sizes: 100..=100, is_nameless: true };
        assert!(gate.trust(LOG, nameless, Tick(3)));
        gate.has_got_gate(LOG);
        gate.check_invariants();
        assert!(!gate.may_open(Tick(3)) && gate.wanting_gates().next().is_none());
    }
}
