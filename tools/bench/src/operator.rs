//! What is done to the servers during a run: moves, stalls and kills.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_net::{AdminClient, Dialer, Server};
use baton_protocol::Op;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;

use crate::Cluster;
use crate::fs::mounts::Stopped;
use crate::record::{Count, Mark, Phase, Timing};
use crate::run::Run;

pub enum System {
    /// Nothing to operate, as on a local disk.
    Plain,
    Baton(Dialer),
    /// Another file system, behind a program that moves its directories.
    Peer(PathBuf),
}

/// Servers are known by their place in the cluster's list, and paths start at the run's directory.
pub struct Operator {
    pub system: System,
    made_by_up: Option<PathBuf>,
    directory: String,
    /// Where each directory of a peer was last sent, since a peer cannot be asked.
    sent: Mutex<HashMap<String, usize>>,
    turn: AtomicUsize,
    killed: AtomicBool,
}

impl Operator {
    pub fn new(cluster: Option<Cluster>, peer: Option<PathBuf>, directory: String) -> Operator {
        let (system, made_by_up) = match (peer, cluster) {
            (Some(program), _) => (System::Peer(program), None),
            (None, Some(cluster)) => (System::Baton(cluster.dialer), cluster.directory),
            (None, None) => (System::Plain, None),
        };
        let (sent, turn, killed) = Default::default();
        Operator { system, made_by_up, directory, sent, turn, killed }
    }

    /// Of batonfs.
    pub fn servers(&self) -> usize {
        self.dialer().map_or(0, |dialer| dialer.cluster().servers.len())
    }

    fn can_move(&self) -> bool {
        matches!(self.system, System::Peer(_)) || self.servers() > 1
    }

    pub fn dialer(&self) -> Result<&Dialer> {
        match &self.system {
            System::Baton(dialer) => Ok(dialer),
            _ => bail!("this needs a batonfs cluster; name it with --cluster"),
        }
    }

    /// Every takeover raises a shard's term by one.
    pub async fn terms(&self) -> Result<u64> {
        let dialer = self.dialer()?;
        dialer.refresh().await;
        Ok(dialer.cluster().hosts.values().map(|host| host.term).sum())
    }

    fn server(&self, place: usize) -> Result<Server> {
        Ok(self.dialer()?.cluster().servers[place % self.servers()].clone())
    }

    /// Deals the directories out to the servers in turn.
    pub async fn spread(&self, paths: impl Iterator<Item = String>) -> Result<()> {
        let placed = stream::iter(paths.zip(1..).filter(|_| self.can_move()));
        let moves = placed.map(async |(path, place)| self.move_to(&path, place).await);
        moves.buffer_unordered(4).try_collect().await
    }

    pub async fn place_of(&self, path: &str) -> Result<usize> {
        let System::Baton(dialer) = &self.system else {
            return Ok(self.sent.lock().expect("no panic").get(path).copied().unwrap_or_default());
        };
        let mut admin_client = AdminClient::new(dialer);
        let dir = admin_client.resolve(&format!("{}/{path}", self.directory)).await?.id;
        let (shard, _) = admin_client.locate(dir).await?;
        let place = dialer.cluster().servers.iter().position(|server| server.shard == shard);
        place.context("a shard belongs to no server")
    }

    pub async fn subdirectories(&self, path: &str) -> Result<u64> {
        let mut admin_client = AdminClient::new(self.dialer()?);
        let dir = admin_client.resolve(&format!("{}/{path}", self.directory)).await?.id;
        let mut count = 0;
        for holder in dir.name_holders() {
            count += u64::from(admin_client.inode(holder).await?.nlink.saturating_sub(2));
        }
        Ok(count)
    }

    /// Any other server, and a different one each time.
    pub fn away_from(&self, place: usize) -> usize {
        match self.servers() {
            0 | 1 => place + 1,
            servers => (place + 1 + self.turn.fetch_add(1, Relaxed) % (servers - 1)) % servers,
        }
    }

    pub async fn move_to(&self, path: &str, place: usize) -> Result<()> {
        let whole = format!("/{}/{path}", self.directory);
        match &self.system {
            System::Plain => {}
            System::Peer(program) => {
                output_of(Command::new(program).args(["move", &whole, &place.to_string()])).await?;
                self.sent.lock().expect("no panic").insert(path.into(), place);
            }
            System::Baton(dialer) => {
                let mut admin_client = AdminClient::new(dialer);
                let (dir, to) = (admin_client.resolve(&whole).await?.id, self.server(place)?.shard);
                let moved = admin_client.ask(Op::Move { dir, to }).await;
                moved.with_context(|| format!("cannot move {whole}"))?;
            }
        }
        Ok(())
    }

    /// A move that fails is counted, and is no wrong answer: the directory just stays.
    pub async fn timed_move(&self, run: &Run, path: &str, place: usize) {
        let began = run.now();
        run.mark(Mark::Move);
        let deadline = run.instant(run.deadline()).into();
        match tokio::time::timeout_at(deadline, self.move_to(path, place)).await {
            Ok(Ok(())) => run.record().time(Phase::Measured, Timing::Move, run.now() - began),
            Ok(Err(error)) => self.failed(run, &error),
            Err(_) => run.record().count(Phase::Measured, Count::Unfinished, 1),
        }
    }

    pub fn failed(&self, run: &Run, error: &anyhow::Error) {
        complain!("at {:.1?}: {error:#}", run.now());
        run.record().count(Phase::Measured, Count::FailedMoves, 1);
    }

    /// Sends each directory to another server at its time, whether or not earlier moves are over.
    pub async fn move_on_time(&self, run: &Run, moves: impl Iterator<Item = (Duration, String)>) {
        join_all(moves.filter(|_| self.can_move()).map(async |(at, path)| {
            run.sleep_until(at).await;
            match self.place_of(&path).await {
                Ok(place) => self.timed_move(run, &path, self.away_from(place)).await,
                Err(error) => self.failed(run, &error),
            }
        }))
        .await;
    }

    /// Two directories on different servers trade places at the same moment.
    pub async fn trade(&self, run: &Run, paths: [String; 2]) {
        match try_join_all(paths.iter().map(|path| self.place_of(path))).await {
            Ok(_) if !self.can_move() => {}
            Ok(from) => {
                let to = if from[0] == from[1] {
                    [self.away_from(from[0]); 2]
                } else {
                    [from[1], from[0]]
                };
                join_all(paths.iter().zip(to).map(|(path, to)| self.timed_move(run, path, to)))
                    .await;
            }
            Err(error) => self.failed(run, &error),
        }
    }

    /// Only a server on this machine can be signalled.
    pub async fn pid_of(&self, place: usize) -> Result<Pid> {
        let server = self.server(place)?;
        let local = server.address.parse().is_ok_and(|at: SocketAddr| at.ip().is_loopback());
        ensure!(local, "{} is not on this machine; cause the fault by hand", server.name);
        let status = self.dialer()?.status().await?;
        let found = status.servers.iter().find(|it| it.name == server.name && it.up);
        let pid = found.and_then(|server| Pid::from_raw(server.pid as i32));
        pid.with_context(|| format!("{} is down; start it first", server.name))
    }

    pub fn kill(&self, run: &Run, pid: Pid) -> Result<()> {
        kill_process(pid, Signal::KILL)?;
        self.killed.store(true, Relaxed);
        run.fault();
        Ok(())
    }

    pub async fn stall(&self, run: &Run, pid: Pid, duration: Duration) -> Result<()> {
        let _stopped = Stopped::new(pid)?;
        run.fault();
        tokio::time::sleep(duration).await;
        Ok(())
    }

    /// Starts the servers that were killed, if the cluster was made by `baton up`.
    pub async fn revive(&self) -> Result<()> {
        if let Some(directory) =
            self.made_by_up.as_ref().filter(|_| self.killed.swap(false, Relaxed))
        {
            output_of(Command::new(std::env::current_exe()?).arg("up").arg(directory)).await?;
        }
        Ok(())
    }
}

pub async fn output_of(command: &mut Command) -> Result<String> {
    let what = format!("{:?}", command.as_std());
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run {what}"))?;
    ensure!(output.status.success(), "{what} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
