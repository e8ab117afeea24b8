//! Passes a client's problems on to a server, since nobody reads the logs of 4,000 clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_net::problems::{Kind, Problems, Report};
use baton_net::{Dialer, clock};
use baton_protocol::Tick;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;

/// The least time between two reports of one kind.
const GAP: Duration = Duration::from_secs(5);
/// The same for one damaged object.
const REPEAT: Duration = Duration::from_secs(60);

pub(crate) struct Reporter {
    pub problems: Arc<Problems>,
    dialer: Dialer,
    runtime: Handle,
    quiet_until: Mutex<BTreeMap<Kind, Tick>>,
    /// Counts the links that have been made, and is also touched when the damage changes.
    links: watch::Sender<u64>,
}

impl Reporter {
    pub fn new(dialer: Dialer) -> Reporter {
        let (problems, quiet_until) = (Arc::<Problems>::default(), Mutex::default());
        let (links, news) = watch::channel(0);
        tokio::spawn(tell_of_damage(dialer.clone(), problems.clone(), news));
        Reporter { problems, dialer, runtime: Handle::current(), quiet_until, links }
    }

    pub fn report(&self, report: Report) {
        if report.kind == Kind::Damaged {
            self.problems.record_from_client(&report.dated());
            return self.links.send_modify(|_| {});
        }
        self.problems.record(&report);
        let (now, mut quiet_until) = (clock::tick(), self.quiet_until.lock());
        let quiet_until = quiet_until.entry(report.kind).or_default();
        if now >= *quiet_until {
            *quiet_until = now + GAP;
            let dialer = self.dialer.clone();
            self.runtime.spawn(async move { dialer.report(report).await });
        }
    }

    /// To be called once a link is up. Its server may be a new one, which knows of no damage.
    pub fn on_a_new_link(&self) -> impl FnOnce() + use<> {
        let links = self.links.clone();
        move || links.send_modify(|it| *it += 1)
    }
}

/// Has the servers' list of damaged objects follow this client's, since each needs a repair of its own.
async fn tell_of_damage(dialer: Dialer, problems: Arc<Problems>, mut news: watch::Receiver<u64>) {
    let mut told = BTreeMap::<String, (u64, Tick)>::new();
    while news.changed().await.is_ok() {
        let (links, now) = (*news.borrow_and_update(), clock::tick());
        let mut earlier = std::mem::take(&mut told);
        for it in problems.list().into_iter().filter(|it| it.kind == Kind::Damaged) {
            let last =
                earlier.remove(&it.subject).filter(|it| it.0 == links && now < it.1 + REPEAT);
            told.insert(it.subject.clone(), last.unwrap_or((links, now)));
            if last.is_none() {
                dialer
                    .report(Report { kind: it.kind, subject: it.subject, detail: it.detail })
                    .await;
            }
        }
        for mended in earlier.keys() {
            dialer.report(Report::of_mending(mended)).await;
        }
    }
}
