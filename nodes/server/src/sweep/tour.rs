//! Goes through the store's keys once, leg by leg. After an error, only that leg is done again.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_net::{AdminClient, AdminError, Dialer};
use baton_protocol::events::SegmentId;
use baton_protocol::{BlockId, Id};
use baton_shard::Suspects;
use baton_store::{Share, Stop, Store, StoreError, Tour};
use futures::TryStreamExt;
use futures::future::try_join_all;

use super::judge::{Swept, sweep_events, sweep_file, sweep_leftovers};
use crate::stored::Superblock;

/// Sorted together, so that the files of one directory are asked about while its page is loaded.
const BATCH: usize = 100_000;
/// At 10 ms a question, 24 servers get through three billion files in a day.
const ADMIN_CLIENTS: usize = 16;
const TRIES: u32 = 3;
const PAUSE: Duration = Duration::from_secs(1);

pub struct Sweep<'a> {
    store: &'a dyn Store,
    admin_clients: Vec<AdminClient>,
    prefix: &'static str,
    pub share: Share,
    /// Which keys are judged.
    pub is_suspect: Box<dyn FnMut(&str) -> bool + Send + 'a>,
    /// It stands at the mark.
    tour: Option<Tour>,
    /// Where the next leg begins. It is empty at the start, and after the last.
    pub mark: String,
    pub keys_listed: u64,
    pub total: Swept,
}

/// Sweeps all of the store. That is safe at any time, and from several places at once.
pub async fn sweep(
    dialer: &Dialer,
    store: &dyn Store,
    mut progress: impl FnMut(Swept),
) -> anyhow::Result<Swept> {
    let mut sweep = Sweep::new(dialer, store, String::new()).await?;
    while sweep.next_leg(&mut progress).await? {}
    Ok(sweep.total)
}

fn may_pass(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(StoreError::Unavailable(_)))
        || matches!(error.downcast_ref(), Some(AdminError::Net(_)))
}

impl<'a> Sweep<'a> {
    pub async fn new(dialer: &Dialer, store: &'a dyn Store, mark: String) -> anyhow::Result<Self> {
        let superblock = match Superblock::find(store).await {
            Err(error) if error.is::<StoreError>() => return Err(error),
            found => found,
        };
        // A data store that once held the metadata too may still have pages, which are no longer ours.
        let is_whole = matches!(superblock, Ok(Some(it)) if it.id == dialer.cluster().identity.id);
        let prefix = if is_whole { "" } else { "data/" };
        let admin_clients = (0..ADMIN_CLIENTS).map(|_| AdminClient::new(dialer)).collect();
        let (tour, keys_listed, total) = Default::default();
        let (share, is_suspect) = (Share::ALL, Box::new(|_: &str| true));
        Ok(Sweep {
            store,
            admin_clients,
            prefix,
            share,
            is_suspect,
            tour,
            mark,
            keys_listed,
            total,
        })
    }

    /// Returns whether another follows.
    pub async fn next_leg(&mut self, progress: &mut impl FnMut(Swept)) -> anyhow::Result<bool> {
        let (mut tries, Swept { blocks_seen, blocks_in_doubt, .. }) = (1, self.total);
        loop {
            match self.try_leg(progress).await {
                Err(error) if tries < TRIES && may_pass(&error) => tries += 1,
                outcome => return outcome,
            }
            self.total = Swept { blocks_seen, blocks_in_doubt, ..self.total };
            tokio::time::sleep(PAUSE).await;
        }
    }

    async fn try_leg(&mut self, progress: &mut impl FnMut(Swept)) -> anyhow::Result<bool> {
        let mut tour = self
            .tour
            .take()
            .unwrap_or_else(|| self.store.tour(self.prefix, &self.mark, self.share));
        let mut keys = Vec::new();
        let mark = loop {
            match tour.try_next().await? {
                Some(Stop::Key(key)) => {
                    self.keys_listed += 1;
                    keys.extend((self.is_suspect)(&key).then_some(key));
                }
                Some(Stop::Mark(mark)) => break Some(mark),
                None => break None,
            }
            if keys.len() == BATCH {
                self.judge(std::mem::take(&mut keys)).await?;
                progress(self.total);
            }
        };
        self.judge(keys).await?;
        progress(self.total);
        (self.tour, self.mark) = (mark.is_some().then_some(tour), mark.unwrap_or_default());
        Ok(self.tour.is_some())
    }

    async fn judge(&mut self, keys: Vec<String>) -> anyhow::Result<()> {
        let mut files = BTreeMap::<Id, Vec<BlockId>>::new();
        for (file, block) in keys.iter().filter_map(|key| BlockId::from_key(key)) {
            files.entry(file).or_default().push(block);
        }
        let mut segments = Vec::from_iter(keys.iter().filter_map(|key| SegmentId::from_key(key)));
        segments.sort();
        for of_one in segments.chunk_by(|a, b| (a.shard, a.volume) == (b.shard, b.volume)) {
            self.total.leftovers_deleted +=
                sweep_events(&mut self.admin_clients[0], self.store, of_one).await?;
        }
        let (store, work) = (self.store, (files.into_iter(), Suspects::among(keys).into_iter()));
        let work = &parking_lot::Mutex::new(work);
        let mut shares = Vec::new();
        for admin_client in &mut self.admin_clients {
            shares.push(async move {
                let (next_file, next_suspects) = (|| work.lock().0.next(), || work.lock().1.next());
                let mut swept = Swept::default();
                while let Some((file, blocks)) = next_file() {
                    swept += sweep_file(admin_client, store, file, &blocks).await?;
                }
                while let Some(suspects) = next_suspects() {
                    swept.leftovers_deleted +=
                        sweep_leftovers(admin_client, store, suspects).await?;
                }
                anyhow::Ok(swept)
            });
        }
        try_join_all(shares).await?.into_iter().for_each(|share| self.total += share);
        Ok(())
    }
}
