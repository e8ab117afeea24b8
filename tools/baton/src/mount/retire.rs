//! Unmounts the mounts that have been replaced, once no program uses them.
//!
//! A replacement goes on top. Were the old mount detached, its programs would lose the paths of their working
//! directories, and the mounts that lie in it. But no call names a mount that is covered. So we unmount a stand-in at the
//! same spot of a peer of its parent. Linux passes that on, lets the cover slide down, and refuses if the mount is in use.
//! `/proc` only tells when that is worth a try. `journal/replacing-a-mount.md` has the alternatives.

use std::collections::HashMap;
use std::fs;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use baton_fuse::InodeProbe;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, statx};
use rustix::mount::{
    MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags, mount_change, move_mount,
    unmount,
};

use super::nested::{BY_DESCRIPTORS, attach, cached, clone, link_to, open};
use crate::landing::mount_of;
use crate::mounts::{Mount, Notes, Table};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// After each try that Linux refuses, the next waits twice as long, up to this.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// Fails unless the mount with this `root` can take the place of the one that runs there.
pub fn check_successor(mountpoint: &Path, root: &OwnedFd) -> Result<()> {
    rustix::fs::fstat(root).context("the new mount does not work")?;
    let stat = cached(&open(mountpoint)?, StatxFlags::empty())?;
    // The locks that Linux keeps by itself are those on directories.
    let device = format!(" {:02x}:{:02x}:", stat.stx_dev_major, stat.stx_dev_minor);
    let locks = fs::read_to_string("/proc/locks").unwrap_or_default();
    let is_one = |it: &&str| it.contains(" FLOCK ") && it.contains(&device);
    if let Some(lock) = locks.lines().find(is_one) {
        let holder = lock.split_whitespace().nth(4).unwrap_or_default();
        bail!(
            "process {holder} has locked a directory, which would not hold on a new mount; try again once it has let go"
        );
    }
    Ok(())
}

/// What is known of a mount beneath ours.
#[derive(Default)]
struct Layer {
    /// A link in `/proc` that has led into it.
    user: Option<PathBuf>,
    refusal: Option<Refusal>,
}

#[derive(Clone, Copy)]
struct Refusal {
    at: Instant,
    wait: Duration,
}

/// Starts a thread that ends when no mount beneath ours is left to unmount.
pub fn start(probe: InodeProbe) {
    let mut layers = HashMap::new();
    let work = move || {
        while look(&probe, &mut layers).unwrap_or(true) {
            std::thread::sleep(LOOK_EVERY);
        }
    };
    _ = std::thread::Builder::new().name("retire".into()).spawn(work);
}

/// Returns whether there is more to do.
fn look(probe: &InodeProbe, layers: &mut HashMap<u64, Layer>) -> Result<bool> {
    let (table, point) = (Table::read()?, &*probe.mountpoint);
    let device = Notes::of(probe.device).device();
    let Some(own) = table.with_device(&device).find(|it| it.point() == point) else {
        return Ok(false);
    };
    let is_a_layer = |it: &&Mount| it.point() == point && it.is_ours();
    let below = |it| table.parent_of(it).filter(is_a_layer);
    let pile = Vec::from_iter(std::iter::successors(below(own), |it| below(it)));
    layers.retain(|id, _| pile.iter().any(|it| it.id() == *id));
    // Linux would pass one over that has others in it, and does not say when those could go.
    let is_bare = |mount: &Mount| table.inside(mount).all(|it| it.point() == point);
    for &mount in pile.iter().filter(|_| table.cover_of(own).is_none()) {
        let layer = layers.entry(mount.id()).or_default();
        if layer.refusal.is_some_and(|it| it.at.elapsed() < it.wait) {
            continue;
        }
        let known = layer.user.take().filter(|it| leads_into(it, mount));
        layer.user = known.or_else(|| find_user(mount));
        if layer.user.is_some() {
            continue;
        }
        let outcome = root_of_parent(mount, &table, layers, probe).and_then(|parent| {
            ensure!(is_bare(mount), "others lie in it");
            unmount_covered(mount, &table, &parent, probe)
        });
        let Err(why) = outcome else {
            layers.values_mut().for_each(|it| it.refusal = None);
            break;
        };
        tracing::debug!("the mount on device {} stays: {why:#}", mount.device());
        let layer = layers.entry(mount.id()).or_default();
        let wait = layer.refusal.map_or(LOOK_EVERY, |it| (it.wait * 2).min(LONGEST_WAIT));
        layer.refusal = Some(Refusal { at: Instant::now(), wait });
    }
    Ok(pile.into_iter().any(is_bare))
}

fn leads_into(link: &Path, mount: &Mount) -> bool {
    let found = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID);
    found.is_ok_and(|it| it.stx_mnt_id == mount.id())
}

fn find_user(mount: &Mount) -> Option<PathBuf> {
    let entries = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten();
    let is_another = |it: &fs::DirEntry| {
        let number = it.file_name().to_str().and_then(|it| it.parse::<u32>().ok());
        number.is_some_and(|it| it != std::process::id())
    };
    let processes = entries("/proc".into()).filter(is_another).map(|it| it.path());
    let mut links = processes.flat_map(|process| {
        let lists = ["fd", "map_files"].map(|it| process.join(it)).into_iter().flat_map(entries);
        ["cwd", "root"].map(|it| process.join(it)).into_iter().chain(lists.map(|it| it.path()))
    });
    links.find(|it| leads_into(it, mount))
}

fn root_above(user: &Path, mount: &Mount, probe: &InodeProbe) -> Result<OwnedFd> {
    let file = open(user)?;
    let mode = cached(&file, StatxFlags::TYPE)?.stx_mode;
    if mount_of(&file)? != mount.id()
        || ![libc::S_IFDIR, libc::S_IFREG].contains(&(u32::from(mode) & libc::S_IFMT))
    {
        bail!("no file or directory of its parent is in use");
    }
    // A handle can be opened only beside a file that really is.
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = rustix::fs::open(link_to(&file), flags, Mode::empty())?;
    Ok(baton_fuse::real_root(file, probe.generation.top)?)
}

fn root_of_parent(
    mount: &Mount,
    table: &Table,
    layers: &HashMap<u64, Layer>,
    probe: &InodeProbe,
) -> Result<OwnedFd> {
    let parent = table.parent_of(mount).context("its parent is out of sight")?;
    let root = match layers.get(&parent.id()).and_then(|it| it.user.as_ref()) {
        Some(user) => root_above(user, parent, probe)?,
        None => open(parent.point())?,
    };
    if mount_of(&root)? != parent.id() {
        bail!("its parent is covered");
    }
    Ok(root)
}

fn unmount_covered(mount: &Mount, table: &Table, root: &OwnedFd, probe: &InodeProbe) -> Result<()> {
    let (parent, cover) =
        table.parent_of(mount).zip(table.cover_of(mount)).context("it has moved")?;
    if parent.is_shared() && !cover.is_shared() {
        bail!("its parent's peers have not got its replacement");
    }
    // Whatever lies at that spot by then is unmounted, so it must not be ours.
    let _own = probe.keep_busy().context("ours is no longer on top")?;
    let share = |how| if parent.is_shared() { Ok(()) } else { mount_change(link_to(root), how) };
    share(MountPropagationFlags::SHARED)?;
    let copies = [(); 2].map(|()| clone(root, OpenTreeFlags::empty()));
    // It is as it was once the copies have gone.
    share(MountPropagationFlags::DOWNSTREAM)?;
    let ([peer, lever], below) = (copies, mount.point().strip_prefix(parent.point())?);
    let (peer, lever) = (peer?, lever?);
    let pull = || -> Result<()> {
        baton_fuse::enter_private_namespace()?;
        // An old kernel passes nothing on to the slaves of a peer that is attached nowhere.
        attach(&peer, &open("/".as_ref())?)?;
        attach(&lever, &open(mount.point())?)?;
        mount_change(link_to(&lever), MountPropagationFlags::PRIVATE)?;
        let spot = Path::new(&link_to(&lever)).join(below);
        attach(&baton_fuse::mount_nowhere("tmpfs", &[])?, &open(&spot)?)?;
        move_mount(&peer, "", &lever, "", BY_DESCRIPTORS | MoveMountFlags::MOVE_MOUNT_SET_GROUP)?;
        Ok(unmount(&spot, UnmountFlags::empty())?)
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, pull)?.join().expect("it does not panic")
    })?;
    ensure!(!Table::read()?.has(mount), "Linux has passed it over");
    Ok(())
}
