//! One moment must explain all that a snapshot holds and lacks.
//!
//! That moment lies within the command that took it. It comes after the beginning of each change that
//! the snapshot holds, and before the end of each sync that covers a change which it lacks. And a healthy
//! client's change may not be lacking if its file had been closed, or if it needed no descriptor and had
//! returned, before the command began.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::Life;
use crate::history::{Call, File, Key, LIFE, NEVER, Op, Reply, Stamp, Time};
use crate::judge::{Case, Verdict};
use crate::load::tree::{RECORD, SHOTS};
use crate::promise::Promise;

/// Why a snapshot is wrong, and the calls that show it.
type Flaw<'h> = (&'static str, Vec<&'h Op>);
type Found<'h> = Result<(), Flaw<'h>>;

/// What a change replaces or adds to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    File(File),
    Key(Key),
}

pub struct Changes<'c, 'h> {
    case: &'c Case<'h>,
    by_target: BTreeMap<Target, Vec<&'h Op>>,
    by_stamp: HashMap<Stamp, &'h Op>,
    /// The steps of [`LIFE`] that each frame was asked to take.
    lives: BTreeMap<Stamp, Vec<&'h Op>>,
    /// The `close` that followed each change through a descriptor.
    closes: HashMap<Stamp, &'h Op>,
    /// The last read of all of each live log.
    logs: HashMap<File, &'h Op>,
}

fn target_of(change: &Call) -> Option<Target> {
    use Call::*;
    match *change {
        Put(key) => Some(Target::Key(key)),
        Write(..) | Append(_) | Truncate(_) | Punch(_) | Fill(_) | Backdate(_) => {
            change.writes().map(Target::File)
        }
        _ => None,
    }
}

fn asked_and_answered(read: &Op) -> (&Call, &Reply) {
    match (&read.call, &read.reply) {
        (Call::At(_, question), Some(reply)) => (question, reply),
        _ => unreachable!("only answered reads of snapshots are passed"),
    }
}

impl<'c, 'h> Changes<'c, 'h> {
    pub fn new(case: &'c Case<'h>) -> Self {
        let (by_target, mut closes, mut logs) =
            (case.group(target_of), HashMap::new(), HashMap::new());
        let mut unclosed = HashMap::<_, Vec<Stamp>>::new();
        for op in &case.history.ops {
            let handle = (op.client(), op.actor, op.call.writes());
            match op.call {
                Call::Tail(file, 0) if !op.in_doubt() && !case.fates.is_private(op, file) => {
                    logs.insert(file, op);
                }
                Call::Close(_) => {
                    let changes = unclosed.remove(&handle).filter(|_| op.done());
                    closes.extend(changes.into_iter().flatten().map(|change| (change, op)));
                }
                _ if handle.2.is_some() => unclosed.entry(handle).or_default().push(op.stamp),
                _ => {}
            }
        }
        let lives = case.group(|call| match *call {
            Call::Open(File::Frame(frame)) | Call::Advance(frame, _) => Some(frame),
            _ => None,
        });
        let by_stamp = by_target.values().flatten().map(|&op| (op.stamp, op)).collect();
        Changes { case, by_target, by_stamp, lives, closes, logs }
    }

    /// `reads` have one answer to each question that this snapshot was asked.
    pub(super) fn check(&self, life: Life, reads: &[&'h Op], verdict: &mut Verdict<'h>) {
        let made_by = reads.iter().map(|read| read.end).fold(life.made_by, Time::min);
        let (after, before) = ((life.asked, Vec::new()), (made_by, Vec::new()));
        let mut cut = Cut { changes: self, asked: life.asked, made_by, after, before };
        let mut found = Vec::from_iter(reads.iter().map(|read| cut.learn(read, reads)));
        found.push(cut.learn_names(reads));
        for (why, witness) in found.into_iter().filter_map(Result::err) {
            let why = format!("{why} (asked for at {}, made by {made_by})", life.asked);
            verdict.broken(Promise::Snapshots, why, &witness);
        }
    }
}

/// What is known so far of one snapshot's moment, with the calls that prove each limit.
#[derive(Clone)]
struct Cut<'a, 'h> {
    changes: &'a Changes<'a, 'h>,
    asked: Time,
    made_by: Time,
    after: (Time, Vec<&'h Op>),
    before: (Time, Vec<&'h Op>),
}

const TORN: &str = "a snapshot holds a change, and lacks one that was synced before that";

impl<'h> Cut<'_, 'h> {
    fn holds(&mut self, change: &'h Op, read: &'h Op) -> Found<'h> {
        let proof = vec![change, read];
        if self.made_by < change.begin {
            return Err(("a snapshot holds a change that came after it", proof));
        } else if self.before.0 < change.begin {
            return Err((TORN, [&proof[..], &self.before.1].concat()));
        } else if self.after.0 < change.begin {
            self.after = (change.begin, proof);
        }
        Ok(())
    }

    fn lacks(&mut self, change: &'h Op, read: &'h Op) -> Found<'h> {
        let Changes { case, closes, .. } = self.changes;
        if !change.done() || self.made_by < change.begin {
            return Ok(());
        }
        let is_durable = case.history.durable.contains_key(&change.stamp);
        let sync = if is_durable { Some(change) } else { case.fates.syncs_after(change).1 };
        let synced = sync.map_or(NEVER, |sync| sync.end);
        let close =
            change.call.writes().map_or(Some(change), |_| closes.get(&change.stamp).copied());
        let proof = |by: Option<&'h Op>| Vec::from_iter(by.into_iter().chain([change, read]));
        if synced < self.asked {
            return Err(("a snapshot lacks what was synced before it", proof(sync)));
        } else if close.is_some_and(|close| close.end < self.asked)
            && !case.trouble.hindered(change.client(), change.begin, self.made_by)
        {
            return Err(("a snapshot lacks what was closed before it", proof(close)));
        } else if synced < self.after.0 {
            return Err((TORN, [&proof(sync)[..], &self.after.1].concat()));
        } else if synced < self.before.0 {
            self.before = (synced, proof(sync));
        }
        Ok(())
    }

    fn has(&mut self, change: &'h Op, is_there: bool, read: &'h Op) -> Found<'h> {
        if is_there { self.holds(change, read) } else { self.lacks(change, read) }
    }

    /// The read shows this change as the last of its target, or none, and so lacks all that came later.
    fn ends_with(&mut self, target: Target, last: Option<Stamp>, read: &'h Op) -> Found<'h> {
        let Changes { case, by_target, by_stamp, .. } = self.changes;
        let concerns = |change: &&&Op| match (&change.call, asked_and_answered(read).0) {
            (Call::Write(_, slots), Call::Read(_, slot)) if !slots.contains(slot) => false,
            _ => target_of(&change.call) == Some(target),
        };
        let mut placed = 0;
        if let Some(last) = last {
            let Some(last) = by_stamp.get(&last).filter(concerns) else {
                return Err(("a snapshot holds what nobody had written there", vec![read]));
            };
            self.holds(last, read)?;
            placed = case.fates.of(last).placed;
        }
        let all = by_target.get(&target).map_or(&[][..], Vec::as_slice);
        let [first, end] =
            [placed, self.made_by].map(|at| all.partition_point(|it| it.begin <= at));
        let mut later = all[first..end.max(first)].iter().filter(concerns);
        later.try_for_each(|change| self.lacks(change, read))
    }

    fn learn(&mut self, read: &'h Op, reads: &[&'h Op]) -> Found<'h> {
        let value = |reply: &Reply| if let Reply::Value(it) = *reply { Some(it) } else { None };
        match asked_and_answered(read) {
            (&Call::Get(key), reply) => self.ends_with(Target::Key(key), value(reply), read),
            // Any truncate explains that.
            (Call::Read(File::Cut(_), _), Reply::Absent) => Ok(()),
            (&Call::Read(file, _), reply) => self.ends_with(Target::File(file), value(reply), read),
            (&Call::Tail(file, from), Reply::Records(records)) => {
                self.compare_log(file, from as usize, records, read, reads)?;
                self.ends_with(Target::File(file), records.last().copied(), read)
            }
            (Call::Fetch(name), &Reply::Frame { intact: true, whole, backdated }) => {
                let changes = self.changes.by_target.get(&Target::File(File::Frame(name.0)));
                changes.into_iter().flatten().try_for_each(|change| {
                    let is_fill = matches!(change.call, Call::Fill(_));
                    self.has(change, if is_fill { whole } else { backdated }, read)
                })
            }
            (Call::Census, Reply::Count(2))
            | (Call::ReadAsset(_), Reply::Done)
            | (Call::Stat(_) | Call::List(_), _) => Ok(()),
            _ => Err(("a snapshot has lost, doubled or damaged a file or a directory", vec![read])),
        }
    }

    /// A log ends at its size, and has the records that the live one has at the same places.
    fn compare_log(
        &self,
        file: File,
        from: usize,
        records: &[Stamp],
        read: &'h Op,
        reads: &[&'h Op],
    ) -> Found<'h> {
        let end = ((from + records.len()) * RECORD) as u64;
        let has_other_size = |stat: &&&Op| {
            matches!(asked_and_answered(stat),
                (&Call::Stat(of), &Reply::Attributes { size, .. }) if of == file && size != end)
        };
        let has_other_records = |whole: &&&Op| match &whole.reply {
            Some(Reply::Records(all)) => all.iter().skip(from).zip(records).any(|(a, b)| a != b),
            _ => false,
        };
        let whole = self.changes.logs.get(&file).filter(has_other_records);
        match whole.or(reads.iter().find(has_other_size)) {
            Some(rival) => Err(("a snapshot's log is not what the log was", vec![read, rival])),
            None => Ok(()),
        }
    }

    /// Each frame must have the names of one stage of its life. It takes every shot's listing to tell.
    fn learn_names(&mut self, reads: &[&'h Op]) -> Found<'h> {
        let (mut listings, mut frames) = (Vec::new(), BTreeMap::<_, (BTreeSet<_>, Vec<_>)>::new());
        for &read in reads {
            let (_, Reply::Names(names)) = asked_and_answered(read) else { continue };
            listings.push(read);
            for name in names {
                let (hops, seen_by) = frames.entry(name.0).or_default();
                seen_by.push(read);
                if !hops.insert(name.1) || !self.changes.lives.contains_key(&name.0) {
                    return Err(("a snapshot has a name twice, or a stranger", vec![read]));
                }
            }
        }
        if listings.len() < SHOTS.len() {
            return Ok(());
        }
        let lives = self.changes.lives.iter().filter(|(_, steps)| !steps.is_empty());
        let (named, nameless): (Vec<_>, _) = lives.partition(|life| frames.contains_key(life.0));
        for (frame, steps) in named {
            let (hops, seen_by) = &frames[frame];
            let Some(stage) = (1..=steps.len()).find(|&stage| names_after(stage) == *hops) else {
                return Err(("a snapshot holds half of a rename", [&steps[..], seen_by].concat()));
            };
            self.holds(steps[stage - 1], seen_by[0])?;
            steps.get(stage).map_or(Ok(()), |next| self.lacks(next, seen_by[0]))?;
        }
        for (_, steps) in nameless {
            let may_be_gone = steps.get(LIFE.len() - 1).is_some_and(|it| it.begin <= self.before.0);
            if !may_be_gone {
                self.lacks(steps[0], listings[0])?;
            }
        }
        Ok(())
    }
}

/// The names that a frame has after so many steps.
fn names_after(steps: usize) -> BTreeSet<u8> {
    let is_left = |name: &u8| LIFE[..steps].iter().all(|step| step.removes != Some(*name));
    LIFE[..steps].iter().filter_map(|step| step.adds).filter(is_left).collect()
}
