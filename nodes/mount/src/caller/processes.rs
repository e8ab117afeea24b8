//! The process behind a thread, its descriptors and descendants, the working directories, and the threads
//! that are held up.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use baton_fuse::{Descriptor, Device, Errno, NodeId};
use baton_protocol::Name;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The [`field`] that says whether a thread runs or sleeps.
pub(super) const STATE: usize = 3;
const STARTED: usize = 22;

/// In the ticks since the machine's start by which `/proc` dates a process.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Moment(pub u64);

impl Moment {
    pub fn now() -> Moment {
        let (now, ticks) =
            (clock_gettime(ClockId::Boottime), rustix::param::clock_ticks_per_second());
        Moment(now.tv_sec as u64 * ticks + now.tv_nsec as u64 * ticks / 1_000_000_000)
    }
}

/// Stands for our pid and time namespaces, outside which our ids and times mean nothing.
pub fn namespace() -> u64 {
    let number = |kind| fs::metadata(format!("/proc/self/ns/{kind}")).map_or(0, |it| it.ino());
    number("pid") << 32 | number("time")
}

/// Whether the process is known to have neither our mounts nor our network.
pub fn is_contained(process: u32) -> bool {
    ["mnt", "net"].into_iter().all(|kind| {
        let of = |whom: u32| fs::read_link(format!("/proc/{whom}/ns/{kind}")).ok();
        of(std::process::id()).zip(of(process)).is_some_and(|(ours, its)| ours != its)
    })
}

/// A field of a thread's `stat`, by its number in proc(5).
pub(super) fn field(stat: &str, number: usize) -> Option<&str> {
    // The third follows the command's name, which may itself hold anything.
    stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)
}

/// A line of a thread's `status`, or of a descriptor's `fdinfo`.
pub(super) fn entry<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(":\t"))
}

/// The same, if it is a decimal number.
pub(super) fn number<T: std::str::FromStr>(lines: &str, name: &str) -> Option<T> {
    entry(lines, name)?.parse().ok()
}

pub fn process_of(thread: u32) -> Option<u32> {
    number(&read_about(thread, "status")?, "Tgid")
}

/// `None` for the first of our pid namespace too.
pub fn parent_of(process: u32) -> Option<u32> {
    number(&read_about(process, "status")?, "PPid").filter(|it| *it != 0)
}

/// Its process group.
pub fn group_of(process: u32) -> Option<u32> {
    first_number(&read_about(process, "status")?, "NSpgid")
}

/// Whether it cannot have its session from this parent, as when that has adopted it.
pub fn is_adopted(child: u32, parent: u32) -> bool {
    let [own, parents] =
        [child, parent].map(|it| first_number(&read_about(it, "status")?, "NSsid"));
    own != Some(child) && own != parents
}

/// Of those that each pid namespace has, ours.
fn first_number(status: &str, name: &str) -> Option<u32> {
    entry(status, name)?.split('\t').next()?.parse().ok()
}

/// Whether any of the process's user ids is this one.
pub fn runs_as(process: u32, user: u32) -> bool {
    let status = read_about(process, "status").unwrap_or_default();
    entry(&status, "Uid").is_some_and(|ids| ids.split('\t').any(|it| it.parse() == Ok(user)))
}

/// The soft `RLIMIT_LOCKS` of a thread's process, unless it has none.
pub fn limit_on_locks(thread: u32) -> Option<u64> {
    let limits = read_about(thread, "limits")?;
    limits.split_once("Max file locks")?.1.split_whitespace().next()?.parse().ok()
}

/// What `ps` calls the process.
pub fn name_of(process: u32) -> String {
    read_about(process, "comm").unwrap_or_default().trim_end().into()
}

/// A thread's descriptors, by the inode numbers of their files.
pub struct Descriptors {
    thread: u32,
    by_ino: FxHashMap<u64, Vec<u32>>,
    /// Those of `O_PATH`, through which nothing can be locked.
    pointers: Vec<(u64, u32)>,
    /// The files that it watches by inotify: the kernel's own number of the device, and that of the inode.
    watched: FxHashSet<(u64, u64)>,
    /// One is of a socket in which descriptors wait to be received, or of a ring of io_uring that keeps some.
    pub has_any_in_flight: bool,
}

impl Descriptors {
    /// `None` if we may not look.
    pub fn of(thread: u32) -> Option<Descriptors> {
        let mut by_ino = FxHashMap::<u64, Vec<u32>>::default();
        let (mut pointers, mut watched, mut has_any_in_flight) =
            (Vec::new(), FxHashSet::default(), false);
        for entry in fs::read_dir(format!("/proc/{thread}/fdinfo")).ok()?.flatten() {
            let info = fs::read_to_string(entry.path()).unwrap_or_default();
            let count =
                |line| ["scm_fds:", "UserFiles:"].iter().find_map(|it| str::strip_prefix(line, it));
            has_any_in_flight |= info.lines().filter_map(count).any(|it| it.trim() != "0");
            watched.extend(info.lines().filter_map(|line| {
                let words = line.strip_prefix("inotify ")?.split(' ');
                let hex = |name| {
                    u64::from_str_radix(words.clone().find_map(|it| it.strip_prefix(name))?, 16)
                        .ok()
                };
                hex("sdev:").zip(hex("ino:"))
            }));
            let flags = self::entry(&info, "flags").and_then(|it| i32::from_str_radix(it, 8).ok());
            let ino = number(&info, "ino");
            let number = entry.file_name().to_str().and_then(|it| it.parse().ok());
            if flags.is_some_and(|it| it & libc::O_PATH != 0) {
                pointers.extend(ino.zip(number));
            } else if let Some((ino, number)) = ino.zip(number) {
                by_ino.entry(ino).or_default().push(number);
            }
        }
        Some(Descriptors { thread, by_ino, pointers, watched, has_any_in_flight })
    }

    /// The same, but those of another of its process's threads if this one has ended, as a first thread may.
    pub fn of_process(thread: u32) -> Option<Descriptors> {
        let own = Descriptors::of(thread)?;
        let others = own.by_ino.is_empty().then(|| numbers(format!("/proc/{thread}/task")));
        let mut others = others.into_iter().flatten().filter_map(Descriptors::of);
        Some(others.find(|it| !it.by_ino.is_empty()).unwrap_or(own))
    }

    /// The tables that other threads of its process have to themselves.
    pub fn others_of(&self, process: u32) -> Vec<Descriptors> {
        let is_apart = |it: &u32| !baton_fuse::share_their_descriptors([self.thread, *it]);
        let threads = numbers(format!("/proc/{process}/task"));
        threads.filter(is_apart).filter_map(Descriptors::of).collect()
    }

    pub fn inos(&self) -> impl Iterator<Item = u64> {
        self.by_ino.keys().copied()
    }

    /// The same with the files that it only points at or watches.
    pub fn all_inos(&self) -> impl Iterator<Item = u64> {
        self.inos()
            .chain(self.pointers.iter().map(|it| it.0))
            .chain(self.watched.iter().map(|it| it.1))
    }

    /// Whether it is known to keep this node of that device in use, in any way.
    pub fn uses(&self, device: Device, node: NodeId) -> bool {
        let (ino, thread) = (node.ino().0, self.thread);
        let pointers = self.pointers.iter().filter(|it| it.0 == ino);
        let mut all = pointers
            .map(|it| Descriptor { thread, number: it.1 })
            .chain(self.with_the_ino_of(node));
        self.watched.contains(&((device.major << 20 | device.minor).into(), ino))
            || all.any(|it| baton_fuse::node_at(&link_to(it), device) == Ok(Some(node)))
    }

    /// Those of this node of that device that are writable or not, if that is given. `None` if we may not look.
    pub fn of_node(
        &self,
        device: Device,
        node: NodeId,
        writable: Option<bool>,
    ) -> Option<Vec<Descriptor>> {
        let may_fit = |it: &Descriptor| {
            writable.zip(is_writable(&link_to(*it))).is_none_or(|it| it.0 == it.1)
        };
        let mut all = Vec::new();
        for descriptor in self.with_the_ino_of(node).filter(may_fit) {
            match baton_fuse::node_at(&link_to(descriptor), device) {
                Ok(found) if found == Some(node) => all.push(descriptor),
                Ok(_) | Err(Errno::NOENT) => {}
                Err(_) => return None,
            }
        }
        Some(all)
    }

    /// No other may be followed, since it could lead to a file system that hangs.
    fn with_the_ino_of(&self, node: NodeId) -> impl Iterator<Item = Descriptor> {
        let numbers = self.by_ino.get(&node.ino().0).into_iter().flatten();
        numbers.map(|number| Descriptor { thread: self.thread, number: *number })
    }
}

fn link_to(Descriptor { thread, number }: Descriptor) -> PathBuf {
    format!("/proc/{thread}/fd/{number}").into()
}

/// Whether the descriptor is known to be of this node of that device.
pub fn leads_to(descriptor: Descriptor, device: Device, node: NodeId) -> bool {
    let info =
        fs::read_to_string(format!("/proc/{}/fdinfo/{}", descriptor.thread, descriptor.number));
    info.is_ok_and(|it| number(&it, "ino") == Some(node.ino().0))
        && baton_fuse::node_at(&link_to(descriptor), device) == Ok(Some(node))
}

/// The links to a process's descriptors.
fn links_of(process: u32) -> impl Iterator<Item = PathBuf> {
    // Its first thread may have ended, and then shows none.
    let tables = numbers(format!("/proc/{process}/task")).map(|it| format!("/proc/{it}/fd"));
    let mut links = tables.map(|it| Vec::from_iter(numbers(&it).map(|fd| format!("{it}/{fd}"))));
    links.find(|it| !it.is_empty()).into_iter().flatten().map(PathBuf::from)
}

/// The regular files on this device that the process has open.
pub fn files_on(device: Device, process: u32) -> impl Iterator<Item = NodeId> {
    links_of(process).filter_map(move |link| {
        let node = baton_fuse::node_at(&link, device).ok()??;
        let stat = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
        FileType::from_raw_mode(stat.stx_mode.into()).is_file().then_some(node)
    })
}

/// Opens the file that the process has made with `memfd_create` under this name.
pub fn memory_file_of(process: u32, name: &str) -> Option<File> {
    let shown = PathBuf::from(format!("/memfd:{name} (deleted)"));
    let link = links_of(process).find(|it| fs::read_link(it).is_ok_and(|it| it == shown))?;
    File::open(link).ok()
}

pub fn all() -> impl Iterator<Item = u32> {
    numbers("/proc")
}

/// These processes and all of their descendants.
pub fn with_descendants(mut next: Vec<u32>) -> FxHashSet<u32> {
    let mut children = FxHashMap::<Option<u32>, Vec<u32>>::default();
    all().for_each(|it| children.entry(parent_of(it)).or_default().push(it));
    let mut family = FxHashSet::default();
    while let Some(process) = next.pop() {
        next.extend(children.remove(&Some(process)).into_iter().flatten());
        family.insert(process);
    }
    family
}

/// Whether this file is the program of some process.
pub fn any_runs(device: Device, node: NodeId) -> bool {
    let program = |process| baton_fuse::node_at(format!("/proc/{process}/exe").as_ref(), device);
    all().any(|it| program(it) == Ok(Some(node)))
}

/// Whether some process has this file open for writing.
pub fn any_writes(device: Device, node: NodeId) -> bool {
    let mut tables = all().filter_map(Descriptors::of);
    tables.any(|it| it.with_the_ino_of(node).any(|it| can_write(&link_to(it), device, node)))
}

pub(super) fn can_write(link: &Path, device: Device, node: NodeId) -> bool {
    is_writable(link) == Some(true) && baton_fuse::node_at(link, device) == Ok(Some(node))
}

/// A link's own mode tells how its file was opened.
pub(super) fn is_writable(link: &Path) -> Option<bool> {
    Some(!fs::symlink_metadata(link).ok()?.permissions().readonly())
}

/// The processes or the threads that this directory lists.
pub(super) fn numbers(dir: impl AsRef<Path>) -> impl Iterator<Item = u32> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

pub fn has_ended(thread: u32) -> bool {
    matches!(fs::exists(format!("/proc/{thread}")), Ok(false))
}

/// The threads whose working directory is not that of their process.
pub fn threads_that_work_apart() -> Vec<u32> {
    let path = |thread: u32| fs::read_link(format!("/proc/{thread}/cwd")).ok();
    let apart = |process: u32| {
        let (shared, threads) = (path(process), numbers(format!("/proc/{process}/task")));
        threads.filter(move |it| *it != process && path(*it) != shared)
    };
    all().flat_map(apart).collect()
}

/// The working directories on this device of all processes, and of these threads. Only those are followed whose last names
/// `may_be_ours` picks, since the others could lead to a file system that hangs. Each comes with whether it
/// has lost its name in the kernel.
pub fn working_directories(
    device: Device,
    threads: Vec<u32>,
    may_be_ours: impl FnOnce(&FxHashSet<Name>) -> FxHashSet<Name>,
) -> Vec<(NodeId, bool)> {
    let named = |process| {
        let link = PathBuf::from(format!("/proc/{process}/cwd"));
        let path = fs::read_link(&link).ok()?;
        let name = path.file_name()?.as_bytes();
        let lost = name.strip_suffix(b" (deleted)");
        Some(((link, lost.is_some()), Name::new(lost.unwrap_or(name)).ok()?))
    };
    let links = Vec::from_iter(all().chain(threads).filter_map(named));
    let names = may_be_ours(&links.iter().map(|(_, name)| name.clone()).collect());
    let links = links.iter().filter(|(_, name)| names.contains(name));
    links
        .filter_map(|((link, is_lost), _)| {
            Some((baton_fuse::node_at(link, device).ok()??, *is_lost))
        })
        .collect()
}

/// The threads of all processes but ours.
pub fn other_threads() -> impl Iterator<Item = u32> {
    let others = numbers("/proc").filter(|process| *process != std::process::id());
    others.flat_map(|process| numbers(format!("/proc/{process}/task")))
}

/// Runs `look` ahead of the machine's other work, if we have the privilege.
pub fn in_haste(look: impl Fn() + Sync) {
    let hasty = || {
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20);
        look()
    };
    std::thread::scope(|scope| {
        if std::thread::Builder::new().name("look".into()).spawn_scoped(scope, hasty).is_err() {
            look()
        }
    });
}

#[derive(Clone, Copy, PartialEq)]
pub enum Activity {
    /// It has a processor, or wants one.
    Runnable,
    /// It sleeps as it does when it waits for a lock in the kernel.
    HeldUp,
    Asleep,
}

/// One of the thread's files. Its name in there need not be text, since Linux cuts that off at any byte.
pub(super) fn read_about(thread: u32, file: &str) -> Option<String> {
    let bytes = fs::read(format!("/proc/{thread}/task/{thread}/{file}")).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

/// Unlike `stat`, what this reads waits for no `execve`.
pub fn activity(thread: u32) -> Option<Activity> {
    Some(match entry(&read_about(thread, "status")?, "State")?.chars().next()? {
        'R' => Activity::Runnable,
        'D' => Activity::HeldUp,
        _ => Activity::Asleep,
    })
}

pub fn start_of(thread: u32) -> Option<Moment> {
    Some(Moment(field(&read_about(thread, "stat")?, STARTED)?.parse().ok()?))
}

/// What a thread's descriptor has open, if that is on `device`.
pub fn node_of(thread: u32, descriptor: i32, device: Device) -> Option<NodeId> {
    baton_fuse::node_at(format!("/proc/{thread}/fd/{descriptor}").as_ref(), device).ok()?
}

/// What tells one of a thread's system calls from most others: its number, its arguments, and where
/// it was made. It is empty if we may not look, and `None` while the thread runs.
pub fn call_of(thread: u32) -> Option<String> {
    // A thread that writes is asked again and again, so its file stays open. That fails once it has ended.
    thread_local!(static LAST: Cell<Option<(u32, File)>> = const { Cell::new(None) });
    let read = |file: File| {
        let mut line = [0; 256];
        let len = file.read_at(&mut line, 0).ok()?;
        LAST.set(Some((thread, file)));
        Some(String::from_utf8_lossy(&line[..len]).into_owned())
    };
    let again = LAST.take().filter(|it| it.0 == thread).and_then(|it| read(it.1));
    let anew = || read(File::open(format!("/proc/{thread}/syscall")).ok()?);
    let call = again.or_else(anew).unwrap_or_default();
    (!call.starts_with("running")).then_some(call)
}
