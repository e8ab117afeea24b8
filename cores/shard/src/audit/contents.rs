//! Decodes what a shard has shown of a home.

use baton_protocol::audit::Excerpt;
use baton_protocol::codec::{Damaged, decode, encode};
use baton_protocol::stored::Value;
use baton_protocol::{Entry, Extent, Id, Ino, Inode, Name};
use bytes::Bytes;

use super::past::Version;
use crate::format::{Key, SERIAL_LIMIT};

#[derive(Default)]
pub struct Contents {
    pub directory: Option<Inode>,
    /// The homes that were born here, and have keys left.
    pub children: Vec<Id>,
    pub names: Vec<(Name, Entry)>,
    pub files: Vec<BornFile>,
    pub versions: Vec<Version>,
    /// Where to go on from. The rest of the last file is left out.
    pub next: Option<Bytes>,
    /// Some key could not be read.
    pub is_damaged: bool,
}

pub struct BornFile {
    pub id: Id,
    pub inode: Inode,
    /// `None` unless all were shown, and none is buffered. Some may be hidden by a truncate that is still being worked off.
    pub extents: Option<Vec<Extent>>,
}

impl Contents {
    pub fn of(excerpt: &Excerpt) -> Result<Contents, Damaged> {
        let (mut contents, mut rest) = (Contents::default(), &excerpt.entries[..]);
        while !rest.is_empty() {
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest).map_err(|_| Damaged::Malformed)?;
            contents.is_damaged |= contents.add(excerpt.home, entry).is_err();
        }
        contents.is_damaged |= excerpt.is_damaged;
        let mut next: Option<Key> = excerpt.next.as_deref().map(decode).transpose()?;
        let mut is_cut = excerpt.is_damaged;
        if let Some(Key::File { serial, end: 1.. }) = next {
            (next, is_cut) = (Some(Key::File { serial, end: u64::MAX }.next()), true);
        }
        if let Some(last) = contents.files.last_mut().filter(|_| is_cut) {
            last.extents = None;
        }
        for file in &mut contents.files {
            file.extents
                .take_if(|_| excerpt.buffered.binary_search(&Ino(file.id.serial())).is_ok());
        }
        Ok(Contents { next: next.map(|key| encode(&key).into()), ..contents })
    }

    /// An excerpt of the birthplace of `home` from this key on begins with it, if it is among the children.
    pub fn key_of_child(home: Id) -> Bytes {
        encode(&Key::child(home)).into()
    }

    pub(super) fn add(&mut self, home: Id, (key, value): (Key, &[u8])) -> Result<(), Damaged> {
        match key {
            Key::Directory => self.directory = Some(Inode::load(value)?),
            Key::Child(_) => self.children.push(key.child_of(home).ok_or(Damaged::Malformed)?),
            Key::Name(_) => self.names.push(Value::load(value)?),
            Key::File { serial: SERIAL_LIMIT.., .. } => return Err(Damaged::Malformed),
            Key::File { serial, end: 0 } => {
                let (id, inode) = (home.file(Ino(serial)), Inode::load(value)?);
                self.files.push(BornFile { id, inode, extents: Some(Vec::new()) });
            }
            Key::File { serial, .. } => {
                let extent = Extent::load(value)?;
                let file = self.files.last_mut().filter(|file| file.id.serial() == serial);
                if let Some(extents) = file.and_then(|file| file.extents.as_mut()) {
                    extents.push(extent);
                }
            }
            Key::Past { .. } => self.versions.extend(Version::of(home, key, value)?),
            Key::DirAllocator | Key::AllDirty => {}
        }
        Ok(())
    }
}
