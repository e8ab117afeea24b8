//! Timeouts for ACLs. Linux keeps each that it is told for ever, and `getxattr` asks nothing before it shows one.
//!
//! So each gets an entry in memory that the side processes share. The [deputy](crate::Deputy) drops it in time,
//! whether or not we are running, and the watchdog drops all if we die. Only we fill entries, and only they free them.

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
pub(crate) struct Acls {
    /// At least as many as are not free.
    used: &'static AtomicU64,
    nodes: &'static [AtomicU64],
    dues: &'static [AtomicU64],
}

impl Acls {
    pub fn new() -> io::Result<Acls> {
        let (head, rest) = sys::shared_words::<AtomicU64>(1 + 2 * ENTRIES)?.split_at(1);
        let (nodes, dues) = rest.split_at(ENTRIES);
        Ok(Acls { used: &head[0], nodes, dues })
    }

    pub fn is_empty(self) -> bool {
        self.used.load(SeqCst) == 0
    }

    /// Returns whether the node's ACLs will be dropped between now and `due`. One thread at a time may call it.
    pub fn plan(self, node: u64, due: u64, now: impl Fn() -> u64) -> bool {
        let first = (node.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - ENTRIES.ilog2())) as usize;
        let mut free = None;
        for at in (first..first + PLACES).map(|at| at % ENTRIES) {
            let planned = self.dues[at].load(SeqCst);
            if planned == FREE {
                free.get_or_insert(at);
            } else if self.nodes[at].load(SeqCst) == node && now() < planned {
                self.dues[at].fetch_min(due, SeqCst);
                return true;
            }
        }
        let Some(at) = free else { return false };
        self.used.fetch_add(1, SeqCst);
        self.nodes[at].store(node, SeqCst);
        self.dues[at].store(due, SeqCst);
        true
    }

    /// Drops those that are due by then. It neither allocates nor locks.
    pub fn drop_due(self, connection: BorrowedFd, by: u64) {
        if self.is_empty() {
            return;
        }
        for (node, due) in self.nodes.iter().zip(self.dues) {
            let planned = due.load(SeqCst);
            if planned != FREE && planned <= by {
                _ = rustix::io::write(connection, &Kernel::notice_of_attributes(node.load(SeqCst)));
                if due.compare_exchange(planned, FREE, SeqCst, SeqCst).is_ok() {
                    self.used.fetch_sub(1, SeqCst);
                }
            }
        }
    }
}
