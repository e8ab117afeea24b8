//! What is wrong with a running process, in a form that operators can be shown.
//!
//! Whoever notices a problem calls [`Problems::raise`], and [`Problems::clear`] when it is over.
//! That is all it takes to reach the log, `baton status`, `/health`, the metrics and the web page.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use baton_keeper::log::{FOREIGN, WENT_BACK};
use baton_protocol::store::StoreError;
use baton_protocol::{Tick, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::greeting::Purpose;
use crate::{Dialer, Error, clock};

pub const METADATA_STORE: &str = "the metadata store";
pub const DATA_STORE: &str = "the data store";
/// How often a client repeats what stays true for as long as it runs.
pub const REMIND_EVERY: Duration = Duration::from_secs(60);
const REPORTING: Duration = Duration::from_secs(2);

/// Further problems of the same kind are gathered under the subject [`OVERFLOW`].
const SUBJECTS_MAX: usize = 32;
const OVERFLOW: &str = "others";
/// Nobody can clear the overflow by name, so it ends when nothing has been added for this long.
const OVERFLOW_LASTS: Duration = Duration::from_secs(3600);
/// Subjects and details may come from clients and stores, so their length is bounded.
const CHARACTERS_MAX: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The subject is the key of an object that is missing or cannot be believed.
    Damaged,
    /// The subject of this and the next three kinds is a store, or what was asked of it.
    StoreFull,
    StoreRefuses,
    StoreUnavailable,
    StoreNearlyFull,
    /// The subject is a client that lost writes which it had not synced.
    LostWrites,
    /// The subject is a request or a background job that has killed a server.
    Quarantined,
    /// The subject is a shard whose log grows, because it cannot be checkpointed or trimmed.
    LogUntrimmed,
    /// The subject is the key of an object that a later release has written.
    Newer,
    /// The subject is a credential that expires within a month, or has just done so.
    CredentialExpires,
    /// The subject is a mount whose kernel cannot be trusted with names.
    UncachedNames,
    /// The subject is a volume whose scheduled snapshot cannot be taken.
    SnapshotsFailing,
    /// The subject is a shard that has been unable to commit for longer than takeovers take.
    NoProgress,
    /// The subject is a mount that refuses all changes, because its machine has lost an exclusive lock.
    LostLocks,
    /// The subject is a keeper that does not answer, or whose disk hangs.
    KeeperDown,
    /// The subject is a shard that cannot start until more keepers answer or vouch, or the revocations.
    LogWaits,
    /// The subject is a shard that carries on through the store, without most of its keepers.
    LogUnvouched,
    /// The subject is the file system, whose level is below that of keepers.
    NoKeepers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Calls are failing or waiting now. `/health` answers 503.
    Error,
    /// A person should look. `/health` lists the problem, and still answers 200.
    Warning,
}

impl Kind {
    pub const ALL: [Kind; 18] = [
        Kind::Damaged,
        Kind::StoreFull,
        Kind::StoreRefuses,
        Kind::StoreUnavailable,
        Kind::StoreNearlyFull,
        Kind::LostWrites,
        Kind::Quarantined,
        Kind::LogUntrimmed,
        Kind::Newer,
        Kind::CredentialExpires,
        Kind::UncachedNames,
        Kind::SnapshotsFailing,
        Kind::NoProgress,
        Kind::LostLocks,
        Kind::KeeperDown,
        Kind::LogWaits,
        Kind::LogUnvouched,
        Kind::NoKeepers,
    ];

    /// The first version of the wire that has it.
    pub fn first_wire(self) -> u16 {
        match self {
            _ if self <= Kind::SnapshotsFailing => 17,
            Kind::NoProgress => 18,
            _ => 19,
        }
    }

    /// As in JSON, and in the label of a metric.
    pub fn name(self) -> &'static str {
        match self {
            Kind::Damaged => "damaged",
            Kind::StoreFull => "store_full",
            Kind::StoreRefuses => "store_refuses",
            Kind::StoreUnavailable => "store_unavailable",
            Kind::StoreNearlyFull => "store_nearly_full",
            Kind::LostWrites => "lost_writes",
            Kind::Quarantined => "quarantined",
            Kind::LogUntrimmed => "log_untrimmed",
            Kind::Newer => "newer",
            Kind::CredentialExpires => "credential_expires",
            Kind::UncachedNames => "uncached_names",
            Kind::SnapshotsFailing => "snapshots_failing",
            Kind::NoProgress => "no_progress",
            Kind::LostLocks => "lost_locks",
            Kind::KeeperDown => "keeper_down",
            Kind::LogWaits => "log_waits",
            Kind::LogUnvouched => "log_unvouched",
            Kind::NoKeepers => "no_keepers",
        }
    }

    pub fn severity(self) -> Severity {
        match self {
            Kind::StoreNearlyFull | Kind::LostWrites | Kind::Quarantined | Kind::LogUntrimmed => {
                Severity::Warning
            }
            Kind::UncachedNames | Kind::SnapshotsFailing => Severity::Warning,
            Kind::CredentialExpires | Kind::LostLocks | Kind::NoKeepers => Severity::Warning,
            // The servers that say so are the well ones, which nothing should restart.
            Kind::NoProgress | Kind::KeeperDown | Kind::LogUnvouched => Severity::Warning,
            _ => Severity::Error,
        }
    }

    pub fn advice(self) -> &'static str {
        match self {
            Kind::Damaged => "Have the store repair the object, and run `baton fsck`",
            Kind::StoreFull | Kind::StoreNearlyFull => {
                "Delete snapshots, remove files, run `baton gc`, or give the store more room or a larger quota"
            }
            Kind::StoreRefuses => {
                "Check the keys and their rights, and that the pool, bucket or directory exists \
                 and is writable"
            }
            Kind::CredentialExpires => {
                "Issue another with the same name and role, and put it in the old one's file. If nobody needs it, revoke it"
            }
            Kind::StoreUnavailable => "Mend the store or the network, and leave batonfs running",
            Kind::Quarantined => {
                "Report the dead server's log as a bug. Once that is mended, run `baton quarantine --clear`"
            }
            Kind::LogUntrimmed => {
                "Takeovers get slower meanwhile. See in the server's log what the store does not do"
            }
            Kind::UncachedNames => {
                "Its answers are right, but slow. Use Linux 6.6 to 6.18, or 7.1 or later"
            }
            Kind::SnapshotsFailing => {
                "Mend the other problems, and start the servers that are down. It is tried again by itself"
            }
            Kind::NoProgress => {
                "Its calls are waiting. Mend the other problems, and see its server's log"
            }
            Kind::LostLocks => {
                "Have that program close the file, or end it. On a render node, mount with `kill_lock_holders`"
            }
            Kind::KeeperDown => {
                "Start it, with an empty directory if its disk is lost, or use `baton keepers replace`"
            }
            Kind::LogWaits => {
                "Its calls are waiting. Start the keepers, with their own disks. If those are lost, see \
                 `baton keepers found --help`"
            }
            Kind::LogUnvouched => "Start the keepers. Until then, a takeover would wait for them",
            Kind::NoKeepers => {
                "Start three and run `baton keepers add`, or for a cluster on one machine `baton up DIR --keepers 3`"
            }
            Kind::Newer => {
                "Leave the object as it is, and give every server the release that wrote it"
            }
            Kind::LostWrites => {
                "`baton losses` lists the files. Programs that had closed them were told nothing. \
                 Run their tasks again"
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub kind: Kind,
    pub severity: Severity,
    /// What has the problem. With the kind, it identifies the problem.
    pub subject: String,
    /// What was seen most recently.
    pub detail: String,
    pub since: Timestamp,
    /// What to do about it.
    pub advice: String,
}

impl Problem {
    /// A client has met damage, which may be over. `/health` tells only of the present, and leaves it out.
    pub fn is_a_past_event(&self) -> bool {
        (self.kind, self.severity) == (Kind::Damaged, Severity::Warning)
    }

    /// The keepers know of a later state of the store, or of a file system that has replaced it.
    pub fn is_an_older_store(&self) -> bool {
        self.kind == Kind::Damaged && [WENT_BACK, FOREIGN].iter().any(|it| self.detail.contains(it))
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Problem { kind, subject, detail, advice, .. } = self;
        write!(f, "{}: {subject}: {detail}. {advice}.", kind.name().replace('_', " "))
    }
}

/// One failure. It makes a problem that ends by itself unless the failure is repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub kind: Kind,
    pub subject: String,
    pub detail: String,
}

impl Report {
    const MENDED: &str = "it has been mended";

    /// Ends what clients have said of the damage to this object.
    pub fn of_mending(key: &str) -> Report {
        Report { kind: Kind::Damaged, subject: key.into(), detail: Report::MENDED.into() }
    }

    pub fn is_of_mending(&self) -> bool {
        self.kind == Kind::Damaged && self.detail.ends_with(Report::MENDED)
    }

    /// Nobody looks at a damaged block again unless a program reads it, so its report tells of one moment.
    pub fn dated(mut self) -> Report {
        if !self.is_of_mending() {
            let now = humantime::format_rfc3339_seconds(std::time::SystemTime::now());
            self.detail = format!("met at {now} and not checked since: {}", self.detail);
        }
        self
    }

    pub fn of_store(key: &str, error: &StoreError) -> Report {
        let kind = match error {
            StoreError::Full => Kind::StoreFull,
            StoreError::Refused(_) => Kind::StoreRefuses,
            StoreError::Lost | StoreError::Unavailable(_) => Kind::StoreUnavailable,
        };
        let subject = if key.starts_with("data/") { "file data" } else { "metadata" };
        Report { kind, subject: subject.into(), detail: format!("{error} (at {key})") }
    }
}

impl Dialer {
    /// Tells the first server that answers, and adds the name of this machine. All hear of a mending.
    pub async fn report(&self, mut report: Report) {
        let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
        report.detail = printable(&format!("on the client {machine}, {}", report.detail));
        for server in &self.cluster().servers.clone() {
            let tell = async {
                let mut connection = self.call(server, Purpose::Report).await?;
                if connection.peer.wire < report.kind.first_wire() {
                    return Ok(());
                }
                connection.send(&report).await?;
                connection.recv::<()>().await
            };
            if let Ok(Ok::<(), Error>(())) = tokio::time::timeout(REPORTING, tell).await
                && !report.is_of_mending()
            {
                return;
            }
        }
    }
}

/// The present problems of one process.
#[derive(Default)]
pub struct Problems(Mutex<BTreeMap<(Witness, Kind, String), Raised>>);

/// Who has seen a problem. What others report is kept apart, so that it can neither replace nor
/// crowd out what this process has seen for itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Witness {
    Us,
    Client,
}

struct Raised {
    problem: Problem,
    ends: Option<Tick>,
}

impl Problems {
    /// The problem lasts until it is cleared. Raising it again only renews its detail, and logs
    /// nothing, so this may be called at every failure.
    pub fn raise(&self, kind: Kind, subject: &str, detail: impl fmt::Display) {
        self.insert((Witness::Us, kind, subject), &detail.to_string(), None);
    }

    /// For a problem whose end nobody will see. It lasts this long after it was last raised.
    pub fn raise_for(&self, lasts: Duration, kind: Kind, subject: &str, detail: impl fmt::Display) {
        self.insert((Witness::Us, kind, subject), &detail.to_string(), Some(lasts));
    }

    pub fn record(&self, report: &Report) {
        self.record_of(Witness::Us, report);
    }

    /// What a client says may be false, or true of that client alone, so it is only ever a warning.
    pub fn record_from_client(&self, report: &Report) {
        self.record_of(Witness::Client, report);
    }

    fn record_of(&self, witness: Witness, report @ Report { kind, subject, detail }: &Report) {
        if report.is_of_mending() {
            return self.clear_of(witness, *kind, subject);
        }
        // A store that goes on saying no is asked again, but writes are lost only once.
        let seconds = match kind {
            Kind::LostWrites | Kind::Damaged => 3600,
            Kind::UncachedNames => 3 * REMIND_EVERY.as_secs(),
            _ => 10,
        };
        self.insert((witness, *kind, subject), detail, Some(Duration::from_secs(seconds)));
    }

    pub fn clear(&self, kind: Kind, subject: &str) {
        self.clear_of(Witness::Us, kind, subject);
    }

    fn clear_of(&self, witness: Witness, kind: Kind, subject: &str) {
        if self.0.lock().remove(&(witness, kind, printable(subject))).is_some() {
            tracing::info!(kind = kind.name(), subject, "a problem is over");
        }
    }

    /// Errors come before warnings.
    pub fn list(&self) -> Vec<Problem> {
        let mut all = self.0.lock();
        forget_ended(&mut all);
        all.values().map(|raised| raised.problem.clone()).collect()
    }

    fn insert(
        &self,
        (witness, kind, subject): (Witness, Kind, &str),
        detail: &str,
        mut lasts: Option<Duration>,
    ) {
        let (mut key, mut detail) = ((witness, kind, printable(subject)), printable(detail));
        let mut all = self.0.lock();
        forget_ended(&mut all);
        let alike = all.keys().filter(|key| (key.0, key.1) == (witness, kind)).count();
        if !all.contains_key(&key) && alike >= SUBJECTS_MAX {
            detail = format!("the latest is {}: {detail}", key.2);
            (key.2, lasts) = (OVERFLOW.into(), lasts.or(Some(OVERFLOW_LASTS)));
        }
        let earlier = all.get(&key).map(|raised| raised.problem.since);
        let mut problem = Problem {
            kind,
            severity: if witness == Witness::Us { kind.severity() } else { Severity::Warning },
            subject: key.2.clone(),
            detail,
            since: earlier.unwrap_or_else(clock::wall),
            advice: kind.advice().into(),
        };
        if problem.is_a_past_event() {
            problem.advice = "`baton fsck --deep` tells whether it is still so".into();
        }
        match (earlier, problem.severity) {
            (Some(_), _) => {}
            (None, Severity::Error) => tracing::error!(kind = kind.name(), "{problem}"),
            (None, Severity::Warning) => tracing::warn!(kind = kind.name(), "{problem}"),
        }
        all.insert(key, Raised { problem, ends: lasts.map(|lasts| clock::tick() + lasts) });
    }
}

fn forget_ended(all: &mut BTreeMap<(Witness, Kind, String), Raised>) {
    let now = clock::tick();
    let has_ended = |_: &_, raised: &mut Raised| raised.ends.is_some_and(|ends| ends <= now);
    for ((_, kind, subject), _) in all.extract_if(.., has_ended) {
        tracing::info!(kind = kind.name(), subject, "a problem has not been seen again");
    }
}

/// One short line, which cannot steer a terminal.
fn printable(text: &str) -> String {
    text.chars().take(CHARACTERS_MAX).map(|it| if it.is_control() { ' ' } else { it }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_problem_keeps_its_start_and_lasts_until_it_is_cleared_or_ends() {
        let problems = Problems::default();
        problems.raise(Kind::StoreFull, "data", "first");
        let since = problems.list()[0].since;
        problems.raise(Kind::StoreFull, "data", "second\n");
        problems.raise_for(Duration::ZERO, Kind::LostWrites, "render-1", "over at once");
        let [problem] = &problems.list()[..] else { panic!("{:?}", problems.list()) };
        assert_eq!((problem.since, &problem.detail[..]), (since, "second "));
        problems.clear(Kind::StoreFull, "data");
        assert_eq!(problems.list(), []);
    }

    #[test]
    fn a_client_can_neither_raise_an_error_nor_hide_one() {
        let problems = Problems::default();
        let report = Report::of_store("data/block", &StoreError::Full);
        let severities = || problems.list().iter().map(|it| it.severity).collect::<Vec<_>>();
        problems.record_from_client(&report);
        assert_eq!(severities(), [Severity::Warning]);
        problems.record(&report);
        problems.record_from_client(&report);
        assert_eq!(severities(), [Severity::Error, Severity::Warning]);
    }

    #[test]
    fn a_flood_of_one_kind_is_bounded_and_hides_no_other_kind() {
        let problems = Problems::default();
        (0..1000).for_each(|n| problems.raise(Kind::Damaged, &format!("dir/{n}"), "bad checksum"));
        problems.raise(Kind::StoreFull, "data", "no room");
        let list = problems.list();
        assert_eq!(list.len(), SUBJECTS_MAX + 2);
        assert!(list.iter().any(|it| it.subject == OVERFLOW && it.detail.contains("dir/999")));
    }
}
