//! Keeps a SQLite process that has lost its locks away from its successor's journal.
//!
//! SQLite guards its journal with its locks on the database, and opens and removes the journal by
//! path. Such calls are new after an expiry, and the process has not yet heard that its locks are
//! gone. It would overwrite or remove the only record of another transaction.

use baton_client::{Access, Error};
use baton_fuse::Operation;
use baton_protocol::{Id, LockKind};

use super::{Locks, Owner};
use crate::caller;
use crate::convert::Result;
use crate::files::access;

impl Locks {
    /// Fails if the request, which is about `id`, would let such a process change a journal.
    pub async fn guard_journals(&self, id: Id, thread: u32, operation: &Operation) -> Result<()> {
        let name = match operation {
            Operation::Create { name, .. } | Operation::Unlink { name } => Some(name),
            Operation::Open { flags } if access(*flags) == Access::Write => None,
            _ => return Ok(()),
        };
        let lost = self.lost_by(thread).await;
        let database = match name {
            _ if lost.is_empty() => None,
            Some(name) => self.client.database_beside(id, name).await,
            None => match self.client.name_at_home(id).await {
                Some(name) => self.client.database_beside(id.home(), name.as_bytes()).await,
                None => None,
            },
        };
        if database.is_some_and(|it| lost.contains(&it)) { Err(Error::Lost.into()) } else { Ok(()) }
    }

    /// The files that the thread's process last locked through a descriptor from before an expiry,
    /// which it still has open. A thread that we cannot see is taken for the last to have locked each.
    async fn lost_by(&self, thread: u32) -> Vec<Id> {
        let is_old = |owner: &Owner| {
            self.files.get(owner.handle).is_ok_and(|open| open.file.check_generation().is_err())
        };
        let mut lost = Vec::new();
        for id in self.once_locked() {
            let owners = self.owners.lock().get(&id).cloned().unwrap_or_default();
            let owners = owners.lock().await;
            let is_caller = |it: &&Owner| thread == 0 || caller::belongs_to(thread, it.pid);
            if !owners.iter().any(is_old) {
                self.once_locked.lock().1.retain(|it| *it != id);
            }
            let mut ranges = owners.iter().filter(|it| it.kind == LockKind::Range);
            lost.extend(ranges.rfind(is_caller).is_some_and(is_old).then_some(id));
        }
        lost
    }

    fn once_locked(&self) -> Vec<Id> {
        let (now, mut known) = (self.client.generation(), self.once_locked.lock());
        if known.0 != now {
            *known = (now, self.owners.lock().keys().copied().collect());
        }
        known.1.clone()
    }
}
