//! Keeps a new server from joining a store that has gone back.
//!
//! It would bring a shard, whose log no keeper could object to. The keepers would note that, and from then on take
//! the newest store, which lacks it, for an older one.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::time::Duration;

use anyhow::ensure;
use baton_keeper::log::WENT_BACK;
use baton_keeper::message::{Call, Caller, Reply, Subject};
use baton_keeper::{FromKeeper, KeeperName, Stamp, ToKeeper};
use baton_net::clock;
use baton_net::security::Credential;
use baton_protocol::{Identity, ShardId};
use baton_store::Store;

use crate::connections::keeper_links::{KeeperLinks, News};
use crate::stored::{Roster, logs};

const PATIENCE: Duration = Duration::from_secs(5);
const REPEAT: Duration = Duration::from_millis(200);

/// Whether these servers may be enrolled, which is not known while most keepers are away. It fails if one of them
/// would add a shard to a store that is older than the keepers' notes. It changes nothing.
pub async fn may_join(
    store: &dyn Store,
    identity: &Identity,
    credential: &Credential,
    names: &[&str],
) -> anyhow::Result<bool> {
    let mut roster = Roster::read(store).await?;
    roster.keepers.retain(|it| !it.address.is_empty() && !it.is_leaving);
    let is_new = |name: &&&str| roster.servers.iter().all(|it| it.name != ***name);
    let Some(name) = names.iter().find(is_new).filter(|_| !roster.keepers.is_empty()) else {
        return Ok(true);
    };
    let links = KeeperLinks::new(identity.clone(), credential.clone());
    let Some(notes) = ask(links, identity.id, &roster).await else { return Ok(false) };
    // These are read afterwards, so they are no older than any note of a store that is sound.
    let indexes = BTreeMap::from_iter(logs::indexes(store, roster.shards()).await?);
    for (shard, note) in notes {
        let stamp = indexes.get(&shard).map(|it| it.stamp).unwrap_or_default();
        ensure!(stamp.follows(note), "{name} cannot join: index/{shard}: {WENT_BACK}");
    }
    Ok(true)
}

/// What most keepers have noted of each log.
async fn ask(
    mut links: KeeperLinks,
    file_system: u64,
    roster: &Roster,
) -> Option<Vec<(ShardId, Stamp)>> {
    links.set_keepers(&roster.keepers);
    let keepers = Vec::from_iter(roster.keepers.iter().map(|it| KeeperName::from(&*it.name)));
    let mut heard = BTreeMap::from_iter(roster.shards().map(|it| (it, BTreeSet::new())));
    let (nonce, mut notes) = (fastrand::u64(..), Vec::new());
    let (mut ask_at, deadline) = (clock::tick(), clock::tick() + PATIENCE);
    while heard.values().any(|it| 2 * it.len() <= keepers.len()) {
        let now = Some(clock::tick()).filter(|it| *it < deadline)?;
        if ask_at <= now {
            ask_at = now + REPEAT;
            for (&shard, answered) in &heard {
                let caller = Caller { file_system, subject: Subject::Log(shard), nonce };
                for keeper in keepers.iter().filter(|it| !answered.contains(*it)) {
                    links.send(keeper, ToKeeper::Call { caller: caller.clone(), call: Call::Ask });
                }
            }
        }
        let news = tokio::time::timeout(ask_at - now, poll_fn(|cx| links.poll_news(cx))).await;
        if let Ok(News::Heard(keeper, FromKeeper::Reply { caller, reply, .. })) = news
            && let Subject::Log(shard) = caller.subject
        {
            heard.entry(shard).and_modify(|it| _ = it.insert(keeper));
            if let Reply::Known { stamp, .. } = reply {
                notes.push((shard, stamp));
            }
        }
    }
    Some(notes)
}
