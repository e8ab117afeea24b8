//! The faults that a test can inflict.
//!
//! A fault tells the history whom it troubles. The checkers excuse nothing else.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use baton_protocol::message::ToShard;
use baton_protocol::store::{Condition, StoreOp};
use baton_protocol::{Eviction, ShardId, Timestamp};
use baton_shard::{Input, Inventory};

use crate::history::{NEVER, Victim};
use crate::nodes::{Actor, Cluster, Running, session_of};
use crate::trace;
use crate::world::{
    Gate, Machine, Pid, Refusing, Room, Rule, Traffic, Verdict, Weather, ms, now, secs, sleep,
    world,
};

/// When TCP gives up on a connection that is cut.
const GIVE_UP: Duration = secs(2);

/// A fault in force.
#[must_use]
pub struct Fault(Box<dyn FnOnce()>);

impl Fault {
    pub fn new(heal: impl FnOnce() + 'static) -> Fault {
        Fault(Box::new(heal))
    }

    pub fn all(faults: impl IntoIterator<Item = Fault>) -> Fault {
        let faults: Vec<Fault> = faults.into_iter().collect();
        Fault(Box::new(|| faults.into_iter().for_each(Fault::heal)))
    }

    pub fn heal(self) {
        self.0();
    }

    pub async fn lasting(self, duration: Duration) {
        sleep(duration).await;
        self.heal();
    }

    pub fn heal_after(self, duration: Duration) {
        Pid::DIRECTOR.detach(self.lasting(duration));
    }
}

impl Cluster {
    pub(crate) fn fault(
        &self,
        what: &'static str,
        victim: Victim,
        heal: impl FnOnce() + 'static,
    ) -> Fault {
        trace!(Machine::Director, "FAULT {what} ({victim:?})");
        world().trace.count(what);
        let over = self.trouble(victim);
        Fault(Box::new(move || {
            trace!(Machine::Director, "HEALED {what} ({victim:?})");
            heal();
            over();
        }))
    }

    /// Service is owed again at once, as long as most servers work.
    fn lose_server(&self, what: &'static str, mend: impl FnOnce() + 'static) -> Fault {
        let works = |number: &usize| self.server(*number).is_some_and(|it| !it.pid.is_paused());
        if 2 * (0..self.settings.servers).filter(works).count() <= self.settings.servers {
            return self.fault(what, Victim::Service, mend);
        }
        self.fault(what, Victim::Service, || {}).heal();
        Fault(Box::new(mend))
    }

    /// Healing it starts the server again.
    pub fn kill_server(&self, number: usize) -> Fault {
        self.server(number).inspect(|server| server.pid.kill());
        let cluster = self.clone();
        self.lose_server("fault: server killed", move || cluster.revive(number))
    }

    /// Asks it to leave, and kills it when its time is up, whether or not it has.
    pub async fn stop_server(&self, number: usize, notice: Duration) -> Fault {
        self.server(number).inspect(|server| server.leave());
        self.fault("fault: server told to leave", Victim::Service, || {}).lasting(notice).await;
        self.kill_server(number)
    }

    pub fn pause_server(&self, number: usize) -> Fault {
        let pid = self.server(number).map(|server| server.pid).inspect(|pid| pid.pause());
        self.lose_server("fault: server paused", move || pid.into_iter().for_each(Pid::resume))
    }

    /// Ends every process, loses the keepers' disks, and starts again from the store as `baton adopt` would.
    pub fn give_up_undrained_records(&self) {
        let undrained = self
            .running()
            .iter()
            .filter_map(|it| it.replication())
            .map(|it| it.undrained_records)
            .sum();
        world().trace.add("keepers: records given up", undrained);
        world().end_all_but_the_caller();
        self.clear_tripwires();
        self.keepers.iter().for_each(|it| it.empty_disk());
        self.generation.set(self.generation.get() + 1);
        let (store, mut inventory) = (&world().store, Inventory::default());
        for (key, _) in store.list("index/") {
            inventory.add(&key, &store.peek(&key).expect("it is listed"));
        }
        for (key, body) in inventory.adopted_indexes(self.generation.get()) {
            store
                .apply(Machine::Director, &StoreOp::Put { key, body, when: Condition::Always })
                .expect("there is room");
        }
        self.found();
    }

    pub fn kill_client(&self, actor: &Actor) {
        actor.pid.kill();
        drop(self.fault("fault: client killed", Victim::Client(actor.number), || {}));
    }

    pub fn pause_client(&self, actor: &Actor) -> Fault {
        let pid = actor.pid;
        pid.pause();
        self.fault("fault: client paused", Victim::Client(actor.number), move || pid.resume())
    }

    pub fn slow_client(&self, actor: &Actor, lag: Duration) -> Fault {
        let (machine, over) = (actor.machine(), self.trouble(Victim::Client(actor.number)));
        world().net.set_lag(machine, lag);
        self.fault("fault: client slowed", Victim::Client(actor.number), move || {
            world().net.set_lag(machine, Duration::ZERO);
            // What is already on its way stays slow.
            Fault(Box::new(over)).heal_after(2 * lag);
        })
    }

    /// The client's requests and blocks leave at so many bytes a second, all together.
    pub fn thin_link(&self, actor: &Actor, rate: u32) -> Fault {
        let (number, machine, mut busy_until) = (actor.number, actor.machine(), now());
        let queue = Rc::new(RefCell::new(Vec::new()));
        let queued = queue.clone();
        let rule = Rule::new(move |traffic| {
            let bytes = match traffic {
                Traffic::Up { client, message: ToShard::Request(it), .. } if client == number => {
                    it.op.bytes()
                }
                Traffic::Store { by, op: StoreOp::Put { body, .. } } if by == machine => body.len(),
                _ => return Verdict::Pass,
            };
            busy_until = busy_until.max(now()) + secs(bytes as u64 + 50) / rate;
            let gate = Gate::default();
            queued.borrow_mut().push(gate.clone());
            let verdict = gate.hold();
            Fault::new(move || gate.open()).heal_after(busy_until - now());
            verdict
        });
        self.fault("fault: link thin", Victim::Client(number), move || {
            drop(rule);
            queue.take().iter().for_each(Gate::open);
        })
    }

    pub fn break_client_links(&self, actor: &Actor, which: impl Fn(&Running) -> bool) {
        self.break_links(ms(100), |host, client| client == actor.number && which(host));
        self.fault("fault: links broken", Victim::Client(actor.number), || {}).heal_after(ms(300));
    }

    /// Its links break at once, and for a moment it can make no others.
    pub fn blink(&self, actor: &Actor, duration: Duration) {
        let (client, servers) = (actor.machine(), self.servers().collect::<Vec<_>>());
        self.break_links(Duration::ZERO, |_, client| client == actor.number);
        servers.iter().for_each(|server| world().net.cut(*server, client));
        let mend = move || servers.iter().for_each(|server| world().net.mend(*server, client));
        self.fault("fault: client away for a moment", Victim::Client(actor.number), mend)
            .heal_after(duration);
    }

    pub fn evict(&self, actor: &Actor) {
        self.evict_at(actor, |_| true);
    }

    /// The order reaches only these shards.
    pub fn evict_at(&self, actor: &Actor, is_told: impl Fn(ShardId) -> bool) {
        let (session, ordered) = (session_of(actor.number), Timestamp(self.serial().into()));
        let step = Eviction::Order(ordered);
        let told = self.running().into_iter().filter(|host| is_told(host.id));
        told.for_each(|host| host.tell(Input::Evict { session, step, number: 0 }));
        // A paused server gets to it at any time.
        drop(self.fault("fault: client evicted", Victim::Client(actor.number), || {}));
        self.history.borrow_mut().evicted.insert(actor.number);
    }

    /// Another client of its machine has lost an exclusive lock, and it has been told.
    pub fn expire_with_a_neighbour(&self, actor: &Actor) {
        self.history.borrow_mut().evicted.insert(actor.number);
        actor.client.expire_with_a_neighbour();
        actor.client.follow_neighbours(baton_protocol::Tick(u64::MAX));
    }

    /// Stops what the first of each pair sends to the second.
    pub fn cut(&self, what: &'static str, victim: Victim, pairs: Vec<(Machine, Machine)>) -> Fault {
        trace!(Machine::Director, "cutting {pairs:?}");
        pairs.iter().for_each(|&(from, to)| world().net.cut(from, to));
        let cluster = self.clone();
        Pid::DIRECTOR.detach(async move {
            sleep(GIVE_UP).await;
            cluster.break_links(secs(1), |host, client| {
                let (net, server, client) =
                    (&world().net, host.pid.machine(), Machine::Client(client));
                !net.reaches(server, client) || !net.reaches(client, server)
            });
        });
        let over = self.trouble(victim);
        self.fault(what, victim, move || {
            pairs.iter().for_each(|&(from, to)| world().net.mend(from, to));
            // Links that were given up on may still be breaking.
            Fault(Box::new(over)).heal_after(ms(1200));
        })
    }

    /// Holds back the traffic that `which` picks, and all that is behind it on its link.
    pub fn hold(
        &self,
        what: &'static str,
        victim: Victim,
        which: impl FnMut(Traffic) -> bool + 'static,
    ) -> Fault {
        let gate = Gate::default();
        let rule = Rule::hold(&gate, which);
        self.fault(what, victim, move || {
            drop(rule);
            gate.open();
        })
    }

    pub fn servers(&self) -> impl Iterator<Item = Machine> + use<> {
        (0..self.settings.servers).map(Machine::Server)
    }

    pub fn isolate_client(&self, actor: &Actor) -> Fault {
        let pairs = both_ways(actor.machine(), self.servers());
        self.cut("fault: client cut off", Victim::Client(actor.number), pairs)
    }

    pub fn stall_store(&self, duration: Duration) -> Fault {
        let stalled_until = &world().store.stalled_until;
        stalled_until.set(stalled_until.get().max(now() + duration));
        self.fault("fault: store stalled", Victim::Store, || {})
    }

    /// Every write and every read takes so long, whoever makes it.
    pub fn slow_store(&self, writes: Duration, reads: Duration) -> Fault {
        let rule = Rule::new(move |traffic| {
            let took = match traffic {
                Traffic::Store { op: StoreOp::Put { .. } | StoreOp::Delete { .. }, .. } => writes,
                Traffic::Store { .. } => reads,
                _ => return Verdict::Pass,
            };
            let gate = Gate::default();
            let opened = gate.clone();
            Pid::DIRECTOR.detach(async move {
                sleep(took).await;
                opened.open();
            });
            gate.hold()
        });
        let over = self.trouble(Victim::Store);
        self.fault("fault: store slower than a lease", Victim::Store, move || {
            drop(rule);
            // What is already on its way stays slow, and the leases on it are long.
            Fault(Box::new(over)).heal_after(2 * writes.max(reads));
        })
    }

    pub fn fill_store(&self, room: Room) -> Fault {
        world().store.room.set(room);
        self.fault("fault: store full", Victim::Room, || world().store.room.set(Room::Plenty))
    }

    pub fn make_store_refuse(&self, refusing: Refusing) -> Fault {
        world().store.refusing.set(Some(refusing));
        let (cluster, index) = (self.clone(), self.history.borrow().store_refused.len());
        self.history.borrow_mut().store_refused.push(now()..NEVER);
        self.history.borrow_mut().store_refused_reads |=
            matches!(refusing, Refusing::Blocks | Refusing::Everything);
        self.fault("fault: store refuses", Victim::Store, move || {
            world().store.refusing.set(None);
            cluster.history.borrow_mut().store_refused[index].end = now();
        })
    }

    pub fn unsettle_store(&self, weather: Weather) -> Fault {
        let (before, over) = (world().store.weather.replace(weather), self.trouble(Victim::Store));
        self.fault("fault: store slow and unsure", Victim::Store, move || {
            world().store.weather.set(before);
            Fault(Box::new(over)).heal_after(2 * weather.spike);
        })
    }

    pub fn unsettle_network(&self, weather: Weather) -> Fault {
        let (before, over) =
            (world().net.weather.replace(weather), self.trouble(Victim::AllClients));
        self.fault("fault: network slow and lossy", Victim::AllClients, move || {
            world().net.weather.set(before);
            Fault(Box::new(over)).heal_after(2 * weather.spike);
        })
    }
}

pub fn both_ways(
    one: Machine,
    others: impl IntoIterator<Item = Machine>,
) -> Vec<(Machine, Machine)> {
    others.into_iter().flat_map(|other| [(one, other), (other, one)]).collect()
}
