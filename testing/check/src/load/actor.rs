//! One thread of a client: it turns a [`Call`] into file operations, and records both ends.

use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;
use std::time::Duration;

use fastrand::Rng;

use super::process_lock::ProcessLock;
use super::programs::Processes;
use super::tree::{self, RECORD, SLOT, SLOTS, in_shot, stamp_of, stamped};
use super::{
    Access, FileSystem, Flavour, Handle, LockKind, Options, Recorder, Rename, means, names,
    snapshots, trials,
};
use crate::history::{
    Bid, Call, File, FrameName, Key, LIFE, Line, LockId, Means, PROCESS_LOCK, Reply, SECOND, Seat,
    Stamp, now,
};

pub struct Actor<'a> {
    recorder: &'a Recorder<'a>,
    number: u8,
    pub rng: Rng,
    /// It makes the same calls by rarer means: `O_DIRECT`, `sendfile` and `seekdir`.
    pub roundabout: bool,
    /// The system calls behind its next reads and writes.
    pub means: Means,
    writing: HashMap<File, Box<dyn Handle>>,
    /// Kept open for a while, so that reads find the kernel's cache as it was left.
    reading: HashMap<File, (Access, Box<dyn Handle>)>,
    /// Those of `writing` that were opened with `O_SYNC`.
    synchronous: HashSet<File>,
    gripped: HashMap<FrameName, Box<dyn Handle>>,
    locked: Option<Box<dyn Handle>>,
    process_lock: Option<ProcessLock>,
    /// Kept open and unused between misfires, so that the kernel's idea of the size grows old.
    misfiring: HashMap<File, Box<dyn Handle>>,
    chain: Option<trials::Chain>,
    pub processes: Processes,
    /// The last draft that it made. The `Put` that publishes a draft has that draft's stamp.
    draft: Stamp,
}

impl<'a> Actor<'a> {
    pub(super) fn new(recorder: &'a Recorder<'a>, number: u8) -> Self {
        let options = recorder.options;
        let seed = options.seed << 32 ^ u64::from(options.client) << 8 ^ u64::from(number);
        let (rng, (roundabout, writing, reading, synchronous, gripped, locked)) =
            (Rng::with_seed(seed), Default::default());
        let (means, process_lock, misfiring, chain) = Default::default();
        Actor {
            recorder,
            number,
            rng,
            roundabout,
            means,
            writing,
            reading,
            synchronous,
            gripped,
            locked,
            process_lock,
            misfiring,
            chain,
            processes: Processes::default(),
            draft: Stamp::GARBAGE,
        }
    }

    /// Makes further threads of the same client, which are numbered from 100.
    pub fn colleagues(&self) -> impl Fn(u8) -> Actor<'a> + Sync + use<'a> {
        let recorder = self.recorder;
        move |number| Actor::new(recorder, 100 + number)
    }

    pub fn options(&self) -> &'a Options {
        self.recorder.options
    }

    pub fn is_mount(&self) -> bool {
        self.recorder.fs.mountpoint().is_some()
    }

    pub fn alarms(&self) -> u32 {
        self.recorder.alarms.load(Ordering::Relaxed)
    }

    pub fn raise_alarm(&self) {
        self.recorder.alarms.fetch_add(1, Ordering::Relaxed);
    }

    pub fn play(mut self, role: impl FnOnce(&mut Actor)) {
        role(&mut self);
        for file in self.writing.keys().copied().collect::<Vec<_>>() {
            self.call(Call::Close(file));
        }
    }

    pub fn seat(&self) -> Seat {
        self.recorder.options.seat
    }

    pub fn seats(&self) -> Seat {
        self.recorder.options.seats
    }

    pub fn cheats(&self) -> bool {
        self.recorder.options.cheat
    }

    /// The names in a directory, unrecorded.
    pub fn find(&self, path: &str) -> Vec<String> {
        self.recorder.fs.list(path).expect("a quiet file system can be listed")
    }

    /// Waits up to so long, and says whether to go on.
    pub fn pause(&mut self, millis: u64) -> bool {
        std::thread::sleep(Duration::from_micros(self.rng.u64(..=millis * 1000)));
        !self.recorder.stopping.load(Ordering::Relaxed)
    }

    pub fn one_in(&mut self, times: u32) -> bool {
        self.rng.u32(..times) == 0
    }

    pub fn new_stamp(&self) -> Stamp {
        let serial = self.recorder.serial.fetch_add(1, Ordering::Relaxed);
        Stamp::new(self.recorder.options.client, serial)
    }

    pub fn has_open(&self, file: File) -> bool {
        self.writing.contains_key(&file)
    }

    /// A call that promises what `fsync` does is recorded with one that lasts as long as itself.
    pub fn call(&mut self, call: Call) -> Reply {
        let sync = self.syncs(&call).map(Call::Sync);
        let closes = matches!(call, Call::Close(_));
        let sync_before = sync.as_ref().filter(|_| closes).map(|sync| self.begin(sync));
        let stamp = self.begin(&call);
        if self.means != Means::Plain {
            self.recorder.writer.write(&Line::By(stamp, self.means));
        }
        let sync_after = sync.as_ref().filter(|_| !closes).map(|sync| self.begin(sync));
        if let Some(sync) = sync_before.or(sync_after) {
            self.recorder.writer.write(&Line::Implies(stamp, sync));
        }
        let reply = self.perform(stamp, &call);
        if means::was_interrupted() {
            self.recorder.writer.write(&Line::Interrupted(stamp));
        }
        // To follow a growing log or to copy a frame takes several calls, and each has a bound of its own.
        let has_steps = matches!(call, Call::Tail(..) | Call::Fill(_));
        for at in means::went_on_at().into_iter().filter(|_| has_steps) {
            self.recorder.writer.write(&Line::Step(stamp, at));
        }
        let reply = reply.unwrap_or_else(|error| Reply::Failed(error.raw_os_error().unwrap_or(0)));
        for stamp in [Some(stamp), sync_before, sync_after].into_iter().flatten() {
            self.recorder.writer.write(&Line::End(stamp, now(), reply.clone()));
        }
        reply
    }

    fn begin(&self, call: &Call) -> Stamp {
        let writer = &self.recorder.writer;
        let stamp = match call {
            Call::Put(Key::Saved(_)) => self.draft,
            _ => self.new_stamp(),
        };
        let begin = Line::Begin(stamp, self.number, now(), call.clone());
        if call.only_reads() {
            writer.write(&begin)
        } else {
            writer.write_through(&begin)
        }
        stamp
    }

    /// The file that this call makes durable without being a sync.
    fn syncs(&self, call: &Call) -> Option<File> {
        let flavour = self.recorder.options.flavour;
        call.writes().filter(|file| match call {
            Call::Close(_) => flavour == Flavour::SyncClose,
            Call::Write(File::Mapped(..), _) => true,
            Call::Write(..) | Call::Append(_) | Call::Fill(_) => self.synchronous.contains(file),
            _ => false,
        })
    }

    pub fn did(&mut self, call: Call) -> bool {
        self.call(call) == Reply::Done
    }

    fn perform(&mut self, stamp: Stamp, call: &Call) -> io::Result<Reply> {
        let Recorder { fs, ref writer, .. } = *self.recorder;
        let step = || writer.write(&Line::Step(stamp, now()));
        let done = |()| Reply::Done;
        if let Some(handle) = call.writes().and_then(|file| self.writing.get(&file)) {
            handle.choose(self.means);
        }
        match *call {
            Call::Open(file) => {
                let access = match file {
                    File::Frame(_) if self.means == Means::CopyFileRange => Access::CreateForCopy,
                    File::Frame(_) | File::Orphan(_) | File::Draft(_) => Access::Create,
                    File::Log(..) | File::Scroll | File::Burst(_) => Access::Append,
                    _ if self.roundabout => Access::Direct,
                    File::Cells(..) | File::Cut(_) | File::Mapped(..) => Access::Write,
                    File::Job(..) | File::Hoard(_) => Access::Write,
                };
                let synchronous = self.one_in(10);
                let handle = fs.open_with(&file.path(), access, synchronous)?;
                if let File::Orphan(_) = file {
                    step();
                    fs.unlink(&file.path())?;
                }
                if let File::Draft(draft) = file {
                    self.draft = draft;
                }
                self.writing.insert(file, handle);
                self.synchronous.remove(&file);
                self.synchronous.extend(synchronous.then_some(file));
                Ok(Reply::Done)
            }
            Call::Close(file) => self.writing.remove(&file).expect("it is open").close().map(done),
            Call::Write(file @ File::Draft(draft), _) => {
                self.writing[&file].write(0, &tree::draft_bytes(draft)).map(done)
            }
            Call::Write(file, ref slots) => {
                let bytes: Vec<u8> =
                    slots.clone().flat_map(|slot| stamped(stamp, slot, SLOT)).collect();
                let (handle, offset) = (&self.writing[&file], u64::from(slots.start) * SLOT as u64);
                match file {
                    File::Mapped(..) => handle.store(offset, &bytes).map(done),
                    _ => handle.write(offset, &bytes).map(done),
                }
            }
            Call::Append(file) => {
                self.writing[&file].append(&stamped(stamp, 0, file.record())).map(done)
            }
            Call::Truncate(file) => self.writing[&file].truncate(0).map(done),
            Call::TruncatePath(file) => fs.truncate(&file.path()).map(done),
            Call::Store(file) => self.writing[&file].dirty(&stamped(stamp, 0, SLOT)).map(done),
            Call::Chown(file) => {
                self.writing[&file].chown((stamp.client(), stamp.serial())).map(done)
            }
            Call::Chmod(file) => self.writing[&file].chmod(0o600 | self.rng.u16(..0o100)).map(done),
            Call::Misfire(file) => self.misfire(stamp, file),
            Call::Stock(name) => {
                fs.open(&tree::spare_path(name), Access::Create).map(|_| Reply::Done)
            }
            Call::Discard(name) => fs.unlink(&tree::spare_path(name)).map(done),
            Call::Try(trial) => trials::attempt(fs, trial, stamp, &mut self.chain, &step),
            Call::Start(_)
            | Call::Commit(_)
            | Call::KilledCommit(_)
            | Call::Verify(_)
            | Call::Run(_) => self.processes.perform(self.recorder.options, stamp, call),
            Call::ReadRelic => trials::read_relic(fs),
            Call::Put(Key::Saved(how)) => names::publish(fs, how, stamp, &step),
            Call::Lock(PROCESS_LOCK) | Call::Share(PROCESS_LOCK) => {
                let root = fs.mountpoint().expect("only a mount has processes");
                let exclusive = matches!(call, Call::Lock(_));
                self.process_lock = None;
                let lock = ProcessLock::open(&root.join(tree::lock_path(PROCESS_LOCK)), exclusive)?;
                self.process_lock.insert(lock).take()
            }
            Call::Unlock(PROCESS_LOCK) => {
                self.process_lock.as_mut().expect("it is locked").kill_holder().map(done)
            }
            Call::Punch(file) => {
                self.writing[&file].punch(0, u64::from(SLOTS) * SLOT as u64).map(done)
            }
            Call::Fill(frame) => {
                self.writing[&File::Frame(frame)].write(0, &tree::frame_bytes(frame)).map(done)
            }
            Call::Backdate(frame) => {
                self.writing[&File::Frame(frame)].set_mtime(tree::BACKDATE).map(done)
            }
            Call::Sync(file) => self.writing[&file].sync().map(done),
            Call::SyncAll => fs.sync_all().map(done),
            Call::Read(file, slot) | Call::Peek(file, slot) => {
                let offset = u64::from(slot) * SLOT as u64;
                let roundabout = self.roundabout;
                let bytes = self.read(stamp, file, |handle| match call {
                    Call::Peek(..) if roundabout => handle.send(offset, SLOT),
                    Call::Peek(..) => handle.peek(offset, SLOT),
                    _ => handle.read(offset, SLOT),
                })?;
                Ok(cell(&bytes, slot))
            }
            Call::Tail(file, from) => {
                let len = file.record();
                let bytes =
                    self.read(stamp, file, |handle| read_to_end(handle, from * len as u64))?;
                Ok(records(&bytes, len))
            }
            Call::Stat(file) => {
                let by_path = self.rng.bool();
                let stat = if by_path {
                    fs.stat(&file.path())?
                } else {
                    self.read(stamp, file, |handle| handle.stat())?
                };
                Ok(Reply::Attributes { size: stat.size, mtime: stat.mtime })
            }
            Call::Put(key) => self.put(key, stamp, &step).map(done),
            Call::Get(_) | Call::List(_) | Call::Census | Call::ReadAsset(_) => {
                look_under(fs, "", call)
            }
            Call::Snapshots => snapshots::names(fs),
            Call::At(snapshot, ref read) => snapshots::read(fs, snapshot, read),
            Call::Advance(frame, number) => {
                let path = |hop| FrameName(frame, hop).path();
                let step = &LIFE[usize::from(number)];
                match (step.removes, step.adds) {
                    (Some(from), Some(to)) => fs.rename(&path(from), &path(to), Rename::Replace),
                    (None, Some(to)) => fs.link(&path(to - 1), &path(to)),
                    (from, None) => fs.unlink(&path(from.expect("every step does something"))),
                }
                .map(done)
            }
            Call::Probe(name) => {
                if_there(fs.stat(&name.path()), |stat| Ok(Reply::Value(Stamp(stat.inode))))
            }
            Call::Fetch(name) => if_there(fs.open(&name.path(), Access::Read), |handle| {
                // Long enough, now and then, for the frame to be unlinked while it is open.
                let linger = if self.one_in(100) { 400 } else { 0 };
                self.pause(linger);
                read_frame(&*handle, name, &|| ())
            }),
            Call::Grip(name) => if_there(fs.open(&name.path(), Access::Read), |handle| {
                self.gripped.insert(name, handle);
                Ok(Reply::Done)
            }),
            Call::Reread(name) => {
                read_frame(&*self.gripped.remove(&name).expect("it is open"), name, &step)
            }
            Call::Claim(name) => {
                let bids = [Bid::Mkdir, Bid::Create, Bid::Symlink, Bid::Link, Bid::Rename];
                let bid = bids[usize::from(self.rng.u8(..5))];
                writer.write(&Line::Bids(stamp, bid));
                names::claim(fs, name, bid, stamp, &mut self.rng, &step)
            }
            Call::Plant(spot) => names::plant(fs, spot, stamp, &step),
            Call::Look(spot) => names::look(fs, spot),
            Call::Survey(batch) => names::survey(fs, batch),
            Call::SyncDir(batch) => fs.sync_dir(&tree::batch_path(batch)).map(done),
            Call::Dig(nest) => names::dig(fs, nest, &step),
            Call::Settle(nest) => names::settle(fs, nest, stamp),
            Call::Raze(nest) => names::raze(fs, nest),
            Call::Jostle(name, true) => {
                fs.symlink("-", &tree::in_crowd("passing", name.0)).map(done)
            }
            Call::Jostle(name, false) => fs.unlink(&tree::in_crowd("passing", name.0)).map(done),
            Call::Roll => names::roll(fs, self.roundabout, &step),
            Call::Inode(shot) => Ok(Reply::Value(Stamp(fs.stat(&in_shot(shot, "asset"))?.inode))),
            Call::Lock(shot) | Call::AwaitLock(shot) | Call::Share(shot) => {
                let handle = fs.open(&tree::lock_path(shot), Access::Write)?;
                let locked = match call {
                    Call::Share(_) => handle.share(lock_kind(shot)),
                    _ => handle.lock(lock_kind(shot), matches!(call, Call::AwaitLock(_))),
                };
                match locked {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Reply::Taken),
                    locked => locked?,
                }
                self.locked = Some(handle);
                Ok(Reply::Done)
            }
            Call::Unlock(shot) => {
                self.locked.take().expect("it is locked").unlock(lock_kind(shot)).map(done)
            }
            Call::Tangle => {
                let (rest, inside) = tree::KNOTS[self.rng.usize(..2)];
                let (from, to) = if self.rng.bool() { (rest, inside) } else { (inside, rest) };
                match fs.rename(from, to, Rename::Replace) {
                    Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(Reply::Taken),
                    renamed => if_there(renamed, |()| Ok(Reply::Done)),
                }
            }
            Call::Overrun(shot) => Ok(fs.overrun(&in_shot(shot, "overrun"))),
        }
    }

    fn read<T>(
        &mut self,
        stamp: Stamp,
        file: File,
        read: impl Fn(&dyn Handle) -> io::Result<T>,
    ) -> io::Result<T> {
        if let File::Orphan(_) = file {
            return read(&*self.writing[&file]);
        }
        // `sendfile` is to find the page cache.
        let direct = self.roundabout && !matches!(file, File::Mapped(..));
        let access = if direct { Access::DirectRead } else { Access::Read };
        let (was_open, begin) = (self.reading.contains_key(&file), now());
        let kept = self.reading.remove(&file);
        let access = kept.as_ref().map_or(access, |&(access, _)| access);
        if access == Access::DirectRead {
            self.recorder.writer.write(&Line::Direct(stamp));
        }
        let handle = match kept {
            Some((_, handle)) => handle,
            None => self.recorder.fs.open(&file.path(), access)?,
        };
        handle.choose(self.means);
        let answer = self.recorder.lock_watch.during(stamp, || read(&*handle))?;
        if was_open && now() > begin + SECOND {
            self.recorder.writer.write(&Line::Pathless(stamp));
        }
        if !self.one_in(10) {
            self.reading.insert(file, (access, handle));
        }
        Ok(answer)
    }

    fn misfire(&mut self, stamp: Stamp, file: File) -> io::Result<Reply> {
        let access = if self.rng.bool() { Access::Append } else { Access::Write };
        let handle = match self.misfiring.remove(&file) {
            Some(handle) => handle,
            None => self.recorder.fs.open(&file.path(), access)?,
        };
        let refused = handle.misfire(self.means).is_err();
        if !stamp.ends_misfiring() {
            self.misfiring.insert(file, handle);
        }
        Ok(if refused { Reply::Taken } else { Reply::Done })
    }

    fn put(&mut self, key: Key, stamp: Stamp, step: &dyn Fn()) -> io::Result<()> {
        let fs = self.recorder.fs;
        let draft = in_shot(self.rng.u8(..), &format!("drafts/{}", stamp.0));
        match key {
            Key::Owner(_) => return fs.chown(&key.path(), (stamp.client(), stamp.serial())),
            Key::Xattr(_) => return fs.set_xattr(&key.path(), &stamped(stamp, 0, RECORD)),
            Key::Saved(_) | Key::JobOwner(..) => unreachable!("{key:?} is set by another call"),
            Key::Link(_) => fs.symlink(&stamp.0.to_string(), &draft)?,
            Key::Published(_) => {
                let handle = fs.open(&draft, Access::Create)?;
                step();
                handle.write(0, &stamped(stamp, 0, SLOT))?;
                handle.sync()?;
                handle.close()?;
            }
        }
        step();
        if self.one_in(3) {
            let exchanged = fs.rename(&draft, &key.path(), Rename::Exchange);
            step();
            match exchanged {
                // Nothing has been published yet.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                exchanged => return exchanged.and_then(|()| fs.unlink(&draft)),
            }
        }
        fs.rename(&draft, &key.path(), Rename::Replace)
    }
}

/// The reads that are the same in a snapshot. `top` is its path with a last slash, or empty.
pub fn look_under(fs: &dyn FileSystem, top: &str, call: &Call) -> io::Result<Reply> {
    let under = |path: &str| format!("{top}{path}");
    match *call {
        Call::Get(key) => get(fs, &under(&key.path()), key),
        Call::List(shot) => {
            let names = fs.list(&under(&in_shot(shot, "frames")))?;
            Ok(Reply::Names(names.iter().map(|name| FrameName::parse(name)).collect()))
        }
        Call::Census => {
            let mut found = 0;
            for path in tree::KNOTS.iter().flat_map(|&(rest, inside)| [rest, inside]) {
                found +=
                    u32::from(if_there(fs.stat(&under(path)), |_| Ok(Reply::Done))? == Reply::Done);
            }
            Ok(Reply::Count(found))
        }
        Call::ReadAsset(shot) => {
            let bytes = read_to_end(&*fs.open(&under(&in_shot(shot, "asset")), Access::Read)?, 0)?;
            let intact = stamp_of(&bytes, 0, tree::ASSET_LEN) == tree::ASSET;
            Ok(if intact { Reply::Done } else { Reply::Value(Stamp::GARBAGE) })
        }
        _ => unreachable!("{call:?} needs an actor"),
    }
}

fn get(fs: &dyn FileSystem, path: &str, key: Key) -> io::Result<Reply> {
    match key {
        Key::Saved(_) => if_there(fs.open(path, Access::Read), |handle| {
            names::read_draft(&*handle).map(Reply::Value)
        }),
        Key::Owner(_) | Key::JobOwner(..) => Ok(match fs.stat(path)?.owner {
            (0, 0) => Reply::Absent,
            (client, serial) => Reply::Value(Stamp::new(client, serial)),
        }),
        Key::Xattr(_) => Ok(fs
            .xattr(path)?
            .map_or(Reply::Absent, |bytes| Reply::Value(stamp_of(&bytes, 0, RECORD)))),
        Key::Link(_) => if_there(fs.read_link(path), |target| {
            Ok(Reply::Value(target.parse().map_or(Stamp::GARBAGE, Stamp)))
        }),
        Key::Published(_) => if_there(fs.open(path, Access::Read), |handle| {
            Ok(Reply::Value(stamp_of(&read_to_end(&*handle, 0)?, 0, SLOT)))
        }),
    }
}

pub fn cell(bytes: &[u8], slot: u32) -> Reply {
    let hole = bytes.iter().all(|&byte| byte == 0);
    if hole { Reply::Absent } else { Reply::Value(stamp_of(bytes, slot, SLOT)) }
}

pub fn records(bytes: &[u8], len: usize) -> Reply {
    Reply::Records(bytes.chunks(len).map(|bytes| stamp_of(bytes, 0, len)).collect())
}

fn lock_kind(lock: LockId) -> LockKind {
    if lock % 6 < 3 { LockKind::Whole } else { LockKind::Range }
}

/// `was_read` is called if the bytes could be had, and the attributes could not.
pub fn read_frame(handle: &dyn Handle, name: FrameName, was_read: &dyn Fn()) -> io::Result<Reply> {
    let (bytes, expected) = (read_to_end(handle, 0)?, tree::frame_bytes(name.0));
    let backdated = handle.stat().inspect_err(|_| was_read())?.mtime == tree::BACKDATE;
    Ok(Reply::Frame { intact: expected.starts_with(&bytes), whole: bytes == expected, backdated })
}

pub fn if_there<T>(
    found: io::Result<T>,
    then: impl FnOnce(T) -> io::Result<Reply>,
) -> io::Result<Reply> {
    match found {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Reply::Absent),
        found => then(found?),
    }
}

pub fn read_to_end(handle: &dyn Handle, from: u64) -> io::Result<Vec<u8>> {
    const CHUNK: usize = 64 << 10;
    // No file of the load gets so long. One that has must fail the check, and not fill the memory.
    const LONGEST: usize = 1 << 30;
    let mut bytes = Vec::new();
    loop {
        let chunk = handle.read(from + bytes.len() as u64, CHUNK)?;
        bytes.extend(&chunk);
        if chunk.len() < CHUNK {
            return Ok(bytes);
        } else if bytes.len() > LONGEST {
            return Err(io::Error::from_raw_os_error(libc::EFBIG));
        }
    }
}
