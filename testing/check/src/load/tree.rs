//! Where things are, and what is written in them.

use std::io;

use fastrand::Rng;

use super::{Access, FileSystem};
use crate::history::{
    Batch, File, FrameName, Job, Key, LockId, PROCESS_LOCK, Publication, Seat, Shot, Snapshot,
    Spot, Stamp, Trial, VARIED, job_lock,
};

/// Some are nested, so that moves are too.
pub const SHOTS: [&str; 6] = ["a", "b", "c", "a/d", "a/d/e", "b/f"];
pub const SLOT: usize = 512;
pub const RECORD: usize = 64;
/// The slots that are read. The first two share a page.
pub const WATCHED_SLOTS: [u32; 4] = [0, 1, 9, 150];
/// A write of them all is too large to travel inline.
pub const SLOTS: u32 = 151;
/// How many names the large directory always has.
pub const CROWD: u32 = 500;
pub const ASSET: Stamp = Stamp(1);
pub const BALLAST: Stamp = Stamp(2);
pub const ASSET_LEN: usize = 100_000;
/// From this length on, `copy_file_range` has the store copy the blocks.
pub const LARGE: usize = 1 << 20;
/// 2001, in nanoseconds.
pub const BACKDATE: i64 = 1_000_000_000_000_000_000;

/// Each of the two directories that are renamed into each other: where it rests, and where it goes.
pub const KNOTS: [(&str, &str); 2] = [("a/left", "c/right/left"), ("c/right", "a/left/right")];

/// How many files there are of [`File::Burst`] and of [`File::Hoard`].
pub const BURSTS: u8 = 48;
pub const HOARDS: u8 = 100;
/// The jobs whose files a successor writes.
pub const JOBS: [Job; 5] =
    [Job::Idle, Job::Truncating, Job::TruncatingPath, Job::Owning, Job::Mapping];
pub const PUBLICATIONS: [Publication; 3] =
    [Publication::Rename, Publication::Exchange, Publication::Link];
/// The jobs' files are outside the shots, where no change of names keeps a path waiting.
pub const JOBS_PATH: &str = "jobs";
/// So are those of the real programs.
pub const PROGRAMS_PATH: &str = "programs";
pub const SCRATCH_PATH: &str = "scratch";
pub const SNAPSHOTS_PATH: &str = ".snapshot";
/// The one file of a directory that never changes, and whose object the store may lose.
pub const RELIC: &str = "relics/a-name-found-nowhere-else";

pub fn shots() -> impl Iterator<Item = Shot> {
    0..SHOTS.len() as Shot
}

pub fn in_shot(shot: Shot, name: &str) -> String {
    format!("{}/{name}", SHOTS[usize::from(shot) % SHOTS.len()])
}

/// Every file of a shot that is written through handles, frames aside.
pub fn files(shot: Shot, seats: Seat) -> impl Iterator<Item = File> {
    let writers = (0..seats).map(Some).chain([None]);
    let files = writers.flat_map(move |seat| [File::Cells(shot, seat), File::Log(shot, seat)]);
    files.chain([File::Cut(shot)])
}

/// The files of a shot that are read and written by every means.
pub fn varied(shot: Shot) -> [File; 2] {
    [File::Cells(shot, Some(VARIED)), File::Log(shot, Some(VARIED))]
}

/// A job's lock is in a shot, and so mostly on another server than its files.
pub fn lock_path(lock: LockId) -> String {
    if lock < PROCESS_LOCK { in_shot(lock, "lock") } else { in_shot(lock, &format!("lock-{lock}")) }
}

pub fn spare_path(name: Stamp) -> String {
    in_shot(shot_of(name.0), &format!("spares/{}", name.0))
}

/// Small trials and large ones run on different threads, so each kind has its own directories.
pub fn trial_path(trial: Trial, stamp: Stamp) -> String {
    if trial == Trial::Ballast {
        return spare_path(BALLAST);
    }
    let large = matches!(trial, Trial::Fragments(_) | Trial::Descend | Trial::Hoist);
    in_shot(shot_of(stamp.0), &format!("{}/{}", if large { "extremes" } else { "trials" }, stamp.0))
}

/// Some drafts travel inline, and some as blocks.
pub fn draft_bytes(draft: Stamp) -> Vec<u8> {
    stamped(draft, 0, if draft.serial().is_multiple_of(2) { SLOT } else { 100_000 })
}

/// Each seat has one.
pub fn mapped(seat: Seat) -> File {
    File::Mapped(seat % SHOTS.len() as Shot, seat)
}

/// The shot for something that is numbered by the clock.
pub fn shot_of(number: u64) -> Shot {
    (number % SHOTS.len() as u64) as Shot
}

/// With its last slash.
pub fn snapshot_path(snapshot: Snapshot) -> String {
    format!("{SNAPSHOTS_PATH}/{snapshot}/")
}

pub fn batch_path(batch: Batch) -> String {
    in_shot(shot_of(batch), &format!("batches/{batch}"))
}

pub fn claim_path(name: u64) -> String {
    in_shot((name % 251) as u8, &format!("claims/{name}"))
}

pub fn nest_path(nest: u64) -> String {
    in_shot(shot_of(nest), &format!("nests/{nest}"))
}

pub fn nest_draft(nest: u64) -> String {
    in_shot(shot_of(nest / 7), &format!("drafts/nest-{nest}"))
}

pub fn relic_dir() -> &'static str {
    RELIC.split_once('/').expect("it is in a directory").0
}

pub const CROWD_PATH: &str = "b/crowd";

/// Long, so that a few thousand make the directory split.
pub fn in_crowd(kind: &str, number: u64) -> String {
    format!("{CROWD_PATH}/{kind}{number:0200}")
}

impl Spot {
    pub fn path(self) -> String {
        format!("{}/{}", batch_path(self.0), self.1)
    }
}

pub fn keys(shot: Shot) -> [Key; 4] {
    [Key::Published(shot), Key::Link(shot), Key::Owner(shot), Key::Xattr(shot)]
}

impl File {
    pub fn path(self) -> String {
        let of = |seat: Option<Seat>| seat.map_or("shared".into(), |seat| seat.to_string());
        match self {
            File::Cells(shot, seat) => in_shot(shot, &format!("cells-{}", of(seat))),
            File::Log(shot, seat) => in_shot(shot, &format!("log-{}", of(seat))),
            File::Cut(shot) => in_shot(shot, "cut"),
            File::Mapped(shot, seat) => in_shot(shot, &format!("mapped-{seat}")),
            File::Scroll => in_shot(2, "scroll"),
            File::Job(seat, job) => format!("{JOBS_PATH}/{seat}-{job:?}"),
            File::Burst(number) => in_shot(2, &format!("extremes/burst-{number}")),
            File::Hoard(number) => in_shot(number % 3, &format!("extremes/hoard-{number}")),
            File::Orphan(name) | File::Draft(name) => {
                in_shot(shot_of(name.0), &format!("drafts/{}", name.0))
            }
            File::Frame(frame) => FrameName(frame, 0).path(),
        }
    }

    /// The length of each record, if it is a log.
    pub fn record(self) -> usize {
        if matches!(self, File::Scroll | File::Burst(_)) { 512 << 10 } else { RECORD }
    }
}

impl Key {
    pub fn path(self) -> String {
        match self {
            Key::Published(shot) => in_shot(shot, "published"),
            Key::Link(shot) => in_shot(shot, "link"),
            Key::Owner(shot) | Key::Xattr(shot) => in_shot(shot, "attributes"),
            Key::Saved(how) => in_shot(how as Shot, &format!("saved/{how:?}")),
            Key::JobOwner(seat, job) => File::Job(seat, job).path(),
        }
    }
}

impl FrameName {
    /// Anybody can work out a frame's next name, and so look for it too early.
    pub fn shot(self) -> Shot {
        Rng::with_seed(self.0.0 * 8 + u64::from(self.1)).u8(..SHOTS.len() as u8)
    }

    pub fn path(self) -> String {
        in_shot(self.shot(), &format!("frames/{}.{}", self.0.0, self.1))
    }

    pub fn parse(name: &str) -> FrameName {
        let parts = name.split_once('.');
        let parsed = parts.and_then(|(frame, hop)| Some((frame.parse().ok()?, hop.parse().ok()?)));
        parsed.map_or(FrameName(Stamp::GARBAGE, 0), |(frame, hop)| FrameName(Stamp(frame), hop))
    }
}

/// The stamp, then noise that depends on it and on the place.
pub fn stamped(stamp: Stamp, place: u32, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    Rng::with_seed(stamp.0 ^ u64::from(place) << 52).fill(&mut bytes);
    bytes[..8].copy_from_slice(&stamp.0.to_le_bytes());
    bytes
}

pub fn stamp_of(bytes: &[u8], place: u32, len: usize) -> Stamp {
    let stamp = bytes.first_chunk().map(|first| Stamp(u64::from_le_bytes(*first)));
    stamp.filter(|&stamp| bytes == stamped(stamp, place, len)).unwrap_or(Stamp::GARBAGE)
}

pub fn frame_len(frame: Stamp) -> usize {
    let mut rng = Rng::with_seed(!frame.0);
    let longest = match rng.u8(..100) {
        0 => 1_500_000,
        1..25 => 150_000,
        _ => 10_000,
    };
    rng.usize(8..longest)
}

pub fn frame_bytes(frame: Stamp) -> Vec<u8> {
    stamped(frame, 0, frame_len(frame))
}

/// Makes the tree, once, in an empty file system.
pub fn prepare(fs: &dyn FileSystem, seats: Seat) -> io::Result<()> {
    for shot in shots() {
        fs.mkdir(SHOTS[usize::from(shot)])?;
        for dir in [
            "frames", "claims", "drafts", "batches", "nests", "saved", "spares", "trials",
            "extremes",
        ] {
            fs.mkdir(&in_shot(shot, dir))?;
        }
        let others = ["attributes", "lock", "overrun", "linked"].map(|name| in_shot(shot, name));
        for path in files(shot, seats).chain(varied(shot)).map(File::path).chain(others) {
            fs.open(&path, Access::Create)?.close()?;
        }
        let asset = fs.open(&in_shot(shot, "asset"), Access::Create)?;
        asset.write(0, &stamped(ASSET, 0, ASSET_LEN))?;
        asset.close()?;
    }
    fs.open(&File::Scroll.path(), Access::Create)?.close()?;
    for seat in 0..seats {
        let file = fs.open(&mapped(seat).path(), Access::Create)?;
        file.write(0, &vec![0; SLOTS as usize * SLOT])?;
        file.close()?;
    }
    fs.mkdir(JOBS_PATH)?;
    fs.mkdir(SCRATCH_PATH)?;
    let jobs = (0..seats).flat_map(|seat| {
        JOBS.into_iter().chain([Job::Probing]).map(move |job| File::Job(seat, job))
    });
    for file in jobs.chain((0..BURSTS).map(File::Burst)).chain((0..HOARDS).map(File::Hoard)) {
        let handle = fs.open(&file.path(), Access::Create)?;
        if let File::Job(_, Job::Mapping) = file {
            handle.write(0, &[0; SLOT])?;
        }
        handle.close()?;
    }
    for lock in (0..seats).map(job_lock).chain([PROCESS_LOCK]) {
        fs.open(&lock_path(lock), Access::Create)?.close()?;
    }
    fs.mkdir(relic_dir())?;
    let relic = fs.open(RELIC, Access::Create)?;
    relic.write(0, &stamped(ASSET, 0, ASSET_LEN))?;
    relic.close()?;
    fs.mkdir(CROWD_PATH)?;
    (0..CROWD).try_for_each(|number| fs.symlink("-", &in_crowd("always", number.into())))?;
    KNOTS.iter().try_for_each(|(rest, _)| fs.mkdir(rest))?;
    fs.sync_all()
}
