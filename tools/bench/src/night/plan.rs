//! Which task starts when, on which client, for which shot. Every process works out the same plan.

use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use crate::run::Settings;

/// During a launch wave, tasks start this many times as fast.
const BURST: f64 = 5.0;
/// A wave begins once a minute and lasts ten seconds. A short run has two smaller ones.
const WAVE_EVERY: Duration = Duration::from_secs(60);
const WAVE_SHARE: u32 = 6;
/// A larger wave is several jobs, each on a shot of its own.
const JOB_TASKS_MAX: u32 = 2000;

#[derive(Clone, Copy, Debug)]
pub struct Task {
    pub number: u32,
    pub client: u32,
    pub due: Duration,
    pub shot: u32,
}

pub struct Plan {
    /// In order of `due`, which is also the order of their numbers.
    pub tasks: Vec<Task>,
    pub by_client: Vec<Vec<u32>>,
    pub by_shot: Vec<Vec<u32>>,
    /// The shots that render all night. Each later one belongs to one job of a wave.
    pub steady_shots: u32,
}

/// One client in fifteen is an artist's workstation, and the rest render.
pub fn is_workstation(client: u32) -> bool {
    client.is_multiple_of(15)
}

pub fn wave_period(settings: &Settings) -> Duration {
    (settings.measured / 2).min(WAVE_EVERY)
}

impl Plan {
    pub fn new(settings: &Settings, tasks_per_second: f64, period: Duration) -> Plan {
        let mut random = settings.random("plan", 0);
        let steady_shots = (settings.clients / 100).max(4);
        let mut arrivals: Vec<_> = evenly(Duration::ZERO, settings.end(), tasks_per_second)
            .map(|due| (due, random.random_range(0..steady_shots)))
            .collect();

        let mut shots = steady_shots;
        for wave in 0..settings.measured.div_duration_f64(period).round() as u32 {
            let from = settings.warm_up + period * wave + period / 3;
            let to = (from + period / WAVE_SHARE).min(settings.end());
            for (due, launched) in evenly(from, to, tasks_per_second * (BURST - 1.0)).zip(0u32..) {
                shots += u32::from(launched.is_multiple_of(JOB_TASKS_MAX));
                arrivals.push((due, shots - 1));
            }
        }
        arrivals.sort();

        let mut renderers: Vec<_> = (0..settings.clients).filter(|&c| !is_workstation(c)).collect();
        renderers.shuffle(&mut random);
        let mut plan = Plan {
            tasks: Vec::new(),
            by_client: vec![Vec::new(); settings.clients as usize],
            by_shot: vec![Vec::new(); shots as usize],
            steady_shots,
        };
        for ((number, (due, shot)), &client) in (0..).zip(arrivals).zip(renderers.iter().cycle()) {
            plan.tasks.push(Task { number, client, due, shot });
            plan.by_client[client as usize].push(number);
            plan.by_shot[shot as usize].push(number);
        }
        plan
    }

    /// The tasks due by then.
    pub fn until(&self, at: Duration) -> &[Task] {
        &self.tasks[..self.tasks.partition_point(|task| task.due <= at)]
    }

    /// The shot with the most tasks due within a second of then.
    pub fn busiest_shot(&self, at: Duration) -> u32 {
        let second = Duration::from_secs(1);
        let mut tasks = vec![0; self.by_shot.len()];
        for task in &self.until(at + second)[self.until(at.saturating_sub(second)).len()..] {
            tasks[task.shot as usize] += 1;
        }
        (0..).zip(tasks).max_by_key(|&(_, tasks)| tasks).map_or(0, |(shot, _)| shot)
    }
}

fn evenly(from: Duration, to: Duration, per_second: f64) -> impl Iterator<Item = Duration> {
    let at = move |n| from + Duration::from_secs_f64(f64::from(n) / per_second);
    (0u32..).map(at).take_while(move |&due| due < to)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn once_a_minute_tasks_start_five_times_as_fast_for_ten_seconds() {
        let seconds = Duration::from_secs;
        let (none, measured) = (Duration::ZERO, seconds(120));
        let settings = Settings {
            clients: 4300,
            seed: 1,
            warm_up: none,
            calm: none,
            measured,
            patience: none,
        };
        let plan = Plan::new(&settings, 700.0, wave_period(&settings));
        let between = |a, b| plan.until(seconds(b)).len() - plan.until(seconds(a)).len();
        assert_eq!((between(5, 15), between(21, 29), between(81, 89)), (7000, 28_000, 28_000));
        assert!(plan.busiest_shot(seconds(25)) >= plan.steady_shots);
        assert_eq!(plan.by_client.iter().filter(|tasks| tasks.is_empty()).count(), 287);
    }
}
