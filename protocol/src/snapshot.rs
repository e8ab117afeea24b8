//! A **snapshot** is a [volume](crate::volume) as it was at one moment. It never changes, so whatever
//! is read of one may be cached for as long as it exists.
//!
//! Taking one ends the volume's current **era**. A snapshot is known by that era, and holds the changes
//! of all eras up to it. The owner of the volume's top directory keeps the names.

use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::changes::{Changes, Question};
use crate::codec::at_most;
use crate::{Entry, Error, Id, Inode, Layout, Name, NameHash, Timestamp};

/// Where mounts show the snapshots, in a volume's top directory. Nothing else can get that name there.
pub const DIRECTORY: &[u8] = b".snapshot";
/// Of one volume. A schedule may keep half as many, and the rest are for those taken by hand.
pub const SNAPSHOTS_MAX: usize = 1024;
pub const SCHEDULE_RULES_MAX: usize = 8;

pub fn check_new_name(dir: Id, name: &Name) -> Result<(), Error> {
    if name.as_bytes() == DIRECTORY && dir.is_volume() { Err(Error::ReadOnly) } else { Ok(()) }
}

/// No volume uses one twice, and no snapshot has the first, which is zero.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Era(pub u32);

impl Era {
    /// No snapshot has this one either.
    pub const LAST: Era = Era(u32::MAX - 1);

    pub fn next(self) -> Era {
        Era(self.0.saturating_add(1))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub name: Name,
    pub era: Era,
    pub taken: Timestamp,
    /// The [`Keep::every`] of the rule that took it, and that will delete it.
    pub every: Option<u32>,
    /// How many files and directories may lack changes that were buffered before it was taken, because
    /// their writers were silent or could not flush.
    pub unflushed: u32,
}

/// When the list of a volume's snapshots last changed, as far as the list itself can tell. That rises with each
/// snapshot that is taken, and with each deletion but that of the newest.
pub fn time_of_list(snapshots: &[Snapshot]) -> Timestamp {
    let room = SNAPSHOTS_MAX.saturating_sub(snapshots.len()) as i64;
    Timestamp(snapshots.last().map_or(0, |it| it.taken.0.saturating_add(room)))
}

/// One rule of a schedule: a snapshot is taken in each period, and the newest `count` are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keep {
    /// The period in seconds. Periods count from 1970, in UTC.
    pub every: u32,
    pub count: u16,
}

impl Keep {
    /// The mean length of a month, which stands for the months of the calendar.
    pub const MONTH: u32 = 2_629_746;
    /// The same for years.
    pub const YEAR: u32 = 12 * Keep::MONTH;
    pub const PERIODS: [(&str, u32); 6] = [
        ("minutely", 60),
        ("hourly", 3600),
        ("daily", 86_400),
        ("weekly", 7 * 86_400),
        ("monthly", Keep::MONTH),
        ("yearly", Keep::YEAR),
    ];

    /// The name of its snapshot for the period that includes `now`, as in `hourly-2026-03-01T140000Z`.
    pub fn name_at(self, now: Timestamp) -> Name {
        let seconds = Duration::from_nanos(now.0.max(0) as u64).as_secs();
        let date = |it| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(it));
        let start = match self.every {
            Keep::MONTH => format!("{:.7}-01T00:00:00Z", date(seconds).to_string()),
            Keep::YEAR => format!("{:.4}-01-01T00:00:00Z", date(seconds).to_string()),
            every => date(seconds - seconds % u64::from(every.max(1))).to_string(),
        };
        let name = match Keep::PERIODS.iter().find(|(_, every)| *every == self.every) {
            Some((period, _)) => format!("{period}-{start}"),
            None => format!("{}s-{start}", self.every),
        };
        Name::new(name.replace(':', "")).expect("it is short, and has no slash")
    }
}

/// The snapshots of a rule that is dropped from it stay until they are deleted by hand.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule(
    #[serde(deserialize_with = "at_most::<_, _, SCHEDULE_RULES_MAX>")] pub Vec<Keep>,
);

impl Schedule {
    /// Its periods must differ, and it must keep something of each, but not too much in all.
    pub fn is_valid(&self) -> bool {
        let rules = &self.0;
        let is_alone = |rule: &Keep| rules.iter().filter(|it| it.every == rule.every).count() == 1;
        rules.len() <= SCHEDULE_RULES_MAX
            && rules.iter().all(|rule| rule.every > 0 && rule.count > 0 && is_alone(rule))
            && rules.iter().map(|rule| usize::from(rule.count)).sum::<usize>() <= SNAPSHOTS_MAX / 2
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotsReport {
    pub count: u32,
    pub newest: Option<Snapshot>,
    pub schedule: Schedule,
    /// A snapshot of the schedule has been due for long, and cannot be taken.
    pub is_failing: bool,
}

/// A read of one id in a snapshot. It grants nothing, and waits for no writer.
///
/// The answer is `Error::Stale` if the snapshot has been deleted, or does not have the id. For the volume's
/// own id that is so as soon as the deletion is answered. Other ids may give their old answers a little longer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PastRead {
    /// [`Past::Inode`].
    Inode,
    /// [`Past::Names`], with that name or none.
    Lookup(Name),
    /// [`Past::Names`].
    Names { after: NameHash },
    /// [`Past::Layout`], or [`Past::Searched`]. `searched` is zero unless the last answer gave it.
    Layout { offset: u64, len: u64, searched: u64 },
    /// [`Past::Changes`]. The snapshot need not have the id, but the older one must still exist too.
    Changes(Question),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastInode {
    pub inode: Inode,
    /// A file's whole layout, if that is small.
    pub layout: Option<Layout>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Past {
    Inode(Box<PastInode>),
    Names {
        /// In order of hash, each with its inode if that was at hand.
        names: Vec<(Name, Entry, Option<Box<PastInode>>)>,
        /// More may follow after this hash, even if there are no `names` yet.
        resume: Option<NameHash>,
    },
    /// It covers the offset, and as much after it as fits.
    Layout(Layout),
    /// Nothing is known yet. Ask for the same offset again, with this.
    Searched(u64),
    Changes(Box<Changes>),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rule_names_the_start_of_the_period() {
        let name = |every| Keep { every, count: 1 }.name_at(Timestamp(90_061 * 1_000_000_000));
        assert_eq!(name(3600).to_string(), "hourly-1970-01-02T010000Z");
        let at = |days: i64| {
            Keep { every: Keep::MONTH, count: 1 }.name_at(Timestamp(days * 86_400_000_000_000))
        };
        assert_eq!(at(58).to_string(), "monthly-1970-02-01T000000Z");
        assert_eq!(at(59).to_string(), "monthly-1970-03-01T000000Z");
        let late =
            Keep { every: Keep::YEAR, count: 1 }.name_at(Timestamp(729 * 86_400_000_000_000));
        assert_eq!(late.to_string(), "yearly-1971-01-01T000000Z");
        assert_eq!(name(20).to_string(), "20s-1970-01-02T010100Z");
    }

    #[test]
    fn a_schedule_keeps_something_of_each_period_once() {
        let is_valid = |rules: &[(u32, u16)]| {
            Schedule(rules.iter().map(|&(every, count)| Keep { every, count }).collect()).is_valid()
        };
        assert!(is_valid(&[]) && is_valid(&[(3600, 24), (86_400, 14)]));
        for bad in [&[(0, 1)][..], &[(60, 0)], &[(60, 1), (60, 2)], &[(60, 500), (3600, 13)]] {
            assert!(!is_valid(bad), "{bad:?}");
        }
    }
}
