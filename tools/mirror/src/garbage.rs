//! Deletes what the head lists as garbage. Nothing that is garbage is ever used again, so any run may do that at any
//! time, and again after an interruption.

use anyhow::Result;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use crate::format::{Address, Garbage, Item, Link, Node};
use crate::tree::{Tree, fan_out};
use crate::vault::{Broken, Vault, WRITES};

pub async fn collect(vault: &Vault, garbage: &Garbage) -> Result<()> {
    match *garbage {
        Garbage::Batch(batch) => collect_batch(vault, batch).await,
        Garbage::Tree { root, first_batch, successor } => {
            let sweep = Sweep { first_batch, successor: Tree { vault, root: successor } };
            let is_shared = Some(root) == successor || !sweep.may_be_garbage(root);
            if is_shared { Ok(()) } else { sweep.delete(root).await }
        }
    }
}

/// Its numbers have no gap of more than the writes that were under way, so no listing is needed. The last go first,
/// which keeps that true.
async fn collect_batch(vault: &Vault, batch: u64) -> Result<()> {
    let group =
        |at: u32| (2 * WRITES * at..2 * WRITES * (at + 1)).map(|number| Address { batch, number });
    let mut groups = Vec::new();
    loop {
        let addresses = group(groups.len() as u32);
        let found = try_join_all(addresses.clone().map(|it| vault.has(it))).await?;
        match Vec::from_iter(addresses.zip(found).filter_map(|(it, found)| found.then_some(it))) {
            found if found.is_empty() => break,
            found => groups.push(found),
        }
    }
    while let Some(found) = groups.pop() {
        try_join_all(found.into_iter().map(|it| vault.delete(it))).await?;
    }
    Ok(())
}

struct Sweep<'a> {
    first_batch: u64,
    successor: Tree<'a>,
}

impl Sweep<'_> {
    fn may_be_garbage(&self, link: Link) -> bool {
        link.address.batch >= self.first_batch
    }

    /// A node goes after all that is below it, so one that is missing is done with.
    fn delete(&self, link: Link) -> BoxFuture<'_, Result<()>> {
        async move {
            let vault = self.successor.vault;
            let node = match vault.node(link).await {
                // What is below a damaged one cannot be found, and must not stop every later run.
                Err(error) if error.is::<Broken>() => return vault.delete(link.address).await,
                node => node?,
            };
            let mut work: Vec<BoxFuture<Result<()>>> = Vec::new();
            match &*node {
                Node::Leaf(items) => {
                    let linked = items.iter().filter(|it| !it.links.is_empty());
                    work.extend(linked.map(|it| self.delete_bytes(it).boxed()));
                }
                Node::Branch { children, .. } => {
                    for child in children.iter().filter(|it| self.may_be_garbage(it.link)) {
                        let unless_shared = async move {
                            let is_shared = self.successor.shares(child).await?;
                            if is_shared { Ok(()) } else { self.delete(child.link).await }
                        };
                        work.push(unless_shared.boxed());
                    }
                }
            }
            let at_once = fan_out(node.height().max(1));
            stream::iter(work).buffer_unordered(at_once).try_collect::<()>().await?;
            vault.delete(link.address).await
        }
        .boxed()
    }

    async fn delete_bytes(&self, item: &Item) -> Result<()> {
        let mut unused =
            Vec::from_iter(item.links.iter().copied().filter(|it| self.may_be_garbage(*it)));
        if !unused.is_empty()
            && let Some(later) = self.successor.get(item.key.clone()).await?
        {
            unused.retain(|it| !later.links.contains(it));
        }
        for link in unused {
            self.successor.vault.delete(link.address).await?;
        }
        Ok(())
    }
}
