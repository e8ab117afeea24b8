//! An exhaustive model of a log whose end is on keepers, who also vouch for the store.
//!
//! It begins with one owner, whose first swap all keepers have noted. Successors start at any time, and no server
//! ever has to act, which covers crashes, pauses and lost messages. A call and its reply are one step. The
//! revocations are vouched for as a log without segments is.
//!
//! A full disk is a keeper that takes no record. A rotten one is an old one if the rot is in its last batch, and
//! otherwise an empty one.

mod keeper;
mod server;
mod world;

use stateright::{Model, Property};

pub use self::keeper::Found;
pub use self::world::{Step, World};

/// How much may happen in one run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scope {
    #[arg(long, value_enum, default_value_t = Design::AllOfThree)]
    pub design: Design,
    /// Beyond three, they are spares
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..=5))]
    pub keepers: u8,
    /// So many of them vouch at first, for a store that can go back
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..=5))]
    pub vouchers: u8,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(0..=3))]
    pub records: u8,
    #[arg(long, default_value_t = 1)]
    pub successors: u8,
    /// Swaps of the index, beside each term's first
    #[arg(long, default_value_t = 1)]
    pub swaps: u8,
    /// Restarts of one keeper, or power cuts of everything. Both may tear a write
    #[arg(long, default_value_t = 0)]
    pub restarts: u8,
    #[arg(long, value_enum, default_value_t = Disks::Sound)]
    pub disks: Disks,
    #[arg(long, value_enum, default_value_t = Store::Sound)]
    pub store: Store,
    /// Commit only through the store
    #[arg(long)]
    pub no_segments: bool,
    /// Let owners name checkpoints, and trim the index
    #[arg(long)]
    pub trims: bool,
    /// Run without this rule
    #[arg(long)]
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Design {
    /// What is built. One member in its named life closes a segment, or two with their named disks
    AllOfThree,
    /// Two in their named lives close it, or all three, or after a timer two with their named disks
    TwoOfThree,
    /// Two in their named lives close it, or all three if two have their named disks
    TwoOfThreeWithoutTimer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disks {
    Sound,
    /// One keeper restarts with an old or an empty disk
    OneBad,
    /// Two restart with empty disks
    TwoLost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Store {
    /// Nothing then waits for the keepers to vouch or to note, as when most are away or an operator has
    /// founded them anew
    Sound,
    /// It goes back once, while no server runs
    Restored,
    /// The same, and all keepers restart
    RestoredInAPowerCut,
    /// It goes back once, at any moment
    GoesBack,
}

/// Each is necessary: `tests/keepers.rs` drops it and demands a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    KeepersSyncFirst,
    /// Seals are only in memory.
    RecordsNameALife,
    SealsRefuseRecords,
    SuccessorsClose,
    OneRestartedMemberCannotClose,
    SegmentsNameDisks,
    /// The longer of two counts.
    ClosingTakesAllThatItIsShown,
    NothingIsServedBeforeTheFirstSwap,
    /// An owner that ends a segment drains all that it has sent.
    ClosingDrainsAll,
    OnlyTheClaimsHolderTrims,
    KeepersVouchForTheStore,
    AMissingIndexIsNoConsent,
    /// That holds of a drain, and of the swap that opens a segment.
    AnswersWaitForNotes,
    /// A member drops what a note covers, so its reply to a seal must tell of that note.
    SealsReturnTheNote,
    KeepersRefuseForks,
    /// A successor has a predecessor's first swap noted before it builds on that.
    SuccessorsNoteAFirstSwap,
    /// It takes two more than half of them: all of three or four, and four of five.
    RestartedKeepersDoNotVouch,
    /// Three of four are too few, since only two of them need have noted the first swap of the next set.
    HalfOfAnEvenSetMayHaveNoted,
    EmptyDisksDoNotVouch,
    OnlyAnOperatorFounds,
    CatchingUpTakesAFreshLook,
    OneKeeperChangesAtATime,
    ChangesOfKeepersWaitForNotes,
}

pub const KEPT: &str = "whoever serves has replayed every record that an earlier owner answers for";
pub const EXISTS: &str = "an answered record is in a sound store or on some keeper's disk";
pub const WHOLE: &str = "a sound store has every record from the claim's checkpoint on";

impl Scope {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn needs_vouching(&self) -> bool {
        self.store != Store::Sound
    }
}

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
            Property::always(KEPT, |_, world: &World| !world.has_taken_back),
            Property::always(EXISTS, |_, world: &World| world.has_all_answered_records()),
            Property::always(WHOLE, |_, world: &World| world.is_whole()),
        ]
    }
}
