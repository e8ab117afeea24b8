//! A mapping keeps its stores, and their write-back undoes no other write.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use baton_testing::Cluster;
use rustix::fs::{
    Advice, FallocateFlags, OFlags, SeekFrom, copy_file_range, fadvise, fallocate, fcntl_setfl,
    seek,
};
use rustix::mm::{MapFlags, ProtFlags};

use crate::{Farm, in_parallel, read_write, size, text};

const PAGE: usize = 4096;
const STORED: [u8; 8] = *b"s\0s\0s\0s\0";
const WRITTEN: [u8; 8] = *b"wwwwwwww";

/// A shared mapping of the start of a file.
struct Mapping(&'static [AtomicU8]);

#[expect(unsafe_code, reason = "there is no safe way to map a file")]
impl Mapping {
    fn of(file: &File, len: usize) -> Mapping {
        let (anywhere, access) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: a new mapping overlaps nothing, and lasts as long as the slice is within reach.
        unsafe {
            let start = rustix::mm::mmap(anywhere, len, access, MapFlags::SHARED, file, 0).unwrap();
            Mapping(std::slice::from_raw_parts(start.cast(), len))
        }
    }

    fn load(&self, at: usize) -> u8 {
        self.0[at].load(Relaxed)
    }

    /// Has the kernel load a byte, which gives an error where our own load would get `SIGBUS`.
    fn send(&self, at: usize, to: &mut impl Write) -> std::io::Result<()> {
        // SAFETY: only the kernel reads it, and nobody changes it meanwhile.
        to.write_all(unsafe { std::slice::from_raw_parts(self.0[at].as_ptr(), 1) })
    }

    fn store_at_once(&self, first: [u8; 8]) {
        // SAFETY: a mapping begins a page, and no other thread is using these bytes.
        let word = unsafe { &*self.0.as_ptr().cast::<AtomicU64>() };
        word.store(u64::from_ne_bytes(first), Relaxed);
    }

    fn store(&self, at: usize, byte: u8) {
        self.0[at].store(byte, Relaxed);
    }

    /// Fills the start of a page so that every other byte keeps the value of a new file's.
    fn store_record(&self, page: usize) {
        STORED.iter().enumerate().for_each(|(at, byte)| self.store(page * PAGE + at, *byte));
    }
}

#[expect(unsafe_code, reason = "there is no safe way to unmap a file")]
impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing uses it afterwards.
        unsafe { rustix::mm::munmap(self.0.as_ptr().cast_mut().cast(), self.0.len()) }.unwrap();
    }
}

/// A file of zeros, open on both mounts.
fn shared(farm: &Farm, len: usize) -> [File; 2] {
    let files = farm.both("f").map(|path| read_write(&path));
    files[0].set_len(len as u64).unwrap();
    files
}

#[test]
fn two_mounts_that_store_into_alternate_bytes_keep_each_others_stores() {
    let farm = Farm::start();
    let files = shared(&farm, PAGE);
    let together = std::sync::Barrier::new(2);
    let rounds = in_parallel(2, |mount| {
        let mapping = Mapping::of(&files[mount], PAGE);
        let is_whole = |round: &u8| {
            (mount..600).step_by(2).for_each(|at| mapping.store(at, *round));
            together.wait();
            let synced = files[mount].sync_all();
            together.wait();
            let is_whole = synced.is_ok() && (0..600).all(|at| mapping.load(at) == *round);
            together.wait();
            is_whole
        };
        (1..=20).filter(is_whole).count()
    });
    assert_eq!(rounds, [20, 20]);
}

fn record(file: &File, page: usize) -> [u8; 8] {
    let mut found = [0; 8];
    file.read_exact_at(&mut found, (page * PAGE) as u64).unwrap();
    found
}

#[test]
fn another_mounts_write_replaces_the_whole_of_a_store_that_was_not_written_back() {
    let farm = Farm::start();
    let [ours, theirs] = shared(&farm, 20 * PAGE);
    let mapping = Mapping::of(&ours, 20 * PAGE);
    for page in 0..20 {
        mapping.store_record(page);
        theirs.write_all_at(&WRITTEN, (page * PAGE) as u64).unwrap();
        if page % 4 == 3 {
            ours.sync_all().unwrap();
        }
    }
    ours.sync_all().unwrap();
    assert_eq!(Vec::from_iter((0..20).map(|page| record(&theirs, page))), [WRITTEN; 20]);
}

/// Before Linux 6.16 a drop does not wait for such a write-back, so the page can be gone before it ends.
#[test]
fn another_mounts_write_comes_after_a_write_back_that_nobody_waits_for() {
    let farm = Farm::start();
    let [ours, theirs] = shared(&farm, 20 * PAGE);
    let mapping = Mapping::of(&ours, 20 * PAGE);
    for page in 0..20 {
        mapping.store_record(page);
        // This starts the write-back of dirty pages, and drops the others.
        fadvise(&ours, 0, None, Advice::DontNeed).unwrap();
        theirs.write_all_at(&WRITTEN, (page * PAGE) as u64).unwrap();
    }
    ours.sync_all().unwrap();
    assert_eq!(Vec::from_iter((0..20).map(|page| record(&theirs, page))), [WRITTEN; 20]);
}

#[test]
fn a_store_replaces_the_whole_of_another_mounts_write_that_was_not_synced() {
    let farm = Farm::start();
    for round in 0..size(10) {
        let [theirs, ours] = farm.both(&round.to_string()).map(|path| read_write(&path));
        theirs.set_len(PAGE as u64).unwrap();
        theirs.write_all_at(b"buffered", 100).unwrap();
        let mapping = Mapping::of(&ours, PAGE);
        assert_eq!(mapping.load(0), 0);
        theirs.write_all_at(&WRITTEN, 0).unwrap();
        mapping.store_record(0);
        ours.sync_all().unwrap();
        assert_eq!(record(&theirs, 0), STORED);
    }
}

/// The kernel writes them back one by one, which here takes longer than the shard waits for a reader.
#[test]
fn a_write_comes_after_the_stores_in_however_many_dirty_pages() {
    const PAGES: usize = 20_000;
    let lease = Duration::from_millis(500);
    let farm = Farm::on(Cluster::builder().leases(lease, lease * 10_000).start());
    let [ours, theirs] = shared(&farm, PAGES * PAGE);
    let mapping = Mapping::of(&ours, PAGES * PAGE);
    (0..PAGES).for_each(|page| mapping.store_record(page));
    theirs.write_all_at(&WRITTEN, ((PAGES - 1) * PAGE) as u64).unwrap();
    ours.sync_all().unwrap();
    assert_eq!([record(&theirs, PAGES - 2), record(&theirs, PAGES - 1)], [STORED, WRITTEN]);
}

#[test]
fn a_write_that_waits_for_a_takeover_still_comes_after_the_stores() {
    let farm = Farm::start();
    farm.cluster.baton(&["balancer", "off"]);
    let (server, [theirs, ours]) = (farm.cluster.server_of("/work"), shared(&farm, PAGE));
    theirs.write_all_at(b"its next write needs no new grant", 100).unwrap();
    let mapping = Mapping::of(&ours, PAGE);
    mapping.store_record(0);
    farm.cluster.pause(&server);
    theirs.write_all_at(&WRITTEN, 0).unwrap();
    ours.sync_all().unwrap();
    assert_eq!(record(&theirs, 0), WRITTEN);
}

#[test]
fn a_page_that_was_fetched_beside_a_silent_writer_is_ordered_again_once_that_has_woken() {
    let farm = Farm::start();
    let [theirs, ours] = shared(&farm, PAGE);
    let mapping = Mapping::of(&ours, PAGE);
    farm.cluster.pause("mount-0");
    assert_eq!(mapping.load(0), 0);
    farm.cluster.resume("mount-0");
    std::thread::sleep(Duration::from_secs(1));
    mapping.store_record(0);
    theirs.write_all_at(&WRITTEN, 0).unwrap();
    ours.sync_all().unwrap();
    assert_eq!(record(&theirs, 0), WRITTEN);
}

#[test]
fn no_page_is_fetched_beside_a_silent_writer_and_stores_are_ordered_once_that_has_woken() {
    let lease = Duration::from_secs(1);
    let farm = Farm::on(Cluster::builder().leases(lease, lease * 600).start());
    let [theirs, ours] = shared(&farm, PAGE);
    // A write could have been committed by the pause, and a writer with nothing to lose is passed.
    let (mapping, their_mapping) = (Mapping::of(&ours, PAGE), Mapping::of(&theirs, PAGE));
    their_mapping.store(100, b'b');
    farm.cluster.pause("mount-0");
    let loaded = std::thread::scope(|scope| {
        let load = scope.spawn(|| mapping.load(100));
        std::thread::sleep(3 * lease);
        let has_waited = !load.is_finished();
        farm.cluster.resume("mount-0");
        (has_waited, load.join().unwrap())
    });
    assert_eq!(loaded, (true, b'b'));
    mapping.store_record(0);
    theirs.write_all_at(&WRITTEN, 0).unwrap();
    ours.sync_all().unwrap();
    assert_eq!(record(&theirs, 0), WRITTEN);
}

/// A lease is so long here that any wait for one would show.
#[test]
fn mounts_that_fault_store_and_write_without_pause_all_get_on_and_lose_nothing() {
    const PAGES: usize = 64;
    let lease = Duration::from_secs(60);
    let farm = Farm::on(Cluster::builder().leases(lease, lease * 10).start());
    farm.cluster.baton(&["balancer", "off"]);
    let files = shared(&farm, PAGES * PAGE);
    let mappings = files.each_ref().map(|file| Mapping::of(file, PAGES * PAGE));
    let rounds = 4;
    in_parallel(6, |thread| {
        for step in 0..rounds * PAGES {
            let (began, at) = (Instant::now(), step * (2 * thread + 1) % PAGES * PAGE + thread);
            match thread {
                0..4 => mappings[thread % 2].store(at, mappings[thread % 2].load(at) + 1),
                _ => {
                    files[thread % 2].write_all_at(&[(1 + step / PAGES) as u8], at as u64).unwrap()
                }
            }
            assert!(began.elapsed() < lease / 4, "thread {thread} waited {:?}", began.elapsed());
            std::thread::sleep(Duration::from_millis(1));
        }
    });
    let began = Instant::now();
    files.iter().for_each(|file| file.sync_all().unwrap());
    assert!((0..PAGES).all(|page| record(&files[0], page)[..6] == [rounds as u8; 6]));
    assert!(began.elapsed() < lease / 4, "the syncs and reads took {:?}", began.elapsed());
}

#[test]
fn stores_writes_and_truncates_of_two_mounts_take_effect_in_their_order() {
    const LEN: usize = 3 * PAGE;
    let (farm, mut seed) = (Farm::start(), 1u64);
    let mut draw = |below: usize| {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (seed >> 33) as usize % below
    };
    let (files, mut expected) = (shared(&farm, LEN), vec![0; LEN]);
    let mappings = files.each_ref().map(|file| Mapping::of(file, LEN));
    for round in 0..size(30) {
        for _ in 0..10 {
            let (mount, at, byte) = (draw(2), draw(3) * PAGE + draw(2), draw(256) as u8);
            match draw(6) {
                0..3 => mappings[mount].store(at, byte),
                3..5 => files[mount].write_all_at(&[byte], at as u64).unwrap(),
                _ => {
                    [at, LEN].iter().for_each(|len| files[mount].set_len(*len as u64).unwrap());
                    expected[at..].fill(0);
                    continue;
                }
            }
            expected[at] = byte;
        }
        files.iter().for_each(|file| file.sync_all().unwrap());
        assert!(fs::read(farm.there.join("f")).unwrap() == expected, "round {round}");
    }
}

/// Before Linux 6.6 a `write` of a whole page leaves that page in the cache, with no fetch.
#[test]
fn a_store_into_a_page_that_a_write_has_filled_undoes_no_later_write() {
    let farm = Farm::start();
    let [ours, theirs] = shared(&farm, 20 * PAGE);
    let mapping = Mapping::of(&ours, 20 * PAGE);
    for page in 0..20 {
        theirs.write_all_at(b"it is a writer too", 100).unwrap();
        ours.write_all_at(&[0; PAGE], (page * PAGE) as u64).unwrap();
        mapping.store_record(page);
        theirs.write_all_at(&WRITTEN, (page * PAGE) as u64).unwrap();
    }
    ours.sync_all().unwrap();
    assert_eq!(Vec::from_iter((0..20).map(|page| record(&theirs, page))), [WRITTEN; 20]);
}

/// A lease is so long here that any wait for one would show. Before Linux 6.16, each write from the
/// other's mapping can hold up a take-back for two seconds.
#[test]
fn mounts_that_fill_pages_from_each_others_mappings_while_they_store_all_get_on() {
    const PAGES: usize = 8;
    let lease = Duration::from_secs(60);
    let farm = Farm::on(Cluster::builder().leases(lease, lease * 10).start());
    farm.cluster.baton(&["balancer", "off"]);
    let files = shared(&farm, (PAGES + 2) * PAGE);
    let mappings = files.each_ref().map(|file| Mapping::of(file, (PAGES + 2) * PAGE));
    in_parallel(4, |thread| {
        for step in 0..5 * PAGES {
            let (began, mount, at) = (Instant::now(), thread % 2, step % PAGES * PAGE);
            match thread {
                0..2 => mappings[mount].store(at + thread, step as u8),
                _ if step % 4 == 0 => mappings[1 - mount].send(at, &mut &files[mount]).unwrap(),
                _ => files[mount].write_all_at(&[1; PAGE + 100], at as u64).unwrap(),
            }
            assert!(began.elapsed() < lease / 4, "thread {thread} waited {:?}", began.elapsed());
        }
    });
    files.iter().for_each(|file| file.sync_all().unwrap());
}

#[test]
fn the_stores_into_one_page_are_seen_together() {
    let farm = Farm::start();
    let [ours, theirs] = shared(&farm, 2 * PAGE);
    let mapping = Mapping::of(&ours, PAGE);
    for round in 1..=size(30) as u8 {
        theirs.write_all_at(b"another writer", PAGE as u64).unwrap();
        mapping.store_at_once([round, 0, round, 0, round, 0, round, 0]);
        std::thread::scope(|scope| {
            let sync = scope.spawn(|| ours.sync_all().unwrap());
            while !sync.is_finished() {
                let mut word = [0; 8];
                theirs.read_exact_at(&mut word, 0).unwrap();
                assert!(word.iter().step_by(2).all(|byte| *byte == word[0]), "{word:?}");
            }
        });
    }
}

#[test]
fn a_dirty_page_undoes_no_write_however_many_pages_are_mapped_after_it() {
    const LEN: usize = 300 << 20;
    let farm = Farm::start();
    let [ours, theirs] = shared(&farm, LEN);
    let mapping = Mapping::of(&ours, LEN);
    mapping.store(0, b'A');
    assert!((PAGE..LEN).step_by(PAGE).all(|at| mapping.load(at) == 0));
    mapping.store(1, b'A');
    theirs.write_all_at(b"BB", 2).unwrap();
    theirs.sync_all().unwrap();
    ours.sync_all().unwrap();
    let mut found = [0; 4];
    theirs.read_exact_at(&mut found, 0).unwrap();
    assert_eq!(found, *b"AABB");
}

#[test]
fn a_mapping_that_is_larger_than_the_room_for_its_copies_keeps_every_store() {
    const LEN: usize = 288 << 20;
    let farm = Farm::start();
    let [ours, _] = shared(&farm, LEN);
    let mapping = Mapping::of(&ours, LEN);
    in_parallel(3, |thread| {
        for page in (0..LEN).step_by(PAGE).cycle().take(2 * LEN / PAGE) {
            mapping.store(page + thread, mapping.load(page + thread) + 1);
        }
    });
    ours.sync_all().unwrap();
    let found = fs::read(farm.there.join("f")).unwrap();
    assert!(found.chunks(PAGE).all(|page| page[..4] == [2, 2, 2, 0]));
}

#[test]
fn a_write_replaces_an_earlier_store_and_a_store_an_earlier_write() {
    let farm = Farm::start();
    let [file, _] = shared(&farm, PAGE);
    let write_only = File::options().write(true).open(farm.here.join("f")).unwrap();
    let mapping = Mapping::of(&file, PAGE);
    for (at, writer) in [(0, &file), (4, &write_only)] {
        (at..at + 2).for_each(|at| mapping.store(at, b's'));
        writer.write_all_at(b"www", at as u64 + 1).unwrap();
        mapping.store(at + 3, 0);
    }
    file.sync_all().unwrap();
    assert_eq!(fs::read(farm.there.join("f")).unwrap()[..8], *b"sww\0sww\0");
}

#[test]
fn a_counter_in_a_mapping_never_goes_back_while_the_rest_of_its_page_is_changed() {
    let farm = Farm::start();
    let [file, _] = shared(&farm, PAGE);
    let source = read_write(&farm.here.join("source"));
    source.write_all_at(b"c", 0).unwrap();
    let mapping = Mapping::of(&file, PAGE);
    let change = |at: u64| match at % 3 {
        0 => file.write_all_at(b"w", at).unwrap(),
        1 => {
            fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, at, 1).unwrap()
        }
        _ => _ = copy_file_range(&source, Some(&mut 0), &file, Some(&mut { at }), 1).unwrap(),
    };
    std::thread::scope(|scope| {
        let changes = scope.spawn(|| (0..900).for_each(change));
        // Each `stat` makes the kernel drop the page, since its file has just changed.
        let counting = scope.spawn(|| {
            for count in (0..=u8::MAX).cycle().take_while(|_| mapping.load(PAGE - 2) == 0) {
                assert_eq!(mapping.load(PAGE - 1), count);
                mapping.store(PAGE - 1, count.wrapping_add(1));
            }
        });
        while !changes.is_finished() && !counting.is_finished() {
            file.metadata().unwrap();
        }
        mapping.store(PAGE - 2, 1);
    });
    file.sync_all().unwrap();
    assert_eq!(fs::read(farm.there.join("f")).unwrap()[..900], *b"w\0c".repeat(300));
}

#[test]
fn two_mounts_that_store_while_they_truncate_do_not_wait_out_each_others_leases() {
    let lease = Duration::from_secs(20);
    let farm = Farm::on(Cluster::builder().leases(lease, lease * 10).start());
    farm.cluster.baton(&["balancer", "off"]);
    let server = farm.cluster.server_of("/work");
    for round in 0..size(20) {
        let files = farm.both(&round.to_string()).map(|path| read_write(&path));
        files[0].set_len(PAGE as u64).unwrap();
        let mappings = files.each_ref().map(|file| Mapping::of(file, PAGE));
        assert!(files.iter().all(|file| file.metadata().is_ok()));
        // Both truncates begin while their kernels have no page, and one is dirtied during each.
        farm.cluster.pause(&server);
        let began = Instant::now();
        in_parallel(5, |thread| {
            std::thread::sleep(Duration::from_millis(30) * (thread as u32 / 2));
            match thread {
                0 | 1 => files[thread].set_len((2 + thread as u64) * PAGE as u64).unwrap(),
                2 | 3 => mappings[thread - 2].store(thread, 1),
                _ => farm.cluster.resume(&server),
            }
        });
        assert!(began.elapsed() < lease / 2, "round {round} took {:?}", began.elapsed());
    }
}

#[test]
fn appends_through_descriptors_that_could_be_mapped_land_whole() {
    let farm = Farm::start();
    let files = shared(&farm, 0);
    in_parallel(2, |mount| {
        fcntl_setfl(&files[mount], OFlags::APPEND).unwrap();
        let record = [[b'a' + mount as u8; 999].as_slice(), b"\n"].concat();
        (0..100).for_each(|_| (&files[mount]).write_all(&record).unwrap());
    });
    let log = fs::read(farm.there.join("f")).unwrap();
    assert_eq!(log.len(), 200_000);
    assert!(
        log.chunks(1000).all(|it| it[..999].iter().all(|byte| *byte == it[0]) && it[999] == b'\n')
    );
}

/// Before Linux 6.6 a write is also cut wherever a page of its buffer goes missing during the copy.
#[test]
#[expect(
    unsafe_code,
    reason = "there is no safe way to write from a mapping, or to unmap its pages"
)]
fn appends_land_whole_while_a_page_of_their_buffer_keeps_being_unmapped() {
    let farm = Farm::start();
    let files = shared(&farm, 0);
    files.iter().for_each(|file| fcntl_setfl(file, OFlags::APPEND).unwrap());
    let source = farm.cluster.dir().join("source");
    fs::write(&source, [b'w'; 2 * PAGE]).unwrap();
    let buffer = Mapping::of(&read_write(&source), 2 * PAGE);
    // SAFETY: nobody stores into the mapping.
    let record = unsafe { std::slice::from_raw_parts(buffer.0[PAGE - 100].as_ptr(), 200) };
    std::thread::scope(|scope| {
        let appends = scope.spawn(|| (0..500).for_each(|_| (&files[0]).write_all(record).unwrap()));
        let (second_page, advice) = (buffer.0[PAGE].as_ptr(), rustix::mm::Advice::LinuxDontNeed);
        for turn in (0u32..).take_while(|_| !appends.is_finished()) {
            // SAFETY: a shared mapping keeps its bytes.
            unsafe { rustix::mm::madvise(second_page.cast(), PAGE, advice) }.unwrap();
            if turn % 256 == 0 {
                (&files[1]).write_all(b".").unwrap();
            }
        }
    });
    let log = fs::read(farm.there.join("f")).unwrap();
    let runs: Vec<_> = log.split(|byte| *byte == b'.').map(<[u8]>::len).collect();
    assert_eq!((runs.iter().find(|run| *run % 200 != 0), runs.iter().sum()), (None, 100_000));
}

/// Runs a Python script that has `starved(work)`. That starts a process which gets a processor only
/// now and then, because others keep the only one that it may use busy.
pub fn with_starved_callers(farm: &Farm, script: &str) -> String {
    let prelude = r#"
import contextlib, mmap, multiprocessing, os, time
here, there = os.environ["HERE"], os.environ["THERE"]
processor = max(os.sched_getaffinity(0))
def confined(work):
    process = multiprocessing.Process(target=lambda: (os.sched_setaffinity(0, [processor]), work()), daemon=True)
    process.start()
    return process
def spin(parent=os.getpid()):
    while os.getppid() == parent: pass
for _ in range(3): confined(spin)
def starved(work):
    def starve():
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        work()
        # This only hastens its exit, and the root of a user namespace may not do it.
        with contextlib.suppress(PermissionError): os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    return confined(starve)
"#;
    fs::write(farm.cluster.dir().join("starved.py"), [prelude, script].concat()).unwrap();
    farm.bash("python3 $LOCAL/starved.py")
}

/// Before Linux 6.6 each of these appends is cut in two, and is joined by looking at its caller.
#[test]
fn the_appends_of_a_starved_caller_land_whole_and_so_do_those_of_writev() {
    let script = r#"
import fcntl
ours = os.open(f"{here}/log", os.O_RDWR | os.O_CREAT)
theirs = os.open(f"{there}/log", os.O_WRONLY | os.O_APPEND)
fcntl.fcntl(ours, fcntl.F_SETFL, os.O_APPEND)
os.write(theirs, b".")
def append():
    for _ in range(3): os.write(ours, b"w" * 4096), os.writev(ours, [b"v" * 2048] * 2)
writer = starved(append)
while writer.is_alive(): os.write(theirs, b".")
import re
log = open(f"{there}/log", "rb").read()
print(writer.exitcode, [len(run) for run in re.findall(b"w+|v+", log)])
"#;
    let said = with_starved_callers(&Farm::start(), script);
    assert_eq!(said, format!("0 {:?}\n", [4096; 6]));
}

/// The kernel takes over the size in the answer to a creation whenever that caller next runs.
#[test]
fn a_starved_creator_does_not_cut_off_what_is_stored_under_another_name_of_its_file() {
    let script = r#"
os.mkdir(f"{here}/a"), os.mkdir(f"{here}/b")
kept = []
for n in range(4):
    creator = starved(lambda: os.open(f"{there}/a/{n}", os.O_RDWR | os.O_CREAT))
    while not os.path.exists(f"{here}/a/{n}"): time.sleep(0.002)
    os.link(f"{here}/a/{n}", f"{here}/b/{n}"), os.truncate(f"{here}/b/{n}", 4096)
    file = os.open(f"{there}/b/{n}", os.O_RDWR)
    mapping = mmap.mmap(file, 4096)
    mapping[0] = 1
    creator.join(), os.fsync(file)
    kept.append(open(f"{here}/b/{n}", "rb").read(1)[0])
print(kept)
"#;
    assert_eq!(with_starved_callers(&Farm::start(), script), "[1, 1, 1, 1]\n");
}

#[test]
fn a_store_into_what_another_mount_has_just_appended_is_kept() {
    let farm = Farm::start();
    let [ours, theirs] = shared(&farm, 8);
    let mapping = Mapping::of(&ours, PAGE);
    for at in (1..=20).map(|round| round * 100) {
        theirs.write_all_at(b"w", at as u64).unwrap();
        assert_eq!(mapping.load(at), b'w');
        mapping.store(at, b's');
        ours.sync_all().unwrap();
        assert_eq!(text(&theirs).as_bytes()[at], b's');
    }
}

#[test]
fn a_mapping_reaches_as_far_as_stat_has_said() {
    let farm = Farm::start();
    let [ours, theirs] = shared(&farm, PAGE);
    let mapping = Mapping::of(&ours, 21 * PAGE);
    let (_outlet, mut pipe) = std::io::pipe().unwrap();
    for at in (1..=20).map(|page| page * PAGE) {
        theirs.write_all_at(b"w", at as u64).unwrap();
        // A page in the way makes the mount send a notice, and so the kernel ignore its answer.
        mapping.store(0, (at / PAGE) as u8);
        assert_eq!(ours.metadata().unwrap().len(), at as u64 + 1);
        mapping.send(at, &mut pipe).unwrap();
    }
}

/// `cp` and `tar -S` read only what `stat` and `lseek` say is there.
#[test]
fn a_store_into_a_hole_is_data_before_it_is_written_back() {
    let farm = Farm::start();
    let [ours, _] = shared(&farm, 64 * PAGE);
    let mapping = Mapping::of(&ours, 64 * PAGE);
    assert_eq!(ours.metadata().unwrap().blocks(), 0);
    mapping.store(40 * PAGE, b's');
    assert_ne!(ours.metadata().unwrap().blocks(), 0);
    assert_ne!(fs::metadata(farm.here.join("f")).unwrap().blocks(), 0);
    assert_eq!(seek(&ours, SeekFrom::Data(0)), Ok(40 * PAGE as u64));
}

#[test]
fn the_write_back_of_a_store_does_not_undo_a_later_change_of_mtime() {
    let farm = Farm::start();
    let [ours, theirs] = shared(&farm, PAGE);
    let mapping = Mapping::of(&ours, PAGE);
    mapping.store(0, b's');
    ours.set_modified(UNIX_EPOCH).unwrap();
    ours.sync_all().unwrap();
    assert_eq!(theirs.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);
    assert_eq!(record(&theirs, 0)[0], b's');
}

#[test]
fn a_descriptor_that_appends_reads_what_a_mapping_has_just_stored() {
    let farm = Farm::start();
    let [ours, _] = shared(&farm, PAGE);
    let appender = File::options().read(true).append(true).open(farm.here.join("f")).unwrap();
    let mapping = Mapping::of(&ours, PAGE);
    mapping.store_record(0);
    assert_eq!(record(&appender, 0), STORED);
}
