//! What a admission check lets through, asked by callers that lie.

use std::sync::Arc;
use std::time::Duration;

use baton_net::greeting::{Arrival, Purpose, Welcome};
use baton_net::security::{Admission, Authority, Credential, Role};
use baton_net::{Cluster, Connection, Dialer, Error, Server, clock};
use baton_protocol::codec::WIRE_VERSION;
use baton_protocol::message::Rights;
use baton_protocol::permission::Identities;
use baton_protocol::{SessionId, ShardId, Timestamp};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

const HOUR: i64 = 3_600_000_000_000;

type Task = JoinHandle<Result<(), Error>>;

/// One server, which tells each caller its rights and then echoes.
struct Studio {
    authority: Authority,
    admission: Arc<Admission>,
    server: Server,
    /// The task of each connection, in order of arrival.
    tasks: Arc<Mutex<Vec<Task>>>,
}

impl Studio {
    async fn open() -> Studio {
        let authority = Authority::new(1).unwrap();
        let own = authority.for_own_use("s0").unwrap();
        Studio::behind(authority, &own).await
    }

    async fn behind(authority: Authority, own: &Credential) -> Studio {
        let admission = Arc::new(Admission::new(own, true));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let server = Server { name: "s0".into(), shard: ShardId(0), address: address.clone() };
        let tasks = Arc::new(Mutex::new(Vec::new()));
        let studio =
            Studio { authority, admission: admission.clone(), server, tasks: tasks.clone() };
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tasks.lock().push(tokio::spawn(serve(admission.clone(), stream, address.clone())));
            }
        });
        studio
    }

    fn issue(&mut self, name: &str, role: Role, hours: i64) -> Credential {
        let expires = Timestamp(clock::wall().0 + hours * HOUR);
        Credential::from_pem(
            &self
                .authority
                .issue(name, (role, Identities::all_but_root(), Default::default()), expires)
                .unwrap(),
        )
        .unwrap()
    }

    async fn call(&self, dialer: &Dialer, purpose: Purpose) -> Result<(Rights, Connection), Error> {
        let mut connection = dialer.call(&self.server, purpose).await?;
        Ok((connection.recv().await?, connection))
    }

    async fn refusal(&self, dialer: &Dialer, purpose: Purpose) -> String {
        let error = self.call(dialer, purpose).await.err().expect("the caller was let in");
        assert!(error.is_final(), "{error}");
        error.to_string()
    }
}

async fn serve(admission: Arc<Admission>, stream: TcpStream, address: String) -> Result<(), Error> {
    let (connection, rights) = match admission.accept(stream).await? {
        Arrival::Relay(relay) => return relay.run(&address).await,
        Arrival::Caller { connection, rights, .. } => (connection, rights),
    };
    let mut connection = connection.limit(4 << 20);
    connection.send(&Welcome::Accepted { term: 0 }).await?;
    connection.send(&Rights { credential: 0, ..rights }).await?;
    let (sender, mut receiver) = connection.split::<String, String>();
    loop {
        sender.send(&receiver.recv().await?);
    }
}

fn holding(credential: &Credential) -> Dialer {
    Dialer::knowing(Cluster::default(), &[], Some(credential.clone()))
}

fn link(session: SessionId) -> Purpose {
    Purpose::Link { shard: ShardId(0), session, name: "render".into() }
}

async fn echo(connection: &mut Connection) -> Result<String, Error> {
    connection.send(&"hello").await?;
    connection.recv().await
}

#[tokio::test]
async fn each_role_gets_its_rights_and_only_a_server_may_speak_as_one() {
    let mut studio = Studio::open().await;
    let roles = [
        (Role::Server, Rights::ALL),
        (Role::Admin, Rights::ALL),
        (
            Role::ReadWrite,
            Rights {
                write: true,
                confined_to: None,
                admin: false,
                credential: 0,
                renewals: None,
                scope: Default::default(),
            },
        ),
        (Role::RootSquashed, Rights::confined_to(Identities::all_but_root())),
        (Role::ReadOnly, Rights::READ_ONLY),
    ];
    for (role, rights) in roles {
        let dialer = holding(&studio.issue("someone", role, 1));
        assert_eq!(studio.call(&dialer, link(dialer.new_session())).await.unwrap().0, rights);
        assert_eq!(studio.call(&dialer, Purpose::Admin).await.is_ok(), rights.admin);
        for purpose in [
            Purpose::Heartbeats { to: ShardId(0) },
            Purpose::Peer { from: ShardId(1), to: ShardId(0) },
        ] {
            assert_eq!(studio.call(&dialer, purpose).await.is_ok(), role == Role::Server);
        }
    }
}

#[tokio::test]
async fn nobody_can_link_as_another_session_even_with_the_same_credential() {
    let mut studio = Studio::open().await;
    let farm = studio.issue("farm", Role::ReadWrite, 1);
    let (victim, thief) = (holding(&farm), holding(&farm));
    let refusal = studio.refusal(&thief, link(victim.new_session())).await;
    assert!(refusal.contains("belongs to another client"), "{refusal}");
}

#[tokio::test]
async fn a_missing_expired_foreign_or_revoked_credential_is_told_so() {
    let (mut studio, mut rival) = (Studio::open().await, Studio::open().await);
    let callers = [
        (Dialer::knowing(Cluster::default(), &[], None), "wants a credential"),
        (holding(&studio.issue("old", Role::Admin, -1)), "has expired"),
        (holding(&rival.issue("spy", Role::Admin, 1)), "not issued by this cluster"),
        (holding(&studio.issue("stolen", Role::Admin, 1)), "has been revoked"),
    ];
    studio.authority.revoke("stolen").unwrap();
    studio.admission.review(&studio.authority, clock::wall());
    for (dialer, why) in callers {
        let refusal = studio.refusal(&dialer, Purpose::Survey).await;
        assert!(refusal.contains(why), "{refusal}");
    }
}

#[tokio::test]
async fn a_revoked_credential_cannot_pose_as_a_server() {
    let mut studio = Studio::open().await;
    let stolen = studio.issue("stolen", Role::Server, 1);
    studio.authority.revoke("stolen").unwrap();
    let caller = holding(&studio.issue("farm", Role::ReadWrite, 1));
    let impostor = Studio::behind(studio.authority.clone(), &stolen).await;
    let is_believed = impostor.call(&caller, link(caller.new_session())).await.is_ok();
    assert!(!is_believed, "an impostor is believed");
}

/// This caller trusts our authority, so the refusal has to come from the server.
#[tokio::test]
async fn a_certificate_that_another_authority_signed_is_refused() {
    const BEGIN: &str = "-----BEGIN ";
    let (mut studio, mut rival) = (Studio::open().await, Studio::open().await);
    let [ours, theirs] = [&mut studio, &mut rival].map(|studio| {
        studio
            .authority
            .issue(
                "x",
                (Role::Admin, Identities::all_but_root(), Default::default()),
                Timestamp(i64::MAX),
            )
            .unwrap()
    });
    let mut parts: Vec<_> = theirs.split(BEGIN).collect();
    parts[2] = ours.split(BEGIN).nth(2).unwrap();
    let forger = holding(&Credential::from_pem(&parts.join(BEGIN)).unwrap());
    assert!(studio.call(&forger, Purpose::Survey).await.is_err());
}

#[tokio::test]
async fn a_client_cannot_pose_as_a_server_to_other_clients() {
    let mut studio = Studio::open().await;
    let victim = holding(&studio.issue("victim", Role::ReadWrite, 1));
    let impostor = studio.issue("impostor", Role::Admin, 1);
    let fake = Studio::behind(studio.authority, &impostor).await;
    assert!(fake.call(&victim, Purpose::Survey).await.is_err());
}

#[tokio::test]
async fn revocation_and_expiry_end_the_connections_that_are_open_and_no_others() {
    let mut studio = Studio::open().await;
    let mut connections = Vec::new();
    for (name, hours) in [("stolen", 9), ("brief", 1), ("honest", 9)] {
        let dialer = holding(&studio.issue(name, Role::ReadWrite, hours));
        connections.push(studio.call(&dialer, Purpose::Survey).await.unwrap().1);
    }
    studio.authority.revoke("stolen").unwrap();
    studio.admission.review(&studio.authority, Timestamp(clock::wall().0 + 2 * HOUR));
    for (connection, lives) in connections.iter_mut().zip([false, false, true]) {
        assert_eq!(echo(connection).await.is_ok(), lives);
    }
}

#[tokio::test]
async fn a_relayed_caller_is_judged_by_the_server_at_the_far_end() {
    let mut studio = Studio::open().await;
    let credential = studio.issue("reader", Role::ReadOnly, 1);
    let unreachable = Server { address: "127.0.0.1:1".into(), ..studio.server.clone() };
    let relay = Server { shard: ShardId(1), ..studio.server.clone() };
    let cluster = Cluster { servers: vec![unreachable, relay], ..Cluster::default() };

    let dialer = Dialer::knowing(cluster.clone(), &[], Some(credential));
    let dialled = dialer.dial_for::<(), Rights>(ShardId(0), link(dialer.new_session())).await;
    assert_eq!(dialled.unwrap().1.recv().await.unwrap(), Rights::READ_ONLY);

    let stranger = Dialer::knowing(cluster, &[], None);
    let dialled = stranger.dial(ShardId(0), stranger.new_session(), "stranger").await;
    assert!(matches!(dialled, Err(Error::Refused(_))));
}

#[tokio::test]
async fn a_stranger_cannot_keep_a_relay_open_once_the_far_server_has_hung_up() {
    let studio = Studio::open().await;
    let mut stranger = TcpStream::connect(&studio.server.address).await.unwrap();
    let relay_to_server_0 = [&b"BATS"[..], &WIRE_VERSION.to_le_bytes(), &[0, 0]].concat();
    stranger.write_all(&relay_to_server_0).await.unwrap();
    stranger.read_exact(&mut [0; 8]).await.unwrap();
    let [relay, far_end]: [Task; 2] = std::mem::take(&mut *studio.tasks.lock()).try_into().unwrap();
    far_end.abort();
    let ended = tokio::time::timeout(Duration::from_secs(30), relay).await;
    assert!(ended.is_ok(), "the relay lives on");
}

/// TLS keeps bytes of its own, which somebody has to push out after the sender has gone on.
#[tokio::test]
async fn more_than_the_socket_takes_at_once_arrives_whole() {
    let mut studio = Studio::open().await;
    let dialer = holding(&studio.issue("writer", Role::ReadWrite, 1));
    let connection = studio.call(&dialer, Purpose::Survey).await.unwrap().1;
    let (sender, mut receiver) = connection.split::<String, String>();
    let messages = ["a", "b", "c", "d"].map(|letter| letter.repeat(3 << 20));
    messages.iter().for_each(|message| sender.send(message));
    for message in messages {
        let echoed = tokio::time::timeout(Duration::from_secs(60), receiver.recv()).await;
        assert!(echoed.unwrap().unwrap() == message);
    }
}

#[tokio::test]
async fn an_eavesdropper_reads_nothing() {
    let mut studio = Studio::open().await;
    let dialer = holding(&studio.issue("secret-project", Role::ReadWrite, 1));
    let tap = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let real = std::mem::replace(&mut studio.server.address, tap.local_addr().unwrap().to_string());
    let overheard = tokio::spawn(async move {
        let (mut from_caller, mut to_caller) = tap.accept().await.unwrap().0.into_split();
        let (mut from_server, mut to_server) = TcpStream::connect(real).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_caller).await });
        let mut heard = Vec::new();
        while let Ok(count @ 1..) = from_caller.read_buf(&mut heard).await {
            to_server.write_all(&heard[heard.len() - count..]).await.unwrap();
        }
        String::from_utf8_lossy(&heard).into_owned()
    });
    let mut connection = studio.call(&dialer, link(dialer.new_session())).await.unwrap().1;
    assert_eq!(echo(&mut connection).await.unwrap(), "hello");
    drop(connection);
    let heard = overheard.await.unwrap();
    assert!(["hello", "render", "secret-project"].iter().all(|word| !heard.contains(word)));
}
