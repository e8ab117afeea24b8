//! Prints events as they are read, since there may be too many to keep.

use std::io::{BufWriter, Result, Stdout, Write};
use std::time::{Duration, UNIX_EPOCH};

use baton_client::events::{Reader, Report, Verb};
use baton_protocol::{Kind, Name, Timestamp};
use serde::Serialize;
use serde_json::{Value, json};

use crate::output::{self, escaped, json_path};
use crate::users::UserNames;

#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    Text,
    Json,
    JsonLines,
}

pub struct Printer<'a> {
    style: Style,
    volume: &'a Name,
    users: UserNames,
    out: BufWriter<Stdout>,
    is_first: bool,
}

#[derive(Serialize)]
struct Line<'a> {
    time: String,
    event: &'static str,
    /// Null if the file's name could not be found.
    path: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    from: Option<Value>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    replaces: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    removed: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    size: Option<u64>,
    directory: bool,
    inode: u64,
    uid: Option<u32>,
    user: Option<&'a str>,
    client: &'a str,
    session: String,
    credential: Option<u64>,
    cursor: String,
}

fn word(verb: Verb) -> &'static str {
    match verb {
        Verb::Create => "create",
        Verb::Link => "link",
        Verb::Remove => "remove",
        Verb::Rename => "rename",
        Verb::Exchange => "exchange",
        Verb::Write => "write",
        Verb::Abandon => "abandon",
        Verb::Truncate => "truncate",
    }
}

fn precisely(time: Timestamp) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_nanos(time.0.max(0) as u64))
        .to_string()
}

impl<'a> Printer<'a> {
    pub fn new(style: Style, volume: &'a Name) -> Printer<'a> {
        let out = BufWriter::new(std::io::stdout());
        Printer { style, volume, users: UserNames::default(), out, is_first: true }
    }

    fn path(&self, names: &Option<Vec<Name>>) -> Option<Vec<u8>> {
        let mut path = Vec::new();
        for name in [self.volume].into_iter().chain(names.as_ref()?) {
            path.push(b'/');
            path.extend(name.as_bytes());
        }
        Some(path)
    }

    pub fn print(&mut self, report: &Report, reader: &Reader) -> Result<()> {
        let (path, from, actor) = (self.path(&report.path), self.path(&report.from), &report.actor);
        let (user, directory) =
            (actor.user.map(|it| self.users.of(it)), report.kind == Kind::Directory);
        let is_first = std::mem::take(&mut self.is_first);
        if self.style == Style::Text {
            let slash = if directory { "/" } else { "" };
            let path =
                path.map_or_else(|| format!("(inode {})", report.ino), |it| escaped(&it) + slash);
            let from = from.map(|it| format!("{}{slash} -> ", escaped(&it))).unwrap_or_default();
            let remark = match report.size {
                Some(size) => format!(" (to {})", output::bytes(size)),
                None if report.is_removed => " (already removed)".into(),
                None => if report.replaces { " (replaced)" } else { "" }.into(),
            };
            let client =
                if actor.client.is_empty() { &actor.session.to_string() } else { &*actor.client };
            let (time, verb, user) =
                (output::time(report.time), word(report.verb), user.unwrap_or("?"));
            return writeln!(
                self.out,
                "{time}  {user:8}  {client:16}  {verb:8}  {from}{path}{remark}"
            );
        }
        let line = Line {
            time: precisely(report.time),
            event: word(report.verb),
            path: path.as_deref().map(json_path),
            from: from.as_deref().map(json_path),
            replaces: report.replaces,
            removed: report.is_removed,
            size: report.size,
            directory,
            inode: report.ino.0,
            uid: actor.user,
            user,
            client: &actor.client,
            session: actor.session.to_string(),
            credential: Some(actor.credential).filter(|it| *it > 0),
            cursor: reader.cursor().to_string(),
        };
        let line = serde_json::to_string(&line)?;
        match self.style {
            Style::Json => {
                write!(self.out, "{}{line}", if is_first { r#"{"events":["# } else { "," })
            }
            // In one piece, so that no kill leaves half a line.
            _ => self.out.write_all((line + "\n").as_bytes()),
        }
    }

    /// The reader has reported all that there is.
    pub fn flush(&mut self, reader: &Reader) -> Result<()> {
        if self.style == Style::Json {
            let opening = if self.is_first { r#"{"events":["# } else { "" };
            let (since, cursor) = (json!(precisely(reader.whole_since())), reader.cursor());
            writeln!(self.out, r#"{opening}],"kept_since":{since},"cursor":"{cursor}"}}"#)?;
        }
        self.out.flush()
    }
}
