//! `baton limit`.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_net::Dialer;
use baton_net::admin::Order;
use baton_protocol::{Level, Rates};
use serde_json::json;

use crate::clients;
use crate::input::{self, Limit};
use crate::output::{Output, table};
use crate::target::Target;

const SPREADING: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(100);

/// Slow a client that floods the servers, or list the limits. It keeps its leases and loses nothing
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  baton limit render-0042 --requests 200\n  baton limit render-0042 --requests none"
)]
pub struct Args {
    /// A name or a session, as `baton clients` shows them, or a machine for each of its clients
    #[arg(requires = "requests")]
    client: Option<String>,
    /// How many requests a second each server takes of it, or none. Renewals and flushes never wait
    #[arg(long, value_name = "RATE", requires = "client", value_parser = input::limit_of_requests)]
    requests: Option<Limit>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub async fn run(Args { client, requests, target, output }: Args) -> Result<()> {
    let dialer = target.connect().await?;
    let too_old = "no server answers that has limits; see `baton status`, and run `baton upgrade`";
    let mut limits = dialer.limits().await?.pop().context(too_old)?;
    if let Some((typed, Limit(requests))) = client.zip(requests) {
        // A server of an earlier release would not understand the order, or answer it.
        let level = dialer.status().await?.level;
        ensure!(level >= Level::L18, "limits need level 18; run `baton upgrade` first");
        let requests = requests.and_then(|it| NonZeroU32::new(it as u32));
        let client = name_of(&dialer, &limits, typed, requests.is_none()).await?;
        dialer.order(Order::Limit { client: client.clone(), requests }).await?;
        let spread = async {
            loop {
                let mut all = dialer.limits().await?;
                if all.iter().all(|it| it.0.get(&client) == requests.as_ref())
                    && let Some(latest) = all.pop()
                {
                    return anyhow::Ok(latest);
                }
                tokio::time::sleep(POLL).await;
            }
        };
        let late = "the limit is stored, but some server has yet to read it; see `baton status`";
        limits = tokio::time::timeout(SPREADING, spread).await.context(late)??;
    }
    let rows = limits.0.iter().map(|(client, rate)| [client.clone(), rate.to_string()]);
    let list =
        Vec::from_iter(limits.0.iter().map(|(it, rate)| json!({ "client": it, "requests": rate })));
    output.print(&json!({ "limits": list }), || match limits.0.is_empty() {
        true => "No client is limited.".into(),
        false => table(["CLIENT", "REQUESTS/S AT EACH SERVER"], rows),
    });
    Ok(())
}

/// A limit goes by the name, so that it outlasts a new mount.
async fn name_of(
    dialer: &Dialer,
    limits: &Rates,
    typed: String,
    is_lifted: bool,
) -> Result<String> {
    if limits.0.contains_key(&typed) {
        return Ok(typed);
    }
    let clients = clients::list(dialer).await?;
    let name = clients.iter().find(|it| it.session == typed).map_or(typed, |it| it.name.clone());
    let names = clients.iter().map(|it| &it.name).chain(limits.0.keys());
    let name = clients::spelled(&name, names.map(|it| &**it))?.to_owned();
    let meant = clients.iter().filter(|it| it.name == name || Rates::machine_of(&it.name) == name);
    let meant = BTreeSet::from_iter(meant.map(|it| &*it.name));
    let is_known = !meant.is_empty() || limits.0.contains_key(&name);
    ensure!(is_known, "no client is called {name}; `baton clients` names them");
    if is_lifted
        && !limits.0.contains_key(&name)
        && let Some(other) =
            limits.0.keys().find(|it| meant.contains(&***it) || *it == Rates::machine_of(&name))
    {
        bail!("the limit is that of {other}; give that name");
    }
    Ok(name)
}
