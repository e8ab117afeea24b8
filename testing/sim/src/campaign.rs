//! Many seeds on many threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use crate::workload;
use crate::world::{Counts, simulate};

/// A debug build keeps several copies of a workload's future on the stack.
const STACK_BYTES: usize = 16 << 20;

#[derive(Debug, Default)]
pub struct Campaign {
    pub seeds: u64,
    pub simulated: Duration,
    pub counts: Counts,
    pub failures: BTreeMap<u64, String>,
}

impl Campaign {
    /// `progress` hears of each seed once it has been counted.
    pub fn run(
        seeds: Range<u64>,
        threads: usize,
        unpacks: bool,
        progress: impl Fn(u64, &Campaign) + Sync,
    ) -> Campaign {
        Campaign::of(seeds, threads, || workload::run(unpacks), progress)
    }

    /// As [`Campaign::run`], for any workload.
    pub fn of<F: Future<Output = ()> + 'static>(
        seeds: Range<u64>,
        threads: usize,
        workload: impl Fn() -> F + Sync,
        progress: impl Fn(u64, &Campaign) + Sync,
    ) -> Campaign {
        let (seeds, campaign) = (Mutex::new(seeds), Mutex::new(Campaign::default()));
        let next = || seeds.lock().expect("no panic escapes a run").next();
        let work = || {
            while let Some(seed) = next() {
                let ending = simulate(seed, false, workload());
                let mut campaign = campaign.lock().expect("no panic escapes a run");
                campaign.seeds += 1;
                campaign.simulated += ending.took;
                for (what, count) in ending.counts {
                    *campaign.counts.entry(what).or_default() += count;
                }
                campaign.failures.extend(ending.result.err().map(|why| (seed, why)));
                progress(seed, &campaign);
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..threads {
                let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
                thread.spawn_scoped(scope, work).expect("a thread can be started");
            }
        });
        campaign.into_inner().expect("no panic escapes a run")
    }
}
