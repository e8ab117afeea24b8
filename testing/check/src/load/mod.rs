//! One client's load, through a mount or through the library, recorded call by call.

mod actor;
mod cheat;
mod counter;
mod extremes;
mod jobs;
mod library;
mod lock_watch;
mod mapper;
mod means;
mod mounted;
mod names;
mod process_lock;
mod programs;
mod roles;
mod snapshots;
mod stores;
pub mod tree;
mod trials;
mod varied;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::history::{Client, Line, Means, Reply, Seat, Through, Writer, now};
use actor::Actor;
pub use counter::count;
pub use extremes::Extreme;
pub use mapper::hold_mapping;
pub use process_lock::hold_lock;
pub use programs::PROGRAM_NAMES;
pub use tree::CROWD;

const XATTR: &str = "user.stamp";

#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    Read,
    /// Both ways, with `O_DIRECT`.
    Direct,
    /// Only reading, with `O_DIRECT`.
    DirectRead,
    Write,
    Append,
    /// `O_CREAT | O_EXCL`.
    Create,
    /// The same with `O_WRONLY`. A mount leaves copies into any other descriptor to Linux, which reads and writes.
    CreateForCopy,
}

#[derive(Clone, Copy)]
pub enum Rename {
    Replace,
    NoReplace,
    Exchange,
}

/// `flock`, or a range of an open file description. The two do not see each other.
#[derive(Clone, Copy, PartialEq)]
pub enum LockKind {
    Whole,
    Range,
}

/// The options of a mount that change when its changes are durable.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Flavour {
    Plain,
    SyncClose,
}

pub struct Attributes {
    pub inode: u64,
    pub size: u64,
    pub mtime: i64,
    pub owner: (u32, u32),
}

/// Paths start at the root of the file system, or of the volume.
pub trait FileSystem: Sync {
    fn open(&self, path: &str, access: Access) -> io::Result<Box<dyn Handle>> {
        self.open_with(path, access, false)
    }
    /// `synchronous` is `O_SYNC` or `O_DSYNC`.
    fn open_with(
        &self,
        path: &str,
        access: Access,
        synchronous: bool,
    ) -> io::Result<Box<dyn Handle>>;
    fn stat(&self, path: &str) -> io::Result<Attributes>;
    fn list(&self, path: &str) -> io::Result<Vec<String>>;
    /// The same, but now and then it opens the directory anew and goes to where it had been.
    fn list_in_parts(&self, path: &str, _reopens: &dyn Fn()) -> io::Result<Vec<String>> {
        self.list(path)
    }
    fn mkdir(&self, path: &str) -> io::Result<()>;
    fn rmdir(&self, path: &str) -> io::Result<()>;
    fn rename(&self, from: &str, to: &str, how: Rename) -> io::Result<()>;
    fn link(&self, from: &str, to: &str) -> io::Result<()>;
    fn unlink(&self, path: &str) -> io::Result<()>;
    fn symlink(&self, target: &str, path: &str) -> io::Result<()>;
    fn read_link(&self, path: &str) -> io::Result<String>;
    fn chown(&self, path: &str, owner: (u32, u32)) -> io::Result<()>;
    fn truncate(&self, path: &str) -> io::Result<()>;
    /// Where it is mounted, for calls that only the kernel offers.
    fn mountpoint(&self) -> Option<&Path> {
        None
    }
    fn set_xattr(&self, path: &str, value: &[u8]) -> io::Result<()>;
    fn xattr(&self, path: &str) -> io::Result<Option<Vec<u8>>>;
    fn sync_dir(&self, path: &str) -> io::Result<()>;
    fn sync_all(&self) -> io::Result<()>;
    /// Answers [`Call::Overrun`](crate::history::Call::Overrun), if this client is able to cheat.
    fn overrun(&self, _path: &str) -> Reply {
        Reply::Absent
    }
}

pub trait Handle {
    /// Short only at the end of the file.
    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Reads through a mapping, where there are such things.
    fn peek(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.read(offset, len)
    }
    /// Reads by `sendfile`, where there is such a thing.
    fn send(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.read(offset, len)
    }
    /// Stores into a mapping, and calls `msync`.
    fn store(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(offset, bytes).and_then(|()| self.sync())
    }
    /// Stores into a mapping that lasts as long as the handle, and leaves the page dirty.
    fn dirty(&self, bytes: &[u8]) -> io::Result<()> {
        self.write(0, bytes)
    }
    /// Chooses the system calls behind `read`, `write` and `append`, where there is a choice.
    fn choose(&self, _means: Means) {}
    /// Makes an asynchronous write that cannot succeed.
    fn misfire(&self, _means: Means) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Where the next data begins. There being none is `ENXIO`.
    fn seek_data(&self, offset: u64) -> io::Result<u64>;
    fn chmod(&self, mode: u16) -> io::Result<()>;
    fn append(&self, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    fn punch(&self, offset: u64, len: u64) -> io::Result<()>;
    fn set_mtime(&self, mtime: i64) -> io::Result<()>;
    fn chown(&self, owner: (u32, u32)) -> io::Result<()>;
    fn stat(&self) -> io::Result<Attributes>;
    fn sync(&self) -> io::Result<()>;
    /// Without `wait`, a conflict is [`io::ErrorKind::WouldBlock`].
    fn lock(&self, kind: LockKind, wait: bool) -> io::Result<()>;
    fn share(&self, kind: LockKind) -> io::Result<()>;
    fn unlock(&self, kind: LockKind) -> io::Result<()>;
    fn close(self: Box<Self>) -> io::Result<()>;
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Part {
    /// Make the tree, once, in an empty file system
    Prepare,
    /// Write and read in it
    Load,
    /// Read all of it, once every load has ended
    Audit,
}

#[derive(clap::Args)]
pub struct Options {
    part: Part,
    /// The folder to record in. A load ends early when a file named `stop` appears there
    #[arg(long)]
    history: PathBuf,
    /// Make system calls under this directory
    #[arg(long, required_unless_present = "servers", conflicts_with = "servers")]
    mount: Option<PathBuf>,
    /// The program with which SQLite's lost writes are acknowledged
    #[arg(long, default_value = "baton")]
    baton: PathBuf,
    /// Use the library, with these servers
    #[arg(long, value_delimiter = ',')]
    servers: Vec<String>,
    /// Work in this volume. A mount must be of the volume itself, and reads its snapshots too
    #[arg(long)]
    volume: Option<String>,
    /// The option that the mount was given, or that the library is to take
    #[arg(long, value_enum, default_value = "plain")]
    flavour: Flavour,
    /// Also replay old messages and write past grants
    #[arg(long, requires = "servers")]
    cheat: bool,
    /// Copy no large frames
    #[arg(long)]
    without_copies: bool,
    /// A number that no other client of this history has, or has had
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..1 << 20))]
    client: u32,
    /// Which seat this client takes. A restarted client keeps its seat, under a new number
    #[arg(long, default_value_t = 0)]
    seat: Seat,
    /// How many seats there are; the same for every client
    #[arg(long)]
    seats: Seat,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Sync the record before each change, because this machine's power may be cut
    #[arg(long)]
    durable: bool,
}

/// What the threads of one client share.
struct Recorder<'a> {
    fs: &'a dyn FileSystem,
    options: &'a Options,
    writer: Writer,
    serial: AtomicU32,
    stopping: AtomicBool,
    /// How often the thread that holds the job's lock has found that it may have lost it.
    alarms: AtomicU32,
    lock_watch: lock_watch::LockWatch,
}

pub fn record(options: &Options) -> Result<()> {
    let name = format!("client-{}", options.client);
    let mut false_starts = Vec::new();
    let (fs, through): (Box<dyn FileSystem>, _) = match &options.mount {
        Some(root) => {
            (Box::new(mounted::Mounted::new(root, options, &mut false_starts)?), Through::Mount)
        }
        None => (Box::new(library::Library::connect(options, name.clone())?), Through::Library),
    };
    if options.part == Part::Prepare {
        anyhow::ensure!(false_starts.is_empty(), "the root was refused before any fault");
        programs::prepare(&*fs, options).context("cannot make the programs' files")?;
        return tree::prepare(&*fs, options.seats).context("cannot make the tree");
    }
    let writer = Writer::open(&options.history, &name, options.durable)?;
    let (number, seat) = (options.client, options.seat);
    writer.write_through(&Line::Client(Client { number, seat, through, started: now() }));
    false_starts.into_iter().for_each(|start| writer.write_through(&Line::FalseStart(start)));
    let recorder = &Recorder {
        fs: &*fs,
        options,
        writer,
        serial: 1.into(),
        stopping: false.into(),
        alarms: 0.into(),
        lock_watch: Default::default(),
    };
    if options.part == Part::Audit {
        for audit in [roles::audit, jobs::audit, varied::audit, extremes::audit, programs::audit] {
            audit(&mut Actor::new(recorder, 0));
        }
        snapshots::audit(&mut Actor::new(recorder, 0));
        return Ok(());
    }
    let deadline = Instant::now() + Duration::from_secs(options.seconds);
    std::thread::scope(|threads| {
        let others = [extremes::obey, snapshots::revisit];
        let roles = [&roles::ROLES[..], &jobs::ROLES, &varied::ROLES, &others].concat();
        let mut roles = Vec::from_iter((0..).zip(roles));
        let maps = options.mount.is_some().then(|| roles.remove(roles::ROLES.len() + jobs::MAPS));
        // The threads that start processes come first, while no file of the load is open.
        let (ready, is_ready) = std::sync::mpsc::channel();
        let parents = [&[process_lock::lock_and_die as fn(&mut Actor)][..], &programs::ROLES];
        for (number, role) in (0..=u8::MAX).rev().zip(parents.concat()).chain(maps) {
            let ready = ready.clone();
            threads.spawn(move || {
                process_lock::keep_files_apart();
                ready.send(()).expect("the main thread waits");
                Actor::new(recorder, number).play(role);
            });
            is_ready.recv().expect("a thread can have files of its own");
        }
        for (number, role) in roles {
            threads.spawn(move || Actor::new(recorder, number).play(role));
        }
        while !recorder.stopping.load(Ordering::Relaxed) || recorder.lock_watch.has_reads() {
            std::thread::sleep(Duration::from_millis(50));
            for (read, at) in recorder.lock_watch.locked_out() {
                recorder.writer.write(&Line::LockedOut(read, at));
            }
            if deadline <= Instant::now() || options.history.join("stop").exists() {
                recorder.stopping.store(true, Ordering::Relaxed);
            }
        }
    });
    roles::finish(&mut Actor::new(recorder, 0));
    Ok(())
}
