//! Deletes the leaves that a head has replaced, once the log has that head's count.
//!
//! A successor believes a head that has reached the count that it knows, and builds on it. Such a head must be whole.
//! So no leaf goes while an older head that lists it could still pass.

use std::collections::{BTreeSet, VecDeque};

use baton_protocol::Id;

use crate::context::Context;
use crate::format::{LeafId, PageId};
use crate::io::Purpose;
use crate::state::{Edit, Lsn};

/// Only durable keys are written back, so none is added for long while the log stands still.
#[derive(Default)]
pub struct SpentLeaves {
    /// Their heads' counts have yet to be logged.
    new: Vec<(Id, LeafId)>,
    /// Each goes once the log is durable that far.
    logged: VecDeque<(Lsn, PageId)>,
}

impl SpentLeaves {
    pub fn add(&mut self, home: Id, leaf: LeafId) {
        self.new.push((home, leaf));
    }

    pub fn len(&self) -> usize {
        self.new.len() + self.logged.len()
    }

    pub fn delete_those_due(&mut self, cx: &mut Context) {
        // A log that the store refuses may be waiting for the room that they take.
        let is_refused = cx.log_refusal().is_some();
        if cx.is_serving() {
            for home in BTreeSet::from_iter(self.new.iter().map(|(home, _)| *home)) {
                // Otherwise the home is dead, or its count has been logged for its birthplace or its importer.
                if let Some(&writes) = cx.state.own.head_counts.get(&home) {
                    cx.log(Edit::HeadCount { home, writes });
                }
            }
        }
        if cx.is_serving() || is_refused {
            let new = self.new.drain(..);
            self.logged.extend(new.map(|(home, leaf)| (cx.log.latest, PageId::leaf(home, leaf))));
        }
        let durable = cx.log.durable;
        while let Some((_, leaf)) = self.logged.pop_front_if(|it| it.0 <= durable || is_refused) {
            cx.io.delete(Purpose::Discard, leaf.key());
        }
    }
}
