//! A dialer against servers that only greet and answer renewals.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_net::greeting::{Arrival, Purpose, Welcome};
use baton_net::security::{Admission, Authority};
use baton_net::{Cluster, Dialer, Error, Host, Link, Server};
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::{SessionId, ShardId};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::TcpStream;
use tokio::sync::SetOnce;
use tokio::time::timeout;

/// Two servers. The first runs shard 0, and never answers a renewal numbered zero.
#[derive(Clone)]
struct Farm {
    told: Arc<Mutex<Cluster>>,
    addresses: Vec<String>,
    admission: Arc<Admission>,
    /// The second server then keeps its connections open, and does nothing more.
    freeze: Arc<SetOnce<()>>,
    /// The next connection that asks for a link is kept open, and never answered.
    swallows_a_dial: Arc<Mutex<bool>>,
    /// The connections that were made for surveys, and the surveys.
    surveys: Arc<Mutex<(u32, u32)>>,
    /// Surveys are told that the first server is overloaded.
    is_overloaded: Arc<Mutex<bool>>,
    /// A client has said goodbye.
    goodbye: Arc<SetOnce<()>>,
}

impl Farm {
    async fn start() -> Farm {
        let listeners = [baton_net::listen("127.0.0.1:0"), baton_net::listen("127.0.0.1:0")];
        let listeners = futures::future::try_join_all(listeners).await.unwrap();
        let addresses: Vec<_> =
            listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
        let server = |(n, address)| Server { name: format!("s{n}"), shard: ShardId(n), address };
        let servers = (0..).zip(addresses.clone()).map(server).collect();
        let own = Authority::new(0).unwrap().for_own_use("test").unwrap();
        let farm = Farm {
            admission: Arc::new(Admission::new(&own, false)),
            told: Arc::new(Mutex::new(Cluster { servers, ..Cluster::default() })),
            addresses,
            freeze: Arc::default(),
            swallows_a_dial: Arc::default(),
            surveys: Arc::default(),
            is_overloaded: Arc::default(),
            goodbye: Arc::default(),
        };
        farm.host_on(0, 1);
        for (me, listener) in (0..).zip(listeners) {
            let farm = farm.clone();
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(farm.clone().serve(ShardId(me), stream));
                }
            });
        }
        farm
    }

    fn host_on(&self, server: u16, term: u64) {
        self.told.lock().hosts.insert(ShardId(0), Host { term, server: ShardId(server) });
    }

    async fn serve(self, me: ShardId, stream: TcpStream) -> Result<(), Error> {
        let (mut connection, hello) = match self.admission.accept(stream).await? {
            Arrival::Relay(relay) => {
                let address = &self.addresses[usize::from(relay.server.0)];
                let mut relaying = pin!(relay.run(address));
                return tokio::select! {
                    biased;
                    _ = self.freeze.wait() => pending().await,
                    ended = &mut relaying => ended,
                };
            }
            Arrival::Caller { connection, hello, .. } => (connection, hello),
        };
        let cluster = self.told.lock().clone();
        let Host { term, server } = cluster.hosts[&ShardId(0)];
        if let Purpose::Echo { to, bytes } = hello.purpose {
            let welcome = if to == me { Welcome::Echo(bytes) } else { Welcome::Cluster(cluster) };
            return connection.send(&welcome).await;
        }
        if hello.purpose == Purpose::Survey {
            self.surveys.lock().0 += 1;
            loop {
                let cluster = self.told.lock().clone();
                let news = match *self.is_overloaded.lock() {
                    true => Welcome::Overloaded { cluster, servers: vec![ShardId(0)] },
                    false => Welcome::Cluster(cluster),
                };
                self.surveys.lock().1 += 1;
                connection.send(&news).await?;
                connection.recv::<()>().await?;
            }
        }
        if server != me {
            return connection.send(&Welcome::Cluster(cluster)).await;
        }
        if std::mem::take(&mut *self.swallows_a_dial.lock()) {
            return pending().await;
        }
        connection.send(&Welcome::Accepted { term }).await?;
        loop {
            match connection.recv().await? {
                ToShard::Renew { nonce: nonce @ 1.. } => {
                    let lease = Duration::from_secs(term);
                    connection.send(&ToClient::Renewed { nonce, lease }).await?;
                }
                ToShard::Goodbye => _ = self.goodbye.set(()),
                _ => {}
            }
        }
    }

    async fn dialer(&self) -> Dialer {
        Dialer::connect(&self.addresses[1..]).await.unwrap()
    }
}

async fn dial(dialer: &Dialer) -> Link {
    let dialer = dialer.clone();
    let dialling = tokio::spawn(async move { dialer.dial(ShardId(0), SessionId(1), "test").await });
    dialling.await.unwrap().unwrap()
}

async fn term_behind((sender, receiver): &mut Link) -> u64 {
    sender.send(&ToShard::Renew { nonce: 1 });
    let Ok(ToClient::Renewed { lease, .. }) = receiver.recv().await else { panic!("no renewal") };
    lease.as_secs()
}

#[tokio::test]
async fn a_link_to_a_silent_host_breaks_once_its_shard_is_taken_over() {
    let farm = Farm::start().await;
    let dialer = farm.dialer().await;
    let mut link = dial(&dialer).await;
    assert_eq!(term_behind(&mut link).await, 1);

    farm.host_on(1, 2);
    link.0.send(&ToShard::Renew { nonce: 0 });
    assert!(link.1.recv().await.is_err());
    assert_eq!(term_behind(&mut dial(&dialer).await).await, 2);
}

#[tokio::test]
async fn a_link_to_an_overloaded_host_breaks_once_its_shard_is_taken_over() {
    let farm = Farm::start().await;
    *farm.is_overloaded.lock() = true;
    let dialer = farm.dialer().await;
    let mut link = dial(&dialer).await;
    while !dialer.is_host_overloaded(ShardId(0)) {
        dialer.refresh().await;
    }
    farm.host_on(1, 2);
    link.0.send(&ToShard::Renew { nonce: 0 });
    assert!(link.1.recv().await.is_err());
}

#[tokio::test]
async fn a_lossy_way_to_an_overloaded_host_is_given_up_too() {
    let farm = Farm::start().await;
    *farm.is_overloaded.lock() = true;
    let lossy = lossy_way(farm.addresses[0].clone(), (u64::MAX, 1400)).await;
    farm.told.lock().servers[0].address = lossy;
    until_a_link_carries_much(&farm.dialer().await).await;
}

#[tokio::test]
async fn surveys_share_connections_and_yet_bring_the_latest_news() {
    let farm = Farm::start().await;
    let dialer = farm.dialer().await;
    for term in 2..40 {
        farm.host_on(0, term);
        while dialer.cluster().term_of(ShardId(0)) < term {
            dialer.refresh().await;
        }
    }
    let (connections, surveys) = *farm.surveys.lock();
    assert!(connections < surveys, "{connections} connections for {surveys} surveys");
}

#[tokio::test]
async fn a_host_that_cannot_be_reached_is_reached_through_another_server() {
    let farm = Farm::start().await;
    farm.told.lock().servers[0].address = "127.0.0.1:1".into();
    assert_eq!(term_behind(&mut dial(&farm.dialer().await).await).await, 1);
}

#[tokio::test]
async fn the_one_relay_that_works_is_found_among_many_that_are_silent() {
    let (farm, silent) = (Farm::start().await, baton_net::listen("127.0.0.1:0").await.unwrap());
    let address = silent.local_addr().unwrap().to_string();
    let server = |n| Server { name: format!("s{n}"), shard: ShardId(n), address: address.clone() };
    farm.told.lock().servers[0].address = "127.0.0.1:1".into();
    farm.told.lock().servers.extend((2..100).map(server));
    assert_eq!(term_behind(&mut dial(&farm.dialer().await).await).await, 1);
}

#[tokio::test]
async fn a_relayed_link_outlasts_a_quiet_host_but_not_a_silent_relay() {
    let farm = Farm::start().await;
    farm.told.lock().servers[0].address = "127.0.0.1:1".into();
    let dialer = farm.dialer().await;
    let mut link = dial(&dialer).await;
    link.0.send(&ToShard::Renew { nonce: 0 });
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(term_behind(&mut link).await, 1);

    farm.freeze.set(()).unwrap();
    link.0.send(&ToShard::Renew { nonce: 1 });
    assert!(
        timeout(Duration::from_secs(10), link.1.recv()).await.expect("it is given up").is_err()
    );
}

#[tokio::test]
async fn a_direct_link_outlasts_a_quiet_host_but_not_one_that_only_others_can_reach() {
    let farm = Farm::start().await;
    let acceptor = baton_net::listen("127.0.0.1:0").await.unwrap();
    farm.told.lock().servers[0].address = acceptor.local_addr().unwrap().to_string();
    let host = farm.clone();
    let admitting = tokio::spawn(async move {
        while let Ok((stream, _)) = acceptor.accept().await {
            tokio::spawn(host.clone().serve(ShardId(0), stream));
        }
    });
    let dialer = farm.dialer().await;
    let mut link = dial(&dialer).await;
    link.0.send(&ToShard::Renew { nonce: 0 });
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(term_behind(&mut link).await, 1);

    admitting.abort();
    link.0.send(&ToShard::Renew { nonce: 0 });
    assert!(
        timeout(Duration::from_secs(10), link.1.recv()).await.expect("it is given up").is_err()
    );
    assert_eq!(term_behind(&mut dial(&dialer).await).await, 1);
}

#[tokio::test]
async fn a_burst_larger_than_the_socket_arrives_whole_and_in_order() {
    let farm = Farm::start().await;
    let (sender, mut receiver) = dial(&farm.dialer().await).await;
    (1..=50_000).for_each(|nonce| sender.queue(&ToShard::Renew { nonce }));
    for nonce in 1..=50_000 {
        let lease = Duration::from_secs(1);
        assert_eq!(receiver.recv().await.unwrap(), ToClient::Renewed { nonce, lease });
    }
}

#[tokio::test]
async fn junk_closes_its_own_connection_and_no_other() {
    let farm = Farm::start().await;
    let mut link = dial(&farm.dialer().await).await;
    let version = baton_protocol::codec::WIRE_VERSION.to_le_bytes();
    let greeted = |rest: &[u8]| [b"BATN", &version[..], &[0xff; 2], rest].concat();
    let (too_long, malformed) = (greeted(&[0xff; 4]), greeted(&[2, 0, 0, 0, 9, 9]));
    for junk in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"BATN\x00\x00\xff\xff", &too_long, &malformed] {
        let mut stream = TcpStream::connect(&farm.addresses[0]).await.unwrap();
        stream.write_all(junk).await.unwrap();
        let _ = stream.read_to_end(&mut Vec::new()).await;
    }
    assert_eq!(term_behind(&mut link).await, 1);
}

#[tokio::test]
async fn another_release_is_refused_in_plain_words() {
    let listener = baton_net::listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await?;
        stream.write_all(b"BATN\x63\x00\xff\xff").await?;
        stream.read_to_end(&mut Vec::new()).await
    });
    let refusal = Dialer::connect(&[address]).await.err().unwrap().to_string();
    assert!(refusal.contains("speaks protocol 99"), "{refusal}");
}

#[tokio::test]
async fn a_server_waits_a_moment_for_the_port_of_one_that_is_dying() {
    let dying = baton_net::listen("127.0.0.1:0").await.unwrap();
    let address = dying.local_addr().unwrap().to_string();
    let death = async move {
        tokio::time::sleep(Duration::from_millis(100)).await;
        drop(dying);
    };
    tokio::join!(baton_net::listen(&address), death).0.unwrap();
}

#[tokio::test]
async fn a_client_that_freezes_while_it_asks_for_news_holds_up_no_other() {
    let farm = Farm::start().await;
    let dialer = farm.dialer().await;
    let mut frozen = pin!(dialer.refresh());
    assert!(futures::poll!(frozen.as_mut()).is_pending());

    farm.host_on(1, 2);
    assert_eq!(term_behind(&mut dial(&dialer).await).await, 2);
    farm.host_on(0, 3);
    // The first may only share the answer that the frozen caller has been given.
    for _ in 0..2 {
        timeout(Duration::from_secs(15), dialer.refresh()).await.expect("it needs no other caller");
    }
    assert_eq!(dialer.cluster().term_of(ShardId(0)), 3);
}

#[tokio::test]
async fn a_large_backlog_does_not_close_a_link_whose_other_end_reads() {
    let farm = Farm::start().await;
    let mut link = dial(&farm.dialer().await).await;
    let stragglers: Vec<_> = (0..20_000).map(|it| baton_protocol::Seq((1 << 60) + it)).collect();
    let bulk = ToShard::Answered(baton_protocol::Watermark { stragglers, ..Default::default() });
    while link.0.backlog() < 24 << 20 {
        let before = link.0.backlog();
        link.0.queue(&bulk);
        assert!(link.0.backlog() > before, "the link was closed");
    }
    assert_eq!(term_behind(&mut link).await, 1);
}

/// H893. Another thread can drop the receiver before the sender's thread gets to its flush.
#[tokio::test]
async fn what_is_queued_when_a_link_is_dropped_still_leaves() {
    let farm = Farm::start().await;
    let (sender, receiver) = dial(&farm.dialer().await).await;
    sender.queue_unanswered(&ToShard::Goodbye);
    drop(receiver);
    sender.flush();
    timeout(Duration::from_secs(20), farm.goodbye.wait()).await.expect("the goodbye was discarded");
}

#[tokio::test]
async fn a_first_survey_outwaits_a_server_that_is_busy_for_some_seconds() {
    let farm = Farm::start().await;
    let listener = baton_net::listen("127.0.0.1:0").await.unwrap();
    let seeds = [listener.local_addr().unwrap().to_string()];
    tokio::spawn(async move {
        let (stream, _) = listener.accept().await.unwrap();
        tokio::time::sleep(Duration::from_millis(3500)).await;
        farm.serve(ShardId(0), stream).await
    });
    Dialer::connect(&seeds).await.unwrap();
}

#[tokio::test]
async fn a_dial_outlives_a_connection_that_dies_while_its_server_is_well() {
    let farm = Farm::start().await;
    *farm.swallows_a_dial.lock() = true;
    assert_eq!(term_behind(&mut dial(&farm.dialer().await).await).await, 1);
}

#[tokio::test]
async fn a_link_whose_shard_never_greets_breaks_once_that_is_taken_over() {
    let farm = Farm::start().await;
    let dialer = farm.dialer().await;
    let (_sender, mut receiver) = dial(&dialer).await;
    farm.host_on(1, 2);
    assert!(timeout(Duration::from_secs(10), receiver.recv()).await.unwrap().is_err());
}

#[tokio::test]
async fn a_shard_that_ends_while_it_asks_for_news_holds_up_no_other() {
    let dialer = Farm::start().await.dialer().await;
    std::thread::scope(|threads| {
        threads.spawn(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async { _ = futures::poll!(pin!(dialer.refresh())) });
        });
    });
    timeout(Duration::from_secs(10), dialer.refresh()).await.unwrap();
}

/// A way to `address`. Once so many bytes have gone up or down a connection, the rest is lost.
async fn lossy_way(address: String, (up, down): (u64, u64)) -> String {
    let listener = baton_net::listen("127.0.0.1:0").await.unwrap();
    let own = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            let mut server = TcpStream::connect(&address).await.unwrap();
            tokio::spawn(async move {
                let ((from_caller, mut to_caller), (from_server, mut to_server)) =
                    (caller.split(), server.split());
                let (mut up, mut down) = (from_caller.take(up), from_server.take(down));
                let (up, down) = (copy(&mut up, &mut to_server), copy(&mut down, &mut to_caller));
                let _ = tokio::join!(up, down, pending::<()>());
            });
        }
    });
    own
}

/// Renews and dials as a client would, until one link has carried thousands of bytes each way.
async fn until_a_link_carries_much(dialer: &Dialer) {
    let attempt = async || {
        let (sender, mut receiver) = dialer.dial(ShardId(0), SessionId(1), "test").await?;
        let mut answers = 0;
        while answers < 1000 {
            (0..100).for_each(|_| sender.send(&ToShard::Renew { nonce: u64::MAX }));
            while let Ok(answer) = timeout(Duration::from_millis(50), receiver.recv()).await {
                answers += answer.map(|_| 1)?;
            }
        }
        Ok::<_, Error>(())
    };
    let attempts = async { while attempt().await.is_err() {} };
    timeout(Duration::from_secs(60), attempts).await.expect("it keeps to a way that does not work");
}

#[tokio::test]
async fn a_way_that_opens_and_then_loses_what_is_large_is_given_up_for_a_relay() {
    for limits in [(1400, u64::MAX), (u64::MAX, 1400), (0, 0)] {
        let farm = Farm::start().await;
        let lossy = lossy_way(farm.addresses[0].clone(), limits).await;
        farm.told.lock().servers[0].address = lossy;
        until_a_link_carries_much(&farm.dialer().await).await;
    }
}

#[tokio::test]
async fn a_link_between_shards_leaves_its_relay_once_the_direct_way_works() {
    let farm = Farm::start().await;
    farm.told.lock().servers[0].address = "127.0.0.1:1".into();
    let dialer = farm.dialer().await;
    let peer = Purpose::Peer { from: ShardId(1), to: ShardId(0) };
    let (_sender, mut receiver): Link = dialer.dial_for(ShardId(0), peer).await.unwrap();

    let mut mended = farm.told.lock().clone();
    (mended.revision, mended.servers[0].address) = (1, farm.addresses[0].clone());
    dialer.learn(mended);
    assert!(timeout(Duration::from_secs(30), receiver.recv()).await.expect("it stays").is_err());
}

#[tokio::test]
async fn an_idle_client_learns_of_new_addresses() {
    let farm = Farm::start().await;
    let dialer = farm.dialer().await;
    farm.told.lock().revision = 1;
    let learnt = async {
        while dialer.cluster().revision == 0 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(30), learnt).await.expect("it never asks");
}

#[tokio::test]
async fn a_refusal_at_the_address_of_a_host_that_is_gone_is_not_the_last_word() {
    let farm = Farm::start().await;
    let squatter = baton_net::listen("127.0.0.1:0").await.unwrap();
    farm.told.lock().servers[0].address = squatter.local_addr().unwrap().to_string();
    let admission = farm.admission.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = squatter.accept().await {
            if let Ok(Arrival::Caller { mut connection, .. }) = admission.accept(stream).await {
                let _ = connection.send(&Welcome::Refused("this is a gateway".into())).await;
            }
        }
    });
    let dialer = farm.dialer().await;
    farm.host_on(1, 2);
    assert_eq!(term_behind(&mut dial(&dialer).await).await, 2);
}

#[tokio::test]
async fn a_way_that_opens_and_then_hangs_up_is_given_up_for_a_relay() {
    let farm = Farm::start().await;
    let breaker = baton_net::listen("127.0.0.1:0").await.unwrap();
    farm.told.lock().servers[0].address = breaker.local_addr().unwrap().to_string();
    tokio::spawn(async move { while breaker.accept().await.is_ok() {} });
    until_a_link_carries_much(&farm.dialer().await).await;
}

#[tokio::test]
async fn a_way_that_leads_to_another_server_is_given_up_for_a_relay() {
    let farm = Farm::start().await;
    farm.told.lock().servers[0].address = farm.addresses[1].clone();
    until_a_link_carries_much(&farm.dialer().await).await;
}
