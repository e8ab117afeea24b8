//! `sync` and `syncfs`, on a real mount of a file system that only counts. Some kernels send a
//! request for them and others do not, so these tests matter on both kinds.
#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{scope, sleep, spawn};
use std::time::Duration;

use baton_fuse::*;
use baton_protocol::{Inode, Kind};

const FILE: NodeId = NodeId(2);
const PAGE: usize = 4096;
const SIZE: usize = 1 << 30;
const LONG: Duration = Duration::from_secs(600);
const CALLERS: usize = 4;

#[derive(Default)]
struct State {
    /// The places that have been written, and how many of them a sync has covered.
    accepted: BTreeSet<u64>,
    durable: usize,
    failures: Vec<Errno>,
    lasting_failure: Option<Errno>,
    /// While it is `Some`, the answers to writes and truncates collect here.
    held: Option<Vec<Box<dyn FnOnce() + Send>>>,
}

type Shared = Arc<Mutex<State>>;

struct Counting {
    dir: tempfile::TempDir,
    state: Shared,
    /// In `/sys`.
    device: String,
}

impl Counting {
    fn mount() -> Counting {
        let dir = tempfile::tempdir().unwrap();
        let options = MountOptions { name: "test", ..MountOptions::default() };
        let session = Arc::new(Session::mount(dir.path(), &options).unwrap());
        let state = Shared::default();
        let shared = state.clone();
        let write_backs = session.write_backs.clone();
        session.serve_syncs(move |sync, reply| {
            let all = write_backs.as_ref().unwrap();
            match all.wait_for_release(FILE, Duration::MAX).and_then(|()| all.wait_for(&[FILE])) {
                Ok(()) => answer(&shared, sync, reply),
                Err(error) => reply.error(error),
            }
        });
        for (session, state) in std::iter::repeat_n((session, state.clone()), 2) {
            spawn(move || {
                session.serve(|| (), |request, reply, ()| answer(&state, request, reply))
            });
        }
        let number = dir.path().metadata().unwrap().dev();
        let device = format!("{}:{}", libc::major(number), libc::minor(number));
        Counting { dir, state, device }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn open(&self) -> File {
        File::options().read(true).write(true).open(self.dir.path().join("file")).unwrap()
    }

    fn syncfs(&self) -> Result<(), Errno> {
        rustix::fs::syncfs(File::open(self.dir.path()).unwrap())
    }

    /// What the kernel does unasked, every few seconds and when it is short of memory.
    fn write_back_and_reclaim_the_device(&self) {
        let name = fs::read_link(format!("/sys/dev/block/{}", self.device)).unwrap();
        let device = File::open(format!("/dev/{}", name.file_name().unwrap().display())).unwrap();
        let _ = device.sync_data();
        rustix::fs::fadvise(&device, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }

    fn assert_covers_earlier_writes(&self, rounds: usize, sync: impl Fn() + Sync) {
        let next = AtomicU64::new(0);
        in_parallel(|| {
            let file = self.open();
            for _ in 0..rounds {
                file.write_at(b"x", next.fetch_add(1, Relaxed)).unwrap();
                let accepted = self.state().accepted.len();
                sync();
                assert!(self.state().durable >= accepted);
            }
        });
    }

    /// Lets the held answers go a moment after `syncfs` has begun. It must cover all these pages.
    fn assert_syncfs_waits_for(&self, pages: usize) {
        scope(|scope| {
            scope.spawn(|| {
                sleep(Duration::from_secs(1));
                let held = self.state().held.take().unwrap();
                held.into_iter().for_each(|answer| answer());
            });
            self.syncfs().unwrap();
            let durable = self.state().durable;
            assert_eq!(durable, pages);
        });
    }
}

impl Drop for Counting {
    fn drop(&mut self) {
        let _ = unmount(self.dir.path());
    }
}

fn answer(shared: &Shared, request: Request, reply: Reply) {
    let attr = |node: NodeId| {
        let kind = if node == FILE { Kind::File } else { Kind::Directory };
        Inode {
            ino: node.ino(),
            kind,
            mode: 0o755,
            nlink: 1,
            size: SIZE as u64,
            ..Inode::default()
        }
    };
    let handle = HandleId(reply.id().0);
    let opened = Opened { handle, direct: false, flush_on_close: false };
    let unless_held = |answer: Box<dyn FnOnce() + Send>| {
        let mut state = shared.lock().unwrap();
        if let Some(held) = &mut state.held {
            return held.push(answer);
        }
        drop(state);
        answer()
    };
    let shared = shared.clone();
    match request.operation {
        Operation::Lookup { .. } => reply.entry(&Entry::cached_for(LONG, FILE, attr(FILE))),
        Operation::GetAttr { .. } => reply.attr(&attr(request.node), LONG),
        Operation::Open { .. } | Operation::OpenDir => reply.opened(&opened),
        Operation::Read { size, .. } | Operation::Fetch { size, .. } => {
            reply.data(&vec![0; size as usize])
        }
        Operation::SetAttr(_) => unless_held(Box::new(move || reply.attr(&attr(FILE), LONG))),
        Operation::Write(Piece { offset, data, .. })
        | Operation::WriteBack(Piece { offset, data, .. }) => unless_held(Box::new(move || {
            shared.lock().unwrap().accepted.extend((data[0] != 0).then_some(offset));
            reply.count(data.len() as u32)
        })),
        Operation::SyncFs => {
            let covered = shared.lock().unwrap().accepted.len();
            spawn(move || {
                sleep(Duration::from_millis(covered as u64 % 3));
                let mut state = shared.lock().unwrap();
                match state.failures.pop().or(state.lasting_failure) {
                    Some(error) => reply.error(error),
                    None => {
                        state.durable = state.durable.max(covered);
                        reply.done()
                    }
                }
            });
        }
        _ => reply.error(Errno::NOSYS),
    }
}

fn in_parallel(work: impl Fn() + Sync) {
    scope(|scope| (0..CALLERS).for_each(|_| _ = scope.spawn(&work)));
}

/// A process that has a file mapped. It is not this one, since a store can wait for a write-back with
/// its address space locked, and the threads that are to answer may need that lock.
struct Mapping(libc::pid_t);

impl Mapping {
    /// Stores into every second page, so that each is written back by a request of its own.
    fn with_dirty_pages(file: &File, pages: usize) -> Mapping {
        assert!(2 * pages * PAGE <= SIZE);
        let (anywhere, access) = (std::ptr::null_mut(), libc::PROT_READ | libc::PROT_WRITE);
        let mut status = 0;
        // SAFETY: the child only makes system calls, stores within its new mapping, and never returns.
        let child = unsafe {
            let child = libc::fork();
            if child == 0 {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                let start =
                    libc::mmap(anywhere, SIZE, access, libc::MAP_SHARED, file.as_raw_fd(), 0);
                libc::syscall(libc::SYS_close_range, 0, u32::MAX, 0);
                (0..pages)
                    .for_each(|page| start.cast::<u8>().add(2 * page * PAGE).write_volatile(1));
                libc::kill(libc::getpid(), libc::SIGSTOP);
                libc::_exit(0);
            }
            assert!(child > 0 && libc::waitpid(child, &mut status, libc::WUNTRACED) == child);
            child
        };
        assert!(libc::WIFSTOPPED(status));
        Mapping(child)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the process is our child, and nobody else waits for it.
        unsafe {
            libc::kill(self.0, libc::SIGKILL);
            libc::waitpid(self.0, std::ptr::null_mut(), 0);
        }
    }
}

#[test]
fn each_of_several_callers_of_syncfs_waits_for_what_was_written_before_it_began() {
    let mount = Counting::mount();
    mount.assert_covers_earlier_writes(200, || mount.syncfs().unwrap());
}

#[test]
#[ignore = "it waits for every mount of the machine, so it is for `scripts/in-kernel`"]
fn each_of_several_callers_of_sync_waits_for_what_was_written_before_it_began() {
    Counting::mount().assert_covers_earlier_writes(25, rustix::fs::sync);
}

#[test]
fn the_kernels_own_write_back_does_not_make_a_later_syncfs_miss() {
    let mount = Counting::mount();
    let file = mount.open();
    for round in 1..=20 {
        mount.write_back_and_reclaim_the_device();
        file.write_at(b"x", round as u64).unwrap();
        mount.syncfs().unwrap();
        assert_eq!(mount.state().durable, round);
    }
}

#[test]
fn a_lasting_failure_reaches_every_caller_every_time_and_ends_when_it_is_mended() {
    let mount = Counting::mount();
    mount.state().lasting_failure = Some(Errno::NOSPC);
    in_parallel(|| {
        let root = File::open(mount.dir.path()).unwrap();
        (0..50).for_each(|_| assert_eq!(rustix::fs::syncfs(&root), Err(Errno::NOSPC)));
    });
    mount.state().lasting_failure = None;
    // The kernel's own write-back may have met the failure since, and that is told once.
    assert_eq!(mount.syncfs().or_else(|_| mount.syncfs()), Ok(()));
}

#[test]
fn a_failure_that_is_told_once_is_not_used_up_by_the_kernels_own_write_back() {
    let mount = Counting::mount();
    mount.state().failures.push(Errno::IO);
    (0..2).for_each(|_| mount.write_back_and_reclaim_the_device());
    assert_eq!([mount.syncfs(), mount.syncfs()], [Err(Errno::IO), Ok(())]);
}

#[test]
fn syncfs_reports_a_failure_even_when_the_mount_has_left_its_mount_point() {
    let mount = Counting::mount();
    let file = mount.open();
    unmount(mount.dir.path()).unwrap();
    mount.state().lasting_failure = Some(Errno::IO);
    (0..3).for_each(|_| assert_eq!(rustix::fs::syncfs(&file), Err(Errno::IO)));
}

#[test]
fn syncfs_waits_for_stores_into_a_mapping() {
    let mount = Counting::mount();
    let _mapping = Mapping::with_dirty_pages(&mount.open(), 10);
    mount.state().held = Some(Vec::new());
    mount.assert_syncfs_waits_for(10);
}

#[test]
fn syncfs_waits_for_stores_that_a_truncate_holds_back() {
    let mount = Counting::mount();
    let file = mount.open();
    let _mapping = Mapping::with_dirty_pages(&file, 10);
    mount.state().held = Some(Vec::new());
    scope(|scope| {
        scope.spawn(|| file.set_len(SIZE as u64).unwrap());
        while mount.state().held.as_ref().unwrap().is_empty() {
            sleep(Duration::from_millis(1));
        }
        mount.assert_syncfs_waits_for(10);
    });
}

#[test]
#[ignore = "it takes most of the machine's room for dirty pages, so it is for `scripts/in-kernel`"]
fn syncfs_waits_for_more_write_backs_than_the_kernel_sends_at_once() {
    const PAGES: usize = 4 * 8192 + 100;
    let mount = Counting::mount();
    // Otherwise Linux lets a FUSE mount have only a small share of the machine's dirty pages.
    for (setting, percent) in [("max_ratio", "100"), ("min_ratio", "60")] {
        fs::write(format!("/sys/class/bdi/{}-fuseblk/{setting}", mount.device), percent).unwrap();
    }
    let _mapping = Mapping::with_dirty_pages(&mount.open(), PAGES);
    mount.state().held = Some(Vec::new());
    mount.assert_syncfs_waits_for(PAGES);
}

#[test]
fn an_unmount_syncs_and_frees_the_loop_device() {
    let mount = Counting::mount();
    // It counts how often any disk has been attached or detached.
    let read = || fs::read_to_string(format!("/sys/dev/block/{}/diskseq", mount.device)).unwrap();
    let attached = read();
    mount.open().write_at(b"x", 0).unwrap();
    unmount(mount.dir.path()).unwrap();
    let is_freed = |_| {
        sleep(Duration::from_millis(10));
        read() != attached
    };
    assert!((0..6000).any(is_freed));
    assert_eq!(mount.state().durable, 1);
}
