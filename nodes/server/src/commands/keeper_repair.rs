//! What `baton keepers repair` does: after the store has gone back, it gives each log the records that keepers have.
//!
//! Logs depend on each other, so none is written before all are known to be sound or repairable.

use std::future::poll_fn;
use std::time::Duration;

use anyhow::{Context, bail};
use baton_keeper::log::{Finding, Limits, Repair, Setup};
use baton_log::{Answer, Output};
use baton_net::{AdminClient, clock};
use baton_protocol::{Level, ShardId};
use baton_shard::Claim;
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply};
use futures::future::try_join_all;

use super::salvaged_objects::objects_for;
use crate::connections::keeper_links::{KeeperLinks, News};
use crate::identity::FileSystem;
use crate::identity::revocations::revoke_lost_credentials;
use crate::stored::{self, Roster, Superblock, credentials};

/// For how long the keepers may leave a repair waiting, with nothing else to do.
const PATIENCE: Duration = Duration::from_secs(10);

/// A log that has been given back records that the store had lost.
pub struct Repaired {
    pub shard: ShardId,
    pub records: u64,
}

/// Returns the logs that needed it, and how many credentials it has revoked because the store had lost them.
pub async fn repair_logs(url: &str) -> anyhow::Result<(Vec<Repaired>, usize)> {
    let FileSystem { store, superblock, identity } = FileSystem::open(url).await?;
    let (store, Superblock { level, leases, .. }) = (&*store, superblock);
    anyhow::ensure!(level.has_keepers(), "this store is from before it had keepers, or has none");
    let credential = credentials::read(store).await?.for_own_use(AdminClient::NAME)?;
    let roster = Roster::read(store).await?;
    let examine = async |shard| {
        let mut links = KeeperLinks::new(identity.clone(), credential.clone());
        links.set_keepers(&roster.keepers);
        let (nonce, limits) = (fastrand::u64(..), Limits::of_read_lease(leases.read));
        let setup =
            Setup { file_system: identity.id, shard, term: 0, nonce, level, first: None, limits };
        let (listed, mut out) = (roster.listed_keepers().into_iter().map(|it| it.name), Vec::new());
        let mut log =
            Log { shard, core: Repair::begin(setup, listed.collect(), &mut out), links, out };
        let refusal = || format!("the log of shard {shard} cannot be repaired, so none has been");
        let finding = log.settle(store).await.with_context(refusal)?;
        let objects = objects_for(store, shard, &log.core.records(), level).await;
        anyhow::Ok((log, finding, objects.with_context(refusal)?))
    };
    let mut repaired = Vec::new();
    // Keepers that know of the next shard show that the store is older than that one.
    let shards =
        (0..=roster.shards().count() as u16).filter(|it| *it < ShardId::LIMIT).map(ShardId);
    let examined = try_join_all(shards.map(examine)).await?;
    let revoked = revoke_lost_credentials(store, &identity).await?;
    // It comes first, since a repair that is interrupted may find nothing left to do.
    if examined.iter().any(|(_, finding, _)| matches!(finding, Finding::Ready { .. })) {
        Roster::reissue(store).await?;
    }
    for (mut log, finding, objects) in examined {
        let (shard, Finding::Ready { records }) = (log.shard, finding) else { continue };
        let unfinished =
            || format!("the repair of shard {shard} is unfinished; give this command again");
        for (key, body) in objects {
            let put = StoreOp::Put { key, body, when: Condition::Always };
            stored::execute(store, put).await.with_context(unfinished)?;
        }
        log.core.go_ahead(clock::tick());
        let Finding::Repaired { term } = log.settle(store).await.with_context(unfinished)? else {
            bail!(unfinished())
        };
        raise_claim(store, shard, term).await.with_context(unfinished)?;
        repaired.push(Repaired { shard, records });
    }
    Ok((repaired, revoked))
}

struct Log {
    shard: ShardId,
    core: Repair,
    links: KeeperLinks,
    out: Vec<Output>,
}

impl Log {
    /// Drives the repair until it waits for nothing.
    async fn settle(&mut self, store: &dyn Store) -> anyhow::Result<Finding> {
        let mut deadline = clock::tick() + PATIENCE;
        loop {
            let due = self.core.poll(clock::tick(), &mut self.out);
            for (to, message) in self.core.take_messages() {
                self.links.send(&to, message);
            }
            if let Some(Output::Store { tag, op }) = self.out.pop() {
                let answer = execute(store, op).await?;
                self.core.stored(clock::tick(), tag, answer);
                deadline = clock::tick() + PATIENCE;
                continue;
            }
            match self.core.finding() {
                Finding::Impossible(why) => bail!(why),
                Finding::Waiting(why) if deadline <= clock::tick() => {
                    bail!("it needs every keeper, and the disks of all but one ({why})")
                }
                Finding::Waiting(_) => {}
                finding => return Ok(finding),
            }
            let news = poll_fn(|cx| self.links.poll_news(cx));
            let wait = due.map_or(deadline, |it| it.min(deadline)) - clock::tick();
            if let Ok(News::Heard(from, message)) = tokio::time::timeout(wait, news).await {
                self.core.heard(clock::tick(), &from, message);
            }
        }
    }
}

async fn execute(store: &dyn Store, op: StoreOp) -> Result<Answer, StoreError> {
    Ok(match stored::execute(store, op).await {
        Ok(StoreReply::Found { body, version }) => Answer::Found(body, version),
        Ok(StoreReply::Missing) => Answer::Missing,
        Ok(StoreReply::Written(version)) => Answer::Won(version),
        Ok(StoreReply::Deleted) => Answer::Deleted,
        Err(StoreError::Lost) => Answer::Lost,
        Err(error) => return Err(error),
    })
}

/// The claim has gone back too, and a start with a term that the log has had would take itself for deposed.
async fn raise_claim(store: &dyn Store, shard: ShardId, term: u64) -> anyhow::Result<()> {
    let key = Claim::key(shard);
    loop {
        let (mut claim, version) = stored::get::<Claim>(store, &key)
            .await?
            .with_context(|| format!("{key} is missing"))?;
        if claim.term >= term {
            return Ok(());
        }
        claim.term = term;
        let put = StoreOp::Put {
            body: Level::L17.seal(&key, &claim),
            key: key.clone(),
            when: Condition::Matches(version),
        };
        execute(store, put).await?;
    }
}
