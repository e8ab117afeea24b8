//! `baton caps`: why is my render stuck?

use std::time::Duration;

use anyhow::{Result, bail};
use baton_bench::print::line;
use baton_net::AdminClient;
use baton_protocol::{Holder, Lock, LockKind, LockMode, Op, Outcome};
use serde::Serialize;

use crate::object::{Object, Purpose};
use crate::output::{Output, bytes, millis, table};
use crate::target::Target;

/// Beyond this many, clients that merely cache are counted and not listed.
const READERS_SHOWN: usize = 10;

/// Say who caches, writes or locks a file, who waits for it, and until when
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton caps /shows/a/shot010/scene.usd")]
pub struct Args {
    /// From the file system's root, or inside one of this machine's mounts
    path: String,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Report {
    path: String,
    server: String,
    /// Who waits for whom, in words.
    verdict: String,
    holders: Vec<Row>,
}

/// Each time is what is left, but for `waited_ms`.
#[derive(Serialize)]
struct Row {
    name: String,
    session: String,
    read_lease_ms: Option<f64>,
    revoking_ms: Option<f64>,
    write_lease_ms: Option<f64>,
    granted_size: Option<u64>,
    buffers: bool,
    locks: Vec<String>,
    waited_ms: Option<f64>,
}

pub async fn run(Args { path, target, output }: Args) -> Result<()> {
    let (dialer, object) = Object::find(&target, &path, Purpose::Any).await?;
    let mut admin_client = AdminClient::new(&dialer);
    let (id, path) = (object.existing()?.id, object.shown());
    let (Outcome::Holders(holders), _) = admin_client.ask(Op::Holders { id }).await? else {
        bail!("the server did not answer the question; run the same release everywhere");
    };
    let (shard, _) = admin_client.locate(id).await?;
    let server = dialer.cluster().host_of(shard).map(|host| host.name.clone()).unwrap_or_default();
    let others = holders.into_iter().filter(|holder| holder.name != AdminClient::NAME);
    let mut holders: Vec<_> = others.map(Row::from).collect();
    holders.sort_by_key(|row| (row.only_caches(), row.waited_ms.is_some(), row.name.clone()));
    let report = Report { path, server, verdict: verdict(&holders), holders };
    output.print(&report, || in_words(&report));
    Ok(())
}

fn in_words(Report { path, server, verdict, holders }: &Report) -> String {
    let mut text = format!("{} is served by {server}. {verdict}\n", line(path));
    let shown = holders.iter().filter(|row| !row.only_caches()).count() + READERS_SHOWN;
    if !holders.is_empty() {
        let rows = holders.iter().take(shown);
        let rows = rows.map(|row| [row.name.clone(), row.session.clone(), row.in_words()]);
        text += &format!("\n{}", table(["CLIENT", "SESSION", "PART"], rows));
    }
    if let Some(more @ 1..) = holders.len().checked_sub(shown) {
        text += &format!("and {more} more that only cache it; --json lists them all");
    }
    text
}

fn verdict(rows: &[Row]) -> String {
    let names = |rows: &[&Row]| match rows {
        [only] => only.name.clone(),
        _ => format!("{} and {} more", rows[0].name, rows.len() - 1),
    };
    let those = |test: fn(&Row) -> bool| rows.iter().filter(|row| test(row)).collect::<Vec<_>>();
    let waiting = those(|row| row.waited_ms.is_some());
    let revoked = those(|row| row.revoking_ms.is_some());
    let holding = those(|row| row.waited_ms.is_none() && (row.buffers || !row.locks.is_empty()));
    if waiting.is_empty() {
        return "Nobody is waiting for it.".into();
    }
    let waiting = names(&waiting);
    if let Some(first) = holding.first() {
        let what = if first.buffers { "flush" } else { "unlock" };
        // An eviction leaves a silent client its locks.
        let remedy =
            first.buffers.then(|| format!("; `baton evict {}` ends it now", first.session));
        return format!(
            "Waiting: {waiting}, for {} to {what}. If that stays silent, its write lease ends in \
             {}{}.",
            names(&holding),
            millis(first.write_lease_ms),
            remedy.unwrap_or_default()
        );
    }
    match revoked.iter().filter_map(|row| row.revoking_ms).reduce(f64::max) {
        Some(left) => {
            let (revoked, left) = (names(&revoked), millis(Some(left)));
            format!(
                "Waiting: {waiting}, for {revoked} to stop caching, which takes {left} at most."
            )
        }
        None => format!("Waiting: {waiting}, for no client: see the servers in `baton status`."),
    }
}

impl From<Holder> for Row {
    fn from(holder: Holder) -> Row {
        let ms = |time: Option<Duration>| time.map(|time| time.as_secs_f64() * 1e3);
        Row {
            name: if holder.name.is_empty() { "(not connected)".into() } else { holder.name },
            session: holder.session.to_string(),
            read_lease_ms: ms(holder.caches_for),
            revoking_ms: ms(holder.revoking_for),
            write_lease_ms: ms(holder.holds_for),
            granted_size: holder.grant.map(|grant| grant.size),
            buffers: holder.grant.is_some_and(|grant| grant.buffer),
            locks: holder.locks.iter().map(describe).collect(),
            waited_ms: ms(holder.waited),
        }
    }
}

impl Row {
    fn only_caches(&self) -> bool {
        self.revoking_ms.or(self.write_lease_ms).or(self.waited_ms).is_none()
    }

    fn in_words(&self) -> String {
        let timed =
            |what: &str, time: Option<f64>| time.map(|_| format!("{what} {}", millis(time)));
        let verb = if self.buffers { "buffers writes" } else { "writes through" };
        let caches = match self.read_lease_ms {
            Some(0.0) => Some("must renew before it uses its cache".into()),
            left => timed("caches for", left),
        };
        let parts = [
            timed("has waited", self.waited_ms),
            timed("is being revoked, for at most", self.revoking_ms),
            self.granted_size.map(|size| format!("{verb} up to {}", bytes(size))),
            timed("holds it for", self.write_lease_ms),
            caches,
        ];
        parts.into_iter().flatten().chain(self.locks.clone()).collect::<Vec<_>>().join("; ")
    }
}

fn describe(lock: &Lock) -> String {
    let mode = if lock.mode == LockMode::Shared { "shared" } else { "exclusive" };
    let what = match lock {
        Lock { kind: LockKind::Flock, .. } => "flock".into(),
        Lock { first, last, .. } if *last >= i64::MAX as u64 => format!("lock from byte {first}"),
        Lock { first, last, .. } => format!("lock on bytes {first}-{last}"),
    };
    format!("{mode} {what} by pid {}", lock.pid)
}
