//! Whether io_uring keeps its position in a handle that was opened as `direct`.
//!
//! `fuse_direct_IO` does not advance a call's position, and some kernels take such calls there with nobody
//! else to do it. The next call at the descriptor's position, and the rest of a short one, then begin again.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};
use rustix::fs::{OFlags, fcntl_setfl};

use crate::{LostPositions, own_file};

/// Tries it, on a file system that is made for the purpose.
pub(crate) fn find_lost_positions() -> LostPositions {
    let try_both = || {
        let (file, _) = own_file::in_a_file_system_of_its_own(None, |_| Ok(()))?;
        if !moves_the_position(&file)? {
            return Ok(LostPositions::Always);
        }
        fcntl_setfl(&file, OFlags::DIRECT)?;
        let moves = moves_the_position(&file)?;
        io::Result::Ok(if moves { LostPositions::Never } else { LostPositions::WithODirect })
    };
    // A ring's workers last as long as the thread that has used it.
    let found = std::thread::scope(|scope| scope.spawn(try_both).join());
    found.expect("the trial does not panic").unwrap_or_default()
}

/// Whether a read and a write at the descriptor's position both move it.
fn moves_the_position(mut file: &File) -> io::Result<bool> {
    const AT_THE_POSITION: u64 = u64::MAX;
    // It is never freed, since an error could leave a call running.
    let (byte, fd) = (Box::into_raw(Box::new(0u8)), types::Fd(file.as_raw_fd()));
    let (mut ring, start) = (IoUring::new(1)?, file.stream_position()?);
    let read = opcode::Read::new(fd, byte, 1).offset(AT_THE_POSITION).build();
    let write = opcode::Write::new(fd, byte, 1).offset(AT_THE_POSITION).build();
    for entry in [read, write] {
        // SAFETY: the buffer lasts for ever.
        unsafe { ring.submission().push(&entry) }.map_err(io::Error::other)?;
        while ring.completion().is_empty() {
            match ring.submit_and_wait(1) {
                Err(why) if why.kind() != io::ErrorKind::Interrupted => return Err(why),
                _ => {}
            }
        }
        if ring.completion().next().is_none_or(|it| it.result() != 1) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(file.stream_position()? == start + 2)
}
