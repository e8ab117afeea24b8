//! A client that speaks the protocol by hand, and so can break its rules.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_client::Link;
use baton_protocol::message::{Deadline, Request, ToClient, ToShard};
use baton_protocol::{
    Error, Extent, Flush, Id, Op, Outcome, Release, Seq, ShardId, Timestamp, Token,
};
use bytes::Bytes;
use futures::StreamExt;

use super::Cluster;
use crate::history::Victim;
use crate::world::{Machine, Pid, ms, now, sleep, within, world};

pub struct Rogue {
    pub number: usize,
    /// The watermark that it sends. `None` is an honest one.
    pub pinned: Option<Seq>,
    /// It says that its flush is on its way whenever it is reminded.
    pub answers_reminders: bool,
    cluster: Cluster,
    pid: Pid,
    links: BTreeMap<ShardId, Link>,
    owner: ShardId,
    seq: Seq,
    is_obstinate: bool,
}

impl Rogue {
    pub fn new(cluster: &Cluster) -> Rogue {
        let number = cluster.clients.replace(cluster.clients.get() + 1);
        // It answers nothing between its own requests.
        drop(cluster.trouble(Victim::Client(number)));
        let (cluster, pid) = (cluster.clone(), Pid::start(Machine::Client(number), 0));
        Rogue {
            number,
            pinned: None,
            answers_reminders: false,
            cluster,
            pid,
            links: BTreeMap::new(),
            owner: ShardId(0),
            seq: Seq(0),
            is_obstinate: false,
        }
    }

    pub fn request(&mut self, op: Op) -> Request {
        self.seq.0 += 1;
        let answered_below = self.pinned.unwrap_or(self.seq);
        Request {
            seq: self.seq,
            answered_below,
            age: 0,
            handled: Vec::new(),
            permit: None,
            has_locks: false,
            op,
        }
    }

    pub async fn ask(&mut self, op: Op) -> Result<Outcome, Error> {
        let request = self.request(op);
        self.send(&request).await
    }

    /// Follows redirects and sends again until it is answered.
    pub async fn send(&mut self, request: &Request) -> Result<Outcome, Error> {
        let began = now();
        loop {
            let request = Request { age: (now() - began).as_secs() as u32, ..request.clone() };
            match within(ms(700), self.try_once(request)).await {
                Some(Some(outcome)) => return outcome,
                _ => sleep(ms(10)).await,
            }
        }
    }

    async fn try_once(&mut self, request: Request) -> Option<Result<Outcome, Error>> {
        let (asked, wanted) = (self.owner, request.seq);
        if !self.links.contains_key(&asked) {
            let mut link = super::link::dial(&self.cluster, self.number, self.pid, asked).await?;
            (link.send)(ToShard::Deadline(Deadline::UNLIMITED));
            self.links.insert(asked, link);
        }
        let link = self.links.get_mut(&asked)?;
        (link.send)(ToShard::Request(request));
        while let Some(message) = link.receive.next().await {
            match message {
                ToClient::Reply(reply) if reply.seq == wanted => return Some(reply.outcome),
                ToClient::Redirect { seq, shard, .. } if seq == wanted => {
                    self.owner = shard;
                    return None;
                }
                ToClient::Revoke { number, .. } => drop((link.send)(ToShard::Revoked { number })),
                ToClient::Reminder { id } if self.answers_reminders => {
                    _ = (link.send)(ToShard::Flushing { id, end: 0, is_uploading: false })
                }
                ToClient::FlushRequest { .. } if self.answers_reminders => {}
                ToClient::FlushRequest { id, .. }
                    if self.is_obstinate && world().dice.chance(0.5) =>
                {
                    _ = (link.send)(ToShard::Keeping {
                        id,
                        nonce: u64::MAX,
                        is_full: true,
                        end: u64::MAX,
                        gives_way: true,
                    })
                }
                ToClient::FlushRequest { id, nonce } if !self.is_obstinate => {
                    _ = (link.send)(ToShard::FlushDone { id, nonce })
                }
                _ => {}
            }
        }
        self.links.remove(&asked);
        None
    }

    pub fn flush(file: Id, token: Token, extent: Extent) -> Flush {
        let (extents, mtime) = (vec![extent], Timestamp(0));
        Flush {
            id: file,
            token,
            extents,
            append: false,
            size_at_least: 0,
            is_awaited: false,
            can_wait: false,
            stays_shown: false,
            assumed_size: None,
            mtime,
            attrs: None,
            then: None,
        }
    }

    /// Takes the right to buffer a file and renews it for so long, or until it is evicted. It ignores
    /// recalls, and either ignores flush requests or says that the store is full.
    pub async fn sit_on(&mut self, file: Id, time: Duration) {
        let held = self
            .ask(Op::Acquire { id: file, token: None, write_to: Some(1), to_keep: false })
            .await;
        let Ok(Outcome::Held { token, .. }) = held else { return };
        let until = now() + time;
        self.is_obstinate = true;
        while now() < until && self.ask(Op::RenewHold { id: file, token }).await.is_ok() {
            sleep(self.cluster.settings.leases.read / 4).await;
        }
        self.is_obstinate = false;
    }

    /// Takes a grant, and tries one of the three ways to pass it.
    pub async fn write_past_grant(&mut self, file: Id) {
        let held = self
            .ask(Op::Acquire { id: file, token: None, write_to: Some(1), to_keep: false })
            .await;
        let Ok(Outcome::Held { token, grant: Some(grant) }) = held else { return };
        let junk =
            |offset| Rogue::flush(file, token, Extent::inline(offset, Bytes::from_static(b"junk")));
        // Beyond all that honest clients write, since a write inside the file extends nothing.
        let far = grant.size.max(1 << 50);
        let flush = world().dice.pick(&[
            junk(far),
            Flush { size_at_least: far + 1, ..junk(0) },
            Flush { append: true, ..junk(far) },
        ]);
        let outcome = self.ask(Op::Flush(flush)).await;
        assert!(outcome.is_err(), "a flush passed a grant of {} bytes: {outcome:?}", grant.size);
        world().trace.add(
            "rogue: flushes past the grant refused",
            (outcome == Err(Error::PastGrant)).into(),
        );
        drop(self.ask(Op::Release { id: file, token, release: Release::Hold }).await);
    }
}
