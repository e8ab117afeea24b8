//! Passes a connection on to a server that its caller cannot reach, by one more server if need be.

use std::time::Duration;

use baton_protocol::ShardId;
use futures::future::select_ok;
use futures::{FutureExt, TryFutureExt};
use tokio::io::{AsyncWriteExt, copy, split};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

use crate::greeting::Preamble;
use crate::transport::Socket;
use crate::{Cluster, Error, names};

/// How long the direct way is tried alone.
const HEAD_START: Duration = Duration::from_millis(200);
/// No caller waits longer for a relay.
const PATIENCE: Duration = Duration::from_secs(1);
/// A whole farm asks for a server that has died, and each detour calls every other. So there are only
/// so many at once, and one that has failed keeps its place for a while.
static DETOURS: Semaphore = Semaphore::const_new(16);
const DETOUR_REST: Duration = Duration::from_millis(250);

/// A caller that cannot reach a server by itself.
pub struct Relay {
    /// That server, known by its own shard.
    pub server: ShardId,
    preamble: Preamble,
    caller: Socket,
    /// The addresses of the servers that may reach it if this one does not.
    detours: Vec<String>,
}

impl Relay {
    pub(crate) fn new(server: ShardId, preamble: Preamble, caller: Socket) -> Relay {
        Relay { server, preamble, caller, detours: Vec::new() }
    }

    /// Lets it go by any other server than `me`, unless it has come by one.
    pub fn among(mut self, cluster: &Cluster, me: ShardId) -> Relay {
        let others = cluster.servers.iter().filter(|it| ![me, self.server].contains(&it.shard));
        if !self.preamble.is_relayed {
            self.detours = others.map(|it| it.address.clone()).collect();
        }
        self
    }

    /// Returns when the far server hangs up. We do not know the caller, and must not wait for it.
    pub async fn run(mut self, address: &str) -> Result<(), Error> {
        let reached = timeout(PATIENCE, self.reach(address)).await;
        let (server, answer) = reached.unwrap_or(Err(Error::Closed))?;
        answer.send(&mut self.caller).await?;
        let (mut from_caller, mut to_caller) = split(self.caller);
        let (mut from_server, mut to_server) = split(server);
        let forward = async {
            copy(&mut from_caller, &mut to_server).await?;
            to_server.shutdown().await?;
            std::future::pending().await
        };
        let ended = tokio::select! {
            failed = forward => failed,
            ended = copy(&mut from_server, &mut to_caller) => ended,
        };
        Ok(ended.map(drop)?)
    }

    /// Only the far server's answer shows that a way leads to it, so that is returned too.
    async fn reach(&self, address: &str) -> Result<(Socket, Preamble), Error> {
        let has_failed = Notify::new();
        let direct = self.open(address, None).inspect_err(|_| has_failed.notify_one());
        let round = async {
            _ = timeout(HEAD_START, has_failed.notified()).await;
            let place = DETOURS.try_acquire().ok().filter(|_| !self.detours.is_empty());
            let place = place.ok_or(Error::Closed)?;
            let found =
                select_ok(self.detours.iter().map(|it| self.open(it, Some(self.server)).boxed()))
                    .await;
            if found.is_err() {
                tokio::spawn(sleep(DETOUR_REST).map(|()| drop(place)));
            }
            found.map(|(first, _)| first)
        };
        Ok(select_ok([direct.boxed(), round.boxed()]).await?.0)
    }

    async fn open(
        &self,
        address: &str,
        beyond: Option<ShardId>,
    ) -> Result<(Socket, Preamble), Error> {
        let mut socket = Socket::dialled(names::connect(address).await?)?;
        Preamble { beyond, is_relayed: true, ..self.preamble }.send(&mut socket).await?;
        let answer = Preamble::read(&mut socket).await?;
        Ok((socket, answer))
    }
}
