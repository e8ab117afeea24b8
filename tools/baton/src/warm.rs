//! `baton warm`: fills the caches before the farm arrives.

use std::cell::RefCell;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use baton_net::{AdminClient, AdminError};
use baton_protocol::{Error, Kind};
use futures::{StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use serde::Serialize;

use crate::object::{Object, Purpose};
use crate::output::{self, Output, bytes, count};
use crate::target::Target;
use crate::walk::{self, Named, Visitor};

/// Load a tree into its servers' memory, and with a path inside a mount, its data into that mount
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton warm /mnt/farm/shows/a/shot010")]
pub struct Args {
    /// From the file system's root, or inside one of this machine's mounts
    path: String,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

#[derive(Default, Serialize)]
struct Report {
    directories: u64,
    files: u64,
    /// Read into the mount's cache.
    bytes_read: u64,
    seconds: f64,
}

struct Warming<'a> {
    /// Where the walk began, as this machine names it.
    local: Option<&'a Path>,
    progress: ProgressBar,
    report: RefCell<Report>,
    to_read: RefCell<Vec<(PathBuf, u64)>>,
    unreadable: RefCell<Option<String>>,
}

impl Visitor for Warming<'_> {
    async fn visit(&self, admin_client: &mut AdminClient, named: &Named) -> Result<bool> {
        self.progress.inc(1);
        if named.entry.kind == Kind::Directory {
            self.report.borrow_mut().directories += 1;
        }
        if named.entry.kind != Kind::File {
            return Ok(true);
        }
        match walk::extents(admin_client, named.entry.id).await {
            Ok((inode, _)) => {
                self.report.borrow_mut().files += 1;
                let local = |top: &Path| [top.as_os_str().as_bytes(), &named.path].concat();
                let local = self.local.map(|top| OsStr::from_bytes(&local(top)).into());
                self.to_read.borrow_mut().extend(local.map(|path| (path, inode.size)));
            }
            Err(AdminError::Refused(why)) => self.unreadable(named, why),
            Err(error) => return Err(error.into()),
        }
        Ok(true)
    }

    fn unreadable(&self, named: &Named, why: Error) {
        // What has been removed meanwhile needs no warming.
        if !matches!(why, Error::Stale | Error::NotFound) {
            self.unreadable.replace(Some(format!("{}: {why}", named.shown())));
        }
    }
}

pub async fn run(Args { path, target, output }: Args) -> Result<()> {
    let (dialer, object) = Object::find(&target, &path, Purpose::Any).await?;
    let (top, local) = (object.existing()?, object.is_in_a_mount.then_some(Path::new(&path)));
    let began = Instant::now();
    let warming = Warming {
        local,
        progress: output::counter("names loaded by the servers"),
        report: RefCell::default(),
        to_read: RefCell::default(),
        unreadable: RefCell::default(),
    };
    walk::walk(&dialer, Named::top(top), &warming).await?;
    warming.progress.finish_and_clear();
    if let Some(what) = warming.unreadable.take() {
        bail!("cannot read {what}; run `baton fsck`");
    }
    let bytes_read = read_all(warming.to_read.take()).await?;
    let seconds = began.elapsed().as_secs_f64();
    let report = Report { bytes_read, seconds, ..warming.report.take() };
    let directories = count(report.directories, "directory", "directories");
    let files = count(report.files, "file", "files");
    output.print(&report, || {
        let data = match local {
            Some(_) => format!("This mount has read {} in {seconds:.1} s.", bytes(bytes_read)),
            None => "To fill a mount's cache with their data too, give a path inside it.".into(),
        };
        format!("The servers have loaded {directories} and {files}.\n{data}")
    });
    Ok(())
}

async fn read_all(files: Vec<(PathBuf, u64)>) -> Result<u64> {
    let progress = output::byte_bar(files.iter().map(|(_, size)| size).sum());
    let reads = futures::stream::iter(files).map(async |(path, _)| {
        let progress = progress.clone();
        tokio::task::spawn_blocking(move || {
            let read = std::fs::File::open(&path).and_then(|file| {
                let mut file = std::io::BufReader::with_capacity(1 << 20, progress.wrap_read(file));
                std::io::copy(&mut file, &mut std::io::sink())
            });
            match read {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(0),
                read => read.with_context(|| format!("cannot read {}", path.display())),
            }
        })
        .await?
    });
    let sizes = reads.buffer_unordered(walk::ADMIN_CLIENTS);
    let total = sizes.try_fold(0, async |total, size| Ok(total + size)).await;
    progress.finish_and_clear();
    total
}
