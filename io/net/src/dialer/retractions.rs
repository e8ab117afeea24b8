//! Gives up a term or a revision that the cluster no longer has.
//!
//! Of two pieces of news, the one with the higher number counts, since the other may be from a server that is cut
//! off. But a store that is put back takes its numbers back with it, and whoever held on to the higher ones would
//! never find a shard again. So one that survey after survey contradicts is given up. Both are only hints: to give
//! up a right one costs the time until the next survey tells of it.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{ShardId, Tick};

use crate::Cluster;

/// One more than there are informants, so each has been asked.
const SURVEYS: u32 = 4;
/// News of a takeover has reached all servers by then. With a short read lease, half of that is taken.
const SPREADING: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Roster,
    Host(ShardId),
}

/// Since when each fact has been contradicted, and by how many surveys on end.
#[derive(Default)]
pub(super) struct Retractions(BTreeMap<Fact, (Tick, u32)>);

impl Retractions {
    /// `known` has been merged with `news`, which is a survey's answer. Returns what is known instead, if that differs.
    pub fn review(&mut self, now: Tick, known: &Cluster, news: &Cluster) -> Option<Cluster> {
        let patience = SPREADING.min(known.leases.read / 2);
        let mut is_retracted = |fact, is_contradicted: bool| {
            let (since, surveys) = self.0.remove(&fact).unwrap_or((now, 0));
            let has_lasted = surveys + 1 >= SURVEYS && now - since >= patience;
            if is_contradicted && !has_lasted {
                self.0.insert(fact, (since, surveys + 1));
            }
            is_contradicted && has_lasted
        };
        let mut instead = None;
        if is_retracted(Fact::Roster, !known.has_the_roster_of(news)) {
            instead.get_or_insert_with(|| known.clone()).take_the_roster_of(news);
        }
        // A server that knows of no host contradicts nothing.
        for (&shard, host) in &news.hosts {
            if is_retracted(Fact::Host(shard), known.hosts.get(&shard) != Some(host)) {
                instead.get_or_insert_with(|| known.clone()).hosts.insert(shard, *host);
            }
        }
        instead
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Host;

    fn cluster(revision: u64, term: u64, server: u16) -> Cluster {
        let hosts = [(ShardId(0), Host { term, server: ShardId(server) })].into();
        Cluster { revision, hosts, ..Cluster::default() }
    }

    /// What is known after these surveys, which are half a second apart.
    fn after(mut known: Cluster, surveys: &[&Cluster]) -> Cluster {
        let (mut retractions, mut now) = (Retractions::default(), Tick(0));
        for &news in surveys {
            now = now + SPREADING / 2;
            known.merge(news.clone());
            known = retractions.review(now, &known, news).unwrap_or(known);
        }
        known
    }

    #[test]
    fn what_every_survey_contradicts_is_given_up() {
        for news in [cluster(9, 3, 1), cluster(2, 9, 0), cluster(9, 9, 1)] {
            assert_eq!(after(cluster(9, 9, 0), &[&news; 4]), news);
        }
    }

    #[test]
    fn a_server_that_is_cut_off_is_not_believed_while_another_knows_better() {
        let (new, old) = (cluster(9, 9, 0), cluster(2, 3, 1));
        assert_eq!(after(new.clone(), &[&old, &old, &old, &new, &old, &old, &old]), new);
    }
}
