//! The block device that a mount sits on, without which it cannot hear of `sync` and `syncfs`.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::sentinel::Trigger;
use crate::{Device, Operation, own_file, sys};

/// Says where a device is mounted, and by whom. Every container can read it, for as long as anybody has a
/// file of that mount open. It is the device's size limit, far above its size, since `/sys` shows that
/// without a call to the file behind the device, which a frozen mount may be serving.
#[derive(Clone, Copy, PartialEq)]
pub struct Label(pub u64);

impl Label {
    /// No process id has more.
    const PROCESS_BITS: u32 = 22;

    /// Above our process id is an FNV-1a hash of our pid namespace and the mountpoint.
    pub(crate) fn new(mountpoint: &Path) -> io::Result<Label> {
        let place = fs::read_link("/proc/self/ns/pid")?
            .join(mountpoint.strip_prefix("/").unwrap_or(mountpoint));
        let mix = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
        let hash = place.as_os_str().as_bytes().iter().fold(0xcbf2_9ce4_8422_2325, mix);
        // The limit must be positive as a signed number.
        let place = (1 << 62) | ((hash << Label::PROCESS_BITS) % (1 << 62));
        Ok(Label(place | u64::from(std::process::id())))
    }

    pub fn of(device: Device) -> Option<Label> {
        let limit = fs::read_to_string(format!("/sys/dev/block/{device}/loop/sizelimit"));
        limit.ok()?.trim().parse().ok().map(Label)
    }

    pub fn process(self) -> u32 {
        (self.0 % (1 << Label::PROCESS_BITS)) as u32
    }

    /// The devices of all mounts, living or dead, that were made at the same path in the same pid namespace.
    pub fn in_same_place(self) -> impl Iterator<Item = (Device, Label)> {
        let labelled = |entry: fs::DirEntry| {
            let device = Device::parse(entry.file_name().to_str()?)?;
            Some((device, Label::of(device)?))
        };
        let all = fs::read_dir("/sys/dev/block").into_iter().flatten().flatten();
        all.filter_map(labelled).filter(move |(_, it)| (it.0 ^ self.0) >> Label::PROCESS_BITS == 0)
    }
}

/// It holds no data, and clears itself when its last user lets go.
pub(crate) struct LoopDevice {
    pub path: PathBuf,
    pub file: File,
    /// Only where the kernel sends no request for a sync.
    pub trigger: Option<Trigger>,
}

impl LoopDevice {
    /// This may start a thread, which keeps the caller's mount namespace alive.
    pub fn new(label: Label) -> io::Result<LoopDevice> {
        if kernel_sends_syncfs()? {
            return LoopDevice::in_memory(label.0);
        }
        let (backing, trigger) = Trigger::new()?;
        let (path, file) = sys::loop_device(&backing, label.0)?;
        Ok(LoopDevice { path, file, trigger: Some(trigger) })
    }

    fn in_memory(size_limit: u64) -> io::Result<LoopDevice> {
        let backing = sys::memory_file()?;
        backing.set_len(own_file::SIZE)?;
        let (path, file) = sys::loop_device(&backing, size_limit)?;
        Ok(LoopDevice { path, file, trigger: None })
    }
}

/// Tries it, on a file system that is made for the purpose.
fn kernel_sends_syncfs() -> io::Result<bool> {
    let device = LoopDevice::in_memory(0)?;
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
