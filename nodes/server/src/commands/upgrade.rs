//! `baton upgrade`: raises the cluster's level.
//!
//! A release that starts leaves no trace of itself in the store, and an older one may start at any
//! moment. But every server listens before it reads the roster to join. So the roster is first sealed
//! with the new level, on trial. From then on no older server can join, and one that has joined is at its
//! address, where it is asked. The trial is then ended by a swap, one way or the other, and only a
//! level that the roster has kept goes into the superblock, which is what every process follows.
//!
//! An upgrade that is interrupted may leave older releases locked out. The next one ends its trial.

use anyhow::{anyhow, ensure};
use baton_net::Dialer;
use baton_net::admin::{Reply, Request};
use baton_net::keepers::Keeper;
use baton_protocol::Level;
use baton_store::Store;
use futures::future::join_all;

use crate::stored::roster::Trial;
use crate::stored::{Roster, Superblock};

pub async fn run(store: &dyn Store, dialer: &Dialer, level: Level) -> anyhow::Result<()> {
    run_with_keepers(store, dialer, level, &[]).await
}

/// The `keepers` enter the roster along with the first level that has any. They must have been founded.
pub async fn run_with_keepers(
    store: &dyn Store,
    dialer: &Dialer,
    level: Level,
    keepers: &[Keeper],
) -> anyhow::Result<()> {
    let newest = Level::ceiling();
    ensure!(level <= newest, "a server reads levels only up to {newest}; give it this release");
    raise(store, level, keepers, |roster| all_can_read(dialer, roster, level)).await
}

async fn raise<F: Future<Output = anyhow::Result<()>>>(
    store: &dyn Store,
    level: Level,
    keepers: &[Keeper],
    all_can_read: impl Fn(Roster) -> F,
) -> anyhow::Result<()> {
    let roster = Roster::read(store).await?;
    if roster.trial.is_some() || roster.level < level {
        // Even a trial ends the older servers that are running, so they are first asked without one.
        if roster.trial.is_none() {
            all_can_read(roster).await?;
        }
        let number = fastrand::u64(..);
        let begin = |roster: &mut Roster| {
            let from = roster.trial.map_or(roster.level, |trial| trial.from);
            if !from.has_keepers() {
                roster.keepers = keepers.to_vec();
            }
            ensure!(
                !level.has_keepers() || !roster.keepers.is_empty(),
                "level {level} needs keepers; use `baton keepers add`"
            );
            (roster.level, roster.trial) = (level.max(from), Some(Trial { from, number }));
            Ok(())
        };
        let verdict = all_can_read(Roster::update(store, begin).await?).await;
        let end = |roster: &mut Roster| {
            if let Some(trial) = roster.trial.take_if(|trial| trial.number == number) {
                roster.level = if verdict.is_ok() { roster.level } else { trial.from };
            }
            Ok(())
        };
        let roster = Roster::update(store, end).await?;
        verdict?;
        let is_kept = roster.trial.is_none() && roster.level >= level;
        ensure!(is_kept, "another `baton upgrade` has come between; run this one again");
    }
    Superblock::update(store, |superblock| superblock.level = superblock.level.max(level)).await
}

async fn all_can_read(dialer: &Dialer, roster: Roster, level: Level) -> anyhow::Result<()> {
    let servers = roster.servers.into_iter().map(|it| (it.name, it.address));
    let all = servers.chain(roster.gateways.into_iter().map(|it| (it.name, it.address)));
    let objection = async |(name, address): (String, String)| {
        let build = match dialer.ask_at(&address, &Request::Status).await {
            Ok(Reply::Status(it)) if it.name == name => Ok(it.build),
            Ok(Reply::GatewayStatus(it)) if it.name == name => Ok(it.build),
            Ok(_) => Err(anyhow!("another has its address")),
            Err(error) => Err(error.into()),
        };
        match build {
            Ok(build) if build.newest_level >= level => None,
            Ok(build) => Some(format!("{name} runs {build}")),
            Err(why) => Some(format!("{name} does not answer ({why})")),
        }
    };
    let objections = Vec::from_iter(join_all(all.map(objection)).await.into_iter().flatten());
    ensure!(
        objections.is_empty(),
        "level {level} needs every server and gateway running a release that reads it, but {}",
        objections.join(", and ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

    use baton_protocol::Leases;
    use baton_store::Condition;

    use super::*;
    use crate::stored::{self, superblock};

    async fn store_of_level_12(dir: &tempfile::TempDir) -> Arc<dyn Store> {
        let url = dir.path().to_str().unwrap();
        let superblock = crate::format(url, Leases::default(), false).await.unwrap();
        let store = baton_store::open(url).await.unwrap();
        let old = Superblock { level: Level::FIRST, ..superblock };
        stored::put(&*store, superblock::KEY, &old, Condition::Always).await.unwrap();
        let roster = Roster::default();
        stored::put(&*store, crate::stored::roster::KEY, &roster, Condition::Always).await.unwrap();
        store
    }

    /// Those of the roster, and of the superblock.
    async fn levels(store: &dyn Store) -> [u16; 2] {
        let superblock = Superblock::find(store).await.unwrap().unwrap();
        [Roster::read(store).await.unwrap().level.0, superblock.level.0]
    }

    #[tokio::test]
    async fn an_older_server_that_joins_after_the_first_round_is_asked_and_may_stay() {
        let dir = tempfile::tempdir().unwrap();
        let (store, rounds) = (&*store_of_level_12(&dir).await, &AtomicU32::new(0));
        let ask = |roster: Roster| async move {
            if rounds.fetch_add(1, Relaxed) == 0 {
                Roster::update(store, |roster| roster.enrol("old", "there")).await?;
            } else {
                assert_eq!(levels(store).await, [13, 12], "no other can join now");
            }
            ensure!(roster.servers.is_empty(), "too old");
            Ok(())
        };
        assert_eq!(raise(store, Level::L13, &[], ask).await.unwrap_err().to_string(), "too old");
        assert_eq!(levels(store).await, [12, 12]);
        assert_eq!(Roster::read(store).await.unwrap().trial, None);
    }

    #[tokio::test]
    async fn an_upgrade_whose_trial_another_has_ended_raises_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let store = &*store_of_level_12(&dir).await;
        let ask = |roster: Roster| async move {
            if roster.trial.is_some() {
                raise(store, Level::L13, &[], |_| async { Err(anyhow!("too old")) })
                    .await
                    .unwrap_err();
            }
            Ok(())
        };
        raise(store, Level::L13, &[], ask).await.unwrap_err();
        assert_eq!(levels(store).await, [12, 12]);
        raise(store, Level::L13, &[], |_| async { Ok(()) }).await.unwrap();
        assert_eq!(levels(store).await, [13, 13]);
    }
}
