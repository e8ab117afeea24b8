//! A small ext4 file system of a test's own, to fill up or to cut the power of.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::run;

pub struct Disk(TempDir);

impl Disk {
    pub fn new(mebibytes: u64) -> Self {
        let disk = Self(tempfile::tempdir().unwrap());
        File::create(disk.image()).unwrap().set_len(mebibytes << 20).unwrap();
        let eager = "lazy_itable_init=0,lazy_journal_init=0";
        run(Command::new("mkfs.ext4").args(["-q", "-m0", "-b4096", "-E", eager]).arg(disk.image()));
        disk.mount()
    }

    pub fn path(&self) -> PathBuf {
        self.0.path().join("mounted")
    }

    /// A second disk, with only what has reached this one's device. Nobody may be writing.
    pub fn after_a_power_cut(&self) -> Self {
        let copy = Self(tempfile::tempdir().unwrap());
        run(Command::new("cp").arg(self.image()).arg(copy.image()));
        copy.mount()
    }

    fn image(&self) -> PathBuf {
        self.0.path().join("image")
    }

    fn mount(self) -> Self {
        fs::create_dir(self.path()).unwrap();
        // Without the periodic commit, only what was synced becomes durable.
        let options = "loop,commit=3600";
        run(Command::new("mount").args(["-o", options]).arg(self.image()).arg(self.path()));
        self
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.path()).output();
    }
}
