//! `baton adopt`: makes a copy a file system of its own.
//!
//! It gets a new id, so that no process of the original works with it, and a new authority, so that
//! no credential is good for both. Its generation rises, so that it draws no number that was drawn
//! in the past that it gives up.
//!
//! It deletes no key that is used again, since a deletion may reach the store at any later time. The
//! notes of how far the logs had come stay, and the new generation makes them void.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use baton_net::security::Authority;
use baton_protocol::{Identity, ShardId, Sites};
use baton_shard::{Claim, Index, Inventory};
use baton_store::{Condition, Owner, Store, StoreError, StoreOp, StoreReply};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};

use crate::identity::{guard, namesakes, ownership};
use crate::stored::logs::name_shards;
use crate::stored::{self, Object, Roster, Superblock, credentials};

const EARLIER_MAX: usize = 1024;
const LOST_SHOWN: usize = 8;
const AT_ONCE: usize = 32;
/// Far more than a log has between two checkpoints.
const GAP_MAX: u64 = 1 << 16;

/// What only the operator can vouch for, or give up.
pub struct Consent {
    /// A backup that was put in its original's very place is the same as a stopped original.
    pub is_in_place: bool,
    /// Metadata that lacks some of its own objects would take the blocks of older files for garbage too.
    pub may_be_incomplete: bool,
    /// Metadata whose servers did not stop cleanly may lack changes that were synced before it was copied.
    pub may_be_unclean: bool,
}

/// Makes the metadata at `url` the owner of the data store at `url`, however old the metadata is.
/// Its servers will delete every block that it does not know of. If this refuses, it has changed
/// nothing, and if it is interrupted, it can be run again.
pub async fn adopt(url: &str, consent: Consent) -> anyhow::Result<()> {
    let Consent { is_in_place, may_be_incomplete, may_be_unclean } = consent;
    let (store, sites) = baton_store::locate(url).await?;
    let store = &*store;
    // Each is later swapped for the state that it has now, so that a slower `adopt` cannot undo a quicker one.
    let [its_owner, authority, superblock] =
        [Owner::KEY, credentials::KEY, crate::stored::superblock::KEY]
            .map(|key| read(store, key.into()));
    let (its_owner, authority, superblock) =
        (its_owner.await?, authority.await?, superblock.await?);
    let old = Superblock::find(store).await?.with_context(|| format!("{url} has no superblock"))?;
    let owner = match ownership::find(store).await {
        Err(error) if error.is::<StoreError>() => return Err(error),
        found => found.ok().flatten(),
    };
    check_pair(store, (&old, owner.as_ref()), &sites, url).await?;
    let lineage = |id, earlier: &[u64]| {
        Vec::from_iter([id].into_iter().chain(earlier.iter().copied()).take(EARLIER_MAX))
    };
    let mut earlier = owner.as_ref().map_or(Vec::new(), |it| lineage(it.id, &it.earlier));
    if !earlier.contains(&old.id) {
        earlier.insert(0, old.id);
    }
    ownership::check_halves(url, &earlier).await?;
    let roster = Roster::read(store).await?;
    let has_been_served = roster.servers.iter().any(|it| !it.address.is_empty());
    let is_at_home = sites.moved_since(&old.sites) == [false; 2]
        && !old.is_unadopted
        && match &owner {
            Some(it) => it.id == old.id && it.metadata == baton_store::separate_metadata(url)?,
            None => false,
        };
    // A bucket's copy at another endpoint has the site of its original.
    let namesakes = match namesakes::may_be_copies(store, url).await {
        Err(error) if error.is::<StoreError>() => return Err(error),
        found => found.unwrap_or_default(),
    };
    let has_moved = match namesakes {
        [_, true] if sites.metadata == sites.data => [true; 2],
        _ => [0, 1].map(|half| sites.moved_since(&old.sites)[half] || namesakes[half]),
    };
    let is_data_a_copy = has_moved == [false, true]
        && owner.as_ref().is_some_and(|it| !it.earlier.contains(&old.id));
    let data_generation = owner.map_or(old.generation, |it| it.generation);

    // A running shard rewrites its anchor, and appends to its log, at least twice in a read lease.
    let (mut anchors, claims) = (anchors(store).await?, of_each_shard(store, Claim::key).await?);
    let mut ends: Vec<_> = read_all(store, &["end/"]).try_collect().await?;
    let indexes = of_each_shard(store, Index::key).await?;
    let (mut logs, unreadable) = take_inventory(store).await?;
    tokio::time::sleep(old.leases.read + Duration::from_secs(1)).await;
    ensure!(
        self::anchors(store).await? == anchors,
        "servers are using the data store in {url}; stop them all first, or copy the data store too"
    );
    let mut is_in_use = of_each_shard(store, Index::key).await? != indexes;
    for end in logs.ends() {
        is_in_use |= ownership::has(store, &end).await?;
    }
    ensure!(
        !is_in_use && of_each_shard(store, Claim::key).await? == claims,
        "servers are using the metadata in {url}; stop them all first, or copy the metadata too"
    );
    for (key, reply) in &ends {
        if let StoreReply::Found { body, .. } = reply {
            logs.add_end(key, body, old.generation);
        }
    }
    let notes = || anchors.iter().chain(&ends);
    let latest = old.generation.max(data_generation);
    let generation = notes().filter_map(generation_of).fold(latest, u64::max) + 1;
    ensure!(generation <= baton_shard::GENERATION_MAX, "{url} has been adopted too often");
    let corrupt_notes = Vec::from_iter(notes().filter(|it| generation_of(it).is_none()).cloned());
    anchors.retain(|it| generation_of(it).is_none_or(|its| its >= data_generation));
    let carried = logs.complete_logs();
    if let Some((record, claim)) = logs.left_from_a_later_time() {
        bail!(
            "the metadata in {url} is of two times: {record} is newer than {claim}, as when a backup \
             is copied over a store. Empty the metadata's store, and put the backup in again"
        );
    }
    if let Some((checkpoint, gap)) = logs.checkpoint_beyond_a_gap() {
        bail!(
            "the metadata in {url} is of two times: its log breaks off at {gap}, and {checkpoint} is \
             newer, as when a backup is copied over a store. Empty the metadata's store, and put the \
             backup in again. Only if nothing was copied over it, delete that checkpoint instead"
        );
    }
    let padding = logs.padding();
    if let Some(far) = padding.iter().find(|it| it.empty > GAP_MAX) {
        bail!(
            "the metadata in {url} is of two times: its log breaks off at {}, and has records far \
             beyond that. Empty the metadata's store, and put the backup in again",
            baton_shard::record_key(far.shard, far.positions.start)
        );
    }
    ends.retain(|it| generation_of(it).is_none_or(|its| its >= old.generation));
    let anchor = |key: &str| match anchors.iter().chain(&ends).find(|(it, _)| it == key) {
        Some((_, StoreReply::Found { body, .. })) => Some(&body[..]),
        _ => None,
    };
    ensure!(
        !is_data_a_copy || anchors.is_empty() && !has_been_served || !logs.has_outlived(anchor),
        "the metadata in {url} has been served with its blocks in {}, and here that URL leads to an \
         older copy of them, in {}. Check the URL and this machine's AWS_ENDPOINT or, to give up \
         all blocks that are not there, {}",
        old.sites.data,
        sites.data,
        match anchors.is_empty() {
            true => "adopt it with a copy of the metadata".into(),
            false => format!("delete its {}", Owner::KEY),
        }
    );

    let shards = roster.servers.iter().map(|it| it.shard);
    let have_served = shards.filter(|it| anchor(&baton_shard::log_end_copy_key(*it)).is_some());
    let mut lost = logs.lost(&have_served.collect(), old.generation);
    lost.extend(unreadable);
    ensure!(
        lost.is_empty() || may_be_incomplete,
        "the metadata in {url} is incomplete. Missing or damaged, perhaps among others: {}. Nothing \
         has been changed. Copy it again, on RADOS with `rados export` and `rados import`, never \
         `rados cppool`. Only if no whole copy is left, add --accept-incomplete, and lose files \
         that are older than the copy too",
        Vec::from_iter(lost.into_iter().take(LOST_SHOWN)).join(", ")
    );

    let is_sound = logs.are_whole(anchor)
        && !logs.has_an_older_claim()
        && match credentials::find(store).await {
            Err(error) if error.is::<StoreError>() => return Err(error),
            found => found.is_ok_and(|it| it.is_some_and(|it| it.cluster() == old.id)),
        };
    if !is_in_place && has_been_served && is_at_home && is_sound {
        ensure!(
            namesakes.contains(&true),
            "here {url} leads to no copy, but to the very store that its servers have used: {}. \
             Check this machine's CEPH_CONF, AWS_ENDPOINT or disks or, if a backup has been put \
             back into that store, run `baton adopt {url} --discard-newer --in-place`",
            Identity { id: old.id, sites }
        );
    }

    let open = Vec::from_iter(indexes.iter().filter_map(shard_with_an_open_segment));
    ensure!(
        open.is_empty() || may_be_unclean || may_be_incomplete,
        "the servers of the metadata in {url} did not stop cleanly, so only its keepers may have the \
         last synced changes of {}. Nothing has been changed. Start the servers on the original, stop \
         them with SIGTERM, and copy it again. To give those changes up, add --accept-unclean",
        name_shards(&open)
    );

    // A process that is frozen or cut off has passed for stopped. From here on it finds out.
    let id = fastrand::u64(..);
    let (past, is_unadopted) = (lineage(old.id, &old.earlier), false);
    let new = Superblock { id, generation, earlier: past, sites, is_unadopted, ..old };
    let owner = ownership::owner_for(&new, url, earlier)?;
    swap(store, its_owner, &owner).await?;
    tokio::time::sleep(guard::TRUST).await;
    check_that_it_is(store, Owner::KEY, &owner).await?;

    for record in carried {
        write(store, record, Condition::Fence).await?;
    }
    for padding in padding {
        let fill = |position| write(store, padding.record(position), Condition::Always);
        let beyond = futures::stream::iter(padding.positions.clone().skip(1));
        beyond.map(Ok).try_for_each_concurrent(AT_ONCE, fill).await?;
        fill(padding.positions.start).await?;
    }
    for (key, index) in logs.adopted_indexes(generation) {
        let when = match indexes.iter().find(|it| it.0 == key) {
            Some((_, StoreReply::Found { version, .. })) => Condition::Matches(version.clone()),
            _ => Condition::Absent,
        };
        write(store, (key, index), when).await?;
    }
    for (key, reply) in corrupt_notes {
        if let StoreReply::Found { version, .. } = reply {
            let blank = Inventory::blank_note(&key);
            write(store, (key, blank), Condition::Matches(version)).await?;
        }
    }
    namesakes::forget_endpoints(store).await?;
    swap(store, authority, &Authority::new(new.id)?).await?;
    let forget_addresses = |roster: &mut Roster| {
        roster.gateways.clear();
        roster.keepers.iter_mut().for_each(|keeper| keeper.address.clear());
        roster.servers.iter_mut().for_each(|server| server.address.clear());
        Ok(())
    };
    Roster::update(store, forget_addresses).await?;
    swap(store, superblock, &new).await?;
    check_that_it_is(store, Owner::KEY, &owner).await
}

async fn swap(
    store: &dyn Store,
    (key, seen): (String, StoreReply),
    value: &impl Object,
) -> anyhow::Result<()> {
    let when = match seen {
        StoreReply::Found { version, .. } => Condition::Matches(version),
        _ => Condition::Absent,
    };
    match stored::put(store, &key, value, when).await {
        Err(StoreError::Lost) => check_that_it_is(store, &key, value).await,
        written => Ok(written?),
    }
}

async fn check_that_it_is(store: &dyn Store, key: &str, value: &impl Object) -> anyhow::Result<()> {
    let (_, found) = read(store, key.into()).await?;
    ensure!(
        matches!(found, StoreReply::Found { body, .. } if body == value.seal(key)),
        "another `baton adopt` has come between; if the servers refuse the store, run it once more"
    );
    Ok(())
}

/// `Ok` if the metadata is a state, past or present, of the file system whose blocks these are.
async fn check_pair(
    store: &dyn Store,
    (superblock, owner): (&Superblock, Option<&Owner>),
    sites: &Sites,
    url: &str,
) -> anyhow::Result<()> {
    let (id, [has_metadata_moved, has_data_moved]) =
        (superblock.id, sites.moved_since(&superblock.sites));
    let Some(owner) = owner else {
        let is_in_one_piece = |it: &Sites| it.data == it.metadata;
        ensure!(
            !has_data_moved
                || is_in_one_piece(sites) && is_in_one_piece(&superblock.sites)
                || !anchors(store).await?.is_empty(),
            "the data store in {url} has no {}, and file system {id:016x} had its blocks in {}: \
             check the URL",
            Owner::KEY,
            superblock.sites.data
        );
        return Ok(());
    };
    // The two halves of a drill are a file system, and so are those of its original.
    let have_parted =
        !has_metadata_moved && has_data_moved && sites.metadata != owner.metadata_site;
    // This very metadata has left this data store for a copy, perhaps by mistake.
    let was_left = !has_metadata_moved
        && has_data_moved
        && sites.metadata == owner.metadata_site
        && superblock.earlier.contains(&owner.id);
    ensure!(
        owner.id == id || owner.earlier.contains(&id) && !have_parted || was_left,
        "the data store in {url} is another file system's: the metadata is that of {id:016x}, and \
         the blocks are those of {:016x}; check the URL",
        owner.id
    );
    Ok(())
}

/// Also returns the keys that are listed, but read as missing.
async fn take_inventory(store: &dyn Store) -> Result<(Inventory, Vec<String>), StoreError> {
    let (mut inventory, mut unreadable) = (Inventory::default(), Vec::new());
    let mut objects = read_all(store, &["dir/", "shard/", "log/", "index/", "run/"]);
    while let Some((key, reply)) = objects.try_next().await? {
        match reply {
            StoreReply::Found { body, .. } => inventory.add(&key, &body),
            _ => unreadable.push(key),
        }
    }
    let mut others = store.list("snap/").chain(store.list("leaf/"));
    while let Some(listed) = others.try_next().await? {
        inventory.add(&listed.key, &[]);
    }
    Ok((inventory, unreadable))
}

fn read_all(
    store: &dyn Store,
    prefixes: &'static [&str],
) -> impl Stream<Item = Result<(String, StoreReply), StoreError>> {
    let listed = futures::stream::iter(prefixes).flat_map(|prefix| store.list(prefix));
    listed.map_ok(|listed| read(store, listed.key)).try_buffer_unordered(AT_ONCE)
}

async fn anchors(store: &dyn Store) -> Result<Vec<(String, StoreReply)>, StoreError> {
    of_each_shard(store, baton_shard::log_end_copy_key).await
}

/// Listing them would mean listing every block, on some stores.
async fn of_each_shard(
    store: &dyn Store,
    key: fn(ShardId) -> String,
) -> Result<Vec<(String, StoreReply)>, StoreError> {
    let keys = futures::stream::iter(0..ShardId::LIMIT).map(ShardId).map(key);
    let mut objects: Vec<_> =
        keys.map(|key| read(store, key)).buffered(AT_ONCE).try_collect().await?;
    objects.retain(|(_, reply)| *reply != StoreReply::Missing);
    Ok(objects)
}

async fn read(store: &dyn Store, key: String) -> Result<(String, StoreReply), StoreError> {
    stored::execute(store, StoreOp::Get { key: key.clone() }).await.map(|reply| (key, reply))
}

fn shard_with_an_open_segment((key, index): &(String, StoreReply)) -> Option<ShardId> {
    let StoreReply::Found { body, .. } = index else { return None };
    let shard = Index::shard_of_key(key)?;
    Index::open(shard, body).ok()?.members.map(|_| shard)
}

fn generation_of((key, note): &(String, StoreReply)) -> Option<u64> {
    let StoreReply::Found { body, .. } = note else { return None };
    Inventory::generation_of_note(key, body)
}

async fn write(
    store: &dyn Store,
    (key, body): (String, Bytes),
    when: Condition,
) -> anyhow::Result<()> {
    let outcome = stored::execute(store, StoreOp::Put { key: key.clone(), body, when }).await;
    outcome.map(drop).with_context(|| format!("cannot write {key}; run `baton adopt` again"))
}
