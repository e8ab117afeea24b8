//! An exhaustive model of the note of a log's end, which is written beside the append and carries its records.
//!
//! Each start of the shard reads the note, replays, fences and then appends. A takeover leaves the old owner
//! running, and a write may land at any later time, also after its writer has died. While no server runs, the
//! store may lose the log's last record.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

/// The most appends in flight, and the positions that a fence takes.
const PIPELINE: u8 = 2;

/// How much may happen in one run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scope {
    #[arg(long, default_value_t = 2)]
    pub changes: u8,
    #[arg(long, default_value_t = 1)]
    pub takeovers: u8,
    /// Records that the store loses
    #[arg(long, default_value_t = 1)]
    pub losses: u8,
    /// Run without this rule
    #[arg(long)]
    pub without: Option<Rule>,
}

/// Each is necessary: `tests/log_end.rs` drops it and demands a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    ConfirmationWaitsForTheNote,
    /// The note alone is not enough, since no fence stops its write.
    ConfirmationWaitsForTheAppend,
    /// A note demands only the records that are known to be stored.
    NoteDemandsOnlyWhatIsStored,
    SuccessorAppendsWhatIsCarried,
    /// It does so only if the position is still free.
    CarriedRecordReplacesNothing,
}

pub const KEPT: &str = "whoever serves has replayed every change that an earlier owner confirms";
pub const STARTS: &str = "a log is refused only if the store has lost a record";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    term: usize,
    is_fence: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Note {
    term: usize,
    position: u8,
    /// It carries the records from `position` to here.
    until: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Replaying,
    /// It is writing this at its position.
    Writing(Record),
    Serving,
    Dead,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Server {
    phase: Phase,
    /// The note as it last read or wrote it, which stands for its version.
    note: Note,
    writing: Option<Note>,
    position: u8,
    appended: u8,
    replayed: BTreeSet<(u8, usize)>,
    has_served: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct World {
    log: BTreeMap<u8, Record>,
    note: Note,
    /// By term.
    servers: Vec<Server>,
    /// These four have positions and terms.
    in_flight: BTreeSet<(u8, usize)>,
    landed: BTreeSet<(u8, usize)>,
    confirmed: BTreeSet<(u8, usize)>,
    changes: BTreeSet<(u8, usize)>,
    losses: u8,
    is_refused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Start,
    /// The next step of a replay, or else a new append.
    Act(usize),
    Land(u8, usize),
    BeginNote(usize),
    LandNote(usize),
    Crash(usize),
    LoseLastRecord,
}

impl World {
    fn take(&mut self, scope: &Scope, step: Step) -> Option<()> {
        let keeps = |rule| scope.without != Some(rule);
        match step {
            Step::Start if self.servers.len() <= scope.takeovers.into() => {
                self.servers.push(Server { note: self.note, ..Server::default() });
            }
            Step::Start => return None,
            Step::Act(term) => self.act(scope, term)?,
            Step::Land(position, term) => {
                self.in_flight.remove(&(position, term));
                // An append that finds its position taken has lost, even to its own record.
                if !self.log.contains_key(&position) {
                    self.landed.insert((position, term));
                    self.log.extend([(position, Record { term, is_fence: false })]);
                }
                let server = &mut self.servers[term];
                while self.landed.contains(&(server.position, term)) {
                    server.position += 1;
                }
            }
            Step::BeginNote(term) => {
                let it = Some(&mut self.servers[term]).filter(|it| it.phase == Phase::Serving)?;
                let position = if keeps(Rule::NoteDemandsOnlyWhatIsStored) {
                    it.position
                } else {
                    it.appended
                };
                it.writing.get_or_insert(Note { term, position, until: it.appended });
            }
            Step::LandNote(term) => {
                let server = &mut self.servers[term];
                let note = server.writing.take()?;
                if self.note == server.note {
                    self.note = note;
                }
                server.note = self.note;
                if self.note.term > term {
                    server.phase = Phase::Dead;
                }
            }
            Step::Crash(term) => self.servers[term].phase = Phase::Dead,
            Step::LoseLastRecord => {
                let are_all_dead = self.servers.iter().all(|it| it.phase == Phase::Dead);
                self.log
                    .pop_last()
                    .filter(|(_, it)| are_all_dead && self.losses < scope.losses && !it.is_fence)?;
                self.losses += 1;
            }
        }
        self.confirmed.extend(self.changes.iter().filter(|&&(position, term)| {
            let Server { phase, note, position: stored, .. } = self.servers[term];
            phase == Phase::Serving
                && (position < stored || !keeps(Rule::ConfirmationWaitsForTheAppend))
                && (note.term == term && position < note.until
                    || !keeps(Rule::ConfirmationWaitsForTheNote))
        }));
        Some(())
    }

    fn act(&mut self, scope: &Scope, term: usize) -> Option<()> {
        let (server, keeps) = (&mut self.servers[term], |rule| scope.without != Some(rule));
        let (position, note) = (server.position, server.note);
        match (server.phase, self.log.get(&position)) {
            (Phase::Replaying, Some(record)) if record.term > term => server.phase = Phase::Dead,
            (Phase::Replaying, Some(record)) => {
                server.replayed.insert((position, record.term));
                server.position += if record.is_fence { PIPELINE } else { 1 };
            }
            (Phase::Replaying, None) if position < note.position => {
                (server.phase, self.is_refused) = (Phase::Dead, true);
            }
            (Phase::Replaying, None) => {
                let is_fence =
                    note.until <= position || !keeps(Rule::SuccessorAppendsWhatIsCarried);
                server.phase = Phase::Writing(Record {
                    term: if is_fence { term } else { note.term },
                    is_fence,
                });
            }
            (Phase::Writing(record), there) => {
                server.phase = Phase::Replaying;
                if there.is_none() || !record.is_fence && !keeps(Rule::CarriedRecordReplacesNothing)
                {
                    self.log.insert(position, record);
                    if record.is_fence {
                        (server.phase, server.has_served) = (Phase::Serving, true);
                        (server.position, server.appended) =
                            (position + PIPELINE, position + PIPELINE);
                    }
                }
            }
            (Phase::Serving, _)
                if self.changes.len() < scope.changes.into()
                    && server.appended < position + PIPELINE =>
            {
                self.in_flight.insert((server.appended, term));
                self.changes.insert((server.appended, term));
                server.appended += 1;
            }
            _ => return None,
        }
        Some(())
    }

    fn keeps_confirmed_changes(&self) -> bool {
        self.confirmed.iter().all(|change @ (_, term)| {
            self.servers[term + 1..].iter().all(|it| !it.has_served || it.replayed.contains(change))
        })
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Start, LoseLastRecord]);
        steps.extend(world.in_flight.iter().map(|&(position, term)| Land(position, term)));
        steps.extend(
            (0..world.servers.len())
                .flat_map(|it| [Act(it), BeginNote(it), LandNote(it), Crash(it)]),
        );
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(self, step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(KEPT, |_, world: &World| world.keeps_confirmed_changes()),
            Property::always(STARTS, |_, world: &World| !world.is_refused || world.losses > 0),
        ]
    }
}
