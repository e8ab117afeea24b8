//! A client that only speaks the wire. It has no cache and no blocks, so it costs far less than a shard.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use baton_net::{Dialer, Sender};
use baton_protocol::message::{Cap, Deadline, Fact, Greeting, Reply, Request, ToClient, ToShard};
use baton_protocol::{Id, Op, Outcome, Seq, SessionId, ShardId, Token};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

/// As the library does with default leases, it renews so long after it last spoke, while the link is in use.
const RENEWAL: Duration = Duration::from_millis(960);
const IN_USE: Duration = Duration::from_secs(6);
const RENEW: ToShard = ToShard::Renew { nonce: 1 };
const RETRY: Duration = Duration::from_millis(100);

pub struct WireClient {
    dialer: Dialer,
    session: SessionId,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    links: BTreeMap<ShardId, Link>,
    /// Who probably owns what.
    owners: BTreeMap<Id, ShardId>,
    unanswered: BTreeMap<Seq, Unanswered>,
    last_seq: u64,
    links_made: u64,
}

struct Link {
    sender: Option<Sender<ToShard>>,
    asked: Instant,
    task: AbortHandle,
}

struct Unanswered {
    request: Request,
    shard: ShardId,
    caller: oneshot::Sender<Reply>,
}

/// A request that has been made.
pub struct Posted {
    /// That of the hold which it takes, if any.
    pub token: Token,
    answer: oneshot::Receiver<Reply>,
}

impl Posted {
    pub async fn outcome(self) -> Result<Outcome> {
        Ok(self.answer.await?.outcome?)
    }
}

impl WireClient {
    /// It asks `shard` until it knows better.
    pub fn new(dialer: Dialer, shard: ShardId) -> Arc<WireClient> {
        let state = Mutex::new(State { owners: [(Id::ROOT, shard)].into(), ..State::default() });
        Arc::new(WireClient { session: dialer.new_session(), dialer, state })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a client of the benchmark panicked")
    }

    pub fn links_made(&self) -> u64 {
        self.state().links_made
    }

    /// Dials every shard, as a mount does.
    pub fn dial_early(self: &Arc<Self>) {
        let mut state = self.state();
        self.dialer.cluster().shards().for_each(|shard| _ = self.link(&mut state, shard));
    }

    /// From now on it is kept, and its lease too while it is in use.
    fn link<'a>(self: &Arc<Self>, state: &'a mut State, shard: ShardId) -> &'a mut Link {
        state.links.entry(shard).or_insert_with(|| {
            let client = self.clone();
            let keep = async move { tokio::join!(client.keep_link(shard), client.renew(shard)) };
            let (asked, task) = (Instant::now(), tokio::spawn(keep).abort_handle());
            Link { sender: None, asked, task }
        })
    }

    fn send(self: &Arc<Self>, state: &mut State, shard: ShardId, message: &ToShard) {
        let link = self.link(state, shard);
        link.asked = Instant::now();
        link.sender.iter().for_each(|it| it.send(message));
    }

    async fn renew(&self, shard: ShardId) {
        let mut due = Instant::now();
        loop {
            sleep_until(due).await;
            let (state, now) = (self.state(), Instant::now());
            let Some(link) = state.links.get(&shard) else { return };
            due = link.asked + RENEWAL;
            if due <= now {
                due = now + RENEWAL;
                let is_in_use = now < link.asked + IN_USE
                    || state.unanswered.values().any(|it| it.shard == shard);
                let sender = link.sender.iter().filter(|_| is_in_use);
                sender.for_each(|it| it.send(&RENEW));
            }
        }
    }

    async fn keep_link(self: &Arc<Self>, shard: ShardId) {
        loop {
            let dialled = self.dialer.dial(shard, self.session, "crowd").await;
            let Ok((sender, mut receiver)) = dialled else {
                sleep(RETRY).await;
                continue;
            };
            {
                let mut state = self.state();
                sender.queue_unanswered(&ToShard::Deadline(Deadline::UNLIMITED));
                for it in state.unanswered.values().filter(|it| it.shard == shard) {
                    sender.queue(&ToShard::Request(it.request.clone()));
                }
                sender.flush();
                state.links.entry(shard).and_modify(|it| it.sender = Some(sender.clone()));
                state.links_made += 1;
            }
            while let Ok(message) = receiver.recv().await {
                if let Some(answer) = self.hear(shard, message) {
                    sender.queue_unanswered(&answer);
                    sender.flush();
                }
            }
            self.state().links.entry(shard).and_modify(|it| it.sender = None);
        }
    }

    fn hear(self: &Arc<Self>, from: ShardId, message: ToClient) -> Option<ToShard> {
        let mut state = self.state();
        match message {
            ToClient::Reply(reply) => _ = state.unanswered.remove(&reply.seq)?.caller.send(reply),
            ToClient::Greeting(Greeting { owners, .. }) => {
                let is_news =
                    |it: &(Id, ShardId)| it.1 == from || !state.owners.contains_key(&it.0);
                let news = Vec::from_iter(owners.into_iter().filter(is_news));
                state.owners.extend(news);
            }
            ToClient::Redirect { seq, subtree, shard } => {
                let target = state.unanswered.get(&seq)?.request.op.target();
                state.owners.retain(|it, _| !(target.is_under(it) && it.is_under(&subtree)));
                state.owners.insert(subtree, shard);
                self.dispatch(&mut state, seq);
            }
            ToClient::Moved { region, to, .. } => {
                state.owners.insert(region.root, to);
                self.send(&mut state, to, &RENEW);
            }
            ToClient::Parked { seq, kept: false } => _ = tokio::spawn(self.clone().ask_again(seq)),
            ToClient::Revoke { number, .. } => return Some(ToShard::Revoked { number }),
            ToClient::AckRequest { bytes } => return Some(ToShard::Ack { bytes }),
            ToClient::FlushRequest { id, nonce } => return Some(ToShard::FlushDone { id, nonce }),
            _ => {}
        }
        None
    }

    async fn ask_again(self: Arc<Self>, seq: Seq) {
        sleep(RETRY).await;
        self.dispatch(&mut self.state(), seq);
    }

    fn dispatch(self: &Arc<Self>, state: &mut State, seq: Seq) {
        let Some(waiting) = state.unanswered.get_mut(&seq) else { return };
        let mut prefixes = waiting.request.op.target().lineage();
        waiting.shard = prefixes.find_map(|it| state.owners.get(&it).copied()).unwrap_or_default();
        let (shard, message) = (waiting.shard, ToShard::Request(waiting.request.clone()));
        self.send(state, shard, &message);
    }

    /// `handled` are the capabilities that the change need not revoke from this client.
    pub fn post(self: &Arc<Self>, op: Op, handled: Vec<Cap>) -> Posted {
        let (caller, answer) = oneshot::channel();
        let mut state = self.state();
        state.last_seq += 1;
        let seq = Seq(state.last_seq);
        let answered_below = state.unanswered.keys().next().copied().unwrap_or(seq);
        let request =
            Request { seq, answered_below, age: 0, handled, permit: None, has_locks: false, op };
        state.unanswered.insert(seq, Unanswered { request, shard: ShardId::default(), caller });
        self.dispatch(&mut state, seq);
        Posted { token: Token(seq.0), answer }
    }

    pub async fn read(self: &Arc<Self>, op: Op) -> Result<Vec<Fact>> {
        let reply = self.post(op, Vec::new()).answer.await?;
        Ok(reply.outcome.map(|_| reply.facts)?)
    }

    pub fn say_goodbye(&self) {
        let mut state = self.state();
        state.unanswered.clear();
        for Link { sender, task, .. } in std::mem::take(&mut state.links).into_values() {
            sender.iter().for_each(|it| it.send(&ToShard::Goodbye));
            task.abort();
        }
    }
}
