//! Fetches the small files near one that a reader has had to wait for.
//!
//! Guesses are paid for out of a **credit**, which waits and good guesses earn. So a program that reads one file
//! in each directory wastes little, and one that reads most of them soon waits no more.
//!
//! Nothing is guessed while a gateway is crowded. But thousands of clients that begin again as soon as it is not
//! keep it just so. Hence a crowd takes the credit away, and for long afterwards a wait earns less, and only a
//! reader that takes a larger file whole is sent others of that size. See `journal/guesses-in-a-crowd.md`.

use std::sync::Arc;
use std::time::Duration;

use baton_client_core::Guessed;
use baton_protocol::message::Listing;
use baton_protocol::{Source, block};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use super::Driver;
use crate::blocks::{BYTES_IN_FLIGHT, Block, SMALL_BLOCK};

pub(crate) const TINY_FILE: u64 = 2 * block::STRIPE;
/// A wait is taken to cost as much as fetching this.
const WAIT_BYTES: usize = 256 << 10;
/// What a wait earns after a crowd, when bytes are dear.
const WAIT_BYTES_AFTER_A_CROWD: usize = 64 << 10;
const BLOCKS_IN_FLIGHT: u32 = 16;
/// One wait leads to no more guesses than this.
const BLOCKS_MAX: usize = 1024;
/// A guess that takes this long shows a busy gateway or a thin link. Those of other directories then stop.
const SLOW: Duration = Duration::from_millis(50);
/// What a shard can send of small files' data in four microseconds. So a guess of four round trips counts as cheap.
const CHEAP_BYTES_PER_MICROSECOND: u64 = 400;

impl Driver {
    fn is_crowded(&self) -> bool {
        let is_crowded = self.host.is_crowded();
        if is_crowded {
            self.blocks.credit.hear_of_a_crowd(self.host.now());
        }
        is_crowded
    }

    /// Whether no gateway has been crowded lately, as far as this client's readers have heard.
    pub fn has_bandwidth_to_spare(&self) -> bool {
        !self.is_crowded() && !self.blocks.credit.remembers_a_crowd(self.host.now())
    }

    /// A reader is about to wait for a small file's data. Returns whether its neighbours' is to come along.
    pub fn wants_neighbours(self: &Arc<Self>, file: baton_protocol::Id) -> bool {
        let (credit, is_crowded) = (&self.blocks.credit, self.is_crowded());
        let can_afford = |bytes| {
            !is_crowded && credit.spend((bytes as usize).saturating_sub(WAIT_BYTES)).is_some()
        };
        let round_trip = credit.round_trip.lock().unwrap_or_default();
        let cheap_bytes = round_trip.as_micros() as u64 * CHEAP_BYTES_PER_MICROSECOND;
        let cheap_bytes = cheap_bytes.max(WAIT_BYTES as u64);
        self.with(|core| core.wants_neighbours(file, cheap_bytes, can_afford))
    }

    pub fn waited_for_a_layout(&self, took: Duration) {
        let mut shortest = self.blocks.credit.round_trip.lock();
        *shortest = Some(shortest.map_or(took, |it| it.min(took)));
    }

    /// A reader has had to wait for a block of this file.
    pub fn fetch_neighbours(self: &Arc<Self>, file: baton_protocol::Id, files: Guessed) {
        if self.is_crowded() {
            return;
        }
        let is_lavish = self.has_bandwidth_to_spare();
        self.blocks.credit.earn(if is_lavish { WAIT_BYTES } else { WAIT_BYTES_AFTER_A_CROWD });
        let (driver, listings) = (self.clone(), self.with(|core| core.had_to_fetch(file, files)));
        if listings.is_empty() {
            return;
        }
        let guesses = async move {
            let blocks = Vec::from_iter(
                listings.iter().flat_map(|it| blocks_of(it, files)).take(BLOCKS_MAX),
            );
            let guess = |block: Block| {
                let may_be_slow = block.file.home() == file.home();
                driver.guess(block).map(move |took| {
                    took.filter(|it| may_be_slow || *it < SLOW).map(drop).ok_or(())
                })
            };
            _ = stream::iter(blocks)
                .map(Ok)
                .try_for_each_concurrent(BLOCKS_IN_FLIGHT as usize, guess)
                .await;
        };
        self.host.spawn(guesses.boxed());
    }

    /// Returns how long it took, or `None` if it failed or there was no credit or bandwidth.
    async fn guess(self: &Arc<Self>, block: Block) -> Option<Duration> {
        let cache = &self.blocks;
        let _room = cache
            .credit
            .in_flight
            .acquire_many(block.len.max(BYTES_IN_FLIGHT / BLOCKS_IN_FLIGHT))
            .await;
        self.look(|_| ()).ok().filter(|()| !self.is_crowded())?;
        if cache.knows(block) {
            return Some(Duration::ZERO);
        }
        cache.credit.spend(block.len as usize)?;
        let began = self.host.now();
        cache.guess(&self.store, block).await.then(|| self.host.now() - began)
    }
}

fn blocks_of(listing: &Listing, files: Guessed) -> impl Iterator<Item = Block> {
    let largest = match files {
        Guessed::TinyFiles => TINY_FILE,
        Guessed::SmallFiles => SMALL_BLOCK.into(),
    };
    let small = listing.files.iter().filter(move |(_, inode, _)| inode.size <= largest);
    small.flat_map(|&(file, _, ref layout)| {
        layout.iter().flat_map(|it| &it.extents).filter_map(move |extent| match extent.source {
            Source::Block { block: id, block_len: len @ ..=SMALL_BLOCK, hash, .. } => {
                Some(Block { id, file, len, hash })
            }
            _ => None,
        })
    })
}
