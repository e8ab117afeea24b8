//! What a server that starts can tell of its store from the notes on its machine.

use std::path::Path;

use anyhow::{bail, ensure};
use baton_protocol::ShardId;
use baton_shard::{Claim, Mark, record_key};
use baton_store::{Store, StoreError};

use super::comparison::{Comparison, Verdict};
use super::notes::{Folder, Note, PlainNote};
use super::{HighWater, stranded};
use crate::identity::FileSystem;
use crate::stored::{self, Roster};

pub const UNVOUCHED: &str = "this machine has no note of how far the store's logs have come, so it \
    cannot tell the store from an older copy. Start a server that has kept its --state-dir or, if you \
    know that the store is the newest, give --trust-store once. For a copy, run `baton adopt`";

pub struct Evidence {
    url: String,
    folder: Folder,
    notes: Vec<Note>,
    plain: Option<PlainNote>,
    /// Those of the other sites to which this URL has led this server. One may have been only a trial, so they
    /// keep nobody else from serving this one.
    elsewhere: Vec<Note>,
    earlier_ids: Vec<u64>,
}

impl Evidence {
    pub fn read(
        dir: &Path,
        file_system: &FileSystem,
        url: &str,
        server: &str,
    ) -> anyhow::Result<Evidence> {
        let folder = Folder::new(dir, &file_system.identity, url, server);
        let notes = folder.read()?;
        // A whole copy at a new site is a file system of its own, unless it has taken its original's place.
        let is_new = !notes.iter().any(|it| it.has_our_site && it.has_our_name);
        // No shard runs on half a copy, and each says why.
        let is_whole = file_system.copied_metadata().is_none();
        let has_taken_over = file_system.has_moved_whole() || is_new && is_whole;
        let was_ours = |it: &Note| it.has_our_url && it.has_our_name && !it.is_its_server_running();
        let (notes, mut elsewhere): (Vec<_>, Vec<_>) =
            notes.into_iter().partition(|it| it.has_our_site || has_taken_over && was_ours(it));
        elsewhere.retain(|it| is_whole && was_ours(it));
        let plain = PlainNote::read(dir, &file_system.identity, server)?.filter(|_| is_new);
        let earlier_ids = file_system.superblock.earlier.clone();
        Ok(Evidence { url: url.into(), folder, notes, plain, elsewhere, earlier_ids })
    }

    pub fn has_a_note(&self) -> bool {
        !self.notes.is_empty() || self.plain.is_some()
    }

    /// Whether nobody else need vouch for the store. Nobody can have a note of one that has not been served since
    /// it was formatted, adopted or moved.
    pub async fn suffices(&self, file_system: &FileSystem) -> anyhow::Result<bool> {
        if self.has_a_note() || file_system.has_moved_whole() {
            return Ok(true);
        }
        let FileSystem { store, superblock, .. } = file_system;
        // No shard runs on half a copy, and each says why.
        if file_system.copied_metadata().is_some() {
            return Ok(true);
        }
        for shard in Roster::read(&**store).await?.shards() {
            match stored::get::<Claim>(&**store, &Claim::key(shard)).await {
                Ok(None) => {}
                Ok(Some((claim, _))) if claim.term >> 32 < superblock.generation => {}
                Err(error) if error.is::<StoreError>() => return Err(error),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Fails if the store lacks what this very server has stored. Any other mark stops only its own shard, once
    /// the server runs. A log that we may not read is left to its shard too.
    pub async fn refuse_an_older_store(&self, file_system: &FileSystem) -> anyhow::Result<()> {
        self.refuse_an_earlier_generation(file_system.identity.id)?;
        // Such a copy names no keepers, so none would be asked.
        let of_keepers = self.folder.note_of_keepers();
        if of_keepers.exists() {
            self.stop_those_that_know_less(file_system).await;
            bail!(
                "{} is an older copy, from before the file system had keepers, as {} shows. Check this \
                 machine's CEPH_CONF, AWS_ENDPOINT or disks or, to give up all that is newer, run `baton adopt`",
                self.url,
                of_keepers.display()
            );
        }
        let (store, mut lacks) = (&*file_system.store, Vec::new());
        for note in self.notes.iter().filter(|it| it.has_our_name) {
            let own = Vec::from_iter(note.marks.iter().copied().filter(|it| it.1.fence.is_some()));
            lacks.extend(first_missing(store, &own).await?.map(|it| (it, note.path.display())));
        }
        if let Some(PlainNote { path, records }) = &self.plain {
            for &(shard, position) in records {
                if stranded::lacks(store, shard, position).await? {
                    lacks.push((record_key(shard, position), path.display()));
                }
            }
        }
        let Some((record, path)) = lacks.first() else {
            return self.refuse_an_earlier_site(store).await;
        };
        self.stop_those_that_know_less(file_system).await;
        bail!(
            "{} lacks {record}, which this server has stored there and noted in {path}: the log's end \
             is lost, or the metadata is an older copy. Check this machine's CEPH_CONF, AWS_ENDPOINT \
             or disks or, to give up all that is newer, run `baton adopt`",
            self.url
        )
    }

    /// Such servers may be running, or start later.
    async fn stop_those_that_know_less(&self, FileSystem { store, superblock, .. }: &FileSystem) {
        self.high_water().review(&**store, superblock.leases.read).await;
    }

    fn refuse_an_earlier_generation(&self, id: u64) -> anyhow::Result<()> {
        let found = self.folder.tombstones(id).into_iter().filter(|it| it.exists());
        let found = Vec::from_iter(found.map(|it| it.display().to_string()));
        ensure!(
            found.is_empty(),
            "{} is from before an adoption, which this server has seen there. Check this machine's \
             CEPH_CONF, AWS_ENDPOINT or disks or, to give up all that is newer, run `baton adopt`. \
             If that adoption was only a drill on a copy, delete {}",
            self.url,
            found.join(" and ")
        );
        Ok(())
    }

    async fn refuse_an_earlier_site(&self, store: &dyn Store) -> anyhow::Result<()> {
        for note in &self.elsewhere {
            if let Some(record) = first_missing(store, &note.marks).await? {
                bail!(
                    "{} is from before a move: it lacks {record}, which this server has seen in \
                     another store at that URL. Check this machine's CEPH_CONF, AWS_ENDPOINT or \
                     disks. If that other store was only a trial, delete {}",
                    self.url,
                    note.path.display()
                );
            }
        }
        Ok(())
    }

    fn high_water(&self) -> HighWater {
        HighWater::knowing(self.notes.iter().flat_map(|it| it.marks.iter().copied()))
    }

    /// From now on this machine has a note, and so vouches for the store.
    pub fn accept(&self) -> HighWater {
        let folder = self.folder.apart_from_a_running_namesake();
        let writer = folder.begin_writing();
        if let Err(why) = self.earlier_ids.iter().try_for_each(|id| folder.mark_replaced(*id)) {
            tracing::warn!("cannot note in --state-dir which stores this one has replaced: {why}");
        }
        self.high_water().noting_with(writer, folder.note_of_keepers())
    }
}

/// The key of a record that a mark tells of, and that the store lacks.
async fn first_missing(
    store: &dyn Store,
    marks: &[(ShardId, Mark)],
) -> Result<Option<String>, StoreError> {
    for &(shard, mark) in marks {
        match (Comparison { store, shard, mark }).verdict().await {
            Err(error @ StoreError::Unavailable(_)) => return Err(error),
            Ok(Verdict::Reached) | Err(_) => {}
            Ok(_) => return Ok(Some(record_key(shard, mark.position - 1))),
        }
    }
    Ok(None)
}
