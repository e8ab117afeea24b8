//! Snapshots of volumes. Only an admin's credential may take or delete them.

use baton_protocol::snapshot::{
    Era, Past, PastRead, Schedule, Snapshot, SnapshotsReport, time_of_list,
};
use baton_protocol::{Id, Name, Op, Outcome, Timestamp};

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

    /// One request, whose answer may be partial.
    pub async fn read_past(&self, id: Id, era: Era, read: PastRead) -> Result<Past> {
        match self.driver().ask(Op::At { id, era, read }).await?.outcome {
            Outcome::Past(past) => Ok(past),
            _ => Err(Error::BadAnswer),
        }
    }
}
