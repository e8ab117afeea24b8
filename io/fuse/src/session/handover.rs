//! Passing a connection on to another process.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{Parts, Session};
use crate::mountpoint::Covered;
use crate::sentinel::Trigger;
use crate::wire::REAL_ROOT;
use crate::{Abilities, Custody, Device, Generation, Kernel, PAUSE, ReadGate, Reply, Request};

const LOOK_EVERY: Duration = Duration::from_millis(1);
const WATCHDOG_PATIENCE: Duration = Duration::from_secs(10);

/// What never changes of a connection. With it go the descriptors of the connection, of its [`Custody`] and of the
/// gate's three groups, and then the sentinel's two if there is one.
#[derive(Serialize, Deserialize)]
pub struct ConnectionEstate {
    heir: u32,
    device: Device,
    loop_device: String,
    abilities: Abilities,
    covered: Covered,
}

impl Session {
    pub fn custody(&self) -> Custody {
        self.table.custody
    }

    /// We go on serving until we are frozen and the heir takes over.
    pub fn name_heir(&self) -> io::Result<(ConnectionEstate, Vec<OwnedFd>)> {
        let mut descriptors =
            vec![self.kernel.device.try_clone()?, self.custody_file.try_clone()?.into()];
        descriptors.extend(self.read_gate.groups()?.descriptors);
        descriptors.extend(
            self.sentinel.as_ref().map(|it| it.bequeath()).transpose()?.into_iter().flatten(),
        );
        let estate = ConnectionEstate {
            device: self.inode_probe.device,
            loop_device: self.inode_probe.side_door.loop_device().into(),
            abilities: self.abilities,
            covered: *self.covered.get().ok_or(ErrorKind::NotConnected)?,
            heir: self.custody().name_heir(),
        };
        Ok((estate, descriptors))
    }

    /// The process must be [frozen](crate::Pause::freeze) from before this until it has taken over.
    pub fn inherit(
        (mountpoint, generation): (&Path, Generation),
        ConnectionEstate { heir, device, loop_device, abilities, covered }: ConnectionEstate,
        descriptors: Vec<OwnedFd>,
    ) -> io::Result<Session> {
        let mut descriptors = descriptors.into_iter();
        let mut next = || descriptors.next().ok_or(ErrorKind::InvalidData);
        let (kernel, custody) = (Kernel::new(next()?, REAL_ROOT, generation), File::from(next()?));
        let custody = (Custody::of(&custody, heir)?, custody);
        let read_gate = ReadGate::of([next()?, next()?, next()?])?;
        let trigger = match next() {
            Ok(device) => Some((device.into(), Trigger::inherit(next()?)?)),
            Err(_) => None,
        };
        let loop_device = loop_device.into();
        let parts = Parts { kernel, abilities, device, loop_device, trigger, read_gate, custody };
        let session = Session::equip(mountpoint, parts)?;
        _ = session.covered.set(covered);
        let began = Instant::now();
        while session.table.watchdog.load(SeqCst) == 0 {
            if began.elapsed() > WATCHDOG_PATIENCE {
                return Err(io::Error::other("its watchdog does not start"));
            }
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(session)
    }

    /// `None` while there is work. Otherwise no request is read either, for as long as the result lasts.
    pub fn freeze(&self) -> Option<impl Sized> {
        let reading =
            (!PAUSE.has_work()).then(|| self.queue.handing.try_write_for(LOOK_EVERY))??;
        Some((PAUSE.freeze()?, reading))
    }

    /// Does at once what our deputy would do in time, since an heir's knows nothing of that.
    pub fn end_all_timeouts(&self) {
        self.read_gate.shut();
        self.table.dues.send_due(self.kernel.device.as_fd(), u64::MAX);
    }

    /// Takes on a request that another process has read, and has not answered.
    pub fn serve_inherited(&self, request: &[u8], handler: impl FnOnce(Request, Reply)) {
        self.last_stores.note(request);
        match self.kernel.decode(request) {
            Ok((header, Ok(operation), reply)) => self.dispatch(header, operation, reply, handler),
            Ok((_, Err(error), reply)) => reply.error(error),
            Err(error) => tracing::error!(%error, "an inherited request is malformed"),
        }
    }

    /// Whether the mount has been unmounted or aborted.
    pub fn has_ended(&self) -> bool {
        self.kernel.is_unmounted() || self.kernel.has_ended()
    }
}
