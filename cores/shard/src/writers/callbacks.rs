//! What the shard asks of holders: to flush for a reader, to give the buffer up, or to bring their
//! kernels up to date with a writer. A move carries those who watch a file without a hold, and is preceded
//! by the announcements that are owed. To lose the rest in a move costs only time. So does a takeover,
//! since it ends every link, after which a mount catches up by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use baton_protocol::message::ToClient;
use baton_protocol::permission::Principal;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error, Id, Region, SessionId, Tick};

use super::debts::{Debts, Owed};
use super::liveness::Liveness;
use crate::context::Context;
use crate::peer::ExportedWatcher;
use crate::sessions::Sessions;
use crate::shared_map::SharedMap;
use crate::state::{ExportedState, Hold, Lsn, ServiceTime};
use crate::waiting::{Admitted, Wait};

/// Credentials share these. Beyond its share, a session counts as watching every file.
const EXPECTED_HOLDS_MAX: usize = 1 << 19;
/// A move carries so many of them. The sessions of the rest count as watching every file.
const WATCHERS_CARRIED: usize = 20_000;
/// Beyond its credential's share of these, a session that watches every file is told to catch up, and
/// its answer is not heard.
const ASKED_OF_ALL_MAX: usize = 1 << 16;

/// One conversation with a buffering writer. Arrivals and nonces share one counter, so an answer
/// covers every read that arrived before its flush request was sent.
#[derive(Default)]
struct FlushRequest {
    /// The highest nonce that the writer has answered.
    answered: u64,
    /// The nonce in flight, and when it was last sent.
    asked: Option<(u64, Tick)>,
    /// When the writer last said that it is keeping its writes, and whether the store is full.
    keeping: Option<(u64, bool)>,
    /// Where it then said that they end.
    kept_end: u64,
    /// The truncates that had arrived by then may overtake them.
    gave_way: Option<u64>,
}

/// A change of a file's contents with which other mounts' kernels have yet to catch up.
struct Unannounced {
    since: Tick,
    /// The arrivals before the last such change, and its edit.
    last: (u64, Lsn),
    /// They have been asked, though the store may have kept the last change from them.
    is_asked: bool,
}

/// What the last walk over a file's watchers has found. All of a crowd may be writing, and each
/// write ends with a `CatchUp`, so those share their walks.
struct Survey {
    /// The two watchers that were furthest behind, after the arrivals with which each had caught up.
    behind: [(u64, SessionId); 2],
    /// When the watchers were last asked, and who was left out because the request was its own.
    asked: Option<(Tick, Option<SessionId>)>,
}

impl Survey {
    fn satisfies(&self, request: &Admitted) -> bool {
        let [(first, laggard), (second, _)] = self.behind;
        request.arrived <= if laggard == request.session { second } else { first }
    }
}

#[derive(Default)]
pub struct Callbacks {
    /// How many requests have arrived.
    arrivals: u64,
    flush_requests: BTreeMap<(Id, SessionId), FlushRequest>,
    /// The highest nonce of a `CatchUp` that each holder has answered.
    caught_up: BTreeMap<(Id, SessionId), u64>,
    /// The nonce of each unanswered `CatchUp`, and when it was sent.
    catching_up: BTreeMap<(Id, SessionId), (u64, ServiceTime)>,
    surveys: BTreeMap<Id, Survey>,
    /// Since when a session that has the file open has been about to take a hold.
    expected_holds: SharedMap<(Id, SessionId), ServiceTime>,
    /// The same for the sessions that have said so of more files than there is room for.
    watching_all: BTreeMap<SessionId, ServiceTime>,
    /// The files about which those have lately been asked, and when. A client can invent any number.
    asked_of_all: SharedMap<(Id, SessionId), ServiceTime>,
    /// The files that were changed while another session watched them, until a `CatchUp` has been answered.
    unannounced: BTreeMap<Id, Unannounced>,
    /// When the buffer of each file was last recalled.
    recalls: BTreeMap<Id, ServiceTime>,
    debts: Debts,
    /// The writers that have lately defaulted, and when.
    defaulters: BTreeMap<SessionId, ServiceTime>,
}

impl Callbacks {
    /// Gives a request its place among all arrivals.
    pub fn next_arrival(&mut self) -> u64 {
        self.arrivals += 1;
        self.arrivals
    }

    pub fn arrivals(&self) -> u64 {
        self.arrivals
    }

    pub fn debts(&mut self) -> &mut Debts {
        &mut self.debts
    }

    pub fn overdue_flushes(&self) -> usize {
        self.debts.overdue()
    }

    /// See [`Debts::pursue`].
    pub fn pursue(
        &mut self,
        cx: &mut Context,
        writers: (&mut Sessions, &Liveness),
    ) -> BTreeMap<SessionId, Id> {
        let defaulters = self.debts.pursue(cx, writers, self.arrivals);
        self.defaulters.extend(defaulters.keys().map(|it| (*it, cx.served())));
        defaulters
    }

    /// Such a client has ignored a write lease of reminders, and would ignore a `CatchUp` too.
    pub fn has_defaulted(&self, session: SessionId) -> bool {
        self.defaulters.contains_key(&session)
    }

    /// `Ok` once every write that had returned when this read arrived is here, or its writer is
    /// silent and has shown none of them. The writer goes on buffering, so readers never slow it down.
    pub fn see_buffered_writes(
        &mut self,
        cx: &mut Context,
        (sessions, liveness): (&mut Sessions, &Liveness),
        id: Id,
        read: &Admitted,
    ) -> Result<(), Wait> {
        let writer = cx.state.own.buffering(id).filter(|(writer, _)| *writer != read.session);
        let Some((writer, hold)) = writer else { return Ok(()) };
        // Only the mounts of its own machine wait for a silent writer's stores.
        let must_wait =
            hold.is_shown || matches!(read.request.op, baton_protocol::Op::Marks { .. });
        let may_pass = !must_wait || is_off(Defence::ReadersWaitForWhatWasShown);
        if self.has_flushed_for(id, writer, read)
            || may_pass && liveness.is_silent(cx, sessions, id, writer)
        {
            return Ok(());
        }
        let wait = self.ask_to_flush(cx, sessions, id, writer);
        // It owes the latest request, or it could take a write lease for each reader in turn.
        let asked = self.flush_requests[&(id, writer)].asked.map_or(0, |(nonce, _)| nonce);
        self.debts.incur(cx, id, writer, Owed::Flush(asked.max(read.arrived)));
        wait
    }

    /// `Ok` once the writer has flushed all that it had buffered at that arrival, or cannot, or is silent
    /// and has shown none of it. It says whether it has flushed.
    pub fn await_flush(
        &mut self,
        cx: &mut Context,
        (sessions, liveness): (&mut Sessions, &Liveness),
        key @ (id, writer): (Id, SessionId),
        arrived: u64,
    ) -> Result<bool, Wait> {
        let request = self.flush_requests.get(&key);
        if !cx.state.own.holds.get(&key).is_some_and(Hold::buffers)
            || request.is_some_and(|it| it.answered >= arrived)
        {
            Ok(true)
        } else if request.and_then(|it| it.keeping).is_some_and(|(said, _)| said >= arrived)
            || !cx.state.own.holds[&key].is_shown && liveness.is_silent(cx, sessions, id, writer)
        {
            Ok(false)
        } else {
            self.ask_to_flush(cx, sessions, id, writer).map(|()| true)
        }
    }

    fn has_flushed_for(&self, id: Id, writer: SessionId, read: &Admitted) -> bool {
        self.flush_requests.get(&(id, writer)).is_some_and(|it| it.answered >= read.arrived)
    }

    fn ask_to_flush(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: Id,
        writer: SessionId,
    ) -> Result<(), Wait> {
        let is_watched = self.is_watched(cx, id, writer);
        let request = self.flush_requests.entry((id, writer)).or_default();
        let is_overdue = |(_, sent)| cx.now() - sent >= cx.timing().callback_resend();
        if let Some(client) = sessions.of_mut(writer).filter(|client| client.is_linked())
            && request.asked.is_none_or(is_overdue)
        {
            request.asked = Some((self.arrivals, cx.now()));
            if is_watched {
                client.send(ToClient::Watched { id }, &mut cx.io);
            }
            client.send(ToClient::FlushRequest { id, nonce: self.arrivals }, &mut cx.io);
        }
        Err(Wait::File(id))
    }

    /// The writer has flushed all that it had buffered when it got the flush request `nonce`.
    pub fn flush_done(&mut self, cx: &mut Context, id: Id, writer: SessionId, nonce: u64) {
        self.debts.flushed(id, writer, nonce);
        if let Some(request) = self.flush_requests.get_mut(&(id, writer)) {
            request.answered = request.answered.max(nonce.min(self.arrivals));
            request.asked.take_if(|(asked, _)| *asked <= nonce);
            cx.waiting.wake(Wait::File(id));
        }
    }

    pub fn expect_hold(
        &mut self,
        cx: &Context,
        id: Id,
        Principal { credential, session }: Principal,
    ) {
        self.watch((session, Some((id, credential))), cx.served());
    }

    fn watch(&mut self, (session, file): (SessionId, Option<(Id, u64)>), since: ServiceTime) {
        let has_room = |&(id, credential): &(Id, u64)| {
            self.expected_holds.has_room(&(id, session), credential, EXPECTED_HOLDS_MAX)
        };
        if let Some((id, credential)) = file.filter(has_room) {
            let since = self.expected_holds.get(&(id, session)).map_or(since, |it| since.max(*it));
            self.expected_holds.insert((id, session), since, credential, 1);
        } else {
            let latest = self.watching_all.entry(session).or_insert(since);
            *latest = since.max(*latest);
        }
    }

    /// Those who are watching files of a region that is moving away.
    pub fn export_watchers(&self, cx: &Context, region: &Region) -> Vec<ExportedWatcher> {
        let age = |since: &ServiceTime| cx.served().since(*since);
        let below = self.expected_holds.charged_from((region.root, SessionId(0)));
        let below = below.take_while(|((id, _), ..)| id.is_under(&region.root));
        let mut of_one = below.filter(|((id, _), ..)| region.contains(id));
        let exported = |(&(id, session), since, credential): (&_, &_, _)| ExportedWatcher {
            session,
            file: Some((id, credential)),
            age: age(since),
        };
        let mut watchers = Vec::from_iter(of_one.by_ref().take(WATCHERS_CARRIED).map(exported));
        let mut of_all = self.watching_all.clone();
        of_all.extend(of_one.map(|((_, session), ..)| (*session, cx.served())));
        let exported = |(&session, since)| ExportedWatcher { session, file: None, age: age(since) };
        watchers.extend(of_all.iter().map(exported));
        watchers
    }

    pub fn import_watchers(&mut self, cx: &Context, watchers: &[ExportedWatcher]) {
        for &ExportedWatcher { session, file, age } in watchers {
            self.watch((session, file), cx.served().earlier_by(age));
        }
    }

    /// The sessions that are expected to take a hold on the file.
    pub fn expected_holders(&self, id: Id) -> impl Iterator<Item = SessionId> {
        let of_the_file =
            self.expected_holds.range(sessions_of(id)).map(|((_, session), _)| *session);
        of_the_file.chain(self.watching_all.keys().copied())
    }

    /// Whether some session has lately named this very file as one that it has open without a hold.
    pub fn is_said_to_be_open(&self, id: Id) -> bool {
        self.expected_holds.range(sessions_of(id)).next().is_some()
    }

    /// Whether the file may be open in any session but this.
    pub fn is_watched(&self, cx: &Context, id: Id, but: SessionId) -> bool {
        let holders = cx.state.own.holds.on(id, &cx.budget).map(|(holder, _)| holder);
        !id.is_directory() && holders.chain(self.expected_holders(id)).any(|it| it != but)
    }

    pub fn is_watched_by(&self, cx: &Context, id: Id, session: SessionId) -> bool {
        cx.state.own.holds.contains_key(&(id, session))
            || self.expected_holds.contains_key(&(id, session))
            || self.watching_all.contains_key(&session)
    }

    /// The file has been flushed or truncated while another session watches it.
    pub fn expect_announcement(&mut self, cx: &Context, id: Id) {
        let earlier = self.unannounced.get(&id).filter(|it| !it.is_asked);
        let (since, last) =
            (earlier.map_or(cx.now(), |it| it.since), (self.arrivals, cx.log.latest));
        self.unannounced.insert(id, Unannounced { since, last, is_asked: false });
    }

    /// Has the watchers catch up with the changes whose writers have not seen to that, as when they have
    /// died. It goes by the clock, since reads go on while the store refuses the log.
    pub fn announce_for_writers(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let mut due = Vec::new();
        self.unannounced.retain(|&id, it| {
            if !cx.owns(id) || cx.now() - it.since < cx.timing().announcement_patience() {
                return true;
            }
            let is_stored = it.last.1 <= cx.log.committed;
            due.extend((!std::mem::replace(&mut it.is_asked, true) || is_stored).then_some(id));
            !is_stored
        });
        for id in due {
            let holders = cx.state.own.holds.on(id, &cx.budget).map(|(holder, _)| holder).collect();
            self.announce(cx, sessions, id, holders);
        }
    }

    /// The same at once for a region whose export is stored, since its importer knows of no such change.
    pub fn announce_before_leaving(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        ExportedState { region, subtree, .. }: &ExportedState,
    ) {
        let leaving = self.unannounced.extract_if(.., |id, _| region.contains(id));
        for id in Vec::from_iter(leaving.map(|(id, _)| id)) {
            let holders = subtree.holds.on(id, &cx.budget).map(|(it, _)| it).collect();
            self.announce(cx, sessions, id, holders);
        }
    }

    /// Nobody waits for the answers. One whose link has broken catches up by itself.
    fn announce(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: Id,
        holders: BTreeSet<SessionId>,
    ) {
        for holder in &holders | &self.expected_holders(id).collect() {
            if let Some(client) = sessions.of_mut(holder)
                && (holders.contains(&holder)
                    || self.makes_room_to_ask(
                        cx,
                        (id, holder),
                        client.credential().unwrap_or_default(),
                    ))
            {
                client.send(ToClient::CatchUp { id, nonce: 0 }, &mut cx.io);
            }
        }
    }

    /// `Ok` once each other holder has answered a `CatchUp` that was sent after this request
    /// arrived, or [may be passed](Callbacks::may_pass).
    pub fn catch_up(
        &mut self,
        cx: &mut Context,
        writers: (&mut Sessions, &Liveness),
        id: Id,
        request: &Admitted,
    ) -> Result<(), Wait> {
        let survey = self.surveys.get(&id);
        let asked = survey.and_then(|it| it.asked);
        let asked = asked.filter(|(at, _)| cx.now() - *at < cx.timing().tick());
        let left_out = asked.map_or(Some(request.session), |(_, it)| it);
        let outcome = if survey.is_some_and(|it| it.satisfies(request)) {
            Ok(())
        } else if cx.now() - request.since >= cx.timing().read_lease()
            && self.may_pass_the_rest(cx, (writers.0, writers.1), id, request)
        {
            self.catching_up.extract_if(sessions_of(id), |_, _| true).for_each(drop);
            Ok(())
        } else if asked.is_some()
            && left_out.is_none_or(|it| it == request.session)
            && self.catching_up.range(sessions_of(id)).any(|((_, it), _)| *it != request.session)
        {
            Err(Wait::Watchers(id))
        } else {
            self.survey(cx, writers, (id, request), left_out.filter(|it| *it == request.session))
        };
        // Until then the request may go with its writer, before some holder has been asked.
        if outcome.is_ok()
            && self.unannounced.get(&id).is_some_and(|it| it.last.0 < request.arrived)
        {
            self.unannounced.remove(&id);
        }
        outcome
    }

    /// Whether a request that has `waited` so long for a watcher's answer may go on without it. This is the only
    /// place that decides it, and it says so only once the watcher has bound itself to have dropped its pages.
    ///
    /// A mount does that for the end of its read lease, or of its hold if that is tethered. One that talks is taken
    /// to be at work, and its deputy has a write lease to finish for it. Other clients show nothing without asking.
    pub fn may_pass(
        &self,
        cx: &Context,
        (sessions, liveness): (&Sessions, &Liveness),
        key @ (id, watcher): (Id, SessionId),
        waited: Duration,
    ) -> bool {
        let (timing, hold) = (cx.timing(), cx.state.own.holds.get(&key));
        let can_be_heard = hold.is_some()
            || self.expected_holds.contains_key(&key)
            || self.asked_of_all.contains_key(&key);
        let is_a_mount_at_work = !id.is_directory()
            && can_be_heard
            && sessions.of(watcher).is_some_and(|it| {
                it.origin.is_some() && cx.now() - it.heard_at() < timing.writer_silence()
            });
        if waited >= timing.write_lease() {
            true
        } else if !id.is_directory() && hold.is_some_and(Hold::is_tethered) {
            false
        } else {
            waited >= timing.read_lease() && !is_a_mount_at_work
                || liveness.is_silent_watcher(cx, sessions, id, watcher)
        }
    }

    /// The same for all that have yet to catch up with the request.
    fn may_pass_the_rest(
        &self,
        cx: &Context,
        writers: (&Sessions, &Liveness),
        id: Id,
        request: &Admitted,
    ) -> bool {
        let expected = self.expected_holders(id).inspect(|_| cx.budget.charge_turn(1));
        let holders = cx.state.own.holds.on(id, &cx.budget).map(|(it, _)| it);
        holders.chain(expected).all(|it| {
            it == request.session
                || self.caught_up.get(&(id, it)) >= Some(&request.arrived)
                || self.may_pass(cx, writers, (id, it), cx.now() - request.since)
        })
    }

    /// Walks over the file's watchers, and asks those that are behind the request.
    fn survey(
        &mut self,
        cx: &mut Context,
        (sessions, liveness): (&mut Sessions, &Liveness),
        (id, request): (Id, &Admitted),
        left_out: Option<SessionId>,
    ) -> Result<(), Wait> {
        let expected = self.expected_holders(id).inspect(|_| cx.budget.charge_turn(1));
        let holders = cx.state.own.holds.on(id, &cx.budget).map(|(it, _)| it);
        let mut behind = [(self.arrivals, SessionId(0)); 2];
        let mut asked = Some((cx.now(), left_out));
        let watchers = BTreeSet::from_iter(holders.chain(expected));
        // A crowd is slow to answer because of its own number, which copies would only add to.
        let patience = match watchers.len() > cx.config.limits.notices {
            true => cx.timing().notice_wait(),
            false => cx.timing().callback_resend(),
        };
        for holder in watchers {
            let key = (id, holder);
            // Other requests rely on this walk, so it goes by nobody's wait.
            if self.may_pass(cx, (sessions, liveness), key, Duration::ZERO) {
                self.catching_up.remove(&key);
                continue;
            }
            let caught_up = self.caught_up.get(&key).copied().unwrap_or(0);
            behind[1] = behind[1].min((caught_up, holder));
            behind.sort_unstable();
            let is_overdue = |&(_, sent)| cx.served().since(sent) >= patience;
            if holder != request.session
                && caught_up < request.arrived
                && let Some(client) = sessions.of_mut(holder).filter(|client| client.is_linked())
                && self.catching_up.get(&key).is_none_or(is_overdue)
            {
                if self.makes_room_to_ask(cx, key, client.credential().unwrap_or_default()) {
                    self.catching_up.insert(key, (self.arrivals, cx.served()));
                } else {
                    // It is asked once for each request, so none may rely on this walk.
                    asked = None;
                    if request.charged > 0 || !client.has_room_for_replies() {
                        continue;
                    }
                }
                client.send(ToClient::CatchUp { id, nonce: self.arrivals }, &mut cx.io);
            }
        }
        let mut survey = Survey { behind, asked };
        if survey.satisfies(request) {
            survey.asked = None;
            // Without a crowd nothing is worth keeping, and a client can invent any number of files.
            self.surveys.entry(id).and_modify(|it| *it = survey);
            return Ok(());
        }
        if self.catching_up.range(sessions_of(id)).next().is_some() {
            self.surveys.insert(id, survey);
        }
        Err(Wait::Watchers(id))
    }

    /// Whether a `CatchUp` about this file to this session can be remembered.
    fn makes_room_to_ask(&mut self, cx: &Context, key: (Id, SessionId), credential: u64) -> bool {
        if cx.state.own.holds.contains_key(&key) || self.expected_holds.contains_key(&key) {
            return true;
        }
        let has_room = self.asked_of_all.has_room(&key, credential, ASKED_OF_ALL_MAX);
        if has_room {
            self.asked_of_all.insert(key, cx.served(), credential, 1);
        }
        has_room
    }

    pub fn caught_up(&mut self, cx: &mut Context, id: Id, holder: SessionId, nonce: u64) {
        let Some(&(asked, _)) = self.catching_up.get(&(id, holder)) else { return };
        let answered = self.caught_up.entry((id, holder)).or_default();
        *answered = nonce.min(self.arrivals).max(*answered);
        if asked <= nonce {
            self.stop_awaiting(cx, (id, holder));
        } else if self.catching_up.range(sessions_of(id)).nth(1).is_none() {
            cx.waiting.wake(Wait::Watchers(id));
        }
    }

    /// There may be thousands of watchers, so only the last wakes those who wait for them.
    fn stop_awaiting(&mut self, cx: &mut Context, key @ (id, _): (Id, SessionId)) {
        if self.catching_up.remove(&key).is_some()
            && self.catching_up.range(sessions_of(id)).next().is_none()
        {
            cx.waiting.wake(Wait::Watchers(id));
        }
    }

    /// `Ok` once no other session buffers. A silent writer is waited for until its hold expires.
    pub fn recall_buffer(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: Id,
        session: SessionId,
    ) -> Result<(), Wait> {
        let writer = cx.state.own.buffering(id).filter(|(writer, _)| *writer != session);
        let Some((writer, _)) = writer else { return Ok(()) };
        self.debts.incur(cx, id, writer, Owed::Buffer);
        if let Some(client) = sessions.of_mut(writer).filter(|client| client.is_linked())
            && !self.recalls.contains_key(&id)
        {
            // A recall that overtook the grant would mean nothing to its writer.
            if client.awaits_a_hold(id) {
                return Err(Wait::Log);
            }
            self.recalls.insert(id, cx.served());
            client.send(ToClient::Recall { id, nonce: self.arrivals }, &mut cx.io);
        }
        Err(Wait::File(id))
    }

    /// The writer cannot flush. That answers the requests that had arrived when it was asked, and no later one.
    pub fn keeping(
        &mut self,
        cx: &mut Context,
        (id, writer): (Id, SessionId),
        nonce: u64,
        (is_full, end, gives_way): (bool, u64, bool),
    ) {
        // After a truncate it may have nothing left to keep, so it is asked again once it has heard.
        let hold = cx.state.own.holds.get(&(id, writer));
        if hold.is_some_and(|hold| hold.buffers() && hold.truncated_to.is_none()) {
            let request = self.flush_requests.entry((id, writer)).or_default();
            let nonce = nonce.min(self.arrivals);
            let said = request.keeping.map_or(nonce, |(before, _)| before.max(nonce));
            (request.keeping, request.asked) = (Some((said, is_full)), None);
            self.debts.keeping((id, writer), nonce, self.arrivals);
            request.kept_end = end;
            request.gave_way = request.gave_way.max(gives_way.then_some(nonce));
            self.buffer_changed(cx, id);
        }
    }

    /// The writer is overdue, and has writes that end there on their way.
    pub fn flushing(
        &mut self,
        cx: &Context,
        (id, writer): (Id, SessionId),
        end: u64,
        is_uploading: bool,
    ) {
        if self.debts.answered(cx, id, writer, is_uploading) {
            self.flush_requests.entry((id, writer)).or_default().kept_end = end;
        }
    }

    /// See [`Debts::is_late`].
    pub fn is_late(&self, cx: &Context, id: Id) -> bool {
        self.debts.is_late(cx, id)
    }

    /// Whether this truncate may overtake the writes that the writer keeps.
    pub fn gives_way(&self, id: Id, writer: SessionId, truncate: &Admitted) -> bool {
        self.flush_requests.get(&(id, writer)).and_then(|it| it.gave_way) >= Some(truncate.arrived)
    }

    /// The writer may be about to lend pages, whose stores no truncate would cut off.
    pub fn stop_giving_way(&mut self, id: Id, writer: SessionId) {
        self.flush_requests.entry((id, writer)).and_modify(|it| it.gave_way = None);
    }

    /// Fails with `Error::Kept` if the request would wait for writes that cannot be flushed, or are late.
    pub fn check_not_kept(&self, cx: &Context, id: Id, request: &Admitted) -> Result<(), Error> {
        let writer = cx.state.own.buffering(id).filter(|(writer, _)| *writer != request.session);
        let Some((writer, _)) = writer else { return Ok(()) };
        self.check_flushable(id, writer, request)?;
        if self.is_late(cx, id) { Err(Error::Kept { is_full: false }) } else { Ok(()) }
    }

    fn check_flushable(&self, id: Id, writer: SessionId, request: &Admitted) -> Result<(), Error> {
        match self.flush_requests.get(&(id, writer)).and_then(|it| it.keeping) {
            Some((said, is_full)) if request.arrived <= said => Err(Error::Kept { is_full }),
            _ => Ok(()),
        }
    }

    /// Where the file's kept writes end. Their writer is not believed beyond its grant.
    pub fn kept_end(&self, cx: &Context, id: Id) -> Option<u64> {
        let (writer, hold) = cx.state.own.buffering(id)?;
        Some(self.flush_requests.get(&(id, writer))?.kept_end.min(hold.grant?.size))
    }

    /// The hold is about to be replaced by `new`. A crowd of readers takes its holds without waking anybody.
    pub fn hold_changing(&mut self, cx: &mut Context, key: (Id, SessionId), new: Option<&Hold>) {
        if new.into_iter().chain(cx.state.own.holds.get(&key)).any(Hold::buffers) {
            self.buffer_changed(cx, key.0);
        }
        if new.is_none() && !self.expected_holds.contains_key(&key) {
            self.stop_awaiting(cx, key);
        }
    }

    /// Wakes whoever waits for the file's buffer.
    fn buffer_changed(&mut self, cx: &mut Context, id: Id) {
        self.recalls.remove(&id);
        cx.waiting.wake(Wait::File(id));
    }

    pub fn forget_old(&mut self, cx: &Context) {
        let (holds, served) = (&cx.state.own, cx.served());

        self.flush_requests.retain(|key, _| holds.holds.contains_key(key));
        self.expected_holds.retain(|_, since| served.since(*since) < cx.timing().read_lease());
        self.watching_all.retain(|_, since| served.since(*since) < cx.timing().read_lease());
        self.asked_of_all.retain(|_, since| served.since(*since) < cx.timing().read_lease());
        self.defaulters.retain(|_, since| served.since(*since) < cx.timing().read_lease());
        let is_watching = |key: &(Id, SessionId)| {
            holds.holds.contains_key(key)
                || self.expected_holds.contains_key(key)
                || self.asked_of_all.contains_key(key)
        };
        self.caught_up.retain(|key, _| is_watching(key));
        self.catching_up.retain(|key, _| is_watching(key));
        self.surveys.retain(|id, _| self.catching_up.range(sessions_of(*id)).next().is_some());
        self.recalls.retain(|_, sent| served.since(*sent) < cx.timing().callback_resend());
    }

    pub fn check_invariants(&self) {
        for request in self.flush_requests.values() {
            assert!(
                request.answered <= self.arrivals,
                "an answer covers reads that are yet to come"
            );
            assert!(request.asked.is_none_or(|(nonce, _)| nonce <= self.arrivals));
            assert!(request.keeping.is_none_or(|(said, _)| said <= self.arrivals));
        }
    }
}

fn sessions_of(id: Id) -> RangeInclusive<(Id, SessionId)> {
    (id, SessionId(0))..=(id, SessionId(u64::MAX))
}

#[cfg(test)]
mod tests {
    use baton_protocol::message::{Request, Rights};
    use baton_protocol::{Ino, Op, Seq};

    use super::*;
    use crate::interface::LinkId;
    use crate::testkit::*;

    #[test]
    fn what_is_asked_of_one_that_watches_every_file_is_bounded_and_soon_forgotten() {
        let (mut cx, mut sessions, mut callbacks) =
            (context(), Sessions::default(), Callbacks::default());
        let (watcher, link, asked) = (SessionId(1), LinkId(0), 100_000);
        sessions.link(&mut cx, link, identity(watcher), ToClient::Resumed);
        callbacks.watch((watcher, None), cx.served());
        sent(&mut cx);
        for id in (0..asked).map(|it| Id::ROOT.file(Ino(it))) {
            let (seq, answered_below, op) = (Seq(1), Seq(0), Op::CatchUp { id });
            let request = Admitted {
                client: sessions.id_of(watcher).unwrap(),
                link,
                session: SessionId(2),
                rights: Rights::READ_ONLY,
                author: Default::default(),
                is_let_in: true.into(),
                request: Request {
                    seq,
                    answered_below,
                    age: 0,
                    handled: vec![],
                    permit: None,
                    has_locks: false,
                    op,
                },
                arrived: callbacks.next_arrival(),
                since: cx.now(),
                heard: cx.served(),
                charged: 0,
            };
            let holders = (&mut sessions, &Liveness::default());
            assert!(callbacks.catch_up(&mut cx, holders, id, &request).is_err());
            callbacks.caught_up(&mut cx, id, watcher, request.arrived);
        }
        assert_eq!(sent(&mut cx).len() as u64, asked);
        assert!(callbacks.caught_up.len() < asked as usize / 2, "{}", callbacks.caught_up.len());

        (0..asked).for_each(|it| callbacks.expect_announcement(&cx, Id::ROOT.file(Ino(it))));

        pass(&mut cx, LEASE);
        callbacks.announce_for_writers(&mut cx, &mut sessions);
        assert!(sent(&mut cx).len() < asked as usize / 2);
        pass(&mut cx, LEASE);
        callbacks.watch((watcher, None), cx.served());
        callbacks.forget_old(&cx);
        assert!(callbacks.caught_up.is_empty() && callbacks.catching_up.is_empty());
    }
}
