//! For how long what a gateway sends now waits behind what it has sent. This module does no I/O.
//!
//! That queue is in the kernel, the card or a switch, or is for a processor, so the gateway cannot see it.
//! Some answers therefore ask for an **echo**. One late echo may be its client's fault. If those of several
//! clients in a row are all later than the quickest has lately been, the queue is the gateway's.

use std::collections::VecDeque;
use std::time::Duration;

use baton_net::blocks::ECHO_AFTER;
use baton_protocol::Tick;

/// Fewer links than this are no crowd.
const WITNESSES: usize = 8;
/// Echoes are asked for no more often, for each size of body, and half as often where round trips are long.
const GAP: Duration = Duration::from_millis(1);
/// The quickest echo counts for between one and two of these.
const EPOCH: Duration = Duration::from_secs(30);
/// A queue is taken to stand for so long after an echo, since more is sent meanwhile.
const HOLD: Duration = Duration::from_millis(5);
const SMALL_BODY: usize = 64 << 10;

#[derive(Default)]
pub struct Queue {
    /// For small, middling and large bodies, since a fair queue lets small ones pass.
    gauges: [Gauge; 3],
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Delay {
    pub queue: Duration,
    /// What the quickest echo has lately taken.
    pub idle: Duration,
}

/// An answer that has asked for an echo.
#[derive(Clone, Copy)]
pub struct Sounding {
    sent: Tick,
    size: usize,
}

#[derive(Default)]
struct Gauge {
    next_sounding: Tick,
    /// The latest echo of each of the links that have echoed last, and how long it took.
    echoes: VecDeque<(u64, Duration)>,
    /// In this epoch, and in the one before.
    quickest: [Option<Duration>; 2],
    epoch_ends: Tick,
    /// When the queue that the echoes have shown has gone, if nothing is added.
    drained: Tick,
    /// How long that queue was.
    level: Duration,
}

impl Queue {
    pub fn delay(&self, now: Tick) -> Delay {
        let left = |gauge: &Gauge| gauge.level.min(gauge.drained.max(now) - now);
        let queue = self.gauges.iter().map(left).max().unwrap_or_default();
        let idle =
            self.gauges.iter().flat_map(|it| it.quickest).flatten().min().unwrap_or_default();
        Delay { queue, idle }
    }

    /// A body of this length is about to be sent. Returns whether it is to ask for an echo.
    pub fn sound(&mut self, now: Tick, len: usize) -> Option<Sounding> {
        let size = usize::from(len > SMALL_BODY) + usize::from(len >= ECHO_AFTER);
        let gap = (self.delay(now).idle * 2).clamp(GAP, GAP * 2);
        let gauge = &mut self.gauges[size];
        (len > 0 && gauge.next_sounding <= now).then(|| {
            gauge.next_sounding = now + gap;
            Sounding { sent: now, size }
        })
    }

    pub fn echoed(&mut self, now: Tick, link: u64, sounding: Sounding) {
        self.gauges[sounding.size].add(now, link, now - sounding.sent);
    }
}

impl Gauge {
    fn add(&mut self, now: Tick, link: u64, took: Duration) {
        if now >= self.epoch_ends {
            (self.quickest, self.epoch_ends) = ([None, self.quickest[0]], now + EPOCH);
        }
        self.quickest[0] = Some(self.quickest[0].map_or(took, |it| it.min(took)));
        self.echoes.retain(|(other, _)| *other != link);
        self.echoes.push_front((link, took));
        self.echoes.truncate(WITNESSES);
        if self.echoes.len() == WITNESSES {
            let lately = self.echoes.iter().map(|(_, took)| *took).fold(took, Duration::min);
            let idle = self.quickest.into_iter().flatten().fold(took, Duration::min);
            self.level = lately.saturating_sub(idle);
            self.drained = now + self.level + HOLD;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    struct Site {
        queue: Queue,
        now: Tick,
    }

    impl Site {
        /// Its round trip is 3 ms.
        fn idle(len: usize) -> Site {
            let mut site = Site { queue: Queue::default(), now: Tick(1) };
            assert_eq!(site.echo(0..20, len, 3 * MS), Duration::ZERO);
            site
        }

        fn echo(
            &mut self,
            links: impl Iterator<Item = u64>,
            len: usize,
            took: Duration,
        ) -> Duration {
            for link in links {
                let sounding = self.queue.sound(self.now, len).unwrap();
                assert!(self.queue.sound(self.now, len).is_none());
                self.now = self.now + took;
                self.queue.echoed(self.now, link, sounding);
            }
            self.queue.delay(self.now).queue
        }
    }

    #[test]
    fn late_echoes_of_a_crowd_show_a_queue_which_drains() {
        for len in [4096, 100 << 10, 1 << 20] {
            let mut site = Site::idle(len);
            assert_eq!(site.echo(0..8, len, 23 * MS), 20 * MS);
            assert_eq!(site.queue.delay(site.now + HOLD + 15 * MS).queue, 5 * MS);
            assert_eq!(site.echo(8..9, len, 3 * MS), Duration::ZERO);
        }
    }

    #[test]
    fn a_few_slow_clients_show_none() {
        let mut site = Site::idle(4096);
        assert_eq!(site.echo((100..107).cycle().take(100), 4096, 50 * MS), Duration::ZERO);
    }

    #[test]
    fn a_path_that_has_grown_longer_is_no_queue_for_long() {
        let mut site = Site::idle(4096);
        assert_eq!(site.echo(0..100, 4096, 50 * MS), 47 * MS);
        assert_eq!(site.echo(0..1200, 4096, 50 * MS), Duration::ZERO);
    }
}
