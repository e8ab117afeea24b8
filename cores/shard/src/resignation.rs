//! Leaving a shard to another server without making its writers wait.
//!
//! A successor waits one read lease because it cannot know what its predecessor promised. One that
//! leaves on purpose can tell it. It goes on serving, but extends no lease beyond the latest that
//! it has given already. When that has run out it stops serving, and says so in the log.

use baton_protocol::Tick;
use baton_protocol::sabotage::{Defence, is_off};

use crate::interface::Stop;
use crate::shard::Shard;
use crate::state::{Edit, Lsn};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Resignation {
    #[default]
    None,
    Asked,
    /// Leases are running out, which should take until then.
    Lapsing(Tick),
    Logged(Lsn),
}

impl Resignation {
    pub fn due(self) -> Option<Tick> {
        if let Resignation::Lapsing(until) = self { Some(until) } else { None }
    }
}

impl Shard {
    pub(crate) fn resign(&mut self) {
        if self.resignation == Resignation::None {
            self.resignation = Resignation::Asked;
        }
    }

    pub(crate) fn advance_resignation(&mut self) {
        if self.resignation == Resignation::Asked {
            let until = self.last_lease();
            self.cx.promise_no_more_than(until);
            self.resignation = Resignation::Lapsing(until);
        }
        match self.resignation {
            Resignation::Lapsing(until) if until <= self.cx.now() => {
                // A move may have brought in later leases meanwhile.
                self.resignation = Resignation::Lapsing(self.last_lease());
                if self.resignation == Resignation::Lapsing(self.cx.now()) {
                    self.log_silences();
                    self.cx.log(Edit::Resign);
                    self.resignation = Resignation::Logged(self.cx.log.latest);
                }
            }
            Resignation::Logged(lsn) if lsn <= self.cx.log.durable => {
                self.cx.io.stop(Stop::Resigned)
            }
            _ => {}
        }
    }

    /// Otherwise whoever waits for a dead writer would wait out its write lease all over again.
    fn log_silences(&mut self) {
        // Readers wait for a buffering writer by when its session was heard, and of that the
        // successor will know only what the holds say.
        for ((_, session), hold) in &mut self.cx.clocks_mut().holds {
            if let Some(writer) = self.readers.of(*session).filter(|_| hold.buffers()) {
                hold.renew(writer.heard);
            }
        }
        let holds = self.cx.state.own.holds.iter();
        let silences =
            holds.map(|(key, hold)| (*key, self.cx.served().since(hold.heard))).collect();
        self.cx.log(Edit::Silences(silences));
    }

    /// From when no reader, ours or a predecessor's, can be using what it has cached.
    fn last_lease(&self) -> Tick {
        if is_off(Defence::ResignerWaits) {
            return self.cx.now();
        }
        self.readers.last_lease().max(self.cx.grace_until()).max(self.cx.now())
    }
}
