//! What only one process can have: the port of the metrics, and the cache's directory. A replacement gets
//! them once the old process has ended, so one that fails has taken nothing away.

use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::{Context, Result};
use baton_client::BlockCache;
use tokio::task::spawn_blocking;

use super::Args;
use crate::metrics::Endpoint;

const TRY_EVERY: Duration = Duration::from_millis(200);

pub struct Exclusives<'a> {
    args: &'a Args,
    endpoint: Endpoint,
    blocks: BlockCache,
    has_port: bool,
    has_directory: bool,
}

/// `None` if another process has the thing, and that may be the one which we replace.
fn unless_taken<T>(outcome: Result<T>, replaces: bool) -> Result<Option<T>> {
    match outcome.as_ref().err().and_then(|it| it.downcast_ref()).map(io::Error::kind) {
        Some(ErrorKind::AddrInUse | ErrorKind::ResourceBusy) if replaces => Ok(None),
        _ => outcome.map(Some),
    }
}

impl Exclusives<'_> {
    pub fn new(args: &Args, endpoint: Endpoint, blocks: BlockCache) -> Exclusives<'_> {
        Exclusives { args, endpoint, blocks, has_port: false, has_directory: false }
    }

    pub async fn take_port(&mut self, replaces: bool) -> Result<()> {
        if !self.has_port {
            self.has_port =
                unless_taken(self.endpoint.listen(&self.args.watching).await, replaces)?.is_some();
        }
        Ok(())
    }

    pub async fn take_directory(&mut self, replaces: bool) -> Result<()> {
        let (wanted, blocks) = (self.args.cache_dir(), self.blocks.clone());
        let open = move || {
            let Some((dir, bytes)) = wanted else { return Ok(()) };
            blocks.with_disk(&dir, bytes).map(drop).with_context(|| {
                format!("give another --cache-dir, since {} cannot be used", dir.display())
            })
        };
        if !self.has_directory {
            self.has_directory = unless_taken(spawn_blocking(open).await?, replaces)?.is_some();
        }
        Ok(())
    }

    /// Takes what is awaited as soon as it is free.
    pub async fn take_the_rest(&mut self) {
        while !self.has_port || !self.has_directory {
            tokio::time::sleep(TRY_EVERY).await;
            if let Err(why) = self.take_port(true).await.and(self.take_directory(true).await) {
                return tracing::warn!("{why:#}");
            }
        }
    }
}
