//! Copies a file that is too large to be born whole.
//!
//! Nothing that is in a copy already is believed. It is kept as far as it equals the source.

use std::num::Wrapping;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use baton_client::{Access, Client, Error, File, Part};
use baton_protocol::codec::Damaged;
use baton_protocol::{AttrChange, Id, Inode, Kind, WINDOW, XattrMode};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::source::{Attrs, Data, Directory, Item, Touched, blocking};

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
    sum: Sum,
}

/// Stands for some bytes and their places. Those of a file's pieces add up to the same, whichever zeros are holes.
type Sum = Wrapping<u64>;

fn sum_of(offset: u64, data: &[u8]) -> Sum {
    const ZEROS: [u8; 512] = [0; _];
    let sectors = data.chunks(ZEROS.len()).zip((offset..).step_by(ZEROS.len()));
    let sectors = sectors.filter(|(it, _)| **it != ZEROS[..it.len()]);
    sectors.map(|(it, offset)| Wrapping(xxh3_64_with_seed(it, offset))).sum()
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
        let (mut offset, mut sum) = (0, Sum::default());
        if copy.attr().await?.value.size > 0 {
            (offset, sum) = self.equal_up_to(original, copy).await?;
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
            (offset, sum) = (piece.offset + piece.len as u64, sum + piece.sum);
            pieces.push(piece);
            if pieces.len() == STRETCH {
                self.verify(copy, std::mem::take(&mut pieces)).await?;
            }
        }
        tokio::try_join!(self.verify(copy, pieces), self.read_again(original, sum)).map(drop)
    }

    /// If two readings agree, the file had those bytes at one moment, which is between them.
    async fn read_again(&self, original: Original<'_>, first: Sum) -> Result<()> {
        if !original.data.can_change_unnoticed() {
            return Ok(());
        }
        let (mut offset, mut second) = (0, Sum::default());
        let describe = |offset, data: Bytes| (offset + data.len() as u64, sum_of(offset, &data));
        while let Some(((end, sum), _)) = self.next(original, offset, describe).await? {
            (offset, second) = (end, second + sum);
        }
        ensure!(first == second, Touched);
        Ok(())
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
        let describe = |offset, data: Bytes| {
            let (hash, sum) = (blake3::hash(&data), sum_of(offset, &data));
            (Piece { offset, len: data.len(), hash, sum }, data)
        };
        let next = self.next(original, offset, describe).await?;
        Ok(next.map(|((piece, data), room)| (piece, data, room)))
    }

    /// What `describe` makes of the first data from `offset` on, and of where that starts.
    async fn next<T: Send + 'static>(
        &self,
        original: Original<'_>,
        offset: u64,
        describe: fn(u64, Bytes) -> T,
    ) -> Result<Option<(T, SemaphorePermit<'_>)>> {
        if offset >= original.attrs.len() {
            return Ok(None);
        }
        let room = self.room(original.attrs.len() - offset).await?;
        let (source, version) = (original.data.clone(), original.attrs.version);
        let read = move || Ok(source.next_data(offset, version)?.map(|it| describe(it.0, it.1)));
        Ok(blocking(read).await?.map(|it| (it, room)))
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
        Ok(self.equal_up_to(original, &copy).await?.0 == original.attrs.len())
    }

    /// Where the first piece or hole begins that the copy has not, and the sum of what comes before.
    async fn equal_up_to(&self, original: Original<'_>, copy: &File) -> Result<(u64, Sum)> {
        let (mut offset, mut sum) = (0, Sum::default());
        loop {
            let piece = self.next_piece(original, offset).await?.map(|(piece, ..)| piece);
            let hole_ends = piece.as_ref().map_or(original.attrs.len(), |it| it.offset);
            while offset < hole_ends {
                offset = match copy.seek_data(offset).await {
                    Err(Error::NoData) => hole_ends,
                    found => found?.min(hole_ends),
                };
                let len = WINDOW.min(hole_ends - offset) as usize;
                let zeros =
                    Piece { offset, len, hash: blake3::hash(&vec![0; len]), sum: Sum::default() };
                if !self.still_has(copy, &zeros).await? {
                    return Ok((offset, sum));
                }
                offset += len as u64;
            }
            match piece {
                Some(piece) if self.still_has(copy, &piece).await? => {
                    (offset, sum) = (offset + piece.len as u64, sum + piece.sum);
                }
                _ => return Ok((offset, sum)),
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
