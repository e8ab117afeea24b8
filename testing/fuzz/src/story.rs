//! A short life of a file system, whose messages and objects are what the fuzzers start from.

use std::sync::LazyLock;

use baton_protocol::message::ToShard;
use baton_protocol::{
    AttrChange, BlockId, Entry, Extent, Flush, Id, Kind, Lock, LockKind, LockMode, Name, NameHash,
    NewInode, Op, Outcome, Rename, ShardId, Source, Timestamp, Token, XattrMode,
};
use bytes::Bytes;

use crate::rig::{LEASES, Objects, Rig, SESSIONS};

pub struct Story {
    /// All from the first client.
    pub requests: Vec<ToShard>,
    pub sent_by_shards: Vec<Vec<u8>>,
    /// At the end: pages, leaves, a checkpoint, and log records after it.
    pub objects: Objects,
    pub entries: Vec<Entry>,
}

pub static STORY: LazyLock<Story> = LazyLock::new(tell);

pub fn name(text: &str) -> Name {
    Name::new(text).expect("a plain name")
}

pub fn create(dir: Id, text: &str, kind: Kind) -> Op {
    let new = NewInode { kind, mode: 0o755, ..NewInode::default() };
    Op::Create { dir, name: name(text), new, write: kind == Kind::File }
}

struct Teller {
    rig: Rig,
    requests: Vec<ToShard>,
    entries: Vec<Entry>,
}

impl Teller {
    /// Also returns the token of any hold that the request took.
    fn ask(&mut self, op: Op) -> (Outcome, Token) {
        let request = self.rig.request(0, op.clone());
        let reply =
            self.rig.answer(0, &request).unwrap_or_else(|| panic!("no answer: {request:?}"));
        // We answer no revocation, so a transaction gives way to us before it waits.
        if reply.outcome == Err(baton_protocol::Error::Delegated) {
            let dirs = self.entries.iter().map(|it| it.id).filter(Id::is_directory);
            Vec::from_iter(dirs).into_iter().for_each(|dir| _ = self.ask(Op::AwaitRecall { dir }));
            return self.ask(op);
        }
        let outcome = reply.outcome.unwrap_or_else(|error| panic!("{error}: {request:?}"));
        self.requests.push(request);
        (outcome, Token(reply.seq.0))
    }

    fn create(&mut self, dir: Entry, name: &str, kind: Kind) -> (Entry, Token) {
        let (Outcome::Created { entry, .. }, token) = self.ask(create(dir.id, name, kind)) else {
            panic!("a create creates");
        };
        self.entries.push(entry);
        (entry, token)
    }

    fn write_a_frame(&mut self, dir: Entry, name: &str) -> Entry {
        let (entry @ Entry { id, .. }, token) = self.create(dir, name, Kind::File);
        self.ask(Op::Acquire { id, token: Some(token), write_to: Some(1 << 24), to_keep: false });
        let block = BlockId { session: SESSIONS[0], token, number: 0 };
        let extents = vec![
            Extent::inline(0, Bytes::from_static(b"header")),
            Extent {
                offset: 100,
                len: 900,
                source: Source::Block { block, at: 0, block_len: 900, hash: Default::default() },
            },
            Extent { offset: 200, len: 50, source: Source::Hole },
        ];
        let (append, size_at_least, mtime, then) = (false, 0, Timestamp(1), None);
        let flush = Flush {
            id,
            token,
            extents,
            append,
            size_at_least,
            mtime,
            attrs: None,
            then,
            is_awaited: false,
            can_wait: false,
            stays_shown: false,
            assumed_size: None,
        };
        self.ask(Op::Flush(flush.clone()));
        let extents = vec![Extent::inline(0, Bytes::from_static(b"done\n"))];
        self.ask(Op::Flush(Flush { extents, append: true, ..flush }));
        let (kind, mode) = (LockKind::Range, LockMode::Exclusive);
        let lock = Lock { kind, mode, owner: 1, pid: 1, first: 0, last: 9 };
        self.ask(Op::Lock { id, token, lock });
        self.ask(Op::TestLock { id, lock });
        self.ask(Op::RenewHold { id, token });
        self.ask(Op::Holders { id });
        self.ask(Op::Reconcile { id, token, is_closed: true });
        self.ask(Op::Release { id, token, release: baton_protocol::Release::Hold });
        self.ask(Op::FindGarbage { id, blocks: vec![block], offset: 0, ignore_holds: false });
        self.ask(Op::Layout { id, offset: 0, len: 1000, neighbours: true });
        entry
    }

    fn rename(
        &mut self,
        entry: Entry,
        from: (Entry, &str),
        to: (Entry, &str),
        ancestry: &[(Id, Id)],
    ) {
        let plain = Rename::plain((from.0.id, name(from.1)), entry, (to.0.id, name(to.1)));
        self.ask(Op::Rename(Box::new(Rename { ancestry: ancestry.to_vec(), ..plain })));
    }
}

fn tell() -> Story {
    let root = Entry::ROOT;
    let mut teller = Teller { rig: Rig::formatted(), requests: Vec::new(), entries: vec![root] };
    let (shot, _) = teller.create(root, "shot", Kind::Directory);
    let (cache, _) = teller.create(shot, "cache", Kind::Directory);
    let frames: Vec<_> = (0..4).map(|n| teller.write_a_frame(shot, &format!("{n}.exr"))).collect();
    teller.rig.wait(2 * LEASES.read);

    teller.ask(Op::Move { dir: shot.id, to: ShardId(1) });
    teller.ask(Op::Link { dir: root.id, name: name("poster"), entry: frames[0], grounds: None });
    teller.rename(frames[1], (shot, "1.exr"), (root, "1.exr"), &[]);
    teller.rename(cache, (shot, "cache"), (root, "cache"), &[(shot.id, root.id)]);
    teller.ask(Op::Unlink { dir: shot.id, name: name("2.exr"), entry: frames[2], grounds: None });
    let xattr = Some(("user.take".into(), Some("2".into()), XattrMode::Any));
    let change = AttrChange { size: Some(500), xattr, ..AttrChange::default() };
    teller.ask(Op::SetAttr { id: frames[3].id, change });
    teller.ask(Op::Lookup { dir: shot.id, name: name("0.exr"), whole: true });
    teller.ask(Op::ReadDir { dir: root.id, after: NameHash(0) });
    teller.ask(Op::GetAttr { id: cache.id, whole: true });
    teller.ask(Op::Locate { id: cache.id });
    teller.write_a_frame(cache, "fur.abc");
    teller.ask(Op::Move { dir: cache.id, to: ShardId(0) });

    let Teller { rig, requests, entries } = teller;
    Story { requests, sent_by_shards: rig.sent, objects: rig.objects, entries }
}
