//! Ends what nobody has claimed in time, and frees what it leaves: holds that were not renewed, files
//! without a name, and the extents that a truncation has cut off.

use baton_protocol::events::Action;
use baton_protocol::message::Cap;
use baton_protocol::permission::Principal;
use baton_protocol::{BlockId, Grant, Id, Release, SessionId};

use crate::commit::Clients;
use crate::context::Context;
use crate::events;
use crate::interface::Event;
use crate::migration::Exporter;
use crate::namespace::Draft;
use crate::routing::Routing;
use crate::state::{Edit, Hold};
use crate::storage::{Cache, WriteBack};
use crate::waiting::{Halt, Wait};
use crate::writers::{Callbacks, losses, marks};

/// Large files are freed no further while this many blocks are waiting to be deleted.
const GARBAGE_MAX: usize = 16 << 10;

/// Ends the session's hold on `id`, if that is still due. An evicted one keeps its locks and its tether for their lease.
pub fn expire_hold(
    cx: &mut Context,
    cache: &Cache,
    clients: &mut Clients,
    id: Id,
    session: SessionId,
) -> Result<(), Halt> {
    if clients.liveness.has_expired(cx, id, session) {
        cx.may_change()?;
        let mut draft = Draft::of(cx, cache);
        let hold = &cx.state.own.holds[&(id, session)];
        let (is_evicted, credential) = (hold.is_evicted, hold.credential);
        let may_have_lost = hold.may_have_unstored();
        let next = BlockId { session, token: hold.token, number: hold.next_block };
        let may_have_written = hold.grant.is_some();
        if hold.buffers() && hold.mark.is_none() {
            let record =
                losses::recording(cx, &clients.sessions, (id, session), (credential, false));
            draft.change.edits.extend(record);
        }
        if hold.buffers() {
            // Should the writer wake, losing this capability stops it buffering and makes it ask.
            draft.end(if id.is_directory() { Cap::Home(id) } else { Cap::Inode(id) });
        }
        let lasts =
            hold.outlasts_eviction() && clients.liveness.is_within_its_lease(cx, id, session);
        let rest = lasts.then(|| hold.clone().released(Release::Write)).flatten();
        let heard = hold.heard;
        draft.set_hold(id, session, rest);
        marks::record_if_ended(cx, &clients.sessions, &mut draft, (id, session));
        if is_evicted && cx.state.own.orphans.contains_key(&id) {
            // Its life begins again, so that a mount which goes on reading has the time to take a new hold.
            draft.change.edits.push(Edit::Orphan { id, is_orphan: true });
        }
        clients.commit(cx, draft.seal(cx)?, session, |_| None)?;
        if may_have_written && !id.is_directory() {
            let actor = clients.sessions.actor(cx, Principal { credential, session }, None);
            events::add(cx, id, actor, Action::Abandon { file: id });
        }
        // That edit is no renewal.
        cx.clocks_mut().holds.adjust((id, session), |rest| rest.heard = heard);
        // An evicted mount is usually alive, has the file open, and is about to take a new hold.
        if is_evicted && !clients.callbacks.has_defaulted(session) {
            clients.callbacks.expect_hold(cx, id, Principal { credential, session });
        }
        cx.raise_read_barrier();
        if may_have_lost {
            losses::announce(cx, &clients.sessions, (id, session));
        }
        cx.io.counters.expiries += u64::from(may_have_written);
        if may_have_written && !id.is_directory() {
            cx.io.report(Event::Abandoned { file: id, next });
        }
        if !lasts {
            cx.io.report(Event::Expired { session, file: id });
        }
    }
    Ok(())
}

/// Lets the grant of a silent writer of `id` lapse if it has marked nothing, so that the `asker` can have pages as soon
/// as it could read. The hold and its locks stay, and the writer has not expired. It can buffer nothing before it has
/// sent a mark, and the answer to that, or to a flush, tells it. Its writing has not ended, so that has no event yet.
pub fn end_idle_grant(
    cx: &mut Context,
    cache: &Cache,
    clients: &mut Clients,
    id: Id,
    asker: SessionId,
) -> Result<(), Halt> {
    let Some((writer, hold)) = cx.state.own.buffering(id) else { return Ok(()) };
    if writer != asker
        && hold.is_idle()
        && clients.liveness.is_silent(cx, &clients.sessions, id, writer)
    {
        let (mut draft, heard) = (Draft::of(cx, cache), hold.heard);
        draft.end(Cap::Inode(id));
        let rest = Hold { grant: Some(Grant::LAPSED), truncated_to: None, ..hold.clone() };
        draft.set_hold(id, writer, Some(rest));
        clients.commit(cx, draft.seal(cx)?, writer, |_| None)?;
        // That edit is no renewal.
        cx.clocks_mut().holds.adjust((id, writer), |rest| rest.heard = heard);
    }
    Ok(())
}

/// Whether `id` has no hold, and has been an orphan for long enough that nobody can have it open.
pub fn may_reap(cx: &Context, id: Id) -> bool {
    let own = &cx.state.own;
    own.orphans.get(&id).is_some_and(|at| cx.served().since(*at) >= cx.timing().orphan_life())
        && own.holds.on(id, &cx.budget).next().is_none()
}

/// A client that has been refused a hold goes on saying that it has the file open, and that renews the
/// orphan's life. It costs a thief nothing, so it counts only while there is plenty of room for orphans.
pub fn spare_if_open(cx: &mut Context, callbacks: &Callbacks, id: Id) {
    let (orphans, served) = (&cx.state.own.orphans, cx.served());
    if served.since(orphans[&id]) >= cx.timing().orphan_life() / 2
        && orphans.len() < cx.config.limits.orphans() / 2
        && callbacks.is_said_to_be_open(id)
    {
        cx.clocks_mut().orphans.insert(id, served);
    }
}

/// Reaping must not outrun the store's deletions so far that its blocks would be left to the sweep.
pub(super) fn has_room_to_reap(cx: &Context) -> bool {
    cx.state.garbage.len() < cx.config.limits.garbage() / 2
}

/// Removes an orphan, or the next part of a large one, if that is still due.
pub fn reap_orphan(
    cx: &mut Context,
    (cache, write_back): (&mut Cache, &mut WriteBack),
    clients: &mut Clients,
    (routing, exporter): (&Routing, &mut Exporter),
    id: Id,
) -> Result<(), Halt> {
    if may_reap(cx, id) {
        // Nobody can name a removed directory, so it would stay a subtree root for ever. It stays
        // an orphan until it is back at its birthplace, so that a failed offer is made again.
        let parent = id.birthplace().filter(|_| cx.state.ownership.boundary(id) == id);
        let is_partly_reaped = Draft::of(cx, cache).is_partly_reaped(id)?;
        if parent.is_some() && is_partly_reaped {
            exporter.offer_back(cx, cache, routing, id);
            return Ok(());
        }
        // It is started again in a later round.
        if !has_room_to_reap(cx) {
            return Ok(());
        }
        cx.may_change()?;
        if is_partly_reaped && !id.is_directory() {
            pace_freeing(cx, write_back, id)?;
        }
        let mut draft = Draft::of(cx, cache);
        let is_gone = draft.reap(id, parent.is_some())?;
        clients.commit(cx, draft.seal(cx)?, SessionId(0), |_| None)?;
        if !is_gone {
            return Err(Wait::Turn.into());
        }
        cx.io.report(Event::Reaped { id });
    }
    Ok(())
}

/// Works off the next part of a file's backlog.
pub fn fold_backlog(
    cx: &mut Context,
    (cache, write_back): (&Cache, &mut WriteBack),
    clients: &mut Clients,
    file: Id,
) -> Result<(), Halt> {
    if !cx.state.own.backlogs.contains_key(&file) {
        return Ok(());
    }
    cx.may_change()?;
    // A search for garbage dirties no key, so it need not give way to write-back. A change may be waiting for it.
    if Draft::of(cx, cache).folds_cuts_next(file) {
        pace_freeing(cx, write_back, file)?;
    } else if cx.state.garbage.len() >= GARBAGE_MAX || cx.log.has_a_full_record(&cx.config) {
        return Err(Wait::Log.into());
    }
    let mut draft = Draft::of(cx, cache);
    draft.fold(file)?;
    clients.commit(cx, draft.seal(cx)?, SessionId(0), |_| None)?;
    if cx.state.own.backlogs.contains_key(&file) {
        return Err(Wait::Turn.into());
    }
    cx.io.report(Event::Freed { file });
    Ok(())
}

pub(super) fn pace_freeing(
    cx: &mut Context,
    write_back: &mut WriteBack,
    file: Id,
) -> Result<(), Wait> {
    if cx.state.garbage.len() >= GARBAGE_MAX {
        return Err(Wait::Log);
    }
    write_back.pace_bulk_work(cx, file.home())
}
