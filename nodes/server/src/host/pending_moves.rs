//! The moves that a shard has been asked to make, and why.

use std::collections::VecDeque;
use std::time::Duration;

use baton_balancer::Move;
use baton_protocol::{Id, Tick};
use baton_shard::{Event, Input};

/// Less than the balancer waits, so that a wish that it has given up on does not come true.
const PATIENCE: Duration = Duration::from_secs(2);
const KEPT: usize = 256;

#[derive(Default)]
pub struct PendingMoves {
    /// The balancer's, and until when. The core takes one at a time for each importer.
    open: VecDeque<(Move, Tick)>,
    /// The latest first.
    reasons: VecDeque<(Id, String)>,
}

impl PendingMoves {
    pub fn add(&mut self, now: Tick, wish: Move) {
        self.explain(wish.dir, wish.reason.to_string());
        self.open.push_back((wish, now + PATIENCE));
        self.open.truncate(KEPT);
    }

    pub fn explain(&mut self, dir: Id, reason: String) {
        self.reasons.push_front((dir, reason));
        self.reasons.truncate(KEPT);
    }

    /// What to ask of the core, for the first time or again.
    pub fn open(&mut self, now: Tick) -> Vec<Input> {
        self.open.retain(|&(_, until)| now < until);
        self.open.iter().map(|&(Move { dir, to, .. }, _)| Input::Move { dir, to }).collect()
    }

    /// Returns the reason for the move that the event is about, if it is known.
    pub fn note(&mut self, event: &Event) -> Option<String> {
        let (Event::Exported { dir, .. }
        | Event::Moved { dir, .. }
        | Event::MoveDropped { dir, .. }) = event
        else {
            return None;
        };
        self.open.retain(|(wish, _)| wish.dir != *dir);
        self.reasons.iter().find(|(asked, _)| asked == dir).map(|(_, reason)| reason.clone())
    }
}
