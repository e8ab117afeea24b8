//! Turning a volume's [events](baton_protocol::events) on and off, and reading them by path.
//!
//! A [`Reader`] works in **rounds**. Each takes the events that all shards have by then, and goes through them twice.
//! The first time it notes whose names it will need. It looks those up, and reads on to the end again, since any event
//! in between may have changed what it has found. The second time it reports.

mod merge;
mod names;
mod reader;
mod survey;

use std::time::Duration;

use baton_protocol::events::{Actor, Question, Recording, SegmentId, Summary};
use baton_protocol::{Id, Ino, Kind, Name, Op, Outcome, ShardId, Timestamp};
use futures::future::try_join_all;

pub use self::reader::{Reader, Start};
use crate::{Client, Error};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EventError {
    #[error("the volume's events are not being recorded")]
    NotRecorded,
    #[error("not every server has been told to record the volume's events")]
    PartlyRecorded,
    #[error("events that follow the cursor have expired")]
    Expired,
    #[error(
        "the cursor is of another volume, or events have been turned off or the file system adopted since"
    )]
    OtherRecording,
    #[error("the store has lost {}", .0.key())]
    Lost(SegmentId),
    #[error("shard {0} does not answer")]
    Unanswered(ShardId),
    #[error(transparent)]
    Client(#[from] Error),
}

type Result<T> = std::result::Result<T, EventError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verb {
    Create,
    Link,
    Remove,
    Rename,
    Exchange,
    Write,
    Abandon,
    Truncate,
}

/// An event with its paths, which start in the volume and are those of its time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub time: Timestamp,
    pub actor: Actor,
    pub verb: Verb,
    pub id: Id,
    pub ino: Ino,
    pub kind: Kind,
    /// For a rename, the new one. `None` if it could not be found, and may be among those asked for.
    pub path: Option<Vec<Name>>,
    pub from: Option<Vec<Name>>,
    /// The rename has removed what had the new name.
    pub replaces: bool,
    /// The file had no name any more when its writing ended. The path is that of its last.
    pub is_removed: bool,
    /// After a truncate.
    pub size: Option<u64>,
}

/// The events of one volume, at all shards.
#[derive(Clone)]
pub struct Streams {
    client: Client,
    volume: Id,
    /// For how long a shard may leave a question unanswered. Otherwise any outage is waited out.
    patience: Option<Duration>,
}

impl Client {
    /// Every server must speak wire 20.
    pub fn events(&self, volume: Id, patience: Option<Duration>) -> Streams {
        Streams { client: self.clone(), volume, patience }
    }
}

fn newest(summaries: &[Summary]) -> Option<Recording> {
    summaries.iter().filter_map(|it| it.recording).max()
}

impl Streams {
    async fn ask(&self, shard: ShardId, question: Question) -> Result<Outcome> {
        let answer = self.client.driver().ask(Op::Events { shard, volume: self.volume, question });
        let answer = match self.patience {
            Some(time) => self.client.within(time, answer).await,
            None => Some(answer.await),
        };
        Ok(answer.ok_or(EventError::Unanswered(shard))??.outcome)
    }

    /// Asks every shard, and then those that any of them knows besides. At least `known` exist.
    async fn ask_all(&self, known: usize, question: Question) -> Result<Vec<Summary>> {
        let ask = async |shard: usize| match self.ask(ShardId(shard as u16), question).await? {
            Outcome::EventSummary(summary) if summary.shards <= ShardId::LIMIT => Ok(*summary),
            _ => Err(EventError::Client(Error::BadAnswer)),
        };
        let (mut all, mut known) = (Vec::<Summary>::new(), known.max(1));
        while all.len() < known {
            all.extend(try_join_all((all.len()..known).map(ask)).await?);
            known = all.iter().map(|it| it.shards.into()).fold(known, usize::max);
        }
        Ok(all)
    }

    /// In order of shard.
    pub async fn summaries(&self) -> Result<Vec<Summary>> {
        self.ask_all(1, Question::Summary).await
    }

    /// `None` if events have never been turned on.
    pub async fn recording(&self) -> Result<Option<Recording>> {
        Ok(newest(&self.summaries().await?))
    }

    /// Keeps events for so long, or else ends and deletes them. Every change that begins after this has
    /// returned has its event. If it fails, it must be repeated.
    pub async fn record(&self, keep: Option<Duration>) -> Result<()> {
        let summaries = self.summaries().await?;
        let (old, now) = (newest(&summaries), summaries[0].now);
        let revision = old.map_or(now, |it| it.revision.raised_to(now));
        let new = match old {
            None if keep.is_none() => return Ok(()),
            Some(old) if old.keep.is_some() == keep.is_some() => {
                Recording { revision, keep, ..old }
            }
            _ => Recording { began: revision, revision, keep, whole_since: None },
        };
        let summaries = self.ask_all(summaries.len(), Question::Record(new)).await?;
        if keep.is_some() && new.whole_since.is_none() {
            let (revision, whole_since) = (revision.raised_to(now), Some(summaries[0].now));
            let whole = Recording { revision, whole_since, ..new };
            self.ask_all(summaries.len(), Question::Record(whole)).await?;
        }
        Ok(())
    }
}
