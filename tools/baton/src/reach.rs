//! Which files the path that `baton losses` was given stands for. A file is listed by one path, and may have others.

use std::collections::BTreeSet;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail};
use baton_client::Client;
use baton_protocol::{Id, Kind, Name};

#[derive(Default)]
pub struct Reach {
    /// They have been found at or below the path. No others may be acknowledged.
    pub certain: BTreeSet<Id>,
    /// They would fail a rename of it, and so are listed.
    pub possible: BTreeSet<Id>,
}

impl Reach {
    pub async fn of(client: &Client, path: &Path, files: Vec<Id>) -> Option<Reach> {
        files.first()?;
        let id = client.paths().resolve(path).await.ok()?.id;
        if !id.is_directory() {
            return Some(Reach { certain: [id].into(), possible: [id].into() });
        } else if id.is_volume() {
            let all = BTreeSet::from_iter(files.into_iter().filter(|it| it.volume() == Some(id)));
            return Some(Reach { certain: all.clone(), possible: all });
        }
        let parent = client.paths().resolve(path.parent()?).await.ok()?.id;
        let possible = client.published_with(id, parent, files).await.ok()?;
        Some(Reach { certain: client.found_below(id, &possible).await.ok()?, possible })
    }
}

/// Whether the path from the root is found to have a symbolic link, which only Linux can follow.
pub async fn has_a_link(client: &Client, path: &Path) -> Option<bool> {
    let mut dir = Id::ROOT;
    for name in path.iter().filter(|it| *it != "/") {
        let entry = client.lookup(dir, &Name::new(name.as_bytes()).ok()?).await.ok()?.value?;
        if entry.kind != Kind::Directory {
            return Some(entry.kind == Kind::Symlink);
        }
        dir = entry.id;
    }
    Some(false)
}

/// Nothing is listed for a mistyped path either, so "no loss" is said only of one that exists.
pub async fn check_that_it_exists(path: &Path, patience: Duration) -> anyhow::Result<()> {
    if crate::mounts::at(path).is_some() {
        return Ok(());
    }
    let found = tokio::time::timeout(patience, tokio::fs::symlink_metadata(path)).await;
    match found.with_context(|| format!("cannot tell whether {} exists", path.display()))? {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => {
            bail!("there is no {}; give the mount point to list all losses", path.display())
        }
        _ => Ok(()),
    }
}
