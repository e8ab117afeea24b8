//! Whether this server should tell the others that it is overloaded, so that they and their clients
//! bear with its queues. And whether it is **deaf**: it keeps callers waiting and cannot tell its shards who they are.

use std::time::Duration;

use baton_protocol::Tick;
use parking_lot::Mutex;

/// Clients begin to wonder after twice as long.
pub const LONG_WAIT: Duration = Duration::from_millis(150);
/// So many must have waited for that long. Fewer may be slow themselves, and their probes do no harm.
pub const CROWD: usize = 16;
/// It is said for so long after a crowd has waited.
const LINGERS: Duration = Duration::from_secs(1);
/// Other servers make several new connections in this time.
const ENTRIES_APART: Duration = Duration::from_secs(5);
/// A client may give a call up after this long.
const PATIENCE: Duration = Duration::from_secs(1);
/// Clients without cards are taken to be about for so long after one has got in.
const CARDLESS_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Overload(Mutex<Signs>);

#[derive(Default)]
struct Signs {
    crowded_until: Tick,
    open_until: Tick,
    accepted_until: Tick,
    cardless_until: Tick,
    cardless_wait_until: Tick,
}

impl Overload {
    pub fn note_crowd(&self, now: Tick) {
        self.0.lock().crowded_until = now + LINGERS;
    }

    /// A caller has got in, or their queue has gone round.
    pub fn note_entry(&self, now: Tick) {
        self.0.lock().open_until = now + ENTRIES_APART;
    }

    /// All who had called by then have left the kernel's queue.
    pub fn note_accepted_until(&self, then: Tick) {
        self.0.lock().accepted_until = then;
    }

    /// It has no TLS, or speaks wire 20.
    pub fn note_client_without_card(&self, now: Tick) {
        self.0.lock().cardless_until = now + CARDLESS_FOR;
    }

    pub fn note_wait_without_card(&self, since: Tick, now: Tick) {
        if now - since >= PATIENCE {
            self.0.lock().cardless_wait_until = now + LINGERS;
        }
    }

    /// A stranger can call without a card too, so such callers count only where clients are known to have none.
    pub fn is_deaf(&self, now: Tick) -> bool {
        let signs = self.0.lock();
        now - signs.accepted_until > PATIENCE
            || now < signs.cardless_wait_until && now < signs.cardless_until
    }

    /// A server that no caller gets into has no excuse, and must lose its shards.
    pub fn is_to_be_told(&self, now: Tick) -> bool {
        let signs = self.0.lock();
        now < signs.crowded_until && now < signs.open_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_is_deaf_only_while_a_client_may_be_waiting_unknown() {
        let (overload, now) = (Overload::default(), Tick(1) + 2 * PATIENCE);
        assert!(overload.is_deaf(now));
        overload.note_accepted_until(now + CARDLESS_FOR);
        overload.note_wait_without_card(Tick(1), now);
        assert!(!overload.is_deaf(now));
        overload.note_client_without_card(now);
        assert!(overload.is_deaf(now) && !overload.is_deaf(now + LINGERS));
    }

    #[test]
    fn a_crowd_excuses_only_a_server_that_callers_get_into() {
        let (overload, now) = (Overload::default(), Tick(1));
        overload.note_entry(now);
        assert!(!overload.is_to_be_told(now));
        overload.note_crowd(now);
        assert!(overload.is_to_be_told(now) && !overload.is_to_be_told(now + LINGERS));
        overload.note_crowd(now + ENTRIES_APART);
        assert!(!overload.is_to_be_told(now + ENTRIES_APART));
    }
}
