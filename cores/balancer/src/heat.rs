//! Load by directory. It is kept apart from ownership, so that it follows a directory the moment
//! that moves, and a new owner does not look idle while its own figures warm up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::Id;

const REPORTED_MAX: usize = 512;
const HALF_LIFE: Duration = Duration::from_secs(2);
/// Requests a second below which a directory is forgotten.
const COLD: f64 = 0.5;

/// Shortens a shard's requests a second by home directory to a report of bounded size. The busiest
/// subtrees are kept, and every other directory is counted with the nearest of them above it.
pub fn summarise(homes: &[(Id, f64)], subtrees: &[Id]) -> Vec<(Id, f64)> {
    let roots: BTreeSet<Id> = subtrees.iter().copied().collect();
    // What the shard has just exported has no root here, and must not count for its old parent.
    let upwards = |home: Id| {
        let depth = home.alloc_dir().lineage().position(|id| roots.contains(&id)).unwrap_or(0);
        home.alloc_dir().lineage().take(depth + 1)
    };
    let mut totals = BTreeMap::<Id, f64>::new();
    for &(home, rate) in homes {
        upwards(home).for_each(|dir| *totals.entry(dir).or_default() += rate);
    }
    let mut busiest: Vec<_> = totals.into_iter().collect();
    busiest.sort_by(|a, b| b.1.total_cmp(&a.1));
    let mut kept: BTreeMap<Id, f64> =
        busiest.into_iter().take(REPORTED_MAX).map(|(dir, _)| (dir, 0.0)).collect();
    for &(home, rate) in homes {
        if let Some(dir) = upwards(home).find(|dir| kept.contains_key(dir)) {
            *kept.entry(dir).or_default() += rate;
        }
    }
    kept.into_iter().filter(|&(_, rate)| rate > 0.0).collect()
}

/// Decayed requests a second of each directory, without those of the directories below it.
#[derive(Default)]
pub struct Heat {
    rates: BTreeMap<Id, f64>,
}

impl Heat {
    /// `latest` held for all of `elapsed`.
    pub fn update(&mut self, elapsed: Duration, latest: impl Iterator<Item = (Id, f64)>) {
        let kept = 0.5f64.powf(elapsed.div_duration_f64(HALF_LIFE));
        self.rates.values_mut().for_each(|rate| *rate *= kept);
        for (dir, rate) in latest {
            *self.rates.entry(dir).or_default() += rate * (1.0 - kept);
        }
        self.rates.retain(|_, rate| *rate >= COLD * (1.0 - kept));
    }

    pub fn under(&self, dir: Id) -> f64 {
        self.rates.range(dir..).take_while(|(it, _)| it.is_under(&dir)).map(|(_, rate)| rate).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Id, f64)> {
        self.rates.iter().map(|(&dir, &rate)| (dir, rate))
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Ino;

    use super::*;

    #[test]
    fn a_hundred_thousand_warm_directories_fit_in_one_report_and_lose_no_load() {
        let child = |parent: Id, serial| parent.subdirectory(serial, Ino(2));
        let shots = (1..=100).map(|shot| child(Id::ROOT, shot));
        let takes = shots.flat_map(|shot| (1..=1000).map(move |take| (child(shot, take), 1.0)));
        let report = summarise(&takes.collect::<Vec<_>>(), &[Id::ROOT]);

        assert!(report.len() <= REPORTED_MAX);
        let under = |shot| report.iter().filter(move |(dir, _)| dir.is_under(&shot));
        for shot in (1..=100).map(|shot| child(Id::ROOT, shot)) {
            assert_eq!(under(shot).map(|(_, rate)| rate).sum::<f64>(), 1000.0);
        }
    }
}
