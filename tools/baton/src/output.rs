//! What commands print.

use std::io::{IsTerminal, Write};

use serde::Serialize;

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
            false => text(),
        };
        progress("");
        // A reader such as `head` may have gone, and that is no failure.
        let _ = writeln!(std::io::stdout(), "{}", shown.trim_end());
    }
}

/// One line on a terminal, which the next one replaces.
pub fn progress(line: &str) {
    if std::io::stderr().is_terminal() {
        eprint!("\r\x1b[K{line}");
    }
}

/// Columns as wide as their widest cells.
pub fn table<const N: usize>(
    heading: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(heading.map(String::from)).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; N] = std::array::from_fn(|column| width(column).unwrap_or(0) + 2);
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}
