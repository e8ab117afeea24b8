//! Snapshots of volumes. Only an admin's credential may take or delete them.

use baton_protocol::changes::{Changes, Question};
use baton_protocol::snapshot::{
    Era, Past, PastRead, Schedule, Snapshot, SnapshotsReport, time_of_list,
};
use baton_protocol::{Extent, Id, Layout, Name, Op, Outcome, Timestamp};
use bytes::Bytes;

use crate::blocks::{Fault, Intent};
use crate::file::read::{claim, gather};
use crate::{Client, Error, Result};

impl Client {
    /// Oldest first.
    pub async fn snapshots(&self, volume: Id) -> Result<(Vec<Snapshot>, SnapshotsReport)> {
        match self.driver().ask(Op::Snapshots { volume }).await?.outcome {
            Outcome::Snapshots { snapshots, report } => Ok((snapshots, *report)),
            _ => Err(Error::BadAnswer),
        }
    }

    /// When one was last taken or deleted.
    pub async fn snapshots_changed(&self, volume: Id) -> Result<Timestamp> {
        match self.driver().ask(Op::SnapshotsChanged { volume }).await?.outcome {
            Outcome::Time(changed) => Ok(changed),
            Outcome::Snapshots { snapshots, .. } => Ok(time_of_list(&snapshots)),
            _ => Err(Error::BadAnswer),
        }
    }

    pub async fn create_snapshot(&self, volume: Id, name: Name) -> Result<()> {
        self.driver().ask(Op::CreateSnapshot { volume, name }).await.map(drop)
    }

    pub async fn delete_snapshot(&self, volume: Id, name: Name) -> Result<()> {
        self.driver().ask(Op::DeleteSnapshot { volume, name }).await.map(drop)
    }

    pub async fn set_schedule(&self, volume: Id, schedule: Schedule) -> Result<()> {
        self.driver().ask(Op::SetSchedule { volume, schedule }).await.map(drop)
    }

    /// One round of requests, whose answer may be partial.
    pub async fn read_past(&self, id: Id, era: Era, read: PastRead) -> Result<Past> {
        match id.is_striped() {
            true => Box::pin(self.read_past_of_stripes(id, era, read)).await,
            false => self.ask_about_past(id, era, read).await,
        }
    }

    pub(crate) async fn ask_about_past(&self, id: Id, era: Era, read: PastRead) -> Result<Past> {
        match self.driver().ask(Op::At { id, era, read }).await?.outcome {
            Outcome::Past(past) => Ok(past),
            _ => Err(Error::BadAnswer),
        }
    }

    /// One request, which gets beyond the question's place.
    pub async fn changes(&self, home: Id, era: Era, question: Question) -> Result<Changes> {
        let from = question.from;
        match self.read_past(home, era, PastRead::Changes(question)).await? {
            Past::Changes(changes) if changes.reached > from => Ok(*changes),
            _ => Err(Error::BadAnswer),
        }
    }

    /// It covers the offset.
    pub async fn past_layout(&self, id: Id, era: Era, offset: u64, len: u64) -> Result<Layout> {
        let mut searched = 0;
        loop {
            match self.read_past(id, era, PastRead::Layout { offset, len, searched }).await? {
                Past::Layout(layout) if layout.covers.contains(&offset) => return Ok(layout),
                Past::Searched(further) if further > searched => searched = further,
                _ => return Err(Error::BadAnswer),
            }
        }
    }

    /// The bytes of these extents of a snapshot's file, one after the other and checked against their hashes.
    /// `None` if a block is damaged or missing, as it also is once the snapshot has been deleted.
    pub async fn read_past_extents(
        &self,
        file: Id,
        extents: &[Extent],
    ) -> Result<Option<Vec<Bytes>>> {
        let driver = self.driver();
        let pieces = extents
            .iter()
            .flat_map(|it| claim(driver, file, it.offset..it.end(), [it], Intent::Read));
        match gather(driver, pieces.collect()).await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(Fault::Missing(_) | Fault::Failed(Error::Damaged { .. })) => Ok(None),
            Err(Fault::Failed(error)) => Err(error),
        }
    }
}
