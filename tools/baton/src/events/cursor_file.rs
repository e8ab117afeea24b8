//! The file of `--resume`.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use baton_protocol::events::Cursor;

/// More than the cursor of a thousand shards takes.
const BYTES_MAX: u64 = 1 << 16;

pub struct CursorFile {
    path: PathBuf,
    saved: Option<Cursor>,
}

impl CursorFile {
    /// An empty file counts as none, since `mktemp` makes one and [`CursorFile::save`] never leaves one.
    pub fn open(path: PathBuf) -> Result<CursorFile> {
        let read = || {
            let mut text = String::new();
            match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => 0,
                file => file?.take(BYTES_MAX).read_to_string(&mut text)?,
            };
            (!text.is_empty())
                .then(|| super::cursor(text.trim_start_matches('\u{feff}')))
                .transpose()
        };
        let saved = read().with_context(|| format!("cannot go on from {}", path.display()))?;
        Ok(CursorFile { path, saved })
    }

    pub fn cursor(&self) -> Option<Cursor> {
        self.saved.clone()
    }

    pub fn save(&mut self, cursor: Cursor) -> Result<()> {
        let write = || {
            let dir =
                self.path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
            let mut file = tempfile::NamedTempFile::new_in(dir)?;
            file.write_all(format!("{cursor}\n").as_bytes())?;
            file.as_file().sync_data()?;
            anyhow::Ok(file.persist(&self.path)?)
        };
        if self.saved.as_ref() != Some(&cursor) {
            write()
                .with_context(|| format!("cannot save the cursor in {}", self.path.display()))?;
            self.saved = Some(cursor);
        }
        Ok(())
    }
}
