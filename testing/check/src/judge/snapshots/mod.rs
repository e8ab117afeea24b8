//! A snapshot is there from its creation until its deletion, and gives one answer to each question.

mod cut;

use std::collections::{BTreeMap, HashMap};

use super::{Case, Verdict};
use crate::history::{Call, History, NEVER, Op, Reply, Snapshot, Stamp, Time};
use crate::promise::Promise;

/// What the operator's commands say of one snapshot. A command that failed may take effect at any time.
#[derive(Clone, Copy)]
struct Life {
    asked: Time,
    made_by: Time,
    doomed: Time,
    gone_by: Time,
}

const UNBORN: Life = Life { asked: NEVER, made_by: NEVER, doomed: NEVER, gone_by: NEVER };

pub struct Snapshots(BTreeMap<Snapshot, Life>);

impl Snapshots {
    pub fn new(history: &History) -> Snapshots {
        let mut lives = BTreeMap::new();
        for command in &history.snapshots {
            let life = lives.entry(command.snapshot).or_insert(UNBORN);
            let (begin, end) = match command.deletes {
                false => (&mut life.asked, &mut life.made_by),
                true => (&mut life.doomed, &mut life.gone_by),
            };
            *begin = command.begin.min(*begin);
            *end = command.error.as_ref().map_or(command.end, |_| NEVER).min(*end);
        }
        Snapshots(lives)
    }

    fn life(&self, snapshot: Snapshot) -> Life {
        self.0.get(&snapshot).copied().unwrap_or(UNBORN)
    }

    /// Whether the call reads a snapshot whose deletion had begun.
    pub fn may_be_gone(&self, read: &Op) -> bool {
        matches!(read.call, Call::At(snapshot, _) if self.life(snapshot).doomed <= read.end)
    }
}

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    check_commands(case, verdict);
    let mut first_reads = HashMap::<String, &Op>::new();
    let mut contents = BTreeMap::<Snapshot, Vec<&Op>>::new();
    for read in case.history.ops.iter().filter(|op| !op.in_doubt()) {
        if let (Call::Snapshots, Some(Reply::Records(listed))) = (&read.call, &read.reply) {
            check_listing(case, read, listed, verdict);
        }
        let Call::At(snapshot, question) = &read.call else { continue };
        // These take `ENOENT` for an answer.
        let misses_a_name = matches!(
            (&**question, &read.reply),
            (Call::Fetch(_) | Call::Get(_), Some(Reply::Absent))
                | (Call::Census, Some(Reply::Count(0 | 1)))
        );
        if misses_a_name && case.snapshots.may_be_gone(read) {
            continue;
        }
        verdict.count(Promise::Snapshots);
        let first = *first_reads.entry(format!("{:?}", read.call)).or_insert(read);
        if first.stamp == read.stamp {
            contents.entry(*snapshot).or_default().push(read);
        } else if first.reply != read.reply {
            verdict.broken(Promise::Snapshots, "a snapshot has changed", &[first, read]);
        }
    }
    if !contents.is_empty() {
        let changes = cut::Changes::new(case);
        for (snapshot, reads) in contents {
            changes.check(case.snapshots.life(snapshot), &reads, verdict);
        }
    }
}

/// With no fault, a command succeeds within the bound of a call.
fn check_commands(case: &Case, verdict: &mut Verdict) {
    for command in &case.history.snapshots {
        let life = case.snapshots.life(command.snapshot);
        let is_possible = !command.deletes || life.made_by < NEVER && life.doomed == command.begin;
        let is_calm = case.trouble.during(command.begin, command.end).next().is_none();
        let bound = case.trouble.allowance + 2 * case.history.clock_error;
        if is_possible
            && is_calm
            && (command.error.is_some() || command.end - command.begin > bound)
        {
            let why = format!("a command failed or was late, with no fault: {command:?}");
            verdict.broken(Promise::Snapshots, why, &[]);
        }
    }
}

fn check_listing<'h>(case: &Case, read: &'h Op, listed: &[Stamp], verdict: &mut Verdict<'h>) {
    verdict.count(Promise::Snapshots);
    let listed = Vec::from_iter(listed.iter().map(|number| number.serial()));
    for &snapshot in listed.iter().chain(case.snapshots.0.keys()) {
        let life = case.snapshots.life(snapshot);
        let why = match listed.contains(&snapshot) {
            true if read.end < life.asked || life.gone_by < read.begin => "has",
            false if life.made_by < read.begin && read.end < life.doomed => "lacks",
            _ => continue,
        };
        return verdict.broken(Promise::Snapshots, format!("a listing {why} {snapshot}"), &[read]);
    }
}
