//! The farm in a volume whose quota comes and goes, while other volumes are made, filled and removed.

use std::cell::Cell;
use std::time::Duration;

use baton_protocol::volume::QuotaChange;
use baton_protocol::{Id, Kind, ShardId};
use futures::future::join3;

use super::farm;
use crate::history::NEVER;
use crate::nodes::{Actor, Cluster, name};
use crate::world::{ms, now, secs, sleep, world};

pub async fn run(cluster: &Cluster) {
    let founder = cluster.client();
    let show = founder.create_volume(&name("show")).await.expect("no fault has begun").id;
    founder.client.shutdown().await.expect("no fault has begun");
    let (has_begun, is_over) = (&Cell::new(false), &Cell::new(false));
    let work = async {
        farm::run_in(cluster, show, async {
            has_begun.set(true);
            Duration::ZERO
        })
        .await;
        is_over.set(true);
    };
    let (dice, operator, founder) = (&world().dice, cluster.client(), cluster.client());
    let gap = dice.pick(&[ms(100), secs(1), secs(5)]);
    let goes_on = async || {
        sleep(dice.up_to(gap.max(now() / 20))).await;
        while !has_begun.get() {
            sleep(ms(20)).await;
        }
        !is_over.get()
    };
    let quotas = async {
        while goes_on().await {
            change_the_quota(cluster, &operator, show).await;
        }
    };
    let neighbours = async {
        while goes_on().await {
            cluster.wish(Id::ROOT, any_shard(cluster));
            have_a_neighbour(cluster, &founder).await;
        }
    };
    join3(work, quotas, neighbours).await;
}

pub(super) fn any_shard(cluster: &Cluster) -> ShardId {
    world().dice.pick(&Vec::from_iter(cluster.shards()))
}

async fn change_the_quota(cluster: &Cluster, operator: &Actor, show: Id) -> Option<()> {
    let (dice, cell) = (&world().dice, cluster.settings.cell);
    let used = operator.client.volumes(show).await.ok()?.volumes.pop()?;
    let near = |used: u64, step: u64| {
        dice.chance(0.4).then(|| (used + dice.below(6 * step)).saturating_sub(2 * step))
    };
    let (bytes, files) = (near(used.bytes, 4 * cell), near(used.files, 1));
    let is_tight = bytes.or(files).is_some();
    cluster.history.borrow_mut().quotas.extend(is_tight.then(|| now()..NEVER));
    let change = QuotaChange { bytes: Some(bytes), files: Some(files) };
    // One whose outcome is unknown may take effect at any time.
    let is_sure = operator.client.set_quota(show, change).await.is_ok();
    let history = &mut *cluster.history.borrow_mut();
    history.has_unsure_quota |= !is_sure;
    if !is_tight && !history.has_unsure_quota {
        history.quotas.iter_mut().for_each(|during| during.end = during.end.min(now()));
    }
    Some(())
}

/// Its files are counted at one shard and removed at another.
async fn have_a_neighbour(cluster: &Cluster, founder: &Actor) -> Option<()> {
    let (dice, it) = (&world().dice, name(&format!("v{}", cluster.serial())));
    let volume = founder.create_volume(&it).await.ok()?.id;
    let shot = founder.create(volume, &it, Kind::Directory).await.ok()?.id;
    founder.create_open(shot, &it).await.ok()?.append(dice.among(1..5)).await.ok()?;
    cluster.wish(dice.pick(&[volume, shot]), any_shard(cluster));
    sleep(dice.up_to(secs(1))).await;
    if dice.chance(0.7) {
        founder.unlink(shot, &it).await.ok()?;
        founder.rmdir(volume, &it).await.ok()?;
    }
    founder.remove_volume(&it).await.ok()?;
    world().trace.count("volumes: removed");
    Some(())
}
