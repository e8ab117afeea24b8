//! Compare-and-swap on files, without a lock.
//!
//! A lock would let one frozen process stop the very takeover that is meant to replace it. Instead
//! a writer stakes a *claim*, an entry in the key's staging directory, and commits by a `rename` that
//! needs the claim to exist. Between the two it removes every other claim on the key, and only then
//! looks at the object.
//!
//! Of two writers, at least one staked before the other looked for claims. Either it had committed
//! by then, and the other sees its object, or its claim is removed, and its `rename` fails however
//! late it comes. So nothing changes between a writer's look and its successful commit.

use std::fs::{self, DirEntry};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::backend::if_present;

/// Begins the name of a file that is still being written. No key can.
pub const DRAFT: &str = "_draft-";
/// Whatever has been staged for this long was left by a process that died.
const ABANDONED: Duration = Duration::from_secs(600);
/// Where a deleter moves its victim, inside its claim.
const VICTIM: &str = "victim";

/// A draft or a claim, which is removed when this is dropped.
pub struct Staged(PathBuf);

impl Staged {
    pub fn draft(folder: &Path) -> Self {
        Self::named(folder, DRAFT)
    }

    fn named(folder: &Path, stem: &str) -> Self {
        Self(folder.join(format!("{stem}{}-{:x}", std::process::id(), fastrand::u64(..))))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// It has been renamed. Even a removal that finds nothing would wait for the folder's lock.
    pub fn has_gone(mut self) {
        self.0.clear();
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        if !self.0.as_os_str().is_empty() {
            discard(&self.0);
        }
    }
}

/// Always safe: if its owner is alive after all, that one operation fails or starts again.
pub fn discard_if_abandoned(staged: &DirEntry) {
    let written = staged.metadata().and_then(|metadata| metadata.modified());
    if written.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > ABANDONED)) {
        discard(&staged.path());
    }
}

fn discard(path: &Path) {
    if fs::remove_file(path).is_err_and(|error| error.kind() == io::ErrorKind::IsADirectory) {
        let _ = fs::remove_file(path.join(VICTIM));
        let _ = fs::remove_dir(path);
    }
}

pub struct Claim(Staged);

impl Claim {
    /// The claim is a second name for `draft`.
    pub fn to_replace(staging: &Path, key: &str, draft: &Staged) -> io::Result<Self> {
        Self::stake(staging, key, |claim| fs::hard_link(draft.path(), claim))
    }

    /// The claim is an empty directory.
    pub fn to_delete(staging: &Path, key: &str) -> io::Result<Self> {
        Self::stake(staging, key, |claim| fs::create_dir(claim))
    }

    fn stake(
        staging: &Path,
        key: &str,
        make: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<Self> {
        let stem = format!("claim-{:016x}-", xxh3_64(key.as_bytes()));
        let claim = Staged::named(staging, &stem);
        make(claim.path())?;
        for entry in fs::read_dir(staging)? {
            let entry = entry?;
            let on_this_key = entry.file_name().as_encoded_bytes().starts_with(stem.as_bytes());
            if on_this_key && entry.path() != claim.path() {
                remove_rival(&entry.path())?;
            }
        }
        Ok(Self(claim))
    }

    /// False if a rival has removed the claim.
    pub fn replace(self, object: &Path) -> io::Result<bool> {
        let renamed = if_present(fs::rename(self.0.path(), object))?;
        Ok(renamed.map(|()| self.0.has_gone()).is_some())
    }

    /// False if a rival has removed the claim, or the object.
    pub fn delete(self, object: &Path) -> io::Result<bool> {
        Ok(if_present(fs::rename(object, self.0.path().join(VICTIM)))?.is_some())
    }
}

fn remove_rival(claim: &Path) -> io::Result<()> {
    use io::ErrorKind::{DirectoryNotEmpty, IsADirectory, NotFound};
    let removed = fs::remove_file(claim).or_else(|error| match error.kind() {
        IsADirectory => fs::remove_dir(claim),
        _ => Err(error),
    });
    match removed {
        // Either way the rival has committed already, or never will.
        Err(error) if matches!(error.kind(), NotFound | DirectoryNotEmpty) => Ok(()),
        other => other,
    }
}

/// Paces the attempts of a writer. Rivals can remove each other's claims, so they must drift apart.
pub fn attempts() -> impl Iterator<Item = u32> {
    (0..40).inspect(|&attempt| {
        if attempt > 1 {
            std::thread::sleep(Duration::from_micros(fastrand::u64(..50 << attempt.min(10))));
        }
    })
}
