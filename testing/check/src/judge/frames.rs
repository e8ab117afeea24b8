//! Names that come and go, and the files behind them.
//!
//! Each step of a frame's life happens at one instant inside its call. Whatever anybody sees
//! narrows that instant down, and the promise is broken when no instant is left.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{Case, Verdict};
use crate::history::{
    Call, File, FrameName, LIFE, NAMES_PER_FRAME, NEVER, Op, Reply, Shot, Stamp, Time,
};
use crate::promise::Promise;

/// When a step happened, with the calls that prove each limit. `None` is a step never asked for.
#[derive(Clone, Copy, Default)]
struct Instant<'h> {
    asked: Option<&'h Op>,
    after: Option<&'h Op>,
    before: Option<&'h Op>,
}

impl<'h> Instant<'h> {
    fn earliest(&self) -> Time {
        self.asked.and(self.after).map_or(NEVER, |op| op.begin)
    }

    fn latest(&self) -> Time {
        self.before.map_or(NEVER, |op| op.end)
    }

    fn was_after(&mut self, op: &'h Op) {
        if op.begin > self.earliest() {
            self.after = Some(op);
        }
    }

    fn was_before(&mut self, op: &'h Op) {
        if op.end < self.latest() {
            self.before = Some(op);
        }
    }
}

type Life<'h> = [Instant<'h>; LIFE.len()];

/// The steps that add and remove a name.
fn span(name: FrameName) -> Option<(usize, usize)> {
    let born = LIFE.iter().position(|step| step.adds == Some(name.1))?;
    Some((born, LIFE.iter().position(|step| step.removes == Some(name.1))?))
}

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let mut lives = BTreeMap::<Stamp, Life>::new();
    let mut sightings = Vec::new();
    let mut listings = HashMap::<Shot, Vec<(&Op, HashSet<FrameName>)>>::new();
    for op in &case.history.ops {
        let mut ask = |frame, step: u8| {
            lives.entry(frame).or_default()[usize::from(step)] =
                Instant { asked: Some(op), after: Some(op), before: op.done().then_some(op) };
        };
        match (&op.call, &op.reply) {
            (&Call::Open(File::Frame(frame)), _) => ask(frame, 0),
            (&Call::Advance(frame, step), _) => ask(frame, step),
            (&Call::Probe(name) | &Call::Fetch(name) | &Call::Grip(name), Some(reply))
                if !op.in_doubt() =>
            {
                sightings.push((op, name, *reply != Reply::Absent));
            }
            (&Call::List(shot), Some(Reply::Names(names))) => {
                let set: HashSet<_> = names.iter().copied().collect();
                if set.len() < names.len() || names.iter().any(|name| name.shot() != shot) {
                    verdict.broken(
                        Promise::Names,
                        "a listing has a name twice, or a stranger",
                        &[op],
                    );
                }
                sightings.extend(names.iter().map(|&name| (op, name, true)));
                listings.entry(shot).or_default().push((op, set));
            }
            _ => {}
        }
    }

    for &(op, name, _) in sightings.iter().filter(|&&(.., present)| present) {
        let (Some(life), Some((born, died))) = (lives.get_mut(&name.0), span(name)) else {
            verdict.broken(Promise::Names, format!("nobody made {name:?}"), &[op]);
            continue;
        };
        life[born].was_before(op);
        life[died].was_after(op);
    }
    for (&frame, life) in &lives {
        for name in (0..NAMES_PER_FRAME).map(|hop| FrameName(frame, hop)) {
            let (born, died) = span(name).expect("every name comes and goes");
            let (from, to) = (life[born].earliest(), life[died].latest());
            let listed = listings.get(&name.shot()).map_or(&[][..], Vec::as_slice);
            let listed = &listed[listed.partition_point(|(op, _)| op.begin < from)..];
            let listed = listed.iter().take_while(|(op, _)| op.begin <= to);
            sightings.extend(
                listed.filter(|(_, set)| !set.contains(&name)).map(|&(op, _)| (op, name, false)),
            );
        }
    }
    // A missing name is not there yet, or gone already. Ruling out one proves the other, which
    // may in turn rule something out for another sighting.
    sightings.sort_by_key(|(op, ..)| op.begin);
    let missing = || sightings.iter().filter(|&&(.., present)| !present);
    for &(op, name, _) in missing().chain(missing().rev()) {
        let (Some(life), Some((born, died))) = (lives.get_mut(&name.0), span(name)) else {
            continue;
        };
        if life[born].latest() < op.begin {
            life[died].was_before(op);
        } else if life[died].earliest() > op.end {
            life[born].was_after(op);
        }
    }
    *verdict.checked.entry(Promise::Names).or_default() += sightings.len() as u64;
    for (frame, life) in &lives {
        if let Some(step) = life.iter().position(|instant| instant.earliest() > instant.latest()) {
            let Instant { after, before, .. } = life[step];
            let asked = life[..=step].iter().map(|instant| instant.asked);
            let witness: Vec<_> = asked.chain([after, before]).flatten().collect();
            let why = format!(
                "no single moment for step {step} of frame {frame:?} explains what was seen"
            );
            verdict.broken(Promise::Names, why, &witness);
        }
    }
    check_numbers(case, verdict);
    check_contents(case, verdict);
}

/// A frame has one inode number under all its names, and no other frame ever has it.
fn check_numbers<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let (mut by_frame, mut by_number) = (HashMap::new(), HashMap::new());
    for op in &case.history.ops {
        let (&Call::Probe(name), Some(&Reply::Value(number))) = (&op.call, op.reply.as_ref())
        else {
            continue;
        };
        let (first_number, first) = *by_frame.entry(name.0).or_insert((number, op));
        let (first_frame, rival) = *by_number.entry(number).or_insert((name.0, op));
        if first_number != number {
            verdict.broken(Promise::Names, "an inode number changed", &[first, op]);
        } else if first_frame != name.0 {
            verdict.broken(Promise::Names, "an inode number was used twice", &[rival, op]);
        }
    }
}

fn check_contents<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let frames = case.group(|call| match *call {
        Call::Fill(frame) | Call::Backdate(frame) => Some(frame),
        Call::Fetch(name) | Call::Reread(name) => Some(name.0),
        _ => None,
    });
    for (frame, ops) in frames {
        let fill = ops.iter().copied().find(|op| matches!(op.call, Call::Fill(_)));
        let backdate = ops.iter().copied().find(|op| matches!(op.call, Call::Backdate(_)));
        let mut seen_whole: Option<&Op> = None;
        for &read in ops.iter().filter(|read| !case.fates.is_private(read, File::Frame(frame))) {
            let Some(Reply::Frame { intact, whole, backdated }) = read.reply else { continue };
            verdict.count(Promise::Intact);
            let Some(fill) = fill.filter(|_| intact) else {
                if !intact {
                    verdict.broken(
                        Promise::Intact,
                        "a frame holds bytes that are not its own",
                        &[read],
                    );
                }
                continue;
            };
            let fate = case.fates.of(fill);
            let seen = seen_whole.filter(|seen| seen.end < read.begin);
            if fate.due < read.begin || seen.is_some() {
                let promise = match read.call {
                    Call::Reread(_) => Promise::Unlinked,
                    _ => fate.owed_to(read, &case.trouble),
                };
                verdict.count(promise);
                if !whole {
                    let witness: Vec<_> =
                        [Some(fill), fate.sync, seen, Some(read)].into_iter().flatten().collect();
                    verdict.broken(promise, "a frame is short", &witness);
                }
            }
            if let Some(backdate) = backdate.filter(|op| case.fates.of(op).due < read.begin) {
                verdict.count(Promise::ExactlyOnce);
                if !backdated {
                    verdict.broken(
                        Promise::ExactlyOnce,
                        "a late flush undid utimensat",
                        &[fill, backdate, read],
                    );
                }
            }
            if whole && seen_whole.is_none_or(|seen| read.end < seen.end) {
                seen_whole = Some(read);
            }
        }
    }
}
