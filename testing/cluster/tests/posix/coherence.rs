//! The kernel's caches never hide what another mount has done.

use std::fs::{self, File, FileTimes, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use rustix::fs::{Mode, OFlags, SeekFrom, seek};

use crate::{Farm, in_parallel, read_write, size, text};

/// Makes change 1, 2, ... on one mount, while readers on the other spin so as to meet every race.
/// No reader may `observe` less than the last change that had returned before it looked.
fn race(farm: &Farm, changes: u64, change: impl Fn(u64) + Sync, observe: impl Fn() -> u64 + Sync) {
    let (returned, over) = (AtomicU64::new(0), AtomicBool::new(false));
    farm.moving(|| {
        in_parallel(4, |role| {
            for number in (1..=changes).filter(|_| role == 0) {
                change(number);
                returned.store(number, SeqCst);
                // Long enough, now and then, for the readers to be caching again.
                let is_long = number % if number <= 200 { 10 } else { 200 } == 0;
                std::thread::sleep(Duration::from_millis(if is_long { 150 } else { 1 }));
            }
            over.fetch_or(role == 0, SeqCst);
            while !over.load(SeqCst) {
                let (at_least, seen) = (returned.load(SeqCst), observe());
                assert!(seen >= at_least, "saw change {seen} after change {at_least} had returned");
                std::thread::yield_now();
            }
        })
    });
}

#[test]
fn an_open_reader_sees_each_overwrite() {
    let farm = Farm::start();
    fs::write(farm.here.join("f"), [0; 8]).unwrap();
    let reader = File::open(farm.there.join("f")).unwrap();
    let overwrite = |number: u64| {
        read_write(&farm.here.join("f")).write_all_at(&number.to_le_bytes(), 0).unwrap()
    };
    race(&farm, 200, overwrite, || {
        let mut number = [0; 8];
        reader.read_exact_at(&mut number, 0).unwrap();
        u64::from_le_bytes(number)
    });
}

#[test]
fn an_open_reader_sees_each_byte_of_a_growing_file_and_no_other() {
    let farm = Farm::start();
    let writer = read_write(&farm.here.join("f"));
    let reader = File::open(farm.there.join("f")).unwrap();
    let extend = |number: u64| writer.write_all_at(&[b'x'; 100], (number - 1) * 100).unwrap();
    race(&farm, 200, extend, || {
        // Each of these tells the kernel the new size by another way.
        match fastrand::u8(..4) {
            0 => drop(reader.metadata().unwrap()),
            1 => drop(fs::metadata(farm.there.join("f")).unwrap()),
            _ => {}
        }
        let seen = text(&reader);
        assert!(seen.bytes().all(|byte| byte == b'x'), "read bytes that nobody wrote");
        seen.len() as u64 / 100
    });
}

/// Every reply about a file carries its size. The kernel ignores some that are new, and believes
/// some that are old, so the readers' mount keeps `meddling` with the file meanwhile.
fn no_reader_meets_an_old_end_of_file(meddle: impl Fn(&Path, u64) + Sync) {
    let farm = Farm::start();
    let [here, there] = farm.both("log");
    File::create(&here).unwrap();
    // Opened while the file is quiet, so it reads through the page cache.
    let reader = File::open(&there).unwrap();
    let (writer, length) = (read_write(&here), AtomicU64::new(0));
    let append = |number: u64| {
        writer.write_all_at(&number.to_le_bytes(), number * 16).unwrap();
        length.store(number, SeqCst);
    };
    race(&farm, size(2000) as u64, append, || {
        let (number, mut record) = (length.load(SeqCst), [0; 8]);
        if fastrand::u8(..4) == 0 {
            meddle(&there, number);
        } else if number > 0 && fastrand::bool() {
            assert!(seek(&reader, SeekFrom::End(0)).unwrap() > number * 16, "record {number}");
        } else if number > 0 {
            assert_eq!(reader.read_at(&mut record, number * 16).unwrap(), 8, "record {number}");
            assert_eq!(u64::from_le_bytes(record), number);
        }
        u64::MAX
    });
}

#[test]
fn no_reader_meets_an_old_end_of_file_while_its_mount_looks_at_the_file() {
    no_reader_meets_an_old_end_of_file(|path, _| assert!(path.is_file()));
}

#[test]
fn no_reader_meets_an_old_end_of_file_while_its_mount_changes_the_mode() {
    no_reader_meets_an_old_end_of_file(|path, _| {
        fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap()
    });
}

#[test]
fn no_reader_meets_an_old_end_of_file_while_its_mount_writes_further_on() {
    no_reader_meets_an_old_end_of_file(|path, number| {
        read_write(path).write_all_at(&[1; 8], number * 16 + 24).unwrap()
    });
}

#[test]
fn an_open_reader_sees_a_file_come_back_after_each_truncation() {
    let farm = Farm::start();
    let files: Vec<_> = (0..20).map(|number| farm.both(&format!("f{number}"))).collect();
    files.iter().for_each(|[here, _]| fs::write(here, "0").unwrap());
    let open = |[here, there]: &[PathBuf; 2]| (read_write(here), File::open(there).unwrap());
    for (writer, reader) in files.iter().map(open) {
        // Odd while the file may be empty.
        let phase = AtomicU64::new(0);
        let rewrite = |_| {
            phase.fetch_add(1, SeqCst);
            writer.set_len(0).unwrap();
            writer.write_all_at(b"back", 0).unwrap();
            phase.fetch_add(1, SeqCst);
        };
        race(&farm, 5, rewrite, || {
            let (before, seen) = (phase.load(SeqCst), text(&reader));
            let is_settled = before > 0 && before % 2 == 0 && before == phase.load(SeqCst);
            assert!(seen == "back" || !is_settled, "read {seen:?}");
            u64::MAX
        });
    }
}

/// Each write makes the kernel ignore the new size in the reply that the reader is waiting for.
#[test]
fn no_reader_gets_what_was_cut_off_while_its_mount_keeps_writing() {
    const FAR: u64 = 76_800;
    let farm = Farm::start();
    let [here, there] = farm.both("f");
    File::create(&here).unwrap();
    let reader = File::open(&there).unwrap();
    let (cutter, writer) = (read_write(&here), read_write(&there));
    // Odd while the file may be long.
    let phase = AtomicU64::new(0);
    let lengthen_or_cut = |number: u64| {
        if number % 2 == 1 {
            phase.fetch_add(1, SeqCst);
            cutter.write_all_at(b"far", FAR).unwrap();
        } else {
            cutter.set_len(0).unwrap();
            phase.fetch_add(1, SeqCst);
        }
    };
    race(&farm, size(1000) as u64, lengthen_or_cut, || {
        if fastrand::u8(..4) == 0 {
            writer.write_all_at(b"near", 0).unwrap();
        }
        let (before, mut far) = (phase.load(SeqCst), [1; 3]);
        let len = reader.read_at(&mut far, FAR).unwrap();
        let is_cut = before % 2 == 0 && before == phase.load(SeqCst);
        assert!(len == 0 || !is_cut, "read {far:?} after truncation {}", before / 2);
        u64::MAX
    });
}

#[test]
fn a_size_that_another_mount_has_seen_is_seen_on_the_writers_own() {
    let farm = Farm::start();
    let [here, there] = farm.both("log");
    let synchronous = OFlags::CREATE | OFlags::WRONLY | OFlags::SYNC;
    let writer = File::from(rustix::fs::open(&here, synchronous, Mode::RWXU).unwrap());
    let append = |number: u64| writer.write_all_at(b"x", number - 1).unwrap();
    race(&farm, size(1000) as u64, append, || {
        let [theirs, ours] = [&there, &here].map(|path| fs::metadata(path).unwrap().len());
        assert!(ours >= theirs, "the size went back from {theirs} to {ours}");
        ours
    });
}

#[test]
fn a_flipped_symlink_is_never_missing_and_never_old() {
    let farm = Farm::start();
    // A directory of its own each time, since the kernel caches no names in a contended one.
    let dir = |number: u64| format!("asset{}", number / 2 % 50);
    for number in (0..100).step_by(2) {
        fs::create_dir(farm.here.join(dir(number))).unwrap();
        symlink("0", farm.here.join(dir(number)).join("latest")).unwrap();
    }
    let flip = |number: u64| {
        let dir = farm.here.join(dir(number));
        symlink(number.to_string(), dir.join("next")).unwrap();
        fs::rename(dir.join("next"), dir.join("latest")).unwrap();
    };
    race(&farm, 99, flip, || {
        let version = |number| {
            let target = fs::read_link(farm.there.join(dir(number)).join("latest")).unwrap();
            target.to_str().unwrap().parse().unwrap()
        };
        (0..100).step_by(2).map(version).max().unwrap()
    });
}

#[test]
fn new_bytes_are_seen_although_size_and_mtime_are_as_before() {
    let farm = Farm::start();
    let [here, there] = farm.both("f");
    fs::write(&here, "v0").unwrap();
    let times = FileTimes::new().set_modified(fs::metadata(&there).unwrap().modified().unwrap());
    let overwrite = |bytes: &[u8]| {
        let file = read_write(&here);
        file.write_all_at(bytes, 0).unwrap();
        file.set_times(times).unwrap();
    };

    assert_eq!(fs::read_to_string(&there).unwrap(), "v0");
    overwrite(b"v1");
    let held_open = File::open(&there).unwrap();
    assert_eq!(text(&held_open), "v1");
    overwrite(b"v2");
    assert_eq!(text(&held_open), "v2");
}

#[test]
fn a_working_directory_follows_a_rename_on_another_mount() {
    let farm = Farm::start();
    let said = farm.bash(
        "mkdir a; cd $THERE/a; mv $HERE/a $HERE/b
                          test ! -e $THERE/a; test -d $THERE/b; touch f; ls $HERE/b; /bin/pwd",
    );
    assert_eq!(said, format!("f\n{}\n", farm.there.join("b").display()));
}
