//! Checks all that one directory's own keys can show: its count of subdirectories, and the extents and
//! blocks of the files that were born in it.

use std::collections::BTreeSet;

use anyhow::Result;
use baton_net::{AdminClient, AdminError};
use baton_protocol::audit::{Excerpt, KEYS_MAX};
use baton_protocol::{Entry, Error, Extent, Id, Inode, Kind, Name, Op, Outcome, Source, Timestamp};
use baton_shard::{BornFile, Contents};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use super::extents::{check_block, flaw_in_layout};
use super::links::Linked;
use super::problem::{Fault, Problem};
use super::scope::{Counts, READS, Scope};
use super::volumes::Usages;
use super::{pages, snapshots};

/// The keys of a home that are yet to be checked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Job {
    pub home: Id,
    pub from: Bytes,
    /// The link count and the ctime of its directory.
    directory: Option<(u32, Timestamp)>,
    subdirectories: u32,
}

/// What one excerpt has shown.
#[derive(Default)]
pub struct Findings {
    pub counts: Counts,
    pub problems: Vec<Problem>,
    pub names: Vec<(Name, Entry)>,
    pub inodes: Vec<(Id, Linked)>,
    pub in_doubt: Vec<Id>,
    pub usages: Usages,
    /// The keys of the pages that were found in the store.
    pub pages: Vec<String>,
    pub rest: Option<Job>,
    pub children: Vec<Id>,
}

/// The inner error is the shard's refusal, as of a directory in quarantine.
async fn excerpt(
    client: &mut AdminClient,
    home: Id,
    from: Bytes,
    most: u16,
) -> Result<Result<Excerpt, Error>> {
    match client.ask(Op::Audit { home, from, most }).await {
        Ok((Outcome::Excerpt(excerpt), _)) => Ok(Ok(*excerpt)),
        Ok(_) => Err(baton_net::Error::Junk.into()),
        Err(AdminError::Refused(why)) => Ok(Err(why)),
        Err(error) => Err(error.into()),
    }
}

/// Whether it has keys, and yet its birthplace does not lead to it.
pub async fn is_cut_off(client: &mut AdminClient, home: Id) -> Result<bool> {
    let Some(birthplace) = home.birthplace() else { return Ok(false) };
    let listed = excerpt(client, birthplace, Contents::key_of_child(home), 1).await?;
    let children = listed.map_or(Ok(Contents::default()), |it| Contents::of(&it))?.children;
    Ok(!children.contains(&home)
        && excerpt(client, home, Bytes::new(), 1).await?.is_ok_and(|it| !it.entries.is_empty()))
}

impl Job {
    pub fn new(home: Id) -> Job {
        Job { home, from: Bytes::new(), directory: None, subdirectories: 0 }
    }

    pub async fn step(mut self, client: &mut AdminClient, scope: &Scope) -> Result<Findings> {
        let (home, mut found) = (self.home, Findings::default());
        let shown = match excerpt(client, home, self.from.clone(), KEYS_MAX).await? {
            Err(why @ Error::Corrupt) => {
                found.problems.push(Problem::refused(home, why));
                return Ok(found);
            }
            shown => shown?,
        };
        let Contents { directory, children, mut names, files, versions, next, is_damaged } =
            Contents::of(&shown)?;
        if is_damaged {
            found.problems.push(Problem::refused(home, Error::Corrupt));
        }
        if self.from.is_empty() && scope.has_metadata && scope.reads(home) {
            found.check_pages(client, scope, &shown).await?;
        }
        let directory = directory.filter(|inode| inode.nlink > 0);
        if let Some(inode) = &directory {
            found.add_inode(home, inode);
            self.directory = Some((inode.nlink, inode.ctime));
        }
        let mut blocks = BTreeSet::new();
        for file in files.into_iter().filter(|file| file.inode.nlink > 0) {
            found.add_inode(file.id, &file.inode);
            let id = file.id;
            for extent in found.check_extents(client, file).await? {
                if let Source::Block { block, block_len, hash, .. } = extent.source {
                    blocks.insert((id, block, block_len, hash));
                }
            }
        }
        found.counts.blocks = blocks.len() as u64;
        blocks.retain(|(file, ..)| scope.reads(*file));
        let mut sound = BTreeSet::from_iter(blocks.iter().map(|it| (it.0, it.1)));
        let checks = futures::stream::iter(blocks).map(|block| check_block(scope, block));
        let faults: Vec<_> =
            checks.buffer_unordered(if scope.deep { 1 } else { READS }).try_collect().await?;
        found.problems.extend(faults.into_iter().flatten());
        sound.retain(|(file, _)| found.problems.iter().all(|it| it.id() != Some(*file)));
        found.counts.versions = versions.len() as u64;
        found.problems.extend(snapshots::check(client, scope, home, versions, sound).await?);

        self.subdirectories += names.iter().filter(|(_, it)| it.id.is_directory()).count() as u32;
        let links = self.subdirectories + 2;
        if let Some((nlink, changed)) = self.directory.filter(|it| next.is_none() && it.0 != links)
        {
            let detail = format!("its link count is {nlink}, and should be {links}");
            let is_whole = self.from.is_empty() && !is_damaged;
            let changed = if is_whole { Problem::AT_ONE_MOMENT } else { changed };
            found.report(Fault::LinkCount, home, changed, detail);
        }
        if let Some(Inode { ino, kind, .. }) = directory {
            // They live exactly as long as it does, as if it had a name for each.
            for id in home.stripes() {
                names.push((
                    Name::new(format!("(stripe {})", id.serial()))?,
                    Entry { id, ino, kind },
                ));
            }
        }
        let rest = next.map(|from| Job { from, ..self });
        Ok(Findings { names, in_doubt: shown.in_doubt, rest, children, ..found })
    }
}

impl Findings {
    fn report(&mut self, fault: Fault, id: Id, changed: Timestamp, detail: String) {
        self.problems.push(Problem { changed, ..Problem::about(fault, id, detail) });
    }

    fn add_inode(&mut self, id: Id, inode: &Inode) {
        *if id.is_directory() { &mut self.counts.directories } else { &mut self.counts.files } +=
            u64::from(!id.is_stripe());
        self.inodes.push((id, Linked::of(id, inode)));
        self.usages.add(id, inode);
        if id.is_directory() != (inode.kind == Kind::Directory) {
            let detail = format!("its id is not that of a {:?}", inode.kind);
            self.report(Fault::Mismatch, id, Timestamp(0), detail);
        }
    }

    /// A shard that has a head in its cache does not notice that the store has lost it.
    async fn check_pages(
        &mut self,
        client: &mut AdminClient,
        scope: &Scope,
        &Excerpt { home, head_writes, .. }: &Excerpt,
    ) -> Result<()> {
        let head;
        (head, self.pages) = pages::read_home(&*scope.store, home, &mut self.problems).await?;
        // A head is written before its directory stops being all dirty, and deleted after it is so again.
        if let Some(writes) = head_writes.filter(|writes| head < Some(*writes))
            && let Some(lack) = pages::lack_in_head(&*scope.store, home, writes).await?
            && excerpt(client, home, Bytes::new(), 1)
                .await?
                .is_ok_and(|it| it.head_writes.is_some())
        {
            self.problems.push(lack);
        }
        Ok(())
    }

    /// Returns them. Only a file's shard can say which of its stored extents count, so any doubt goes there.
    async fn check_extents(
        &mut self,
        client: &mut AdminClient,
        file: BornFile,
    ) -> Result<Vec<Extent>> {
        let BornFile { id, inode, extents } = file;
        let extents = match extents {
            Some(all) if !inode.is_freeing && flaw_in_layout(&inode, &all).is_none() => all,
            _ => match crate::walk::extents(client, id).await {
                Ok((inode, extents)) => {
                    if let Some(flaw) = flaw_in_layout(&inode, &extents) {
                        self.report(Fault::BadLayout, id, inode.ctime, flaw);
                    }
                    extents
                }
                Err(AdminError::Refused(Error::Stale)) => Vec::new(),
                Err(AdminError::Refused(why)) => {
                    self.problems.push(Problem::refused(id, why));
                    Vec::new()
                }
                Err(error) => return Err(error.into()),
            },
        };
        let stored = extents.iter().map(|extent| extent.len);
        self.counts.bytes = stored.fold(self.counts.bytes, u64::saturating_add);
        Ok(extents)
    }
}
