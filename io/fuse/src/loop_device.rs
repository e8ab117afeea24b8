//! The block device that a mount sits on, without which it cannot hear of `sync` and `syncfs`.

use std::fs::File;
use std::io;
use std::path::PathBuf;

use crate::sentinel::Trigger;
use crate::{Operation, own_file, sys};

/// It holds no data, and clears itself when its last user lets go.
pub(crate) struct LoopDevice {
    pub path: PathBuf,
    pub file: File,
    /// Only where the kernel sends no request for a sync.
    pub trigger: Option<Trigger>,
}

impl LoopDevice {
    /// This may start a thread, which keeps the caller's mount namespace alive.
    pub fn new() -> io::Result<LoopDevice> {
        if kernel_sends_syncfs()? {
            return LoopDevice::in_memory();
        }
        let (backing, trigger) = Trigger::new()?;
        let (path, file) = sys::loop_device(&backing)?;
        Ok(LoopDevice { path, file, trigger: Some(trigger) })
    }

    fn in_memory() -> io::Result<LoopDevice> {
        let backing = sys::memory_file()?;
        backing.set_len(own_file::SIZE)?;
        let (path, file) = sys::loop_device(&backing)?;
        Ok(LoopDevice { path, file, trigger: None })
    }
}

/// Tries it, on a file system that is made for the purpose.
fn kernel_sends_syncfs() -> io::Result<bool> {
    let device = LoopDevice::in_memory()?;
    let (heard, syncs) = std::sync::mpsc::channel();
    let (file, _) = own_file::in_a_file_system_of_its_own(Some(&device.path), move |operation| {
        if *operation == Operation::SyncFs {
            let _ = heard.send(());
        }
        Ok(())
    })?;
    rustix::fs::syncfs(&file)?;
    Ok(syncs.try_recv().is_ok())
}
