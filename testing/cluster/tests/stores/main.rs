//! Real mounts on every kind of store, and on stores that are full, failing or damaged.

mod copies;
mod keyless;
mod packs;
mod procedures;
mod refusals;
mod snapshots;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::thread;
use std::time::Duration;

use baton_test_stores::{Disk, LocalCeph};
use baton_testing::{Builder, Clients, Cluster, eventually};
use bytes::Bytes;
use futures::future::try_join_all;

const MIB: usize = 1 << 20;
const READ_LEASE: Duration = Duration::from_millis(500);
const WRITE_LEASE: Duration = Duration::from_secs(4);

static CEPH: LazyLock<LocalCeph> = LazyLock::new(LocalCeph::start);

/// Garbage is kept for some write leases.
fn on(store: &str) -> Builder {
    Cluster::builder().option("--store", store).leases(READ_LEASE, WRITE_LEASE)
}

fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

fn publish(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

#[track_caller]
fn assert_holds(path: &Path, bytes: &[u8]) {
    assert!(fs::read(path).unwrap() == bytes, "{} differs", path.display());
}

#[track_caller]
fn errno<T>(result: io::Result<T>) -> i32 {
    result.err().expect("it succeeded").raw_os_error().unwrap()
}

fn logs(cluster: &Cluster) -> String {
    ["server-0", "server-1", "server-2", "mount-0", "mount-1"].map(|it| cluster.log(it)).concat()
}

fn a_shot_survives_a_move_a_takeover_and_a_restart(store: &str) {
    let cluster = Cluster::builder().option("--store", store).start();
    let sizes = [0, 100, 70_000, 9 * MIB];
    let frame = |mount, number| cluster.mount(mount).join(format!("shot/{number}"));
    let check = |count: usize| {
        (0..count).for_each(|n| assert_holds(&frame(1, n), &noise(n as u64, sizes[n % 4])));
    };
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    for n in 0..12 {
        match n {
            4 => cluster.move_to("/shot", "server-1"),
            8 => cluster.kill("server-1"),
            _ => {}
        }
        publish(&frame(0, n), &noise(n as u64, sizes[n % 4])).unwrap();
        check(n + 1);
    }
    for process in ["mount-0", "mount-1", "server-0", "server-2"] {
        cluster.kill(process);
    }
    cluster.up();
    check(12);
    assert!(rustix::fs::statvfs(cluster.mount(0)).unwrap().f_bavail > 0);
}

#[test]
fn a_shot_survives_on_rados() {
    let (metadata, data) = (CEPH.rados_url("metadata"), CEPH.rados_url("blocks"));
    a_shot_survives_a_move_a_takeover_and_a_restart(&format!("{metadata},data={data}"));
    let open_to_clients = CEPH.tool("rados", &["--pool", "blocks", "ls"]);
    assert!(open_to_clients.lines().count() > 3);
    assert!(open_to_clients.lines().all(|key| key.starts_with("data/")), "{open_to_clients}");
}

#[test]
fn a_shot_survives_on_s3() {
    a_shot_survives_a_move_a_takeover_and_a_restart(&CEPH.s3_url("metadata/film"));
}

fn a_full_store_says_so_and_can_be_emptied(file_size: usize, gateways: usize) {
    let disk = Disk::new(96);
    let cluster = on(disk.path().to_str().unwrap()).gateways(gateways).start();
    let file = |mount, number: u64| cluster.mount(mount).join(number.to_string());
    // Most of the way with ballast, since small files would take long.
    publish(&disk.path().join("ballast"), &vec![1; 56 * MIB]).unwrap();

    let attempt = |number| publish(&file(0, number), &noise(number, file_size));
    let (synced, error) = (0..).find_map(|n| attempt(n).err().map(|error| (n, error))).unwrap();
    assert_eq!(error.raw_os_error(), Some(libc::ENOSPC));
    assert!(synced > 3);
    for number in 0..synced {
        assert_holds(&file(1, number), &noise(number, file_size));
    }

    (1..synced).for_each(|number| fs::remove_file(file(1, number)).unwrap());
    let more_than_was_left = noise(0, 8 * MIB);
    eventually("there is room again", || publish(&file(0, synced), &more_than_was_left).is_ok());
    assert_holds(&file(1, synced), &more_than_was_left);
    assert_holds(&file(1, 0), &noise(0, file_size));
}

#[test]
fn a_store_full_of_blocks_says_so_and_can_be_emptied() {
    a_full_store_says_so_and_can_be_emptied(2 * MIB, 0);
}

#[test]
fn a_store_behind_gateways_says_that_it_is_full_and_can_be_emptied() {
    a_full_store_says_so_and_can_be_emptied(2 * MIB, 2);
}

/// These travel inside the metadata, so no upload of theirs is ever refused.
#[test]
fn a_store_full_of_small_files_says_so_and_can_be_emptied() {
    a_full_store_says_so_and_can_be_emptied(15_000, 0);
}

#[test]
fn many_busy_shards_together_leave_the_room_that_deletions_need() {
    let disk = Disk::new(96);
    let cluster = on(disk.path().to_str().unwrap()).servers(12).mounts(0).start();
    let clients = Clients::of(&cluster);
    let paths = clients.client().paths();
    cluster.baton(&["balancer", "off"]);
    let shots: Vec<_> = (0..12).map(|shard| format!("/shot{shard}")).collect();
    for (shard, shot) in shots.iter().enumerate() {
        clients.run(paths.mkdir(shot));
        cluster.move_to(shot, &format!("server-{shard}"));
    }

    let fill = async |name: String| {
        let (paths, bytes) = (clients.client().paths(), Bytes::from(noise(0, 15_000)));
        for number in 0.. {
            match paths.write(format!("{name}.{number}"), bytes.clone()).await {
                Err(error) if error.errno() == libc::ENOSPC => break,
                written => written?,
            }
        }
        Ok(())
    };
    let names = shots.iter().flat_map(|shot| (0..8).map(move |it| format!("{shot}/{it}")));
    clients.run(try_join_all(names.map(fill)));
    // By then all that was dirty has been written back.
    thread::sleep(Duration::from_secs(12));
    let logs: String = (0..12).map(|shard| cluster.log(&format!("server-{shard}"))).collect();
    // A server also logs what a client reports. The shards refuse the client's last buffered
    // writes, which is how they keep the reserve. But the store must refuse no server anything.
    let is_from_the_client = |line: &str| line.contains("lost writes: library: on the client");
    let refusals = logs.lines().filter(|line| line.contains("the store is full"));
    let refusals: Vec<_> = refusals.filter(|line| !is_from_the_client(line)).collect();
    assert!(refusals.is_empty(), "{refusals:#?}");

    clients.run(try_join_all(shots.iter().map(|shot| paths.remove_all(shot))));
}

#[test]
fn a_disk_that_somebody_else_fills_to_the_last_byte_costs_only_time() {
    let disk = Disk::new(64);
    let cluster = on(disk.path().to_str().unwrap()).start();
    publish(&cluster.mount(0).join("early"), &noise(1, MIB)).unwrap();

    let hog = disk.path().join("hog");
    let mut filling = File::create(&hog).unwrap();
    let mut fill = || {
        while filling.write_all(&[1; 4096]).and_then(|()| filling.sync_data()).is_ok() {}
    };
    // These thousands of syncs can take minutes, which says nothing about the servers.
    fill();
    eventually("a log cannot be written", || {
        fill();
        logs(&cluster).contains("the store is full")
    });
    let late = cluster.mount(0).join("late");
    let writer = thread::spawn(move || publish(&late, &noise(2, MIB)));
    thread::sleep(WRITE_LEASE);
    drop(filling);
    fs::remove_file(hog).unwrap();

    match writer.join().unwrap() {
        Ok(()) => assert_holds(&cluster.mount(1).join("late"), &noise(2, MIB)),
        refused => assert_eq!(errno(refused), libc::ENOSPC),
    }
    assert_holds(&cluster.mount(1).join("early"), &noise(1, MIB));
    eventually("it has room", || publish(&cluster.mount(1).join("last"), b"x").is_ok());
}

/// A store in two directories, either of which can fail as an unmounted disk would.
struct Halves(tempfile::TempDir);

impl Halves {
    fn start(keepers: usize) -> (Cluster, Halves) {
        let dir = tempfile::tempdir().unwrap();
        let url = format!("{0}/metadata,data={0}/data", dir.path().display());
        (on(&url).keepers(keepers).start(), Halves(dir))
    }

    fn without<T>(&self, half: &str, meanwhile: impl FnOnce() -> T) -> T {
        let (here, away) = (self.0.path().join(half), self.0.path().join("away"));
        fs::rename(&here, &away).unwrap();
        let result = meanwhile();
        fs::rename(away, here).unwrap();
        result
    }
}

#[test]
fn a_data_store_that_is_away_for_many_leases_costs_only_time() {
    let (cluster, store) = Halves::start(3);
    let (old, new) = (noise(1, MIB), noise(2, MIB));
    publish(&cluster.mount(0).join("texture"), &old).unwrap();
    let mut file = File::create(cluster.mount(0).join("plate")).unwrap();
    file.write_all(&old).unwrap();
    file.sync_all().unwrap();

    let (reader, writer) = store.without("data", || {
        let (texture, new) = (cluster.mount(1).join("texture"), new.clone());
        let reader = thread::spawn(move || fs::read(texture));
        let writer = thread::spawn(move || file.write_all_at(&new, 0).and(file.sync_all()));
        publish(&cluster.mount(0).join("note"), b"names and small files still work").unwrap();
        thread::sleep(WRITE_LEASE * 4);
        assert!(!reader.is_finished() && !writer.is_finished(), "a call ended without a store");
        (reader, writer)
    });
    assert!(reader.join().unwrap().unwrap() == old);
    writer.join().unwrap().unwrap();
    for mount in [0, 1] {
        assert_holds(&cluster.mount(mount).join("plate"), &new);
    }
}

#[test]
fn a_metadata_store_that_is_away_for_longer_than_the_leases_costs_only_time() {
    let (cluster, store) = Halves::start(0);
    let mut file = File::create(cluster.mount(0).join("plate")).unwrap();
    file.write_all(b"one").unwrap();
    file.sync_all().unwrap();

    let writer = store.without("metadata", || {
        let writer = thread::spawn(move || file.write_all(b" two").and_then(|()| file.sync_all()));
        thread::sleep(WRITE_LEASE * 2);
        assert!(!writer.is_finished(), "an fsync ended without a store: {:?}", writer.join());
        writer
    });
    writer.join().unwrap().unwrap();
    assert_holds(&cluster.mount(1).join("plate"), b"one two");
}

#[test]
fn a_sync_with_keepers_and_no_metadata_store_outlives_every_server() {
    let (cluster, store) = Halves::start(3);
    let mut file = File::create(cluster.mount(0).join("plate")).unwrap();
    file.write_all(b"one").unwrap();
    file.sync_all().unwrap();

    // It waits if a late keeper sends it through the store.
    let writer = store.without("metadata", || {
        let writer = thread::spawn(move || file.write_all(b" two").and_then(|()| file.sync_all()));
        thread::sleep(WRITE_LEASE * 2);
        ["server-0", "server-1", "server-2"].iter().for_each(|server| cluster.kill(server));
        writer
    });
    cluster.up();
    writer.join().unwrap().unwrap();
    assert_holds(&cluster.mount(1).join("plate"), b"one two");
}

/// One flipped bit in an object of a cluster's own directory store.
struct Damage {
    key: String,
    path: PathBuf,
    at: usize,
}

impl Damage {
    /// To the last object under `folder` that holds `marker`, in the marker itself.
    fn to(cluster: &Cluster, folder: &str, marker: &[u8]) -> Option<Damage> {
        let entries = fs::read_dir(cluster.dir().join("store").join(folder)).ok()?.flatten();
        let marked = entries.filter_map(|entry| {
            let (name, path) = (entry.file_name().into_string().ok()?, entry.path());
            let Some(word) = name.strip_suffix('+') else {
                let inside = Damage::to(cluster, &format!("{folder}/{name}"), marker)?;
                // The folders that blocks are spread over are no part of their keys.
                return Some(Damage { key: inside.key.replace(&format!("{name}/"), ""), ..inside });
            };
            let at = fs::read(&path).ok()?.windows(marker.len()).position(|it| it == marker)?;
            Some(Damage { key: format!("{folder}/{word}"), path, at })
        });
        marked.max_by_key(|damage| damage.key.clone())
    }

    /// A second flip mends it.
    fn flip(&self) {
        let mut object = fs::read(&self.path).unwrap();
        object[self.at] ^= 1;
        fs::write(&self.path, object).unwrap();
    }
}

#[test]
fn a_damaged_block_is_an_error_until_it_is_mended_and_the_rest_can_be_read() {
    let cluster = Cluster::start();
    let plate = noise(1, 12 * MIB);
    publish(&cluster.mount(0).join("plate"), &plate).unwrap();
    let damage = Damage::to(&cluster, "data", &plate[11 * MIB..][..16]).unwrap();
    damage.flip();

    let file = File::open(cluster.mount(1).join("plate")).unwrap();
    let mut tile = [0; 4096];
    assert_eq!(errno(file.read_exact_at(&mut tile, 11 * MIB as u64)), libc::EIO);
    file.read_exact_at(&mut tile, 0).unwrap();
    assert_eq!(tile, plate[..4096]);
    assert!(cluster.log("mount-1").contains(&damage.key), "it is not reported");

    damage.flip();
    assert_holds(&cluster.mount(1).join("plate"), &plate);
}

#[test]
fn a_damaged_page_is_an_error_until_it_is_mended_and_other_directories_work() {
    let cluster = Cluster::start();
    for (dir, name) in [("shot", "a-name-to-look-for"), ("other", "file")] {
        fs::create_dir(cluster.mount(0).join(dir)).unwrap();
        publish(&cluster.mount(0).join(dir).join(name), b"pixels").unwrap();
    }
    // A move writes the page out, and leaves nothing of it in the new owner's log.
    cluster.move_to("/shot", "server-1");
    let find = || Damage::to(&cluster, "dir", b"a-name-to-look-for");
    eventually("the page is written", || find().is_some());
    cluster.down();
    let damage = find().unwrap();
    damage.flip();
    cluster.up();

    let (shot, other) = (cluster.mount(1).join("shot"), cluster.mount(1).join("other"));
    assert_eq!(errno(fs::read(shot.join("a-name-to-look-for"))), libc::EIO);
    assert_eq!(errno(fs::read(shot.join("absent"))), libc::EIO);
    assert_eq!(errno(fs::write(shot.join("new"), "x")), libc::EIO);
    assert_holds(&other.join("file"), b"pixels");
    assert!(logs(&cluster).contains(&damage.key), "it is not reported");

    damage.flip();
    eventually("it is read again", || shot.join("a-name-to-look-for").exists());
    assert_holds(&shot.join("a-name-to-look-for"), b"pixels");
}

#[test]
fn a_damaged_log_record_is_never_skipped_and_its_shard_serves_once_it_is_mended() {
    // With keepers no record is an object of its own.
    let cluster = Cluster::builder().keepers(0).start();
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    cluster.move_to("/shot", "server-1");
    publish(&cluster.mount(0).join("shot/frame"), b"pixels to look for").unwrap();
    cluster.pause("server-1");
    let damage = Damage::to(&cluster, "log/1", b"pixels to look for").unwrap();
    damage.flip();
    cluster.kill("server-1");

    let frame = cluster.mount(1).join("shot/frame");
    let reader = thread::spawn(move || fs::read(frame));
    eventually("a successor reports it", || logs(&cluster).contains(&damage.key));
    publish(&cluster.mount(0).join("elsewhere"), b"other shards carry on").unwrap();
    // It waits a few seconds for a repair.
    assert_eq!(errno(reader.join().unwrap()), libc::EIO);

    damage.flip();
    let frame = cluster.mount(1).join("shot/frame");
    eventually("the shard serves again", || fs::read(&frame).is_ok());
    assert_holds(&frame, b"pixels to look for");
}
