//! Locks that belong to a process, and that nothing but its death releases.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::fs::{FlockOperation, fcntl_lock};

use super::actor::Actor;
use crate::history::{Call, PROCESS_LOCK, Reply};

/// Gives this thread a table of descriptors of its own. A child inherits the table of the thread
/// that starts it, and would otherwise close, and so flush, every file of the load.
pub fn keep_files_apart() {
    nix::sched::unshare(nix::sched::CloneFlags::CLONE_FILES).expect("any thread may do this");
}

pub fn lock_and_die(actor: &mut Actor) {
    while actor.is_mount() && actor.pause(2000) {
        let call = if actor.rng.bool() { Call::Lock } else { Call::Share };
        if actor.did(call(PROCESS_LOCK)) {
            actor.pause(60);
            actor.call(Call::Unlock(PROCESS_LOCK));
        }
    }
}

/// The descriptor outlives the holder, which shares it, so the file is not closed for good when the
/// holder dies.
pub struct ProcessLock {
    file: File,
    exclusive: bool,
    holder: Option<Child>,
}

impl ProcessLock {
    pub fn open(path: &Path, exclusive: bool) -> io::Result<ProcessLock> {
        let file = File::options().read(true).write(exclusive).open(path)?;
        Ok(ProcessLock { file, exclusive, holder: None })
    }

    pub fn take(&mut self) -> io::Result<Reply> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("hold-lock").args(self.exclusive.then_some("--exclusive"));
        let holder = command.stdin(self.file.try_clone()?).stdout(Stdio::piped()).spawn()?;
        let mut errno = [0];
        self.holder.insert(holder).stdout.take().expect("it is piped").read_exact(&mut errno)?;
        match errno[0].into() {
            0 => Ok(Reply::Done),
            libc::EAGAIN | libc::EACCES => self.kill_holder().map(|()| Reply::Taken),
            errno => self.kill_holder().and(Err(io::Error::from_raw_os_error(errno))),
        }
    }

    pub fn kill_holder(&mut self) -> io::Result<()> {
        let mut holder = self.holder.take().expect("it was started");
        holder.kill().and_then(|()| holder.wait()).map(drop)
    }
}

/// The holder: it tries to lock its standard input, writes the error number, and waits to be killed.
pub fn hold_lock(exclusive: bool) -> io::Result<()> {
    use FlockOperation::{NonBlockingLockExclusive, NonBlockingLockShared};
    let how = if exclusive { NonBlockingLockExclusive } else { NonBlockingLockShared };
    let errno = fcntl_lock(io::stdin(), how).err().map_or(0, |errno| errno.raw_os_error());
    io::stdout().write_all(&[errno as u8]).and_then(|()| io::stdout().flush())?;
    loop {
        std::thread::park();
    }
}
