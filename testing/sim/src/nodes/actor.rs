//! The real client library on a simulated machine, with every call written into the history.

use std::future::Future;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_client::{Access, Client, Error, File, Generation, Leased, Options, RenameMode};
use baton_protocol::message::Request;
use baton_protocol::volume::Volume;
use baton_protocol::{
    AttrChange, Entry, Id, Inode, Kind, Lock, Name, NameHash, NewInode, Timestamp,
};
use bytes::Bytes;

use super::Cluster;
use super::host::SimulatedHost;
use super::kernel::Kernel;
use crate::history::{Ask, Attr, Call, Cell, Handle, NEVER, Stamp, Told};
use crate::trace;
use crate::world::{Machine, Pid, Task, carried, moment, ms, sleep, world};

/// The user and the first group of what a squashed client makes. The history has that group as 0.
const SQUASHED: u32 = u32::MAX;

type Result<T> = std::result::Result<T, Error>;

/// A call made from the test's own task goes on while the client is paused: to freeze a call with
/// its client, make it inside [`Actor::spawn`].
#[derive(Clone)]
pub struct Actor {
    pub number: usize,
    pub pid: Pid,
    pub client: Client,
    cluster: Cluster,
    kernel: Option<Kernel>,
    options: Rc<Options>,
}

/// Closed when the last clone is dropped.
#[derive(Clone)]
pub struct Opened {
    pub id: Id,
    handle: Handle,
    generation: Generation,
    pub file: Rc<File>,
    actor: Actor,
}

pub fn name(text: &str) -> Name {
    Name::new(text).expect("a valid name")
}

fn done<T>(_: &T) -> Told {
    Told::Done
}

impl Actor {
    pub(super) fn start(cluster: &Cluster, number: usize, drift: u64, options: Options) -> Actor {
        let pid = Pid::start(Machine::Client(number), drift);
        let is_mount =
            options.upper_cache.is_none() && world().dice.chance(cluster.settings.mounts);
        let kernel = is_mount.then(|| Kernel::new(pid));
        let upper_cache = kernel.clone().map(|kernel| Arc::new(kernel) as _);
        let upper_cache = upper_cache.or_else(|| options.upper_cache.clone());
        let host = SimulatedHost::start(cluster, number, pid);
        let own_machine = baton_protocol::Machine(u64::MAX - number as u64);
        let machine = upper_cache.is_some().then(|| options.machine.unwrap_or(own_machine));
        cluster.history.borrow_mut().machines.extend(machine.map(|it| (number, it)));
        cluster.history.borrow_mut().places.insert(number, options.place);
        let options = Options { upper_cache, machine, ..options };
        let client = Client::new(host, options.clone());
        Actor { number, pid, client, cluster: cluster.clone(), kernel, options: options.into() }
    }

    /// Has another process go on with its session and these files, after both have stood still for `pause`.
    /// Its programs end.
    pub async fn hand_over(&mut self, files: &mut [Opened], pause: Duration) {
        let handles = Vec::from_iter(files.iter().map(|it| it.file.handle()));
        let estate = loop {
            self.client.come_to_rest();
            match self.client.bequeath(self.client.generation(), &handles, |estate, _| estate) {
                Some(estate) => break carried(&estate),
                None => sleep(ms(1)).await,
            }
        };
        let (old, pid) = (self.pid, self.pid.sibling());
        let host = SimulatedHost::start(&self.cluster, self.number, pid);
        let kernel = self.kernel.as_ref().map(|_| Kernel::new(pid));
        let mut options = Options::clone(&self.options);
        options.upper_cache = kernel.clone().map(|it| Arc::new(it) as _).or(options.upper_cache);
        old.kill();
        *self =
            Actor { pid, client: Client::inherit(host, options, estate), kernel, ..self.clone() };
        for (it, handle) in files.iter_mut().zip(handles) {
            (it.file, it.actor) = (self.client.reopen(it.id, handle).into(), self.clone());
        }
        sleep(pause).await;
        self.client.wake();
    }

    pub fn machine(&self) -> Machine {
        Machine::Client(self.number)
    }

    /// Runs a program on this client. The answer is `None` if the client dies first.
    pub fn spawn<T: 'static, F: Future<Output = T> + 'static>(
        &self,
        program: impl FnOnce(Actor) -> F,
    ) -> Task<T> {
        self.pid.spawn(program(self.clone()))
    }

    async fn record<T>(
        &self,
        ask: Ask,
        call: impl Future<Output = Result<T>>,
        told: impl FnOnce(&T) -> Told,
    ) -> Result<T> {
        self.record_in(self.client.generation(), ask, call, told).await
    }

    async fn record_in<T>(
        &self,
        Generation(generation): Generation,
        ask: Ask,
        call: impl Future<Output = Result<T>>,
        told: impl FnOnce(&T) -> Told,
    ) -> Result<T> {
        trace!(self.machine(), "CALL {ask:?}");
        let _changing = self.kernel.as_ref().and_then(|kernel| kernel.begin(&ask));
        let index = {
            let calls = &mut self.cluster.history.borrow_mut().calls;
            calls.push(Call {
                client: self.number,
                ask,
                told: Told::Nothing,
                start: moment(),
                end: NEVER,
                generation,
            });
            calls.len() - 1
        };
        let result = call.await;
        let history = &mut *self.cluster.history.borrow_mut();
        if let Err(Error::OutcomeUnknown { is_full }) = result {
            let told = Told::Failed(Error::OutcomeUnknown { is_full });
            let failed = Call { told, end: moment(), ..history.calls[index].clone() };
            let is_too_old = (failed.end - failed.start).as_secs() >= Request::AGE_MAX.into()
                && !is_full
                && matches!(failed.ask, Ask::Write { .. } | Ask::Append { .. });
            assert!(
                is_too_old || history.store_said_no(is_full, &failed),
                "the store had not said no: {failed}"
            );
            history.unknown_outcomes.push(failed);
            world().trace.count("calls: outcome unknown");
            // It stays on record as a call that may or may not take effect.
            trace!(self.machine(), "RETURN {:?} -> unknown", history.calls[index].ask);
            return result;
        }
        let call = &mut history.calls[index];
        call.told = result.as_ref().map_or_else(|error| Told::Failed(error.clone()), told);
        call.end = moment();
        trace!(self.machine(), "RETURN {:?} -> {:?}", call.ask, call.told);
        result
    }

    pub async fn lookup(&self, dir: Id, name: &Name) -> Result<Option<Entry>> {
        let call = async {
            if let Some(entry) = self.kernel.as_ref().and_then(|kernel| kernel.name(dir, name)) {
                return Ok(entry);
            }
            let entry = self.client.lookup(dir, name).await?;
            self.kernel.iter().for_each(|kernel| kernel.keep_name(dir, name, &entry));
            Ok(entry.value)
        };
        self.record(Ask::Lookup { dir, name: name.clone() }, call, |entry| Told::Entry(*entry))
            .await
    }

    pub async fn list(&self, dir: Id) -> Result<Vec<(Name, Entry)>> {
        let call = async {
            let mut names: Vec<(Name, Entry)> = Vec::new();
            loop {
                let after = names.last().map_or(NameHash(0), |(name, _)| name.hashed());
                let page = self.client.readdir(dir, after).await?;
                names.extend(page.names);
                if !page.more {
                    assert!(names.is_sorted_by(|a, b| a.0.hashed() < b.0.hashed()), "{names:?}");
                    return Ok(names);
                }
            }
        };
        self.record(Ask::List { dir }, call, |names| Told::Names(names.clone())).await
    }

    pub async fn stat(&self, file: Id) -> Result<Attr> {
        let call = async {
            if let Some(attr) = self.kernel.as_ref().and_then(|kernel| kernel.attr(file)) {
                return Ok(attr);
            }
            let Leased { value, valid_for } = loop {
                let (look, attr) = (self.client.begin_to_look(), self.client.stat(file).await?);
                // As a mount does. Without a kernel, the client has.
                let Some(kernel) = self.kernel.as_ref().filter(|_| !file.is_directory()) else {
                    break attr;
                };
                let (invalidations, asked) = (kernel.invalidations(file), self.pid.now().tick);
                if self.client.may_show(file, look).await? {
                    let left = attr.valid_for.saturating_sub(self.pid.now().tick - asked);
                    let valid_for = left * u32::from(kernel.invalidations(file) == invalidations);
                    break Leased { valid_for, ..attr };
                }
            };
            let Inode { size, mtime, gid, nlink, parent, .. } = *value;
            let gid = if gid == SQUASHED { 0 } else { gid };
            let value = Attr { size: self.cells_in(size), mtime, gid, nlink, parent };
            self.kernel
                .iter()
                .for_each(|kernel| kernel.keep_attr(file, Leased { value, valid_for }));
            Ok(value)
        };
        self.record(Ask::Stat { file }, call, |attr| Told::Attr(*attr)).await
    }

    fn new_inode(&self, kind: Kind, mode: u16) -> NewInode {
        let id = if self.cluster.settings.squashed { SQUASHED } else { 0 };
        NewInode { kind, mode, uid: id, gid: id, ..NewInode::default() }
    }

    pub async fn create(&self, dir: Id, name: &Name, kind: Kind) -> Result<Entry> {
        let new = self.new_inode(kind, 0o755);
        let ask = Ask::Create { dir, name: name.clone(), directory: kind == Kind::Directory };
        let call = async { Ok(self.client.create(dir, name, new).await?.entry.value) };
        self.record(ask, call, |entry| Told::Entry(Some(*entry))).await
    }

    pub async fn create_volume(&self, name: &Name) -> Result<Entry> {
        let volume = Volume { name: name.clone(), quota: Default::default() };
        let ask = Ask::Create { dir: Id::ROOT, name: name.clone(), directory: true };
        let call = self.client.create_volume(volume, self.new_inode(Kind::Directory, 0o755));
        self.record(ask, call, |entry| Told::Entry(Some(*entry))).await
    }

    pub async fn remove_volume(&self, name: &Name) -> Result<()> {
        let ask = Ask::Remove { dir: Id::ROOT, name: name.clone(), directory: true };
        self.record(ask, self.client.remove_volume(name), done).await
    }

    pub async fn create_open(&self, dir: Id, name: &Name) -> Result<Opened> {
        let new = self.new_inode(Kind::File, 0o644);
        let ask = Ask::Create { dir, name: name.clone(), directory: false };
        let call = self.client.create_open(dir, name, new);
        let (_, file) =
            self.record(ask, call, |(made, _)| Told::Entry(Some(made.entry.value))).await?;
        Ok(self.opened(file))
    }

    pub async fn link(&self, dir: Id, name: &Name, entry: Entry) -> Result<()> {
        let ask = Ask::Link { dir, name: name.clone(), file: entry.id };
        self.record(ask, self.client.link(dir, name, entry), done).await.map(drop)
    }

    pub async fn unlink(&self, dir: Id, name: &Name) -> Result<()> {
        let ask = Ask::Remove { dir, name: name.clone(), directory: false };
        self.record(ask, self.client.unlink(dir, name), done).await
    }

    pub async fn rmdir(&self, dir: Id, name: &Name) -> Result<()> {
        let ask = Ask::Remove { dir, name: name.clone(), directory: true };
        self.record(ask, self.client.rmdir(dir, name), done).await
    }

    pub async fn rename(&self, from: (Id, Name), to: (Id, Name), mode: RenameMode) -> Result<()> {
        let ask = Ask::Rename { from: from.clone(), to: to.clone(), mode };
        self.record(ask, self.client.rename(from.0, &from.1, to.0, &to.1, mode), done).await
    }

    async fn set(&self, file: Id, ask: Ask, change: AttrChange) -> Result<()> {
        self.record(ask, self.client.setattr(file, change), done).await.map(drop)
    }

    pub async fn truncate(&self, file: Id, size: u64) -> Result<()> {
        let change = AttrChange { size: Some(self.bytes_in(size)), ..AttrChange::default() };
        self.set(file, Ask::Truncate { file, size }, change).await
    }

    pub async fn utimens(&self, file: Id, mtime: Timestamp) -> Result<()> {
        let change = AttrChange { mtime: Some(mtime), ..AttrChange::default() };
        self.set(file, Ask::Utimens { file, mtime }, change).await
    }

    pub async fn chgrp(&self, file: Id) -> Result<()> {
        let gid = self.cluster.serial();
        self.set(
            file,
            Ask::Chgrp { file, gid },
            AttrChange { gid: Some(gid), ..AttrChange::default() },
        )
        .await
    }

    pub async fn sync_all(&self) -> Result<()> {
        self.record(Ask::SyncAll, self.client.sync_all(), done).await
    }

    fn bytes_in(&self, cells: u64) -> u64 {
        cells * self.cluster.settings.cell
    }

    fn cells_in(&self, bytes: u64) -> u64 {
        assert!(bytes.is_multiple_of(self.bytes_in(1)), "nobody wrote up to byte {bytes}");
        bytes / self.bytes_in(1)
    }

    pub fn open(&self, file: Id, access: Access) -> Opened {
        self.opened(self.client.open(file, access))
    }

    fn opened(&self, file: File) -> Opened {
        let handle = self.cluster.serial();
        trace!(self.machine(), "OPEN {} as {handle}", file.id());
        Opened {
            id: file.id(),
            handle,
            generation: self.client.generation(),
            file: Rc::new(file),
            actor: self.clone(),
        }
    }
}

/// Each word differs, so that bytes which have shifted within a cell are noticed too.
fn fill(bytes: &mut [u8], Cell { stamp, index }: Cell) {
    for (place, word) in (0u64..).zip(bytes.chunks_exact_mut(8)) {
        let value = (u64::from(index) << 32 | u64::from(stamp)).wrapping_mul(2 * place + 1);
        word.copy_from_slice(&value.to_le_bytes());
    }
}

pub fn cell_of(bytes: &[u8]) -> Cell {
    let first = u64::from_le_bytes(*bytes.first_chunk().expect("a cell has eight bytes or more"));
    let (cell, mut whole) =
        (Cell { stamp: first as u32, index: (first >> 32) as u32 }, bytes.to_vec());
    fill(&mut whole, cell);
    assert!(whole == bytes, "a read returned a torn cell, which begins as {cell:?}");
    cell
}

impl Opened {
    fn bytes(&self, cells: &Range<u64>) -> (u64, u64) {
        (self.actor.bytes_in(cells.start), self.actor.bytes_in(cells.end - cells.start))
    }

    fn data(&self, stamp: Stamp, len: u64) -> Bytes {
        let mut data = vec![0; self.actor.bytes_in(len) as usize];
        let cells = (0..).zip(data.chunks_mut(self.actor.bytes_in(1) as usize));
        cells.for_each(|(index, bytes)| fill(bytes, Cell { stamp, index }));
        data.into()
    }

    pub async fn write(&self, cells: Range<u64>) -> Result<Stamp> {
        let (file, handle, stamp) = (self.id, self.handle, self.actor.cluster.serial());
        let (offset, data) = (self.bytes(&cells).0, self.data(stamp, cells.end - cells.start));
        let call = async {
            match world().copies_blocks.get() && stamp % 3 == 0 {
                true => super::copies::write(&self.file, offset, data).await,
                false => self.file.write(offset, data).await,
            }
        };
        let ask = Ask::Write { file, handle, cells, stamp };
        self.actor.record_in(self.generation, ask, call, done).await.map(|()| stamp)
    }

    pub async fn append(&self, len: u64) -> Result<Stamp> {
        let (file, handle, stamp) = (self.id, self.handle, self.actor.cluster.serial());
        let (ask, call) =
            (Ask::Append { file, handle, len, stamp }, self.file.append(self.data(stamp, len)));
        self.actor
            .record_in(self.generation, ask, call, |at| Told::Landed(self.actor.cells_in(*at)))
            .await
            .map(|_| stamp)
    }

    pub async fn punch(&self, cells: Range<u64>) -> Result<()> {
        let (offset, len) = self.bytes(&cells);
        let ask = Ask::Punch { file: self.id, handle: self.handle, cells };
        self.actor.record_in(self.generation, ask, self.file.punch_hole(offset, len), done).await
    }

    pub async fn allocate(&self, size: u64) -> Result<()> {
        let ask = Ask::Allocate { file: self.id, handle: self.handle, size };
        self.actor
            .record_in(self.generation, ask, self.file.allocate(self.actor.bytes_in(size)), done)
            .await
    }

    /// The stamp in each cell, up to the end of the file.
    pub async fn read(&self, cells: Range<u64>) -> Result<Vec<Stamp>> {
        let (offset, len) = self.bytes(&cells);
        let call = async {
            let bytes = self.file.read(offset, len as usize).await?;
            self.file.check_readable().await?;
            let cells = bytes.chunks(self.actor.bytes_in(1) as usize).map(cell_of);
            Ok(cells.take(self.actor.cells_in(bytes.len() as u64) as usize).collect::<Vec<_>>())
        };
        let ask = Ask::Read { file: self.id, handle: self.handle, cells };
        let cells = self
            .actor
            .record_in(self.generation, ask, call, |cells| Told::Cells(cells.clone()))
            .await?;
        Ok(cells.iter().map(|cell| cell.stamp).collect())
    }

    pub async fn truncate(&self, size: u64) -> Result<()> {
        let change = AttrChange { size: Some(self.actor.bytes_in(size)), ..AttrChange::default() };
        let (ask, call) = (Ask::Truncate { file: self.id, size }, self.file.setattr(change));
        self.actor.record_in(self.generation, ask, call, done).await.map(drop)
    }

    pub async fn sync(&self) -> Result<()> {
        self.actor
            .record_in(
                self.generation,
                Ask::Sync { file: self.id, handle: self.handle },
                self.file.sync(),
                done,
            )
            .await
    }

    pub async fn lock(&self, lock: Lock, wait: bool) -> Result<()> {
        let ask = Ask::Lock { file: self.id, handle: self.handle, lock };
        self.actor.record_in(self.generation, ask, self.file.lock(lock, wait), done).await
    }

    pub async fn stat(&self) -> Result<Attr> {
        self.actor.stat(self.id).await
    }
}
