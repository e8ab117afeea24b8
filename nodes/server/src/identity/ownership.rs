//! Pairs metadata with its data store.
//!
//! Any other metadata would take the blocks for garbage, and delete them. That includes a copy of
//! the right metadata, which has the same superblock but lacks whatever was written since. So
//! `data/owner` names the place of the metadata as well. A copy that is put back in that very place
//! is caught by its site, or if it is written over the original, by the shards' anchors. If
//! those are written over too, the later records of the logs are left to show it.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use baton_protocol::{Identity, ShardId, Sites};
use baton_store::{Condition, Owner, Store, StoreError, StoreOp, StoreReply};

use crate::stored::{self, Superblock, superblock};

/// A formatted store, whose two halves belong together.
pub struct FileSystem {
    pub store: Arc<dyn Store>,
    pub superblock: Superblock,
    pub identity: Identity,
}

impl FileSystem {
    pub async fn open(url: &str) -> anyhow::Result<FileSystem> {
        let (store, sites) = baton_store::locate(url).await?;
        let superblock = Superblock::read(&*store, url).await?;
        check(&*store, superblock.id, url).await?;
        // Our blocks would be in the copy, and everybody else's in the original.
        ensure!(
            sites.moved_since(&superblock.sites) != [false, true],
            "the data store in {url} is a copy: here it leads to {}, and file system {:016x} has its \
             blocks in {}. Check this machine's CEPH_CONF, AWS_ENDPOINT or disks or, if they have \
             moved for good, run `baton adopt`",
            sites.data,
            superblock.id,
            superblock.sites.data
        );
        Ok(FileSystem { store, identity: Identity { id: superblock.id, sites }, superblock })
    }

    /// Says so if the metadata is a copy at its original's URL, while the data store is no copy.
    /// Then no shard may run.
    pub fn copied_metadata(&self) -> Option<String> {
        let (here, original) = (&self.identity.sites, &self.superblock.sites);
        (here.moved_since(original) == [true, false]).then(|| {
            format!(
                "the metadata in {} is a copy of that in {}, and serving it would delete the \
                 original's blocks. To make it the original for good, run `baton adopt`",
                here.metadata, original.metadata
            )
        })
    }

    /// `format` has probed the store, but a bucket may since have moved to a server that ignores
    /// conditions. One that cannot be tried now is tried before it gets a conditional write.
    pub(crate) async fn check_conditions(&self) -> anyhow::Result<()> {
        let Sites { metadata, data } = &self.identity.sites;
        for (key, site) in [(superblock::KEY, metadata), (Owner::KEY, data)] {
            match self.store.flaw(key).await {
                Ok(Some(flaw)) => bail!("{site}: {flaw}"),
                Err(error @ StoreError::Unavailable(_)) => return Err(error.into()),
                Ok(None) | Err(_) => {}
            }
        }
        Ok(())
    }

    pub(crate) fn has_moved_whole(&self) -> bool {
        self.identity.sites.moved_since(&self.superblock.sites) == [true; 2]
    }

    /// Once both halves are served at new sites, those are the ones that a copy is told from.
    pub(crate) async fn settle(&self) -> anyhow::Result<()> {
        let sites = self.identity.sites.clone();
        if !self.has_moved_whole() {
            return Ok(());
        }
        // Another server, or `adopt`, may have been first.
        if let Some((found, version)) = stored::get(&*self.store, superblock::KEY).await?
            && self.superblock == found
        {
            let settled = Superblock { sites, is_unadopted: true, ..found };
            let when = Condition::Matches(version);
            // A store that is full must still be served. The next start tries again.
            let written = stored::put(&*self.store, superblock::KEY, &settled, when).await;
            if let Err(error @ StoreError::Unavailable(_)) = written {
                return Err(error.into());
            }
        }
        Ok(())
    }

    /// For revoking a credential and the like, which a lost superblock or owner must not hold up.
    pub async fn open_even_if_damaged(url: &str) -> anyhow::Result<Arc<dyn Store>> {
        let store = baton_store::open(url).await?;
        if let (Ok(Some(superblock)), Ok(Some(_))) =
            (Superblock::find(&*store).await, find(&*store).await)
        {
            check(&*store, superblock.id, url).await?;
        }
        Ok(store)
    }
}

pub async fn find(store: &dyn Store) -> anyhow::Result<Option<Owner>> {
    Ok(stored::get(store, Owner::KEY).await?.map(|(owner, _)| owner))
}

/// What the data store of this superblock says, if its metadata is at `url`.
pub fn owner_for(superblock: &Superblock, url: &str, earlier: Vec<u64>) -> anyhow::Result<Owner> {
    Ok(Owner {
        id: superblock.id,
        generation: superblock.generation,
        metadata: baton_store::separate_metadata(url)?,
        metadata_site: superblock.sites.metadata.clone(),
        earlier,
    })
}

/// Makes a new file system the owner, unless the data store has one.
pub async fn found(store: &dyn Store, superblock: &Superblock, url: &str) -> anyhow::Result<()> {
    let owner = owner_for(superblock, url, Vec::new())?;
    match stored::put(store, Owner::KEY, &owner, Condition::Absent).await {
        Ok(()) | Err(StoreError::Lost) => {}
        Err(error) => return Err(error.into()),
    }
    match find(store).await? {
        Some(found) if found == owner => Ok(()),
        found => bail!(taken(url, found.map_or(0, |it| it.id))),
    }
}

/// `Ok` if no file system uses the data store, but perhaps the one whose format was interrupted.
pub async fn check_vacant(store: &dyn Store, begun: Option<u64>, url: &str) -> anyhow::Result<()> {
    match find(store).await? {
        Some(owner) => ensure!(Some(owner.id) == begun, taken(url, owner.id)),
        None => ensure!(
            !has(store, &baton_shard::log_end_copy_key(ShardId(0))).await?,
            "another file system, whose {} is lost, keeps its data in {url}; give each a store of its own",
            Owner::KEY
        ),
    }
    Ok(())
}

fn taken(url: &str, id: u64) -> String {
    format!("another file system, {id:016x}, keeps its data in {url}; give each a store of its own")
}

/// `Ok` unless a half of the store is the opposite half of a file system other than these.
pub async fn check_halves(url: &str, ours: &[u64]) -> anyhow::Result<()> {
    let Some([metadata, data]) = baton_store::open_halves(url).await? else { return Ok(()) };
    let is_foreign = |id: &u64| !ours.contains(id);
    if let Some(id) = find(&*metadata).await?.map(|it| it.id).filter(is_foreign) {
        bail!(taken(&format!("the metadata store of {url}"), id));
    }
    if let Some(id) = Superblock::find(&*data).await?.map(|it| it.id).filter(is_foreign) {
        bail!(
            "another file system, {id:016x}, keeps its metadata in the data store of {url}; \
             give each a store of its own"
        );
    }
    Ok(())
}

pub async fn has(store: &dyn Store, key: &str) -> Result<bool, StoreError> {
    Ok(stored::execute(store, StoreOp::Get { key: key.into() }).await? != StoreReply::Missing)
}

/// `Ok` if the metadata at `url` is what the data store at `url` belongs to.
async fn check(store: &dyn Store, id: u64, url: &str) -> anyhow::Result<()> {
    let owner = find(store).await?.with_context(|| {
        format!(
            "the data store in {url} is not this file system's: give the URL that was formatted \
             or, if only its {} is lost, run `baton adopt`",
            Owner::KEY
        )
    })?;
    let place = owner.metadata.as_deref().unwrap_or("the data store itself");
    ensure!(
        owner.id == id || owner.earlier.contains(&id),
        "the data store in {url} is not this file system's: the metadata is that of {id:016x}, and \
         the blocks are those of {:016x}, whose metadata is in {place}; give the URL that was formatted",
        owner.id
    );
    ensure!(
        owner.id == id && owner.metadata == baton_store::separate_metadata(url)?,
        "the metadata in {url} is a copy, of file system {id:016x}: its blocks belong to {:016x} in \
         {place}, and serving the copy would delete them. For a drill, copy the data store too. To \
         make the copy the original for good, run `baton adopt`",
        owner.id
    );
    Ok(())
}
