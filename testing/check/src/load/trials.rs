//! Stories on files that nobody else uses, which know the right answer to each of their calls.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use memmap2::MmapMut;
use rustix::fs::{Mode, OFlags, mkdirat, openat, renameat, statat};
use rustix::io::Errno;

use super::actor::read_to_end;
use super::tree::{self, stamped};
use super::{Access, FileSystem, Handle, mapper, stores};
use crate::history::{Means, Reply, Stamp, Trial};

/// Called after each system call, since each has a bound of its own.
type Step<'a> = &'a dyn Fn();

/// What was found wrong, if anything.
type Finding = io::Result<Option<String>>;

const PAGE: u64 = 4096;
/// The size of the largest file, by docs/semantics.md.
const LARGEST: u64 = 1 << 60;
/// More directories than a path of `PATH_MAX` bytes can name.
const DEPTH: u32 = 4100;

/// The two ends of a chain of directories.
pub struct Chain {
    top: OwnedFd,
    bottom: OwnedFd,
}

pub fn attempt(
    fs: &dyn FileSystem,
    trial: Trial,
    stamp: Stamp,
    chain: &mut Option<Chain>,
    record_step: Step,
) -> io::Result<Reply> {
    // Recording every one of a million steps would only swell the history.
    let last = Cell::new(Instant::now());
    let step = &|| {
        if last.get().elapsed() > Duration::from_millis(20) {
            record_step();
            last.set(Instant::now());
        }
    };
    let path = &tree::trial_path(trial, stamp);
    let mounted = || fs.mountpoint().expect("this trial needs a mount").join(path);
    let finding = match trial {
        Trial::WriteUnderMapping => write_under_mapping(&mounted(), step),
        Trial::LongAppend => long_append(fs, path, stamp, step),
        Trial::Blocks => blocks(&mounted(), stamp, step),
        Trial::HugeOffsets => huge_offsets(fs, path, stamp, step),
        Trial::Fragments(extents) => fragments(fs, path, stamp, extents.into(), step),
        Trial::Ballast => ballast(fs, path, step),
        Trial::Descend => descend(&mounted(), step).map(|made| *chain = Some(made)).map(|()| None),
        Trial::Hoist => hoist(&chain.take().expect("the chain was made"), step),
    };
    step();
    // The file of a wrong answer is evidence.
    let is_kept = matches!(trial, Trial::Ballast | Trial::Descend | Trial::Hoist)
        || matches!(finding, Ok(Some(_)));
    let removed = if is_kept { Ok(()) } else { fs.unlink(path) };
    finding?.map_or_else(|| removed.map(|()| Reply::Done), |wrong| Ok(Reply::Wrong(wrong)))
}

/// A wrong answer counts unless the file has lost a write, which the sync then reports.
fn unless_lost(file: &dyn Handle, wrong: String) -> Finding {
    file.sync().map(|()| Some(wrong))
}

fn create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create_new(true).open(path)
}

#[allow(unsafe_code)]
fn write_under_mapping(path: &Path, step: Step) -> Finding {
    let file = create(path)?;
    step();
    file.set_len(PAGE)?;
    let _may_store = [stores::MAPPINGS.begin(), stores::CONSTANT_STORES.begin()];
    // SAFETY: only the kernel ever touches the mapped bytes, in `copy`.
    let mut page = unsafe { MmapMut::map_mut(&file) }?;
    let (finished, begin, mut written) = (AtomicBool::new(false), Instant::now(), 0);
    std::thread::scope(|threads| {
        let storer = threads.spawn(|| {
            loop {
                mapper::copy(b"m", &mut page[PAGE as usize - 1..])?;
                if finished.load(Ordering::Relaxed) {
                    return io::Result::Ok(());
                }
            }
        });
        let mut outcome = Ok(());
        while outcome.is_ok() && written < 1000 && begin.elapsed() < Duration::from_millis(300) {
            step();
            outcome = file.write_all_at(b"w", written as u64);
            written += 1;
        }
        finished.store(true, Ordering::Relaxed);
        outcome.and(storer.join().expect("it does not panic"))
    })?;
    step();
    drop(page);
    step();
    file.sync_all()?;
    step();
    let bytes = std::fs::read(path)?;
    let kept = bytes.iter().filter(|&&byte| byte == b'w').count();
    let wrong = kept != written || bytes.last() != Some(&b'm');
    Ok(wrong.then(|| {
        format!("{kept} of {written} writes into a mapped page are left, or the store is not")
    }))
}

fn long_append(fs: &dyn FileSystem, path: &str, stamp: Stamp, step: Step) -> Finding {
    drop(fs.open(path, Access::Create)?);
    step();
    let (file, bytes) = (fs.open(path, Access::Append)?, stamped(stamp, 0, 3 << 20));
    let means = if fastrand::bool() { Means::IoUring } else { Means::Libaio };
    file.choose(means);
    file.append(&bytes)?;
    step();
    file.sync()?;
    step();
    file.choose(Means::Plain);
    let read = file.read(0, bytes.len() + 1)?;
    if read == bytes {
        return Ok(None);
    }
    let right = read.iter().zip(&bytes).take_while(|(found, written)| found == written).count();
    // A read that meets an error halfway is short, and leaves the error to the next one.
    let next = (right == read.len()).then(|| file.read(right as u64, 1)).transpose()?;
    // These tell bytes that were lost from bytes that were missed.
    let size = file.stat().map(|it| it.size);
    let anew = fs.open(path, Access::Read).and_then(|file| read_to_end(&*file, 0));
    Ok(Some(format!(
        "an append of {} bytes by {means:?} to {path} read back as {}, {right} of them right. \
         The next byte was {next:?}, the size {size:?}, and a new descriptor read {:?}",
        bytes.len(),
        read.len(),
        anew.map(|found| (found.len(), if found == bytes { "right" } else { "wrong" })),
    )))
}

/// `tar` and `cp` take a file with too few blocks for its data to be a hole.
fn blocks(path: &Path, stamp: Stamp, step: Step) -> Finding {
    const DATA: u64 = 100_000;
    let file = create(path)?;
    step();
    file.set_len(10 * DATA)?;
    step();
    file.write_all_at(&stamped(stamp, 0, DATA as usize), DATA)?;
    step();
    let buffered = file.metadata()?.blocks();
    step();
    file.sync_all()?;
    step();
    let synced = file.metadata()?.blocks();
    let wrong = buffered.min(synced) * 512 < DATA;
    Ok(wrong
        .then(|| format!("{DATA} bytes take {buffered} blocks before a sync and {synced} after")))
}

fn huge_offsets(fs: &dyn FileSystem, path: &str, stamp: Stamp, step: Step) -> Finding {
    const LEN: u64 = 100;
    let file = &*fs.open(path, Access::Create)?;
    let offsets = [(1 << 32) - 50, (1 << 44) - 50, (1 << 53) + 1, LARGEST - LEN];
    let bytes = stamped(stamp, 0, LEN as usize);
    for offset in offsets {
        step();
        file.write(offset, &bytes)?;
    }
    step();
    file.sync()?;
    step();
    file.punch(0, offsets[1] + LEN)?;
    step();
    if file.stat()?.size != LARGEST {
        return unless_lost(file, "a file of the largest size has another".into());
    }
    for (number, offset) in offsets.into_iter().enumerate() {
        step();
        let expected = if number < 2 { &[0; LEN as usize] } else { &bytes[..] };
        if file.read(offset, LEN as usize)? != expected {
            return unless_lost(file, format!("the bytes at offset {offset} are wrong"));
        }
    }
    step();
    let found = file.seek_data(0)?;
    if found > offsets[2] {
        return unless_lost(file, format!("a search for data passed it, and stopped at {found}"));
    }
    step();
    file.sync().map(|()| None)
}

/// A file with a few bytes at the start of each page.
struct Scattered<'a> {
    file: &'a dyn Handle,
    stamp: Stamp,
    step: Step<'a>,
}

impl Scattered<'_> {
    const LEN: usize = 16;

    fn bytes(&self, page: u64, pass: u32) -> Vec<u8> {
        [(self.stamp.0 ^ u64::from(pass) << 60).to_le_bytes(), page.to_le_bytes()].concat()
    }

    fn write(&self, pages: impl Iterator<Item = u64>, pass: u32) -> io::Result<()> {
        for page in pages {
            (self.step)();
            self.file.write(page * PAGE, &self.bytes(page, pass))?;
        }
        self.then(|file| file.sync())
    }

    fn then<T>(&self, call: impl FnOnce(&dyn Handle) -> io::Result<T>) -> io::Result<T> {
        (self.step)();
        call(self.file)
    }

    /// Reads 300 pages. `pass` says which pass wrote a page last, unless it is a hole.
    fn sample(&self, pages: u64, after: &str, pass: impl Fn(u64) -> Option<u32>) -> Finding {
        for page in (0..300).map(|_| fastrand::u64(..pages)) {
            let expected = pass(page).map_or(vec![0; Self::LEN], |pass| self.bytes(page, pass));
            if self.then(|file| file.read(page * PAGE, Self::LEN))? != expected {
                return Ok(Some(format!(
                    "page {page} of a fragmented file is wrong after {after}"
                )));
            }
        }
        Ok(None)
    }
}

/// It leaves a file of many extents behind, for the caller to remove.
fn fragments(fs: &dyn FileSystem, path: &str, stamp: Stamp, pages: u64, step: Step) -> Finding {
    let file = &*fs.open(path, Access::Create)?;
    let scattered = Scattered { file, stamp, step };
    scattered.write(0..pages, 0)?;
    let made = scattered.sample(pages, "writing", |_| Some(0))?;

    let hole = pages / 8..pages / 2;
    scattered.then(|file| file.punch(hole.start * PAGE, (hole.end - hole.start) * PAGE))?;
    scattered.then(|file| file.sync())?;
    let punched =
        scattered.sample(pages, "a punch", |page| (!hole.contains(&page)).then_some(0))?;
    let found = scattered.then(|file| file.seek_data(hole.start * PAGE))?;
    let passed = (found > hole.end * PAGE).then(|| "a search for data passed some".to_owned());

    // As a program that saves over its last output does: cut off, extend, and fill again.
    let (kept, rewritten) = (pages / 16, |page: &u64| page.is_multiple_of(4));
    scattered.then(|file| file.truncate(kept * PAGE))?;
    scattered.then(|file| file.truncate(pages * PAGE))?;
    scattered.write((0..pages).filter(rewritten), 1)?;
    let pass = |page| if rewritten(&page) { Some(1) } else { (page < kept).then_some(0) };
    let rewrote = scattered.sample(pages, "a truncate and a rewrite", pass)?;
    Ok(made.or(punched).or(passed).or(rewrote))
}

fn ballast(fs: &dyn FileSystem, path: &str, step: Step) -> Finding {
    let file = fs.open(path, Access::Create)?;
    for mebibyte in 0..2048 {
        step();
        file.write(u64::from(mebibyte) << 20, &stamped(tree::BALLAST, mebibyte, 1 << 20))?;
        step();
        file.sync()?;
    }
    Ok(Some("a store with less room took 2 GiB".into()))
}

/// A file system may limit the depth of its tree, if it says so.
fn too_deep(errno: Errno) -> bool {
    [Errno::NAMETOOLONG, Errno::LOOP, Errno::MLINK].contains(&errno)
}

fn descend(path: &Path, step: Step) -> io::Result<Chain> {
    std::fs::create_dir(path)?;
    let top = OwnedFd::from(File::open(path)?);
    let (mut parent, mut bottom) = (top.try_clone()?, top.try_clone()?);
    for _ in 0..DEPTH {
        step();
        match mkdirat(&bottom, "d", Mode::RWXU) {
            Err(errno) if too_deep(errno) => break,
            made => made?,
        }
        step();
        let child = openat(&bottom, "d", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        parent = std::mem::replace(&mut bottom, child);
    }
    Ok(Chain { top, bottom: parent })
}

fn hoist(chain: &Chain, step: Step) -> Finding {
    renameat(&chain.bottom, "d", &chain.top, "hoisted")?;
    step();
    let is_in = |dir, name| match statat(dir, name, rustix::fs::AtFlags::empty()) {
        Err(Errno::NOENT) => Ok(false),
        found => found.map(|_| true),
    };
    let moved = is_in(&chain.top, "hoisted")? && !is_in(&chain.bottom, "d")?;
    Ok((!moved).then(|| "a rename from very deep did not move its directory".into()))
}

pub fn read_relic(fs: &dyn FileSystem) -> io::Result<Reply> {
    let read = || {
        let (names, file) = (fs.list(tree::relic_dir())?, fs.open(tree::RELIC, Access::Read)?);
        let intact = tree::stamp_of(&read_to_end(&*file, 0)?, 0, tree::ASSET_LEN) == tree::ASSET;
        io::Result::Ok(intact && names.iter().any(|name| name.len() > 2))
    };
    match read() {
        Ok(true) => Ok(Reply::Done),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(Reply::Wrong("a file that nobody changes is missing or has changed".into())),
    }
}
