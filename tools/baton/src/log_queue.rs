//! Standard error, written by a thread of its own. A log that is full, closed or not being read costs
//! lines, and neither ends the process nor holds it up.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const QUEUED_BYTES_MAX: usize = 1 << 20;
/// A log that keeps up has each line before its writer goes on, and so has it after a crash.
const PATIENCE: Duration = Duration::from_millis(20);
/// How long a process that ends waits for its last lines.
const LAST_WORDS: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { lines: VecDeque::new(), bytes: 0, lost: 0, is_slow: false });
static QUEUED: Condvar = Condvar::new();
static WRITTEN: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// With those of the line that is being written.
    bytes: usize,
    /// The lines that were left out since the log last said so.
    lost: u64,
    /// Nobody waits for the log until it has taken a line promptly again.
    is_slow: bool,
}

/// Takes one whole line at each write, and never fails.
pub struct Writer;

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.bytes >= QUEUED_BYTES_MAX {
            queue.lost += 1;
            return Ok(line.len());
        }
        queue.bytes += line.len();
        queue.lines.push_back(line.to_vec());
        QUEUED.notify_one();
        let is_awaited = |queue: &mut Queue| queue.bytes > 0 && !queue.is_slow;
        queue.is_slow |= WRITTEN.wait_while_for(&mut queue, is_awaited, PATIENCE).timed_out();
        Ok(line.len())
    }

    /// Waits for the lines so far, but not for long.
    fn flush(&mut self) -> io::Result<()> {
        WRITTEN.wait_while_for(&mut QUEUE.lock(), |queue| queue.bytes > 0, LAST_WORDS);
        Ok(())
    }
}

pub fn start() -> io::Result<()> {
    std::thread::Builder::new().name("log".into()).spawn(write_lines).map(drop)
}

fn write_lines() {
    loop {
        let mut queue = QUEUE.lock();
        QUEUED.wait_while(&mut queue, |queue| queue.lines.is_empty());
        let line = queue.lines.pop_front().expect("it has been waited for");
        drop(queue);

        let began = std::time::Instant::now();
        let is_written = write_all(&line).is_ok();
        let mut queue = QUEUE.lock();
        queue.bytes -= line.len();
        queue.lost += u64::from(!is_written);
        queue.is_slow = began.elapsed() > PATIENCE / 10 || (queue.is_slow && queue.bytes > 0);
        WRITTEN.notify_all();
        if is_written && queue.bytes == 0 && queue.lost > 0 {
            let lines = std::mem::take(&mut queue.lost);
            // This thread must not wait for itself.
            queue.is_slow = true;
            drop(queue);
            tracing::warn!(lines, "some lines were left out, because the log did not take them");
        }
    }
}

/// It takes no lock of `std`, which whoever prints next would wait for.
fn write_all(mut line: &[u8]) -> io::Result<()> {
    while !line.is_empty() {
        match rustix::io::retry_on_intr(|| rustix::io::write(io::stderr(), line))? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => line = &line[written..],
        }
    }
    Ok(())
}
