//! A server: the real failover monitor, and the shards that it decides to run.

use std::collections::BTreeMap;
use std::rc::Rc;

use baton_failover::{Config, Effect, FailoverMonitor, Host, Input, NoAnswer, Run, StoreHeartbeat};
use baton_protocol::store::{Condition, StoreOp, StoreReply, StoreResult};
use baton_protocol::{ShardId, Sighting, codec};
use baton_shard::Claim;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::AbortHandle;
use serde::de::DeserializeOwned;

use super::Cluster;
use super::shard::Running;
use crate::trace;
use crate::world::{Machine, Net, Pid, Store, Verdict, carried, now, within, world};

#[derive(Clone)]
pub struct Server {
    pub pid: Pid,
    inbox: mpsc::UnboundedSender<Input>,
}

struct Driver {
    cluster: Cluster,
    number: usize,
    me: Server,
    shards: BTreeMap<ShardId, (Rc<Running>, AbortHandle)>,
}

impl Server {
    pub(super) fn start(cluster: &Cluster, number: usize, drift: u64) -> Server {
        let (inbox, inputs) = mpsc::unbounded();
        let me = Server { pid: Pid::start(Machine::Server(number), drift), inbox };
        trace!(me.pid.machine(), "STARTED");
        me.tell(Input::Servers(cluster.shards().collect()));
        let driver =
            Driver { cluster: cluster.clone(), number, me: me.clone(), shards: BTreeMap::new() };
        me.pid.detach(driver.run(inputs));
        me
    }

    /// Resigns its shards, as it does when it is told to stop.
    pub fn leave(&self) {
        self.tell(Input::Leave);
    }

    fn tell(&self, input: Input) {
        drop(self.inbox.unbounded_send(input));
    }
}

impl Cluster {
    /// Has a server take a shard at once, although no failover monitor has seen a reason.
    pub fn start_rival(&self, shard: ShardId, number: usize) {
        let me = self.server(number).expect("it is alive");
        let term =
            self.hosts(shard).iter().map(|it| it.status().term).max().expect("it has a host");
        Driver { cluster: self.clone(), number, me, shards: BTreeMap::new() }
            .start(shard, term, None);
    }
}

fn unsealed<T: DeserializeOwned>(key: &str, result: StoreResult) -> Result<Option<T>, NoAnswer> {
    match result.map_err(|_| NoAnswer)? {
        StoreReply::Found { body, .. } => {
            let value = codec::unseal(key, &body);
            assert!(value.is_ok() || world().store.was_damaged(key), "{key} has rotted");
            value.map(Some).map_err(|_| NoAnswer)
        }
        _ => Ok(None),
    }
}

impl Driver {
    fn id(&self) -> ShardId {
        ShardId(self.number as u16)
    }

    async fn run(mut self, mut inputs: mpsc::UnboundedReceiver<Input>) {
        let (pid, leases) = (self.me.pid, self.cluster.settings.leases);
        let mut monitor =
            FailoverMonitor::new(Config { me: self.id(), nonce: world().dice.any(), leases });
        let (mut effects, mut next, mut wake) = (Vec::new(), None, pid.now().tick);
        loop {
            let tick = pid.now().tick;
            for input in
                next.take().into_iter().chain(std::iter::from_fn(|| inputs.try_recv().ok()))
            {
                if let Input::Stopped { shard, .. } = input {
                    self.shards.remove(&shard);
                }
                monitor.step(tick, input, &mut effects);
            }
            for (&shard, (running, _)) in self.shards.iter().filter(|_| tick >= wake) {
                let status = running.status();
                let run = Run {
                    term: status.term,
                    serving: status.serving,
                    stalled_for: status.stalled_for,
                    is_refused: status.is_refused,
                    is_cut_off: false,
                    position: status.log_position,
                };
                monitor.step(tick, Input::Running { shard, run }, &mut effects);
            }
            wake = monitor.poll(tick, &mut effects);
            effects.drain(..).for_each(|effect| self.carry_out(effect));
            self.shards.values().for_each(|(it, _)| it.set_contact(monitor.contact()));
            next = within(pid.when(wake).saturating_sub(now()), inputs.next()).await.flatten();
        }
    }

    fn ask_store(&self, op: StoreOp, answer: impl FnOnce(StoreResult) -> Input + 'static) {
        let (result, me) = (Store::execute(self.me.pid, op), self.me.clone());
        self.me.pid.detach(async move { me.tell(answer(result.await)) });
    }

    fn carry_out(&mut self, effect: Effect) {
        let (from, here) = (self.id(), self.me.pid.machine());
        match effect {
            Effect::Broadcast(heartbeat) => {
                for to in self.cluster.shards().filter(|to| *to != from) {
                    let (peer, there) =
                        (self.cluster.server(to.0.into()), Machine::Server(to.0.into()));
                    let (me, heartbeat) = (self.me.clone(), carried(&heartbeat));
                    Net::datagram(here, there, Verdict::Pass, move || match peer {
                        Some(peer) => peer.tell(Input::Heartbeat { from, heartbeat }),
                        None if world().net.reaches(there, here) => me.tell(Input::Refused(to)),
                        None => {}
                    });
                }
            }
            Effect::ReadClaim(shard) => {
                self.ask_store(StoreOp::Get { key: Claim::key(shard) }, move |result| {
                    let host = |claim: Claim| {
                        let server = claim.host.parse().expect("servers are named by number");
                        Host { term: claim.term, server: ShardId(server) }
                    };
                    let claim = unsealed(&Claim::key(shard), result).map(|claim| claim.map(host));
                    Input::Claim { shard, claim }
                })
            }
            Effect::WriteStoreHeartbeat(store_heartbeat) => {
                let key = StoreHeartbeat::key(from);
                let put = StoreOp::Put {
                    body: codec::seal(&key, &store_heartbeat),
                    key,
                    when: Condition::Always,
                };
                self.ask_store(put, |result| {
                    Input::StoreHeartbeatWritten(result.map(drop).map_err(|_| NoAnswer))
                });
            }
            Effect::ReadStoreHeartbeat(server) => {
                self.ask_store(StoreOp::Get { key: StoreHeartbeat::key(server) }, move |result| {
                    Input::StoreHeartbeatRead {
                        server,
                        store_heartbeat: unsealed(&StoreHeartbeat::key(server), result),
                    }
                })
            }
            Effect::CallKeepers => unreachable!("this monitor is told of no keepers"),
            Effect::TryWholeStore => self
                .ask_store(StoreOp::Get { key: baton_shard::log_end_copy_key(from) }, |result| {
                    Input::WholeStoreTried(result.map(drop).map_err(|_| NoAnswer))
                }),
            Effect::Start { shard, succeeds, sighting, reason } => {
                trace!(here, "takes s{shard}: {reason}");
                self.start(shard, succeeds, sighting);
            }
            Effect::Warn(shard) => {
                self.shards.get(&shard).inspect(|(it, _)| it.tell(baton_shard::Input::Warn));
            }
            Effect::Resign(shard) => {
                trace!(here, "resigns s{shard}");
                self.shards.get(&shard).inspect(|(it, _)| it.tell(baton_shard::Input::Resign));
            }
            Effect::Stop(shard) => {
                trace!(here, "gives up s{shard}");
                if let Some((running, watcher)) = self.shards.remove(&shard) {
                    watcher.abort();
                    running.tell(baton_shard::Input::Deposed);
                }
            }
        }
    }

    fn start(&mut self, shard: ShardId, succeeds: u64, sighting: Option<Sighting>) {
        let settings = &self.cluster.settings;
        let config = baton_shard::Config {
            permit_key: baton_protocol::permission::PermitKey::derived_from(b""),
            is_copy: false,
            marks: Vec::new(),
            has_spare_ends: self.cluster.settings.hedges,
            generation: self.cluster.generation.get(),
            file_system: self.cluster.file_system(),
            id: shard,
            host: self.number.to_string(),
            nonce: world().dice.any(),
            succeeds: Some(succeeds),
            sighting,
            leases: settings.leases,
            limits: settings.limits,
        };
        let (running, driving) = Running::start(&self.cluster, self.number, self.me.pid, config);
        let ((watcher, _), me) = (AbortHandle::new_pair(), self.me.clone());
        self.shards.insert(shard, (running, watcher.clone()));
        self.me.pid.detach(async move {
            let damaged = matches!(driving.await, baton_shard::Stop::Damaged { .. });
            // The monitor expects no word of a shard that it has given up.
            if !watcher.is_aborted() {
                me.tell(Input::Stopped { shard, damaged });
            }
        });
    }
}
