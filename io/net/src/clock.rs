//! The real clocks, for the drivers of the cores.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use baton_protocol::{Now, Tick, Timestamp};
use rustix::time::{ClockId, clock_gettime};

const NOT_OVERRULED: i64 = i64::MIN;
static WALL_AT_BOOT: AtomicI64 = AtomicI64::new(NOT_OVERRULED);

/// Counts suspend, unlike [`std::time::Instant`], so a laptop wakes with its leases lapsed.
pub fn tick() -> Tick {
    Tick(nanoseconds(ClockId::Boottime) as u64)
}

/// By how many nanoseconds our time namespace puts [`tick`] ahead. A kernel without those lacks the file.
pub fn lead() -> i64 {
    let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    let lead = offsets.lines().find_map(|line| {
        let mut numbers = line.strip_prefix("boottime")?.split_whitespace().map(str::parse::<i64>);
        Some(numbers.next()?.ok()? * 1_000_000_000 + numbers.next()?.ok()?)
    });
    lead.unwrap_or(0)
}

/// The time of day: this machine's, unless [`overrule`] has replaced it.
pub fn wall() -> Timestamp {
    match WALL_AT_BOOT.load(Relaxed) {
        NOT_OVERRULED => own_wall(),
        at_boot => Timestamp(at_boot.saturating_add(tick().0 as i64)),
    }
}

/// Asks libc and not the kernel, so that a test can preload a wrong clock.
pub fn own_wall() -> Timestamp {
    Timestamp(UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos() as i64))
}

/// From now on [`wall`] counts from this time of day at tick zero, or is this machine's again.
pub fn overrule(wall_at_boot: Option<Timestamp>) {
    WALL_AT_BOOT.store(wall_at_boot.map_or(NOT_OVERRULED, |it| it.0), Relaxed);
}

pub fn now() -> Now {
    Now { tick: tick(), wall: wall() }
}

/// The processor time that this process has used.
pub fn cpu_seconds() -> f64 {
    nanoseconds(ClockId::ProcessCPUTime) as f64 / 1e9
}

/// The processor time that the calling thread has used.
pub fn thread_cpu_seconds() -> f64 {
    nanoseconds(ClockId::ThreadCPUTime) as f64 / 1e9
}

fn nanoseconds(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec)
}
