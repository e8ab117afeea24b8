//! Inflicts random faults, several at a time, and in the end heals them all.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use baton_protocol::Op;
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::store::StoreOp;
use baton_shard::{Effect, Event};
use futures::future::join_all;

use super::Farm;
use crate::faults::{Fault, both_ways};
use crate::history::Victim;
use crate::nodes::{Actor, Cluster};
use crate::world::{
    Gate, Machine, Pid, Refusing, Room, Rule, Traffic, Weather, is_of_log, ms, now, secs, sleep,
    within, world,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    KillServer,
    PauseServer,
    StopServer,
    /// Kills or pauses a server between two effects, soon after something delicate.
    Ambush,
    KillAllServers,
    /// Just after a create has been answered, its server is lost, and up to two others.
    LoseAnswerer,
    CutPeers,
    /// A shard hears no other, while the failover monitors notice nothing.
    DeafenShard,
    CutServerFromStore,
    IsolateServer,
    CutClient,
    CutClientFromStore,
    KillClient,
    PauseClient,
    SlowClient,
    BreakLinks,
    /// A client is away for much less than a lease, which excuses nothing, while files move.
    Blink,
    /// One direction of one link stands still from a chosen kind of message on, and a move follows.
    StallLink,
    /// One write to the store is long on its way, and its sender carries on or is replaced.
    StallWrite,
    /// All writes of pages or of checkpoints are, while the log works.
    StallWrites,
    /// All appends of one shard are, whichever server makes them.
    StallLog,
    /// So are all reads of one directory's pages.
    StallPages,
    ThinLink,
    Evict,
    Replay,
    JumpClock,
    StallStore,
    FillStore,
    RefusingStore,
    UnsettleStore,
    UnsettleNetwork,
}

struct Nemesis {
    farm: Rc<Farm>,
    cluster: Cluster,
    /// Faults of the whole store or network, which do not nest.
    in_force: RefCell<Vec<Kind>>,
    /// Requests that clients have sent, to send again long after.
    overheard: Rc<RefCell<Vec<(usize, ToShard)>>>,
}

pub async fn run(farm: &Rc<Farm>, until: Duration) {
    use Kind::*;
    let dice = &world().dice;
    let all = [
        (KillServer, 4),
        (PauseServer, 4),
        (StopServer, 4),
        (Ambush, 6),
        (KillAllServers, 1),
        (CutPeers, 3),
        (DeafenShard, 3),
        (CutServerFromStore, 3),
        (IsolateServer, 2),
        (CutClient, 4),
        (CutClientFromStore, 1),
        (KillClient, 2),
        (PauseClient, 4),
        (SlowClient, 3),
        (BreakLinks, 4),
        (Blink, 8),
        (StallLink, 10),
        (StallWrite, 4),
        (StallWrites, 2),
        (Evict, 1),
        (Replay, 4),
        (JumpClock, 2),
        (StallStore, 1),
        (FillStore, 1),
        (RefusingStore, 1),
        (UnsettleStore, 3),
        (UnsettleNetwork, 2),
    ];
    let share = dice.pick(&[0.05, 0.2, 0.2, 0.6]);
    let is_used = |(kind, _): &_| dice.chance(if *kind == StallLink { 0.5 } else { share });
    let mut kinds: Vec<_> = all.into_iter().filter(is_used).collect();
    let settings = &farm.cluster.settings;
    if world().seed % 2 == 1 && dice.chance(0.5) {
        kinds.push((LoseAnswerer, 6));
    }
    if settings.is_strained {
        kinds.extend([StallLog, StallPages, ThinLink].map(|kind| (kind, dice.among(2..12) as _)));
    }
    farm.cluster.has_begun_faults.set(true);
    let overheard = Rc::new(RefCell::new(Vec::new()));
    let (farm, cluster) = (farm.clone(), farm.cluster.clone());
    let nemesis = Rc::new(Nemesis {
        farm,
        cluster,
        in_force: RefCell::default(),
        overheard: overheard.clone(),
    });
    let _listening = Rule::watch(move |traffic| {
        if let Traffic::Up { client, message: message @ ToShard::Request(request), .. } = traffic
            && request.op.is_change()
        {
            overheard.borrow_mut().push((client, message.clone()));
        }
    });

    let (gap, mut faults) = (nemesis.farm.mix.duration / dice.pick(&[2, 6, 15]), Vec::new());
    while now() < until {
        sleep(dice.up_to(2 * gap)).await;
        if !kinds.is_empty() {
            faults.push(Pid::DIRECTOR.spawn(nemesis.clone().inflict(dice.weighted(&kinds))));
        }
    }
    join_all(faults).await;
    nemesis.cluster.clear_tripwires();
}

/// All, or what goes one way, or what goes the other.
fn some_ways(one: Machine, others: Vec<Machine>) -> Vec<(Machine, Machine)> {
    let (mut pairs, ways) = (both_ways(one, others), world().dice.below(4));
    pairs.retain(|(from, _)| ways > 1 || (*from == one) == (ways == 0));
    pairs
}

fn is_delicate(effect: &Effect) -> bool {
    match effect {
        Effect::Report(event) => {
            !matches!(event, Event::SlowReader { .. } | Event::StoreFailed { .. })
        }
        Effect::Store { op: StoreOp::Put { key, .. }, .. } => {
            // Every heartbeat is drained.
            !key.starts_with("log/") && (!key.starts_with("index/") || world().dice.chance(0.02))
        }
        Effect::Store { op, .. } => matches!(op, StoreOp::Delete { .. }),
        Effect::Peer { .. } => world().dice.chance(0.3),
        Effect::Send { .. } | Effect::Keeper { .. } | Effect::Close(_) | Effect::Stop(_) => {
            world().dice.chance(0.02)
        }
    }
}

impl Nemesis {
    fn how_long(&self) -> Duration {
        let (dice, leases) = (&world().dice, self.cluster.settings.leases);
        let about = |lease: Duration| lease / 2 + dice.up_to(lease);
        dice.weighted(&[
            (dice.spread(ms(1), secs(1)), 3),
            (about(leases.read), 3),
            (about(3 * leases.read), 2),
            (about(leases.write), 2),
        ])
    }

    async fn inflict(self: Rc<Nemesis>, kind: Kind) {
        let duration = self.how_long();
        let alone = matches!(
            kind,
            Kind::FillStore | Kind::RefusingStore | Kind::UnsettleStore | Kind::UnsettleNetwork
        );
        if alone && self.in_force.borrow().contains(&kind) {
            return;
        }
        self.in_force.borrow_mut().push(kind);
        let actor = self.victim().await;
        let fault = match kind {
            Kind::LoseAnswerer => self.lose_answerer().await,
            Kind::Ambush => self.ambush().await,
            Kind::StopServer => {
                let (number, notice) =
                    (self.farm.any_shard().0.into(), self.how_long().min(secs(3)));
                Some(self.cluster.stop_server(number, notice).await)
            }
            _ => self.begin(kind, &actor, duration),
        };
        if let Some(fault) = fault {
            fault.lasting(duration).await;
        }
        self.in_force.borrow_mut().retain(|other| *other != kind);
    }

    /// An unpacking is brief, so faults often lie in wait for a create.
    async fn victim(&self) -> Actor {
        let (dice, mother, born) = (&world().dice, Rc::new(Cell::new(None)), Gate::default());
        if self.cluster.settings.unpacks && dice.chance(0.6) {
            let (mother, seen) = (mother.clone(), born.clone());
            let _watching = Rule::watch(move |traffic| {
                if let Traffic::Up { client, message: ToShard::Request(request), .. } = traffic
                    && matches!(request.op, Op::Create { .. })
                {
                    mother.set(Some(client));
                    seen.hold();
                }
            });
            within(self.farm.mix.duration / 4, born.reached()).await;
        }
        let actors = self.farm.actors.borrow();
        let aimed = actors.iter().find(|actor| Some(actor.number) == mother.get()).cloned();
        aimed.unwrap_or_else(|| dice.pick(&actors))
    }

    fn begin(&self, kind: Kind, actor: &Actor, duration: Duration) -> Option<Fault> {
        let (world, cluster) = (world(), &self.cluster);
        let (dice, servers) = (&world.dice, cluster.settings.servers);
        let (number, client) = (dice.below(servers as u64) as usize, Victim::Client(actor.number));
        let server = Machine::Server(number);
        let some_servers = || cluster.servers().filter(|_| dice.chance(0.7)).collect::<Vec<_>>();
        let rough = |weather: Weather| {
            let (spike, lossy) =
                (dice.pick(&[ms(100), secs(1), secs(3)]), dice.pick(&[0.0, 0.05, 0.3]));
            Weather { spiky: dice.pick(&[0.05, 0.5]), spike, lossy, ..weather }
        };
        match kind {
            Kind::KillServer => return Some(cluster.kill_server(number)),
            Kind::PauseServer => return Some(cluster.pause_server(number)),
            Kind::KillAllServers => {
                return Some(Fault::all((0..servers).map(|number| cluster.kill_server(number))));
            }
            Kind::CutPeers => {
                return Some(cluster.cut(
                    "fault: server cut from peers",
                    Victim::Service,
                    some_ways(server, some_servers()),
                ));
            }
            Kind::DeafenShard => {
                let deaf = self.farm.any_shard();
                let is_to_it =
                    move |it: Traffic| matches!(it, Traffic::Peer { to, .. } if to == deaf);
                return Some(cluster.hold(
                    "fault: shard hears no other",
                    Victim::Service,
                    is_to_it,
                ));
            }
            Kind::StallWrites => {
                let prefix = dice.pick(&["dir/", "leaf/", "snap/"]);
                let is_such = move |it: Traffic| matches!(it, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if key.starts_with(prefix));
                return Some(cluster.hold(
                    "fault: all writes of a kind stalled",
                    Victim::Store,
                    is_such,
                ));
            }
            Kind::StallLog => {
                let shard = Some(self.farm.any_shard());
                let is_such = move |it: Traffic| matches!(it, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if is_of_log(key, shard));
                return Some(cluster.hold("fault: one log stalled", Victim::Store, is_such));
            }
            Kind::StallPages => {
                let home = dice.pick(&[self.farm.any_dir(), dice.pick(&self.farm.hot).id.home()]);
                let (head, leaves) = (format!("dir/{home}"), format!("leaf/{home}."));
                let is_such = move |it: Traffic| matches!(it, Traffic::Store { op: StoreOp::Get { key }, .. } if *key == head || key.starts_with(&leaves));
                return Some(cluster.hold(
                    "fault: one directory's pages stalled",
                    Victim::Store,
                    is_such,
                ));
            }
            Kind::ThinLink => {
                return Some(cluster.thin_link(actor, dice.pick(&[500, 5_000, 50_000])));
            }
            Kind::CutServerFromStore => {
                let pairs = some_ways(server, vec![Machine::Store]);
                return Some(cluster.cut("fault: server cut from store", Victim::Service, pairs));
            }
            Kind::IsolateServer => {
                let others = cluster
                    .servers()
                    .chain(cluster.clients())
                    .chain(dice.chance(0.5).then_some(Machine::Store));
                return Some(cluster.cut(
                    "fault: server cut from all",
                    // The only server cannot tell that from the death of all its clients.
                    if servers == 1 { Victim::AllClients } else { Victim::Service },
                    both_ways(server, others),
                ));
            }
            Kind::CutClient => {
                return Some(cluster.cut(
                    "fault: client cut off",
                    client,
                    some_ways(actor.machine(), some_servers()),
                ));
            }
            Kind::CutClientFromStore => {
                let pairs = some_ways(actor.machine(), vec![Machine::Store]);
                return Some(cluster.cut("fault: client cut from store", client, pairs));
            }
            Kind::PauseClient => return Some(cluster.pause_client(actor)),
            Kind::SlowClient => {
                return Some(cluster.slow_client(actor, dice.spread(ms(10), secs(2))));
            }
            Kind::StallStore => return Some(cluster.stall_store(duration)),
            Kind::RefusingStore => {
                let one_log = Refusing::Log(dice.pick(&Vec::from_iter(cluster.shards())));
                let refusals = [Refusing::Blocks, Refusing::Writes, one_log, Refusing::Everything];
                return Some(cluster.make_store_refuse(dice.pick(&refusals)));
            }
            Kind::FillStore => {
                return Some(cluster.fill_store(dice.pick(&[
                    Room::OnlyForMetadata,
                    Room::OnlyToDelete,
                    Room::None,
                ])));
            }
            Kind::UnsettleStore => {
                return Some(cluster.unsettle_store(rough(world.store.weather.get())));
            }
            Kind::UnsettleNetwork => {
                return Some(cluster.unsettle_network(rough(world.net.weather.get())));
            }
            Kind::KillClient => self.farm.replace(actor),
            Kind::StallLink => return Some(self.stall_link(actor)),
            Kind::StallWrite => {
                let prefix = dice
                    .pick(&["log/", "log/", "shard/", "snap/", "dir/", "dir/", "leaf/", "data/i"]);
                let mut spent = false;
                return Some(cluster.hold(
                    "fault: one store write stalled",
                    Victim::Store,
                    move |traffic| {
                        let Traffic::Store {
                            op: StoreOp::Put { key, .. } | StoreOp::Delete { key },
                            ..
                        } = traffic
                        else {
                            return false;
                        };
                        (key.starts_with(prefix) || prefix == "log/" && is_of_log(key, None))
                            && !std::mem::replace(&mut spent, true)
                    },
                ));
            }
            Kind::BreakLinks => cluster.break_client_links(actor, |_| dice.chance(0.7)),
            Kind::Blink => {
                cluster.blink(actor, dice.up_to(cluster.settings.leases.read / 8));
                self.farm
                    .hot
                    .iter()
                    .for_each(|it| cluster.wish(it.id.home(), self.farm.any_shard()));
            }
            Kind::Evict => cluster.evict(actor),
            Kind::Replay => self.replay(),
            Kind::JumpClock => {
                let pid = cluster
                    .server(number)
                    .filter(|_| dice.chance(0.4))
                    .map_or(actor.pid, |it| it.pid);
                pid.set_wall_error(
                    dice.spread(ms(1), secs(400_000)).as_nanos() as i64 * dice.pick(&[1, -1]),
                );
                world.trace.count("fault: wall clock jumped");
            }
            Kind::Ambush | Kind::LoseAnswerer | Kind::StopServer => {
                unreachable!("these take time to begin")
            }
        }
        None
    }

    fn stall_link(&self, actor: &Actor) -> Fault {
        let dice = &world().dice;
        let (farm, number, kind) = (self.farm.clone(), actor.number, dice.below(6));
        let mut spent = false;
        self.cluster.hold("fault: one link stalled", Victim::Client(number), move |traffic| {
            let its_kind = match traffic {
                Traffic::Down { client, message, .. } if client == number => match message {
                    ToClient::Reply(_) => 0,
                    ToClient::Renewed { .. } => 1,
                    ToClient::Revoke { .. } => 2,
                    ToClient::Moved { .. } => 3,
                    ToClient::Adopted { .. } => 4,
                    _ => return false,
                },
                Traffic::Up { client, .. } if client == number => 5,
                _ => return false,
            };
            let is_first = its_kind == kind && !std::mem::replace(&mut spent, true);
            if is_first {
                Pid::DIRECTOR.detach(farm.clone().move_a_hot_file());
            }
            is_first
        })
    }

    async fn ambush(&self) -> Option<Fault> {
        let dice = &world().dice;
        let (sprung, cluster) = (Rc::new(Cell::new(None)), self.cluster.clone());
        let (trap, kills) = (Rc::downgrade(&sprung), dice.chance(0.5));
        let (mut fuse, mut target) = (dice.among(1..7), None);
        self.cluster.set_tripwire(move |running, effect| {
            let Some(trap) = trap.upgrade() else { return false };
            target = target.or(is_delicate(effect).then_some(running.id));
            fuse -= u64::from(target == Some(running.id));
            if fuse > 0 {
                return true;
            }
            let server = running.server;
            trap.set(Some(if kills {
                cluster.kill_server(server)
            } else {
                cluster.pause_server(server)
            }));
            false
        });
        sleep(ms(300)).await;
        sprung.take()
    }

    async fn lose_answerer(&self) -> Option<Fault> {
        let (dice, cluster) = (&world().dice, &self.cluster);
        let (answerer, answered) = (Rc::new(Cell::new(None)), Gate::default());
        let (seen, gate) = (answerer.clone(), answered.clone());
        let watching = Rule::watch(move |traffic| {
            if let Traffic::Down { shard, message: ToClient::Reply(reply), .. } = traffic
                && matches!(reply.outcome, Ok(baton_protocol::Outcome::Created { .. }))
            {
                seen.set(Some(shard));
                gate.hold();
            }
        });
        within(secs(1), answered.reached()).await?;
        drop(watching);
        sleep(dice.spread(Duration::from_micros(100), ms(20))).await;
        let owner = cluster.hosts(answerer.get()?).pop()?;
        let spared = dice.weighted(&[(0, 1), (1, 4), (2, 1)]);
        let servers = cluster.settings.servers;
        let mut victims =
            Vec::from_iter((1..servers.min(3)).map(|it| (owner.server + it) % servers));
        if dice.chance(0.5) {
            victims.reverse();
        }
        let lose = |number| match dice.below(4) {
            0 => cluster.pause_server(number),
            1 => {
                let ways = some_ways(Machine::Server(number), cluster.servers().collect());
                cluster.cut("fault: server cut from peers", Victim::Service, ways)
            }
            2 => {
                cluster.kill_server(number).heal();
                Fault::all([])
            }
            _ => cluster.kill_server(number),
        };
        Some(Fault::all(victims.into_iter().skip(spared).chain([owner.server]).map(lose)))
    }

    /// Sends a few old changes again, each on a link of the session that first sent it.
    fn replay(&self) {
        let (dice, overheard) = (&world().dice, self.overheard.borrow());
        for _ in 0..overheard.len().min(5) {
            let (client, message) = dice.pick(&overheard);
            self.cluster.inject(client, &message);
            world().trace.count("fault: old request replayed");
        }
    }
}
