//! Making volumes, and counting what is in them.

use std::borrow::Cow;

use baton_protocol::volume::{QuotaChange, Usage, VOLUMES_MAX, Volume};
use baton_protocol::{Entry, Error, Id, Ino, Inode, Kind, NewInode};

use super::SERIALS_OF_A_GENERATION;
use super::draft::{Change, Draft};
use crate::format::{Key, are_counts};
use crate::state::{Catalog, Edit};
use crate::waiting::Halt;

impl Change {
    /// What it adds to its volume. No change concerns two.
    pub fn growth(&self) -> Usage {
        self.edits.iter().fold(Usage::default(), |sum, edit| match edit {
            Edit::Usage { change, .. } => sum + *change,
            _ => sum,
        })
    }
}

impl Draft<'_> {
    pub fn create_volume(
        &mut self,
        volume: &Volume,
        new: &NewInode,
        ino: Ino,
    ) -> Result<Entry, Halt> {
        let table = &self.own.volumes;
        // Credentials name ids, so none that an adoption has given up may be used again.
        let last = table.last_serial.max(self.generation * SERIALS_OF_A_GENERATION);
        if new.kind != Kind::Directory {
            return Err(Error::Invalid.into());
        } else if table.volumes.len() >= VOLUMES_MAX || !are_counts([last + 1]) {
            return Err(Error::TooLarge.into());
        }
        let entry = Entry { id: Id::of_volume(last + 1), ino, kind: new.kind };
        let mut new = Cow::Borrowed(new);
        self.inherit_policy(Id::ROOT, &mut new)?;
        self.bear(Id::ROOT, &volume.name, &new, entry)?;
        self.change.edits.push(Edit::Volume { id: entry.id, volume: Some(volume.clone()) });
        Ok(entry)
    }

    pub fn set_quota(&mut self, id: Id, change: QuotaChange) -> Result<(), Error> {
        let mut volume = self.own.volumes.volumes.get(&id).ok_or(Error::NotFound)?.clone();
        volume.quota = change.applied_to(volume.quota);
        self.change.edits.push(Edit::Volume { id, volume: Some(volume) });
        Ok(())
    }

    /// The directory, which may be a volume, is being removed.
    pub(super) fn close_catalog(&mut self, dir: Id) -> Result<(), Error> {
        let Some(catalog) = self.own.snapshots.catalogs.get(&dir) else { return Ok(()) };
        if !catalog.snapshots.is_empty() {
            return Err(Error::HasSnapshots);
        }
        let closed = Catalog { drawn: catalog.drawn, is_closed: true, ..Catalog::default() };
        self.change.edits.push(closed.edit(dir));
        Ok(())
    }

    /// For an inode that is about to replace the one that this draft has read.
    pub(super) fn recount(&mut self, id: Id, new: &Inode) {
        if id.volume().is_some() {
            let old = self.get(id.home(), Key::inode(id)).ok().flatten().expect("it has been read");
            self.count(id, Usage::of(id, new) - Usage::of(id, &old));
        }
    }

    pub(super) fn count(&mut self, id: Id, change: Usage) {
        let volume = id.volume().filter(|_| change != Usage::default());
        match self.change.edits.last_mut() {
            Some(Edit::Usage { volume: of, change: sum })
                if Some(*of) == volume && change.files > 0 && sum.files > 0 =>
            {
                *sum += change
            }
            _ => self.change.edits.extend(volume.map(|volume| Edit::Usage { volume, change })),
        }
    }
}
