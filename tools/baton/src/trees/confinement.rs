//! Keeps what `rm` and `import --replace` destroy inside the tree that they were given.
//!
//! Each such change carries the end of the lease on the names above it, after which no shard makes it. A rename
//! of one of those names waits for that end, or until this client says that the change is over.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use baton_client::{Client, Error};
use baton_protocol::{Error as Refusal, Leases};

use super::faults::Unleased;
use super::trail::Trail;
use super::under_way::Watch;

const PAUSE: Duration = Duration::from_millis(20);
/// The first look asks the servers, and the second finds the names cached.
const PROMPT_LOOKS: u32 = 2;

#[derive(Clone)]
pub struct Confinement {
    pub client: Client,
    /// The client's upper cache.
    pub watch: Arc<Watch>,
    pub leases: Leases,
}

impl Confinement {
    /// Fails with [`Moved`](super::trail::Moved).
    pub async fn look(&self, trail: &Trail) -> Result<()> {
        trail.look(&self.client, &self.watch.revocations).await.map(drop)
    }

    /// Makes a change in the directory at the trail's end, or fails with [`Moved`](super::trail::Moved). The
    /// change is asked for again if it has come too late, and waits while some name is too contended to be leased.
    pub async fn change<T, F: Future<Output = Result<T>>>(
        &self,
        trail: &Trail,
        change: impl Fn() -> F,
    ) -> Result<T> {
        let (mut looks, mut spent) = (0, Duration::ZERO);
        // The change may have to outwait a dead writer.
        while spent < self.leases.write + 8 * self.leases.read {
            let began = Instant::now();
            let lease = trail.look(&self.client, &self.watch.revocations).await?;
            let under_way = self.watch.begin(trail);
            if self.watch.revocations.spare(lease) {
                match Client::no_later_than(lease.until(), change()).await {
                    Err(it) if it.downcast_ref() == Some(&Error::Refused(Refusal::Overdue)) => {}
                    outcome => return outcome,
                }
            }
            drop(under_way);
            looks += 1;
            if looks >= PROMPT_LOOKS {
                tokio::time::sleep(PAUSE).await;
            }
            // An outage is waited out, however long it is.
            spent += began.elapsed().min(self.leases.read);
        }
        bail!(Unleased)
    }
}
