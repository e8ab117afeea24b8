//! One thread of a client: it turns a [`Call`] into file operations, and records both ends.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;
use std::time::Duration;

use fastrand::Rng;

use super::tree::{self, RECORD, SLOT, in_shot, stamp_of, stamped};
use super::{Access, Handle, Recorder};
use crate::history::{Call, File, FrameName, Key, LIFE, Line, Reply, Seat, Stamp, now};

pub struct Actor<'a> {
    recorder: &'a Recorder<'a>,
    number: u8,
    pub rng: Rng,
    writing: HashMap<File, Box<dyn Handle>>,
    /// Kept open for a while, so that reads find the kernel's cache as it was left.
    reading: HashMap<File, Box<dyn Handle>>,
    locked: Option<Box<dyn Handle>>,
}

impl<'a> Actor<'a> {
    pub(super) fn new(recorder: &'a Recorder<'a>, number: u8) -> Self {
        let options = recorder.options;
        let seed = options.seed << 32 ^ u64::from(options.client) << 8 ^ u64::from(number);
        let (writing, reading) = Default::default();
        Actor { recorder, number, rng: Rng::with_seed(seed), writing, reading, locked: None }
    }

    pub fn play(mut self, role: fn(&mut Actor)) {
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

    pub fn call(&mut self, call: Call) -> Reply {
        let (stamp, writer) = (self.new_stamp(), &self.recorder.writer);
        let begin = Line::Begin(stamp, self.number, now(), call.clone());
        if call.only_reads() {
            writer.write(&begin)
        } else {
            writer.write_through(&begin)
        }
        let reply = self.perform(stamp, &call);
        let reply = reply.unwrap_or_else(|error| Reply::Failed(error.raw_os_error().unwrap_or(0)));
        writer.write(&Line::End(stamp, now(), reply.clone()));
        reply
    }

    pub fn did(&mut self, call: Call) -> bool {
        self.call(call) == Reply::Done
    }

    fn perform(&mut self, stamp: Stamp, call: &Call) -> io::Result<Reply> {
        let fs = self.recorder.fs;
        let done = |()| Reply::Done;
        match *call {
            Call::Open(file) => {
                let access = match file {
                    File::Frame(_) => Access::Create,
                    File::Log(..) => Access::Append,
                    File::Cells(..) | File::Cut(_) => Access::Write,
                };
                self.writing.insert(file, fs.open(&file.path(), access)?);
                Ok(Reply::Done)
            }
            Call::Close(file) => self.writing.remove(&file).expect("it is open").close().map(done),
            Call::Write(file, ref slots) => {
                let bytes: Vec<u8> =
                    slots.clone().flat_map(|slot| stamped(stamp, slot, SLOT)).collect();
                self.writing[&file].write(u64::from(slots.start) * SLOT as u64, &bytes).map(done)
            }
            Call::Append(file) => self.writing[&file].append(&stamped(stamp, 0, RECORD)).map(done),
            Call::Truncate(file) => self.writing[&file].truncate().map(done),
            Call::Fill(frame) => {
                self.writing[&File::Frame(frame)].write(0, &tree::frame_bytes(frame)).map(done)
            }
            Call::Backdate(frame) => {
                self.writing[&File::Frame(frame)].set_mtime(tree::BACKDATE).map(done)
            }
            Call::Sync(file) => self.writing[&file].sync().map(done),
            Call::SyncAll => fs.sync_all().map(done),
            Call::Read(file, slot) => {
                let bytes =
                    self.read(file, |handle| handle.read(u64::from(slot) * SLOT as u64, SLOT))?;
                let hole = bytes.iter().all(|&byte| byte == 0);
                Ok(if hole { Reply::Absent } else { Reply::Value(stamp_of(&bytes, slot, SLOT)) })
            }
            Call::Tail(file, from) => {
                let bytes = self.read(file, |handle| read_to_end(handle, from * RECORD as u64))?;
                Ok(Reply::Records(
                    bytes.chunks(RECORD).map(|bytes| stamp_of(bytes, 0, RECORD)).collect(),
                ))
            }
            Call::Stat(file) => {
                let by_path = self.rng.bool();
                let stat = if by_path {
                    fs.stat(&file.path())?
                } else {
                    self.read(file, |handle| handle.stat())?
                };
                Ok(Reply::Attributes { size: stat.size, mtime: stat.mtime })
            }
            Call::Put(key) => self.put(key, stamp).map(done),
            Call::Get(key) => self.get(key),
            Call::Advance(frame, step) => {
                let path = |hop| FrameName(frame, hop).path();
                let step = &LIFE[usize::from(step)];
                match (step.removes, step.adds) {
                    (Some(from), Some(to)) => fs.rename(&path(from), &path(to)),
                    (None, Some(to)) => fs.link(&path(to - 1), &path(to)),
                    (from, None) => fs.unlink(&path(from.expect("every step does something"))),
                }
                .map(done)
            }
            Call::Probe(name) => if_there(fs.stat(&name.path()), |_| Ok(Reply::Done)),
            Call::Fetch(name) => if_there(fs.open(&name.path(), Access::Read), |handle| {
                // Long enough, now and then, for the frame to be unlinked while it is open.
                let linger = if self.one_in(100) { 400 } else { 0 };
                self.pause(linger);
                let (bytes, expected) = (read_to_end(&*handle, 0)?, tree::frame_bytes(name.0));
                let backdated = handle.stat()?.mtime == tree::BACKDATE;
                Ok(Reply::Frame {
                    intact: expected.starts_with(&bytes),
                    whole: bytes == expected,
                    backdated,
                })
            }),
            Call::List(shot) => {
                let names = fs.list(&in_shot(shot, "frames"))?;
                Ok(Reply::Names(names.iter().map(|name| FrameName::parse(name)).collect()))
            }
            Call::Claim(name) => {
                let path = in_shot((name % 251) as u8, &format!("claims/{name}"));
                let made = if self.rng.bool() {
                    fs.mkdir(&path)
                } else {
                    fs.open(&path, Access::Create).map(drop)
                };
                match made {
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(Reply::Taken),
                    made => made.map(done),
                }
            }
            Call::Lock(shot) => {
                let handle = fs.open(&in_shot(shot, "lock"), Access::Write)?;
                self.locked = handle.try_lock()?.then_some(handle);
                Ok(if self.locked.is_some() { Reply::Done } else { Reply::Taken })
            }
            Call::Unlock(_) => self.locked.take().expect("it is locked").unlock().map(done),
            Call::Tangle => {
                let (rest, inside) = tree::KNOTS[self.rng.usize(..2)];
                let (from, to) = if self.rng.bool() { (rest, inside) } else { (inside, rest) };
                match fs.rename(from, to) {
                    Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(Reply::Taken),
                    renamed => if_there(renamed, |()| Ok(Reply::Done)),
                }
            }
            Call::Census => {
                let places = tree::KNOTS.iter().flat_map(|&(rest, inside)| [rest, inside]);
                Ok(Reply::Count(places.filter(|path| fs.stat(path).is_ok()).count() as u32))
            }
            Call::ReadAsset(shot) => {
                let bytes = read_to_end(&*fs.open(&in_shot(shot, "asset"), Access::Read)?, 0)?;
                let intact = stamp_of(&bytes, 0, tree::ASSET_LEN) == tree::ASSET;
                Ok(if intact { Reply::Done } else { Reply::Value(Stamp::GARBAGE) })
            }
            Call::Overrun(shot) => Ok(fs.overrun(&in_shot(shot, "overrun"))),
        }
    }

    fn read<T>(
        &mut self,
        file: File,
        read: impl Fn(&dyn Handle) -> io::Result<T>,
    ) -> io::Result<T> {
        let handle = match self.reading.remove(&file) {
            Some(handle) => handle,
            None => self.recorder.fs.open(&file.path(), Access::Read)?,
        };
        let answer = read(&*handle)?;
        if !self.one_in(10) {
            self.reading.insert(file, handle);
        }
        Ok(answer)
    }

    fn put(&mut self, key: Key, stamp: Stamp) -> io::Result<()> {
        let fs = self.recorder.fs;
        let draft = in_shot(self.rng.u8(..), &format!("drafts/{}", stamp.0));
        match key {
            Key::Owner(_) => return fs.chown(&key.path(), (stamp.client(), stamp.serial())),
            Key::Xattr(_) => return fs.set_xattr(&key.path(), &stamped(stamp, 0, RECORD)),
            Key::Link(_) => fs.symlink(&stamp.0.to_string(), &draft)?,
            Key::Published(_) => {
                let handle = fs.open(&draft, Access::Create)?;
                handle.write(0, &stamped(stamp, 0, SLOT))?;
                handle.sync()?;
                handle.close()?;
            }
        }
        fs.rename(&draft, &key.path())
    }

    fn get(&self, key: Key) -> io::Result<Reply> {
        let (fs, path) = (self.recorder.fs, key.path());
        match key {
            Key::Owner(_) => Ok(match fs.stat(&path)?.owner {
                (0, 0) => Reply::Absent,
                (client, serial) => Reply::Value(Stamp::new(client, serial)),
            }),
            Key::Xattr(_) => Ok(fs
                .xattr(&path)?
                .map_or(Reply::Absent, |bytes| Reply::Value(stamp_of(&bytes, 0, RECORD)))),
            Key::Link(_) => if_there(fs.read_link(&path), |target| {
                Ok(Reply::Value(target.parse().map_or(Stamp::GARBAGE, Stamp)))
            }),
            Key::Published(_) => if_there(fs.open(&path, Access::Read), |handle| {
                Ok(Reply::Value(stamp_of(&read_to_end(&*handle, 0)?, 0, SLOT)))
            }),
        }
    }
}

fn if_there<T>(
    found: io::Result<T>,
    then: impl FnOnce(T) -> io::Result<Reply>,
) -> io::Result<Reply> {
    match found {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Reply::Absent),
        found => then(found?),
    }
}

fn read_to_end(handle: &dyn Handle, from: u64) -> io::Result<Vec<u8>> {
    const CHUNK: usize = 64 << 10;
    let mut bytes = Vec::new();
    loop {
        let chunk = handle.read(from + bytes.len() as u64, CHUNK)?;
        bytes.extend(&chunk);
        if chunk.len() < CHUNK {
            return Ok(bytes);
        }
    }
}
