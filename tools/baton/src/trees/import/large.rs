//! Copies a file that is too large to be born whole.
//!
//! Nothing that is in a copy already is believed. It is kept as far as it equals the source.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use baton_client::{Access, Client, Error, File, Part};
use baton_protocol::codec::Damaged;
use baton_protocol::{AttrChange, Id, Inode, Kind, WINDOW, XattrMode};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::source::{Attrs, Data, Directory, Item, blocking};

/// The copy is synced and verified after this many pieces, of up to a window each.
const STRETCH: usize = 256;
const READS_AT_ONCE: usize = 8;
/// For data that has been read and is not yet with the client, or is being compared.
const MEMORY: usize = 128 << 20;

pub struct Copier {
    pub client: Client,
    /// Stored so far.
    pub bytes: AtomicU64,
    reads_back: bool,
    memory: Semaphore,
}

/// A file that is being copied, with the attributes that it had when it was listed.
#[derive(Clone, Copy)]
pub struct Original<'a> {
    pub data: &'a Arc<dyn Data>,
    pub attrs: &'a Attrs,
}

struct Piece {
    offset: u64,
    len: usize,
    hash: blake3::Hash,
}

/// Some stores answer for an object that they have lost a part of as if they refused.
fn is_unreadable(error: &Error) -> bool {
    match error {
        Error::Damaged { why, .. } => !matches!(why, Damaged::Newer(_)),
        error => matches!(error, Error::Store(_)),
    }
}

impl Copier {
    pub fn new(client: Client, reads_back: bool) -> Copier {
        Copier { client, reads_back, bytes: 0.into(), memory: Semaphore::new(MEMORY) }
    }

    /// For a window at most.
    pub async fn room(&self, bytes: u64) -> Result<SemaphorePermit<'_>> {
        Ok(self.memory.acquire_many(bytes.min(WINDOW) as u32).await?)
    }

    pub async fn open(dir: &Arc<dyn Directory>, item: &Item) -> Result<Arc<dyn Data>> {
        let (dir, item) = (dir.clone(), item.clone());
        blocking(move || dir.open(&item)).await
    }

    /// Copies the data that it lacks.
    pub async fn fill(&self, original: Original<'_>, copy: &File) -> Result<()> {
        let mut offset = 0;
        if copy.attr().await?.value.size > 0 {
            offset = self.equal_up_to(original, copy).await?;
            copy.setattr(AttrChange { size: Some(offset), ..AttrChange::default() }).await?;
        }
        let mut pieces = Vec::new();
        loop {
            offset = self.have_the_store_copy(original, offset, copy).await?;
            let Some((piece, data, room)) = self.next_piece(original, offset).await? else {
                break;
            };
            copy.write(piece.offset, data).await?;
            drop(room);
            self.bytes.fetch_add(piece.len as u64, Relaxed);
            offset = piece.offset + piece.len as u64;
            pieces.push(piece);
            if pieces.len() == STRETCH {
                self.verify(copy, std::mem::take(&mut pieces)).await?;
            }
        }
        self.verify(copy, pieces).await
    }

    /// Goes on for as long as the store can, and returns how far it has come.
    async fn have_the_store_copy(
        &self,
        original: Original<'_>,
        mut offset: u64,
        copy: &File,
    ) -> Result<u64> {
        while offset < original.attrs.len() {
            let (source, version) = (original.data.clone(), original.attrs.version);
            let Some(excerpt) = blocking(move || source.next_excerpt(offset, version)).await?
            else {
                break;
            };
            let start = excerpt.range.start;
            let mut data = excerpt.extents.clone();
            let end = start + copy.put(start, Part::Excerpt(excerpt)).await?;
            if end == start {
                break;
            }
            data.retain(|it| it.offset < end);
            self.bytes.fetch_add(data.iter().map(|it| it.len).sum(), Relaxed);
            offset = end;
        }
        Ok(offset)
    }

    async fn next_piece(
        &self,
        original: Original<'_>,
        offset: u64,
    ) -> Result<Option<(Piece, Bytes, SemaphorePermit<'_>)>> {
        if offset >= original.attrs.len() {
            return Ok(None);
        }
        let room = self.room(original.attrs.len() - offset).await?;
        let (source, version) = (original.data.clone(), original.attrs.version);
        let describe = |(offset, data): (u64, Bytes)| {
            (Piece { offset, len: data.len(), hash: blake3::hash(&data) }, data)
        };
        let read = blocking(move || Ok(source.next_data(offset, version)?.map(describe)));
        Ok(read.await?.map(|(piece, data)| (piece, data, room)))
    }

    async fn verify(&self, copy: &File, pieces: Vec<Piece>) -> Result<()> {
        copy.sync().await?;
        let check = |piece| async move {
            ensure!(self.has(copy, &piece).await?, "its copy reads back differently");
            Ok(())
        };
        let checks = futures::stream::iter(if self.reads_back { pieces } else { Vec::new() });
        checks.map(check).buffer_unordered(READS_AT_ONCE).try_collect().await
    }

    async fn has(&self, copy: &File, piece: &Piece) -> Result<bool> {
        let (_room, mut hasher) = (self.room(piece.len as u64).await?, blake3::Hasher::new());
        copy.read_pieces(piece.offset, piece.len)
            .await?
            .iter()
            .for_each(|it| _ = hasher.update(it));
        Ok(hasher.finalize() == piece.hash)
    }

    /// An old copy may have lost a block, and is then as much in need of replacing as one that differs.
    async fn still_has(&self, copy: &File, piece: &Piece) -> Result<bool> {
        match self.has(copy, piece).await {
            Err(error) if error.downcast_ref().is_some_and(is_unreadable) => Ok(false),
            verdict => verdict,
        }
    }

    /// Compares every byte of two files of one size.
    pub async fn is_equal(&self, original: Original<'_>, copy: Id) -> Result<bool> {
        let copy = self.client.open(copy, Access::Read);
        Ok(self.equal_up_to(original, &copy).await? == original.attrs.len())
    }

    /// Where the first piece or hole begins that the copy has not.
    async fn equal_up_to(&self, original: Original<'_>, copy: &File) -> Result<u64> {
        let mut offset = 0;
        loop {
            let piece = self.next_piece(original, offset).await?.map(|(piece, ..)| piece);
            let hole_ends = piece.as_ref().map_or(original.attrs.len(), |it| it.offset);
            while offset < hole_ends {
                offset = match copy.seek_data(offset).await {
                    Err(Error::NoData) => hole_ends,
                    found => found?.min(hole_ends),
                };
                let len = WINDOW.min(hole_ends - offset) as usize;
                let zeros = Piece { offset, len, hash: blake3::hash(&vec![0; len]) };
                if !self.still_has(copy, &zeros).await? {
                    return Ok(offset);
                }
                offset += len as u64;
            }
            match piece {
                Some(piece) if self.still_has(copy, &piece).await? => offset += piece.len as u64,
                _ => return Ok(offset),
            }
        }
    }

    /// Gives a copy, which is now as `old` says, the attributes of its source, and checks that it has them.
    pub async fn give_attrs(&self, id: Id, old: &Inode, source: &Attrs) -> Result<()> {
        let new = &source.new;
        let missing = new.xattrs.iter().filter(|it| !old.xattrs.contains(it));
        let extra =
            source.xattrs_of(old).filter(|(name, _)| new.xattrs.iter().all(|it| it.0 != name));
        let mut xattrs = Vec::from_iter(extra.map(|it| (it.0.clone(), None, XattrMode::Any)));
        xattrs.extend(missing.cloned().map(|(name, value)| (name, Some(value), XattrMode::Any)));
        let last = AttrChange {
            mode: Some(new.mode),
            uid: Some(new.uid).filter(|it| *it != old.uid),
            gid: Some(new.gid).filter(|it| *it != old.gid),
            size: Some(source.len()).filter(|it| new.kind == Kind::File && *it != old.size),
            atime: Some(source.atime),
            mtime: Some(source.version.mtime),
            xattr: xattrs.pop(),
            ..AttrChange::default()
        };
        for xattr in xattrs {
            self.client
                .setattr(id, AttrChange { xattr: Some(xattr), ..Default::default() })
                .await?;
        }
        let now = self.client.setattr(id, last).await?;
        ensure!(
            now.is_some_and(|it| source.matches(&it.value)),
            "its copy does not have its attributes"
        );
        Ok(())
    }
}
