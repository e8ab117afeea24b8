//! Drives one start of one real shard core.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use baton_keeper::{KeeperName, ToKeeper};
use baton_protocol::store::StoreOp;
use baton_protocol::{Contact, Level, ShardId};
use baton_shard::{Config, Effect, Event, Input, LinkId, Shard, Status, Stop};
use futures::StreamExt;
use futures::channel::mpsc;

use super::Cluster;
use super::keeper::Connection;
use super::link::LinkEnd;
use crate::trace;
use crate::world::{Machine, Net, Pid, Room, Store, Traffic, carried, now, sleep, within, world};

/// A shard with at most this many clients, capabilities, holds and dirty KiB is always checked.
const ALWAYS_CHECKED: u64 = 500;

pub struct Running {
    pub id: ShardId,
    pub server: usize,
    pub pid: Pid,
    pub(super) inbox: mpsc::UnboundedSender<Input>,
    pub(super) links: RefCell<BTreeMap<LinkId, LinkEnd>>,
    /// Every client has heard of its successor.
    pub(super) is_shunned: Cell<bool>,
    keepers: RefCell<BTreeMap<usize, Connection>>,
    core: RefCell<Shard>,
    /// How many more steps go by before its invariants are checked again.
    unchecked_steps: Cell<u64>,
}

/// However its task ends, the shard can no longer be found, and its links close.
struct Listed(Cluster, Rc<Running>);

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.running.borrow_mut().retain(|other| !Rc::ptr_eq(other, &self.1));
        let is_cut =
            |end: &LinkEnd| !world().net.reaches(self.1.pid.machine(), Machine::Client(end.client));
        let cut = self.1.links.take().into_values().filter(is_cut);
        self.0.half_open.borrow_mut().extend(cut.map(|end| (self.1.id, end.client, end.breakers)));
    }
}

impl Running {
    /// The future runs the shard until it stops.
    pub(super) fn start(
        cluster: &Cluster,
        server: usize,
        pid: Pid,
        config: Config,
    ) -> (Rc<Running>, impl Future<Output = Stop> + use<>) {
        let (id, (inbox, inputs)) = (config.id, mpsc::unbounded());
        trace!(pid.machine(), "s{id} STARTS, succeeding {:?}", config.succeeds);
        let mut core = Shard::new(config);
        core.set_peers((0..cluster.settings.servers as u16).map(ShardId).collect());
        let running = Rc::new(Running {
            id,
            server,
            pid,
            inbox,
            links: RefCell::default(),
            is_shunned: Cell::new(false),
            keepers: RefCell::default(),
            core: core.into(),
            unchecked_steps: Cell::new(0),
        });
        cluster.running.borrow_mut().push(running.clone());
        let listed = Listed(cluster.clone(), running.clone());
        (running, async move { listed.1.drive(&listed.0, inputs).await })
    }

    pub fn tell(&self, input: Input) {
        drop(self.inbox.unbounded_send(input));
    }

    pub(super) fn set_contact(&self, contact: Contact) {
        self.core.borrow_mut().set_contact(contact);
    }

    pub fn set_request_limits(&self, rates: baton_protocol::Rates) {
        self.core.borrow_mut().set_request_limits(rates);
    }

    pub fn status(&self) -> Status {
        self.core.borrow().status(self.pid.now())
    }

    pub fn replication(&self) -> Option<baton_keeper::log::Status> {
        self.core.borrow().replication()
    }

    async fn drive(&self, cluster: &Cluster, mut inputs: mpsc::UnboundedReceiver<Input>) -> Stop {
        let (mut effects, mut next) = (Vec::new(), None);
        let (mut spins, mut next_canary) = (0, now());
        loop {
            let is_full = world().store.room.get() == Room::OnlyToDelete;
            self.core.borrow_mut().set_room(if is_full { 0 } else { u64::MAX });
            self.core.borrow_mut().raise_level(cluster.settings.level_at(self.server));
            self.core.borrow_mut().set_keepers(cluster.listed.borrow().clone());
            let waiting = std::iter::from_fn(|| inputs.try_recv().ok());
            for input in next.take().into_iter().chain(waiting) {
                self.step(input, &mut effects);
            }
            if now() >= next_canary {
                next_canary = now() + cluster.settings.leases.read / 2;
                if self.status().overdue_flushes > 0 {
                    self.step(Input::Canary(cluster.canary()), &mut effects);
                }
            }
            let wake = self.core.borrow_mut().poll(self.pid.now(), &mut effects);
            self.check_invariants();
            for effect in effects.drain(..) {
                cluster.before_effect(self, &effect);
                if self.pid.is_paused() || !self.pid.is_alive() {
                    sleep(Duration::from_nanos(1)).await;
                }
                if let Some(stop) = self.carry_out(cluster, effect) {
                    return stop;
                }
            }
            let idle = self.pid.when(wake).saturating_sub(now());
            next = within(idle, inputs.next()).await.flatten();
            spins = if idle.is_zero() { spins + 1 } else { 0 };
            assert!(spins < 10_000, "s{} keeps asking to be woken at once", self.id);
            // A real server is busy for a moment, and so takes its inputs in batches.
            sleep(world().dice.up_to(cluster.settings.busy)).await;
        }
    }

    fn step(&self, input: Input, effects: &mut Vec<Effect>) {
        let (id, machine) = (self.id, self.pid.machine());
        match &input {
            Input::Client { link, .. } if !self.links.borrow().contains_key(link) => return,
            Input::Unlinked(link) => drop(self.links.borrow_mut().remove(link)),
            _ => {}
        }
        match &input {
            Input::Stored { .. } => {}
            Input::Client { link, message } => {
                trace!(machine, "s{id} <- c{} {message:?}", self.links.borrow()[link].client);
            }
            other => trace!(machine, "s{id} <- {other:?}"),
        }
        self.core.borrow_mut().step(self.pid.now(), input, effects);
        self.check_invariants();
    }

    /// A check takes time in proportion to the shard's state, so the few stories that build a large
    /// one check it less often. Every other run checks after every step.
    fn check_invariants(&self) {
        if self.unchecked_steps.get() > 0 {
            return self.unchecked_steps.set(self.unchecked_steps.get() - 1);
        }
        self.core.borrow().check_invariants();
        let Status { clients, capabilities, holds, dirty_bytes, .. } = self.status();
        let size = clients + capabilities + holds + dirty_bytes / 1024;
        self.unchecked_steps.set(if size > ALWAYS_CHECKED { size } else { 0 });
    }

    fn carry_out(&self, cluster: &Cluster, effect: Effect) -> Option<Stop> {
        let (shard, machine) = (self.id, self.pid.machine());
        match effect {
            Effect::Send { link, message } => {
                let links = self.links.borrow();
                let LinkEnd { client, down, .. } = links.get(&link)?;
                trace!(machine, "s{shard} -> c{client} {message:?}");
                let verdict = world().rules.judge(Traffic::Down {
                    client: *client,
                    shard,
                    message: &message,
                });
                down.send(message, verdict);
            }
            Effect::Close(link) => drop(self.links.borrow_mut().remove(&link)),
            Effect::Peer { to, message } => {
                if message.kind() == "precopy" {
                    world().trace.count("move: chunks sent ahead");
                }
                let verdict = world().rules.judge(Traffic::Peer { from: shard, to });
                for host in cluster.hosts(to) {
                    let (message, there) = (carried(&message), host.pid.machine());
                    let deliver = move || host.tell(Input::Peer { from: shard, message });
                    Net::datagram(machine, there, verdict.clone(), deliver);
                }
            }
            Effect::Keeper { to, message } => self.tell_keeper(cluster, &to, message),
            Effect::Store { ticket, op } => {
                if let StoreOp::Put { key, body, .. } = &op {
                    let level = cluster.settings.level_at(0).passed_by(key, body);
                    assert_eq!(level, None, "{key} is written before the upgrade");
                    if !cluster.settings.level_lasts.is_zero() {
                        check_seal(key, body);
                    }
                    if cluster.settings.level_at(self.server).passed_by(key, body).is_some() {
                        world().trace.count("levels: raised by a predecessor or an exporter");
                    }
                }
                if let StoreOp::Put { key, body, .. } = &op
                    && key.starts_with("log/")
                {
                    let limit = cluster.settings.limits.record_bytes;
                    assert!(body.len() <= limit, "{key} is {} bytes long", body.len());
                    if body.len() > limit - 64 {
                        world().trace.count("shard: records filled to their limit");
                    }
                }
                if let StoreOp::Put { key, body, .. } = &op
                    && key.starts_with("snap/")
                {
                    let limit = cluster.settings.limits.record_bytes + 64;
                    assert!(body.len() <= limit, "{key} is {} bytes long", body.len());
                    if key.contains('-') {
                        world().trace.count("shard: parts of checkpoints");
                    }
                }
                if matches!(&op, StoreOp::Put { key, .. } if key.starts_with("run/")) {
                    world().trace.count("keepers: runs stored");
                }
                let (result, inbox) = (Store::execute(self.pid, op), self.inbox.clone());
                self.pid.detach(async move {
                    drop(inbox.unbounded_send(Input::Stored { ticket, result: result.await }));
                });
            }
            Effect::Report(event) => self.report(cluster, event),
            Effect::Stop(stop) => {
                trace!(machine, "s{shard} STOPPED: {stop}");
                world().trace.count(match stop {
                    Stop::Deposed => "shard: deposed",
                    Stop::Resigned => "shard: resigned",
                    Stop::Damaged { ref key, .. } if world().store.was_damaged(key) => {
                        "damage: shards stopped"
                    }
                    Stop::Damaged { .. } | Stop::Newer { .. } => panic!("s{shard} stopped: {stop}"),
                });
                return Some(stop);
            }
        }
        None
    }

    fn tell_keeper(&self, cluster: &Cluster, name: &KeeperName, message: ToKeeper) {
        let keeper = cluster.keepers.iter().find(|it| it.name() == *name).expect("it was listed");
        trace!(self.pid.machine(), "s{} -> {name} {message:?}", self.id);
        let mut connections = self.keepers.borrow_mut();
        let open = connections.remove(&keeper.number).filter(Connection::is_open);
        if let Some(connection) = open.or_else(|| keeper.connect(self.pid, &self.inbox)) {
            connection.send(Traffic::Keeper { from: self.id, to: keeper.number }, message);
            connections.insert(keeper.number, connection);
        }
    }

    fn report(&self, cluster: &Cluster, event: Event) {
        trace!(self.pid.machine(), "s{} EVENT {event:?}", self.id);
        match event {
            _ if !cluster.settings.has_mixed_levels() => {}
            Event::Imported { .. } => world().trace.count("levels: moves while servers differ"),
            Event::Serving { term: 2.., .. } => {
                world().trace.count("levels: takeovers while servers differ")
            }
            _ => {}
        }
        world().trace.count(match &event {
            Event::Serving { term, .. } => {
                cluster.break_links_to_predecessors(self, *term);
                if *term > 1 { "shard: takeovers and restarts" } else { "shard: first starts" }
            }
            Event::TailRecovered { .. } | Event::FencedBlind { .. } => {
                unreachable!("no log names witnesses")
            }
            Event::Crowded { stripes, .. } => {
                let (servers, rules) = (Vec::from_iter(cluster.shards()), Default::default());
                for wish in baton_balancer::Dealer::deal(stripes, self.id, &servers, &rules) {
                    self.tell(Input::Move { dir: wish.dir, to: wish.to });
                }
                "stripes: dealt to a crowd"
            }
            Event::MoveDropped { .. } => "move: dropped before the export",
            Event::Exported { .. } => "move: exported",
            Event::Imported { .. } => "move: imported",
            Event::Moved { .. } => "move: completed",
            Event::Expired { .. } => "lease: holds expired",
            Event::Abandoned { .. } => "lease: grants abandoned",
            Event::Loss { .. } => "lease: losses announced",
            Event::Evicted { .. } => "lease: evictions",
            Event::Defaulted { .. } => "lease: writers evicted for not flushing",
            Event::SlowReader { .. } => "lease: readers waited out",
            Event::Checkpointed { .. } => "shard: checkpoints",
            Event::Split { .. } => "shard: pages split",
            Event::Compacted { .. } => "shard: files compacted",
            Event::Freed { .. } => "shard: backlogs worked off",
            Event::Reaped { .. } => "shard: inodes reaped",
            Event::Transacted { committed: true } => "transaction: committed",
            Event::Transacted { committed: false } => "transaction: aborted",
            Event::StoreFailed { .. } => "shard: store failures",
            Event::Damaged { key, .. } if world().store.was_damaged(key) => "damage: reported",
            // Whether the head of a removed directory should be there is known only to its parent.
            Event::Damaged { why, .. } if why.contains("its parent") => "damage: suspected",
            Event::Damaged { key, why } => panic!("s{} finds {key} damaged: {why}", self.id),
        });
        cluster.events.borrow_mut().push((now(), self.id, event));
    }
}

/// A release that reads no more than the seal's level must understand all that is under it.
fn check_seal(key: &str, object: &[u8]) {
    let sealed = Level::FIRST.passed_by(key, object).unwrap_or_default();
    let needed = baton_shard::level_needed(key, object).expect("a shard has encoded it");
    assert!(needed <= sealed, "{key} is sealed with level {sealed}, and needs {needed}");
    if needed > Level::FIRST {
        world().trace.count("levels: objects that an older release could not read");
    }
}
