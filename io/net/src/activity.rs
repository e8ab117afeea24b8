//! Lets periodic tasks stop while nothing happens.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use baton_protocol::Tick;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::clock;

/// Activity is noted no more often than this, so that busy threads only ever read here.
const GRAIN: Duration = Duration::from_millis(50);
/// Tasks rest once nothing has happened for so long, and then take one turn in as long a time.
pub const QUIET: Duration = Duration::from_secs(5);

pub struct Activity {
    last: AtomicU64,
    /// The first since [`Activity::take_first`].
    first: AtomicU64,
    resumed: Notify,
}

impl Activity {
    pub const fn none() -> Activity {
        let (last, first) = (AtomicU64::new(0), AtomicU64::new(u64::MAX));
        Activity { last, first, resumed: Notify::const_new() }
    }

    pub fn note(&self, now: Tick) {
        if now >= self.until() {
            self.first.fetch_min(now.0, SeqCst);
            self.last.fetch_max(now.0, SeqCst);
            self.resumed.notify_waiters();
        }
    }

    /// Nothing has happened from then on.
    pub fn until(&self) -> Tick {
        Tick(self.last.load(SeqCst)) + GRAIN
    }

    pub fn is_quiet(&self) -> bool {
        clock::tick() >= self.until() + QUIET
    }

    /// Returns at once unless all is quiet, and as soon as something happens.
    pub async fn rest(&self) {
        let resumed = self.resumed.notified();
        if self.is_quiet() {
            _ = timeout(QUIET, resumed).await;
        }
    }

    /// Tells one task since when it should have been running, although the process may have been frozen
    /// before that task woke.
    pub fn take_first(&self) -> Tick {
        clock::tick().min(Tick(self.first.swap(u64::MAX, SeqCst)))
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn a_task_rests_only_while_all_is_quiet_and_learns_when_that_ended() {
        let activity = Activity::none();
        let (mut rest, now) = (std::pin::pin!(activity.rest()), clock::tick());
        assert!(poll!(&mut rest).is_pending());
        activity.note(now.earlier_by(QUIET / 2));
        activity.note(now);
        assert!(poll!(rest).is_ready() && activity.rest().now_or_never().is_some());
        assert_eq!(activity.take_first(), now.earlier_by(QUIET / 2));
        assert!(activity.take_first() >= now);
    }
}
