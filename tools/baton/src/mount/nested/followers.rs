//! The copies of our mount that propagation has put elsewhere, as in containers.
//!
//! Linux brings them the new mount by itself. But it leaves the dead one on top of that if an unmount does not
//! reach all that lies in it, such as the container's own mounts. What goes wrong here leaves it so, and calls fail.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_fuse::Device;
use rustix::fs::StatxFlags;
use rustix::io::Errno;
use rustix::mount::{MountPropagationFlags, OpenTreeFlags, mount_change};

use super::calls::{attach, attach_beneath, cached, clone, link_to, open_mount};
use super::foreign::{foreign_in, is_any_missing};
use super::note::{self, Inner};
use super::tree::{LOST, Plan, dead_mount};
use super::view::View;
use super::{all_in, is_hidden};
use crate::mounts::{Mount, Table};

/// A path in a container can lead through a file system that is stuck. The work then goes on in the background.
const WAIT_AT_MOST: Duration = Duration::from_secs(10);

/// By the id of each dead copy that is uppermost, how many foreign mounts it has had. Linux can still detach them.
#[derive(Default)]
pub struct HeldBack(BTreeMap<u64, usize>);

/// Readies every namespace for a new mount that propagates, and for the unmount of the dead one, which had `ours` in it.
pub fn hold_back((dead, ours): (&Mount, &Vec<Mount>), table: &Table, held: &mut HeldBack) {
    if dead.group().is_none() {
        return;
    }
    let place = table.place_of(dead);
    for view in View::all() {
        let theirs = &view.table;
        for mount in theirs.all().filter(|it| theirs.cover_of(it).is_none()) {
            let is_a_copy = (mount.device(), mount.root()) == (dead.device(), dead.root());
            let is_in_a_slave = || theirs.parent_of(mount).is_some_and(|it| it.master().is_some());
            if is_a_copy {
                if mount.group() != dead.group() && (mount.master().is_some() || is_in_a_slave()) {
                    let foreign = foreign_in(theirs, mount, &[(dead.point(), ours)]);
                    let top = cover(&view, mount, &foreign);
                    view.report(mount, top.map(|id| _ = held.0.insert(id, foreign.len())));
                }
            } else if is_in_a_slave() && place.is_some() && theirs.place_of(mount) == place {
                view.report(mount, underlay(&view, mount));
            }
        }
    }
}

/// Linux puts the new mount beneath a cover, and leaves that when the copy goes. Returns the id of what is uppermost.
fn cover(view: &View, copy: &Mount, foreign: &[Mount]) -> Result<u64> {
    let all = all_in(&view.table, copy);
    if is_any_missing(view, copy) || foreign.iter().any(|it| is_hidden(it, &all)) {
        return shut(view, copy);
    }
    if foreign.is_empty() || view.table.beneath(copy).is_some_and(Mount::is_ours) {
        return Ok(copy.id());
    }
    // Before Linux 6.5 the new mount would propagate onto the top of the copy, and hide what lies in that.
    view.at(copy, |top| {
        let cover = clone(top, OpenTreeFlags::AT_RECURSIVE)?;
        attach(&cover, top)?;
        // Otherwise the new mount would propagate onto the cover too.
        mount_change(link_to(&cover), MountPropagationFlags::PRIVATE)?;
        Ok(cached(&cover, StatxFlags::MNT_ID)?.stx_mnt_id)
    })
}

/// Gives it a cover that fails every call, and that no restart takes away.
fn shut<T>(view: &View, copy: &Mount) -> Result<T> {
    view.at(copy, |top| Ok(attach(&dead_mount(top)?, top)?))?;
    bail!("a mount of its own has been detached, or is hidden")
}

/// The unmount of the dead mount takes whatever is lowest in its place. So another mount there gets one to take.
fn underlay(view: &View, other: &Mount) -> Result<()> {
    if other.source() == Path::new(LOST) {
        return Ok(());
    }
    view.at(other, |top| match attach_beneath(&dead_mount(top)?, top) {
        // On such a kernel the dead mount stays too.
        Err(Errno::INVAL) => Ok(()),
        outcome => Ok(outcome?),
    })
}

/// Takes away the dead mounts that hide copies of the living one, and carries over what lies in them.
pub fn bring_along(mountpoint: &Path, device: Device, held: HeldBack) {
    let Ok(table) = Table::read() else { return };
    let own = table.with_device(device).find(|it| it.point() == mountpoint);
    let Some(own) = own.filter(|it| it.group().is_some()).cloned() else { return };
    let (done, has_ended) = std::sync::mpsc::channel::<()>();
    _ = std::thread::Builder::new().spawn(move || {
        for view in View::all() {
            for copy in view.table.with_device(device).filter(|it| it.root() == own.root()) {
                view.report(copy, bring_to_light(&view, &own, copy, &held));
            }
        }
        drop(done);
    });
    _ = has_ended.recv_timeout(WAIT_AT_MOST);
}

fn bring_to_light(view: &View, own: &Mount, copy: &Mount, held: &HeldBack) -> Result<()> {
    let table = &view.table;
    let pile = Vec::from_iter(std::iter::successors(table.cover_of(copy), |it| table.cover_of(it)));
    let Some((&top, &lowest)) = pile.last().zip(pile.first()) else { return Ok(()) };
    let is_an_earlier_one =
        |it: &&Mount| it.is_ours() && it.device() != own.device() && it.root() == own.root();
    if !pile.iter().all(is_an_earlier_one) || !view.is_dead(top) {
        return Ok(());
    }
    let noted = Vec::from_iter(note::read(top).into_iter().map(|it| it.mount));
    let known = [(own.point(), &noted), (copy.point(), &all_in(table, copy))];
    let foreign = foreign_in(table, top, &known);
    if held.0.get(&top.id()).is_some_and(|count| foreign.len() < *count) {
        return shut(view, top);
    }
    if foreign.is_empty() {
        return pile.iter().rev().try_for_each(|it| view.detach(it));
    }
    ensure!(view.has_our_root(), "it has mounts of its own, and another user namespace");
    ensure!(copy.group() != own.group(), "its own mounts would propagate to ours");
    let ours = open_mount(Path::new("/proc/self"), own).context("ours is covered")?;
    let inner = foreign.into_iter().map(|mount| Inner { mount, inodes: None }).collect();
    let plan = Plan { inner, top: top.point(), task: &view.task, flags_of: Some(top) };
    let tree = plan.assemble(&clone(ours, OpenTreeFlags::AT_RECURSIVE)?, own.point())?;
    pile[1..].iter().rev().try_for_each(|it| view.detach(it))?;
    view.at(lowest, |dead| match attach_beneath(&tree, dead) {
        Ok(()) => Ok(baton_fuse::unmount(Path::new(&link_to(dead)))?),
        Err(_) => Ok(attach(&tree, dead)?),
    })
}
