//! Keeps anybody from changing anything on the strength of a lost lock.
//!
//! A program locks one file, and rewrites others by path. Such calls are new after an expiry, and nothing has
//! told the program that its lock is gone. So a lost lock stops the changes of its holders, and of what they
//! have started under it. Nothing shows who else works for them, so an exclusive one stops everybody on the machine.
//! That lasts until the lock is given up, its file is closed, or it is taken anew.
//!
//! Only new calls need to be stopped here. Every mount of the machine expires with an exclusive lock, which
//! ends its older calls, descriptors and mappings.

use std::io;
use std::sync::Arc;

use baton_client::{Access, Error};
use baton_fuse::{Caller, Errno, NodeId, Operation};
use baton_net::clock::tick as now;
use baton_protocol::Id;
use tokio::time::sleep;

use super::Locks;
use super::lost::{AllLostLocks, LostOnAMount};
use super::neighbours::Neighbour;
use super::register::Entry;
use super::roll::{Looks, Roll};
use crate::caller::processes;
use crate::convert::Result;
use crate::files::access;
use crate::threads::Pool;

#[derive(Clone, Copy)]
enum Change {
    /// An `open` only for writing. Such a descriptor cannot be mapped, and a shell locks a file anew through one.
    OpenToWrite(Id),
    Write(Id),
    Other,
}

enum Verdict {
    Allowed,
    /// By a lock of this node, if it is one of ours.
    Stopped(NodeId),
    /// The caller holds a lock on a mount whose lease has lapsed.
    Pending,
}

impl Locks {
    /// Fails if the request, which is about `id`, is a change that a lost lock stops.
    pub async fn guard(
        &self,
        node: NodeId,
        id: Id,
        caller: Caller,
        operation: &Operation,
    ) -> Result<()> {
        use Operation::*;
        let change = match operation {
            // A store into its mapping would have no caller.
            Open { flags } if flags & libc::O_ACCMODE == libc::O_RDWR => Change::Other,
            Open { flags } if access(*flags) == Access::Write => Change::OpenToWrite(id),
            Write { .. } | Fallocate { .. } => Change::Write(id),
            CopyRange { to, .. } => Change::Write(self.files.get(to.0)?.file.id()),
            SetAttr(_) | SetXattr { .. } | RemoveXattr { .. } => Change::Other,
            _ if operation.changes_names() => Change::Other,
            // No page may be lent for stores once a neighbour's lock can have passed on.
            WriteBack(_) | Fetch { .. } if self.files.may_be_stored_into(node) => {
                self.lost.follow_neighbours();
                return Ok(());
            }
            _ => return Ok(()),
        };
        let has_any = |ours: Arc<Roll>| match change {
            Change::Write(id) => ours.has(id) || !ours.stopping_everybody().is_empty(),
            _ => true,
        };
        let all_stand = self.lost.follow_neighbours().is_empty()
            && !(self.holders.has_lost() && has_any(self.holders.lost()));
        match all_stand || caller.is_the_mount() {
            true => Ok(()),
            false => Box::pin(self.examine(change, caller)).await,
        }
    }

    async fn examine(&self, change: Change, caller: Caller) -> Result<()> {
        let mut heard_of = None;
        loop {
            let (all, neighbours) = (self.lost.clone(), self.lost.follow_neighbours());
            let verdict = Pool::Looks.run(move || judge(&all, &neighbours, change, caller)).await;
            match verdict.map_err(|_| Errno::IO)? {
                Verdict::Allowed => return Ok(()),
                Verdict::Stopped(_) if heard_of.is_some() => return Err(Error::Lost.into()),
                // Its holder may have just closed the file.
                Verdict::Stopped(node) => self.hear_of_releases(vec![*heard_of.insert(node)]).await,
                Verdict::Pending => sleep(self.lost.look_every).await,
            }
        }
    }

    /// Whether this may be the `O_TRUNC` of an `open` by which a lost lock is to be taken anew, as in
    /// a shell's `exec 9>lock`.
    pub fn may_reopen(&self, id: Id, operation: &Operation) -> bool {
        let theirs = || self.lost.follow_neighbours().into_iter().filter_map(|it| it.known_lost());
        matches!(operation, Operation::SetAttr(it) if it.size == Some(0) && it.handle.is_none())
            && theirs().chain([self.holders.lost()]).any(|it| it.has(id))
    }
}

fn judge(
    all: &AllLostLocks,
    neighbours: &[Arc<Neighbour>],
    change: Change,
    caller: Caller,
) -> io::Result<Verdict> {
    let process = processes::process_of(caller.thread).ok_or(io::ErrorKind::NotFound)?;
    let mounts = all.by_mount(neighbours)?;
    let reopens =
        matches!(change, Change::OpenToWrite(id) if mounts.iter().any(|it| it.lost.has(id)));
    let mut verdict = Verdict::Allowed;
    for mount in &mounts {
        let is_exempt = |entry: &Entry| all.successors(mount, entry).contains(&process);
        let mut looks = Looks::default();
        let mut stopping = mount.stopping_everybody(all).filter(|it| !reopens && !is_exempt(it.1));
        if let Some((_, entry)) = stopping.find(|(at, _)| mount.is_held(*at, &mut looks)) {
            return Ok(Verdict::Stopped(entry.node));
        }
        let held_among = |roll: &Roll| {
            let held = may_stop_holders(mount, roll, change)
                .then(|| roll.counted_on_by(process, caller.thread));
            let mut held = held.into_iter().flatten();
            let is_held_anew = |it: &Entry, holder| all.successors(mount, it).contains(&holder);
            let is_reopened =
                |it: &Entry| matches!(change, Change::OpenToWrite(id) if id.serial() == it.ino());
            held.find(|(it, holder)| {
                !is_reopened(it) && !is_exempt(it) && !is_held_anew(it, *holder)
            })
            .map(|it| it.0.node)
        };
        // Once its device is another mount's, so are the descriptors that we find.
        if let Some(node) = held_among(&mount.lost).filter(|_| !mount.is_replaced()) {
            return Ok(Verdict::Stopped(node));
        }
        let lapsed = mount.theirs.as_ref().map(|it| &it.locks).filter(|it| it.sure_until <= now());
        if lapsed.is_some_and(|it| held_among(&it.current).is_some()) {
            verdict = Verdict::Pending;
        }
    }
    Ok(verdict)
}

/// Whether the caller's descriptors are worth a look. A holder can write only through one that it has opened
/// to lock the file anew, or on a mount that has outlasted the loss.
fn may_stop_holders(mount: &LostOnAMount, roll: &Roll, change: Change) -> bool {
    let has_outlasted = mount.theirs.as_ref().is_some_and(|it| !it.neighbour.precedes_us());
    match change {
        Change::Write(id) if !has_outlasted => roll.has(id),
        _ => !roll.entries().is_empty(),
    }
}
