//! "Sound" is said only of what has been checked, and "damaged" only of what has been proven. Anything else,
//! and any failure of the check itself, is "could not check".

use anyhow::{Result, anyhow, ensure};
use serde::Serialize;

use super::problem::Located;
use super::scope::Counts;
use crate::output::{bytes, count};

/// An error with this context has an exit status of its own.
#[derive(Debug)]
pub struct CouldNotCheck;

impl CouldNotCheck {
    pub const STATUS: u8 = 3;
}

impl std::fmt::Display for CouldNotCheck {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("could not check")
    }
}

#[derive(Default, Serialize)]
pub struct Report {
    pub sound: bool,
    pub subtrees: u64,
    #[serde(flatten)]
    pub counts: Counts,
    /// Pages, log records and checkpoints.
    pub objects: u64,
    /// The files that an earlier run had checked, of the pass that this one took up.
    pub files_resumed: u64,
    /// There may be more problems than those.
    pub incomplete: bool,
    /// Damage.
    pub problems: Vec<Located>,
    pub unchecked: Vec<Located>,
}

impl Report {
    pub fn verdict(&self) -> Result<()> {
        let found = self.problems.len();
        ensure!(found == 0, "problems found: {found}; recovery.md says what to do about each");
        match self.unchecked.first() {
            None => Ok(()),
            Some(first) => {
                Err(anyhow!("{first}; that proves no damage, so mend its cause and check again")
                    .context(CouldNotCheck))
            }
        }
    }

    pub fn in_words(&self) -> String {
        let problems = self.problems.iter().map(|it| format!("{it}\n"));
        let unchecked = self.unchecked.iter().map(|it| format!("Could not check {it}\n"));
        let subtrees = count(self.subtrees, "subtree", "subtrees");
        let directories = count(self.counts.directories, "directory", "directories");
        let files = count(self.counts.files, "file", "files");
        let blocks = count(self.counts.blocks, "block", "blocks");
        let objects = count(self.objects, "object", "objects");
        format!(
            "{}Checked {subtrees}, {directories}, {files} ({}), {blocks} and {objects} of metadata.{}",
            String::from_iter(problems.chain(unchecked)),
            bytes(self.counts.bytes),
            match (self.sound, self.objects) {
                (true, 0) =>
                    " What was checked is sound; to check the metadata's store too, add --store.",
                (true, _) => " All is sound.",
                (false, _) => "",
            }
        )
    }
}
