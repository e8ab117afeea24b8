//! What can be wrong.

use std::collections::BTreeMap;
use std::fmt;

use baton_net::{AdminClient, AdminError};
use baton_protocol::{Error, Id, Name, Timestamp};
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

impl Fault {
    /// It is found by adding up what was read at different moments.
    pub fn is_of_a_count(self) -> bool {
        use Fault::*;
        matches!(self, Usage | LinkCount | Nameless | WrongParent)
    }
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
    /// Otherwise the subject could not be checked, and may be sound.
    pub is_damage: bool,
}

/// A problem as it is reported.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Located {
    pub fault: Fault,
    pub path: Option<String>,
    pub subject: String,
    pub detail: String,
    #[serde(skip)]
    pub is_damage: bool,
}

impl fmt::Display for Located {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.path.as_ref().unwrap_or(&self.subject).escape_debug(), self.detail)
    }
}

impl Problem {
    /// Stands for `changed` if all the evidence is of one moment, so that no change explains it.
    pub const AT_ONE_MOMENT: Timestamp = Timestamp(i64::MIN);

    pub fn about(fault: Fault, subject: impl ToString, detail: String) -> Problem {
        Problem {
            fault,
            subject: subject.to_string(),
            place: None,
            detail,
            changed: Timestamp(0),
            is_damage: true,
        }
    }

    pub fn unchecked(subject: impl ToString, why: impl fmt::Display) -> Problem {
        Problem {
            is_damage: false,
            ..Problem::about(Fault::Unreadable, subject, format!("{why:#}"))
        }
    }

    /// A shard also refuses what is sound, as in a quarantine or on a full store.
    pub fn refused(id: Id, why: Error) -> Problem {
        Problem { is_damage: why == Error::Corrupt, ..Problem::unchecked(id, why) }
    }

    /// The inode that it is about, or the directory whose page it is about.
    pub fn id(&self) -> Option<Id> {
        self.subject.parse().ok().or_else(|| baton_shard::home_of_page(&self.subject))
    }

    /// What must be the same in every pass. The names of an inode are met in any order.
    pub fn essence(&self) -> (Fault, &str, &str, Timestamp) {
        let is_of_any_count = self.fault == Fault::LinkCount && self.changed != Timestamp(0);
        let detail = match self.fault {
            _ if is_of_any_count => "",
            // A block may pass from a live file to its snapshots between two passes.
            Fault::MissingBlock | Fault::DamagedBlock => {
                &self.detail[self.detail.find('/').unwrap_or(0)..]
            }
            _ => &self.detail,
        };
        (self.fault, &self.subject, detail, self.changed)
    }
}

/// Finds their paths, and sorts them.
pub async fn locate(client: &mut AdminClient, problems: Vec<Problem>) -> Vec<Located> {
    let mut has_answers = true;
    let (mut located, mut paths) = (Vec::new(), BTreeMap::from([(Id::ROOT, String::new())]));
    for Problem { fault, subject, mut detail, place, is_damage, .. } in problems {
        if fault == Fault::Usage && !is_damage {
            detail += ", but it is being written, so its usage is not judged until it is quiet";
        } else if fault.is_of_a_count() && !is_damage {
            detail += ", but it keeps changing, so its names are not judged until it is quiet";
        }
        let mut path = (subject == Id::ROOT.to_string()).then(|| "/".into());
        if let Some((dir, name)) = place {
            let above = match paths.remove(&dir) {
                Some(known) => known,
                None if !has_answers => dir.to_string(),
                None => client.path_of(dir).await.unwrap_or_else(|error| {
                    has_answers = matches!(error, AdminError::Refused(_));
                    dir.to_string()
                }),
            };
            path = Some(format!("{above}/{name}"));
            paths.insert(dir, above);
        }
        located.push(Located { fault, path, subject, detail, is_damage });
    }
    located.sort();
    located.dedup();
    located
}
