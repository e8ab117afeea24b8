//! Checks what snapshots have and the live tree has not, so the time follows the changes and not the
//! number of snapshots. A version may be one that no snapshot shows, so each doubt is put to its shard.

use std::collections::BTreeSet;

use anyhow::Result;
use baton_net::{AdminClient, AdminError};
use baton_protocol::snapshot::{Era, Past, PastRead, Snapshot};
use baton_protocol::{BlockId, Entry, Error, Extent, Id, Kind, Name, Op, Outcome, Source};
use baton_shard::{PastValue, Version};

use super::extents::{check_block, flaw_in_layout};
use super::problem::{Fault, Problem};
use super::scope::Scope;

/// For versions that are in this home. The blocks that are known to be `sound` are not read again.
pub async fn check(
    client: &mut AdminClient,
    scope: &Scope,
    home: Id,
    mut versions: Vec<Version>,
    mut sound: BTreeSet<(Id, BlockId)>,
) -> Result<Vec<Problem>> {
    versions.retain(|version| scope.reads(version.id));
    let Some(volume) = home.volume().filter(|_| !versions.is_empty()) else {
        return Ok(Vec::new());
    };
    let (snapshots, mut found) = (list(client, volume).await?, Vec::new());
    for Version { id, span, value } in versions {
        let spanned = Vec::from_iter(snapshots.iter().filter(|it| span.contains(&it.era)));
        let Some(&newest) = spanned.last() else { continue };
        let mut view = View { client, id, era: newest.era };
        let (checked, extents) = match value {
            PastValue::Name(name, entry) => (view.check_name(home, &name, entry).await, Vec::new()),
            // Until a removed or truncated file has been freed, its old extents are no versions, and not live either.
            PastValue::Inode(inode) if inode.kind == Kind::File && inode.nlink > 0 => {
                match view.extents(0, inode.size).await {
                    Ok(extents) => {
                        let flaw = flaw_in_layout(&inode, &extents);
                        (Ok(flaw.map(|it| Problem::about(Fault::BadLayout, id, it))), extents)
                    }
                    Err(error) => (Err(error), Vec::new()),
                }
            }
            PastValue::Inode(_) => continue,
            PastValue::Extent(extent) => (Ok(None), vec![extent]),
        };
        let problem = match checked {
            Err(AdminError::Refused(why @ Error::Stale)) => {
                Some(Problem::about(Fault::Unreadable, id, why.to_string()))
            }
            Err(AdminError::Refused(why)) => Some(Problem::refused(id, why)),
            checked => checked?,
        };
        found.extend(problem.map(|problem| (newest, problem)));
        for Extent { offset, len, source } in extents {
            let Source::Block { block, block_len, hash, .. } = source else { continue };
            if !sound.insert((id, block)) {
                continue;
            }
            let Some(problem) = check_block(scope, (id, block, block_len, hash)).await? else {
                continue;
            };
            sound.remove(&(id, block));
            for &snapshot in &spanned {
                view.era = snapshot.era;
                let problem = match view.extents(offset, len).await {
                    Err(AdminError::Refused(Error::Stale)) => None,
                    Err(AdminError::Refused(why)) => Some(Problem::refused(id, why)),
                    shown => {
                        shown?.iter().any(|it| it.block() == Some(block)).then(|| problem.clone())
                    }
                };
                found.extend(problem.map(|problem| (snapshot, problem)));
            }
        }
    }
    // One that has been deleted meanwhile looks damaged.
    let left = if found.is_empty() { Vec::new() } else { list(client, volume).await? };
    let found = found.into_iter().filter(|(snapshot, _)| left.contains(snapshot));
    Ok(Vec::from_iter(found.map(|(snapshot, problem)| Problem {
        detail: format!("in snapshot {}, {}", snapshot.name, problem.detail),
        ..problem
    })))
}

async fn list(client: &mut AdminClient, volume: Id) -> Result<Vec<Snapshot>> {
    match client.ask(Op::Snapshots { volume }).await?.0 {
        Outcome::Snapshots { snapshots, .. } => Ok(snapshots),
        _ => Err(baton_net::Error::Junk.into()),
    }
}

/// One inode of one snapshot.
struct View<'a> {
    client: &'a mut AdminClient,
    id: Id,
    era: Era,
}

impl View<'_> {
    async fn ask(&mut self, read: PastRead) -> Result<Past, AdminError> {
        match self.client.ask(Op::At { id: self.id, era: self.era, read }).await?.0 {
            Outcome::Past(past) => Ok(past),
            _ => Err(baton_net::Error::Junk.into()),
        }
    }

    async fn check_name(
        &mut self,
        dir: Id,
        name: &Name,
        entry: Entry,
    ) -> Result<Option<Problem>, AdminError> {
        let inode = match self.ask(PastRead::Inode).await {
            Ok(Past::Inode(found)) => Some(found.inode),
            Err(AdminError::Refused(Error::Stale)) => None,
            other => return other.and(Err(baton_net::Error::Junk.into())),
        };
        let (fault, flaw) = match inode {
            None => (Fault::DanglingName, "no inode"),
            Some(it) if (it.ino, it.kind) != (entry.ino, entry.kind) => {
                (Fault::Mismatch, "another inode")
            }
            Some(it) if it.parent.is_some_and(|it| it != dir.unstriped()) => {
                (Fault::WrongParent, "a directory whose `..` is another")
            }
            Some(_) => return Ok(None),
        };
        Ok(Some(Problem::about(fault, self.id, format!("the name {name} leads to {flaw}"))))
    }

    async fn extents(&mut self, mut offset: u64, len: u64) -> Result<Vec<Extent>, AdminError> {
        let (end, mut searched, mut extents) = (offset.saturating_add(len), 0, Vec::new());
        while offset < end {
            match self.ask(PastRead::Layout { offset, len: end - offset, searched }).await? {
                Past::Searched(further) if further > searched => searched = further,
                Past::Layout(layout) if layout.covers.end > offset => {
                    let known = offset..layout.covers.end;
                    extents
                        .extend(layout.extents.iter().filter_map(|it| it.clipped(known.clone())));
                    (offset, searched) = (known.end, 0);
                }
                _ => return Err(baton_net::Error::Junk.into()),
            }
        }
        Ok(extents)
    }
}
