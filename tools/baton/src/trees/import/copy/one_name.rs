//! Makes one name lead to a copy. Whatever happens, the name has its whole old file or its whole new one, and
//! only `--replace` takes an old one away.

use anyhow::{Result, ensure};
use baton_client::Error;
use baton_protocol::{Entry, Error as Refusal, Kind, Name};

use super::{Dir, Import};
use crate::trees::faults::stops_everything;
use crate::trees::import::large::{Copier, Original};
use crate::trees::import::originals::Originals;
use crate::trees::import::source::{Item, blocking};
use crate::trees::import::staging::{Destination, spare_name};
use crate::trees::place::remove_exactly;

const DIFFERS: &str = "a file that differs from it is there already, or one that cannot be read; --replace replaces such files";
const LINKED: &str = "a hard link of another file is there already; --replace replaces such files";
const ITSELF: &str =
    "a hard link of the source itself is there already; --replace replaces it by a copy";
const SEPARATE: &str =
    "it is a hard link, and a separate file is there already; --replace replaces such files";

impl Import {
    /// Whether an old file is one of the source's own, and so no copy.
    async fn is_of_the_source(&self, dir: &Dir, item: &Item, old: Entry) -> Result<bool> {
        let (source, item, file_system) =
            (dir.source.clone(), item.clone(), dir.origin.file_system);
        let (top, rules) = (&self.top, || (self.rules.clone(), self.device));
        let find =
            || Originals::find(&self.jobs, top.source.clone(), file_system, top.copy, rules());
        // A foreign source is not walked, and can have a mount of ours in it.
        Ok(blocking(move || source.is_the_very_file(&item, file_system, old)).await?
            || self.originals.get_or_try_init(find).await?.has(old)?)
    }

    /// `earlier` is the copy that another name of the file has got.
    pub(super) async fn place(
        &self,
        dir: &Dir,
        item: &Item,
        earlier: Option<Entry>,
    ) -> Result<Entry> {
        let attrs = &item.attrs;
        let Some(there) = self.look_up(dir, &item.name).await? else {
            return self.copy(dir, item, earlier, None).await;
        };
        let entry = there.entry;
        if entry.kind == Kind::Directory {
            ensure!(
                attrs.new.kind == entry.kind,
                "a directory is in its place; `baton rm` removes one"
            );
            return Ok(entry);
        }
        let old = self.inode_of(&there).await?;
        if old.nlink > 1 && self.is_of_the_source(dir, item, entry).await? {
            ensure!(self.rules.replace, ITSELF);
            return self.copy(dir, item, earlier, Some(entry)).await;
        }
        let is_same = attrs.looks_like(&old)
            && (!self.rules.checksum
                || earlier == Some(entry)
                || self.has_its_bytes(dir, item, entry).await?);
        let is_right = is_same && attrs.matches(&old);
        ensure!(is_right || self.rules.replace, DIFFERS);
        if earlier.is_some_and(|it| it != entry) {
            ensure!(self.rules.replace, SEPARATE);
        } else if is_right && old.nlink > 1 && !self.claim(entry, item)? {
            ensure!(self.rules.replace, LINKED);
        } else if is_right {
            self.counts.lock().unchanged += 1;
            return Ok(entry);
        } else if is_same
            && attrs.may_be_given_to(&old)
            && (old.nlink == 1 || earlier == Some(entry))
        {
            // Otherwise its other names may belong to another file by now.
            let give = || self.copier.give_attrs(entry.id, &old, attrs);
            self.confinement.change(&dir.trail, give).await?;
            self.counts.lock().files += 1;
            return Ok(entry);
        }
        self.copy(dir, item, earlier, Some(entry)).await
    }

    /// An old copy stands for the first file that meets it. The source may have parted its names since.
    fn claim(&self, copy: Entry, item: &Item) -> Result<bool> {
        let pair = (copy.id, item.attrs.version);
        match self.claims.insert(&copy.id, copy)? {
            true => self.claims.insert(&pair, copy),
            false => Ok(self.claims.get(&pair)?.is_some()),
        }
    }

    async fn has_its_bytes(&self, dir: &Dir, item: &Item, copy: Entry) -> Result<bool> {
        if item.attrs.len() == 0 {
            return Ok(true);
        }
        let data = &Copier::open(&dir.source, item).await?;
        self.copier.is_equal(Original { data, attrs: &item.attrs }, copy.id).await
    }

    /// The copy that an earlier import has made under another name of the file.
    async fn copy_elsewhere(&self, dir: &Dir, item: &Item) -> Result<Option<Entry>> {
        Ok(match self.take_turn_at_links().await?.likely_copies.get(&item.attrs.version)? {
            Some(copy)
                if !self.is_of_the_source(dir, item, copy).await?
                    && self.has_its_bytes(dir, item, copy).await?
                    && self.claim(copy, item)? =>
            {
                Some(copy)
            }
            _ => None,
        })
    }

    /// Fails with `Exists` if the name has come to lead to anything but `old`.
    async fn copy(
        &self,
        dir: &Dir,
        item: &Item,
        mut earlier: Option<Entry>,
        old: Option<Entry>,
    ) -> Result<Entry> {
        if earlier.is_none() && item.attrs.has_other_names {
            earlier = self.copy_elsewhere(dir, item).await?;
        }
        let copy = match old {
            _ if earlier.is_none() && !item.attrs.is_small() => {
                return self.copy_large(dir, item, old).await;
            }
            Some(_) => {
                let spare = spare_name();
                let make = Box::pin(self.make_whole(dir, item, earlier, &spare));
                self.publish(dir, &spare, make, Destination { name: &item.name, old }).await?
            }
            None => self.make_whole(dir, item, earlier, &item.name).await?,
        };
        match earlier {
            Some(_) => self.counts.lock().hard_links += 1,
            None => self.count_small(&item.attrs),
        }
        Ok(copy)
    }

    async fn make_whole(
        &self,
        dir: &Dir,
        item: &Item,
        earlier: Option<Entry>,
        name: &Name,
    ) -> Result<Entry> {
        if let Some(copy) = earlier {
            ensure!(
                item.attrs.matches(&self.client.stat(copy.id).await?.value),
                "somebody has changed its copy under another name"
            );
            return Ok(self.client.link(dir.copy.id, name, copy).await.map(|_| copy)?);
        }
        let (source, read) = (dir.source.clone(), item.clone());
        let mut whole = blocking(move || read.read_whole(&*source)).await?;
        whole.name = name.clone();
        let made = vec![(name.clone(), whole.data.clone())];
        self.client.create_many(dir.copy.id, vec![whole]).await?;
        self.read_back(dir, std::slice::from_ref(item), made).await?.remove(0)
    }

    /// `make` gives the copy its spare name.
    async fn publish(
        &self,
        dir: &Dir,
        spare: &Name,
        make: impl Future<Output = Result<Entry>>,
        to @ Destination { old, .. }: Destination<'_>,
    ) -> Result<Entry> {
        let id = dir.copy.id;
        let attempt = async {
            let copy = make.await?;
            let rename = || async { Ok(self.staging.publish(id, spare, copy, to).await?) };
            match old {
                Some(_) => self.confinement.change(&dir.trail, rename).await?,
                None => rename().await?,
            }
            if let Some(old) = old.filter(|_| copy.kind == Kind::Directory) {
                remove_exactly(&self.client, (id, spare), old.id).await?;
            }
            anyhow::Ok(copy)
        };
        let outcome = attempt.await;
        if outcome.as_ref().is_err_and(|it| !it.downcast_ref().is_some_and(stops_everything))
            && let Some(left) = self.look_up(dir, spare).await?
        {
            remove_exactly(&self.client, (id, spare), left.entry.id).await?;
        }
        outcome
    }

    async fn copy_large(&self, dir: &Dir, item: &Item, old: Option<Entry>) -> Result<Entry> {
        let _room = self.slack.take(old.map_or(0, |_| item.attrs.len())).await?;
        let (source, id) = (Copier::open(&dir.source, item).await?, dir.copy.id);
        let part =
            self.staging.part(&dir.source, id, item.name.as_bytes(), item.attrs.at_birth()).await?;
        if let Err(error) =
            self.copier.fill(Original { data: &source, attrs: &item.attrs }, &part.file).await
        {
            // The name still has a file, and the volume's users need the room.
            if old.is_some() && error.downcast_ref() == Some(&Error::Refused(Refusal::OverQuota)) {
                remove_exactly(&self.client, (id, &part.name), part.entry.id).await?;
            }
            return Err(error);
        }
        if !part.is_new {
            self.client.end_recorded_losses(part.entry.id).await?;
        }
        let spare = spare_name();
        let complete = Box::pin(async {
            let to = Destination { name: &spare, old: None };
            self.staging.publish(id, &part.name, part.entry, to).await?;
            let inode = part.file.attr().await?.value;
            // If the import dies with the right to write a file, that file is recorded as doubtful.
            drop(part.file);
            self.copier.give_attrs(part.entry.id, &inode, &item.attrs).await.map(|()| part.entry)
        });
        self.publish(dir, &spare, complete, Destination { name: &item.name, old }).await?;
        self.counts.lock().files += 1;
        Ok(part.entry)
    }
}
