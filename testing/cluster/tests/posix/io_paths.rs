//! The ways to read and write other than `read` and `write`. Linux serves most of them from the
//! size and the pages that it remembers, which another mount can make old.
#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io::{IoSlice, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use baton_testing::{Cluster, eventually};
use io_uring::{IoUring, opcode, squeue, types};
use rustix::fs::{FallocateFlags, OFlags, copy_file_range, fallocate, fcntl_getfl, sendfile};
use rustix::io::{ReadWriteFlags, pwritev2};

use crate::{Farm, read_write, size, text};

#[derive(Clone, Copy, Debug)]
enum Engine {
    Libaio,
    Uring,
    /// One of io_uring's own threads makes the call.
    UringWorker,
}

impl Engine {
    /// Containers often forbid io_uring.
    fn all() -> Vec<Engine> {
        let uring = IoUring::new(1).map_or(vec![], |_| vec![Engine::Uring, Engine::UringWorker]);
        [vec![Engine::Libaio], uring].concat()
    }

    fn read(self, file: &File, offset: u64) -> Vec<u8> {
        let mut buffer = vec![0; 4096];
        let len = self.run(false, file, (buffer.as_mut_ptr(), buffer.len()), offset);
        if self.has_refused(len, file) {
            return Engine::Libaio.read(file, offset);
        }
        buffer[..usize::try_from(len).unwrap()].to_vec()
    }

    /// Some kernels lose a ring's position in a descriptor that can write. The cases of L201 check which.
    fn has_refused(self, result: i64, file: &File) -> bool {
        let can_write = fcntl_getfl(file).unwrap().intersects(OFlags::WRONLY | OFlags::RDWR);
        result == -i64::from(libc::EOPNOTSUPP) && can_write && !matches!(self, Engine::Libaio)
    }

    fn write(self, file: &File, data: &[u8], offset: u64) -> i64 {
        self.run(true, file, (data.as_ptr().cast_mut(), data.len()), offset)
    }

    /// Returns a count, or a negative errno.
    fn run(self, writes: bool, file: &File, (at, len): (*mut u8, usize), offset: u64) -> i64 {
        let fd = file.as_raw_fd();
        if let Engine::Libaio = self {
            let request = u64::from(writes) | (fd as u64) << 32;
            let block = [0, 0, request, at as u64, len as u64, offset, 0, 0];
            let (mut context, mut event) = (0u64, [0i64; 4]);
            // SAFETY: `block` is a `struct iocb`, `event` a `struct io_event`, and we wait for the call.
            unsafe {
                assert_eq!(libc::syscall(libc::SYS_io_setup, 1, &mut context), 0);
                assert_eq!(libc::syscall(libc::SYS_io_submit, context, 1usize, &&block), 1);
                libc::syscall(libc::SYS_io_getevents, context, 1usize, 1usize, &mut event, 0usize);
                libc::syscall(libc::SYS_io_destroy, context);
            }
            return event[2];
        }
        self.submit(match writes {
            true => opcode::Write::new(types::Fd(fd), at, len as u32).offset(offset).build(),
            false => opcode::Read::new(types::Fd(fd), at, len as u32).offset(offset).build(),
        })
    }

    fn submit(self, mut entry: squeue::Entry) -> i64 {
        if let Engine::UringWorker = self {
            entry = entry.flags(squeue::Flags::ASYNC);
        }
        let mut ring = IoUring::new(1).unwrap();
        // SAFETY: the buffer outlives the call, for which we wait.
        unsafe { ring.submission().push(&entry).unwrap() };
        while ring.submit_and_wait(1).is_err() {}
        ring.completion().next().unwrap().result().into()
    }
}

fn appending(path: &std::path::Path) -> File {
    File::options().append(true).create(true).open(path).unwrap()
}

/// Each reads from an offset, with no `stat` or `read` beforehand that would refresh the kernel.
type Reader = (String, Box<dyn Fn(&File, u64) -> Vec<u8>>);

fn readers(farm: &Farm) -> Vec<Reader> {
    let scratch = farm.there.join("copy");
    let copy = move |file: &File, mut offset| {
        let target = File::create(&scratch).unwrap();
        copy_file_range(file, Some(&mut offset), &target, None, 4096).unwrap();
        fs::read(&scratch).unwrap()
    };
    let send = |file: &File, mut offset| {
        let ((mut reader, writer), mut got) = (std::io::pipe().unwrap(), Vec::new());
        sendfile(&writer, file, Some(&mut offset), 4096).unwrap();
        drop(writer);
        reader.read_to_end(&mut got).unwrap();
        got
    };
    let mut readers: Vec<Reader> =
        vec![("copy_file_range".into(), Box::new(copy)), ("sendfile".into(), Box::new(send))];
    for engine in Engine::all() {
        readers.push((format!("{engine:?}"), Box::new(move |file, at| engine.read(file, at))));
    }
    readers
}

#[test]
fn every_way_to_read_sees_what_another_mount_has_synced() {
    let farm = Farm::start();
    let readers = readers(&farm);
    let name = |reader: usize, how: usize| format!("{reader}.{how}");
    for (reader, how) in (0..readers.len()).flat_map(|it| (0..3).map(move |how| (it, how))) {
        File::create(farm.here.join(name(reader, how))).unwrap();
    }
    farm.moving(|| {
        for (number, (way, read)) in readers.iter().enumerate() {
            for how in 0..3 {
                let [here, there] = farm.both(&name(number, how));
                // Through the page cache, for writing too, or while the file is being written.
                let early =
                    [|it| File::open(it).unwrap(), read_write].get(how).map(|open| open(&there));
                let writer = read_write(&here);
                writer.write_all_at(b"first", 0).unwrap();
                let file = early.unwrap_or_else(|| File::open(&there).unwrap());
                for round in 0..size(8) as u64 {
                    let record = format!("{round:010}");
                    writer.write_all_at(record.repeat(2).as_bytes(), round * 10).unwrap();
                    match round % 2 {
                        0 => writer.sync_all().unwrap(),
                        _ => rustix::fs::syncfs(&writer).unwrap(),
                    }
                    let got = String::from_utf8(read(&file, round * 10)).unwrap();
                    assert_eq!(got, record.repeat(2), "{way}, opened in way {how}");
                }
                writer.set_len(50_000).unwrap();
                assert_eq!(read(&file, 49_990), [0; 10], "{way} after a truncate, way {how}");
            }
        }
    });
}

#[test]
fn every_way_to_read_sees_each_append_of_two_mounts_that_take_turns() {
    let farm = Farm::start();
    for (way, read) in readers(&farm) {
        let [here, there] = farm.both(&way);
        let (mut theirs, mut ours) = (appending(&here), appending(&there));
        let file = File::open(&there).unwrap();
        for round in 0..4 {
            theirs.write_all(b"their").unwrap();
            assert_eq!(read(&file, round * 10), b"their", "{way}");
            ours.write_all(b"ours.").unwrap();
        }
    }
}

#[test]
fn every_way_to_read_sees_an_append_that_landed_further_on_than_the_kernel_thinks() {
    let farm = Farm::start();
    for (way, read) in readers(&farm) {
        let [here, there] = farm.both(&way);
        let (mut theirs, mut ours) = (appending(&here), appending(&there));
        let file = File::open(&there).unwrap();
        for round in 0..4 {
            theirs.write_all(b"their").unwrap();
            ours.write_all(b"ours.").unwrap();
            assert_eq!(read(&file, round * 10), b"theirours.", "{way}");
        }
    }
}

#[test]
fn every_way_to_read_sees_a_sync_after_its_file_was_closed_and_opened_again_at_once() {
    let farm = Farm::start();
    for (way, read) in readers(&farm) {
        let [here, there] = farm.both(&way);
        let mut writer = appending(&here);
        writer.write_all(b"first").unwrap();
        for round in 1..=size(20) as u64 {
            drop(File::open(&there).unwrap());
            let file = File::open(&there).unwrap();
            writer.write_all(b"later").unwrap();
            writer.sync_all().unwrap();
            assert_eq!(read(&file, round * 5), b"later", "{way}");
        }
    }
}

#[test]
fn a_mount_that_has_just_been_evicted_still_sees_each_sync() {
    let farm = Farm::start();
    let (_, read) = readers(&farm).remove(1);
    let [here, there] = farm.both("log");
    let mut writer = appending(&here);
    writer.write_all(b"first").unwrap();
    let file = File::open(&there).unwrap();
    farm.cluster.baton(&["evict", "mount-1"]);
    for round in 1..=size(100) as u64 {
        writer.write_all(b"later").unwrap();
        writer.sync_all().unwrap();
        assert_eq!(read(&file, round * 5), b"later", "round {round}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn every_way_to_read_sees_an_unsynced_write_in_the_end() {
    let farm = Farm::start();
    let readers = readers(&farm);
    let open = |number: usize| farm.both(&number.to_string()).map(|path| read_write(&path));
    let files: Vec<_> = (0..readers.len()).map(open).collect();
    files.iter().for_each(|[writer, _]| writer.write_all_at(b"late", 0).unwrap());
    for ((way, read), [_, file]) in readers.iter().zip(&files) {
        eventually(way, || read(file, 0) == b"late");
    }
}

#[test]
fn a_mount_that_has_long_been_idle_still_catches_up() {
    let leases = Cluster::builder().leases(Duration::from_secs(1), Duration::from_secs(60));
    let farm = Farm::on(leases.start());
    let [writer, reader] = farm.both("f").map(|path| read_write(&path));
    writer.write_all_at(b"x", 0).unwrap();
    writer.sync_all().unwrap();
    std::thread::sleep(Duration::from_secs(6));
    writer.write_all_at(b"y", 1).unwrap();
    writer.sync_all().unwrap();
    assert_eq!(Engine::Libaio.read(&reader, 1), b"y");
}

#[test]
fn a_sync_returns_although_a_mount_that_has_the_file_open_is_frozen() {
    let farm = Farm::start();
    let [writer, _reader] = farm.both("f").map(|path| read_write(&path));
    writer.write_all_at(b"x", 0).unwrap();
    writer.sync_all().unwrap();
    farm.cluster.pause("mount-1");
    writer.write_all_at(b"y", 1).unwrap();
    writer.sync_all().unwrap();
    farm.cluster.resume("mount-1");
}

/// Each fetch locks a page, and a direct read that finds one locked waits behind any write.
#[test]
fn the_pages_of_a_file_whose_writer_is_frozen_are_not_fetched_again_and_again() {
    let farm = Farm::start();
    let mount = farm.cluster.pid("mount-1");
    let said = farm.bash(&format!(
        "python3 - <<END
import mmap, os, resource, signal, time
writer = os.open('$THERE/f', os.O_WRONLY | os.O_CREAT)
os.write(writer, b'x'); os.fsync(writer); os.write(writer, b'y')
os.kill({mount}, signal.SIGSTOP)
try:
    page = mmap.mmap(os.open('f', os.O_RDONLY), 1, prot=mmap.PROT_READ)
    faults = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_majflt
    def is_kept():
        before = page[0], faults()
        time.sleep(0.3)
        return (page[0], faults()) == before
    print(any(is_kept() for _ in range(20)))
finally:
    os.kill({mount}, signal.SIGCONT)
END"
    ));
    assert_eq!(said, "True\n");
}

#[test]
fn a_failed_asynchronous_write_leaves_another_mounts_data_alone() {
    let farm = Farm::start();
    for engine in Engine::all() {
        for has_bad_address in [false, true] {
            let [here, there] = farm.both(&format!("{engine:?}{has_bad_address}"));
            // Write-only and without a hold, so that nothing tells its kernel of the new size.
            File::create(&there).unwrap();
            let ours = File::options().write(true).open(&here).unwrap();
            fs::write(&there, "theirs").unwrap();
            let result = match has_bad_address {
                true => engine.run(true, &ours, (4096 as *mut u8, 1), 100),
                false => engine.write(&ours, b"x", 1 << 61),
            };
            assert!(result < 0);
            assert_eq!(fs::read_to_string(&there).unwrap(), "theirs", "{engine:?}");
            // The same request, and this time it is meant.
            ours.set_len(0).unwrap();
            assert_eq!(fs::read_to_string(&there).unwrap(), "");
        }
    }
}

#[test]
fn a_caller_lengthens_a_file_that_another_mount_has_cut() {
    let farm = Farm::start();
    for reads in [false, true] {
        let [here, there] = farm.both(&reads.to_string());
        let theirs = read_write(&there);
        let ours = File::options().read(reads).write(true).open(here).unwrap();
        ours.set_len(50_000).unwrap();
        for size in [50_000, 50_000, 1234, 1234] {
            theirs.set_len(0).unwrap();
            assert_eq!(ours.metadata().unwrap().len(), 0);
            ours.set_len(size).unwrap();
            assert_eq!([&ours, &theirs].map(|it| it.metadata().unwrap().len()), [size; 2]);
        }
    }
}

/// Each write makes the kernel ignore the short read by which it would find the end.
#[test]
fn no_way_to_read_goes_beyond_a_truncate_while_its_mount_keeps_writing() {
    const FAR: u64 = 76_800;
    let farm = Farm::start();
    let [here, there] = farm.both("f");
    let (cutter, writer) = (read_write(&there), read_write(&here));
    let (reader, sink) = (File::open(&here).unwrap(), read_write(&farm.cluster.dir().join("sink")));
    let send_far = || sendfile(&sink, &reader, Some(&mut { FAR }), 3).unwrap();
    std::thread::scope(|scope| {
        let cutting = scope.spawn(|| {
            for round in 0..size(200) {
                cutter.write_all_at(b"far", FAR).unwrap();
                cutter.sync_all().unwrap();
                assert_eq!(send_far(), 3, "in round {round}");
                cutter.set_len(10).unwrap();
                assert_eq!(send_far(), 0, "in round {round}");
            }
        });
        while !cutting.is_finished() {
            writer.write_all_at(b"near", 0).unwrap();
        }
    });
}

#[test]
fn a_failed_asynchronous_write_does_not_undo_another_mounts_truncate() {
    let farm = Farm::start();
    for engine in Engine::all() {
        let [ours, theirs] = farm.both(&format!("{engine:?}")).map(|path| read_write(&path));
        ours.write_all_at(b"ours, and long", 0).unwrap();
        theirs.set_len(4).unwrap();
        assert!(engine.run(true, &ours, (4096 as *mut u8, 1), 100) < 0);
        let copy = read_write(&farm.cluster.dir().join(format!("{engine:?}")));
        assert_eq!(sendfile(&copy, &ours, Some(&mut 0), 100), Ok(4), "{engine:?}");
        assert_eq!([&ours, &theirs].map(|it| it.metadata().unwrap().len()), [4; 2]);
    }
}

#[test]
fn io_uring_truncates() {
    let farm = Farm::start();
    let file = read_write(&farm.here.join("f"));
    for engine in Engine::all().into_iter().skip(1) {
        file.write_all_at(b"long", 0).unwrap();
        let result = engine.submit(opcode::Ftruncate::new(types::Fd(file.as_raw_fd()), 2).build());
        // Linux has offered it since 6.9.
        assert!(result == -i64::from(libc::EINVAL) || text(&file) == "lo");
    }
}

#[test]
fn the_pieces_of_a_long_asynchronous_append_stay_in_order() {
    let farm = Farm::start();
    let data: Vec<u8> = (0..8 << 20).map(|at: usize| (at / 4099) as u8).collect();
    for (number, engine) in Engine::all().into_iter().cycle().take(size(12)).enumerate() {
        let path = farm.here.join(number.to_string());
        assert_eq!(engine.write(&appending(&path), &data, 0), data.len() as i64);
        assert!(fs::read(&path).unwrap() == data, "{engine:?}");
    }
}

#[test]
fn the_flags_of_pwritev2_override_the_descriptors() {
    const NO_APPEND: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x20);
    let farm = Farm::start();
    let [here, there] = farm.both("log");
    let (ours, mut theirs) = (File::create(&here).unwrap(), appending(&there));
    for _ in 0..3 {
        theirs.write_all(b"their ").unwrap();
        pwritev2(&ours, &[IoSlice::new(b"our ")], 0, ReadWriteFlags::APPEND).unwrap();
    }
    assert_eq!(fs::read_to_string(&there).unwrap(), "their our ".repeat(3));
    // Linux has offered it since 6.9.
    if pwritev2(&theirs, &[IoSlice::new(b"H")], 1, NO_APPEND).is_ok() {
        assert_eq!(fs::read_to_string(&here).unwrap()[..6], *"tHeir ");
    }
}

#[test]
fn an_asynchronous_append_through_a_write_only_descriptor_follows_what_another_mount_has_synced() {
    let farm = Farm::start();
    for engine in Engine::all().into_iter().skip(1) {
        let [here, there] = farm.both(&format!("{engine:?}"));
        let mut theirs = File::create(&there).unwrap();
        theirs.write_all(b"their ").unwrap();
        let ours = File::options().write(true).open(&here).unwrap();
        theirs.write_all(b"synced ").unwrap();
        theirs.sync_all().unwrap();
        let write = opcode::Write::new(types::Fd(ours.as_raw_fd()), b"our".as_ptr(), 3);
        let result = engine.submit(write.rw_flags(libc::RWF_APPEND).build());
        let found = fs::read_to_string(&there).unwrap();
        match engine.has_refused(result, &ours) {
            true => assert_eq!(found, "their synced "),
            false => assert_eq!((result, &*found), (3, "their synced our")),
        }
    }
}

#[test]
fn a_page_that_is_being_stored_into_does_not_undo_other_changes_to_it() {
    let farm = Farm::start();
    let file = read_write(&farm.here.join("f"));
    let source = read_write(&farm.here.join("source"));
    source.write_all_at(b"c", 0).unwrap();
    file.write_all_at(&[b'-'; 4096], 0).unwrap();
    let (access, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
    // SAFETY: a new mapping of a file that is one page long.
    let page = unsafe { libc::mmap(std::ptr::null_mut(), 4096, access, libc::MAP_SHARED, fd, 0) };
    let last_byte = page as usize + 4095;
    std::thread::scope(|scope| {
        let changes = scope.spawn(|| {
            let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            for at in 0..900 {
                match at % 3 {
                    0 => file.write_all_at(b"w", at).unwrap(),
                    1 => fallocate(&file, punch, at, 1).unwrap(),
                    _ => {
                        _ = copy_file_range(&source, Some(&mut 0), &file, Some(&mut { at }), 1)
                            .unwrap()
                    }
                }
            }
        });
        while !changes.is_finished() {
            // SAFETY: the byte lies in the mapping.
            unsafe { (last_byte as *mut u8).write_volatile(b's') };
        }
    });
    // SAFETY: nothing uses the mapping any more.
    unsafe { libc::munmap(page, 4096) };
    file.sync_all().unwrap();
    let found = fs::read_to_string(farm.there.join("f")).unwrap();
    assert_eq!(found[..900], "w\0c".repeat(300));
}

#[test]
fn bytes_that_are_still_buffered_in_a_hole_count_as_blocks() {
    let farm = Farm::start();
    let file = read_write(&farm.here.join("f"));
    file.set_len(1 << 20).unwrap();
    file.write_all_at(&[1; 8192], 4096).unwrap();
    assert_eq!(file.metadata().unwrap().blocks(), 16);
}

#[test]
fn a_truncate_does_not_set_even_a_future_mtime_back() {
    let farm = Farm::start();
    let future = std::time::SystemTime::now() + Duration::from_secs(3600);
    File::create(farm.here.join("f")).unwrap().set_modified(future).unwrap();
    let truncated = File::create(farm.there.join("f")).unwrap();
    assert!(truncated.metadata().unwrap().modified().unwrap() > future);
}

#[test]
fn the_commit_of_a_write_leaves_its_ctime_as_it_was_shown() {
    // Only a commit that takes seconds may move it, so one of several is enough.
    let said = Farm::start().bash(
        "for f in a b c; do
             exec 3> $f; echo data >&3; shown=$(stat -c %z $f); exec 3>&-; sync $f
             test \"$shown\" != \"$(stat -c %z $THERE/$f)\" || echo same
         done",
    );
    assert!(said.contains("same"));
}

#[test]
fn a_change_by_somebody_outside_the_group_costs_a_file_its_setgid_bit() {
    let said = Farm::start().bash(
        "for change in 'fallocate -l 9 f' 'fallocate -p -l 1 f' 'truncate -s 1 f' 'echo >> f'; do
             for groups in 1000 1000,50; do
                 echo data > f; chown 0:50 f; chmod 6666 f
                 setpriv --reuid 1000 --regid 1000 --groups $groups sh -c \"$change\"
                 stat -c %a $THERE/f
             done
         done",
    );
    assert_eq!(said, "666\n2666\n".repeat(4));
}

#[test]
fn a_chown_that_names_nobody_costs_a_file_its_setuid_bit_if_its_owner_makes_it() {
    let said = Farm::start().bash(
        "for user in 0 1000 2000; do
             echo data > f; chown 1000:50 f; chmod 6755 f
             setpriv --reuid $user --regid 50 --clear-groups chown : f 2>/dev/null || true
             stat -c %a $THERE/f
         done",
    );
    assert_eq!(said, "755\n755\n6755\n");
}
