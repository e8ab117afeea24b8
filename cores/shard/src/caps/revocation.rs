//! Taking capabilities back. A change waits for each holder's answer, or for the end of the lease
//! that the holder had when the revocation was sent, whichever comes first. Any later renewal is
//! behind the revocation on the same link, so it cannot keep the capability alive.

use std::time::Duration;

use baton_protocol::message::{Cap, ToClient, UNAWAITED};
use baton_protocol::{Id, SessionId, Tick};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Caps;
use crate::context::Context;
use crate::ids::ClientId;
use crate::interface::{Event, LinkId};
use crate::notices::Haste;
use crate::sessions::Sessions;
use crate::waiting::{Admitted, Wait};

/// The contended capabilities are looked through again after this long for each of them.
const CALMING_REST: Duration = Duration::from_micros(10);
/// A capability revoked this often in quick succession is withheld until its changes pause.
const STRIKES: u32 = 3;
/// A revocation that waits for so many windows of notices keeps the shard busy.
const BUSY_WINDOWS: usize = 8;
/// Reads are put off until all but one in so many have answered.
const STRAGGLERS_ONE_IN: usize = 16;

pub struct Revocation {
    pub number: u64,
    began: Tick,
    /// The holders that have not answered, and until when each is waited for.
    pub waiting: FxHashMap<ClientId, Tick>,
    /// Those that have said with their answers that they have the file open.
    open_in: FxHashSet<ClientId>,
}

/// How much a capability has lately been in the way of changes.
#[derive(Clone, Copy, Default)]
pub struct Contention {
    /// Until then a change is waiting for the capability, so it is granted to no new client.
    wanted_until: Tick,
    strikes: u32,
    last: Tick,
    /// It has been revoked from a crowd, each of whom had asked for it.
    had_a_crowd: bool,
}

impl Contention {
    fn is_wanted(&self, now: Tick) -> bool {
        now < self.wanted_until
    }
}

impl Caps {
    /// Begins to revoke whichever of `caps` anybody holds. `Ok` once nobody can be using them.
    pub fn clear(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        caps: &[Cap],
        spare: impl Fn(Cap) -> Option<ClientId>,
    ) -> Result<(), Wait> {
        let now = cx.now();
        for &cap in caps {
            let (mut is_contended, has_a_crowd) = (false, self.has_a_crowd(cx, cap));
            for (dropped, holders) in self.strike(cap, spare(cap)) {
                if let Cap::Name(dir, _) = cap
                    && holders.len() >= cx.config.limits.crowd.max(1)
                {
                    self.name_taken_from_a_crowd(dir, now);
                }
                let holders = holders.into_iter().map(|client| (client, now + Duration::MAX));
                is_contended |= self.revoke(cx, sessions, dropped, holders.collect());
            }
            if is_contended {
                let contention = self.contended.entry(cap).or_default();
                (contention.strikes, contention.last) = (contention.strikes + 1, now);
                contention.had_a_crowd = has_a_crowd;
            }
        }
        let mut relevant = caps.iter().flat_map(|cap| [*cap, Cap::Home(cap.home())]);
        let Some(pending) = relevant.find(|cap| self.is_revoking(*cap)) else {
            return Ok(());
        };
        self.want(pending, now);
        for &cap in caps {
            self.want(cap, now);
            if let Cap::Name(dir, _) = cap {
                self.name_changing(dir, now);
            }
        }
        Err(Wait::Revocation(pending))
    }

    /// `Ok` once nobody can show the directory's times from before the request came, when `arrivals`
    /// have come in all. Only clients up to release 0.2.1 need this: they show times that are not granted.
    pub fn clear_old_times(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        (request, arrivals): (&Admitted, u64),
    ) -> Result<(), Wait> {
        let dir = request.request.op.target();
        let caps = [Cap::Times(dir), Cap::Inode(dir), Cap::Home(dir.home())];
        let is_revoking_times = self.is_revoking(Cap::Times(dir));
        let table = self.tables.entry(dir.home()).or_default();
        if table.times_revoked < request.arrived {
            if table.times_lag && is_revoking_times {
                return Err(Wait::Revocation(Cap::Times(dir)));
            }
            if std::mem::take(&mut table.times_lag) {
                let is_exact = self.holders(Cap::Times(dir)).any(|it| it == request.client);
                let holders = self.holders(Cap::Inode(dir));
                let holders = holders.filter(|it| *it != request.client || !is_exact);
                let holders = holders.map(|it| (it, cx.now() + Duration::MAX)).collect();
                self.revoke(cx, sessions, Cap::Times(dir), holders);
            }
            let deadlines = caps.into_iter().flat_map(|cap| self.awaited(cap));
            let gone_at = deadlines.map(|(_, until)| until).max().unwrap_or_default();
            let table = self.tables.entry(dir.home()).or_default();
            (table.times_revoked, table.old_times_gone_at) = (arrivals, gone_at);
        }
        // Later revocations are of later grants, and one slow reader could keep them coming.
        let may_show = cx.now() < self.tables[&dir.home()].old_times_gone_at;
        let pending = caps.into_iter().find(|cap| may_show && self.is_revoking(*cap));
        pending.map_or(Ok(()), |cap| Err(Wait::Revocation(cap)))
    }

    /// A change that ends the capability has to wait. It is tried again long before the mark lapses.
    pub fn want(&mut self, cap: Cap, now: Tick) {
        self.contended.entry(cap).or_default().wanted_until = now + self.timing.contention();
    }

    pub fn has_waiting_change(&self, cap: Cap, now: Tick) -> bool {
        self.contended.get(&cap).is_some_and(|it| now < it.wanted_until)
    }

    fn revocations_of(&self, cap: Cap) -> impl Iterator<Item = (Cap, &Revocation)> {
        let caps = [cap, Cap::Home(cap.home())].into_iter();
        caps.filter_map(|cap| Some((cap, self.revocations.get(&cap)?)))
    }

    /// The change that needed these capabilities has been made.
    pub fn changed(&mut self, caps: &[Cap], session: SessionId, now: Tick) {
        for cap in caps {
            if let Some(contention) = self.contended.get_mut(cap) {
                contention.wanted_until = Tick(0);
                if contention.strikes >= STRIKES || contention.had_a_crowd {
                    contention.last = now;
                }
            }
            if let Cap::Name(dir, _) = cap {
                self.name_changed(*dir, session, now);
            }
        }
    }

    /// Whether a grant would get in the way of a change that is waiting.
    pub fn is_wanted(&self, cap: Cap, now: Tick) -> bool {
        self.revocations.contains_key(&cap)
            || self.contended.get(&cap).is_some_and(|it| it.is_wanted(now))
    }

    /// The files of this home for whose capabilities a change is waiting.
    pub fn wanted_files(&self, home: Id, now: Tick) -> impl Iterator<Item = Id> {
        let below =
            self.contended.range(Cap::Inode(home)..).map_while(move |(cap, it)| match cap {
                Cap::Inode(id) if id.is_under(&home) => Some((*id, it)),
                _ => None,
            });
        let wanted = below.filter(move |(_, it)| it.is_wanted(now)).map(|(id, _)| id);
        wanted.filter(move |id| !id.is_directory() && id.home() == home)
    }

    /// Whether a crowd has asked for this very file, and has its capability or has just lost it.
    pub fn has_a_crowd(&self, cx: &Context, cap: Cap) -> bool {
        matches!(cap, Cap::Inode(id) if !id.is_directory())
            && (self.single_holders(cap).len() > cx.config.limits.notices
                || self.contended.get(&cap).is_some_and(|it| it.had_a_crowd))
    }

    pub fn note_open(&mut self, id: Id, client: ClientId) {
        let revocation = self.revocations.get_mut(&Cap::Inode(id));
        if let Some(it) = revocation.filter(|it| it.waiting.contains_key(&client)) {
            it.open_in.insert(client);
        }
    }

    /// Whether a read of `id` should wait for a change of it. A client that keeps the file open would otherwise ask
    /// again and again, with nothing to cache, ahead of the answers that the rest of a crowd has yet to give.
    pub fn puts_off(&self, cx: &Context, id: Id, read: &Admitted) -> bool {
        self.revocations.get(&Cap::Inode(id)).is_some_and(|it| {
            it.waiting.len() > cx.config.limits.notices.max(it.open_in.len() / STRAGGLERS_ONE_IN)
                && cx.now() - it.began < self.timing.notice_wait()
                // Its own answer may depend on this read.
                && !it.waiting.contains_key(&read.client)
                && (it.open_in.contains(&read.client)
                    || cx.state.own.holds.contains_key(&(id, read.session)))
        })
    }

    /// Whether somebody from whom it has been revoked may still be using it.
    pub fn is_revoking(&self, cap: Cap) -> bool {
        self.revocations.get(&cap).is_some_and(|it| !it.waiting.is_empty())
    }

    pub fn may_grant(&self, cap: Cap, now: Tick) -> bool {
        let is_hot = self.contended.get(&cap).is_some_and(|it| it.strikes >= STRIKES);
        !is_hot && !self.is_wanted(cap, now)
    }

    /// Takes back every capability of a home directory, to bound memory or the size of a bundle.
    pub fn recall(&mut self, cx: &mut Context, sessions: &mut Sessions, home: Id) {
        _ = self.clear(cx, sessions, &[Cap::Home(home)], |_| None);
    }

    /// Revokes `cap` from each of the holders. Each is waited for until its lease ends, or until
    /// the time given with it if that is sooner. Returns whether any of them still had a session.
    pub(super) fn revoke(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        cap: Cap,
        mut holders: Vec<(ClientId, Tick)>,
    ) -> bool {
        holders.retain(|(client, _)| sessions.contains(*client));
        if holders.is_empty() {
            return false;
        }
        holders.sort_unstable();
        holders.dedup();
        // The revocation gets a new number, so that no answer to an earlier message can be taken
        // for this one's. Those who were already being waited for are asked again.
        self.revocations_made += 1;
        let number = self.revocations_made;
        let (mut waiting, mut began) = (FxHashMap::default(), cx.now());
        if let Some(earlier) = self.revocations.remove(&cap) {
            self.by_number.remove(&earlier.number);
            began = earlier.began;
            holders.extend(earlier.waiting);
        }
        let count = holders.len();
        let has_lease = |id| sessions.get(id).is_some_and(|it| it.lease_until() > cx.now());
        let awaited = holders.iter().filter(|(id, _)| has_lease(*id)).count();
        let is_busy = awaited > BUSY_WINDOWS * cx.config.limits.notices;
        // A kernel answers `getcwd` without asking, lease or no lease.
        let may_move_a_directory = cap.covers_inode(cap.home());
        for (id, limit) in holders {
            let Some(client) = sessions.get_mut(id) else { continue };
            client.withdraw(cap);
            cx.io.counters.revocations += 1;
            let deadline = client.lease_until().min(limit);
            let is_urgent = deadline > cx.now() || may_move_a_directory;
            let haste = if is_urgent { Haste::InTurn } else { Haste::None };
            let haste = haste.among(count, &cx.config);
            let number = if haste == Haste::None { UNAWAITED } else { number };
            if is_busy && deadline > cx.now() {
                client.notify(ToClient::Busy, haste, cx);
            }
            client.notify(ToClient::Revoke { number, cap }, haste, cx);
            if deadline > cx.now() {
                let latest = waiting.entry(id).or_insert(deadline);
                *latest = deadline.max(*latest);
            }
        }
        if !waiting.is_empty() {
            self.by_number.insert(number, cap);
            let open_in = FxHashSet::default();
            self.revocations.insert(cap, Revocation { number, began, waiting, open_in });
        }
        true
    }

    /// Takes a client's answer to a revocation, and wakes the changes that needed only that.
    pub fn revoked(&mut self, cx: &mut Context, client: ClientId, number: u64) {
        let Some(&cap) = self.by_number.get(&number) else { return };
        let Some(revocation) = self.revocations.get_mut(&cap) else { return };
        revocation.waiting.remove(&client);
        self.review(cx, cap);
    }

    /// The revocation has got further.
    fn review(&mut self, cx: &mut Context, cap: Cap) {
        if self.revocations[&cap].waiting.is_empty() {
            cx.waiting.wake(Wait::Revocation(cap));
            self.end_revocation(cap);
        }
    }

    pub(super) fn end_revocation(&mut self, cap: Cap) -> Option<Revocation> {
        self.revocations.remove(&cap).inspect(|ended| _ = self.by_number.remove(&ended.number))
    }

    /// Whether any revocation is waiting for the client.
    pub fn awaits(&self, client: ClientId) -> bool {
        self.revocations.values().any(|it| it.waiting.contains_key(&client))
    }

    /// The client has dropped everything, so no revocation need wait for it.
    pub fn stop_waiting_for(&mut self, client: ClientId) {
        self.revocations.values_mut().for_each(|it| _ = it.waiting.remove(&client));
    }

    /// Sends a client its unanswered revocations again, after its link has broken.
    pub fn repeat_revocations(&self, cx: &mut Context, client: ClientId, link: LinkId) {
        for (&cap, revocation) in &self.revocations {
            if revocation.waiting.contains_key(&client) {
                cx.io.send(link, ToClient::Revoke { number: revocation.number, cap });
            }
        }
    }

    /// Stops waiting for holders whose leases have run out, and wakes the changes that this frees.
    pub fn expire(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let (now, calm) = (cx.now(), self.timing.contention());
        if now >= self.next_calming {
            self.contended.retain(|_, it| it.is_wanted(now) || now < it.last + calm);
            self.next_calming = now + CALMING_REST * self.contended.len() as u32;
        }
        let mut further = Vec::new();
        for (cap, revocation) in &mut self.revocations {
            let before = revocation.waiting.len();
            for (id, until) in revocation.waiting.extract_if(|_, deadline| *deadline <= now) {
                if let Some(client) = sessions.get_mut(id)
                    && until - revocation.began >= self.timing.time_to_answer()
                {
                    client.count_slow_revocation();
                    cx.io.report(Event::SlowReader { session: client.session(), home: cap.home() });
                }
            }
            further.extend((revocation.waiting.len() < before.max(1)).then_some(*cap));
        }
        further.into_iter().for_each(|cap| self.review(cx, cap));
    }

    /// The clients that a revocation of `cap` is waiting for, and until when.
    pub fn awaited(&self, cap: Cap) -> impl Iterator<Item = (ClientId, Tick)> {
        let waiting = self.revocations_of(cap).flat_map(|(_, it)| &it.waiting);
        waiting.map(|(id, deadline)| (*id, *deadline))
    }
}
