//! Has the keepers vouch that the store's revocations have not gone back.
//!
//! Keepers note how many credentials have been revoked. A process that starts admits no credential that could
//! have been revoked until they agree with its store, and neither does one whose store has fewer than they know of.
//!
//! A count shows a loss only if it rises on top of a state that has been vouched for. So a revocation is first
//! stored as **unconfirmed**, which puts it in force and leaves the count alone, and is counted by a second swap.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use baton_keeper::voucher::{Verdict, Voucher};
use baton_keeper::{KeeperName, Stamp};
use baton_net::clock;
use baton_net::problems::{Kind, Problems};
use baton_net::security::{Admission, Authority, Credential};
use baton_protocol::codec::encode;
use baton_protocol::{Identity, Tick};
use baton_store::{Condition, Store, StoreError, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::{FileSystem, Guarded};
use crate::connections::keeper_links::{KeeperLinks, News};
use crate::stored::{self, Roster, credentials};

/// How often a process looks, and for how long each look waits for the keepers.
const REVIEW: Duration = Duration::from_secs(2);
/// How long a command waits for keepers that are away.
const CONFIRMING: Duration = Duration::from_secs(5);
/// More credentials than an authority can hold.
const LOST_MAX: u64 = 1 << 20;
const ISSUED: &str = "issued";
const REVOCATIONS: &str = "the revocations";
const WENT_BACK: &str = "it is an older copy, which lacks revocations that the keepers know of. Put the \
    newest back, revoke the same credentials again or, to issue all credentials anew, run `baton adopt`";

struct Vouching {
    links: KeeperLinks,
    voucher: Voucher,
    /// Nothing waits for its verdict. It keeps the keepers ready to vouch for the logs of future shards.
    logs: Voucher,
    /// Counts the credentials, so that a repair knows of those that the store has lost.
    issued: Voucher,
    keepers: Vec<KeeperName>,
    is_vouched: bool,
}

/// The store's authority, and what the keepers say of it.
struct Finding {
    authority: Authority,
    version: Version,
    verdict: Verdict,
    /// Its unconfirmed revocations rest on a state that has been vouched for, or are just those that the store has lost.
    may_confirm: bool,
}

fn stamp_of(revoked: &BTreeSet<u64>) -> Stamp {
    Stamp::of_count(revoked.len() as u64, xxh3_64(&encode(revoked)))
}

impl Finding {
    /// Has the unconfirmed revocations counted, if it may.
    /// Returns whether there were such. Only another look tells what has come of it.
    async fn confirm(&self, store: &dyn Store) -> Result<bool, StoreError> {
        if !self.may_confirm || self.authority.unconfirmed.is_empty() {
            return Ok(false);
        }
        let mut confirmed = self.authority.clone();
        confirmed.unconfirmed.clear();
        let when = Condition::Matches(self.version.clone());
        match stored::put(store, credentials::KEY, &confirmed, when).await {
            Ok(()) | Err(StoreError::Lost) => Ok(true),
            Err(error) => Err(error),
        }
    }
}

impl Vouching {
    fn new(identity: &Identity, credential: Credential) -> Vouching {
        let voucher = Voucher::new(identity.id, credentials::KEY, fastrand::u64(..), Vec::new());
        let links = KeeperLinks::new(identity.clone(), credential);
        let logs = Voucher::of_logs(identity.id, fastrand::u64(..), Vec::new());
        let issued = Voucher::new(identity.id, ISSUED, fastrand::u64(..), Vec::new());
        Vouching { links, voucher, logs, issued, keepers: Vec::new(), is_vouched: false }
    }

    async fn look(&mut self, store: &dyn Store) -> anyhow::Result<Finding> {
        let look = self.logs.begin_look();
        let roster = Roster::read(store).await?;
        self.logs.looked(look, Stamp::of_count(roster.shards().count() as u64, 0));
        self.follow(&roster);
        let (look, at_issued) = (self.voucher.begin_look(), self.issued.begin_look());
        let (authority, version) = credentials::read_with_version(store).await?;
        self.voucher.looked(look, stamp_of(&authority.confirmed()));
        self.issued.looked(at_issued, Stamp::of_count(authority.issued().len() as u64, 0));
        let verdict = self.await_verdict(clock::tick() + REVIEW).await;
        self.is_vouched = verdict == Verdict::Vouched;
        let may_confirm =
            self.is_vouched || self.voucher.has_heard_of(stamp_of(&authority.revoked()));
        Ok(Finding { authority, version, verdict, may_confirm })
    }

    /// The keepers that vouch change by one at a time, and only once they have vouched. A keeper leaves the roster
    /// only after [`hand_over`], so a process that has missed those steps may begin anew, like one that starts.
    fn follow(&mut self, roster: &Roster) {
        self.links.set_keepers(&roster.keepers);
        let listed = Vec::from_iter(roster.listed_keepers().into_iter().map(|it| it.name));
        let added = listed.iter().find(|it| !self.keepers.contains(it));
        let removed = self.keepers.iter().position(|it| !listed.contains(it));
        let is_gone = |name: &KeeperName| roster.keepers.iter().all(|it| it.name != *name.0);
        match (added, removed) {
            _ if self.keepers.is_empty() || self.keepers.iter().any(is_gone) => {
                self.keepers = listed
            }
            (Some(added), _) if self.is_vouched => self.keepers.push(added.clone()),
            (None, Some(removed)) if self.is_vouched => _ = self.keepers.remove(removed),
            _ => return,
        }
        self.set_keepers(self.keepers.clone());
    }

    fn set_keepers(&mut self, keepers: Vec<KeeperName>) {
        self.voucher.set_keepers(keepers.clone());
        self.logs.set_keepers(keepers.clone());
        self.issued.set_keepers(keepers.clone());
        self.keepers = keepers;
    }

    /// Why the keepers do not vouch both for the revocations and for future logs, unless they do.
    async fn objection(&mut self, store: &dyn Store) -> anyhow::Result<Option<String>> {
        self.look(store).await?;
        let until = clock::tick() + REVIEW;
        while matches!(self.logs.verdict(), Verdict::Waiting(_)) && clock::tick() < until {
            self.rest_until(clock::tick() + REVIEW / 100).await;
        }
        let verdicts = [self.voucher.verdict(), self.logs.verdict()];
        let objection = verdicts.into_iter().find_map(|verdict| match verdict {
            Verdict::Vouched => None,
            Verdict::Waiting(doubt) => Some(doubt.to_string()),
            Verdict::LookAgain => Some("the store keeps changing".into()),
            Verdict::WentBack => Some("the store is an older copy".into()),
            Verdict::OtherFileSystem => Some("they keep another file system".into()),
        });
        self.is_vouched = objection.is_none();
        Ok(objection)
    }

    /// Looks, and waits a moment for what the keepers say to the count of credentials.
    async fn count_credentials(&mut self, store: &dyn Store) -> anyhow::Result<Verdict> {
        let until = clock::tick() + REVIEW;
        self.look(store).await?;
        while matches!(self.issued.verdict(), Verdict::Waiting(_)) && clock::tick() < until {
            self.rest_until(clock::tick() + REVIEW / 100).await;
        }
        Ok(self.issued.verdict())
    }

    /// Returns when to call it again.
    fn poll(&mut self, now: Tick, until: Tick) -> Tick {
        let mut due = until;
        for voucher in [&mut self.voucher, &mut self.logs, &mut self.issued] {
            due = voucher.poll(now).map_or(due, |its| its.min(due));
            voucher.take_messages().into_iter().for_each(|(to, it)| self.links.send(&to, it));
        }
        due
    }

    async fn await_verdict(&mut self, until: Tick) -> Verdict {
        loop {
            let now = clock::tick();
            let due = self.poll(now, until);
            match self.voucher.verdict() {
                Verdict::Waiting(_) if now < until => self.hear_until(due).await,
                verdict => return verdict,
            }
        }
    }

    /// Returns at the first news.
    async fn hear_until(&mut self, until: Tick) {
        let news = poll_fn(|cx| self.links.poll_news(cx));
        match tokio::time::timeout(until - clock::tick(), news).await {
            Ok(News::Heard(from, message)) => {
                self.logs.heard(clock::tick(), &from, message.clone());
                self.issued.heard(clock::tick(), &from, message.clone());
                self.voucher.heard(clock::tick(), &from, message);
            }
            Ok(News::Unlinked(keeper)) => {
                self.logs.link_broke(&keeper);
                self.issued.link_broke(&keeper);
                self.voucher.link_broke(&keeper);
            }
            Err(_) => {}
        }
    }

    /// Keepers that are slower than most, or have restarted, catch up meanwhile.
    async fn rest_until(&mut self, mut until: Tick) {
        while clock::tick() < until {
            let due = self.poll(clock::tick(), until);
            self.hear_until(due).await;
            if [&self.voucher, &self.logs, &self.issued].iter().any(|it| it.wants_a_look()) {
                until = until.min(clock::tick() + REVIEW / 100);
            }
        }
    }
}

/// Runs for as long as the process does. If the cluster `has_keepers` already, no caller may have been admitted yet.
/// Returns a flag that says whether too few keepers answer this process.
pub(crate) fn watch(
    store: Arc<Guarded>,
    identity: &Identity,
    has_keepers: bool,
    admission: Arc<Admission>,
    problems: Arc<Problems>,
) -> Arc<AtomicBool> {
    let mut vouching = Vouching::new(identity, admission.own.clone());
    admission.hold_credentials_back(has_keepers);
    let flag = Arc::new(AtomicBool::new(has_keepers));
    let lacks_keepers = flag.clone();
    tokio::spawn(async move {
        while !has_keepers && !store.level().has_keepers() {
            tokio::time::sleep(REVIEW).await;
        }
        loop {
            let mut next = clock::tick() + REVIEW;
            if let Ok(finding) = vouching.look(&*store).await {
                admission.revoke(Vec::from_iter(finding.authority.revoked()), clock::wall());
                if finding.confirm(&*store).await == Ok(true) {
                    next = clock::tick();
                }
                let verdict = finding.verdict;
                match &verdict {
                    Verdict::Waiting(doubt)
                        if admission.wants_credentials() && admission.holds_back(u64::MAX) =>
                    {
                        let detail = format!("no issued credential is admitted, since {doubt}");
                        problems.raise(Kind::LogWaits, REVOCATIONS, detail);
                    }
                    _ => problems.clear(Kind::LogWaits, REVOCATIONS),
                }
                match verdict {
                    Verdict::Vouched => {
                        admission.hold_credentials_back(false);
                        lacks_keepers.store(false, Relaxed);
                    }
                    Verdict::WentBack => {
                        admission.hold_credentials_back(true);
                        lacks_keepers.store(false, Relaxed);
                        problems.raise_for(2 * REVIEW, Kind::Damaged, credentials::KEY, WENT_BACK);
                    }
                    Verdict::LookAgain => next = clock::tick() + REVIEW / 100,
                    // The shards say why the keepers do not vouch.
                    Verdict::Waiting(_) | Verdict::OtherFileSystem => {
                        lacks_keepers.store(true, Relaxed)
                    }
                }
            }
            vouching.rest_until(next).await;
        }
    });
    flag
}

/// Has the `earlier` keepers catch the listed ones up, until a process that starts would be vouched for by
/// those alone. Returns why that has not happened in time, if it has not.
pub(crate) async fn hand_over(
    FileSystem { store, identity, .. }: &FileSystem,
    credential: &Credential,
    earlier: Vec<KeeperName>,
    deadline: Tick,
) -> anyhow::Result<Option<String>> {
    let mut stepping = Vouching::new(identity, credential.clone());
    stepping.set_keepers(earlier);
    loop {
        let mut objection = stepping.objection(&**store).await?;
        stepping.rest_until(clock::tick() + REVIEW / 100).await;
        if objection.is_none() {
            // This takes a step, and catches a new keeper up.
            stepping.objection(&**store).await?;
            objection = Vouching::new(identity, credential.clone()).objection(&**store).await?;
        }
        if objection.is_none() || clock::tick() >= deadline {
            return Ok(objection);
        }
    }
}

/// Has the keepers note how many credentials there are, if they answer. Otherwise the servers will, when they do.
pub async fn note_credentials(url: &str) -> anyhow::Result<()> {
    let FileSystem { store, identity, .. } = FileSystem::open(url).await?;
    if Roster::read(&*store).await?.keepers.iter().any(|it| !it.address.is_empty()) {
        let credential = credentials::read(&*store).await?.for_own_use("issue")?;
        Vouching::new(&identity, credential).count_credentials(&*store).await?;
    }
    Ok(())
}

/// Revokes the credentials that the keepers have counted and the store has lost, and returns how many. They would
/// work, and could neither be listed nor revoked.
pub(crate) async fn revoke_lost_credentials(
    store: &dyn Store,
    identity: &Identity,
) -> anyhow::Result<usize> {
    let credential = credentials::read(store).await?.for_own_use("repair")?;
    let (mut vouching, mut revoked) = (Vouching::new(identity, credential), 0);
    let deadline = clock::tick() + 4 * CONFIRMING;
    while clock::tick() < deadline {
        match vouching.count_credentials(store).await? {
            Verdict::Vouched => return Ok(revoked),
            Verdict::LookAgain => {}
            Verdict::WentBack => {
                let count = vouching.issued.highest_count();
                ensure!(count <= LOST_MAX, "a keeper counts {count} credentials");
                revoked += credentials::update(store, |it| Ok(it.revoke_the_lost(count))).await?;
            }
            Verdict::Waiting(doubt) => bail!("{doubt}"),
            Verdict::OtherFileSystem => bail!("the keepers keep another file system"),
        }
    }
    bail!("the store's {} keeps changing; give this command again", credentials::KEY)
}

/// Revokes the credentials with this name or serial, and returns how many. With keepers, it succeeds only once
/// no older copy of the store can undo that.
pub async fn revoke(url: &str, which: &str) -> anyhow::Result<usize> {
    let store = &*FileSystem::open_even_if_damaged(url).await?;
    let opened = FileSystem::open(url).await;
    let has_keepers = match &opened {
        Ok(it) => it.superblock.level.has_keepers(),
        // A damaged superblock must not keep a stolen credential in force.
        Err(_) => Roster::read(store).await?.level.has_keepers(),
    };
    let (count, revoked) = credentials::update(store, |authority| {
        let confirmed = authority.confirmed();
        let count = authority.revoke(which)?;
        if has_keepers {
            authority.unconfirmed = &authority.revoked() - &confirmed;
        }
        Ok((count, authority.revoked()))
    })
    .await?;
    if has_keepers {
        async { await_confirmation(store, &opened?.identity, &revoked).await }.await.context(
            "the revocation is stored, but an older copy of the store could still undo it. Mend \
             this, and give the command again",
        )?;
    }
    Ok(count)
}

async fn await_confirmation(
    store: &dyn Store,
    identity: &Identity,
    revoked: &BTreeSet<u64>,
) -> anyhow::Result<()> {
    let credential = credentials::read(store).await?.for_own_use("revoke")?;
    let (mut vouching, deadline) =
        (Vouching::new(identity, credential), clock::tick() + CONFIRMING);
    loop {
        let finding = vouching.look(store).await?;
        let is_late = clock::tick() >= deadline;
        match &finding.verdict {
            Verdict::Vouched if finding.authority.confirmed().is_superset(revoked) => return Ok(()),
            Verdict::Vouched => {
                ensure!(finding.confirm(store).await?, "the store has lost it again")
            }
            Verdict::LookAgain => {}
            Verdict::Waiting(doubt) => ensure!(!is_late, "{doubt}"),
            Verdict::OtherFileSystem => bail!("the keepers keep another file system"),
            Verdict::WentBack if finding.confirm(store).await? => {}
            Verdict::WentBack => bail!("the store's {} is damaged: {WENT_BACK}", credentials::KEY),
        }
    }
}
