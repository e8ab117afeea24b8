//! When reads must wait at the gate, since the kernel's size or pages may lack what another mount has synced.
//!
//! Each file that is open for reading is **trusted** until a deadline, and **in doubt** from then on. The gate
//! may be open only while all are trusted, and whoever is running must shut it at the earliest deadline. While
//! it is shut, only the reads of files in doubt wait.
//!
//! `copy_file_range` is cut to the kernel's size before it comes to the gate. So for the reads that came
//! while their file was in doubt, we keep the least size that they can have seen.

use std::collections::BTreeSet;

use baton_protocol::Tick;
use rustc_hash::FxHashMap;

use crate::node_id::NodeId;

#[derive(Default)]
pub struct ReadGate {
    files: FxHashMap<NodeId, File>,
    /// Of the trusted files.
    deadlines: BTreeSet<(Tick, NodeId)>,
    /// No read below this number is still to be judged.
    judged: u64,
}

#[derive(Default)]
struct File {
    /// `None` while it is in doubt.
    trusted_until: Option<Tick>,
    /// The kernel's size was no less than this when we last heard.
    least: u64,
    /// The reads below this number may have come in a doubt before that, and seen a size as small as this.
    earlier: (u64, u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// So may all that follow it, until the gate is next shut.
    Open,
    Pass,
    /// It may have seen a size as small as `least`. If the file `is_in_doubt`, that must be set right first.
    Hold {
        least: u64,
        is_in_doubt: bool,
    },
}

impl ReadGate {
    /// The kernel has the file right until this time, which may have passed, and believes it to be at least
    /// this long. `arrivals` gives a number above those of all reads so far. Returns whether to shut the gate.
    #[must_use]
    pub fn trust(
        &mut self,
        node: NodeId,
        (until, least): (Tick, u64),
        now: Tick,
        arrivals: impl FnOnce() -> u64,
    ) -> bool {
        // A new file counts as trusted so far.
        let new = File { trusted_until: Some(Tick(u64::MAX)), least, ..File::default() };
        let file = self.files.entry(node).or_insert(new);
        let before = std::mem::replace(&mut file.trusted_until, (now < until).then_some(until));
        before.inspect(|it| _ = self.deadlines.remove(&(*it, node)));
        if before.is_none_or(|it| it <= now) {
            let still_queued = if file.earlier.0 > self.judged { file.earlier.1 } else { least };
            file.earlier = (arrivals(), file.least.min(least).min(still_queued));
        }
        file.least = least;
        self.deadlines.extend(file.trusted_until.map(|it| (it, node)));
        before.is_some() && until <= now
    }

    /// The file is no longer open for reading.
    pub fn close(&mut self, node: NodeId) {
        let until = self.files.remove(&node).and_then(|it| it.trusted_until);
        until.inspect(|it| _ = self.deadlines.remove(&(*it, node)));
    }

    /// When the gate must be shut, unless a file's trust is renewed.
    pub fn deadline(&self) -> Option<Tick> {
        self.deadlines.first().map(|(at, _)| *at)
    }

    /// Reads must be judged in the order of their numbers.
    pub fn judge(&mut self, node: NodeId, number: u64, now: Tick) -> Verdict {
        self.judged = number + 1;
        if let Some(file) = self.files.get(&node) {
            let is_in_doubt = file.trusted_until.is_none_or(|it| it <= now);
            if number < file.earlier.0 {
                return Verdict::Hold { least: file.least.min(file.earlier.1), is_in_doubt };
            } else if is_in_doubt {
                return Verdict::Hold { least: file.least, is_in_doubt };
            }
        }
        let are_all_trusted =
            self.deadlines.len() == self.files.len() && self.deadline().is_none_or(|it| now < it);
        if are_all_trusted { Verdict::Open } else { Verdict::Pass }
    }

    /// Panics unless exactly the trusted files have deadlines. It visits every file, so it is for tests.
    pub fn check_invariants(&self) {
        let trusted = self.files.iter().filter_map(|(node, it)| Some((it.trusted_until?, *node)));
        assert_eq!(self.deadlines, trusted.collect(), "the gate could be shut at the wrong time");
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    const LOG: NodeId = NodeId(2);
    const FRAME: NodeId = NodeId(3);

    fn trust(gate: &mut ReadGate, node: NodeId, (until, size): (u64, u64), now: u64) -> bool {
        let must_shut = gate.trust(node, (Tick(until), size), Tick(now), || 5);
        gate.check_invariants();
        must_shut
    }

    #[test]
    fn the_gate_is_open_until_the_earliest_deadline_and_then_holds_only_that_file() {
        let mut gate = ReadGate::default();
        assert!(!trust(&mut gate, LOG, (10, 100), 0) && !trust(&mut gate, FRAME, (20, 7), 0));
        assert_eq!((gate.deadline(), gate.judge(LOG, 0, Tick(9))), (Some(Tick(10)), Open));
        assert_eq!(gate.judge(LOG, 1, Tick(10)), Hold { least: 100, is_in_doubt: true });
        assert_eq!(gate.judge(FRAME, 2, Tick(10)), Pass);
        gate.close(LOG);
        gate.check_invariants();
        assert_eq!((gate.deadline(), gate.judge(FRAME, 3, Tick(10))), (Some(Tick(20)), Open));
    }

    #[test]
    fn each_new_doubt_shuts_the_gate_once() {
        let mut gate = ReadGate::default();
        assert!(trust(&mut gate, LOG, (0, 100), 1) && !trust(&mut gate, LOG, (0, 100), 2));
        assert_eq!((gate.deadline(), gate.judge(FRAME, 0, Tick(2))), (None, Pass));
        assert!(!trust(&mut gate, LOG, (10, 100), 3) && trust(&mut gate, LOG, (10, 100), 10));
    }

    #[test]
    fn a_read_that_was_queued_during_a_doubt_keeps_its_size_though_nobody_noticed_the_doubt() {
        let mut gate = ReadGate::default();
        trust(&mut gate, LOG, (10, 100), 0);
        trust(&mut gate, LOG, (40, 200), 30);
        trust(&mut gate, LOG, (70, 300), 60);
        assert_eq!(gate.judge(LOG, 4, Tick(61)), Hold { least: 100, is_in_doubt: false });
        assert_eq!(gate.judge(LOG, 5, Tick(61)), Open);
        assert_eq!(gate.judge(LOG, 6, Tick(70)), Hold { least: 300, is_in_doubt: true });
    }

    #[test]
    fn a_read_that_comes_after_the_file_has_grown_in_a_doubt_has_seen_that() {
        let mut gate = ReadGate::default();
        trust(&mut gate, LOG, (0, 100), 1);
        trust(&mut gate, LOG, (0, 200), 2);
        assert_eq!(gate.judge(LOG, 4, Tick(3)), Hold { least: 100, is_in_doubt: true });
        assert_eq!(gate.judge(LOG, 5, Tick(3)), Hold { least: 200, is_in_doubt: true });
    }

    #[test]
    fn growth_of_a_trusted_file_holds_no_read() {
        let mut gate = ReadGate::default();
        trust(&mut gate, LOG, (10, 100), 0);
        trust(&mut gate, LOG, (15, 200), 5);
        assert_eq!(gate.judge(LOG, 0, Tick(6)), Open);
    }
}
