//! An exhaustive model of early answers: a shard answers a change once two other servers, its
//! **witnesses**, hold the change in memory, and writes it to the store a little later.
//!
//! There is one directory, which starts at shard 0 and may move to shard 1, and one client that
//! changes it and syncs. Each shard has a log in the store and three servers to choose witnesses
//! from. A takeover leaves the deposed owner running.
//!
//! Where one timing is the worst for safety, the model has only that one:
//! - The owner hears a witness's acknowledgement at once, and may act on it at any later time.
//! - The client hears an answer at once.
//!
//! Time appears in one place. A successor that can seal no witness waits before it fences, and the
//! model assumes that this wait is long enough for an owner that is not lost to store its edits, and for
//! a witness that is not lost to deposit its tail. With `cuts`, nothing is assumed of whom a
//! successor can reach: it may give up on its witnesses at any time, and that counts as no loss.

mod log;
mod rule;
mod world;

use stateright::{Model, Property};

pub use rule::Rule;
pub use world::{Step, World};

/// How much may happen in one run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scope {
    #[arg(long, default_value_t = 2)]
    pub changes: u8,
    /// Each leaves the deposed owner running
    #[arg(long, default_value_t = 1)]
    pub takeovers: u8,
    /// Servers that crash, restart empty, or are cut off from the store and from all successors
    #[arg(long, default_value_t = 2)]
    pub losses: u8,
    /// How often an owner may name other witnesses
    #[arg(long, default_value_t = 0)]
    pub replacements: u8,
    /// The most appends in flight
    #[arg(long, default_value_t = 1)]
    pub pipeline: u8,
    /// The directory may move to a second shard
    #[arg(long)]
    pub moves: bool,
    /// A successor may be cut off from witnesses that are well, and witnesses deposit their tails
    #[arg(long)]
    pub cuts: bool,
    /// Run without this rule
    #[arg(long)]
    pub without: Option<Rule>,
}

impl Scope {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

pub const KEPT: &str = "an answered change is lost only with three servers or more";
pub const SYNCED: &str = "a synced change is in the store";
pub const HONEST: &str = "a loss is reported only if a change was lost";
pub const IN_ORDER: &str = "a change that a fence left out never comes back";
pub const ONE_OWNER: &str = "the directory is in exactly one log, or on its way between two";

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
        next.take(self, step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(KEPT, |_, world: &World| world.keeps_answered_changes()),
            Property::always(SYNCED, |_, world: &World| world.stores_synced_changes()),
            Property::always(HONEST, |_, world: &World| world.reports_only_real_losses()),
            Property::always(IN_ORDER, |_, world: &World| world.keeps_terms_in_order()),
            Property::always(ONE_OWNER, |_, world: &World| world.has_one_owner()),
        ]
    }
}
