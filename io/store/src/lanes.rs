//! Bounds on the operations in flight.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::{StoreError, StoreOp, key};

/// A shard deletes hundreds of log records at once, and nobody waits for that.
const TRIMS: usize = 16;
/// A third of the time after which the clients of RADOS and of S3 give an operation up.
const SLOW_UPLOAD: Duration = Duration::from_secs(10);
/// So that one upload to a frozen daemon does not stop all others.
const UPLOADS_MIN: usize = 2;

/// One bound for each kind of traffic, so that a log append, for which every change waits, never
/// queues behind uploads or a checkpoint. Nor does a read, or a probe, whose delay would make a busy
/// gateway pass for a dead one.
pub struct Lanes {
    log: Arc<Semaphore>,
    trims: Arc<Semaphore>,
    pages: Arc<Semaphore>,
    write_backs: Arc<Semaphore>,
    probes: Arc<Semaphore>,
    uploads: Arc<Uploads>,
    blocks: Arc<Semaphore>,
    garbage: Arc<Semaphore>,
}

/// A lane that narrows while uploads are slow, so that they wait here and not in the store. There
/// they would all time out and be sent again, and the store would never catch up.
struct Uploads {
    places: Arc<Semaphore>,
    width: AtomicUsize,
    width_max: usize,
}

/// An operation's place in its lane, until this is dropped.
pub struct Place {
    permit: Option<OwnedSemaphorePermit>,
    upload: Option<(Arc<Uploads>, Instant)>,
}

impl Drop for Place {
    fn drop(&mut self) {
        let Some((lane, began)) = &self.upload else { return };
        let resize = |to: &dyn Fn(usize) -> usize| {
            let fits = |width: &usize| (UPLOADS_MIN..=lane.width_max).contains(width);
            lane.width.fetch_update(Relaxed, Relaxed, |width| Some(to(width)).filter(fits)).is_ok()
        };
        let is_slow = began.elapsed() > SLOW_UPLOAD;
        if is_slow && resize(&|width| width - 1) {
            self.permit.take().into_iter().for_each(OwnedSemaphorePermit::forget);
        } else if !is_slow && resize(&|width| width + 1) {
            lane.places.add_permits(1);
        }
    }
}

impl Lanes {
    pub fn new(width: usize) -> Self {
        let lane = || Arc::new(Semaphore::new(width));
        let trims = Arc::new(Semaphore::new(TRIMS));
        let uploads = Arc::new(Uploads { places: lane(), width: width.into(), width_max: width });
        Self {
            log: lane(),
            trims,
            pages: lane(),
            write_backs: lane(),
            probes: lane(),
            uploads,
            blocks: lane(),
            garbage: lane(),
        }
    }

    /// For a store in which a read takes a round trip, and no thread.
    pub fn with_more_pages(self, more: usize) -> Self {
        self.pages.add_permits(more);
        self
    }

    /// Waits for a place. An operation with a bad key gets none.
    pub async fn enter(&self, op: &StoreOp) -> Result<Place, StoreError> {
        let key = op.key();
        key::check(key)?;
        let trims = matches!(op, StoreOp::Delete { .. });
        let is_upload = matches!(op, StoreOp::Put { .. }) && !key::may_use_reserve(key);
        let lane = match key {
            _ if is_upload => &self.uploads.places,
            _ if key.starts_with(key::PROBES) => &self.probes,
            _ if key::is_block(key) && trims => &self.garbage,
            _ if key::is_block(key) => &self.blocks,
            _ if (key::is_log(key) || key::is_replicated_log(key)) && trims => &self.trims,
            _ if key::is_log(key) || key::is_replicated_log(key) || key::is_end(key) => &self.log,
            // Takeovers turn on these, and must not mistake a long write-back for an outage.
            _ if ["pulse/", "shard/", "tail/"].iter().any(|it| key.starts_with(it)) => &self.log,
            _ if matches!(op, StoreOp::Get { .. }) => &self.pages,
            _ if ["dir/", "leaf/", "anchor/", "events/"].iter().any(|it| key.starts_with(it)) => {
                &self.write_backs
            }
            _ => &self.pages,
        };
        let permit = Some(lane.clone().acquire_owned().await.expect("lanes are never closed"));
        Ok(Place { permit, upload: is_upload.then(|| (self.uploads.clone(), Instant::now())) })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::{sleep_until, timeout};

    use super::*;
    use crate::Condition;

    fn put(key: &str) -> StoreOp {
        StoreOp::Put { key: key.into(), body: Default::default(), when: Condition::Absent }
    }

    fn read(key: &str) -> StoreOp {
        StoreOp::GetRange { key: key.into(), offset: 0, len: 1 }
    }

    #[tokio::test]
    async fn no_read_anchor_or_probe_queues_behind_uploads_nor_a_probe_behind_reads() {
        let lanes = Lanes::new(2);
        let enter = |op| lanes.enter(&op).now_or_never();
        let uploads = [(); 3].map(|()| enter(put("data/i1")));
        let others = [read("data/i1"), put("data/anchor.0"), read("data/probe.7")].map(enter);
        assert!(uploads[2].is_none() && others.iter().all(Option::is_some));
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_would_all_time_out_in_the_store_wait_in_their_lane_instead() {
        overload(put("data/i1")).await;
    }

    fn long_read() -> StoreOp {
        StoreOp::GetRange { key: "data/i1".into(), offset: 0, len: 4 << 20 }
    }

    #[tokio::test(start_paused = true)]
    async fn reads_of_blocks_that_never_answer_leave_room_for_others() {
        let (lanes, read) = (Lanes::new(64), long_read());
        for _ in 0..4 {
            let stuck = [(); 24].map(|()| lanes.enter(&read).now_or_never());
            assert!(lanes.enter(&read).now_or_never().is_some(), "a sound read waits");
            tokio::time::sleep(Duration::from_secs(30)).await;
            drop(stuck);
        }
    }

    /// The store takes a second for each transfer, in order, also for one that has been given up.
    async fn overload(op: StoreOp) {
        const WIDTH: usize = 64;
        const UPLOADS: usize = 500;
        let (lanes, writes, idle_at) = (Lanes::new(WIDTH), Cell::new(0), Cell::new(Instant::now()));
        let upload = async |_| {
            loop {
                let _place = lanes.enter(&op).await;
                writes.set(writes.get() + 1);
                assert!(writes.get() <= UPLOADS + WIDTH, "the store is doing its work twice");
                idle_at.set(idle_at.get().max(Instant::now()) + Duration::from_secs(1));
                if timeout(Duration::from_secs(30), sleep_until(idle_at.get())).await.is_ok() {
                    return;
                }
            }
        };
        join_all((0..UPLOADS).map(upload)).await;
        println!("{} writes", writes.get());

        for _ in 0..WIDTH {
            drop(lanes.enter(&op).await);
        }
        assert_eq!(lanes.uploads.places.available_permits(), WIDTH, "it has not widened again");
    }
}
