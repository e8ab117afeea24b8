//! The calls that read names, and that read or change attributes.

use std::sync::Arc;

use baton_protocol::{AttrChange, Entry, Error as Refusal, Id, Name, NameHash, Op, Outcome};

use super::stripes;
use futures::future::OptionFuture;

use crate::{Attr, Client, DirPage, Error, Leased, Result};

fn attr_after_a_change(attr: Result<Leased<Attr>>) -> Result<Option<Leased<Attr>>> {
    match attr {
        Err(Error::Refused(Refusal::Stale)) => Ok(None),
        attr => attr.map(Some).map_err(Error::after_a_change),
    }
}

impl Client {
    /// Never asks a server.
    pub fn cached_name(&self, dir: Id, name: &Name) -> Option<Leased<Option<Entry>>> {
        self.driver().with(|core| core.cached_name(dir.stripe_for(name), name))
    }

    /// Never asks a server. It shows buffered writes, which other clients may never see, so it is for
    /// an upper cache.
    #[doc(hidden)]
    pub fn cached_attr(&self, id: Id) -> Option<Leased<Attr>> {
        self.driver().with(|core| match id.is_striped() {
            true => stripes::cached_attr(core, id),
            false => core.cached_attr(id),
        })
    }

    /// Whether a lease covers the directory's names that the upper cache has not been told to forget.
    pub fn has_lease_on(&self, dir: Id) -> bool {
        self.driver().with(|core| match dir.is_striped() {
            true => stripes::has_lease_on(core, dir),
            false => core.has_lease_on(dir),
        })
    }

    pub async fn lookup(&self, dir: Id, name: &Name) -> Result<Leased<Option<Entry>>> {
        if !dir.is_directory() {
            return Err(Refusal::NotDirectory.into());
        }
        let dir = dir.stripe_for(name);
        if let Some(cached) = self.cached_name(dir, name) {
            return Ok(cached);
        }
        let whole = !self.driver().with(|core| core.has_listing(dir));
        let answer = self.driver().ask(Op::Lookup { dir, name: name.clone(), whole }).await?;
        self.cached_name(dir, name).map_or_else(|| answer.name(dir, name).map(Leased::uncached), Ok)
    }

    /// Has a symlink's target, extended attributes and a directory's parent too. The writes that it
    /// shows are committed first, and a directory's times are the latest, unless the client has an upper
    /// cache, which sees to both by itself.
    ///
    /// It succeeds while another client keeps writes to the file, so that the file can be found,
    /// truncated and removed. The size then includes those writes, so that whoever reads to the end
    /// meets an error. But it goes back if they are lost, and the times lack them.
    pub async fn getattr(&self, id: Id) -> Result<Leased<Attr>> {
        if self.has_upper_cache() {
            return self.peek(id).await;
        } else if id.is_striped() {
            return Box::pin(self.stat_stripes(id)).await;
        }
        self.attr_and_outcome(id).await.map(|(attr, _)| attr)
    }

    /// The same for whoever is about to read the file. It fails while another client keeps writes to it.
    pub async fn getattr_for_reading(&self, id: Id) -> Result<Leased<Attr>> {
        if id.is_striped() {
            return Box::pin(self.stat_stripes(id)).await;
        }
        match self.attr_and_outcome(id).await? {
            (_, Outcome::Kept { is_full, .. }) => Err(Error::of_kept_writes(is_full)),
            (attr, _) => Ok(attr),
        }
    }

    /// The same for whoever shows all of the attributes. It fails unless they are all right.
    pub async fn stat(&self, id: Id) -> Result<Leased<Attr>> {
        if id.is_striped() {
            return Box::pin(self.stat_stripes(id)).await;
        } else if id.is_directory() {
            return self.stat_directory(id).await;
        }
        match self.attr_and_outcome(id).await? {
            (_, Outcome::Kept { is_full, .. } | Outcome::Relinking { is_full }) => {
                Err(Error::of_kept_writes(is_full))
            }
            (attr, _) => Ok(attr),
        }
    }

    /// Its own inode, without those of any stripes.
    pub(crate) async fn stat_directory(&self, id: Id) -> Result<Leased<Attr>> {
        match self.cached_with_times(id) {
            Some(cached) => Ok(cached),
            None => Ok(self.fetch_attr(id, |whole| Op::Stat { id, whole }).await?.0),
        }
    }

    async fn attr_and_outcome(&self, id: Id) -> Result<(Leased<Attr>, Outcome)> {
        self.committed(id, || self.attr_with_buffered_writes(id)).await
    }

    /// As [`Client::getattr`], but commits nothing. So the size and the times can go back, and a
    /// directory's times and link count can be old.
    pub(crate) async fn peek(&self, id: Id) -> Result<Leased<Attr>> {
        if let Some(cached) = self.cached_attr(id) {
            return Ok(cached);
        }
        let (attr, _) = self.attr_with_buffered_writes(id).await?;
        Ok(if id.is_striped() { Leased::uncached(attr.value) } else { attr })
    }

    /// As [`Client::getattr`], but waits for no other client. The mode, the owner, the links and the ACLs are
    /// right. The size and the times may lack writes that have returned elsewhere, so they must be shown to nobody.
    pub async fn describe(&self, id: Id) -> Result<Leased<Attr>> {
        if id.is_directory() {
            return self.peek(id).await;
        }
        match self.cached_attr(id) {
            Some(cached) => Ok(cached),
            None => Ok(self.fetch_attr(id, |_| Op::Describe { id }).await?.0),
        }
    }

    fn cached_with_times(&self, id: Id) -> Option<Leased<Attr>> {
        let cached = self.driver().with(|core| core.cached_attr(id));
        cached.filter(|it| !(id.is_directory() && it.valid_for.is_zero()))
    }

    async fn attr_with_buffered_writes(&self, id: Id) -> Result<(Leased<Attr>, Outcome)> {
        if let Some(cached) = self.cached_with_times(id) {
            return Ok((cached, Outcome::Done));
        }
        let (mut attr, outcome) = self.fetch_attr(id, |whole| Op::GetAttr { id, whole }).await?;
        if id.is_directory() {
            // Even if a directory's times are behind, every path through it needs its other attributes.
            return Ok((attr, Outcome::Done));
        } else if let Outcome::Kept { is_full, end } = outcome {
            let (why, inode) = (Error::of_kept_writes(is_full), Arc::make_mut(&mut attr.value));
            if self
                .driver()
                .options
                .upper_cache
                .as_ref()
                .is_none_or(|it| it.kept_elsewhere(id, &why))
            {
                inode.size = inode.size.max(end);
            }
        }
        Ok((attr, outcome))
    }

    async fn fetch_attr(&self, id: Id, op: impl Fn(bool) -> Op) -> Result<(Leased<Attr>, Outcome)> {
        let driver = self.driver();
        loop {
            // A shard's answer would lack what we have buffered.
            let flushed = driver.flush_for_reading(id).await?;
            if let Some(cached) = self.cached_with_times(id) {
                return Ok((cached, Outcome::Done));
            }
            let whole = id.is_directory() && !driver.with(|core| core.has_listing(id));
            let (answer, kept_when) = match driver.ask_about(&flushed, op(whole)).await {
                Err(Error::Refused(Refusal::Truncated)) => continue,
                Err(gone @ Error::Refused(Refusal::Stale)) => {
                    let remains = driver.options.upper_cache.as_ref().and_then(|it| it.remains(id));
                    return Ok((Leased::uncached(remains.ok_or(gone)?), Outcome::Done));
                }
                answer => answer?,
            };
            let committed = answer.attr(id).ok_or(Error::BadAnswer)?;
            let attr = self.cached_with_times(id).or_else(|| match kept_when {
                Some(asked) => driver
                    .with(|core| core.attr_with_kept_writes(id, asked, &answer))
                    .map(Leased::uncached),
                None => Some(Leased::uncached(committed)),
            });
            if let Some(attr) = attr {
                return Ok((attr, answer.outcome));
            }
        }
    }

    /// The names that follow the cookie `after`, which is zero at the start. A name that is there
    /// from the first page to the last is given exactly once.
    pub async fn readdir(&self, dir: Id, after: NameHash) -> Result<DirPage> {
        if !dir.is_directory() {
            return Err(Refusal::NotDirectory.into());
        } else if dir.is_striped() {
            return Box::pin(self.read_stripes(dir, after)).await;
        }
        self.read_names(dir, after).await
    }

    pub(crate) async fn read_names(&self, dir: Id, after: NameHash) -> Result<DirPage> {
        match self.driver().with(|core| core.cached_page(dir, after)) {
            Some(page) => Ok(page),
            None => self.driver().ask(Op::ReadDir { dir, after }).await?.page(after),
        }
    }

    /// `chmod`, `chown`, `truncate`, `utimensat`, `setxattr` and `removexattr`.
    /// `None` if the change was made, and the file was gone by the time that we heard so.
    /// The attributes that it returns are this client's own view, with whatever it has buffered.
    pub async fn setattr(&self, id: Id, change: AttrChange) -> Result<Option<Leased<Attr>>> {
        let op = Op::SetAttr { id, change: change.clone() };
        self.check_permission(&op).await?;
        // A mount tells the others by itself, since it knows the name by which they may reach the inode.
        let before = self.cached_attr(id).filter(|it| !it.valid_for.is_zero()).map(|it| it.value);
        let may_change_hands = !self.has_upper_cache()
            && (change.uid.is_some_and(|uid| before.as_ref().is_none_or(|it| it.uid != uid))
                || change.gid.is_some_and(|gid| before.as_ref().is_none_or(|it| it.gid != gid)));
        let shown = OptionFuture::from(may_change_hands.then(|| self.show_new_owner(id, None)));
        if id.is_striped() {
            Box::pin(self.set_attr_of_stripes(id, &change)).await?;
            Box::pin(shown).await;
            return attr_after_a_change(Box::pin(self.stat_stripes(id)).await);
        }
        let answer = self.driver().ask(op).await?;
        Box::pin(shown).await;
        if change.size.is_some() && !self.has_upper_cache() {
            self.let_others_catch_up(id).await.map_err(Error::after_a_change)?;
        }
        // If the change has overtaken kept writes, the answer lacks them.
        let answered = answer.attr(id).filter(|_| !self.driver().with(|core| core.is_dirty(id)));
        match self.cached_attr(id).or(answered.map(Leased::uncached)) {
            Some(attr) => Ok(Some(attr)),
            None => attr_after_a_change(self.peek(id).await),
        }
    }
}
