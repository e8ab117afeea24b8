//! An exhaustive model of the handoff: the contract in `baton_protocol::message`, and the shard's
//! side of it.
//!
//! There is one file, one client that caches it, and one that flushes to it (or one that does
//! both). Time passes in ticks at any moment, so every message can be late and every process can
//! be paused, for any length of time. A crashed server is a deposed one that takes no more steps.
//!
//! Where one timing is the worst for safety, the model has only that one:
//! - A request reaches its shard at once. Delay would only shorten the lease that the client counts.
//! - An append lands as it begins, and its writer hears of that at any later time. One that
//!   the fence refuses is never heard of again.
//! - The leases in a bundle run down on the way, as if it had been sent again at the last moment.
//! - A flush, once sent, can arrive at any server at any time, any number of times.

mod client;
mod rule;
mod server;
mod world;

use stateright::{Model, Property};

pub use rule::Rule;
pub use world::{Step, World};

/// What is left of a lease or a wait.
type Ticks = u8;

/// How much may happen in one run. Renewals, heartbeats, resends and ticks are unlimited.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scope {
    #[arg(long, default_value_t = 2)]
    pub shards: u8,
    /// The read lease, in ticks
    #[arg(long, default_value_t = 2)]
    pub lease: u8,
    /// Read requests, each of which may be granted a capability
    #[arg(long, default_value_t = 1)]
    pub reads: u8,
    #[arg(long, default_value_t = 1)]
    pub flushes: u8,
    #[arg(long, default_value_t = 1)]
    pub moves: u8,
    /// Each leaves the deposed server running
    #[arg(long, default_value_t = 0)]
    pub takeovers: u8,
    /// Broken links
    #[arg(long, default_value_t = 0)]
    pub breaks: u8,
    /// A server may resign
    #[arg(long)]
    pub resignation: bool,
    /// The writer's hold may expire
    #[arg(long)]
    pub expiry: bool,
    /// The client that caches is also the one that flushes
    #[arg(long)]
    pub own_flush: bool,
    /// Run without this rule
    #[arg(long)]
    pub without: Option<Rule>,
}

impl Scope {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Shorter than the read lease, so with a lease of one tick there is none.
    fn claim_lease(&self) -> Ticks {
        self.lease - 1
    }
}

pub const FRESH: &str = "no read is stale";
pub const ONCE: &str = "a flush is applied once, or refused and never applied";
pub const ONE_OWNER: &str = "the file is in one log at most, with every flush";
pub const PROGRESS: &str = "once faults stop, a flush is answered within one read lease";

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.steps(self, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(self, step);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(FRESH, |_, world: &World| world.reads_are_fresh()),
            Property::always(ONCE, |_, world: &World| world.flushes_count_once()),
            Property::always(ONE_OWNER, |_, world: &World| world.has_one_owner()),
            Property::always(PROGRESS, |scope, world: &World| world.settles(scope)),
        ]
    }
}
