//! Our own changes of names, which the kernel must stop trusting before anybody can see them.

use baton_client::{Leased, RenameMode};
use baton_fuse::{Caller, Errno, NodeId, Operation};
use baton_kernel_cache::duties::{self, Driver, Position};
use baton_kernel_cache::{Change, Chore, Found, Place};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Name};
use futures::future::{OptionFuture, join_all};

use super::{Names, in_directory};
use crate::caller;
use crate::convert::Result;
use crate::kernel::{Caches, Changing, LOCK_PATIENCE};

/// While this lasts, the kernel is promised no names in the directories that a request changes.
pub struct ChangingNames<'a>(&'a Caches, Change, Option<Chore>);

impl Drop for ChangingNames<'_> {
    fn drop(&mut self) {
        self.0.ledger().end_change(std::mem::take(&mut self.1), now());
        self.2.take().into_iter().for_each(|chore| self.0.start(chore));
    }
}

impl Names {
    /// Prepares for the request, if it changes names.
    pub async fn begin_change(
        &self,
        dir: NodeId,
        operation: &Operation,
    ) -> Option<ChangingNames<'_>> {
        let places = changed_by(dir, operation)?;
        let unlinked = places.last().filter(|_| may_unlink(operation)).cloned();
        let (change, recall) = self.caches.ledger().begin_change(places);
        let mut changing = ChangingNames(&self.caches, change, None);
        self.caches.recall(recall).await;
        if let Some(place) = unlinked.filter(|_| self.caches.ledger().has_linked_files()) {
            changing.2 = self.begin_unlink(place).await;
        }
        Some(changing)
    }

    /// This lookup may be the second of a rename whose first has found the same inode, by a name that it
    /// has lost since. Returns whether it must therefore be shown a double.
    pub(super) async fn needs_a_double(
        &self,
        dir: NodeId,
        caller: Caller,
        found: &Found,
    ) -> Result<bool> {
        let (entry, here) = (found.entry.value, (dir, found.name.clone()));
        let (node, mut others, was_inside_itself) = {
            let ledger = self.caches.ledger();
            let others = ledger.other_names(entry, &here, caller.thread);
            (ledger.node_for(entry.ino), others, ledger.was_inside_itself(entry))
        };
        let cached =
            |(dir, name): &Place| self.client.cached_name(self.caches.id(*dir).ok()?, name);
        others.retain(|it| cached(it).is_none_or(|it| it.value != Some(entry)));
        if others.is_empty() && !was_inside_itself {
            return Ok(false);
        }
        let has_one_name = entry.id.is_directory() || found.attr.value.nlink == 1;
        let is_a_source = async || {
            let name = found.name.as_bytes();
            entry.id.is_directory()
                && !was_inside_itself
                && others.iter().all(|old| old.0 == dir)
                && caller::renames_to_another_name(caller.thread, name, LOCK_PATIENCE).await
        };
        match caller::renames(caller.thread).await {
            _ if caller.is_the_mount() => {}
            _ if caller.thread == 0 => return Err(Errno::ACCESS.into()),
            true if self.caches.position(caller.thread) == Position::Walking => {}
            // To move a double would leave the working directories below it behind.
            true if is_a_source().await => {}
            true if has_one_name => return Ok(true),
            true => {
                for (dir, name) in &others {
                    let Ok(dir) = self.caches.id(*dir) else { continue };
                    if !self.client.lookup(dir, name).await.is_ok_and(|it| it.value == Some(entry))
                    {
                        return Ok(true);
                    }
                }
            }
            false => {}
        }
        // After this answer, nothing else would show that a rename may be holding an old name.
        // Only a revalidation can come between a rename's lookups, so a directory must have displaced another.
        let may_intrude = !entry.id.is_directory() || self.caches.ledger().is_anothers(&here, node);
        for old in others.into_iter().filter(|_| has_one_name && may_intrude) {
            let chore = self.caches.ledger().leave(node, old, caller.thread);
            chore.into_iter().for_each(|chore| self.caches.start(chore));
        }
        Ok(false)
    }

    /// If the name is one of several of a file, returns the chore that must follow its removal.
    async fn begin_unlink(&self, (dir, name): Place) -> Option<Chore> {
        let file = self.client.lookup(self.caches.id(dir).ok()?, &name).await.ok()?.value?.id;
        self.caches.ledger().begin_unlink(file).then_some(Chore::Unlink { dir, file })
    }

    pub async fn rename(
        &self,
        changing: &ChangingNames<'_>,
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
        let [(from_dir, _), (to_dir, _)] = names;
        let mut reparented = Vec::new();
        for &(dir, name) in names[moved.clone()].iter().filter(|_| from_dir != to_dir) {
            reparented.extend(self.begin_reparenting(dir, name).await);
        }
        let renamed = self.client.rename_entry(names[0], names[1], mode).await;
        let (entry, replaced) = renamed.map_err(in_directory)?;
        let entries = Vec::from_iter(moved.clone().zip([entry].into_iter().chain(replaced)));
        for &(source, entry) in &entries {
            self.caches.ledger().moved(entry, &places[source], &places[1 - source]);
        }
        let directories = entries.iter().map(|(_, entry)| entry.id).filter(Id::is_directory);
        join_all(Vec::from_iter(directories.map(|dir| self.client.show_new_place(dir)))).await;
        for source in moved.filter(|source| changing.1.carries_a_timeout(*source)) {
            let (dir, name) = names[1 - source];
            let Leased { value, valid_for } =
                self.client.lookup(dir, name).await.unwrap_or(Leased::uncached(None));
            let value = value.map(|entry| self.caches.ledger().node_for(entry.ino));
            duties::before_carrying(
                &*self.caches,
                &changing.1,
                source,
                Leased { value, valid_for },
            )
            .await;
        }
        let [from, to] = places;
        self.caches.ledger().renamed(from, to, mode == RenameMode::Exchange);
        Ok(())
    }

    /// The kernel may be about to move a stand-in, and leave its real copy of the directory behind. So a walk
    /// from there must ask before it follows `..`.
    async fn begin_reparenting(&self, dir: Id, name: &Name) -> Option<Changing<'_>> {
        let id = self.client.lookup(dir, name).await.ok()?.value?.id;
        let node = self.caches.ledger().node(id)?;
        let has_place = !self.caches.ledger().places_of(node).is_empty();
        OptionFuture::from(has_place.then(|| self.caches.changing(node))).await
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
