//! The contents of files that several mounts have open.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};

use baton_testing::eventually;
use rustix::fs::{FallocateFlags, SeekFrom, copy_file_range, fallocate, seek};

use crate::{Farm, in_parallel, read_write, text};

#[test]
fn every_appended_record_is_there_once_whole_and_in_its_writers_order() {
    let farm = Farm::start();
    let record = |writer: usize, number: usize| {
        format!("{writer} {number} {}\n", "x".repeat(number * number * 37 % 9000))
    };
    farm.moving_and_failing(|| {
        in_parallel(6, |writer| {
            let mut options = File::options();
            options.append(true).read(writer % 3 == 0).create(true);
            let mut log = options.open(&farm.both("log")[writer % 2]).unwrap();
            for number in 0..200 {
                if (writer, number) == (0, 100) {
                    log.sync_all().unwrap();
                }
                log.write_all(record(writer, number).as_bytes()).unwrap();
            }
        })
    });
    for path in farm.both("log") {
        let mut next = [0; 6];
        for line in fs::read_to_string(path).unwrap().split_inclusive('\n') {
            let writer: usize = line[..1].parse().unwrap();
            assert!(line == record(writer, next[writer]), "after {next:?}: {line:.40}");
            next[writer] += 1;
        }
        assert_eq!(next, [200; 6]);
    }
}

#[test]
fn mounts_write_neighbouring_bytes_of_the_same_pages() {
    let farm = Farm::start();
    farm.moving_and_failing(|| {
        in_parallel(4, |writer| {
            let file = read_write(&farm.both("tiles")[writer % 2]);
            for tile in (writer as u64..600).step_by(4) {
                file.write_all_at(&[tile as u8; 100], tile * 100).unwrap();
            }
        })
    });
    let expected: Vec<u8> = (0..60_000).map(|at| (at / 100) as u8).collect();
    assert!(farm.both("tiles").iter().all(|path| fs::read(path).unwrap() == expected));
}

#[test]
fn files_unlinked_or_replaced_elsewhere_stay_usable_through_a_move_and_a_takeover() {
    let farm = Farm::start();
    farm.bash("echo unlinked > a; echo replaced > b; echo new > c");
    let (a, b) = (read_write(&farm.there.join("a")), File::open(farm.there.join("b")).unwrap());
    farm.bash("rm a; mv c b");
    a.write_all_at(b"U", 0).unwrap();

    farm.move_and_kill_the_owner();
    a.sync_all().unwrap();
    assert_eq!([text(&a), text(&b)], ["Unlinked\n", "replaced\n"]);
    assert_eq!([&a, &b].map(|file| file.metadata().unwrap().nlink()), [0, 0]);
    assert_eq!(farm.bash("ls -A $THERE; cat $THERE/b"), "b\nnew\n");
}

#[test]
fn holes_made_on_one_mount_are_found_on_the_other() {
    const MIB: u64 = 1 << 20;
    let farm = Farm::start();
    let [ours, theirs] = farm.both("sparse").map(|path| read_write(&path));
    ours.write_all_at(&vec![1; 3 * MIB as usize], 10 * MIB).unwrap();
    fallocate(&ours, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 11 * MIB, MIB)
        .unwrap();
    fallocate(&ours, FallocateFlags::empty(), 0, 20 * MIB).unwrap();

    farm.move_and_kill_the_owner();
    assert_eq!(seek(&theirs, SeekFrom::Data(0)), Ok(10 * MIB));
    assert_eq!(seek(&theirs, SeekFrom::Hole(10 * MIB)), Ok(11 * MIB));
    assert_eq!(seek(&theirs, SeekFrom::Data(11 * MIB)), Ok(12 * MIB));
    assert_eq!(seek(&theirs, SeekFrom::Data(13 * MIB)), Err(rustix::io::Errno::NXIO));
    let stat = theirs.metadata().unwrap();
    assert_eq!((stat.len(), stat.blocks() * 512), (20 * MIB, 2 * MIB));
}

#[test]
fn a_range_that_another_mount_has_only_buffered_is_copied_to_another_shard() {
    let farm = Farm::start();
    farm.bash("mkdir elsewhere");
    farm.cluster.move_to("/work/elsewhere", "server-2");
    let buffering = read_write(&farm.here.join("from"));
    buffering.write_all_at(b"skip and copy", 0).unwrap();
    let [from, to] = ["from", "elsewhere/to"].map(|name| read_write(&farm.there.join(name)));
    assert_eq!(copy_file_range(&from, Some(&mut 9), &to, Some(&mut 1), 100), Ok(4));

    farm.move_and_kill_the_owner();
    assert_eq!(fs::read(farm.here.join("elsewhere/to")).unwrap(), b"\0copy");
}

#[test]
fn a_mapping_shows_another_mounts_write_and_its_own_stores_reach_that_mount() {
    let farm = Farm::start();
    let script = r#"python3 - <<END
import mmap, os, time
ours = os.open("$HERE/f", os.O_RDWR | os.O_CREAT)
os.write(ours, b"old" + bytes(9000))
os.close(ours)
ours = os.open("$HERE/f", os.O_RDWR)
mapped = mmap.mmap(os.open("$THERE/f", os.O_RDWR), 0)
print(mapped[:3].decode())
open("$LOCAL/mapped", "w")
while not os.path.exists("$LOCAL/taken-over"): time.sleep(0.01)
os.pwrite(ours, b"new", 0)
print(mapped[:3].decode())
mapped[5000:5006] = b"stored"
mapped.flush()
print(os.pread(ours, 6, 5000).decode())
END"#;
    let said = std::thread::scope(|scope| {
        let python = scope.spawn(|| farm.bash(script));
        let takeover = scope.spawn(|| {
            eventually("the file is mapped", || farm.cluster.dir().join("mapped").exists());
            farm.move_and_kill_the_owner();
        });
        let outcome = takeover.join();
        // Also after a panic, since the scope waits for the script.
        File::create(farm.cluster.dir().join("taken-over")).unwrap();
        outcome.unwrap();
        python.join().unwrap()
    });
    assert_eq!(said, "old\nnew\nstored\n");
}
