//! Visits everything under a directory, many requests at a time, as the servers have it now.

use anyhow::Result;
use baton_net::{AdminClient, AdminError, Dialer};
use baton_protocol::message::Fact;
use baton_protocol::{Entry, Extent, FILE_SIZE_MAX, Id, Inode, Kind, Name, NameHash, Op};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

/// Requests in flight: enough to hide the store's latency, too few to crowd out the farm.
pub const ADMIN_CLIENTS: usize = 16;
const BATCH: usize = 32;

/// One name that the walk came upon.
#[derive(Clone, Debug)]
pub struct Named {
    /// From where the walk began, and so empty for that place itself.
    pub path: Vec<u8>,
    pub entry: Entry,
}

pub trait Visitor {
    /// Many run at once. Returns whether to go inside, if it is a directory.
    async fn visit(&self, admin_client: &mut AdminClient, named: &Named) -> Result<bool>;

    fn unreadable(&self, dir: &Named, why: baton_protocol::Error);
}

enum Job {
    List(Named, NameHash),
    Look(Vec<Named>),
}

/// Goes depth first, so that what waits is bounded by the tree's depth and not by its size.
pub async fn walk(dialer: &Dialer, top: Named, visitor: &impl Visitor) -> Result<()> {
    let mut idle: Vec<_> = (0..ADMIN_CLIENTS).map(|_| AdminClient::new(dialer)).collect();
    let mut jobs = vec![Job::Look(vec![top])];
    let mut running = FuturesUnordered::new();
    loop {
        while !jobs.is_empty()
            && let Some(mut admin_client) = idle.pop()
        {
            let job = jobs.pop().expect("not empty");
            running
                .push(async move { (work(&mut admin_client, job, visitor).await, admin_client) });
        }
        let Some((more, admin_client)) = running.next().await else { return Ok(()) };
        jobs.extend(more?);
        idle.push(admin_client);
    }
}

async fn work(
    admin_client: &mut AdminClient,
    job: Job,
    visitor: &impl Visitor,
) -> Result<Vec<Job>> {
    let mut more = Vec::new();
    match job {
        Job::Look(batch) => {
            for named in batch {
                if visitor.visit(admin_client, &named).await? && named.entry.kind == Kind::Directory
                {
                    more.push(Job::List(named, NameHash::default()));
                }
            }
        }
        Job::List(dir, after) => match admin_client.read_dir(dir.entry.id, after).await {
            Ok((names, next)) => {
                let inside: Vec<_> =
                    names.iter().map(|(name, entry)| dir.child(name, *entry)).collect();
                more.extend(next.map(|after| Job::List(dir, after)));
                more.extend(inside.chunks(BATCH).map(|batch| Job::Look(batch.to_vec())));
            }
            Err(AdminError::Refused(why)) => visitor.unreadable(&dir, why),
            Err(error) => return Err(error.into()),
        },
    }
    Ok(more)
}

impl Named {
    pub fn top(entry: Entry) -> Named {
        Named { path: Vec::new(), entry }
    }

    fn child(&self, name: &Name, entry: Entry) -> Named {
        let path = [&self.path, &b"/"[..], name.as_bytes()].concat();
        Named { path, entry }
    }

    /// For a person to read.
    pub fn shown(&self) -> String {
        if self.path.is_empty() { "/".into() } else { String::from_utf8_lossy(&self.path).into() }
    }
}

/// Asks for a file's layout piece by piece, which also brings it into its server's memory.
pub async fn extents(
    admin_client: &mut AdminClient,
    id: Id,
) -> Result<(Inode, Vec<Extent>), AdminError> {
    let (mut offset, mut extents) = (0, Vec::<Extent>::new());
    loop {
        let (_, facts) = admin_client
            .ask(Op::Layout { id, offset, len: FILE_SIZE_MAX - offset, neighbours: false })
            .await?;
        let found = facts.into_iter().find_map(|fact| match fact {
            Fact::Inode { inode, layout: Some(layout), .. } => Some((inode, layout)),
            _ => None,
        });
        let (inode, layout) = found.ok_or(baton_net::Error::Junk)?;
        // An extent that straddles two pieces comes with both.
        let last = extents.last().cloned();
        extents.extend(layout.extents.into_iter().filter(|extent| Some(extent) != last.as_ref()));
        if layout.covers.end >= FILE_SIZE_MAX || layout.covers.end <= offset {
            return Ok((inode, extents));
        }
        offset = layout.covers.end;
    }
}
