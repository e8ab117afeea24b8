//! Keeps a credential to its volumes. No name in a volume leads out of it, so the only directory that
//! needs a view of its own is the root.

use baton_protocol::{Error, Id, Level, Name, Op, Outcome};

use super::{Handler, Response};
use crate::context::Context;
use crate::waiting::{Admitted, Halt};

impl Admitted {
    /// This comes before anything is looked up, so a refusal says nothing of what exists.
    pub(super) fn check_scope(&self, cx: &Context) -> Result<(), Error> {
        let op = &self.request.op;
        // Even a refusal is logged with its ids, and no earlier level has those of volumes.
        let needs_volumes =
            || matches!(op, Op::CreateVolume { .. }) || !op.all_ids(|id| id.volume().is_none());
        if !self.rights.scope.allows(op) {
            Err(Error::NoAccess)
        } else if cx.io.level() < Level::L14 && op.is_change() && needs_volumes() {
            Err(Error::Invalid)
        } else {
            Ok(())
        }
    }
}

impl Handler<'_> {
    /// The root has no other names than those of the credential's volumes, and is never told whole.
    pub(super) fn read_scoped_root(&mut self, admitted: &Admitted) -> Result<Response, Halt> {
        let (table, reads_await) = (self.cx.state.own.volumes.clone(), self.cx.read_barrier());
        let volumes = admitted.rights.scope.tops().iter().filter_map(|id| table.volumes.get(id));
        let mut open: Vec<&Name> = volumes.map(|volume| &volume.name).collect();
        open.sort_by_key(|name| name.hashed());
        // A volume that is missing from the table may have been removed by an edit that is not stored.
        let is_any_gone = open.len() < admitted.rights.scope.tops().len();
        let after = if is_any_gone { self.cx.log.latest } else { reads_await };
        let (mut facts, _) = self.facts(admitted);
        facts.view.saw(after);
        let mut outcome = Outcome::Done;
        match &admitted.request.op {
            Op::GetAttr { .. } | Op::Stat { .. } => facts.inode(Id::ROOT)?,
            Op::Lookup { name, .. } if open.contains(&name) => _ = facts.name(Id::ROOT, name)?,
            Op::ReadDir { after, .. } => {
                let mut names = Vec::new();
                for name in open.iter().filter(|name| name.hashed() > *after) {
                    names.extend(facts.view.name(Id::ROOT, name.hashed())?);
                }
                outcome = Outcome::Names { names, more: false };
            }
            _ => return Err(Error::NoAccess.into()),
        }
        let (facts, after) = facts.grant();
        Ok(Response { outcome: Ok(outcome), facts, after })
    }
}
