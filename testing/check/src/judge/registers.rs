//! Values that are overwritten: slots of files, published files, links, owners and attributes.
//!
//! A register of unique values is linearizable unless two of them each had to be there before the
//! other was last seen (Gibbons and Korach).

use std::collections::{BTreeSet, HashMap};

use super::fates::Fate;
use super::latest::{Latest, Owed};
use super::{Case, Verdict};
use crate::history::{Call, File, Key, NEVER, Op, Reply, Stamp, Time};
use crate::promise::Promise;

/// One write, with the reads that saw it.
#[derive(Clone, Copy)]
struct Value<'h> {
    write: &'h Op,
    fate: Fate<'h>,
    first_read: Option<&'h Op>,
    /// The read that began last, or else the write.
    last_use: &'h Op,
}

impl<'h> Value<'h> {
    fn first_seen(&self) -> Time {
        self.first_read.map_or(NEVER, |read| read.end)
    }

    /// From here on, no read may see anything older.
    fn due(&self) -> Time {
        // What was ever seen had taken effect before its client expired.
        let fenced_at = self.first_read.map_or(NEVER, |_| self.fate.fenced_at());
        self.fate.due.min(self.first_seen()).min(fenced_at)
    }

    /// Writes that begin after this come after it, even if it lingers in a silent client's buffer.
    fn placed(&self) -> Time {
        self.fate.placed.min(self.first_seen())
    }

    /// The calls that make the value due at `moment`.
    fn proof(&self, moment: Time) -> impl Iterator<Item = &'h Op> {
        let proof =
            [self.fate.sync, self.first_read].into_iter().flatten().chain(self.fate.fence());
        proof.filter(move |op| op.end < moment).chain([self.write])
    }
}

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let keys = case.group(|call| match *call {
        Call::Put(key) | Call::Get(key) => Some(key),
        Call::Chown(File::Job(seat, job)) => Some(Key::JobOwner(seat, job)),
        _ => None,
    });
    for ops in keys.into_values() {
        check_register(case, None, &ops, verdict);
    }
    let files = case.group(|call| match *call {
        Call::Write(file, _) | Call::Truncate(file) | Call::Punch(file) => Some(file),
        Call::TruncatePath(file) | Call::Store(file) => Some(file),
        Call::Read(file, _) | Call::Peek(file, _) => Some(file),
        _ => None,
    });
    for (file, ops) in files {
        let read = |op: &&Op| match op.call {
            Call::Read(_, slot) | Call::Peek(_, slot) => Some(slot),
            _ => None,
        };
        for slot in ops.iter().filter_map(read).collect::<BTreeSet<_>>() {
            let touches = |op: &&Op| match &op.call {
                Call::Write(_, slots) => slots.contains(&slot),
                _ => read(op).is_none_or(|read| read == slot),
            };
            let ops: Vec<_> = ops.iter().copied().filter(touches).collect();
            check_register(case, Some(file), &ops, verdict);
        }
    }
}

fn check_register<'h>(
    case: &Case<'h>,
    file: Option<File>,
    ops: &[&'h Op],
    verdict: &mut Verdict<'h>,
) {
    let is_read = |op: &&Op| matches!(op.call, Call::Read(..) | Call::Peek(..) | Call::Get(_));
    let is_private = |read| file.is_some_and(|file| case.fates.is_private(read, file));
    let (mut reads, writes): (Vec<&Op>, Vec<&Op>) = ops.iter().copied().partition(is_read);
    reads.retain(|read| !read.in_doubt());
    let value =
        |write| Value { write, fate: case.fates.of(write), first_read: None, last_use: write };
    let mut values: HashMap<Stamp, Value> = writes.iter().map(|&w| (w.stamp, value(w))).collect();

    reads.retain(|&read| {
        let saved = matches!(read.call, Call::Get(Key::Saved(_)));
        verdict.count(if saved { Promise::Reported } else { Promise::Intact });
        // A kernel that nobody can reach may give an old value, but not one that was never written.
        let may_be_old = case.is_unreachable(read);
        let Some(Reply::Value(stamp)) = read.reply else { return !may_be_old };
        let Some(value) = values.get_mut(&stamp).filter(|value| value.write.begin <= read.end)
        else {
            // Linux copies in and out of one page without a lock, on any file system.
            let races =
                |w: &&Op| w.client() == read.client() && w.begin <= read.end && read.begin <= w.end;
            if saved {
                verdict.broken(Promise::Reported, "a file was published without its data", &[read]);
            } else if !(stamp == Stamp::GARBAGE && file.is_some() && writes.iter().any(races)) {
                let why = "a read returned what nobody had written there";
                verdict.broken(Promise::Intact, why, &[read]);
            }
            return false;
        };
        let is_own = value.fate.at_risk && value.write.client() == read.client();
        if may_be_old || is_own && is_private(read) {
            return false;
        }
        if value.fate.fenced_at() < value.write.begin {
            let witness: Vec<_> = value.fate.fence().chain([value.write, read]).collect();
            verdict.broken(Promise::Leased, "an expired client's change took effect", &witness);
            return false;
        }
        if read.end < value.first_seen() {
            value.first_read = Some(read);
        }
        if case.horizon(read) > case.horizon(value.last_use) {
            value.last_use = read;
        }
        true
    });

    let in_order = || writes.iter().map(|write| &values[&write.stamp]);
    let is_cut = |value: &&Value| {
        matches!(value.write.call, Call::Truncate(_) | Call::TruncatePath(_) | Call::Punch(_))
    };
    let newest = Owed::new(in_order().map(|v| (v.due(), v.fate, v.write.begin, v)));
    let data = in_order().filter(|v| !is_cut(v));
    let newest_data = Owed::new(data.map(|v| (v.due(), v.fate, v.write.begin, v)));
    let last_used = Latest::new(in_order().map(|v| (v.due(), case.horizon(v.last_use), v)));
    let last_cut = Latest::new(in_order().filter(is_cut).map(|v| (v.write.begin, v.placed(), ())));
    let fenced_cuts = in_order().filter(|v| is_cut(v) && v.fate.fenced_at() < v.write.end);
    let last_fenced_cut = Latest::new(fenced_cuts.map(|v| (v.write.begin, v.write.end, v)));
    let last_at_risk =
        Latest::new(in_order().filter(|v| v.fate.at_risk).map(|v| (v.write.begin, (), ())));

    for read in reads {
        if let Some((_, due)) = newest.to(read, case) {
            verdict.count(due.fate.owed_to(read, &case.trouble));
            if last_at_risk.before(due.write.begin).is_some() {
                verdict.count(Promise::Leased);
            }
        }
        let Some(Reply::Value(stamp)) = read.reply else {
            // Nothing is there at first, and after a truncate.
            if let Some((begun, missed)) = newest_data.to(read, case)
                && last_cut.before(read.end).is_none_or(|(cut, ())| cut < begun)
            {
                let mut witness: Vec<_> = missed.proof(read.begin).chain([read]).collect();
                if let Some((_, cut)) = last_fenced_cut.before(read.end).filter(|c| c.0 > begun) {
                    witness.extend(cut.fate.fence().chain([cut.write]));
                    let why = "an expired client's truncate or punch took effect";
                    verdict.broken(Promise::Leased, why, &witness);
                } else {
                    let promise = missed.fate.owed_to(read, &case.trouble);
                    verdict.broken(promise, "a read found nothing where a write was due", &witness);
                }
            }
            continue;
        };
        let seen = &values[&stamp];
        let mut others =
            last_used.two_before(case.horizon(read)).filter(|(_, v)| v.write.stamp != stamp);
        if let Some((_, newer)) = newest.to(read, case).filter(|&(at, _)| seen.placed() < at) {
            let mut witness_of_late = None;
            let (promise, why) = if seen.fate.due.min(seen.first_seen()) > newer.write.begin {
                (Promise::Leased, "an unreachable client's write landed on top of a later one")
            } else if newer.fate.due.min(newer.first_seen()) >= read.begin + read.call.lag() {
                witness_of_late = newer.first_read;
                (Promise::Leased, "a write took effect after its client had expired")
            } else if is_cut(&newer) {
                (Promise::ExactlyOnce, "a read returned data from before a truncate or a punch")
            } else {
                (newer.fate.owed_to(read, &case.trouble), "a read returned an overwritten value")
            };
            let witness = seen.proof(newer.write.begin).chain(newer.proof(read.begin));
            verdict.broken(
                promise,
                why,
                &witness.chain(witness_of_late).chain([read]).collect::<Vec<_>>(),
            );
        } else if let Some((used, other)) = others.next().filter(|&(used, _)| seen.due() < used) {
            let witness = seen.proof(used).chain(other.proof(read.begin));
            let witness: Vec<_> = witness.chain([other.last_use, read]).collect();
            let promise = if file.is_some() { Promise::Fresh } else { Promise::Coherent };
            verdict.broken(promise, "reads disagree on the order of two writes", &witness);
        }
    }
}
