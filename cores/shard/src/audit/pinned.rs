//! All that a shard stores, as `testing/formats` has pinned it.

use std::collections::BTreeMap;

use baton_formats::{Format, hex};
use baton_protocol::codec::{encode, seal};
use baton_protocol::stored::Value;
use baton_protocol::witness::Deposit;
use baton_protocol::{
    BlockId, Entry, Extent, Id, Ino, Inode, Level, Name, NameHash, NewInode, SessionId, ShardId,
    Timestamp, Token, block, stored,
};
use bytes::Bytes;

use crate::format::{
    Checkpoint, Claim, Head, Key, Layer, LeafId, Page, PageId, SectionHeader, StoredPage,
    head_version_key,
};
use crate::log::{EndNote, Note, Record, end_key, log_end_copy_key, record_key};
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
        .root::<crate::format::Stamp>("stamp after a value")
        .root::<crate::format::PastCuts>("cuts in a page")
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
        .root::<crate::events::Segment>("segment of events")
        .root::<baton_protocol::events::Event>("event in a segment")
        .root::<baton_protocol::events::Cursor>("cursor among events")
        .root_with_bytes::<Head>("head", EMPTY_PAGE)
        .root::<SectionHeader>("section of a packed page")
        .root_with_bytes::<StoredPage>("leaf", EMPTY_PAGE);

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
        log_end_copy_key(shard),
        Deposit::key(shard),
        PageId::head(deep).key(),
        head_version_key(dir),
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
    let (era, block) = (baton_protocol::snapshot::Era(300), BlockId::FIRST);
    let past = [Key::cuts(file).until(era), Key::past_block(file, block, era), Key::mark(dir, era)];
    let past = Page::of(&[Key::Directory, past[0], past[1], past[2]].map(|key| (key, &b"v"[..])));
    types
        .fact("keys", keys.join(" "))
        .fact("page", hex(&encode(&page)))
        .fact("packed page", hex(&encode(&packed_page(dir))))
        .fact("page with past keys", hex(&encode(&past)))
        .fact("seal", hex(&seal("anchor/i", &300u64)))
        .fact("volume", hex(&encode(&(volume, Key::child(volume)))))
        .fact("rules", hex(&encode(&rules)))
        .fact("hash of a block", hex(&hash.0))
        .fact("hash of that block's object", hex(&block::encode(&[object]).1.0))
        .assert_pinned("shard");
}

/// It has every kind of row. Its text is too short to be compressed, which no two versions of Zstandard need do alike.
fn packed_page(dir: Id) -> StoredPage {
    let mut entries = BTreeMap::from([(Key::child(dir), 7u64.store())]);
    for (name, ino) in [("a", 1029), ("b", 2053), ("c", 5125)].map(|(a, b)| (a, Ino(b))) {
        let (name, id) = (Name::new(name).unwrap(), dir.file(ino));
        let inode = NewInode::default().born(ino, dir, Timestamp((1 << 60) + ino.0 as i64));
        entries
            .insert(Key::Name(name.hashed()), (name, Entry { id, ino, kind: inode.kind }).store());
        entries.insert(Key::inode(id), inode.store());
        entries.insert(Key::extent(id, Layer::BASE, 1), Extent::inline(0, "x".into()).store());
    }
    let entries = Vec::from_iter(entries.iter().map(|(key, value)| (*key, &value[..])));
    StoredPage::of(&entries, Level::L15, 0)
}
