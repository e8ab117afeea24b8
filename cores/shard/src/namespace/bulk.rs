//! What the [bulk operations](baton_protocol::bulk) do.

use baton_protocol::bulk::{BYTES_MAX, DATA_MAX, Found, NAMES_MAX, Scanned, Wanted, WholeFile};
use baton_protocol::codec::encoded_len;
use baton_protocol::message::Listing;
use baton_protocol::{Entry, Error, Extent, Id, Ino, Inode, Kind, Name, Op};

use super::{Birth, Draft, Written, check_new, plan};
use crate::state::Step;
use crate::waiting::{Halt, Wait};

impl Draft<'_> {
    /// Takes one of `inos` for each file.
    pub fn create_many(
        &mut self,
        dir: Id,
        files: &[WholeFile],
        inos: impl Iterator<Item = Ino>,
    ) -> Result<(), Halt> {
        if !dir.is_directory() {
            return Err(Error::NotDirectory.into());
        } else if files.iter().map(WholeFile::weight).sum::<usize>() > BYTES_MAX {
            return Err(Error::TooLarge.into());
        }
        let mut judged = None;
        for (&WholeFile { ref name, ref new, atime, mtime, ref data }, ino) in
            files.iter().zip(inos)
        {
            if data.len() > if new.kind == Kind::File { DATA_MAX } else { 0 } {
                return Err(Error::Invalid.into());
            }
            let Birth { entry: entry @ Entry { id, .. }, new } =
                self.birth((dir, name), new, ino)?;
            check_new(&new)?;
            // The directory's inode is judged and stamped once, but counts each subdirectory.
            if judged.replace(new.rules) != Some(new.rules) || id.is_directory() {
                new.rules.into_iter().try_for_each(|it| self.step(dir, &Step::Ruled(it)))?;
                let (name, to) = (name.clone(), Some(entry));
                self.step(dir, &Step::Name { name, from: None, to, or: Error::Exists })?;
            } else {
                self.set_name(dir, name, (None, Some(entry)), Error::Exists)?;
            }
            let mut inode = Inode { atime, mtime, ..new.born(ino, dir, self.wall) };
            if !data.is_empty() {
                let extent = Extent::inline(0, data.clone());
                (inode.size, inode.stored, inode.data_version) = (extent.len, extent.len, 1);
                let mut editor = self.edit_extents(id);
                editor.put(&extent);
                editor.finish(&mut Written::new())?;
            }
            self.put_new(id, &inode);
        }
        Ok(())
    }

    pub fn unlink_many(&mut self, dir: Id, names: &[(Name, Entry)]) -> Result<(), Halt> {
        names.iter().try_for_each(|&(ref name, entry)| {
            if entry.id.is_directory() || entry.id.home() != dir {
                return Err(Error::Invalid.into());
            }
            self.steps(&plan(&Op::Unlink { dir, name: name.clone(), entry, grounds: None })?)
        })
    }

    pub fn scan_dir(&self, dir: Id, wanted: &Wanted, with_layouts: bool) -> Result<Scanned, Halt> {
        if !dir.is_directory() {
            return Err(Error::NotDirectory.into());
        }
        let (names, more) = match wanted {
            Wanted::After(after) => self.names(dir, *after, 4 * NAMES_MAX)?,
            Wanted::Named(wanted) => {
                let mut names = Vec::new();
                for name in wanted {
                    names.extend(self.name(dir, name.hashed())?.filter(|it| it.0 == *name));
                }
                (names, false)
            }
        };
        let (mut found, mut bytes) = (Vec::new(), 0);
        for (name, entry) in names {
            let mut next = Found { name, entry, inode: None, layout: None };
            let is_at_hand = entry.id.home() == dir && self.own.buffering(entry.id).is_none();
            let described =
                if is_at_hand { self.describe(&mut next, with_layouts) } else { Ok(()) };
            match described {
                _ if bytes > BYTES_MAX => return Ok(Scanned { found, more: true }),
                Err(wait @ Halt::Wait(Wait::Page(_))) if found.is_empty() => return Err(wait),
                Err(Halt::Wait(Wait::Page(_))) => return Ok(Scanned { found, more: true }),
                // Whoever asks for the inode by itself will hear why.
                Ok(()) | Err(_) => bytes += encoded_len(&next),
            }
            found.push(next);
        }
        Ok(Scanned { found, more })
    }

    fn describe(&self, found: &mut Found, with_layout: bool) -> Result<(), Halt> {
        let inode = found.inode.insert(self.inode(found.entry.id)?);
        if with_layout {
            found.layout = self.small_layout((found.entry.id, inode), Listing::LAYOUT_MAX)?;
        }
        Ok(())
    }
}
