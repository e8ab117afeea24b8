//! A program that keeps a counter and a list of records in a shared mapping, as a database keeps its
//! index there. It notices at once if the mapping goes back to older bytes.
//!
//! The file is an array of words, and each of two processes has every other one: its *lane*. The
//! first word of a lane is its counter, so both processes store into one page.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use memmap2::MmapRaw;

use crate::history::Stamp;

pub const LANES: usize = 2;
pub const FILE_LEN: usize = 64 << 10;
/// Begins the answer of a process whose mapping has gone back.
pub const WENT_BACK: &str = "a mapping went back";

/// For each stamp on standard input it adds a record, syncs, and answers with an empty line.
#[allow(unsafe_code)]
pub fn count(path: &Path, lane: usize) -> io::Result<()> {
    rustix::thread::set_name(c"counter")?;
    let mapping = MmapRaw::map_raw(&File::options().read(true).write(true).open(path)?)?;
    // SAFETY: a mapping is aligned, this one outlives the slice, and all access to it is atomic.
    let words: &[AtomicU64] =
        unsafe { std::slice::from_raw_parts(mapping.as_ptr().cast(), mapping.len() / 8) };
    let (counter, mut count) = (&words[lane], words[lane].load(Ordering::Relaxed));
    let (ask, asked) = mpsc::channel();
    std::thread::spawn(move || io::stdin().lines().try_for_each(|line| ask.send(line).ok()));
    loop {
        let request = match asked.recv_timeout(Duration::from_millis(10)) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            request => request.ok().transpose()?,
        };
        let found = counter.swap(count + 1, Ordering::Relaxed);
        if found != count {
            return Err(io::Error::other(format!("{WENT_BACK} from {count} to {found}")));
        }
        count += 1;
        let Some(request) = request else { continue };
        if let Ok(stamp) = request.parse() {
            let mut records = words[lane..].iter().step_by(LANES).skip(1);
            let free = records.find(|record| record.load(Ordering::Relaxed) == 0);
            free.expect("no round is long enough to fill a lane").store(stamp, Ordering::Relaxed);
            mapping.flush()?;
        }
        println!();
    }
}

pub fn records(file: &[u8]) -> Vec<Stamp> {
    let words = file.as_chunks().0.iter().skip(LANES).map(|&word| u64::from_ne_bytes(word));
    words.filter(|&word| word != 0).map(Stamp).collect()
}
