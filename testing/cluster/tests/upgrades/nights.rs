//! Short render nights through the mounts, one after another, for as long as a test needs load.
//!
//! `baton bench night` checks every answer, and takes a call that fails for a wrong one.

use std::fs;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use baton_testing::{Cluster, eventually};
use serde_json::Value;

use crate::farm::MOUNTS;

const NIGHT: &str = "bench night --json --seconds 10 --warm-up 0 --clients 16 --software-files 200 \
                     --tasks-per-second 3 --moves-per-minute 120";
/// After this much of a night, too little is left of it for another step.
const YOUNG: Duration = Duration::from_secs(7);

pub struct Nights<'a> {
    cluster: &'a Cluster,
    playing: Vec<Night>,
    reports: Vec<Value>,
}

struct Night {
    bench: Child,
    began: Instant,
    without: Option<&'static str>,
}

impl<'a> Nights<'a> {
    pub fn new(cluster: &'a Cluster) -> Nights<'a> {
        Nights { cluster, playing: Vec::new(), reports: Vec::new() }
    }

    /// Returns while tasks are running, and more are to come. If `process` is a mount, it is drained, as a
    /// farm's scheduler drains a node.
    pub fn play_without(&mut self, process: &str) {
        let without = MOUNTS.into_iter().find(|it| *it == process);
        let uses_it = |night: &mut Night| without.is_some() && night.without != without;
        let is_young = |night: &Night| night.without == without && night.began.elapsed() < YOUNG;
        self.reports.extend(self.playing.extract_if(.., uses_it).map(Night::report));
        if !self.playing.last().is_some_and(is_young) {
            self.begin(without);
        }
    }

    fn begin(&mut self, without: Option<&'static str>) {
        let name = format!("night-{}", self.playing.len() + self.reports.len());
        let numbers = (0..MOUNTS.len()).filter(|number| Some(MOUNTS[*number]) != without);
        let mounts = Vec::from_iter(numbers.map(|it| self.cluster.mount(it).display().to_string()));
        let list = mounts.join(",");
        let words = NIGHT.split_whitespace().chain(["--name", &name, "--mounts", &list]);
        self.cluster.baton(&Vec::from_iter(words.clone().chain(["--prepare"])));
        let mut command = self.cluster.command(&Vec::from_iter(words.chain(["--prepared"])));
        let bench = command.stdout(Stdio::piped()).spawn().unwrap();
        self.playing.push(Night { bench, began: Instant::now(), without });

        let shots = Path::new(&mounts[0]).join(name).join("shots");
        let has_a_log = |shot: &Path| fs::read_dir(shot.join("logs")).unwrap().next().is_some();
        eventually("a task has begun", || {
            fs::read_dir(&shots).unwrap().any(|shot| has_a_log(&shot.unwrap().path()))
        });
    }

    /// Waits for the last, and prints the figures of all.
    pub fn end(mut self) {
        self.reports.extend(self.playing.extract_if(.., |_| true).map(Night::report));
        let each = |figure| self.reports.iter().filter_map(move |it| it[figure].as_f64());
        for figure in ["tasks", "files_audited", "moves", "moves_failed"] {
            let sum: f64 = each(figure).sum();
            println!("{figure}: {sum}");
            assert!(sum > 0.0 || figure == "moves_failed", "the nights had no {figure}");
        }
        for figure in ["task_wait_p50_ms", "task_wait_max_ms", "fsync_max_ms"] {
            println!("{figure} of each night: {:?}", Vec::from_iter(each(figure)));
        }
    }
}

impl Drop for Nights<'_> {
    fn drop(&mut self) {
        self.playing.iter_mut().for_each(|night| drop(night.bench.kill()));
    }
}

impl Night {
    fn report(self) -> Value {
        let output = self.bench.wait_with_output().unwrap();
        let said = String::from_utf8(output.stdout).unwrap();
        assert!(output.status.success(), "a night has failed: {said}");
        let report: Value = serde_json::from_str(&said).unwrap();
        assert!(report["wrong_answers"] == 0 && report["unfinished"] == 0, "{report}");
        report
    }
}
