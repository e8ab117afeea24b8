//! Prints changes as they are found, since there may be too many to keep.

use std::io::{BufWriter, Stdout, Write};

use anyhow::Result;
use baton_protocol::{Kind, Name};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;

use crate::output::{escaped, json_path};

#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    Lines,
    Null,
    Json,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verb {
    Added,
    Modified,
    Removed,
}

pub struct Printer {
    style: Style,
    /// What a report in JSON begins with.
    opening: String,
    state: Mutex<State>,
}

struct State {
    out: BufWriter<Stdout>,
    /// By verb.
    counts: [u64; 3],
    has_left_out_the_top: bool,
}

impl Printer {
    pub fn new(style: Style, from: &Name, to: &Name) -> Printer {
        let opening = format!(r#"{{"from":{},"to":{},"changes":["#, json!(from), json!(to));
        let state = State {
            out: BufWriter::new(std::io::stdout()),
            counts: [0; 3],
            has_left_out_the_top: false,
        };
        Printer { style, opening, state: state.into() }
    }

    pub fn is_for_copying(&self) -> bool {
        self.style == Style::Null
    }

    pub fn count(&self) -> u64 {
        self.state.lock().counts.iter().sum()
    }

    /// Whether the top has changed, and the list for a copying program is still empty.
    pub fn lacks_the_top(&self) -> bool {
        let state = self.state.lock();
        state.has_left_out_the_top && state.counts == [0; 3]
    }

    /// To `rsync` the top stands for all that is in it, so it would copy the files there again, and part them from
    /// their other names. It gives the top its attributes anyway, along with any path that begins with `./`.
    pub fn print_directory(&self, path: &[u8]) -> Result<()> {
        if path.is_empty() && self.is_for_copying() {
            self.state.lock().has_left_out_the_top = true;
            return Ok(());
        }
        self.print(Verb::Modified, path, Kind::Directory)
    }

    /// The top's path is empty.
    pub fn print(&self, verb: Verb, path: &[u8], kind: Kind) -> Result<()> {
        let State { out, counts, .. } = &mut *self.state.lock();
        let (path, is_first) = (if path.is_empty() { b"." } else { path }, *counts == [0; 3]);
        counts[verb as usize] += 1;
        match self.style {
            // `rsync` takes a line that begins with `#` or `;` for a comment, and others one with `-` for an option.
            Style::Null => out.write_all(&[b"./", path, b"\0"].concat())?,
            Style::Lines => {
                let slash = if kind == Kind::Directory { "/" } else { "" };
                writeln!(out, "{} {}{slash}", ["+", "M", "-"][verb as usize], escaped(path))?
            }
            Style::Json => {
                let path = json_path(path);
                let change =
                    json!({ "change": verb, "path": path, "directory": kind == Kind::Directory });
                write!(out, "{}{change}", if is_first { &self.opening } else { "," })?
            }
        }
        Ok(())
    }

    pub fn finish(&self) -> Result<()> {
        let State { out, counts, .. } = &mut *self.state.lock();
        if self.style == Style::Json {
            let (opening, [added, modified, removed]) =
                (if *counts == [0; 3] { &*self.opening } else { "" }, counts);
            writeln!(
                out,
                r#"{opening}],"added":{added},"modified":{modified},"removed":{removed}}}"#
            )?;
        }
        Ok(out.flush()?)
    }
}
