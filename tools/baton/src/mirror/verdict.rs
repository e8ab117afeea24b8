//! Says in words why a mirror is not whole.

use std::fmt;

use baton_mirror::{Head, Lost, Shortfall};

use crate::output::count;

const NAMED_MAX: usize = 5;

/// The run has done all that it can.
#[derive(Debug)]
pub struct Incomplete(String);

impl fmt::Display for Incomplete {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for Incomplete {}

pub fn lost_files(lost: &Lost) -> String {
    let files = count(lost.files.len() as u64, "file", "files");
    if lost.has_more { format!("over {files}") } else { files }
}

pub fn describe(shortfall: &Shortfall) -> String {
    match shortfall {
        Shortfall::Lacking(it) => {
            format!("@{} has all but {}", it.taken.name, lost_files(&it.lost))
        }
        Shortfall::Missing(it) => format!("@{} is missing", it.name),
    }
}

pub fn of(head: &Head) -> Result<(), Incomplete> {
    on(&head.shortfalls())
}

pub fn on(all: &[Shortfall]) -> Result<(), Incomplete> {
    if all.is_empty() {
        return Ok(());
    }
    let mut named = Vec::from_iter(all.iter().rev().take(NAMED_MAX).map(describe));
    named.extend(
        (all.len() > NAMED_MAX).then(|| format!("{} more fall short", all.len() - NAMED_MAX)),
    );
    let mut words = format!("the mirror is not whole: {}", named.join(", "));
    if all.iter().any(|it| matches!(it, Shortfall::Lacking(_))) {
        words += ". The volume's own store had lost or damaged their blocks, and no older snapshot expires \
                  meanwhile; `baton fsck --deep` names the files, so have the store repair them and mirror again, \
                  or do without them by `baton mirror --give-up SNAPSHOT`";
    }
    if all.iter().any(|it| matches!(it, Shortfall::Missing(_))) {
        words += ". Its store is full; give that room, --keep fewer snapshots, or delete from the volume what is missing";
    }
    Err(Incomplete(words))
}
