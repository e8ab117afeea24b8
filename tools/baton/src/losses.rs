//! `baton losses`, and the end of it that runs in each mount.
//!
//! The command asks the mount's process, by a socket in the abstract namespace, and touches the
//! mount itself only to follow a link. The process knows its own losses, and asks the servers about those of other mounts, dead or alive.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use baton_client::{Client, Options, RealHost, RecordedLosses, Unstored};
use baton_fuse::Identity;
use baton_mount::AllLostLocks;
use baton_net::admin::ClusterProblem;
use baton_net::problems::Kind;
use baton_net::{AdminClient, Dialer, clock};
use baton_protocol::Ino;
use baton_protocol::{Certainty, LossReport, Tick};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::{sleep, timeout};

use crate::landing::Landing;
use crate::lost_locks::{self, Row};
use crate::mounts::{self, Mount};
use crate::output::{self, Output};
use crate::reach::{self, Reach};

const QUESTION_BYTES_MAX: u64 = 64 << 10;
const QUESTION_PATIENCE: Duration = Duration::from_secs(5);
/// A silent writer holds a path up for a read lease.
const SERVERS_PATIENCE: Duration = Duration::from_secs(5);
const HOLDS_PATIENCE: Duration = Duration::from_secs(25);
/// After this, the mount tells of its own losses without their paths.
const PATHS_PATIENCE: Duration = Duration::from_secs(20);
/// A report must come even when some servers are down.
const LEAVING: Duration = Duration::from_millis(500);
/// For so long after a question has met no answer, a process that replaces the mount's may yet begin to listen.
const HEIR_PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);
/// In the `why` of a file, before the reason.
const NOT_ACKNOWLEDGED: &str = "; not acknowledged: ";

/// List the files that lack a write which some mount has lost, or that this one is keeping for want of room,
/// and the lost locks that stop processes here
#[derive(clap::Args)]
#[command(after_help = "Examples:
  baton losses /film
  baton losses /film/shows/a/render.log --acknowledge")]
pub struct Args {
    /// The mount point, or a file or directory in the mount
    path: PathBuf,
    /// Accept the files as they are, so that their lost writes fail no more syncs and renames.
    /// Writes that are being kept stay so. A lost lock then stops only its holders and their children
    #[arg(long)]
    acknowledge: bool,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize, Deserialize)]
struct Question {
    /// From the root of the file system, in bytes because a name need not be text.
    below: Vec<u8>,
    /// The part of that which is a guess, and the inode that it must lead to: without one, to the mount's top.
    start: Option<(Vec<u8>, Option<Ino>)>,
    acknowledge: bool,
    /// It is about other mounts, and not about this one.
    of_others: bool,
    /// It is about lost locks, and not about writes.
    #[serde(default)]
    of_locks: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Subject {
    OwnWrites,
    OthersWrites,
    Locks,
}

#[derive(Serialize, Deserialize)]
pub struct File {
    path: Option<String>,
    id: String,
    bytes: u64,
    state: State,
    why: String,
    /// Unless it is the one that was asked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    mount: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Lost,
    Acknowledged,
    Kept,
    /// The mount does not answer, and may have writes that it has not stored.
    Silent,
    /// It has died or expired, and may have had some.
    Doubtful,
    /// This stands for no file, but for those that could not be listed.
    Unknown,
}

/// The mount's process has met a symbolic link, or does not find the directory where Linux last saw it.
#[derive(Debug)]
struct UnclearPath(PathBuf);

impl std::fmt::Display for UnclearPath {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let path = self.0.display();
        write!(f, "cannot tell what {path} leads to; give its path from the host's own mount point")
    }
}

/// Nobody listens for the mount, or its process has hung up.
#[derive(Clone, Copy, Debug)]
struct NoAnswer(&'static str);

impl std::fmt::Display for NoAnswer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.0)
    }
}

pub async fn run(Args { path, acknowledge, output }: Args) -> anyhow::Result<()> {
    match report(path.clone(), acknowledge, &output).await {
        Err(error) if error.is::<UnclearPath>() => {
            let followed = timeout(PATHS_PATIENCE, tokio::fs::canonicalize(path)).await;
            report(followed.ok().and_then(Result::ok).ok_or(error)?, acknowledge, &output).await
        }
        Err(error) if error.is::<NoAnswer>() && lies_in_a_dead_mount(&path).await => {
            anyhow::bail!(
                "the mount is dead, since its process has ended; mount again, and then ask"
            )
        }
        outcome => outcome,
    }
}

/// One that is frozen holds the question up, and is not dead.
async fn lies_in_a_dead_mount(path: &Path) -> bool {
    let Ok(Some(Landing { mount, .. })) = Landing::of(path) else { return false };
    let look = tokio::task::spawn_blocking(move || baton_fuse::is_dead(mount.point()));
    matches!(timeout(QUESTION_PATIENCE, look).await, Ok(Ok(true)))
}

async fn report(path: PathBuf, acknowledge: bool, output: &Output) -> anyhow::Result<()> {
    let locks = ask_about(&path, acknowledge, Subject::Locks, |it: &mut Row| &mut it.path).await?;
    let files = if acknowledge { accept(&path).await? } else { ask(&path, false).await? };
    let others =
        ask_about(&path, acknowledge, Subject::OthersWrites, |it: &mut File| &mut it.path).await?;
    let report = serde_json::json!({ "files": files, "others": others, "locks": locks });
    let files = Vec::from_iter(files.into_iter().chain(others));
    if files.is_empty() && locks.is_empty() {
        reach::check_that_it_exists(&path, PATHS_PATIENCE).await?;
    }
    output.print(&report, || describe(&files) + &lost_locks::describe(&locks));
    match files.iter().find_map(|it| it.why.split_once(NOT_ACKNOWLEDGED)) {
        Some((_, why)) => anyhow::bail!("not all losses were acknowledged: {why}"),
        None => Ok(()),
    }
}

/// Linux keeps the failure of a mapping's write-back for every descriptor that is opened before some
/// `syncfs` has reported it. So we make that call, unless it is due to a loss that is not accepted.
async fn accept(path: &Path) -> anyhow::Result<Vec<File>> {
    let Some(point) = Landing::of(path)?.map(|it| it.mount.point().to_owned()) else {
        return ask(path, true).await;
    };
    let sync = || _ = std::fs::File::open(&point).map(rustix::fs::syncfs);
    if mounts::at(path).is_some() {
        // It also brings to light the lost stores that have not been written back.
        ask(path, false).await?;
        sync();
        return ask(path, true).await;
    }
    let files = ask(path, true).await?;
    let is_lost = |file: &File| file.state == State::Lost;
    if !files.is_empty() && !ask(&point, false).await?.iter().any(is_lost) {
        sync();
    }
    Ok(files)
}

/// The names of a mount's files whose writes it is keeping, and of those whose writes it has lost.
pub async fn kept_and_lost(mountpoint: &Path) -> anyhow::Result<[Vec<String>; 2]> {
    let files =
        ask_once(mountpoint, false, Subject::OwnWrites, |it: &mut File| &mut it.path).await?;
    let name = |file: &File| file.path.clone().unwrap_or_else(|| file.id.clone());
    Ok([State::Kept, State::Lost]
        .map(|state| files.iter().filter(|it| it.state == state).map(name).collect()))
}

async fn ask(path: &Path, acknowledge: bool) -> anyhow::Result<Vec<File>> {
    ask_about(path, acknowledge, Subject::OwnWrites, |it: &mut File| &mut it.path).await
}

/// A process that is being replaced leaves its questions unanswered, so they are put again to its heir.
async fn ask_about<T: DeserializeOwned>(
    path: &Path,
    acknowledge: bool,
    subject: Subject,
    path_of: fn(&mut T) -> &mut Option<String>,
) -> anyhow::Result<Vec<T>> {
    let mut first_failure = None;
    loop {
        match ask_once(path, acknowledge, subject, path_of).await {
            Err(error)
                if error.is::<NoAnswer>()
                    && first_failure.get_or_insert_with(Instant::now).elapsed() < HEIR_PATIENCE =>
            {
                sleep(PAUSE).await
            }
            outcome => return outcome,
        }
    }
}

async fn ask_once<T: DeserializeOwned>(
    path: &Path,
    acknowledge: bool,
    subject: Subject,
    path_of: fn(&mut T) -> &mut Option<String>,
) -> anyhow::Result<Vec<T>> {
    let Landing { mount, identity, hint, names, .. } = Landing::of(path)?
        .with_context(|| format!("{} is not in a batonfs mount", path.display()))?;
    let stream = connect(&mount).await;
    let mut stream = stream.context(NoAnswer(
        "the mount's process does not answer; is it in this network namespace?",
    ))?;
    let start = PathBuf::from_iter(mount.top().iter().chain(&hint));
    let below = PathBuf::from_iter(start.iter().chain(names.iter().map(|it| &**it)));
    let [start, below] = [start, below].map(|it| it.into_os_string().into_encoded_bytes());
    let ino = if let Identity::Below(_, ino) = identity { Some(ino) } else { None };
    let (of_others, of_locks) = (subject == Subject::OthersWrites, subject == Subject::Locks);
    let question = Question { below, start: Some((start, ino)), acknowledge, of_others, of_locks };
    let refusal =
        NoAnswer("the mount gave no answer; only root and the user who mounted it may ask");
    let mut answer = Vec::new();
    let exchange = async {
        stream.write_all(&serde_json::to_vec(&question)?).await?;
        stream.shutdown().await?;
        stream.read_to_end(&mut answer).await
    };
    exchange.await.context(refusal)?;
    let files: Option<Vec<serde_json::Value>> =
        serde_json::from_slice(&answer).ok().context(refusal)?;
    let files = files.with_context(|| UnclearPath(path.into()))?;
    // A mount that knows of no such subject tells of its writes.
    let files = files
        .into_iter()
        .map(serde_json::from_value)
        .filter(|it| it.is_ok() || subject != Subject::Locks);
    let mut files = files.collect::<Result<Vec<T>, _>>().context(refusal.0)?;
    for path in files.iter_mut().flat_map(path_of) {
        *path = mount.show(path.as_ref()).map_or(path.clone(), |it| it.display().to_string());
    }
    Ok(files)
}

pub fn describe(files: &[File]) -> String {
    let (gaps, files): (Vec<_>, Vec<_>) = files.iter().partition(|it| it.state == State::Unknown);
    let row = |file: &&File| {
        let place = file.path.clone().unwrap_or_else(|| format!("(no name; {})", file.id));
        let bytes = if file.bytes == 0 { "-".into() } else { output::bytes(file.bytes) };
        let mount = file.mount.clone().unwrap_or_else(|| "this one".into());
        [format!("{:?}", file.state).to_lowercase(), bytes, mount, place]
    };
    let mut text = match (&files[..], &gaps[..]) {
        ([], []) => "No write is lost or being kept.".into(),
        ([], _) => String::new(),
        _ => output::table(["WRITES", "SIZE", "MOUNT", "PATH"], files.iter().map(row)),
    };
    if files.iter().any(|it| matches!(it.state, State::Silent | State::Doubtful)) {
        text += "A silent or doubtful file may lack its last writes, though its program was told nothing.\n";
    }
    for gap in gaps {
        text += &format!("Other mounts may have lost writes that are not listed: {}.\n", gap.why);
    }
    text
}

/// What all other mounts have lost, or may have.
pub async fn recorded(dialer: &Dialer) -> Vec<File> {
    let options = Options { name: AdminClient::NAME.into(), ..Options::default() };
    let client = Client::new(RealHost::keyless(dialer.clone()), options);
    let files = list_of_others(&client, "/".as_ref(), false).await;
    drop(timeout(LEAVING, client.shutdown()).await);
    files
}

pub fn are_among(problems: &[ClusterProblem]) -> bool {
    problems.iter().any(|it| it.problem.kind == Kind::LostWrites)
}

/// A server ends its warning with the file's id, since only a client can find the path.
pub fn put_paths_in(problems: &mut [ClusterProblem], files: &[File]) {
    for ClusterProblem { problem, .. } in problems {
        if let Some((text, id)) = problem.detail.rsplit_once(' ')
            && let Some(path) = files.iter().find(|it| it.id == id).and_then(|it| it.path.as_ref())
        {
            problem.detail = format!("{text} {}", path.escape_debug());
        }
    }
}

async fn list_of_others(client: &Client, below: &Path, acknowledge: bool) -> Vec<File> {
    let RecordedLosses { files, gap } = client.recorded_losses(SERVERS_PATIENCE).await;
    let ids = files.iter().map(|(it, _)| it.id).collect();
    let reach = timeout(SERVERS_PATIENCE, Reach::of(client, below, ids)).await;
    let reach = reach.ok().flatten().unwrap_or_default();
    let mut listed = Vec::new();
    for (LossReport { id, session, client: mount, certainty }, path) in files {
        // What has no known path may be anywhere, and what lies above may stand for files below.
        let is_inside = reach.certain.contains(&id)
            || path.as_deref().unwrap_or("/".as_ref()).starts_with(below);
        let may_concern = reach.possible.contains(&id)
            || path.as_ref().is_none_or(|it| session.0 == 0 && below.starts_with(it));
        if session == client.session() || !is_inside && !may_concern {
            continue;
        }
        let (mut state, mut why) = match certainty {
            Certainty::Silent => (State::Silent, "its mount does not answer".into()),
            Certainty::Possible => (State::Doubtful, "its mount has died or expired".into()),
            Certainty::Certain => (State::Lost, "its mount has said so".into()),
        };
        if acknowledge && is_inside && state != State::Silent {
            match timeout(SERVERS_PATIENCE, client.acknowledge_recorded_loss(id, session)).await {
                Ok(Ok(())) => state = State::Acknowledged,
                Ok(Err(error)) => why = format!("{why}{NOT_ACKNOWLEDGED}{error}"),
                Err(_) => why = format!("{why}{NOT_ACKNOWLEDGED}its server does not answer"),
            }
        }
        // The name is that mount's own choice, and must not steer a terminal.
        let (path, mount) =
            (path.map(|it| it.display().to_string()), mount.escape_debug().collect());
        listed.push(File { path, id: id.to_string(), bytes: 0, state, why, mount: Some(mount) });
    }
    let (path, id, bytes, mount) = Default::default();
    listed.extend(gap.map(|why| File { path, id, bytes, state: State::Unknown, why, mount }));
    listed
}

fn socket_of(mount: &Mount) -> String {
    format!("\0baton/losses/{}", mount.device())
}

/// Any user can take a name first. The mount then adds the time to it, and a number that nobody can guess.
async fn connect(mount: &Mount) -> Option<UnixStream> {
    let usual = socket_of(mount);
    if let Some(stream) = connect_at(&usual, mount).await {
        return Some(stream);
    }
    let (sockets, prefix) = (std::fs::read("/proc/net/unix").ok()?, format!(" @{}/", &usual[1..]));
    let sockets = String::from_utf8_lossy(&sockets);
    let endings = sockets.lines().filter_map(|line| Some(line.split_once(&prefix)?.1));
    for ending in BTreeSet::from_iter(endings).into_iter().rev() {
        if let Some(stream) = connect_at(&format!("{usual}/{ending}"), mount).await {
            return Some(stream);
        }
    }
    None
}

async fn connect_at(name: &str, mount: &Mount) -> Option<UnixStream> {
    UnixStream::connect(name).await.ok().filter(|stream| is_trusted(stream, mount))
}

fn is_trusted(stream: &UnixStream, mount: &Mount) -> bool {
    stream.peer_cred().is_ok_and(|peer| [0, mount.owner()].contains(&peer.uid()))
}

/// Answers the command for as long as the process lives.
pub fn answer_for(mountpoint: &Path, volume: &str, client: Client, locks: AllLostLocks) {
    let Some(mount) = mounts::at(mountpoint) else { return };
    let top = Path::new("/").join(volume);
    let mut name = socket_of(&mount);
    let mut at_once = UnixListener::bind(&name).ok();
    tokio::spawn(async move {
        let listener = loop {
            match at_once.take().map_or_else(|| UnixListener::bind(&name), Ok) {
                Ok(listener) => break listener,
                // The last mount that had this device may still be flushing.
                Err(_) if connect_at(&name, &mount).await.is_some() => sleep(PAUSE).await,
                Err(_) => {
                    let (Tick(now), secret) = (clock::tick(), fastrand::u64(..));
                    name = format!("{}/{now:016x}{secret:016x}", socket_of(&mount));
                    sleep(PAUSE).await;
                }
            }
        };
        loop {
            match listener.accept().await {
                Ok((stream, _)) if is_trusted(&stream, &mount) => {
                    drop(answer(stream, &top, &client, &locks).await)
                }
                Ok(_) => {}
                Err(_) => sleep(PAUSE).await,
            }
        }
    });
}

async fn answer(
    mut stream: UnixStream,
    top: &Path,
    client: &Client,
    locks: &AllLostLocks,
) -> io::Result<()> {
    let (mut question, mut limited) = (Vec::new(), (&mut stream).take(QUESTION_BYTES_MAX));
    timeout(QUESTION_PATIENCE, limited.read_to_end(&mut question)).await??;
    let Question { below, start, acknowledge, of_others, of_locks } =
        serde_json::from_slice(&question)?;
    // An heir could not say what we have accepted, so no replacement comes before the answer has left.
    let _work = acknowledge.then(|| baton_fuse::PAUSE.work());
    if let Some((start, ino)) = start {
        let start: &Path = OsStr::from_bytes(&start).as_ref();
        let is_right = match ino {
            None => start == top,
            Some(ino) => {
                let found = timeout(SERVERS_PATIENCE, client.paths().lstat(start)).await;
                matches!(found, Ok(Ok(it)) if it.ino == ino)
            }
        };
        if !is_right {
            return stream.write_all(b"null").await;
        }
    }
    let below: &Path = OsStr::from_bytes(&below).as_ref();
    if below != top
        && timeout(SERVERS_PATIENCE, reach::has_a_link(client, below)).await == Ok(Some(true))
    {
        return stream.write_all(b"null").await;
    }
    if of_locks {
        let rows = lost_locks::list((client, locks), (below != top).then_some(below), acknowledge);
        return stream.write_all(&serde_json::to_vec(&rows.await)?).await;
    }
    let files = match of_others {
        true => list_of_others(client, below, acknowledge).await,
        false => list_own(client, below, acknowledge).await,
    };
    stream.write_all(&serde_json::to_vec(&files)?).await
}

async fn list_own(client: &Client, below: &Path, acknowledge: bool) -> Vec<File> {
    // A mount that has just died may be known to have lost its writes only in a write lease.
    if acknowledge {
        drop(timeout(HOLDS_PATIENCE, client.inherit_losses()).await);
    }
    drop(timeout(SERVERS_PATIENCE, client.learn_of_recorded_losses()).await);
    let search = async {
        let files = client.unstored().await;
        (Reach::of(client, below, files.iter().map(|file| file.id).collect()).await, files)
    };
    let found = timeout(PATHS_PATIENCE, search).await;
    let may_be_anywhere = found.is_err();
    let (reach, mut files) = found.unwrap_or_else(|_| (None, client.unstored_by_id()));
    let Reach { certain, possible } = reach.unwrap_or_default();
    let is_inside = |file: &Unstored| {
        certain.contains(&file.id)
            || file.path.as_deref().unwrap_or("/".as_ref()).starts_with(below)
    };
    files.retain(|file| may_be_anywhere || possible.contains(&file.id) || is_inside(file));
    let accepted = files.iter().filter(|file| acknowledge && !file.is_kept && is_inside(file));
    let accepted =
        accepted.inspect(|it| tracing::warn!("the loss in {} is acknowledged", it.place()));
    let accepted = BTreeSet::from_iter(accepted.map(|file| file.id));
    if acknowledge {
        client.acknowledge_losses(&Vec::from_iter(accepted.clone()));
        drop(timeout(SERVERS_PATIENCE, client.record_losses()).await);
    }
    let lost = |id| if accepted.contains(&id) { State::Acknowledged } else { State::Lost };
    let describe = |Unstored { id, path, bytes, is_kept, why }| File {
        path: path.map(|path| path.display().to_string()),
        id: id.to_string(),
        bytes,
        state: if is_kept { State::Kept } else { lost(id) },
        why: why.to_string(),
        mount: None,
    };
    files.into_iter().map(describe).collect()
}
