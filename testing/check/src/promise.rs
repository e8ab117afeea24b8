//! Everything that the design and the documents promise a client, as the check reads them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Durable,
    Fresh,
    Monotonic,
    Granted,
    Leased,
    Bounded,
    Reported,
    ExactlyOnce,
    Coherent,
    Intact,
    Names,
    Buffered,
    Unlinked,
    Mapped,
    Snapshots,
    Programs,
    Locks,
    Revoked,
    NoFailure,
    FullStore,
    Contained,
    NoHang,
    Prompt,
    Sound,
}

impl Promise {
    pub const ALL: [Promise; 24] = [
        Promise::Durable,
        Promise::Fresh,
        Promise::Monotonic,
        Promise::Granted,
        Promise::Leased,
        Promise::Bounded,
        Promise::Reported,
        Promise::ExactlyOnce,
        Promise::Coherent,
        Promise::Intact,
        Promise::Names,
        Promise::Buffered,
        Promise::Unlinked,
        Promise::Mapped,
        Promise::Snapshots,
        Promise::Programs,
        Promise::Locks,
        Promise::Revoked,
        Promise::NoFailure,
        Promise::FullStore,
        Promise::Contained,
        Promise::NoHang,
        Promise::Prompt,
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
                "What any kind of sync acknowledged survives crashes and is visible to every client.",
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
                 appear. No call, descriptor or mapping from before its expiry changes anything, and \
                 a change through such a descriptor fails.",
            ),
            Promise::Bounded => {
                ("5 bounded", "Every sync finishes within the bound that docs/semantics.md states.")
            }
            Promise::Reported => (
                "reported",
                "A lost write is never hidden: no later fsync or syncfs that covers it succeeds, and no \
                 rename, exchange or link publishes its file.",
            ),
            Promise::FullStore => (
                "full store",
                "A store that is full or refuses drops no write, and fails a call within the bound, only while \
                 it lasts. A read fails only if it needs changes that are being kept, and a removal, \
                 a truncate or a lock only if the reserve is gone. An unmount names what it loses.",
            ),
            Promise::Contained => (
                "contained",
                "A directory object that the store has lost is an error for what it held. It is never \
                 emptiness, and all is there again when the object is, although gc has run.",
            ),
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
            Promise::Intact => (
                "intact",
                "Every byte read was written, at that place, earlier, by whatever system call and at whatever size.",
            ),
            Promise::Names => (
                "names",
                "Creates, links, renames and unlinks are atomic to every observer and durable when \
                 they return, across shards. A listing misses and doubles nothing. A race for a name \
                 has one winner. Renames never make a cycle, rmdir takes only what is empty, and \
                 inode numbers are stable and never used twice.",
            ),
            Promise::Buffered => (
                "unpacked",
                "The names of a tree that is being unpacked are seen at once, have one winner and stay. \
                 Its files are whole after a sync of everything.",
            ),
            Promise::Unlinked => (
                "unlinked",
                "An open file stays readable and writable, long after it was unlinked.",
            ),
            Promise::Mapped => (
                "mapped",
                "A mapping or sendfile lags another client's write by a moment at most, unless its \
                 mount is frozen.",
            ),
            Promise::Snapshots => (
                "snapshots",
                "A snapshot holds all that was synced before it, and all that a healthy client had closed. \
                 One moment explains all of it, across shards, and it never changes.",
            ),
            Promise::Programs => (
                "programs",
                "SQLite, in both journal modes, and a program with a shared mapping keep every commit \
                 that they acknowledged, and pass their own checks, as do git, tar and rsync. A mapping \
                 never goes back to older bytes. After an expiry or a full store, new programs work.",
            ),
            Promise::Locks => (
                "locks",
                "A lock has one holder, unless all share it, until it lets go or its lease ends, and \
                 is then free: nobody is refused it, or waits for it beyond the bound.",
            ),
            Promise::Revoked => {
                ("revoked", "Seconds after its credential is revoked, every call on a mount fails.")
            }
            Promise::NoFailure => (
                "no failure",
                "No call fails unless its own client was unreachable for a write lease, the store \
                 says no, or three servers were lost. An outage, a slow store or a lost gateway fails \
                 nothing and expires nobody. Only a removed file gives ESTALE, after an expiry.",
            ),
            Promise::NoHang => (
                "no hang",
                "All other calls keep the bound of a sync too: a silent reader costs a writer one \
                 read lease, and a silent writer costs a reader no more. On a mount, a path \
                 first waits for the changes that have locked a directory on its way.",
            ),
            Promise::Prompt => (
                "prompt names",
                "So does a change of names. One that is late by less than a read lease is counted \
                 here, because the documents once allowed that.",
            ),
            Promise::Sound => (
                "sound",
                "No process dies unasked, the cluster starts again, and fsck finds nothing, during the load or after it.",
            ),
        }
    }
}
