//! Makes the changes that a client has buffered under its delegations.
//!
//! Each change is drafted and committed by itself, exactly as its plain request would be, but all in
//! one turn and so in one group of the log. The answer says how many were made. The client sends the
//! rest again, and if the next one must wait or is refused, that happens when it comes first.

use std::collections::BTreeSet;

use baton_protocol::message::{Cap, Fact};
use baton_protocol::{Batch, Buffered, BufferedChange, Delegation, Error, Id, Outcome};

use super::Handler;
use crate::namespace::{Written, plan};
use crate::state::Step;
use crate::waiting::{Admitted, Halt};

impl Handler<'_> {
    pub(super) fn apply(&mut self, admitted: &Admitted, batch: &Batch) -> Result<Outcome, Halt> {
        self.draft().hold(batch.dir, admitted.session, batch.token)?;
        // The completion record goes wherever `dir` does, and must follow the first change.
        if batch.changes.first().is_none_or(|it| it.change.inodes()[0].home() != batch.dir) {
            return Err(Error::Invalid.into());
        }
        let (mut count, mut watched) = (0usize, false);
        for buffered in &batch.changes {
            let inodes = buffered.change.inodes();
            let is_here = inodes.iter().all(|id| self.cx.owns(*id));
            if !is_here || count > 0 && self.cx.budget.is_half_spent() {
                break;
            }
            match self.apply_one(admitted, buffered) {
                Ok(()) => count += 1,
                Err(halt) if count == 0 => return Err(halt),
                Err(_) => break,
            }
            if let BufferedChange::Write(flush) = &buffered.change {
                watched |= self.cx.state.own.holds_on(flush.id).any(|it| it.0 != admitted.session);
            }
        }
        // The request itself is counted as one change already.
        self.cx.io.counters.changes += count.saturating_sub(1) as u64;
        Ok(Outcome::Applied { count, watched })
    }

    fn apply_one(&mut self, admitted: &Admitted, buffered: &Buffered) -> Result<(), Halt> {
        let (session, op) = (admitted.session, buffered.change.to_op());
        let (token, delegation) = self.draft().delegation(op.target().home(), session)?;
        self.check_allowed(admitted, &op)?;
        let mut draft = self.draft();
        draft.wall = buffered.at;
        let mut written = Written::new();
        match &buffered.change {
            BufferedChange::Create { dir, name, new, entry } => {
                draft.create_delegated((*dir, name), new, *entry, (session, token, delegation))?;
            }
            BufferedChange::SetAttr { change, .. } if change.size.is_some() => {
                return Err(Error::Invalid.into());
            }
            BufferedChange::SetAttr { id, change } => written = draft.set_attr(*id, change)?,
            BufferedChange::Write(flush) => {
                let is_file = draft.inode(flush.id)?.kind == baton_protocol::Kind::File;
                if flush.token != token || !is_file {
                    return Err(Error::Invalid.into());
                }
                (_, _, written) = draft.flush(flush, session, Delegation::FILE_SIZE_MAX)?;
            }
            BufferedChange::Link { .. }
            | BufferedChange::Unlink { .. }
            | BufferedChange::Rename(_) => {
                for id in buffered.change.inodes() {
                    draft.delegation(id.home(), session)?;
                }
                let mut plan = plan(&op)?;
                if let (BufferedChange::Rename(it), false) =
                    (&buffered.change, admitted.rights.root)
                {
                    plan.entry(it.to_dir).or_default().push(Step::Unprivileged);
                }
                if !plan.keys().all(|id| self.cx.owns(*id)) {
                    return Err(Error::Invalid.into());
                }
                draft.steps(&plan)?;
                if let BufferedChange::Unlink { entry, .. } = &buffered.change
                    && entry.id.is_directory()
                {
                    draft.set_hold(entry.id, session, None);
                }
            }
        }
        self.check_writable(&op, &draft)?;
        let change = draft.change;
        self.clients.commit(self.cx, change, session, |_| Some(admitted.client))?;

        // The client has put the change in its cache already, and must hear when that goes stale.
        let now = self.cx.now();
        for (dir, name, ..) in buffered.change.names() {
            self.clients.caps.grant(Cap::Name(dir, name.hashed()), admitted.client, now);
        }
        if let BufferedChange::Create { entry, .. } = buffered.change
            && entry.id.is_directory()
        {
            self.cache.born(entry.id);
            self.clients.caps.grant_listing(entry.id, &[], admitted.client, now);
        }
        self.compaction.note(op.target(), written, self.cx.served());
        Ok(())
    }

    /// The inodes that the changes have touched. The client keeps only those that are granted.
    pub(super) fn facts_after_batch(
        &mut self,
        admitted: &Admitted,
        made: &[Buffered],
    ) -> Vec<Fact> {
        let inodes: BTreeSet<Id> = made.iter().flat_map(|it| it.change.inodes()).collect();
        let (mut facts, _) = self.facts(admitted);
        for id in inodes {
            // The client knows the layouts, and a reply has no room for many large attributes.
            if let Ok(inode) = facts.view.inode(id)
                && inode.nlink > 0
                && inode.extra_bytes() <= baton_protocol::BUFFERED_EXTRAS_MAX
            {
                facts.known_inode(id, inode, None);
            }
        }
        facts.grant().0
    }
}
