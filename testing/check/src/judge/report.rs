//! The verdict, for people.

use std::collections::BTreeMap;
use std::fmt::{Result, Write};

use super::{Verdict, Violation};
use crate::history::{History, NEVER, Op, Reply, SECOND, Time};
use crate::promise::Promise;

/// One bug breaks a promise many times over; the first few show it.
const WITNESSES_PER_REASON: usize = 3;

impl Verdict<'_> {
    pub fn summary(&self, history: &History, out: &mut impl Write) -> Result {
        writeln!(
            out,
            "{} calls by {} clients in {:.0} s, with {} moves and {} faults\n",
            history.ops.len(),
            history.clients.len(),
            seconds(history.last_moment() - history.first_moment()),
            history.moves.len(),
            history.distinct_faults().count(),
        )?;
        writeln!(out, "{:<14}{:>12}{:>8}", "promise", "checked", "broken")?;
        for promise in Promise::ALL {
            let checked = self.checked.get(&promise).unwrap_or(&0);
            let broken = self.violations.iter().filter(|found| found.promise == promise).count();
            writeln!(out, "{:<14}{checked:>12}{broken:>8}", promise.title())?;
        }
        writeln!(out, "\nLongest calls, in seconds, of clients that the fault did not strike:")?;
        writeln!(out, "{:<24} times alone   fsync  change  cached   other", "fault")?;
        for (kind, cost) in &self.costs {
            write!(out, "{kind:<24}{:>6}{:>6}", cost.times, cost.alone)?;
            for longest in [cost.sync, cost.change, cost.cached_read, cost.other] {
                write!(out, "{:>8.2}", seconds(longest))?;
            }
            writeln!(out)?;
        }
        Ok(())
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
    for fault in history.distinct_faults() {
        if fault.begin <= to && from <= fault.end.saturating_add(5 * SECOND) {
            lines.push((fault.begin, fault.end, format!("FAULT {}: {}", fault.kind, fault.label)));
        }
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
    format!("{:?} seat {} ({:?}): {:?} -> {reply}", op.stamp, client.seat, client.through, op.call)
}
