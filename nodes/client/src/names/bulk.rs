//! Calls on many names of one directory. Nothing is cached or buffered, and a change is durable when it
//! returns. After an error, some of its names may have been changed.

use baton_protocol::bulk::{BYTES_MAX, Found, NAMES_MAX, Scanned, Wanted, WholeFile};
use baton_protocol::{Entry, Id, Name, NameHash, Op, Outcome};

use super::stripes::by_stripe;
use crate::{Client, Error, Result};

impl Client {
    /// [`Client::create_many`] makes all files of such a batch, or none.
    pub fn batches_to_create(dir: Id, files: Vec<WholeFile>) -> Vec<Vec<WholeFile>> {
        let mut batches = Vec::new();
        for files in by_stripe(dir, files, |it| &it.name).into_values() {
            let mut rest = files.into_iter().peekable();
            while let Some(first) = rest.next() {
                let (mut bytes, mut files) = (first.weight(), vec![first]);
                while let Some(next) =
                    rest.next_if(|it| files.len() < NAMES_MAX && bytes + it.weight() <= BYTES_MAX)
                {
                    bytes += next.weight();
                    files.push(next);
                }
                batches.push(files);
            }
        }
        batches
    }

    /// [`Client::unlink_many`] removes all names of such a batch, or none.
    pub fn batches_to_unlink(dir: Id, names: Vec<(Name, Entry)>) -> Vec<Vec<(Name, Entry)>> {
        let stripes = by_stripe(dir, names, |it| &it.0);
        stripes.values().flat_map(|it| it.chunks(NAMES_MAX)).map(Vec::from).collect()
    }

    /// Each file appears whole or not at all. Fails if a name exists.
    pub async fn create_many(&self, dir: Id, files: Vec<WholeFile>) -> Result<()> {
        for files in Client::batches_to_create(dir, files) {
            let op = Op::CreateMany { dir: dir.stripe_for(&files[0].name), files };
            self.check_permission(&op).await?;
            self.driver().ask(op).await?;
        }
        Ok(())
    }

    /// Only for files that were born [where they are named](Id::stripe_for). Fails with `Raced` unless each name leads to its entry.
    pub async fn unlink_many(&self, dir: Id, names: &[(Name, Entry)]) -> Result<()> {
        for names in Client::batches_to_unlink(dir, names.into()) {
            let op = Op::UnlinkMany { dir: dir.stripe_for(&names[0].0), names };
            self.check_permission(&op).await?;
            self.driver().ask(op).await?;
        }
        Ok(())
    }

    /// As [`Client::readdir`], with the inodes that are at hand.
    pub async fn scan(&self, dir: Id, after: NameHash) -> Result<Scanned> {
        match dir.is_striped() {
            true => Box::pin(self.scan_stripes(dir, after)).await,
            false => self.scan_names(dir, after).await,
        }
    }

    pub(crate) async fn scan_names(&self, dir: Id, after: NameHash) -> Result<Scanned> {
        self.ask_to_scan(Op::Scan { dir, wanted: Wanted::After(after), with_layouts: false }).await
    }

    /// What each of the names leads to, in their order.
    pub async fn lookup_many(
        &self,
        dir: Id,
        names: &[Name],
        with_layouts: bool,
    ) -> Result<Vec<Option<Found>>> {
        match dir.is_striped() {
            true => Box::pin(self.look_up_in_stripes(dir, names, with_layouts)).await,
            false => self.look_up_names(dir, names, with_layouts).await,
        }
    }

    pub(crate) async fn look_up_names(
        &self,
        dir: Id,
        names: &[Name],
        with_layouts: bool,
    ) -> Result<Vec<Option<Found>>> {
        let mut all = Vec::with_capacity(names.len());
        while let Some(asked) = names[all.len()..].chunks(NAMES_MAX).next() {
            let op = Op::Scan { dir, wanted: Wanted::Named(asked.into()), with_layouts };
            let Scanned { found, more } = self.ask_to_scan(op).await?;
            let mut found = found.into_iter().peekable();
            for name in asked {
                if more && found.peek().is_none() {
                    break;
                }
                all.push(found.next_if(|it| it.name == *name));
            }
        }
        Ok(all)
    }

    pub(crate) async fn ask_to_scan(&self, op: Op) -> Result<Scanned> {
        match self.driver().ask(op).await?.outcome {
            Outcome::Scanned(it) if !(it.more && it.found.is_empty()) => Ok(it),
            _ => Err(Error::BadAnswer),
        }
    }
}
