//! Which paths of which volume `baton events` is asked about.
//!
//! Events have the paths of their own time, and today's symbolic links say nothing about those. So the path always
//! counts as it is written. Where Linux would follow a link, the path that this leads to counts as well.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use baton_net::{AdminClient, Dialer};
use baton_protocol::snapshot::check_new_name;
use baton_protocol::{Entry, Id, Kind, Name};

use crate::landing::Landing;
use crate::object::{Object, Purpose, by_linux};
use crate::output::escaped;
use crate::target::Target;

pub struct Subject {
    pub dialer: Dialer,
    pub volume: Id,
    pub name: Name,
    /// From the top of the volume.
    pub paths: Vec<Vec<Name>>,
}

fn shown(path: &Path) -> String {
    escaped(path.as_os_str().as_bytes())
}

/// The path from the file system's root, with none of its links followed. `None` if a `..` leaves that open.
async fn as_written(target: &Target, typed: &str) -> Result<Option<(Dialer, PathBuf)>> {
    let (insisted, local) = (typed.strip_prefix("baton:"), PathBuf::from(typed));
    let split = match insisted {
        None => {
            by_linux(move || split_in_a_mount(&local)).await.with_context(|| typed.to_owned())?
        }
        Some(_) => None,
    };
    if let Some((head, tail)) = split {
        let (dialer, object) =
            Object::find(target, &head.to_string_lossy(), Purpose::ReadTree).await?;
        return Ok(Some((dialer, object.path.iter().map(OsString::from).chain(tail).collect())));
    }
    let path = Path::new("/").join(insisted.unwrap_or(typed));
    if typed.is_empty() || path.components().any(|it| it == Component::ParentDir) {
        return Ok(None);
    }
    Ok(Some((target.connect().await?, path.components().collect())))
}

/// Splits a path after the first name that is left to the servers. `None` unless it leads into a mount.
fn split_in_a_mount(path: &Path) -> Result<Option<(PathBuf, Vec<OsString>)>> {
    let (mut head, mut tail) = (path.components().as_path(), Vec::new());
    while let Some((parent, name)) = head.parent().zip(head.file_name())
        && Landing::of(parent)?.is_some_and(|it| !it.names.is_empty())
    {
        tail.insert(0, name.into());
        head = parent;
    }
    Ok(Landing::of(head)?.map(|_| (head.into(), tail)))
}

impl Subject {
    pub async fn find(target: &Target, typed: &str) -> Result<Subject> {
        let Some((dialer, path)) = as_written(target, typed).await? else {
            return Ok(Subject::as_followed(target, typed).await?.0);
        };
        let Some(mut subject) = Subject::of(dialer, &path).await? else {
            return Ok(Subject::as_followed(target, typed).await?.0);
        };
        let Some(names_after) = subject.names_after_a_link().await? else { return Ok(subject) };
        let path = shown(&path);
        if names_after == 0 && !typed.ends_with('/') && !typed.ends_with("/.") {
            complain!(
                "baton: {path} is now a symbolic link; for the events of the directory that it leads to, add a slash"
            );
            return Ok(subject);
        }
        let remark = match Subject::as_followed(target, typed).await {
            Ok((led, there)) if led.is_beside(&subject) && led.paths != subject.paths => {
                subject.paths.extend(led.paths);
                format!("so the events of {} are shown as well", shown(&there))
            }
            // One stream has the events of one volume.
            Ok((led, there)) if !led.is_beside(&subject) => {
                let there = shown(&there);
                ensure!(
                    names_after == 0,
                    "{path} now goes through a symbolic link to another volume; ask for {there}, or for the earlier events name the link itself, without a slash"
                );
                complain!(
                    "baton: {path} is now a symbolic link to another volume, so the events of {there} are shown; for its own, leave out the slash"
                );
                return Ok(led);
            }
            Ok(_) => "which is not followed, since it is absolute".into(),
            Err(error) => format!("which cannot be followed: {error:#}"),
        };
        complain!("baton: {path} now goes through a symbolic link, {remark}");
        Ok(subject)
    }

    async fn as_followed(target: &Target, typed: &str) -> Result<(Subject, PathBuf)> {
        let (dialer, Object { path, .. }) = Object::find(target, typed, Purpose::Any).await?;
        let subject = Subject::of(dialer, &path).await?.with_context(|| {
            format!(
                "{} is in no volume, and only volumes have events; see `baton volume list`",
                shown(&path)
            )
        })?;
        Ok((subject, path))
    }

    /// `None` unless the path begins with the name of a volume.
    async fn of(dialer: Dialer, path: &Path) -> Result<Option<Subject>> {
        let names = path.iter().skip(1).map(|it| Name::new(it.as_bytes()));
        let names = names.collect::<Result<Vec<_>, _>>().with_context(|| shown(path))?;
        let Some((name, below)) = names.split_first() else { return Ok(None) };
        let top = AdminClient::new(&dialer).lookup(Id::ROOT, name.clone()).await;
        let top = top.with_context(|| format!("cannot look up {}", shown(path)))?;
        let (volume, name) = (top.map(|it| it.id).filter(|it| it.is_volume()), name.clone());
        Ok(volume.map(|volume| Subject { dialer, volume, name, paths: vec![below.into()] }))
    }

    /// How many names of the path follow its first symbolic link. `None` if it has none today.
    async fn names_after_a_link(&self) -> Result<Option<usize>> {
        let (mut servers, mut dir) = (AdminClient::new(&self.dialer), self.volume);
        for (after, name) in self.paths[0].iter().rev().enumerate().rev() {
            match servers.lookup(dir, name.clone()).await? {
                Some(Entry { id, kind: Kind::Directory, .. }) => dir = id,
                None if check_new_name(dir, name).is_err() => {
                    bail!("{name} has the snapshots, which have no events")
                }
                found => return Ok(found.filter(|it| it.kind == Kind::Symlink).map(|_| after)),
            }
        }
        Ok(None)
    }

    fn is_beside(&self, other: &Subject) -> bool {
        self.volume == other.volume
            && self.dialer.cluster().identity.id == other.dialer.cluster().identity.id
    }
}
