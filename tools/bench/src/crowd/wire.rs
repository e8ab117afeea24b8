//! A client of one shard that only speaks the wire. It has no cache and no blocks, so it costs far less than the shard.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, anyhow};
use baton_net::{Dialer, Sender};
use baton_protocol::message::{Cap, Deadline, Fact, Reply, Request, ToClient, ToShard};
use baton_protocol::{Op, Outcome, Seq, SessionId, ShardId, Token};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

/// As the library does with default leases, it renews so long after it last spoke, while the link is in use.
const RENEWAL: Duration = Duration::from_millis(960);
const IN_USE: Duration = Duration::from_secs(6);
const RETRY: Duration = Duration::from_millis(100);

pub struct WireClient {
    dialer: Dialer,
    shard: ShardId,
    session: SessionId,
    state: Mutex<State>,
}

struct State {
    sender: Option<Sender<ToShard>>,
    unanswered: BTreeMap<Seq, Unanswered>,
    last_seq: u64,
    asked: Instant,
    links_made: u64,
}

struct Unanswered {
    request: Request,
    caller: oneshot::Sender<Result<Reply>>,
}

/// A request that has been made.
pub struct Posted {
    /// That of the hold which it takes, if any.
    pub token: Token,
    answer: oneshot::Receiver<Result<Reply>>,
}

impl Posted {
    pub async fn outcome(self) -> Result<Outcome> {
        Ok(self.answer.await??.outcome?)
    }
}

impl WireClient {
    pub fn new(dialer: Dialer, shard: ShardId) -> Arc<WireClient> {
        let (sender, unanswered, asked) = (None, BTreeMap::new(), Instant::now());
        let state = Mutex::new(State { sender, unanswered, last_seq: 0, asked, links_made: 0 });
        Arc::new(WireClient { session: dialer.new_session(), dialer, shard, state })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a client of the benchmark panicked")
    }

    pub fn links_made(&self) -> u64 {
        self.state().links_made
    }

    /// Dials, and keeps the link and its lease. It never returns.
    pub async fn run(self: &Arc<Self>) {
        tokio::join!(self.keep_link(), self.renew());
    }

    async fn renew(&self) {
        let mut due = Instant::now();
        loop {
            sleep_until(due).await;
            let (state, now) = (self.state(), Instant::now());
            due = state.asked + RENEWAL;
            if due <= now {
                due = now + RENEWAL;
                let is_in_use = now < state.asked + IN_USE || !state.unanswered.is_empty();
                let sender = state.sender.iter().filter(|_| is_in_use);
                sender.for_each(|it| it.send(&ToShard::Renew { nonce: 1 }));
            }
        }
    }

    async fn keep_link(self: &Arc<Self>) {
        loop {
            let dialled = self.dialer.dial(self.shard, self.session, "crowd").await;
            let Ok((sender, mut receiver)) = dialled else {
                sleep(RETRY).await;
                continue;
            };
            {
                let mut state = self.state();
                sender.queue_unanswered(&ToShard::Deadline(Deadline::UNLIMITED));
                for Unanswered { request, .. } in state.unanswered.values() {
                    sender.queue(&ToShard::Request(request.clone()));
                }
                sender.flush();
                (state.sender, state.links_made) = (Some(sender.clone()), state.links_made + 1);
            }
            while let Ok(message) = receiver.recv().await {
                if let Some(answer) = self.hear(message) {
                    sender.queue_unanswered(&answer);
                    sender.flush();
                }
            }
            self.state().sender = None;
        }
    }

    fn hear(self: &Arc<Self>, message: ToClient) -> Option<ToShard> {
        let (seq, answer) = match message {
            ToClient::Reply(reply) => (reply.seq, Ok(reply)),
            ToClient::Redirect { seq, .. } => {
                (seq, Err(anyhow!("the shot has moved; run `baton balancer off` first")))
            }
            ToClient::Parked { seq, kept: false } => {
                tokio::spawn(self.clone().ask_again(seq));
                return None;
            }
            ToClient::Revoke { number, .. } => return Some(ToShard::Revoked { number }),
            ToClient::AckRequest { bytes } => return Some(ToShard::Ack { bytes }),
            ToClient::FlushRequest { id, nonce } => return Some(ToShard::FlushDone { id, nonce }),
            _ => return None,
        };
        _ = self.state().unanswered.remove(&seq)?.caller.send(answer);
        None
    }

    async fn ask_again(self: Arc<Self>, seq: Seq) {
        sleep(RETRY).await;
        let state = self.state();
        if let Some((sender, again)) = state.sender.as_ref().zip(state.unanswered.get(&seq)) {
            sender.send(&ToShard::Request(again.request.clone()));
        }
    }

    /// `handled` are the capabilities that the change need not revoke from this client.
    pub fn post(&self, op: Op, handled: Vec<Cap>) -> Posted {
        let (caller, answer) = oneshot::channel();
        let mut state = self.state();
        (state.last_seq, state.asked) = (state.last_seq + 1, Instant::now());
        let seq = Seq(state.last_seq);
        let answered_below = state.unanswered.keys().next().copied().unwrap_or(seq);
        let request =
            Request { seq, answered_below, age: 0, handled, permit: None, has_locks: false, op };
        state.sender.iter().for_each(|it| it.send(&ToShard::Request(request.clone())));
        state.unanswered.insert(seq, Unanswered { request, caller });
        Posted { token: Token(seq.0), answer }
    }

    pub async fn read(&self, op: Op) -> Result<Vec<Fact>> {
        let reply = self.post(op, Vec::new()).answer.await??;
        Ok(reply.outcome.map(|_| reply.facts)?)
    }

    pub fn say_goodbye(&self) {
        self.state().sender.iter().for_each(|it| it.send(&ToShard::Goodbye));
    }
}
