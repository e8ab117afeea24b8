//! An exhaustive model of taking a snapshot on two shards.
//!
//! The volume has two regions, which may move. A client makes changes one after another, each in one
//! region or, as a transaction, in both. Another has a write in its buffer. Any message that was ever sent
//! may arrive at any later time. A freeze only saves attempts, so changes do not wait for it here.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

const SHARDS: [usize; 2] = [0, 1];
const REGIONS: [usize; 2] = [0, 1];
/// The number of the change that is buffered, in the last region.
const BUFFERED: u8 = 0;

/// How much may happen in one run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scope {
    #[arg(long, default_value_t = 2)]
    pub changes: u8,
    #[arg(long, default_value_t = 1)]
    pub moves: u8,
    #[arg(long, default_value_t = 1)]
    pub takeovers: u8,
    #[arg(long, default_value_t = 1)]
    pub attempts: u8,
    /// Run without this rule
    #[arg(long)]
    pub without: Option<Rule>,
}

/// Each is necessary: `tests/snapshots.rs` drops it and demands a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    AnswersWaitForWriters,
    AnswersWaitForIntents,
    AnswersCoverTheVolume,
    ChangesSpoilTickets,
    MovesSpoilTickets,
    ErasMove,
    NamesWaitForTheStore,
}

pub const ONE_MOMENT: &str = "a snapshot has the changes up to some moment, each of them whole";
pub const COMPLETE: &str = "a snapshot has what was buffered before it";
pub const CONSTANT: &str = "a snapshot never changes";

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Region {
    owner: usize,
    /// The era that its bundle carries, while it is on its way to `owner`.
    bundle: Option<u8>,
    /// The era in which each change was made.
    stamps: BTreeMap<u8, u8>,
    has_intent: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Shard {
    era: u8,
    stored_era: u8,
    /// The answer that still holds.
    answer: Option<Answer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Answer {
    shard: usize,
    era: u8,
    ticket: u8,
    owns: [bool; 2],
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct World {
    regions: [Region; 2],
    shards: [Shard; 2],
    /// The regions of each change that has begun, from the first.
    changes: Vec<[bool; 2]>,
    moves: u8,
    takeovers: u8,
    /// The era of the attempt that is under way. Each earlier one has been given up, or named.
    attempt: u8,
    answers: BTreeSet<Answer>,
    /// The answers with whose tickets the leader has asked for an era to end.
    ends: BTreeSet<Answer>,
    ended: BTreeSet<Answer>,
    named: BTreeMap<u8, [BTreeSet<u8>; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Change(usize),
    /// A transaction takes its intents in order.
    Prepare(usize),
    Commit(usize),
    Flush,
    Export(usize),
    Import(usize),
    Store(usize),
    TakeOver(usize),
    Answer(usize),
    Decide(Answer, Option<Answer>),
    End(Answer),
    Acknowledge(Answer),
    Name,
    GiveUp,
}

impl World {
    fn owner(&self, region: usize) -> Option<usize> {
        self.regions[region].bundle.is_none().then_some(self.regions[region].owner)
    }

    /// The owner logs something, and the store takes all that it has logged.
    fn log(&mut self, region: usize, spoils: bool) -> Option<u8> {
        let shard = &mut self.shards[self.owner(region)?];
        shard.answer.take_if(|_| spoils);
        shard.stored_era = shard.era;
        Some(shard.era)
    }

    fn seen_at(&self, era: u8) -> [BTreeSet<u8>; 2] {
        self.regions.each_ref().map(|region| {
            region.stamps.iter().filter(|(_, stamp)| **stamp <= era).map(|(it, _)| *it).collect()
        })
    }

    fn take(&mut self, scope: &Scope, step: Step) -> Option<()> {
        let keeps = |rule| scope.without != Some(rule);
        let (last, spoils) = (self.changes.len() as u8, keeps(Rule::ChangesSpoilTickets));
        let may_begin = last < scope.changes && self.regions.iter().all(|it| !it.has_intent);
        let is_prepared = |it: &Region| it.has_intent || it.stamps.contains_key(&last);
        let mut awaited = self.ends.iter().filter(|it| it.era == self.attempt);
        let is_decided = awaited.clone().next().is_some();
        match step {
            Step::Change(region) if may_begin => {
                let era = self.log(region, spoils)?;
                self.changes.push(REGIONS.map(|it| it == region));
                self.regions[region].stamps.insert(last + 1, era);
            }
            Step::Prepare(0) if may_begin => {
                self.log(0, spoils)?;
                self.changes.push([true; 2]);
                self.regions[0].has_intent = true;
            }
            Step::Prepare(1) if self.regions[0].has_intent && !is_prepared(&self.regions[1]) => {
                self.log(1, spoils)?;
                self.regions[1].has_intent = true;
            }
            Step::Commit(it)
                if self.regions[it].has_intent && self.regions.iter().all(is_prepared) =>
            {
                let era = self.log(it, spoils)?;
                self.regions[it].stamps.insert(last, era);
                self.regions[it].has_intent = false;
            }
            Step::Flush if !self.regions[1].stamps.contains_key(&BUFFERED) => {
                let era = self.log(1, spoils)?;
                self.regions[1].stamps.insert(BUFFERED, era);
            }
            Step::Export(region) if self.moves < scope.moves => {
                let era = self.log(region, keeps(Rule::MovesSpoilTickets))?;
                let region = &mut self.regions[region];
                (region.owner, region.bundle) = (1 - region.owner, Some(era));
                self.moves += 1;
            }
            Step::Import(region) => {
                let era = self.regions[region].bundle.take()? * u8::from(keeps(Rule::ErasMove));
                let shard = &mut self.shards[self.regions[region].owner];
                shard.era = shard.era.max(era);
                self.log(region, keeps(Rule::MovesSpoilTickets))?;
            }
            Step::Store(shard) => self.shards[shard].stored_era = self.shards[shard].era,
            Step::TakeOver(shard) if self.takeovers < scope.takeovers => {
                let era = self.shards[shard].stored_era;
                self.shards[shard] = Shard { era, stored_era: era, answer: None };
                self.ended.retain(|it| it.shard != shard || !self.answers.contains(it));
                self.takeovers += 1;
            }
            Step::Answer(shard) if !is_decided => self.answer(scope, shard)?,
            Step::Decide(one, other) if !is_decided => {
                let answers = [one].into_iter().chain(other);
                let is_covered = REGIONS.iter().all(|it| answers.clone().any(|of| of.owns[*it]));
                (is_covered || !keeps(Rule::AnswersCoverTheVolume)).then_some(())?;
                self.ends.extend(answers.clone());
                self.answers = answers.collect();
            }
            Step::End(answer) => {
                let shard = &mut self.shards[answer.shard];
                shard.answer.take_if(|it| *it == answer)?;
                shard.era = shard.era.max(answer.era + 1);
                self.ended.insert(answer);
            }
            // An answer that is among `ended`, and no longer among `answers`, has been acknowledged.
            Step::Acknowledge(it) if self.ended.contains(&it) => {
                let is_stored = self.shards[it.shard].stored_era > it.era;
                (is_stored || !keeps(Rule::NamesWaitForTheStore)).then_some(())?;
                self.answers.remove(&it);
            }
            Step::Name if is_decided && awaited.all(|it| !self.answers.contains(it)) => {
                self.named.insert(self.attempt, self.seen_at(self.attempt));
                self.attempt += 1;
            }
            Step::GiveUp if self.attempt + 1 < scope.attempts => {
                self.answers.clear();
                self.attempt += 1;
            }
            _ => return None,
        }
        Some(())
    }

    fn answer(&mut self, scope: &Scope, shard: usize) -> Option<()> {
        let (keeps, era) = (|rule| scope.without != Some(rule), self.attempt);
        let owns = REGIONS.map(|region| self.owner(region) == Some(shard));
        let has_intent = REGIONS.iter().any(|it| owns[*it] && self.regions[*it].has_intent);
        let is_buffered = owns[1] && !self.regions[1].stamps.contains_key(&BUFFERED);
        let must_wait = has_intent && keeps(Rule::AnswersWaitForIntents)
            || is_buffered && keeps(Rule::AnswersWaitForWriters);
        let has_answered = self.shards[shard].answer.is_some_and(|it| it.era == era);
        (era < scope.attempts && owns != [false; 2] && !must_wait && !has_answered).then_some(())?;
        let ticket = self.answers.iter().filter(|it| it.shard == shard).count() as u8;
        self.shards[shard].answer = Some(Answer { shard, era, ticket, owns });
        self.answers.extend(self.shards[shard].answer);
        Some(())
    }

    fn is_one_moment(&self, seen: &[BTreeSet<u8>; 2]) -> bool {
        let last = seen.iter().flatten().max().copied().unwrap_or(0);
        (1..=last)
            .zip(&self.changes)
            .all(|(it, made)| *made == seen.each_ref().map(|of| of.contains(&it)))
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let with = |owner| [Region::default(), Region { owner, ..Region::default() }];
        SHARDS.map(|owner| World { regions: with(owner), ..World::default() }).into()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Flush, Name, GiveUp]);
        steps.extend(
            REGIONS
                .iter()
                .flat_map(|&it| [Change, Prepare, Commit, Export, Import].map(|step| step(it))),
        );
        steps.extend(SHARDS.iter().flat_map(|&it| [Store(it), TakeOver(it), Answer(it)]));
        steps.extend(world.ends.iter().flat_map(|&it| [End(it), Acknowledge(it)]));
        for &one in &world.answers {
            let others = world.answers.iter().filter(|other| other.shard > one.shard);
            steps.extend(others.map(|other| Decide(one, Some(*other))).chain([Decide(one, None)]));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(self, step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(ONE_MOMENT, |_, world: &World| {
                world.named.values().all(|seen| world.is_one_moment(seen))
            }),
            Property::always(COMPLETE, |_, world: &World| {
                world.named.values().all(|seen| seen[1].contains(&BUFFERED))
            }),
            Property::always(CONSTANT, |_, world: &World| {
                world.named.iter().all(|(era, seen)| world.seen_at(*era) == *seen)
            }),
        ]
    }
}
