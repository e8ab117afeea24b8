use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use baton_net::security::{Issued, Role};
use baton_net::{AdminClient, Dialer, clock};
use baton_protocol::permission::{Identities, Ids};
use baton_protocol::volume::VolumeReport;
use baton_protocol::{Id, Level, Name, SCOPE_MAX, Scope, Timestamp};
use baton_server::{FileSystem, Roster, credentials};
use baton_store::Store;
use serde_json::json;
use tokio::time::timeout;

use crate::local::Local;
use crate::output::{Output, table};

/// The list must come even when the servers are down.
const NAMING: Duration = Duration::from_secs(5);

/// Issue, revoke and list the credentials that clients and operators show to servers
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton credential issue rados://batonfs farm --role read-write")]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Write a new credential to a file
    #[command(after_help = "Example:\n  baton credential issue rados://batonfs ops --role admin")]
    Issue {
        #[command(flatten)]
        store: StoreArg,
        /// What to revoke it by. Use a name again to renew its credential
        name: String,
        /// read-only, root-squashed, read-write, monitor, admin, server, or keeper, which is for the keeper of
        /// that name, and is neither listed nor revoked and never expires
        #[arg(long)]
        role: Role,
        /// The users that a root-squashed credential may act as, such as 1000-1999,65534 [default: all but root]
        #[arg(long, value_name = "IDS")]
        users: Option<Ids>,
        /// The same for groups
        #[arg(long, value_name = "IDS")]
        groups: Option<Ids>,
        /// The only volumes that it opens, such as moana,shared. The servers must be running [default: the whole file system]
        #[arg(long, alias = "volume", value_name = "NAMES", value_delimiter = ',', value_parser = crate::input::volume)]
        volumes: Vec<Name>,
        #[arg(long, default_value = "1year", value_parser = crate::input::validity)]
        valid_for: Duration,
        /// [default: NAME.pem]
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Have every server refuse a credential within seconds, also on open connections
    #[command(after_help = "Example:\n  baton credential revoke rados://batonfs laptop-17")]
    Revoke {
        #[command(flatten)]
        store: StoreArg,
        /// All credentials with this name, or with @SERIAL just one
        name: String,
    },
    /// Show every credential that has been issued
    #[command(after_help = "Example:\n  baton credential list rados://batonfs")]
    List {
        #[command(flatten)]
        store: StoreArg,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
pub struct StoreArg {
    /// The file system's store, or a directory made by `baton up`
    url: String,
}

impl StoreArg {
    pub fn url(self) -> String {
        let local = Local::find(Path::new(&self.url)).ok().flatten();
        local.map_or(self.url, |local| local.store())
    }

    async fn open(self) -> anyhow::Result<Arc<dyn Store>> {
        FileSystem::open_even_if_damaged(&self.url()).await
    }
}

pub async fn run(Args { verb }: Args) -> anyhow::Result<()> {
    match verb {
        Verb::Issue { store, name, role, users, groups, volumes, valid_for, output } => {
            ensure!(
                volumes.is_empty()
                    || !matches!(role, Role::Admin | Role::Monitor | Role::Server | Role::Keeper),
                "--volumes cannot bind the role {role}; choose read-write, root-squashed or read-only"
            );
            ensure!(
                role == Role::RootSquashed || users.is_none() && groups.is_none(),
                "--users and --groups bind only a credential with --role root-squashed"
            );
            let [users, groups] = [users, groups].map(|it| it.unwrap_or_else(Ids::all_but_root));
            let file = output.unwrap_or_else(|| format!("{name}.pem").into());
            if role == Role::Keeper {
                issue_to_keeper(&FileSystem::open(&store.url()).await?, &name, &file).await?;
            } else {
                let url = store.url();
                ensure!(
                    role != Role::Monitor
                        || FileSystem::open(&url).await?.superblock.level >= Level::L18,
                    "the role monitor needs level 18; add keepers if there are none, and run `baton upgrade`"
                );
                let store = FileSystem::open_even_if_damaged(&url).await?;
                let role = (role, Identities { users, groups }, scope_of(&*store, &volumes).await?);
                issue(&*store, &name, role, valid_for, &file).await?;
                // It is issued even if the store is damaged.
                let _ = baton_server::note_credentials(&url).await;
            }
            say!("Wrote {0}. Keep it secret, and use it with --credential {0}", file.display());
        }
        Verb::Revoke { store, name } => {
            let count = baton_server::revoke(&store.url(), &name).await?;
            say!("Revoked: {count}. If a holder has keys to the store, change those too.");
        }
        Verb::List { store, output } => {
            let store = store.open().await?;
            let authority = credentials::read(&*store).await?;
            let volumes = match authority.scopes().is_empty() {
                true => None,
                false => timeout(NAMING, volumes_of(&*store)).await.ok().and_then(Result::ok),
            };
            let rows = || authority.issued().iter().map(|it| row(it, volumes.as_deref()));
            let objects = authority.issued().iter().zip(rows()).map(|(issued, row)| {
                let [_, name, role, users, groups, volumes, expires, state] = row;
                let serial = issued.serial;
                json!({"serial": serial, "name": name, "role": role, "users": users, "groups": groups,
                    "volumes": volumes, "expires": expires, "state": state})
            });
            let heading =
                ["SERIAL", "NAME", "ROLE", "USERS", "GROUPS", "VOLUMES", "EXPIRES", "STATE"];
            let report = json!({"credentials": objects.collect::<Vec<_>>()});
            output.print(&report, || table(heading, rows()));
        }
    }
    Ok(())
}

/// It has ids, so it does not open a later volume of the same name.
async fn scope_of(store: &dyn Store, names: &[Name]) -> anyhow::Result<Scope> {
    if names.is_empty() {
        return Ok(Scope::Everything);
    }
    ensure!(names.len() <= SCOPE_MAX, "a credential has room for {SCOPE_MAX} volumes");
    let volumes = volumes_of(store).await.context("cannot ask the servers for the volumes")?;
    let id_of = |name: &Name| {
        let volume = volumes.iter().find(|it| it.name.as_bytes() == name.as_bytes());
        volume.map(|it| it.id).with_context(|| crate::volume::unknown(name))
    };
    names.iter().map(id_of).collect::<Result<_, _>>().map(Scope::of)
}

async fn volumes_of(store: &dyn Store) -> anyhow::Result<Vec<VolumeReport>> {
    let servers = Roster::read(store).await?.servers.into_iter().map(|server| server.address);
    let credential = credentials::read(store).await?.for_own_use(AdminClient::NAME)?;
    let dialer = Dialer::connect_with(&Vec::from_iter(servers), Some(credential)).await?;
    Ok(AdminClient::new(&dialer).volumes().await?.0)
}

pub async fn issue(
    store: &dyn Store,
    name: &str,
    (role, identities, scope): (Role, Identities, Scope),
    valid_for: Duration,
    path: &Path,
) -> anyhow::Result<()> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    ensure!(
        (1..=64).contains(&name.len()) && name.bytes().all(plain),
        "{name:?} cannot name a credential: use up to 64 letters, digits, dots and dashes"
    );
    let lifetime = i64::try_from(valid_for.as_nanos()).unwrap_or(i64::MAX);
    let expires = Timestamp(clock::wall().0.saturating_add(lifetime));
    // First, so that no credential is issued that could not be written down.
    let mut file = create(path)?;
    let pem = credentials::update(store, |authority| {
        authority.issue(name, (role, identities.clone(), scope.clone()), expires)
    })
    .await;
    let pem = pem.inspect_err(|_| drop(fs::remove_file(path)))?;
    write!(file, "batonfs credential: {name}, {role}, until {}\n{pem}", date(expires))?;
    Ok(file.sync_all()?)
}

pub async fn issue_to_keeper(
    file_system: &FileSystem,
    name: &str,
    path: &Path,
) -> anyhow::Result<()> {
    let FileSystem { store, identity, .. } = file_system;
    let pem =
        credentials::read(&**store).await?.for_keeper(&crate::input::keeper(name)?, identity)?;
    let mut file = create(path)?;
    write!(file, "batonfs credential: {name}, {}, of {identity}\n{pem}", Role::Keeper)?;
    Ok(file.sync_all()?)
}

fn create(path: &Path) -> anyhow::Result<File> {
    (File::options().write(true).create_new(true).mode(0o600).open(path))
        .with_context(|| format!("cannot create {}; choose another --output", path.display()))
}

/// Without the `volumes` that there are, it shows their ids.
fn row(issued: &Issued, volumes: Option<&[VolumeReport]>) -> [String; 8] {
    let Issued { name, serial, role, identities, expires, revoked, scope } = issued;
    let name_of = |id: &Id| match volumes.map(|all| all.iter().find(|it| it.id == *id)) {
        _ if *id == Id::ROOT => "all".into(),
        Some(volume) => volume.map_or("(removed)".into(), |it| it.name.clone()),
        None => id.to_string(),
    };
    let [users, groups] = [&identities.users, &identities.groups].map(|ids| match role {
        Role::RootSquashed if *ids == Ids::all_but_root() => "not root".into(),
        Role::RootSquashed => ids.to_string(),
        _ => "any".into(),
    });
    let state = match revoked {
        true => "revoked",
        false if *expires < clock::wall() => "expired",
        false => "valid",
    };
    [
        serial.to_string(),
        name.clone(),
        role.to_string(),
        users,
        groups,
        Vec::from_iter(scope.tops().iter().map(name_of)).join(","),
        date(*expires),
        state.into(),
    ]
}

fn date(Timestamp(nanoseconds): Timestamp) -> String {
    let time = UNIX_EPOCH + Duration::from_nanos(nanoseconds.max(0) as u64);
    humantime::format_rfc3339_seconds(time).to_string()
}
