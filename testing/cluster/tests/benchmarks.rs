//! A short run of every benchmark. They check each answer themselves; nothing here is about speed.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use baton_testing::Cluster;
use serde_json::Value;

fn servers_only() -> Cluster {
    Cluster::builder().mounts(0).start()
}

fn words(line: &str) -> Vec<&str> {
    ["bench"].into_iter().chain(line.split_whitespace()).collect()
}

/// Runs `baton bench LINE`, which must count, and must report each of `above_zero` as such.
#[track_caller]
fn bench(cluster: &Cluster, line: &str, above_zero: &[&str]) -> Value {
    let output = cluster.command(&words(line)).arg("--json").output().unwrap();
    let (said, complaint) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "baton bench {line} failed: {said} {complaint}");
    let report: Value = serde_json::from_str(&said).unwrap();
    assert!(report["wrong_answers"] == 0 && report["unfinished"] == 0, "{report}");
    for figure in above_zero {
        assert!(report[figure].as_f64().is_some_and(|it| it > 0.0), "no {figure} in {report}");
    }
    report
}

const NIGHT: &str =
    "night --seconds 4 --software-files 200 --tasks-per-second 5 --moves-per-minute 60";
const NIGHT_FIGURES: &[&str] = &[
    "task_wait_p99_ms",
    "calls_per_s",
    "server_requests",
    "server_cpu_s",
    "fsync_max_ms",
    "moves",
];

#[test]
fn a_night_through_the_library_in_two_processes_with_a_dead_client_and_a_slow_one() {
    let report =
        bench(&servers_only(), &format!("{NIGHT} --clients 150 --processes 2"), NIGHT_FIGURES);
    assert!(report["clients"] == 150 && report["ailing_clients"] == 2, "{report}");
}

#[test]
fn each_shards_part_of_a_night_can_be_played_alone() {
    let cluster = servers_only();
    for part in ["software", "shot", "assets"] {
        let line = format!("night --only {part} --seconds 2 --software-files 200");
        bench(&cluster, &line, &["requests_per_task", "busiest_thread_ms_per_task"]);
    }
}

#[test]
fn a_crowd_makes_a_shots_calls_by_the_wire_alone() {
    let line = "crowd --clients 20 --tasks-per-second 20 --seconds 1";
    let report = bench(&servers_only(), line, &["links_made", "task_wait_p99_ms"]);
    assert!(report["tasks"] == 20 && report["files_audited"] == 20, "{report}");
}

fn entries(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

fn owners_below(path: &Path) -> BTreeSet<u32> {
    let below = entries(path).into_iter().flat_map(|child| owners_below(&child));
    below.chain([fs::symlink_metadata(path).unwrap().uid()]).collect()
}

#[test]
fn a_night_through_mounts() {
    let cluster = Cluster::start();
    let mounts = format!("{},{}", cluster.mount(0).display(), cluster.mount(1).display());
    bench(&cluster, &format!("{NIGHT} --mounts {mounts}"), NIGHT_FIGURES);
    let is_night = |path: &PathBuf| path.to_string_lossy().contains("bench-night");
    let night = entries(&cluster.mount(0)).into_iter().find(is_night).unwrap();
    assert_eq!(owners_below(&night.join("software")), [0].into(), "root makes the software");
    assert!(owners_below(&night).contains(&60001), "and an ordinary user renders");
    bench(&cluster, &format!("single --files 100 --mib 9 --mounts {mounts}"), &["read_mb_per_s"]);
}

/// The sizes are several times a shard's budget. The second file lies in a single window.
#[test]
fn a_file_of_many_extents_stays_right_while_it_is_rewritten_punched_truncated_and_removed() {
    let cluster = servers_only();
    std::thread::scope(|scope| {
        for flags in ["--name sparse --depth 22", "--name dense --stride 2"] {
            let (cluster, line) = (&cluster, format!("extents --extents 100000 {flags}"));
            scope.spawn(move || bench(cluster, &line, &["bystander_fsyncs", "remove_freeing_s"]));
        }
    });
    cluster.baton(&["fsck"]);
}

#[test]
fn shares_started_apart_add_up_to_one_run_and_a_missing_share_is_refused() {
    let (cluster, run) =
        (servers_only(), "rate --kind create --clients 6 --seconds 2 --name apart");
    cluster.baton(&words(&format!("{run} --prepare")));
    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let results = [0, 1].map(|share| format!("{}/{share}.result", cluster.dir().display()));
    let shares = [0, 1].map(|share| {
        let line = format!(
            "{run} --prepared --share {share}/2 --start-at {start} --result {}",
            results[share]
        );
        cluster.command(&words(&line)).stdout(Stdio::null()).spawn().unwrap()
    });
    assert!(shares.map(|mut share| share.wait().unwrap().success()) == [true; 2]);

    bench(&cluster, &format!("merge {}", results.join(" ")), &["requests_per_s"]);
    let complaint =
        baton_testing::refusal(cluster.command(&words(&format!("merge {}", results[0]))));
    assert!(complaint.contains("every share"), "{complaint}");
}

#[test]
fn the_shares_that_go_through_mounts_are_also_reported_apart() {
    let cluster = Cluster::builder().mounts(1).start();
    let run =
        "night --clients 4 --tasks-per-second 4 --seconds 4 --software-files 200 --name mixed";
    cluster.baton(&words(&format!("{run} --prepare")));
    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let results = [0, 1].map(|share| format!("{}/{share}.result", cluster.dir().display()));
    let through = [String::new(), format!("--mounts {}", cluster.mount(0).display())];
    let shares = [0, 1].map(|share| {
        let (result, through) = (&results[share], &through[share]);
        let line = format!(
            "{run} --prepared --share {share}/2 --start-at {start} --result {result} {through}"
        );
        cluster.command(&words(&line)).stdout(Stdio::null()).spawn().unwrap()
    });
    assert!(shares.map(|mut share| share.wait().unwrap().success()) == [true; 2]);

    let apart = ["mount_waits", "mount_wait_p50_ms", "mount_wait_p99_ms"];
    let report = bench(&cluster, &format!("merge {}", results.join(" ")), &apart);
    assert_eq!(report["mounts"], 1);
    assert!(report["mount_waits"].as_u64() < report["tasks"].as_u64(), "{report}");
}

#[test]
fn a_fill_makes_only_what_is_missing_and_its_files_can_be_looked_up() {
    let cluster = Cluster::builder().mounts(1).start();
    let archive = "--files 4000 --per-directory 20 --data-percent 5 --name filled --clients 4";
    let fill = format!("rate --kind fill {archive} --seconds 120");
    let report = bench(&cluster, &fill, &["store_bytes_per_file"]);
    assert_eq!([&report["ops"], &report["files_with_data"]], [4000, 200]);

    let groups = cluster.mount(0).join("filled/p07");
    fs::remove_dir_all(groups.join("seq0000")).unwrap();
    fs::remove_dir_all(groups.join("seq0001/sh0020")).unwrap();
    let file = fs::read_dir(groups.join("seq0001/sh0010")).unwrap().next().unwrap();
    fs::remove_file(file.unwrap().path()).unwrap();
    assert_eq!(bench(&cluster, &format!("{fill} --prepared"), &[])["ops"], 61);
    assert_eq!(cluster.json(&["fsck"])["files"], 4000);
    let lookup = format!("rate --kind lookup {archive} --prepared --seconds 2 --warm-up 0");
    bench(&cluster, &lookup, &["requests_per_s"]);
    bench(&cluster, &lookup.replace("lookup", "cold"), &["ops_per_s"]);
}

#[test]
fn every_kind_of_rate_reaches_the_servers() {
    let cluster = servers_only();
    bench(&cluster, "rate --kind fill --files 5000 --seconds 120 --name filled", &["ops_per_s"]);
    for kind in
        ["lookup --files 5000 --name filled --prepared", "create", "create-shared", "create-fsync"]
    {
        let line = format!("rate --clients 8 --seconds 2 --warm-up 0 --kind {kind}");
        bench(&cluster, &line, &["requests_per_s", "requests_per_server_cpu_s"]);
    }
}

#[test]
fn no_reader_is_stale_when_some_are_frozen_slow_or_deaf_and_the_file_moves() {
    let cluster = Cluster::builder()
        .mounts(0)
        .leases(Duration::from_secs(1), Duration::from_secs(20))
        .start();
    for trouble in ["frozen", "slow", "deaf"] {
        let line = format!(
            "fanout --clients 42 --seconds 2 --frozen-percent 10 --moving --trouble {trouble}"
        );
        assert_eq!(bench(&cluster, &line, &["writer_wait_max_ms", "moves"])["ailing_clients"], 4);
    }
}

const SYNCING: &str = "--clients 40 --seconds 4 --rest-ms 10";

#[test]
fn no_flush_is_lost_or_doubled_when_notices_are_dropped_and_clients_are_frozen() {
    let line =
        format!("flush-move {SYNCING} --moves-per-minute 120 --drop-notices --frozen-percent 10");
    bench(&servers_only(), &line, &["moves", "fsync_p99_ms", "pause_max_ms", "ailing_clients"]);
}

#[test]
fn no_flush_is_lost_or_doubled_when_either_end_of_a_move_is_struck() {
    let cluster = servers_only();
    for fault in ["kill-exporter", "kill-importer", "stall-importer"] {
        bench(&cluster, &format!("flush-move {SYNCING} --fault {fault}"), &["faults"]);
    }
}

#[test]
fn a_storm_of_nested_and_opposing_moves() {
    let line = format!("storm {SYNCING} --moves-per-minute 240");
    bench(&servers_only(), &line, &["moves", "messages_per_op", "op_p99_ms"]);
}

#[test]
fn a_failover_leaves_the_cluster_as_it_was() {
    let cluster = servers_only();
    bench(&cluster, &format!("failover {SYNCING}"), &["faults", "fsync_max_ms"]);
    assert!(cluster.status().servers.iter().all(|server| server.up));
}
