//! Which mounts of a succession have lately shown which thread a file, in a table that they share.
//!
//! A newer sight overwrites an older in its slot. A program acts on its two within a few calls.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use baton_protocol::Ino;

/// The table takes 4 MiB at most.
const SLOTS: u64 = 1 << 18;
/// Stands for several mounts. No process has this id.
const SEVERAL: u32 = u32::MAX;

pub struct Sights(File);

/// A slot has these bytes, and then the process of the mount.
struct Key([u8; 12]);

impl Key {
    fn new(thread: u32, file: Ino) -> Key {
        let mut bytes = [0; 12];
        bytes[..4].copy_from_slice(&thread.to_le_bytes());
        bytes[4..].copy_from_slice(&file.0.to_le_bytes());
        Key(bytes)
    }

    fn offset(&self) -> u64 {
        let hash = *blake3::hash(&self.0).as_bytes().first_chunk().expect("32 bytes");
        u64::from_le_bytes(hash) % SLOTS * 16
    }
}

impl Sights {
    pub fn open(path: &Path) -> io::Result<Sights> {
        File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(path)
            .map(Sights)
    }

    fn shown_by(&self, key: &Key) -> Option<u32> {
        let mut slot = [0; 16];
        self.0.read_exact_at(&mut slot, key.offset()).ok()?;
        slot.strip_prefix(&key.0)?.try_into().ok().map(u32::from_le_bytes)
    }

    pub fn note(&self, thread: u32, file: Ino) {
        let (key, own) = (Key::new(thread, file), std::process::id());
        let by = if self.shown_by(&key).is_some_and(|it| it != own) { SEVERAL } else { own };
        _ = self.0.write_all_at(&[&key.0[..], &by.to_le_bytes()].concat(), key.offset());
    }

    pub fn differ(&self, thread: u32, file: Ino) -> bool {
        self.shown_by(&Key::new(thread, file)) == Some(SEVERAL)
    }
}
