//! What the path that a command was given leads to. Every command finds that here, once, and then goes by its id.
//!
//! Linux's names for a mount or a working directory can be old, and a mount's notes can be missing. They only say
//! where to look. What is found there is believed only if it has the [`Identity`] that Linux
//! gives for the path.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::io::ErrorKind::{NotFound, PermissionDenied};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_fuse::Identity;
use baton_net::{AdminClient, AdminError, Dialer};
use baton_protocol::snapshot::check_new_name;
use baton_protocol::{Entry, Error, Id, Kind, Name};

use crate::input;
use crate::landing::{Landing, SYMLINKS_MAX};
use crate::target::{self, Target};

const HINT: &str = "give a path from the file system's root, such as /shows/a, or one in a mount";
const INSIST: &str = "for a path from the file system's root, write baton:/PATH";
const MOUNT_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Symbolic links are followed.
    Any,
    /// No link of the file system is.
    ReadTree,
    /// The same, and a mount of this machine that the path leads into must be writable.
    ChangeVolume,
    /// The same, and no other mount may hide a part of the tree.
    ChangeTree,
}

impl Purpose {
    fn changes(self) -> bool {
        matches!(self, Purpose::ChangeVolume | Purpose::ChangeTree)
    }
}

#[derive(Clone)]
pub struct Object {
    /// From the file system's root, for a person to read.
    pub path: PathBuf,
    /// Its directory and its name, unless it is the root or its directory is missing.
    pub named: Option<(Id, Name)>,
    pub entry: Option<Entry>,
    /// What was typed is a path of this machine.
    pub is_in_a_mount: bool,
    /// What was typed is a link of this machine, which leads to it.
    pub is_behind_a_link: bool,
    /// What was typed ends as only the path of a directory can.
    pub must_be_a_directory: bool,
}

/// `Path` passes over such an ending, and Linux does not.
fn must_be_a_directory(typed: &Path) -> bool {
    let typed = typed.as_os_str().as_bytes();
    typed.ends_with(b"/") || typed.ends_with(b"/.")
}

/// Refuses `latest/` for a link that is not followed, and for a file. `kind` is that of the last name of what was typed.
pub fn check_the_ending(typed: &Path, kind: Kind) -> Result<()> {
    match kind {
        _ if !must_be_a_directory(typed) => Ok(()),
        Kind::Directory => Ok(()),
        Kind::Symlink => bail!(
            "{} is a symbolic link, and not a directory; give the path that it leads to, or for the link itself leave the slash out",
            typed.display()
        ),
        _ => bail!("{} is not a directory; leave the slash out", typed.display()),
    }
}

impl Object {
    /// A path that leads into one of this machine's mounts names its own cluster, unless it is spelled `baton:/path`.
    pub async fn find(target: &Target, typed: &str, purpose: Purpose) -> Result<(Dialer, Object)> {
        let (dialer, object) = Object::by_its_names(target, typed, purpose).await?;
        if let Some(entry) = object.entry {
            check_the_ending(typed.as_ref(), entry.kind)?;
        }
        Ok((dialer, Object { must_be_a_directory: must_be_a_directory(typed.as_ref()), ..object }))
    }

    async fn by_its_names(
        target: &Target,
        typed: &str,
        purpose: Purpose,
    ) -> Result<(Dialer, Object)> {
        let (insisted, local) = (typed.strip_prefix("baton:"), PathBuf::from(typed));
        let in_a_mount = async {
            match by_linux(move || Landing::of(&local)).await? {
                Some(landing) => Object::in_a_mount(target, landing, purpose).await.map(Some),
                None => Ok(None),
            }
        };
        ensure!(!typed.is_empty(), "the path is empty; {HINT}");
        if insisted.is_none()
            && let Some(found) = in_a_mount.await.with_context(|| typed.to_owned())?
        {
            return Ok(found);
        }
        if purpose.changes() {
            check_that_it_is_not_local(typed).await?;
        }
        let (path, dialer) = (Path::new(insisted.unwrap_or(typed)), target.connect().await?);
        ensure!(
            purpose == Purpose::Any || path.has_root() && path.iter().all(|it| it != ".."),
            "{typed} is in no mount, and is no plain path; {HINT}"
        );
        let object = Object::from_the_root(&mut AdminClient::new(&dialer), path, purpose).await?;
        Ok((dialer, object))
    }

    /// `moana` and `/moana` are a volume's name, and also paths of this machine. The two meanings must agree.
    pub async fn find_volume(
        target: &Target,
        typed: &str,
        purpose: Purpose,
    ) -> Result<(Dialer, Object)> {
        let word = typed.trim_matches('/');
        if word.contains('/') || word == "." || word == ".." {
            return Object::find(target, typed, purpose).await;
        }
        let (name, local) = (input::volume(typed)?, PathBuf::from(typed));
        let as_a_path = async {
            match by_linux(move || may_lead_to_a_top(&local))
                .await
                .with_context(|| typed.to_owned())?
            {
                true => Object::find(target, typed, purpose).await.map(Some),
                false => Ok(None),
            }
        };
        let is_meant = |(_, it): &(Dialer, Object)| {
            typed.starts_with('/') || it.named.as_ref().is_some_and(|(dir, _)| *dir == Id::ROOT)
        };
        let Some((dialer, object)) = as_a_path.await?.filter(is_meant) else {
            return Object::find(target, &format!("baton:/{name}"), purpose).await;
        };
        if target.cluster.is_some() {
            ensure!(
                target.connect().await?.cluster().identity.id == dialer.cluster().identity.id,
                "on this machine {typed} leads to another file system than the cluster's; give \
                 its whole path without a cluster, or write baton:/{name} for the cluster's volume"
            );
            ensure!(
                object.named == Some((Id::ROOT, name.clone())),
                "on this machine {typed} leads to {0}; write baton:{0} or baton:/{name}",
                object.shown()
            );
        }
        Ok((dialer, object))
    }

    pub fn shown(&self) -> String {
        self.path.display().to_string()
    }

    pub fn existing(&self) -> Result<Entry> {
        self.entry
            .with_context(|| format!("there is no {} ({}); {HINT}", self.shown(), Error::NotFound))
    }

    pub fn directory(&self) -> Result<Entry> {
        match (self.existing()?, self.shown()) {
            (entry @ Entry { kind: Kind::Directory, .. }, _) => Ok(entry),
            (Entry { kind: Kind::Symlink, .. }, path) => {
                bail!("{path} is a symbolic link; give the path that it leads to")
            }
            (_, path) => bail!("{path} is not a directory"),
        }
    }

    fn root() -> Object {
        Object {
            path: "/".into(),
            named: None,
            entry: Some(Entry::ROOT),
            is_in_a_mount: false,
            is_behind_a_link: false,
            must_be_a_directory: false,
        }
    }

    /// An absolute link is not followed, since what it leads to depends on where the file system is mounted.
    async fn from_the_root(
        servers: &mut AdminClient,
        path: &Path,
        purpose: Purpose,
    ) -> Result<Object> {
        let mut left = Vec::from_iter(path.iter().rev().map(OsString::from));
        let (mut at, mut above, mut links) = (Object::root(), Vec::new(), 0..SYMLINKS_MAX);
        while let Some(step) = left.pop() {
            if step == ".." {
                at.directory()?;
                at = above.pop().unwrap_or(at);
            } else if step != "/" && step != "." {
                let next = at.descend(servers, &step).await?;
                match next.link(servers, purpose).await? {
                    Some(text) if text.is_relative() && links.next().is_some() => {
                        left.extend(text.iter().rev().map(OsString::from))
                    }
                    _ => above.push(std::mem::replace(&mut at, next)),
                }
            }
        }
        Ok(at)
    }

    /// Linux follows the links, since they may lead out of the mount.
    async fn in_a_mount(
        target: &Target,
        mut landing: Landing,
        purpose: Purpose,
    ) -> Result<(Dialer, Object)> {
        ensure!(
            !(purpose.changes() && landing.mount.is_read_only()),
            "its mount is read-only; {INSIST}"
        );
        if purpose == Purpose::ChangeTree {
            let cover;
            (cover, landing) = by_linux(move || Ok((landing.cover()?, landing))).await?;
            if let Some(point) = cover {
                bail!("the mount on {} hides a part of it; {INSIST}", point.display());
            }
        }
        'links: for _ in 0..SYMLINKS_MAX {
            let (dialer, mut servers, mut at) = identify(target, &landing).await?;
            for (number, name) in landing.names.iter().enumerate() {
                at = at.descend(&mut servers, name).await?;
                if let Some(text) = at.link(&mut servers, purpose).await? {
                    let mut names = landing.names.clone();
                    names[number] = text.into();
                    landing = by_linux(move || landing.follow(&PathBuf::from_iter(names))).await?;
                    continue 'links;
                }
            }
            return Ok((
                dialer,
                Object { is_in_a_mount: true, is_behind_a_link: landing.is_behind_a_link, ..at },
            ));
        }
        bail!("it has too many symbolic links")
    }

    async fn descend(&self, servers: &mut AdminClient, name: &OsStr) -> Result<Object> {
        if self.entry.is_some() {
            self.directory()?;
        }
        let path = self.path.join(name);
        let next = self.child(servers, name).await.map_err(|error| match error {
            AdminError::Refused(error) => anyhow!("{}: {error}", path.display()),
            error => anyhow!("cannot look up {}: {error}; see `baton status`", path.display()),
        })?;
        ensure!(
            next.entry.is_some() || next.named.iter().all(|it| check_new_name(it.0, &it.1).is_ok()),
            "{} has the snapshots, which only a mount reads and only `baton snapshot` changes",
            path.display()
        );
        Ok(next)
    }

    async fn child(&self, servers: &mut AdminClient, name: &OsStr) -> Result<Object, AdminError> {
        let mut child = Object { path: self.path.join(name), entry: None, ..Object::root() };
        if let Some(Entry { id, kind: Kind::Directory, .. }) = self.entry {
            let name = Name::new(name.as_bytes())?;
            child.entry = servers.lookup(id, name.clone()).await?;
            child.named = Some((id, name));
        }
        Ok(child)
    }

    /// The text of a link that is to be followed.
    async fn link(&self, servers: &mut AdminClient, purpose: Purpose) -> Result<Option<PathBuf>> {
        Ok(match self.entry {
            Some(Entry { id, kind: Kind::Symlink, .. }) if purpose == Purpose::Any => {
                Some(OsStr::from_bytes(&servers.inode(id).await?.target).into())
            }
            _ => None,
        })
    }
}

/// Whoever types the path of something on another file system may well mean that, and not its namesake.
pub async fn check_that_it_is_not_local(typed: &str) -> Result<()> {
    let path = PathBuf::from(typed);
    let is_local = move || Ok(path.parent().is_some() && path.symlink_metadata().is_ok());
    ensure!(
        !by_linux(is_local).await?,
        "{typed} is on this machine, but in no batonfs mount; {INSIST}"
    );
    Ok(())
}

/// Whether a single name is a mount point, a link into a mount, or in a mount's top directory.
fn may_lead_to_a_top(path: &Path) -> Result<bool> {
    match Landing::of(path) {
        Err(_)
            if fs::metadata(path)
                .is_err_and(|it| matches!(it.kind(), NotFound | PermissionDenied)) =>
        {
            Ok(false)
        }
        landing => Ok(landing?.is_some_and(|it| {
            it.names.is_empty() || it.is_behind_a_link || matches!(it.identity, Identity::Top(_))
        })),
    }
}

pub async fn by_linux<T: Send + 'static>(
    walk: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    match tokio::time::timeout(MOUNT_PATIENCE, tokio::task::spawn_blocking(walk)).await {
        Ok(walked) => walked?.map_err(|error| anyhow!("{error:#}; {INSIST}")),
        Err(_) => bail!("only a mount that does not answer can tell where it leads; {INSIST}"),
    }
}

/// The mount's servers may have moved, and `BATON_CLUSTER` may name another file system. `--cluster` may not.
async fn identify(target: &Target, landing: &Landing) -> Result<(Dialer, AdminClient, Object)> {
    let (noted, mut failure) =
        (landing.mount.servers().filter(|_| !target.is_typed()).map(Ok), None);
    for seeds in noted.into_iter().chain([target.seeds()]) {
        let attempt = async {
            let dialer = target::connect(&seeds?, target.credential().as_deref()).await?;
            let mut servers = AdminClient::new(&dialer);
            let found = search(&mut servers, dialer.cluster().identity.id, landing).await?;
            anyhow::Ok((dialer, servers, found))
        };
        match attempt.await {
            Ok(found) => return Ok(found),
            Err(error) => failure = failure.or(Some(error)),
        }
    }
    Err(failure.expect("there was an attempt"))
}

async fn search(servers: &mut AdminClient, file_system: u64, landing: &Landing) -> Result<Object> {
    let (mut tops, mut has_all) = (vec![landing.mount.volume()], false);
    while let Some(top) = tops.pop() {
        let look = async {
            let mut at = Object::root();
            for name in &Path::new(&top).join(&landing.hint) {
                at = at.child(servers, name).await?;
            }
            Ok(at)
        };
        match look.await {
            Ok(at) if at.entry.is_some_and(|it| landing.identity.is(file_system, it)) => {
                return Ok(at);
            }
            Ok(_) | Err(AdminError::Refused(Error::NoAccess | Error::NotFound | Error::Stale)) => {}
            Err(error) => return Err(error.into()),
        }
        if !std::mem::replace(&mut has_all, true) {
            tops.extend(servers.volumes().await?.0.into_iter().map(|it| it.name));
            tops.push(String::new());
        }
    }
    bail!(
        "cannot tell what it leads to: the cluster is not that of the mount on {}, or /{} has been moved or \
         removed since Linux last saw it, or the mount is of an older release; {INSIST}",
        landing.mount.point().display(),
        landing.hint.display()
    )
}
