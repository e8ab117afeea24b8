//! One hash of the traces of many seeds, to show that a restructuring has changed no behaviour.
//!
//! Only the first few numbers of each line count: when it happened, on which machine, and the ids
//! and sizes that it begins with. Renaming a type or a field therefore leaves the digest alone. A
//! message that is added, lost or reordered changes it, and with it the time of all that follows.

use std::ops::Range;

use xxhash_rust::xxh3::Xxh3;

use crate::workload;
use crate::world::simulate;

/// Long lines are cut short, and where the cut falls depends on how long the names in them are.
const NUMBERS_PER_LINE: usize = 10;

/// The result does not depend on the number of threads.
pub fn of_seeds(seeds: Range<u64>, threads: usize, unpacks: bool) -> u64 {
    let of_seed = |seed| of_trace(&simulate(seed, true, workload::run(unpacks)).trace);
    std::thread::scope(|scope| {
        let share = |first| {
            let seeds = seeds.clone().skip(first).step_by(threads);
            scope.spawn(move || seeds.map(of_seed).fold(0, u64::wrapping_add))
        };
        let workers: Vec<_> = (0..threads).map(share).collect();
        let sums = workers.into_iter().map(|it| it.join().expect("a run catches its own panics"));
        sums.fold(0, u64::wrapping_add)
    })
}

fn of_trace(trace: &[String]) -> u64 {
    let mut hash = Xxh3::new();
    for line in trace {
        // What shards say to each other is printed with their private fields.
        let public = line.split("PeerMessage").next().unwrap_or_default();
        let numbers = public.split(|c: char| !c.is_ascii_digit()).filter(|it| !it.is_empty());
        for number in numbers.take(NUMBERS_PER_LINE) {
            hash.update(number.as_bytes());
            hash.update(b" ");
        }
        hash.update(b"\n");
    }
    hash.digest()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_ignores_names_but_not_times_or_order() {
        let of = |lines: [&str; 2]| of_trace(&lines.map(String::from));
        let before = of(["0.5 s0 -> c1 Prod { id: 7 }", "0.6 s0 <- c1 Done"]);
        assert_eq!(before, of(["0.5 s0 -> c1 FlushRequest { id: 7 }", "0.6 s0 <- c1 Done"]));
        assert_ne!(before, of(["0.5 s0 -> c1 Prod { id: 7 }", "0.7 s0 <- c1 Done"]));
        assert_ne!(before, of(["0.6 s0 <- c1 Done", "0.5 s0 -> c1 Prod { id: 7 }"]));
    }
}
