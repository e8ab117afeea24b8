//! Random sequences of calls, each made on either mount and on the simplest model of what they
//! should do together: one directory on the local disk. Every result and errno must agree.

use std::fs::{self, File};
use std::io::{self, Write as _};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{CWD, FallocateFlags, RenameFlags, fallocate, renameat_with};

use crate::Farm;

const SLOTS: usize = 4;

/// Paths are relative to `/work`. A slot holds an open file, on whichever mount opened it.
#[derive(Clone, Debug)]
enum Call {
    Put(String, usize),
    Get(String),
    Stat(String),
    List(String),
    Mkdir(String),
    Rmdir(String),
    Unlink(String),
    Link(String, String),
    Symlink(String, String),
    Rename(String, String, RenameFlags),
    Chmod(String, u32),
    Open { slot: usize, path: String, append: bool },
    Close(usize),
    Read(usize),
    Write { slot: usize, offset: u64, len: usize },
    Truncate(usize, u64),
    Punch { slot: usize, offset: u64, len: u64 },
    Sync(usize),
}
use Call::*;

#[derive(Default)]
struct Files([Option<(File, bool)>; SLOTS]);

fn digest(bytes: &[u8]) -> String {
    let hash = std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, bytes);
    format!("{} bytes, {hash:x}", bytes.len())
}

fn describe(stat: fs::Metadata) -> String {
    // File systems differ in what they say of a directory's size and links.
    let file = (!stat.is_dir()).then(|| (stat.len(), stat.nlink()));
    format!("{:o} {file:?}", stat.mode())
}

impl Files {
    /// `fill` is the byte that this call writes.
    fn call(&mut self, root: &Path, call: &Call, fill: u8) -> io::Result<String> {
        let at = |path: &String| root.join(path);
        let open = |slot: &usize| self.0[*slot].as_ref().ok_or(rustix::io::Errno::BADF);
        match call {
            Get(path) => return Ok(digest(&fs::read(at(path))?)),
            Stat(path) => return fs::symlink_metadata(at(path)).map(describe),
            List(path) => {
                let entry =
                    |entry: fs::DirEntry| Ok((entry.file_name(), entry.file_type()?.is_dir()));
                let names = fs::read_dir(at(path))?.map(|found| entry(found?));
                let mut names = names.collect::<io::Result<Vec<_>>>()?;
                names.sort();
                return Ok(format!("{names:?}"));
            }
            Read(slot) => {
                let (file, mut bytes) = (&open(slot)?.0, vec![0; 1 << 20]);
                let len = file.read_at(&mut bytes, 0)?;
                return Ok(digest(&bytes[..len]) + &describe(file.metadata()?));
            }
            Put(path, len) => fs::write(at(path), vec![fill; *len])?,
            Mkdir(path) => fs::create_dir(at(path))?,
            Rmdir(path) => fs::remove_dir(at(path))?,
            Unlink(path) => fs::remove_file(at(path))?,
            Link(from, to) => fs::hard_link(at(from), at(to))?,
            Symlink(target, path) => symlink(target, at(path))?,
            Rename(from, to, flags) => renameat_with(CWD, at(from), CWD, at(to), *flags)?,
            Chmod(path, mode) => fs::set_permissions(at(path), fs::Permissions::from_mode(*mode))?,
            Open { slot, path, append } => {
                let mut options = File::options();
                options.read(true).write(true).create(true).append(*append);
                self.0[*slot] = Some((options.open(at(path))?, *append));
            }
            Close(slot) => self.0[*slot] = None,
            Write { slot, offset, len } => match open(slot)? {
                (file, true) => (&mut &*file).write_all(&vec![fill; *len])?,
                (file, false) => file.write_all_at(&vec![fill; *len], *offset)?,
            },
            Truncate(slot, len) => open(slot)?.0.set_len(*len)?,
            Punch { slot, offset, len } => {
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&open(slot)?.0, punch, *offset, *len)?
            }
            Sync(slot) => open(slot)?.0.sync_all()?,
        }
        Ok(String::new())
    }
}

/// Each step is a mount's number and a call. `/work/x` and `/work/y` move about meanwhile, and
/// a server dies.
fn check(steps: &[(usize, Call)]) {
    check_on(Farm::start(), steps);
}

fn check_on(farm: Farm, steps: &[(usize, Call)]) {
    farm.bash("mkdir x y $LOCAL/model $LOCAL/model/{x,y}");
    let (model, mounts) = (farm.cluster.dir().join("model"), [&farm.here, &farm.there]);
    let (mut real, mut modelled) = (Files::default(), Files::default());
    farm.troubled(Duration::from_millis(200), &["/work/x", "/work/y"], true, || {
        for (number, (mount, call)) in steps.iter().enumerate() {
            let errno = |error: io::Error| error.to_string();
            let got = real.call(mounts[*mount], call, number as u8).map_err(errno);
            let expected = modelled.call(&model, call, number as u8).map_err(errno);
            let lately = &steps[number.saturating_sub(40)..=number];
            assert_eq!(got, expected, "at step {number}, the last of {lately:?}");
        }
    });
}

fn random_call(random: &mut fastrand::Rng) -> Call {
    let mut path = || {
        let (mut path, depth) =
            (String::from(["x", "y"][random.usize(..2)]), random.usize(..5) / 3);
        (0..=depth).for_each(|_| path += ["/a", "/b", "/c", "/d"][random.usize(..4)]);
        path
    };
    let (path, other, slot) = (path(), path(), random.usize(..SLOTS));
    let mut size = || {
        let scale = [100, 9000, 100_000][random.usize(..3)];
        random.usize(1..scale)
    };
    let (offset, len) = (size() as u64, size());
    let renames = [RenameFlags::empty(), RenameFlags::NOREPLACE, RenameFlags::EXCHANGE];
    match random.u8(..30) {
        0..2 => Put(path, len),
        2..5 => Get(path),
        5..8 => Stat(path),
        8 => List(path[..path.len() - 2].into()),
        9 => Mkdir(path),
        10 => Rmdir(path),
        11..13 => Unlink(path),
        13 => Link(path, other),
        14 => Symlink(other[2..].into(), path),
        15..18 => Rename(path, other, renames[random.usize(..3)]),
        18 => Chmod(path, 0o700 | random.u32(..0o100)),
        19 => Open { slot, path, append: random.u8(..4) == 0 },
        20 => Close(slot),
        21..24 => Read(slot),
        24..27 => Write { slot, offset, len },
        27 => Truncate(slot, offset),
        28 => Punch { slot, offset, len: len as u64 },
        _ => Sync(slot),
    }
}

/// `BATON_SEED` tries other sequences.
#[test]
fn random_calls_on_two_mounts_agree_with_a_local_directory() {
    let first = std::env::var("BATON_SEED").map_or(1, |seed| seed.parse().unwrap());
    crate::in_parallel(3, |more| {
        let mut random = fastrand::Rng::with_seed(first + more as u64);
        check_on(
            if more < 2 { Farm::start() } else { Farm::with_mount_options("buffer_names") },
            &(0..4000).map(|_| (random.usize(..2), random_call(&mut random))).collect::<Vec<_>>(),
        );
    });
}

#[test]
fn a_directory_that_another_mount_has_moved_can_be_moved_on() {
    let rename = |from: &str, to: &str| Rename(from.into(), to.into(), RenameFlags::empty());
    check(&[
        (0, Mkdir("x/a".into())),
        (0, Mkdir("x/a/b".into())),
        (0, Mkdir("x/c".into())),
        (1, rename("x/a", "y/a")),
        (0, rename("y/a", "x/c/a")),
        (1, rename("x/c/a", "y/b")),
        (0, Stat("y/b/b".into())),
    ]);
}

#[test]
fn a_failed_rmdir_does_not_leave_its_name_cached_beyond_revocation() {
    let (dir, file) = (|| String::from("x/a"), || String::from("x/a/b"));
    check(&[
        (0, Mkdir(dir())),
        (0, Put(file(), 1)),
        (0, Rmdir(dir())),
        (1, Rename(dir(), "y/a".into(), RenameFlags::empty())),
        (0, Stat(dir())),
    ]);
}
