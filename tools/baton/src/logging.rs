//! Logs go to standard error. `BATON_LOG` chooses how much, such as `debug` or `baton_server=debug`.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::HashMap;
use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use signal_hook::consts::SIGXFSZ;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::Context;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, Layer};

use crate::log_queue::{self, Writer};

/// How many lines of one kind a server or a gateway logs in a period.
const LINES_MAX: u64 = 1000;
const PERIOD: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Format {
    Text,
    Json,
}

pub fn start(format: Format) -> io::Result<()> {
    // A log that has reached the limit on a file's size is just another that is full.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    log_queue::start()?;
    // The usual report would wait for a log that is not being read, and the process would never end.
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let mut report = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
        if trace.status() == BacktraceStatus::Captured {
            report += &trace.to_string();
        }
        last_words(&report);
    }));

    let filter = EnvFilter::try_from_env("BATON_LOG").unwrap_or_else(|_| "info".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Writer);
    let log = log.log_internal_errors(false);
    match format {
        Format::Text => {
            let log = log.with_target(false).with_ansi(io::stderr().is_terminal());
            log.finish().with(Throttle::default()).init()
        }
        Format::Json => log.json().flatten_event(true).finish().with(Throttle::default()).init(),
    }
    Ok(())
}

/// Gives the log a moment to take the lines so far.
pub fn flush() {
    let _ = Writer.flush();
}

pub fn last_words(lines: &str) {
    let _ = Writer.write(baton_bench::print::lines(lines).as_bytes());
    flush();
}

/// A hostile client can have a server log a line for each hold that it lets expire, and a stranger for
/// each connection. That must not fill a disk, or push the other lines out of the system's journal.
#[derive(Default)]
struct Throttle {
    /// For each place in the code, when its period began and how many lines it has had since.
    counts: Mutex<HashMap<Identifier, (Instant, u64)>>,
}

impl Throttle {
    fn count(&self, place: Identifier, now: Instant) -> u64 {
        let mut counts = self.counts.lock();
        let (began, lines) = counts.entry(place).or_insert((now, 0));
        if now.duration_since(*began) >= PERIOD {
            (*began, *lines) = (now, 0);
        }
        *lines += 1;
        *lines
    }
}

impl<S: Subscriber> Layer<S> for Throttle {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let line = event.metadata();
        if *line.level() > Level::INFO || !line.target().starts_with("baton_server") {
            return true;
        }
        let lines = self.count(line.callsite(), Instant::now());
        if lines == LINES_MAX {
            tracing::warn!("more lines like the next will be left out for up to a minute");
        }
        lines <= LINES_MAX
    }
}
