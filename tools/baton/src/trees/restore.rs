//! `baton restore`. It is an import whose source is a snapshot in a mirror.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_mirror::{Head, Image, Kept, Shortfall, Stretch, Vault, Verified};
use baton_protocol::{Entry, Id, Name, NameHash, WINDOW};
use bytes::Bytes;
use parking_lot::Mutex;
use serde_json::json;
use tokio::runtime::Handle;

use super::import::source::{Attrs, Data, Directory, Item, Lineage, Listing, Version};
use super::import::{self, Copying, Source, lone};
use crate::mirror::{Address, verdict};
use crate::object::check_the_ending;
use crate::output::{self, Output, bytes, count, table, time};
use crate::{schedule, snapshot};

/// So many names are put into the order of their inodes, so that a huge directory does not read a leaf for each.
const LISTED_AT_ONCE: usize = 1 << 16;

/// Bring a snapshot back from a mirror, with owners, modes, times, links, holes, ACLs and attributes, and verify it
///
/// It needs nothing of the file system that was mirrored. Run it again to go on after an interruption. It removes
/// nothing that the snapshot lacks.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton restore s3://vault/moana --list\n  \
    baton volume create /moana2\n  \
    baton restore s3://vault/moana@tuesday /moana2\n  \
    baton restore s3://vault/moana /moana/shot010 --only shot010")]
#[command(mut_arg("one_file_system", |it| it.hide(true)))]
pub struct Args {
    /// The mirror, and a snapshot's name or the time that --list shows. Without one, the newest. A path after it is as --only
    #[arg(value_name = "URL[@SNAPSHOT]")]
    mirror: String,
    /// What becomes its copy: from the file system's root, or inside one of this machine's mounts
    #[arg(required_unless_present_any = ["list", "verify"])]
    path: Option<String>,
    /// Restore only this file or directory, given from the volume's top
    #[arg(long, value_name = "PATH", requires = "path")]
    only: Option<PathBuf>,
    /// Show the mirror's snapshots, and restore nothing
    #[arg(long, conflicts_with_all = ["path", "verify", "only"])]
    list: bool,
    /// Read and check all of the snapshot, or without one all of the mirror, and restore nothing
    #[arg(long, conflicts_with_all = ["path", "only"])]
    verify: bool,
    #[command(flatten)]
    copying: Copying,
}

pub async fn run(args: Args) -> Result<()> {
    let Address { url, vault, head, snapshot: named, path: inside } =
        Address::find(&args.mirror).await?;
    let has_a_path = inside != Path::new("");
    ensure!(
        !has_a_path || args.path.is_some(),
        "--list and --verify take no path after the snapshot"
    );
    ensure!(
        !has_a_path || args.only.is_none(),
        "give a path after the snapshot or in --only, but not both"
    );
    if args.list {
        list(&head, &args.copying.output);
        return Ok(());
    }
    let snapshot = named.as_ref().or(head.newest());
    let snapshot = snapshot
        .with_context(|| format!("{url} has no whole snapshot yet; let `baton mirror` finish"))?;
    let (read, shortfalls) = if args.verify && named.is_none() {
        (head.with_first_batches(), head.shortfalls())
    } else {
        let lacking = (!snapshot.is_whole()).then_some(Shortfall::Lacking(snapshot));
        (vec![(snapshot, 0)], Vec::from_iter(lacking))
    };
    let outcome = match &args.path {
        None => verify(&vault, &read, &shortfalls, &args.copying.output).await,
        Some(path) => {
            let (image, only) = (Image::new(vault.clone(), snapshot), args.only.unwrap_or(inside));
            let shown = PathBuf::from(format!("{}@{}", head.source.name, snapshot.taken.name));
            let found = resolve(&image, head.source.volume, &only).await;
            let (id, named) =
                found.with_context(|| format!("{} in {}", only.display(), shown.display()))?;
            let place = args.copying.place(path).await?;
            if snapshot.taken.unflushed > 0 {
                complain!(
                    "baton: in {}, {}",
                    shown.display(),
                    snapshot::note(snapshot.taken.unflushed)
                );
            }
            let (runtime, file_system) = (Handle::current(), head.source.file_system);
            let folder = |id| Arc::new(Folder { image, runtime, id, file_system });
            let path = shown.join(only.strip_prefix("/").unwrap_or(&only));
            let source = match named.filter(|_| !id.is_directory()) {
                Some((dir, name)) => lone::source(&place, folder(dir), name, &path),
                None => Ok(Source { top: folder(id), path: path.into(), is_only_its_names: false }),
            };
            import::copy_in(source, &place, &args.copying, "Restored").await
        }
    };
    if outcome.is_err()
        && let Ok(Some(now)) = vault.head().await
        && let Some((gone, _)) = read.iter().find(|it| !now.snapshots.contains(it.0))
    {
        bail!(
            "the mirror has dropped or mended @{} meanwhile, which explains any object that is missing",
            gone.taken.name
        );
    }
    outcome
}

fn lack(Kept { taken, lost, .. }: &Kept) -> Option<String> {
    let files = (!lost.files.is_empty()).then(|| verdict::lost_files(lost))?;
    Some(format!("@{} lacks {files} that the volume had lost.", taken.name))
}

fn list(head: &Head, output: &Output) {
    let snapshots = head.by_age().into_iter().map(|kept @ Kept { taken: it, lost, .. }| {
        let (taken, lost, held) = (time(it.at), lost.files.len(), head.is_held(kept));
        json!({ "name": it.name, "taken": taken, "unflushed": it.unflushed, "lost_files": lost, "held": held })
    });
    let keep = if head.keep.0.is_empty() { "all".into() } else { schedule::show(&head.keep) };
    let unfinished = head.unfinished.as_ref().map(|it| &it.taken.name);
    let (volume, snapshots) = (&head.source.name, Vec::from_iter(snapshots));
    let report =
        json!({ "volume": volume, "snapshots": snapshots, "keep": keep, "unfinished": unfinished });
    output.print(&report, || {
        let rows = head.by_age().into_iter().map(|kept @ Kept { taken: it, .. }| {
            let held = head.is_held(kept).then(|| "It stays until it is released.".into());
            let notes = Vec::from_iter(lack(kept).into_iter().chain(held)).join(" ");
            let notes = if notes.is_empty() { snapshot::note(it.unflushed) } else { notes };
            [it.name.to_string(), time(it.at), notes]
        });
        let unfinished = unfinished.map(|it| format!(" Its copy of {it} is not finished."));
        let listed = table(["SNAPSHOT", "TAKEN", ""], rows);
        format!("{listed}It mirrors /{volume}, and keeps {keep}.{}", unfinished.unwrap_or_default())
    });
}

async fn verify(
    vault: &Vault,
    snapshots: &[(&Kept, u64)],
    shortfalls: &[Shortfall<'_>],
    output: &Output,
) -> Result<()> {
    let (found, bar) = (Verified::default(), output::counter("objects read"));
    let show = async {
        loop {
            bar.set_position(found.objects.load(Relaxed));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let outcome = tokio::select! {
        outcome = baton_mirror::verify(vault, snapshots, &found) => outcome,
        never = show => never,
    };
    bar.finish_and_clear();
    outcome?;
    let (objects, broken) = (found.objects.into_inner(), found.broken.into_inner());
    let (mut faults, read) = (found.faults.into_inner(), vault.bytes_read.load(Relaxed));
    faults.extend(snapshots.iter().filter_map(|it| lack(it.0)));
    let missing = shortfalls.iter().filter(|it| matches!(it, Shortfall::Missing(_)));
    faults.extend(missing.map(|it| format!("{}.", verdict::describe(it))));
    let report = json!({
        "sound": broken == 0 && shortfalls.is_empty(), "snapshots": snapshots.len(), "objects": objects, "bytes": read,
        "broken": broken, "faults": faults,
    });
    output.print(&report, || {
        format!(
            "{}Read {} in {}, with {}.{}",
            String::from_iter(faults.iter().map(|it| format!("{it}\n"))),
            count(snapshots.len() as u64, "snapshot", "snapshots"),
            count(objects, "object", "objects"),
            bytes(read),
            if broken == 0 { " Each is as it was written." } else { "" }
        )
    });
    ensure!(
        broken == 0,
        "broken objects: {broken}; put them back, or begin a new mirror in an empty store"
    );
    Ok(verdict::on(shortfalls)?)
}

/// Also returns its directory and its name, unless it is the top. It follows no symbolic link.
async fn resolve(image: &Image, top: Id, path: &Path) -> Result<(Id, Option<(Id, Name)>)> {
    let (mut id, mut named) = (top, None);
    for step in path.components().filter(|it| !matches!(it, Component::RootDir | Component::CurDir))
    {
        let name = Name::new(step.as_os_str().as_bytes()).context("it is no plain path")?;
        ensure!(id.is_directory(), "what leads to {name} is not a directory");
        let found = image.lookup(id, &name).await?;
        named = Some((id, name.clone()));
        id = found
            .with_context(|| format!("there is no {name}; give a path from the volume's top"))?
            .id;
    }
    check_the_ending(path, image.inode(id).await?.kind)?;
    Ok((id, named))
}

/// A directory of the snapshot.
#[derive(Clone)]
struct Folder {
    image: Image,
    runtime: Handle,
    id: Id,
    /// The one that was mirrored.
    file_system: u64,
}

impl Folder {
    fn lookup(&self, name: &Name) -> Result<Option<Id>> {
        Ok(self.runtime.block_on(self.image.lookup(self.id, name))?.map(|it| it.id))
    }

    fn id_of(&self, name: &Name) -> Result<Id> {
        self.lookup(name)?.context("the mirror lacks it")
    }
}

impl Directory for Folder {
    fn attrs(&self, name: Option<&Name>) -> Result<Attrs> {
        let id = name.map_or(Ok(self.id), |it| self.id_of(it))?;
        Ok(Attrs::of(&self.runtime.block_on(self.image.inode(id))?))
    }

    fn has(&self, name: &Name) -> Result<bool> {
        Ok(self.lookup(name)?.is_some())
    }

    fn list(&self) -> Result<Listing> {
        let (Folder { image, runtime, id, .. }, mut after) = (self.clone(), Some(NameHash(0)));
        let pages = std::iter::from_fn(move || {
            Some(match runtime.block_on(image.names(id, after.take()?, LISTED_AT_ONCE)) {
                Ok(mut page) => {
                    after = page.get(LISTED_AT_ONCE - 1).map(|it| it.name.hashed());
                    page.sort_by_key(|it| (it.entry.id.home(), it.entry.id.serial()));
                    Vec::from_iter(page.into_iter().map(|it| Ok(it.name)))
                }
                Err(error) => vec![Err(error)],
            })
        });
        Ok(Box::new(pages.flatten()))
    }

    fn enter(&self, subdirectory: &Item) -> Result<Arc<dyn Directory>> {
        Ok(Arc::new(Folder { id: self.id_of(&subdirectory.name)?, ..self.clone() }))
    }

    fn open(&self, file: &Item) -> Result<Arc<dyn Data>> {
        let (image, runtime) = (self.image.clone(), self.runtime.clone());
        Ok(Arc::new(File { image, runtime, id: self.id_of(&file.name)?, unread: Mutex::default() }))
    }

    fn read_small(&self, file: &Item) -> Result<Vec<u8>> {
        let mut data = vec![0; file.attrs.len() as usize];
        for it in self.runtime.block_on(self.image.window_from(self.id_of(&file.name)?, 0))? {
            let part = data.get_mut(it.offset as usize..it.end() as usize);
            part.context("it has bytes beyond its size")?.copy_from_slice(&it.bytes);
        }
        Ok(data)
    }

    fn lineage(&self, file_system: u64, _: Entry) -> Result<Lineage> {
        Ok(if file_system == self.file_system { Lineage::Past(self.id) } else { Lineage::Foreign })
    }

    fn descriptor(&self) -> Option<&OwnedFd> {
        None
    }
}

struct File {
    image: Image,
    runtime: Handle,
    id: Id,
    unread: Mutex<Unread>,
}

/// The rest of the window that was read last.
#[derive(Default)]
struct Unread {
    from: u64,
    stretches: VecDeque<Stretch>,
}

impl Data for File {
    fn next_data(&self, offset: u64, _: Version) -> Result<Option<(u64, Bytes)>> {
        let mut unread = self.unread.lock();
        let mut window = offset.div_ceil(WINDOW);
        if unread.from != offset {
            (window, *unread) = (offset / WINDOW, Unread::default());
        }
        while unread.stretches.is_empty() {
            let stretches = self.runtime.block_on(self.image.window_from(self.id, window))?;
            let Some(last) = stretches.last() else { return Ok(None) };
            window = last.end().div_ceil(WINDOW);
            unread.stretches.extend(stretches.into_iter().filter(|it| it.end() > offset));
        }
        let next = unread.stretches.pop_front().expect("it has one");
        unread.from = next.end();
        let start = offset.max(next.offset);
        Ok(Some((start, next.bytes.slice((start - next.offset) as usize..))))
    }
}
