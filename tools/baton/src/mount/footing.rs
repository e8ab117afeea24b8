//! The files that a mount's process needs in order to answer. None of them may lie on the mount itself, where the
//! process would wait for its own answer.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use baton_fuse::Device;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

/// It has a link to the program, and to each library that is loaded.
const MAPPED: &str = "/proc/self/map_files";

pub struct Footing(Vec<PathBuf>);

impl Footing {
    /// This process's code, and the `files` that its options name.
    pub fn of<'a>(files: impl Iterator<Item = &'a Path>) -> Result<Footing> {
        let mapped = fs::read_dir(MAPPED).and_then(|all| all.map(|it| Ok(it?.path())).collect());
        let mut all: Vec<_> = mapped.with_context(|| format!("cannot list {MAPPED}"))?;
        // One that has yet to be made will lie where its directory does.
        all.extend(files.filter_map(|it| it.ancestors().find(|it| it.exists())).map(PathBuf::from));
        Ok(Footing(all))
    }

    /// Fails if one is on that device. Each file system is really asked, and one that is stacked on the mount, as an
    /// overlay may be, passes the question on. So this returns only if the mount answers or is not needed.
    pub fn check_that_it_is_off(&self, mount: Device) -> Result<()> {
        for path in &self.0 {
            let found = statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
            let device =
                found.map(|it| Device { major: it.stx_dev_major, minor: it.stx_dev_minor });
            ensure!(
                device != Ok(mount),
                "the new process needs {}, which lies on that mount; put it on another file system",
                fs::read_link(path).as_ref().unwrap_or(path).display()
            );
        }
        Ok(())
    }
}
