//! Makes the files that a scenario starts from, quickly.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::fs::{self, Driver, FileSystem};
use crate::progress;

const WRITERS: std::ops::RangeInclusive<usize> = 64..=512;

/// `file` gives the path and the data of each file. They are synced, and written by clients
/// numbered from `first_client`, which leave afterwards.
pub async fn populate<D: Driver>(
    driver: &D,
    first_client: u32,
    directories: Vec<String>,
    files: usize,
    file: impl Fn(usize) -> (String, Bytes) + Send + Sync + 'static,
) -> Result<()> {
    let writers = (files / 1000).clamp(*WRITERS.start(), *WRITERS.end());
    let clients: Vec<_> =
        (0..writers as u32).map(|n| driver.client(first_client + n, None)).collect();
    let bar = progress::counter("setting up", (directories.len() + files) as u64);

    let mut by_depth: BTreeMap<usize, Vec<String>> = BTreeMap::new();
    for path in directories {
        by_depth.entry(path.matches('/').count()).or_default().push(path);
    }
    for level in by_depth.into_values() {
        let shares = level.chunks(level.len().div_ceil(writers)).map(Vec::from);
        try_join_all(clients.iter().zip(shares).map(|(client, paths)| {
            let (writer, bar) = (client.clone(), bar.clone());
            fs::start(client, async move {
                for path in paths {
                    writer.mkdir(&path).await.with_context(|| format!("cannot make {path}"))?;
                    bar.inc(1);
                }
                anyhow::Ok(())
            })
        }))
        .await?;
    }

    let file = Arc::new(file);
    try_join_all(clients.iter().enumerate().map(|(share, client)| {
        let (writer, file, bar) = (client.clone(), file.clone(), bar.clone());
        fs::start(client, async move {
            for number in share * files / writers..(share + 1) * files / writers {
                let (path, data) = file(number);
                let durable = !data.is_empty();
                let written = fs::put(&writer, &path, data, durable).await;
                written.with_context(|| format!("cannot write {path}"))?;
                bar.inc(1);
            }
            anyhow::Ok(writer.leave().await?)
        })
    }))
    .await?;
    Ok(())
}
