//! What the faults of a history excuse, for whom and for how long.

use super::Leases;
use crate::history::{Effect, Fault, History, NEVER, Op, SECOND, Time, nanos};

pub struct Trouble<'h> {
    history: &'h History,
    pub read_lease: Time,
    pub write_lease: Time,
    /// What one fault may cost: a read lease and two seconds.
    pub allowance: Time,
}

impl<'h> Trouble<'h> {
    pub fn new(history: &'h History, leases: Leases) -> Self {
        let [read_lease, write_lease] = [leases.read_lease, leases.write_lease].map(nanos);
        let allowance = read_lease + 2 * SECOND;
        Trouble { history, read_lease, write_lease, allowance }
    }

    /// The faults that were in force between two moments, or whose allowance reaches that far.
    pub fn during(&self, from: Time, to: Time) -> impl Iterator<Item = &'h Fault> {
        let begun = self.history.faults.iter().take_while(move |fault| fault.begin <= to);
        begun.filter(move |fault| {
            !matches!(fault.effect, Effect::Harmless | Effect::RelicLost)
                && from <= fault.end.saturating_add(self.allowance)
        })
    }

    pub fn kills(&self, fault: &Fault, client: u32) -> bool {
        let client = &self.history.clients[&client];
        fault.effect == Effect::Killed(client.seat) && client.started < fault.begin
    }

    pub fn killed_at(&self, client: u32) -> Time {
        let kill = self.history.faults.iter().find(|fault| self.kills(fault, client));
        kill.map_or(NEVER, |fault| fault.begin)
    }

    /// Whether the fault keeps this client from answering anybody.
    pub fn silences(&self, fault: &Fault, client: u32) -> bool {
        self.freezes(fault, client)
            || fault.effect == Effect::Lossy
            || fault.effect == Effect::CutOff(self.history.clients[&client].seat)
            || self.revokes(fault, client)
    }

    /// Whether the fault may keep this client from running at all.
    pub fn freezes(&self, fault: &Fault, client: u32) -> bool {
        let seat = self.history.clients[&client].seat;
        [Effect::Silent(seat), Effect::Stopped(seat), Effect::Stall].contains(&fault.effect)
            || self.kills(fault, client)
    }

    pub fn revokes(&self, fault: &Fault, client: u32) -> bool {
        let client = &self.history.clients[&client];
        fault.effect == Effect::Revoked(client.seat) && client.started < fault.begin
    }

    /// By when a client that fell silent with this fault, and stayed so, has lost its write lease.
    /// A lease stands still while servers are in trouble. A successor counts on from what was logged,
    /// which may be two read leases old.
    pub fn lease_end(&self, silence: &Fault, known_by: Time) -> Time {
        let mut ends = silence.begin + self.write_lease;
        for fault in self.during(silence.begin, known_by) {
            if fault.begin <= ends && (fault.is_outage() || fault.effect == Effect::Takeover) {
                let resumes = fault.end.saturating_add(self.allowance);
                let left = (ends - fault.begin + 2 * self.read_lease).min(self.write_lease);
                ends = ends.max(resumes.saturating_add(left));
            }
        }
        ends
    }

    /// By when a client that is killed or revoked has expired.
    pub fn dead_by(&self, client: u32) -> Time {
        let ends = |fault: &&Fault| self.kills(fault, client) || self.revokes(fault, client);
        let end = self.history.faults.iter().find(ends);
        end.map_or(NEVER, |end| self.lease_end(end, NEVER).saturating_add(self.allowance))
    }

    /// By when a call that failed, or never returned, has taken effect if it ever does. Only the
    /// requests of a client that was killed or revoked can outlive their calls.
    pub fn void_by(&self, op: &Op) -> Time {
        let ends =
            |fault: &Fault| self.kills(fault, op.client()) || self.revokes(fault, op.client());
        if self.during(0, op.end).any(ends) { self.dead_by(op.client()) } else { op.end }
    }

    /// The first moment from this one on that no fault's allowance reaches.
    pub fn calm_after(&self, moment: Time) -> Time {
        self.during(moment, NEVER).fold(moment, |calm, fault| {
            let over = fault.end.saturating_add(self.allowance);
            if fault.begin <= calm { calm.max(over) } else { calm }
        })
    }

    pub fn relic_was_lost(&self, from: Time, to: Time) -> bool {
        let mut lost = self.history.faults.iter().filter(|fault| fault.effect == Effect::RelicLost);
        lost.any(|f| f.begin <= to && from <= f.end.saturating_add(self.allowance))
    }

    /// The faults by which the store said no.
    pub fn refusals(&self, from: Time, to: Time) -> impl Iterator<Item = &'h Fault> {
        self.during(from, to).filter(|fault| fault.refusal().is_some())
    }

    /// Whether the client may have been unable to hand its buffered writes to a reader.
    pub fn hindered(&self, client: u32, from: Time, to: Time) -> bool {
        let seat = self.history.clients[&client].seat;
        let hindrances = [Effect::Hindered(seat), Effect::Evicted(seat)];
        self.during(from, to)
            .any(|fault| self.silences(fault, client) || hindrances.contains(&fault.effect))
    }

    /// Whether the client may rightly have lost its write lease. A lease runs from the last
    /// renewal, which may be half a lease old, so a silence of half a lease is enough.
    pub fn may_have_expired(&self, client: u32, from: Time, to: Time) -> bool {
        let evicted = Effect::Evicted(self.history.clients[&client].seat);
        self.killed_at(client) <= to
            || self
                .during(from, to)
                .any(|fault| fault.effect == evicted || self.revokes(fault, client))
            || self.during(from, to).filter(|fault| self.silences(fault, client)).any(|last| {
                let end = last.end.min(to);
                let since = end.saturating_sub(self.write_lease);
                self.time_under(since, end, |fault| self.silences(fault, client))
                    >= self.write_lease / 2
            })
    }

    /// For how long between two moments at least one such fault was in force.
    pub fn time_under(&self, from: Time, to: Time, counts: impl Fn(&Fault) -> bool) -> Time {
        let (mut total, mut reached) = (0, from);
        for fault in self.during(from, to).filter(|fault| counts(fault)) {
            let end = fault.end.min(to);
            total += end.saturating_sub(fault.begin.max(reached));
            reached = reached.max(end);
        }
        total
    }
}
