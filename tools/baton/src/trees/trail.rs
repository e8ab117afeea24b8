//! The names by which a command has come to a directory.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use baton_client::Client;
use baton_protocol::{Entry, Id, Name};

use crate::trees::faults::unless_gone;
use crate::trees::leases::{FRESH, LOOKS_MAX, TOO_SLOW};

#[derive(Clone, Default)]
pub struct Trail(Option<Arc<Link>>);

struct Link {
    above: Trail,
    /// `None` if it cannot be moved.
    named: Option<(Id, Name)>,
    leads_to: Entry,
}

impl Trail {
    pub fn then(&self, named: Option<(Id, Name)>, leads_to: Entry) -> Trail {
        Trail(Some(Arc::new(Link { above: self.clone(), named, leads_to })))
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

    /// Asked just before an old file is replaced or changed. The client nearly always has the names cached.
    pub async fn check(&self, client: &Client) -> Result<()> {
        for _ in 0..LOOKS_MAX {
            let began = Instant::now();
            for link in self.links() {
                let Some((dir, name)) = &link.named else { continue };
                let now = unless_gone(client.lookup(*dir, name).await)?;
                ensure!(
                    now.and_then(|it| it.value).is_some_and(|it| it.id == link.leads_to.id),
                    "the copy of its directory has been moved, so what is there stays"
                );
            }
            if began.elapsed() < FRESH {
                return Ok(());
            }
        }
        bail!(TOO_SLOW)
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
