//! All that one snapshot holds, as a client reads it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use baton_client::Error;
use baton_protocol::changes::{Change, Place, Question};
use baton_protocol::snapshot::{Era, Past, PastInode, PastRead};
use baton_protocol::store::{StoreOp, StoreReply};
use baton_protocol::{Entry, Extent, Id, Inode, Kind, Name, NameHash, Source, block};

use crate::history::{Ask, Attr, Call, Cell, History, Told};
use crate::nodes::{Actor, cell_of};
use crate::world::Store;

/// Cells that one sight of a file has.
const CHUNK: u64 = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Picture(pub BTreeMap<Id, Pictured>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pictured {
    pub inode: Inode,
    pub names: Vec<(Name, Entry)>,
    /// Without the holes.
    pub cells: BTreeMap<u64, Cell>,
    /// What follows the last whole cell, in a file that was not written in cells.
    pub rest: Option<Vec<u8>>,
    /// The inodes that a striped directory's is merged from.
    pub parts: BTreeMap<Id, Inode>,
}

#[derive(Debug, PartialEq)]
pub enum Unread {
    Failed(Error),
    MissingBlock(String),
}

impl From<Error> for Unread {
    fn from(error: Error) -> Unread {
        Unread::Failed(error)
    }
}

impl Picture {
    /// A cell has so many bytes.
    pub async fn of(reader: &Actor, volume: Id, era: Era, cell: u64) -> Result<Picture, Unread> {
        let (mut picture, mut unread) = (Picture::default(), vec![(volume, None)]);
        while let Some((id, at_hand)) = unread.pop() {
            if picture.0.contains_key(&id) {
                continue;
            }
            let ask = async |read| reader.client.read_past(id, era, read).await;
            let Past::Inode(found) = (match at_hand {
                Some(found) => Past::Inode(found),
                None => ask(PastRead::Inode).await?,
            }) else {
                panic!("that is no inode");
            };
            let PastInode { inode, layout } = *found;
            let (mut names, mut extents) = (Vec::new(), Vec::new());
            let mut rest = id.is_directory().then_some(NameHash(0));
            while let Some(after) = rest {
                let Past::Names { names: more, resume } = ask(PastRead::Names { after }).await?
                else {
                    panic!("those are no names");
                };
                assert!(resume.is_none_or(|it| it > after), "a listing gets nowhere");
                for (name, entry, inode) in more {
                    names.push((name, entry));
                    unread.push((entry.id, inode));
                }
                rest = resume;
            }
            if let Some((name, entry)) = names.last() {
                let found = ask(PastRead::Lookup(name.clone())).await?;
                assert!(matches!(found, Past::Names { names, .. } if names[0].1 == *entry));
            }
            let (mut offset, mut searched, mut layout) = (0, 0, layout.map(Past::Layout));
            while inode.kind == Kind::File && offset < u64::MAX {
                let answer = match layout.take() {
                    Some(whole) => whole,
                    None => ask(PastRead::Layout { offset, len: u64::MAX, searched }).await?,
                };
                match answer {
                    Past::Searched(further) if further > searched => searched = further,
                    Past::Layout(it) if it.covers.contains(&offset) => {
                        let known = offset..it.covers.end;
                        extents
                            .extend(it.extents.iter().filter_map(|it| it.clipped(known.clone())));
                        (offset, searched) = (known.end, 0);
                    }
                    other => panic!("{other:?} gets no further than {offset}"),
                }
            }
            let mut cells = cells_of(reader, id, extents, cell).await?;
            let rest = cells.remove(&(inode.size / cell));
            assert!(rest.is_none() || inode.size < cell, "{id} has bytes beyond its size");
            let cells = cells.into_iter().map(|(at, bytes)| (at, cell_of(&bytes))).collect();
            let mut parts = BTreeMap::new();
            for part in id.stripes().chain(id.is_striped().then_some(id)) {
                let (from, until) = (Place::Directory, Place::FIRST_NAME);
                let question = Question { since: None, from, until, with_layouts: false };
                let found = reader.client.changes(part, era, question).await?.directory;
                parts.insert(part, found.and_then(|it| it.after).expect("a stripe is missing"));
            }
            picture.0.insert(id, Pictured { inode, names, cells, rest, parts });
        }
        Ok(picture)
    }

    /// Fails the run unless the changes from `self` on, as the shards tell them, lead to `later`.
    pub async fn check_changes(
        &self,
        reader: &Actor,
        (volume, eras): (Id, Range<Era>),
        later: &Picture,
    ) -> Result<(), Error> {
        let names_of = |it: &Picture| {
            let all = it.0.iter().flat_map(|(id, it)| it.names.iter().map(move |it| (*id, it)));
            BTreeMap::from_iter(
                all.map(|(id, (name, entry))| ((id.stripe_for(name), name.clone()), *entry)),
            )
        };
        let inodes_of = |it: &Picture| {
            let mut all = BTreeMap::from_iter(it.0.iter().map(|(id, it)| (*id, it.inode.clone())));
            all.extend(it.0.values().flat_map(|it| it.parts.clone()));
            all
        };
        let (mut names, mut inodes) = (names_of(self), inodes_of(self));
        let mut unread = vec![(volume, Place::Directory)];
        while let Some((home, from)) = unread.pop() {
            let question =
                Question { since: Some(eras.start), from, until: Place::End, with_layouts: true };
            let found = reader.client.changes(home, eras.end, question).await?;
            for Change { before, after } in found.names {
                let old = before.map(|it| (names.remove(&(home, it.name)), it.entry));
                assert!(old.is_none_or(|(was, told)| was == Some(told)), "{old:?} in {home}");
                names.extend(after.map(|it| ((home, it.name), it.entry)));
            }
            for file in found.files.iter().filter(|it| !it.may_have_other_data()) {
                let [old, new] =
                    [self, later].map(|it| (&it.0[&file.id].cells, &it.0[&file.id].rest));
                assert_eq!(old, new, "{} has other data", file.id);
            }
            let files = found.files.into_iter().map(|it| (it.id, it.inode));
            for (id, change) in files.chain(found.directory.map(|it| (home, it))) {
                assert_eq!(inodes.remove(&id), change.before, "{id}");
                inodes.extend(change.after.map(|it| (id, it)));
            }
            let is_new = |child: Id| !self.0.keys().any(|it| it.is_under(&child.unstriped()));
            let children = found.children.iter().filter(|it| it.may_have_changed || is_new(it.id));
            unread.extend(children.map(|it| (it.id, Place::Directory)));
            unread.extend((found.reached < Place::End).then_some((home, found.reached)));
        }
        assert_eq!((names, inodes), (names_of(later), inodes_of(later)), "changes in {eras:?}");
        Ok(())
    }

    /// A part of a rename or a link would leave some count or parent wrong.
    pub fn check_tree(&self) -> Result<(), String> {
        for (id, Pictured { inode, names, .. }) in &self.0 {
            let all = self.0.iter().flat_map(|(dir, it)| it.names.iter().map(|it| (*dir, it.1.id)));
            let dirs = Vec::from_iter(all.filter(|(_, named)| named == id).map(|(dir, _)| dir));
            let subdirectories = names.iter().filter(|(_, entry)| entry.id.is_directory()).count();
            let is_sound = match id.is_directory() {
                false => inode.nlink as usize == dirs.len(),
                true => {
                    inode.nlink as usize == 2 + subdirectories
                        && (id.is_volume() || dirs == Vec::from_iter(inode.parent))
                        && names.is_sorted_by(|a, b| a.0.hashed() < b.0.hashed())
                }
            };
            if !is_sound {
                return Err(format!("{id} is {inode:?}, but is in {dirs:?} and holds {names:?}"));
            }
        }
        Ok(())
    }

    /// The same as answers to calls, which that client might have made while the snapshot was taken.
    pub fn sights(
        &self,
        history: &History,
        client: usize,
        during: Range<Duration>,
        cell: u64,
    ) -> Vec<Call> {
        let mut sights = Vec::new();
        for (&file, Pictured { inode, names, cells, .. }) in &self.0 {
            let Inode { size, mtime, gid, nlink, parent, .. } = *inode;
            let size = size / cell;
            sights.push((Ask::Stat { file }, Told::Attr(Attr { size, mtime, gid, nlink, parent })));
            if file.is_directory() {
                sights.push((Ask::List { dir: file }, Told::Names(names.clone())));
            }
            let written = history.calls.iter().flat_map(|call| match (&call.ask, &call.told) {
                (ask, _) if ask.file() != Some(file) => 0..0,
                (Ask::Write { cells, .. }, _) => cells.clone(),
                (Ask::Append { len, .. }, Told::Landed(at)) => *at..at + len,
                _ => 0..0,
            });
            for chunk in
                BTreeSet::from_iter(written.chain(cells.keys().copied()).map(|it| it / CHUNK))
            {
                let asked = chunk * CHUNK..(chunk + 1) * CHUNK;
                let at = |at| cells.get(&at).copied().unwrap_or(Cell { stamp: 0, index: 0 });
                let seen = asked.clone().filter(|at| *at < size).map(at).collect();
                sights.push((Ask::Read { file, handle: 0, cells: asked }, Told::Cells(seen)));
            }
        }
        let (start, end) = (during.start, during.end);
        let call = |(ask, told)| Call { client, ask, told, start, end, generation: 0 };
        sights.into_iter().map(call).collect()
    }
}

/// An extent may end within a cell.
async fn cells_of(
    reader: &Actor,
    file: Id,
    extents: Vec<Extent>,
    cell: u64,
) -> Result<BTreeMap<u64, Vec<u8>>, Unread> {
    let mut cells = BTreeMap::<u64, Vec<u8>>::new();
    for extent in extents {
        let bytes = match extent.source {
            Source::Inline(bytes) => bytes.to_vec(),
            Source::Hole => panic!("a layout has a hole among its extents"),
            Source::Block { block, at, block_len, hash } => {
                let key = block.key(file);
                let body = match Store::execute(reader.pid, StoreOp::Get { key: key.clone() }).await
                {
                    Ok(StoreReply::Found { body, .. }) => body,
                    Ok(_) => return Err(Unread::MissingBlock(key)),
                    Err(_) => return Err(Error::StoreFull.into()),
                };
                let stripes =
                    block::decode(hash, block::stripes(0..block_len.into()), block_len, body);
                stripes.expect("nothing rots").concat()[at as usize..][..extent.len as usize]
                    .to_vec()
            }
        };
        let (mut offset, mut rest) = (extent.offset, &bytes[..]);
        while !rest.is_empty() {
            let whole = cells.entry(offset / cell).or_insert_with(|| vec![0; cell as usize]);
            let room = &mut whole[(offset % cell) as usize..];
            let piece = rest.split_off(..room.len().min(rest.len())).expect("it has that much");
            room[..piece.len()].copy_from_slice(piece);
            offset += piece.len() as u64;
        }
    }
    Ok(cells)
}
