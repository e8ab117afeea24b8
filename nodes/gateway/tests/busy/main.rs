//! A real gateway and real links, in front of a store that takes uploads only when it is told to.

mod order;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use baton_gateway::{Caller, Gateway, Limits};
use baton_net::blocks::{Answer, BlockLink, Call, Reply, Request};
use baton_net::greeting::{Arrival, Purpose};
use baton_net::security::{Admission, Authority, SessionSecret};
use baton_net::{Cluster, Dialer};
use baton_protocol::{BlockId, Id, SessionId, Token};
use baton_store::{Listing, Store, StoreError, StoreOp, StoreReply, StoreResult, Usage, Version};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

const MIB: usize = 1 << 20;
/// One credential's uploads get 6 MiB of this.
const BUFFERS: u64 = 16 << 20;
const HANG: Duration = Duration::from_secs(60);

/// It keeps no blocks, but has those of [`order::stored`].
struct BusyStore {
    turns: Semaphore,
    /// The session of each put, in the order of their arrival.
    puts: Mutex<Vec<SessionId>>,
}

#[async_trait]
impl Store for BusyStore {
    async fn execute(&self, op: StoreOp) -> StoreResult {
        let StoreOp::Put { key, .. } = op else { return Ok(order::stored(op, &self.turns).await) };
        self.puts.lock().push(BlockId::from_key(&key).unwrap().1.session);
        self.turns.acquire().await.unwrap().forget();
        Ok(StoreReply::Written(Version(String::new())))
    }

    fn list(&self, _: &str) -> Listing {
        futures::stream::empty().boxed()
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        Ok(Usage { total: 1 << 40, available: 1 << 40, spare: 1 << 40, is_exact: false })
    }
}

struct Site {
    store: Arc<BusyStore>,
    gateway: Arc<Gateway>,
    dialer: Dialer,
}

impl Site {
    fn start() -> Site {
        let store = Arc::new(BusyStore { turns: Semaphore::new(0), puts: Mutex::default() });
        let dialer = Dialer::knowing(Cluster::default(), &[], None);
        let limits = Limits { buffers: BUFFERS, ..Limits::default() };
        Site { gateway: Gateway::start(store.clone(), dialer.clone(), limits), store, dialer }
    }

    /// An address at which every caller counts as having this credential.
    async fn door(&self, credential: u64) -> String {
        let listener = baton_net::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let admission =
            Admission::new(&Authority::new(0).unwrap().for_own_use("test").unwrap(), false);
        let gateway = self.gateway.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                if let Ok(Arrival::Caller { connection, .. }) = admission.accept(stream).await {
                    let (gateway, caller) = (
                        gateway.clone(),
                        Caller { may_write: true, credential, scope: Default::default() },
                    );
                    tokio::spawn(async move { gateway.serve(connection, caller).await });
                }
            }
        });
        address
    }

    fn link(&self, address: &str) -> Arc<BlockLink> {
        Arc::new(BlockLink::dial(self.dialer.clone(), address.into(), drop))
    }
}

fn block(secret: SessionSecret, number: u64) -> BlockId {
    BlockId { session: secret.session(), token: Token(1), number }
}

/// Uploads so many blocks of 1 MiB at once, in a new session.
async fn upload(link: Arc<BlockLink>, blocks: u64) {
    let (secret, body) = (SessionSecret::random(), Bytes::from(vec![7; MIB]));
    let write = |number| Request::Write { file: Id::ROOT, block: block(secret, number), secret };
    for answer in join_all((0..blocks).map(|it| link.call(write(it), body.clone()))).await {
        assert_eq!(answer.unwrap().0, Reply::Done);
    }
}

async fn until(has_happened: impl Fn() -> bool) {
    let poll = async {
        while !has_happened() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(HANG, poll).await.expect("it never happened");
}

#[tokio::test]
async fn uploads_wait_their_turn_for_a_busy_store_and_hold_up_no_read_or_probe() {
    const LINKS: usize = 5;
    const BLOCKS: usize = 20;
    let site = Site::start();
    let (address, puts) = (site.door(1).await, || site.store.puts.lock().clone());
    let links: Vec<_> = (0..LINKS).map(|_| site.link(&address)).collect();
    let start = |link: &Arc<BlockLink>| tokio::spawn(upload(link.clone(), BLOCKS as u64));
    let uploads: Vec<_> = links.iter().map(start).collect();
    until(|| puts().len() + site.gateway.traffic().throttled as usize == LINKS * BLOCKS).await;

    let block = block(SessionSecret::random(), 1);
    let read = Request::Read {
        file: Id::ROOT,
        block,
        offset: 0,
        len: 4 << 20,
        fresh: false,
        may_go_elsewhere: false,
    };
    for link in &links {
        let ask = async |it| timeout(HANG, link.call(it, Bytes::new())).await.unwrap().unwrap().0;
        assert_eq!([ask(Request::Probe).await, ask(read).await], [Reply::Done, Reply::Missing]);
    }

    until(|| site.gateway.delayed().sessions.len() == LINKS).await;

    let admitted = puts().len();
    assert_eq!(admitted, 6);
    for turn in 1..=2 * LINKS {
        site.store.turns.add_permits(1);
        until(|| puts().len() == admitted + turn).await;
    }
    for round in puts()[admitted..].chunks(LINKS) {
        assert_eq!(BTreeSet::from_iter(round).len(), LINKS, "a link was passed over");
    }

    site.store.turns.add_permits(LINKS * BLOCKS);
    timeout(HANG, join_all(uploads)).await.unwrap().into_iter().for_each(Result::unwrap);
    assert_eq!(puts().len(), LINKS * BLOCKS);
    until(|| site.gateway.traffic().buffer_bytes == 0).await;
    until(|| site.gateway.delayed().sessions.is_empty()).await;
}

#[tokio::test]
async fn a_client_that_announces_writes_and_sends_none_stalls_no_other_credential_and_is_cut_off() {
    let site = Site::start();
    site.store.turns.add_permits(100);
    let (stolen, honest) = (site.door(1).await, site.door(2).await);
    let mut thieves = Vec::new();
    for _ in 0..6 {
        let connection = site.dialer.call_at(&stolen, Purpose::Blocks).await.unwrap();
        let (mut reader, mut writer) = connection.into_frames().unwrap();
        for number in 0..50 {
            let request = Request::Announce { len: MIB as u32, secret: SessionSecret::random() };
            writer.send(&Call { number, request }, &[]).await.unwrap();
        }
        while reader.header::<Answer>().await.unwrap().0.reply.is_none() {}
        thieves.push((reader, writer));
    }
    assert_eq!(site.gateway.traffic().buffer_bytes, 6 << 20);

    timeout(HANG, upload(site.link(&honest), 10)).await.unwrap();
    until(|| site.gateway.traffic().links == 0 && site.gateway.traffic().buffer_bytes == 0).await;
    drop(thieves);
}

#[tokio::test]
async fn a_stalled_put_is_given_up_when_its_block_is_discarded() {
    let (site, secret) = (Site::start(), SessionSecret::random());
    let (link, file, block) = (site.link(&site.door(1).await), Id::ROOT, block(secret, 1));
    let write = timeout(HANG, link.call(Request::Write { file, block, secret }, "pixels".into()));
    let discard = async {
        until(|| site.store.puts.lock().len() == 1).await;
        link.call(Request::Discard { file, block, secret }, Bytes::new()).await.unwrap()
    };
    assert!(matches!(tokio::join!(write, discard).0, Ok(Ok((Reply::Failed(_), _)))));
}
