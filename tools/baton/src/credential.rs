use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use baton_net::clock;
use baton_net::security::{Issued, Role};
use baton_protocol::Timestamp;
use baton_protocol::permission::{Identities, Ids};
use baton_server::{FileSystem, credentials};
use baton_store::Store;
use serde_json::json;

use crate::local::Local;
use crate::output::{Output, table};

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
        /// read-only, root-squashed, read-write, admin or server
        #[arg(long)]
        role: Role,
        /// The users that a root-squashed credential may act as, such as 1000-1999,65534 [default: all but root]
        #[arg(long, value_name = "IDS")]
        users: Option<Ids>,
        /// The same for groups
        #[arg(long, value_name = "IDS")]
        groups: Option<Ids>,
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
struct StoreArg {
    /// The file system's store, or a directory made by `baton up`
    url: String,
}

impl StoreArg {
    async fn open(self) -> anyhow::Result<Arc<dyn Store>> {
        let local = Local::find(Path::new(&self.url)).ok().flatten();
        FileSystem::open_even_if_damaged(&local.map_or(self.url, |local| local.store())).await
    }
}

pub async fn run(Args { verb }: Args) -> anyhow::Result<()> {
    match verb {
        Verb::Issue { store, name, role, users, groups, valid_for, output } => {
            ensure!(
                role == Role::RootSquashed || users.is_none() && groups.is_none(),
                "--users and --groups bind only a credential with --role root-squashed"
            );
            let [users, groups] = [users, groups].map(|it| it.unwrap_or_else(Ids::all_but_root));
            let role = (role, Identities { users, groups });
            let file = output.unwrap_or_else(|| format!("{name}.pem").into());
            issue(&*store.open().await?, &name, role, valid_for, &file).await?;
            say!("Wrote {0}. Keep it secret, and use it with --credential {0}", file.display());
        }
        Verb::Revoke { store, name } => {
            let store = store.open().await?;
            let count = credentials::update(&*store, |authority| authority.revoke(&name)).await?;
            say!("Revoked: {count}. If a holder has keys to the store, change those too.");
        }
        Verb::List { store, output } => {
            let authority = credentials::read(&*store.open().await?).await?;
            let rows = || authority.issued().iter().map(row);
            let objects = authority.issued().iter().zip(rows()).map(|(issued, row)| {
                let [_, name, role, users, groups, expires, state] = row;
                let serial = issued.serial;
                json!({"serial": serial, "name": name, "role": role, "users": users, "groups": groups,
                    "expires": expires, "state": state})
            });
            let heading = ["SERIAL", "NAME", "ROLE", "USERS", "GROUPS", "EXPIRES", "STATE"];
            let report = json!({"credentials": objects.collect::<Vec<_>>()});
            output.print(&report, || table(heading, rows()));
        }
    }
    Ok(())
}

pub async fn issue(
    store: &dyn Store,
    name: &str,
    (role, identities): (Role, Identities),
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
    let mut file = (File::options().write(true).create_new(true).mode(0o600).open(path))
        .with_context(|| format!("cannot create {}; choose another --output", path.display()))?;
    let pem = credentials::update(store, |authority| {
        authority.issue(name, (role, identities.clone()), expires)
    })
    .await;
    let pem = pem.inspect_err(|_| drop(fs::remove_file(path)))?;
    write!(file, "batonfs credential: {name}, {role}, until {}\n{pem}", date(expires))?;
    Ok(file.sync_all()?)
}

fn row(issued: &Issued) -> [String; 7] {
    let Issued { name, serial, role, identities, expires, revoked } = issued;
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
        date(*expires),
        state.into(),
    ]
}

fn date(Timestamp(nanoseconds): Timestamp) -> String {
    let time = UNIX_EPOCH + Duration::from_nanos(nanoseconds.max(0) as u64);
    humantime::format_rfc3339_seconds(time).to_string()
}
