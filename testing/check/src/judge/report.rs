//! The verdict, for people.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result, Write};

use serde::{Deserialize, Serialize};

use super::{Cost, OpenBug, Verdict, Violation};
use crate::history::{Fault, History, NEVER, Op, Reply, SECOND, Time};
use crate::promise::Promise;

/// One bug breaks a promise many times over; the first few show it.
const WITNESSES_PER_REASON: usize = 3;

const CLOSE_CALLS: usize = 5;

/// What one history or many came to.
#[derive(Default, Serialize, Deserialize)]
pub struct Figures {
    calls: usize,
    clients: usize,
    time: Time,
    moves: usize,
    chores: BTreeMap<String, u64>,
    checked: BTreeMap<Promise, u64>,
    broken: BTreeMap<Promise, u64>,
    known: BTreeMap<OpenBug, u64>,
    costs: BTreeMap<String, Cost>,
    /// Each with the time that it had to spare, the least first.
    close_calls: Vec<(Time, String)>,
    /// The longest calls that met no fault, whatever excused them, the longest first.
    calm_calls: Vec<(Time, String)>,
}

impl Figures {
    pub fn add(&mut self, more: Figures) {
        self.calls += more.calls;
        self.clients += more.clients;
        self.time += more.time;
        self.moves += more.moves;
        add_counts(&mut self.chores, more.chores);
        add_counts(&mut self.checked, more.checked);
        add_counts(&mut self.broken, more.broken);
        add_counts(&mut self.known, more.known);
        self.close_calls.extend(more.close_calls);
        self.close_calls.sort();
        self.close_calls.truncate(CLOSE_CALLS);
        self.calm_calls.extend(more.calm_calls);
        self.calm_calls.sort_by(|a, b| b.cmp(a));
        self.calm_calls.truncate(CLOSE_CALLS);
        for (kind, more) in more.costs {
            let cost = self.costs.entry(kind).or_default();
            *cost = Cost {
                times: cost.times + more.times,
                alone: cost.alone + more.alone,
                sync: cost.sync.max(more.sync),
                change: cost.change.max(more.change),
                cached_read: cost.cached_read.max(more.cached_read),
                other: cost.other.max(more.other),
            };
        }
    }

    pub fn all_kept(&self) -> bool {
        self.broken.is_empty()
    }

    pub fn open_bugs(&self) -> impl Iterator<Item = OpenBug> {
        self.known.keys().copied()
    }
}

fn add_counts<K: Ord>(sum: &mut BTreeMap<K, u64>, more: BTreeMap<K, u64>) {
    for (key, count) in more {
        *sum.entry(key).or_default() += count;
    }
}

impl Display for Figures {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let Figures { calls, clients, moves, .. } = self;
        let caused = self.costs.iter().filter(|(kind, _)| !kind.starts_with("machine-"));
        let (time, faults) = (seconds(self.time), caused.map(|(_, cost)| cost.times).sum::<u32>());
        writeln!(
            out,
            "{calls} calls by {clients} clients in {time:.0} s, with {moves} moves and {faults} faults"
        )?;
        let chores: Vec<_> =
            self.chores.iter().map(|(what, times)| format!("{times} {what}")).collect();
        writeln!(out, "Other commands that completed meanwhile: {}", chores.join(", "))?;
        writeln!(out, "{:<14}{:>12}{:>8}", "promise", "checked", "broken")?;
        for promise in Promise::ALL {
            let [checked, broken] =
                [&self.checked, &self.broken].map(|of| of.get(&promise).unwrap_or(&0));
            writeln!(out, "{:<14}{checked:>12}{broken:>8}", promise.title())?;
        }
        for (bug, calls) in &self.known {
            writeln!(out, "KNOWN FAILURE {bug:?}, in {calls} calls: {}", bug.symptom())?;
        }
        writeln!(out, "\nThe calls that came closest to their bound, and kept it:")?;
        self.close_calls.iter().try_for_each(|(_, call)| writeln!(out, "  {call}"))?;
        writeln!(out, "\nThe longest waits with no fault, of those over a second:")?;
        self.calm_calls.iter().try_for_each(|(_, call)| writeln!(out, "  {call}"))?;
        writeln!(
            out,
            "\nLongest calls, or steps of one, in seconds, that met no other fault and no silent writer:"
        )?;
        writeln!(out, "{:<24} times alone   fsync  change  cached    read", "fault")?;
        for (kind, cost) in &self.costs {
            write!(out, "{kind:<24}{:>6}{:>6}", cost.times, cost.alone)?;
            for longest in [cost.sync, cost.change, cost.cached_read, cost.other] {
                write!(out, "{:>8.2}", seconds(longest))?;
            }
            writeln!(out)?;
        }
        Ok(())
    }
}

impl Verdict<'_> {
    pub fn figures(&self, history: &History) -> Figures {
        let mut broken = BTreeMap::new();
        for found in &self.violations {
            *broken.entry(found.promise).or_default() += 1;
        }
        let mut known = BTreeMap::new();
        for &(bug, _) in &self.known {
            *known.entry(bug).or_default() += 1;
        }
        let mut close_calls = self.close_calls.clone();
        close_calls.sort_by_key(|&(spare, ..)| spare);
        let placed = |op: &Op| {
            let faults = faults_near(history, op.begin, op.end).map(|fault| fault.kind.as_str());
            let (faults, at) = (faults.collect::<Vec<_>>(), op.begin - history.first_moment());
            format!("{} at {:.2} s {faults:?}", describe(history, op), seconds(at))
        };
        let close_calls = close_calls.iter().take(CLOSE_CALLS);
        let close_calls =
            close_calls.map(|&(spare, wait, op)| (spare, format!("{wait}: {}", placed(op))));
        let mut calm_calls = self.calm_calls.clone();
        calm_calls.sort_by_key(|&(took, _)| std::cmp::Reverse(took));
        let calm_calls = calm_calls.iter().take(CLOSE_CALLS);
        let calm_calls =
            calm_calls.map(|&(took, op)| (took, format!("{:.2} s: {}", seconds(took), placed(op))));
        Figures {
            calm_calls: calm_calls.collect(),
            close_calls: close_calls.collect(),
            calls: history.ops.len() - history.durable.len(),
            clients: history.clients.len(),
            time: history.last_moment() - history.first_moment(),
            moves: history.moves.len(),
            chores: history.chores.clone(),
            checked: self.checked.clone(),
            broken,
            known,
            costs: self.costs.clone(),
        }
    }

    pub fn witnesses(&self, history: &History, out: &mut impl Write) -> Result {
        let mut told = BTreeMap::new();
        for found in &self.violations {
            let reason: String = found.why.chars().filter(|c| !c.is_ascii_digit()).collect();
            let times = told.entry((found.promise, reason)).or_insert(0);
            *times += 1;
            if *times <= WITNESSES_PER_REASON {
                witness(history, found, out)?;
            }
        }
        Ok(())
    }
}

fn seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}

fn faults_near(history: &History, from: Time, to: Time) -> impl Iterator<Item = &Fault> {
    let near = move |f: &&Fault| f.begin <= to && from <= f.end.saturating_add(5 * SECOND);
    history.distinct_faults().filter(near)
}

fn witness(history: &History, found: &Violation, out: &mut impl Write) -> Result {
    writeln!(out, "\nBROKEN ({}): {}", found.promise.title(), found.why)?;
    let (Some(first), Some(last)) = (found.witness.first(), found.witness.last()) else {
        return Ok(());
    };
    let clock = |time| match time {
        NEVER => format!("{:>11}", "never"),
        _ => format!("{:>11.6}", (time as i64 - history.first_moment() as i64) as f64 / 1e9),
    };
    let mut lines = Vec::new();
    for op in &found.witness {
        lines.push((op.begin, op.end, describe(history, op)));
    }
    let (from, to) = (first.begin.max(last.begin - last.begin.min(30 * SECOND)), last.end);
    for fault in faults_near(history, from, to) {
        lines.push((fault.begin, fault.end, format!("FAULT {}: {}", fault.kind, fault.label)));
    }
    let near = |at: Time| last.begin <= at + SECOND && at <= to.saturating_add(SECOND / 10);
    for (at, what) in history.moves.iter().filter(|(at, _)| near(*at)).take(6) {
        lines.push((*at, *at, format!("moved {what}")));
    }
    lines.sort();
    for (begin, end, what) in lines {
        writeln!(out, "{} {}  {what}", clock(begin), clock(end))?;
    }
    let start = std::time::UNIX_EPOCH + std::time::Duration::from_nanos(history.first_moment());
    writeln!(out, "  (seconds since {})", humantime::format_rfc3339_micros(start))
}

fn describe(history: &History, op: &Op) -> String {
    let client = &history.clients[&op.client()];
    let reply = match &op.reply {
        None => "no reply".to_owned(),
        Some(Reply::Records(all)) if all.len() > 12 => {
            format!("{} records, ending {:?}", all.len(), &all[all.len() - 8..])
        }
        Some(Reply::Names(all)) if all.len() > 12 => format!("{} names", all.len()),
        Some(Reply::Failed(errno)) => std::io::Error::from_raw_os_error(*errno).to_string(),
        Some(reply) => format!("{reply:?}"),
    };
    let means =
        history.means.get(&op.stamp).map_or(String::new(), |means| format!(" by {means:?}"));
    let Op { stamp, call, .. } = op;
    format!("{stamp:?} seat {} ({:?}): {call:?}{means} -> {reply}", client.seat, client.through)
}
