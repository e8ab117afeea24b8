//! What `baton keepers` does. It goes to the store and to the keepers themselves, so it works while no server does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use baton_keeper::index::{KEEPERS_MAX, MEMBERS};
use baton_keeper::{FromKeeper, Index, KeeperName, ToKeeper};
use baton_net::keepers::{self, Keeper, KeeperReport, KeeperStatus};
use baton_net::security::Credential;
use baton_net::{AdminClient, Cluster, Dialer, clock};
use baton_protocol::codec::encode;
use baton_protocol::{Level, ShardId};
use tokio::time::{sleep, timeout};

use super::upgrade;
use crate::identity::revocations::hand_over;
use crate::identity::{FileSystem, ownership};
use crate::stored::{Roster, Superblock, credentials, logs};

/// A keeper that has only just started, on a busy machine, may take seconds to answer.
const FOUNDING: Duration = Duration::from_secs(20);
/// `systemctl start` returns before a keeper listens.
const STARTING: Duration = Duration::from_secs(3);
/// Long enough for a takeover, and for each log to swap its index a few times.
const LEAVING: Duration = Duration::from_secs(30);
const GLANCE: Duration = Duration::from_millis(100);

/// A keeper that an operator has named.
#[derive(Clone, Debug)]
pub struct KeeperAt {
    pub name: String,
    pub address: String,
}

pub struct KeeperOrders {
    pub file_system: FileSystem,
    credential: Credential,
}

impl KeeperOrders {
    pub async fn open(url: &str) -> anyhow::Result<KeeperOrders> {
        let file_system = FileSystem::open(url).await?;
        let credential =
            credentials::read(&*file_system.store).await?.for_own_use(AdminClient::NAME)?;
        Ok(KeeperOrders { file_system, credential })
    }

    pub async fn list(&self) -> anyhow::Result<Vec<KeeperReport>> {
        Ok(self.survey(&self.roster().await?.keepers, keepers::REPORT).await)
    }

    /// Those that do not answer have no status.
    pub async fn survey_at(&self, named: &[KeeperAt]) -> Vec<KeeperReport> {
        let unlisted = named.iter().cloned().map(|KeeperAt { name, address }| Keeper {
            name,
            address,
            machine: String::new(),
            is_leaving: false,
        });
        self.survey(&Vec::from_iter(unlisted), FOUNDING).await
    }

    /// Whether nothing can have been answered through keepers since the file system was made or adopted.
    pub async fn awaits_first_keepers(&self) -> anyhow::Result<bool> {
        let superblock = Superblock::find(&*self.file_system.store).await?;
        Ok(!superblock.context("the superblock is missing")?.level.has_keepers()
            || self.roster().await?.keepers.iter().all(|it| it.address.is_empty()))
    }

    /// For a store that awaits its first keepers. If it has had some, it is a copy from before that.
    pub fn refuse_an_older_store(&self, reports: &[KeeperReport]) -> anyhow::Result<()> {
        let id = Some(self.file_system.identity.id);
        for KeeperReport { keeper, status, .. } in reports {
            ensure!(
                status.iter().all(|it| it.contents.file_system != id || it.contents.subjects == 0),
                "{} has kept this file system's logs, so the store is an older copy, from before it \
                 had keepers. Put the right one back, or use `baton adopt`",
                keeper.name
            );
        }
        Ok(())
    }

    /// Lists running keepers, or gives listed ones new addresses. The first ones are founded, and raise the level.
    pub async fn add(&self, named: &[KeeperAt]) -> anyhow::Result<()> {
        let FileSystem { store, superblock, identity } = &self.file_system;
        let names = BTreeSet::from_iter(named.iter().map(|it| &it.name));
        ensure!(names.len() == named.len(), "a keeper is named twice");
        let is_first = self.awaits_first_keepers().await?;
        // Their disks may be of the original, or of an earlier adoption that has had the same blocks.
        let owner = ownership::find(&**store).await?.map(|it| it.earlier).unwrap_or_default();
        let may_wipe = |id| is_first && (superblock.earlier.contains(&id) || owner.contains(&id));
        let (mut reports, mut added) = (self.survey_at(named).await, Vec::new());
        let deadline = clock::tick() + STARTING;
        while reports.iter().any(|it| it.status.is_none()) && clock::tick() < deadline {
            sleep(GLANCE).await;
            reports = self.survey_at(named).await;
        }
        for report in &reports {
            let KeeperStatus { machine, contents, .. } = status_of(report)?;
            let name = &report.keeper.name;
            ensure!(
                contents.file_system.is_none_or(|id| id == identity.id || may_wipe(id)),
                "the disk of {name} belongs to another file system; give it an empty directory"
            );
            added.push(Keeper { machine: machine.clone(), ..report.keeper.clone() });
        }
        let list = |roster: &mut Roster| {
            // Those that `baton adopt` has left without an address hold nothing of this file system.
            roster.keepers.retain(|it| !names.contains(&it.name) && !it.address.is_empty());
            roster.keepers.extend(added.iter().cloned());
            roster.keepers.sort_by(|a, b| a.name.cmp(&b.name));
            check(roster)
        };
        let mut planned = self.roster().await?;
        let earlier = names_in(&planned);
        list(&mut planned)?;
        if is_first {
            self.refuse_an_older_store(&reports)?;
            for report in &reports {
                self.found_one(&report.keeper, status_of(report)?.contents.file_system).await?;
            }
            let cluster = Cluster::of(identity.clone(), superblock.leases);
            let dialer = Dialer::knowing(cluster, &[], Some(self.credential.clone()));
            // An adopted copy keeps its level, so that its earlier release can still serve it.
            let level =
                if superblock.level.has_keepers() { superblock.level } else { Level::NEWEST };
            upgrade::run_with_keepers(&**store, &dialer, level, &planned.keepers).await?;
        }
        let is_larger = names_in(&Roster::update(&**store, list).await?).len() > earlier.len();
        if is_larger && !is_first {
            // Keepers that cannot vouch must not keep an operator from adding one. Running servers go on trying.
            let deadline = clock::tick() + FOUNDING;
            hand_over(&self.file_system, &self.credential, earlier, deadline).await?;
        }
        Ok(())
    }

    /// Waits until every running log has these keepers. Returns the shards that do not run, and still lack one.
    pub async fn await_logs(&self, named: &[KeeperAt]) -> anyhow::Result<Vec<ShardId>> {
        // An index that names none will name all that are listed.
        let lacks = |index: &Index| {
            !index.keepers.is_empty()
                && named.iter().any(|it| !index.keepers.contains(&it.name.as_str().into()))
        };
        // A running log swaps its index, and writes the copy of its end, at least twice in a read lease.
        let still = self.file_system.superblock.leases.read + STARTING;
        let deadline = clock::tick() + LEAVING.max(2 * still);
        let (mut before, mut changed) = (BTreeMap::new(), clock::tick());
        loop {
            let indexes = BTreeMap::from_iter(self.indexes().await?);
            // With what changes for as long as the shard runs.
            let mut behind = BTreeMap::new();
            for shard in self.roster().await?.shards() {
                let pulse = match indexes.get(&shard) {
                    Some(index) => lacks(index).then(|| encode(&index.stamp).into()),
                    None => logs::end_copy(&*self.file_system.store, shard).await?,
                };
                behind.extend(pulse.map(|it| (shard, it)));
            }
            let shards = Vec::from_iter(behind.keys().copied());
            if behind != before {
                (before, changed) = (behind, clock::tick());
            }
            if shards.is_empty() || clock::tick() - changed > still {
                return Ok(shards);
            }
            ensure!(
                clock::tick() < deadline,
                "the keepers are listed, but not yet used by {}. Check that the servers reach them, and \
                 what `baton status` says. Then give this command again",
                logs::name_shards(&shards)
            );
            sleep(GLANCE).await;
        }
    }

    /// Returns once no log needs the keeper, which may then be stopped. It need not be running.
    pub async fn remove(&self, name: &str) -> anyhow::Result<()> {
        let store = &*self.file_system.store;
        let leave = |roster: &mut Roster| {
            let keeper = roster.keepers.iter_mut().find(|it| it.name == name);
            keeper.with_context(|| unknown(name))?.is_leaving = true;
            check(roster).context("first add another keeper")
        };
        let earlier = names_in(&Roster::update(store, leave).await?);
        let deadline = clock::tick() + LEAVING;
        while let Some(shard) = self.a_log_that_needs(name).await? {
            ensure!(
                clock::tick() < deadline,
                "the log of shard {shard} still needs {name}, so leave that running. `baton status` \
                 says what the shard waits for. Then give this command again"
            );
            sleep(GLANCE).await;
        }
        if let Some(why) = hand_over(&self.file_system, &self.credential, earlier, deadline).await?
        {
            bail!(
                "the other keepers cannot do without {name} yet: {why}. Leave it running, mend that, and give this command again"
            );
        }
        let forget = |roster: &mut Roster| {
            roster.keepers.retain(|it| it.name != name || !it.is_leaving);
            Ok(())
        };
        Roster::update(store, forget).await.map(drop)
    }

    /// Has each keeper that answers vouch with the notes that it has. Returns them all, as they were found.
    pub async fn found(&self) -> anyhow::Result<Vec<KeeperReport>> {
        ensure!(!self.awaits_first_keepers().await?, "it has no keepers; use `baton keepers add`");
        let reports = self.survey(&self.roster().await?.keepers, FOUNDING).await;
        let answering = Vec::from_iter(reports.iter().filter(|it| it.status.is_some()));
        ensure!(
            2 * answering.len() > reports.len(),
            "only {} of {} keepers answer; start most of them, with empty directories if need be",
            answering.len(),
            reports.len()
        );
        for report in answering {
            self.found_one(&report.keeper, None).await?;
        }
        Ok(reports)
    }

    /// It forgets the file system that ours `replaces`.
    async fn found_one(&self, keeper: &Keeper, replaces: Option<u64>) -> anyhow::Result<()> {
        let identity = &self.file_system.identity;
        let order = async {
            let (sender, mut replies) = keepers::call(keeper, identity, &self.credential).await?;
            sender.send(&ToKeeper::Found { file_system: identity.id, replaces });
            replies.recv().await
        };
        let name = &keeper.name;
        let reply = timeout(FOUNDING, order).await.unwrap_or(Err(baton_net::Error::Silent));
        match reply.with_context(|| format!("cannot found {name}"))? {
            FromKeeper::Status(it) if it.file_system == Some(identity.id) => Ok(()),
            _ => bail!(
                "the disk of {name} belongs to another file system; give it an empty directory"
            ),
        }
    }

    async fn a_log_that_needs(&self, name: &str) -> anyhow::Result<Option<ShardId>> {
        let mut indexes = self.indexes().await?.into_iter();
        Ok(indexes.find(|(_, it)| it.keepers.contains(&name.into())).map(|(shard, _)| shard))
    }

    async fn indexes(&self) -> anyhow::Result<Vec<(ShardId, Index)>> {
        logs::indexes(&*self.file_system.store, self.roster().await?.shards()).await
    }

    async fn survey(&self, keepers: &[Keeper], patience: Duration) -> Vec<KeeperReport> {
        keepers::survey(keepers, &self.file_system.identity, &self.credential, patience).await
    }

    async fn roster(&self) -> anyhow::Result<Roster> {
        Roster::read(&*self.file_system.store).await
    }
}

fn status_of(
    KeeperReport { keeper, status, failure }: &KeeperReport,
) -> anyhow::Result<&KeeperStatus> {
    let (Keeper { name, address, .. }, why) = (keeper, failure.as_deref().unwrap_or_default());
    status.as_ref().with_context(|| format!("{name} does not answer at {address} ({why})"))
}

fn names_in(roster: &Roster) -> Vec<KeeperName> {
    roster.keepers.iter().map(|it| it.name.as_str().into()).collect()
}

fn unknown(name: &str) -> String {
    format!("no keeper is named {name:?}; `baton keepers list` shows them")
}

fn check(roster: &Roster) -> anyhow::Result<()> {
    ensure!(roster.keepers.len() <= KEEPERS_MAX, "a file system has {KEEPERS_MAX} keepers at most");
    let machines = BTreeSet::from_iter(roster.listed_keepers().into_iter().map(|it| it.machine));
    ensure!(
        machines.len() >= MEMBERS,
        "a file system needs keepers on {MEMBERS} machines, and would have them on {}",
        machines.len()
    );
    Ok(())
}
