//! An exhaustive model of a directory with two stripes, each on a shard with a clock of its own.
//!
//! Names come and go in either stripe. A transaction takes its intents in order, and its parts commit in any. A client
//! reads the inodes one at a time. Moves and takeovers are left out, since a stripe is a region like any other.

use stateright::{Model, Property};

/// The directory itself, and then its stripes.
const PARTS: [usize; 3] = [0, 1, 2];
const STRIPES: [usize; 2] = [1, 2];
const CLOCKS: [u8; 3] = [10, 20, 5];

/// How much may happen in one run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scope {
    #[arg(long, default_value_t = 3)]
    pub changes: u8,
    #[arg(long, default_value_t = 3)]
    pub transactions: u8,
    /// Run without this rule
    #[arg(long)]
    pub without: Option<Rule>,
}

/// Each is necessary: `tests/stripes.rs` drops it and demands a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    ChangesAreCounted,
    EditionsAreCompared,
    RenamedSubdirectoriesRaiseEditions,
    RemovalsAskEveryStripe,
    ModesAreCopied,
}

pub const RAISED: &str = "each change of a name raises the mtime";
pub const COUNTED: &str = "a stat gives a count of subdirectories that the directory has had";
pub const EMPTY: &str = "a removed directory has no names";
pub const JUDGED: &str = "no name is made after a chmod has forbidden that";

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Part {
    edition: u8,
    mtime: u8,
    changes: u8,
    has_file: bool,
    has_subdirectory: bool,
    is_read_only: bool,
    is_removed: bool,
    /// It hides the part.
    has_intent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Transaction {
    Chmod,
    /// To a name in the other stripe.
    RenameSubdirectory,
    Remove,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct World {
    parts: [Part; 3],
    /// The one that is under way, and how many of its parts have been prepared.
    transaction: Option<(Transaction, usize)>,
    changes: u8,
    transactions: u8,
    /// It never changes: a subdirectory is only renamed.
    subdirectories: usize,
    /// The answers to the stat that is under way.
    read: [Option<Part>; 3],
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Creates or removes its file.
    Change(usize),
    Begin(Transaction),
    Prepare,
    Commit(usize),
    Read(usize),
    Answer,
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn parts_of(&self, transaction: Transaction) -> &'static [usize] {
        match transaction {
            Transaction::Chmod if !self.has(Rule::ModesAreCopied) => &PARTS[..1],
            Transaction::Remove if !self.has(Rule::RemovalsAskEveryStripe) => &PARTS[..2],
            _ => &PARTS,
        }
    }

    fn mtime(&self, parts: &[Part; 3]) -> u8 {
        let counted = parts.iter().filter(|_| self.has(Rule::ChangesAreCounted));
        parts.iter().map(|it| it.mtime).fold(0, u8::max) + counted.map(|it| it.changes).sum::<u8>()
    }
}

impl World {
    fn take(&mut self, scope: &Scope, step: Step) -> Option<()> {
        match step {
            Step::Change(at) => self.change(scope, at)?,
            Step::Begin(_) if self.transactions == scope.transactions => return None,
            Step::Begin(_) if self.transaction.is_some() || self.parts[0].is_removed => {
                return None;
            }
            Step::Begin(it) => {
                (self.transaction, self.transactions) = (Some((it, 0)), self.transactions + 1)
            }
            Step::Prepare => {
                let (transaction, prepared) = self.transaction?;
                let part = &mut self.parts[*scope.parts_of(transaction).get(prepared)?];
                if transaction == Transaction::Remove && (part.has_file || part.has_subdirectory) {
                    self.parts.iter_mut().for_each(|it| it.has_intent = false);
                    self.transaction = None;
                } else {
                    (part.has_intent, self.transaction) = (true, Some((transaction, prepared + 1)));
                }
            }
            Step::Commit(at) => self.commit(scope, at)?,
            Step::Read(at) if self.read[at].is_some() || self.parts[at].has_intent => return None,
            Step::Read(at) => self.read[at] = Some(self.parts[at]),
            Step::Answer => {
                let read = Option::<Vec<Part>>::from_iter(std::mem::take(&mut self.read))?;
                let fits = read.iter().all(|it| it.edition == read[0].edition);
                if (fits || !scope.has(Rule::EditionsAreCompared))
                    && read.iter().filter(|it| it.has_subdirectory).count() != self.subdirectories
                {
                    self.broken = Some(COUNTED);
                }
            }
        }
        Some(())
    }

    /// A stripe's shard goes by its own copy alone.
    fn change(&mut self, scope: &Scope, at: usize) -> Option<()> {
        let (before, part) = (scope.mtime(&self.parts), &mut self.parts[at]);
        if part.has_intent || part.is_removed || part.is_read_only || self.changes == scope.changes
        {
            return None;
        }
        (part.has_file, part.mtime) = (!part.has_file, CLOCKS[at].max(part.mtime + 1));
        (part.changes, self.changes) = (part.changes + 1, self.changes + 1);
        if scope.mtime(&self.parts) <= before {
            self.broken = Some(RAISED);
        } else if self.parts[0].is_read_only {
            self.broken = Some(JUDGED);
        }
        Some(())
    }

    fn commit(&mut self, scope: &Scope, at: usize) -> Option<()> {
        let (transaction, prepared) = self.transaction?;
        let part = &mut self.parts[at];
        if prepared < scope.parts_of(transaction).len() || !std::mem::take(&mut part.has_intent) {
            return None;
        }
        match transaction {
            Transaction::Chmod => part.is_read_only = true,
            Transaction::RenameSubdirectory => {
                part.has_subdirectory ^= at > 0 && self.subdirectories > 0
            }
            Transaction::Remove => part.is_removed = true,
        }
        let is_rename = transaction == Transaction::RenameSubdirectory;
        part.edition += u8::from(!is_rename || scope.has(Rule::RenamedSubdirectoriesRaiseEditions));
        self.transaction.take_if(|_| self.parts.iter().all(|it| !it.has_intent));
        Some(())
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let with = |subdirectories: usize| {
            let mut world = World { subdirectories, ..World::default() };
            world.parts[1].has_subdirectory = subdirectories > 0;
            world
        };
        vec![with(0), with(1)]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Transaction::*;
        steps.extend([Step::Prepare, Step::Answer]);
        steps.extend(STRIPES.map(Step::Change));
        steps.extend([Chmod, RenameSubdirectory, Remove].map(Step::Begin));
        steps.extend(PARTS.into_iter().flat_map(|it| [Step::Commit(it), Step::Read(it)]));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(self, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(RAISED, |_, world: &World| world.broken != Some(RAISED)),
            Property::always(COUNTED, |_, world: &World| world.broken != Some(COUNTED)),
            Property::always(JUDGED, |_, world: &World| world.broken != Some(JUDGED)),
            Property::always(EMPTY, |_, world: &World| {
                let has_names = world.parts.iter().any(|it| it.has_file || it.has_subdirectory);
                !(world.parts[0].is_removed && has_names)
            }),
        ]
    }
}
