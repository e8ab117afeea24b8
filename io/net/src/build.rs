//! What a process says of its own version.

use std::fmt;
use std::sync::OnceLock;

use baton_protocol::Level;
use serde::{Deserialize, Serialize};

static COMMIT: OnceLock<&str> = OnceLock::new();

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    pub release: String,
    pub commit: Option<String>,
    /// The newest that it speaks.
    pub wire: u16,
    pub newest_level: Level,
}

impl Build {
    pub fn ours() -> Build {
        Build {
            release: env!("CARGO_PKG_VERSION").into(),
            commit: COMMIT.get().map(|it| it.to_string()),
            wire: crate::wire::newest(),
            newest_level: Level::ceiling(),
        }
    }

    /// Only the program knows it, so that a commit does not have every crate compiled again.
    pub fn set_commit(commit: &'static str) {
        let _ = COMMIT.set(commit);
    }

    /// For a table.
    pub fn name(&self) -> String {
        match &self.commit {
            Some(commit) => format!("{}+{commit}", self.release),
            None => self.release.clone(),
        }
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, Build { wire, newest_level, .. }) = (self.name(), self);
        write!(f, "{name} (wire {wire}, levels {} to {newest_level})", Level::FIRST)
    }
}
