//! The record of a run: one file of JSON lines for each client and for each source of faults.
//!
//! Recording, causing faults and judging share nothing but these files, so each can happen on a
//! different machine.

mod call;
mod fault;
mod writer;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

pub use call::*;
pub use fault::Effect;
pub use writer::{Writer, now};

/// Nanoseconds since 1970.
pub type Time = u64;
pub const NEVER: Time = Time::MAX;
pub const SECOND: Time = 1_000_000_000;

/// Begins the label of a further effect of a fault that is noted already, so that it is counted once.
pub const WITH_THE_REST: &str = "with the rest";

pub fn nanos(duration: Duration) -> Time {
    duration.as_nanos() as Time
}

/// A starting load could not open its mount's root, and tried again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FalseStart {
    pub client: u32,
    pub errno: i32,
    pub begin: Time,
    pub end: Time,
}

/// `baton snapshot create` or `delete`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotCommand {
    pub snapshot: Snapshot,
    pub deletes: bool,
    pub begin: Time,
    pub end: Time,
    pub error: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Line {
    Client(Client),
    FalseStart(FalseStart),
    /// Written before the call is made, so that a killed client leaves no call unrecorded.
    Begin(Stamp, u8, Time, Call),
    /// A call and the `Sync` that it implies, both begun.
    Implies(Stamp, Stamp),
    /// One change has returned within a call that makes several, and the next begins.
    Step(Stamp, Time),
    /// A slow read or `stat` was of a file that was open already.
    Pathless(Stamp),
    /// Linux showed a slow read to be waiting for its inode's lock.
    LockedOut(Stamp, Time),
    /// The call was made by other means than `read` or `write`.
    By(Stamp, Means),
    /// How a `Claim` is about to try for its name.
    Bids(Stamp, Bid),
    /// The read was through a descriptor with `O_DIRECT`.
    Direct(Stamp),
    /// The call gave `EINTR`, and was made again.
    Interrupted(Stamp),
    End(Stamp, Time, Reply),
    /// The paths of which a mount's process said, after this unmount, that they lack a change.
    Lacking(Stamp, Vec<String>),
    /// Written before the fault is caused.
    Fault {
        label: String,
        kind: String,
        effect: Effect,
        at: Time,
    },
    /// Written after the fault of this label is mended.
    Mended {
        label: String,
        at: Time,
    },
    /// A move completed.
    Moved {
        what: String,
        at: Time,
    },
    /// An operator's command other than a move completed.
    Chore {
        what: String,
    },
    Snapshot(SnapshotCommand),
    /// Something that must never happen was seen outside the clients, such as a crash.
    Damage {
        what: String,
        at: Time,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Client {
    pub number: u32,
    pub seat: Seat,
    pub through: Through,
    pub started: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Through {
    Mount,
    Library,
}

/// A call with its reply.
#[derive(Clone, Debug)]
pub struct Op {
    pub stamp: Stamp,
    /// The client's thread. It makes one call at a time, and has one handle at most on a file.
    pub actor: u8,
    pub begin: Time,
    /// [`NEVER`] if the call did not return.
    pub end: Time,
    pub call: Call,
    pub reply: Option<Reply>,
    /// A `Sync` that was never called. It lasts as long as a call that promises the same.
    pub implied: bool,
}

impl Op {
    pub fn client(&self) -> u32 {
        self.stamp.client()
    }

    pub fn done(&self) -> bool {
        self.reply == Some(Reply::Done)
    }

    /// Whether the caller cannot know if the call took effect.
    pub fn in_doubt(&self) -> bool {
        matches!(self.reply, None | Some(Reply::Failed(_) | Reply::Complaint(_)))
    }

    /// When the call has taken effect, if it ever does.
    pub fn done_by(&self) -> Time {
        if self.done() { self.end } else { NEVER }
    }
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub label: String,
    pub kind: String,
    pub effect: Effect,
    pub begin: Time,
    pub end: Time,
}

impl Fault {
    /// Whether no server can write its log, so that no write lease runs.
    pub fn is_outage(&self) -> bool {
        matches!(self.effect, Effect::Outage) || self.refusal().is_some()
    }

    /// The error with which a store that says no fails calls.
    pub fn refusal(&self) -> Option<i32> {
        match self.effect {
            Effect::StoreFull | Effect::ReserveOnly => Some(libc::ENOSPC),
            Effect::StoreRefuses => Some(libc::EIO),
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct History {
    pub clients: BTreeMap<u32, Client>,
    pub false_starts: Vec<FalseStart>,
    /// In the order in which they began.
    pub ops: Vec<Op>,
    /// The calls that imply a `Sync`, each with that `Sync`.
    pub durable: HashMap<Stamp, Stamp>,
    pub steps: HashMap<Stamp, Vec<Time>>,
    pub pathless: HashSet<Stamp>,
    /// When each of these reads was seen to wait for its inode's lock.
    pub locked_out: HashMap<Stamp, Vec<Time>>,
    pub means: HashMap<Stamp, Means>,
    pub bids: HashMap<Stamp, Bid>,
    pub direct: HashSet<Stamp>,
    pub interrupted: HashSet<Stamp>,
    /// By unmount.
    pub lacking: HashMap<Stamp, Vec<String>>,
    pub faults: Vec<Fault>,
    pub moves: Vec<(Time, String)>,
    /// How often each completed.
    pub chores: BTreeMap<String, u64>,
    pub snapshots: Vec<SnapshotCommand>,
    pub damage: Vec<(Time, String)>,
    /// How much every call and fault has been lengthened at each end.
    pub clock_error: Time,
}

impl History {
    /// Reads these files, and every `*.jsonl` under these folders.
    pub fn load(paths: &[impl AsRef<Path>], clock_error: Time) -> Result<History> {
        let mut lines = Vec::new();
        for path in paths {
            read_lines(path.as_ref(), &mut lines)?;
        }
        History::from_lines(lines, clock_error)
    }

    /// Calls are lengthened by `clock_error`, so that an order in time is also an order in fact.
    pub fn from_lines(lines: Vec<Line>, clock_error: Time) -> Result<History> {
        let mut history = History { clock_error, ..History::default() };
        let mut pending = HashMap::new();
        let mut mended = Vec::new();
        for line in lines {
            match line {
                Line::Client(client) => {
                    if let Some(twin) = history.clients.insert(client.number, client) {
                        bail!("two clients have number {}; give each its own", twin.number);
                    }
                }
                Line::FalseStart(start) => history.false_starts.push(FalseStart {
                    begin: start.begin - clock_error,
                    end: start.end + clock_error,
                    ..start
                }),
                Line::Begin(stamp, actor, at, call) => {
                    pending.insert(stamp, history.ops.len());
                    let begin = at - clock_error - call.lag();
                    history.ops.push(Op {
                        stamp,
                        actor,
                        begin,
                        end: NEVER,
                        call,
                        reply: None,
                        implied: false,
                    });
                }
                Line::Implies(call, sync) => {
                    history.durable.insert(call, sync);
                    history.ops[*pending.get(&sync).context("no such sync")?].implied = true;
                }
                Line::Step(stamp, at) => history.steps.entry(stamp).or_default().push(at),
                Line::Pathless(stamp) => _ = history.pathless.insert(stamp),
                Line::LockedOut(stamp, at) => history.locked_out.entry(stamp).or_default().push(at),
                Line::By(stamp, means) => _ = history.means.insert(stamp, means),
                Line::Bids(stamp, bid) => _ = history.bids.insert(stamp, bid),
                Line::Direct(stamp) => _ = history.direct.insert(stamp),
                Line::Interrupted(stamp) => _ = history.interrupted.insert(stamp),
                Line::Lacking(stamp, paths) => _ = history.lacking.insert(stamp, paths),
                Line::End(stamp, at, reply) => {
                    let index = pending.remove(&stamp).context("a reply has no call")?;
                    let op = &mut history.ops[index];
                    (op.end, op.reply) = (at + clock_error, Some(reply));
                    if op.end < op.begin {
                        bail!("the clock of client {} went backward", op.client());
                    }
                }
                Line::Fault { label, kind, effect, at } => {
                    let begin = at - clock_error;
                    history.faults.push(Fault { label, kind, effect, begin, end: NEVER });
                }
                Line::Mended { label, at } => mended.push((label, at + clock_error)),
                Line::Moved { what, at } => history.moves.push((at, what)),
                Line::Chore { what } => *history.chores.entry(what).or_default() += 1,
                Line::Snapshot(command) => history.snapshots.push(SnapshotCommand {
                    begin: command.begin - clock_error,
                    end: command.end + clock_error,
                    ..command
                }),
                Line::Damage { what, at } => history.damage.push((at, what)),
            }
        }
        for (label, at) in mended {
            for fault in history.faults.iter_mut().filter(|f| f.label == label && f.begin <= at) {
                fault.end = fault.end.min(at);
            }
        }
        history.ops.sort_by_key(|op| (op.begin, op.stamp));
        history.faults.sort_by_key(|fault| fault.begin);
        history.moves.sort();
        Ok(history)
    }

    pub fn distinct_faults(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(|fault| !fault.label.starts_with(WITH_THE_REST))
    }

    /// A read by `copy_file_range` does, since it truncates a file and writes a copy there.
    pub fn changes_something(&self, op: &Op) -> bool {
        !op.call.only_reads() || self.means.get(&op.stamp) == Some(&Means::CopyFileRange)
    }

    /// Whether a full store may fail the call.
    pub fn needs_room(&self, op: &Op) -> bool {
        self.changes_something(op) && !op.call.only_removes()
    }

    /// Whether Linux may answer this read from its own size and pages, without asking the mount.
    pub fn is_unasked(&self, op: &Op) -> bool {
        op.call.only_reads() && self.means.contains_key(&op.stamp)
    }

    pub fn first_moment(&self) -> Time {
        self.ops.first().map_or(0, |op| op.begin)
    }

    pub fn last_moment(&self) -> Time {
        let moments = self.ops.iter().map(|op| if op.end == NEVER { op.begin } else { op.end });
        moments.max().unwrap_or(0)
    }
}

fn read_lines(path: &Path, lines: &mut Vec<Line>) -> Result<()> {
    let unreadable = || format!("cannot read {}", path.display());
    if path.extension().is_some_and(|extension| extension == "jsonl") {
        let text = std::fs::read(path).with_context(unreadable)?;
        // A last line without its newline was cut short by a kill or a power cut.
        for line in text.split_inclusive(|&byte| byte == b'\n').filter(|l| l.ends_with(b"\n")) {
            let line = serde_json::from_slice(line);
            lines.push(line.with_context(|| format!("{} is damaged", path.display()))?);
        }
        return Ok(());
    }
    for entry in path.read_dir().with_context(unreadable)? {
        let path = entry?.path();
        if path.is_dir() || path.extension().is_some_and(|extension| extension == "jsonl") {
            read_lines(&path, lines)?;
        }
    }
    Ok(())
}
