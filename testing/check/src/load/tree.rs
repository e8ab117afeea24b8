//! Where things are, and what is written in them.

use std::io;

use fastrand::Rng;

use super::{Access, FileSystem};
use crate::history::{Batch, File, FrameName, Key, Seat, Shot, Spot, Stamp};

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
pub const ASSET_LEN: usize = 100_000;
/// 2001, in nanoseconds.
pub const BACKDATE: i64 = 1_000_000_000_000_000_000;

/// Each of the two directories that are renamed into each other: where it rests, and where it goes.
pub const KNOTS: [(&str, &str); 2] = [("a/left", "c/right/left"), ("c/right", "a/left/right")];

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

/// Each seat has one.
pub fn mapped(seat: Seat) -> File {
    File::Mapped(seat % SHOTS.len() as Shot, seat)
}

/// The shot for something that is numbered by the clock.
pub fn shot_of(number: u64) -> Shot {
    (number % SHOTS.len() as u64) as Shot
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
            File::Orphan(name) => in_shot(shot_of(name.0), &format!("drafts/{}", name.0)),
            File::Frame(frame) => FrameName(frame, 0).path(),
        }
    }

    /// The length of each record, if it is a log.
    pub fn record(self) -> usize {
        if self == File::Scroll { 512 << 10 } else { RECORD }
    }
}

impl Key {
    pub fn path(self) -> String {
        match self {
            Key::Published(shot) => in_shot(shot, "published"),
            Key::Link(shot) => in_shot(shot, "link"),
            Key::Owner(shot) | Key::Xattr(shot) => in_shot(shot, "attributes"),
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

pub fn frame_bytes(frame: Stamp) -> Vec<u8> {
    let mut rng = Rng::with_seed(!frame.0);
    let longest = match rng.u8(..100) {
        0 => 1_500_000,
        1..25 => 150_000,
        _ => 10_000,
    };
    stamped(frame, 0, rng.usize(8..longest))
}

/// Makes the tree, once, in an empty file system.
pub fn prepare(fs: &dyn FileSystem, seats: Seat) -> io::Result<()> {
    for shot in shots() {
        fs.mkdir(SHOTS[usize::from(shot)])?;
        for dir in ["frames", "claims", "drafts", "batches", "nests"] {
            fs.mkdir(&in_shot(shot, dir))?;
        }
        let others = ["attributes", "lock", "overrun", "linked"].map(|name| in_shot(shot, name));
        for path in files(shot, seats).map(File::path).chain(others) {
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
    fs.mkdir(CROWD_PATH)?;
    (0..CROWD).try_for_each(|number| fs.symlink("-", &in_crowd("always", number.into())))?;
    KNOTS.iter().try_for_each(|(rest, _)| fs.mkdir(rest))?;
    fs.sync_all()
}
