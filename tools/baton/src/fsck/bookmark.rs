//! The file from which an interrupted check goes on.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use baton_protocol::codec::{seal, unseal};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

const INTERVAL: Duration = Duration::from_secs(5);
/// More than any check saves.
const BYTES_MAX: u64 = 512 << 20;

pub struct Bookmark {
    file: Option<PathBuf>,
    /// Says which check this is. The file is sealed with it.
    title: String,
    saved: Instant,
}

impl Bookmark {
    pub fn new(file: Option<PathBuf>, title: String) -> Bookmark {
        Bookmark { file, title, saved: Instant::now() }
    }

    pub fn load<T: DeserializeOwned>(&self) -> Result<Option<T>> {
        let Some(path) = &self.file else { return Ok(None) };
        let (shown, mut saved) = (path.display(), Vec::new());
        ensure!(path.is_file() || !path.exists(), "{shown} is not a plain file");
        match fs::File::open(path).and_then(|file| file.take(BYTES_MAX).read_to_end(&mut saved)) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(error).with_context(|| format!("cannot read {shown}"))
            }
            _ if saved.is_empty() => Ok(None),
            _ => unseal(&self.title, &saved).map(Some).ok().with_context(|| {
                format!(
                    "{shown} is not from a check of this file system by this release with these \
                     options; give another file to start afresh"
                )
            }),
        }
    }

    pub fn is_due(&self) -> bool {
        self.file.is_some() && self.saved.elapsed() >= INTERVAL
    }

    pub fn save(&mut self, progress: &impl Serialize) -> Result<()> {
        let Some(path) = &self.file else { return Ok(()) };
        let replace = || {
            let mut new = NamedTempFile::new_in(path.with_file_name("."))?;
            new.write_all(&seal(&self.title, progress))?;
            new.as_file().sync_data()?;
            anyhow::Ok(new.persist(path)?)
        };
        replace().with_context(|| format!("cannot write {}", path.display()))?;
        self.saved = Instant::now();
        Ok(())
    }

    /// The next check goes on from here, however far this one gets.
    pub fn save_for_good(&mut self, progress: &impl Serialize) -> Result<()> {
        self.save(progress).map(|()| self.file = None)
    }

    pub fn remove(self) -> Result<()> {
        Ok(self.file.map_or(Ok(()), fs::remove_file)?)
    }
}
