//! Crowds of clients before gateways of different speeds. Time is the model's, so these tests time nothing real.

mod farm;

use std::time::Duration;

use crate::farm::{Files, Night, RENDER};

const SECOND: Duration = Duration::from_secs(1);
const MS: Duration = Duration::from_millis(1);

/// Gateways of these speeds, each with its share of a full farm's clients and of its wave.
fn wave(speeds: &[f64], seed: u64) -> Night {
    let rate = 14.6 * speeds.len() as f64;
    Night {
        task: RENDER,
        clients: 90 * speeds.len(),
        clients_heed_hints: true,
        speeds: speeds.to_vec(),
        trades: Duration::MAX,
        round_trip: 2 * MS,
        jitter: MS * 3 / 2,
        phases: vec![(rate, 3 * SECOND), (5.0 * rate, 3 * SECOND)],
        seed,
    }
}

fn uneven(gateways: usize) -> Vec<f64> {
    [380.0, 380.0, 340.0, 300.0, 300.0, 260.0, 190.0, 120.0].repeat(gateways / 8)
}

#[test]
fn whole_blocks_for_a_crowd_make_no_long_queue() {
    for seed in 1..=3 {
        let outcome = wave(&[380.0; 3], seed).play();
        // A task that got only what it needs would wait for 104 round trips of 4.5 ms.
        assert!(outcome.wait(50) < 300 * MS, "{:?}", outcome.wait(50));
        assert!(outcome.wait(99) < 700 * MS, "{:?}", outcome.wait(99));
    }
}

#[test]
fn gateways_that_have_room_send_whole_blocks_although_the_network_is_unsteady() {
    for seed in 1..=3 {
        let mut night = Night { round_trip: MS, jitter: 4 * MS, ..wave(&[3000.0; 3], seed) };
        night.phases.push(night.phases[1]);
        let outcome = night.play();
        assert!(outcome.reads < 15 * outcome.tasks(), "{}", outcome.reads / outcome.tasks());
    }
}

#[test]
fn a_gateway_with_half_the_speed_gets_half_the_bytes_of_reads_that_cannot_be_cut() {
    const SCENES: &[Files] =
        &[Files { name: "", are_shared: true, among: 2000, read: 16, parts: 1, kib: (224, 224) }];
    for seed in 1..=3 {
        let outcome = Night { task: SCENES, ..wave(&[380.0, 380.0, 190.0], seed) }.play();
        let bytes = Vec::from_iter(outcome.bytes.iter().map(|it| *it as f64));
        let share = bytes[2] / bytes[0].midpoint(bytes[1]);
        assert!((0.4..0.6).contains(&share), "{bytes:?}");
        assert!(outcome.wait(99) < 400 * MS, "{:?}", outcome.wait(99));
    }
}

#[test]
fn a_wave_goes_round_slow_gateways_and_few_fetch_each_block() {
    for seed in 1..=2 {
        let night = Night { trades: SECOND, ..wave(&uneven(16), seed) };
        let (heeded, by_rank) = (night.play(), Night { clients_heed_hints: false, ..night }.play());
        assert!(
            heeded.wait(99) * 2 < by_rank.wait(99),
            "{:?}",
            [heeded.wait(99), by_rank.wait(99)]
        );
        let (mean, most) = heeded.fetches();
        // A hot block has four gateways, and the hottest here earns three more.
        assert!(mean < 2.5 && most <= 4 + 3, "{mean}, {most}");
        assert!(heeded.detours * 10 < heeded.tasks(), "{}", heeded.detours);
    }
}

#[test]
fn a_quiet_farm_fetches_each_block_once() {
    let night = Night { phases: vec![(20.0, 20 * SECOND)], jitter: MS / 3, ..wave(&[380.0; 8], 1) };
    let (mean, _) = night.play().fetches();
    assert!(mean < 1.1, "{mean}");
}

#[test]
fn a_block_that_all_read_whole_is_spread_as_widely_as_it_needs_for_one_detour_each() {
    const LIBRARY: &[Files] =
        &[Files { name: "", are_shared: true, among: 1, read: 1, parts: 1, kib: (4096, 4096) }];
    for (rate, gateways) in [(5.0, 1..=1), (30.0, 4..=6), (1000.0, 48..=48)] {
        let phases = vec![(rate, 3 * SECOND)];
        let outcome = Night { task: LIBRARY, phases, ..wave(&[380.0; 48], 1) }.play();
        assert!(gateways.contains(&outcome.fetches().1), "{rate}: {:?}", outcome.fetches());
        assert!(outcome.reads <= 2 * outcome.tasks());
        assert!(outcome.wait(99) < SECOND, "{rate}: {:?}", outcome.wait(99));
    }
}

#[test]
#[ignore = "it only prints the waits of a whole farm"]
fn table() {
    for (name, speeds) in [("even", vec![380.0; 48]), ("uneven", uneven(48))] {
        for (clients_heed_hints, seed) in
            [false, true].map(|it| [1, 2, 3].map(|n| (it, n))).concat()
        {
            let outcome =
                Night { clients_heed_hints, trades: 2 * SECOND, ..wave(&speeds, seed) }.play();
            let (waits, fetches) =
                ([50, 99].map(|it| outcome.wait(it).as_millis()), outcome.fetches());
            println!("{name}, heeded {clients_heed_hints}: {waits:?} ms, fetches {fetches:.1?}");
        }
    }
}
