//! Keeps a server from starting on a store that has gone back in time.
//!
//! An older copy of a whole store looks from inside like one whose servers have merely stopped. So a server
//! notes on its own disk the last record that it has appended to each log, its **high-water mark**, and
//! refuses a store that lacks one. The note is never needed: a server that has none, or an old one, starts
//! as any other. No reply waits for it either, so that a slow local disk slows nothing down.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use baton_protocol::{Identity, ShardId, Sites};
use baton_shard::{Claim, LOG_GAP_MAX, place_of_record, record_key};
use baton_store::{Store, StoreError};
use futures::TryStreamExt;

use crate::{objects, ownership};

/// A mark that finds no room is dropped. The next heartbeat brings a later one.
const QUEUED_MAX: usize = 4096;
const SYNC_GAP: Duration = Duration::from_secs(1);

/// The note has a number for each shard: one more than the position of its last record, or zero.
pub struct HighWater {
    path: PathBuf,
    marks: SyncSender<(ShardId, u64)>,
}

impl HighWater {
    pub fn new(dir: &Path, identity: &Identity, server: &str) -> io::Result<HighWater> {
        // A copy at another site is a file system of its own. The number of a disk may change at a restart.
        let site = identity.sites.metadata.split(Sites::DISK).next();
        let place = xxhash_rust::xxh3::xxh3_64(&baton_protocol::codec::encode(&(site, server)));
        let path = dir.join(format!("{:016x}-{place:016x}", identity.id));
        let ((marks, queue), note) = (sync_channel(QUEUED_MAX), path.clone());
        std::thread::Builder::new().name("high-water".into()).spawn(move || {
            if let Err(why) = keep(&note, queue) {
                tracing::warn!(
                    "cannot write {}: {why}. After a restart, this server will not know an older \
                     copy of the store from its original",
                    note.display()
                );
            }
        })?;
        Ok(HighWater { path, marks })
    }

    /// The store has taken this record.
    pub fn raise(&self, mark: (ShardId, u64)) {
        let _ = self.marks.try_send(mark);
    }

    pub async fn refuse_an_older_store(&self, store: &dyn Store, url: &str) -> anyhow::Result<()> {
        let path = self.path.display();
        if !self.path.exists() {
            return Ok(());
        }
        let note = fs::read(&self.path).with_context(|| format!("cannot read {path}"))?;
        for (shard, mark) in (0..ShardId::LIMIT).map(ShardId).zip(note.as_chunks().0) {
            let Some(position) = u64::from_le_bytes(*mark).checked_sub(1) else { continue };
            ensure!(
                !lacks(store, shard, position).await?,
                "{url} lacks {}, which this server has stored there and noted in {path}: the log's \
                 end is lost, or the metadata is an older copy. Check this machine's CEPH_CONF, \
                 AWS_ENDPOINT or disks or, to give up all that is newer, run `baton adopt`",
                record_key(shard, position)
            );
        }
        Ok(())
    }
}

fn keep(note: &Path, marks: Receiver<(ShardId, u64)>) -> io::Result<()> {
    note.parent().map(fs::create_dir_all).transpose()?;
    let file = File::options().write(true).create(true).truncate(false).open(note)?;
    let mut synced = Instant::now();
    for (shard, position) in marks {
        file.write_all_at(&(position + 1).to_le_bytes(), 8 * u64::from(shard.0))?;
        if synced.elapsed() >= SYNC_GAP {
            file.sync_data()?;
            synced = Instant::now();
        }
    }
    Ok(())
}

/// Finds a backup that was copied on top of a store whose logs have been trimmed since. A replay notices that
/// by the records which trimming spares, but the releases before level 14 did not all spare any.
pub async fn refuse_stranded_records(store: &dyn Store, url: &str) -> anyhow::Result<()> {
    let (mut logs, mut listing) = (BTreeMap::<_, BTreeSet<u64>>::new(), store.list("log/"));
    while let Some(listed) = listing.try_next().await? {
        if let Some((shard, position)) = place_of_record(&listed.key) {
            logs.entry(shard).or_default().insert(position);
        }
    }
    for (shard, records) in logs {
        let neighbours = records.iter().zip(records.iter().skip(1));
        for (_, &later) in neighbours.filter(|(earlier, later)| *later - *earlier > LOG_GAP_MAX + 1)
        {
            // Most such gaps are trimmed, and a listing may also miss what is being appended.
            let mut is_stranded = true;
            for position in later - LOG_GAP_MAX - 1..later {
                is_stranded = is_stranded && lacks(store, shard, position).await?;
            }
            ensure!(
                !is_stranded,
                "a log in {url} breaks off before {}, and later records are there. If a backup has \
                 been copied over this store, empty the store and put the backup in again",
                record_key(shard, later)
            );
        }
    }
    Ok(())
}

/// Whether the record is missing, and not because it has been trimmed. A log that is damaged, or that we may
/// not read, is left to its shard, which will not serve it.
async fn lacks(store: &dyn Store, shard: ShardId, position: u64) -> anyhow::Result<bool> {
    let look = async {
        // In this order, since a claim tells of a checkpoint before the records behind that are deleted.
        let is_there = ownership::has(store, &record_key(shard, position)).await?;
        let claim = objects::get::<Claim>(store, &Claim::key(shard)).await?;
        anyhow::Ok(!is_there && claim.is_none_or(|(claim, _)| claim.replay_from() <= position))
    };
    match look.await {
        Err(why) if !matches!(why.downcast_ref(), Some(StoreError::Unavailable(_))) => Ok(false),
        outcome => outcome,
    }
}
