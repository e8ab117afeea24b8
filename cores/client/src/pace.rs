//! How much a client may buffer.
//!
//! Those who wait for a writer's flush may get an error after a write lease, also if the cause is a thin link
//! of its own. So it buffers only what it has shown that it can flush in a quarter of one.

use std::time::Duration;

use baton_protocol::WINDOW;

use crate::Config;

/// One block is filled while another is sent. With the default lease, this takes a link of 4 Mbit/s.
const LEAST: usize = 2 * WINDOW as usize;
/// The time of a smaller batch says little about the link.
const TELLING: usize = WINDOW as usize / 4;

pub(crate) struct Pace {
    limit: usize,
    most: usize,
    target: Duration,
}

impl Pace {
    pub fn new(config: &Config) -> Pace {
        Pace { limit: LEAST, most: config.dirty_bytes.max(1), target: config.leases.write / 4 }
    }

    /// Writes wait while this much is buffered.
    pub fn limit(&self) -> usize {
        self.limit.min(self.most)
    }

    /// A batch of this size has been committed, so long after it was sealed.
    pub fn committed(&mut self, bytes: usize, took: Duration) {
        if took > self.target {
            self.limit = LEAST.max(self.limit() / 2);
        } else if bytes >= TELLING {
            let in_target = bytes as f64 * self.target.div_duration_f64(took);
            self.limit = self.limit.max(in_target as usize);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_the_link_up_and_down() {
        let mut pace = Pace { limit: LEAST, most: 64 << 20, target: Duration::from_secs(5) };
        let mut after = |bytes, millis| {
            pace.committed(bytes, Duration::from_millis(millis));
            pace.limit() >> 20
        };
        assert_eq!([after(4096, 0), after(4 << 20, 4000), after(4 << 20, 1000)], [8, 8, 20]);
        assert_eq!([after(4 << 20, 10), after(4 << 20, 4000)], [64, 64]);
        assert_eq!([0; 4].map(|_| after(4 << 20, 6000)), [32, 16, 8, 8]);
    }
}
