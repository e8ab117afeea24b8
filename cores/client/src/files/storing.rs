//! Puts a mapping's stores ahead of the write for which its pages are being dropped.
//!
//! The shard waits for them only until our read lease ends, and the kernel writes one page back at
//! a time. So while the upper cache is [storing](crate::upper), the file takes the right to buffer,
//! whoever else may write. It accepts write-backs although it has no capability, and heeds a recall
//! only once it has the last of them, or would otherwise risk being evicted.

use baton_protocol::Id;
use baton_protocol::message::Cap;

use super::Files;
use super::file::File;
use crate::Stale;
use crate::session::Session;

impl Files {
    /// Pages can outlast our copy of the inode, which a change of our own gives up. So they are
    /// dropped at each revocation, whatever is cached.
    pub fn withdraw_mappings(&self, session: &mut Session, cap: Cap) {
        let files = match cap {
            Cap::Inode(id) => self.files.range(id..=id),
            Cap::Home(_) => self.files.range(..),
            Cap::Name(..) | Cap::Times(_) => return,
        };
        for (&id, _) in files.filter(|(id, it)| cap.covers_inode(**id) && !it.writers.is_empty()) {
            if !session.cache.stale.contains(&Stale::Inode(id)) {
                session.withdraw_from_upper_cache(id);
            }
        }
    }

    pub fn storing_changed(&mut self, session: &mut Session, id: Id) {
        self.update(session, id, |file, session| {
            file.is_storing = session.upper.is_storing(id);
            // After a takeover, only a new capability makes other writers wait for us.
            if file.is_storing && !session.upper.is_awaited(id) && !session.cache.has_inode(id) {
                file.refresh(session);
            }
        });
    }
}

impl File {
    /// A recall is put off for a quarter of a write lease, since the flush may take as long again.
    pub fn limit_storing(&mut self, session: &mut Session) {
        let Some(hold) = &mut self.hold else { return };
        if !hold.recalled {
            hold.heeds_recall_at = None;
        } else if self.is_storing {
            let at = session.turn.now + session.config.leases.write / 4;
            self.is_storing = !session.turn.reached(*hold.heeds_recall_at.get_or_insert(at));
        }
    }

    /// Whether the next job is a write-back that others are waiting for.
    pub fn is_write_back_awaited(&self) -> bool {
        self.is_storing && self.jobs.front().is_some_and(|job| job.is_write_back())
    }
}
