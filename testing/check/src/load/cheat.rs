//! A client that breaks the protocol.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use baton_client::{Client, Host, Link, Space, Upload, Uploaded};
use baton_protocol::message::{Deadline, Request, ToClient, ToShard};
use baton_protocol::store::{StoreError, StoreOp, StoreResult};
use baton_protocol::{
    Error, Extent, Flush, Leases, Op, Outcome, Release, Seq, SessionId, ShardId, Tick, Timestamp,
};
use futures::StreamExt;
use futures::future::BoxFuture;

const REMEMBERED: usize = 512;

/// The real world, except that old changes are sent again, to whichever shard is spoken to next.
/// If one were applied a second time, the history would show it.
pub struct Replaying {
    real: Arc<dyn Host>,
    sent: Arc<Mutex<Vec<ToShard>>>,
}

impl Replaying {
    pub fn new(real: Arc<dyn Host>) -> Replaying {
        Replaying { real, sent: Arc::default() }
    }
}

impl Host for Replaying {
    fn dial(
        &self,
        shard: ShardId,
        session: SessionId,
        name: &str,
    ) -> BoxFuture<'static, Result<Link, String>> {
        let (dialling, sent) = (self.real.dial(shard, session, name), self.sent.clone());
        Box::pin(async move {
            let Link { mut send, receive } = dialling.await?;
            let replaying = move |message: ToShard| {
                let mut sent = sent.lock().expect("no panics");
                if matches!(&message, ToShard::Request(request) if request.op.is_change()) {
                    // Forgetting at random leaves some that are seconds old, and a few much older.
                    if sent.len() == REMEMBERED {
                        sent.swap_remove(fastrand::usize(..REMEMBERED));
                    }
                    sent.push(message.clone());
                }
                let old = fastrand::choice(sent.iter()).filter(|_| fastrand::u8(..10) == 0);
                send(message) && old.is_none_or(|old| send(old.clone()))
            };
            Ok(Link { send: Box::new(replaying), receive })
        })
    }

    fn now(&self) -> Tick {
        self.real.now()
    }

    fn wall(&self) -> Timestamp {
        self.real.wall()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.real.sleep(duration)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.real.spawn(task);
    }

    fn leases(&self) -> Leases {
        self.real.leases()
    }

    fn new_session(&self) -> SessionId {
        self.real.new_session()
    }

    fn store(&self, op: StoreOp) -> BoxFuture<'static, StoreResult> {
        self.real.store(op)
    }

    fn upload(&self, upload: Upload) -> BoxFuture<'static, Result<Uploaded, StoreError>> {
        self.real.upload(upload)
    }

    fn space(&self) -> BoxFuture<'static, Result<Space, StoreError>> {
        self.real.space()
    }
}

/// A session that speaks the protocol by hand.
struct Bare<'a> {
    host: &'a dyn Host,
    session: SessionId,
    link: Link,
    asked: u64,
}

impl Bare<'_> {
    fn send(&mut self, request: &ToShard) {
        (self.link.send)(ToShard::Deadline(Deadline::UNLIMITED));
        (self.link.send)(request.clone());
    }

    async fn ask(&mut self, op: Op) -> Option<Result<Outcome, Error>> {
        self.asked += 1;
        let seq = Seq(self.asked);
        let request = ToShard::Request(Request {
            seq,
            answered_below: seq,
            age: 0,
            handled: Vec::new(),
            permit: None,
            has_locks: false,
            op,
        });
        self.send(&request);
        loop {
            match self.link.receive.next().await? {
                ToClient::Reply(reply) if reply.seq == seq => return Some(reply.outcome),
                ToClient::Revoke { number, .. } => {
                    _ = (self.link.send)(ToShard::Revoked { number })
                }
                ToClient::Redirect { shard, .. } => {
                    (self.link.send)(ToShard::Goodbye);
                    self.link = self.host.dial(shard, self.session, "cheat").await.ok()?;
                    self.send(&request);
                }
                _ => {}
            }
        }
    }
}

/// Takes a grant, gives the file time to move, and writes past the grant in one of three ways.
/// Says whether that was refused, unless some fault got in the way.
pub async fn overrun(host: &dyn Host, client: &Client, path: &Path) -> Option<bool> {
    let attempt = async {
        let id = client.paths().resolve(path).await.ok()?.id;
        let (session, (shard, _)) = (host.new_session(), client.locate(id).await.ok()?);
        let mut bare =
            Bare { host, session, link: host.dial(shard, session, "cheat").await.ok()?, asked: 0 };
        let held = bare
            .ask(Op::Acquire { id, token: None, write_to: Some(1), to_keep: false })
            .await?
            .ok()?;
        let Outcome::Held { token, grant: Some(grant) } = held else { return None };
        host.sleep(Duration::from_millis(300)).await;
        let byte = |offset| vec![Extent::inline(offset, "!".into())];
        let (extents, append, size_at_least) = match fastrand::u8(..3) {
            0 => (byte(grant.size), false, 0),
            1 => (byte(grant.size), true, 0),
            _ => (Vec::new(), false, grant.size + 1),
        };
        let flush = Flush {
            id,
            token,
            extents,
            append,
            size_at_least,
            is_awaited: false,
            can_wait: false,
            stays_shown: false,
            assumed_size: None,
            mtime: host.wall(),
            attrs: None,
            then: None,
        };
        let flushed = bare.ask(Op::Flush(flush)).await?;
        bare.ask(Op::Release { id, token, release: Release::Hold }).await;
        (bare.link.send)(ToShard::Goodbye);
        Some(flushed.is_err())
    };
    tokio::time::timeout(Duration::from_millis(1500), attempt).await.ok()?
}
