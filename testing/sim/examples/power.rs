//! How good the random runs are at finding bugs: switches each defence off, and counts the seeds
//! that notice.
//!
//!     cargo run --profile sim -p baton-sim --example power -- 2000

#[cfg(debug_assertions)]
fn main() {
    use baton_protocol::sabotage::Defence;
    use baton_sim::{workload, world};

    let seeds: u64 =
        std::env::args().nth(1).map_or(2000, |it| it.parse().expect("a number of seeds"));
    std::panic::set_hook(Box::new(|_| {}));
    let fails = |seed: &u64| world::simulate(*seed, false, workload::run(false)).result.is_err();
    let caught = move |defence| {
        baton_protocol::sabotage::without(defence, || (0..seeds).filter(fails).count())
    };
    let start = |&defence| (defence, std::thread::spawn(move || caught(defence)));
    let threads: Vec<_> = Defence::ALL.iter().map(start).collect();
    for (defence, thread) in threads {
        println!(
            "{:>6} of {seeds} seeds fail without {defence:?}",
            thread.join().expect("runs catch their panics")
        );
    }
}

#[cfg(not(debug_assertions))]
fn main() {
    eprintln!("A release build has no switches. Use --profile sim.");
}
