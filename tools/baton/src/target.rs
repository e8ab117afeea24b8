//! The cluster that a command works on, and the servers and paths that it names.

use std::path::Path;

use anyhow::{Context, anyhow, bail};
use baton_net::{Dialer, Errand, ErrandError, Server};
use baton_protocol::{Entry, Error};

use crate::local::Local;

#[derive(clap::Args)]
pub struct Target {
    /// A directory made by `baton up`, or the HOST:PORT of one or more servers
    #[arg(long, env = "BATON_CLUSTER", value_name = "DIR|ADDRESS")]
    pub cluster: Option<String>,
}

impl Target {
    /// The addresses of some of its servers.
    pub fn seeds(&self) -> anyhow::Result<Vec<String>> {
        let Some(cluster) = &self.cluster else {
            bail!("which cluster? Give --cluster DIR or --cluster HOST:PORT, or set BATON_CLUSTER");
        };
        if Path::new(cluster).is_dir() || !cluster.contains(':') {
            return Ok(Local::open(Path::new(cluster))?.settings.servers);
        }
        Ok(cluster.split(',').map(String::from).collect())
    }

    pub async fn connect(&self) -> anyhow::Result<Dialer> {
        Ok(Dialer::connect(&self.seeds()?).await?)
    }
}

pub fn server_named(dialer: &Dialer, name: &str) -> anyhow::Result<Server> {
    let cluster = dialer.cluster();
    cluster.server_named(name).cloned().with_context(|| {
        let names: Vec<_> = cluster.servers.iter().map(|server| server.name.as_str()).collect();
        format!("there is no server {name}; choose one of {}", names.join(", "))
    })
}

pub async fn resolve(errand: &mut Errand, path: &str) -> anyhow::Result<Entry> {
    errand.resolve(path).await.map_err(|error| match error {
        ErrandError::Refused(error @ (Error::NotFound | Error::NotDirectory)) => anyhow!(
            "{path}: {error}; give a path from the file system's root, such as /shows/a/shot010"
        ),
        ErrandError::Refused(error) => anyhow!("{path}: {error}"),
        ErrandError::Net(error) => anyhow!("cannot look up {path}: {error}; see `baton status`"),
    })
}
