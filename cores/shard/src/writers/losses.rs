//! The records of files whose writers have lost what they had buffered.
//!
//! A client that dies can tell nobody, and neither can its programs, which may have closed the file
//! long before. So the end of a hold that may buffer is recorded, in the same change. A mount's hold has a
//! [mark](super::marks), which says more. A client that is still alive then says what it has really lost.
//! A record lasts until its file is emptied or reaped, its bytes are written again, or a person accepts it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use baton_protocol::message::Rights;
use baton_protocol::{Certainty, Error, Id, Level, LossReport, Outcome, SessionId};

use super::Liveness;
use crate::context::Context;
use crate::interface::{ClientStatus, Event};
use crate::sessions::Sessions;
use crate::state::{Edit, Loss, Role};
use crate::waiting::{Halt, Wait};

/// Further losses without a mark are gathered in one record for each subtree.
pub(super) const RECORDS_MAX: usize = 1 << 15;
const GATHERED: SessionId = SessionId(0);
const NAME_CHARACTERS_MAX: usize = 128;
const REPORTS_PER_REPLY: usize = 256;
const CLIENTS_ANNOUNCED: usize = 32;

fn are_recorded(cx: &Context) -> bool {
    cx.io.level() >= Level::L13
}

/// The clients that have holds and no link. One whose whole name is not known here has an empty one.
pub fn absent_holders(cx: &Context, sessions: &Sessions) -> Vec<ClientStatus> {
    let mut holders = BTreeSet::from_iter(cx.state.own.holds.keys().map(|(_, session)| *session));
    holders.retain(|it| !sessions.of(*it).is_some_and(|it| it.is_linked()));
    let status = |session| {
        let said = sessions.of(session).map(|it| it.name()).filter(|it| !it.is_empty());
        let logged = cx.state.own.names.get(&session).map(String::as_str);
        let name = said.or(logged.filter(|it| it.chars().count() < NAME_CHARACTERS_MAX));
        ClientStatus {
            session,
            name: name.unwrap_or_default().into(),
            credential: 0,
            lease_left: Default::default(),
            requests: 0,
            slow_revocations: 0,
        }
    };
    holders.into_iter().map(status).collect()
}

pub(super) fn name_of(cx: &Context, sessions: &Sessions, session: SessionId) -> String {
    let said = sessions.of(session).map(|it| it.name()).filter(|it| !it.is_empty());
    match cx.state.own.names.get(&session).map(String::as_str).or(said) {
        Some(name) => name.chars().take(NAME_CHARACTERS_MAX).collect(),
        None => format!("session {session}"),
    }
}

/// The edit that must go with these, if they let the session buffer and a successor would not know it.
pub fn naming(
    cx: &Context,
    sessions: &Sessions,
    session: SessionId,
    edits: &[Edit],
) -> Option<Edit> {
    let buffers = |it: &Edit| matches!(it, Edit::Hold { hold: Some(it), .. } if it.buffers());
    let is_due = are_recorded(cx) && edits.iter().any(buffers);
    (is_due && !cx.state.own.names.contains_key(&session))
        .then(|| Edit::Name(session, name_of(cx, sessions, session)))
}

/// The edit that records a loss, unless it is recorded already or cannot be.
pub fn recording(
    cx: &Context,
    sessions: &Sessions,
    (id, session): (Id, SessionId),
    (credential, is_certain): (u64, bool),
) -> Option<Edit> {
    let losses = &cx.state.own.losses;
    let (id, session, loss) = if losses.len() < RECORDS_MAX || losses.contains_key(&(id, session)) {
        (
            id,
            session,
            Loss {
                client: name_of(cx, sessions, session),
                credential,
                is_certain,
                mark: None,
                written: None,
            },
        )
    } else {
        let client = "more than can be listed".into();
        let loss =
            Loss { client, credential: u64::MAX, is_certain: false, mark: None, written: None };
        (cx.state.ownership.boundary(id), GATHERED, loss)
    };
    let is_news = losses.get(&(id, session)).is_none_or(|it| is_certain && !it.is_certain);
    (are_recorded(cx) && is_news).then(|| {
        match losses.get(&(id, session)).and_then(|it| it.mark.clone()) {
            Some(mark) => Edit::MarkedLoss { id, session, loss, mark },
            None => Edit::Loss { id, session, loss: Some(loss) },
        }
    })
}

/// Whether the writer's right to buffer has ended, and a record says that it may have lost what it had.
pub fn may_concern(cx: &Context, writer @ (id, _): (Id, SessionId)) -> bool {
    let own = &cx.state.own;
    !own.holds.get(&writer).is_some_and(|it| it.buffers())
        && (own.losses.contains_key(&writer)
            || own.losses.len() >= RECORDS_MAX && may_be_gathered(cx, id))
}

fn may_be_gathered(cx: &Context, file: Id) -> bool {
    file.lineage().any(|it| cx.state.own.losses.contains_key(&(it, GATHERED)))
}

/// The edit that ends a record.
pub fn ending(
    cx: &Context,
    key @ (id, session): (Id, SessionId),
    rights: &Rights,
) -> Result<Option<Edit>, Halt> {
    Ok(changeable(cx, key, rights)?.map(|_| Edit::Loss { id, session, loss: None }))
}

/// The record, if there is one. A credential that is confined to some users may change only its own.
pub(super) fn changeable<'a>(
    cx: &'a Context,
    key @ (id, _): (Id, SessionId),
    rights: &Rights,
) -> Result<Option<&'a Loss>, Halt> {
    if cx.state.own.holds.get(&key).is_some_and(|it| it.is_evicted && it.buffers()) {
        // Its record is about to be made.
        return Err(Wait::File(id).into());
    }
    match cx.state.own.losses.get(&key) {
        Some(loss) if rights.confined_to.is_some() && !rights.stands_for(loss.credential) => {
            Err(Error::Denied.into())
        }
        loss => Ok(loss),
    }
}

/// See [`Op::Losses`](baton_protocol::Op::Losses). Nobody can miss what a file without a name lacks.
pub fn list(
    cx: &Context,
    (sessions, liveness): (&Sessions, &Liveness),
    root: Id,
    after: Option<(Id, SessionId)>,
) -> Outcome {
    let (own, region) = (&cx.state.own, cx.state.ownership.region(root));
    let first = after.unwrap_or((root, SessionId(0)));
    let is_below = |(id, _): &(Id, SessionId)| {
        cx.budget.charge_turn(1);
        id.is_under(&root)
    };
    let is_listed = |key @ (id, _): &(Id, SessionId)| {
        Some(*key) > after && region.contains(id) && !own.orphans.contains_key(id)
    };
    let buffers =
        own.holds.starting_at(Role::Buffers, first.0).take_while(|(key, _)| is_below(key));
    let buffers = buffers.filter(|(_, hold)| hold.may_have_unstored()).map(|(key, _)| key);
    let silent = buffers.filter(is_listed).filter(|&(id, session)| {
        !sessions.is_linked(session) || liveness.seems_silent(cx, sessions, id, session)
    });
    let silent = silent.map(|key| (key, (name_of(cx, sessions, key.1), Certainty::Silent)));
    let recorded = own.losses.range((Bound::Included(first), Bound::Unbounded));
    let recorded = recorded.take_while(|(key, _)| is_below(key)).filter(|(key, _)| is_listed(key));
    let recorded = recorded.map(|(key, loss)| {
        let certainty = if loss.is_certain { Certainty::Certain } else { Certainty::Possible };
        (*key, (loss.client.clone(), certainty))
    });
    let most = REPORTS_PER_REPLY + 1;
    let found = BTreeMap::from_iter(silent.take(most).chain(recorded.take(most)));
    let more = found.len() > REPORTS_PER_REPLY;
    let report =
        |((id, session), (client, certainty))| LossReport { id, session, client, certainty };
    let losses = found.into_iter().take(REPORTS_PER_REPLY).map(report).collect();
    let are_recorded = are_recorded(cx) && (root.is_directory() || !may_be_gathered(cx, root));
    Outcome::Losses { losses, more, elsewhere: region.holes, are_recorded }
}

/// Tells the server that the session's right to buffer the file has ended.
pub fn announce(cx: &mut Context, sessions: &Sessions, (file, session): (Id, SessionId)) {
    cx.io.report(Event::Loss { client: name_of(cx, sessions, session), file });
}

/// Reminds the server of some of the clients whose losses are recorded.
pub fn announce_recorded(cx: &mut Context) {
    let records = cx.state.own.losses.iter();
    let by_client = BTreeMap::from_iter(records.map(|((file, _), it)| (&it.client, *file)));
    let event = |(client, file): (&String, Id)| Event::Loss { client: client.clone(), file };
    let events = Vec::from_iter(by_client.into_iter().take(CLIENTS_ANNOUNCED).map(event));
    events.into_iter().for_each(|event| cx.io.report(event));
}
