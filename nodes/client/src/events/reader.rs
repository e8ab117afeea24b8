//! Reports the events at and below some paths.

use std::collections::BTreeSet;

use baton_protocol::events::{Action, Cursor, Event, Position, Question, Summary};
use baton_protocol::{Entry, Id, Ino, Kind, Name, ShardId, Timestamp};
use futures::future::try_join_all;
use rustc_hash::FxHashMap;

use super::merge::Merge;
use super::names::{DirNames, FileNames, Known, Names, Renaming, renamings, unnamed_file};
use super::survey::{Sighting, Survey};
use super::{EventError, Report, Result, Streams, Verb, newest};

/// With the names of more directories than this, a round begins with none.
const DIRS_KEPT: usize = 1 << 20;

#[derive(Clone, Debug)]
pub enum Start {
    Now,
    /// Or with the oldest that is kept.
    Since(Timestamp),
    After(Cursor),
}

/// After an error, or once one of its futures has been dropped, it must [start again](Reader::start_again).
pub struct Reader {
    streams: Streams,
    /// From the top of the volume.
    paths: Vec<Vec<Name>>,
    verbs: BTreeSet<Verb>,
    /// As of the start of the round.
    cursor: Cursor,
    shards: usize,
    whole_since: Timestamp,
    dirs: DirNames,
    /// Some of the verbs are of events that do not name their files.
    names_files: bool,
    /// As far as the first pass has come, and the second.
    surveyed: FileNames,
    files: FileNames,
    round: Option<Round>,
}

struct Round {
    merge: Merge,
    /// How many of its events have been passed.
    place: u64,
    /// The names of the files that were sought: by the place from which they hold, and from there on by the file.
    found: FxHashMap<u64, Names>,
    files: FxHashMap<Id, Names>,
    spare: Vec<Sighting>,
}

fn verb_of(action: &Action) -> Verb {
    match action {
        Action::Create { .. } => Verb::Create,
        Action::Link { .. } => Verb::Link,
        Action::Remove { .. } => Verb::Remove,
        Action::Rename { is_exchange: false, .. } => Verb::Rename,
        Action::Rename { .. } => Verb::Exchange,
        Action::Write { .. } => Verb::Write,
        Action::Abandon { .. } => Verb::Abandon,
        Action::Truncate { .. } => Verb::Truncate,
    }
}

impl Streams {
    /// It reports the events with these verbs whose paths were at or below one of `paths` at their time, and the renames
    /// and removals of the directories above.
    pub async fn reader(
        &self,
        paths: Vec<Vec<Name>>,
        verbs: BTreeSet<Verb>,
        start: Start,
    ) -> Result<Reader> {
        let summaries = self.summaries().await?;
        let recording = newest(&summaries).ok_or(EventError::NotRecorded)?;
        let keep = recording.keep.ok_or(EventError::NotRecorded)?;
        let (began, generation) = (recording.began, summaries[0].generation);
        let kept = i64::try_from(keep.as_nanos()).unwrap_or(i64::MAX);
        let expired =
            summaries.iter().filter_map(|it| Some(Timestamp(it.expired?.time.0.saturating_add(1))));
        let oldest = expired.fold(Timestamp(summaries[0].now.0.saturating_sub(kept)), Ord::max);
        let whole_since = recording.whole_since.ok_or(EventError::PartlyRecorded)?.max(oldest);
        let mut cursor =
            Cursor { volume: self.volume, began, generation, positions: Default::default() };
        let ours = (0..).map(ShardId).zip(&summaries).filter(|(_, it)| is_of(it, began));
        match start {
            Start::Now => cursor.positions.extend(ours.map(|(shard, it)| (shard, it.end))),
            Start::Since(time) => {
                let seek = async |(shard, summary)| {
                    self.seek((shard, began), summary, time.max(oldest)).await.map(|it| (shard, it))
                };
                cursor.positions.extend(try_join_all(ours.map(seek)).await?);
            }
            Start::After(after) if after.volume == self.volume => cursor = after,
            Start::After(_) => return Err(EventError::OtherRecording),
        }
        let (dirs, surveyed, files, round) = Default::default();
        let names_files =
            [Verb::Write, Verb::Abandon, Verb::Truncate].iter().any(|it| verbs.contains(it));
        let (streams, shards) = (self.clone(), summaries.len());
        let reader = Reader {
            streams,
            paths,
            verbs,
            cursor,
            shards,
            whole_since,
            dirs,
            names_files,
            surveyed,
            files,
            round,
        };
        reader.check(&summaries).map(|()| reader)
    }
}

fn is_of(summary: &Summary, began: Timestamp) -> bool {
    summary.recording.is_some_and(|it| it.began == began)
}

impl Reader {
    /// Older changes may have no events.
    pub fn whole_since(&self) -> Timestamp {
        self.whole_since
    }

    /// A reader that starts after this goes on with what this one would report next.
    pub fn cursor(&self) -> Cursor {
        let Some(round) = &self.round else { return self.cursor.clone() };
        let positions = (0..).map(ShardId).zip(round.merge.positions());
        let positions = positions.filter(|(_, it)| *it != Position::default()).collect();
        Cursor { positions, ..self.cursor }
    }

    /// Forgets all but its cursor.
    pub fn start_again(&mut self) {
        self.cursor = self.cursor();
        (self.dirs, self.surveyed, self.files, self.round) = Default::default();
    }

    /// `None` once it has reported every change that had returned when it was first called, or last returned `None`.
    pub async fn next(&mut self) -> Result<Option<Report>> {
        if self.round.is_none() {
            self.round = self.begin_round().await?;
        }
        while let Some(round) = &mut self.round
            && let Some(event) = round.merge.next().await?
        {
            round.files.extend(unnamed_file(&event.action).zip(round.found.remove(&round.place)));
            round.place += 1;
            for renaming in renamings(&event.action) {
                round.files.entry(renaming.id).and_modify(|it| it.follow(renaming));
            }
            let report = self.report(&event);
            renamings(&event.action).for_each(|it| self.dirs.follow(it));
            if self.names_files {
                self.files.follow(&event.action);
            }
            if report.is_some() {
                return Ok(report);
            }
        }
        self.cursor = self.cursor();
        for Sighting { id, name, links } in self.round.take().iter().flat_map(|it| &it.spare) {
            let found = Renaming { id: *id, old: None, new: Some(name) };
            self.surveyed.take(found, *links == Some(1));
            self.files.take(found, *links == Some(1));
        }
        Ok(None)
    }

    fn check(&self, summaries: &[Summary]) -> Result<()> {
        let Cursor { began, generation, ref positions, .. } = self.cursor;
        let recording = newest(summaries).filter(|it| it.keep.is_some());
        if summaries.iter().any(|it| it.is_volume_removed) || recording.is_none() {
            return Err(EventError::NotRecorded);
        }
        let has_reached = |(shard, position): (&ShardId, &Position)| {
            let summary = summaries.get(usize::from(shard.0)).filter(|it| is_of(it, began));
            *position <= summary.map(|it| it.end).unwrap_or_default()
        };
        if recording.is_some_and(|it| it.began != began)
            || summaries.iter().any(|it| it.generation != generation)
            || !positions.iter().all(has_reached)
        {
            return Err(EventError::OtherRecording);
        }
        let mut ours = (0..).map(ShardId).zip(summaries).filter(|(_, it)| is_of(it, began));
        let has_all = ours
            .all(|(shard, it)| it.has_all_from(positions.get(&shard).copied().unwrap_or_default()));
        if has_all { Ok(()) } else { Err(EventError::Expired) }
    }

    /// Where the streams end now. What the round has read may have expired meanwhile.
    async fn ends(&mut self) -> Result<Vec<Position>> {
        let summaries = self.streams.ask_all(self.shards, Question::Summary).await?;
        self.shards = summaries.len();
        self.check(&summaries)
            .or_else(|it| if it == EventError::Expired { Ok(()) } else { Err(it) })?;
        let end =
            |it: &Summary| if is_of(it, self.cursor.began) { it.end } else { Position::default() };
        Ok(summaries.iter().map(end).collect())
    }

    async fn begin_round(&mut self) -> Result<Option<Round>> {
        let (mut merge, goal) = (Merge::at(&self.streams, &self.cursor), self.ends().await?);
        merge.end_at(&goal);
        if merge.has_reached(&goal) {
            return Ok(None);
        }
        if self.dirs.count() > DIRS_KEPT {
            self.dirs = DirNames::default();
        }
        // One shard may have answered before another's event was caused by one of its own.
        merge.end_at(&self.ends().await?);
        let (mut survey, mut place) = (Survey::of(&self.paths), 0);
        while !merge.has_reached(&goal)
            && let Some(Event { action, .. }) = merge.next().await?
        {
            let is_wanted = self.verbs.contains(&verb_of(&action));
            survey.note((place, &action), is_wanted, &self.surveyed, &mut self.dirs);
            if self.names_files {
                self.surveyed.follow(&action);
            }
            place += 1;
        }
        let ends = Vec::from_iter(merge.positions());
        while survey
            .search(&self.streams.client, &self.dirs, (self.streams.volume, &self.paths))
            .await?
        {
            merge.end_at(&self.ends().await?);
            while let Some(event) = merge.next().await? {
                survey.note_later(&event.action, &mut self.dirs);
            }
            survey.believe_the_search(&mut self.dirs);
        }
        merge.rewind(&self.cursor);
        merge.end_at(&ends);
        let (found, spare) = survey.findings();
        Ok(Some(Round { merge, place: 0, found, files: FxHashMap::default(), spare }))
    }

    /// A path that could not be found may.
    fn concerns(&self, path: &Option<Vec<&Name>>, may_be_above: bool) -> bool {
        let is_at = |path: &[&Name], top: &[Name]| {
            (may_be_above || path.len() >= top.len()) && path.iter().zip(top).all(|(a, b)| *a == b)
        };
        path.as_ref().is_none_or(|path| self.paths.iter().any(|top| is_at(path, top)))
    }

    /// The path by which to show a file, and whether it has been removed. `None` if it is known to be elsewhere.
    fn path_of(&self, file: Id) -> Option<(Option<Vec<&Name>>, bool)> {
        let sought = self.round.as_ref().and_then(|it| it.files.get(&file));
        let Some(names) = sought.or_else(|| self.files.get(file)) else {
            return Some((None, false));
        };
        if names.is_removed() {
            return Some((names.last.as_ref().and_then(|it| self.dirs.path(it)), true));
        }
        let mut may_be_here = names.known == Known::Some;
        for name in &names.present {
            match self.dirs.path(name) {
                None => may_be_here = true,
                path if self.concerns(&path, false) => return Some((path, false)),
                _ => {}
            }
        }
        may_be_here.then_some((None, false))
    }

    fn report(&self, Event { time, actor, action }: &Event) -> Option<Report> {
        let verb = Some(verb_of(action)).filter(|it| self.verbs.contains(it))?;
        let (mut from, mut replaces, mut size, mut is_removed) = (None, false, None, false);
        let (path, entry) = match action {
            Action::Create { at, entry }
            | Action::Link { at, entry }
            | Action::Remove { at, entry } => (self.dirs.path(at), *entry),
            Action::Rename { from: old, to, entry, replaced, is_exchange } => {
                (from, replaces) = (Some(self.dirs.path(old)), replaced.is_some() && !is_exchange);
                (self.dirs.path(to), *entry)
            }
            &(Action::Write { file }
            | Action::Abandon { file }
            | Action::Truncate { file, .. }) => {
                if let Action::Truncate { size: to, .. } = action {
                    size = Some(*to);
                }
                let path;
                (path, is_removed) = self.path_of(file)?;
                (path, Entry { id: file, ino: Ino(file.serial()), kind: Kind::File })
            }
        };
        let may_be_above = matches!(verb, Verb::Rename | Verb::Exchange | Verb::Remove);
        let concerns = |path: &Option<Vec<&Name>>| self.concerns(path, may_be_above);
        let owned = |path: Option<Vec<&Name>>| path.map(|it| it.into_iter().cloned().collect());
        (concerns(&path) || from.as_ref().is_some_and(concerns)).then(|| Report {
            time: *time,
            actor: actor.clone(),
            verb,
            id: entry.id,
            ino: entry.ino,
            kind: entry.kind,
            path: owned(path),
            from: from.and_then(owned),
            replaces,
            is_removed,
            size,
        })
    }
}
