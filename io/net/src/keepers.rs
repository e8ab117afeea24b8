//! How keepers are reached, and what operators are told of them.
//!
//! Every connection to a keeper has mutual TLS. A keeper cannot read the store, so it cannot know of revocations,
//! and admits only the credentials that those who can read the store make for their own use. A keeper's credential
//! has its name, its file system and the site of its metadata. So the servers of a copy, which has the same
//! authority and the same addresses, do not take the original's keepers for theirs.

use std::time::Duration;

use baton_keeper::log::{Listed, Status as Replication};
use baton_keeper::message::KeeperStatus as Contents;
use baton_keeper::{FromKeeper, ToKeeper};
use baton_protocol::message::MESSAGE_MAX;
use baton_protocol::{Identity, ShardId};
use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::admin::{Reply, Request, Status};
use crate::greeting::{self, About, Hello, Purpose, Welcome};
use crate::latency::Latencies;
use crate::security::{Credential, keeper_dns_name};
use crate::{Build, Connection, Dialer, Error, Receiver, Sender, names};

/// The longest record, and what is sent with it.
pub const KEEPER_MESSAGE_MAX: usize = 2 * MESSAGE_MAX;
/// Less than an operator waits for the server that asks on its behalf.
/// How long a keeper has to answer a survey that is only shown.
pub const REPORT: Duration = Duration::from_secs(1);
const SERVERS_ASKED: usize = 2;
pub const NO_KEEPERS_YET: &str = "this file system admits no client until it has keepers; start them, \
    and run `baton keepers add`";
/// How long a server has to say that before another is asked too, and how long they all have.
const HEDGE: Duration = Duration::from_millis(200);
const ADMITTING: Duration = Duration::from_secs(5);

/// A keeper as the roster has it. It is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeper {
    pub name: String,
    /// Empty if it has not been added since `baton adopt`.
    pub address: String,
    pub machine: String,
    /// It is being removed. Logs give it up, and need it until they have.
    pub is_leaving: bool,
}

impl Keeper {
    pub fn listed(&self) -> Option<Listed> {
        let Keeper { name, machine, is_leaving, .. } = self;
        (!is_leaving).then(|| Listed { name: name.as_str().into(), machine: machine.clone() })
    }
}

/// What a running keeper tells of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeeperStatus {
    pub machine: String,
    pub build: Build,
    pub pid: u32,
    pub uptime_s: f64,
    pub cpu_s: f64,
    pub memory_bytes: u64,
    pub links: u64,
    /// It found its ring damaged when it started, and began anew.
    pub was_damaged: bool,
    pub contents: Contents,
    /// Of writing one batch and syncing it.
    pub sync_latency: Latencies,
    /// How long the sync that is under way has taken.
    pub stalled_ms: f64,
}

impl KeeperStatus {
    /// Says so if its disk hangs.
    pub fn stall(&self) -> Option<String> {
        let seconds = self.stalled_ms / 1e3;
        (seconds > 1.0).then(|| format!("it has waited {seconds:.0} s for its disk"))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeeperReport {
    pub keeper: Keeper,
    /// Exactly one of these two is there.
    pub status: Option<KeeperStatus>,
    pub failure: Option<String>,
}

impl KeeperReport {
    /// Why it takes no records, if it does not.
    pub fn fault(&self) -> Option<String> {
        self.failure.clone().or_else(|| self.status.as_ref()?.stall())
    }

    /// In a few words, for a table.
    pub fn state(&self) -> String {
        let mut words = vec![self.fault().map_or("up".into(), |why| format!("DOWN: {why}"))];
        if let Some(KeeperStatus { contents, was_damaged, .. }) = &self.status {
            let notes = [
                (contents.file_system.is_none(), "empty"),
                (contents.subjects_behind > 0, "catching up"),
                (*was_damaged, "FOUND ITS RING DAMAGED"),
            ];
            words
                .extend(notes.iter().filter(|(is_so, _)| *is_so).map(|(_, note)| note.to_string()));
        }
        words.extend(self.keeper.is_leaving.then(|| "leaving".into()));
        words.join(", ")
    }
}

/// How one shard's log stands with the keepers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogReport {
    pub shard: ShardId,
    pub server: String,
    pub replication: Replication,
}

/// Both lists are empty at a level without keepers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    pub keepers: Vec<KeeperReport>,
    /// In order of shard. One that no answering server runs is missing.
    pub logs: Vec<LogReport>,
}

impl Dialer {
    /// Fails if a server says that there are [no keepers yet](NO_KEEPERS_YET), which a client would wait out like an
    /// outage. It asks for a link to a shard that hardly ever exists, so that it waits for none.
    pub async fn check_admission(&self) -> Result<(), Error> {
        let (mut servers, session) = (self.cluster().servers.clone(), self.new_session());
        fastrand::shuffle(&mut servers);
        let link =
            Purpose::Link { shard: ShardId(ShardId::LIMIT - 1), session, name: String::new() };
        let ask = async |(turn, server)| {
            sleep(HEDGE * turn).await;
            match self.call(server, link.clone()).await {
                Err(Error::Refused(why)) if why == NO_KEEPERS_YET => Some(Err(Error::Refused(why))),
                Err(Error::Io(_) | Error::Closed | Error::Silent) => None,
                _ => Some(Ok(())),
            }
        };
        let mut answers =
            FuturesUnordered::from_iter((0..).zip(&servers).map(ask)).filter_map(ready);
        let answer = timeout(ADMITTING, answers.next()).await;
        self.end_session(session);
        answer.ok().flatten().unwrap_or(Ok(()))
    }

    /// The keepers, as the first of a few servers sees them, and the logs of all that are up.
    pub async fn keepers(&self, status: &Status) -> Overview {
        let up = status.servers.iter().filter(|it| it.up && it.level.has_keepers());
        let mut up = Vec::from_iter(up);
        up.sort_by_key(|it| std::cmp::Reverse(it.revision));
        let keepers = async {
            for server in up.iter().take(SERVERS_ASKED) {
                if let Ok(Reply::Keepers(reports)) =
                    self.ask_at(&server.address, &Request::Keepers).await
                {
                    return reports;
                }
            }
            Vec::new()
        };
        let logs = join_all(up.iter().map(|it| self.ask_at(&it.address, &Request::Logs)));
        let (keepers, replies) = tokio::join!(keepers, logs);
        let mut logs = Vec::from_iter(replies.into_iter().flat_map(|reply| match reply {
            Ok(Reply::Logs(logs)) => logs,
            _ => Vec::new(),
        }));
        logs.sort_by_key(|it| it.shard);
        Overview { keepers, logs }
    }
}

/// `credential` is from [`crate::security::Authority::for_own_use`]. The keeper can make this wait, so give it a deadline.
pub async fn call(
    keeper: &Keeper,
    identity: &Identity,
    credential: &Credential,
) -> Result<(Sender<ToKeeper>, Receiver<FromKeeper>), Error> {
    Ok(greet(keeper, identity, credential, Purpose::Keeper).await?.split())
}

/// Asks them all at once.
pub async fn survey(
    keepers: &[Keeper],
    identity: &Identity,
    credential: &Credential,
    patience: Duration,
) -> Vec<KeeperReport> {
    let ask = async |keeper: &Keeper| {
        let mut connection = greet(keeper, identity, credential, Purpose::Admin).await?;
        connection.send(&Request::Status).await?;
        match connection.recv().await? {
            Reply::KeeperStatus(status) => Ok(*status),
            _ => Err(Error::Junk),
        }
    };
    let report = async |keeper: &Keeper| {
        let answer = timeout(patience, ask(keeper)).await.unwrap_or(Err(Error::Silent));
        let failure = answer.as_ref().err().map(Error::to_string);
        KeeperReport { keeper: keeper.clone(), status: answer.ok(), failure }
    };
    join_all(keepers.iter().map(report)).await
}

async fn greet(
    keeper: &Keeper,
    identity: &Identity,
    credential: &Credential,
    purpose: Purpose,
) -> Result<Connection, Error> {
    if keeper.address.is_empty() {
        return Err(Error::Refused(
            "it has no address; give it one with `baton keepers add`".into(),
        ));
    }
    let stream = names::connect(&keeper.address).await?;
    let hello = Hello { cluster: None, purpose, secret: None, about: About::default() };
    let name = keeper_dns_name(&keeper.name, identity);
    match greeting::call_named(stream, None, Some(credential), &name, &hello).await? {
        (connection, Welcome::Accepted { .. }) => Ok(connection.limit(KEEPER_MESSAGE_MAX)),
        _ => Err(Error::Junk),
    }
}
