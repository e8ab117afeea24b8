//! A host whose gateways are crowded, send less than is wanted, or lie, when a test says so.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use baton_client::{Host, Link, Proven, RealHost, Space, Upload, Uploading};
use baton_protocol::block::{PartRead, Span};
use baton_protocol::store::{StoreError, StoreOp, StoreResult};
use baton_protocol::{Leases, SessionId, ShardId, Tick, Timestamp};
use bytes::Bytes;
use futures::future::BoxFuture;

pub struct Crowd {
    real: Arc<RealHost>,
    pub is_there: AtomicBool,
    send: Box<dyn Fn(PartRead) -> Span + Send + Sync>,
    spoil: Arc<dyn Fn(&mut Proven) + Send + Sync>,
    pub sent: Mutex<Vec<Span>>,
}

impl Crowd {
    /// A real gateway proves the span that `send` chooses, and `spoil` may then change its answer.
    pub fn answering(
        real: Arc<RealHost>,
        send: impl Fn(PartRead) -> Span + Send + Sync + 'static,
        spoil: impl Fn(&mut Proven) + Send + Sync + 'static,
    ) -> Arc<Crowd> {
        let (is_there, sent) = Default::default();
        Arc::new(Crowd { real, is_there, send: Box::new(send), spoil: Arc::new(spoil), sent })
    }
}

impl Host for Crowd {
    fn is_crowded(&self) -> bool {
        self.is_there.load(SeqCst)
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
        self.real.spawn(task)
    }

    fn leases(&self) -> Leases {
        self.real.leases()
    }

    fn new_session(&self) -> SessionId {
        self.real.new_session()
    }

    fn dial(
        &self,
        shard: ShardId,
        session: SessionId,
        name: &str,
    ) -> BoxFuture<'static, Result<Link, String>> {
        self.real.dial(shard, session, name)
    }

    fn store(&self, op: StoreOp) -> BoxFuture<'static, StoreResult> {
        self.real.store(op)
    }

    fn read_part(&self, read: PartRead) -> BoxFuture<'static, Result<Option<Proven>, StoreError>> {
        let (span, spoil) = ((self.send)(read), self.spoil.clone());
        self.sent.lock().unwrap().push(span);
        let exact = self.real.read_part(PartRead { needed: span, wanted: span, ..read });
        Box::pin(async move {
            let mut proven = match span.is_empty() {
                true => Some(Proven { span, body: Bytes::new() }),
                false => exact.await?,
            };
            proven.iter_mut().for_each(&*spoil);
            Ok(proven)
        })
    }

    fn upload(&self, upload: Upload) -> Uploading {
        self.real.upload(upload)
    }

    fn space(&self) -> BoxFuture<'static, Result<Space, StoreError>> {
        self.real.space()
    }
}
