//! How long it would take to drop the pages of all open files, and how long it may take.
//!
//! A mapping shows a page for as long as that is cached, and Linux tells of no mapping. Writers pass a silent mount
//! at a fixed time, so it may have only as many pages of open files as can be dropped before then. That is a
//! part of a read lease, or of a write lease for the files whose writers have been told to wait so long.

use std::cmp::Reverse;
use std::time::Duration;

use baton_protocol::{LARGE_FILE, Leases};
use rustc_hash::FxHashMap;

use crate::node_id::NodeId;
use crate::pages::Share;

/// Both are about twice what `journal/tethers.md` has measured. More cores do not make one file's drop faster.
const GIB_TAKES: Duration = Duration::from_millis(500);
const FILE_TAKES: Duration = Duration::from_micros(6);
/// A drop also unmaps each page from every process. So many more of those take as long again.
const MAPPERS_TO_DOUBLE: u128 = 12;
/// A file with fewer bytes cached loses them instead, so that no writer of a small file waits a write lease.
const TETHERED_BYTES_MIN: u64 = 4 << 20;

/// For how long a file's writers wait for this mount if it falls silent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Term {
    ReadLease,
    /// A write lease, since its hold is [tethered](baton_protocol::Op::Tether).
    Tethered,
    /// A write lease, since its pages are lent. Their [originals](crate::Originals) bound those.
    Lent,
}

const SHORT: &[Term] = &[Term::ReadLease];
const LONG: &[Term] = &[Term::ReadLease, Term::Tethered];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weight {
    Light,
    /// Some files must be tethered, or lose pages.
    Great,
    /// Until they have, the kernel may be given no page, and no handle of a file that has some.
    TooGreat,
}

#[derive(Clone, Copy, Default)]
struct Load {
    bytes: u128,
    /// The same for each handle beyond a file's first. No memory bounds these.
    again: u128,
    files: u32,
}

impl Load {
    fn add(&mut self, Share { bytes, handles }: Share) {
        self.bytes += u128::from(bytes);
        self.again += u128::from(bytes) * u128::from(handles.saturating_sub(1));
    }

    fn subtract(&mut self, Share { bytes, handles }: Share) {
        self.bytes -= u128::from(bytes);
        self.again -= u128::from(bytes) * u128::from(handles.saturating_sub(1));
    }
}

pub struct Burden {
    leases: Leases,
    /// The kernel has no more bytes than this, whatever it has been given.
    memory: u64,
    files: FxHashMap<NodeId, (Term, Share)>,
    loads: [Load; 3],
}

impl Burden {
    pub fn new(leases: Leases, memory: u64) -> Burden {
        Burden { leases, memory, files: FxHashMap::default(), loads: Default::default() }
    }

    /// A file has nothing to count once it is closed.
    pub fn set(&mut self, node: NodeId, term: Term, share: Share) {
        if let Some((term, share)) = self.files.remove(&node) {
            self.loads[term as usize].subtract(share);
            self.loads[term as usize].files -= 1;
        }
        if share.bytes > 0 {
            self.loads[term as usize].add(share);
            self.loads[term as usize].files += 1;
            self.files.insert(node, (term, share));
        }
    }

    pub fn is_worth_a_tether(&self, node: NodeId) -> bool {
        self.files.get(&node).is_some_and(|(_, it)| it.bytes >= TETHERED_BYTES_MIN)
    }

    pub fn worth_a_tether(&self) -> impl Iterator<Item = NodeId> {
        self.files.iter().filter(|(_, it)| it.1.bytes >= TETHERED_BYTES_MIN).map(|(node, _)| *node)
    }

    pub fn files_of(&self, term: Term) -> Vec<NodeId> {
        self.files.iter().filter(|(_, it)| it.0 == term).map(|(node, _)| *node).collect()
    }

    fn time_for(&self, Load { bytes, again, files }: Load) -> Duration {
        let bytes = bytes.min(self.memory.into()) + again / MAPPERS_TO_DOUBLE;
        let gib = bytes as f64 / f64::from(1 << 30);
        GIB_TAKES.mul_f64(gib) + FILE_TAKES * files
    }

    fn load_of(&self, terms: &[Term]) -> Load {
        let loads = terms.iter().map(|it| self.loads[*it as usize]);
        loads.fold(Load::default(), |sum, it| Load {
            bytes: sum.bytes + it.bytes,
            again: sum.again + it.again,
            files: sum.files + it.files,
        })
    }

    /// How long before the end of its term a file's drop must begin. Those of a read lease go first.
    pub fn lead(&self, term: Term) -> Duration {
        match term {
            Term::ReadLease => self.time_for(self.load_of(SHORT)).min(self.limit(SHORT)),
            _ => self.time_for(self.load_of(&[Term::ReadLease, Term::Tethered, Term::Lent])),
        }
    }

    /// A read lease is renewed when half of it is left, and the deputy needs an eighth to notice. A hold is
    /// renewed when three quarters of it are left, and its drop begins within a read lease.
    fn limit(&self, terms: &[Term]) -> Duration {
        let short = self.leases.read / 4;
        let long = (self.leases.write * 11 / 16).saturating_sub(self.leases.read);
        if terms == SHORT { short } else { long.max(short) }
    }

    /// Whether the load comes closer to its limit than so many steps.
    fn is_near(&self, load: Load, terms: &[Term], steps: u32) -> bool {
        self.time_for(load) + self.limit(SHORT) / 8 * steps > self.limit(terms)
    }

    pub fn weight(&self) -> Weight {
        let is_near =
            |steps| [SHORT, LONG].iter().any(|it| self.is_near(self.load_of(it), it, steps));
        match (is_near(0), is_near(1)) {
            (true, _) => Weight::TooGreat,
            (false, true) => Weight::Great,
            (false, false) => Weight::Light,
        }
    }

    /// The files that must be tethered, or else lose so many bytes.
    pub fn too_much_for_a_read_lease(&self) -> Vec<(NodeId, u64)> {
        self.surplus(SHORT)
    }

    /// The files that must lose so many bytes.
    pub fn too_much_for_a_write_lease(&self) -> Vec<(NodeId, u64)> {
        self.surplus(LONG)
    }

    /// Of the largest files, and a step more than is needed, so that the next page does not ask for more.
    fn surplus(&self, terms: &[Term]) -> Vec<(NodeId, u64)> {
        let (mut load, mut surplus) = (self.load_of(terms), Vec::new());
        if !self.is_near(load, terms, 1) {
            return surplus;
        }
        let mut files = Vec::from_iter(self.files.iter().filter(|(_, it)| terms.contains(&it.0)));
        files.sort_unstable_by_key(|(node, (_, it))| {
            let handles = u128::from(it.handles.max(1));
            (Reverse(u128::from(it.bytes) * (MAPPERS_TO_DOUBLE + handles - 1)), node.0)
        });
        for (&node, &(_, Share { bytes, handles })) in files {
            let mut taken = 0;
            while taken < bytes && self.is_near(load, terms, 2) {
                // Whatever is beyond the machine's memory has to go before it makes any difference.
                let beyond = load.bytes.saturating_sub(self.memory.into());
                let more = beyond.max(LARGE_FILE.into()).min((bytes - taken).into()) as u64;
                load.subtract(Share { bytes: more, handles });
                taken += more;
            }
            if taken == 0 {
                break;
            }
            load.files -= u32::from(taken == bytes);
            surplus.push((node, taken));
        }
        surplus
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    fn burden(memory: u64) -> Burden {
        Burden::new(Leases { read: Duration::from_secs(2), write: Duration::from_secs(20) }, memory)
    }

    fn once(bytes: u64) -> Share {
        Share { bytes, handles: 1 }
    }

    #[test]
    fn a_file_weighs_more_with_each_process_that_may_map_it() {
        let mut burden = burden(128 * GIB);
        burden.set(NodeId(1), Term::ReadLease, once(GIB / 2));
        burden.set(NodeId(2), Term::ReadLease, once(GIB / 4));
        assert_eq!(burden.weight(), Weight::Light);
        burden.set(NodeId(2), Term::ReadLease, Share { bytes: GIB / 4, handles: 128 });
        assert_eq!(burden.weight(), Weight::TooGreat);
        assert!(matches!(burden.too_much_for_a_read_lease()[..], [(NodeId(2), _)]));
    }

    #[test]
    fn many_small_files_need_no_tether_and_a_large_one_beside_them_does() {
        let mut burden = burden(128 * GIB);
        (1..=50_000).for_each(|it| burden.set(NodeId(it), Term::ReadLease, once(16)));
        assert!(burden.weight() == Weight::Light && burden.lead(Term::ReadLease) > Duration::ZERO);

        burden.set(NodeId(0), Term::ReadLease, once(16 * GIB));
        assert_eq!(burden.weight(), Weight::TooGreat);
        assert!(matches!(burden.too_much_for_a_read_lease()[..], [(NodeId(0), _)]));
        burden.set(NodeId(0), Term::Tethered, once(16 * GIB));
        assert_eq!(burden.weight(), Weight::Light);
    }

    #[test]
    fn what_a_write_lease_is_too_short_for_must_go_unless_memory_bounds_it() {
        let (mut small, mut large) = (burden(16 * GIB), burden(128 * GIB));
        for burden in [&mut small, &mut large] {
            burden.set(NodeId(1), Term::Tethered, once(512 * GIB));
            burden.set(NodeId(2), Term::Tethered, once(2 * GIB));
        }
        assert!(small.weight() == Weight::Light && small.too_much_for_a_write_lease().is_empty());

        let [(NodeId(1), bytes)] = large.too_much_for_a_write_lease()[..] else { panic!() };
        assert_eq!((512 * GIB - bytes) / GIB, 21);
        large.set(NodeId(1), Term::Tethered, once(512 * GIB - bytes));
        assert_eq!(large.weight(), Weight::Light);
    }
}
