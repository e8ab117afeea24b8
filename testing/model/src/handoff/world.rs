//! The servers, the store and the clients together; what can happen; and what must stay true.

use super::client::{Client, Link, Message};
use super::server::{Answer, Log, Server};
use super::{Rule, Scope};

/// Servers are numbered as they start: first one for each shard, then the successors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick,
    Read {
        server: usize,
    },
    Renew {
        server: usize,
    },
    /// The client applies the next message from this server.
    Receive {
        server: usize,
    },
    /// It applies a revocation, and its acknowledgement comes too late to count.
    ReceiveUnheard {
        server: usize,
    },
    /// The server sees its link to the client break.
    Break {
        server: usize,
    },
    /// So does the client, which loses what it had not yet read.
    NoticeBreak {
        server: usize,
    },
    SendFlush,
    FlushArrives {
        server: usize,
        seq: u8,
    },
    Commit {
        server: usize,
    },
    ExpireHold {
        server: usize,
    },
    Export {
        server: usize,
        to: u8,
    },
    Import {
        server: usize,
        from: usize,
    },
    Appended {
        server: usize,
    },
    Heartbeat {
        server: usize,
    },
    ReadClaim {
        server: usize,
    },
    Resign {
        server: usize,
    },
    TakeOver {
        shard: u8,
    },
}

/// What really happened, which no participant can see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct History {
    reads: u8,
    moves: u8,
    breaks: u8,
    flushes_sent: u8,
    flushes_answered: u8,
    flushes_applied: u8,
    hold_expired: bool,
    answered_stale: bool,
    flush_miscounted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    servers: Vec<Server>,
    /// Each shard's log, and the only server that its fence lets append.
    store: Vec<(Log, usize)>,
    client: Client,
    history: History,
}

impl World {
    pub(crate) fn new(scope: &Scope) -> World {
        let servers: Vec<_> = (0..scope.shards).map(|shard| Server::first(scope, shard)).collect();
        let mut client = Client::default();
        client.links.resize(servers.len(), Link::default());
        let store = servers.iter().map(|server| server.log).zip(0..).collect();
        World { servers, store, client, history: History::default() }
    }

    /// Everything that the scope still allows. A step that cannot happen now changes nothing.
    pub(crate) fn steps(&self, scope: &Scope, steps: &mut Vec<Step>) {
        let history = &self.history;
        let mut allow = |allowed: bool, step| steps.extend(allowed.then_some(step));
        allow(true, Step::Tick);
        let idle = history.flushes_answered == history.flushes_sent;
        allow(idle && history.flushes_sent < scope.flushes, Step::SendFlush);
        let takeovers = (self.servers.len() - self.store.len()) as u8;
        for shard in 0..scope.shards {
            allow(takeovers < scope.takeovers, Step::TakeOver { shard });
        }
        for (server, state) in self.servers.iter().enumerate() {
            let link = &self.client.links[server];
            allow(!link.is_broken() && history.breaks < scope.breaks, Step::Break { server });
            allow(link.is_broken(), Step::NoticeBreak { server });
            allow(!link.queue.is_empty(), Step::Receive { server });
            let revoked = matches!(link.queue.first(), Some(Message::Revoke { .. }));
            allow(revoked, Step::ReceiveUnheard { server });
            if state.is_silent(scope) {
                continue;
            }
            let renewing =
                |message: &Message| matches!(message, Message::Reply { grant: None, .. });
            allow(!link.is_broken() && !link.queue.iter().any(renewing), Step::Renew { server });
            allow(!link.is_broken() && history.reads < scope.reads, Step::Read { server });
            let is_unclaimed = self.store[usize::from(state.shard)].1 == server;
            allow(is_unclaimed && scope.takeovers > 0, Step::ReadClaim { server });
            if state.is_appending() {
                allow(true, Step::Appended { server });
                continue;
            }
            allow(true, Step::Heartbeat { server });
            allow(scope.resignation && takeovers < scope.takeovers, Step::Resign { server });
            if state.log.file.is_none() {
                (0..self.servers.len()).for_each(|from| allow(true, Step::Import { server, from }));
                continue;
            }
            for seq in 1..=history.flushes_sent {
                allow(true, Step::FlushArrives { server, seq });
            }
            allow(true, Step::Commit { server });
            allow(scope.expiry && !history.hold_expired, Step::ExpireHold { server });
            for to in (0..scope.shards).filter(|to| *to != state.shard) {
                allow(history.moves < scope.moves, Step::Export { server, to });
            }
        }
    }

    pub(crate) fn take(&mut self, scope: &Scope, step: Step) {
        match step {
            Step::Tick => {
                self.client.tick(scope);
                self.servers.iter_mut().for_each(|server| server.tick(scope));
            }
            Step::Read { server } => {
                let link = &mut self.client.links[server].queue;
                if let Some(version) = self.servers[server].read(scope, link) {
                    self.history.reads += 1;
                    self.history.answered_stale |= version < self.history.flushes_applied;
                }
            }
            Step::Renew { server } => {
                let lease = self.servers[server].renew(scope);
                let reply = (lease > 0).then_some(Message::Reply { grant: None, lease });
                self.client.links[server].queue.extend(reply);
            }
            Step::Receive { server } => self.receive(scope, server, true),
            Step::ReceiveUnheard { server } => self.receive(scope, server, false),
            Step::Break { server } => {
                self.history.breaks += 1;
                self.servers[server].link_broke(scope, &mut self.client.links[server].queue);
            }
            Step::NoticeBreak { server } => {
                let queue = &mut self.client.links[server].queue;
                queue.drain(..queue.iter().take_while(|sent| **sent != Message::Broken).count());
                self.receive(scope, server, false);
            }
            Step::SendFlush => {
                self.history.flushes_sent += 1;
                if scope.own_flush {
                    self.client.begin_change();
                }
            }
            Step::FlushArrives { server, seq } => self.flush_arrives(scope, server, seq),
            Step::Commit { server } => {
                if let Some(seq) = self.append(scope, server, |server| server.commit(scope)) {
                    let history = &mut self.history;
                    history.flushes_applied += 1;
                    history.flush_miscounted |= seq != history.flushes_applied;
                    history.flush_miscounted |= history.hold_expired;
                }
            }
            Step::ExpireHold { server } => {
                let expired = self.append(scope, server, |server| server.expire_hold(scope));
                self.history.hold_expired |= expired.is_some();
            }
            Step::Export { server, to } => {
                let id = self.history.moves + 1;
                if self.append(scope, server, |server| server.export(scope, id, to)).is_some() {
                    self.history.moves = id;
                }
            }
            Step::Import { server, from } => {
                let Some(bundle) = self.servers[from].bundle(scope) else { return };
                let link = &mut self.client.links[server].queue;
                if self.servers[server].import(scope, bundle, link).is_some()
                    && self.append(scope, server, |_| Some(())).is_none()
                {
                    self.servers[server].lose_append();
                }
            }
            Step::Resign { server } => {
                _ = self.append(scope, server, |server| server.resign(scope))
            }
            Step::Appended { server } => {
                self.servers[server].appended(scope, &mut self.client.links[server].queue);
            }
            Step::Heartbeat { server } => {
                self.append(scope, server, |server| {
                    server.heartbeat(scope);
                    Some(())
                });
            }
            Step::ReadClaim { server } => self.servers[server].read_claim(scope),
            Step::TakeOver { shard } => {
                let (log, appender) = &mut self.store[usize::from(shard)];
                let (old, mut link) = (self.servers[*appender], Link::default());
                *appender = self.servers.len();
                self.servers.push(old.successor(scope, *log, &mut link.queue));
                *log = self.servers[*appender].log;
                self.client.links.push(link);
            }
        }
    }

    /// But for an import, an append that the fence refuses has no effect that anyone sees, so it
    /// is not begun.
    fn append<T>(
        &mut self,
        scope: &Scope,
        server: usize,
        change: impl FnOnce(&mut Server) -> Option<T>,
    ) -> Option<T> {
        let (log, appender) = &mut self.store[usize::from(self.servers[server].shard)];
        if *appender != server && scope.keeps(Rule::Fence) {
            return None;
        }
        let outcome = change(&mut self.servers[server])?;
        *log = self.servers[server].log;
        Some(outcome)
    }

    fn receive(&mut self, scope: &Scope, server: usize, heard: bool) {
        let message = self.client.links[server].queue.remove(0);
        self.client.receive(scope, server, message);
        match message {
            Message::Revoke { number } if heard && !self.client.links[server].is_broken() => {
                self.servers[server].acknowledged(number);
            }
            Message::Flushed(seq) if seq > self.history.flushes_answered => {
                self.history.flushes_answered = seq;
                self.client.end_change(scope);
            }
            _ => {}
        }
    }

    fn flush_arrives(&mut self, scope: &Scope, server: usize, seq: u8) {
        let link = &mut self.client.links[server].queue;
        // Each revocation follows a grant, so the count of reads numbers them.
        let answer = self.servers[server].flush(scope, seq, self.history.reads, link);
        self.servers[server].end_revocation(scope);
        let Some(answer) = answer.filter(|_| seq > self.history.flushes_answered) else { return };
        let applied = seq <= self.history.flushes_applied;
        self.history.flush_miscounted |= applied != matches!(answer, Answer::Applied);
        if !scope.own_flush {
            self.history.flushes_answered = seq;
        } else if !link.contains(&Message::Flushed(seq)) {
            link.push(Message::Flushed(seq));
        }
    }

    /// Stricter than promise 2: a version is stale once its successor is durable, answered or not.
    pub(crate) fn reads_are_fresh(&self) -> bool {
        let cached = self.client.usable();
        !self.history.answered_stale && cached.is_none_or(|v| v == self.history.flushes_applied)
    }

    pub(crate) fn flushes_count_once(&self) -> bool {
        !self.history.flush_miscounted
    }

    pub(crate) fn has_one_owner(&self) -> bool {
        let mut files = self.store.iter().filter_map(|(log, _)| log.file);
        files.next().is_none_or(|file| file.version == self.history.flushes_applied)
            && files.next().is_none()
    }

    /// Plays on from here with the reader frozen, the deposed servers dead, and the store and the
    /// servers' network taking no time.
    pub(crate) fn settles(&self, scope: &Scope) -> bool {
        let seq = self.history.flushes_sent;
        if seq == self.history.flushes_answered {
            return true;
        }
        let scope = &Scope { own_flush: false, ..*scope };
        let mut world = self.clone();
        for (shard, &(_, server)) in (0..).zip(&self.store) {
            if self.servers[server].is_silent(scope) {
                world.take(scope, Step::TakeOver { shard });
            }
        }
        let serving = world.store.clone();
        for _ in 0..=scope.lease {
            for &(_, server) in &serving {
                world.take(scope, Step::Appended { server });
            }
            for &(_, server) in &serving {
                for &(_, from) in &serving {
                    world.take(scope, Step::Import { server, from });
                }
                let (appended, flush) =
                    (Step::Appended { server }, Step::FlushArrives { server, seq });
                for step in [appended, flush, Step::Commit { server }, appended, flush] {
                    world.take(scope, step);
                }
            }
            if world.history.flushes_answered == seq {
                return true;
            }
            world.take(scope, Step::Tick);
        }
        false
    }
}
