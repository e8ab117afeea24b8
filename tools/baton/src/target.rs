//! The cluster that a command works on, and the servers that it names.

use std::ffi::OsStr;
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use baton_net::security::{self, Credential};
use baton_net::{Dialer, Server};
use clap::builder::TypedValueParser;
use clap::parser::ValueSource;
use clap::{Arg, Command};

use crate::local::{ADMIN, Local};
use crate::{input, refusal};

#[derive(clap::Args)]
pub struct Target {
    /// A directory made by `baton up`, or the HOST[:PORT] of one or more servers
    #[arg(long, env = "BATON_CLUSTER", value_name = "DIR|ADDRESS", value_parser = ClusterParser)]
    pub cluster: Option<Cluster>,
    /// A file from `baton credential issue`. Servers off loopback want one
    #[arg(long, env = security::VARIABLE, hide_env_values = true, value_name = "FILE")]
    pub credential: Option<PathBuf>,
}

#[derive(Clone)]
pub struct Cluster {
    pub text: String,
    source: ValueSource,
}

#[derive(Clone)]
struct ClusterParser;

impl TypedValueParser for ClusterParser {
    type Value = Cluster;

    fn parse_ref(
        &self,
        command: &Command,
        arg: Option<&Arg>,
        text: &OsStr,
    ) -> clap::error::Result<Cluster> {
        self.parse_ref_(command, arg, text, ValueSource::CommandLine)
    }

    fn parse_ref_(
        &self,
        command: &Command,
        arg: Option<&Arg>,
        text: &OsStr,
        source: ValueSource,
    ) -> clap::error::Result<Cluster> {
        Ok(Cluster { text: cluster.parse_ref(command, arg, text)?, source })
    }
}

impl Target {
    /// The addresses of some of its servers.
    pub fn seeds(&self) -> anyhow::Result<Vec<String>> {
        let Some(Cluster { text: cluster, .. }) = &self.cluster else {
            bail!("which cluster? Give --cluster DIR or --cluster HOST:PORT, or set BATON_CLUSTER");
        };
        if is_directory(cluster) {
            ensure!(
                cluster.contains('/') || Path::new(cluster).exists(),
                "{cluster} is neither a host that this machine can look up, nor a directory that holds a cluster"
            );
            return Ok(Local::open(Path::new(cluster))?.settings.servers);
        }
        input::addresses(cluster)
    }

    /// Whether the command line names it, and not only the environment.
    pub fn is_typed(&self) -> bool {
        self.cluster.as_ref().is_some_and(|it| it.source == ValueSource::CommandLine)
    }

    /// The one that was given, or else the one that `baton up --tls` made.
    pub fn credential(&self) -> Option<PathBuf> {
        let local = || Local::find(self.cluster.as_ref()?.text.as_ref()).ok()??.credential(ADMIN);
        self.credential.clone().or_else(local)
    }

    pub async fn connect(&self) -> anyhow::Result<Dialer> {
        Ok(connect(&self.seeds()?, self.credential().as_deref()).await?)
    }
}

/// Checked at once, since a path in a mount can make a command do without it.
fn cluster(text: &str) -> anyhow::Result<String> {
    if !is_directory(text) {
        input::addresses(text)?;
    }
    Ok(text.into())
}

/// A word that is neither a directory nor a known host is more likely a mistyped directory.
fn is_directory(cluster: &str) -> bool {
    let is_host = || (cluster, input::SERVER_PORT).to_socket_addrs().is_ok();
    Path::new(cluster).is_dir()
        || cluster.contains('/') && !cluster.contains(':')
        || !cluster.contains([':', ',']) && !is_host()
}

pub async fn connect(
    seeds: &[String],
    credential: Option<&Path>,
) -> Result<Dialer, baton_net::Error> {
    let dialer = Dialer::connect_with(seeds, credential.map(Credential::read).transpose()?).await?;
    refusal::watch(dialer.clone());
    Ok(dialer)
}

pub fn server_named(dialer: &Dialer, name: &str) -> anyhow::Result<Server> {
    let cluster = dialer.cluster();
    cluster.server_named(name).cloned().with_context(|| {
        let names: Vec<_> = cluster.servers.iter().map(|server| server.name.as_str()).collect();
        format!("there is no server {name}; choose one of {}", names.join(", "))
    })
}
