//! An ext4 in a file, which can be made to forget what was not synced.

use std::path::Path;

use anyhow::Result;

use super::lab::shell;

const MOUNT: &str = "mount -o loop,noinit_itable disk ext4";

/// The file is `disk` in this folder, and it is mounted at `ext4` beside that.
pub struct Ext4<'a>(pub &'a Path);

impl Ext4<'_> {
    fn run(&self, script: &str) -> Result<()> {
        shell(&format!("mkdir -p '{0}'; cd '{0}'\n{script}", self.0.display())).map(drop)
    }

    /// The size is as `truncate` takes it.
    pub fn make(&self, size: &str) -> Result<()> {
        self.run(&format!(
            "truncate -s {size} disk
             mkfs.ext4 -q -m 0 -i 8192 -J size=64 -E lazy_journal_init=1 disk
             mkdir ext4
             {MOUNT}"
        ))
    }

    /// While it is frozen, no write finishes.
    pub fn freeze(&self, frozen: bool) -> Result<()> {
        self.run(if frozen { "fsfreeze -f ext4" } else { "fsfreeze -u ext4" })
    }

    /// From this instant nothing more reaches the disk, not even the journal's open transaction.
    pub fn cut_power(&self) -> Result<()> {
        self.run("xfs_io -x -c shutdown ext4")
    }

    pub fn restore_power(&self) -> Result<()> {
        self.run(&format!("timeout 60 sh -c 'until umount ext4; do sleep 0.1; done'\n{MOUNT}"))
    }

    pub fn remove(&self) -> Result<()> {
        self.run("umount --lazy ext4; rm disk")
    }
}
