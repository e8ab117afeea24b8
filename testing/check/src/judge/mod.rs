//! Checks a history against each promise.
//!
//! Every written value is unique, so no check searches for an order: each looks for a few calls
//! whose times no order could explain. Those calls are the witness.

mod attributes;
mod descriptors;
mod errors;
mod exclusion;
mod expiries;
mod fates;
mod footprint;
mod frames;
mod known;
mod latest;
mod locks;
mod logs;
mod pages;
mod programs;
mod queues;
mod registers;
mod report;
mod snapshots;
mod spots;
mod timing;
mod trouble;
mod unstored;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use crate::history::{Call, Effect, Fault, File, History, Op, Reply, SECOND, Time};
use crate::load::CROWD;
use crate::promise::Promise;
use descriptors::Descriptors;
use fates::Fates;
pub use known::OpenBug;
use pages::Pages;
pub use report::Figures;
use snapshots::Snapshots;
pub use timing::Cost;
use timing::Wait;
use trouble::Trouble;

/// The leases that the cluster ran with.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Leases {
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    pub read_lease: Duration,
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    pub write_lease: Duration,
}

pub struct Violation<'h> {
    pub promise: Promise,
    pub why: String,
    pub witness: Vec<&'h Op>,
}

#[derive(Default)]
pub struct Verdict<'h> {
    pub violations: Vec<Violation<'h>>,
    /// The calls that showed an open bug.
    pub known: Vec<(OpenBug, &'h Op)>,
    /// For each promise, how many answers could have broken it.
    pub checked: BTreeMap<Promise, u64>,
    /// By kind of fault.
    pub costs: BTreeMap<String, Cost>,
    /// The long calls that kept their bound, each with the time that it had to spare.
    close_calls: Vec<(Time, Wait, &'h Op)>,
    /// The calls that took over a second with no fault, each with that time.
    calm_calls: Vec<(Time, &'h Op)>,
}

impl<'h> Verdict<'h> {
    fn count(&mut self, promise: Promise) {
        *self.checked.entry(promise).or_default() += 1;
    }

    fn broken(&mut self, promise: Promise, why: impl Into<String>, witness: &[&'h Op]) {
        let mut witness = witness.to_vec();
        witness.sort_by_key(|op| (op.begin, op.stamp));
        witness.dedup_by_key(|op| op.stamp);
        self.violations.push(Violation { promise, why: why.into(), witness });
    }
}

/// The two seconds of promise D3, and the half second for which a machine can stand still without the
/// history knowing.
const UNASKED_LAG: Time = 2 * SECOND + SECOND / 2;

/// For how long a mount may not yet have acted on a `close`, which Linux tells it of only afterwards, or on
/// its own waking. Half of it is the time for which a machine can stand still without the history knowing.
const MOMENT: Time = SECOND;

const BRIEF: Time = SECOND / 2;

/// What every check works from.
struct Case<'h> {
    history: &'h History,
    trouble: Trouble<'h>,
    fates: Fates<'h>,
    /// For each file, the clients that opened it to write it.
    writers: HashMap<File, BTreeSet<u32>>,
    /// The calls that took longer than [`BRIEF`].
    slow: Vec<&'h Op>,
    descriptors: Descriptors,
    pages: Pages<'h>,
    snapshots: Snapshots,
    /// The open bug whose rule is not applied for now.
    condemns: Option<OpenBug>,
}

impl<'h> Case<'h> {
    /// A read must see what was due before this moment, and all that was synced before it began.
    /// Only one that Linux answers without asking the mount may lag behind other reads, and in
    /// trouble behind unsynced writes.
    fn horizon(&self, read: &Op) -> Time {
        read.begin
            - if self.history.is_unasked(read) && self.condemns != Some(OpenBug::W4) {
                UNASKED_LAG
            } else {
                0
            }
    }

    /// Whether Linux may answer this read by itself, but every write has waited until it knew.
    fn is_told_of_writes(&self, read: &Op) -> bool {
        let since = self.horizon(read);
        since < read.begin
            && self.trouble.refusals(since, read.end).next().is_none()
            && !self.trouble.hindered(read.client(), since, read.end)
    }

    /// Whether the read may show an old state, since nobody could tell its kernel otherwise.
    fn is_unreachable(&self, read: &Op) -> bool {
        let mut faults = self.trouble.during(read.begin, read.end);
        self.condemns != Some(OpenBug::W22)
            && (matches!(read.call, Call::Peek(..)) || self.history.is_unasked(read))
            && faults.any(|fault| match fault.effect {
                _ if !self.trouble.freezes(fault, read.client()) => false,
                Effect::Stopped(_) => {
                    read.begin <= fault.end.saturating_add(MOMENT)
                        && self.escapes_the_deputy(read, fault)
                }
                _ => true,
            })
    }

    /// A deputy drops the pages of its frozen mount, unless they are dirty or lie near one that is dirty or
    /// being fetched. That concerns only mappings, since it has all other reads wait.
    fn escapes_the_deputy(&self, read: &Op, freeze: &Fault) -> bool {
        let Call::Peek(file, _) = read.call else { return false };
        // A readahead outlasts the call that began it.
        let span = (freeze.begin - SECOND / 10, read.end);
        let mut uses = self.pages.uses(file, read.client(), span);
        let is_fetching =
            uses.any(|it| it.stamp != read.stamp && !(freeze.begin..freeze.end).contains(&it.end));
        let has_writer = self.descriptors.has_one(file, read.client(), span);
        let may_be_dirty = has_writer && matches!(file, File::Mapped(..) | File::Job(..));
        pages::used_by(read, self.history).is_some() && (is_fetching || may_be_dirty)
    }

    /// The file, if this read may need a page which could be stored into, and which it or another call has
    /// asked for since `since`. Such a page is lent only under the right to buffer, so the read may wait
    /// and be refused as a write is.
    fn borrowed_by(&self, read: &Op, since: Time) -> Option<File> {
        let file = pages::used_by(read, self.history).filter(|_| read.call.only_reads())?;
        let could_be_stored_into = |fetch: &Op| {
            let span = (fetch.begin.saturating_sub(MOMENT), fetch.end.min(read.end));
            self.descriptors.has_one(file, read.client(), span)
        };
        let mut fetches = self.pages.uses(file, read.client(), (since, read.end));
        (self.condemns != Some(OpenBug::H25) && fetches.any(could_be_stored_into)).then_some(file)
    }

    /// The calls that were under way at some moment from `from` to `to`.
    fn calls_during(&self, from: Time, to: Time) -> impl Iterator<Item = &'h Op> + Clone {
        let (ops, since) = (&self.history.ops, from.saturating_sub(BRIEF));
        let earlier = self.slow.iter().copied().take_while(move |op| op.begin < since);
        let begun = earlier.chain(&ops[ops.partition_point(|op| op.begin < since)..]);
        begun.take_while(move |op| op.begin <= to).filter(move |op| from <= op.end)
    }

    /// The calls for which `key` gives something, grouped by it, in the order in which they began.
    fn group<K: Ord>(&self, key: impl Fn(&Call) -> Option<K>) -> BTreeMap<K, Vec<&'h Op>> {
        let mut groups = BTreeMap::<K, Vec<&Op>>::new();
        for op in &self.history.ops {
            if let Some(key) = key(&op.call) {
                groups.entry(key).or_default().push(op);
            }
        }
        groups
    }
}

/// Whether a client that is still running may by now have lost a write, or be unable to store one.
pub fn may_lack_writes(history: &History, leases: Leases, client: u32, now: Time) -> bool {
    let trouble = Trouble::new(history, leases);
    let proves = |op: &&Op| op.client() == client && op.call == Call::SyncAll && op.done();
    let since = history.ops.iter().rfind(proves).map_or(0, |sync| sync.begin);
    trouble.may_have_expired(client, since, now) || trouble.refusals(now, now).next().is_some()
}

/// Whether a fault was in force between two moments, or its allowance reached that far.
pub fn was_troubled(history: &History, leases: Leases, from: Time, to: Time) -> bool {
    Trouble::new(history, leases).during(from, to).next().is_some()
}

pub fn judge(history: &History, leases: Leases) -> Verdict<'_> {
    let trouble = Trouble::new(history, leases);
    let fates = Fates::new(history, &trouble);
    let mut writers = HashMap::<File, BTreeSet<u32>>::new();
    for op in &history.ops {
        if let Call::Open(file) = op.call {
            writers.entry(file).or_default().insert(op.client());
        }
    }
    let (descriptors, pages) = (Descriptors::new(history), Pages::new(history));
    let mut case = Case {
        history,
        fates,
        trouble,
        writers,
        slow: history.ops.iter().filter(|op| op.end - op.begin > BRIEF).collect(),
        descriptors,
        pages,
        snapshots: Snapshots::new(history),
        condemns: None,
    };
    let mut verdict = Verdict::default();
    registers::check(&case, &mut verdict);
    logs::check(&case, &mut verdict);
    attributes::check(&case, &mut verdict);
    frames::check(&case, &mut verdict);
    exclusion::check(&case, &mut verdict);
    locks::check(&case, &mut verdict);
    spots::check(&case, &mut verdict);
    snapshots::check(&case, &mut verdict);
    expiries::check(&case, &mut verdict);
    programs::check(&case, &mut verdict);
    errors::check(&case, &mut verdict);
    timing::check(&case, &mut verdict);
    for op in history.ops.iter().filter(|op| !op.in_doubt()) {
        if let Some(Reply::Wrong(what)) = &op.reply {
            let promise = match op.call {
                Call::Put(_) => Promise::Reported,
                Call::ReadRelic => Promise::Contained,
                _ if op.call.is_program() => Promise::Programs,
                _ => Promise::Intact,
            };
            verdict.broken(promise, what, &[op]);
        }
        match op.call {
            Call::Misfire(_) if op.done() => {
                verdict.broken(Promise::Intact, "a write that cannot be made succeeded", &[op]);
            }
            Call::ReadRelic => verdict.count(Promise::Contained),
            Call::ReadAsset(_) if !op.done() => {
                verdict.broken(Promise::Intact, "a file that nobody writes has changed", &[op]);
            }
            Call::Census if op.reply != Some(Reply::Count(2)) => {
                verdict.broken(Promise::Names, "renames lost or doubled a directory", &[op]);
            }
            Call::Roll if op.reply != Some(Reply::Count(CROWD)) => {
                verdict.broken(Promise::Names, "a long listing missed or doubled a name", &[op]);
            }
            Call::Overrun(_) if op.done() => {
                verdict.broken(Promise::Granted, "a flush passed its grant", &[op]);
            }
            Call::Overrun(_) if op.reply == Some(Reply::Taken) => verdict.count(Promise::Granted),
            Call::ReadAsset(_) | Call::Try(_) => verdict.count(Promise::Intact),
            Call::Tangle | Call::Roll => verdict.count(Promise::Names),
            _ => {}
        }
    }
    known::check(&mut case, &mut verdict);
    verdict.checked.insert(Promise::Sound, history.distinct_faults().count() as u64);
    for (_, what) in &history.damage {
        verdict.broken(Promise::Sound, what, &[]);
    }
    verdict.violations.sort_by_key(|found| found.witness.last().map(|op| op.begin));
    verdict
}
