//! The client that caches: the numbered rules of `baton_protocol::message`.

use super::{Rule, Scope, Ticks};

/// What a server sends down a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    /// The reply to a read or a renewal. It may grant the right to cache this version.
    Reply {
        grant: Option<u8>,
        lease: Ticks,
    },
    /// The reply to the client's own flush.
    Flushed(u8),
    Revoke {
        number: u8,
    },
    Moved {
        id: u8,
        to: u8,
    },
    Adopted {
        id: u8,
    },
    /// The link broke here. What follows is queued until the client links again.
    Broken,
    Resumed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Link {
    pub queue: Vec<Message>,
    /// As the client counts it.
    lease: Ticks,
}

impl Link {
    pub fn is_broken(&self) -> bool {
        self.queue.contains(&Message::Broken)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Sponsor {
    Link(usize),
    InTransit { id: u8, lease: Ticks },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Client {
    /// One for each server that has ever run.
    pub links: Vec<Link>,
    cached: Option<(u8, Sponsor)>,
    /// A bit for each move whose `Moved` has been seen, and its `Adopted` not yet.
    moves_seen: u8,
    changing: bool,
}

impl Client {
    /// The version that an application would be given without asking anyone.
    pub fn usable(&self) -> Option<u8> {
        let (version, sponsor) = self.cached?;
        let lease = match sponsor {
            Sponsor::Link(link) => self.links[link].lease,
            Sponsor::InTransit { lease, .. } => lease,
        };
        (lease > 0).then_some(version)
    }

    pub fn begin_change(&mut self) {
        self.cached = None;
        self.changing = true;
    }

    pub fn end_change(&mut self, scope: &Scope) {
        self.changing = false;
        if scope.keeps(Rule::OwnChangeRefusesLateGrants) {
            self.refuse_late_grants();
        }
    }

    /// Every reply on its way answers a request that has already been sent.
    fn refuse_late_grants(&mut self) {
        for message in self.links.iter_mut().flat_map(|link| &mut link.queue) {
            if let Message::Reply { grant, .. } = message {
                *grant = None;
            }
        }
    }

    pub fn receive(&mut self, scope: &Scope, link: usize, message: Message) {
        let sponsored = self.cached.filter(|(_, sponsor)| *sponsor == Sponsor::Link(link));
        match message {
            Message::Reply { grant, lease } => {
                self.links[link].lease = self.links[link].lease.max(lease);
                if let Some(version) = grant
                    && !(self.changing && scope.keeps(Rule::OwnChangeRefusesGrants))
                {
                    self.cached = Some((version, Sponsor::Link(link)));
                }
            }
            Message::Flushed(_) => {}
            Message::Revoke { .. } => self.cached = None,
            Message::Moved { id, to } => {
                self.moves_seen |= 1 << id;
                let sponsor = if !scope.keeps(Rule::MovedCapsTheLease) {
                    Sponsor::Link(link)
                } else if !scope.keeps(Rule::OnlyAdoptedChangesSponsor) {
                    Sponsor::Link(to.into())
                } else {
                    Sponsor::InTransit { id, lease: self.links[link].lease }
                };
                if let Some((version, _)) = sponsored {
                    self.cached = Some((version, sponsor));
                }
            }
            Message::Adopted { id } => self.adopt(scope, link, id),
            Message::Resumed if scope.keeps(Rule::ResumedRefusesLateGrants) => {
                self.refuse_late_grants();
            }
            Message::Resumed => {}
            Message::Broken => {
                self.links[link].lease = 0;
                if sponsored.is_some() && scope.keeps(Rule::BrokenLinkEndsItsGrants) {
                    self.cached = None;
                }
            }
        }
    }

    fn adopt(&mut self, scope: &Scope, link: usize, id: u8) {
        self.cached = match self.cached {
            Some((version, Sponsor::InTransit { id: under, .. }))
                if under == id || !scope.keeps(Rule::AdoptedNamesItsMove) =>
            {
                Some((version, Sponsor::Link(link)))
            }
            _ => None,
        };
        if self.moves_seen & (1 << id) == 0 && scope.keeps(Rule::EarlyAdoptedRefusesLateGrants) {
            self.refuse_late_grants();
        }
        self.moves_seen &= !(1 << id);
    }

    pub fn tick(&mut self, scope: &Scope) {
        if let Some((_, Sponsor::InTransit { lease, .. })) = &mut self.cached {
            *lease = lease.saturating_sub(1);
        }
        for link in &mut self.links {
            link.lease = link.lease.saturating_sub(1);
            for message in &mut link.queue {
                if let Message::Reply { lease, .. } = message
                    && scope.keeps(Rule::LeaseCountsFromSending)
                {
                    *lease = lease.saturating_sub(1);
                }
            }
            link.queue.retain(|message| *message != Message::Reply { grant: None, lease: 0 });
        }
    }
}
