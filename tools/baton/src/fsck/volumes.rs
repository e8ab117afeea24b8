//! Holds each volume's usage against what the walk has found in it.

use std::collections::BTreeMap;

use anyhow::Result;
use baton_net::{AdminClient, Dialer};
use baton_protocol::volume::Usage;
use baton_protocol::{Id, Inode, Timestamp};

use super::{Fault, Problem};

/// What has been found in each volume, and its latest ctime, which tells whether it is changing.
#[derive(Default)]
pub struct Contents(BTreeMap<Id, (Usage, Timestamp)>);

impl Contents {
    pub fn add(&mut self, id: Id, inode: &Inode) {
        if let Some(volume) = id.volume() {
            let (usage, changed) = self.0.entry(volume).or_default();
            (*usage, *changed) = (*usage + Usage::of(id, inode), inode.ctime.max(*changed));
        }
    }

    pub async fn check(mut self, dialer: &Dialer) -> Result<Vec<Problem>> {
        let (volumes, is_exact) = AdminClient::new(dialer).volumes().await?;
        if !is_exact && !volumes.is_empty() {
            complain!("Some server has not answered, so the usage of volumes is unchecked.");
            return Ok(Vec::new());
        }
        let mut problems = Vec::new();
        for volume in volumes {
            let (bytes, files) = (volume.bytes.saturating_sub(volume.removed_bytes), volume.files);
            let (detail, changed) = match self.0.remove(&volume.id) {
                Some((found, _)) if (found.bytes as u64, found.files as u64) == (bytes, files) => {
                    continue;
                }
                Some((found, changed)) => {
                    let holds = format!("holds {} in {}", found.bytes, found.files);
                    (format!("it is charged {bytes} bytes in {files} files, and {holds}"), changed)
                }
                None => ("the volume has no directory".into(), Timestamp(0)),
            };
            let path = Some(format!("/{}", volume.name));
            problems.push(Problem {
                path,
                changed,
                ..Problem::about(Fault::Usage, volume.id, detail)
            });
        }
        let unlisted =
            |id| Problem::about(Fault::Usage, id, "the table of volumes lacks it".into());
        problems.extend(self.0.into_keys().map(unlisted));
        Ok(problems)
    }
}
