//! What has happened on this server, for its log and for `baton status`.

use std::collections::VecDeque;
use std::time::Duration;

use baton_net::admin::MoveReport;
use baton_net::clock;
use baton_net::latency::Recorder;
use baton_net::problems::Kind;
use baton_protocol::{BlockId, Id, ShardId};
use baton_shard::Event;
use parking_lot::Mutex;
use tracing::{debug, error, info, warn};

use crate::node::Node;

const MOVES_KEPT: usize = 256;
/// Any more are left to the daily sweep.
const ABANDONED_KEPT: usize = 1 << 16;
/// How long a loss is shown as a problem after its shard has last told of it.
const LOSS_SHOWN: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct History {
    pub totals: Mutex<Totals>,
    pub waits: Waits,
    pub abandoned: Abandoned,
}

/// Each [`Event::Abandoned`] that the sweep has yet to see to.
#[derive(Default)]
pub struct Abandoned(Mutex<VecDeque<(Id, BlockId)>>, tokio::sync::Notify);

impl Abandoned {
    pub fn push(&self, file: Id, next: BlockId) {
        let mut queue = self.0.lock();
        if queue.len() < ABANDONED_KEPT {
            queue.push_back((file, next));
        }
        self.1.notify_one();
    }

    pub fn pop(&self) -> Option<(Id, BlockId)> {
        self.0.lock().pop_front()
    }

    pub async fn until_pushed(&self) {
        self.1.notified().await
    }
}

#[derive(Default)]
pub struct Totals {
    pub requests: u64,
    pub takeovers: u64,
    pub moves_completed: u64,
    pub moves: VecDeque<MoveReport>,
}

#[derive(Default)]
pub struct Waits {
    pub requests: Recorder,
    pub appends: Recorder,
    pub moves: Recorder,
}

impl History {
    /// `reason` is why the shard was asked to make the move, if the event ends one.
    pub fn record(&self, node: &Node, shard: ShardId, event: Event, reason: Option<String>) {
        match event {
            Event::Serving { term, replayed, took } => {
                self.totals.lock().takeovers += u64::from(term > 1);
                info!(%shard, term, replayed, ?took, "serving");
            }
            Event::Moved { dir, to, pause, bytes } => {
                // The shard itself returns a removed directory to the owner of its birthplace.
                let unasked = "returning a removed directory, or begun before a takeover";
                let reason = reason.unwrap_or_else(|| unasked.into());
                let (from, to) = (node.me.name.clone(), node.host_name(to));
                info!(%shard, %dir, to, ?pause, bytes, reason, "moved");
                self.waits.moves.record(pause);
                let (at, pause_ms) = (clock::wall(), pause.as_secs_f64() * 1e3);
                let mut history = self.totals.lock();
                history.moves_completed += 1;
                history.moves.push_back(MoveReport { at, dir, from, to, pause_ms, bytes, reason });
                if history.moves.len() > MOVES_KEPT {
                    history.moves.pop_front();
                }
            }
            Event::TailRecovered { edits } => {
                info!(%shard, edits, "took edits over from a deposit")
            }
            Event::FencedBlind { kept } => warn!(
                %shard,
                kept.term,
                kept.lsn,
                "succeeded a server that answered ahead of the store; clients will report it if any answered change is lost"
            ),
            Event::MoveDropped { dir, to } => {
                info!(%shard, %dir, to = node.host_name(to), reason, "dropped a move");
            }
            Event::Expired { session, file } => {
                warn!(%shard, %session, %file, "a write lease expired");
            }
            Event::Abandoned { file, next } => self.abandoned.push(file, next),
            Event::Loss { client, file } => {
                let why = format!("it may have lost unsynced writes, as to the file {file}");
                node.problems.raise_for(LOSS_SHOWN, Kind::LostWrites, &client, why);
            }
            Event::Defaulted { session, file } => {
                warn!(%shard, %session, %file, "evicted a client that would not flush");
            }
            Event::SlowReader { session, home } => {
                info!(%shard, %session, %home, "a writer waited out a reader's lease");
            }
            Event::Damaged { key, why } => error!(%shard, key, why, "an object is damaged"),
            Event::StoreFailed { why } => warn!(%shard, why, "the store failed"),
            other => debug!(%shard, event = ?other),
        }
    }
}
