//! `baton move`.
//!
//! Authority follows where things were born, not what they are called. So moving a path means
//! finding the directories that have been renamed in under it, and moving those as well.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use baton_bench::print::line;
use baton_net::admin::{Orders, Reply, Request};
use baton_net::{AdminClient, AdminError, Dialer, Server};
use baton_protocol::{Error, Id, Kind, NameHash, Op};
use serde::Serialize;
use tokio::time::sleep;

use crate::object::{Object, Purpose};
use crate::output::{Output, progress};
use crate::target::{self, Target};

/// The walk ends after this many names or this long, so that a move of a whole show stays quick.
const NAMES_MAX: usize = 200_000;
const WALK: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(50);

/// Hand a directory to another server, while it is in use
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton move /shows/a/shot010 --to server-2")]
pub struct Args {
    #[command(flatten)]
    relocation: Relocation,
}

// What `move` and `pin` are both told. A doc comment would become their help.
#[derive(clap::Args)]
pub struct Relocation {
    /// From the file system's root, or inside one of this machine's mounts
    path: String,
    /// A name from `baton status`
    #[arg(long, value_name = "SERVER")]
    to: String,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    pub output: Output,
}

impl Relocation {
    pub async fn survey(&self) -> anyhow::Result<(Dialer, Server, AdminClient, Plan)> {
        let (dialer, object) = Object::find(&self.target, &self.path, Purpose::Any).await?;
        let to = target::server_named(&dialer, &self.to)?;
        let mut admin_client = AdminClient::new(&dialer);
        let plan = Plan::survey(&mut admin_client, &object, &to).await?;
        Ok((dialer, to, admin_client, plan))
    }
}

/// What a path stands for.
#[derive(Serialize)]
pub struct Plan {
    pub path: String,
    pub server: String,
    /// The directory and any stripes of its own, then those that were renamed in under it.
    pub dirs: Vec<Id>,
    files_seen: usize,
    files_left_behind: usize,
    /// Whether the walk saw everything under the path.
    complete: bool,
}

pub async fn run(Args { relocation }: Args) -> anyhow::Result<()> {
    let (dialer, to, mut admin_client, mut plan) = relocation.survey().await?;
    let orders = await_server(&dialer, &to).await?;
    ensure!(
        !orders.drained.contains(&to.shard),
        "{0} is drained; choose another server, or run `baton drain {0} --undo`",
        to.name
    );
    let pin_against = |dir: &Id| {
        let pin_of = |id| orders.pins.iter().rev().find(|pin| pin.dirs.contains(&id));
        dir.lineage().find_map(pin_of).filter(|pin| pin.to != to.shard)
    };
    if let Some(pin) = pin_against(&plan.dirs[0]) {
        bail!(
            "{0} is pinned; use `baton pin {1}`, or first `baton unpin {0}`",
            pin.path,
            plan.path
        );
    }
    plan.dirs.retain(|dir| pin_against(dir).is_none());
    plan.carry_out(&mut admin_client, &to).await?;
    relocation.output.print(&plan, || plan.describe("is served by"));
    Ok(())
}

/// A server that has just returned takes a few seconds to get its shard back.
pub async fn await_server(dialer: &Dialer, server: &Server) -> anyhow::Result<Orders> {
    let (name, deadline) = (&server.name, Instant::now() + PATIENCE);
    loop {
        let status = match dialer.ask(server, &Request::Status).await {
            Ok(Reply::Status(status)) => status,
            Err(error) if error.is_final() => return Err(error.into()),
            Err(baton_net::Error::Silent) if Instant::now() < deadline => {
                progress(&format!("waiting for {name} to answer"));
                continue;
            }
            _ => bail!("{name} is down; start it, or choose another server"),
        };
        if status.shards.iter().any(|shard| shard.id == server.shard && shard.serving) {
            return Ok(status.orders);
        }
        ensure!(Instant::now() < deadline, "{name} is up but serves nothing; see its log");
        progress(&format!("waiting for {name} to serve"));
        sleep(RETRY).await;
    }
}

impl Plan {
    /// Walks breadth first, since what is published by a rename is seldom deep.
    async fn survey(
        admin_client: &mut AdminClient,
        object: &Object,
        to: &Server,
    ) -> anyhow::Result<Plan> {
        let (top, path) = (object.existing()?, &object.shown());
        ensure!(top.kind == Kind::Directory, "{path} is not a directory; name the one it is in");
        ensure!(top.id.is_subtree(), "{path} is too deep to move alone; name a directory above it");
        let mut dirs = Vec::from_iter([top.id].into_iter().chain(top.id.stripes()));
        let (mut files, mut names_seen) = (Vec::new(), 0);
        let mut unread = VecDeque::from([(top.id, NameHash::default())]);
        let is_taken = |dirs: &[Id], id: Id| dirs.iter().any(|dir| id.is_under(dir));
        let deadline = Instant::now() + WALK;
        while names_seen < NAMES_MAX && Instant::now() < deadline {
            let Some((dir, after)) = unread.pop_front() else { break };
            let (names, next) = match admin_client.read_dir(dir, after).await {
                Err(AdminError::Refused(Error::NotFound | Error::Stale)) => continue,
                read => read?,
            };
            names_seen += names.len();
            unread.extend(next.map(|after| (dir, after)));
            for (_, entry) in names {
                if entry.kind != Kind::Directory {
                    files.push(entry.id);
                    continue;
                }
                unread.push_back((entry.id, NameHash::default()));
                if entry.id.is_subtree() && !is_taken(&dirs, entry.id) {
                    dirs.push(entry.id);
                }
            }
            progress(&format!("looked at {names_seen} names under {path}"));
        }
        Ok(Plan {
            path: path.into(),
            server: to.name.clone(),
            files_seen: files.len(),
            files_left_behind: files.iter().filter(|&&file| !is_taken(&dirs, file)).count(),
            complete: unread.is_empty(),
            dirs,
        })
    }

    pub async fn carry_out(
        &self,
        admin_client: &mut AdminClient,
        to: &Server,
    ) -> anyhow::Result<()> {
        for (done, &dir) in self.dirs.iter().enumerate() {
            progress(&format!("moved {done} of {} directories", self.dirs.len()));
            let deadline = Instant::now() + PATIENCE;
            while let Err(error) = admin_client.ask(Op::Move { dir, to: to.shard }).await {
                match error {
                    AdminError::Refused(Error::NotFound | Error::Stale) if done > 0 => break,
                    AdminError::Refused(Error::MoveRefused) if Instant::now() < deadline => {}
                    _ => bail!("cannot move {}: {error}; see `baton status`", self.path),
                }
                sleep(RETRY).await;
            }
        }
        Ok(())
    }

    pub fn describe(&self, verb: &str) -> String {
        let Plan { path, server, files_seen: seen, files_left_behind: left, .. } = self;
        let mut text = format!("{} {verb} {server}.\n", line(path));
        if let renamed @ 1.. = self.dirs[1..].iter().filter(|it| !it.is_stripe()).count() {
            text += &format!("Directories renamed in, and taken along: {renamed}.\n");
        }
        if *left > 0 {
            let share = 100.0 * *left as f64 / *seen as f64;
            text += &format!("{left} of {seen} files ({share:.1}%) were created elsewhere, ");
            text += "and stay with the directories that they were created in.\n";
        }
        if !self.complete {
            text += &format!("Only the first {seen} files were looked at for such renames.\n");
        }
        text
    }
}
