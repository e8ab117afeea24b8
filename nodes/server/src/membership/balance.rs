//! Reports this server's load, and drives the balancer while shard 0 runs here.

use std::sync::Arc;
use std::time::Duration;

use baton_balancer::{Balancer, Move, Report, summarise};
use baton_net::{AdminClient, AdminError, clock};
use baton_protocol::{Id, NameHash};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use crate::host::{Command, Hosting, Reading, rules};
use crate::node::messages::{Gossip, Peers};
use crate::node::{FIRST_SHARD, Node};

pub const NEWS_MAX: usize = 2048;
const LISTINGS_MAX: usize = 16;
/// Of a directory with more names, the balancer learns only a part.
const LISTED_PAGES: usize = 8;

pub enum News {
    Load(Report),
    Move(Move),
}

pub async fn run(
    hosting: Arc<Hosting>,
    peers: Arc<Peers>,
    own: mpsc::Sender<News>,
    mut news: mpsc::Receiver<News>,
) {
    let node = &hosting.node;
    let tell_host_of = |shard, news| match (node.dialer.cluster().host_of(shard), news) {
        (None, _) => {}
        (Some(host), news) if host.shard == node.me.shard => drop(own.try_send(news)),
        (Some(host), News::Load(report)) => peers.tell(host.shard, Gossip::Load(report)),
        (Some(host), News::Move(wish)) => peers.tell(host.shard, Gossip::Move(wish)),
    };
    let mut balancer = Balancer::default();
    let mut listings = JoinSet::new();
    let mut second = interval(Duration::from_secs(1));
    second.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some(news) = news.recv() => match news {
                News::Load(report) => balancer.hear(clock::tick(), report),
                News::Move(wish) => {
                    let exporter = hosting.get(wish.from);
                    exporter.inspect(|exporter| exporter.suggest(Command::Move(wish)));
                }
            },
            Some(listed) = listings.join_next() => {
                if let Ok(Ok((parent, children))) = listed {
                    balancer.listed(parent, children);
                }
            }
            _ = second.tick() => {
                for load in hosting.all().iter().filter_map(|it| report(node, it.reading())) {
                    tell_host_of(FIRST_SHARD, News::Load(load));
                }
                if hosting.serves(FIRST_SHARD) {
                    for server in node.dialer.overloaded_servers() {
                        balancer.hear_of_overload(clock::tick(), server);
                    }
                    balancer.set_slow(node.speeds.slow(clock::tick()));
                    let rules = rules(&node.roster.borrow().orders);
                    for wish in balancer.decide(clock::tick(), &rules) {
                        tell_host_of(wish.from, News::Move(wish));
                    }
                    let room = LISTINGS_MAX - listings.len();
                    for parent in balancer.listings_wanted(clock::tick(), &rules).into_iter().take(room) {
                        listings.spawn(subdirectories(AdminClient::new(&node.dialer), parent));
                    }
                } else {
                    balancer = Balancer::default();
                }
            }
        }
    }
}

async fn subdirectories(
    mut admin_client: AdminClient,
    parent: Id,
) -> Result<(Id, Vec<Id>), AdminError> {
    let (mut children, mut next) = (Vec::new(), Some(NameHash::default()));
    for _ in 0..LISTED_PAGES {
        let Some(after) = next else { break };
        let names;
        (names, next) = admin_client.read_dir(parent, after).await?;
        children.extend(names.into_iter().map(|(_, entry)| entry.id).filter(Id::is_directory));
    }
    Ok((parent, children))
}

fn report(node: &Node, Reading { shard, status, busy, loads, .. }: Reading) -> Option<Report> {
    let (loads, subtrees) = (summarise(&loads, &status.subtrees), status.subtrees);
    let report = Report { shard, server: node.me.shard, utilisation: busy, subtrees, loads };
    status.serving.then_some(report)
}
