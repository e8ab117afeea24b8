//! Finds out that no process on this machine has a mapping of a file that could be stored into.
//!
//! Linux tells a mount of no `mmap`, so we read every process's list of mappings. One that we may not
//! look into counts as a mapper, unless it is a **stranger**: it can have neither opened the file nor
//! inherited it. Security modules keep even root out of some, such as `init`.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use baton_fuse::{Errno, NodeId};
use tokio::sync::Mutex;

use super::memory::{Mapping, shared_mappings_in};
use super::processes::{self, Moment, numbers};
use crate::threads::Pool;

/// A search gives up if it has found new processes so often.
const ROUNDS_MAX: usize = 64;

pub struct Mappers {
    device: (u32, u32),
    started: Moment,
    /// Some process that we may not look into has opened a file for reading and writing.
    has_hidden_openers: AtomicBool,
    /// It is locked while a search runs, which can wait for another process for any time.
    last: Arc<Mutex<Option<Search>>>,
}

struct Search {
    node: NodeId,
    began: Instant,
    took: Duration,
    found_none: bool,
}

impl Mappers {
    /// Our `/proc` must list every process of the machine.
    pub fn new(device: (u32, u32)) -> Mappers {
        let (has_hidden_openers, last) = Default::default();
        Mappers { device, started: Moment::now(), has_hidden_openers, last }
    }

    /// The thread is opening a file for reading and writing.
    pub fn note_opener(&self, thread: u32) {
        if fs::File::open(format!("/proc/{thread}/maps")).is_err_and(|error| !has_gone(&error)) {
            self.has_hidden_openers.store(true, SeqCst);
        }
    }

    /// Whether a search that began now could be expected to end within this time.
    pub fn is_quick(&self, within: Duration) -> bool {
        self.last.try_lock().is_ok_and(|last| last.as_ref().is_none_or(|it| it.took < within))
    }

    /// True only if every such mapping that was made, or was being made, before `since` has gone.
    /// The likeliest to have one is `thread`.
    pub async fn has_none(&self, node: NodeId, since: Instant, thread: u32) -> bool {
        let (mut last, device) = (self.last.clone().lock_owned().await, self.device);
        if let Some(search) = last.as_ref().filter(|it| it.node == node && it.began > since) {
            return search.found_none;
        }
        let strangers_before = (!self.has_hidden_openers.load(SeqCst)).then_some(self.started);
        let search = move || {
            let began = Instant::now();
            let found_none = maps_through(thread, device, node).ok().flatten() != Some(true)
                && finds_none(device, node, strangers_before);
            *last = Some(Search { node, began, took: began.elapsed(), found_none });
            found_none
        };
        Pool::Callers.run(search).await.unwrap_or(false)
    }
}

/// A process may hand its mapping to a child and end before its turn, so we go on until none is new.
fn finds_none(device: (u32, u32), node: NodeId, strangers_before: Option<Moment>) -> bool {
    let is_a_stranger = |process| {
        processes::lineage(process).first().is_some_and(|it| Some(it.started) < strangers_before)
    };
    let may_map = |process| match maps(process, device, node) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => !is_a_stranger(process),
        maps => maps.unwrap_or(true),
    };
    let mut seen = BTreeSet::new();
    for _ in 0..ROUNDS_MAX {
        let new = Vec::from_iter(numbers("/proc").filter(|process| seen.insert(*process)));
        if new.is_empty() {
            return seen.contains(&std::process::id());
        } else if new.into_iter().any(may_map) {
            break;
        }
    }
    false
}

fn maps(process: u32, device: (u32, u32), node: NodeId) -> io::Result<bool> {
    // Its first thread may have ended, and then shows no memory.
    let others = std::iter::once_with(|| numbers(format!("/proc/{process}/task"))).flatten();
    for thread in [process].into_iter().chain(others.filter(|it| *it != process)) {
        match maps_through(thread, device, node) {
            Ok(Some(maps)) => return Ok(maps),
            Err(error) if !has_gone(&error) => return Err(error),
            _ => {}
        }
    }
    Ok(false)
}

fn has_gone(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::SRCH))
}

/// `None` if the thread has no memory.
fn maps_through(thread: u32, device: (u32, u32), node: NodeId) -> io::Result<Option<bool>> {
    if !processes::is_alone_and_asleep(thread)?
        && processes::has_open(thread, device, node) != Some(false)
    {
        // An `mmap` drops the file's pages before it is listed. This waits for the lock that it holds.
        fs::read_dir(format!("/proc/{thread}/map_files"))?.next().transpose()?;
    }
    let maps = fs::read(format!("/proc/{thread}/maps"))?;
    // `mprotect` can make a mapping writable if its file was opened so, which the link's mode shows.
    let may_store = |Mapping { addresses: at, is_writable, .. }: &Mapping| {
        let link = format!("/proc/{thread}/map_files/{:x}-{:x}", at.start, at.end);
        *is_writable || !fs::symlink_metadata(link).is_ok_and(|it| it.mode() & libc::S_IWUSR == 0)
    };
    let is_it = |it: &Mapping| (it.device, it.ino) == (device, node.ino().0) && may_store(it);
    Ok((!maps.is_empty()).then(|| shared_mappings_in(&maps).iter().any(is_it)))
}
