//! What a random run does besides, if its directories are striped.

use std::time::Duration;

use baton_client::RenameMode;
use baton_protocol::stripes::POLICY;
use baton_protocol::{AttrChange, Id, Kind, XattrMode};
use futures::future::join;

use super::volumes::any_shard;
use crate::nodes::{Actor, Cluster, name};
use crate::world::{ms, now, sleep, world};

/// `root` must be able to act as that.
pub(super) async fn give_policy(cluster: &Cluster, root: &Actor, top: Id) {
    if cluster.settings.has_stripes {
        let policy = world().dice.pick(&["2/*", "4/*", "4/n*/s*", "8/n0/n1/t*/s*", "16/n1/u*"]);
        let xattr = Some((POLICY.into(), Some(policy.into()), XattrMode::Any));
        let change = AttrChange { xattr, ..AttrChange::default() };
        root.client.setattr(top, change).await.expect("no fault has begun");
    }
}

/// Squashed clients have been given theirs.
pub(super) async fn set_policy(cluster: &Cluster, top: Id) {
    if cluster.settings.has_stripes && !cluster.settings.squashed {
        let root = cluster.client();
        give_policy(cluster, &root, top).await;
        root.client.shutdown().await.expect("no fault has begun");
    }
}

/// Most runs have no crowd that would have them dealt out.
pub(super) fn scatter(cluster: &Cluster, dirs: &[Id]) {
    for stripe in dirs.iter().flat_map(|it| it.stripes()) {
        world().trace.count("stripes: born");
        if world().dice.chance(0.6) {
            cluster.wish(stripe, any_shard(cluster));
        }
    }
}

/// One client renames the only subdirectory of a striped directory again and again. Another must always count it once.
pub(super) async fn shuffle(cluster: &Cluster, top: Id, until: Duration) -> Option<()> {
    let dice = &world().dice;
    if !cluster.settings.has_stripes || !dice.chance(0.3) {
        return None;
    }
    let (mover, counter) = (cluster.client(), cluster.client());
    let dir = mover.create(top, &name("shuffled"), Kind::Directory).await.ok()?.id;
    let place = |turn: u64| (dir, name(&format!("turn{turn}")));
    mover.create(dir, &place(0).1, Kind::Directory).await.ok()?;
    let gap = (until.saturating_sub(now()) / 40).max(ms(1));
    let moving = async {
        for turn in (0..).take_while(|_| now() < until) {
            scatter(cluster, &[dir][..usize::from(turn < 3)]);
            mover.rename(place(turn), place(turn + 1), RenameMode::Replace).await.ok()?;
            sleep(dice.up_to(gap)).await;
        }
        Some(())
    };
    let counting = async {
        while now() < until {
            if let Ok(attr) = counter.stat(dir).await {
                assert_eq!(attr.nlink, 3, "a subdirectory of {dir} was miscounted");
                world().trace.count("stripes: subdirectories counted");
            }
            sleep(dice.up_to(gap / 2)).await;
        }
    };
    join(moving, counting).await.0
}
