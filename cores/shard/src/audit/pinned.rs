//! All that a shard stores, as `testing/formats` has pinned it.

use baton_formats::{Format, hex};
use baton_protocol::codec::{encode, seal};
use baton_protocol::witness::Deposit;
use baton_protocol::{
    BlockId, Entry, Extent, Id, Ino, Inode, Name, NameHash, SessionId, ShardId, Token, block,
    stored,
};
use bytes::Bytes;

use crate::format::{Checkpoint, Claim, Head, Key, Layer, LeafId, Page, PageId, head_anchor_key};
use crate::log::{EndNote, Note, Record, anchor_key, end_key, record_key};
use crate::namespace::DirAllocator;
use crate::state::{Completion, Edit, State, Step, Table};

#[test]
fn what_a_shard_stores_is_frozen() {
    const EMPTY_PAGE: &[u8] = &[0; 4];
    let types = Format::default()
        .root::<stored::Inode>("inode in a page")
        .root::<Extent>("extent in a page")
        .root::<(Name, Entry)>("name in a page")
        .root::<DirAllocator>("allocator in a page")
        .root::<Key>("key")
        .root::<Completion>("completion")
        .root::<Step>("step")
        .root::<Edit>("edit")
        .root::<Record>("log record")
        .root::<State>("checkpoint")
        .root::<Table>("table in a tail")
        .root::<Claim>("claim")
        .root::<Note>("end or anchor of a log")
        .root::<EndNote>("end that carries records")
        .root::<Deposit>("deposit")
        .root_with_bytes::<Head>("head", EMPTY_PAGE)
        .root_with_bytes::<Page>("leaf", EMPTY_PAGE);

    let (shard, dir) = (ShardId(23), Id::ROOT.subdirectory(300, Ino::drawn(ShardId(1), 2)));
    let file = dir.file(Ino::drawn(shard, 7));
    let deep = (0..12).fold(dir, |dir, serial| dir.subdirectory(100, Ino(serial)));
    let checkpoint = |parts| Checkpoint { position: 300, term: 17, parts }.key(shard, 11);
    let keys = [
        Claim::key(shard),
        record_key(shard, 300),
        checkpoint(1),
        checkpoint(12),
        end_key(shard),
        anchor_key(shard),
        Deposit::key(shard),
        PageId::head(deep).key(),
        head_anchor_key(dir),
        PageId::leaf(dir, LeafId { shard, term: 17, number: 18, born: 19 }).key(),
        BlockId { session: SessionId(26), token: Token(27), number: 28 }.key(file),
    ];
    let slots = [
        Key::Directory,
        Key::DirAllocator,
        Key::AllDirty,
        Key::child(dir),
        Key::Name(NameHash::of(b"frame.0001.exr")),
        Key::inode(file),
        Key::extent(file, Layer::BASE, 4096),
        Key::extent(file, Layer::for_cuts().last().unwrap(), 4096),
    ];
    let page = Page::of(&slots.map(|key| (key, &b"v"[..])));
    let payload = Bytes::from_iter((0..150_000).map(|at| (at % 251) as u8));
    let (object, hash) = block::encode(&[payload]);
    let xattrs = vec![(Bytes::from_static(baton_protocol::acl::ACCESS), "acl".into())];
    let rules = Inode { mode: 0o750, uid: 1, gid: 2, xattrs, ..Inode::default() }.rules();
    let volume = Id::of_volume(300);
    types
        .fact("keys", keys.join(" "))
        .fact("page", hex(&encode(&page)))
        .fact("seal", hex(&seal("anchor/i", &300u64)))
        .fact("volume", hex(&encode(&(volume, Key::child(volume)))))
        .fact("rules", hex(&encode(&rules)))
        .fact("hash of a block", hex(&hash.0))
        .fact("hash of that block's object", hex(&block::encode(&[object]).1.0))
        .assert_pinned("shard");
}
