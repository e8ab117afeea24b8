//! batonfs itself, wired into the world: real shards, real failover monitors and real clients.

mod actor;
mod copies;
mod gateway;
mod host;
mod keeper;
mod kernel;
mod link;
mod packs;
mod rogue;
mod server;
mod shard;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub use actor::{Actor, Opened, cell_of, name};
use baton_client::{BlockCache, Options};
use baton_keeper::log::Listed;
use baton_protocol::message::{Rights, ToShard};
use baton_protocol::permission::Identities;
use baton_protocol::{Id, Leases, Level, ShardId, Timestamp};
use baton_shard::{Effect, Event, Input, Limits};
pub use gateway::Gateways;
pub use host::session_of;
pub use keeper::Keeper;
pub use rogue::Rogue;
pub use server::Server;
pub use shard::Running;

use crate::history::{History, NEVER, Trouble, Victim};
use crate::world::{DRIFT_MAX, Machine, Pid, ms, now, sleep, world};

#[derive(Clone, Debug)]
pub struct Settings {
    pub servers: usize,
    /// Without any, the cluster stops at the last level that needs none.
    pub keepers: usize,
    pub ring_bytes: usize,
    pub leases: Leases,
    pub limits: Limits,
    /// The longest that a shard leaves an input waiting.
    pub busy: Duration,
    /// The longest that a client goes on talking to a deposed host once its successor serves.
    pub rumour: Duration,
    /// The share of clients that have a kernel's cache above them.
    pub mounts: f64,
    /// The bytes in a cell of a file: a multiple of eight.
    pub cell: u64,
    /// Programs also unpack small trees.
    pub unpacks: bool,
    /// Programs also copy and empty directories.
    pub copies_trees: bool,
    /// Most directories of a random run are striped.
    pub has_stripes: bool,
    /// Clients share three root-squashed credentials, after a first that has given them the root.
    pub squashed: bool,
    /// Random runs also have thin links, and stalls of single logs and pages.
    pub is_strained: bool,
    /// Late uploads and notes of a log's end are written under other names too, as on RADOS.
    pub hedges: bool,
    /// The version of the wire that shards take the clients to speak.
    pub wire: u16,
    /// When the cluster goes from the first level to the newest. Each server hears of it a second
    /// after the one before.
    pub upgraded_at: Duration,
    /// For how long it then stays at each level in between.
    pub level_lasts: Duration,
    pub cached_facts: usize,
    pub dirty_bytes: usize,
    pub inline_bytes: usize,
    pub block_cache_bytes: usize,
}

impl Default for Settings {
    fn default() -> Settings {
        let Options { cached_facts, dirty_bytes, .. } = Options::default();
        Settings {
            servers: 3,
            keepers: 3,
            ring_bytes: 256 << 10,
            leases: Leases::default(),
            limits: Limits::default(),
            busy: Duration::from_micros(50),
            rumour: ms(400),
            mounts: 0.0,
            cell: 8,
            unpacks: false,
            copies_trees: false,
            has_stripes: false,
            squashed: false,
            is_strained: false,
            hedges: false,
            wire: baton_protocol::codec::WIRE_VERSION,
            upgraded_at: Duration::ZERO,
            level_lasts: Duration::ZERO,
            cached_facts,
            dirty_bytes,
            inline_bytes: 64,
            block_cache_bytes: 1 << 20,
        }
    }
}

impl Settings {
    pub fn level_at(&self, server: usize) -> Level {
        let delay = if self.upgraded_at.is_zero() { 0 } else { 1000 * server as u64 };
        let since = now().saturating_sub(ms(delay)).checked_sub(self.upgraded_at);
        let last = if self.keepers > 0 { Level::NEWEST } else { Level::WITHOUT_KEEPERS };
        let steps = 0..u32::from(last.0 - Level::FIRST.0);
        let taken = steps.filter(|step| since >= Some(self.level_lasts * *step)).count();
        Level(Level::FIRST.0 + taken as u16)
    }

    fn has_mixed_levels(&self) -> bool {
        self.level_at(0) != self.level_at(self.servers - 1)
    }

    /// A client that takes this long to find a successor is as good as cut off.
    pub fn strands_clients(&self) -> bool {
        self.rumour > ms(400)
    }
}

/// Sees each effect of each shard just before it is carried out, and may kill or pause the server
/// there. It stays for as long as it returns true.
type Tripwire = Box<dyn FnMut(&Running, &Effect) -> bool>;

#[derive(Clone)]
pub struct Cluster(Rc<Shared>);

pub struct Shared {
    pub settings: Settings,
    pub history: RefCell<History>,
    pub events: RefCell<Vec<(Duration, ShardId, Event)>>,
    pub keepers: Vec<Rc<Keeper>>,
    /// Those that the roster names.
    pub listed: RefCell<Vec<Listed>>,
    /// How often the file system has been adopted.
    pub generation: Cell<u64>,
    /// The workload has been laid out, which takes no faults.
    pub has_begun_faults: Cell<bool>,
    /// The clients whose wire is another than that of the settings.
    pub wires: RefCell<BTreeMap<usize, u16>>,
    servers: RefCell<Vec<Option<Server>>>,
    running: RefCell<Vec<Rc<Running>>>,
    /// The links of shards that stopped while they were cut off, whose clients have not seen them close.
    half_open: RefCell<Vec<(ShardId, usize, link::Breakers)>>,
    gateways: OnceCell<Rc<Gateways>>,
    packs: packs::Packs,
    tripwires: RefCell<Vec<Tripwire>>,
    clients: Cell<usize>,
    serial: Cell<u32>,
}

impl std::ops::Deref for Cluster {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

/// Half of all clocks are at the very edge of what is allowed.
pub fn drift() -> u64 {
    let dice = &world().dice;
    dice.pick(&[0, DRIFT_MAX, dice.below(DRIFT_MAX), dice.below(100)])
}

impl Cluster {
    /// Formats the store and starts the servers.
    pub fn start(settings: Settings) -> Cluster {
        for write in baton_shard::format(Timestamp(0)) {
            world().store.apply(Machine::Director, &write).expect("an empty store");
        }
        let keepers =
            Vec::from_iter((0..settings.keepers).map(|it| Keeper::new(it, settings.ring_bytes)));
        let cluster = Cluster(Rc::new(Shared {
            listed: RefCell::new(keepers.iter().map(|it| it.listed()).collect()),
            keepers,
            generation: Cell::default(),
            has_begun_faults: Cell::default(),
            history: RefCell::new(History { leases: settings.leases, ..History::default() }),
            events: RefCell::default(),
            wires: RefCell::default(),
            servers: RefCell::new(vec![None; settings.servers]),
            running: RefCell::default(),
            half_open: RefCell::default(),
            gateways: OnceCell::new(),
            packs: Default::default(),
            tripwires: RefCell::default(),
            clients: Cell::default(),
            serial: Cell::new(1),
            settings,
        }));
        cluster.found();
        cluster
    }

    /// Starts keepers that know nothing and the servers, as after `baton format` or `baton adopt`.
    pub fn found(&self) {
        for keeper in &self.keepers {
            keeper.revive();
            keeper.found(self.file_system());
        }
        (0..self.settings.servers).for_each(|server| self.revive(server));
    }

    pub fn file_system(&self) -> u64 {
        1 + self.generation.get()
    }

    /// Never zero, and never the same twice.
    pub fn serial(&self) -> u32 {
        self.serial.replace(self.serial.get() + 1)
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.settings.servers as u16).map(ShardId)
    }

    pub fn client(&self) -> Actor {
        self.client_with(drift(), |_| {})
    }

    pub fn client_with(&self, drift: u64, adjust: impl FnOnce(&mut Options)) -> Actor {
        let number = self.clients.replace(self.clients.get() + 1);
        let Settings { cached_facts, dirty_bytes, inline_bytes, block_cache_bytes, .. } =
            self.settings;
        let (name, blocks) = (format!("c{number}"), Some(BlockCache::new(block_cache_bytes as _)));
        let mut options =
            Options { name, cached_facts, dirty_bytes, inline_bytes, blocks, ..Options::default() };
        adjust(&mut options);
        Actor::start(self, number, drift, options)
    }

    /// Any client may be the one that orders a move or sweeps.
    pub fn rights_of(&self, client: usize) -> Rights {
        let credential = 1 + client as u64 % 3;
        match self.settings.squashed && client > 0 {
            true => Rights {
                credential,
                admin: true,
                ..Rights::confined_to(Identities::all_but_root())
            },
            false => Rights::ALL,
        }
    }

    pub fn clients(&self) -> impl Iterator<Item = Machine> + use<> {
        (0..self.clients.get()).map(Machine::Client)
    }

    /// `None` while it is dead.
    pub fn server(&self, number: usize) -> Option<Server> {
        self.servers.borrow()[number].clone().filter(|server| server.pid.is_alive())
    }

    /// Starts the server with no memory, unless it is running.
    pub fn revive(&self, number: usize) {
        if self.server(number).is_none() {
            self.servers.borrow_mut()[number] = Some(Server::start(self, number, drift()));
        }
    }

    /// Every start of every shard that still believes that it is the owner.
    pub fn running(&self) -> Vec<Rc<Running>> {
        self.running.borrow().iter().filter(|running| running.pid.is_alive()).cloned().collect()
    }

    pub fn hosts(&self, shard: ShardId) -> Vec<Rc<Running>> {
        let running = self.running.borrow();
        running.iter().filter(|it| it.id == shard && it.pid.is_alive()).cloned().collect()
    }

    /// The latest start of a shard that has one.
    pub fn host(&self, shard: ShardId) -> Rc<Running> {
        self.hosts(shard).pop().expect("the shard runs somewhere")
    }

    /// Asks for a move as the balancer does: the wish may be dropped.
    pub fn wish(&self, dir: Id, to: ShardId) {
        self.running().iter().for_each(|running| running.tell(Input::Move { dir, to }));
    }

    pub fn set_tripwire(&self, tripwire: impl FnMut(&Running, &Effect) -> bool + 'static) {
        self.tripwires.borrow_mut().push(Box::new(tripwire));
    }

    pub fn clear_tripwires(&self) {
        self.tripwires.take();
    }

    fn before_effect(&self, running: &Running, effect: &Effect) {
        self.tripwires
            .borrow_mut()
            .retain_mut(|tripwire| !running.pid.is_alive() || tripwire(running, effect));
    }

    /// Every shard that the client is linked to gets the message as if from it.
    pub fn inject(&self, client: usize, message: &ToShard) {
        for running in self.running() {
            for (&link, _) in running.links.borrow().iter().filter(|(_, end)| end.client == client)
            {
                running.tell(Input::Client { link, message: message.clone() });
            }
        }
    }

    /// Breaks each link that `which` accepts, given its server and its client.
    pub fn break_links(&self, within: Duration, which: impl Fn(&Running, usize) -> bool) {
        for running in self.running() {
            let links = running.links.borrow();
            links
                .values()
                .filter(|end| which(&running, end.client))
                .for_each(|end| end.breakers.break_soon(within));
        }
    }

    fn break_links_to_predecessors(&self, successor: &Running, term: u64) {
        let (cluster, shard) = (self.clone(), successor.id);
        let rumour = self.settings.rumour;
        let is_deposed =
            move |host: &Running| host.id == shard && (1..term).contains(&host.status().term);
        let gets_the_news = |(of, client, _): &mut (ShardId, usize, _)| {
            *of == shard && world().net.reaches(successor.pid.machine(), Machine::Client(*client))
        };
        let half_open = Vec::from_iter(self.half_open.borrow_mut().extract_if(.., gets_the_news));
        if half_open.is_empty() && !self.running().iter().any(|host| is_deposed(host)) {
            return;
        }
        let over = self.settings.strands_clients().then(|| self.trouble(Victim::AllClients));
        half_open.iter().for_each(|(.., link)| link.break_soon(rumour));
        self.break_links(rumour, |host, _| is_deposed(host));
        Pid::DIRECTOR.detach(async move {
            sleep(rumour).await;
            cluster
                .running()
                .iter()
                .filter(|it| is_deposed(it))
                .for_each(|it| it.is_shunned.set(true));
            cluster.break_links(Duration::ZERO, |host, _| host.is_shunned.get());
            over.into_iter().for_each(|over| over());
        });
    }

    /// Tells the checkers of a fault, which lasts until the function returned is called.
    pub fn trouble(&self, victim: Victim) -> impl FnOnce() + use<> {
        let troubles = &mut self.history.borrow_mut().troubles;
        let (cluster, index) = (self.clone(), troubles.len());
        troubles.push(Trouble { victim, during: now()..NEVER });
        move || cluster.history.borrow_mut().troubles[index].during.end = now()
    }

    pub fn count_events(&self, which: impl Fn(&Event) -> bool) -> usize {
        self.events.borrow().iter().filter(|(_, _, event)| which(event)).count()
    }
}
