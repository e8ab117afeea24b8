//! Which calls count as having begun before an expiry.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use baton_test_stores::Disk;
use baton_testing::{Cluster, eventually};
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;

use crate::{Farm, Frozen, Job, assert_holds, assert_refused, farm, farm_on, lock, put, truncate};

#[test]
fn calls_by_path_that_waited_through_an_expiry_fail() {
    type Call = fn(&Path) -> std::io::Result<()>;
    let calls: [Call; 6] = [
        |path| truncate(path, 1),
        |path| File::create(path).map(drop),
        |path| fs::remove_file(path),
        |path| fs::rename(path.with_extension("draft"), path),
        |path| fs::set_permissions(path, Permissions::from_mode(0o600)),
        |path| std::os::unix::fs::chown(path, Some(0), Some(0)),
    ];
    let farm = farm();
    // What a call first waits for depends on whether the kernel still has its names and attributes.
    for delay in [0, 500, 2500].map(Duration::from_millis) {
        let path = |work: &Path, call: usize| work.join(format!("{delay:?}-{call}/f"));
        for path in (0..calls.len()).map(|call| path(&farm.there, call)) {
            fs::create_dir(path.parent().unwrap()).unwrap();
            put(&path, b'0');
            put(&path.with_extension("draft"), b'A');
        }
        // It is another user's, or else these calls would be refused just for the lock that was lost.
        let _job = Job::start(&farm.here);
        (0..calls.len()).for_each(|call| assert_holds(&path(&farm.here, call), b'0'));
        std::thread::scope(|scope| {
            let frozen = Frozen::new(&farm);
            std::thread::sleep(delay);
            let begin = |(number, call): (usize, Call)| {
                let path = path(&farm.here, number);
                scope.spawn(move || call(&path))
            };
            let waiting = Vec::from_iter(calls.into_iter().enumerate().map(begin));
            let _successor = lock(&farm.there);
            (0..calls.len()).for_each(|call| put(&path(&farm.there, call), b'B'));
            drop(frozen);
            waiting.into_iter().for_each(|call| assert_refused(call.join().unwrap()));
        });
        for (number, call) in calls.into_iter().enumerate() {
            assert_holds(&path(&farm.there, number), b'B');
            call(&path(&farm.here, number)).unwrap();
        }
    }
}

#[test]
fn a_lookup_that_an_expiry_fails_detaches_nothing_and_spoils_no_later_call() {
    struct Mounted<'a>(&'a Path);
    impl Drop for Mounted<'_> {
        fn drop(&mut self) {
            let _ = Command::new("umount").arg("-l").arg(self.0).status();
        }
    }
    let farm = farm();
    let (scratch, taken) = (farm.here.join("scratch"), farm.here.join("taken"));
    [&scratch, &taken].into_iter().for_each(|dir| fs::create_dir(dir).unwrap());
    let mount = Command::new("mount").args(["-t", "tmpfs", "none"]).arg(&scratch).status();
    assert!(mount.unwrap().success());
    let (_mounted, device) = (Mounted(&scratch), scratch.metadata().unwrap().dev());
    let (_job, dir) = (Job::start(&farm.here), &File::open(&farm.here).unwrap());
    dir.metadata().unwrap();
    // The kernel always looks a name up again before it makes a directory there.
    let make = |name| rustix::fs::mkdirat(dir, name, Mode::RWXU);
    std::thread::scope(|scope| {
        let frozen = Frozen::new(&farm);
        let calls = scope.spawn(|| [make("scratch"), make("scratch"), make("taken")]);
        let _successor = lock(&farm.there);
        fs::remove_dir(farm.there.join("taken")).unwrap();
        drop(frozen);
        let [old, same_again, next] = calls.join().unwrap();
        assert_refused(old);
        assert_eq!((same_again, next), (Err(Errno::EXIST), Ok(())));
    });
    assert_eq!(scratch.metadata().unwrap().dev(), device);
}

/// Only the call that has the lock has sent us anything. Renames between directories all share one.
#[test]
fn calls_that_waited_for_the_kernels_locks_through_an_expiry_change_nothing() {
    wait_for_the_kernels_locks(farm());
}

fn wait_for_the_kernels_locks(farm: Farm) {
    let (here, there) = (&farm.here, &farm.there);
    for (from, to) in [("one", "one"), ("from#", "to#")] {
        let of = |dir: &str, n: usize| dir.replace('#', &n.to_string());
        let dirs = [0, 1, 2, 3].map(|n| {
            let dirs = [from, to].map(|dir| here.join(of(dir, n)));
            dirs.iter().for_each(|dir| fs::create_dir_all(dir).unwrap());
            put(&dirs[0].join(format!("draft{n}")), b'A');
            dirs.map(|dir| File::open(dir).unwrap())
        });
        let _job = Job::start(here);
        // From a descriptor, and with its attributes cached, a call goes straight to the lock.
        dirs.iter().flatten().for_each(|dir| _ = dir.metadata().unwrap());
        let rename = |n: usize| {
            let [from, to] = &dirs[n % 4];
            rustix::fs::renameat(from, format!("draft{n}"), to, format!("frame{n}"))
        };
        let frame = |n| there.join(of(to, n)).join(format!("frame{n}"));
        std::thread::scope(|scope| {
            let frozen = Frozen::new(&farm);
            let calls = [0, 1, 2, 3].map(|n| scope.spawn(move || (rename(n), rename(n + 4))));
            let _successor = lock(there);
            (0..4).for_each(|n| put(&frame(n), b'B'));
            drop(frozen);
            for (old, next) in calls.map(|call| call.join().unwrap()) {
                assert_refused(old);
                assert_eq!(next, Err(Errno::NOENT));
            }
        });
        (0..4).for_each(|n| assert_holds(&frame(n), b'B'));
        // A descriptor of a directory is only a place, like a working directory.
        dirs[0][0].set_permissions(Permissions::from_mode(0o750)).unwrap();
        fs::set_permissions(here, Permissions::from_mode(0o755)).unwrap();
    }
}

/// A lookup shares its directory's lock, and `chmod` and `truncate` wait for that of their file.
#[test]
fn nor_do_removals_walks_and_changes_of_attributes_that_were_in_such_a_queue() {
    let farm = farm();
    let (here, there) = (&farm.here, &farm.there);
    fs::create_dir_all(there.join("shot/take")).unwrap();
    let frames = ["shot/one", "shot/two", "shot/take/three", "four"];
    frames.iter().for_each(|frame| put(&there.join(frame), b'0'));
    let _job = Job::start(here);
    let point_at = |path| rustix::fs::open(here.join(path), OFlags::PATH, Mode::empty()).unwrap();
    let [shot, four] = ["shot", "four"].map(point_at);
    [&shot, &four].into_iter().for_each(|it| _ = rustix::fs::fstat(it).unwrap());
    let four = format!("/proc/self/fd/{}", four.as_raw_fd());
    let remove = |name| Ok(rustix::fs::unlinkat(&shot, name, AtFlags::empty())?);
    let calls: [&(dyn Fn() -> std::io::Result<()> + Sync); 5] = [
        &|| remove("one"),
        &|| fs::set_permissions(&four, Permissions::from_mode(0o600)),
        &|| remove("two"),
        &|| remove("take/three"),
        &|| truncate(four.as_ref(), 1),
    ];
    std::thread::scope(|scope| {
        let frozen = Frozen::new(&farm);
        let waiting = calls.map(|call| {
            std::thread::sleep(Duration::from_millis(20));
            scope.spawn(call)
        });
        let _successor = lock(there);
        frames.iter().for_each(|frame| put(&there.join(frame), b'B'));
        drop(frozen);
        waiting.into_iter().for_each(|call| assert_refused(call.join().unwrap()));
    });
    frames.iter().for_each(|frame| assert_holds(&there.join(frame), b'B'));
}

/// A shard whose log is refused renews no lease, so the mount cannot tell whether it has expired.
#[test]
fn a_doubt_that_lasts_holds_up_no_lookup() {
    let disk = Disk::new(96);
    let farm = farm_on(Cluster::builder().option("--store", disk.path().to_str().unwrap()));
    put(&farm.here.join("texture"), b'0');
    let (_lock, mut filler) = (lock(&farm.here), File::create(disk.path().join("filler")).unwrap());
    let mut keep_full = || while filler.write_all(&[0; 4096]).is_ok() {};
    for _ in 0..200 {
        keep_full();
        std::thread::sleep(Duration::from_millis(50));
    }
    for name in ["texture", "new"] {
        let mut mkdir = Command::new("mkdir").arg(farm.here.join(name)).spawn().unwrap();
        eventually("mkdir has its answer", || {
            keep_full();
            mkdir.try_wait().unwrap().is_some()
        });
    }
    assert_holds(&farm.here.join("texture"), b'0');
    filler.set_len(0).unwrap();
}

#[test]
fn a_call_that_only_looks_is_answered_although_it_waited_through_an_expiry() {
    let farm = farm();
    put(&farm.there.join("scene"), b'0');
    let _held = lock(&farm.here);
    let (scene, frozen) = (farm.here.join("scene"), Frozen::new(&farm));
    std::thread::scope(|scope| {
        let (read, stat) = (scope.spawn(|| fs::read(&scene)), scope.spawn(|| fs::metadata(&scene)));
        drop((lock(&farm.there), frozen));
        assert_eq!(read.join().unwrap().unwrap(), fs::read(farm.there.join("scene")).unwrap());
        stat.join().unwrap().unwrap();
    });
}
