//! Which servers are slow, because the hosts of their virtual machines take the processors away.
//!
//! Such a server looks idle, since stolen time counts as nobody's work. So each one tells the others what share of
//! the time that its machine wants it really gets. That only steers work to the others, and decides no answer.
//!
//! A machine that wants nothing has nothing stolen, so an idle second is no evidence. If it were, a slow server would
//! seem to recover as soon as it was relieved, and of servers that are all alike the busy one would seem slow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{ShardId, Tick};
use parking_lot::Mutex;

/// What is left of the earlier seconds after each new one. A host stays busy for tens of seconds.
const MEMORY: f64 = 0.85;
/// A second counts if the machine has wanted so many ticks in it, which is a quarter of one processor.
const WANTED_MIN: f64 = 25.0;
/// After so many seconds on end that do not, its speed is unknown again. A slow server is then tried anew.
const IDLE_SECONDS_MAX: u32 = 120;
/// The first seconds that count say too little.
const UNTOLD_SECONDS: u32 = 5;
/// A slow server's word gets through seldom.
const BELIEVED: Duration = Duration::from_secs(20);
/// A server turns slow below the first share of the median speed, and stays so up to the second.
const SLOW: [f64; 2] = [0.6, 0.75];

#[derive(Default)]
pub struct Speeds(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// In percent, each with when it was heard.
    speeds: BTreeMap<ShardId, (u8, Tick)>,
    slow: BTreeSet<ShardId>,
}

impl Speeds {
    pub fn hear(&self, now: Tick, server: ShardId, percent: u8) {
        self.0.lock().speeds.insert(server, (percent, now));
    }

    /// Fewer than half of the servers, or one of two.
    pub fn slow(&self, now: Tick) -> BTreeSet<ShardId> {
        let Known { speeds, slow } = &mut *self.0.lock();
        speeds.retain(|_, (_, at)| now - *at < BELIEVED);
        let mut sorted = Vec::from_iter(speeds.values().map(|(percent, _)| *percent));
        sorted.sort_unstable();
        let median = f64::from(sorted.get(sorted.len() / 2).copied().unwrap_or(0));
        let limit = |server| median * SLOW[usize::from(slow.contains(server))];
        let below = speeds.iter().filter(|(server, (it, _))| f64::from(*it) < limit(*server));
        *slow = below.map(|(server, _)| *server).collect();
        slow.clone()
    }
}

/// The time of all processors, in the kernel's ticks.
#[derive(Clone, Copy, Default)]
pub struct Times {
    worked: f64,
    stolen: f64,
}

impl Times {
    pub fn parse(stat: &str) -> Option<Times> {
        let ticks = stat.lines().next()?.split_whitespace().skip(1).map(|it| it.parse().ok());
        let ticks: Vec<f64> = ticks.collect::<Option<_>>()?;
        let &[user, nice, system, _, _, irq, softirq, stolen] = ticks.first_chunk()?;
        Some(Times { worked: user + nice + system + irq + softirq, stolen })
    }
}

#[derive(Default)]
pub struct Gauge {
    last: Option<Times>,
    /// Each second counts for less as it ages.
    lately: Times,
    seconds: u32,
    idle_seconds: u32,
}

impl Gauge {
    /// Returns the speed in percent, if it is known.
    pub fn read(&mut self, total: Times) -> Option<u8> {
        let last = self.last.replace(total)?;
        let worked = (total.worked - last.worked).max(0.0);
        let stolen = (total.stolen - last.stolen).max(0.0);
        if worked + stolen >= WANTED_MIN {
            self.lately.worked = self.lately.worked * MEMORY + worked;
            self.lately.stolen = self.lately.stolen * MEMORY + stolen;
            (self.seconds, self.idle_seconds) = (self.seconds.saturating_add(1), 0);
        } else if self.idle_seconds < IDLE_SECONDS_MAX {
            self.idle_seconds += 1;
        } else {
            *self = Gauge { last: self.last, ..Gauge::default() };
        }
        let Times { worked, stolen } = self.lately;
        // On a quiet machine, a few ticks either way mean nothing.
        let percent = 100.0 * (worked + 50.0) / (worked + 50.0 + stolen);
        (self.seconds > UNTOLD_SECONDS).then_some(percent.round() as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_speed_is_what_is_worked_of_what_is_wanted_lately_however_idle_the_machine_is() {
        let mut gauge = Gauge::default();
        let readings = Vec::from_iter((0..60).map(|second| {
            let (work, idle, stolen) = (50 * second, 9000 * second, 300 * second.min(30));
            let stat = format!("cpu  {work} 0 {work} {idle} {idle} 0 0 {stolen} 0 0\ncpu0 1 2");
            gauge.read(Times::parse(&stat).unwrap())
        }));
        assert_eq!([5, 30, 59].map(|it| readings[it]), [None, Some(26), Some(98)]);
        assert!(Times::parse("cpu 1 2 3").is_none());
    }

    /// Plays ten minutes. A server works 100 ticks a second while it has load, and otherwise one. Its load goes to the
    /// next server while it is slow, and comes back if it `returns`. Returns how often any load has moved.
    fn moves(true_speeds: [f64; 4], loaded: &[usize], returns: bool) -> usize {
        let (speeds, mut machines) = (Speeds::default(), <[(Gauge, Times); 4]>::default());
        let (mut places, mut moves) = (loaded.to_vec(), 0);
        for now in (0..600).map(|second| Tick(0) + Duration::from_secs(second)) {
            for (server, (gauge, total)) in machines.iter_mut().enumerate() {
                let work = if places.contains(&server) { 100.0 } else { 1.0 };
                total.worked += work;
                total.stolen += work / true_speeds[server] - work;
                gauge.read(*total).inspect(|it| speeds.hear(now, ShardId(server as u16), *it));
            }
            let slow = speeds.slow(now);
            for (place, home) in places.iter_mut().zip(loaded) {
                let first = if returns { *home } else { *place };
                let next = (first..)
                    .map(|it| it % 4)
                    .find(|it| !slow.contains(&ShardId(*it as u16)))
                    .unwrap();
                moves += usize::from(std::mem::replace(place, next) != next);
            }
        }
        moves
    }

    #[test]
    fn a_slow_server_does_not_seem_to_have_recovered_just_because_it_has_been_relieved() {
        let moves = moves([0.25, 0.7, 0.7, 0.7], &[0, 1, 2, 3], true);
        assert!(
            (3..10).contains(&moves),
            "it is tried now and then, but its load moved {moves} times"
        );
    }

    #[test]
    fn one_busy_directory_is_not_chased_round_servers_that_are_all_alike() {
        assert_eq!(moves([0.4; 4], &[0], false), 0);
    }

    #[test]
    fn a_server_is_slow_only_beside_the_others_and_until_it_has_clearly_recovered() {
        let (speeds, now) = (Speeds::default(), Tick(1));
        let slow = |percents: [u8; 3]| {
            (0..).zip(percents).for_each(|(id, it)| speeds.hear(now, ShardId(id), it));
            Vec::from_iter(speeds.slow(now).into_iter().map(|it| it.0))
        };
        assert!(slow([20, 22, 25]).is_empty() && slow([50, 80, 90]).is_empty());
        assert_eq!([slow([40, 80, 90]), slow([50, 80, 90])], [[0], [0]]);
        assert!(slow([65, 80, 90]).is_empty());
        assert_eq!(slow([90, 80, 20]), [2]);
        assert!(speeds.slow(now + BELIEVED).is_empty());
    }
}
