//! The source can be, or contain, a mount of the very file system that gets the copy. An import must then neither
//! read its own copy, which would never end, nor write into its source.

use std::sync::Arc;

use anyhow::{Result, ensure};
use baton_fuse::Identity;
use baton_protocol::{Entry, Id};

use super::source::Directory;
use crate::landing;
use crate::trees::trail::Trail;

const PART_OF_THE_COPY: &str = "it is a part of the copy, so it is left out";
const PART_OF_THE_SOURCE: &str = "its copy would be a part of the source, so it is left out";

/// Where a directory of the source lies.
#[derive(Clone)]
pub struct Origin {
    /// The one that gets the copy.
    pub file_system: u64,
    mount: Option<u64>,
    /// It is read through a batonfs mount.
    pub is_in_batonfs: bool,
    /// Where the way here has entered batonfs mounts.
    entrances: Arc<Vec<Identity>>,
    /// The source's top, if that is read without a mount.
    live_top: Option<Id>,
}

impl Origin {
    pub fn above_the_top(file_system: u64) -> Origin {
        Origin {
            file_system,
            mount: None,
            is_in_batonfs: false,
            entrances: Arc::default(),
            live_top: None,
        }
    }

    /// The trail ends with the `copy`.
    pub fn enter(mut self, source: &dyn Directory, copy: Entry, trail: &Trail) -> Result<Origin> {
        if let Some(id) = source.live_id() {
            ensure!(trail.directories().all(|it| it.id != id), PART_OF_THE_COPY);
            ensure!(*self.live_top.get_or_insert(id) != copy.id, PART_OF_THE_SOURCE);
        }
        let Some(source) = source.descriptor() else { return Ok(self) };
        let mount = Some(landing::mount_of(source)?);
        if std::mem::replace(&mut self.mount, mount) != mount {
            let entrance = landing::identity_of(source)?;
            self.is_in_batonfs = entrance.is_some();
            Arc::make_mut(&mut self.entrances).extend(entrance);
        }
        if self.is_in_batonfs {
            let identity = Identity::of(source)?;
            ensure!(
                !trail.directories().any(|it| identity.is(self.file_system, it)),
                PART_OF_THE_COPY
            );
        }
        ensure!(!self.entrances.iter().any(|it| it.is(self.file_system, copy)), PART_OF_THE_SOURCE);
        Ok(self)
    }
}
