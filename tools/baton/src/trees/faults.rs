//! What has gone wrong with single files. The work goes on without them, and fails at its end.

use std::path::Path;

use anyhow::{Result, bail};
use baton_client::Error;
use baton_protocol::Error as Refusal;
use parking_lot::Mutex;
use serde::Serialize;

use crate::output::{count, progress};

/// A report has no more than these. Standard error has all.
const LISTED_MAX: usize = 100;

#[derive(Default)]
pub struct Faults(Mutex<Report>);

#[derive(Clone, Default, Serialize)]
pub struct Report {
    failed: u64,
    failures: Vec<Failure>,
}

#[derive(Clone, Serialize)]
struct Failure {
    path: String,
    error: String,
}

/// No lease on a directory's path has lasted until a change in it was made. Other changes would wait as long in vain.
#[derive(Debug)]
pub struct Unleased;

impl std::fmt::Display for Unleased {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the servers are too slow, or its path too contended, to tell that it is still in the tree")
    }
}

impl Faults {
    /// `None` if the file has failed. An error that every other file would meet too is returned.
    pub fn judge<T>(
        &self,
        path: impl FnOnce() -> Box<Path>,
        result: Result<T>,
    ) -> Result<Option<T>> {
        let (error, path) = match result {
            Ok(value) => return Ok(Some(value)),
            Err(error) => (error, path()),
        };
        if error.is::<Unleased>() || error.downcast_ref().is_some_and(stops_everything) {
            bail!("stopped at {path:?}: {error:#}; mend that, and run the same command again");
        }
        let mut report = self.0.lock();
        progress("");
        complain!("baton: {path:?}: {error:#}");
        report.failed += 1;
        if report.failures.len() < LISTED_MAX {
            let (path, error) = (path.display().to_string(), format!("{error:#}"));
            report.failures.push(Failure { path, error });
        }
        Ok(None)
    }

    pub fn report(&self) -> Report {
        self.0.lock().clone()
    }

    /// `done` is what has been done to all other names.
    pub fn verdict(&self, done: &str) -> Result<()> {
        match self.0.lock().failed {
            0 => Ok(()),
            failed => bail!(
                "{} not {done}; mend what is said above, and run the same command again",
                count(failed, "name was", "names were")
            ),
        }
    }
}

pub fn stops_everything(error: &Error) -> bool {
    error.is_refusal_by_the_store()
        || matches!(error, Error::OutcomeUnknown { .. } | Error::ShutDown)
        || matches!(error, Error::Refused(Refusal::OverQuota | Refusal::ReadOnly))
}

/// `None` if somebody else has removed what the call was about.
pub fn unless_gone<T>(result: Result<T, Error>) -> Result<Option<T>> {
    match result {
        Err(Error::Refused(Refusal::NotFound | Refusal::Stale)) => Ok(None),
        result => Ok(Some(result?)),
    }
}
