//! A process that holds a dirty mapping for a load.
//!
//! A store or an `munmap` can wait for a write-back, and that for a silent writer's lease. Linux keeps the
//! process's address space locked meanwhile. In the load's own process, every thread that needed memory
//! would stand still too, and the judge would blame the file system for calls that had not yet been made.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};

use memmap2::MmapMut;

use super::tree::SLOT;

/// Copies through a pipe, so that a page which cannot be had is an error and not a signal.
pub fn copy(from: &[u8], to: &mut [u8]) -> io::Result<()> {
    let (mut out, mut into) = io::pipe()?;
    into.write_all(from).and_then(|()| out.read_exact(to)).map_err(|error| {
        let faulted = error.raw_os_error() == Some(libc::EFAULT);
        if faulted { io::Error::from_raw_os_error(libc::EIO) } else { error }
    })
}

pub struct Mapper {
    process: Child,
    link: UnixStream,
}

impl Mapper {
    /// The process shares this very descriptor, and so is as old as it is.
    pub fn start(file: &File) -> io::Result<Mapper> {
        let (link, theirs) = UnixStream::pair()?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("hold-mapping").stdin(file.try_clone()?).stdout(OwnedFd::from(theirs));
        Ok(Mapper { process: command.spawn()?, link })
    }

    /// Fills the first slot, and leaves the page dirty.
    pub fn store(&mut self, bytes: &[u8]) -> io::Result<()> {
        assert_eq!(bytes.len(), SLOT);
        let mut errno = [0];
        self.link.write_all(bytes).and_then(|()| self.link.read_exact(&mut errno))?;
        if errno == [0] { Ok(()) } else { Err(io::Error::from_raw_os_error(errno[0].into())) }
    }
}

impl Drop for Mapper {
    /// Returns once the process has unmapped the file.
    fn drop(&mut self) {
        let _ = self.link.shutdown(std::net::Shutdown::Both);
        let _ = self.process.wait();
    }
}

/// The process: it maps its standard input, and stores each slot that comes over its standard output.
#[allow(unsafe_code)]
pub fn hold_mapping() -> io::Result<()> {
    let mut link = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    let (mut mapping, mut slot) = (None, [0; SLOT]);
    while link.read_exact(&mut slot).is_ok() {
        let mut store = || {
            let mapping = match &mut mapping {
                Some(mapping) => mapping,
                // SAFETY: only the kernel ever touches the mapped bytes, in `copy`.
                None => mapping.insert(unsafe { MmapMut::map_mut(&io::stdin()) }?),
            };
            copy(&slot, &mut mapping[..SLOT])
        };
        let errno = store().err().map_or(0, |error| error.raw_os_error().unwrap_or(libc::EINVAL));
        link.write_all(&[errno as u8])?;
    }
    Ok(())
}
