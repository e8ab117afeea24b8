//! A sorted map of immutable nodes. A change makes new ones from its leaf to the root, and shares all others.
//!
//! Nodes are split, and dropped when they are empty, but never joined.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use crate::format::{Item, Link, Node, Subtree};
use crate::keys;
use crate::update::{Sorted, Updates, split};
use crate::vault::{Batch, Vault, WRITES};

#[derive(Clone, Copy)]
pub struct Tree<'a> {
    pub vault: &'a Vault,
    pub root: Option<Link>,
}

/// How many children of a branch are worked on at once. That bounds the leaves in memory at 256.
pub fn fan_out(height: u8) -> usize {
    match height {
        1 => 16,
        2 => 8,
        3 => 2,
        _ => 1,
    }
}

/// The index of the child in which the key would be.
fn child_for(children: &[Subtree], key: &Bytes) -> usize {
    children.partition_point(|it| it.first <= key).saturating_sub(1)
}

impl Tree<'_> {
    pub async fn get(self, key: Bytes) -> Result<Option<Item>> {
        Ok(self.first(keys::only(key), 1).await?.pop())
    }

    /// Up to `most` items from the start of the range. There are fewer only at its end.
    pub async fn first(
        self,
        Range { mut start, end }: Range<Bytes>,
        most: usize,
    ) -> Result<Vec<Item>> {
        let mut found = Vec::new();
        while let Some(mut link) = self.root.filter(|_| start < end && found.len() < most) {
            let mut next_leaf = keys::END;
            loop {
                match &*self.vault.node(link).await? {
                    Node::Branch { children, .. } => {
                        let at = child_for(children, &start);
                        link = children[at].link;
                        next_leaf = children.get(at + 1).map_or(next_leaf, |it| it.first.clone());
                    }
                    Node::Leaf(items) => {
                        let rest = &items[items.partition_point(|it| it.key < start)..];
                        let wanted = rest.iter().take_while(|it| it.key < end);
                        found.extend(wanted.take(most - found.len()).cloned());
                        break;
                    }
                }
            }
            start = next_leaf;
        }
        Ok(found)
    }

    /// Whether that very node is one of its own.
    pub async fn shares(self, subtree: &Subtree) -> Result<bool> {
        let mut next = self.root;
        // No node is newer than the one above it.
        while let Some(link) = next.filter(|it| it.address.batch >= subtree.link.address.batch) {
            if link == subtree.link {
                return Ok(true);
            }
            next = match &*self.vault.node(link).await? {
                Node::Branch { children, .. } => {
                    Some(children[child_for(children, &subtree.first)].link)
                }
                Node::Leaf(_) => None,
            };
        }
        Ok(false)
    }

    /// Returns the new root. Something must be left.
    pub async fn updated(self, batch: &Batch, mut updates: Updates) -> Result<Link> {
        let updates = updates.sorted();
        let (mut top, mut height) = match self.root {
            None => (write_leaves(batch, updates.applied_to(&[])).await?, 0),
            Some(link) => {
                let root = self.vault.node(link).await?;
                let old = Subtree { first: root.first().clone(), link };
                (update(batch, old, updates).await?, root.height())
            }
        };
        ensure!(!top.is_empty(), "the snapshot has not even a top directory");
        while top.len() > 1 {
            height += 1;
            top = write_branches(batch, height, top).await?;
        }
        Ok(top[0].link)
    }
}

/// Returns what takes its place. That is the same node if the updates change nothing.
fn update<'a>(
    batch: &'a Batch,
    old: Subtree,
    updates: Sorted<'a>,
) -> BoxFuture<'a, Result<Vec<Subtree>>> {
    async move {
        match &*batch.vault.node(old.link).await? {
            Node::Leaf(items) => match updates.applied_to(items) {
                new if new == *items => Ok(vec![old]),
                new => write_leaves(batch, new).await,
            },
            Node::Branch { height, children } => {
                let (mut rest, mut work) = (updates, Vec::new());
                let mut new = Vec::from_iter(children.iter().map(|it| vec![it.clone()]));
                for (at, child) in children.iter().enumerate() {
                    let own =
                        rest.take_before(children.get(at + 1).map_or(&keys::END, |it| &it.first));
                    if !own.is_empty() {
                        let updated = update(batch, child.clone(), own);
                        work.push(async move { updated.await.map(|it| (at, it)) });
                    }
                }
                let mut work = stream::iter(work).buffer_unordered(fan_out(*height));
                while let Some((at, updated)) = work.try_next().await? {
                    new[at] = updated;
                }
                match new.concat() {
                    new if new == *children => Ok(vec![old]),
                    new => write_branches(batch, *height, new).await,
                }
            }
        }
    }
    .boxed()
}

async fn write_leaves(batch: &Batch, items: Vec<Item>) -> Result<Vec<Subtree>> {
    write(batch, split(items, Item::bytes).into_iter().map(Node::Leaf).collect()).await
}

async fn write_branches(batch: &Batch, height: u8, children: Vec<Subtree>) -> Result<Vec<Subtree>> {
    let groups = split(children, |it| it.first.len() + size_of::<Link>());
    write(batch, groups.into_iter().map(|children| Node::Branch { height, children }).collect())
        .await
}

async fn write(batch: &Batch, nodes: Vec<Node>) -> Result<Vec<Subtree>> {
    let writes = Vec::from_iter(nodes.into_iter().map(|it| batch.write_node(it)));
    stream::iter(writes).buffered(WRITES as usize).try_collect().await
}
