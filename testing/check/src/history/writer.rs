use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};

use super::{Line, SECOND, Time};

/// The machine's wall clock. It is asked of the kernel, not of libc, so neither libfaketime nor a
/// time namespace alters it: a client whose clocks are made wrong still records true times.
pub fn now() -> Time {
    let time = clock_gettime(ClockId::Realtime);
    time.tv_sec as Time * SECOND + time.tv_nsec as Time
}

/// Appends lines, one system call each, so that a kill loses none.
pub struct Writer {
    file: File,
    durable: bool,
}

impl Writer {
    /// A `durable` record also survives a power cut, at the price of a sync for each change.
    pub fn open(folder: &Path, name: &str, durable: bool) -> Result<Writer> {
        std::fs::create_dir_all(folder)?;
        let path = folder.join(format!("{name}.jsonl"));
        let file = File::options().create(true).append(true).open(&path);
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        if durable {
            File::open(folder)?.sync_all()?;
        }
        Ok(Writer { file, durable })
    }

    pub fn write(&self, line: &Line) {
        let mut text = serde_json::to_vec(line).expect("a line is plain data");
        text.push(b'\n');
        (&self.file).write_all(&text).expect("the history cannot be written");
    }

    /// For a line without which the others could not be understood.
    pub fn write_through(&self, line: &Line) {
        self.write(line);
        if self.durable {
            self.file.sync_data().expect("the history cannot be synced");
        }
    }
}
