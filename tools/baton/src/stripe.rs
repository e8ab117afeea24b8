//! `baton stripe`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use baton_bench::print::line;
use baton_client::{Client, Error};
use baton_protocol::stripes::{POLICY, POLICY_BYTES_MAX, Policy};
use baton_protocol::{AttrChange, Error as Refusal, Id, NameHash, XattrMode};
use serde_json::json;

use crate::events::has_level;
use crate::object::{Object, Purpose};
use crate::output::Output;
use crate::target::Target;
use crate::trees::jobs::{Jobs, Work};
use crate::volume;

/// Have several servers share each new directory of certain names
///
/// One server takes about 2,500 tasks a second in one directory. Name those that a whole job writes into, once for a
/// show. It applies to directories that are made below PATH from now on. Without options, it shows the policy.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton stripe /moana --names frames,logs")]
pub struct Args {
    /// From the file system's root, or inside one of this machine's mounts
    path: String,
    /// The names of those directories. Each may have one `*`
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    names: Vec<String>,
    /// How many stripes each has: 2, 4, 8 or 16
    #[arg(long, value_name = "N", default_value_t = 8, requires = "names")]
    stripes: u8,
    /// Stripe no new directory. Those that are striped stay so
    #[arg(long, conflicts_with_all = ["names", "stripes"])]
    off: bool,
    #[command(flatten)]
    jobs: Jobs,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

fn policy_of(stripes: u8, names: &[String]) -> Result<Policy> {
    ensure!(Policy::COUNTS.contains(&stripes), "--stripes must be 2, 4, 8 or 16");
    let names = names.iter().map(|it| it.trim().trim_end_matches('/').to_owned()).collect();
    let policy = Policy { stripes, names };
    ensure!(
        Policy::parse(policy.to_string().as_bytes()).as_ref() == Some(&policy),
        "--names takes names of directories, each with no `/` and at most one `*`, and about \
         {POLICY_BYTES_MAX} bytes in all"
    );
    Ok(policy)
}

pub async fn run(Args { path, names, stripes, off, jobs, target, output }: Args) -> Result<()> {
    let wanted = (!names.is_empty()).then(|| policy_of(stripes, &names)).transpose()?;
    let (dialer, object) = Object::find(&target, &path, Purpose::Any).await?;
    let (top, path, changes) = (object.existing()?.id, object.shown(), off || wanted.is_some());
    ensure!(top.is_directory(), "{path} is not a directory");
    // A shard tells its level of any volume, also of one that it does not know.
    let volume = top.volume().unwrap_or(Id::of_volume(1));
    ensure!(
        wanted.is_none() || has_level(&dialer, volume).await?,
        "stripes need level 18; run `baton upgrade`"
    );
    // The servers judge the credential.
    let client = volume::client_of(&dialer, false)?;
    let work = Arc::new(Marking { client: client.clone(), policy: wanted, marked: 0.into() });
    let policy = async {
        if changes {
            jobs.run(&work, Step::Mark(top)).await?;
        }
        anyhow::Ok(Policy::of(&client.getattr(top).await?.value))
    };
    let policy = policy.await;
    client.shutdown().await?;
    let (policy, marked) = (policy?, work.marked.load(Relaxed));
    let report = json!({
        "path": path,
        "names": policy.as_ref().map(|it| &it.names),
        "stripes": policy.as_ref().map(|it| it.stripes),
        "directories_changed": marked,
    });
    let path = line(&path);
    output.print(&report, || match &policy {
        Some(Policy { stripes, names }) => format!(
            "Each new directory below {path} that is called {} gets {stripes} stripes.",
            names.join(" or ")
        ),
        None => format!("No new directory in {path} is striped."),
    });
    Ok(())
}

/// Gives the policy to the directories that are too old to have inherited it. Each has it before it is listed, so
/// none that is made meanwhile is missed.
struct Marking {
    client: Client,
    policy: Option<Policy>,
    marked: AtomicU64,
}

enum Step {
    Mark(Id),
    List(Id, NameHash),
}

impl Marking {
    async fn take(&self, step: Step) -> baton_client::Result<Vec<Step>> {
        match step {
            Step::Mark(dir) => {
                if Policy::of(&self.client.getattr(dir).await?.value) != self.policy {
                    let value = self.policy.as_ref().map(|it| it.to_string().into());
                    let xattr = Some((POLICY.into(), value, XattrMode::Any));
                    self.client.setattr(dir, AttrChange { xattr, ..AttrChange::default() }).await?;
                    self.marked.fetch_add(1, Relaxed);
                }
                Ok(vec![Step::List(dir, NameHash::default())])
            }
            Step::List(dir, after) => {
                let scanned = self.client.scan(dir, after).await?;
                let rest = scanned.goes_on_after().map(|after| Step::List(dir, after));
                let below = scanned.found.iter().map(|it| it.entry.id).filter(Id::is_directory);
                Ok(rest.into_iter().chain(below.map(Step::Mark)).collect())
            }
        }
    }
}

impl Work for Marking {
    type Job = Step;

    async fn work(&self, step: Step) -> Result<Vec<Step>> {
        match self.take(step).await {
            Err(Error::Refused(Refusal::Stale)) => Ok(Vec::new()),
            steps => steps.context("cannot set the policy everywhere; run this again"),
        }
    }

    fn progress(&self) -> (u64, String) {
        (self.marked.load(Relaxed), "directories changed".into())
    }
}
