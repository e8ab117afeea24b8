//! Marks, and the records of losses that they turn into.
//!
//! A mount logs a [`Mark`] before a write returns from its buffer, and before it lends a page to a mapping.
//! The flush that leaves nothing behind takes the bytes out again.
//! **A marked hold that loses its buffer in any other way
//! becomes a record, in the same change.** The record names the machine, whose mounts then refuse the file.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use baton_protocol::message::Rights;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{
    ByteRanges, Error, Id, Level, Machine, Mark, MarkReport, Origin, Outcome, SessionId,
};

use super::losses::{self, RECORDS_MAX};
use crate::context::Context;
use crate::namespace::Draft;
use crate::sessions::Sessions;
use crate::state::{Edit, Hold, Loss, Role};
use crate::waiting::Halt;

const REPORTS_PER_REPLY: usize = 64;

/// Every mark can become a record, so it is marks that are refused when there are too many records.
/// Writes then go through. A mapping cannot do without its mark, and is refused last.
pub fn check_room(cx: &Context, mark: &Mark) -> Result<(), Error> {
    let most = RECORDS_MAX * if mark.has_pages { 3 } else { 2 };
    let has_room = mark.is_blank() || cx.state.own.losses.len() < most;
    if has_room { Ok(()) } else { Err(Error::TooManyHolds) }
}

/// Gives a blank mark to a mount's hold that the draft lets buffer. Its end is then no loss unless it is marked
/// further, and the next mount in its place can have it evicted.
pub fn begin_blank(cx: &Context, sessions: &Sessions, draft: &mut Draft) {
    let blank = |edit: &Edit| {
        let &Edit::Hold { id, session, hold: Some(ref new) } = edit else { return None };
        let old = cx.state.own.holds.get(&(id, session)).filter(|it| it.token == new.token);
        let begins = new.buffers() && !old.is_some_and(Hold::buffers);
        let origin = sessions.of(session)?.origin.filter(|_| begins)?;
        let bytes = ByteRanges::default();
        let mark = Mark { origin, since: 0, version: new.token.0, bytes, has_pages: false };
        Some(Edit::Mark { id, session, mark: Arc::new(mark) })
    };
    if cx.io.level() >= Level::L16 {
        let edit = draft.change.edits.iter().find_map(blank);
        draft.change.edits.extend(edit);
    }
}

/// Adds a record to the draft if it takes the buffer from the session's hold on `id`, and leaves that marked.
pub fn record_if_ended(
    cx: &Context,
    sessions: &Sessions,
    draft: &mut Draft,
    key @ (id, session): (Id, SessionId),
) {
    let Some(hold) = cx.state.own.holds.get(&key) else { return };
    let Some(mark) = hold.unstored() else { return };
    let (mut is_ended, mut is_blanked) = (false, false);
    for edit in &draft.change.edits {
        match edit {
            Edit::Hold { id, session, hold: new } if (*id, *session) == key => {
                is_ended |= !new.as_ref().is_some_and(|it| it.token == hold.token && it.buffers());
            }
            Edit::Mark { id, session, mark } if (*id, *session) == key => {
                is_blanked = mark.is_blank()
            }
            _ => {}
        }
    }
    if !is_ended || is_blanked || is_off(Defence::MarksBecomeRecords) {
        return;
    }
    let mut written = mark.has_pages.then(|| mark.bytes.clone());
    let mut mark = Mark { bytes: lacking(draft, id, hold, mark), ..mark.clone() };
    let earlier = cx.state.own.losses.get(&key);
    if let Some(earlier) = earlier.and_then(|it| it.mark.as_ref()) {
        (mark.since, mark.bytes) = (earlier.since, mark.bytes.with(earlier.bytes.iter()));
        mark.has_pages |= earlier.has_pages;
        written = written.map(|it| it.with(earlier.bytes.iter()));
    }
    if !mark.bytes.is_empty() {
        let (client, is_certain) =
            (losses::name_of(cx, sessions, session), earlier.is_some_and(|it| it.is_certain));
        let loss =
            Loss { client, credential: hold.credential, is_certain, mark: None, written: None };
        draft.change.edits.push(Edit::MarkedLoss { id, session, loss, mark: Arc::new(mark) });
        let written = written.filter(|_| cx.io.level() >= Level::L18);
        draft.change.edits.extend(written.map(|bytes| Edit::LostWrites { id, session, bytes }));
    }
}

/// No store lies beyond the file's end. A record must not wait for a page, so that end may be unknown.
fn lacking(draft: &Draft, id: Id, hold: &Hold, mark: &Mark) -> ByteRanges {
    let mapped = mark.has_pages.then(|| {
        let size = draft.inode(id).map_or(u64::MAX, |it| it.size);
        0..mark.bytes.iter().fold(size, |end, it| end.max(it.end))
    });
    mark.bytes.with(mapped).below(hold.truncated_to.unwrap_or(u64::MAX))
}

/// The edit that leaves only these bytes in a record, and ends it if that is none.
fn narrowing((id, session): (Id, SessionId), loss: Loss, bytes: ByteRanges) -> Edit {
    match loss.mark.as_deref().filter(|_| !bytes.is_empty()) {
        Some(mark) => {
            let mark = Arc::new(Mark { bytes, ..mark.clone() });
            Edit::MarkedLoss { id, session, loss, mark }
        }
        None => Edit::Loss { id, session, loss: None },
    }
}

/// The edits for a file that is cut to `size`. A record without a mark ends only if nothing is left.
pub fn truncating(cx: &Context, id: Id, size: u64) -> impl Iterator<Item = Edit> {
    cx.state.own.losses_of(id).filter_map(move |(session, loss)| {
        let left = loss.mark.as_ref().map(|it| it.bytes.below(size));
        let is_changed = size == 0 || left.as_ref() != loss.mark.as_ref().map(|it| &it.bytes);
        is_changed.then(|| narrowing((id, session), loss.clone(), left.unwrap_or_default()))
    })
}

/// See [`Op::Amend`](baton_protocol::Op::Amend).
pub fn amending(
    cx: &Context,
    key: (Id, SessionId),
    (version, missing): (u64, &ByteRanges),
    (asker, rights): (SessionId, &Rights),
) -> Result<Option<Edit>, Halt> {
    let loss = losses::changeable(cx, key, rights)?;
    let loss = loss.filter(|it| it.mark.as_ref().map_or(0, |it| it.version) == version);
    Ok(loss.and_then(|loss| {
        let left = loss.mark.as_ref().map(|it| it.bytes.within(missing.iter()));
        let is_certain = loss.is_certain || asker == key.1;
        let left = left.or(missing.is_empty().then(ByteRanges::default))?;
        Some(narrowing(key, Loss { is_certain, ..loss.clone() }, left))
    }))
}

/// See [`Op::StoresSaved`](baton_protocol::Op::StoresSaved).
pub fn sparing_stores(
    cx: &Context,
    key: (Id, SessionId),
    version: u64,
    rights: &Rights,
) -> Result<Option<Edit>, Halt> {
    Ok(losses::changeable(cx, key, rights)?.and_then(|loss| {
        let mark = loss.mark.as_deref().filter(|it| it.version == version && it.has_pages)?;
        let left =
            loss.written.as_ref().map_or(mark.bytes.clone(), |it| mark.bytes.within(it.iter()));
        let mark = Some(Arc::new(Mark { has_pages: false, ..mark.clone() }));
        Some(narrowing(key, Loss { mark, ..loss.clone() }, left))
    }))
}

/// See [`Op::EvictPredecessor`](baton_protocol::Op::EvictPredecessor). As in any eviction, its locks stay for their lease.
pub fn evicting(
    cx: &Context,
    sessions: &Sessions,
    (id, origin): (Id, Origin),
    rights: &Rights,
) -> Option<Edit> {
    let (session, hold) = cx.state.own.buffering(id)?;
    let is_there = hold.mark.as_ref()?.origin == origin && rights.stands_for(hold.credential);
    (is_there && !hold.is_evicted && !sessions.is_linked(session))
        .then(|| Edit::Evict(session, cx.wall()))
}

/// Whether another mount of the asker's machine has lost writes to the file, and its locks there have yet to run out.
/// A program that saw those would take the file for one in use, and not make it anew.
pub fn is_locked_by_a_loser(
    cx: &Context,
    sessions: &Sessions,
    (id, asker): (Id, SessionId),
) -> bool {
    let (own, origin) = (&cx.state.own, sessions.of(asker).and_then(|it| it.origin));
    own.losses_of(id).any(|(loser, loss)| {
        let machines =
            loss.mark.as_ref().zip(origin).map(|(it, of)| (it.origin.machine, of.machine));
        let is_locked =
            own.holds.get(&(id, loser)).is_some_and(|it| it.is_evicted && !it.locks.is_empty());
        loser != asker && is_locked && machines.is_some_and(|(theirs, ours)| theirs == ours)
    })
}

/// Whether a mount of the machine may be buffering writes to the file.
pub fn is_marked_by(cx: &Context, id: Id, machine: Machine) -> bool {
    let mark = cx.state.own.buffering(id).and_then(|(_, hold)| hold.unstored());
    mark.is_some_and(|it| it.origin.machine == machine)
}

/// Whether the writer has lent pages of the file, whose stores no request to flush reaches.
pub fn has_lent_pages(cx: &Context, writer: (Id, SessionId)) -> bool {
    cx.state.own.holds.get(&writer).and_then(Hold::unstored).is_some_and(|it| it.has_pages)
}

/// See [`Op::Marks`](baton_protocol::Op::Marks).
pub fn list(
    cx: &Context,
    root: Id,
    (machine, asker): (Machine, SessionId),
    after: Option<(Id, SessionId)>,
) -> Outcome {
    let (own, region) = (&cx.state.own, cx.state.ownership.region(root));
    let first = after.unwrap_or((root, SessionId(0)));
    let is_below = |(id, _): &(Id, SessionId)| {
        cx.budget.charge_turn(1);
        id.is_under(&root)
    };
    let report = |key @ (id, session): (Id, SessionId), mark: Option<&Mark>, is_lost| {
        // Only a descriptor leads to a file without a name.
        let is_reached = id == root || region.contains(&id) && !own.orphans.contains_key(&id);
        let mark =
            mark.filter(|it| it.origin.machine == machine && is_reached && Some(key) > after);
        Some((key, MarkReport { id, session, mark: mark?.clone(), is_lost }))
    };
    let holds = own.holds.starting_at(Role::Buffers, first.0).take_while(|(key, _)| is_below(key));
    // Of one file, only the asker's own mark is left by now. It may cover writes that have been dropped.
    let holds = holds.filter(|((_, session), _)| root.is_directory() == (*session != asker));
    let marked = holds.filter_map(|(key, hold)| {
        report(key, hold.mark.as_deref().filter(|it| root.is_directory() || !it.is_blank()), false)
    });
    let records = own.losses.range((Bound::Included(first), Bound::Unbounded));
    let records = records.take_while(|(key, _)| is_below(key));
    let lost = records.filter_map(|(key, loss)| report(*key, loss.mark.as_deref(), true));
    let most = REPORTS_PER_REPLY + 1;
    let mut found = BTreeMap::from_iter(marked.take(most));
    // It must not hide the session's record of the same file.
    let own_mark = if root.is_directory() { None } else { found.pop_first() };
    found.extend(lost.take(most));
    let more = found.len() > REPORTS_PER_REPLY;
    let page = own_mark.into_iter().chain(found.into_iter().take(REPORTS_PER_REPLY));
    let marks = page.map(|(_, report)| report).collect();
    Outcome::Marks { marks, more, elsewhere: region.holes }
}
