//! Two kinds of time. Leases use [`Tick`], of which only the rate matters. Files use [`Timestamp`].

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Nanoseconds on one node's steady clock, which must count suspend. It means nothing elsewhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tick(pub u64);

impl Tick {
    pub fn earlier_by(self, duration: Duration) -> Tick {
        Tick(self.0.saturating_sub(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl Add<Duration> for Tick {
    type Output = Tick;

    fn add(self, duration: Duration) -> Tick {
        Tick(self.0.saturating_add(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

/// Zero where the right side is later.
impl Sub for Tick {
    type Output = Duration;

    fn sub(self, earlier: Tick) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// A [`Tick`] as another node gets to see it. It means nothing there without a [`Sighting`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignTick(u64);

impl ForeignTick {
    pub const NEVER: ForeignTick = ForeignTick(u64::MAX);

    /// The earliest that the other clock can show once `elapsed` has passed on ours.
    pub fn at_least_after(self, elapsed: Duration) -> ForeignTick {
        (Tick(self.0) + shorten_for_drift(elapsed)).into()
    }

    /// For the node whose clock it is.
    pub fn has_come(self, now: Tick) -> bool {
        self.0 <= now.0
    }
}

impl From<Tick> for ForeignTick {
    fn from(tick: Tick) -> ForeignTick {
        ForeignTick(tick.0)
    }
}

/// The clock of a shard's host in one term had reached `theirs` by the time that ours showed `ours`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    pub term: u64,
    pub theirs: ForeignTick,
    pub ours: Tick,
    /// The store had all of the shard's records before this one.
    pub position: u64,
}

impl Sighting {
    /// The latest that our clock can show when theirs shows `moment`.
    pub fn latest(self, moment: ForeignTick) -> Tick {
        let (seen, moment) = (Tick(self.theirs.0), Tick(moment.0));
        self.ours.earlier_by(shorten_for_drift(seen - moment)) + stretch_for_drift(moment - seen)
    }
}

/// Nanoseconds since 1970 on somebody's wall clock, which may be wrong and may jump.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

impl Timestamp {
    /// A time that a program has chosen. The latest is a whole second, which leaves writes room to raise it.
    pub fn clamped(seconds: i64, nanos: u32) -> Timestamp {
        const SECOND: i64 = 1_000_000_000;
        let time = seconds.saturating_mul(SECOND).saturating_add(nanos.into());
        Timestamp(time.min(i64::MAX / SECOND * SECOND))
    }

    /// `now`, unless that would fail to raise this time.
    pub fn raised_to(self, now: Timestamp) -> Timestamp {
        now.max(Timestamp(self.0.saturating_add(1)))
    }
}

/// Both clocks, read after the input that they accompany had arrived.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub tick: Tick,
    pub wall: Timestamp,
}

/// Fixed when the file system is formatted, because a successor must know how long to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leases {
    pub read: Duration,
    pub write: Duration,
}

impl Default for Leases {
    fn default() -> Leases {
        Leases { read: Duration::from_secs(2), write: Duration::from_secs(20) }
    }
}

/// For whoever relies on a lease. Any two clocks' rates may differ by up to 2%.
pub fn shorten_for_drift(lease: Duration) -> Duration {
    lease - lease / 50
}

/// For whoever waits out a lease that another node gave.
pub fn stretch_for_drift(lease: Duration) -> Duration {
    lease.saturating_add(lease / 49)
}
