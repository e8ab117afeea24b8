//! The place in the cluster that a command names, and a client to work there.

use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use baton_client::{Client, Options, RealHost};
use baton_net::{AdminClient, Dialer};
use baton_protocol::snapshot::check_new_name;
use baton_protocol::{Entry, Id, Kind, Name};

use crate::target::Target;

const HINT: &str = "give a path from the file system's root, such as /shows/a, or one in a mount";

pub struct Place {
    pub dialer: Dialer,
    pub client: Client,
    /// From the file system's root.
    pub path: PathBuf,
    /// Its directory and its name, unless it is the root.
    pub named: Option<(Id, Name)>,
    pub entry: Option<Entry>,
}

impl Place {
    /// Only the last name may be missing. No symbolic link is followed, since what one leads to depends on
    /// where the file system is mounted.
    pub async fn find(target: &Target, path: &str, may_open_store: bool) -> Result<Place> {
        ensure!(!path.is_empty(), "the path is empty; {HINT}");
        let (dialer, path) = target.connect_at(path).await?;
        let path = PathBuf::from_iter(Path::new(&path).components());
        let is_plain = path.has_root() && !path.components().any(|it| it == Component::ParentDir);
        ensure!(is_plain, "{} is in no mount, and is no plain path; {HINT}", path.display());
        let host = match may_open_store {
            true => RealHost::through(dialer.clone()).await?,
            false => RealHost::keyless(dialer.clone()),
        };
        let options = Options {
            name: AdminClient::NAME.into(),
            cached_facts: 20_000,
            buffer_names: false,
            ..Options::default()
        };
        let (named, entry, client) = (None, Some(Entry::ROOT), Client::new(host, options));
        let mut place = Place { dialer, client, path: "/".into(), named, entry };
        for step in path.iter().skip(1) {
            if let Err(error) = place.descend(step.as_bytes()).await {
                return place.leave(Err(error)).await;
            }
        }
        Ok(place)
    }

    async fn descend(&mut self, step: &[u8]) -> Result<()> {
        let (dir, name) = (self.directory()?.id, Name::new(step)?);
        self.path = inside(&self.path, &name).into();
        let found = self.client.lookup(dir, &name).await;
        self.entry = found.with_context(|| self.path.display().to_string())?.value;
        ensure!(
            self.entry.is_some() || check_new_name(dir, &name).is_ok(),
            "{} has the snapshots, which only a mount reads and only `baton snapshot` changes",
            self.path.display()
        );
        self.named = Some((dir, name));
        Ok(())
    }

    pub fn existing(&self) -> Result<Entry> {
        self.entry.with_context(|| format!("there is no {}; {HINT}", self.path.display()))
    }

    pub fn directory(&self) -> Result<Entry> {
        match (self.existing()?, self.path.display()) {
            (entry @ Entry { kind: Kind::Directory, .. }, _) => Ok(entry),
            (Entry { kind: Kind::Symlink, .. }, path) => {
                bail!("{path} is a symbolic link; give the path that it leads to")
            }
            (_, path) => bail!("{path} is not a directory"),
        }
    }

    /// Says goodbye, so that no writer has to wait for this client's lease.
    pub async fn leave<T>(&self, outcome: Result<T>) -> Result<T> {
        let left = self.client.shutdown().await;
        outcome.and_then(|it| Ok(left.map(|()| it)?))
    }
}

pub fn inside(dir: &Path, name: &Name) -> Box<Path> {
    dir.join(std::ffi::OsStr::from_bytes(name.as_bytes())).into()
}
