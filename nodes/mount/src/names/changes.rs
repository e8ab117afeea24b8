//! Our own changes of names, which the kernel must stop trusting before anybody can see them.

use std::sync::Arc;

use baton_client::{Error, RenameMode, Unnamed};
use baton_fuse::{Caller, Errno, NodeId, Operation};
use baton_kernel_cache::duties::{self, Driver};
use baton_kernel_cache::{Change, Chore, Found, Held, Ledger, MustStartAgain, Place};
use baton_net::clock::tick as now;
use baton_protocol::{Entry, Error as Refusal, Id, Name};
use parking_lot::Mutex;

use super::{Names, in_directory};
use crate::caller::stacks;
use crate::convert::Result;

/// While this lasts, the kernel is promised no names in the directories that a request changes.
pub struct ChangingNames<'a> {
    names: &'a Names,
    change: Change,
    /// The inodes whose times it changes, as far as the kernel knows.
    touched: Vec<NodeId>,
    chore: Option<Chore>,
}

impl Drop for ChangingNames<'_> {
    fn drop(&mut self) {
        let (caches, change) = (&self.names.caches, std::mem::take(&mut self.change));
        if change.misleads() {
            self.names.watch.look_at_once();
        }
        if let Some(&Held::Node(last)) = change.held.last() {
            self.names.gate_if_removed(last);
        }
        caches.ledger().end_change(change, now());
        self.touched.iter().for_each(|node| caches.ledger().attrs_changed(*node));
        self.chore.take().into_iter().for_each(|chore| caches.start(chore));
    }
}

/// Holds each attempt of a removal or a rename to the inodes that the kernel has looked up.
struct Attempts<'a, 'b> {
    changing: Mutex<&'a mut ChangingNames<'b>>,
    removes: bool,
    refusal: Mutex<Option<MustStartAgain>>,
}

impl<'a, 'b> Attempts<'a, 'b> {
    fn new(changing: &'a mut ChangingNames<'b>, removes: bool) -> Attempts<'a, 'b> {
        Attempts { changing: Mutex::new(changing), removes, refusal: Mutex::default() }
    }

    fn admit(&self, entries: &[Option<Entry>]) -> baton_client::Result<()> {
        let ChangingNames { names, change, .. } = &mut **self.changing.lock();
        let verdict = names.caches.ledger().attempt(change, entries, self.removes);
        verdict.iter().for_each(|recall| duties::recall(&*names.caches, recall));
        *self.refusal.lock() = verdict.err();
        self.refusal.lock().as_ref().map_or(Ok(()), |_| Err(Refusal::Stale.into()))
    }
}

impl Names {
    /// Prepares for the request, if it changes names.
    pub async fn begin_change(
        &self,
        (dir, thread): (NodeId, u32),
        operation: &Operation,
    ) -> Option<ChangingNames<'_>> {
        let places = changed_by(dir, operation)?;
        let unlinked = places.last().filter(|_| may_unlink(operation)).cloned();
        let mut touched = Vec::from_iter(places.iter().map(|place| place.0));
        let (change, mut recall) = self.caches.ledger().begin_change(places, thread);
        matches!(operation, Operation::Unlink { .. }).then(|| recall.leave_drops_to_walks());
        touched.extend(change.held.iter().filter_map(Held::node));
        if let Operation::Link { target, .. } = operation {
            touched.push(*target);
        }
        // The kernel drops their times only afterwards, and then still takes in an older answer. It
        // holds these inodes, so a notice is sure to find them.
        for &node in &touched {
            recall.attrs.extend(self.caches.ledger().attrs_changing(node).attrs);
        }
        let mut changing = ChangingNames { names: self, change, touched, chore: None };
        self.caches.recall(recall).await;
        if let Some(place) = unlinked.filter(|_| self.caches.ledger().has_linked_files()) {
            changing.chore = self.begin_unlink(place).await;
        }
        Some(changing)
    }

    /// Whether the kernel must be kept from acting on the inode that this lookup has found: it may be what the
    /// second try of a call removes, or the target of a rename whose source it was until a moment ago.
    pub(super) async fn needs_a_double(
        &self,
        dir: NodeId,
        caller: Caller,
        found: &Found,
    ) -> Result<bool> {
        let (entry, here, thread) = (found.entry.value, (dir, found.name.clone()), caller.thread);
        let is_in = |calls: &'static [&'static str]| async move {
            Ok(thread != 0
                && !caller.is_the_mount()
                && stacks::finds_what_it_changes(thread, calls).await.ok_or(Errno::ACCESS)?)
        };
        if self.caches.ledger().may_remove_again(thread, &here) {
            return is_in(&["rename", "unlink", "rmdir"]).await;
        }
        let mut others = self.caches.ledger().other_names(entry, &here, thread);
        let cached =
            |(dir, name): &Place| self.client.cached_name(self.caches.id(*dir).ok()?, name);
        others.retain(|it| cached(it).is_none_or(|it| it.value != Some(entry)));
        if others.is_empty() || !is_in(&["rename"]).await? {
            return Ok(false);
        } else if entry.id.is_directory() || found.attr.value.nlink == 1 {
            return Ok(true);
        }
        for (dir, name) in &others {
            let Ok(dir) = self.caches.id(*dir) else { continue };
            if !self.client.lookup(dir, name).await.is_ok_and(|it| it.value == Some(entry)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// If the name is one of several of a file, returns the chore that must follow its removal.
    async fn begin_unlink(&self, (dir, name): Place) -> Option<Chore> {
        let file = self.client.lookup(self.caches.id(dir).ok()?, &name).await.ok()?.value?.id;
        self.caches.ledger().begin_unlink(file).then_some(Chore::Unlink { dir, file })
    }

    /// The kernel is about to take a link from the file whose name in `dir` is gone, and must not count down to none.
    async fn show_other_links(&self, changing: &mut ChangingNames<'_>, dir: NodeId, gone: Unnamed) {
        if gone.may_have_other_names
            && let Some(&Held::Node(node)) = changing.change.held.last()
            && !Ledger::is_stand_in(node)
        {
            if changing.chore.is_none() {
                self.caches.ledger().begin_late_unlink(gone.entry.id);
                changing.chore = Some(Chore::Unlink { dir, file: gone.entry.id });
                // An answer that is on its way may have the lowered count.
                self.caches.forget_attrs(node);
            }
            Box::pin(self.caches.show_other_links(node)).await;
        }
    }

    /// `unlink` and `rmdir`.
    pub async fn remove(
        self: &Arc<Self>,
        changing: &mut ChangingNames<'_>,
        place: Place,
        is_directory: bool,
    ) -> Result<()> {
        let (name, attempts) =
            ((self.caches.id(place.0)?, &place.1), Attempts::new(changing, true));
        let removed = self.client.remove_if(name, is_directory, &|it| attempts.admit(it)).await;
        let gone = self.unless_refused(attempts, std::slice::from_ref(&place), removed).await?;
        self.files.note_lost_name(gone.entry.id);
        self.nameless.lost_a_name(gone.entry.id);
        self.show_other_links(changing, place.0, gone).await;
        self.caches.ledger().removed(&changing.change);
        Ok(())
    }

    pub async fn rename(
        self: &Arc<Self>,
        changing: &mut ChangingNames<'_>,
        places: [Place; 2],
        flags: u32,
    ) -> Result<()> {
        let mode = match flags {
            0 => RenameMode::Replace,
            libc::RENAME_NOREPLACE => RenameMode::NoReplace,
            libc::RENAME_EXCHANGE => RenameMode::Exchange,
            _ => return Err(Errno::INVAL.into()),
        };
        let (from, to) = (&places[0], &places[1]);
        let names = [(self.caches.id(from.0)?, &from.1), (self.caches.id(to.0)?, &to.1)];
        let moved = 0..1 + usize::from(mode == RenameMode::Exchange);
        self.collect_stores(&names[moved.clone()]).await?;
        let attempts = Attempts::new(changing, mode != RenameMode::Exchange);
        let renamed =
            self.client.rename_if(names[0], names[1], mode, &|it| attempts.admit(it)).await;
        if let Some(gone) = self.unless_refused(attempts, &places, renamed).await? {
            self.files.note_lost_name(gone.entry.id);
            if mode != RenameMode::Exchange {
                self.nameless.lost_a_name(gone.entry.id);
                self.show_other_links(changing, to.0, gone).await;
            }
        }
        let change = &changing.change;
        for source in moved.clone().filter(|source| change.carries_a_timeout(*source)) {
            let (dir, name) = names[1 - source];
            let found = self.client.lookup(dir, name).await.ok().and_then(|it| it.value);
            let found = found.map(|entry| self.caches.ledger().node_for(entry.ino));
            duties::before_carrying(&*self.caches, change, source, found).await;
        }
        self.caches.ledger().renamed(change, mode == RenameMode::Exchange);
        Ok(())
    }

    /// Has the kernel make the call again if an attempt has been refused.
    async fn unless_refused<T>(
        self: &Arc<Self>,
        Attempts { changing, removes, refusal }: Attempts<'_, '_>,
        places: &[Place],
        outcome: baton_client::Result<T>,
    ) -> Result<T> {
        match (outcome, refusal.into_inner()) {
            (Err(Error::Refused(Refusal::Stale)), Some(MustStartAgain { moved })) => {
                let thread = changing.into_inner().change.thread;
                self.caches.ledger().starts_again(thread, places.to_vec(), removes);
                self.follow_before_second_try((places[0].0, thread), moved).await;
                Err(Errno::STALE.into())
            }
            (outcome, _) => outcome.map_err(in_directory),
        }
    }

    /// Has the kernel write back the mappings that a rename of these names publishes. Directories
    /// come last, since one may hold a link to the file with which it is exchanged.
    async fn collect_stores(&self, moved: &[(Id, &Name)]) -> Result<()> {
        let (mut mapped, mut directories) = (self.files.mapped_for_writing(), Vec::new());
        if mapped.is_empty() {
            return Ok(());
        }
        for &(parent, name) in moved {
            match self.client.lookup(parent, name).await.map_err(in_directory)?.value {
                Some(entry) if entry.id.is_directory() => directories.push((entry.id, parent)),
                Some(file) => self.files.collect_stores_of(file, &mut mapped).await?,
                None => {}
            }
        }
        for (dir, parent) in directories {
            self.files.collect_stores_below(dir, parent, mapped.clone()).await?;
        }
        Ok(())
    }
}

/// Whether the kernel will take a link from the file that the request's last name leads to.
fn may_unlink(operation: &Operation) -> bool {
    matches!(operation, Operation::Unlink { .. } | Operation::Rename { flags: 0, .. })
}

fn changed_by(dir: NodeId, operation: &Operation) -> Option<Vec<Place>> {
    use Operation::*;
    let place = |dir, name: &[u8]| Some((dir, Name::new(name).ok()?));
    match operation {
        Make { name, .. }
        | Symlink { name, .. }
        | Create { name, .. }
        | Link { name, .. }
        | Unlink { name }
        | RemoveDir { name } => Some(vec![place(dir, name)?]),
        Rename { name, to_dir, to_name, .. } => {
            Some(vec![place(dir, name)?, place(*to_dir, to_name)?])
        }
        _ => None,
    }
}
