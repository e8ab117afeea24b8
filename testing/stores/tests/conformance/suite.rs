//! What `baton_protocol::store` promises.

use baton_protocol::{BlockId, Id, Original, block};
use baton_store::Condition::{self, Absent, Always, Matches};
use baton_store::{StoreError, Version, copy_block};
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};

use crate::handle::Handle;

const ROUNDS: usize = 50;
const RACERS: usize = 8;

pub async fn what_is_put_can_be_read_and_deleted(store: Handle) {
    for key in ["format", "dir/1.2-a", "data/a/b"] {
        assert_eq!(store.get(key).await, None);
        let version = store.put(key, "frame", Absent).await.unwrap();
        assert_eq!(store.get(key).await, Some(("frame".into(), version)));
        store.delete(key).await;
        assert_eq!(store.get(key).await, None);
        store.delete(key).await;
    }
}

pub async fn a_range_ends_where_the_object_does(store: Handle) {
    store.put("data/a", "0123456789", Always).await.unwrap();
    let cases = [(2, 3, "234"), (8, 9, "89"), (3, u64::MAX, "3456789"), (4, 0, ""), (10, 1, "")];
    for (offset, len, expected) in cases.into_iter().chain([(99, 1, "")]) {
        assert_eq!(store.range("data/a", offset, len).await.unwrap(), expected);
        assert_eq!(store.range("data/b", offset, len).await, None);
    }
}

pub async fn large_and_empty_objects_come_back_whole(store: Handle) {
    let mut noise = vec![0; 64 << 20];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    let noise = Bytes::from(noise);
    for (key, len) in [("snap/0/1", 64 << 20), ("data/a", 4 << 20), ("leaf/a", 0)] {
        store.put(key, noise.slice(..len), Always).await.unwrap();
        assert!(store.body(key).await == noise[..len], "{key} differs");
    }
    let middle = store.range("snap/0/1", 1 << 20, 9 << 20).await.unwrap();
    assert!(middle == noise[1 << 20..10 << 20]);
}

pub async fn a_copy_of_a_block_outlives_its_original_and_replaces_nothing(store: Handle) {
    let (file, block, len) = (Id::ROOT, BlockId::FIRST, 300_000);
    let (body, hash) = block::encode(&[vec![7; len as usize]]);
    let original = Original { file, block, len, hash };
    let copy = async |key: &str| copy_block(&*store.store, original, key.into()).await;
    assert_eq!(copy("data/copy").await, Ok(false));
    store.put(&block.key(file), body.clone(), Always).await.unwrap();
    store.put("data/taken", "another block", Always).await.unwrap();

    assert_eq!([copy("data/copy").await, copy("data/copy").await], [Ok(true), Ok(true)]);
    assert!(matches!(copy("data/taken").await, Err(StoreError::Refused(_))));
    assert_eq!(store.body("data/taken").await, "another block");
    store.put(&block.key(file), body.slice(1..), Always).await.unwrap();
    assert_ne!(copy("data/short").await, Ok(true));
    store.delete(&block.key(file)).await;
    assert!(store.body("data/copy").await == body);
}

/// As a shard names it. RADOS keeps these apart from other objects.
pub fn record(shard: usize, position: usize) -> String {
    format!("log/{shard}/{position:016x}")
}

pub async fn a_log_record_reads_the_same_whatever_its_length(store: Handle) {
    for (round, len) in [10, 4097, 0, 4096, 70_000, 1, 0, 16 << 20].into_iter().enumerate() {
        let body = Bytes::from_iter((0..len).map(|at| (at + round) as u8));
        for (key, when) in [(&*record(0, round), Absent), (&*record(1, 0), Always)] {
            store.put(key, body.clone(), when).await.unwrap();
            assert_eq!(store.put(key, "late", Absent).await, Err(StoreError::Lost));
            assert_eq!(store.body(key).await, body);
            assert_eq!(store.range(key, 3, 5).await.unwrap(), body[len.min(3)..len.min(8)]);
            assert_eq!(store.list(key).await, [(key.to_owned(), len as u64)]);
        }
    }
}

/// Old records go by the hundred, around a fence, while new ones are appended beside them.
pub async fn trimming_a_log_takes_only_the_records_that_it_names(store: Handle) {
    const FENCE: usize = 70;
    let append = async |positions: std::ops::Range<usize>| {
        let keys = stream::iter(positions).map(|position| record(0, position));
        let put = async |key: String| drop(store.put(&key, key.clone(), Absent).await.unwrap());
        keys.for_each_concurrent(4, put).await;
    };
    append(0..520).await;
    let spent: Vec<_> = (0..520).filter(|&it| it != FENCE).map(|it| record(0, it)).collect();
    tokio::join!(join_all(spent.iter().map(|key| store.delete(key))), append(520..560));

    let left: Vec<_> = [FENCE].into_iter().chain(520..560).map(|it| record(0, it)).collect();
    assert_eq!(Vec::from_iter(store.list("log/0/").await.into_iter().map(|it| it.0)), left);
    for key in &left {
        assert_eq!(store.put(key, "late", Absent).await, Err(StoreError::Lost));
        assert_eq!(store.body(key).await, key);
    }
    for key in [record(0, FENCE - 4), record(0, 300), record(0, 519)] {
        assert_eq!(store.get(&key).await, None);
        store.put(&key, "again", Absent).await.unwrap();
    }
}

/// On RADOS they share an object, which the delete empties.
pub async fn a_record_survives_the_deletion_of_its_last_neighbour(store: Handle) {
    for round in 0..ROUNDS {
        let (old, new) = (record(round, 0), record(round, 4));
        store.put(&old, "old", Absent).await.unwrap();
        let append = async {
            tokio::time::sleep(std::time::Duration::from_micros(round as u64 * 250)).await;
            store.put(&new, "new", Absent).await.unwrap();
        };
        tokio::join!(store.delete(&old), append);
        assert_eq!(store.body(&new).await, "new");
    }
}

pub async fn a_tour_has_each_key_once_and_goes_on_from_any_mark(store: Handle) {
    use baton_store::{Share, Stop};
    use futures::TryStreamExt;
    let keys = Vec::from_iter(
        ["data", "leaf"].map(|it| (10..30).map(move |n| format!("{it}/{n}"))).into_iter().flatten(),
    );
    for key in &keys {
        store.put(key, "x", Always).await.unwrap();
    }
    let tour = async |prefix, from: &str| -> Vec<Stop> {
        store.store.tour(prefix, from, Share::ALL).try_collect().await.unwrap()
    };
    let keys_of = |stops: &[Stop]| {
        let key = |it: &Stop| if let Stop::Key(key) = it { Some(key.clone()) } else { None };
        let mut keys = Vec::from_iter(stops.iter().filter_map(key));
        keys.sort();
        keys
    };
    let stops = tour("", "").await;
    assert_eq!(keys_of(&stops), keys);
    assert_eq!(keys_of(&tour("data/", "").await), keys[..20]);
    let mut shares = Vec::new();
    for number in 0..3 {
        let share = store.store.tour("", "", Share { number, of: 3 });
        shares.extend(share.try_collect::<Vec<_>>().await.unwrap());
    }
    assert_eq!(keys_of(&shares), keys);
    for (at, stop) in stops.iter().enumerate().rev().step_by(stops.len() / 100 * 30 + 1) {
        if let Stop::Mark(mark) = stop {
            assert_eq!(keys_of(&tour("", mark).await), keys_of(&stops[at..]));
        }
    }
}

pub async fn a_key_may_begin_another(store: Handle) {
    let keys = ["log/1", "log/1/2", "log/1/2/3"];
    for key in keys {
        store.put(key, key, Absent).await.unwrap();
    }
    for key in keys {
        assert_eq!(store.body(key).await, key);
        store.delete(key).await;
    }
}

pub async fn a_bad_key_is_refused(store: Handle) {
    for key in ["", "/a", "a//b", "data/../dir/1", "Capital", &"a".repeat(201)] {
        assert!(matches!(store.put(key, "x", Always).await, Err(StoreError::Unavailable(_))));
    }
    assert_eq!(store.list("").await, []);
}

pub async fn a_condition_that_fails_changes_nothing(store: Handle) {
    let first = store.put("dir/1", "a long first body", Absent).await.unwrap();
    let second = store.put("dir/1", "second", Matches(first.clone())).await.unwrap();
    assert_eq!(store.put("dir/1", "late", Absent).await, Err(StoreError::Lost));
    assert_eq!(store.put("dir/1", "late", Matches(first)).await, Err(StoreError::Lost));
    assert_eq!(store.get("dir/1").await, Some(("second".into(), second.clone())));

    store.delete("dir/1").await;
    assert_eq!(store.put("dir/1", "late", Matches(second.clone())).await, Err(StoreError::Lost));
    assert_eq!(store.get("dir/1").await, None);

    store.put("dir/1", "third", Absent).await.unwrap();
    assert_eq!(store.put("dir/1", "late", Matches(second)).await, Err(StoreError::Lost));
}

pub async fn one_of_many_creators_wins(store: Handle) {
    for round in 0..ROUNDS {
        for key in [record(round, 0), record(99, round), format!("dir/{round}")] {
            race(&store, &key, round, Absent).await;
        }
    }
}

pub async fn one_of_many_swappers_wins(store: Handle) {
    for key in ["dir/1", "end/1"] {
        let mut version = store.put(key, "start", Absent).await.unwrap();
        for round in 0..ROUNDS {
            version = race(&store, key, round, Matches(version)).await;
        }
    }
}

/// Demands exactly one winner, whose body is the one stored.
async fn race(store: &Handle, key: &str, round: usize, when: Condition) -> Version {
    let racers = (0..RACERS).map(|racer| {
        let (store, key, when) = (store.clone(), key.to_owned(), when.clone());
        let body = Bytes::from(format!("{round} {racer}"));
        tokio::spawn(async move { store.put(&key, body.clone(), when).await.map(|v| (body, v)) })
    });
    let mut outcomes: Vec<_> = join_all(racers).await.into_iter().map(Result::unwrap).collect();
    outcomes.retain(|outcome| *outcome != Err(StoreError::Lost));
    let stored = store.get(key).await.unwrap();
    assert_eq!(outcomes, [Ok(stored.clone())]);
    stored.1
}

/// Swap and then delete, or delete and then a lost swap: in either order the object is gone.
pub async fn a_swap_never_revives_what_a_delete_removed(store: Handle) {
    for round in 0..ROUNDS as u64 {
        let version = store.put("dir/1", format!("{round} a"), Absent).await.unwrap();
        let swap = store.put("dir/1", format!("{round} b"), Matches(version));
        let delete = async {
            std::thread::sleep(std::time::Duration::from_micros(round * 20));
            store.delete("dir/1").await;
        };
        let (swapped, ()) = tokio::join!(swap, delete);
        assert!(matches!(swapped, Ok(_) | Err(StoreError::Lost)), "{swapped:?}");
        assert_eq!(store.get("dir/1").await, None);
    }
}

pub async fn a_reader_never_sees_half_a_swap(store: Handle) {
    const LAST: u8 = 20;
    let body = |n: u8| vec![n; 100_000 + usize::from(n % 3) * 700_000];
    let mut version = store.put("dir/1", body(0), Absent).await.unwrap();
    let writer = async {
        for n in 1..=LAST {
            version = store.put("dir/1", body(n), Matches(version.clone())).await.unwrap();
        }
    };
    let reader = async {
        let mut newest = 0;
        while newest < LAST {
            let seen = store.body("dir/1").await;
            assert!(seen == body(seen[0]) && seen[0] >= newest);
            newest = seen[0];
        }
    };
    tokio::join!(writer, reader);
}

pub async fn a_listing_has_every_key_with_its_prefix_once(store: Handle) {
    // More than any backend lists in one batch.
    let blocks = (0..1100).map(|n| (format!("data/{}/{n}", n % 11), n % 7));
    let mut all: Vec<_> = blocks.chain([("dir/1".into(), 3), ("format".into(), 5)]).collect();
    all.sort();
    let puts = all.iter().map(|(key, size)| store.put(key, vec![0; *size as usize], Always));
    let written = stream::iter(puts).buffer_unordered(32);
    written.for_each(async |outcome| drop(outcome.unwrap())).await;

    for prefix in ["", "d", "data/", "data/1", "data/1/", "dir/1", "dir/1/", "none/"] {
        let expected: Vec<_> = all.iter().filter(|o| o.0.starts_with(prefix)).cloned().collect();
        assert_eq!(store.list(prefix).await, expected, "with the prefix {prefix:?}");
    }
}

pub async fn it_passes_the_probe_and_has_room(store: Handle) {
    baton_store::probe(&*store.store).await.unwrap();
    assert_eq!(store.list("").await, []);
    let usage = store.store.usage().await.unwrap();
    assert!(0 < usage.available && usage.available <= usage.total, "{usage:?}");
}
