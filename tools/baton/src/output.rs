//! What commands print.

use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::time::Duration;

use baton_bench::print::{line, lines};
use baton_net::clock;
use baton_protocol::Timestamp;
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

/// Why a report could not be written.
static LOST: OnceLock<io::Error> = OnceLock::new();

#[derive(clap::Args)]
pub struct Output {
    /// Print one JSON object instead of text
    #[arg(long)]
    pub json: bool,
}

impl Output {
    pub fn print<T: Serialize>(&self, report: &T, text: impl FnOnce() -> String) {
        let shown = match self.json {
            true => serde_json::to_string(report).expect("our own types always encode"),
            false => lines(&text()),
        };
        progress("");
        // A reader such as `head` has had all that it wants.
        if let Err(error) = writeln!(io::stdout(), "{}", shown.trim_end())
            && error.kind() != io::ErrorKind::BrokenPipe
        {
            LOST.get_or_init(|| error);
        }
    }
}

/// A script must not take a report that is empty or cut short for the whole.
pub fn check_that_it_was_written() -> anyhow::Result<()> {
    LOST.get().map_or(Ok(()), |error| anyhow::bail!("cannot write the report: {error}"))
}

/// One line on a terminal, which the next one replaces.
pub fn progress(text: &str) {
    if std::io::stderr().is_terminal() {
        let _ = write!(std::io::stderr(), "\r\x1b[K{}", line(text));
    }
}

/// Columns as wide as their widest cells.
pub fn table<const N: usize>(
    heading: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let rows = rows.map(|row| row.map(|cell| line(&cell)));
    let rows: Vec<_> = std::iter::once(heading.map(String::from)).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; N] = std::array::from_fn(|column| width(column).unwrap_or(0) + 2);
    let of_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(of_row).collect()
}

/// On one line, whatever its bytes are.
pub fn escaped(path: &[u8]) -> String {
    let mut text = String::new();
    for chunk in path.utf8_chunks() {
        text += &line(&chunk.valid().replace('\\', "\\\\"));
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}

/// As for names, it is a string unless it is not UTF-8.
pub fn json_path(path: &[u8]) -> serde_json::Value {
    str::from_utf8(path).map_or_else(|_| path.into(), Into::into)
}

pub fn bytes(size: u64) -> String {
    ByteSize(size).to_string()
}

pub fn count(number: u64, one: &str, many: &str) -> String {
    format!("{number} {}", if number == 1 { one } else { many })
}

pub fn time(at: Timestamp) -> String {
    let at = std::time::UNIX_EPOCH + Duration::from_nanos(at.0.max(0) as u64);
    humantime::format_rfc3339_seconds(at).to_string()
}

pub fn age(at: Timestamp) -> String {
    let age = Duration::from_secs((clock::wall().0 - at.0).max(0) as u64 / 1_000_000_000);
    humantime::format_duration(age).to_string()
}

/// Milliseconds, in whichever unit reads best.
pub fn millis(time: Option<f64>) -> String {
    match time {
        None => "-".into(),
        Some(ms @ ..1.0) => format!("{:.0} µs", ms * 1e3),
        Some(ms @ ..10.0) => format!("{ms:.1} ms"),
        Some(ms @ ..1000.0) => format!("{ms:.0} ms"),
        Some(ms) => format!("{:.1} s", ms / 1e3),
    }
}

/// Progress towards an end that is not known. Like the next, it shows only on a terminal.
pub fn counter(what: &'static str) -> ProgressBar {
    let bar = ProgressBar::new_spinner().with_message(what);
    animated(bar, "{spinner} {human_pos} {msg} ({elapsed})")
}

pub fn byte_bar(total: u64) -> ProgressBar {
    animated(ProgressBar::new(total), "{wide_bar} {bytes} of {total_bytes}, {eta} left")
}

fn animated(bar: ProgressBar, template: &str) -> ProgressBar {
    bar.set_style(ProgressStyle::with_template(template).expect("a valid template"));
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}
