//! Whom a caller counts as, on a mount whose credential may not act as root.
//!
//! The kernel checks every user's permissions, but lets root through. So root is checked again
//! here, as `nobody`. A user whom the credential does not list can change nothing.

use std::sync::Arc;

use baton_client::Client;
use baton_fuse::{Caller, Operation, SetAttr};
use baton_protocol::permission::{Identities, NOBODY};

pub struct Squash {
    credential: Arc<Identities>,
    nobody: Arc<Identities>,
}

impl Squash {
    /// `None` if the credential may act as root.
    pub fn of(client: &Client) -> Option<Squash> {
        let credential = client.confined_to()?.clone();
        Some(Squash { nobody: Arc::new(credential.nobody()), credential })
    }

    /// Gives a caller the user and group that will own what it creates.
    pub fn owner(caller: Caller) -> Caller {
        let squashed = |id| if id == 0 { NOBODY } else { id };
        Caller { uid: squashed(caller.uid), gid: squashed(caller.gid), ..caller }
    }

    /// The identities that a request is held to, if the kernel's check was not enough.
    pub fn identities(&self, caller: Caller, operation: &Operation) -> Option<Arc<Identities>> {
        use Operation::*;
        let only_reads = match *operation {
            Open { flags } => flags & libc::O_ACCMODE == libc::O_RDONLY,
            OpenDir => true,
            // What is done through a descriptor was allowed when that was opened.
            SetAttr(self::SetAttr { handle: Some(_), size: Some(_), .. }) => return None,
            SetAttr(_) | SetXattr { .. } | RemoveXattr { .. } => false,
            Make { .. } | Symlink { .. } | Create { .. } | Link { .. } => false,
            Unlink { .. } | RemoveDir { .. } | Rename { .. } => false,
            _ => return None,
        };
        match caller.uid {
            0 if only_reads => Some(Arc::new(Identities::all_but_root().nobody())),
            0 => Some(self.nobody.clone()),
            uid if only_reads || self.credential.users.contains(uid) => None,
            _ => Some(Arc::default()),
        }
    }
}
