//! The requests about a file's capabilities by which Linux announces a write through the page cache.

use std::ops::ControlFlow::{self, Break, Continue};

use baton_fuse::{Caller, Errno, Operation, SetAttr};
use baton_kernel_cache::RequestContext;
use baton_protocol::FILE_CAPABILITIES;
use baton_protocol::acl::{SETGID, SETUID};

use super::{Answer, FileSystem};
use crate::caller::{Powers, stacks};
use crate::convert::Result;
use crate::files::InHand;

impl FileSystem {
    /// A write that is announced waits while the result lasts. A `Break` is a step towards failing it.
    pub(super) async fn hear_announcement(
        &self,
        RequestContext { node, id, .. }: RequestContext,
        caller: Caller,
        operation: &Operation,
    ) -> ControlFlow<Result<Answer>, Option<InHand<'_>>> {
        let (files, has_some) = (&self.files, Break(Ok(Answer::Count(1))));
        let removes = match operation {
            _ if !self.abilities.announces_writes => return Continue(None),
            Operation::GetXattr { name, size: 0 } if name == FILE_CAPABILITIES => false,
            Operation::RemoveXattr { name } if name == FILE_CAPABILITIES => true,
            _ => return Continue(None),
        };
        match files.refusal_of_write(node, caller.thread, removes) {
            Some(why) if removes => return Break(Err(why.into())),
            Some(_) => return has_some,
            None if removes => return Continue(None),
            None => {}
        }
        let Some((open, write)) = files.announce(node, caller.thread) else {
            return Continue(None);
        };
        let writes = || stacks::announces_a_write(caller.thread);
        if files.may_have_other_writes(node, caller.thread) && writes().await == Some(true) {
            files.end_other_writes(node);
        }
        let admit = async {
            if caller.thread == 0 {
                return Err(Errno::ACCESS.into());
            }
            open.file.check_generation()?;
            self.locks.guard_write(id, caller).await?;
            let has_setid = self.client.getattr(id).await?.value.mode & (SETUID | SETGID) != 0;
            if has_setid && writes().await != Some(false) {
                self.files.attrs.drop_setid(id, caller, self.squash.is_some()).await?;
            }
            files.admit_write(&open, &write, caller.thread).await
        };
        match admit.await {
            Err(why) if writes().await != Some(false) => {
                files.refuse_write(node, caller.thread, why);
                has_some
            }
            _ => Continue(Some(write)),
        }
    }
}

/// Whether the change costs a file its setuid bit. A kernel that announces writes does not say.
pub fn drops_setid(change: &SetAttr, caller: Caller) -> bool {
    change.uid.is_some()
        || change.gid.is_some()
        || change.size.is_some() && !Powers::of(caller).keeps_setid()
}
