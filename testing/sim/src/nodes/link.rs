//! Links between clients and shards. This stands in for `baton-net`, and is less helpful: it may
//! find a deposed host, and is slow to notice a takeover.

use std::rc::Rc;
use std::time::Duration;

use baton_client::Link;
use baton_protocol::ShardId;
use baton_protocol::message::{ToClient, ToShard};
use baton_shard::{Input, LinkId};
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::AbortHandle;

use super::Cluster;
use super::host::session_of;
use super::shard::Running;
use crate::trace;
use crate::world::{Inlet, Machine, Net, Pid, Traffic, ms, secs, sleep, within, world};

const DIAL: Duration = secs(5);
const REDIAL: Duration = ms(50);

/// A shard's end of a link.
pub struct LinkEnd {
    pub client: usize,
    pub down: Inlet<ToClient>,
    pub breakers: Breakers,
}

pub struct Breakers([AbortHandle; 2]);

impl Breakers {
    /// What is in flight is lost, and the two ends learn of it at different times.
    pub fn break_soon(&self, within: Duration) {
        for breaker in self.0.clone() {
            let delay = world().dice.up_to(within);
            Pid::DIRECTOR.detach(async move {
                sleep(delay).await;
                breaker.abort();
            });
        }
    }
}

/// Tells the shard when its link has closed.
struct Upstream(mpsc::UnboundedSender<Input>, LinkId);

impl Upstream {
    fn deliver(&self, message: ToShard) {
        drop(self.0.unbounded_send(Input::Client { link: self.1, message }));
    }
}

impl Drop for Upstream {
    fn drop(&mut self) {
        drop(self.0.unbounded_send(Input::Unlinked(self.1)));
    }
}

pub async fn dial(cluster: &Cluster, client: usize, pid: Pid, shard: ShardId) -> Option<Link> {
    let me = Machine::Client(client);
    let answers = |host: &Rc<Running>| {
        let (net, server) = (&world().net, host.pid.machine());
        net.reaches(me, server)
            && net.reaches(server, me)
            && !host.pid.is_paused()
            && !host.is_shunned.get()
    };
    let find = async {
        loop {
            sleep(world().net.delay(me, Machine::Director) * 2).await;
            let hosts: Vec<_> = cluster.hosts(shard).into_iter().filter(answers).collect();
            if !hosts.is_empty() {
                return world().dice.pick(&hosts);
            }
            sleep(REDIAL + world().dice.up_to(REDIAL)).await;
        }
    };
    let host = within(DIAL, find).await?;
    Some(connect(cluster, client, pid, &host))
}

fn connect(cluster: &Cluster, client: usize, pid: Pid, host: &Running) -> Link {
    let (shard, link) = (host.id, LinkId(cluster.serial().into()));
    trace!(pid.machine(), "linked to s{shard} on {:?} as {link:?}", host.pid.machine());
    let (name, rights) = (format!("c{client}"), cluster.rights_of(client));
    let wire = cluster.wires.borrow().get(&client).copied().unwrap_or(cluster.settings.wire);
    host.tell(Input::Speaks { session: session_of(client), wire });
    host.tell(Input::Linked { link, session: session_of(client), name, rights });

    let upstream = Upstream(host.inbox.clone(), link);
    let (up, up_breaker) =
        Net::pipe(pid, host.pid.machine(), move |message| upstream.deliver(message));
    let (arrived, receive) = mpsc::unbounded();
    let (down, down_breaker) =
        Net::pipe(host.pid, pid.machine(), move |message| drop(arrived.unbounded_send(message)));
    let end = LinkEnd { client, down, breakers: Breakers([up_breaker, down_breaker]) };
    host.links.borrow_mut().insert(link, end);

    let send = move |mut message: ToShard| {
        pid.is_alive() && {
            trace!(pid.machine(), "-> s{shard} {message:?}");
            let verdict = world().rules.judge(Traffic::Up { client, shard, message: &message });
            if let ToShard::Request(request) = &mut message {
                request.op.fit_to_wire(wire);
            }
            up.send(message, verdict)
        }
    };
    let receive = receive.inspect(move |message| {
        trace!(pid.machine(), "<- s{shard} {message:?}");
    });
    Link { send: Box::new(send), receive: receive.boxed() }
}
