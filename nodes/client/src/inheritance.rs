//! Losses pass from a client to the next in its place, since the programs that it served live on.
//!
//! A shard knows only which files a dead client had the right to buffer. So a client keeps a [`DirtyRanges`] of those
//! in which it really has unstored writes. The next mount takes them for incomplete, until it has mended them as it
//! would its own, or their shards' records of the loss have ended.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use baton_client_core::Write;
use baton_protocol::{Error as Refusal, Id, Op, Outcome};

use crate::{Client, Error, Result};

/// A list that outlives the client's process.
pub trait DirtyRanges: Send + Sync {
    /// The file may lack these bytes, and no others.
    fn enter(&self, file: Id, bytes: Range<u64>) -> io::Result<()>;

    fn strike(&self, file: Id);

    /// Goes through the lists of the earlier clients in this one's place. That of a client which has ended
    /// is destroyed once `take` has returned true for all of it.
    fn read_earlier(&self, take: &mut dyn FnMut(DirtyRange) -> bool) -> io::Result<()>;
}

#[derive(Clone, Debug, PartialEq)]
pub struct DirtyRange {
    pub file: Id,
    pub bytes: Range<u64>,
    /// Otherwise its client may yet store them.
    pub has_ended: bool,
}

#[derive(Default)]
pub(crate) struct ListedRanges {
    /// What our list of dirty ranges says.
    entered: BTreeMap<Id, Range<u64>>,
    /// Nothing is inherited twice, since it may have been mended or acknowledged.
    taken: BTreeMap<Id, Range<u64>>,
}

/// From the first byte that the write changes to the last, given where it lands if it is an append.
pub(crate) fn reach_of(write: &Write) -> impl FnOnce(u64) -> Range<u64> + use<> {
    let run = |at: u64, data: &[u8]| at..at.saturating_add(data.len() as u64);
    let bytes = match write {
        Write::Append(data) => run(0, data),
        Write::At(at, data)
        | Write::MaybeAppend(at, data)
        | Write::Within(at, data, _)
        | Write::Merged(at, data, _) => run(*at, data),
        Write::Back(runs) => runs.iter().map(|it| run(it.0, &it.1)).reduce(hull).unwrap_or(0..0),
        Write::Punch(hole) | Write::Zero(hole) => hole.clone(),
        Write::ExtendTo(end) => end.saturating_sub(1)..*end,
    };
    let is_append = matches!(write, Write::Append(_));
    move |landed| if is_append { landed..landed + bytes.end } else { bytes }
}

fn hull(one: Range<u64>, other: Range<u64>) -> Range<u64> {
    one.start.min(other.start)..one.end.max(other.end)
}

impl ListedRanges {
    fn enter(
        &mut self,
        dirty_ranges: &dyn DirtyRanges,
        file: Id,
        bytes: Range<u64>,
    ) -> io::Result<()> {
        let before = self.entered.get(&file);
        let all = before.cloned().into_iter().fold(bytes, hull);
        if before != Some(&all) {
            dirty_ranges.enter(file, all.clone())?;
            self.entered.insert(file, all);
        }
        Ok(())
    }
}

impl Client {
    /// Before a write returns, it is either stored or in the list of dirty ranges.
    pub(crate) async fn answer_for(&self, file: Id, bytes: Range<u64>) -> Result<()> {
        if self.enter_if_unstored(file, bytes).is_ok() {
            return Ok(());
        }
        self.driver().flush_and_wait(file).await.map_err(Error::after_a_change)?;
        self.driver().with(|core| core.check_complete(file))
    }

    pub(crate) fn enter_if_unstored(&self, file: Id, bytes: Range<u64>) -> io::Result<()> {
        let Some(dirty_ranges) = &self.driver().options.dirty_ranges else { return Ok(()) };
        let mut listed_ranges = self.driver().listed_ranges.lock();
        if self.has_stored(file) {
            Ok(())
        } else {
            listed_ranges.enter(&**dirty_ranges, file, bytes)
        }
    }

    fn has_stored(&self, file: Id) -> bool {
        self.driver().look(|core| !core.is_dirty(file) && core.check_complete(file).is_ok())
            == Ok(true)
    }

    /// Strikes this file from the list of dirty ranges, or any, if it lacks nothing now.
    pub(crate) fn revise_dirty_ranges(&self, only: Option<Id>) {
        let Some(dirty_ranges) = &self.driver().options.dirty_ranges else { return };
        let mut listed_ranges = self.driver().listed_ranges.lock();
        for file in
            only.map_or_else(|| listed_ranges.entered.keys().copied().collect(), |it| vec![it])
        {
            if self.has_stored(file) && listed_ranges.entered.remove(&file).is_some() {
                dirty_ranges.strike(file);
            }
        }
    }

    /// Takes over what the clients that have ended have left. Returns what the others have not stored yet.
    pub fn inherit_from_the_ended(&self) -> Result<Vec<DirtyRange>> {
        let mut undecided = Vec::new();
        let mut take = |it: DirtyRange| {
            undecided.extend((!it.has_ended).then(|| it.clone()));
            it.has_ended && self.take_over(it)
        };
        let read =
            self.driver().options.dirty_ranges.iter().try_for_each(|it| it.read_earlier(&mut take));
        read.map(|()| undecided).map_err(|error| {
            tracing::error!(%error, "cannot tell what the last mount in this place has lost");
            Error::Lost
        })
    }

    /// Returns once what earlier clients wrote to this file, or to any, is stored or counts as lost here.
    pub(crate) async fn inherit(&self, only: Option<Id>) -> Result<()> {
        for dirty in self.inherit_from_the_ended()? {
            if only.is_none_or(|it| it == dirty.file) && self.is_recorded(dirty.file).await? {
                self.take_over(dirty);
            }
        }
        Ok(())
    }

    /// Returns whether the next mount would know of it.
    fn take_over(&self, DirtyRange { file, bytes, .. }: DirtyRange) -> bool {
        let driver = self.driver();
        if driver.listed_ranges.lock().taken.get(&file) != Some(&bytes) {
            driver.with(|core| core.inherit_loss(file, bytes.clone()));
            driver.listed_ranges.lock().taken.insert(file, bytes.clone());
            driver.lost.notify_one();
        }
        self.enter_if_unstored(file, bytes).is_ok()
    }

    /// An inherited loss ends with its record: when any client empties the file, or a person accepts it anywhere.
    pub(crate) async fn review_inherited(&self, file: Id) {
        let is_inherited = self.driver().look(|core| core.is_loss_inherited(file)) == Ok(true);
        if is_inherited && self.is_recorded(file).await == Ok(false) {
            self.driver().with(|core| core.forget_inherited_loss(file));
        }
    }

    /// Whether the file's shard allows that another client has lost writes to it.
    async fn is_recorded(&self, id: Id) -> Result<bool> {
        let ask = async || match self.driver().ask(Op::Losses { id, after: None }).await?.outcome {
            Outcome::Losses { losses, are_recorded, .. } => {
                Ok(!are_recorded || losses.iter().any(|it| it.session != self.session()))
            }
            _ => Err(Error::BadAnswer),
        };
        let twice = async {
            if ask().await? {
                return Ok(true);
            }
            // This waits until the file's writer has flushed, or is known to be silent.
            self.peek(id).await?;
            ask().await
        };
        match twice.await {
            Err(Error::Refused(Refusal::Stale | Refusal::NotFound)) => Ok(false),
            answer => answer,
        }
    }
}
