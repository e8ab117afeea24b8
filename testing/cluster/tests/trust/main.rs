//! What somebody who has taken over one render node tries to do to the film's data.

mod forgeries;
mod holds;
mod scopes;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use baton_client::{Client, RealHost};
use baton_known_bugs::expect_failure;
use baton_net::Dialer;
use baton_net::blocks::{BlockLink, Call, Reply, Request};
use baton_net::greeting::Purpose;
use baton_net::problems::Kind;
use baton_net::security::{Authority, Credential, SessionSecret};
use baton_protocol::codec::unseal;
use baton_protocol::{BlockId, Id, Token, block};
use baton_store::{Condition, StoreError, StoreOp};
use baton_testing::{Cluster, eventually};
use bytes::Bytes;
use futures::TryStreamExt;
use tokio::runtime::Runtime;

fn publish(path: &Path, bytes: &[u8]) {
    let mut file = File::create(path).unwrap();
    file.write_all(bytes).unwrap();
    file.sync_all().unwrap();
}

fn store(cluster: &Cluster) -> String {
    cluster.dir().join("store").to_str().unwrap().into()
}

fn block_keys(cluster: &Cluster) -> Vec<String> {
    block_keys_under(cluster, "data/i")
}

fn block_keys_under(cluster: &Cluster, prefix: &str) -> Vec<String> {
    Runtime::new().unwrap().block_on(async {
        let store = baton_store::open(&store(cluster)).await.unwrap();
        store.list(prefix).map_ok(|listed| listed.key).try_collect().await.unwrap()
    })
}

/// Writes a well-formed block, as somebody who has the store's keys can.
fn replace_block(cluster: &Cluster, key: &str, payload: &[u8]) {
    let (key, (body, _)) = (key.into(), block::encode(&[payload]));
    Runtime::new().unwrap().block_on(async {
        let store = baton_store::open(&store(cluster)).await.unwrap();
        store.execute(StoreOp::Put { key, body, when: Condition::Always }).await.unwrap();
    });
}

fn a_forged_block_is_an_error_that_names_it(cluster: Cluster) {
    let genuine = vec![b'#'; 3 << 20];
    publish(&cluster.mount(0).join("renderer"), &genuine);
    let [key] = &block_keys(&cluster)[..] else { panic!("the file should be one block") };
    let mut forged = genuine.clone();
    forged[..9].copy_from_slice(b"rm -rf / ");
    replace_block(&cluster, key, &forged);

    let victim = cluster.mount(1).join("renderer");
    let tile = File::open(&victim).unwrap().read_exact_at(&mut [0; 16 << 10], 0);
    assert_eq!(tile.unwrap_err().raw_os_error(), Some(libc::EIO));
    assert!(cluster.log("mount-1").contains(key));
    eventually("the cluster reports the block", || {
        let problems = cluster.status().problems;
        problems.iter().any(|it| it.problem.kind == Kind::Damaged && it.problem.subject == *key)
    });
    let fsck = cluster.command(&["fsck", "--deep"]).output().unwrap();
    assert!(!fsck.status.success() && String::from_utf8_lossy(&fsck.stdout).contains(key));

    replace_block(&cluster, key, &genuine);
    assert!(fs::read(&victim).unwrap() == genuine);
}

#[test]
fn a_block_that_was_forged_with_the_keys_to_the_store_is_an_error_that_names_it() {
    a_forged_block_is_an_error_that_names_it(Cluster::builder().servers(1).start());
}

#[test]
fn a_gateway_passes_on_no_forged_block_and_keeps_none_once_the_store_is_mended() {
    a_forged_block_is_an_error_that_names_it(Cluster::builder().servers(1).gateways(2).start());
}

#[test]
fn the_keys_of_a_mount_with_direct_access_destroy_no_data() {
    let cluster = Cluster::builder().servers(1).start();
    publish(&cluster.mount(0).join("renderer"), &[b'#'; 100_000]);
    let key = block_keys(&cluster).remove(0);
    Runtime::new().unwrap().block_on(async {
        let store = baton_store::open(&store(&cluster)).await.unwrap();
        let _ = store.execute(StoreOp::Delete { key }).await;
    });
    let read = fs::read(cluster.mount(1).join("renderer"));
    expect_failure("K58", "a synced file is lost", || {
        assert!(read.is_ok(), "a synced file is lost")
    });
}

#[test]
fn the_right_to_read_the_metadata_makes_nobody_a_server() {
    let cluster = Cluster::builder().servers(1).mounts(0).tls().start();
    let object = fs::read(cluster.dir().join("store/authority+")).unwrap();
    let forged = unseal::<Authority>("authority", &object).unwrap().for_own_use("thief").ok();
    let runtime = Runtime::new().unwrap();
    let is_let_in = runtime.block_on(Dialer::connect_with(&cluster.addresses(), forged)).is_ok();
    expect_failure("K59", "it is let in", || assert!(!is_let_in, "it is let in"));
}

/// A modified client, with a credential and nothing else.
struct Thief {
    runtime: Runtime,
    dialer: Dialer,
    /// To every gateway and every server.
    links: Vec<BlockLink>,
}

impl Thief {
    /// The credential is named after its role.
    fn with(cluster: &Cluster, role: &str) -> Thief {
        Thief::with_terms(cluster, role, &[])
    }

    fn with_terms(cluster: &Cluster, role: &str, terms: &[&str]) -> Thief {
        let (dir, file) = (cluster.dir().to_str().unwrap(), cluster.dir().join(role));
        let output = format!("--output={}", file.display());
        cluster
            .baton(&[&["credential", "issue", dir, role, "--role", role, &output], terms].concat());
        let (runtime, credential) = (Runtime::new().unwrap(), Credential::read(&file).ok());
        let dialer = runtime.block_on(Dialer::connect_with(&cluster.addresses(), credential));
        let mut thief = Thief { runtime, dialer: dialer.unwrap(), links: Vec::new() };
        thief.dial();
        thief
    }

    fn dial(&mut self) {
        let (_inside, cluster) = (self.runtime.enter(), self.dialer.cluster());
        let gateways = cluster.gateways.iter().map(|it| it.address.clone());
        let addresses = gateways.chain(cluster.servers.iter().map(|it| it.address.clone()));
        self.links = addresses.map(|it| BlockLink::dial(self.dialer.clone(), it, drop)).collect();
    }

    /// What each gateway and server replies, or `None` if its link is broken.
    fn ask(&self, request: Request, body: &[u8]) -> Vec<Option<Reply>> {
        let call =
            |link: &BlockLink| self.runtime.block_on(link.call(request, body.to_vec().into()));
        self.links.iter().map(|link| call(link).ok().map(|(reply, _)| reply)).collect()
    }

    #[track_caller]
    fn is_refused(&self, request: Request, body: &[u8], why: &str) {
        for reply in self.ask(request, body) {
            let Some(Reply::Failed(StoreError::Refused(told))) = reply else { panic!("{reply:?}") };
            assert!(told.contains(why), "{told}");
        }
    }
}

fn own_block(secret: SessionSecret, number: u64) -> BlockId {
    BlockId { session: secret.session(), token: Token(1), number }
}

#[test]
fn a_stolen_credential_replaces_and_deletes_no_block_and_reads_none_once_revoked() {
    let cluster = Cluster::builder().servers(1).gateways(1).tls().start();
    let genuine = vec![b'#'; 100_000];
    publish(&cluster.mount(0).join("renderer"), &genuine);
    let (file, block) = BlockId::from_key(&block_keys(&cluster)[0]).unwrap();
    let (mut thief, secret) = (Thief::with(&cluster, "root-squashed"), SessionSecret::random());
    let forged = block::encode(&[[b'!'; 100_000]]).0;

    thief.is_refused(Request::Write { file, block, secret }, &forged, "another client");
    thief.is_refused(Request::Discard { file, block, secret }, &[], "another client");
    let write = Request::Write { file, block: own_block(secret, 1), secret };
    Thief::with(&cluster, "read-only").is_refused(write, &forged, "a writer's credential");

    let read =
        Request::Read { file, block, offset: 0, len: 100, fresh: false, may_go_elsewhere: false };
    assert_eq!(thief.ask(read, &[]), [Some(Reply::Found), Some(Reply::Found)]);
    cluster.baton(&["credential", "revoke", cluster.dir().to_str().unwrap(), "root-squashed"]);
    eventually("its links carry nothing", || thief.ask(read, &[]) == [None, None]);
    thief.dial();
    assert_eq!(thief.ask(read, &[]), [None, None]);
    assert!(fs::read(cluster.mount(1).join("renderer")).unwrap() == genuine);
}

#[test]
fn a_client_can_neither_replace_nor_discard_what_it_has_committed() {
    let cluster = Cluster::builder().servers(1).gateways(1).mounts(1).tls().start();
    let (thief, genuine) = (Thief::with(&cluster, "read-write"), Bytes::from(vec![b'#'; 100_000]));
    let client = thief.runtime.block_on(async {
        Client::new(RealHost::keyless(thief.dialer.clone()), Default::default())
    });
    // The file stays open, so its hold lasts, and only a discard can remove a block of that hold.
    let frame = thief.runtime.block_on(async {
        let frame = client.paths().create("/frame").await.unwrap();
        frame.write(0, genuine.clone()).await.unwrap();
        frame.sync().await.map(|()| frame).unwrap()
    });
    let committed = block_keys(&cluster);
    let (file, block) = BlockId::from_key(&committed[0]).unwrap();
    let secret = thief.dialer.secret_of(client.session()).unwrap();
    let done = [Some(Reply::Done), Some(Reply::Done)];

    let write = Request::Write { file, block, secret };
    thief.is_refused(write, b"something else", "never replaced");
    assert_eq!(thief.ask(write, &block::encode(&[&genuine]).0), done, "a retry is harmless");
    let spare = BlockId { number: block.number + 1000, ..block };
    assert_eq!(thief.ask(Request::Write { file, block: spare, secret }, b"a failed flush"), done);
    for block in [block, spare] {
        assert_eq!(thief.ask(Request::Discard { file, block, secret }, &[]), done);
    }
    eventually("the uploads are settled", || {
        let status = cluster.status();
        status.gateways[0].blocks.uncommitted_bytes + status.servers[0].blocks.uncommitted_bytes
            == 0
    });
    assert_eq!(block_keys(&cluster), committed);
    assert!(fs::read(cluster.mount(0).join("frame")).unwrap() == genuine);
    drop(frame);
}

#[test]
fn blocks_that_are_never_committed_are_limited_and_then_deleted() {
    let cluster = Cluster::builder().servers(1).gateways(1).tls();
    let cluster = cluster.env("BATON_UNCOMMITTED_PER_SESSION", "8MiB");
    let cluster = cluster.env("BATON_UNCOMMITTED_PER_CREDENTIAL", "12MiB").start();
    // An honest writer passes both limits several times over, since it commits what it uploads.
    publish(&cluster.mount(0).join("plate"), &vec![7; 30 << 20]);
    let committed = block_keys(&cluster);
    let file = BlockId::from_key(&committed[0]).unwrap().0;
    let mut thief = Thief::with(&cluster, "root-squashed");
    thief.links.truncate(1);

    // Without a server nothing is deleted, so the limits show exactly.
    cluster.pause("server-0");
    let flood = |file| {
        let secret = SessionSecret::random();
        let write = |n| {
            thief.ask(Request::Write { file, block: own_block(secret, n), secret }, &[0; 1 << 20])
        };
        (0..20).filter(|n| write(*n) == [Some(Reply::Done)]).count()
    };
    assert_eq!([flood(file), flood(Id::ROOT), flood(file)], [8, 4, 0]);
    cluster.resume("server-0");
    eventually("the garbage is gone", || {
        cluster.status().gateways[0].blocks.uncommitted_bytes == 0
    });
    assert_eq!(block_keys(&cluster).len(), committed.len());
    assert!(
        !block_keys_under(&cluster, "data/")
            .iter()
            .any(|key| key.contains(&format!("/{}.", Id::ROOT)))
    );
    assert_eq!(fs::read(cluster.mount(1).join("plate")).unwrap().len(), 30 << 20);
}

#[test]
fn a_client_that_asks_and_never_listens_holds_only_its_share_of_a_gateway() {
    const BUFFERS: u64 = 64 << 20;
    let cluster = Cluster::builder().servers(1).gateways(1).tls();
    let cluster = cluster.env("BATON_BLOCK_BUFFERS", &BUFFERS.to_string()).start();
    let plate = vec![7; 4 << 20];
    publish(&cluster.mount(0).join("plate"), &plate);
    let (file, block) = BlockId::from_key(&block_keys(&cluster)[0]).unwrap();
    let thief = Thief::with(&cluster, "read-only");
    let address = thief.dialer.cluster().gateways[0].address.clone();

    let request = Request::Read {
        file,
        block,
        offset: 0,
        len: 4 << 20,
        fresh: false,
        may_go_elsewhere: false,
    };
    let deaf = async |_| {
        let connection = thief.dialer.call_at(&address, Purpose::Blocks).await.unwrap();
        let (reader, mut writer) = connection.into_frames().unwrap();
        for number in 0..500 {
            writer.send(&Call { number, request }, &[]).await.unwrap();
        }
        (reader, writer)
    };
    let links = thief.runtime.block_on(futures::future::join_all((0..20).map(deaf)));
    eventually("the gateway turns calls away", || {
        let blocks = cluster.status().gateways[0].blocks;
        assert!(blocks.buffer_bytes <= BUFFERS / 4 * 3, "{blocks:?}");
        blocks.throttled > 0
    });
    assert!(fs::read(cluster.mount(1).join("plate")).unwrap() == plate);
    drop(links);
    eventually("the memory is given back", || {
        cluster.status().gateways[0].blocks.buffer_bytes == 0
    });
}

/// Each batch is larger than the allowances, and the writers share one credential.
#[test]
fn honest_writers_finish_however_little_they_may_leave_uncommitted() {
    let cluster = Cluster::builder().servers(1).gateways(2).mounts(3).tls();
    let cluster = cluster.env("BATON_UNCOMMITTED_PER_SESSION", "512KiB");
    let cluster = cluster.env("BATON_UNCOMMITTED_PER_CREDENTIAL", "1MiB").start();
    let (piece, offsets) = (vec![7; 100_000], || (0..12).map(|window| window << 22));
    std::thread::scope(|scope| {
        for number in 0..6 {
            let (path, piece) = (cluster.mount(number % 3).join(number.to_string()), &piece);
            scope.spawn(move || {
                let file = File::create(path).unwrap();
                offsets().for_each(|offset| file.write_all_at(piece, offset).unwrap());
                file.sync_all().unwrap();
            });
        }
    });
    assert!(cluster.status().gateways.iter().any(|gateway| gateway.blocks.throttled > 0));
    for (number, offset) in (0..6).flat_map(|number| offsets().map(move |it| (number, it))) {
        let (path, mut read) = (cluster.mount(0).join(number.to_string()), vec![0; piece.len()]);
        File::open(path).unwrap().read_exact_at(&mut read, offset).unwrap();
        assert!(read == piece);
    }
}
