//! Turns the portions of a walk into one batch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::Result;
use baton_client::Client;
use baton_protocol::Id;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use crate::format::{Item, Link, Position};
use crate::run::Progress;
use crate::tree::Tree;
use crate::update::Updates;
use crate::vault::{Batch, Full};
use crate::walk::{Portion, Window};
use crate::window::Draft;

/// For the bytes of files that are on their way.
const MEMORY: usize = 96 << 20;
/// What the smallest window takes of that.
const SHARE_MIN: usize = MEMORY / 128;
/// For the keys of one batch.
const BATCH_BYTES: usize = 64 << 20;

pub struct Copier {
    client: Client,
    progress: Arc<Progress>,
    portions: mpsc::Receiver<Portion>,
    /// The first of the next batch.
    held: Option<Portion>,
    memory: Arc<Semaphore>,
}

#[derive(Default)]
pub struct Filled {
    pub updates: Updates,
    /// The files of which the source could not give some bytes. It cannot either once the snapshot has been deleted.
    pub unread: BTreeSet<Id>,
    pub has_stripes: bool,
}

struct Copied {
    item: Item,
    unread: Option<Id>,
}

impl Filled {
    fn add(&mut self, Copied { item, unread }: Copied) {
        self.updates.puts.push(item);
        self.unread.extend(unread);
    }
}

impl Copier {
    pub fn new(
        client: Client,
        progress: Arc<Progress>,
        portions: mpsc::Receiver<Portion>,
    ) -> Copier {
        Copier { client, progress, portions, held: None, memory: Semaphore::new(MEMORY).into() }
    }

    /// Where the last batch has stopped. `None` if the walk had ended, which it also does when it fails.
    pub fn next(&self) -> Option<Position> {
        self.held.as_ref().map(|it| it.start)
    }

    /// Stores the bytes that the tree lacks, and returns the changes to its keys.
    pub async fn fill(
        &mut self,
        batch: &Arc<Batch>,
        root: Option<Link>,
        until: Instant,
    ) -> Result<Filled> {
        let mut copies = JoinSet::new();
        let outcome = self.fill_by(&mut copies, batch, root, until).await;
        // Writes that are under way can take even the room that a store keeps for the head.
        if outcome.as_ref().is_err_and(|it| it.is::<Full>()) {
            while copies.join_next().await.is_some() {}
        }
        outcome
    }

    async fn fill_by(
        &mut self,
        copies: &mut JoinSet<Result<Copied>>,
        batch: &Arc<Batch>,
        root: Option<Link>,
        until: Instant,
    ) -> Result<Filled> {
        let (mut filled, mut bytes) = (Filled::default(), 0);
        while let Some(portion) = match self.held.take() {
            None => self.portions.recv().await,
            held => held,
        } {
            if bytes > BATCH_BYTES || bytes > 0 && Instant::now() >= until {
                self.held = Some(portion);
                break;
            }
            bytes += portion.bytes();
            self.progress.inodes.fetch_add(portion.inodes, Relaxed);
            filled.has_stripes |=
                matches!(portion.start, Position::Directory { home } if home.is_striped());
            filled.updates.puts.extend(portion.updates.puts);
            filled.updates.cleared.extend(portion.updates.cleared);
            if let Some(window) = portion.window {
                let len = window.extents.iter().map(|it| it.len as usize).sum::<usize>();
                let room =
                    self.memory.clone().acquire_many_owned(len.max(SHARE_MIN) as u32).await?;
                let (client, batch, progress) =
                    (self.client.clone(), batch.clone(), self.progress.clone());
                copies.spawn(async move {
                    let _room = room;
                    copy(&client, &batch, root, window, &progress).await
                });
            }
            while let Some(copied) = copies.try_join_next() {
                filled.add(copied??);
            }
        }
        while let Some(copied) = copies.join_next().await {
            filled.add(copied??);
        }
        Ok(filled)
    }
}

async fn copy(
    client: &Client,
    batch: &Batch,
    root: Option<Link>,
    Window { key, file, extents }: Window,
    progress: &Progress,
) -> Result<Copied> {
    let old = Tree { vault: &batch.vault, root }.get(key.clone()).await?;
    let draft = Draft::new(&extents, old.as_ref())?;
    if draft.wanted.is_empty() {
        return Ok(Copied { item: draft.finish(key, None), unread: None });
    }
    let Some(bytes) = client.read_past_extents(file, &draft.wanted).await?.map(|it| it.concat())
    else {
        return Ok(Copied { item: draft.finish_without(key), unread: Some(file) });
    };
    let (len, link) = (bytes.len() as u64, batch.write(bytes.into()).await?);
    progress.file_bytes.fetch_add(len, Relaxed);
    Ok(Copied { item: draft.finish(key, Some(link)), unread: None })
}
