//! One mount: how it starts, and the loop that reads requests.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use crate::attach::{self, MountError, MountOptions};
use crate::deputy::Table;
use crate::handshake::{BUFFER, shake_hands};
use crate::hidden_root::SideDoor;
use crate::inode_probe::LOCK_XATTR;
use crate::loop_device::{Label, LoopDevice};
use crate::polling::Polling;
use crate::request::{Header, OWN_FILE, opcode};
use crate::ring_positions::{LostPositions, find_lost_positions};
use crate::sentinel::Sentinel;
use crate::wire::Fields;
use crate::{
    Abilities, Caller, Deputy, Gates, HeldRead, InodeProbe, Kernel, NodeId, Notice, Operation,
    Queue, ReadGate, Reply, Request, WriteBacks, check_requirements, hidden_root, watchdog,
};

/// There is work for two after this many requests without a pause, or with a read this long.
const BACKLOG: u64 = 16;
const LONG_READ: u32 = 256 << 10;

/// An extended attribute of the root that is never listed, and counts the kernel's requests so far.
pub const REQUEST_COUNT_XATTR: &str = "fuse.requests";

pub struct Session {
    kernel: Kernel,
    abilities: Abilities,
    /// Only where the kernel sends no request for a sync.
    sentinel: Option<Arc<Sentinel>>,
    /// There too.
    write_backs: Option<Arc<WriteBacks>>,
    inode_probe: InodeProbe,
    side_door: SideDoor,
    /// What the watchdog and the deputy know of the files.
    table: Table,
    read_gate: Arc<ReadGate>,
    queue: Arc<Queue>,
    device: (u32, u32),
    requests: AtomicU64,
    /// Held by the one thread that waits for the next request.
    watch: Mutex<()>,
}

impl Session {
    /// Mounts and shakes hands. Applications wait until some thread calls [`Session::serve`].
    pub fn mount(mountpoint: &Path, options: &MountOptions) -> Result<Session, MountError> {
        check_requirements()?;
        let mountpoint = &attach::prepare_mountpoint(mountpoint)
            .and_then(|()| std::path::absolute(mountpoint))
            .map_err(|error| MountError::Mountpoint(mountpoint.into(), error))?;
        let connection = attach::open_device()?;
        let loop_device =
            Label::new(mountpoint).and_then(LoopDevice::new).map_err(MountError::NoLoopDevice)?;
        let lost_positions =
            if options.ring_pages { LostPositions::Always } else { find_lost_positions() };
        let read_gate = Arc::new(ReadGate::new().map_err(MountError::NoReadGate)?);
        let (kernel, offered) =
            connect(connection, &loop_device, mountpoint, options, lost_positions)?;
        let equip = || -> std::io::Result<_> {
            let device = attach::device_of(rustix::fs::CWD, mountpoint)?;
            let side_door = SideDoor::new(kernel.clone(), &loop_device.path)?;
            let table = Table::new()?;
            watchdog::start(&kernel, device, read_gate.groups()?, table)?;
            Deputy::start(&kernel, read_gate.groups()?, table)?;
            Ok((device, side_door, table))
        };
        let (device, side_door, table) = match equip() {
            Ok(equipment) => equipment,
            Err(error) => {
                // The connection must end first, or the unmount would wait for its answers.
                drop(kernel);
                let _ = attach::unmount(mountpoint);
                return Err(MountError::Refused(error.to_string()));
            }
        };
        attach::raise_read_ahead(device);
        let inode_probe = InodeProbe::new((mountpoint.clone(), device), side_door.clone(), &kernel);
        let abilities = Abilities {
            prunes: kernel.notify(Notice::Prune(&[])),
            refuses_stores: !offered.maps_direct_files && !options.loose_mappings,
            lost_positions,
            ..offered
        };
        let write_backs = loop_device.trigger.as_ref().map(|_| WriteBacks::new(kernel.clone()));
        let sentinel =
            loop_device.trigger.zip(write_backs.clone()).map(|(trigger, write_backs)| {
                kernel.use_couriers();
                let (kernel, probe) = (kernel.clone(), inode_probe.clone());
                Sentinel::post(loop_device.file, trigger, kernel, probe, write_backs)
            });
        let (requests, watch) = Default::default();
        Ok(Session {
            queue: Queue::new(kernel.clone()),
            device,
            kernel,
            abilities,
            sentinel,
            write_backs,
            inode_probe,
            side_door,
            table,
            read_gate,
            requests,
            watch,
        })
    }

    pub fn kernel(&self) -> Kernel {
        self.kernel.clone()
    }

    /// The way to give the deputy its plans. Only one may be used.
    pub fn deputy(&self) -> Deputy {
        Deputy::of(self.table)
    }

    pub fn read_gate(&self) -> Arc<ReadGate> {
        self.read_gate.clone()
    }

    /// Puts the [`ReadGate`] up, shut. No file may be open yet: a recent kernel decides at `open` whether its reads ask.
    ///
    /// `judge` is given each read, and the means to open and put up gates. It returns
    /// whether the read may pass. If not, the read waits for [`ReadGate::answer`]. It runs on the keeper's
    /// thread, and so must neither use nor own a descriptor, and wake no task.
    pub fn put_up_read_gate(
        &self,
        judge: impl FnMut(HeldRead, Gates) -> bool + Send + 'static,
    ) -> std::io::Result<()> {
        self.read_gate.put_up((self.side_door.open()?, self.kernel.generation), judge)
    }

    pub fn queue(&self) -> Arc<Queue> {
        self.queue.clone()
    }

    /// The number that `stat` gives for the mount's files.
    pub fn device(&self) -> (u32, u32) {
        self.device
    }

    /// Unmounts what is at this path, but only if that is this mount. It may have been detached, and
    /// another may have taken its place.
    pub fn unmount(&self, mountpoint: &Path) -> std::io::Result<()> {
        let device = attach::device_of(rustix::fs::CWD, mountpoint).ok();
        // Once the connection has ended, another mount may have got our number.
        let is_ours = device == Some(self.device) && !self.kernel.has_ended();
        if is_ours { attach::unmount(mountpoint) } else { Ok(()) }
    }

    pub fn inode_probe(&self) -> InodeProbe {
        self.inode_probe.clone()
    }

    /// `None` if the kernel is known to wait for them by itself.
    pub fn write_backs(&self) -> Option<Arc<WriteBacks>> {
        self.write_backs.clone()
    }

    pub fn abilities(&self) -> Abilities {
        self.abilities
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
        let mut buffer = vec![0; BUFFER];
        let (mut watch, mut backlog) = (None, 0);
        let (sentinel, mut polling) = (self.sentinel.as_deref(), Polling::default());
        loop {
            let stamp = stamp();
            if let Some(reply) = sentinel.and_then(Sentinel::take_sync) {
                let caller = Caller { uid: 0, gid: 0, thread: 0 };
                handler(
                    Request { node: NodeId::ROOT, caller, operation: Operation::SyncFs },
                    reply,
                    stamp,
                );
                continue;
            }
            let handing = self.queue.begin_handing();
            let reading = self.write_backs.as_ref().map(|it| (it, it.begin_reading()));
            let len = match rustix::io::read(&self.kernel.device, &mut buffer) {
                Ok(len) => len,
                Err(Errno::AGAIN) => {
                    drop((reading, handing));
                    watch.get_or_insert_with(|| self.watch.lock());
                    if !polling.goes_on(Instant::now()) {
                        self.wait_for_work();
                    }
                    backlog = 0;
                    continue;
                }
                // `ENOENT`: the request was withdrawn while we read it.
                Err(Errno::INTR | Errno::NOENT) => continue,
                Err(Errno::NODEV) => {
                    drop((reading, handing));
                    self.queue.end();
                    self.write_backs.iter().for_each(|it| it.end());
                    sentinel.into_iter().for_each(Sentinel::stand_down);
                    return Ok(());
                }
                Err(error) => return Err(error.into()),
            };
            polling.end(Instant::now());
            let mut fields = Fields(&buffer[..len]);
            let header = Header::decode(&mut fields)?;
            let reply = Reply::new(self.kernel(), header.id, header.takes_a_reply());
            let operation = Operation::decode(&header, &mut fields);
            backlog += 1;
            let is_long = matches!(operation, Ok(Operation::Read { size: LONG_READ.., .. }));
            if is_long || backlog > BACKLOG {
                watch = None;
            }
            self.dispatch((header, operation), reply, reading, |it, reply| {
                handler(it, reply, stamp)
            });
        }
    }

    /// Answers the requests that are this crate's own, and gives any other to `handler`.
    fn dispatch(
        &self,
        (mut header, operation): (Header, Result<Operation, Errno>),
        mut reply: Reply,
        reading: Option<(&Arc<WriteBacks>, impl Sized)>,
        handler: impl FnOnce(Request, Reply),
    ) {
        let sentinel = self.sentinel.as_deref();
        let requests = self.requests.fetch_add(1, Ordering::Relaxed);
        let is_hidden = header.node == NodeId::ROOT;
        header.node = hidden_root::from_kernel(header.node.0);
        if let Ok(operation) = &operation {
            let Some(left) = self.read_gate.serve(&self.kernel, &header, operation, reply) else {
                return;
            };
            reply = left;
        }
        if let (Ok(operation), Some(_)) = (&operation, &self.write_backs) {
            let left = self.inode_probe.probers.serve(&self.kernel, (&header, operation), reply);
            let Some(left) = left else { return };
            reply = left;
        }
        if header.opcode == opcode::DESTROY {
            self.kernel.note_unmount();
        } else if header.opcode == opcode::NOTIFY_REPLY {
            self.queue.hear_echo(header.id.0);
        }
        if let Some((write_backs, _reading)) = reading {
            write_backs.note(&header, operation.as_ref().ok(), &mut reply);
        }

        match operation {
            Ok(operation)
                if is_hidden && !matches!(operation, Operation::SyncFs | Operation::StatFs) =>
            {
                let request = Request { node: header.node, caller: header.caller, operation };
                hidden_root::answer(request, reply);
            }
            Ok(operation) if header.node == OWN_FILE && header.takes_a_reply() => match sentinel {
                Some(sentinel) => sentinel.answer_for_own_file(&operation, reply),
                None => reply.error(Errno::STALE),
            },
            Ok(Operation::GetXattr { name, size })
                if header.node == NodeId::ROOT && name == REQUEST_COUNT_XATTR =>
            {
                reply_with_count(reply, requests, size);
            }
            Ok(Operation::RemoveXattr { name }) if name == LOCK_XATTR => {
                reply.error(Errno::NODATA);
            }
            Ok(operation) => {
                handler(Request { node: header.node, caller: header.caller, operation }, reply)
            }
            Err(error) => reply.error(error),
        }
    }

    fn wait_for_work(&self) {
        let requests = PollFd::new(&self.kernel.device, PollFlags::IN);
        let _ = match &self.sentinel {
            Some(it) => poll(&mut [requests, PollFd::new(it.bell(), PollFlags::IN)], None),
            None => poll(&mut [requests], None),
        };
    }
}

/// Mounts the hidden directory where no other process sees it, shakes hands, and attaches the real root.
fn connect(
    device: OwnedFd,
    loop_device: &LoopDevice,
    mountpoint: &Path,
    options: &MountOptions,
    lost_positions: LostPositions,
) -> Result<(Kernel, Abilities), MountError> {
    let refused = |error: Errno| MountError::Refused(error.to_string());
    let loop_device = &loop_device.path;
    let in_private = || {
        hidden_root::enter_private_namespace().map_err(refused)?;
        attach::mount(&device, loop_device, mountpoint, options).map_err(refused)?;
        let generation = crate::kernel::Generation(options.generation);
        let kernel = Kernel::new(device, hidden_root::REAL_ROOT, generation);
        let offered = shake_hands(&kernel, |maps_direct_files| {
            lost_positions != LostPositions::Never || !maps_direct_files
        })?;
        rustix::io::ioctl_fionbio(&kernel.device, true).map_err(MountError::Handshake)?;
        let root = hidden_root::detach_real_root(&kernel, mountpoint, &mut vec![0; BUFFER]);
        Ok::<_, MountError>((root.map_err(refused)?, (kernel, offered)))
    };
    let connected = std::thread::scope(|scope| scope.spawn(in_private).join());
    let (root, connection) = connected.expect("mounting does not panic")?;
    // On failure the connection must end first, or dropping `root` would wait for its answers.
    hidden_root::attach(&root, mountpoint).map(|()| connection).map_err(refused)
}

/// The count has a fixed width, so that it still fits a buffer that was sized by an earlier call.
fn reply_with_count(reply: Reply, count: u64, room: u32) {
    let text = format!("{count:020}");
    match room as usize {
        0 => reply.count(text.len() as u32),
        room if room < text.len() => reply.error(Errno::RANGE),
        _ => reply.data(text.as_bytes()),
    }
}
