//! `baton keepers`: the list of a file system's keepers, and the operator's orders to them.

mod watching;

use anyhow::{Context, ensure};
use baton_server::{KeeperAt, KeeperOrders, Repaired, name_shards, repair_logs};
use serde_json::json;
use watching::describe;
pub use watching::describe_with_logs;

use crate::credential::StoreArg;
use crate::input;
use crate::output::Output;

/// List, add, replace and remove the keepers of a file system
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton keepers list rados://batonfs")]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Show each keeper, by asking it
    #[command(after_help = "Example:\n  baton keepers list rados://batonfs --json")]
    List {
        #[command(flatten)]
        store: StoreArg,
        #[command(flatten)]
        output: Output,
    },
    /// Add keepers that are running, or give listed ones new addresses
    #[command(
        after_help = "The first ones must be on three machines. They raise the level to 18, which \
        needs every server and gateway running this release, and cannot be undone.\n\nExample:\n  \
        baton keepers add rados://batonfs mon-a=10.0.0.21:7440 mon-b=10.0.0.22:7440 mon-c=10.0.0.23:7440"
    )]
    Add {
        #[command(flatten)]
        store: StoreArg,
        /// Each keeper's name, as in its credential, and its address
        #[arg(required = true, value_name = "NAME=HOST[:PORT]", value_parser = keeper_at)]
        keepers: Vec<KeeperAt>,
    },
    /// Have the logs give a keeper up, and take it off the list. It need not be running
    #[command(after_help = "Example:\n  baton keepers remove rados://batonfs mon-a")]
    Remove {
        #[command(flatten)]
        store: StoreArg,
        /// A name from `baton status`
        name: String,
    },
    /// Add a keeper, and then remove another. One that has only lost its disk needs no command
    #[command(
        after_help = "Example:\n  baton keepers replace rados://batonfs mon-a mon-d=10.0.0.24:7440"
    )]
    Replace {
        #[command(flatten)]
        store: StoreArg,
        /// The name of the keeper that leaves
        old: String,
        /// The name and address of a running keeper that takes its place
        #[arg(value_name = "NAME=HOST[:PORT]", value_parser = keeper_at)]
        new: KeeperAt,
    },
    /// After the store has gone back a little, give its logs the records that the keepers still have
    #[command(
        after_help = "Put the newest store back instead, if there is one. This restores only the \
        logs: blocks and directories that the store has lost too give EIO, and `baton fsck` names them.\n\n\
        Example:\n  baton keepers repair rados://batonfs"
    )]
    Repair {
        #[command(flatten)]
        store: StoreArg,
    },
    /// Have the keepers that answer vouch for the store, when too few can by themselves
    #[command(after_help = "It gives no record up; only `baton adopt --discard-newer` does.\n\n\
        Example:\n  baton keepers found rados://batonfs --store-is-current")]
    Found {
        #[command(flatten)]
        store: StoreArg,
        // Lets shards start that too few keepers can vouch for, so there is no gain to measure. It is off because an
        // older copy of the store may then be served, and newer blocks deleted. Give it once the store has been checked.
        // See journal/keeper-process.md.
        /// Confirm that the store is no older copy of itself
        #[arg(long)]
        store_is_current: bool,
    },
}

fn keeper_at(text: &str) -> anyhow::Result<KeeperAt> {
    let (name, address) = text.split_once('=').context("write NAME=HOST:PORT")?;
    Ok(KeeperAt {
        name: input::keeper(name)?,
        address: input::address(&input::or_port::<{ input::KEEPER_PORT }>(address))?,
    })
}

pub async fn run(Args { verb }: Args) -> anyhow::Result<()> {
    let open = async |store: StoreArg| KeeperOrders::open(&store.url()).await;
    match verb {
        Verb::List { store, output } => {
            let keepers = open(store).await?.list().await?;
            output.print(&json!({ "keepers": keepers }), || match keepers.is_empty() {
                true => "It has no keepers. `baton keepers add` gives it some.".into(),
                false => describe(&keepers),
            });
        }
        Verb::Add { store, keepers } => {
            let orders = open(store).await?;
            orders.add(&keepers).await?;
            match &orders.await_logs(&keepers).await?[..] {
                [] => say!("Added. `baton status` shows through which keepers each log commits."),
                idle => say!(
                    "Listed. Nothing runs {}, so they count there only after the next start.",
                    name_shards(idle)
                ),
            }
        }
        Verb::Remove { store, name } => {
            open(store).await?.remove(&name).await?;
            say!("Removed. No log needs {name}, so it may be stopped.");
        }
        Verb::Replace { store, old, new } => {
            let orders = open(store).await?;
            let is_listed = orders.list().await?.iter().any(|it| it.keeper.name == old);
            ensure!(is_listed, "no keeper is named {old:?}; `baton keepers list` shows them");
            orders.add(std::slice::from_ref(&new)).await?;
            if new.name != old {
                // No segment names a keeper that is leaving, so commits would go through the store meanwhile.
                orders.await_logs(std::slice::from_ref(&new)).await?;
                orders.remove(&old).await?;
            }
            say!("Replaced. No log needs the earlier {old}, so it may be stopped.");
        }
        Verb::Repair { store } => {
            let (repaired, revoked) = repair_logs(&store.url()).await?;
            if revoked > 0 {
                say!(
                    "Revoked, since the store has lost them: {revoked} credentials. Issue them anew."
                );
            }
            for Repaired { shard, records } in &repaired {
                say!("Shard {shard} has {records} more records.");
            }
            match repaired.is_empty() {
                true => say!("No log has gone back."),
                false => say!("Repaired. Once the shards serve, run `baton fsck`."),
            }
        }
        Verb::Found { store, store_is_current } => {
            ensure!(
                store_is_current,
                "keepers that have lost their notes cannot tell an older copy of the store from the \
                 store. If it is one, answered changes are lost, and newer blocks deleted. If you know \
                 that it is not, add --store-is-current"
            );
            let reports = open(store).await?.found().await?;
            let founded = reports.iter().filter(|it| it.status.is_some());
            let names = Vec::from_iter(founded.map(|it| it.keeper.name.as_str())).join(", ");
            say!("Founded: {names}. `baton status` says whether a shard still waits.");
        }
    }
    Ok(())
}
