//! Volumes, and how full they are. Only an admin's credential may change them.

use baton_protocol::volume::Capacity;
use baton_protocol::volume::{QuotaChange, Volume, VolumeReport};
use baton_protocol::{Entry, Error as Refusal, Id, Name, NewInode, Op, Outcome};

use crate::names::changes::created_entry;
use crate::{Client, Error, Result};

/// What `df` shows where files are not limited.
const FILES: u64 = 1 << 40;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Volumes {
    /// In order of name.
    pub volumes: Vec<VolumeReport>,
    /// Otherwise some server has not answered.
    pub is_exact: bool,
}

impl Client {
    /// The volume `id`, or all of the credential's if that is the root. Buffered changes do not count yet.
    pub async fn volumes(&self, id: Id) -> Result<Volumes> {
        let answer = self.driver().ask(Op::Volumes { id }).await?;
        let Outcome::Volumes { mut volumes, is_exact } = answer.outcome else {
            return Err(Error::BadAnswer);
        };
        volumes.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(Volumes { volumes, is_exact })
    }

    /// Of the volume that `id` is in, or else of the store.
    pub async fn capacity(&self, id: Id) -> Result<Capacity> {
        let space = self.statfs().await?;
        let Some(volume) = id.volume() else {
            let (total, free) = (space.total, space.available);
            return Ok(Capacity { total, free, available: free, files: FILES, free_files: FILES });
        };
        let VolumeReport { bytes, files, quota, .. } =
            self.volumes(volume).await?.volumes.pop().ok_or(Refusal::Stale)?;
        let free = quota.bytes.map_or(space.available, |most| most.saturating_sub(bytes));
        let most_files = quota.files.unwrap_or(FILES);
        Ok(Capacity {
            total: quota.bytes.unwrap_or(bytes.saturating_add(free)),
            free,
            available: free.min(space.available),
            files: most_files,
            free_files: most_files.saturating_sub(files),
        })
    }

    /// `top` describes its directory.
    pub async fn create_volume(&self, volume: Volume, top: NewInode) -> Result<Entry> {
        let op = Op::CreateVolume { volume: Box::new(volume), new: top };
        created_entry(&self.driver().ask(op).await?)
    }

    pub async fn set_quota(&self, volume: Id, change: QuotaChange) -> Result<()> {
        self.driver().ask(Op::SetQuota { volume, change }).await.map(drop)
    }

    /// It must be empty.
    pub async fn remove_volume(&self, name: &Name) -> Result<()> {
        let attempt = || async {
            let entry = self.lookup(Id::ROOT, name).await?.value.ok_or(Refusal::NotFound)?;
            self.change_names(Op::RemoveVolume { name: name.clone(), entry }).await
        };
        self.unraced(attempt).await.map(drop)
    }
}
