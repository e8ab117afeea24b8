//! The times by which the kernel must forget attributes and ACLs, whatever it was told.
//!
//! Linux keeps an ACL for ever, and starts the timeout of attributes only when the thread that asked runs again.
//! So each gets an entry in memory that the side processes share. The [deputy](crate::Deputy) sends a notice in time,
//! whether or not we are running, and the watchdog sends all if we die. Only we fill entries, and only they free them.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::{Kernel, sys};

const ENTRIES: usize = 1 << 17;
/// A node can have one of so many entries.
const PLACES: usize = 16;
const FREE: u64 = 0;

/// Nodes have the kernel's numbers, and times are in nanoseconds since the machine's start.
#[derive(Clone, Copy)]
pub(crate) struct Dues {
    /// No entry is due before then, unless a pass over them is under way.
    soonest: &'static AtomicU64,
    nodes: &'static [AtomicU64],
    dues: &'static [AtomicU64],
}

impl Dues {
    pub fn new() -> io::Result<Dues> {
        let (head, rest) = sys::shared_words::<AtomicU64>(1 + 2 * ENTRIES)?.split_at(1);
        let (nodes, dues) = rest.split_at(ENTRIES);
        Ok(Dues { soonest: &head[0], nodes, dues })
    }

    /// `u64::MAX` if there is no entry.
    pub fn soonest(self) -> u64 {
        self.soonest.load(SeqCst)
    }

    /// Returns whether the node will get its notice between now and `due`. One thread at a time may call it.
    pub fn plan(self, node: u64, due: u64, now: impl Fn() -> u64) -> bool {
        let first = (node.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - ENTRIES.ilog2())) as usize;
        let mut free = None;
        for at in (first..first + PLACES).map(|at| at % ENTRIES) {
            let planned = self.dues[at].load(SeqCst);
            if planned == FREE {
                free.get_or_insert(at);
            } else if self.nodes[at].load(SeqCst) == node && now() < planned {
                self.dues[at].fetch_min(due, SeqCst);
                self.soonest.fetch_min(due, SeqCst);
                return true;
            }
        }
        let Some(at) = free else { return false };
        self.nodes[at].store(node, SeqCst);
        self.dues[at].store(due, SeqCst);
        self.soonest.fetch_min(due, SeqCst);
        true
    }

    /// Sends the notices that are due by then. It neither allocates nor locks.
    pub fn send_due(self, connection: BorrowedFd, by: u64) {
        self.soonest.store(u64::MAX, SeqCst);
        for (node, due) in self.nodes.iter().zip(self.dues) {
            let planned = due.load(SeqCst);
            if planned > by {
                self.soonest.fetch_min(planned, SeqCst);
            } else if planned != FREE {
                _ = rustix::io::write(connection, &Kernel::notice_of_attributes(node.load(SeqCst)));
                _ = due.compare_exchange(planned, FREE, SeqCst, SeqCst);
            }
        }
    }
}
