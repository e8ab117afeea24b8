//! What batonfs is for, through real mounts: caches and buffers that follow a directory.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::sleep;
use std::time::Duration;

use baton_protocol::ShardId;
use baton_testing::{Clients, Cluster, eventually, syncfs};
use rustix::io::Errno;

const READ_LEASE: Duration = Duration::from_secs(1);
const WRITE_LEASE: Duration = Duration::from_secs(4);

/// A process that one test starts would close, and so flush, the files that another holds open.
fn alone() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn cluster_with_a_shot() -> Cluster {
    let cluster = Cluster::builder().leases(READ_LEASE, WRITE_LEASE).start();
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    cluster
}

/// Without starting a process, for the same reason.
fn move_the_shot(clients: &Clients, to: u16) {
    let client = clients.client();
    let shot = clients.run(client.paths().resolve("/shot")).id;
    clients.run(client.move_dir(shot, ShardId(to)));
    assert_eq!(clients.run(client.locate(shot)).0, ShardId(to));
    clients.run(client.shutdown());
}

fn contents(file: &File) -> String {
    let mut bytes = [0; 256];
    let length = file.read_at(&mut bytes, 0).unwrap();
    String::from_utf8_lossy(&bytes[..length]).into()
}

#[test]
fn buffered_writes_follow_their_directory_and_outlive_both_writer_and_owner_once_synced() {
    let _alone = alone();
    let cluster = cluster_with_a_shot();
    let clients = Clients::of(&cluster);
    let mut frame = File::create(cluster.mount(0).join("shot/frame")).unwrap();
    let mut written = Vec::new();
    let mut write = |length: usize| {
        let bytes: Vec<u8> = (written.len()..).take(length).map(|at| (at % 251) as u8).collect();
        frame.write_all(&bytes).unwrap();
        written.extend(bytes);
    };
    for (to, length) in [(1, 100), (2, 300_000), (0, 7), (2, 5_000_000), (1, 4096)] {
        write(length);
        move_the_shot(&clients, to);
    }
    write(70_000);
    syncfs(&cluster.mount(0)).unwrap();

    cluster.kill("mount-0");
    cluster.kill("server-1");
    assert!(fs::read(cluster.mount(1).join("shot/frame")).unwrap() == written);
}

#[test]
fn a_reader_with_the_file_cached_sees_each_fsync_at_once_whether_or_not_it_moved() {
    let _alone = alone();
    let cluster = cluster_with_a_shot();
    let clients = Clients::of(&cluster);
    let writer = File::create(cluster.mount(0).join("shot/scene")).unwrap();
    let reader = File::open(cluster.mount(1).join("shot/scene")).unwrap();
    for version in 0..40u16 {
        let cached = contents(&reader);
        assert_eq!(contents(&reader), cached);
        if version % 4 == 1 {
            move_the_shot(&clients, version % 3);
        }
        // The same length each time, so that the size gives nothing away.
        let text = format!("version {version:03}");
        writer.write_all_at(text.as_bytes(), 0).unwrap();
        writer.sync_all().unwrap();
        if version % 4 == 3 {
            move_the_shot(&clients, version % 3);
        }
        assert_eq!(contents(&reader), text);
    }
}

#[test]
fn a_writer_frozen_past_its_lease_is_told_of_its_loss_and_its_bytes_never_appear() {
    let _alone = alone();
    let cluster = cluster_with_a_shot();
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("shot/scene"));
    let frozen = File::create(&here).unwrap();
    frozen.write_all_at(b"synced", 0).unwrap();
    frozen.sync_all().unwrap();
    frozen.write_all_at(b"buffered when it froze", 0).unwrap();
    cluster.pause("mount-0");

    assert_eq!(fs::read_to_string(&there).unwrap(), "synced");
    let other = File::options().write(true).open(&there).unwrap();
    other.write_all_at(b"second", 0).unwrap();
    other.sync_all().unwrap();

    cluster.resume("mount-0");
    assert_eq!(Errno::from_io_error(&frozen.sync_all().unwrap_err()), Some(Errno::IO));
    assert_eq!(Errno::from_io_error(&frozen.write_at(b"late", 0).unwrap_err()), Some(Errno::IO));
    drop((frozen, other));
    assert_eq!(fs::read_to_string(&there).unwrap(), "second");
    assert_eq!(Errno::from_io_error(&fs::read(&here).unwrap_err()), Some(Errno::IO));

    fs::write(&here, "the mount carries on").unwrap();
    assert_eq!(fs::read_to_string(&there).unwrap(), "the mount carries on");
}

#[test]
fn a_frozen_reader_serves_nothing_stale_while_frozen_or_when_it_wakes() {
    let _alone = alone();
    let cluster = cluster_with_a_shot();
    let clients = Clients::of(&cluster);
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("shot"));
    fs::write(here.join("scene"), "old").unwrap();
    syncfs(&here).unwrap();
    let reader = File::open(there.join("scene")).unwrap();
    assert_eq!((contents(&reader), there.join("added").exists()), ("old".into(), false));
    cluster.pause("mount-1");

    move_the_shot(&clients, 2);
    fs::write(here.join("scene"), "new").unwrap();
    fs::write(here.join("added"), "").unwrap();
    syncfs(&here).unwrap();

    std::thread::scope(|scope| {
        let read = scope.spawn(|| contents(&reader));
        let found = scope.spawn(|| there.join("added").exists());
        sleep(READ_LEASE / 4);
        cluster.resume("mount-1");
        assert_eq!((read.join().unwrap(), found.join().unwrap()), ("new".into(), true));
    });
}

#[test]
fn a_repeated_stat_failed_lookup_or_read_asks_no_server_even_after_a_move() {
    let _alone = alone();
    let cluster = Cluster::start();
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    fs::write(cluster.mount(0).join("shot/texture"), vec![7; 100_000]).unwrap();
    cluster.terminate("mount-0");
    let shot = cluster.mount(1).join("shot");
    let look = || {
        assert_eq!(fs::metadata(shot.join("texture")).unwrap().len(), 100_000);
        assert_eq!(fs::metadata(shot.join("missing")).unwrap_err().kind(), ErrorKind::NotFound);
        assert!(fs::read(shot.join("texture")).unwrap() == vec![7; 100_000]);
    };
    let requests = || {
        // A status is up to a tenth of a second old.
        let mut counts = std::iter::repeat_with(|| {
            sleep(Duration::from_millis(300));
            cluster.status().total("requests")
        });
        let mut last = counts.next();
        eventually("the count settles", || std::mem::replace(&mut last, counts.next()) == last);
        last.unwrap()
    };
    look();
    for server in ["server-0", "server-1"] {
        look();
        cluster.move_to("/shot", server);
        look();
        let before = requests();
        (0..1000).for_each(|_| look());
        // The times of the root and of the shot may have been withheld, and are asked for once they are in demand.
        let warm = requests();
        assert!((before..=before + 2).contains(&warm), "{before}, then {warm} on {server}");
        (0..1000).for_each(|_| look());
        assert_eq!(requests(), warm, "on {server}");
    }
}

#[test]
fn killing_every_process_loses_nothing_synced_and_down_syncs_the_rest() {
    let _alone = alone();
    let cluster = cluster_with_a_shot();
    let shot = |mount| cluster.mount(mount).join("shot");
    cluster.move_to("/shot", "server-2");
    fs::write(shot(0).join("synced"), vec![1; 200_000]).unwrap();
    syncfs(&shot(0)).unwrap();
    for process in ["mount-0", "mount-1", "server-0", "server-1", "server-2"] {
        cluster.kill(process);
    }

    cluster.up();
    fs::write(shot(1).join("closed"), vec![2; 200_000]).unwrap();
    cluster.down();
    assert_eq!(fs::read_dir(cluster.mount(1)).unwrap().count(), 0, "it is still mounted");

    cluster.up();
    assert!(fs::read(shot(1).join("synced")).unwrap() == vec![1; 200_000]);
    assert!(fs::read(shot(0).join("closed")).unwrap() == vec![2; 200_000]);
    assert_eq!(cluster.server_of("/shot"), "server-2");
}

#[test]
fn a_move_takes_renamed_directories_along_and_counts_the_files_that_stay() {
    let _alone = alone();
    let cluster = cluster_with_a_shot();
    let root = cluster.mount(0);
    fs::create_dir_all(root.join("staging/v2")).unwrap();
    for file in ["shot/a", "shot/b", "staging/v2/c", "staging/d"] {
        fs::write(root.join(file), file).unwrap();
    }
    fs::rename(root.join("staging/v2"), root.join("shot/v2")).unwrap();
    fs::rename(root.join("staging/d"), root.join("shot/d")).unwrap();

    let said = cluster.baton(&["move", "/shot", "--to", "server-1"]);
    assert!(said.contains("taken along: 1") && said.contains("1 of 4 files (25.0%)"), "{said}");
    let servers = ["/shot/a", "/shot/v2/c", "/shot/d"].map(|path| cluster.server_of(path));
    assert_eq!(servers, ["server-1", "server-1", "server-0"]);
}
