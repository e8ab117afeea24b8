use baton_server::{FileSystem, GatewayOptions, GatewayProcess, Memory, Roster};
use bytesize::ByteSize;
use tokio::signal::unix::{SignalKind, signal};

use crate::metrics::{Endpoint, Watching};
use crate::server::SecurityArgs;

/// Run a gateway, which carries file data for mounts, so that they need no keys to the store.
/// It keeps nothing, and may be killed at any time
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton gateway rados://batonfs --listen 10.0.0.9:7430")]
pub struct Args {
    /// The store, as the servers are given it
    url: String,
    /// Where it takes connections, by default on port 7430
    #[arg(long, value_name = "HOST[:PORT]", value_parser = crate::input::host_to_listen_at::<{ crate::input::GATEWAY_PORT }>, required_unless_present = "forget")]
    listen: Option<String>,
    /// Where mounts find it, if not at --listen
    #[arg(long, value_name = "HOST:PORT", value_parser = crate::input::address)]
    advertise: Option<String>,
    /// A gateway that starts under an earlier one's name takes its place [default: its address]
    #[arg(long)]
    name: Option<String>,
    /// Memory for hot blocks [default: a sixteenth of --memory]
    #[arg(long, value_name = "SIZE", value_parser = crate::input::size)]
    cache: Option<ByteSize>,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    pub watching: Watching,
    /// Run nothing, and take this gateway off the cluster's list
    #[arg(long, value_name = "NAME", conflicts_with = "listen")]
    forget: Option<String>,
}

/// What clients can make a gateway hold. Servers have these too, since each has a gateway inside.
#[derive(clap::Args)]
pub struct LimitArgs {
    /// The most memory that the process takes, whatever clients do. The caches and buffers are parts
    /// of it, and the other limits follow from what they leave [default: 16GiB, and more if they are larger]
    #[arg(long, env = "BATON_MEMORY", value_name = "SIZE", value_parser = crate::input::size)]
    memory: Option<ByteSize>,
    /// Memory for blocks on their way. One credential gets three quarters of it at most [default: 1/32 of --memory]
    #[arg(long, env = "BATON_BLOCK_BUFFERS", value_name = "SIZE", value_parser = crate::input::size)]
    block_buffers: Option<ByteSize>,
    /// Uploads wait while one session has this much that is not known to be committed
    #[arg(
        long,
        env = "BATON_UNCOMMITTED_PER_SESSION",
        default_value = "2GiB",
        value_name = "SIZE", value_parser = crate::input::size
    )]
    uncommitted_per_session: ByteSize,
    /// The same for all the sessions of one credential
    #[arg(
        long,
        env = "BATON_UNCOMMITTED_PER_CREDENTIAL",
        default_value = "64GiB",
        value_name = "SIZE", value_parser = crate::input::size
    )]
    uncommitted_per_credential: ByteSize,
}

const MEMORY: u64 = 16 << 30;

impl LimitArgs {
    /// The size that was given, or else this part of the memory.
    pub fn part(&self, given: Option<ByteSize>, part: u64) -> u64 {
        given.map_or(self.memory.map_or(MEMORY, |it| it.as_u64()) / part, |it| it.as_u64())
    }

    /// Unless it was given, it grows by whatever the caches and buffers take beyond their defaults.
    /// Each of `caches` is a size, and the part of the memory that it is by default.
    pub fn memory(&self, caches: &[(Option<ByteSize>, u64)]) -> u64 {
        let buffers = [(self.block_buffers, 32); 2];
        let beyond = |&(given, part)| self.part(given, part).saturating_sub(MEMORY / part);
        let grown = MEMORY + caches.iter().chain(&buffers).map(beyond).sum::<u64>();
        self.memory.map_or(grown, |it| it.as_u64())
    }

    pub fn with_cache(&self, cache: u64) -> baton_server::GatewayLimits {
        baton_server::GatewayLimits {
            cache,
            buffers: self.part(self.block_buffers, 32),
            uncommitted_per_session: self.uncommitted_per_session.as_u64(),
            uncommitted_per_credential: self.uncommitted_per_credential.as_u64(),
        }
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let Args { url, listen, advertise, name, cache, limits, security, watching, forget } = args;
    let Some(listen) = listen else {
        let (name, store) =
            (forget.unwrap_or_default(), FileSystem::open_even_if_damaged(&url).await?);
        let is_known = Roster::read(&*store).await?.gateways.iter().any(|it| it.name == name);
        anyhow::ensure!(is_known, "no gateway is named {name:?}; `baton status` shows them");
        let forget = |roster: &mut Roster| {
            roster.gateways.retain(|gateway| gateway.name != name);
            Ok(())
        };
        Roster::update(&*store, forget).await?;
        say!("Forgotten. Mounts will know within a minute.");
        return Ok(());
    };
    let endpoint = Endpoint::bind(&watching).await?;
    let blocks = limits.with_cache(limits.part(cache, 16));
    let memory = Memory::for_gateway(limits.memory(&[(cache, 16)]), blocks)?;
    let security = security.read()?;
    let options = GatewayOptions { url, name, listen, advertise, memory, security };
    let gateway = GatewayProcess::start(options).await?;
    endpoint.serve(gateway.clone());
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::select! {
        why = gateway.replaced() => Err(why),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}
