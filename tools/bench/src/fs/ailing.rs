//! Makes one library client misbehave, from outside: the client's own code knows nothing of it.

use std::future::{poll_fn, ready};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};
use std::time::Duration;

use baton_client::{Host, Link, Proven, RealHost, Space, Upload, Uploaded};
use baton_protocol::block::PartRead;
use baton_protocol::message::{Request, ToClient, ToShard};
use baton_protocol::pack::PackId;
use baton_protocol::store::{StoreError, StoreOp, StoreResult};
use baton_protocol::{Leases, Op, SessionId, ShardId, Tick, Timestamp};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt};

use super::Ailment;

pub struct AilingHost {
    real: Arc<RealHost>,
    ailment: Option<Ailment>,
    /// While it is frozen: the tasks that would have run.
    frozen: Arc<Mutex<Option<Vec<Waker>>>>,
}

impl AilingHost {
    pub fn new(real: Arc<RealHost>, ailment: Option<Ailment>) -> AilingHost {
        AilingHost { real, ailment, frozen: Arc::default() }
    }

    /// None of its tasks is polled, so nothing is read from its sockets and nothing is sent. To a
    /// server that is just what `SIGSTOP` looks like.
    pub async fn freeze(&self, duration: Duration) {
        self.frozen.lock().expect("no panic").get_or_insert_default();
        tokio::time::sleep(duration).await;
        let waiting = self.frozen.lock().expect("no panic").take();
        waiting.into_iter().flatten().for_each(Waker::wake);
    }
}

fn is_move_notice(message: &ToClient) -> bool {
    matches!(message, ToClient::Moved { .. } | ToClient::Adopted { .. })
}

fn afflict(Link { mut send, mut receive }: Link, ailment: Option<Ailment>) -> Link {
    match ailment {
        None | Some(Ailment::Freezes) => {}
        Some(Ailment::MissesMoves) => {
            receive = receive.filter(|message| ready(!is_move_notice(message))).boxed();
        }
        Some(Ailment::BreaksOnMoves) => {
            receive = receive.take_while(|message| ready(!is_move_notice(message))).boxed();
        }
        Some(Ailment::IgnoresRevocations) => {
            send = Box::new(move |message| {
                matches!(message, ToShard::Revoked { .. }) || send(message)
            });
        }
        Some(Ailment::Forgets) => {
            send = Box::new(move |mut message| {
                if let ToShard::Request(Request { op, .. }) = &mut message
                    && let Op::Lookup { whole, .. } | Op::GetAttr { whole, .. } = op
                {
                    *whole = false;
                }
                send(message)
            });
        }
    }
    Link { send, receive }
}

impl Host for AilingHost {
    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        if self.ailment != Some(Ailment::Freezes) {
            return self.real.spawn(task);
        }
        let frozen = self.frozen.clone();
        self.real.spawn(Box::pin(poll_fn(move |context| {
            if let Some(waiting) = &mut *frozen.lock().expect("no panic") {
                waiting.push(context.waker().clone());
                return Poll::Pending;
            }
            task.poll_unpin(context)
        })));
    }

    fn dial(
        &self,
        shard: ShardId,
        session: SessionId,
        name: &str,
    ) -> BoxFuture<'static, Result<Link, String>> {
        let ailment = self.ailment;
        self.real.dial(shard, session, name).map_ok(move |link| afflict(link, ailment)).boxed()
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

    fn leases(&self) -> Leases {
        self.real.leases()
    }

    fn new_session(&self) -> SessionId {
        self.real.new_session()
    }

    fn end_session(&self, session: SessionId) {
        self.real.end_session(session);
    }

    fn store(&self, op: StoreOp) -> BoxFuture<'static, StoreResult> {
        self.real.store(op)
    }

    fn read_part(&self, read: PartRead) -> BoxFuture<'static, Result<Option<Proven>, StoreError>> {
        self.real.read_part(read)
    }

    fn read_afresh(&self, op: StoreOp) -> BoxFuture<'static, StoreResult> {
        self.real.read_afresh(op)
    }

    fn is_overloaded(&self, shard: ShardId) -> bool {
        self.real.is_overloaded(shard)
    }

    fn is_crowded(&self) -> bool {
        self.real.is_crowded()
    }

    fn read_pack(&self, pack: PackId, range: Range<u32>) -> BoxFuture<'static, Option<Bytes>> {
        self.real.read_pack(pack, range)
    }

    fn upload(&self, upload: Upload) -> BoxFuture<'static, Result<Uploaded, StoreError>> {
        self.real.upload(upload)
    }

    fn dial_early(&self) {
        self.real.dial_early();
    }

    fn shards(&self) -> Vec<ShardId> {
        self.real.shards()
    }

    fn space(&self) -> BoxFuture<'static, Result<Space, StoreError>> {
        self.real.space()
    }
}
