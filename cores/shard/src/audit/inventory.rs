//! Finds the objects that others refer to, and that the store does not have.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use baton_keeper::Index;
use baton_keeper::index::Run;
use baton_protocol::codec::seal;
use baton_protocol::{Id, Level, ShardId};
use bytes::Bytes;

use crate::format::{Checkpoint, Claim, Head, PageId, open};
use crate::log::{
    EndNote, Note, PIPELINE, Record, end_key, is_last_object, log_end_copy_key, position_in_end,
    position_in_log_end, record_key, term_in_log_end,
};

#[derive(Default)]
struct ShardObjects {
    has_claim: bool,
    /// The term of the claim, if that can be read.
    claimed_term: u64,
    /// Where replay starts, if the claim can be read.
    replay_from: Option<u64>,
    /// For each record, where replay goes on after it.
    records: BTreeMap<u64, u64>,
    /// Some record's writer knew that all positions before this were there.
    durable_below: u64,
    corrupt: BTreeSet<u64>,
    /// The last term that has appended more than its fence.
    served_term: u64,
    /// That of each record's writer.
    terms: BTreeMap<u64, u64>,
    checkpoint_term: Option<u64>,
    /// The furthest position in the notes of the log's end.
    noted_end: Option<u64>,
    /// The records that those carry, by term and position.
    carried: BTreeMap<(u64, u64), Bytes>,
    /// The positions after the records that say that the log goes on with keepers.
    after_last_objects: BTreeSet<u64>,
    /// Replay starts in the replicated log.
    is_past_objects: bool,
    /// That log's index, with its level, unless it is missing or corrupt.
    index: Option<(Index, Level)>,
    has_index: bool,
}

impl ShardObjects {
    /// The positions of the objects that replay reads. The last is the first that is missing, or where it goes
    /// on in the replicated log.
    fn replay(&self) -> impl Iterator<Item = u64> {
        let next = |at: &u64| {
            let is_an_object = !self.is_past_objects && !self.after_last_objects.contains(at);
            self.records.get(at).copied().filter(|next| is_an_object && next > at)
        };
        std::iter::successors(self.replay_from, next)
    }

    /// The first position that replay reads in the replicated log, if it gets there.
    fn replicated_from(&self) -> Option<u64> {
        self.replay()
            .last()
            .filter(|at| self.is_past_objects || self.after_last_objects.contains(at))
    }

    /// Where replay ends.
    fn end(&self) -> Option<u64> {
        let index = self.index.as_ref().filter(|_| self.replicated_from().is_some());
        index.map(|(index, _)| index.stamp.end).or(self.replay().last())
    }

    /// The keys of the runs that replay reads. It is an error if the index does not lead on from the objects
    /// or the claim. There is none until the keepers have vouched for the log, unless it `is_known` to have one.
    fn runs(&self, shard: ShardId, is_known: bool) -> Result<Vec<String>, String> {
        match (self.replicated_from(), &self.index) {
            (Some(from), Some((index, _))) => {
                let Range { start, end } = index.positions();
                let fits = from <= end && (start == from || start < from && self.is_past_objects);
                let needed = index.runs.iter().filter(|run| from < run.positions.end);
                fits.then(|| needed.map(|run| run.key(shard)).collect()).ok_or(Index::key(shard))
            }
            (Some(_), None) if !self.has_index && (is_known || self.is_past_objects) => {
                Err(Index::key(shard))
            }
            (None, Some(_)) => {
                self.replay().last().map_or(Ok(Vec::new()), |at| Err(record_key(shard, at)))
            }
            _ => Ok(Vec::new()),
        }
    }

    fn term_at_the_end(&self) -> Option<u64> {
        self.replay().filter_map(|at| self.terms.get(&at).copied()).last().or(self.checkpoint_term)
    }

    /// The first position that replay needs and does not find.
    fn gap(&self) -> Option<u64> {
        self.replay()
            .last()
            .filter(|end| *end < self.durable_below && self.replicated_from().is_none())
    }
}

/// The positions that take a log past records which no replay reaches, and which it must not grow into.
/// Those are overwritten and not deleted, since a late copy of a deletion would remove a live record.
pub struct Padding {
    pub shard: ShardId,
    /// The first must be filled last, since that lets a replay reach the others.
    pub positions: Range<u64>,
    /// How many of them have no record.
    pub empty: u64,
}

impl Padding {
    pub fn record(&self, position: u64) -> (String, Bytes) {
        let key = record_key(self.shard, position);
        let body = seal(&key, &Record::default());
        (key, body)
    }
}

/// A store that is in use changes while it is listed, so believe only what several inventories agree on.
#[derive(Default)]
pub struct Inventory {
    present: BTreeSet<String>,
    needed: BTreeSet<String>,
    /// Heads, indexes, and notes of ends.
    corrupt: BTreeSet<String>,
    corrupt_runs: BTreeSet<String>,
    shards: BTreeMap<ShardId, ShardObjects>,
}

impl Inventory {
    /// A corrupt object counts as present, and refers to nothing.
    pub fn add(&mut self, key: &str, object: &[u8]) {
        let mut words = key.split('/');
        let (kind, owner) = (words.next(), words.next().unwrap_or_default());
        match (kind, owner.parse::<Id>(), owner.parse().map(ShardId)) {
            (Some("dir"), Ok(home), _) => {
                let head = open::<Head>(key, object);
                self.corrupt.extend(head.is_err().then(|| key.into()));
                self.present.extend((home == Id::ROOT).then(|| key.into()));
                let leaves = head.into_iter().flat_map(|head| head.leaves);
                self.needed.extend(leaves.map(|(_, leaf)| PageId::leaf(home, leaf).key()));
            }
            (Some("shard"), _, Ok(shard)) => {
                let claim = open::<Claim>(key, object).ok();
                let objects = self.shards.entry(shard).or_default();
                objects.has_claim = true;
                objects.claimed_term = claim.as_ref().map_or(0, |it| it.term);
                objects.replay_from = claim.as_ref().map(Claim::replay_from);
                objects.is_past_objects =
                    claim.as_ref().is_some_and(|it| it.objects_end().is_some())
                        && level_of(key, object) > Level::WITHOUT_KEEPERS;
                let checkpoint = claim.and_then(|it| it.checkpoint);
                objects.checkpoint_term = checkpoint.map(|it| it.term);
                self.needed.extend(checkpoint.into_iter().flat_map(|it| it.keys(shard)));
            }
            (Some("log"), _, Ok(shard)) => {
                let Some(Ok(at)) = words.next().map(|at| u64::from_str_radix(at, 16)) else {
                    return;
                };
                let record = open::<Record>(key, object).ok();
                let term = record.as_ref().map_or(0, |it| it.term);
                let reach = record.as_ref().map(Record::reach);
                let (span, durable_below) = reach.unwrap_or((1, 0));
                let objects = self.shards.entry(shard).or_default();
                objects.served_term = objects.served_term.max(if span == 1 { term } else { 0 });
                objects.corrupt.extend(reach.is_none().then_some(at));
                objects.records.insert(at, at.saturating_add(span));
                objects.terms.insert(at, term);
                objects
                    .after_last_objects
                    .extend(is_last_object(key, object).then_some(at.saturating_add(span)));
                objects.durable_below = objects.durable_below.max(durable_below);
            }
            (Some("index"), _, Ok(shard)) => {
                let (objects, index) =
                    (self.shards.entry(shard).or_default(), Index::open(shard, object).ok());
                self.corrupt.extend(index.is_none().then(|| key.into()));
                // The first term of a generation is that of `baton adopt`, which serves nothing.
                let term =
                    index.as_ref().map(|it| it.stamp.writer.term).filter(|it| *it as u32 > 0);
                objects.served_term = objects.served_term.max(term.unwrap_or(0));
                (objects.has_index, objects.index) =
                    (true, index.map(|it| (it, level_of(key, object))));
            }
            (Some("run"), ..) => {
                let is_corrupt =
                    Run::of_key(key).is_some_and(|(shard, run)| run.open(shard, object).is_err());
                self.corrupt_runs.extend(is_corrupt.then(|| key.into()));
                self.present.insert(key.into());
            }
            _ => _ = self.present.insert(key.into()),
        }
    }

    /// Takes in an object below `end/`. As for a shard that starts, a note of an earlier generation is void.
    pub fn add_end(&mut self, key: &str, object: &[u8], generation: u64) {
        let Some(Ok(shard)) = key.split(['/', '.']).nth(1).map(str::parse) else { return };
        match EndNote::parts(key, object) {
            Some((term, position, carried)) if term >> 32 >= generation => {
                let objects = self.shards.entry(ShardId(shard)).or_default();
                objects.noted_end = objects.noted_end.max(Some(position));
                objects.carried.extend((position..u64::MAX).map(|at| (term, at)).zip(carried));
            }
            Some(_) => {}
            None => _ = self.corrupt.insert(key.into()),
        }
    }

    /// The generation in which an anchor or the note of an end was written, unless it is corrupt.
    pub fn generation_of_note(key: &str, object: &[u8]) -> Option<u64> {
        EndNote::parts(key, object).map(|(term, ..)| term >> 32)
    }

    /// An anchor, or a note of an end, that demands nothing.
    pub fn blank_note(key: &str) -> Bytes {
        seal(key, &Note::default())
    }

    /// Adds the records that only the notes of the ends have, and returns them. They may have been confirmed.
    pub fn complete_logs(&mut self) -> Vec<(String, Bytes)> {
        let next = |(shard, objects): (&ShardId, &mut ShardObjects)| {
            let end = objects.replay().last().filter(|_| objects.replicated_from().is_none())?;
            let record = objects.carried.remove(&(objects.term_at_the_end()?, end))?;
            Some((record_key(*shard, end), record))
        };
        let mut added = Vec::new();
        while let Some((key, record)) = self.shards.iter_mut().find_map(next) {
            self.add(&key, &record);
            added.push((key, record));
        }
        added
    }

    /// What a stopped store lacks, or has only damaged, by its own evidence. It must have been given all heads,
    /// leaves and ends. The shards that `have_served` are known to have had a log in this `generation`.
    pub fn lost(&self, have_served: &BTreeSet<ShardId>, generation: u64) -> BTreeSet<String> {
        let mut lost = &self.needed - &self.present;
        lost.extend(self.corrupt.iter().cloned());
        lost.extend(Some(PageId::head(Id::ROOT).key()).filter(|it| !self.present.contains(it)));
        for &shard in have_served.iter().chain(self.shards.keys()) {
            let objects = self.shards.get(&shard);
            let Some((objects, end)) = objects.and_then(|it| Some((it, it.replay().last()?)))
            else {
                lost.insert(Claim::key(shard));
                continue;
            };
            let corrupt = objects.replay().filter(|at| objects.corrupt.contains(at));
            lost.extend(corrupt.map(|at| record_key(shard, at)));
            match objects.runs(shard, have_served.contains(&shard)) {
                Ok(runs) => lost.extend(runs.into_iter().filter(|it| !self.has_whole_run(it))),
                Err(key) => _ = lost.insert(key),
            }
            if objects.replicated_from().is_some() {
                continue;
            }
            // An owner notes the end as soon as it has started, and only that shows a log to be whole.
            let is_current = |term: u64| term > generation << 32;
            let has_started = have_served.contains(&shard) || is_current(objects.served_term);
            if has_started && is_current(objects.claimed_term) && objects.noted_end.is_none() {
                lost.insert(end_key(shard));
            }
            // Nothing beyond the note had been confirmed, so the records there may be of a later time.
            let is_short = end < objects.noted_end.unwrap_or(objects.durable_below)
                || objects.records.is_empty() && (end > 0 || have_served.contains(&shard));
            lost.extend(is_short.then(|| record_key(shard, end)));
        }
        lost
    }

    /// Of each log, the key of the record that would be appended next.
    pub fn ends(&self) -> Vec<String> {
        let end = |(shard, objects): (&ShardId, &ShardObjects)| {
            Some(record_key(*shard, objects.replay().last()?))
        };
        self.shards.iter().filter_map(end).collect()
    }

    /// Whether every shard has served in a later term than its anchor knows of, as when the anchors
    /// are those of a copy from before the servers were last started.
    pub fn has_outlived<'a>(&self, anchor: impl Fn(&str) -> Option<&'a [u8]>) -> bool {
        let has_outlived = |(shard, objects): (&ShardId, &ShardObjects)| {
            let key = log_end_copy_key(*shard);
            let term = anchor(&key).and_then(|body| term_in_log_end(&key, body));
            objects.served_term > term.unwrap_or(0)
        };
        !self.shards.is_empty() && self.shards.iter().all(has_outlived)
    }

    /// Whether every log can be replayed as far as it is known to have come. `note` gives the
    /// anchors and the ends.
    pub fn are_whole<'a>(&self, note: impl Fn(&str) -> Option<&'a [u8]>) -> bool {
        (0..ShardId::LIMIT).map(ShardId).all(|shard| {
            let position =
                |read: fn(&str, &[u8]) -> Option<u64>, key: String| read(&key, note(&key)?);
            let anchored = position(position_in_log_end, log_end_copy_key(shard))
                .max(position(position_in_end, end_key(shard)));
            let Some(objects) = self.shards.get(&shard) else { return anchored.is_none() };
            objects.end() >= anchored.max(Some(objects.durable_below))
        })
    }

    /// Whether some claim is older than its log, as when a backup has been copied over a store.
    pub fn has_an_older_claim(&self) -> bool {
        self.shards.values().any(|it| it.claimed_term < it.served_term)
    }

    /// A record and its shard's claim, if that is older and no longer leads to it, or a run and its index, if that
    /// is older. A backup has then
    /// been copied over a store, whose other objects may not fit it either.
    pub fn left_from_a_later_time(&self) -> Option<(String, String)> {
        let is_after_its_index = |key: &String| {
            let (shard, run) = Run::of_key(key)?;
            // A run is written for the next swap.
            let next_swap = self.shards.get(&shard)?.index.as_ref()?.0.stamp.swaps + 1;
            (run.swap > next_swap).then(|| (key.clone(), Index::key(shard)))
        };
        if let Some(found) = self.present.iter().find_map(is_after_its_index) {
            return Some(found);
        }
        let is_later = |it: &ShardObjects| it.claimed_term < it.served_term && it.gap().is_some();
        let (shard, objects) = self.shards.iter().find(|(_, it)| is_later(it))?;
        Some((record_key(*shard, *objects.records.last_key_value()?.0), Claim::key(*shard)))
    }

    /// A checkpoint and the gap in its shard's log that it lies beyond. The log has then been
    /// trimmed under a later claim, unless the store lost the record just as that checkpoint was written.
    pub fn checkpoint_beyond_a_gap(&self) -> Option<(String, String)> {
        self.present.iter().find_map(|key| {
            let (shard, position) = Checkpoint::place(key)?;
            let objects = self.shards.get(&shard)?;
            if objects.index.is_some() && objects.replicated_from().is_some() {
                return (objects.end()? < position).then(|| (key.clone(), Index::key(shard)));
            }
            let gap = objects.gap().filter(|gap| *gap < position)?;
            Some((key.clone(), record_key(shard, gap)))
        })
    }

    /// A log whose end is hidden by damage gets none.
    pub fn padding(&self) -> Vec<Padding> {
        let pad = |(&shard, objects): (&ShardId, &ShardObjects)| {
            let is_damaged = objects.replay().any(|at| objects.corrupt.contains(&at));
            let end = objects
                .replay()
                .last()
                .filter(|_| !is_damaged && objects.replicated_from().is_none())?;
            let (last, _) = objects.records.range(end..).next_back()?;
            // The appends that were under way with the last may still land.
            let positions = end..last.saturating_add(PIPELINE);
            let empty =
                positions.end - end - objects.records.range(positions.clone()).count() as u64;
            Some(Padding { shard, positions, empty })
        };
        self.shards.iter().filter_map(pad).collect()
    }

    /// The indexes as the next generation begins with them. They give up whatever only keepers have, and all
    /// from the first run that is lost. In the place of one that is itself lost, or of another time, comes an empty one.
    pub fn adopted_indexes(&self, generation: u64) -> Vec<(String, Bytes)> {
        let adopted = |(&shard, objects): (&ShardId, &ShardObjects)| {
            let is_lost = |run: &Run| !self.has_whole_run(&run.key(shard));
            let (mut index, level) =
                objects.index.clone().unwrap_or((Index::default(), Level::L17));
            match objects.replicated_from() {
                Some(from) if objects.index.is_none() || objects.runs(shard, true).is_err() => {
                    cut(&mut index, 0, from)
                }
                Some(from) => {
                    if let Some(lost) =
                        index.runs.iter().position(|it| from < it.positions.end && is_lost(it))
                    {
                        let start = index.runs[lost].positions.start;
                        cut(&mut index, if start < from { 0 } else { lost }, start.max(from));
                    }
                }
                None if !objects.has_index => return None,
                // The last object is lost, and the next fence will take its place.
                None => {
                    let padded = self.padding().into_iter().find(|it| it.shard == shard);
                    match padded.map(|it| it.positions.end).or(objects.replay().last()) {
                        Some(end) => cut(&mut index, 0, end + PIPELINE),
                        None if objects.index.is_none() => return None,
                        None => {}
                    }
                }
            }
            // The sweep then takes the runs that were given up.
            let runs = self.present.iter().filter_map(|key| Run::of_key(key));
            let swaps = runs.filter(|(of, _)| *of == shard).map(|(_, run)| run.swap);
            index.stamp.swaps = swaps.fold(index.stamp.swaps, u64::max);
            Some((Index::key(shard), index.adopted(generation << 32).seal(shard, level)))
        };
        self.shards.iter().filter_map(adopted).collect()
    }

    fn has_whole_run(&self, key: &str) -> bool {
        self.present.contains(key) && !self.corrupt_runs.contains(key)
    }

    /// Of each log, only the first missing record is given.
    pub fn missing(&self) -> Vec<String> {
        let mut missing: Vec<_> = self.needed.difference(&self.present).cloned().collect();
        for (&shard, objects) in &self.shards {
            if !objects.has_claim {
                missing.push(Claim::key(shard));
            }
            missing.extend(objects.gap().map(|position| record_key(shard, position)));
            match objects.runs(shard, false) {
                Ok(runs) => {
                    missing.extend(runs.into_iter().filter(|it| !self.present.contains(it)))
                }
                Err(key) if !missing.contains(&key) => missing.push(key),
                Err(_) => {}
            }
        }
        missing
    }
}

/// Leaves the index with so many of its runs, and ending at `end`.
fn cut(index: &mut Index, runs: usize, end: u64) {
    index.runs.truncate(runs);
    index.tail.clear();
    index.stamp.end = end;
}

fn level_of(key: &str, object: &[u8]) -> Level {
    Level::FIRST.passed_by(key, object).unwrap_or_default()
}
