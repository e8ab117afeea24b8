//! Whether this server keeps waiting for a processor.
//!
//! Then others probably do too, and their silence is no death. To take their shards would add a replay
//! to its load, and soon have them taken back. A server that is well does not wait for it.

use std::time::Duration;

use baton_protocol::Tick;

const STALL: Duration = Duration::from_millis(400);
const REMEMBERED: Duration = Duration::from_secs(5);
const LENIENCE_MAX: Duration = Duration::from_secs(3);

/// The last two, each with its end.
#[derive(Default)]
pub struct Stalls([(Duration, Tick); 2]);

impl Stalls {
    /// The monitor has not been run for this long.
    pub fn note(&mut self, now: Tick, gap: Duration) {
        if gap >= STALL {
            self.0 = [self.0[1], (gap, now)];
        }
    }

    /// How much longer to bear with a silent host. One stall alone makes no habit.
    pub fn lenience(&self, now: Tick) -> Duration {
        let [(earlier, at), (later, _)] = self.0;
        if now - at > REMEMBERED {
            Duration::ZERO
        } else {
            (2 * earlier.min(later)).min(LENIENCE_MAX)
        }
    }
}
