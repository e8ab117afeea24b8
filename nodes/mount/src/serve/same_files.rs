//! `cp`, `mv` and their like destroy a file that they are given under two paths, unless `stat` shows them that it is one.
//! While a replaced mount still runs, the two paths can have different devices. So a thread that has been shown
//! both for one file may not empty, remove or replace it.

use baton_fuse::{Caller, Errno, Operation};
use baton_kernel_cache::RequestContext;
use baton_protocol::{Id, Ino};
use bytes::Bytes;

use super::FileSystem;
use crate::caller;
use crate::convert::{self, Result};

impl FileSystem {
    pub(super) async fn guard_same_files(
        &self,
        RequestContext { node, id, .. }: RequestContext,
        caller: Caller,
        operation: &Operation,
    ) -> Result<()> {
        let Some(succession) = &self.succession else { return Ok(()) };
        let victim = match operation {
            Operation::GetAttr { handle: None } if !id.is_directory() => {
                if !caller::needs_only_permissions(caller).await {
                    succession.show_device(caller.thread, node.ino());
                }
                None
            }
            Operation::SetAttr(change) if change.size == Some(0) => Some(node.ino()),
            Operation::Unlink { name } => self.named(id, name).await,
            Operation::Rename { to_dir, to_name, .. } => {
                self.named(self.caches.id(*to_dir)?, to_name).await
            }
            _ => None,
        };
        let is_misled =
            victim.is_some_and(|it| succession.has_shown_two_devices(caller.thread, it));
        if is_misled { Err(Errno::BUSY.into()) } else { Ok(()) }
    }

    async fn named(&self, dir: Id, name: &Bytes) -> Option<Ino> {
        let name = convert::name(name.clone()).ok()?;
        Some(self.client.lookup(dir, &name).await.ok()?.value?.ino)
    }
}
