//! Holds changes to the quotas of their volumes, and reports usage.
//! [`baton_protocol::volume`] has the rule.

use baton_protocol::message::Fact;
use baton_protocol::volume::{Nearing, Usage};
use baton_protocol::{AttrChange, Error, Id, Op, Outcome, Source};

use super::{Handler, Response};
use crate::namespace::Draft;
use crate::state::Lsn;
use crate::waiting::{Admitted, Halt, Wait};

/// What a drafted change asks of its volume.
pub(super) struct Demand {
    volume: Id,
    /// The room that there must be. It is zero for a change that has returned to its caller.
    needs: Usage,
    /// What its target holds before and after, if that is a removed file.
    removed: Option<[Usage; 2]>,
}

impl Handler<'_> {
    pub(super) fn demand_of(&self, op: &Op, draft: &Draft) -> Result<Option<Demand>, Halt> {
        let id = op.target();
        let Some(volume) = id.volume() else { return Ok(None) };
        let (mut needs, mut removed) = (Usage::default(), None);
        match op {
            Op::Create { .. } | Op::CreateMany { .. } => needs = draft.change.growth(),
            Op::Flush(flush) => {
                if self.cx.state.own.orphans.contains_key(&id) {
                    let inodes = [self.draft().inode(id)?, draft.inode(id)?];
                    removed = Some(inodes.map(|it| Usage { bytes: it.stored as i64, files: 0 }));
                }
                let has_data = flush.extents.iter().any(|it| it.source != Source::Hole);
                if flush.is_awaited && has_data {
                    needs = removed.map_or(draft.change.growth(), |[before, after]| after - before);
                } else if flush.is_awaited {
                    // A `fallocate` asks whether there is room for what it adds to the size.
                    let size = self.draft().inode(id)?.size;
                    needs.bytes = flush.size_at_least.saturating_sub(size) as i64;
                }
            }
            // A hole is free. But a mapping can fill it, and no store into one can be refused.
            Op::SetAttr { change: AttrChange { size: Some(size), .. }, .. } => {
                needs.bytes = (*size > self.draft().inode(id)?.size).into();
            }
            _ => {}
        }
        Ok(Some(Demand { volume, needs, removed }))
    }

    /// Room may have been made at another shard, so only a census that is newer than a change, and that
    /// every shard has answered, refuses it.
    pub(super) fn check_quota(&mut self, admitted: &Admitted, demand: Demand) -> Result<(), Halt> {
        let Demand { volume, needs, removed } = demand;
        let id = admitted.request.op.target();
        if let Some([before, _]) = removed {
            self.accounts.count_removed_file(volume, id, before);
        }
        let room = self.accounts.room(self.cx, volume);
        if needs.bytes > room.bytes.max(0) || needs.files > room.files.max(0) {
            self.accounts.await_census_since(admitted.since)?;
            if self.accounts.has_heard_from_all() {
                let is_exact = self.accounts.is_exact();
                return Err(if is_exact { Error::OverQuota.into() } else { Wait::Census.into() });
            }
        }
        if let Some([_, after]) = removed {
            self.accounts.count_removed_file(volume, id, after);
        }
        self.accounts.note_growth(volume);
        Ok(())
    }

    /// Tells whoever has changed something in a volume whether it may buffer more there.
    pub(super) fn fact_of_quota(&self, op: &Op) -> Option<Fact> {
        let volume = op.target().volume()?;
        Some(Fact::Quota { volume, nearing: Nearing::with(self.accounts.room(self.cx, volume)) })
    }

    /// `df` is wanted most when the store is full, so this does not wait for the log.
    pub(super) fn report_volumes(&self, admitted: &Admitted, id: Id) -> Result<Response, Halt> {
        // A program that calls `statfs` for each file must not wait a tick each time.
        if id == Id::ROOT || !self.accounts.is_out_of_censuses(self.cx) {
            self.accounts.await_census_since(admitted.since)?;
        }
        let is_wanted = |it: Id| it.is_under(&id) && admitted.rights.scope.contains(it);
        let volumes = self.accounts.reports(self.cx, is_wanted);
        let outcome = Ok(Outcome::Volumes { volumes, is_exact: self.accounts.is_exact() });
        Ok(Response { outcome, facts: Vec::new(), after: Lsn::default() })
    }
}
