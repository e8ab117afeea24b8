//! Finds the copies that earlier imports have made of files with several names.
//!
//! A name that is missing must become a link to such a copy, wherever that is. If it got a copy of its own, the
//! other names could join it only by replacing what they lead to.

use std::sync::Arc;

use anyhow::Result;
use baton_client::Client;
use baton_protocol::{Id, Kind, NameHash};

use super::source::{Directory, Item, blocking};
use crate::trees::faults::unless_gone;
use crate::trees::jobs::Work;
use crate::trees::seen::Seen;

pub struct Survey {
    pub client: Client,
    /// The one that gets the copy.
    pub file_system: u64,
    /// By the version of the source. Their bytes have not been compared.
    pub likely_copies: Seen,
}

pub enum Job {
    List(Arc<dyn Directory>, Id, NameHash),
    Enter(Arc<dyn Directory>, Box<Item>, Id),
}

/// Whatever cannot be read in the source is left for the import itself to report.
impl Work for Survey {
    type Job = Job;

    async fn work(&self, job: Job) -> Result<Vec<Job>> {
        let (source, copy, after) = match job {
            Job::List(source, copy, after) => (source, copy, after),
            Job::Enter(above, item, copy) => match blocking(move || above.enter(&item)).await {
                Ok(source) => (source, copy, NameHash::default()),
                Err(_) => return Ok(Vec::new()),
            },
        };
        let scanned = unless_gone(self.client.scan(copy, after).await)?.unwrap_or_default();
        let rest = scanned.goes_on_after().map(|after| Job::List(source.clone(), copy, after));
        let (mut more, dir) = (Vec::from_iter(rest), source.clone());
        let file_system = self.file_system;
        let pairs = scanned.found.into_iter().filter_map(move |there| {
            let item = Item { name: there.name.clone(), attrs: dir.attrs(Some(&there.name)).ok()? };
            let is_no_copy = item.attrs.has_other_names
                && dir.is_the_very_file(&item, file_system, there.entry).ok()?;
            (!is_no_copy).then_some((item, there))
        });
        for (item, there) in blocking(|| Ok(Vec::from_iter(pairs))).await? {
            let attrs = &item.attrs;
            if [attrs.new.kind, there.entry.kind] == [Kind::Directory; 2] {
                more.push(Job::Enter(source.clone(), item.into(), there.entry.id));
            } else if attrs.has_other_names
                && unless_gone(self.client.getattr(there.entry.id).await)?
                    .is_some_and(|it| attrs.matches(&it.value))
            {
                self.likely_copies.insert(&attrs.version, there.entry)?;
            }
        }
        Ok(more)
    }

    fn progress(&self) -> (u64, String) {
        (0, "new hard links, while the old ones are sought".into())
    }
}
