//! Listing a directory store, a batch at a time. Drafts that dead writers left go on the way.

use std::fs::{self, ReadDir};
use std::io;
use std::sync::Arc;

use super::claim::{DRAFT, discard_if_abandoned};
use super::files::{Files, SUFFIX};
use crate::backend::{if_present, unavailable};
use crate::{Listed, StoreError, key};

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
    pub fn next_batch(&mut self) -> Result<Vec<Listed>, StoreError> {
        if !std::mem::replace(&mut self.started, true) {
            let folder = key::folder_of(&self.prefix)?.to_owned();
            self.enter(&folder).map_err(unavailable)?;
        }
        self.read().map_err(unavailable)
    }

    fn enter(&mut self, folder: &str) -> io::Result<()> {
        match if_present(fs::read_dir(self.files.root.join(folder)))? {
            Some(entries) if folder.is_empty() => self.open.push((String::new(), entries)),
            Some(entries) => self.open.push((format!("{folder}/"), entries)),
            None => {}
        }
        self.files.check_present()
    }

    fn read(&mut self) -> io::Result<Vec<Listed>> {
        let mut batch = Vec::new();
        while batch.len() < BATCH
            && let Some((beginning, entries)) = self.open.last_mut()
        {
            let Some(entry) = entries.next().transpose()? else {
                self.open.pop();
                continue;
            };
            if entry.file_name().as_encoded_bytes().starts_with(DRAFT.as_bytes()) {
                discard_if_abandoned(&entry);
            }
            let name = format!("{beginning}{}", entry.file_name().to_string_lossy());
            let key = name.strip_suffix(SUFFIX).unwrap_or(&name);
            if !key.starts_with(&self.prefix) || key::check(key).is_err() {
                continue;
            }
            match if_present(entry.metadata())? {
                Some(metadata) if metadata.is_dir() => self.enter(&name)?,
                Some(metadata) if key != name => {
                    batch.push(Listed { key: key.to_owned(), size: metadata.len() });
                }
                _ => {}
            }
        }
        Ok(batch)
    }
}
