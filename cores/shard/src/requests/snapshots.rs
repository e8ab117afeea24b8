//! Requests about snapshots.

use baton_protocol::snapshot::{Era, PastRead};
use baton_protocol::{Error, Id, Level, Op, Outcome, Tick};

use super::{Handler, Response};
use crate::namespace::PastView;
use crate::state::{Edit, Lsn};
use crate::waiting::{Admitted, Halt, Wait};

impl Handler<'_> {
    /// The edit with which a request changes the catalog of its volume.
    pub(super) fn change_catalog(&mut self, admitted: &Admitted) -> Result<Edit, Halt> {
        let (op, volume) = (&admitted.request.op, admitted.request.op.target());
        if !volume.is_volume() || self.cx.io.level() < Level::L15 {
            return Err(Error::Invalid.into());
        } else if self.draft().inode(volume)?.nlink == 0 {
            return Err(Error::Stale.into());
        }
        let mut catalog = self.cx.state.own.snapshots.catalog(volume);
        match op {
            Op::CreateSnapshot { name, .. } => {
                return self.snapshots.take(self.cx, (volume, name), admitted);
            }
            Op::DeleteSnapshot { name, .. } if !catalog.has(name) => Err(Error::NotFound)?,
            Op::DeleteSnapshot { name, .. } => {
                catalog.delete(name, self.cx.io.level(), self.cx.wall())
            }
            Op::SetSchedule { schedule, .. } if schedule.is_valid() => {
                catalog.schedule = schedule.clone();
            }
            _ => Err(Error::Invalid)?,
        }
        Ok(catalog.edit(volume))
    }

    pub(super) fn list_snapshots(&self, volume: Id) -> Outcome {
        let report = Box::new(self.snapshots.report(self.cx, volume));
        Outcome::Snapshots {
            snapshots: self.cx.state.own.snapshots.catalog(volume).snapshots,
            report,
        }
    }

    /// The store had all of the snapshot before that was named, so the answer waits for no edit.
    pub(super) fn read_past(
        &mut self,
        (id, era, read): (Id, Era, &PastRead),
        asked: Tick,
    ) -> Result<Response, Halt> {
        // A successor may end an era while our lease still runs.
        if !self.cx.state.own.snapshots.is_kept(id, era) && !self.cx.confirm_claim_after(asked) {
            return Err(Wait::Claim.into());
        }
        let catalog = self.cx.state.own.snapshots.catalogs.get(&id);
        if catalog.is_some_and(|it| it.snapshots.iter().all(|it| it.era != era)) {
            return Err(Error::Stale.into());
        }
        let past = PastView::new(self.draft(), era, &self.cx.state.ownership).read(id, read)?;
        Ok(Response { outcome: Ok(Outcome::Past(past)), facts: Vec::new(), after: Lsn::default() })
    }
}
