//! Reads one snapshot of a mirror.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::changes::Named;
use baton_protocol::stored::Value;
use baton_protocol::stripes::merge_inodes;
use baton_protocol::{Entry, Id, Inode, Name, NameHash, WINDOW};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::format::{Content, Item, Kept, Link};
use crate::keys::{self, Prefix};
use crate::tree::Tree;
use crate::vault::Vault;

#[derive(Clone)]
pub struct Image {
    vault: Arc<Vault>,
    root: Link,
}

/// Bytes of a file between two holes, or the ends of a window.
#[derive(Clone)]
pub struct Stretch {
    pub offset: u64,
    pub bytes: Bytes,
}

impl Stretch {
    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

fn named(item: &Item) -> Result<Named> {
    let (name, entry) = <(Name, Entry)>::load(&item.value)?;
    Ok(Named { name, entry })
}

impl Image {
    pub fn new(vault: Arc<Vault>, snapshot: &Kept) -> Image {
        Image { vault, root: snapshot.root }
    }

    fn tree(&self) -> Tree<'_> {
        Tree { vault: &self.vault, root: Some(self.root) }
    }

    pub async fn inode(&self, id: Id) -> Result<Inode> {
        let stripes = try_join_all(id.stripes().map(|it| self.own_inode(it))).await?;
        Ok(merge_inodes(&self.own_inode(id).await?, &stripes))
    }

    async fn own_inode(&self, id: Id) -> Result<Inode> {
        let item = self.tree().get(keys::inode(id)).await?;
        Ok(Inode::load(&item.with_context(|| format!("the mirror lacks the inode {id}"))?.value)?)
    }

    pub async fn lookup(&self, dir: Id, name: &Name) -> Result<Option<Entry>> {
        let item = self.tree().get(Prefix::of(dir.stripe_for(name)).name(name.hashed())).await?;
        Ok(item.as_ref().map(named).transpose()?.filter(|it| it.name == *name).map(|it| it.entry))
    }

    /// In order of their hashes. There are fewer than `most` only at the directory's end.
    pub async fn names(&self, dir: Id, after: NameHash, most: usize) -> Result<Vec<Named>> {
        let mut names = Vec::new();
        for home in dir.name_holders() {
            let keys = Prefix::of(home).names_from(NameHash(after.0 + 1));
            for item in self.tree().first(keys, most).await? {
                names.push(named(&item)?);
            }
        }
        names.sort_by_cached_key(|it| it.name.hashed());
        names.truncate(most);
        Ok(names)
    }

    /// All of the first window that has any bytes, from the one with this number on. Empty if there is none.
    pub async fn window_from(&self, file: Id, number: u64) -> Result<Vec<Stretch>> {
        let keys = Prefix::of(file.home()).windows_from(file.serial(), number);
        let Some(item) = self.tree().first(keys, 1).await?.pop() else { return Ok(Vec::new()) };
        let objects = try_join_all(item.links.iter().map(|it| self.vault.read(*it))).await?;
        let start =
            keys::last_number(&item.key).checked_mul(WINDOW).context("no file is so long")?;
        let (mut runs, mut end) = (Vec::<(u64, Vec<Bytes>)>::new(), 0);
        for piece in item.pieces()? {
            let bytes = match piece.content {
                Content::Here(bytes) => bytes,
                Content::Lost { .. } => {
                    bail!(
                        "the volume had lost some of its bytes when it was mirrored; try an older snapshot"
                    )
                }
                Content::Linked { link, at, len, .. } => {
                    let part = at as usize..at as usize + len as usize;
                    let object = objects.get(link as usize).filter(|it| part.end <= it.len());
                    object.context("a piece lies outside its object")?.slice(part)
                }
            };
            let (offset, len) = (u64::from(piece.offset), bytes.len() as u64);
            ensure!(end <= offset && offset + len <= WINDOW, "the pieces of a window overlap");
            match runs.last_mut() {
                Some((_, parts)) if end == offset => parts.push(bytes),
                _ => runs.push((start + offset, vec![bytes])),
            }
            end = offset + len;
        }
        let join = |(offset, mut parts): (u64, Vec<Bytes>)| Stretch {
            offset,
            bytes: if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() },
        };
        Ok(runs.into_iter().map(join).collect())
    }
}
