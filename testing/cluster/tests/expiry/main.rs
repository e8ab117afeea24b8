//! A mount that expires while another takes its place, and a mount that loses writes.

mod calls;
mod holders;
mod losses;
mod nodes;

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use baton_test_stores::Disk;
use baton_testing::{Builder, Cluster, eventually, syncfs};
use rustix::fs::{CWD, FallocateFlags, FlockOperation, RenameFlags, XattrFlags, flock};
use rustix::mm::{MapFlags, MsyncFlags, ProtFlags};

const SIZE: usize = 8192;

/// A child that one test starts would inherit another's descriptors, and wait for a frozen mount
/// as it closes them. On some kernels that stops every thread of this process.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

/// A cluster with one directory, `/work`, seen through each of two mounts.
struct Farm {
    cluster: Cluster,
    here: PathBuf,
    there: PathBuf,
    _turn: MutexGuard<'static, ()>,
}

fn turn() -> MutexGuard<'static, ()> {
    ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner)
}

fn farm() -> Farm {
    farm_on(Cluster::builder())
}

fn farm_on(builder: Builder) -> Farm {
    let _turn = turn();
    let cluster = builder.leases(Duration::from_secs(2), Duration::from_secs(6)).start();
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("work"));
    // The lock is at one server, and the files at another.
    cluster.baton(&["balancer", "off"]);
    fs::create_dir_all(here.join("locks")).unwrap();
    cluster.move_to("/work", "server-1");
    cluster.move_to("/work/locks", "server-2");
    Farm { cluster, here, there, _turn }
}

fn read_write(path: &Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

fn lock(work: &Path) -> File {
    let file = read_write(&work.join("locks/job"));
    flock(&file, FlockOperation::LockExclusive).unwrap();
    file
}

/// Another process, which holds the job's lock until this is dropped. The lock is shared, so that its
/// loss stops only that process, and the test itself can carry on.
struct Job(Child);

impl Job {
    fn start(work: &Path) -> Job {
        let spawn = |user| {
            let mut shell = Command::new("sh");
            let shell = shell.args(["-c", "flock --shared 2 && echo && cat"]).uid(user);
            let shell = shell.stderr(read_write(&work.join("locks/job")));
            shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()
        };
        // A mount that cannot see its callers tells them apart by user. A namespace may have only one.
        let mut child = spawn(60_001).or_else(|_| spawn(0)).unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        Job(child)
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.0.wait();
    }
}

fn put(path: &Path, byte: u8) {
    let file = File::create(path).unwrap();
    file.write_all_at(&[byte; SIZE], 0).unwrap();
    file.sync_all().unwrap();
}

#[track_caller]
fn assert_holds(path: &Path, byte: u8) {
    assert!(fs::read(path).unwrap() == [byte; SIZE], "{} has changed", path.display());
}

#[track_caller]
fn assert_eio<T, E: Into<io::Error>>(result: Result<T, E>) {
    assert_eq!(result.map(drop).map_err(|it| it.into().raw_os_error()), Err(Some(libc::EIO)));
}

/// A call by path that waited through an expiry gets `ENOMEM` if it waited in a lookup.
#[track_caller]
fn assert_refused<T, E: Into<io::Error>>(result: Result<T, E>) {
    let errno = result.map(drop).map_err(|it| it.into().raw_os_error());
    assert!(matches!(errno, Err(Some(libc::EIO | libc::ENOMEM))), "{errno:?}");
}

fn truncate(path: &Path, size: i64) -> io::Result<()> {
    let path = std::ffi::CString::new(path.to_str().unwrap()).unwrap();
    #[expect(unsafe_code, reason = "nothing safe truncates by path")]
    // SAFETY: the path outlives the call.
    let failed = unsafe { libc::truncate(path.as_ptr(), size) } != 0;
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Freezes the first mount. It wakes when this is dropped, so that a failed test hangs nobody.
struct Frozen<'a>(&'a Farm);

impl<'a> Frozen<'a> {
    fn new(farm: &'a Farm) -> Frozen<'a> {
        farm.cluster.pause("mount-0");
        Frozen(farm)
    }
}

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        self.0.cluster.resume("mount-0");
    }
}

struct Mapping(*mut std::ffi::c_void);

#[expect(unsafe_code, reason = "there is no safe way to map a file")]
impl Mapping {
    fn of(file: &File) -> Mapping {
        let (anywhere, access) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: a new mapping overlaps nothing.
        Mapping(
            unsafe { rustix::mm::mmap(anywhere, SIZE, access, MapFlags::SHARED, file, 0) }.unwrap(),
        )
    }

    fn store(&self, at: usize, byte: u8) {
        assert!(at < SIZE);
        // SAFETY: it lies within the mapping, to which there are no references.
        unsafe { self.0.cast::<u8>().add(at).write_volatile(byte) }
    }

    /// Has the kernel load the byte, so that what would be `SIGBUS` is `None`.
    fn try_load(&self, at: usize) -> Option<u8> {
        assert!(at < SIZE);
        let ((mut from, to), mut byte) = (io::pipe().unwrap(), [0]);
        // SAFETY: the kernel reads one byte within the mapping.
        (unsafe { libc::write(to.as_raw_fd(), self.0.byte_add(at), 1) } == 1).then(|| {
            from.read_exact(&mut byte).unwrap();
            byte[0]
        })
    }

    /// Has the kernel store the byte, unless that would be `SIGBUS`.
    fn try_store(&self, at: usize, byte: u8) {
        assert!(at < SIZE);
        let (from, mut to) = io::pipe().unwrap();
        to.write_all(&[byte]).unwrap();
        // SAFETY: the kernel writes one byte within the mapping, to which there are no references.
        unsafe { libc::read(from.as_raw_fd(), self.0.byte_add(at), 1) };
    }

    fn sync(&self) -> rustix::io::Result<()> {
        // SAFETY: this is the whole of the mapping.
        unsafe { rustix::mm::msync(self.0, SIZE, MsyncFlags::SYNC) }
    }
}

#[expect(unsafe_code, reason = "there is no safe way to unmap a file")]
impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing uses it afterwards.
        unsafe { rustix::mm::munmap(self.0, SIZE) }.unwrap();
    }
}

#[test]
fn nothing_that_an_expired_mount_began_or_opened_changes_its_successors_files() {
    let farm = farm();
    let (here, there) = (&farm.here, &farm.there);
    // Each in a directory of its own, since the kernel makes one change at a time in a directory.
    let names = ["idle", "mapped", "ftruncate", "truncate", "reopen", "unlink", "rename"];
    for name in names {
        fs::create_dir(here.join(name)).unwrap();
        put(&here.join(name).join("f"), b'0');
    }
    let path = |name: &str| here.join(name).join("f");
    put(&here.join("rename/draft"), b'A');
    let _job = Job::start(here);
    let [idle, waiting] = ["idle", "ftruncate"].map(|name| read_write(&path(name)));
    let reader = File::open(path("idle")).unwrap();
    let mapping = Mapping::of(&read_write(&path("mapped")));
    mapping.store(0, b'A');

    std::thread::scope(|scope| {
        let frozen = Frozen::new(&farm);
        let by_descriptor = scope.spawn(|| waiting.set_len(1));
        let calls = [
            scope.spawn(|| truncate(&path("truncate"), 1)),
            scope.spawn(|| File::create(path("reopen")).map(drop)),
            scope.spawn(|| fs::remove_file(path("unlink"))),
            scope.spawn(|| fs::rename(here.join("rename/draft"), path("rename"))),
        ];
        let _successor = lock(there);
        names.iter().for_each(|name| put(&there.join(name).join("f"), b'B'));
        drop(frozen);
        assert_eio(by_descriptor.join().unwrap());
        calls.into_iter().for_each(|call| assert_refused(call.join().unwrap()));
    });

    assert_eio(idle.write_at(b"A", 0));
    assert_eio(idle.set_len(1));
    assert_eio(rustix::fs::fallocate(&idle, FallocateFlags::ZERO_RANGE, 0, 10));
    let source = File::open(here.join("rename/draft")).unwrap();
    assert_eio(rustix::fs::copy_file_range(&source, None, &idle, None, 10));
    for old in [&idle, &reader] {
        assert_eio(old.set_permissions(Permissions::from_mode(0o700)));
        assert_eio(old.set_modified(SystemTime::UNIX_EPOCH));
        assert_eio(rustix::fs::fsetxattr(old, "user.by", b"A", XattrFlags::empty()));
    }
    assert_eio(flock(&reader, FlockOperation::LockExclusive));
    // The kernel writes the old mapping's pages back through the descriptor that was mapped last.
    let newer = Mapping::of(&read_write(&path("mapped")));
    mapping.try_store(1, b'A');
    assert_eio(mapping.sync());
    // The successor has made the file anew, so it lacks nothing.
    newer.sync().unwrap();
    drop((mapping, newer));
    names.iter().for_each(|name| assert_holds(&there.join(name).join("f"), b'B'));

    // The mount carries on, also with the old descriptors still open.
    assert_eq!(reader.read_at(&mut [0; SIZE], 0).unwrap(), SIZE);
    fs::set_permissions(path("idle"), Permissions::from_mode(0o600)).unwrap();
    put(&path("idle"), b'C');
    assert_holds(&there.join("idle/f"), b'C');
    // The lost stores do not ride along with a later one in the same page.
    Mapping::of(&read_write(&path("mapped"))).store(2, b'B');
    assert_holds(&there.join("mapped/f"), b'B');
    let mut shell = Command::new("sh");
    assert!(
        shell
            .current_dir(here)
            .args(["-c", "echo on > new && mv new newer"])
            .status()
            .unwrap()
            .success()
    );
    assert_eq!(fs::read_to_string(there.join("newer")).unwrap(), "on\n");
}

#[test]
fn a_mount_whose_queue_is_never_empty_carries_on_after_an_expiry() {
    let farm = farm();
    let (read, written) = (farm.here.join("read"), farm.here.join("written"));
    File::create(&read).unwrap().set_len(1 << 20).unwrap();
    // Its reads bypass the page cache, and each keeps one of the mount's few readers busy.
    let (file, has_begun) = (read_write(&read), std::sync::Barrier::new(65));
    let (_job, is_busy) = (Job::start(&farm.here), AtomicBool::new(true));
    std::thread::scope(|scope| {
        for _ in 0..64 {
            scope.spawn(|| {
                let (began, mut buffer) = (std::time::Instant::now(), vec![0; 1 << 20]);
                has_begun.wait();
                while is_busy.load(Relaxed) {
                    drop(file.read_at(&mut buffer, 0));
                    assert!(began.elapsed().as_secs() < 30, "the mount has not carried on");
                }
            });
        }
        has_begun.wait();
        farm.cluster.baton(&["evict", "mount-0"]);
        // The first call may come before the mount has learned of its expiry.
        let outcome = fs::write(&written, "on").or_else(|_| fs::write(&written, "on"));
        is_busy.store(false, Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn no_new_name_or_mapped_page_hides_a_lost_write() {
    let farm = farm();
    let (here, there) = (&farm.here, &farm.there);
    for dir in ["renamed/deep", "linked", "sound", "mapped"] {
        fs::create_dir_all(here.join(dir)).unwrap();
    }
    ["a", "b", "page", "draft", "mapped/f"].iter().for_each(|name| put(&here.join(name), b'0'));
    fs::rename(here.join("a"), here.join("renamed/deep/a")).unwrap();
    fs::hard_link(here.join("b"), here.join("linked/b")).unwrap();
    // Stores are committed before their file is published, as writes are.
    let mappings = ["draft", "mapped/f"].map(|name| Mapping::of(&read_write(&here.join(name))));
    (0..SIZE).for_each(|at| mappings[0].store(at, b'A'));
    fs::rename(here.join("draft"), here.join("scene")).unwrap();
    (0..SIZE).for_each(|at| mappings[1].store(at, b'A'));
    fs::rename(here.join("mapped"), here.join("shown")).unwrap();
    let files = ["renamed/deep/a", "b", "page"].map(|name| read_write(&here.join(name)));
    let _job = Job::start(here);
    files.iter().for_each(|file| file.write_all_at(b"lost", 0).unwrap());
    let frozen = Frozen::new(&farm);
    let _successor = lock(there);
    drop(frozen);
    assert_eio(files[0].write_at(b"late", 0));
    drop((files, mappings));

    ["scene", "shown/f"].iter().for_each(|name| assert_holds(&there.join(name), b'A'));
    assert_eio(File::open(here.join("page")).and_then(|file| file.sync_all()));
    assert_eio(fs::rename(here.join("renamed"), here.join("final")));
    assert_eio(fs::rename(here.join("linked"), here.join("final")));
    fs::rename(here.join("sound"), here.join("final")).unwrap();

    let page = read_write(&here.join("page"));
    assert_eq!(Mapping::of(&page).try_load(0), None);
    page.write_all_at(b"l", 0).unwrap();
    assert_eq!(Mapping::of(&page).try_load(100), None);
    assert_eio(page.sync_all());
    assert_eio(page.sync_all());
}

#[test]
fn a_dirty_page_does_not_undo_what_another_mount_has_synced_beside_its_stores() {
    let farm = farm();
    for is_frozen in [false, true] {
        let [here, there] = [&farm.here, &farm.there].map(|it| it.join(is_frozen.to_string()));
        put(&there, b'0');
        assert_holds(&here, b'0');
        let mapping = Mapping::of(&read_write(&here));
        [0, 2, 200, 4000].into_iter().for_each(|at| mapping.store(at, b'A'));
        let frozen = is_frozen.then(|| Frozen::new(&farm));
        let theirs = read_write(&there);
        theirs.write_all_at(&[b'B'; 3000], 100).unwrap();
        theirs.sync_all().unwrap();
        drop(frozen);

        let mut expected = [b'0'; SIZE];
        if is_frozen {
            // The write has waited for the mount to expire.
            assert_eio(mapping.sync());
        } else {
            mapping.sync().unwrap();
            [0, 2, 4000].into_iter().for_each(|at| expected[at] = b'A');
        }
        expected[100..3100].fill(b'B');
        assert!(fs::read(&there).unwrap() == expected, "frozen: {is_frozen}");
    }
}

#[test]
fn a_mount_that_is_frozen_for_less_than_a_write_lease_keeps_its_stores_and_undoes_nothing() {
    let _turn = turn();
    let lease = Duration::from_secs(1);
    let cluster = Cluster::builder().leases(lease, lease * 600).start();
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("f"));
    put(&there, b'0');
    let (mapping, theirs) = (Mapping::of(&read_write(&here)), read_write(&there));
    [0, 200, 6000].into_iter().for_each(|at| mapping.store(at, b'A'));
    cluster.pause("mount-0");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            theirs.write_all_at(&[b'B'; 3000], 100).unwrap();
            [5000, SIZE as u64].into_iter().for_each(|len| theirs.set_len(len).unwrap());
        });
        std::thread::sleep(3 * lease);
        cluster.resume("mount-0");
    });
    mapping.sync().unwrap();
    let expected = [&b"A"[..], &[b'0'; 99], &[b'B'; 3000], &[b'0'; 1900], &[0; SIZE - 5000]];
    assert!(fs::read(&there).unwrap() == expected.concat());
}

#[test]
fn two_mounts_that_truncate_a_file_with_dirty_pages_do_not_wait_out_each_others_leases() {
    let (_turn, lease) = (turn(), Duration::from_secs(8));
    let cluster = Cluster::builder().leases(lease, lease * 10).start();
    put(&cluster.mount(0).join("f"), b'0');
    let together = &std::sync::Barrier::new(2);
    let slowest = std::thread::scope(|scope| {
        let mounts = [0, 1].map(|mount| {
            let file = read_write(&cluster.mount(mount).join("f"));
            scope.spawn(move || {
                let mapping = Mapping::of(&file);
                let round = |round| {
                    mapping.store(mount * SIZE / 2, round as u8);
                    together.wait();
                    let began = std::time::Instant::now();
                    file.set_len(SIZE as u64 + round).unwrap();
                    began.elapsed()
                };
                (1..6).map(round).max().unwrap()
            })
        });
        mounts.map(|mount| mount.join().unwrap())
    });
    assert!(slowest.iter().all(|took| *took < lease / 2), "{slowest:?}");
}

#[test]
fn an_evicted_mount_changes_nothing_through_an_old_descriptor() {
    let farm = farm();
    let [here, there] = [&farm.here, &farm.there].map(|work| work.join("f"));
    put(&here, b'0');
    let (_job, idle) = (Job::start(&farm.here), read_write(&here));
    farm.cluster.baton(&["evict", "mount-0"]);
    let _successor = lock(&farm.there);
    put(&there, b'B');
    assert_eio(idle.set_len(1));
    assert_eio(idle.write_at(b"A", 0));
    assert_holds(&there, b'B');
    put(&here, b'C');
}

#[test]
fn a_lost_write_fails_every_sync_and_publication_until_its_file_is_rewritten_or_removed() {
    let farm = farm();
    let (here, there) = (&farm.here, &farm.there);
    fs::create_dir_all(here.join("take/deep")).unwrap();
    let (scene, draft, frame) =
        (here.join("scene"), here.join("draft"), here.join("take/deep/frame"));
    put(&scene, b'0');
    let files = [&draft, &frame].map(|path| read_write(path));
    let _job = Job::start(here);
    // These stay in the buffer for half a read lease.
    files.iter().for_each(|file| file.write_all_at(&[b'A'; SIZE], 0).unwrap());
    let frozen = Frozen::new(&farm);
    let _successor = lock(there);
    drop(frozen);
    // Once this has failed, the mount knows. Until then even an `open` for reading may be refused.
    assert_eio(files[0].write_at(b"late", 0));
    drop(files);

    for _ in 0..2 {
        assert_eio(File::open(&draft));
        assert_eio(read_write(&draft).sync_all());
        assert_eio(syncfs(here));
        assert_eio(fs::rename(&draft, &scene));
        assert_eio(rustix::fs::renameat_with(CWD, &scene, CWD, &draft, RenameFlags::EXCHANGE));
        assert_eio(fs::hard_link(&draft, here.join("linked")));
        assert_eio(fs::rename(here.join("take"), here.join("final")));
    }
    assert_holds(&there.join("scene"), b'0');
    assert_eq!(farm.cluster.log("mount-0").matches("unsynced changes were lost").count(), 2);

    put(&draft, b'A');
    fs::rename(&draft, &scene).unwrap();
    assert_holds(&there.join("scene"), b'A');
    assert_eio(syncfs(here));
    fs::remove_file(there.join("take/deep/frame")).unwrap();
    eventually("the closed file is forgotten", || syncfs(here).is_ok());
    fs::rename(here.join("take"), here.join("final")).unwrap();
}

#[test]
fn on_a_full_store_a_rename_leaves_the_synced_file_and_the_draft_can_be_removed() {
    let (_turn, disk) = (turn(), Disk::new(96));
    let cluster = Cluster::builder().option("--store", disk.path().to_str().unwrap()).start();
    let (scene, draft) = (cluster.mount(0).join("scene"), cluster.mount(0).join("draft"));
    put(&scene, b'0');
    let file = read_write(&draft);
    let ballast = disk.path().join("ballast");
    let room = rustix::fs::statvfs(cluster.mount(0)).map(|it| it.f_bavail * it.f_frsize).unwrap();
    rustix::fs::fallocate(read_write(&ballast), FallocateFlags::empty(), 0, room).unwrap();
    // The first that returns and then finds no room is kept.
    let mut offset = 0;
    while file.write_all_at(&vec![b'A'; 1 << 20], offset).is_ok() && offset < 96 << 20 {
        offset += 1 << 20;
    }
    drop(file);

    for _ in 0..2 {
        assert_eq!(fs::rename(&draft, &scene).unwrap_err().raw_os_error(), Some(libc::ENOSPC));
        assert_eq!(syncfs(&cluster.mount(0)).unwrap_err().raw_os_error(), Some(libc::ENOSPC));
    }
    assert_holds(&cluster.mount(1).join("scene"), b'0');
    fs::remove_file(&draft).unwrap();
    eventually("the closed file is forgotten", || syncfs(&cluster.mount(0)).is_ok());
}

#[test]
fn a_mapping_that_waits_for_its_server_holds_up_only_the_rename_of_its_own_directory() {
    rename_beside_a_mapping_that_waits(|_| {});
}

/// Before Linux 6.16 such a page counts as clean, and can be dropped at once.
#[test]
fn so_does_one_whose_write_back_had_begun_already() {
    rename_beside_a_mapping_that_waits(start_write_back);
}

/// Such a kernel then tells the mount nothing of the write-back.
#[test]
fn and_one_whose_write_back_a_truncate_holds_back() {
    rename_beside_a_mapping_that_waits(|file| {
        let cut = file.try_clone().unwrap();
        std::thread::spawn(move || cut.set_len(2 * SIZE as u64));
        std::thread::sleep(Duration::from_secs(1));
        start_write_back(file);
    });
}

/// As the kernel's flusher does.
fn start_write_back(file: &File) {
    #[expect(unsafe_code, reason = "nothing safe only starts a write-back")]
    // SAFETY: it takes no pointer.
    let outcome =
        unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    assert_eq!(outcome, 0);
}

fn rename_beside_a_mapping_that_waits(after_the_store: impl FnOnce(&File)) {
    let _turn = turn();
    // The successor of the file's server changes nothing for a read lease, which outlasts the test.
    let cluster =
        Cluster::builder().leases(Duration::from_secs(48), Duration::from_secs(600)).start();
    let here = cluster.mount(1);
    cluster.baton(&["balancer", "off"]);
    ["other", "own", "far"].into_iter().for_each(|dir| fs::create_dir(here.join(dir)).unwrap());
    let far =
        ["server-1", "server-2"].into_iter().find(|it| *it != cluster.server_of("/")).unwrap();
    cluster.move_to("/far", far);
    put(&here.join("far/cache"), 1);
    fs::rename(here.join("far/cache"), here.join("own/cache")).unwrap();
    let ours = read_write(&here.join("own/cache"));
    let mapping = Mapping::of(&ours);
    mapping.store(1, 3);
    cluster.pause(far);
    after_the_store(&ours);

    let (other, own) = std::thread::scope(|scope| {
        let rename = |dir: &str| {
            let (from, to) = (here.join(dir), here.join(format!("{dir}.done")));
            scope.spawn(move || fs::rename(from, to))
        };
        let other = rename("other");
        let has_returned = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            eventually("the other directory is renamed", || other.is_finished());
        }));
        let own = rename("own");
        std::thread::sleep(Duration::from_secs(1));
        let is_waiting = !own.is_finished();
        // This is what ends the waits, whether or not the test has failed.
        cluster.kill("mount-1");
        (has_returned.is_ok() && other.join().unwrap().is_ok(), is_waiting)
    });
    assert!(other, "a rename waited for a file that it does not publish");
    assert!(own, "a directory was published without the stores into a file in it");
}
