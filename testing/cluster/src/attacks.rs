//! What somebody who has stolen one credential can try against a shard. It speaks the protocol by hand.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_net::greeting::Purpose;
use baton_net::{Dialer, Error, Receiver, Sender};
use baton_protocol::message::{Deadline, IN_FLIGHT_MAX, Reply, Request, ToClient, ToShard};
use baton_protocol::{
    AttrChange, Id, Lock, LockKind, LockMode, Op, Seq, ShardId, Token, XattrMode,
};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::{Clients, Cluster};

/// Each attack is on a file of shard 0, and goes on until this is dropped.
pub struct Attacker {
    tasks: JoinSet<Result<(), Error>>,
    clients: Clients,
    progress: Arc<AtomicU64>,
}

/// One session, with its one link.
pub struct Session {
    pub sender: Sender<ToShard>,
    pub receiver: Receiver<ToClient>,
    seq: Seq,
    progress: Arc<AtomicU64>,
}

impl Session {
    async fn open(dialer: &Dialer, progress: Arc<AtomicU64>) -> Result<Session, Error> {
        // The dialer would hang up on a link by which it hears nothing, so this one is not left to it.
        let (shard, cluster) = (ShardId(0), dialer.cluster());
        let link = Purpose::Link { shard, session: dialer.new_session(), name: "thief".into() };
        let host = cluster.host_of(shard).ok_or(Error::Closed)?;
        let (sender, receiver) = dialer.call(host, link).await?.split();
        sender.send(&ToShard::Deadline(Deadline::UNLIMITED));
        Ok(Session { sender, receiver, seq: Seq(0), progress })
    }

    pub fn count_progress(&self) {
        self.progress.fetch_add(1, Relaxed);
    }

    fn queue(&mut self, op: Op) {
        self.seq.0 += 1;
        let answered_below = Seq(self.seq.0.saturating_sub(2 * IN_FLIGHT_MAX as u64));
        let (seq, handled) = (self.seq, Vec::new());
        let request = Request { seq, answered_below, age: 0, handled, permit: None, op };
        self.sender.queue(&ToShard::Request(request));
    }

    /// The next answer to any request, which is `None` if the shard has dropped that.
    async fn answer(&mut self) -> Result<Option<Reply>, Error> {
        loop {
            match self.receiver.recv().await? {
                ToClient::Reply(reply) => return Ok(Some(reply)),
                ToClient::Parked { kept: false, .. } => return Ok(None),
                ToClient::Revoke { number, .. } => self.sender.send(&ToShard::Revoked { number }),
                ToClient::AckRequest { bytes } => self.sender.send(&ToShard::Ack { bytes }),
                _ => {}
            }
        }
    }

    async fn ask(&mut self, op: Op) -> Result<Option<Reply>, Error> {
        self.queue(op);
        self.sender.flush();
        self.answer().await
    }

    async fn hold(&mut self, id: Id, write_to: Option<u64>) -> Result<Token, Error> {
        let reply = self.ask(Op::Acquire { id, token: None, write_to, to_keep: false }).await?;
        assert!(reply.is_some_and(|reply| reply.outcome.is_ok()), "the hold was refused");
        Ok(Token(self.seq.0))
    }

    /// Keeps the window nearly full of `op(0)`, `op(1)` and so on, and counts the answers.
    async fn flood(mut self, op: impl Fn(u64) -> Op) -> Result<(), Error> {
        const BATCH: usize = IN_FLIGHT_MAX / 2;
        let mut ops = (0..).map(op);
        ops.by_ref().take(BATCH).for_each(|op| self.queue(op));
        loop {
            ops.by_ref().take(BATCH).for_each(|op| self.queue(op));
            self.sender.flush();
            for _ in 0..BATCH {
                self.answer().await?;
                self.count_progress();
            }
        }
    }
}

impl Attacker {
    pub fn with(cluster: &Cluster, role: &str) -> Attacker {
        let clients = Clients::with_credential(cluster, role);
        Attacker { tasks: JoinSet::new(), clients, progress: Arc::default() }
    }

    /// Each attack says what it counts.
    pub fn progress(&self) -> u64 {
        self.progress.load(Relaxed)
    }

    /// Runs `attack` in so many places at once, and again with a new session whenever it ends.
    pub fn run<F: Future<Output = Result<(), Error>> + Send>(
        &mut self,
        sessions: usize,
        attack: impl Fn(Session) -> F + Clone + Send + 'static,
    ) {
        for _ in 0..sessions {
            let (dialer, progress) = (self.clients.host.dialer().clone(), self.progress.clone());
            let attack = attack.clone();
            let work = async move {
                loop {
                    let session = Session::open(&dialer, progress.clone()).await?;
                    let _ = attack(session).await;
                }
            };
            self.tasks.spawn_on(work, self.clients.runtime.handle());
        }
    }

    /// Takes the right to buffer, renews it, and flushes for nobody. Counts the renewals, and does not
    /// come back once it is evicted.
    pub fn sit_on(&mut self, id: Id) {
        self.run(1, move |mut session| async move {
            let token = session.hold(id, Some(1)).await?;
            while session.ask(Op::RenewHold { id, token }).await.is_ok() {
                session.count_progress();
                sleep(Duration::from_millis(100)).await;
            }
            std::future::pending().await
        });
    }

    /// Each session takes 4,000 shared locks, and takes them again and again.
    pub fn flood_with_locks(&mut self, id: Id, sessions: usize) {
        self.run(sessions, move |mut session| async move {
            let token = session.hold(id, None).await?;
            let lock = move |number| {
                let (kind, mode, byte) = (LockKind::Range, LockMode::Shared, number % 4000 * 2);
                let lock = Lock { kind, mode, owner: 1, pid: 1, first: byte, last: byte };
                Op::Lock { id, token, lock }
            };
            session.flood(lock).await
        });
    }

    pub fn flood_with_reads(&mut self, id: Id, sessions: usize) {
        self.run(sessions, move |session| session.flood(move |_| Op::GetAttr { id, whole: false }));
    }

    /// A change that is refused is logged too, so this needs no permission.
    pub fn flood_with_changes(&mut self, id: Id, sessions: usize) {
        let change = move |_| Op::SetAttr { id, change: AttrChange::default() };
        self.run(sessions, move |session| session.flood(change));
    }

    /// Each session sends 6 MB of truncates, which wait for as long as somebody [sits on](Self::sit_on)
    /// the file. Counts the sessions whose requests the shard has read.
    pub fn park_requests(&mut self, id: Id, sessions: usize) {
        let xattr = Some(("user.load".into(), Some(vec![7; 60_000].into()), XattrMode::Any));
        let change = AttrChange { size: Some(0), xattr, ..AttrChange::default() };
        self.run(sessions, move |mut session| {
            (0..100).for_each(|_| session.queue(Op::SetAttr { id, change: change.clone() }));
            async move {
                session.queue(Op::Locate { id });
                session.sender.flush();
                while session.answer().await?.is_none() {}
                session.count_progress();
                loop {
                    session.answer().await?;
                }
            }
        });
    }

    /// Gives the file a large attribute. Each session then asks for it far more often than its socket has
    /// room for, and reads nothing. Counts the sessions that have been cut off, which do not come back.
    pub fn ask_and_never_listen(&mut self, id: Id, sessions: usize) {
        let xattr = Some(("user.load".into(), Some(vec![7; 7000].into()), XattrMode::Any));
        let (client, change) =
            (self.clients.client(), AttrChange { xattr, ..AttrChange::default() });
        self.clients.run(client.setattr(id, change));
        self.clients.run(client.shutdown());
        self.run(sessions, move |mut session| async move {
            // The requests themselves must fit, or our own end would give the connection up.
            (0..2000).for_each(|_| session.queue(Op::GetAttr { id, whole: false }));
            while session.receiver.drained().await.is_ok() {
                sleep(Duration::from_millis(200)).await;
                session.sender.queue(&ToShard::Renew { nonce: 0 });
            }
            session.count_progress();
            std::future::pending().await
        });
    }
}
