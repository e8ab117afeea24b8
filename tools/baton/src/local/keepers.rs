//! The keepers of a local cluster.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use baton_net::keepers::KeeperReport;
use baton_server::{KeeperAt, KeeperOrders, Roster, Superblock};

use super::{Local, Process};
use crate::credential::issue_to_keeper;
use crate::output::progress;

const PATIENCE: Duration = Duration::from_secs(30);
/// All rings are on one disk here, and are written whole at the first start.
const RING: &str = "16MiB";
const GLANCE: Duration = Duration::from_millis(25);

impl Local {
    pub fn keepers(&self) -> Vec<Process> {
        let keeper = |KeeperAt { name, address }| {
            let [dir, credential] =
                [self.dir.join("keepers").join(&name), self.keeper_credential(&name)]
                    .map(|path| path.to_string_lossy().into_owned());
            // Each plays a machine.
            let arguments = [
                ["--credential", &credential],
                ["--name", &name],
                ["--listen", &address],
                ["--dir", &dir],
                ["--machine", &name],
                ["--size", RING],
            ];
            let arguments = ["keeper"].iter().chain(arguments.as_flattened()).chain(&["--trial"]);
            Process::new(
                self,
                name.clone(),
                arguments.map(|it| it.to_string()).collect(),
                address.clone(),
            )
        };
        self.keeper_addresses().into_iter().map(keeper).collect()
    }

    /// Chooses addresses until it has at least so many.
    pub fn want_keepers(&mut self, count: usize) -> anyhow::Result<()> {
        while self.settings.keepers.len() < count {
            self.settings.keepers.push(self.free_address()?);
        }
        Ok(())
    }

    /// Starts those that are not running, and returns once each of these answers or has failed. The
    /// inner error is a keeper's failure, in spite of which a file system that has its keepers can be served.
    pub async fn start_keepers(&self) -> anyhow::Result<anyhow::Result<()>> {
        if self.settings.keepers.is_empty() {
            return Ok(Ok(()));
        }
        let (orders, mut started) = (KeeperOrders::open(&self.store()).await?, Vec::new());
        // A credential is no good if the store has been moved or adopted. Its first line names the store.
        let identity = format!("{}\n", orders.file_system.identity);
        let credential =
            |keeper: &Process| fs::read_to_string(self.keeper_credential(&keeper.name));
        let is_outdated =
            |keeper: &Process| credential(keeper).is_ok_and(|it| !it.contains(&identity));
        // A new keeper has no credential yet.
        let known = Vec::from_iter(self.keepers().into_iter().filter(|it| credential(it).is_ok()));
        // An adopted copy may be only a drill's, whose original still needs its keepers' disks.
        let Superblock { id, earlier, .. } = &orders.file_system.superblock;
        if !earlier.is_empty()
            && !known.is_empty()
            && known.iter().all(is_outdated)
            && orders.awaits_first_keepers().await?
        {
            for keeper in self.keepers() {
                keeper.ended(Instant::now()).await;
            }
            self.put_keepers_disks_aside(*id)?;
        }
        for (mut keeper, at) in self.keepers().into_iter().zip(self.keeper_addresses()) {
            let file = self.keeper_credential(&keeper.name);
            if is_outdated(&keeper) {
                keeper.ended(Instant::now()).await;
            }
            if !keeper.is_running() {
                let _ = fs::remove_file(&file);
                fs::create_dir_all(file.with_file_name(""))?;
                issue_to_keeper(&orders.file_system, &keeper.name, &file).await?;
                keeper.start()?;
                started.push((keeper, at));
            }
        }
        let mut outcome = Ok(());
        for (keeper, at) in started {
            outcome = outcome.and(until_it_answers(&orders, keeper, at).await);
        }
        if orders.awaits_first_keepers().await? {
            outcome?;
            orders.refuse_an_older_store(&orders.survey_at(&self.keeper_addresses()).await)?;
            return Ok(Ok(()));
        }
        Ok(outcome)
    }

    /// If they do not start, the directory has none afterwards.
    pub async fn start_first_keepers(&mut self) -> anyhow::Result<()> {
        self.save()?;
        let Err(error) = self.start_keepers().await.flatten() else {
            return self.list_keepers().await;
        };
        for keeper in self.keepers() {
            keeper.ended(Instant::now()).await;
        }
        self.settings.keepers.clear();
        self.save()?;
        Err(error
            .context(format!("cannot start keepers with {RING} each; --keepers 0 does without")))
    }

    /// Adds those that the roster lacks, or has at other addresses. The first ones need all servers running,
    /// unless the level has keepers or no server has joined yet. One that an operator has removed stays so.
    pub async fn list_keepers(&mut self) -> anyhow::Result<()> {
        if self.settings.keepers.is_empty() {
            return Ok(());
        }
        let orders = KeeperOrders::open(&self.store()).await?;
        let is_first = orders.awaits_first_keepers().await?;
        let listed = Roster::read(&*orders.file_system.store).await?.keepers;
        let is_due = |(number, ours): &(usize, KeeperAt)| {
            is_first
                || match listed.iter().find(|it| it.name == ours.name) {
                    Some(keeper) => keeper.address != ours.address,
                    None => *number >= self.settings.keepers_added,
                }
        };
        let due = self.keeper_addresses().into_iter().enumerate().filter(is_due);
        let due = Vec::from_iter(due.map(|(_, keeper)| keeper));
        if !due.is_empty() {
            orders.add(&due).await?;
        }
        self.settings.keepers_added = self.settings.keepers.len();
        self.save()
    }

    /// If every keeper has an empty disk, as in a new directory for a store that has been served, only the
    /// operator can vouch for the store.
    pub async fn found_new_keepers(&self, is_store_trusted: bool) -> anyhow::Result<()> {
        let orders = KeeperOrders::open(&self.store()).await?;
        let is_new = |it: &KeeperReport| {
            it.status
                .as_ref()
                .is_some_and(|it| !it.contents.is_founded && it.contents.subjects == 0)
        };
        if orders.list().await?.iter().all(is_new) {
            ensure!(
                is_store_trusted,
                "the keepers have empty disks, so they cannot tell the store from an older copy of it. \
                 Use the directory that has their disks or, if you know that the store is the newest, \
                 add --trust-store"
            );
            orders.found().await?;
        }
        Ok(())
    }

    /// Those that a new file system finds are another's, which may still need them.
    pub fn put_keepers_disks_aside(&self, successor: u64) -> anyhow::Result<()> {
        let disks = self.dir.join("keepers");
        let aside = disks.with_extension(format!("before-{successor:016x}"));
        // They are copied, since `keepers` may be a disk of its own.
        for disk in fs::read_dir(&disks).into_iter().flatten().collect::<Result<Vec<_>, _>>()? {
            let (ring, folder) = (disk.path().join("ring"), aside.join(disk.file_name()));
            if ring.is_file() {
                fs::create_dir_all(&folder)?;
                fs::copy(&ring, folder.join("ring"))?;
                for it in [&folder.join("ring"), &folder, &aside, &self.dir] {
                    fs::File::open(it)?.sync_all()?;
                }
                fs::remove_file(ring)?;
            }
        }
        Ok(())
    }

    fn keeper_addresses(&self) -> Vec<KeeperAt> {
        let addresses = self.settings.keepers.iter().cloned().enumerate();
        addresses
            .map(|(number, address)| KeeperAt { name: format!("keeper-{number}"), address })
            .collect()
    }

    /// A keeper has one even in a cluster without TLS.
    fn keeper_credential(&self, name: &str) -> PathBuf {
        self.dir.join(format!("credentials/{name}.pem"))
    }
}

async fn until_it_answers(
    orders: &KeeperOrders,
    mut keeper: Process,
    at: KeeperAt,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE;
    progress(&format!("waiting for {}", keeper.name));
    while orders.survey_at(std::slice::from_ref(&at)).await[0].status.is_none() {
        keeper.check()?;
        let Process { name, log, .. } = &keeper;
        ensure!(Instant::now() < deadline, "{name} does not answer; see {}", log.display());
        tokio::time::sleep(GLANCE).await;
    }
    Ok(())
}
