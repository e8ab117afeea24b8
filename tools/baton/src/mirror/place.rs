//! The place of a mirror. A run goes on only with a mirror that is known to be there, or else where none has been.
//!
//! An unmounted disk and an emptied bucket look like a place that was never used. So the evidence is kept elsewhere: in
//! the marks of the volume's snapshots, and on this machine for a mirror that takes none.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use baton_fuse::Identity;
use baton_mirror::{Head, Source, Vault};
use baton_protocol::{Entry, Id, Ino, Timestamp};

use crate::landing;
use crate::server::usual_state_dir;

pub struct Place {
    /// It is the same from every working directory, and with or without a last slash.
    pub url: String,
}

impl Place {
    pub fn parse(typed: &str) -> Result<Place> {
        let url = baton_store::absolute_url(typed)?;
        ensure!(
            baton_store::data_url(typed)? == url,
            "a mirror is in one store, so leave `,data=` out"
        );
        let plain = url.starts_with('/').then(|| PathBuf::from_iter(Path::new(&url)));
        // A last slash may be what tells that a space before it is meant.
        let plain = plain.and_then(|it| baton_store::absolute_url(it.to_str()?).ok());
        ensure!(
            !url.starts_with("//") || baton_store::is_directory_store(url.as_ref()),
            "{url} looks like another host's share; mount that first, or write one slash"
        );
        Ok(Place { url: plain.unwrap_or(url) })
    }

    fn directory(&self) -> Option<&Path> {
        self.url.starts_with('/').then(|| Path::new(&self.url))
    }

    /// `None` if no mirror is there. It makes nothing.
    pub async fn find(&self) -> Result<Option<(Arc<Vault>, Head)>> {
        if self.directory().is_some_and(|it| !baton_store::is_directory_store(it)) {
            return Ok(None);
        }
        let vault = Vault::new(baton_store::open(&self.url).await?);
        Ok(vault.head().await?.map(|head| (vault, head)))
    }

    /// Makes it ready for a new mirror.
    pub async fn prepare(&self) -> Result<Arc<Vault>> {
        if let Some(path) = self.directory() {
            // A directory store lists only its own files, so others are looked for here.
            let names = fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.file_name());
            let mut foreign = names.filter(|it| it != "lost+found");
            if let Some(name) = foreign.next().filter(|_| !baton_store::is_directory_store(path)) {
                bail!(
                    "it has files that are no mirror's, such as {name:?}; name an empty directory"
                );
            }
            if !baton_store::is_directory_store(path) {
                path.parent().map_or(Ok(()), fs::create_dir_all)?;
                DirBuilder::new().recursive(true).mode(0o700).create(path)?;
                self.close()
                    .context("cannot keep other users out; name a new directory below it")?;
            }
        }
        Ok(Vault::new(baton_store::create(&self.url).await?))
    }

    /// Whoever can read a mirror can read every file of the volume.
    pub fn close(&self) -> io::Result<()> {
        let Some(path) = self.directory() else { return Ok(()) };
        match fs::metadata(path)?.permissions().mode() {
            mode if mode & 0o077 == 0 => Ok(()),
            mode => fs::set_permissions(path, Permissions::from_mode(mode & 0o7700)),
        }
    }

    /// Two runs that meet rely on that. Only the server of a bucket may lack it, and a bucket can move to another.
    pub async fn check_that_swaps_are_atomic(&self) -> Result<()> {
        if !baton_store::buckets(&self.url)?.is_empty() {
            baton_store::probe(&*baton_store::open(&self.url).await?).await?;
        }
        Ok(())
    }

    pub fn check_that_it_outlives(&self, source: &Source) -> Result<()> {
        let Some(path) = self.directory() else { return Ok(()) };
        let Some(nearest) = path.ancestors().find(|it| it.exists()) else { return Ok(()) };
        let rest = path.strip_prefix(nearest)?;
        ensure!(rest.iter().all(|it| it != ".."), "it has `..` after a directory that is missing");
        let identity = |path: &Path| landing::identity_of(&File::open(path)?.into());
        let is_inside = |it: Identity| {
            let ino = if let Identity::Below(_, ino) = it { ino } else { Ino::ROOT };
            let entry = |id| Entry { id, ino, ..Entry::ROOT };
            [Id::ROOT, source.volume].iter().any(|&id| it.is(source.file_system, entry(id)))
        };
        let found = match nearest.ancestors().find(|it| File::open(it).is_ok()).map(identity) {
            // The top of some other volume does not tell its file system, but whatever is in it does.
            Some(Ok(Some(top @ Identity::Top(_)))) if !is_inside(top) => {
                identity(tempfile::tempdir_in(nearest)?.path())?
            }
            found => found.transpose()?.flatten(),
        };
        ensure!(
            !found.is_some_and(is_inside),
            "it is in the file system that it should outlive; name another place"
        );
        Ok(())
    }

    /// A directory on this machine. For each mirror that has been here it has an empty file `MIRROR-FILE_SYSTEM`, whose
    /// time is that of its last run.
    fn record(&self, source: &Source) -> PathBuf {
        let key = format!("{} {} {}", source.volume, source.name, self.url);
        usual_state_dir().join("mirrors").join(&blake3::hash(key.as_bytes()).to_hex()[..32])
    }

    /// An adoption gives a file system another id. So the mirror of another counts too, if the volume was there before
    /// its last run. `since` is the earliest time that the volume is known to have been there.
    pub fn remembered(&self, source: &Source, since: Timestamp) -> BTreeSet<u32> {
        let ours = |file: fs::DirEntry| {
            let (name, ran) = (file.file_name(), file.metadata().ok()?);
            let (id, file_system) = name.to_str()?.split_once('-')?;
            let is_ours = u64::from_str_radix(file_system, 16).ok()? == source.file_system
                || since.0 <= ran.mtime().saturating_mul(1_000_000_000) + ran.mtime_nsec();
            u32::from_str_radix(id, 16).ok().filter(|_| is_ours)
        };
        fs::read_dir(self.record(source)).into_iter().flatten().flatten().filter_map(ours).collect()
    }

    fn note(&self, source: &Source, id: u32) -> PathBuf {
        self.record(source).join(format!("{id:08x}-{:x}", source.file_system))
    }

    pub fn has_had(&self, source: &Source, id: u32) -> bool {
        self.note(source, id).exists()
    }

    pub fn remember(&self, source: &Source, id: u32) -> io::Result<()> {
        let record = self.record(source);
        fs::create_dir_all(&record)?;
        File::create(self.note(source, id))?.sync_all()?;
        File::open(record)?.sync_all()
    }
}
