//! Joins the [replicated log](baton_keeper::Replicated) to the shard's ways out.

use std::collections::VecDeque;
use std::time::Duration;

use baton_keeper::log::{Limits, Listed, Setup, Status};
use baton_keeper::{FromKeeper, KeeperName, Replicated};
use baton_log::{Event, Log, Output, Progress, Tag};
use baton_protocol::Tick;
use bytes::Bytes;

use crate::interface::{Config, Effect};
use crate::io::{Answer, Io, LogIo, Purpose};

/// What the replicated log may have been waiting for.
pub enum News {
    Stored(Tag, Answer),
    Heard(KeeperName, FromKeeper),
    Unlinked(KeeperName),
    Time,
}

pub struct ReplicatedLog {
    core: Replicated,
    /// The keepers that it has been told of.
    listed: Vec<Listed>,
    events: VecDeque<Event>,
    /// When it must next be told the time.
    pub due: Option<Tick>,
}

impl ReplicatedLog {
    /// `first` is where the log of objects has ended, if the caller has just seen that.
    pub fn new(term: u64, first: Option<u64>, config: &Config, io: &Io) -> ReplicatedLog {
        let usual = Limits::of_read_lease(config.leases.read);
        let record_bytes = config.limits.record_bytes;
        let limits = Limits {
            tail_bytes: usual.tail_bytes.min(record_bytes),
            run_bytes: usual.run_bytes.min(2 * record_bytes),
            ..usual
        };
        let &Config { file_system, id: shard, nonce, .. } = config;
        let mut core = Replicated::new(Setup {
            file_system,
            shard,
            term,
            nonce,
            level: io.level(),
            first,
            limits,
        });
        core.set_keepers(io.keepers.clone());
        ReplicatedLog { core, listed: io.keepers.clone(), events: VecDeque::new(), due: None }
    }

    pub fn read(&mut self, now: Tick, from: u64, io: &mut Io) {
        self.call(io, |core, out| core.read(now, from, out));
    }

    pub fn fence(&mut self, now: Tick, position: u64, record: Bytes, io: &mut Io) {
        self.call(io, |core, out| core.fence(now, position, record, out));
    }

    pub fn append(&mut self, now: Tick, position: u64, record: Bytes, io: &mut Io) {
        self.call(io, |core, out| core.append(now, position, record, out));
    }

    pub fn trim(&mut self, below: u64, io: &mut Io) {
        self.call(io, |core, out| core.trim(below, out));
    }

    pub fn end_segments(&mut self) {
        self.core.end_segments();
    }

    pub fn need_drained(&mut self, below: u64) {
        self.core.need_drained(below);
    }

    pub fn hear(&mut self, now: Tick, news: News, io: &mut Io) {
        match news {
            News::Stored(tag, answer) => {
                self.call(io, |core, out| core.stored(now, tag, answer, out))
            }
            News::Heard(from, message) => {
                self.call(io, |core, out| core.heard(now, &from, message, out))
            }
            News::Unlinked(keeper) => self.core.link_broke(now, &keeper),
            News::Time => {
                if self.listed != io.keepers {
                    self.listed.clone_from(&io.keepers);
                    self.core.set_keepers(io.keepers.clone());
                }
                self.due = self.call(io, |core, out| core.poll(now, out));
            }
        }
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn progress(&self) -> Progress {
        self.core.progress()
    }

    pub fn window(&self, now: Tick) -> usize {
        self.core.window(now)
    }

    pub fn drain_time(&self) -> Duration {
        self.core.drain_time()
    }

    pub fn runs_from(&self, position: u64) -> u64 {
        self.core.runs_from(position)
    }

    pub fn holds_up_commits(&self, tag: Tag) -> bool {
        self.core.holds_up_commits(tag)
    }

    pub fn status(&self) -> Status {
        self.core.status()
    }

    pub fn check_invariants(&self) {
        self.core.check_invariants();
    }

    fn call<T>(
        &mut self,
        io: &mut Io,
        call: impl FnOnce(&mut Replicated, &mut Vec<Output>) -> T,
    ) -> T {
        let mut out = Vec::new();
        self.core.raise_level(io.level());
        let result = call(&mut self.core, &mut out);
        let purpose = |tag| Purpose::Log(LogIo::Replicated(tag));
        for output in out {
            match output {
                Output::Store { tag, op } => io.store(purpose(tag), op),
                Output::Cancel(tag) => io.cancel(|it| *it == purpose(tag)),
                Output::Event(event) => self.events.push_back(event),
            }
        }
        let messages = self.core.take_messages().into_iter();
        io.effects.extend(messages.map(|(to, message)| Effect::Keeper { to, message }));
        result
    }
}
