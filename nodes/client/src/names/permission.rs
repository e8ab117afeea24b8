//! The checks of permission that a client makes itself, when its credential may not act as root.
//!
//! Shards hold such a client to what *any* user of its credential could do. A call can be held to
//! fewer, which is how a mount turns root into `nobody`.

use std::sync::Arc;

use baton_protocol::acl::STICKY;
use baton_protocol::permission::{Identities, Need};
use baton_protocol::snapshot::check_new_name;
use baton_protocol::{ANCESTRY_MAX, Error as Refusal, Grounds, Id, Inode, Op, Outcome};

use crate::{Client, Error, File, Result};

tokio::task_local! {
    static ACTING_AS: Option<Arc<Identities>>;
    static USER: Option<Arc<dyn User>>;
}

/// The real user behind a call that links, removes or renames. No shard knows that user, so each
/// attempt is put to this, with the very inodes that its request names.
pub trait User: Send + Sync {
    fn uid(&self) -> u32;
    /// Refuses to change any name in this directory.
    fn may_change_names(&self, id: Id, dir: &Inode) -> std::result::Result<(), Refusal>;
    /// Whether the user may take this inode's name out of a sticky directory, without owning either.
    fn may_unname(&self, inode: &Inode) -> bool;
    /// Refuses to give this directory another parent.
    fn may_reparent(&self, dir: &Inode) -> std::result::Result<(), Refusal>;
}

fn of_the_call() -> Option<Arc<Identities>> {
    ACTING_AS.try_with(Clone::clone).ok().flatten()
}

impl Client {
    /// Whom the credential may act as. `None` if that includes root.
    pub fn confined_to(&self) -> Option<&Arc<Identities>> {
        self.driver().rights.confined_to.as_ref()
    }

    /// Runs `call` with the permissions of `who`, who must be among the credential's identities.
    /// With `None` it has those of the credential.
    pub fn acting_as<F: Future>(
        who: Option<Arc<Identities>>,
        call: F,
    ) -> impl Future<Output = F::Output> {
        ACTING_AS.scope(who, call)
    }

    /// Runs `call` for this user, if it is to be held to any.
    pub fn for_user<F: Future>(
        user: Option<Arc<dyn User>>,
        call: F,
    ) -> impl Future<Output = F::Output> {
        USER.scope(user, call)
    }

    /// Refuses an attempt to link, remove or rename what the call's [`User`] may not. Otherwise has it
    /// say what must still hold when it is made.
    pub(crate) async fn check_user(&self, op: &mut Op) -> Result<()> {
        let Some(user) = USER.try_with(Clone::clone).ok().flatten() else { return Ok(()) };
        // Each directory, what loses a name there, and whether that goes to another.
        let changed = match op {
            Op::Link { dir, grounds, .. } => vec![(*dir, None, false, grounds)],
            Op::Unlink { dir, entry, grounds, .. } => vec![(*dir, Some(*entry), false, grounds)],
            Op::Rename(it) => {
                let (moves, [from, to]) = (it.changes_parent(), &mut it.grounds);
                vec![
                    (it.from_dir, Some(it.entry), moves, from),
                    (it.to_dir, it.replaced, moves && it.exchange, to),
                ]
            }
            _ => return Ok(()),
        };
        let inode = async |id, if_gone: Refusal| match self.describe(id).await {
            Err(Error::Refused(Refusal::Stale)) => Err(Error::from(if_gone)),
            attr => Ok(attr?.value),
        };
        for (id, entry, moves, grounds) in changed {
            let id = id.unstriped();
            let (dir, uid) = (inode(id, Refusal::NotFound).await?, user.uid());
            user.may_change_names(id, &dir)?;
            let grounds = grounds.insert(Grounds { rules: dir.rules(), owner: None, made: None });
            let Some(entry) = entry else { continue };
            if dir.mode & STICKY != 0 && dir.uid != uid {
                match inode(entry.id, Refusal::Raced).await? {
                    it if it.uid == uid => grounds.owner = Some(uid),
                    it if user.may_unname(&it) => {}
                    _ => return Err(Refusal::Denied.into()),
                }
            }
            if moves && entry.id.is_directory() {
                user.may_reparent(&*inode(entry.id, Refusal::Raced).await?)?;
            }
        }
        Ok(())
    }

    /// The shard has denied this attempt. Returns true if that may be only because an owner has changed
    /// since [`Client::check_user`], so that another is worth making.
    pub(crate) async fn has_changed_hands(&self, op: &Op) -> Result<bool> {
        let needs_an_owner = |it: &Option<Grounds>| it.is_some_and(|it| it.owner.is_some());
        let names = match op {
            Op::Unlink { dir, name, entry, grounds } if needs_an_owner(grounds) => {
                vec![(*dir, name, Some(*entry))]
            }
            Op::Rename(it) if it.grounds.iter().any(needs_an_owner) => {
                vec![
                    (it.from_dir, &it.from_name, Some(it.entry)),
                    (it.to_dir, &it.to_name, it.replaced),
                ]
            }
            _ => return Ok(false),
        };
        for (dir, name, entry) in names {
            if self.lookup(dir, name).await?.value != entry {
                return Ok(true);
            }
        }
        let mut again = op.clone();
        self.check_user(&mut again).await?;
        Ok(again != *op)
    }

    /// Refuses a call that is [acting as](Client::acting_as) somebody who lacks this permission.
    pub async fn check_access(&self, id: Id, need: Need) -> Result<()> {
        match of_the_call() {
            Some(who) => Ok(who.meet(need, &self.describe(id.unstriped()).await?.value)?),
            None => Ok(()),
        }
    }

    /// Fails unless `who` may search this directory and every one above it.
    pub async fn check_way_to(&self, mut dir: Id, who: &Identities) -> Result<()> {
        for _ in 0..ANCESTRY_MAX {
            let inode = self.peek(dir).await?.value;
            who.meet(Need::Search, &inode)?;
            let Some(parent) = inode.parent else { return Ok(()) };
            dir = parent;
        }
        Err(Refusal::TooDeep.into())
    }

    /// As [`Client::check_access`], for all that an operation needs.
    pub(crate) async fn check_permission(&self, op: &Op) -> Result<()> {
        match op {
            Op::Create { dir, name, .. } => check_new_name(*dir, name)?,
            Op::Rename(it) if it.replaced.is_none() => check_new_name(it.to_dir, &it.to_name)?,
            _ => {}
        }
        let Some(who) = of_the_call() else { return Ok(()) };
        let target = self.peek(op.target().unstriped()).await?.value;
        for (id, need) in who.judge(op, &target, false)? {
            match self.check_access(id, need).await {
                // It is gone for good, so its shard refuses, and knows whether to try again helps.
                Err(Error::Refused(Refusal::Stale)) => {}
                checked => checked?,
            }
        }
        Ok(())
    }

    /// For [`Rename::into_sticky`](baton_protocol::Rename::into_sticky).
    pub(crate) async fn finds_sticky(&self, dir: Id) -> Result<bool> {
        match of_the_call().or_else(|| self.confined_to().cloned()) {
            Some(who) => Ok(who.find_sticky(&self.peek(dir).await?.value)),
            None => Ok(false),
        }
    }
}

impl File {
    /// Has the file's shard check now that it may be written, so that no later change of its mode
    /// or owner can refuse a write. A credential that may act as root asks nobody.
    pub async fn get_permit(&self) -> Result<()> {
        if self.client.confined_to().is_none() {
            return Ok(());
        }
        let op = Op::OpenForWriting { id: self.id };
        self.client.check_permission(&op).await?;
        let Outcome::Permitted(permit) = self.client.driver().ask(op).await?.outcome else {
            return Err(Error::BadAnswer);
        };
        self.client.driver().with(|core| core.keep_permit(self.opening(), permit));
        Ok(())
    }
}
