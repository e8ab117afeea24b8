//! Leaving a shard to another server without making its writers wait.
//!
//! A successor waits one read lease because it cannot know what its predecessor promised. A shard
//! that leaves on purpose can tell its successor. The shard goes on serving, but extends no lease
//! beyond the latest that it has given already. When that has run out it stops serving, and says so
//! in the log.
//!
//! No successor can start while the store refuses writes, so a resignation waits for that to end.

use baton_protocol::Tick;
use baton_protocol::sabotage::{Defence, is_off};

use crate::commit::Clients;
use crate::context::Context;
use crate::interface::Stop;
use crate::sessions::Sessions;
use crate::state::{Edit, Lsn};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Resignation {
    #[default]
    None,
    Asked,
    /// Leases are running out, which should take until then.
    Lapsing(Tick),
    /// The shard serves no more, and stops once this edit is durable.
    Logged(Lsn),
}

impl Resignation {
    /// When the resignation should next be advanced, if it waits for a time.
    pub fn due(self) -> Option<Tick> {
        if let Resignation::Lapsing(until) = self { Some(until) } else { None }
    }

    pub fn ask(&mut self) {
        if *self == Resignation::None {
            *self = Resignation::Asked;
        }
    }

    pub fn advance(&mut self, cx: &mut Context, clients: &mut Clients) {
        if matches!(self, Resignation::Asked | Resignation::Lapsing(_)) && cx.is_append_refused() {
            cx.promise_again();
            *self = Resignation::Asked;
            return;
        }
        if *self == Resignation::Asked {
            let until = last_lease(cx, &clients.sessions);
            cx.promise_no_more_than(until);
            *self = Resignation::Lapsing(until);
        }
        match *self {
            Resignation::Lapsing(until) if until <= cx.now() => {
                // A move may have brought in later leases meanwhile.
                *self = Resignation::Lapsing(last_lease(cx, &clients.sessions));
                if *self == Resignation::Lapsing(cx.now()) {
                    clients.liveness.log_silences(cx, &clients.sessions);
                    cx.log(Edit::Resign);
                    *self = Resignation::Logged(cx.log.latest);
                }
            }
            Resignation::Logged(lsn) if cx.log.await_durable(lsn) => cx.io.stop(Stop::Resigned),
            _ => {}
        }
    }
}

/// From when no client, of this shard or of a predecessor, can be using what it has cached.
fn last_lease(cx: &Context, sessions: &Sessions) -> Tick {
    if is_off(Defence::ResignerWaits) {
        return cx.now();
    }
    sessions.last_lease().max(cx.grace_until()).max(cx.now())
}
