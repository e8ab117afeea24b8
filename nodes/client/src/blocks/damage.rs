//! Remembers the reads of blocks that have failed, to notice when such a block has been mended or is needed no more.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_net::problems::Report;
use baton_protocol::store::{StoreOp, StoreReply};
use baton_protocol::{BlockId, Error as Refusal, Id, Op, Outcome, block};
use lru::LruCache;
use parking_lot::Mutex;

use super::Block;
use crate::Error;
use crate::driver::Driver;

const BLOCKS_MAX: usize = 1024;
/// As many as a server lists, and for as long.
const WATCHED_MAX: usize = 32;
const WATCHED_FOR: Duration = Duration::from_hours(1);

pub struct Damage {
    /// The stripes of each block that are in doubt. One that was missing has none: any read shows that it is back.
    doubts: Mutex<LruCache<Block, Vec<u64>>>,
    watched: Mutex<Vec<(Id, BlockId)>>,
}

impl Default for Damage {
    fn default() -> Damage {
        Damage { doubts: Mutex::new(LruCache::unbounded()), watched: Mutex::default() }
    }
}

impl Damage {
    pub fn note(&self, block: Block, stripes: Option<Range<u64>>) {
        let mut blocks = self.doubts.lock();
        let doubted = blocks.get_or_insert_mut(block, Vec::new);
        if let Some(stripes) = stripes {
            doubted.retain(|it| !stripes.contains(it));
            doubted.extend(stripes);
        }
        if blocks.len() > BLOCKS_MAX {
            blocks.pop_lru();
        }
    }

    /// These stripes have been read well. Returns whether that ends the last doubt about the block.
    pub fn ends_with(&self, block: Block, stripes: &Range<u64>) -> bool {
        let mut blocks = self.doubts.lock();
        let Some(doubted) = blocks.peek_mut(&block) else { return false };
        doubted.retain(|it| !stripes.contains(it));
        doubted.is_empty() && blocks.pop(&block).is_some()
    }
}

impl Driver {
    /// Reports the block, and looks now and then whether it has been mended, since no program may read it again.
    pub(crate) fn report_block(self: &Arc<Self>, file: Id, id: BlockId, why: impl ToString) {
        self.report_damage(&id.key(file), why);
        {
            let mut watched = self.blocks.damage.watched.lock();
            if watched.len() == WATCHED_MAX || watched.contains(&(file, id)) {
                return;
            }
            watched.push((file, id));
        }
        let (damage, driver) = (self.blocks.damage.clone(), Arc::downgrade(self));
        let gap = |age: Duration| (age / 4).clamp(Duration::from_secs(1), Duration::from_mins(1));
        let (began, mut pause) = (self.host.now(), self.host.sleep(gap(Duration::ZERO)));
        self.host.spawn(Box::pin(async move {
            loop {
                pause.await;
                let Some(driver) = driver.upgrade().filter(|it| it.look(|_| ()).is_ok()) else {
                    break;
                };
                let age = driver.host.now() - began;
                if age > WATCHED_FOR || !driver.is_still_damaged(file, id).await {
                    break;
                } else if driver.is_gone_for_good(file).await {
                    driver.host.report(Report::of_mending(&id.key(file)));
                    break;
                }
                pause = driver.host.sleep(gap(age));
            }
            damage.watched.lock().retain(|it| *it != (file, id));
        }));
    }

    /// The file has been removed, and its volume has no snapshot that might have it.
    async fn is_gone_for_good(self: &Arc<Self>, file: Id) -> bool {
        let attr = self.ask(Op::GetAttr { id: file, whole: false }).await;
        if !matches!(attr, Err(Error::Refused(Refusal::Stale))) {
            return false;
        }
        let Some(volume) = file.volume() else { return true };
        let listed = self.ask(Op::Snapshots { volume }).await.map(|it| it.outcome);
        matches!(listed, Ok(Outcome::Snapshots { snapshots, .. }) if snapshots.is_empty())
    }

    /// Reads the stripes that are in doubt, up to the first that is bad.
    async fn is_still_damaged(&self, file: Id, id: BlockId) -> bool {
        let (damage, key) = (&self.blocks.damage, id.key(file));
        let first_doubt = || {
            let doubts = damage.doubts.lock();
            let (block, stripes) = doubts.iter().find(|(it, _)| (it.file, it.id) == (file, id))?;
            Some((*block, stripes.first().map_or(0..1, |it| *it..it + 1)))
        };
        while let Some((block, stripe)) = first_doubt() {
            let Range { start, end } = block::object_range(stripe.clone(), block.len);
            let read = StoreOp::GetRange { key: key.clone(), offset: start, len: end - start };
            let Ok(StoreReply::Found { body, .. }) = self.host.read_afresh(read).await else {
                return true;
            };
            if block::decode(block.hash, stripe.clone(), block.len, body).is_err() {
                return true;
            }
            if damage.ends_with(block, &stripe) {
                self.host.report(Report::of_mending(&key));
            }
        }
        false
    }
}
