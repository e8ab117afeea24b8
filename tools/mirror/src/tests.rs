//! The tree and its garbage against a model, and the pins of the format.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_formats::{Format, hex};
use baton_protocol::snapshot::{Era, Keep, Schedule};
use baton_protocol::{Entry, Id, Ino, Name, NameHash, Timestamp, stored};
use baton_store::Store;
use bytes::Bytes;
use futures::TryStreamExt;

use crate::format::{Address, HEAD, Head, Item, Link, Node, Notes, Piece, Position, Source, Taken};
use crate::keys::{self, Prefix};
use crate::tree::Tree;
use crate::update::Updates;
use crate::vault::{Batch, Vault};
use crate::{Verified, garbage, verify};

pub fn empty_head() -> Head {
    let source =
        Source { file_system: 7, volume: Id::of_volume(1), name: Name::new("show").unwrap() };
    Head { id: 0xabc, ..Head::new(source, Timestamp(0)) }
}

#[test]
fn the_format_of_mirrors_is_frozen() {
    let shot = Id::of_volume(1).subdirectory(300, Ino(2));
    let (home, leaf) =
        (Prefix::of(shot), Node::Leaf(vec![Item::new("key".into(), "value".into())]));
    let keys =
        [home.directory(), home.name(NameHash(3)), home.file(4), home.window(4, 5), home.born(6)];
    Format::default()
        .root::<Head>("head")
        .root::<(bool, Notes)>("notes")
        .root::<Node>("node")
        .root::<stored::Inode>("inode")
        .root::<(Name, Entry)>("name")
        .root::<Vec<Piece>>("window")
        .fact("head's key", HEAD)
        .fact("object's key", Address { batch: 26, number: 27 }.key())
        .fact("sealed head", hex(&empty_head().seal()))
        .fact("keys", keys.map(|it| hex(&it)).join(" "))
        .fact("window", baton_protocol::WINDOW)
        .fact("name's hash", NameHash::of(b"frame").0)
        .assert_pinned("mirror");
    let packed = b"\x28\xb5\x2f\xfd\x20\x0d\x69\x00\x00\x00\x01\x03key\x05value\x00";
    assert_eq!(Node::unpack(packed).unwrap(), leaf);
}

#[test]
fn a_head_that_is_damaged_is_told_from_one_that_is_newer() {
    let sealed = empty_head().seal();
    assert_eq!(Head::unseal(&sealed).unwrap(), empty_head());
    for at in 0..sealed.len() {
        let mut flipped = sealed.to_vec();
        flipped[at] ^= 2;
        for object in [&flipped, &sealed[..at]] {
            assert!(Head::unseal(object).unwrap_err().to_string().contains("damaged"));
        }
    }
    let striped = Head { has_stripes: true, ..empty_head() };
    let sealed = striped.seal();
    assert_eq!((sealed[15], Head::unseal(&sealed).unwrap()), (2, striped));
    let mut newer = sealed[..sealed.len() - 32].to_vec();
    newer[15] = 4;
    newer.extend(crate::format::hash(&newer));
    assert!(Head::unseal(&newer).unwrap_err().to_string().contains("newer release"));
}

type Model = BTreeMap<Bytes, Item>;

/// Long keys make a tree of three levels out of a few hundred.
fn key(number: u32) -> Bytes {
    [&number.to_be_bytes()[..], &[0; 8000]].concat().into()
}

async fn random_updates(dice: &mut fastrand::Rng, batch: &Batch, model: &mut Model) -> Updates {
    let (mut updates, start) = (Updates::default(), dice.u32(1..600));
    updates.cleared.push(key(start)..key(start + dice.u32(..80)));
    let old = model.clone();
    model.retain(|key, _| !updates.cleared[0].contains(key));
    let count = [0, 3, 100][dice.usize(..3)];
    for number in BTreeSet::from_iter((0..count).map(|_| dice.u32(..600)).chain([0])) {
        let mut item = Item::new(key(number), vec![dice.u8(..2)]);
        item.links
            .extend(old.get(&item.key).iter().flat_map(|it| &it.links).filter(|_| dice.bool()));
        if dice.u8(..8) == 0 {
            item.links.push(batch.write("bytes".into()).await.unwrap());
        }
        model.insert(item.key.clone(), item.clone());
        updates.puts.push(item);
    }
    updates
}

async fn reachable(vault: &Vault, root: Link, keys: &mut BTreeSet<String>) {
    let mut unread = vec![root];
    while let Some(link) = unread.pop() {
        keys.insert(link.address.key());
        match &*vault.node(link).await.unwrap() {
            Node::Branch { children, .. } => unread.extend(children.iter().map(|it| it.link)),
            Node::Leaf(items) => {
                keys.extend(items.iter().flat_map(|it| &it.links).map(|it| it.address.key()))
            }
        }
    }
}

/// Batches are abandoned, copies rolled back and snapshots expired, and all garbage is collected twice.
#[tokio::test]
async fn the_store_has_exactly_the_objects_of_the_snapshots_that_are_kept() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let store: Arc<dyn Store> =
        baton_store::create(directory.path().to_str().unwrap()).await.unwrap();
    let (mut dice, mut head) = (fastrand::Rng::with_seed(1), empty_head());
    head.keep = Schedule(vec![Keep { every: 1, count: 2 }, Keep { every: 5, count: 3 }]);
    let (mut source, mut models, mut model) = (Vec::new(), BTreeMap::new(), Model::new());
    let (mut expired, mut tallest) = (0, 0);
    head.claim(1);
    for era in 1..=40 {
        let (vault, at) = (Vault::new(store.clone()), Timestamp(i64::from(era) * 1_000_000_000));
        if !head.can_go_on(&source) || dice.u8(..4) == 0 {
            let name = Name::new(era.to_string()).unwrap();
            source = Vec::from_iter(head.snapshots.last().map(|it| it.taken.clone()));
            model = source.first().map_or(model, |it| Model::clone(&models[&it.era]));
            source.push(Taken { name, era: Era(era), at, is_scheduled: true, unflushed: 0 });
        }
        assert!(head.choose(&source, &source[source.len() - 1..]));
        let (batch, mut changed) = (Batch::new(vault.clone(), head.batch), model.clone());
        let tree = Tree { vault: &vault, root: head.unfinished.as_ref().unwrap().root };
        let updates = random_updates(&mut dice, &batch, &mut changed).await;
        let root = tree.updated(&batch, updates).await.unwrap();
        tallest = tallest.max(vault.node(root).await.unwrap().height());
        if dice.u8(..6) == 0 {
            head.claim(era.into());
        } else {
            model = changed;
            models.insert(head.unfinished.as_ref().unwrap().taken.era, model.clone());
            head.advance(
                root,
                (dice.u8(..3) == 0).then_some(Position::Directory { home: Id::ROOT }),
            );
        }
        expired += head.expire(&source).len();
        let garbage = std::mem::take(&mut head.garbage);
        for garbage in garbage.iter().chain(&garbage) {
            garbage::collect(&Vault::new(store.clone()), garbage).await.unwrap();
        }

        let (vault, mut needed) = (Vault::new(store.clone()), BTreeSet::new());
        for kept in &head.snapshots {
            let tree = Tree { vault: &vault, root: Some(kept.root) };
            let items = tree.first(Bytes::new()..keys::END, usize::MAX).await.unwrap();
            assert!(items.iter().eq(models[&kept.taken.era].values()), "{era}");
            reachable(&vault, kept.root, &mut needed).await;
        }
        let found = Verified::default();
        verify(&vault, &head.with_first_batches(), &found).await.unwrap();
        assert_eq!(
            (found.objects.into_inner(), found.broken.into_inner()),
            (needed.len() as u64, 0)
        );
        if let Some(root) = head.unfinished.as_ref().and_then(|it| it.root) {
            reachable(&vault, root, &mut needed).await;
        }
        let stored: BTreeSet<_> = store.list("").map_ok(|it| it.key).try_collect().await.unwrap();
        assert_eq!(stored, needed, "{era}");
    }
    assert!(expired > 5 && tallest >= 2, "{expired} {tallest}");
}

/// Old snapshots are copied late or again, such copies are abandoned, and the stems of forks expire.
#[tokio::test]
async fn h4532_a_late_copy_leaves_the_end_of_the_chain_alone_and_no_object_is_lost_or_left() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let store: Arc<dyn Store> =
        baton_store::create(directory.path().to_str().unwrap()).await.unwrap();
    let (mut dice, mut head) = (fastrand::Rng::with_seed(1), empty_head());
    let mut models = BTreeMap::from([(None, Model::new())]);
    let (mut newest, mut lone_stems) = (0, 0);
    head.claim(1);
    for _ in 0..120 {
        let era = if dice.bool() { newest + 2 } else { dice.u32(newest.max(8) - 8..=newest) };
        let (name, at) = (Name::new(era.to_string()).unwrap(), Timestamp(era.into()));
        let taken = Taken { name, era: Era(era), at, is_scheduled: true, unflushed: 0 };
        let source = Vec::from_iter(head.unfinished.iter().map(|it| it.taken.clone()));
        assert!(head.choose(if dice.bool() { &source } else { &[] }, &[taken]));
        let (vault, begun) = (Vault::new(store.clone()), head.unfinished.clone().unwrap());
        let batch = Batch::new(vault.clone(), head.batch);
        let mut model = models[&begun.root.map(|it| it.address.key())].clone();
        let updates = random_updates(&mut dice, &batch, &mut model).await;
        let root = Tree { vault: &vault, root: begun.root }.updated(&batch, updates).await.unwrap();
        models.insert(Some(root.address.key()), model);
        head.advance(root, (dice.u8(..3) == 0).then_some(Position::Directory { home: Id::ROOT }));
        if head.unfinished.is_none() {
            newest = newest.max(begun.taken.era.0);
            assert_eq!(head.tip().unwrap().taken.era.0, newest);
        }
        let at = dice.usize(..6);
        if head.snapshots.get(at).is_some_and(|it| Some(it) != head.tip()) {
            head.remove(at);
        }
        head = Head::unseal(&head.seal()).unwrap();
        let garbage = std::mem::take(&mut head.garbage);
        for garbage in garbage.iter().chain(&garbage) {
            garbage::collect(&Vault::new(store.clone()), garbage).await.unwrap();
        }

        let (vault, mut needed) = (Vault::new(store.clone()), BTreeSet::new());
        for (kept, first_batch) in head.with_first_batches() {
            let mut own = BTreeSet::new();
            reachable(&vault, kept.root, &mut own).await;
            let batch = |key: &str| u64::from_str_radix(&key[6..key.find('.').unwrap()], 16);
            assert!(own.difference(&needed).all(|it| batch(it).unwrap() >= first_batch));
            needed.extend(own);
        }
        let (kept, stems) = (needed.len(), head.notes.forks.values().chain(&head.notes.forking));
        for stem in stems {
            reachable(&vault, stem.root, &mut needed).await;
        }
        lone_stems += usize::from(needed.len() > kept);
        if let Some(root) = head.unfinished.as_ref().and_then(|it| it.root) {
            reachable(&vault, root, &mut needed).await;
        }
        let stored: BTreeSet<_> = store.list("").map_ok(|it| it.key).try_collect().await.unwrap();
        assert_eq!(stored, needed);
    }
    assert!(lone_stems > 10, "{lone_stems}");
}
