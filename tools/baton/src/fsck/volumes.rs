//! Holds each volume's usage against what the walk has found in it.

use std::collections::BTreeMap;

use anyhow::Result;
use baton_net::AdminClient;
use baton_protocol::volume::Usage;
use baton_protocol::{Id, Inode, Name, Timestamp};
use serde::{Deserialize, Serialize};

use super::problem::{Fault, Problem};

/// What has been found in each volume, and its latest ctime, which tells whether it is changing.
#[derive(Default, Serialize, Deserialize)]
pub struct Usages(BTreeMap<Id, (Usage, Timestamp)>);

impl Usages {
    pub fn add(&mut self, id: Id, inode: &Inode) {
        if let Some(volume) = id.volume() {
            self.charge(volume, (Usage::of(id, inode), inode.ctime));
        }
    }

    pub fn merge(&mut self, more: Usages) {
        more.0.into_iter().for_each(|(volume, found)| self.charge(volume, found));
    }

    fn charge(&mut self, volume: Id, (more, ctime): (Usage, Timestamp)) {
        let (usage, changed) = self.0.entry(volume).or_default();
        (*usage, *changed) = (*usage + more, ctime.max(*changed));
    }

    pub async fn check(&self, client: &mut AdminClient) -> Result<Vec<Problem>> {
        let (volumes, is_exact) = client.volumes().await?;
        if !is_exact && !volumes.is_empty() {
            let why = "some server has not told its part of the volume's usage";
            return Ok(volumes.iter().map(|it| Problem::unchecked(it.id, why)).collect());
        }
        let (mut problems, mut unmet) = (Vec::new(), self.0.clone());
        for volume in volumes {
            let (bytes, files) = (volume.bytes.saturating_sub(volume.removed_bytes), volume.files);
            let (detail, changed) = match unmet.remove(&volume.id) {
                Some((found, _)) if (found.bytes as u64, found.files as u64) == (bytes, files) => {
                    continue;
                }
                Some((found, changed)) => {
                    let holds = format!("holds {} in {}", found.bytes, found.files);
                    (format!("it is charged {bytes} bytes in {files} files, and {holds}"), changed)
                }
                None => ("the volume has no directory".into(), Timestamp(0)),
            };
            let place = Name::new(volume.name.as_bytes()).ok().map(|name| (Id::ROOT, name));
            problems.push(Problem {
                place,
                changed,
                ..Problem::about(Fault::Usage, volume.id, detail)
            });
        }
        let unlisted =
            |id| Problem::about(Fault::Usage, id, "the table of volumes lacks it".into());
        problems.extend(unmet.into_keys().map(unlisted));
        Ok(problems)
    }
}
