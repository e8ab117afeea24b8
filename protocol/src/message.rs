//! The contract between a client and a shard. `docs/protocol.md` has a glossary, and argues why these rules suffice.
//!
//! A **shard** owns some subtrees, and can **move** one to another shard. A **session** is one life of a client, and a
//! **link** is one connection from it to a shard. A link delivers in order, and loses nothing until it breaks. So a
//! client that has a renewal has every revocation that was sent before it, and a change waits only for the lease that
//! a reader held when its revocation was sent.
//!
//! # Caching
//! A client caches a [`Fact`] under a [`Cap`], which the shard revokes before that fact changes. Everything cached of
//! one [home](Id::home) has one **sponsor**: the link that granted it.
//!
//! 1. Use a fact only while its sponsor's read lease lasts. Count that from when the request or renewal was first
//!    sent, and [shorten it](crate::shorten_for_drift). After a lapse, one renewal makes the cache usable again.
//! 2. When a link breaks, stop using all that it sponsors. A grant by another link replaces all that was cached of
//!    its home.
//! 3. On [`ToClient::Revoke`], drop the capability, whoever sponsors it. Answer on the same link, once the kernel has
//!    dropped it too. Drop a home in the same way before a [`ToShard::GiveBack`].
//! 4. On [`ToClient::Moved`], what this link sponsors of the region is **in transit**: it lasts only for the lease
//!    that is already held. Unless that has ended by the shard's count too, renew at the importer, which would
//!    otherwise wait for it.
//! 5. On [`ToClient::Adopted`], this link sponsors what is in transit under that very move. Drop the rest of the region.
//! 6. Take no grant that may have been overtaken. That is one in the reply to a request which was sent:
//!    - before a change was answered, if that change has the capability in [`Request::handled`];
//!    - before an `Adopted` whose `Moved` has not come, or before a `GiveBack` of its home;
//!    - by another link, before a [`ToClient::Resumed`].
//!
//! # Requests
//! 7. Send each request again, with backoff, until it is answered, and follow redirects. Never give a change up. If
//!    its caller has gone, send it [withdrawn](Request::WITHDRAWN).
//! 8. [`ToClient::StoreRefuses`] answers a change only with [`Fate::Void`]. After [`ToClient::NeverRan`], no request
//!    counts as sent by that link.
//! 9. Keep to the windows of [`flow`](crate::flow), and answer each [`ToClient::AckRequest`].
//! 10. Begin each new link with the shard's last [`Reply::reach`], in [`ToShard::Seen`]. On [`ToClient::Forgotten`], stop.
//!
//! # Writing
//! A **hold** is a session's logged claim on one file. It has its locks and its [`Grant`](crate::Grant), and ends a
//! write lease after the last request that named it. The client has then **expired**.
//!
//! 11. Send a [`Deadline`] ahead of each [guarded](Op::is_guarded) change, unless the link's last will still do. On
//!     `Error::Overdue`, send the change again.
//! 12. Buffer only while the grant allows it, and no more than can be flushed in a write lease. Buffer nothing in a
//!     volume whose last [`Fact::Quota`] said that it is near its limit.
//! 13. A mount's programs outlive it. So it buffers no write and lends no page before an [`Op::Mark`] covers that, or
//!     below level 16 an [`Op::Show`]. It asks [`Op::Marks`] before it vouches for a file, unless it caches an inode
//!     that came without [`Fact::Incomplete`].
//! 14. Keep the writes that the store refuses, and say so by [`ToShard::Keeping`]. On `Error::Truncated`, send
//!     [`Op::Reconcile`].
//! 15. Delete no block that a flush has named, unless the shard has refused that flush under a hold that still stood.
//!     `Error::Expired` can also answer a flush that was made.
//! 16. After an expiry, give up a hold that had locks only once every earlier change is answered, or the last
//!     `Deadline` has passed. Take no other hold on that file before then.
//! 17. Link to every shard once a hold is unconfirmed for half a write lease, and heed [`ToClient::Owns`].
//! 18. A silent mount's grant can [lapse](crate::Grant::LAPSED) while its mark is blank. A flush or a mark
//!     then gets `Error::PastGrant`. Only [`Op::Acquire`] with `to_keep`, or a mark of pages, keeps other writers out.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::at_most;
pub use crate::flow::IN_FLIGHT_MAX;
use crate::pack::Part;
use crate::permission::{Identities, Permit};
use crate::volume::Nearing;
use crate::witness::LogMark;
use crate::{
    Entry, Error, ForeignTick, GUESSES_MAX, Id, Inode, Layout, MoveId, Name, NameHash, Op, Outcome,
    Region, Scope, Seq, ShardId, Timestamp, Watermark,
};

/// The largest encoded message between a client and a shard.
pub const MESSAGE_MAX: usize = 4 << 20;
/// The most capabilities in [`Request::handled`]. A rename, which has the most, has six.
pub const HANDLED_MAX: usize = 16;
/// The number of a revocation for which nobody waits, since its client's lease had ended. An answer is ignored.
pub const UNAWAITED: u64 = 0;

/// A right to cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Cap {
    /// One name in a directory, present or absent.
    Name(Id, NameHash),
    /// A file's attributes, layout and data; a directory's attributes other than its times.
    /// Revoking it from a directory takes `Times` along.
    Inode(Id),
    /// A directory's mtime, ctime and link count. It is withheld while many clients are filling
    /// the directory. Whoever shows them must then ask each time, but a path through it need not.
    Times(Id),
    /// Only ever revoked: everything cached of one home.
    Home(Id),
}

impl Cap {
    pub fn home(&self) -> Id {
        let (Cap::Name(id, _) | Cap::Inode(id) | Cap::Times(id) | Cap::Home(id)) = self;
        id.home()
    }

    /// Whether revoking this takes the capability for that inode.
    pub fn covers_inode(&self, id: Id) -> bool {
        [Cap::Inode(id), Cap::Home(id.home())].contains(self)
    }
}

/// What the credential behind a link allows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    pub write: bool,
    /// Whom it may act as. `None` if that includes root, whom no mode binds.
    pub confined_to: Option<Arc<Identities>>,
    /// May move directories and look for garbage.
    pub admin: bool,
    /// The credential's serial, by which a server shares itself out. All who have none share zero.
    pub credential: u64,
    /// The serials of the credentials that it renews, or that renew it.
    #[serde(skip)]
    pub renewals: Option<Arc<BTreeSet<u64>>>,
    pub scope: Scope,
}

impl Rights {
    pub const ALL: Rights = Rights {
        write: true,
        confined_to: None,
        admin: true,
        credential: 0,
        renewals: None,
        scope: Scope::Everything,
    };
    pub const READ_ONLY: Rights = Rights {
        write: false,
        confined_to: None,
        admin: false,
        credential: 0,
        renewals: None,
        scope: Scope::Everything,
    };

    /// Whether it answers for what an earlier session has left under that serial.
    pub fn stands_for(&self, credential: u64) -> bool {
        self.credential == credential
            || self.renewals.as_ref().is_some_and(|it| it.contains(&credential))
    }

    /// May write, as these users.
    pub fn confined_to(who: Identities) -> Rights {
        Rights { write: true, confined_to: Some(Arc::new(who)), ..Rights::READ_ONLY }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most messages are requests")]
pub enum ToShard {
    Request(Request),
    /// Answered by `Renewed`, unless the shard can promise nothing just now.
    Renew {
        nonce: u64,
    },
    Revoked {
        number: u64,
    },
    /// Every write that had returned when the `FlushRequest` arrived is flushed and acknowledged.
    /// Sent on the link that asked, also by a client with nothing to flush.
    FlushDone {
        id: Id,
        nonce: u64,
    },
    /// The answer to `FlushRequest` or `Recall` while the store does not take the file's writes.
    /// Whatever was waiting for them when that was sent is then refused, except a truncate.
    Keeping {
        id: Id,
        nonce: u64,
        is_full: bool,
        /// Where the kept writes end.
        end: u64,
        /// The truncates that are waiting may overtake them, until the writer's next `Reconcile` or
        /// `Acquire`. It says this to a `Recall`, once no mapping has a page of the file.
        gives_way: bool,
    },
    /// The answer to `CatchUp`, on the link that asked.
    CaughtUp {
        id: Id,
        nonce: u64,
    },
    /// The answer to `Warn`, on the link that asked.
    Warned {
        id: Id,
        nonce: u64,
    },
    /// The file is open here, with neither a capability nor a hold. For a read lease the shard
    /// treats the session as a holder when others ask for an [`Op::CatchUp`].
    Watching {
        id: Id,
    },
    /// The session is over and caches nothing, so nobody need wait for its read lease.
    Goodbye,
    /// First on a link, from a session that will cache nothing. It is given no lease.
    Visiting,
    /// Sent ahead of a request whose own watermark is held far back by others that are waiting.
    Answered(Watermark),
    /// Answers [`ToClient::AckRequest`].
    Ack {
        bytes: u64,
    },
    /// Replaces the link's last deadline, also for the changes that are already waiting.
    Deadline(Deadline),
    /// No client sends it, and a shard ignores it. It keeps its place on the wire.
    Settle(LogMark),
    /// Likewise.
    WaitForStore,
    /// The answer to `Reminder`: the writes are on their way. A client that says so is not evicted.
    Flushing {
        id: Id,
        /// Where they end.
        end: u64,
        /// Some of their blocks have yet to be stored.
        is_uploading: bool,
    },
    /// First on a link: how far the shard's log had come when it last replied to this session.
    Seen(Reach),
    /// The session caches nothing of these directories any more, having never used them.
    GiveBack {
        #[serde(deserialize_with = "at_most::<_, _, GUESSES_MAX>")]
        dirs: Vec<Id>,
    },
    /// Ahead of a link's requests, from a mount, which [marks](Op::Mark) all that it buffers. Each right to
    /// buffer then begins with a blank mark.
    Origin(crate::Origin),
    /// It holds for the link's requests until the next.
    Author(crate::events::Author),
}

/// How far a shard's log has come, in one of the courses that it could take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub term: u64,
    /// The date of that term's fence. A store that is put back has the term again, with another date.
    pub began: ForeignTick,
    /// The store has all records before this one.
    pub position: u64,
}

/// Which of a session's [guarded](Op::is_guarded) changes a shard may still make.
///
/// A client's lock may be at one shard while its change waits at another, or in a socket on the
/// way there. Only the client knows how long all of its holds are sure to last, so it says so, in
/// the shard's own time. Until a link has carried a deadline, its guarded changes are overdue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deadline {
    /// Once the shard's clock has reached this, it answers `Error::Overdue`.
    pub until: ForeignTick,
    /// The changes before this one were begun before the client expired. Those that have not been
    /// made yet are refused with `Error::Expired`.
    pub void_below: Seq,
}

impl Deadline {
    /// For a client that relies on no lock and buffers nothing, so that it has no lease to outlive.
    pub const UNLIMITED: Deadline = Deadline { until: ForeignTick::NEVER, void_below: Seq(0) };
}

/// The first message on a link.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// Who probably owns what.
    pub owners: Vec<(Id, ShardId)>,
    /// The shard's clock, from which the client counts its [`Deadline`]s.
    pub clock: ForeignTick,
    /// When an operator last ordered this session's eviction. Every shard gives the same time for
    /// the same order, so the client expires once for it.
    pub evicted: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub seq: Seq,
    /// The watermark: every change of this session before it has been answered.
    pub answered_below: Seq,
    /// Seconds since the request was first sent, or [`Request::WITHDRAWN`].
    pub age: u32,
    /// Capabilities that this change ends, and that the client sees to itself, so that the shard
    /// need not revoke them from it. It drops them before it sends, except that a buffering
    /// writer keeps its `Cap::Inode` across a flush and applies the flush to its own copy.
    #[serde(deserialize_with = "at_most::<_, _, HANDLED_MAX>")]
    pub handled: Vec<Cap>,
    /// What [`Op::OpenForWriting`] gave, if the target is still open.
    pub permit: Option<Permit>,
    /// The session holds a lock, at whichever shard. While the store refuses such a change, such a
    /// read is not shown the state before it.
    pub has_locks: bool,
    pub op: Op,
}

impl Request {
    /// The age of a change that its client no longer wants. Unless it has been made already, it is
    /// refused with `Error::Withdrawn`. Every later copy must have this age too.
    pub const WITHDRAWN: u32 = u32::MAX;
    /// A shard may have made an older change, and have forgotten that.
    pub const AGE_MAX: u32 = 1800;

    pub fn is_withdrawn(&self) -> bool {
        self.age == Request::WITHDRAWN
    }
}

/// What a shard knows of a request that it has had to drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// No copy on this link has changed anything so far, but another still could.
    Unmade,
    /// It has changed nothing, and this copy was withdrawn. A link delivers in order, so the change
    /// will never be made, unless it has been sent by some other link too.
    Void,
    /// The change may be in a record that the store has not taken yet.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToClient {
    Reply(Reply),
    /// The request was not taken: `shard` probably owns `subtree`, which holds its target. This
    /// overrides any longer prefix of the target in the client's map.
    Redirect {
        seq: Seq,
        subtree: Id,
        shard: ShardId,
    },
    Greeting(Greeting),
    /// A fresh reading of the shard's clock, sent ahead of each `Error::Overdue`.
    Clock(ForeignTick),
    /// Comes with the greeting, if the session may have missed messages here. Its unanswered revocations follow.
    Resumed,
    Renewed {
        nonce: u64,
        lease: Duration,
    },
    Revoke {
        /// [`UNAWAITED`] if it needs no answer.
        number: u64,
        cap: Cap,
    },
    /// Somebody wants to read a file that this client buffers: flush, answer, and keep buffering.
    FlushRequest {
        id: Id,
        nonce: u64,
    },
    /// Another client has changed a file that this one holds, or was refused a lock on it. Bring
    /// the kernel's size and pages up to date, release the locks of dead processes, and answer.
    CatchUp {
        id: Id,
        nonce: u64,
    },
    /// The writer of a file that this client holds has writes in its buffer. See to it that the kernel asks
    /// before it next shows a byte, or else catch up. Then answer.
    Warn {
        id: Id,
        nonce: u64,
    },
    /// Somebody wants to write it: flush, and release at least the buffer. Repeated until then.
    Recall {
        id: Id,
        nonce: u64,
    },
    /// It is this owner's turn to take the lock for which it has queued.
    Unlocked {
        id: Id,
        owner: u64,
    },
    Moved {
        id: MoveId,
        region: Region,
        to: ShardId,
    },
    Adopted {
        id: MoveId,
        region: Region,
    },
    /// The request cannot be answered yet, and has left the window so that others can be sent. If
    /// it is `kept`, its reply follows. Otherwise the shard has forgotten it: send it again later.
    Parked {
        seq: Seq,
        kept: bool,
    },
    /// The request needs something that the store has been refusing for half a read lease, so the shard
    /// has dropped it and any reply to it. Unlike a reply, this needs no record in the log.
    StoreRefuses {
        seq: Seq,
        is_full: bool,
        fate: Fate,
    },
    /// So many bytes of bulk replies have gone before on this link. Answer with [`ToShard::Ack`].
    AckRequest {
        bytes: u64,
    },
    /// Never sent. It keeps its place on the wire.
    Settled {
        kept: LogMark,
        is_final: bool,
    },
    /// Likewise.
    CannotSettle {
        is_full: bool,
    },
    /// A `FlushRequest` or a `Recall` is overdue. Answer at once with [`ToShard::Flushing`].
    Reminder {
        id: Id,
    },
    /// Another session holds the file, or is watching it. It comes ahead of a grant and of a `FlushRequest`.
    Watched {
        id: Id,
    },
    /// The log lacks what the session has [`ToShard::Seen`], so the ids that it knows may be other
    /// files' now. Nothing more is heard on this link.
    Forgotten,
    /// This shard owns the region, in which a hold of the session's is overdue for renewal.
    Owns {
        region: Region,
    },
    /// The last message of a shard that ends without having run. No request on this link has changed anything,
    /// not even one that is still on its way.
    NeverRan,
    /// So many clients are linked here that their renewals, and the revocations that those make urgent, would be most
    /// of the shard's work. Let the lease lapse whenever nothing depends on it.
    Crowded,
    /// The revocation that follows goes to thousands, so the shard will be slow for a while. That is no reason to test
    /// the way to it.
    Busy,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub seq: Seq,
    pub outcome: Result<Outcome, Error>,
    /// Each was true at some moment between the request and this reply. The answer to a change
    /// that was sent twice, or that spanned shards, may have none.
    pub facts: Vec<Fact>,
    /// Every reply renews the read lease.
    pub lease: Duration,
    /// Always `None`.
    pub early: Option<LogMark>,
    pub reach: Reach,
}

/// A fact may answer the call that asked for it. It may be cached only if it is `granted`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    Name {
        dir: Id,
        name: Name,
        entry: Option<Entry>,
        granted: bool,
    },
    Inode {
        id: Id,
        inode: Inode,
        layout: Option<Layout>,
        granted: bool,
        times_granted: bool,
    },
    /// An encoded [`Listing`], so that a shard can give the same bytes to a thousand clients.
    Listing {
        dir: Id,
        listing: Bytes,
        granted: bool,
    },
    /// The same for a listing that begins a [pack](crate::pack), or that [`Op::Reclaim`] has named.
    Pack {
        dir: Id,
        listing: Part,
        granted: bool,
    },
    /// The last fact of each change that is made in a volume.
    Quota {
        volume: Id,
        nearing: Nearing,
    },
    /// It comes with each `Inode` of a file that lacks writes which this machine has lost, or of which
    /// another of its mounts has lent pages. No listing has such a file.
    Incomplete {
        id: Id,
        machine: crate::Machine,
    },
}

/// One grant for a whole quiet directory: a `Cap::Name` for every name, present or absent, and a
/// `Cap::Inode` for each file listed. They are still revoked one by one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// In order of hash.
    pub names: Vec<(Name, Entry)>,
    /// The quiet files that were born here, in order of id. Layouts with more than a little inline
    /// data are left out unless [`Op::Layout`] asked for them.
    pub files: Vec<(Id, Inode, Option<Layout>)>,
    /// Set if a crowd uses the directory: the layouts that follow in its [pack](crate::pack). The shard
    /// then guesses by itself which directories below it are wanted.
    pub packed: Option<Vec<(Id, Part)>>,
}

impl Listing {
    /// The most bytes that a layout may add to an inode when nobody asked for that layout.
    pub const LAYOUT_MAX: u64 = 20 << 10;
    /// The most that all layouts, attributes and link targets may add to a listing.
    pub const DATA_MAX: u64 = 1 << 20;
}
