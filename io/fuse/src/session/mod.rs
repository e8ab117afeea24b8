//! One mount: how it starts, and the loop that reads requests.

mod handover;

use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

pub use self::handover::ConnectionEstate;
use crate::attach::{self, MountError, MountOptions};
use crate::deputy::Table;
use crate::handshake::{BUFFER, shake_hands};
use crate::hidden_root::SideDoor;
use crate::inode_probe::LOCK_XATTR;
use crate::loop_device::{Label, LoopDevice};
use crate::mountpoint::Covered;
use crate::polling::Polling;
use crate::request::{Header, opcode};
use crate::ring_positions::find_lost_positions;
use crate::sentinel::{Sentinel, Trigger};
use crate::wire::{OWN_FILE, REAL_ROOT, from_kernel};
use crate::{
    Abilities, Caller, Custody, Deputy, Device, Gates, HeldRead, InodeProbe, Kernel, LastStores,
    NodeId, Operation, PAUSE, Queue, ReadGate, Reply, Request, RequestCounts, Timeouts, WriteBacks,
    check_requirements, hidden_root, mountpoint, watchdog,
};

/// There is work for two after this many requests without a pause, or with a read this long.
const BACKLOG: u64 = 16;
const LONG_READ: u32 = 256 << 10;

/// An extended attribute of the root that is never listed, and counts the kernel's requests so far.
pub const REQUEST_COUNT_XATTR: &str = "fuse.requests";

pub struct Session {
    pub kernel: Kernel,
    pub abilities: Abilities,
    /// Only where the kernel sends no request for a sync.
    sentinel: Option<Arc<Sentinel>>,
    /// There too, since any other waits for them by itself.
    pub write_backs: Option<Arc<WriteBacks>>,
    pub inode_probe: InodeProbe,
    /// What the watchdog and the deputy know of the files.
    table: Table,
    pub last_stores: LastStores,
    pub read_gate: Arc<ReadGate>,
    pub queue: Arc<Queue>,
    pub requests: Arc<RequestCounts>,
    /// Held by the one thread that waits for the next request.
    watch: Mutex<()>,
    /// It is set once the mount is at its path.
    covered: OnceLock<Covered>,
    custody_file: File,
}

/// What a session is made of, be it a new one or another process's.
struct Parts {
    kernel: Kernel,
    abilities: Abilities,
    device: Device,
    loop_device: std::path::PathBuf,
    /// With the loop device, where the kernel sends no request for a sync.
    trigger: Option<(File, Trigger)>,
    read_gate: ReadGate,
    custody: (Custody, File),
}

/// A mount that no path leads to yet. Unless it is attached, it lasts as long as this process, since
/// closing it would wait for an answer that nobody gives.
pub struct Unattached(ManuallyDrop<OwnedFd>);

impl Unattached {
    /// Lets `dress` make another mount of the root from this one, to be attached in its stead.
    pub fn dress<E>(
        self,
        dress: impl FnOnce(&OwnedFd) -> Result<Option<OwnedFd>, E>,
    ) -> Result<Self, E> {
        let Some(dressed) = dress(&self.0)? else { return Ok(self) };
        drop(ManuallyDrop::into_inner(self.0));
        Ok(Unattached(ManuallyDrop::new(dressed)))
    }
}

impl Session {
    /// Mounts and shakes hands. Applications wait until some thread calls [`Session::serve`].
    pub fn mount(mountpoint: &Path, options: &MountOptions) -> Result<Session, MountError> {
        let (session, root) = Session::prepare(mountpoint, options)?;
        session.attach(root).map(|()| session)
    }

    /// The same, but it leaves whatever is at the path until [`Session::attach`].
    pub fn prepare(at: &Path, options: &MountOptions) -> Result<(Session, Unattached), MountError> {
        check_requirements()?;
        let mountpoint = &mountpoint::resolve_mountpoint(at)?;
        let connection = attach::open_device()?;
        let loop_device =
            Label::new(mountpoint).and_then(LoopDevice::new).map_err(MountError::NoLoopDevice)?;
        let lost_positions = find_lost_positions();
        let read_gate = ReadGate::new().map_err(MountError::NoReadGate)?;
        let refused = |error: Errno| MountError::Refused(error.to_string());
        let hidden = attach::mount(&connection, &loop_device.path, options).map_err(refused)?;
        let hidden = Unattached(ManuallyDrop::new(hidden));
        let kernel = Kernel::new(connection, REAL_ROOT, options.generation);
        let abilities = Abilities { lost_positions, ..shake_hands(&kernel)? };
        rustix::io::ioctl_fionbio(&kernel.device, true).map_err(MountError::Handshake)?;
        let equip = || {
            let (device, custody) = (attach::device_of(&*hidden.0, "")?, Custody::new()?);
            attach::raise_read_ahead(device);
            let LoopDevice { path: loop_device, file, trigger } = loop_device;
            let trigger = trigger.map(|it| (file, it));
            let parts =
                Parts { kernel, abilities, device, loop_device, trigger, read_gate, custody };
            Session::equip(mountpoint, parts)
        };
        let session = equip().map_err(|it| MountError::Refused(it.to_string()))?;
        // This waits for our own answers, so it must come after the watchdog's start.
        let root = hidden_root::detach_real_root(&session.kernel, &hidden.0, mountpoint)
            .map_err(refused)?;
        drop(ManuallyDrop::into_inner(hidden.0));
        session.sentinel.iter().for_each(|it| it.arm());
        Ok((session, Unattached(ManuallyDrop::new(root))))
    }

    /// Starts the side processes.
    fn equip(mountpoint: &Path, parts: Parts) -> std::io::Result<Session> {
        let Parts { mut kernel, abilities, device, loop_device, trigger, read_gate, .. } = parts;
        let (custody, custody_file) = parts.custody;
        kernel.notifiers = trigger.is_some().then(Arc::default);
        let (side_door, table) =
            (SideDoor::new(kernel.clone(), &loop_device)?, Table::new(custody)?);
        let last_stores = LastStores::new()?;
        watchdog::start(&kernel, device, read_gate.groups()?, table, last_stores)?;
        Deputy::start(&kernel, read_gate.groups()?, table)?;
        let (mountpoint, generation, probers) =
            (mountpoint.into(), kernel.generation, Arc::default());
        let inode_probe = InodeProbe { mountpoint, device, side_door, generation, probers };
        let queue = Queue::new(kernel.clone());
        let write_backs = trigger.as_ref().map(|_| WriteBacks::new(kernel.clone(), queue.clone()));
        let sentinel = trigger.map(|(device, trigger)| {
            Sentinel::post(device, trigger, (kernel.clone(), custody), inode_probe.clone())
        });
        Ok(Session {
            queue,
            kernel,
            abilities,
            sentinel,
            write_backs,
            inode_probe,
            table,
            last_stores,
            read_gate: read_gate.into(),
            requests: RequestCounts::new(),
            watch: Mutex::default(),
            covered: OnceLock::new(),
            custody_file,
        })
    }

    /// Puts the mount at its path. If a dead one is there, no call gets past both.
    pub fn attach(&self, Unattached(root): Unattached) -> Result<(), MountError> {
        let covered = mountpoint::enter(&root, &self.inode_probe.mountpoint)
            .map_err(|it| MountError::Refused(it.to_string()))?;
        _ = self.covered.set(covered);
        drop(ManuallyDrop::into_inner(root));
        Ok(())
    }

    fn clear_covered(&self) {
        self.covered.get().inspect(|it| it.clear(&self.inode_probe.mountpoint));
    }

    /// The way to give the deputy its plans. Only one may be used.
    pub fn deputy(&self) -> Deputy {
        Deputy::of(self.table)
    }

    /// Only one may be used.
    pub fn timeouts(&self) -> Timeouts {
        Timeouts { table: self.table, root: self.kernel.root }
    }

    /// Puts the [`ReadGate`] up, shut. No file may be open yet: a recent kernel decides at `open` whether its reads ask.
    ///
    /// `judge` is given each read, and the means to open and put up gates. It returns
    /// whether the read may pass. If not, the read waits for [`ReadGate::answer`]. It runs on the gatekeeper's
    /// thread, and so must neither use nor own a descriptor, and wake no task.
    pub fn put_up_read_gate(
        &self,
        judge: impl FnMut(HeldRead, Gates) -> bool + Send + 'static,
    ) -> std::io::Result<()> {
        let InodeProbe { side_door, generation, probers, .. } = &self.inode_probe;
        self.read_gate.start_keeper(*generation, probers.clone(), judge)?;
        // An heir finds it up.
        if self.covered.get().is_none() { self.read_gate.put_up(side_door.open()?) } else { Ok(()) }
    }

    /// Unmounts what is at its path, but only if that is this mount. It may have been detached, and
    /// another may have taken its place.
    pub fn unmount(&self) -> std::io::Result<()> {
        let mountpoint = &self.inode_probe.mountpoint;
        let device = attach::device_of(rustix::fs::CWD, mountpoint).ok();
        // Once the connection has ended, another mount may have got our number.
        let is_ours = device == Some(self.inode_probe.device) && !self.kernel.has_ended();
        if is_ours {
            mountpoint::unmount(mountpoint)?;
        }
        self.clear_covered();
        Ok(())
    }

    /// Where the kernel sends no request for a sync, `handler` gets one from another thread. They wait until this is called.
    /// It must itself wait for the [`WriteBacks`].
    pub fn serve_syncs(&self, handler: impl Fn(Request, Reply) + Send + Sync + 'static) {
        let (node, caller) = (NodeId::ROOT, Caller { uid: 0, gid: 0, thread: 0 });
        let ask = move |it| handler(Request { node, caller, operation: Operation::SyncFs }, it);
        self.sentinel.as_ref().map(|it| it.ask.set(Box::new(ask)));
    }

    /// Hands requests to `handler` until the file system is unmounted. Several threads may serve
    /// at once.
    ///
    /// The kernel would wake waiting threads in turn, each on a core that has gone cold. So one
    /// thread at a time is on watch and takes every request, until there is work for two.
    ///
    /// `stamp` is called just before each request leaves the kernel's queue, and its result is
    /// handed on with that request.
    pub fn serve<S>(
        &self,
        stamp: impl Fn() -> S,
        mut handler: impl FnMut(Request, Reply, S),
    ) -> std::io::Result<()> {
        let (mut buffer, intake) = (vec![0; BUFFER], self.last_stores.intake());
        let (mut watch, mut backlog) = (None, 0);
        let mut polling = Polling::default();
        // An heir is frozen until it has taken over.
        drop(PAUSE.work());
        loop {
            let stamp = stamp();
            let handing = self.queue.handing.read();
            let len = intake.read(&self.kernel, &mut buffer);
            let received = len.and_then(|len| self.kernel.decode(&buffer[..len]));
            let (header, operation, mut reply) = match received {
                Ok(received) => received,
                Err(Errno::AGAIN) => {
                    drop(handing);
                    watch.get_or_insert_with(|| self.watch.lock());
                    if !polling.goes_on(Instant::now()) {
                        _ = poll(&mut [PollFd::new(&self.kernel.device, PollFlags::IN)], None);
                    }
                    backlog = 0;
                    continue;
                }
                // `ENOENT`: the request was withdrawn while we read it.
                Err(Errno::INTR | Errno::NOENT) => continue,
                Err(Errno::NODEV) => {
                    drop(handing);
                    self.queue.end();
                    self.write_backs.iter().for_each(|it| it.end());
                    self.sentinel.iter().for_each(|it| it.stand_down());
                    return Ok(());
                }
                Err(error) => return Err(error.into()),
            };
            let now = Instant::now();
            reply.unanswered = Some(self.requests.count(header.opcode, now));
            polling.end(now);
            backlog += 1;
            let is_long = matches!(
                operation,
                Ok(Operation::Read { size: LONG_READ.., .. }
                    | Operation::Fetch { size: LONG_READ.., .. })
            );
            if is_long || backlog > BACKLOG {
                watch = None;
            }
            if header.opcode == opcode::DESTROY {
                self.kernel.note_unmount();
                self.clear_covered();
            } else if header.opcode == opcode::NOTIFY_REPLY {
                self.queue.hear_echo(header.id.0);
            }
            match operation {
                Ok(it) => self.dispatch(header, it, reply, |it, reply| handler(it, reply, stamp)),
                Err(error) => reply.error(error),
            }
        }
    }

    /// Answers the requests that are this crate's own, and gives any other to `handler`.
    fn dispatch(
        &self,
        Header { node, caller, .. }: Header,
        operation: Operation,
        mut reply: Reply,
        handler: impl FnOnce(Request, Reply),
    ) {
        use Operation::*;
        let is_hidden = node == NodeId::ROOT && !matches!(operation, SyncFs | StatFs);
        let request = Request { node: from_kernel(node.0), caller, operation };
        if self.inode_probe.probers.have_made(&request) {
            return self.inode_probe.probers.answer(&self.kernel, request, reply);
        }
        self.write_backs.iter().for_each(|it| it.note(&request, &mut reply));
        if let Lookup { name } = &request.operation {
            reply.sought = Some((self.inode_probe.device, name.clone()));
        }
        match &request.operation {
            _ if is_hidden => hidden_root::answer(request, reply),
            Forget(_) => handler(request, reply),
            operation if node == OWN_FILE => match &self.sentinel {
                Some(sentinel) => sentinel.answer_for_own_file(operation, reply),
                None => reply.error(Errno::STALE),
            },
            GetXattr { name, size }
                if request.node == NodeId::ROOT && name == REQUEST_COUNT_XATTR =>
            {
                // A fixed width still fits a buffer that was sized by an earlier call.
                reply.xattr(format!("{:020}", self.requests.total() - 1).as_bytes(), *size)
            }
            RemoveXattr { name } if name == LOCK_XATTR => reply.error(Errno::NODATA),
            StatFs if node == NodeId::ROOT && caller.is_the_mount() => reply.error(Errno::NODATA),
            _ => handler(request, reply),
        }
    }
}
