//! Everything that the design and the documents promise a client, as the check reads them.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durable,
    Fresh,
    Monotonic,
    Granted,
    Leased,
    Bounded,
    ExactlyOnce,
    Coherent,
    Intact,
    Names,
    Locks,
    NoFailure,
    NoHang,
    Sound,
}

impl Promise {
    pub const ALL: [Promise; 14] = [
        Promise::Durable,
        Promise::Fresh,
        Promise::Monotonic,
        Promise::Granted,
        Promise::Leased,
        Promise::Bounded,
        Promise::ExactlyOnce,
        Promise::Coherent,
        Promise::Intact,
        Promise::Names,
        Promise::Locks,
        Promise::NoFailure,
        Promise::NoHang,
        Promise::Sound,
    ];

    pub fn title(self) -> &'static str {
        self.words().0
    }

    pub fn text(self) -> &'static str {
        self.words().1
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Promise::Durable => (
                "1 durable",
                "What fsync or syncfs acknowledged survives crashes and is visible to every client.",
            ),
            Promise::Fresh => (
                "2 fresh",
                "A read that starts after an fsync returned sees that write or a newer one, across \
                 moves. What one client has read, no later read lacks.",
            ),
            Promise::Monotonic => (
                "3 monotonic",
                "Size and mtime never go backward, whatever the clocks say. Each commit raises \
                 mtime. A file is never longer than what was written to it.",
            ),
            Promise::Granted => {
                ("3 granted", "No extending write passes the size that its writer was granted.")
            }
            Promise::Leased => (
                "4 leased",
                "Once others have taken over from an unreachable client, its unsynced writes never \
                 appear.",
            ),
            Promise::Bounded => {
                ("5 bounded", "Every sync finishes within the bound that docs/semantics.md states.")
            }
            Promise::ExactlyOnce => (
                "exactly once",
                "Every change is applied once and in its client's order. Appends are atomic across \
                 clients. A late flush never undoes a truncate or utimensat.",
            ),
            Promise::Coherent => (
                "coherent",
                "Without fsync, a read sees every write that has returned on a client that still \
                 answers. So do reads of links, owners and extended attributes.",
            ),
            Promise::Intact => ("intact", "Every byte read was written, at that place, earlier."),
            Promise::Names => (
                "names",
                "Creates, links, renames and unlinks are atomic to every observer and durable when \
                 they return, across shards. A listing misses and doubles nothing. O_EXCL and mkdir \
                 have one winner. Renames never make a cycle.",
            ),
            Promise::Locks => {
                ("locks", "A lock has one holder until it lets go or its lease ends.")
            }
            Promise::NoFailure => (
                "no failure",
                "No call fails unless its own client was unreachable for a write lease or the store \
                 is full. An outage expires nobody, and an open file stays readable when unlinked.",
            ),
            Promise::NoHang => (
                "no hang",
                "All other calls keep the bound of a sync too: a silent reader costs a writer one \
                 read lease, and a silent writer costs a reader no more.",
            ),
            Promise::Sound => (
                "sound",
                "No process dies unasked, the cluster starts again, and fsck finds nothing.",
            ),
        }
    }
}
