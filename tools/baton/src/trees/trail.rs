//! The names by which a command has come to a directory.

use std::sync::Arc;

use anyhow::Result;
use baton_client::Client;
use baton_net::clock;
use baton_protocol::{Entry, Id, Name};
use parking_lot::Mutex;

use super::faults::unless_gone;
use super::leases::{Lease, Revocations};

#[derive(Clone, Default)]
pub struct Trail(Option<Arc<Link>>);

struct Link {
    above: Trail,
    /// `None` if it cannot be moved.
    named: Option<(Id, Name)>,
    leads_to: Entry,
    /// On all the names from the top down to it.
    lease: Mutex<Lease>,
}

/// A name of the trail no longer leads to this directory.
#[derive(Debug)]
pub struct Moved(pub Id);

impl std::fmt::Display for Moved {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the copy of its directory has been moved, so what is there stays")
    }
}

impl Trail {
    pub fn then(&self, named: Option<(Id, Name)>, leads_to: Entry) -> Trail {
        let lease = Mutex::default();
        Trail(Some(Arc::new(Link { above: self.clone(), named, leads_to, lease })))
    }

    fn links(&self) -> impl Iterator<Item = &Link> {
        std::iter::successors(self.0.as_deref(), |link| link.above.0.as_deref())
    }

    pub fn names(&self) -> impl Iterator<Item = &(Id, Name)> {
        self.links().filter_map(|link| link.named.as_ref())
    }

    pub fn directories(&self) -> impl Iterator<Item = Entry> {
        self.links().map(|link| link.leads_to)
    }

    /// Looks up the names that no lease covers, and returns a lease on all, which may have lapsed already.
    /// Fails with [`Moved`].
    pub async fn look(&self, client: &Client, revocations: &Revocations) -> Result<Lease> {
        let (mut lease, mut unleased) = (revocations.begin(), Vec::new());
        for link in self.links() {
            let known = *link.lease.lock();
            if revocations.spare(known) {
                lease = known;
                break;
            }
            unleased.push(link);
        }
        for link in unleased.into_iter().rev() {
            let Some((dir, name)) = &link.named else { continue };
            let (asked, id) = (clock::tick(), link.leads_to.id);
            let now = unless_gone(client.lookup(*dir, name).await)?;
            let now = now.filter(|it| it.value.is_some_and(|it| it.id == id));
            lease = lease.and(asked, now.ok_or_else(|| anyhow::anyhow!(Moved(id)))?.valid_for);
            *link.lease.lock() = lease;
        }
        Ok(lease)
    }
}

/// A tree can be deeper than the stack.
impl Drop for Trail {
    fn drop(&mut self) {
        while let Some(mut link) = self.0.take().and_then(Arc::into_inner) {
            self.0 = link.above.0.take();
        }
    }
}
