//! Reports the events at and below one path.

use std::collections::BTreeSet;

use baton_protocol::events::{Action, Cursor, Dentry, Event, Position, Question, Summary};
use baton_protocol::{Entry, Ino, Kind, Name, ShardId, Timestamp};
use futures::future::try_join_all;
use rustc_hash::FxHashMap;

use super::merge::Merge;
use super::names::{DirNames, FileNames, Renaming, renamings};
use super::survey::{Naming, Survey};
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
    path: Vec<Name>,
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
    namings: FxHashMap<u64, Naming>,
    spare: Vec<(baton_protocol::Id, Dentry)>,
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
    /// It reports the events with these verbs whose paths were at or below `path` at their time, and the renames
    /// and removals of the directories above.
    pub async fn reader(
        &self,
        path: Vec<Name>,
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
            path,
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
            let naming = round.namings.remove(&round.place);
            round.place += 1;
            let report = self.report(&event, naming);
            for renaming in renamings(&event.action) {
                self.dirs.follow(renaming);
                if self.names_files {
                    self.files.follow(renaming);
                }
            }
            if report.is_some() {
                return Ok(report);
            }
        }
        self.cursor = self.cursor();
        for (id, name) in self.round.take().iter().flat_map(|it| &it.spare) {
            let found = Renaming { id: *id, old: None, new: Some(name) };
            self.surveyed.follow(found);
            self.files.follow(found);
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
        let (mut survey, mut place) = (Survey::default(), 0);
        while !merge.has_reached(&goal)
            && let Some(Event { action, .. }) = merge.next().await?
        {
            let is_wanted = self.verbs.contains(&verb_of(&action));
            survey.note((place, &action), is_wanted, &self.surveyed, &mut self.dirs);
            renamings(&action).filter(|_| self.names_files).for_each(|it| self.surveyed.follow(it));
            place += 1;
        }
        let ends = Vec::from_iter(merge.positions());
        while survey
            .search(&self.streams.client, &self.dirs, (self.streams.volume, &self.path))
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
        Ok(Some(Round { merge, place: 0, namings: survey.namings, spare: survey.spare }))
    }

    fn report(
        &self,
        Event { time, actor, action }: &Event,
        naming: Option<Naming>,
    ) -> Option<Report> {
        let verb = Some(verb_of(action)).filter(|it| self.verbs.contains(it))?;
        let (mut from, mut replaces, mut size) = (None, false, None);
        let (at, entry) = match action {
            Action::Create { at, entry }
            | Action::Link { at, entry }
            | Action::Remove { at, entry } => (Some(at), *entry),
            Action::Rename { from: old, to, entry, replaced, is_exchange } => {
                (from, replaces) = (Some(old), replaced.is_some() && !is_exchange);
                (Some(to), *entry)
            }
            &(Action::Write { file }
            | Action::Abandon { file }
            | Action::Truncate { file, .. }) => {
                if let Action::Truncate { size: to, .. } = action {
                    size = Some(*to);
                }
                let at = match &naming {
                    Some(Naming::Is(at)) => Some(at),
                    Some(Naming::Elsewhere) => return None,
                    None => self.files.get(file),
                };
                (at, Entry { id: file, ino: Ino(file.serial()), kind: Kind::File })
            }
        };
        let (path, from) =
            (at.and_then(|it| self.dirs.path(it)), from.map(|it| self.dirs.path(it)));
        let may_be_above = matches!(verb, Verb::Rename | Verb::Exchange | Verb::Remove);
        let concerns = |path: &Option<Vec<&Name>>| {
            path.as_ref().is_none_or(|path| {
                (may_be_above || path.len() >= self.path.len())
                    && path.iter().zip(&self.path).all(|(a, b)| *a == b)
            })
        };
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
            size,
        })
    }
}
