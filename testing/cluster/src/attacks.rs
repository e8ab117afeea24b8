//! What somebody who has stolen one credential can try against a shard. It speaks the protocol by hand.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_net::blocks::{self, Call};
use baton_net::greeting::Purpose;
use baton_net::{Connection, Dialer, Error, Receiver, Sender};
use baton_protocol::codec::{decode, encode};
use baton_protocol::message::{
    Deadline, IN_FLIGHT_MAX, MESSAGE_MAX, Reply, Request, ToClient, ToShard,
};
use baton_protocol::{
    AttrChange, BlockId, Id, Lock, LockKind, LockMode, Op, Seq, ShardId, Source, Token, WINDOW,
    Watermark, XattrMode,
};
use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::{Clients, Cluster, eventually};

pub type Attack = fn(&mut Attacker, Id);

/// Each has a name, and the role that it needs. It is given a file that it may spoil.
pub const ATTACKS: [(&str, &str, Attack); 10] = [
    ("no flush", "read-write", |thief, file| thief.sit_on(file)),
    ("parked requests", "read-write", |thief, file| {
        thief.sit_on(file);
        eventually("the thief has its hold", || thief.progress() > 0);
        thief.park_requests(file, 40);
    }),
    ("shared locks", "read-only", |thief, file| thief.flood_with_locks(file, 4)),
    ("reads", "read-only", |thief, file| thief.flood_with_reads(file, 200)),
    ("changes", "read-write", |thief, file| thief.flood_with_changes(file, 200)),
    ("never listens", "read-write", |thief, file| thief.ask_and_never_listen(file, 100)),
    ("never finishes", "read-only", |thief, _| thief.begin_long_messages(200)),
    ("watermarks", "read-only", |thief, _| thief.leave_long_watermarks(4)),
    ("blocks", "read-write", |thief, file| thief.ask_for_blocks_and_never_listen(file, 100)),
    ("fuzzer", "root-squashed", |thief, _| thief.fuzz()),
];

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

async fn link(dialer: &Dialer) -> Result<Connection, Error> {
    // The dialer would hang up on a link by which it hears nothing, so this one is not left to it.
    let (shard, cluster) = (ShardId(0), dialer.cluster());
    let link = Purpose::Link { shard, session: dialer.new_session(), name: "thief".into() };
    dialer.call(cluster.host_of(shard).ok_or(Error::Closed)?, link).await
}

impl Session {
    async fn open(dialer: &Dialer, progress: Arc<AtomicU64>) -> Result<Session, Error> {
        let (sender, receiver) = link(dialer).await?.split();
        sender.send(&ToShard::Deadline(Deadline::UNLIMITED));
        Ok(Session { sender, receiver, seq: Seq(0), progress })
    }

    pub fn count_progress(&self) {
        self.progress.fetch_add(1, Relaxed);
    }

    pub fn queue(&mut self, op: Op) {
        self.seq.0 += 1;
        let answered_below = Seq(self.seq.0.saturating_sub(2 * IN_FLIGHT_MAX as u64));
        let (seq, handled) = (self.seq, Vec::new());
        let request =
            Request { seq, answered_below, age: 0, handled, permit: None, has_locks: false, op };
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

    pub async fn ask(&mut self, op: Op) -> Result<Option<Reply>, Error> {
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
        self.spawn(sessions, move |dialer, progress| {
            let attack = attack.clone();
            async move {
                loop {
                    let session = Session::open(&dialer, progress.clone()).await?;
                    let _ = attack(session).await;
                }
            }
        });
    }

    fn spawn<F: Future<Output = Result<(), Error>> + Send + 'static>(
        &mut self,
        copies: usize,
        work: impl Fn(Dialer, Arc<AtomicU64>) -> F,
    ) {
        for _ in 0..copies {
            let work = work(self.clients.host.dialer().clone(), self.progress.clone());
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
                // A shard may drop all but a window of the first requests, and the kernel alone can
                // hold that many replies.
                (0..16).for_each(|_| session.queue(Op::GetAttr { id, whole: false }));
                session.sender.queue(&ToShard::Renew { nonce: 0 });
            }
            session.count_progress();
            std::future::pending().await
        });
    }

    /// Opens links, and says nothing. Once one is refused, or all are open, it counts those.
    pub fn open_idle_links(&mut self, links: usize) {
        self.spawn(1, |dialer, progress| async move {
            let mut open = Vec::new();
            while open.len() < links
                && let Ok(link) = link(&dialer).await
            {
                open.push(link);
            }
            progress.store(open.len() as u64, Relaxed);
            std::future::pending().await
        });
    }

    /// Each link sends nearly all of a message that is as long as any may be. Counts the links that
    /// have got that far, or have been given up.
    pub fn begin_long_messages(&mut self, links: usize) {
        const PIECE: usize = 64 << 10;
        let message = Bytes::from(vec![7; MESSAGE_MAX - PIECE]);
        self.spawn(links, |dialer, progress| {
            let message = message.clone();
            async move {
                let link = link(&dialer).await.map(|it| it.pace(PIECE).split::<_, ToClient>());
                if let Ok((sender, _)) = &link {
                    sender.queue(&message);
                    for _ in 0..1000 {
                        if sender.backlog() > 2 * PIECE {
                            sender.flush();
                            sleep(Duration::from_millis(2)).await;
                        }
                    }
                }
                progress.fetch_add(1, Relaxed);
                std::future::pending().await
            }
        });
    }

    /// One session after another leaves the longest watermark that there can be, which the shard
    /// remembers for an hour. Counts the sessions.
    pub fn leave_long_watermarks(&mut self, at_once: usize) {
        self.run(at_once, |mut session| async move {
            let stragglers = (0..Watermark::STRAGGLERS_MAX as u64).map(Seq).collect();
            session.sender.queue(&ToShard::Answered(Watermark { below: Seq(1 << 20), stragglers }));
            session.count_progress();
            session.ask(Op::Locate { id: Id::ROOT }).await.map(drop)
        });
    }

    /// Gives the file a block. Each link asks a gateway, or else the server, for it as often as a link
    /// may, and reads nothing. Counts the links that have asked, or have been turned away.
    pub fn ask_for_blocks_and_never_listen(&mut self, file: Id, links: usize) {
        let client = self.clients.client();
        let layout = self.clients.run(async {
            let open = client.open(file, baton_client::Access::Write);
            open.write(0, vec![7; WINDOW as usize].into()).await?;
            open.sync().await?;
            client.layout(file, 0).await
        });
        let Source::Block { block, .. } = layout.extents[0].source else { panic!("{layout:?}") };
        self.spawn(links, |dialer, progress| async move {
            let link = ask_for_block(&dialer, file, block).await;
            progress.fetch_add(1, Relaxed);
            std::future::pending::<()>().await;
            link.map(drop)
        });
    }

    /// Each session tells the fuzzer's story, and mutates every other request. One that no longer
    /// decodes would only close the link, so it is left out. The story names the first few inodes that
    /// a shard draws.
    pub fn fuzz(&mut self) {
        self.run(8, |mut session| async move {
            let mut rng = fastrand::Rng::new();
            for request in baton_fuzz::honest_requests() {
                let mutated = decode::<ToShard>(&baton_fuzz::mutate(&mut rng, encode(request)));
                session
                    .sender
                    .send(mutated.as_ref().ok().filter(|_| rng.bool()).unwrap_or(request));
                session.count_progress();
                let answer = timeout(Duration::from_millis(15), session.receiver.recv()).await;
                answer.ok().transpose()?;
            }
            Ok(())
        });
    }
}

/// Returns the link, which must be kept.
async fn ask_for_block(dialer: &Dialer, file: Id, block: BlockId) -> Result<impl Send, Error> {
    let cluster = dialer.cluster();
    let address = cluster.gateways.first().map_or(&cluster.servers[0].address, |it| &it.address);
    let (reader, mut writer) = dialer.call_at(address, Purpose::Blocks).await?.into_frames()?;
    for number in 0..1000 {
        let (offset, len) = (number as u32, blocks::CALL_COST_MIN);
        let request = blocks::Request::Read {
            file,
            block,
            offset,
            len,
            fresh: true,
            may_go_elsewhere: false,
        };
        writer.send(&Call { number, request }, &[]).await?;
    }
    Ok((reader, writer))
}
