//! What one thread gets from one mount. Whatever it writes is read back through the last mount.

use std::fs::{self, File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Advice, fadvise};

use crate::args::Common;
use crate::content::Content;
use crate::record::{Histogram, Record};
use crate::report::Report;
use crate::user::User;

const MIB: u64 = 1 << 20;
const SYNCED_BYTES: u64 = 4096;

#[derive(Clone, Debug, clap::Args)]
pub struct Flags {
    /// Files to create, stat and unlink. A tenth as many appends are synced
    #[arg(long, value_name = "N", default_value_t = 5000, value_parser = clap::value_parser!(u64).range(10..))]
    files: u64,
    /// The size of the large file
    #[arg(long, value_name = "N", default_value_t = 512)]
    mib: u64,
    /// An archive to unpack, such as one of /usr/include
    #[arg(long, value_name = "FILE")]
    tar: Option<PathBuf>,
}

struct Single<'a> {
    flags: &'a Flags,
    content: Content,
    /// The same directory, through the first mount and the last.
    here: &'a Path,
    there: PathBuf,
    report: Report,
}

pub fn run(flags: &Flags, common: &Common) -> Result<Report> {
    let (first, last) = (common.mounts.first().zip(common.mounts.last()))
        .context("say where to measure with --mounts")?;
    let (user, open) = (User::for_load(common.user), Permissions::from_mode(0o777));
    let scratch =
        tempfile::Builder::new().prefix("bench-single-").permissions(open).tempdir_in(first)?;
    let mut single = Single {
        flags,
        content: Content::of(common.seed, "single"),
        here: scratch.path(),
        there: last.join(scratch.path().file_name().expect("it has a prefix")),
        report: Report::new("single", 1, &Record::default()),
    };
    let measure = move || {
        user.map(User::assume).transpose()?;
        single.names()?;
        single.untar()?;
        single.fsync()?;
        single.stream()?;
        Ok(single.report)
    };
    std::thread::scope(|scope| scope.spawn(measure).join()).expect("the benchmark panicked")
}

fn timed(work: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let began = Instant::now();
    work().map(|()| began.elapsed())
}

impl Single<'_> {
    fn names(&mut self) -> Result<()> {
        let paths: Vec<_> = (0..self.flags.files).map(|n| self.here.join(n.to_string())).collect();
        let rate = |call: &dyn Fn(&PathBuf) -> Result<()>| {
            let took = timed(|| paths.iter().try_for_each(call))?;
            anyhow::Ok(paths.len() as f64 / took.as_secs_f64())
        };
        let stat = |path: &PathBuf| {
            ensure!(fs::metadata(path)?.len() == 0, "{} is not empty", path.display());
            Ok(())
        };
        self.report.number("creates_per_s", rate(&|path| Ok(File::create_new(path).map(drop)?))?);
        rate(&stat)?;
        self.report.number("warm_stats_per_s", rate(&stat)?);
        self.report.number("unlinks_per_s", rate(&|path| Ok(fs::remove_file(path)?))?);
        ensure!(fs::read_dir(&self.there)?.count() == 0, "an unlinked file is still listed");
        Ok(())
    }

    fn untar(&mut self) -> Result<()> {
        let Some(archive) = &self.flags.tar else { return Ok(()) };
        let tar = |verb: &str, place: &Path| {
            let mut tar = Command::new("tar");
            let output =
                tar.env("LC_ALL", "C").arg(verb).arg(archive).arg("-C").arg(place).output()?;
            // Only root could have given the files to the owners that the archive names.
            let differences = String::from_utf8_lossy(&output.stdout);
            let only_owners_differ = output.status.code() == Some(1)
                && output.stderr.is_empty()
                && differences.lines().all(|line| line.ends_with("id differs"));
            let errors = String::from_utf8_lossy(&output.stderr);
            ensure!(
                output.status.success() || only_owners_differ,
                "tar {verb} failed: {errors}{differences}"
            );
            Ok(())
        };
        self.report.number("untar_s", timed(|| tar("-xpf", self.here))?.as_secs_f64());
        tar("-df", &self.there)
    }

    fn fsync(&mut self) -> Result<()> {
        let (mut log, mut syncs) = (File::create_new(self.here.join("log"))?, Histogram::default());
        let all = self.content.bytes(0, self.flags.files / 10 * SYNCED_BYTES);
        for record in all.chunks(SYNCED_BYTES as usize) {
            syncs.add(timed(|| Ok(log.write_all(record).and_then(|()| log.sync_all())?))?);
        }
        ensure!(fs::read(self.there.join("log"))? == all, "the synced log reads back wrong");
        self.report.number("fsync_p50_ms", syncs.ms(0.5));
        self.report.number("fsync_p99_ms", syncs.ms(0.99));
        Ok(())
    }

    /// The data is made before the clock starts and checked after it stops, so that read-ahead and
    /// write-behind gain no time from either.
    fn stream(&mut self) -> Result<()> {
        let data = self.content.bytes(0, self.flags.mib * MIB);
        let speed = |took: Duration| data.len() as f64 / 1e6 / took.as_secs_f64();
        let mut file = File::create_new(self.here.join("large"))?;
        let writing = timed(|| {
            data.chunks(MIB as usize).try_for_each(|piece| file.write_all(piece))?;
            Ok(file.sync_all()?)
        })?;
        drop(file);
        let (mut file, mut read) = (File::open(self.there.join("large"))?, vec![1; data.len()]);
        fadvise(&file, 0, None, Advice::DontNeed)?;
        let reading = timed(|| {
            Ok(read.chunks_mut(MIB as usize).try_for_each(|piece| file.read_exact(piece))?)
        })?;
        ensure!(read == data, "the large file reads back wrong");
        self.report.number("write_mb_per_s", speed(writing));
        self.report.number("read_mb_per_s", speed(reading));
        Ok(())
    }
}
