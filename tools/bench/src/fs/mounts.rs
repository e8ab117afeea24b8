//! Plain system calls on a list of mount points, so that a workload runs on any file system.
//!
//! Each process is a thread of its own, which may block for as long as the kernel likes.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::process::{Pid, Signal, kill_process};

use super::{Ailment, Driver, FileSystem, Open, PAGE};
use crate::user::User;

/// A mount whose daemon may be stopped and continued: `MOUNTPOINT=PID`.
#[derive(Clone, Debug)]
pub struct FreezableMount {
    point: PathBuf,
    daemon: Pid,
}

impl FromStr for FreezableMount {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parsed = text.rsplit_once('=').and_then(|(point, pid)| {
            let pid = pid.parse().ok().filter(|&pid| pid > 1)?;
            Some(FreezableMount { point: point.into(), daemon: Pid::from_raw(pid)? })
        });
        parsed.ok_or("write it as MOUNTPOINT=PID")
    }
}

#[derive(Clone)]
pub struct Mounts {
    pub points: Vec<PathBuf>,
    /// One for each hundred clients, since that is how many ail.
    pub freezable: Vec<FreezableMount>,
    /// The directory of the run.
    pub directory: String,
    /// Who makes the calls, if not the user who started the benchmark.
    pub(crate) user: Option<User>,
}

impl Mounts {
    fn freezable(&self, number: u32, ailment: Option<Ailment>) -> Option<&FreezableMount> {
        self.freezable.get(number as usize / 100).filter(|_| ailment == Some(Ailment::Freezes))
    }
}

impl Driver for Mounts {
    type Client = Mount;

    fn client(&self, number: u32, ailment: Option<Ailment>) -> Mount {
        let (point, daemon) = match self.freezable(number, ailment) {
            Some(mount) => (&mount.point, Some(mount.daemon)),
            None => (&self.points[number as usize % self.points.len()], None),
        };
        Mount { root: point.join(&self.directory).into(), daemon, user: self.user }
    }

    fn for_preparation(&self) -> Option<Mounts> {
        Some(Mounts { user: None, ..self.clone() })
    }

    fn can_ail(&self, number: u32, ailment: Ailment) -> bool {
        self.freezable(number, Some(ailment)).is_some()
    }
}

#[derive(Clone)]
pub struct Mount {
    root: Arc<Path>,
    daemon: Option<Pid>,
    user: Option<User>,
}

/// A stopped process, which is continued even if the run is cut short.
pub struct Stopped(Pid);

impl Stopped {
    pub fn new(pid: Pid) -> io::Result<Stopped> {
        kill_process(pid, Signal::STOP)?;
        Ok(Stopped(pid))
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::CONT);
    }
}

impl FileSystem for Mount {
    type File = File;

    fn spawn(&self, process: impl Future<Output = ()> + Send + 'static) {
        let runtime = tokio::runtime::Handle::current();
        let user = self.user;
        std::thread::spawn(move || {
            user.map(User::assume).transpose().expect("root can act as any user");
            runtime.block_on(process);
        });
    }

    /// Tokio's timers are up to a millisecond late, and lateness counts as wait.
    async fn sleep_until(&self, when: Instant) {
        std::thread::sleep(when.saturating_duration_since(Instant::now()));
    }

    async fn freeze(&self, duration: Duration) {
        let _stopped = self.daemon.map(Stopped::new);
        tokio::time::sleep(duration).await;
    }

    async fn leave(&self) -> io::Result<()> {
        Ok(())
    }

    async fn size(&self, path: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.root.join(path))?.len())
    }

    async fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(self.root.join(path))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    async fn read_link(&self, path: &str) -> io::Result<String> {
        Ok(fs::read_link(self.root.join(path))?.to_string_lossy().into_owned())
    }

    async fn mkdir(&self, path: &str) -> io::Result<()> {
        fs::create_dir(self.root.join(path))
    }

    async fn symlink(&self, target: &str, path: &str) -> io::Result<()> {
        std::os::unix::fs::symlink(target, self.root.join(path))
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    async fn open(&self, path: &str, how: Open) -> io::Result<File> {
        OpenOptions::new()
            .read(how == Open::Read)
            .write(how != Open::Read)
            .append(how == Open::Append)
            .create_new(how == Open::New)
            .open(self.root.join(path))
    }

    async fn length(&self, file: &File) -> io::Result<u64> {
        Ok(file.metadata()?.len())
    }

    async fn read(&self, file: &File, offset: u64, len: u64) -> io::Result<Bytes> {
        let mut data = vec![0; len as usize];
        let mut filled = 0;
        while filled < data.len() {
            match file.read_at(&mut data[filled..], offset + filled as u64)? {
                0 => break,
                count => filled += count,
            }
        }
        data.truncate(filled);
        Ok(data.into())
    }

    async fn map(&self, file: &File, len: u64, offsets: &[u64]) -> io::Result<Vec<Bytes>> {
        // SAFETY: workloads map only files that nobody writes to or shortens.
        #[allow(unsafe_code)]
        let mapped =
            unsafe { memmap2::MmapOptions::new().len(len as usize).map_copy_read_only(file) }?;
        let page = |&at: &u64| Bytes::copy_from_slice(&mapped[at as usize..(at + PAGE) as usize]);
        Ok(offsets.iter().map(page).collect())
    }

    async fn write(&self, file: &File, offset: u64, data: Bytes) -> io::Result<()> {
        file.write_all_at(&data, offset)
    }

    async fn append(&self, mut file: &File, data: Bytes) -> io::Result<()> {
        file.write_all(&data)
    }

    async fn fsync(&self, file: &File) -> io::Result<()> {
        file.sync_all()
    }

    async fn close(&self, file: File) -> io::Result<()> {
        drop(file);
        Ok(())
    }
}
