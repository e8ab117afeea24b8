//! What covers a file that is open here, and whether it is open elsewhere.

use std::ops::Range;

use baton_protocol::{ShardId, Tick, Token};

use crate::session::Session;
use crate::{LinkId, Ticket};

pub(crate) struct Watch {
    /// Since when the file has needed a hold that it does not have.
    pub wanted_since: Option<Tick>,
    /// Callers of [`Core::watch`](crate::Core::watch) that wait for that hold.
    pub callers: Vec<Ticket>,
    /// The shard that has refused a hold, and so is known to have had the file.
    pub refused_by: Option<ShardId>,
    /// Where and when we last said that we are watching.
    pub said: Option<(LinkId, Tick)>,
    /// When the cover that we last saw will end, unless its lease is renewed.
    pub covered_until: Tick,
    /// See [`Core::cover`](crate::Core::cover). It outlasts a link, since the shard waits out our lease.
    pub cover: Range<Tick>,
    /// The last hold that a shard has [tethered](baton_protocol::Op::Tether).
    pub tether: Option<Token>,
}

/// Whether other clients have the file open, as far as its writer has heard.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Watchers {
    None,
    Some,
    /// The shard has said so since the last flush was sent, whose answer may therefore be older.
    Announced,
}

impl Watchers {
    pub fn flush_sent(&mut self) {
        if *self == Watchers::Announced {
            *self = Watchers::Some;
        }
    }

    pub fn flushed(&mut self, watched: bool) {
        if *self != Watchers::Announced {
            *self = if watched { Watchers::Some } else { Watchers::None };
        }
    }
}

/// Whether those who have the file open are sure to ask before they read. See [`Op::Warn`](baton_protocol::Op::Warn).
#[derive(Default)]
pub(crate) struct Warning {
    /// When the last that has been answered was asked for.
    pub asked: Tick,
    /// When one of them may last have caught up.
    pub spent: Tick,
}

impl Watch {
    /// Whoever opens a file brings the upper cache up to date with it.
    pub fn new(session: &Session) -> Watch {
        let covered_until = session.turn.now + session.config.leases.read / 2;
        let cover = Tick(0)..Tick(0);
        Watch {
            wanted_since: None,
            callers: Vec::new(),
            refused_by: None,
            said: None,
            covered_until,
            cover,
            tether: None,
        }
    }

    /// For a file that has been open for a time in which nothing is known to have covered it.
    pub fn lapse(&mut self) {
        self.covered_until = Tick(0);
    }
}
