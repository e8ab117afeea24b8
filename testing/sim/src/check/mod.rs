//! The promises, checked against a [`History`] and with no knowledge of how they are kept.
//!
//! | Promise | Checker |
//! |---|---|
//! | 1, synced data survives; 2, reads are fresh; coherence without `fsync` | [`contents`] |
//! | 3, size and mtime never go backward | [`attributes`] |
//! | 4, only an unreachable client loses anything | [`losses`], [`locks`] |
//! | 4, an expired client changes nothing | [`expiry`] |
//! | A lost write is hidden from no sync, rename or link | [`contents`], which `vouchers` tells what must be there |
//! | 5, every sync finishes in a bounded time | [`progress`] |
//! | Exactly once and in order | [`names`], and [`contents`] for appends |
//! | No inode number or id is used twice | `numbers` |
//! | A striped directory's times show every change | `stripes` |
//! | Each change has one event, and each event its change | [`events`] |

pub mod attributes;
pub mod contents;
pub mod events;
pub mod expiry;
mod file;
pub mod locks;
pub mod losses;
pub mod names;
mod neighbours;
mod numbers;
pub mod progress;
mod stripes;
mod vouchers;

use std::fmt;

use crate::history::{Call, History};

/// A broken promise, with the few calls that prove it.
#[derive(Clone, Debug)]
pub struct Violation {
    pub what: &'static str,
    pub witness: Vec<Call>,
}

pub type Verdict = Result<(), Violation>;

fn violation<'a>(what: &'static str, witness: impl IntoIterator<Item = &'a Call>) -> Verdict {
    Err(Violation { what, witness: witness.into_iter().cloned().collect() })
}

pub fn all(history: &History) -> Verdict {
    numbers::check(history)?;
    progress::check(history)?;
    all_but_progress(history)
}

/// For a history that [`all`] has passed, and that has since been given answers which took no call.
pub fn all_but_progress(history: &History) -> Verdict {
    answers(history)?;
    losses::check(history)?;
    let tightened = expiry::tightened(history)?;
    let late = |Violation { witness, .. }| Violation {
        what: "a change took effect after its client had expired",
        witness,
    };
    tightened.map_or(Ok(()), |history| answers(&history).map_err(late))
}

fn answers(history: &History) -> Verdict {
    for file in file::files(history) {
        contents::check(&file)?;
        attributes::check(&file)?;
        locks::check(&file)?;
    }
    stripes::check(history)?;
    names::check(history)
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.what)?;
        self.witness.iter().try_for_each(|call| write!(f, "\n  {call}"))
    }
}
