//! Whose lease keeps a holder from being silent.
//!
//! Any shard renews a lease, so the map of owners, which is only a hint, cannot say. A hold has a sponsor, as a
//! cached home has: the link that last confirmed or adopted it. That link will tell of the file's next move
//! ahead of any later renewal.

use baton_protocol::{Id, MoveId, Op, Outcome, Region, Renewal, Seq, Tick, Token};

use super::Files;
use super::file::File;
use crate::LinkId;
use crate::cache::Sponsor;
use crate::requests::Pending;
use crate::session::Session;

impl Files {
    /// The holds that this answer shows to be with the link's shard.
    pub fn confirmed_by(
        link: LinkId,
        seq: Seq,
        pending: &Pending,
        outcome: &Outcome,
    ) -> Vec<(Id, Token)> {
        match (&pending.op, outcome) {
            _ if pending.exporters.contains(&link.shard) => Vec::new(),
            (Op::RenewHolds { holds, .. }, Outcome::Renewed(renewals)) => {
                let done = holds.iter().zip(renewals).filter(|(_, it)| matches!(it, Renewal::Done));
                done.map(|(hold, _)| *hold).collect()
            }
            (_, Outcome::Created { entry, .. }) => vec![(entry.id, Token(seq.0))],
            (op, Outcome::Held { token, .. }) => vec![(op.target(), *token)],
            (Op::Flush(flush), _) => vec![(flush.id, flush.token)],
            _ => Vec::new(),
        }
    }

    pub fn sponsor(&mut self, link: LinkId, id: Id, token: Token) {
        let hold = self.files.get_mut(&id).and_then(|file| file.hold.as_mut());
        if let Some(hold) = hold.filter(|hold| hold.token == token) {
            hold.sponsor = Some(Sponsor::Link(link));
        }
    }

    pub fn moved(&mut self, link: LinkId, until: Tick, by: MoveId, region: &Region) {
        for sponsor in self.sponsors_in(region).filter(|it| **it == Sponsor::Link(link)) {
            *sponsor = Sponsor::InTransit { by, until };
        }
    }

    pub fn adopted(&mut self, link: LinkId, id: MoveId, region: &Region) {
        for sponsor in self.sponsors_in(region) {
            if matches!(sponsor, Sponsor::InTransit { by, .. } if *by == id) {
                *sponsor = Sponsor::Link(link);
            }
        }
    }

    fn sponsors_in(&mut self, region: &Region) -> impl Iterator<Item = &mut Sponsor> {
        let below =
            self.files.range_mut(region.root..).take_while(|(id, _)| id.is_under(&region.root));
        let files = below.filter(|(id, _)| region.contains(id));
        files.filter_map(|(_, file)| file.hold.as_mut()?.sponsor.as_mut())
    }
}

impl File {
    /// Until when the shard that has the hold is sure to count us as heard.
    pub fn heard_until(&self, session: &Session) -> Tick {
        match self.hold.as_ref().and_then(|hold| hold.sponsor) {
            Some(Sponsor::Link(link)) => session.links.lease_until(link),
            Some(Sponsor::InTransit { until, .. }) => until,
            None => Tick(0),
        }
    }

    /// Every lease on which the file may depend is needed for as long as it is open or unflushed.
    pub fn need_leases(&self, session: &mut Session) {
        let Session { turn, links, cache, requests, .. } = session;
        links.need(turn, requests.map.owner(self.id));
        for sponsor in [self.hold.as_ref().and_then(|it| it.sponsor), cache.sponsor(self.id)] {
            if let Some(Sponsor::Link(link)) = sponsor {
                links.need(turn, link.shard);
            }
        }
    }

    /// Keeps the sponsor's lease renewed. If there is none that can be, a renewal of the hold finds the next.
    pub fn stay_in_touch_with_sponsor(&mut self, session: &mut Session) {
        session.stay_in_touch_with_owner(self.id);
        let Some(hold) = self.hold.as_ref() else { return };
        let (now, lease) = (session.turn.now, session.config.leases.read);
        match hold.sponsor {
            Some(Sponsor::Link(link)) if session.links.current(link.shard) == Some(link) => {
                session.links.use_shard(&mut session.turn, link.shard);
                session.links.need(&mut session.turn, link.shard);
            }
            Some(Sponsor::InTransit { until, .. }) if now + lease / 2 < until => {}
            _ if hold.renewed + lease / 4 <= now => self.renew(session),
            _ => {}
        }
    }
}
