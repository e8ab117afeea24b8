//! Finds out whether this server has lost a part of the store that others have, such as one of its daemons.
//!
//! A shard that waits for an object proves nothing, since the store may keep everybody waiting for it.
//! So the server tries a tiny read of that object, and asks the others to do the same. If only theirs
//! are answered, it counts as cut off from the store until its own is. It then writes no store
//! heartbeat, so the others take its shards and give it none.
//!
//! A log that the store refuses is looked into in the same way, with a write beside its records for the read.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_net::clock;
use baton_protocol::{ShardId, Tick};
use baton_shard::LOG_PROBE;
use baton_store::{Condition, StoreError, StoreOp, StoreResult};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use super::Node;
use super::messages::{Gossip, Peers};
use crate::stored;

/// An operation or a read that takes longer than this is late.
const PROMPT: Duration = Duration::from_millis(300);
/// A store recovers for some before others. So they must have had the object for this long.
const PROOF: Duration = Duration::from_millis(900);
/// An object that nobody reaches must not keep others from being looked at.
const ENQUIRY: Duration = Duration::from_secs(5);
const PROBES_MAX: usize = 4;

pub struct Reach {
    node: Arc<Node>,
    peers: Arc<Peers>,
    /// One object at a time.
    enquiry: watch::Sender<Option<Enquiry>>,
    /// The reads that are being made for other servers.
    probes: Arc<Semaphore>,
}

struct Enquiry {
    key: String,
    began: Tick,
    /// When another server first said that it had read the object.
    first_vouched: Option<Tick>,
    is_proven: bool,
}

impl Reach {
    pub fn new(node: Arc<Node>, peers: Arc<Peers>) -> Arc<Reach> {
        let probes = Arc::new(Semaphore::new(PROBES_MAX));
        Arc::new(Reach { node, peers, enquiry: Default::default(), probes })
    }

    pub fn vouch_for(&self, key: &str) {
        self.enquiry.send_modify(|enquiry| {
            if let Some(enquiry) = enquiry.as_mut().filter(|it| it.key == key) {
                let now = clock::tick();
                enquiry.is_proven |= now - *enquiry.first_vouched.get_or_insert(now) >= PROOF;
            }
        });
    }

    /// For how long this server has been without an object that others have.
    pub fn cut_off_for(&self) -> Option<Duration> {
        let enquiry = self.enquiry.borrow();
        enquiry.as_ref().filter(|it| it.is_proven).map(|it| clock::tick() - it.began)
    }

    pub async fn until_whole(&self) {
        let is_whole = |enquiry: &Option<Enquiry>| !enquiry.as_ref().is_some_and(|it| it.is_proven);
        let _ = self.enquiry.subscribe().wait_for(is_whole).await;
    }

    /// Sees a shard's operation on `key` through, and begins an enquiry if it is late or gets no answer.
    pub async fn watch<F: Future<Output = StoreResult>>(
        self: &Arc<Self>,
        op: StoreOp,
        execute: impl FnOnce(StoreOp) -> F,
    ) -> StoreResult {
        // A shard serves on without the data store, but does not start before it has read its anchor.
        let is_needed = match &op {
            StoreOp::Get { key } if key.starts_with("data/anchor.") => true,
            op => !op.key().starts_with("data/"),
        };
        if !is_needed {
            return execute(op).await;
        }
        let key = &op.key().to_owned();
        let is_of_a_log = ["log/", "index/", "run/"].iter().any(|it| key.starts_with(it));
        let is_append = matches!(op, StoreOp::Put { .. }) && is_of_a_log;
        let mut op = pin!(execute(op));
        loop {
            match timeout(PROMPT, &mut op).await {
                Ok(result @ Err(StoreError::Unavailable(_))) => {
                    self.suspect(key);
                    return result;
                }
                Ok(result @ Err(StoreError::Refused(_))) if is_append => {
                    let shard = key.split('/').nth(1).expect("it begins with a folder");
                    self.suspect(&format!("log/{shard}{LOG_PROBE}"));
                    return result;
                }
                Ok(result) => return result,
                Err(_) => self.suspect(key),
            }
        }
    }

    fn suspect(self: &Arc<Self>, key: &str) {
        let is_new = self.enquiry.send_if_modified(|enquiry| {
            let is_new = enquiry.is_none();
            enquiry.get_or_insert_with(|| {
                let (key, began) = (key.into(), clock::tick());
                Enquiry { key, began, first_vouched: None, is_proven: false }
            });
            is_new
        });
        if is_new {
            self.node.main.spawn(self.clone().enquire(key.into()));
        }
    }

    async fn is_within_reach(&self, key: &str) -> bool {
        if !(key.starts_with("log/") && key.ends_with(LOG_PROBE)) {
            return stored::is_within_reach(&*self.node.spare_store, key).await;
        }
        let written = stored::put(&*self.node.store, key, &(), Condition::Always).await;
        if written.is_ok() {
            let _ = stored::execute(&*self.node.store, StoreOp::Delete { key: key.into() }).await;
        }
        written.is_ok()
    }

    async fn enquire(self: Arc<Self>, key: String) {
        let read = async {
            while !self.is_within_reach(&key).await {
                sleep(PROMPT).await;
            }
        };
        let ask = async {
            let began = clock::tick();
            while self.cut_off_for().is_none() {
                if clock::tick() - began > ENQUIRY {
                    return;
                }
                sleep(PROMPT).await;
                let question = Gossip::OutOfReach { from: self.node.me.shard, key: key.clone() };
                self.peers.tell_all(&question);
            }
            tracing::warn!(
                key,
                "the store answers other servers about this object, and not this one"
            );
            std::future::pending().await
        };
        tokio::select! {
            () = read => {}
            () = ask => {}
        }
        self.enquiry.send_replace(None);
    }

    /// Reads the object on another server's behalf, and tells it if that was quick.
    pub fn try_for(self: &Arc<Self>, server: ShardId, key: String) {
        let Ok(probe) = self.probes.clone().try_acquire_owned() else { return };
        let this = self.clone();
        self.node.main.spawn(async move {
            let began = clock::tick();
            if this.is_within_reach(&key).await && clock::tick() - began <= PROMPT {
                this.peers.tell(server, Gossip::WithinReach { key });
            }
            drop(probe);
        });
    }
}
