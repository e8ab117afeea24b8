//! What a thief can do with holds: keep them against a reader, and hoard them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_client::{Client, RealHost};
use baton_net::blocks::{BlockLink, Reply, Request};
use baton_net::greeting::Purpose;
use baton_net::security::SessionSecret;
use baton_net::{Receiver, Sender};
use baton_protocol::message::{self, Cap, Deadline, HANDLED_MAX, ToClient, ToShard};
use baton_protocol::{
    AttrChange, BlockId, Error, Id, Lock, LockKind, LockMode, NextBatch, Op, Outcome, Seq, ShardId,
    Token,
};
use baton_store::{Listing, Store, StoreError, StoreOp, StoreReply, StoreResult, Usage};
use baton_testing::{Clients, Cluster, Load, eventually};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::time::sleep;

use crate::Thief;

const EVICTED: &str = "evicted a client that would not flush";
const READ_LEASE: Duration = Duration::from_secs(1);
const WRITE_LEASE: Duration = Duration::from_secs(4);

/// A session that speaks to shard 0 by hand.
struct Hoarder {
    sender: Sender<ToShard>,
    receiver: Receiver<ToClient>,
    secret: SessionSecret,
    seq: Seq,
}

impl Hoarder {
    async fn of(thief: &Thief) -> Hoarder {
        let (dialer, shard) = (&thief.dialer, ShardId(0));
        let (session, cluster) = (dialer.new_session(), dialer.cluster());
        let link = Purpose::Link { shard, session, name: "thief".into() };
        let connection = dialer.call(cluster.host_of(shard).unwrap(), link).await.unwrap();
        let (sender, receiver) = connection.split();
        sender.send(&ToShard::Deadline(Deadline::UNLIMITED));
        Hoarder { sender, receiver, secret: dialer.secret_of(session).unwrap(), seq: Seq(0) }
    }

    fn queue(&mut self, op: Op, answered_below: Seq, handled: Vec<Cap>) {
        self.seq.0 += 1;
        let (seq, age, permit) = (self.seq, 0, None);
        let request =
            message::Request { seq, answered_below, age, handled, permit, has_locks: false, op };
        self.sender.queue(&ToShard::Request(request));
    }

    /// `None` if the shard hangs up.
    async fn answer(&mut self) -> Option<Result<Outcome, Error>> {
        self.sender.flush();
        loop {
            match self.receiver.recv().await.ok()? {
                ToClient::Reply(reply) => return Some(reply.outcome),
                ToClient::Revoke { number, .. } => self.sender.send(&ToShard::Revoked { number }),
                ToClient::AckRequest { bytes } => self.sender.send(&ToShard::Ack { bytes }),
                _ => {}
            }
        }
    }

    async fn hold(&mut self, id: Id, write_to: Option<u64>) -> Token {
        let acquire = Op::Acquire { id, token: None, write_to, to_keep: false };
        self.queue(acquire, self.seq, Vec::new());
        self.answer().await.unwrap().unwrap();
        Token(self.seq.0)
    }

    /// Returns how many of them the shard carries out, and why it refuses the others.
    async fn ask_many(
        &mut self,
        numbers: Range<u64>,
        answered_below: Option<Seq>,
        op: impl Fn(u64) -> Op,
    ) -> (usize, Option<Error>) {
        let (mut done, mut refusal) = (0, None);
        for batch in Vec::from_iter(numbers).chunks(64) {
            let answered_below = answered_below.unwrap_or(self.seq);
            batch.iter().for_each(|number| self.queue(op(*number), answered_below, Vec::new()));
            for _ in batch {
                match self.answer().await.expect("the shard hung up") {
                    Ok(_) => done += 1,
                    Err(error) => refusal = Some(error),
                }
            }
        }
        (done, refusal)
    }

    /// Renews the hold and uploads a tiny block under it by each link, again and again. It calls each
    /// a batch of its own, so that it soon has all the overdrafts that it can get.
    async fn sit(mut self, file: Id, token: Token, links: Arc<[BlockLink]>) -> Option<()> {
        for number in 1.. {
            let (secret, batch) = (self.secret, NextBatch { number, is_buffered: true });
            let block = BlockId { session: secret.session(), token, number };
            for link in &*links {
                let write = Request::Overdraw { file, block, secret, batch };
                let reply = link.call(write, "a trickle".into()).await.unwrap().0;
                assert!(matches!(reply, Reply::Done | Reply::OverLimit), "{reply:?}");
            }
            self.queue(Op::RenewHold { id: file, token }, self.seq, Vec::new());
            self.answer().await?.ok()?;
            sleep(Duration::from_millis(100)).await;
        }
        None
    }
}

fn guarded() -> baton_testing::Builder {
    Cluster::builder().servers(1).mounts(0).tls()
}

/// A session has one overdraft, and nothing else.
fn with_no_allowance(per_credential: &str) -> Cluster {
    let cluster = guarded().gateways(1).leases(READ_LEASE, WRITE_LEASE);
    let cluster = cluster.env("BATON_UNCOMMITTED_PER_SESSION", "0");
    cluster.env("BATON_UNCOMMITTED_PER_CREDENTIAL", per_credential).start()
}

/// Returns once every gateway and server has turned the sitter away.
fn sit_on(cluster: &Cluster, thief: &mut Thief, file: Id) -> tokio::task::JoinHandle<Option<()>> {
    let mut sitter = thief.runtime.block_on(Hoarder::of(thief));
    let token = thief.runtime.block_on(sitter.hold(file, Some(1)));
    let sitting = thief.runtime.spawn(sitter.sit(file, token, thief.links.drain(..).collect()));
    eventually("its uploads are turned away", || {
        let status = cluster.status();
        status.gateways[0].blocks.throttled > 0 && status.servers[0].blocks.throttled > 0
    });
    sitting
}

/// Sixteen write leases are more than a call is given here.
#[test]
fn a_writer_cannot_stop_its_clock_by_uploading_until_gateways_turn_it_away() {
    let cluster = with_no_allowance("64GiB");
    let polite = Clients::with_credential(&cluster, "admin");
    let file = Load::new(&polite).file_in("/shot");
    let mut thief = Thief::with(&cluster, "read-write");
    let _sitting = sit_on(&cluster, &mut thief, file);
    assert!(polite.run(polite.client().paths().read("/shot/hot")).is_empty());
    assert!(cluster.log("server-0").contains(EVICTED));
}

#[test]
fn a_writer_whose_neighbour_has_taken_their_credentials_allowance_keeps_its_writes() {
    let cluster = with_no_allowance("0");
    let polite = Clients::with_credential(&cluster, "admin");
    let (file, mut thief) = (Load::new(&polite).file_in("/a"), Thief::with(&cluster, "read-write"));
    let sitting = sit_on(&cluster, &mut thief, file);

    let pixels = Bytes::from(vec![7; 1 << 20]);
    let frame = thief.runtime.block_on(async {
        let honest = Client::new(RealHost::keyless(thief.dialer.clone()), Default::default());
        let frame = honest.paths().create("/frame").await.unwrap();
        frame.write(0, pixels.clone()).await.map(|()| frame).unwrap()
    });
    let reader = polite.client().paths();
    let read = polite.runtime.spawn(async move { reader.read("/frame").await });
    std::thread::sleep(4 * WRITE_LEASE);
    let log = cluster.log("server-0");
    assert!(
        !read.is_finished() && !log.contains(EVICTED) && !log.contains("a write lease expired")
    );

    sitting.abort();
    assert!(polite.run(read.map(Result::unwrap)) == pixels);
    thief.runtime.block_on(frame.sync()).unwrap();
}

/// It answers probes, and never a put.
struct StuckStore;

#[async_trait::async_trait]
impl Store for StuckStore {
    async fn execute(&self, op: StoreOp) -> StoreResult {
        match op {
            StoreOp::Put { .. } => std::future::pending().await,
            _ => Ok(StoreReply::Missing),
        }
    }

    fn list(&self, _: &str) -> Listing {
        futures::stream::empty().boxed()
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        Ok(Usage { total: 1 << 40, available: 1 << 40, spare: 1 << 40, is_exact: false })
    }
}

#[test]
fn a_writer_with_keys_whose_block_is_stuck_in_the_store_hands_it_to_a_server_for_a_reader() {
    let cluster = guarded().leases(READ_LEASE, 2 * WRITE_LEASE).start();
    let (polite, pixels) =
        (Clients::with_credential(&cluster, "admin"), Bytes::from(vec![7; 1 << 20]));
    let frame = polite.run(async {
        let host = RealHost::new(polite.host.dialer().clone(), Arc::new(StuckStore));
        let frame = Client::new(host, Default::default()).paths().create("/frame").await?;
        frame.write(0, pixels.clone()).await.map(|()| frame)
    });
    assert!(polite.run(polite.client().paths().read("/frame")) == pixels);
    polite.run(frame.sync());
}

#[test]
fn a_session_that_hoards_locks_or_completion_records_is_refused_and_others_are_not() {
    const LOCKS_A_FILE: u64 = 4000;
    let cluster = guarded().leases(Duration::from_secs(2), Duration::from_secs(600)).start();
    let polite = Clients::with_credential(&cluster, "admin");
    let files = Vec::from_iter((0..33).map(|it| Load::new(&polite).file_in(&format!("/{it}"))));
    let maker = polite.client();
    let make =
        async |it| maker.paths().create(format!("/{}/{it}", it % 33)).await.map(|it| it.id());
    let spare: Vec<Id> =
        polite.run(futures::stream::iter(0..66_000).map(make).buffered(256).try_collect());
    polite.run(maker.shutdown());
    let thief = Thief::with(&cluster, "read-write");
    let _hoarders = thief.runtime.block_on(async {
        let (mut locker, mut holds) = (Hoarder::of(&thief).await, Vec::new());
        for id in &files {
            holds.push((*id, locker.hold(*id, None).await));
        }
        let lock = |number| {
            let (id, token) = holds[(number / LOCKS_A_FILE) as usize];
            let (kind, mode, byte) = (LockKind::Range, LockMode::Shared, number * 2);
            Op::Lock {
                id,
                token,
                lock: Lock { kind, mode, owner: 1, pid: 1, first: byte, last: byte },
            }
        };
        let (taken, refusal) = locker.ask_many(0..33 * LOCKS_A_FILE, None, lock).await;
        assert_eq!((taken, refusal), (65_536, Some(Error::TooManyHolds)));
        let hold = |it| Op::Acquire {
            id: spare[it as usize],
            token: None,
            write_to: Some(1),
            to_keep: false,
        };
        let (held, refusal) = locker.ask_many(0..66_000, None, hold).await;
        assert_eq!((taken + held + files.len(), refusal), (131_072, Some(Error::TooManyHolds)));

        let mut changer = Hoarder::of(&thief).await;
        let change = |_| Op::SetAttr { id: files[0], change: AttrChange::default() };
        let (made, refusal) = changer.ask_many(0..9000, Some(Seq(0)), change).await;
        assert!(made.abs_diff(8192) <= 1 && refusal.is_some(), "{made} {refusal:?}");
        (locker, changer)
    });
    polite.run(polite.client().paths().write("/0/hot", "pixels".into()));
    assert_eq!(polite.run(polite.client().paths().read("/0/hot")), "pixels");
}

#[test]
fn holds_that_a_reader_leaves_to_expire_do_not_flood_the_servers_log() {
    let cluster = guarded().leases(READ_LEASE, WRITE_LEASE).start();
    let polite = Clients::with_credential(&cluster, "admin");
    let files = Vec::from_iter((0..50).map(|it| Load::new(&polite).file_in(&format!("/{it}"))));
    let thief = Thief::with(&cluster, "read-only");
    for _ in 0..30 {
        let mut session = thief.runtime.block_on(Hoarder::of(&thief));
        let hold = |it| Op::Acquire {
            id: files[it as usize],
            token: None,
            write_to: None,
            to_keep: false,
        };
        assert_eq!(thief.runtime.block_on(session.ask_many(0..50, None, hold)), (50, None));
    }
    eventually("the log says that it leaves lines out", || {
        cluster.log("server-0").contains("will be left out")
    });
    eventually("the holds have expired", || cluster.gauge("holds") == 0);
    assert_eq!(cluster.log("server-0").matches("a write lease expired").count(), 1000);
}

#[test]
fn whatever_a_thief_calls_itself_an_operator_sees_it_and_can_revoke_its_credential() {
    let cluster = guarded().start();
    let thief = Thief::with(&cluster, "read-only");
    let (dialer, shard) = (&thief.dialer, ShardId(0));
    let _links = [baton_net::AdminClient::NAME, "\x1b[2K\r"].map(|name| {
        let link = Purpose::Link { shard, session: dialer.new_session(), name: name.into() };
        thief.runtime.block_on(dialer.call(dialer.cluster().host_of(shard).unwrap(), link)).unwrap()
    });
    let listed = || cluster.json(&["clients"])["clients"].as_array().unwrap().clone();
    eventually("both are listed", || listed().len() == 2);
    assert!(!cluster.baton(&["clients"]).contains(['\x1b', '\r']));

    let serial = format!("@{}", listed()[0]["credential"]);
    cluster.baton(&["credential", "revoke", cluster.dir().to_str().unwrap(), &serial]);
    eventually("it is shut out", || thief.ask(Request::Probe, &[]) == [None]);
}

#[test]
fn a_request_that_would_swell_when_it_is_decoded_ends_its_link() {
    let cluster = guarded().start();
    let thief = Thief::with(&cluster, "read-only");
    let is_answered = async |caps| {
        let mut session = Hoarder::of(&thief).await;
        session.queue(Op::Locate { id: Id::ROOT }, Seq(0), vec![Cap::Home(Id::ROOT); caps]);
        session.answer().await.is_some()
    };
    let answered = [HANDLED_MAX, 10_000].map(|caps| thief.runtime.block_on(is_answered(caps)));
    assert_eq!(answered, [true, false]);
}
