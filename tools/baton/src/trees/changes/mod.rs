//! `baton changes`.

mod comparison;
mod pair;
mod printer;

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use baton_client::{Client, Error};
use baton_protocol::Error as Refusal;
use baton_protocol::snapshot::Snapshot;

use self::comparison::Comparison;
use self::pair::Pair;
use self::printer::{Printer, Style};
use super::jobs::Jobs;
use crate::object::Purpose;
use crate::output::Output;
use crate::target::Target;
use crate::volume::{self, Chosen};

/// List the paths that differ between two snapshots of a volume, without looking at the others
///
/// A line begins with + for a path that is new, - for one that has gone, and M for one whose file or attributes have
/// changed. A rename shows as both. Paths are from the volume's top, and in no particular order.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton changes moana --from @monday --to @tuesday")]
pub struct Args {
    /// Such as moana, or its path in a mount
    volume: String,
    /// The older snapshot
    #[arg(long, value_name = "@SNAPSHOT")]
    from: String,
    /// The newer one [default: the newest]
    #[arg(long, value_name = "@SNAPSHOT")]
    to: Option<String>,
    /// Print only paths, each between ./ and a NUL, for `rsync --from0 --files-from`: only the top of a tree that has gone, and all names of a file
    #[arg(long, short = '0', conflicts_with = "json")]
    null: bool,
    #[command(flatten)]
    jobs: Jobs,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: Args) -> Result<()> {
    let (dialer, volume) = Chosen::find(&args.target, &args.volume, Purpose::ReadTree).await?;
    let client = volume::client_of(&dialer, false)?;
    let outcome = compare(&client, &volume, &args).await;
    outcome.and(client.shutdown().await.map_err(Into::into))
}

fn find<'a>(all: &'a [Snapshot], volume: &Chosen, typed: &str) -> Result<&'a Snapshot> {
    let (of, name) = typed.rsplit_once('@').unwrap_or(("", typed));
    let (of, volume) = (of.trim_matches('/'), &volume.name);
    ensure!(
        of.is_empty() || of.as_bytes() == volume.as_bytes(),
        "{typed} is no snapshot of /{volume}"
    );
    let found = all.iter().find(|it| it.name.as_bytes() == name.as_bytes());
    found.with_context(|| {
        format!("there is no {volume}@{name}; `baton snapshot list {volume}` shows them")
    })
}

async fn compare(client: &Client, volume: &Chosen, args: &Args) -> Result<()> {
    let (all, _) = client.snapshots(volume.id()?).await?;
    let from = find(&all, volume, &args.from)?;
    let to = args.to.as_ref().map_or(Ok(&all[all.len() - 1]), |it| find(&all, volume, it))?;
    ensure!(from.era <= to.era, "@{} is newer than @{}; swap --from and --to", from.name, to.name);
    let style = match (args.output.json, args.null) {
        (true, _) => Style::Json,
        (_, true) => Style::Null,
        _ => Style::Lines,
    };
    let printer = Printer::new(style, &from.name, &to.name);
    let pair = Pair::new(client.clone(), from.era, to.era);
    let comparison = Arc::new(Comparison::new(pair, printer));
    let compared = match from.era == to.era {
        true => Ok(()),
        false => comparison.run(&args.jobs, volume.id()?).await,
    };
    let Err(error) = compared.and_then(|()| comparison.printer.finish()) else { return Ok(()) };
    // A reader such as `head` has had all that it wants.
    if error
        .downcast_ref::<std::io::Error>()
        .is_some_and(|it| it.kind() == std::io::ErrorKind::BrokenPipe)
    {
        return Ok(());
    }
    let (left, _) = client.snapshots(volume.id()?).await?;
    match [from, to].into_iter().find(|it| !left.contains(it)) {
        Some(gone) => bail!("@{} has been deleted meanwhile, so the list is not whole", gone.name),
        None if matches!(
            error.downcast_ref(),
            Some(Error::BadAnswer | Error::Refused(Refusal::Stale))
        ) =>
        {
            Err(error.context("every server must run release 0.3.0 or later"))
        }
        None => Err(error.context("the list is not whole")),
    }
}
