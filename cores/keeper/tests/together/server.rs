//! The least of a shard: it replays its log, fences it, and appends.

use std::collections::BTreeMap;

use baton_keeper::Replicated;
use baton_log::{Event, Log, Output};
use baton_protocol::Tick;
use bytes::Bytes;

pub struct Server {
    pub log: Replicated,
    pub term: u64,
    pub next: u64,
    pub is_serving: bool,
    pub stopped: Option<Event>,
    /// What it has replayed or appended and not yet shown to anybody, and since when.
    pub unshown: BTreeMap<u64, (Bytes, Tick)>,
    pub out: Vec<Output>,
    pub wake_at: Option<Tick>,
}

impl Server {
    pub fn start(now: Tick, mut log: Replicated, term: u64, from: u64) -> Server {
        let mut out = Vec::new();
        log.read(now, from, &mut out);
        let (unshown, wake_at) = (BTreeMap::new(), Some(now));
        Server { log, term, next: from, is_serving: false, stopped: None, unshown, out, wake_at }
    }

    /// Returns whether the log had room for it.
    pub fn append(&mut self, now: Tick, record: Bytes) -> bool {
        let has_room = self.is_serving && self.unshown.len() < self.log.window(now);
        if has_room {
            self.log.append(now, self.next, record.clone(), &mut self.out);
            self.add(now, record);
        }
        has_room
    }

    fn add(&mut self, now: Tick, record: Bytes) {
        self.unshown.insert(self.next, (record, now));
        (self.next, self.wake_at) = (self.next + 1, Some(now));
    }

    pub fn told(&mut self, now: Tick, event: Event, fence: Bytes) {
        match event {
            Event::Records(records) => {
                records.into_iter().for_each(|record| self.add(now, record));
                self.log.read(now, self.next, &mut self.out);
            }
            Event::End => {
                self.log.fence(now, self.next, fence.clone(), &mut self.out);
                self.add(now, fence);
            }
            Event::Fenced { next } => {
                assert_eq!(next, self.next);
                self.is_serving = true;
            }
            Event::Outrun => unreachable!("the first swap shuts earlier terms out"),
            Event::Deposed | Event::Damaged { .. } => {
                (self.stopped, self.is_serving) = (Some(event), false)
            }
        }
    }
}
