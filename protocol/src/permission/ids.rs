//! Sets of user or group ids, written as `1000-1999,5000`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::codec::at_most;

/// A certificate lists the ranges, and so does each logged transaction that depends on them.
const RANGES_MAX: usize = 64;

/// Root's id is never a member, because whoever may act as root needs no list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ids(#[serde(deserialize_with = "at_most::<_, _, RANGES_MAX>")] Vec<(u32, u32)>);

impl Ids {
    pub fn all_but_root() -> Ids {
        Ids(vec![(1, u32::MAX)])
    }

    pub fn only(id: u32) -> Ids {
        Ids(Vec::from_iter((id != 0).then_some((id, id))))
    }

    pub fn contains(&self, id: u32) -> bool {
        self.0.iter().any(|&(first, last)| (first..=last).contains(&id))
    }

    pub fn iter(&self) -> impl Iterator<Item = u32> {
        self.0.iter().flat_map(|&(first, last)| first..=last)
    }
}

impl FromStr for Ids {
    type Err = String;

    fn from_str(text: &str) -> Result<Ids, String> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            match (first.parse(), last.parse()) {
                (Ok(0), Ok(_)) => Err("0 is root, for which there is the role read-write".into()),
                (Ok(first), Ok(last)) if first <= last => Ok((first, last)),
                _ => Err(format!("{part:?} is neither a number nor a range such as 1000-1999")),
            }
        };
        let ranges = text.split(',').map(range).collect::<Result<Vec<_>, _>>()?;
        if ranges.len() > RANGES_MAX {
            return Err(format!("there is room for {RANGES_MAX} numbers or ranges"));
        }
        Ok(Ids(ranges))
    }
}

impl fmt::Display for Ids {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let part = |&(first, last): &(u32, u32)| match first == last {
            true => first.to_string(),
            false => format!("{first}-{last}"),
        };
        f.pad(&self.0.iter().map(part).collect::<Vec<_>>().join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_reads_back_as_it_was_written_and_never_has_root() {
        let ids: Ids = "1000-1999,5000".parse().unwrap();
        assert_eq!([999, 1000, 1999, 2000, 5000].map(|id| ids.contains(id) as u8), [0, 1, 1, 0, 1]);
        assert_eq!(ids.to_string(), "1000-1999,5000");
        for junk in ["", "0", "0-5", "7-3", "1,,2", "alice", "-1", &["1"; 65].join(",")] {
            assert!(junk.parse::<Ids>().is_err(), "{junk}");
        }
        assert!(!Ids::only(0).contains(0) && !Ids::all_but_root().contains(0));
    }
}
