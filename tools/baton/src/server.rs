use std::path::PathBuf;

use baton_net::security::Credential;
use baton_server::credentials::Security;
use baton_server::{Memory, Options, Server};
use bytesize::ByteSize;
use signal_hook::consts::SIGABRT;
use tokio::signal::unix::{SignalKind, signal};

use crate::gateway::LimitArgs;
use crate::metrics::{Endpoint, Watching};

const STATE_DIRECTORY: &str = "STATE_DIRECTORY";

/// Run a metadata server. It keeps no data on its own disk, and may be killed at any time.
/// SIGTERM is gentler: it first hands its work over, which keeps no writer waiting, and
/// the server fails unless the store then has all of its changes
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  baton server rados://batonfs --name mds-a --listen 10.0.0.1:7420"
)]
pub struct Args {
    /// A store that `baton format` has prepared
    url: String,
    /// A server that starts under an earlier one's name takes its place
    #[arg(long)]
    name: String,
    /// Where it takes connections, by default on port 7420
    #[arg(long, value_name = "HOST[:PORT]", value_parser = crate::input::host_to_listen_at::<{ crate::input::SERVER_PORT }>)]
    listen: String,
    /// Where clients and other servers find it, if not at --listen
    #[arg(long, value_name = "HOST:PORT", value_parser = crate::input::address)]
    advertise: Option<String>,
    /// Where it notes how far the logs have come, so as to refuse an older copy of the store
    /// [default: ~/.local/state/baton]
    #[arg(long, env = STATE_DIRECTORY, value_name = "DIR")]
    state_dir: Option<PathBuf>,
    #[command(flatten)]
    trust: TrustArgs,
    /// Changes nothing
    #[arg(long, hide = true)]
    rack: Option<String>,
    /// Memory for directories, for each shard that it runs [default: 1/16 of --memory]
    #[arg(long, value_name = "SIZE", value_parser = crate::input::size)]
    cache: Option<ByteSize>,
    // Keeps the store's keys, with which any data can be destroyed, off the clients. It gains
    // safety, and what it costs the servers was not measured. It is off because all file data then
    // passes through them while there is no gateway. Turn it on wherever a client might be stolen,
    // as the package does. See journal/gateways.md.
    /// Mounts hold no keys to the store: while there is no gateway, the servers carry their blocks.
    /// Give it to all servers or to none
    #[arg(long)]
    keyless: bool,
    /// Memory for hot blocks that it carries [default: 1/64 of --memory]
    #[arg(long, value_name = "SIZE", value_parser = crate::input::size)]
    block_cache: Option<ByteSize>,
    #[command(flatten)]
    gateway: LimitArgs,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    pub watching: Watching,
}

#[derive(clap::Args)]
pub struct TrustArgs {
    // Lets a cluster start whose servers have all lost their disks, so there is no gain to measure. It is off
    // because an older copy of the store is then served, and newer blocks are deleted. Give it for one start.
    // See journal/bugs/U3-store-that-went-back.md.
    /// Confirm that the store is no older copy, if no server is left that has a note of it. For one start only
    #[arg(long, env = "BATON_TRUST_STORE", value_parser = clap::builder::BoolishValueParser::new())]
    pub trust_store: bool,
}

pub fn usual_state_dir() -> PathBuf {
    let at_home = || std::env::home_dir().unwrap_or("/".into()).join(".local/state/baton");
    std::env::var_os(STATE_DIRECTORY).map_or_else(at_home, PathBuf::from)
}

#[derive(clap::Args)]
pub struct SecurityArgs {
    // On loopback this is off, so that a trial needs no credentials. On, it keeps other local users
    // from being administrators, and a request costs a server about 2% more. Turn it on wherever
    // the machine is shared. See journal/security.md and journal/bugs/S12-local-users.md.
    /// Whether callers must use TLS and show a credential. `auto`: unless it listens on loopback
    #[arg(long, env = "BATON_TLS", default_value = "auto")]
    tls: Tls,
    /// For calling other servers; issued with --role server [default: it signs one for itself]
    #[arg(long, value_name = "FILE")]
    credential: Option<PathBuf>,
}

impl SecurityArgs {
    pub fn read(&self) -> anyhow::Result<Security> {
        let credential = self.credential.as_deref().map(Credential::read).transpose()?;
        Ok(Security { tls: (self.tls != Tls::Auto).then_some(self.tls == Tls::On), credential })
    }
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Tls {
    Auto,
    On,
    Off,
}

fn last_words() {
    baton_server::record_last_task();
    // Having a handler must not let the process survive the signal.
    let _ = signal_hook::low_level::emulate_default_handler(SIGABRT);
}

pub fn abort_at_a_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    // A server with a dead thread would still answer heartbeats, and nobody would take over.
    abort_at_a_panic();
    // A panic, a failed allocation and a stack overflow all end in this signal, on the guilty thread.
    // SAFETY: the handler only reads a thread-local without a destructor, uses atomics, and sleeps.
    #[allow(unsafe_code)]
    unsafe { signal_hook::low_level::register(SIGABRT, last_words) }?;

    let Args {
        url,
        name,
        listen,
        advertise,
        state_dir,
        trust,
        rack: _,
        cache,
        keyless,
        block_cache,
        gateway,
        security,
        watching,
    } = args;
    let endpoint = Endpoint::bind(&watching).await?;
    let all = gateway.memory(&[(cache, 16), (cache, 16), (block_cache, 64)]);
    let blocks = gateway.with_cache(gateway.part(block_cache, 64));
    let memory = Memory::for_server(all, gateway.part(cache, 16), blocks)?;
    let security = security.read()?;
    let (state_dir, trusts_store) = (state_dir.unwrap_or_else(usual_state_dir), trust.trust_store);
    let options = Options {
        url,
        name,
        listen,
        advertise,
        memory,
        keyless,
        security,
        state_dir,
        trusts_store,
    };
    let server = Server::start(options).await?;
    endpoint.serve(server.clone());
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::select! {
        why = server.replaced() => return Err(why),
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    server.leave().await
}
