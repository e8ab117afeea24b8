//! Imports to one place take turns at the files that have several names. Otherwise each could copy such a file under
//! another of its names. The turn is the lock on an empty part in the top directory.

use std::sync::Arc;

use anyhow::{Result, bail};
use baton_protocol::{Kind, NameHash, NewInode};

use super::Import;
use crate::trees::import::staging::{Busy, Part};
use crate::trees::import::survey::{Job, Survey};
use crate::trees::place::remove_exactly;

const NAME_OF_NO_FILE: &[u8] = b"/";
const BUSY: &str = "it is a hard link, and another import is copying those";

#[derive(Default)]
pub enum Turn {
    #[default]
    Unasked,
    /// The survey was made under the lock, so it has all that other imports have copied.
    Taken(Box<Part>, Arc<Survey>),
    /// No further name waits for it.
    Refused,
}

impl Import {
    /// The turn lasts until this import ends, or its client expires.
    pub(super) async fn take_turn_at_links(&self) -> Result<Arc<Survey>> {
        let (mut turn, top) = (self.turn_at_links.lock().await, &self.top);
        match &*turn {
            Turn::Taken(lock, survey) if lock.file.check_generation().is_ok() => {
                return Ok(survey.clone());
            }
            Turn::Refused => bail!(BUSY),
            _ => *turn = Turn::Unasked,
        }
        let new = NewInode { kind: Kind::File, xattrs: Default::default(), ..top.attrs.at_birth() };
        let lock = match self.staging.part(&top.source, top.copy.id, NAME_OF_NO_FILE, new).await {
            Err(error) if error.is::<Busy>() => {
                *turn = Turn::Refused;
                bail!(BUSY)
            }
            lock => lock?,
        };
        let survey = Arc::new(Survey {
            client: self.client.clone(),
            file_system: top.origin.file_system,
            likely_copies: Default::default(),
        });
        let first = Job::List(top.source.clone(), top.copy.id, NameHash::default());
        self.jobs.run(&survey, first).await?;
        *turn = Turn::Taken(lock.into(), survey.clone());
        Ok(survey)
    }

    pub(super) async fn end_turn_at_links(&self) -> Result<()> {
        let turn = std::mem::take(&mut *self.turn_at_links.lock().await);
        let remove = async {
            if let Turn::Taken(lock, _) = turn
                && lock.file.check_generation().is_ok()
            {
                remove_exactly(&self.client, (self.top.copy.id, &lock.name), lock.entry.id).await?;
            }
            Ok(())
        };
        self.client.as_one_call(remove).await
    }
}
