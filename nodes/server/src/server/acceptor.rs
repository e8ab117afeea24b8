//! Passes each caller that has been greeted to the thread that it is for, and answers operators.

use std::sync::Arc;
use std::time::Duration;

use baton_net::admin::{ClientReport, Evicted, Reply, Request};
use baton_net::greeting::{Arrival, Hello, Purpose, Welcome};
use baton_net::keepers::NO_KEEPERS_YET;
use baton_net::{AdminClient, Cluster, Connection, Dialer, Error};
use baton_protocol::message::Rights;
use baton_protocol::{Eviction, SessionId, ShardId};
use baton_store::{metadata_probe_key, probe_key};
use futures::future::join_all;
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Server;
use crate::commands::upgrade;
use crate::connections::blocks;
use crate::connections::greeter::{
    GREETING, Onlookers, Place, Shards, greet_callers, refuse, tell_of,
};
use crate::health::keeper_watch;
use crate::host::{Command, Hosted, Hosting};
use crate::identity::ownership;
use crate::node::Node;
use crate::node::messages::ToMonitor;
use crate::process::seats::{LINK, Need, RELAY, STRANGERS};
use crate::stored::Roster;
use crate::sweep::settlement;

/// Less than an operator waits for a server, so that one stalled shard does not hide the others.
const EVICTION: Duration = Duration::from_millis(1500);
/// No honest caller asks for news again so soon.
const SURVEY_REST: Duration = Duration::from_millis(40);
const CLIENT_NAME_MAX: usize = 255;
const REPORT_MAX: usize = 16 << 10;

pub fn start(server: Arc<Server>, listener: TcpListener) -> std::io::Result<()> {
    let node = &server.hosting.node;
    let (admission, places) = (node.admission.clone(), node.memory.greetings());
    node.dialer.call_itself_with(node.me.shard, admission.own.clone());
    tokio::spawn(crate::stored::credentials::ask_for_revocations(
        admission.clone(),
        node.dialer.clone(),
    ));
    let onlookers = Onlookers {
        overload: node.overload.clone(),
        seats: Some(server.hosting.seats.clone()),
        shards: Some(server.clone()),
    };
    let admit = move |arrival, place| admit(server.clone(), arrival, place);
    greet_callers(admission, listener, places, Arc::new(onlookers), admit)
}

impl Shards for Server {
    fn have_claims_of(&self, session: SessionId) -> bool {
        self.hosting.shards.lock().values().any(|hosted| hosted.has_claims_of(session))
    }

    fn keep_out(&self, session: SessionId) {
        for hosted in self.hosting.shards.lock().values().filter(|it| it.has_claims_of(session)) {
            hosted.keep_out(session);
        }
    }
}

async fn admit(server: Arc<Server>, arrival: Arrival, place: Place) -> Result<(), Error> {
    match arrival {
        Arrival::Caller { connection, hello, rights } => {
            serve(&server, connection, hello, rights, place).await
        }
        Arrival::Relay(relay) => {
            let _seat = server.hosting.seats.take_some(STRANGERS, RELAY, Need::Working)?;
            drop(place);
            let (me, cluster) =
                (server.hosting.node.me.shard, server.hosting.node.dialer.cluster());
            let to = cluster.server(relay.server).ok_or(Error::Junk)?;
            relay.among(&cluster, me).run(&to.address).await
        }
    }
}

async fn serve(
    server: &Server,
    mut connection: Connection,
    hello: Hello,
    rights: Rights,
    place: Place,
) -> Result<(), Error> {
    let Hosting { node, seats, .. } = &*server.hosting;
    let cluster = node.dialer.cluster();
    let astray = hello.cluster.is_some_and(|id| id != cluster.id);
    match hello.purpose {
        _ if astray => direct(node, connection).await,
        Purpose::Survey => {
            answer_survey(&node.dialer, &mut connection).await?;
            let Some(_seat) = seats.take_spare(rights.credential) else { return Ok(()) };
            drop(place);
            let mut connection = connection.limit(0);
            while let Ok(Ok(())) = timeout(2 * Dialer::WATCH, connection.recv()).await {
                answer_survey(&node.dialer, &mut connection).await?;
                sleep(SURVEY_REST).await;
            }
            Ok(())
        }
        Purpose::Heartbeats { to } | Purpose::Echo { to, .. } if to != node.me.shard => {
            direct(node, connection).await
        }
        Purpose::Echo { bytes, .. } => {
            timeout(GREETING, connection.send(&Welcome::Echo(bytes))).await?
        }
        Purpose::Link { session, name, .. } if session.0 == 0 || name.len() > CLIENT_NAME_MAX => {
            refuse(connection, "a client needs a session, and a name of at most 255 bytes").await
        }
        Purpose::Link { shard, session, name } => {
            let is_an_operator = rights.admin && name == AdminClient::NAME;
            if !is_an_operator && node.awaits_first_keepers().await.map_err(|_| Error::Closed)? {
                return refuse(connection, NO_KEEPERS_YET).await;
            }
            let Some((hosted, term)) = find(&server.hosting, shard).await else {
                return direct(node, connection).await;
            };
            let need = if hosted.has_claims_of(session) { Need::Claims } else { Need::Working };
            let seat = seats.take_some(rights.credential, LINK, need);
            let seat = seat.inspect_err(|_| hosted.keep_out(session))?;
            let (name, called) = (shown_name(&name, &rights), place.since);
            connection.send(&Welcome::Accepted { term }).await?;
            hosted.tell(Command::Link { connection, seat, session, name, rights, called }).await;
            Ok(())
        }
        Purpose::Peer { from, to } => {
            let Some((hosted, term)) = find(&server.hosting, to).await else {
                return direct(node, connection).await;
            };
            connection.send(&Welcome::Accepted { term }).await?;
            hosted.tell(Command::Peer { connection, from }).await;
            Ok(())
        }
        Purpose::Heartbeats { .. } => {
            connection.send(&Welcome::Accepted { term: 0 }).await?;
            connection.send(&node.incarnation).await?;
            server
                .hosting
                .monitor
                .send(ToMonitor::Caller(connection))
                .await
                .map_err(|_| Error::Closed)
        }
        Purpose::Witness { .. } => refuse(connection, "this release is no witness").await,
        Purpose::Keeper => refuse(connection, "this is a server, and no keeper").await,
        Purpose::Blocks | Purpose::Uploads => {
            blocks::serve((&server.gateway, seats), (connection, rights, place), &hello.purpose)
                .await
        }
        Purpose::Report => {
            connection.send(&Welcome::Accepted { term: 0 }).await?;
            connection = connection.limit(REPORT_MAX);
            node.problems.record_from_client(&timeout(GREETING, connection.recv()).await??);
            timeout(GREETING, connection.send(&())).await?
        }
        Purpose::Watch(revision) => {
            let _seat = seats.take(rights.credential)?;
            drop(place);
            connection.send(&Welcome::Accepted { term: 0 }).await?;
            let mut roster = node.roster.subscribe();
            tokio::select! {
                _ = roster.wait_for(|it| it.revision > revision) => Ok(()),
                _ = timeout(2 * Dialer::WATCH, connection.recv::<()>()) => Ok(()),
            }
        }
        Purpose::Probe(number) | Purpose::MetadataProbe(number) => {
            let key = match hello.purpose {
                Purpose::Probe(_) => probe_key(number),
                _ => metadata_probe_key(number),
            };
            let _seat = seats.take(rights.credential)?;
            drop(place);
            connection.send(&Welcome::Accepted { term: 0 }).await?;
            let sees = ownership::has(&*node.store, &key).await.ok();
            timeout(GREETING, connection.send(&sees)).await?
        }
        Purpose::Admin => {
            connection.send(&Welcome::Accepted { term: 0 }).await?;
            let request: Request = timeout(GREETING, connection.recv()).await??;
            let mut reply = match request {
                _ if !rights.admin && !request.only_looks() => {
                    Reply::Failed("this takes an admin's credential, and yours is monitor".into())
                }
                Request::Status | Request::Keepers | Request::Logs | Request::Revocations => {
                    answer(server, request).await
                }
                _ if node.admission.holds_back(connection.peer.credential) => Reply::Failed(
                    "the keepers have yet to vouch for the revocations; see `baton status`".into(),
                ),
                _ => answer(server, request).await,
            };
            if let Reply::Status(status) = &mut reply {
                status.problems.retain(|it| it.kind.first_wire() <= connection.peer.wire);
            }
            timeout(GREETING, connection.send(&reply)).await?
        }
    }
}

/// A client's name must neither steer an operator's terminal, nor pass for the operator's own commands,
/// which `baton clients` and `baton caps` leave out.
fn shown_name(name: &str, rights: &Rights) -> String {
    match name {
        AdminClient::NAME if !rights.admin => format!("{name} (not an admin)"),
        _ => name.replace(char::is_control, " "),
    }
}

/// Tells the caller where everything is.
async fn direct(node: &Node, connection: Connection) -> Result<(), Error> {
    tell_of(&node.dialer, connection).await
}

async fn answer_survey(dialer: &Dialer, connection: &mut Connection) -> Result<(), Error> {
    let (cluster, servers) = (Cluster::clone(&dialer.cluster()), dialer.overloaded_servers());
    let welcome = match servers.is_empty() {
        true => Welcome::Cluster(cluster),
        false => Welcome::Overloaded { cluster, servers },
    };
    timeout(GREETING, connection.send(&welcome)).await?
}

/// The shard and its term, if this server runs it.
async fn find(hosting: &Hosting, shard: ShardId) -> Option<(Hosted, u64)> {
    let hosted = hosting.get(shard).or_else(|| hosting.stand_ins.of(shard))?;
    let term = hosted.claimed().await?;
    // A claimant's links last until somebody wins the claim.
    Some((hosted, if term == 0 { hosting.node.dialer.cluster().term_of(shard) } else { term }))
}

async fn answer(server: &Server, request: Request) -> Reply {
    let node = &server.hosting.node;
    match request {
        Request::Status => Reply::Status(Box::new(server.status())),
        Request::Clients => {
            let mut clients = Vec::new();
            for hosted in server.hosting.all() {
                clients.extend(clients_of(node, &hosted).await);
            }
            Reply::Clients(clients)
        }
        Request::Users => {
            let mut users = Vec::new();
            for hosted in server.hosting.all() {
                let (reply, of_one) = oneshot::channel();
                hosted.tell(Command::Users(reply)).await;
                users.extend(of_one.await.unwrap_or_default());
            }
            Reply::Users(users)
        }
        Request::Limits => {
            let roster = node.roster.borrow();
            Reply::Limits(roster.revision, roster.limits.clone())
        }
        Request::Evict(session, step) => {
            if let Eviction::Order(_) = step {
                tracing::warn!(%session, "evicting a client on an operator's word");
            }
            let answers =
                join_all(server.hosting.all().into_iter().map(|it| evict(it, session, step))).await;
            Reply::Evicted(answers.into_iter().flatten().collect())
        }
        Request::Settle(uploads) => {
            let idle = &server.settlers;
            Reply::Settled(settlement::settle(&node.dialer, idle, &*node.store, uploads).await)
        }
        Request::Revocations => Reply::Revocations(node.admission.revocations()),
        Request::Delayed => Reply::Delayed(server.gateway.delayed()),
        Request::Upgrade(level) => done(upgrade::run(&*node.store, &node.dialer, level).await),
        Request::Witnesses(_) => Reply::Failed("this release has no witnesses".into()),
        Request::Keepers => Reply::Keepers(keeper_watch::survey(node).await),
        Request::Logs => Reply::Logs(keeper_watch::logs(&server.hosting)),
        Request::Order(order) => {
            match Roster::update(&*node.store, |roster| roster.obey(&order)).await {
                Ok(roster) => {
                    tracing::info!(?order, "took an order");
                    node.adopt_roster(roster);
                    Reply::Done
                }
                Err(why) => Reply::Failed(why.to_string()),
            }
        }
    }
}

fn done(result: anyhow::Result<()>) -> Reply {
    result.map_or_else(|why| Reply::Failed(why.to_string()), |()| Reply::Done)
}

async fn evict(hosted: Hosted, session: SessionId, step: Eviction) -> Option<(ShardId, Evicted)> {
    let (reply, answer) = oneshot::channel();
    hosted.tell(Command::Evict(session, step, reply)).await;
    Some((hosted.reading().shard, timeout(EVICTION, answer).await.ok()?.ok()??))
}

async fn clients_of(node: &Node, hosted: &Hosted) -> impl Iterator<Item = ClientReport> {
    let (reply, clients) = oneshot::channel();
    hosted.tell(Command::Clients(reply)).await;
    clients.await.unwrap_or_default().into_iter().map(|(peer, client)| ClientReport {
        release: peer.release,
        wire: peer.wire,
        session: client.session,
        name: client.name,
        credential: peer.credential,
        server: node.me.name.clone(),
        lease_left_ms: client.lease_left.as_secs_f64() * 1e3,
        requests: client.requests,
        slow_revocations: client.slow_revocations,
    })
}
