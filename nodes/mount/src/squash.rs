//! Whom a caller counts as, on a mount whose credential may not act as root.
//!
//! The kernel checks every user's permissions, but lets root through. So root is checked again
//! here, as `nobody`. A user whom the credential does not list can change nothing.

use std::sync::Arc;

use baton_client::Client;
use baton_fuse::{Caller, Errno, NodeId, Operation, Piece, SetAttr, SetTime};
use baton_protocol::permission::{Identities, NOBODY, Need};

use crate::convert::Result;
use crate::kernel::Caches;

pub struct Squash {
    client: Client,
    caches: Arc<Caches>,
    credential: Arc<Identities>,
    /// Root reads as `nobody`, and changes things as `nobody` only if the credential lists that user.
    reader: Arc<Identities>,
    writer: Arc<Identities>,
}

impl Squash {
    /// `None` if the credential may act as root.
    pub fn new(client: Client, caches: Arc<Caches>) -> Option<Squash> {
        let credential = client.confined_to()?.clone();
        let (reader, writer) = (Identities::all_but_root().nobody(), credential.nobody());
        Some(Squash { client, caches, credential, reader: reader.into(), writer: writer.into() })
    }

    /// The request as `nobody` would have made it. That user then owns what root creates, and a change
    /// of a file's bytes takes its setuid and setgid bits away.
    pub fn demote(caller: Caller, mut operation: Operation) -> (Caller, Operation) {
        if let Operation::Write(Piece { drop_setid, .. })
        | Operation::SetAttr(SetAttr { drop_setid, size: Some(_), .. }) = &mut operation
        {
            *drop_setid |= caller.uid == 0;
        }
        let squashed = |id| if id == 0 { NOBODY } else { id };
        (Caller { uid: squashed(caller.uid), gid: squashed(caller.gid), ..caller }, operation)
    }

    /// The identities that a request is held to, if the kernel's check was not enough.
    pub async fn admit(
        &self,
        node: NodeId,
        caller: Caller,
        operation: &Operation,
    ) -> Result<Option<Arc<Identities>>> {
        use Operation::*;
        let found_in = |node| self.caches.ledger().found_in(node);
        let (only_reads, searched) = match *operation {
            OpenDir if caller.is_the_mount() => return Ok(None),
            OpenDir => (true, [found_in(node), None]),
            Open { flags } => (flags & libc::O_ACCMODE == libc::O_RDONLY, [found_in(node), None]),
            GetXattr { ref name, .. } if name.starts_with(b"user.") => {
                (true, [found_in(node), None])
            }
            GetXattr { ref name, .. } if name.starts_with(b"trusted.") && caller.uid == 0 => {
                return Err(Errno::NODATA.into());
            }
            // What is done through a descriptor was allowed when that was opened.
            SetAttr(self::SetAttr { handle: Some(_), size: Some(_), .. }) => return Ok(None),
            SetAttr(_) | SetXattr { .. } | RemoveXattr { .. } => (false, [found_in(node), None]),
            Make { .. } | Symlink { .. } | Create { .. } | Unlink { .. } | RemoveDir { .. } => {
                (false, [self.caches.id(node).ok(), None])
            }
            Link { target, .. } => (false, [self.caches.id(node).ok(), found_in(target)]),
            Rename { to_dir, .. } => (false, [node, to_dir].map(|it| self.caches.id(it).ok())),
            _ => return Ok(None),
        };
        if caller.uid != 0 {
            let is_allowed = only_reads || self.credential.users.contains(caller.uid);
            return Ok((!is_allowed).then(Arc::default));
        }
        // The kernel walks through the names that it has cached without asking us, so we cannot
        // stop root on its way. We check the way afterwards.
        for dir in searched.into_iter().flatten() {
            self.client.check_way_to(dir, &self.reader).await?;
        }
        // A writer may set the times only to the present, and further on that looks like any other time.
        if let SetAttr(self::SetAttr { atime, mtime, size: None, .. }) = *operation
            && [atime, mtime].into_iter().flatten().any(|time| !matches!(time, SetTime::Now))
        {
            let owns = self.client.check_access(self.caches.id(node)?, Need::Own);
            Client::acting_as(Some(self.writer.clone()), owns).await?;
        }
        Ok(Some(if only_reads { &self.reader } else { &self.writer }.clone()))
    }
}
