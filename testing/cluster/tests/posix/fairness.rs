//! One call, or one mount's many calls, must not take what other calls need.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use baton_testing::{Cluster, eventually};
use rustix::fs::FlockOperation::{LockExclusive, NonBlockingLockExclusive};
use rustix::fs::{Mode, OFlags, flock, mkdirat, openat, renameat};
use rustix::io::Errno;

use crate::{Farm, in_parallel, read_write, size};

#[test]
fn many_large_appends_at_once_all_land_and_cost_the_mount_neither_its_link_nor_its_locks() {
    const FILES: usize = 100;
    let farm = Farm::on(Cluster::builder().servers(1).start());
    let [our_lock, their_lock] = farm.both("lock").map(|path| read_write(&path));
    flock(&our_lock, LockExclusive).unwrap();
    // With two writers neither may buffer, so each append travels inside its request.
    let logs: Vec<_> = (0..FILES)
        .map(|number| {
            let open = |path| File::options().append(true).create(true).open(path).unwrap();
            let logs = farm.both(&format!("log{number}")).map(open);
            [0, 1, 0].into_iter().for_each(|mount| (&logs[mount]).write_all(b".").unwrap());
            logs
        })
        .collect();
    let sockets = || {
        let descriptors =
            fs::read_dir(format!("/proc/{}/fd", farm.cluster.pid("mount-0"))).unwrap();
        let opened = descriptors.filter_map(|it| fs::read_link(it.ok()?.path()).ok());
        opened.filter(|it| it.to_string_lossy().starts_with("socket:")).collect::<BTreeSet<_>>()
    };
    // Those that last are the link, and not a passing survey.
    let earlier = sockets();
    std::thread::sleep(Duration::from_millis(500));
    let lasting = &earlier & &sockets();

    // A server that is slow for a moment lets the backlog build up.
    farm.cluster.pause("server-0");
    in_parallel(FILES + 1, |number| match logs.get(number) {
        Some([ours, _]) => (&*ours).write_all(&vec![7; 500_000]).unwrap(),
        None => {
            std::thread::sleep(Duration::from_secs(1));
            farm.cluster.resume("server-0");
        }
    });
    assert!(lasting.is_subset(&sockets()), "the link was closed");
    assert!(logs.iter().all(|logs| logs[1].metadata().unwrap().len() == 500_003));
    assert_eq!(flock(&their_lock, NonBlockingLockExclusive), Err(Errno::AGAIN));
}

#[test]
fn calls_that_wait_for_a_dead_mount_keep_no_other_call_out() {
    // The write lease outlasts the test.
    let farm = Farm::on(
        Cluster::builder().leases(Duration::from_secs(2), Duration::from_secs(600)).start(),
    );
    baton_net::raise_open_file_limit();
    let files =
        in_parallel(size(400), |it| farm.both(&it.to_string()).map(|path| read_write(&path)));
    // A mount gives a file back soon after its last write, so each is written until the mount dies.
    let written = AtomicUsize::new(0);
    in_parallel(files.len() + 1, |number| match files.get(number) {
        Some([ours, _]) => {
            ours.write_all_at(b"dead", 0).unwrap();
            written.fetch_add(1, SeqCst);
            while ours.write_all_at(b"dead", 0).is_ok() {
                std::thread::sleep(Duration::from_millis(100));
            }
        }
        None => {
            eventually("every file is written", || written.load(SeqCst) == files.len());
            farm.cluster.kill("mount-0");
        }
    });

    let (begun, ended) = (AtomicUsize::new(0), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            in_parallel(files.len(), |number| {
                begun.fetch_add(1, SeqCst);
                let _ = files[number][1].write_all_at(b"live", 0);
                ended.fetch_add(1, SeqCst);
            })
        });
        eventually("every write has begun", || begun.load(SeqCst) == files.len());
        std::thread::sleep(Duration::from_secs(1));
        let unrelated = scope.spawn(|| fs::write(farm.there.join("unrelated"), "x"));
        let waiting = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            eventually("the unrelated call returns", || unrelated.is_finished());
            files.len() - ended.load(SeqCst)
        }));
        // This is what ends the waits, whether or not the test has failed.
        farm.cluster.kill("mount-1");
        unrelated.join().unwrap().unwrap();
        assert!(waiting.unwrap() > 128, "too few writes were waiting to fill a link");
    });
}

#[test]
fn a_directory_is_renamed_out_of_a_very_deep_tree_and_not_into_it() {
    let farm = Farm::start();
    let top = File::open(&farm.here).unwrap();
    let mut deepest = rustix::io::dup(&top).unwrap();
    for _ in 0..4200 {
        mkdirat(&deepest, "d", Mode::RWXU).unwrap();
        deepest = openat(&deepest, "d", OFlags::DIRECTORY, Mode::empty()).unwrap();
    }
    mkdirat(&deepest, "leaf", Mode::RWXU).unwrap();
    renameat(&deepest, "leaf", &top, "leaf").unwrap();
    assert!(farm.there.join("leaf").is_dir());
    assert_eq!(renameat(&top, "leaf", &deepest, "leaf"), Err(Errno::NAMETOOLONG));
}
