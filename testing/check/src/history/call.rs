//! What clients ask and what they are told.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{SECOND, Time};

/// Names one call. Whatever the call writes carries it, so every byte read leads back to its write.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl Stamp {
    /// Stands for bytes that nobody wrote.
    pub const GARBAGE: Stamp = Stamp(0);

    /// The serial number of the `SyncAll` that stands for a client's `umount`.
    pub const UNMOUNT: u32 = u32::MAX;

    pub fn new(client: u32, serial: u32) -> Stamp {
        Stamp(u64::from(client) << 32 | u64::from(serial))
    }

    pub fn client(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub fn serial(self) -> u32 {
        self.0 as u32
    }

    /// Whether the `Misfire` with this stamp closes its descriptor. Otherwise its thread's next uses that.
    pub fn ends_misfiring(self) -> bool {
        self.serial().is_multiple_of(4)
    }
}

impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Stamp::GARBAGE => write!(f, "garbage"),
            _ => write!(f, "#{}.{}", self.client(), self.serial()),
        }
    }
}

/// A directory that is moved between servers.
pub type Shot = u8;

/// The name of a snapshot of the volume. None is used twice.
pub type Snapshot = u32;

/// A place for one client. A client that is killed is followed by a new one in the same seat.
pub type Seat = u8;

/// Stands for the seat of the cells and logs that all clients use by every [`Means`].
pub const VARIED: Seat = Seat::MAX;

/// Names a lock. The lowest numbers are those of the shots, which each have one.
pub type LockId = u8;

/// The one lock that is taken per process, by processes that are then killed.
pub const PROCESS_LOCK: LockId = 99;

/// The lock that a seat holds for as long as it can. Whoever else gets it is its successor.
pub const fn job_lock(seat: Seat) -> LockId {
    PROCESS_LOCK + 1 + seat
}

/// What a seat keeps doing to a file while it holds its [`job_lock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Job {
    /// Writes and syncs, and so finds out when the client has been in trouble.
    Probing,
    /// Keeps it open for writing, and leaves it alone.
    Idle,
    Truncating,
    /// Truncates it by its path, and never opens it for writing.
    TruncatingPath,
    /// Changes its owner and its mode through a descriptor.
    Owning,
    /// Keeps a shared mapping of it dirty.
    Mapping,
}

/// The system calls that can stand in for `read` or `write`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Means {
    #[default]
    Plain,
    IoUring,
    Libaio,
    CopyFileRange,
    Splice,
    Sendfile,
}

/// The system call by which a client tries for a name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bid {
    Mkdir,
    Create,
    Symlink,
    Link,
    Rename,
}

/// A story of many system calls on files that nobody else uses, which checks its own answers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trial {
    /// Writes into a page while another thread stores into it through a mapping.
    WriteUnderMapping,
    /// Appends several megabytes in one asynchronous call.
    LongAppend,
    /// Asks for `st_blocks` of a sparse file whose data is still buffered.
    Blocks,
    /// Writes, reads, searches and punches at offsets of up to 2^60.
    HugeOffsets,
    /// Makes, searches, rewrites, punches, truncates and removes files of this many extents.
    Fragments(u32),
    /// Writes one file until the store is full. A `Discard` is to remove it.
    Ballast,
    /// Makes a chain of thousands of directories.
    Descend,
    /// Renames the last directory of that chain to its top.
    Hoist,
}

/// A real program that checks itself. It runs on mounts only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Program {
    /// SQLite with its rollback journal, on one database that all mounts share.
    Rollback,
    /// SQLite with a write-ahead log, on a database that only this seat uses.
    Wal(Seat),
    /// Counts in a shared mapping, beside another process of this seat.
    Counter(Seat),
}

/// Tools that fill a new directory, check it, and remove it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Tool {
    Git,
    /// `tar` and `rsync`.
    Archive,
}

/// A file that is written through handles. With a seat, only that seat writes it, so that it is
/// buffered; without, everybody does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum File {
    /// Slots that are overwritten in place.
    Cells(Shot, Option<Seat>),
    /// Cells that are also truncated.
    Cut(Shot),
    /// Records that are appended.
    Log(Shot, Option<Seat>),
    /// Cells that one seat stores into through a mapping, and that only the others read.
    Mapped(Shot, Seat),
    /// A log whose records are as long as an atomic append may be.
    Scroll,
    /// Written once, then taken through [`LIFE`].
    Frame(Stamp),
    /// Cells that are unlinked as soon as they are made, and used through that one handle.
    Orphan(Stamp),
    /// One cell that a seat works on under its [`job_lock`], and that its successor writes.
    Job(Seat, Job),
    /// Written, closed without a sync, and then published by the `Put` that has this stamp.
    Draft(Stamp),
    /// One of many logs like the `Scroll`, to all of which two clients append at once.
    Burst(u8),
    /// One of many files of cells, for all of which one client waits when another has died.
    Hoard(u8),
}

impl File {
    /// Whether it is opened with `O_APPEND`.
    pub fn is_log(self) -> bool {
        matches!(self, File::Log(..) | File::Scroll | File::Burst(_))
    }
}

/// A value that one call replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    /// A file that a synced one is renamed over.
    Published(Shot),
    /// A symbolic link that another is renamed over.
    Link(Shot),
    /// A file's user and group.
    Owner(Shot),
    /// An extended attribute.
    Xattr(Shot),
    /// A file whose place is taken by a `Draft`, which nobody has synced.
    Saved(Publication),
    /// The user and group of a job's file. It is set by `Chown`.
    JobOwner(Seat, Job),
}

/// How a draft gets its public name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Publication {
    Rename,
    Exchange,
    /// It is given a second name and read by that, which is then renamed.
    Link,
}

/// One of the names that a frame has during its life. No name is ever used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FrameName(pub Stamp, pub u8);

/// A name that is made once, in a directory that is filled for one second, as an archive is unpacked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Spot(pub Batch, pub u8);

/// That directory, by its second.
pub type Batch = u64;

pub const SPOTS_PER_BATCH: u8 = 12;

impl Spot {
    pub fn is_symlink(self) -> bool {
        self.1.is_multiple_of(4)
    }

    /// Made under another name and then renamed, which no client may buffer.
    pub fn is_renamed(self) -> bool {
        self.1 % 4 == 3
    }
}

/// What one step of a frame's life does to its names. Doing both is a rename.
pub struct Step {
    pub adds: Option<u8>,
    pub removes: Option<u8>,
}

/// Create, rename, hard link, unlink, rename, unlink.
pub const LIFE: [Step; 6] = [
    Step { adds: Some(0), removes: None },
    Step { adds: Some(1), removes: Some(0) },
    Step { adds: Some(2), removes: None },
    Step { adds: None, removes: Some(1) },
    Step { adds: Some(3), removes: Some(2) },
    Step { adds: None, removes: Some(3) },
];

pub const NAMES_PER_FRAME: u8 = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Call {
    /// Opens for writing. For a frame this creates it, which is the first step of its life.
    Open(File),
    Close(File),
    Write(File, Range<u32>),
    Append(File),
    Truncate(File),
    /// `truncate`, where `Truncate` is `ftruncate`.
    TruncatePath(File),
    /// Stores into the first slot through a mapping, and leaves the page dirty.
    Store(File),
    /// `fchown`.
    Chown(File),
    /// `fchmod`.
    Chmod(File),
    /// An asynchronous write or append that cannot succeed. `Taken` is its refusal.
    Misfire(File),
    /// Punches a hole over all the slots. Unlike a truncate, it may be buffered.
    Punch(File),
    /// Writes all of a frame.
    Fill(Stamp),
    /// Sets a frame's mtime to a date long past.
    Backdate(Stamp),
    Sync(File),
    /// `syncfs`.
    SyncAll,
    Read(File, u32),
    /// Reads a slot through a mapping, or by `sendfile`.
    Peek(File, u32),
    /// Reads a log from this record to its end.
    Tail(File, u64),
    Stat(File),
    Put(Key),
    Get(Key),
    /// Takes a frame through this step of [`LIFE`].
    Advance(Stamp, u8),
    /// The answer is its inode number, as a `Value`.
    Probe(FrameName),
    /// Opens a frame and reads all of it.
    Fetch(FrameName),
    /// Opens a frame, and reads nothing yet.
    Grip(FrameName),
    /// Reads it all, long after it was unlinked, and closes it.
    Reread(FrameName),
    List(Shot),
    /// Races to make a name, by `O_EXCL`, `mkdir`, `symlink`, `link` or `RENAME_NOREPLACE`.
    Claim(u64),
    /// Races to make a symbolic link, or a file with its contents, owner and mtime.
    Plant(Spot),
    /// `Value` if all of that is there, and `Done` if only some.
    Look(Spot),
    /// Lists a batch. The answer has the numbers of its spots, as `Records`.
    Survey(Batch),
    SyncDir(Batch),
    /// Makes a directory in one shot, and renames it into another. Only one client ever does.
    Dig(u64),
    /// Makes a file in that directory.
    Settle(u64),
    /// Removes that directory. `Taken` says that it is not empty.
    Raze(u64),
    /// Makes or removes one name in the large directory.
    Jostle(Stamp, bool),
    /// Lists the large directory, and counts the names that are always there. Any twice make it 0.
    Roll,
    /// Asks for the inode number of a shot's asset.
    Inode(Shot),
    /// Tries for an exclusive lock.
    Lock(LockId),
    /// Waits for it.
    AwaitLock(LockId),
    /// Tries for it in shared mode.
    Share(LockId),
    Unlock(LockId),
    /// Renames one of two directories into the other, or back out.
    Tangle,
    /// Counts those two directories, on a quiet file system.
    Census,
    /// Opens and reads a file that never changes.
    ReadAsset(Shot),
    /// Asks for a size grant and flushes past it. `Taken` is a refusal, `Absent` is no answer.
    Overrun(Shot),
    /// Makes a file that is only there to be removed.
    Stock(Stamp),
    /// Removes that file.
    Discard(Stamp),
    /// The answer is `Done` or `Wrong`.
    Try(Trial),
    /// Lists the directory whose object the store may lose, and reads the file in it.
    ReadRelic,
    /// Starts a process of the program, which this thread's next commits use.
    Start(Program),
    /// Has that process add this call's stamp to its records, durably. `Taken` is a locked database.
    Commit(Program),
    /// The same, but the process is killed at some moment. `Absent` says that it had not answered.
    KilledCommit(Program),
    /// Has a new process check the program's files and list their `Records`.
    Verify(Program),
    Run(Tool),
    /// Lists the snapshots. The answer has their numbers, as `Records`.
    Snapshots,
    /// Makes this read in a snapshot.
    At(Snapshot, Box<Call>),
}

impl Call {
    /// The file whose right to write this call needs.
    pub fn writes(&self) -> Option<File> {
        match *self {
            Call::Fill(frame) | Call::Backdate(frame) => Some(File::Frame(frame)),
            Call::Open(file)
            | Call::Close(file)
            | Call::Write(file, _)
            | Call::Append(file)
            | Call::Truncate(file)
            | Call::TruncatePath(file)
            | Call::Store(file)
            | Call::Chown(file)
            | Call::Chmod(file)
            | Call::Punch(file)
            | Call::Sync(file) => Some(file),
            _ => None,
        }
    }

    /// The file whose bytes it reads or maps, if handles write that.
    pub fn fetches(&self) -> Option<File> {
        match *self {
            Call::Read(file, _) | Call::Peek(file, _) | Call::Tail(file, _) | Call::Store(file) => {
                Some(file)
            }
            Call::Fetch(name) | Call::Grip(name) | Call::Reread(name) => Some(File::Frame(name.0)),
            _ => None,
        }
    }

    pub fn only_reads(&self) -> bool {
        use Call::*;
        matches!(self, Read(..) | Peek(..) | Tail(..) | Stat(_) | Get(_) | ReadAsset(_) | Inode(_))
            || matches!(self, Probe(_) | Fetch(_) | Grip(_) | Reread(_) | List(_))
            || matches!(self, Look(_) | Survey(_) | Roll | ReadRelic | Snapshots | At(..))
    }

    /// Whether a real program makes it, by many system calls that we do not see.
    pub fn is_program(&self) -> bool {
        use Call::*;
        matches!(self, Start(_) | Commit(_) | KilledCommit(_) | Verify(_) | Run(_))
    }

    /// Whether all that it does is to unlink a name.
    pub fn only_removes(&self) -> bool {
        match *self {
            Call::Advance(_, step) => LIFE[usize::from(step)].adds.is_none(),
            Call::Discard(_) | Call::Jostle(_, false) => true,
            _ => false,
        }
    }

    pub fn changes_names(&self) -> bool {
        use Call::*;
        matches!(self, Open(File::Frame(_) | File::Orphan(_) | File::Draft(_)) | Advance(..))
            || matches!(self, Put(Key::Published(_) | Key::Link(_) | Key::Saved(_)))
            || matches!(self, Stock(_) | Discard(_) | Try(Trial::Hoist))
            || matches!(
                self,
                Claim(_) | Plant(_) | Dig(_) | Settle(_) | Raze(_) | Jostle(..) | Tangle
            )
    }

    /// How old its answer may be. For a mapping that is the documented tenth of a second, and the
    /// half second for which a machine can stand still without the history knowing.
    pub fn lag(&self) -> Time {
        if matches!(self, Call::Peek(..)) { SECOND / 10 + SECOND / 2 } else { 0 }
    }

    pub fn is_sync(&self) -> bool {
        matches!(self, Call::Sync(_) | Call::SyncAll | Call::SyncDir(_))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// An error that is no answer to the question. The call may or may not have taken effect.
    Failed(i32),
    /// No such name, a hole, or the end of the file.
    Absent,
    /// Somebody else has the name or the lock.
    Taken,
    Value(Stamp),
    Records(Vec<Stamp>),
    Attributes {
        size: u64,
        mtime: i64,
    },
    /// `intact`: the bytes are a prefix of the frame's. `whole`: and none is missing.
    Frame {
        intact: bool,
        whole: bool,
        backdated: bool,
    },
    Names(Vec<FrameName>),
    Count(u32),
    /// The call checked what it was told, and found this wrong.
    Wrong(String),
    /// A program failed with these words. Like `Failed`, it needs a cause.
    Complaint(String),
}
