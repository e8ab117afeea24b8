//! Only a truncate lowers the size, only `utimensat` lowers mtime, and no late flush undoes either.

use baton_protocol::Timestamp;
use std::ops::RangeInclusive;

use super::file::{Change, File};
use super::{Verdict, violation};
use crate::history::{Ask, Call, Told};

/// Each sight is compared with this many before it, which keeps long histories from costing the
/// square of their length.
const LOOK_BACK: usize = 200;

/// What one call learned.
struct Sight<'a> {
    call: &'a Call,
    /// The size, in cells, lay in this range.
    size: RangeInclusive<u64>,
    mtime: Option<Timestamp>,
    /// It may show a write that was only in its client's buffer.
    is_buffered: bool,
}

pub(super) fn check(file: &File) -> Verdict {
    let sights: Vec<Sight> = file.calls.iter().filter_map(|call| sight(file, call)).collect();
    for (index, sight) in sights.iter().enumerate() {
        size_follows_changes(file, sight)?;
        mtime_follows_utimens(file, sight)?;
        nothing_goes_backward(file, &sights[index.saturating_sub(LOOK_BACK)..index], sight)?;
    }
    Ok(())
}

fn sight<'a>(file: &File, call: &'a Call) -> Option<Sight<'a>> {
    let (size, mtime) = match (&call.ask, &call.told) {
        (Ask::Stat { file }, _) if file.is_directory() => return None,
        (_, Told::Attr(attr)) => (attr.size..=attr.size, Some(attr.mtime)),
        (_, Told::Landed(at)) => (*at..=*at, None),
        (Ask::Read { cells, .. }, Told::Cells(got)) => {
            let end = cells.start + got.len() as u64;
            let at_least = if got.is_empty() { 0 } else { end };
            (at_least..=if end == cells.end { u64::MAX } else { end }, None)
        }
        _ => return None,
    };
    let buffered = |own: &Change| {
        own.call.client == call.client && own.call.start < call.end && own.committed > call.start
    };
    Some(Sight { call, size, mtime, is_buffered: file.changes.iter().any(buffered) })
}

fn truncates<'a>(file: &'a File, at_most: u64) -> impl Iterator<Item = &'a Change<'a>> {
    let cuts =
        move |it: &&Change| matches!(it.call.ask, Ask::Truncate { size, .. } if size <= at_most);
    file.changes.iter().filter(cuts)
}

fn size_follows_changes(file: &File, sight: &Sight) -> Verdict {
    let (call, least, most) = (sight.call, *sight.size.start(), *sight.size.end());
    for grew in file.changes.iter().filter(|it| it.reach > most && file.binds(it, call)) {
        if !truncates(file, most).any(|cut| !cut.precedes(grew) && cut.call.start < call.end) {
            return violation("the size is less than a change had made it", [grew.call, call]);
        }
    }
    if least == 0 {
        return Ok(());
    }
    let undone = |grew: &Change| {
        truncates(file, least - 1).any(|cut| grew.precedes(cut) && file.binds(cut, call))
    };
    let explains = |grew: &Change| {
        let fits = sight.size.contains(&grew.reach) || grew.is_unplaced_append();
        fits && grew.call.start < call.end && !undone(grew)
    };
    match file.changes.iter().any(explains) {
        true => Ok(()),
        false => violation("no change explains this size, or a truncate was undone", [call]),
    }
}

fn touches_mtime(change: &&Change) -> bool {
    !matches!(change.call.ask, Ask::Chgrp { .. })
}

fn mtime_follows_utimens(file: &File, sight: &Sight) -> Verdict {
    let Some(seen) = sight.mtime else { return Ok(()) };
    let begun =
        || file.changes.iter().filter(touches_mtime).filter(|it| it.call.start < sight.call.end);
    let Some(last) = begun().next_back() else { return Ok(()) };
    let alone = || begun().filter(|other| !other.precedes(last)).count() == 1;
    match last.call.ask {
        Ask::Utimens { mtime, .. } if mtime != seen && file.binds(last, sight.call) && alone() => {
            violation("utimensat was undone", [last.call, sight.call])
        }
        _ => Ok(()),
    }
}

/// What a `stat` or a read has shown of buffered writes binds everybody, whatever becomes of their writer,
/// unless they were kept. Those bind until it expires, if the log has taken a word of them. See U6.
fn sight_binds(file: &File, earlier: &Call, later: &Call) -> bool {
    let history = file.history;
    matches!(earlier.ask, Ask::Stat { .. } | Ask::Read { .. })
        && !history.was_refusing(Default::default()..earlier.end)
        && !(history.may_have_kept(earlier.start..earlier.end)
            && history.may_have_expired(earlier.client, later.end))
}

fn nothing_goes_backward(file: &File, before: &[Sight], later: &Sight) -> Verdict {
    let is_binding_write = |it: &&Change| {
        matches!(it.call.ask, Ask::Write { .. } | Ask::Append { .. }) && file.binds(it, later.call)
    };
    let last_write = file.changes.iter().rfind(is_binding_write).map(|write| write.call);
    for earlier in before.iter().filter(|earlier| earlier.call.end < later.call.start) {
        let binds = || {
            !earlier.is_buffered
                || file.buffer_binds(earlier.call, later.call)
                || sight_binds(file, earlier.call, later.call)
        };
        let between =
            |it: &Change| it.over() > earlier.call.start && it.call.start < later.call.end;
        let most = *later.size.end();
        if *earlier.size.start() > most && binds() && !truncates(file, most).any(between) {
            return violation("the size went backward", [earlier.call, later.call]);
        }
        let Some((then, now)) = earlier.mtime.zip(later.mtime) else { continue };
        let written = last_write.filter(|write| write.start > earlier.call.end);
        let set = || {
            let mut sets =
                file.changes.iter().filter(|it| matches!(it.call.ask, Ask::Utimens { .. }));
            sets.any(between)
        };
        if now < then && binds() && !set() {
            return violation("mtime went backward", [earlier.call, later.call]);
        }
        if let Some(write) = written.filter(|_| now == then && !earlier.is_buffered && !set()) {
            return violation("a write did not raise mtime", [earlier.call, write, later.call]);
        }
    }
    Ok(())
}
