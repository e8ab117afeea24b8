//! Listing a directory store, a batch at a time. Drafts that dead writers left go on the way.

use std::fs::{self, DirEntry, ReadDir};
use std::io;
use std::path::Path;
use std::sync::Arc;

use super::claim::{DRAFT, discard_if_abandoned};
use super::files::{Files, SPREAD, SUFFIX};
use crate::backend::if_present;
use crate::{Listed, key};

const BATCH: usize = 1024;

pub struct Walk {
    files: Arc<Files>,
    prefix: String,
    started: bool,
    /// The folders being read, each with the beginning that its keys share.
    open: Vec<(String, ReadDir)>,
}

impl Walk {
    pub fn new(files: Arc<Files>, prefix: &str) -> Self {
        Self { files, prefix: prefix.to_owned(), started: false, open: Vec::new() }
    }

    /// Empty at the end.
    pub fn next_batch(&mut self) -> io::Result<Vec<Listed>> {
        if !std::mem::replace(&mut self.started, true) {
            self.enter(&self.files.root.clone(), String::new())?;
        }
        let mut batch = Vec::new();
        while batch.len() < BATCH
            && let Some((beginning, entries)) = self.open.last_mut()
        {
            let Some(entry) = entries.next().transpose()? else {
                self.open.pop();
                continue;
            };
            let word = entry.file_name().to_string_lossy().into_owned();
            let name = format!("{beginning}{word}");
            if word.starts_with(DRAFT) {
                discard_if_abandoned(&entry);
            } else if name.starts_with(SPREAD) {
                self.enter(&entry.path(), key::BLOCKS.into())?;
            } else if let Some(key) = name.strip_suffix(SUFFIX) {
                if key.starts_with(&self.prefix)
                    && let Some(size) = size_of(&entry)?
                {
                    batch.push(Listed { key: key.to_owned(), size });
                }
            } else if key::check(&name).is_ok() && entry.file_type()?.is_dir() {
                self.enter(&entry.path(), name + "/")?;
            }
        }
        Ok(batch)
    }

    fn enter(&mut self, folder: &Path, beginning: String) -> io::Result<()> {
        if beginning.starts_with(&self.prefix) || self.prefix.starts_with(&beginning) {
            self.open.extend(if_present(fs::read_dir(folder))?.map(|entries| (beginning, entries)));
        }
        self.files.check_present()
    }
}

/// An object whose inode the disk cannot read is there all the same, and must not hide the others.
fn size_of(entry: &DirEntry) -> io::Result<Option<u64>> {
    match entry.metadata() {
        Err(it) if matches!(it.raw_os_error(), Some(libc::EUCLEAN | libc::EBADMSG | libc::EIO)) => {
            Ok(Some(0))
        }
        found => Ok(if_present(found)?.map(|it| it.len())),
    }
}
