//! Reads the metadata as it is stored, which shows what no server will: a damaged object that
//! nobody has needed yet, and an inode that no name leads to.

use std::collections::BTreeSet;

use anyhow::Result;
use baton_net::{AdminClient, AdminError, Dialer};
use baton_protocol::codec::Damaged;
use baton_protocol::store::StoreReply;
use baton_protocol::{Entry, Id, Ino, Inode, Op, Outcome};
use baton_shard::Inventory;
use futures::future::ready;
use futures::{StreamExt, TryStreamExt};

use super::tree::Tree;
use super::{Fault, Problem, get};
use crate::output;
use crate::walk::{ADMIN_CLIENTS, Named, walk};

const MISSING: &str = "it is missing";

/// Goes on from where the walk of `tree` ended.
pub async fn check(dialer: &Dialer, tree: &Tree<'_>) -> Result<()> {
    let mut unmet = read_all(tree).await?;
    // Directories first, since what is in one that the walk missed does have a name.
    unmet.sort_by_key(|(id, _)| (!id.is_directory(), *id));
    let mut admin_client = AdminClient::new(dialer);
    for (mut id, _) in unmet.into_iter().filter(|(_, ino)| !tree.has_met(*ino)) {
        let Some(mut inode) = linked(&mut admin_client, id).await? else { continue };
        let mut climbed = BTreeSet::from([id]);
        while let Some(parent) = inode.parent.filter(|parent| climbed.insert(*parent))
            && let Some(above) = linked(&mut admin_client, parent).await?
            && !tree.has_met(above.ino)
        {
            (id, inode) = (parent, above);
        }
        let Inode { ino, kind, size, ctime: changed, .. } = inode;
        let detail = format!("no name leads to this {kind:?} of {size} bytes");
        let problem = Problem { changed, ..Problem::about(Fault::Nameless, id, detail) };
        tree.found.borrow_mut().problems.push(problem);
        if id.is_directory() {
            let (path, entry) = (id.to_string().into(), Entry { id, ino, kind });
            walk(dialer, Named { path, dir: None, entry }, tree).await?;
        }
    }
    check_heads(&mut admin_client, tree).await
}

/// A shard that has a head in its cache does not notice that the store has lost it.
async fn check_heads(admin_client: &mut AdminClient, tree: &Tree<'_>) -> Result<()> {
    let lack = async |(dir, writes): (Id, u64)| {
        let mut objects = [None, None];
        for (key, object) in baton_shard::anchor_and_head(dir).into_iter().zip(&mut objects) {
            if let StoreReply::Found { body, .. } = get(tree.store, &key).await? {
                *object = Some(body);
            }
        }
        let objects = objects.each_ref().map(Option::as_deref);
        anyhow::Ok(((dir, writes), baton_shard::lack_in_head(dir, objects, writes)))
    };
    let directories = std::mem::take(&mut tree.found.borrow_mut().directories);
    let mut counted = Vec::new();
    for dir in directories {
        if let (Outcome::Owner { head_writes, .. }, _) =
            admin_client.ask(Op::Locate { id: dir }).await?
        {
            counted.push((dir, head_writes));
        }
    }
    let lacks = futures::stream::iter(counted).map(lack).buffer_unordered(ADMIN_CLIENTS);
    let suspects: Vec<_> = lacks.try_filter(|(_, why)| ready(why.is_some())).try_collect().await?;
    // A head is written before its directory stops being all dirty, and deleted after it is removed.
    for ((dir, writes), _) in suspects {
        let (owner, _) = admin_client.ask(Op::Locate { id: dir }).await?;
        if matches!(owner, Outcome::Owner { is_all_dirty: false, .. })
            && let (_, Some(why)) = lack((dir, writes)).await?
            && linked(admin_client, dir).await?.is_some()
        {
            let [_, head] = baton_shard::anchor_and_head(dir);
            tree.found.borrow_mut().problems.push(Problem::about(Fault::DamagedObject, head, why));
        }
    }
    Ok(())
}

/// Pages lag behind the log, so only its server knows whether an inode should still have a name.
async fn linked(admin_client: &mut AdminClient, id: Id) -> Result<Option<Inode>> {
    match admin_client.inode(id).await {
        Ok(inode) => Ok(Some(inode).filter(|inode| inode.nlink > 0)),
        Err(AdminError::Refused(_)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Returns the inodes that the walk did not meet.
pub async fn read_all(tree: &Tree<'_>) -> Result<Vec<(Id, Ino)>> {
    let (store, progress) = (tree.store, output::counter("stored objects checked"));
    let listed = futures::stream::iter(baton_shard::PREFIXES).flat_map(|prefix| store.list(prefix));
    let fetch =
        async |listed: baton_store::Listed| Ok((get(store, &listed.key).await?, listed.key));
    let mut objects = std::pin::pin!(listed.map_ok(fetch).try_buffer_unordered(ADMIN_CLIENTS));
    let (mut unmet, mut inventory) = (Vec::new(), Inventory::default());
    while let Some((reply, key)) = objects.try_next().await? {
        let StoreReply::Found { body, .. } = reply else { continue };
        progress.inc(1);
        tree.found.borrow_mut().counts.objects += 1;
        inventory.add(&key, &body);
        match baton_shard::inodes_in(&key, &body) {
            Ok(inodes) => unmet.extend(inodes.into_iter().filter(|(_, ino)| !tree.has_met(*ino))),
            Err(Damaged::Newer(why)) => return Err(baton_server::newer(&key, why).into()),
            Err(why) => {
                let problem = Problem::about(Fault::DamagedObject, key, why.to_string());
                tree.found.borrow_mut().problems.push(problem);
            }
        }
    }
    progress.finish_and_clear();
    let mut damaged =
        Vec::from_iter(inventory.missing().into_iter().map(|it| (it, MISSING.into())));
    let own = baton_server::damaged_objects(store).await?;
    damaged.extend(own.into_iter().map(|(key, why)| (key.into(), why)));
    let problems =
        damaged.into_iter().map(|(key, why)| Problem::about(Fault::DamagedObject, key, why));
    tree.found.borrow_mut().problems.extend(problems);
    Ok(unmet)
}
