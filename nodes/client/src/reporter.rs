//! Passes a client's problems on to a server, since nobody reads the logs of 4,000 clients.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use baton_net::problems::{Kind, Problems, Report};
use baton_net::{Dialer, clock};
use baton_protocol::Tick;
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// The least time between two reports of one kind.
const GAP: Duration = Duration::from_secs(5);
/// In that time so many different damaged objects are named, since each needs a repair of its own.
const DAMAGED_MAX: usize = 16;

pub(crate) struct Reporter {
    pub problems: Arc<Problems>,
    dialer: Dialer,
    runtime: Handle,
    /// With the subjects that have been reported meanwhile.
    quiet_until: Mutex<BTreeMap<Kind, (Tick, BTreeSet<String>)>>,
}

impl Reporter {
    pub fn new(dialer: Dialer) -> Reporter {
        let (problems, quiet_until) = Default::default();
        Reporter { problems, dialer, runtime: Handle::current(), quiet_until }
    }

    pub fn report(&self, report: Report) {
        self.problems.record(&report);
        let (now, mut quiet_until) = (clock::tick(), self.quiet_until.lock());
        let (quiet_until, subjects) = quiet_until.entry(report.kind).or_default();
        if now >= *quiet_until {
            *quiet_until = now + GAP;
            subjects.clear();
        }
        let most = if report.kind == Kind::Damaged { DAMAGED_MAX } else { 1 };
        if subjects.len() < most && subjects.insert(report.subject.clone()) {
            let dialer = self.dialer.clone();
            self.runtime.spawn(async move { dialer.report(report).await });
        }
    }
}
