//! How a shard is doing and how hard it works.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_net::admin::{HotDirectory, ShardReport};
use baton_net::clock;
use baton_protocol::{Id, SessionId, ShardId, Tick};
use baton_shard::{Shard, Status};
use rustc_hash::FxHashSet;

const PERIOD: Duration = Duration::from_secs(1);
const HOT_SHOWN: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Reading {
    pub shard: ShardId,
    pub status: Status,
    /// `None` while its records are objects.
    pub replication: Option<baton_keeper::log::Status>,
    pub busy: f64,
    pub requests_per_s: f64,
    /// Requests a second, by home directory.
    pub loads: Arc<Vec<(Id, f64)>>,
    /// The sessions that have holds.
    pub holders: Arc<FxHashSet<SessionId>>,
}

pub struct Meter {
    since: Tick,
    /// Not the time spent in turns, which on a crowded machine is mostly a wait for a processor.
    cpu_seconds: f64,
}

impl Meter {
    pub fn new(now: Tick) -> Meter {
        Meter { since: now, cpu_seconds: clock::thread_cpu_seconds() }
    }

    /// Updates the rates, if a period has passed.
    pub fn measure(&mut self, now: Tick, shard: &mut Shard, reading: &mut Reading) {
        let period = now - self.since;
        if period < PERIOD {
            return;
        }
        let rate = |(dir, requests)| (dir, requests as f64 / period.as_secs_f64());
        reading.loads = Arc::new(shard.take_load().into_iter().map(rate).collect());
        reading.requests_per_s = reading.loads.iter().fold(0.0, |sum, (_, rate)| sum + rate);
        reading.busy = (clock::thread_cpu_seconds() - self.cpu_seconds) / period.as_secs_f64();
        *self = Meter::new(now);
    }
}

impl Reading {
    pub fn report(&self) -> ShardReport {
        let status = &self.status;
        let mut gauges = numbers(status);
        gauges.remove("term");
        let replication = self.replication.clone().unwrap_or_default();
        gauges.insert("keepers".into(), replication.members.len() as u64);
        gauges.insert("undrained_bytes".into(), replication.undrained_bytes);
        let mut busiest = self.loads.to_vec();
        busiest.sort_by(|a, b| b.1.total_cmp(&a.1));
        let hot = |&(dir, requests_per_s)| HotDirectory { dir, requests_per_s };
        ShardReport {
            id: self.shard,
            term: status.term,
            serving: status.serving,
            stalled_ms: status.stalled_for.as_secs_f64() * 1e3,
            busy: self.busy,
            subtrees: status.subtrees.clone(),
            witnesses: Vec::new(),
            gauges,
            counters: numbers(&status.counters),
            hot: busiest.iter().take(HOT_SHOWN).map(hot).collect(),
        }
    }
}

/// The whole-number fields of a struct by name, so that a new counter needs no new message.
fn numbers(fields: &impl serde::Serialize) -> BTreeMap<String, u64> {
    let fields = serde_json::to_value(fields).unwrap_or_default();
    let fields = fields.as_object().into_iter().flatten();
    fields.filter_map(|(name, value)| Some((name.clone(), value.as_u64()?))).collect()
}
