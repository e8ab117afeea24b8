//! The names by which an import has come to a directory.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use baton_client::Client;
use baton_protocol::{Id, Name};

use crate::trees::faults::unless_gone;
use crate::trees::leases::{FRESH, LOOKS_MAX, TOO_SLOW};

#[derive(Clone, Default)]
pub struct Trail(Option<Arc<Link>>);

struct Link {
    above: Trail,
    dir: Id,
    name: Name,
    leads_to: Id,
}

impl Trail {
    pub fn then(&self, dir: Id, name: Name, leads_to: Id) -> Trail {
        Trail(Some(Arc::new(Link { above: self.clone(), dir, name, leads_to })))
    }

    /// Asked just before an old file is replaced or changed. The client nearly always has the names cached.
    pub async fn check(&self, client: &Client) -> Result<()> {
        for _ in 0..LOOKS_MAX {
            let (began, mut rest) = (Instant::now(), self);
            while let Some(link) = &rest.0 {
                let now = unless_gone(client.lookup(link.dir, &link.name).await)?;
                ensure!(
                    now.and_then(|it| it.value).is_some_and(|it| it.id == link.leads_to),
                    "the copy of its directory has been moved, so what is there stays"
                );
                rest = &link.above;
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
