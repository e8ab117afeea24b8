//! The file system's own tree, or a snapshot of it, as the source of a copy.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use baton_client::{
    Access, Attr, Client, Error, Excerpt, File, Options, PastNode, Reader, SnapshotTree,
};
use baton_protocol::bulk::{Found, NAMES_MAX, Scanned};
use baton_protocol::snapshot::DIRECTORY;
use baton_protocol::{Entry, Extent, Id, Inode, Name, NameHash, Source, WINDOW};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;

use crate::mounts::this_machine;
use crate::trees::import::source::{
    Attrs, CHANGED, Data, Directory, Item, Lineage, Listing, REPLACED, Version,
};
use crate::trees::place::Place;

/// Of one directory's listed names. The import lists a few thousand ahead of its work.
const LISTED_MAX: usize = 32 * NAMES_MAX;

pub struct Tree {
    /// It counts as one of this machine's mounts, so it gives no file that lacks a write which those have lost.
    client: Client,
    snapshots: SnapshotTree,
    runtime: Handle,
}

#[derive(Clone)]
pub enum Node {
    Live(Id),
    /// A live one that is no directory, with what a scan has told of it at one moment.
    Scanned(Arc<Found>),
    Past(PastNode),
}

impl Node {
    /// All of a small file's bytes, if its scan has brought them.
    fn bytes(&self) -> Option<Vec<u8>> {
        let Node::Scanned(found) = self else { return None };
        let size = found.inode.as_ref()?.size;
        match &found.layout.as_ref()?.extents[..] {
            [Extent { offset: 0, len, source: Source::Inline(it) }] if *len == size => {
                Some(it.to_vec())
            }
            _ => None,
        }
    }
}

struct Page {
    names: Vec<(Name, Option<Node>)>,
    /// Where the next begins.
    next: Option<u64>,
}

impl Tree {
    pub fn beside(place: &Place) -> Result<Arc<Tree>> {
        let machine = Some(this_machine("")?);
        let name = baton_net::AdminClient::NAME.into();
        let client =
            Client::new(place.host.clone(), Options { name, machine, ..Options::default() });
        let snapshots = SnapshotTree::new(client.clone());
        Ok(Arc::new(Tree { client, snapshots, runtime: Handle::current() }))
    }

    /// So that no writer has to wait for its lease. It has written nothing, so nothing can fail.
    pub async fn leave(&self) {
        drop(self.client.shutdown().await);
    }

    pub async fn snapshot(&self, volume: Id, name: &Name) -> Result<Option<Node>> {
        let list = self.snapshots.entrance(volume, DIRECTORY).await?;
        let list = list.context("the volume has a file called .snapshot; rename that")?;
        self.lookup(&Node::Past(list), name).await
    }

    pub async fn lookup(&self, dir: &Node, name: &Name) -> Result<Option<Node>> {
        Ok(match dir {
            Node::Live(id) => {
                self.client.lookup(*id, name).await?.value.map(|it| Node::Live(it.id))
            }
            Node::Scanned(_) => None,
            Node::Past(it) => self.snapshots.lookup(it, name.as_bytes()).await?.map(Node::Past),
        })
    }

    pub async fn attr(&self, node: &Node) -> Result<Attr> {
        Ok(match node {
            Node::Live(id) => self.client.stat(*id).await?.value,
            Node::Scanned(it) => it.inode.clone().context("it has no inode")?.into(),
            Node::Past(it) => Inode { ino: it.live_ino(), ..Inode::clone(&it.attr) }.into(),
        })
    }

    async fn page(&self, dir: &Node, after: u64) -> Result<Page> {
        Ok(match dir {
            Node::Live(id) => {
                let Scanned { found, more } = self.client.scan(*id, NameHash(after)).await?;
                let names = Vec::from_iter(found.into_iter().map(|it| it.name));
                let next = names.last().filter(|_| more).map(|it| it.hashed().0);
                let found = self.client.lookup_many(*id, &names, true).await?;
                let found = Vec::from_iter(found.into_iter().flatten());
                // A scan does not say which files lack a write, so those are asked for one by one.
                let mut has_losses = false;
                let described = found.iter().filter(|it| it.inode.is_some());
                for home in BTreeSet::from_iter(described.map(|it| it.entry.id.home())) {
                    has_losses |= self.client.may_have_losses(home).await?;
                }
                let node = |it: Found| match it.inode {
                    Some(_) if !has_losses && !it.entry.id.is_directory() => {
                        Node::Scanned(it.into())
                    }
                    _ => Node::Live(it.entry.id),
                };
                Page {
                    names: found.into_iter().map(|it| (it.name.clone(), Some(node(it)))).collect(),
                    next,
                }
            }
            Node::Scanned(_) => bail!("it is not a directory"),
            Node::Past(dir) => {
                let all = self.snapshots.list(dir, after, usize::MAX).await?;
                let next = all.last().map(|it| it.cookie);
                let named = all.into_iter().filter(|it| it.name != "." && it.name != "..");
                let names = named.map(|it| Ok((Name::new(&it.name[..])?, it.node.map(Node::Past))));
                Page { names: names.collect::<Result<_>>()?, next }
            }
        })
    }
}

#[derive(Clone)]
pub struct Folder {
    tree: Arc<Tree>,
    node: Node,
    /// What the names led to when they were listed.
    listed: Arc<Mutex<FxHashMap<Name, Node>>>,
}

impl Folder {
    pub fn new(tree: &Arc<Tree>, node: Node) -> Arc<Folder> {
        Arc::new(Folder { tree: tree.clone(), node, listed: Arc::default() })
    }

    fn lookup(&self, name: &Name) -> Result<Option<Node>> {
        let listed = self.listed.lock().get(name).cloned();
        match listed {
            None => self.tree.runtime.block_on(self.tree.lookup(&self.node, name)),
            listed => Ok(listed),
        }
    }

    fn child(&self, name: &Name) -> Result<Node> {
        self.lookup(name)?.context("it has been removed meanwhile")
    }

    fn content(&self, file: &Item) -> Result<Content> {
        let open = match self.child(&file.name)? {
            Node::Live(id) => Open::Live(self.tree.client.open(id, Access::Read)),
            Node::Scanned(it) => Open::Live(self.tree.client.open(it.entry.id, Access::Read)),
            Node::Past(node) => Open::Past(node),
        };
        Ok(Content { tree: self.tree.clone(), open })
    }
}

impl Directory for Folder {
    fn attrs(&self, name: Option<&Name>) -> Result<Attrs> {
        let node = name.map_or(Ok(self.node.clone()), |it| self.child(it))?;
        let attr = self.tree.runtime.block_on(self.tree.attr(&node))?;
        // An empty file is never read, and may have lost all that it had.
        if let Node::Live(id) = node
            && self.tree.client.is_suspect(id)
        {
            let file = self.tree.client.open(id, Access::Read);
            match self.tree.runtime.block_on(file.check_readable()) {
                Err(Error::Lost) => {
                    bail!("it lacks a write that this machine has lost; see `baton losses`")
                }
                checked => checked?,
            }
        }
        Ok(Attrs::of(&attr))
    }

    fn has(&self, name: &Name) -> Result<bool> {
        Ok(self.lookup(name)?.is_some())
    }

    fn list(&self) -> Result<Listing> {
        let (Folder { tree, node, listed }, mut after) = (self.clone(), Some(0));
        let pages = std::iter::from_fn(move || {
            Some(match tree.runtime.block_on(tree.page(&node, after.take()?)) {
                Ok(Page { names, next }) => {
                    let mut listed = listed.lock();
                    if listed.len() > LISTED_MAX {
                        listed.clear();
                    }
                    listed
                        .extend(names.iter().filter_map(|it| Some((it.0.clone(), it.1.clone()?))));
                    after = next;
                    Vec::from_iter(names.into_iter().map(|it| Ok(it.0)))
                }
                Err(error) => vec![Err(error)],
            })
        });
        Ok(Box::new(pages.flatten()))
    }

    fn enter(&self, subdirectory: &Item) -> Result<Arc<dyn Directory>> {
        let node = self.child(&subdirectory.name)?;
        let now = self.tree.runtime.block_on(self.tree.attr(&node))?;
        ensure!(now.ino.0 == subdirectory.attrs.version.ino, REPLACED);
        Ok(Folder::new(&self.tree, node))
    }

    fn open(&self, file: &Item) -> Result<Arc<dyn Data>> {
        Ok(Arc::new(self.content(file)?))
    }

    fn read_small(&self, file: &Item) -> Result<Vec<u8>> {
        let node = self.child(&file.name)?;
        if let (Node::Scanned(found), Some(bytes)) = (&node, node.bytes())
            && found.inode.as_ref().is_some_and(|it| Attrs::of(it).version == file.attrs.version)
        {
            return Ok(bytes);
        }
        let content = self.content(file)?;
        let read = async {
            let bytes = content.reader().window(0..file.attrs.len()).await?;
            content.check(file.attrs.version).await.map(|()| bytes)
        };
        Ok(self.tree.runtime.block_on(read)?.into())
    }

    fn is_the_very_file(&self, file: &Item, _: u64, entry: Entry) -> Result<bool> {
        Ok(self.live_id().is_some() && file.attrs.version.ino == entry.ino.0)
    }

    fn lineage(&self, _: u64, _: Entry) -> Result<Lineage> {
        Ok(if let Node::Past(it) = &self.node { Lineage::Past(it.id()) } else { Lineage::Live })
    }

    fn descriptor(&self) -> Option<&OwnedFd> {
        None
    }

    fn live_id(&self) -> Option<Id> {
        match self.node {
            Node::Live(id) => Some(id),
            Node::Scanned(_) | Node::Past(_) => None,
        }
    }
}

struct Content {
    tree: Arc<Tree>,
    open: Open,
}

enum Open {
    Live(File),
    Past(PastNode),
}

impl Content {
    fn reader(&self) -> Reader<'_> {
        match &self.open {
            Open::Live(file) => Reader::Live(file),
            Open::Past(node) => Reader::Past(&self.tree.snapshots, node),
        }
    }

    async fn check(&self, version: Version) -> Result<()> {
        let Open::Live(file) = &self.open else { return Ok(()) };
        let now = Attrs::of(&file.attr().await?.value).version;
        ensure!(now == version, CHANGED);
        Ok(file.check_readable().await?)
    }

    /// Where the first data from `offset` on begins, and what `take` makes of the file from there.
    fn next<T>(
        &self,
        offset: u64,
        version: Version,
        take: impl AsyncFnOnce(u64) -> Result<T, Error>,
    ) -> Result<Option<(u64, T)>> {
        self.tree.runtime.block_on(async {
            let start = match &self.open {
                Open::Live(file) => file.seek_data(offset).await,
                Open::Past(node) => self.tree.snapshots.seek(node, offset, true).await,
            };
            let next = match start {
                Err(Error::NoData) => None,
                start => {
                    let start = start?.min(version.size);
                    Some((start, take(start).await?))
                }
            };
            self.check(version).await.map(|()| next)
        })
    }
}

impl Data for Content {
    fn next_data(&self, offset: u64, version: Version) -> Result<Option<(u64, Bytes)>> {
        self.next(offset, version, async |start| {
            let mut end = start;
            for extent in self.reader().excerpt(start..start + WINDOW).await?.extents {
                end = if extent.offset == end { extent.end() } else { end };
            }
            self.reader().window(start..end).await
        })
    }

    fn next_excerpt(&self, offset: u64, version: Version) -> Result<Option<Excerpt>> {
        let excerpt = async |start| self.reader().excerpt(start..version.size).await;
        Ok(self.next(offset, version, excerpt)?.map(|(_, it)| it))
    }
}
