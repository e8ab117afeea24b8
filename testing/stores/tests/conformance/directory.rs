//! A directory store among frozen processes, power cuts and full disks.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use baton_store::Condition::{Absent, Always, Matches};
use baton_store::{StoreError, StoreOp};
use baton_test_stores::Disk;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tokio::time::{sleep, timeout};

use crate::handle::Handle;

async fn store_in(dir: &Path) -> Handle {
    Handle::create(dir.to_str().unwrap()).await
}

/// The claims on the first are staked in the staging folder, and those on the second beside it.
const COUNTERS: [&str; 2] = ["counter", "end/0"];

/// Another process, which keeps raising a counter.
struct Swapper(Child);

impl Swapper {
    fn start(store: &Handle, key: &str) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_swapper"));
        Self(
            command
                .args([&store.url, key])
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap(),
        )
    }

    async fn freeze_soon(&self) {
        sleep(Duration::from_millis(2)).await;
        std::thread::sleep(Duration::from_micros(fastrand::u64(..1000)));
        kill_process(Pid::from_child(&self.0), Signal::STOP).unwrap();
        waitpid(Some(Pid::from_child(&self.0)), WaitOptions::UNTRACED).unwrap();
    }

    fn thaw(&self) {
        kill_process(Pid::from_child(&self.0), Signal::CONT).unwrap();
    }

    fn wins(&mut self) -> u64 {
        self.0.stdin = None;
        std::io::read_to_string(self.0.stdout.take().unwrap()).unwrap().trim().parse().unwrap()
    }
}

impl Drop for Swapper {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn number(body: &[u8]) -> u64 {
    str::from_utf8(body).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_process_frozen_in_a_swap_blocks_nobody_and_overwrites_nothing_when_it_wakes() {
    const FREEZES: u64 = 300;
    let dir = tempfile::tempdir().unwrap();
    let store = store_in(dir.path()).await;
    for key in COUNTERS {
        store.put(key, "0", Absent).await.unwrap();
        let mut swapper = Swapper::start(&store, key);
        for _ in 0..FREEZES {
            swapper.freeze_soon().await;
            let (body, version) = store.get(key).await.unwrap();
            let swap = store.put(key, (number(&body) + 1).to_string(), Matches(version));
            timeout(Duration::from_secs(60), swap).await.expect("blocked").unwrap();
            swapper.thaw();
        }
        let wins = swapper.wins();
        assert_eq!(number(&store.body(key).await), FREEZES + wins);
    }
}

#[tokio::test]
async fn processes_that_race_lose_no_swap() {
    let dir = tempfile::tempdir().unwrap();
    let store = store_in(dir.path()).await;
    for key in COUNTERS {
        store.put(key, "0", Absent).await.unwrap();
        let mut swappers: Vec<_> = (0..6).map(|_| Swapper::start(&store, key)).collect();
        while number(&store.body(key).await) < 1000 {
            assert!(swappers.iter_mut().all(|swapper| swapper.0.try_wait().unwrap().is_none()));
            sleep(Duration::from_millis(10)).await;
        }
        let wins: u64 = swappers.iter_mut().map(Swapper::wins).sum();
        assert_eq!(number(&store.body(key).await), wins);
    }
}

#[tokio::test]
async fn whatever_a_reader_has_seen_survives_a_power_cut() {
    let disk = Disk::new(16);
    let store = store_in(&disk.path()).await;
    for key in COUNTERS {
        store.put(key, "0", Absent).await.unwrap();
        let swapper = Swapper::start(&store, key);
        for _ in 0..40 {
            swapper.freeze_soon().await;
            let seen = store.body(key).await;
            let survivor = disk.after_a_power_cut();
            assert_eq!(store_in(&survivor.path()).await.body(key).await, seen);
            swapper.thaw();
        }
    }
}

/// A signal seldom hits the moment between a writer's rename and its sync, so here we play one.
#[tokio::test]
async fn a_reader_finishes_the_sync_that_a_writer_did_not_get_to() {
    let disk = Disk::new(16);
    let store = store_in(&disk.path()).await;
    let draft = disk.path().join("_staging/draft");
    let mut file = File::options().write(true).create_new(true).mode(0o1644).open(&draft).unwrap();
    file.write_all(b"half done").unwrap();
    file.sync_all().unwrap();
    std::fs::rename(draft, disk.path().join("record+")).unwrap();
    let survives = async || {
        let survivor = disk.after_a_power_cut();
        store_in(&survivor.path()).await.get("record").await.is_some()
    };

    assert!(!survives().await);
    assert_eq!(store.body("record").await, "half done");
    assert!(survives().await);
}

#[tokio::test]
async fn puts_and_deletes_survive_a_power_cut() {
    let disk = Disk::new(16);
    let store = store_in(&disk.path()).await;
    for (key, when) in [("log/3/17", Absent), ("data/a/b/c", Always)] {
        store.put(key, "body", when).await.unwrap();
        let survivor = disk.after_a_power_cut();
        assert_eq!(store_in(&survivor.path()).await.body(key).await, "body");
        store.delete(key).await;
        let survivor = disk.after_a_power_cut();
        assert_eq!(store_in(&survivor.path()).await.get(key).await, None);
    }
}

#[tokio::test]
async fn a_full_disk_refuses_blocks_first_and_recovers_when_they_are_deleted() {
    let disk = Disk::new(32);
    let store = store_in(&disk.path()).await;
    let fill = async |folder: &str| {
        for n in 0.. {
            let key = format!("{folder}/{n}");
            if let Err(error) = store.put(&key, vec![7; 256 << 10], Absent).await {
                assert_eq!((error, store.get(&key).await), (StoreError::Full, None));
                return n;
            }
        }
        unreachable!()
    };
    let blocks = fill("data").await;
    store.put("data/small", vec![7; 64 << 10], Absent).await.expect("small blocks stop later");
    assert!(fill("log/0").await > 4, "no room was left for the log");
    for n in 0..blocks {
        store.delete(&format!("data/{n}")).await;
    }
    assert!(fill("data").await > blocks / 2);
}

#[tokio::test]
async fn a_log_can_be_trimmed_on_a_disk_that_is_full_to_the_last_block() {
    let disk = Disk::new(8);
    let store = store_in(&disk.path()).await;
    let mut records = 0;
    while store.put(&format!("log/0/{records}"), "x", Absent).await.is_ok() {
        records += 1;
    }
    while std::fs::create_dir(disk.path().join(format!("hog-{records}"))).is_ok() {
        records += 1;
    }
    store.delete("log/0/0").await;
    assert_eq!(store.get("log/0/0").await, None);
}

/// All shards would take turns at that folder's lock, and at the one for renames between folders.
#[tokio::test]
async fn neither_the_end_of_a_log_nor_its_trimming_goes_through_the_staging_folder() {
    let dir = tempfile::tempdir().unwrap();
    let store = store_in(dir.path()).await;
    let staging = File::open(dir.path().join("_staging")).unwrap();
    staging.set_modified(std::time::UNIX_EPOCH).unwrap();
    let version = store.put("end/0", "1", Absent).await.unwrap();
    store.put("end/0", "2", Matches(version)).await.unwrap();
    store.delete("end/0").await;
    for key in ["log/0/1", "snap/0/1.0.1", "leaf/i1.0.1.1.1"] {
        store.put(key, "x", Absent).await.unwrap();
        store.delete(key).await;
    }
    assert_eq!(staging.metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
    assert!(!dir.path().join("end").exists());
}

#[tokio::test]
async fn deleting_everything_leaves_no_folders_even_while_others_write_to_them() {
    let dir = tempfile::tempdir().unwrap();
    let store = store_in(dir.path()).await;
    let churn = async |writer| {
        for n in 0..100 {
            let key = format!("data/a/b/{writer}-{n}");
            store.put(&key, "x", Always).await.unwrap();
            assert_eq!(store.body(&key).await, "x");
            store.delete(&key).await;
        }
    };
    futures::future::join_all((0..3).map(churn)).await;
    let left = |dir: &Path| dir.read_dir().unwrap().count();
    assert_eq!((left(dir.path()), left(&dir.path().join("_staging"))), (1, 0));
}

#[tokio::test]
async fn a_listing_hides_drafts_and_removes_those_of_dead_writers() {
    let dir = tempfile::tempdir().unwrap();
    let store = store_in(dir.path()).await;
    let (old, new) = (dir.path().join("_draft-1-a"), dir.path().join("_draft-2-b"));
    File::create(&old).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    File::create(&new).unwrap();
    assert_eq!(store.list("").await, []);
    assert_eq!((old.exists(), new.exists()), (false, true));
}

#[tokio::test]
async fn a_directory_that_has_disappeared_is_not_taken_for_an_empty_one() {
    let dir = tempfile::tempdir().unwrap();
    let (here, away) = (dir.path().join("here"), dir.path().join("away"));
    let store = store_in(&here).await;
    store.put("log/0/0", "x", Absent).await.unwrap();

    std::fs::rename(&here, &away).unwrap();
    let get = store.store.execute(StoreOp::Get { key: "log/0/0".into() }).await;
    assert!(matches!(get, Err(StoreError::Unavailable(_))), "{get:?}");
    assert!(matches!(store.put("log/0/0", "y", Absent).await, Err(StoreError::Unavailable(_))));

    std::fs::rename(&away, &here).unwrap();
    assert_eq!(store.body("log/0/0").await, "x");
}
