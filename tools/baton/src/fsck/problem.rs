//! What can be wrong.

use std::collections::BTreeMap;

use anyhow::Result;
use baton_net::{AdminClient, AdminError};
use baton_protocol::{Id, Name, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Ownership,
    DamagedObject,
    Unreadable,
    DanglingName,
    Nameless,
    Mismatch,
    WrongParent,
    LinkCount,
    BadLayout,
    MissingBlock,
    DamagedBlock,
    Usage,
}

/// A name in a directory.
pub type Place = (Id, Name);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Problem {
    pub fault: Fault,
    /// An id, or a key of the store.
    pub subject: String,
    pub detail: String,
    /// The subject's ctime, where a change to it could explain the problem.
    pub changed: Timestamp,
    /// The name that it concerns, if not any of the subject's.
    pub place: Option<Place>,
}

/// A problem as it is reported.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Located {
    pub fault: Fault,
    pub path: Option<String>,
    pub subject: String,
    pub detail: String,
}

impl Problem {
    pub fn about(fault: Fault, subject: impl ToString, detail: String) -> Problem {
        Problem { fault, subject: subject.to_string(), place: None, detail, changed: Timestamp(0) }
    }

    /// The inode that it is about, or the directory whose page it is about.
    pub fn id(&self) -> Option<Id> {
        self.subject.parse().ok().or_else(|| baton_shard::home_of_page(&self.subject))
    }

    /// What must be the same in every pass. The names of an inode are met in any order.
    pub fn essence(&self) -> (Fault, &str, &str, Timestamp) {
        let is_of_any_count = self.fault == Fault::LinkCount && self.changed != Timestamp(0);
        (self.fault, &self.subject, if is_of_any_count { "" } else { &self.detail }, self.changed)
    }
}

/// Finds their paths, and sorts them.
pub async fn locate(client: &mut AdminClient, problems: Vec<Problem>) -> Result<Vec<Located>> {
    let (mut located, mut paths) = (Vec::new(), BTreeMap::from([(Id::ROOT, String::new())]));
    for Problem { fault, subject, detail, place, .. } in problems {
        let mut path = (subject == Id::ROOT.to_string()).then(|| "/".into());
        if let Some((dir, name)) = place {
            let above = match paths.remove(&dir) {
                Some(known) => known,
                None => match client.path_of(dir).await {
                    Err(AdminError::Refused(_)) => dir.to_string(),
                    found => found?,
                },
            };
            path = Some(format!("{above}/{name}"));
            paths.insert(dir, above);
        }
        located.push(Located { fault, path, subject, detail });
    }
    located.sort();
    located.dedup();
    Ok(located)
}
