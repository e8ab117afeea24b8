use std::time::Duration;

use baton_protocol::Leases;

/// Make an empty file system in a store
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton format rados://batonfs")]
pub struct Args {
    /// /a/directory, rados://POOL (honours CEPH_CONF) or s3://BUCKET/PREFIX. With
    /// METADATA,data=DATA, file data goes to a second store, the only one that clients need keys to
    url: String,
    // Spares a trial three processes, so there is no gain to measure. It is off because every change then waits for the
    // store, and an older copy of the store may be served. Give it only where that is acceptable. See
    // journal/no-clients-before-keepers.md.
    /// Admit clients although it has no keepers. Changes are then slower, and an older copy of the store may be served
    #[arg(long)]
    without_keepers: bool,
    #[command(flatten)]
    leases: LeaseArgs,
    #[command(flatten)]
    witnesses: WitnessArgs,
}

#[derive(clap::Args)]
pub struct WitnessArgs {
    /// Changes nothing: no answer leaves ahead of the store
    #[arg(long, hide = true, value_parser = ["on", "off"])]
    witnesses: Option<String>,
}

#[derive(clap::Args)]
pub struct LeaseArgs {
    /// The longest that a silent reader can hold up a writer [default: 2s]
    #[arg(long, value_parser = crate::input::read_lease, value_name = "TIME")]
    read_lease: Option<Duration>,
    /// How long a silent writer keeps its unsynced writes and its locks [default: 20s]
    #[arg(long, value_parser = crate::input::write_lease, value_name = "TIME")]
    write_lease: Option<Duration>,
}

impl LeaseArgs {
    pub fn or(&self, otherwise: Leases) -> Leases {
        Leases {
            read: self.read_lease.unwrap_or(otherwise.read),
            write: self.write_lease.unwrap_or(otherwise.write),
        }
    }
}

pub async fn run(Args { url, without_keepers, leases, .. }: Args) -> anyhow::Result<()> {
    baton_server::format(&url, leases.or(Leases::default()), !without_keepers).await?;
    if without_keepers {
        say!("Formatted, without keepers. Next:");
    } else {
        say!("Formatted. It admits no client until it has keepers.");
        say!("Next, start five, or at least three, as `baton keeper --help` says, and:");
        say!("  baton keepers add {url} NAME=HOST:PORT NAME=HOST:PORT NAME=HOST:PORT...");
    }
    say!("  baton server {url} --name NAME --listen HOST:PORT");
    say!("Clients off loopback need: baton credential issue {url} NAME --role root-squashed");
    if baton_store::data_url(&url)? == baton_store::absolute_url(&url)? {
        say!("Clients will hold keys to the metadata too; METADATA,data=DATA keeps it apart.");
    }
    Ok(())
}
