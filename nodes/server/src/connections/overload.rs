//! Whether this server should tell the others that it is overloaded, so that they and their clients
//! bear with its queues.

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

#[derive(Default)]
pub struct Overload(Mutex<Signs>);

#[derive(Default)]
struct Signs {
    crowded_until: Tick,
    open_until: Tick,
}

impl Overload {
    pub fn note_crowd(&self, now: Tick) {
        self.0.lock().crowded_until = now + LINGERS;
    }

    /// A caller has got in, or their queue has gone round.
    pub fn note_entry(&self, now: Tick) {
        self.0.lock().open_until = now + ENTRIES_APART;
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
