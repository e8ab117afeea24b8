//! `baton fsck`: checks a running file system, and changes nothing.
//!
//! The tree may change under it, which looks like damage. So whatever it finds it looks for again,
//! and reports only what was the same every time, in something that did not change meanwhile.

mod ownership;
mod pages;
mod tree;
mod volumes;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_net::Dialer;
use baton_net::admin::ClusterProblem;
use baton_net::problems::Kind;
use baton_protocol::codec::unseal;
use baton_protocol::{Entry, Identity, Timestamp};
use baton_store::{Owner, Store, StoreOp, StoreReply, StoreResult};
use rustc_hash::FxHashMap;
use serde::Serialize;

use self::tree::{Found, Links, Tree};
use crate::output::{self, Output, bytes, count};
use crate::target::Target;
use crate::walk::{Named, walk};

const PASSES: usize = 3;
const OWNERSHIP_PASSES: usize = 5;
/// Far longer than a move leaves a subtree without an owner.
const OWNERSHIP_GAP: Duration = Duration::from_millis(300);

/// Check names, link counts, ownership, blocks and the usage of volumes, while the file system is in use
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton fsck --deep --cluster 10.0.0.1:7420")]
pub struct Args {
    // Finds damage in the middle of a block too. It is off because it reads all of the file
    // system's data, at a cost that was not measured. Turn it on after a restore, or when a store
    // is in doubt. See journal/operator-tools.md.
    /// Read every byte of every block, and not only its end
    #[arg(long)]
    deep: bool,
    /// The servers' store, needed only where it keeps metadata apart from data
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Fault {
    Ownership,
    DamagedObject,
    Unreadable,
    DanglingName,
    Nameless,
    Mismatch,
    WrongParent,
    LinkCount,
    BadLayout,
    MissingBlock,
    DamagedBlock,
    Usage,
}

#[derive(Clone, Debug, Serialize)]
struct Problem {
    fault: Fault,
    /// An id, or a key of the store.
    subject: String,
    path: Option<String>,
    detail: String,
    /// The subject's ctime, where a change to it could explain the problem.
    #[serde(skip)]
    changed: Timestamp,
}

impl Problem {
    fn about(fault: Fault, subject: impl ToString, detail: String) -> Problem {
        Problem { fault, subject: subject.to_string(), path: None, detail, changed: Timestamp(0) }
    }
}

/// Keeps those problems that the last pass found too, if there was one.
fn confirm(problems: &mut Vec<Problem>, last: Option<&[Problem]>) {
    let key = |problem: &Problem| {
        (problem.fault, problem.subject.clone(), problem.detail.clone(), problem.changed)
    };
    let last: Option<BTreeSet<_>> = last.map(|last| last.iter().map(key).collect());
    problems.retain(|problem| last.as_ref().is_none_or(|last| last.contains(&key(problem))));
}

#[derive(Clone, Copy, Default, Serialize)]
struct Counts {
    subtrees: u64,
    directories: u64,
    files: u64,
    bytes: u64,
    blocks: u64,
    /// Pages, log records and checkpoints.
    objects: u64,
}

#[derive(Serialize)]
struct Report {
    sound: bool,
    #[serde(flatten)]
    counts: Counts,
    problems: Vec<Problem>,
}

pub async fn run(Args { deep, store, target, output }: Args) -> Result<()> {
    let dialer = &target.connect().await?;
    let (store, has_metadata) = open(dialer, store).await?;
    let scope = Scope { store: &*store, has_metadata, deep, has_names: true };
    let stopped = stopped_shards(dialer).await?;
    let (subtrees, problems) =
        if stopped.is_empty() { check_ownership(dialer).await? } else { (0, Vec::new()) };
    // No walk gets through a subtree that has no owner, or means much where it has two.
    let (counts, mut problems) = match problems.is_empty() {
        true => check_contents(dialer, Scope { has_names: stopped.is_empty(), ..scope }).await?,
        false => (Counts::default(), problems),
    };
    problems.retain(|found| stopped.iter().all(|it| it.subject != found.subject));
    problems.extend(stopped);
    // The walk has made the shards look for the heads that they had not cached.
    for ClusterProblem { problem, .. } in dialer.status().await?.problems {
        let is_known = problems.iter().any(|known| known.subject == problem.subject);
        if problem.kind == Kind::Damaged && problem.subject.starts_with("dir/") && !is_known {
            problems.push(Problem::about(Fault::DamagedObject, problem.subject, problem.detail));
        }
    }
    problems.sort_by(|a, b| (a.fault, &a.path, &a.subject).cmp(&(b.fault, &b.path, &b.subject)));
    let report =
        Report { sound: problems.is_empty(), counts: Counts { subtrees, ..counts }, problems };
    output.print(&report, || in_words(&report));
    let found = report.problems.len();
    ensure!(report.sound, "problems found: {found}; operations.md says what to do about each");
    Ok(())
}

/// What keeps shards from starting. Such a shard answers nothing.
async fn stopped_shards(dialer: &Dialer) -> Result<Vec<Problem>> {
    let (status, mut problems) = (dialer.status().await?, Vec::new());
    if let Some(newer) = status.problems.iter().find(|it| it.problem.kind == Kind::Newer) {
        anyhow::bail!("{}", newer.problem);
    }
    for shard in dialer.cluster().servers.iter().map(|server| server.shard) {
        let mut running = status.servers.iter().flat_map(|server| &server.shards);
        let number = shard.to_string();
        let is_its_own = |key: &str| match Vec::from_iter(key.split('/'))[..] {
            ["shard" | "log" | "snap", of, ..] => of == number,
            _ => false,
        };
        let mut reported = status.problems.iter().map(|it| &it.problem);
        if !running.any(|it| it.id == shard && it.serving)
            && let Some(it) =
                reported.find(|it| it.kind == Kind::Damaged && is_its_own(&it.subject))
        {
            let detail =
                format!("{}. So shard {shard} cannot start, and no names were checked", it.detail);
            problems.push(Problem::about(Fault::DamagedObject, &it.subject, detail));
        }
    }
    Ok(problems)
}

/// Unlike other commands it takes a store whose own few objects are damaged, to report that. Also
/// returns whether it has the metadata: a data store may have pages left from when it had.
async fn open(dialer: &Dialer, url: Option<String>) -> Result<(Arc<dyn Store>, bool)> {
    let cluster = dialer.cluster();
    let (ours, url) = (&cluster.identity, url.as_ref().unwrap_or(&cluster.data_url));
    let (store, sites) = baton_store::locate(url).await?;
    let owner = match get(&*store, Owner::KEY).await? {
        StoreReply::Found { body, .. } => unseal::<Owner>(Owner::KEY, &body).ok(),
        _ => None,
    };
    let found = Identity { id: owner.map_or(ours.id, |owner| owner.id), sites };
    let is_data_alone = found.sites.metadata == ours.sites.data;
    ensure!(
        found == *ours
            || is_data_alone && found.id == ours.id && found.sites.data == ours.sites.data,
        "the servers run {ours}, but here {url} leads to {found}; check the URL, and this \
         machine's CEPH_CONF, AWS_ENDPOINT or disks"
    );
    Ok((store, found == *ours))
}

/// Fails on an object of a later level, of which this release cannot say whether it is sound.
async fn get(store: &dyn Store, key: &str) -> StoreResult {
    baton_server::unless_newer(key, store.execute(StoreOp::Get { key: key.into() }).await?)
}

async fn check_ownership(dialer: &Dialer) -> Result<(u64, Vec<Problem>)> {
    let (subtrees, mut problems) = ownership::check(dialer).await?;
    for _ in 1..OWNERSHIP_PASSES {
        if !problems.is_empty() {
            tokio::time::sleep(OWNERSHIP_GAP).await;
            confirm(&mut problems, Some(&ownership::check(dialer).await?.1));
        }
    }
    Ok((subtrees, problems))
}

/// What can be checked.
#[derive(Clone, Copy)]
struct Scope<'a> {
    store: &'a dyn Store,
    has_metadata: bool,
    /// Every shard answers.
    has_names: bool,
    deep: bool,
}

async fn check_contents(dialer: &Dialer, scope: Scope<'_>) -> Result<(Counts, Vec<Problem>)> {
    let Scope { store, has_metadata, has_names, deep } = scope;
    let (mut counts, mut confirmed) = (Counts::default(), None::<Vec<Problem>>);
    let mut miscounted = FxHashMap::<_, Links>::default();
    let mut places = FxHashMap::default();
    for pass in 0..PASSES {
        let again = if pass == 0 { "names checked" } else { "names checked again" };
        let suspects = RefCell::new(miscounted.keys().map(|ino| (*ino, None)).collect());
        let tree = Tree {
            store,
            deep,
            progress: output::counter(again),
            suspects,
            found: RefCell::default(),
        };
        if has_names {
            walk(dialer, Named::top(Entry::ROOT), &tree).await?;
        }
        tree.progress.finish_and_clear();
        match (has_metadata, has_names) {
            (true, true) => pages::check(dialer, &tree).await?,
            (true, false) => drop(pages::read_all(&tree).await?),
            // Only the pages tell of a directory that has been moved out of the walk's way.
            (false, _) if pass + 1 == PASSES => tree.excuse_missed_names(dialer).await?,
            (false, _) => {}
        }
        let found = tree.found.into_inner();

        let Found { mut problems, mut links, unreadable, volumes, .. } = found;
        if has_names && unreadable.is_empty() {
            problems.extend(volumes.check(dialer).await?);
        }
        confirm(&mut problems, confirmed.as_deref());
        links.retain(|ino, links| {
            links.seen != links.recorded && (pass == 0 || miscounted.get(ino) == Some(links))
        });
        (counts, miscounted, places) = (found.counts, links, tree.suspects.into_inner());
        if confirmed.insert(problems).is_empty() && miscounted.is_empty() {
            break;
        }
    }
    let mut problems = confirmed.unwrap_or_default();
    for (ino, Links { recorded, seen, .. }) in miscounted {
        let (id, path) = places.remove(&ino).flatten().expect("a later pass met it, as a suspect");
        let detail = format!("its link count is {recorded}, and should be {seen}");
        problems.push(Problem { path: Some(path), ..Problem::about(Fault::LinkCount, id, detail) });
    }
    Ok((counts, problems))
}

fn in_words(Report { sound, counts, problems }: &Report) -> String {
    let lines = problems.iter().map(|Problem { subject, path, detail, .. }| {
        format!("{}: {detail}\n", path.as_ref().unwrap_or(subject).escape_debug())
    });
    let subtrees = count(counts.subtrees, "subtree", "subtrees");
    let directories = count(counts.directories, "directory", "directories");
    let files = count(counts.files, "file", "files");
    let blocks = count(counts.blocks, "block", "blocks");
    let objects = count(counts.objects, "object", "objects");
    format!(
        "{}Checked {subtrees}, {directories}, {files} ({}), {blocks} and {objects} of metadata.{}",
        lines.collect::<String>(),
        bytes(counts.bytes),
        match (sound, counts.objects) {
            (true, 0) =>
                " What was checked is sound; to check the metadata's store too, add --store.",
            (true, _) => " All is sound.",
            (false, _) => "",
        }
    )
}
