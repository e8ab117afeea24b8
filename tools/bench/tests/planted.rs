//! The night on a local directory: honest, it counts, and with any one lie planted, it does not.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use baton_bench::fs::mounts::{Mount, Mounts};
use baton_bench::fs::{Ailment, Driver, FileSystem, Open};
use baton_bench::{Args, Command, Launch, Report};
use bytes::Bytes;
use clap::Parser;

#[derive(Clone, Copy, PartialEq)]
enum Lie {
    None,
    FlippedBit,
    ShortSize,
    OldSymlink,
    MissingName,
    LostWrite,
    Hang,
}

#[derive(Clone)]
struct Liar<T> {
    honest: T,
    lie: Lie,
    told: Arc<AtomicBool>,
}

impl<T> Liar<T> {
    fn once(&self, lie: Lie) -> bool {
        self.lie == lie && !self.told.swap(true, SeqCst)
    }
}

impl Driver for Liar<Mounts> {
    type Client = Liar<Mount>;

    fn client(&self, number: u32, ailment: Option<Ailment>) -> Liar<Mount> {
        Liar { honest: self.honest.client(number, ailment), lie: self.lie, told: self.told.clone() }
    }

    fn can_ail(&self, _: u32, _: Ailment) -> bool {
        false
    }
}

macro_rules! honestly {
    ($($call:ident($($argument:ident: $kind:ty),*) -> $answer:ty;)*) => {$(
        async fn $call(&self, $($argument: $kind),*) -> $answer {
            self.honest.$call($($argument),*).await
        }
    )*};
}

impl FileSystem for Liar<Mount> {
    type File = File;

    honestly! {
        sleep_until(when: Instant) -> ();
        freeze(duration: Duration) -> ();
        leave() -> io::Result<()>;
        mkdir(path: &str) -> io::Result<()>;
        symlink(target: &str, path: &str) -> io::Result<()>;
        rename(from: &str, to: &str) -> io::Result<()>;
        open(path: &str, how: Open) -> io::Result<File>;
        length(file: &File) -> io::Result<u64>;
        map(file: &File, len: u64, offsets: &[u64]) -> io::Result<Vec<Bytes>>;
        append(file: &File, data: Bytes) -> io::Result<()>;
        close(file: File) -> io::Result<()>;
    }

    fn spawn(&self, process: impl Future<Output = ()> + Send + 'static) {
        self.honest.spawn(process);
    }

    /// Nothing here outlives the test, and a real one would make it slow.
    async fn fsync(&self, _: &File) -> io::Result<()> {
        Ok(())
    }

    async fn size(&self, path: &str) -> io::Result<u64> {
        if self.once(Lie::Hang) {
            std::future::pending::<()>().await;
        }
        Ok(self.honest.size(path).await? - u64::from(self.once(Lie::ShortSize)))
    }

    async fn read(&self, file: &File, offset: u64, len: u64) -> io::Result<Bytes> {
        let mut data = self.honest.read(file, offset, len).await?.to_vec();
        if offset > 4096 && self.once(Lie::FlippedBit) {
            data[100] ^= 1;
        }
        Ok(data.into())
    }

    async fn read_link(&self, path: &str) -> io::Result<String> {
        if self.lie == Lie::OldSymlink {
            Ok("v0000".into())
        } else {
            self.honest.read_link(path).await
        }
    }

    async fn list(&self, path: &str) -> io::Result<Vec<String>> {
        if self.lie == Lie::MissingName { Ok(Vec::new()) } else { self.honest.list(path).await }
    }

    async fn write(&self, file: &File, offset: u64, data: Bytes) -> io::Result<()> {
        if offset == 96 << 10 && self.once(Lie::LostWrite) {
            return Ok(());
        }
        self.honest.write(file, offset, data).await
    }
}

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    args: Args,
}

async fn night_with(lie: Lie) -> Report {
    let disk = tempfile::tempdir().unwrap();
    let patience = if lie == Lie::Hang { "3" } else { "120" };
    let line = "bench night --clients 31 --seconds 6 --tasks-per-second 4 --software-files 100";
    let more = ["--user=0", "--patience", patience, "--mounts", disk.path().to_str().unwrap()];
    let Args { command, common } = Line::parse_from(line.split(' ').chain(more)).args;
    let Command::Scenario(scenario) = command else { unreachable!() };
    let launch = Launch::new(scenario, common, None).unwrap();
    let liar = Liar { honest: launch.mounts(), lie, told: Arc::default() };
    launch.run_with(liar).await.unwrap().unwrap()
}

async fn is_caught(lie: Lie, complaint: &str) {
    let report = night_with(lie).await;
    assert!(!report.counts() && report.table().contains(complaint), "{}", report.table());
}

#[tokio::test]
async fn an_honest_night_counts_and_nine_calls_in_ten_change_nothing() {
    let report = night_with(Lie::None).await;
    assert!(report.counts(), "{}", report.table());
    assert!(report.json()["unchanging_percent"].as_f64().unwrap() >= 90.0);
    assert_eq!(report.json()["tasks"], 40);
    each_task_has_one_wait_by_steps_and_by_calls(&report.tasks_as_csv());
    assert!(report.plot.unwrap().contains("<polyline"));
}

fn each_task_has_one_wait_by_steps_and_by_calls(csv: &str) {
    let (head, rows) = csv.split_once('\n').unwrap();
    assert_eq!(rows.lines().count(), 46, "those of the warm-up are among them");
    for row in rows.lines() {
        let sum = |names: &[&str]| -> f64 {
            let cells = head.split(',').zip(row.split(',')).filter(|(it, _)| names.contains(it));
            cells.map(|(_, ms)| ms.parse::<f64>().unwrap()).sum()
        };
        let steps = sum(&["software", "scene", "textures", "output"]);
        let calls = sum(&["lookup", "read", "create", "write", "fsync", "close", "rename"]);
        // Each cell is rounded to a hundredth.
        assert!(steps > 0.0 && (steps - calls).abs() < 0.06, "{head}\n{row}");
    }
}

#[tokio::test]
async fn one_flipped_bit_in_one_tile_fails_the_run() {
    is_caught(Lie::FlippedBit, "is wrong").await;
}

#[tokio::test]
async fn one_short_size_fails_the_run() {
    is_caught(Lie::ShortSize, "its size is").await;
}

#[tokio::test]
async fn a_symlink_that_never_flips_fails_the_run() {
    is_caught(Lie::OldSymlink, "stale read of Asset").await;
}

#[tokio::test]
async fn a_listing_without_the_finished_frames_fails_the_run() {
    is_caught(Lie::MissingName, "stale read of Image").await;
}

#[tokio::test]
async fn one_lost_write_fails_the_run() {
    is_caught(Lie::LostWrite, "lost write").await;
}

#[tokio::test]
async fn a_task_that_hangs_fails_the_run() {
    let report = night_with(Lie::Hang).await;
    assert!(!report.counts() && report.json()["unfinished"] != 0);
}
