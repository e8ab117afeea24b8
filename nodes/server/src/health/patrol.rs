//! Looks at the objects that a server needs only when it starts, so that their loss is known before then.
//! Also looks for schedules of snapshots that fail.

use std::sync::Arc;
use std::time::Duration;

use baton_net::problems::Kind;
use baton_protocol::codec::unseal_bytes;
use baton_store::{Owner, Store, StoreError, StoreOp, StoreReply};

use crate::host::{Hosted, Hosting};
use crate::stored::{self, credentials, roster, superblock};

const INTERVAL: Duration = Duration::from_secs(10);
const KEYS: [&str; 4] = [superblock::KEY, roster::KEY, credentials::KEY, Owner::KEY];

/// Those of the file system's own few objects that are missing or corrupt, each with what is wrong.
pub async fn damaged_objects(store: &dyn Store) -> Result<Vec<(&'static str, String)>, StoreError> {
    let mut damaged = Vec::new();
    for key in KEYS {
        let why = match stored::execute(store, StoreOp::Get { key: key.into() }).await? {
            StoreReply::Found { body, .. } => {
                unseal_bytes(key, &body).err().map(|it| it.to_string())
            }
            _ => Some("it is missing".into()),
        };
        damaged.extend(why.map(|why| (key, why)));
    }
    Ok(damaged)
}

fn check_schedules(hosting: &Hosting) {
    let (problems, kind) = (&hosting.node.problems, Kind::SnapshotsFailing);
    for volume in hosting.all().iter().map(Hosted::reading).flat_map(|it| it.status.volumes.clone())
    {
        match volume.snapshots.is_some_and(|it| it.is_failing) {
            true => problems.raise_for(2 * INTERVAL, kind, &volume.name, "one is overdue"),
            false => problems.clear(kind, &volume.name),
        }
    }
}

pub async fn run(hosting: Arc<Hosting>) {
    let node = &hosting.node;
    loop {
        tokio::time::sleep(INTERVAL).await;
        check_schedules(&hosting);
        let Ok(damaged) = damaged_objects(&*node.store).await else { continue };
        for key in KEYS {
            match damaged.iter().find(|(damaged, _)| *damaged == key) {
                Some((_, why)) => node.problems.raise(Kind::Damaged, key, why),
                None => node.problems.clear(Kind::Damaged, key),
            }
        }
    }
}
