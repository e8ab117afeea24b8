//! `baton clone`. It is an import whose source is in the same file system, so the store can copy the blocks.

mod tree;

use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use baton_net::Dialer;
use baton_protocol::snapshot::DIRECTORY;
use baton_protocol::{Entry, Kind, Name};

use self::tree::{Folder, Node, Tree};
use super::import::{self, Copying, Source, lone};
use super::place::Place;
use crate::object::{Object, Purpose, by_linux, check_the_ending};
use crate::snapshot;
use crate::target::Target;
use crate::volume::Chosen;

/// Copy a tree or a file within the file system, or out of a snapshot, without fetching its data
///
/// The copy has the owners, modes, times, links, holes, ACLs and attributes of its source, and is independent of it.
/// Run it again to go on after an interruption. It removes nothing that the source lacks. A tree that is being
/// changed is copied file by file, so clone a snapshot to get one moment.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton clone /moana/cache/v001 /moana/cache/v002\n  \
    baton clone moana@final/shot010 /moana/shot010")]
#[command(mut_arg("one_file_system", |it| it.hide(true)), mut_arg("no_verify", |it| it.hide(true)))]
pub struct Args {
    /// From the file system's root, inside one of this machine's mounts, or VOLUME@SNAPSHOT/PATH
    source: String,
    /// What becomes its copy
    #[arg(value_name = "TARGET")]
    path: String,
    #[command(flatten)]
    copying: Copying,
}

enum Origin {
    Live(Object),
    /// The path begins with the snapshot's name.
    Past(Chosen, PathBuf),
}

pub async fn run(args: Args) -> Result<()> {
    let (dialer, origin) = find(&args.copying.target, &args.source).await?;
    let place = args.copying.place(&args.path).await?;
    let tree = Tree::beside(&place)?;
    let source = async {
        ensure!(
            dialer.cluster().identity.id == place.dialer.cluster().identity.id,
            "{} and {} are in different file systems; `baton import` copies between those",
            args.source,
            args.path
        );
        match origin {
            Origin::Live(object) => live(&tree, &place, object).await,
            Origin::Past(volume, path) => past(&tree, &place, &volume, &path, &args.source).await,
        }
    };
    let outcome = import::copy_in(source.await, &place, &args.copying, "Cloned").await;
    tree.leave().await;
    outcome
}

async fn find(target: &Target, typed: &str) -> Result<(Dialer, Origin)> {
    let local = PathBuf::from(typed);
    let local = by_linux(move || Ok(local.symlink_metadata().ok().and(in_full(&local)))).await?;
    let path = local.as_deref().unwrap_or(typed.as_ref());
    let mut lists =
        path.ancestors().filter(|it| it.file_name().is_some_and(|it| it.as_bytes() == DIRECTORY));
    if let Some(list) = lists.next()
        && let Some(volume) = list.parent().and_then(Path::to_str)
        && let Ok((dialer, volume)) = Chosen::find(target, volume, Purpose::ReadTree).await
        && volume.id().is_ok()
    {
        return Ok((dialer, Origin::Past(volume, path.strip_prefix(list)?.into())));
    }
    if let Some((volume, rest)) = typed.split_once('@').filter(|_| local.is_none())
        && !volume.trim_matches('/').contains('/')
    {
        let (dialer, volume) = Chosen::find(target, volume, Purpose::ReadTree).await?;
        return Ok((dialer, Origin::Past(volume, rest.into())));
    }
    let (dialer, object) = Object::find(target, typed, Purpose::ReadTree).await?;
    Ok((dialer, Origin::Live(object)))
}

/// A link at its end is not followed.
fn in_full(path: &Path) -> Option<PathBuf> {
    match path.file_name() {
        Some(name) => Some(Path::new(".").join(path.parent()?).canonicalize().ok()?.join(name)),
        None => path.canonicalize().ok(),
    }
}

async fn live(tree: &Arc<Tree>, place: &Place, object: Object) -> Result<Source> {
    let entry = object.existing()?;
    match object.named {
        Some((dir, name)) if entry.kind != Kind::Directory => {
            let is_itself = place.object.entry == Some(entry);
            ensure!(!is_itself, "{} is that very file", place.object.shown());
            lone::source(place, Folder::new(tree, Node::Live(dir)), name, &object.path)
        }
        _ => {
            import::refuse_a_place_within(place, |it: Entry| it.id == entry.id).await?;
            Ok(whole(tree, Node::Live(entry.id), &object.path))
        }
    }
}

/// It follows no symbolic link.
async fn past(
    tree: &Arc<Tree>,
    place: &Place,
    volume: &Chosen,
    path: &Path,
    typed: &str,
) -> Result<Source> {
    let (id, of) = (volume.id()?, &volume.name);
    let steps =
        path.components().filter(|it| !matches!(it, Component::RootDir | Component::CurDir));
    let names = steps.map(|it| Name::new(it.as_os_str().as_bytes())).collect::<Result<Vec<_>, _>>();
    let shown = PathBuf::from(format!("{of}@{}", path.display()));
    let names = names.with_context(|| format!("{} is no plain path", shown.display()))?;
    let hint = format!("`baton snapshot list {of}` shows them");
    let (name, names) = names.split_first().with_context(|| format!("name a snapshot; {hint}"))?;
    let (all, _) = place.client.snapshots(id).await?;
    let missing = || format!("there is no {of}@{name}; {hint}");
    let taken = all.iter().find(|it| it.name == *name).with_context(missing)?;
    if taken.unflushed > 0 {
        complain!("baton: in {of}@{name}, {}", snapshot::note(taken.unflushed));
    }
    let (mut node, mut last) = (tree.snapshot(id, name).await?.with_context(missing)?, None);
    for name in names {
        let is_directory = tree.attr(&node).await?.kind == Kind::Directory;
        ensure!(is_directory, "{}: what leads to {name} is not a directory", shown.display());
        let next = tree.lookup(&node, name).await?.with_context(|| {
            format!("{}: there is no {name}; give a path from the volume's top", shown.display())
        })?;
        last = Some((std::mem::replace(&mut node, next), name.clone()));
    }
    let kind = tree.attr(&node).await?.kind;
    check_the_ending(typed.as_ref(), kind)?;
    match last {
        Some((dir, name)) if kind != Kind::Directory => {
            lone::source(place, Folder::new(tree, dir), name, &shown)
        }
        _ => Ok(whole(tree, node, &shown)),
    }
}

fn whole(tree: &Arc<Tree>, top: Node, path: &Path) -> Source {
    Source { top: Folder::new(tree, top), path: path.into(), is_only_its_names: false }
}
