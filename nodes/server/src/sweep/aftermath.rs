//! Finds within a day whatever a crash has left, however large the store is.
//!
//! Each shard's server has a share of the store. After a day on which nothing has crashed, it does nothing.
//! Otherwise it lists the names in its share, which is cheap, and judges only those that a crash could have
//! left, which is not. A block's name has its **writer**, a session or a shard's term, and its place among
//! that writer's blocks. It is judged while it is new, and again when its writer has gone.
//!
//! Nothing is stored. A server that has just started knows of no block, and so judges its whole share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_net::Dialer;
use baton_protocol::{BlockId, SessionId, ShardId, Token};
use baton_store::{Share, Store};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep};

use super::Swept;
use super::tour::Sweep;
use crate::host::Hosting;

const DAY: Duration = Duration::from_secs(24 * 3600);
/// Before the first sweep, and after one that has failed.
const PAUSE: Duration = Duration::from_secs(3600);
/// By then, the holds of a session that has gone have expired.
const SETTLING: Duration = Duration::from_secs(600);
/// The blocks of any further writers are always judged.
const WRITERS_MAX: usize = 400_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Writer {
    Session(SessionId),
    Term(Token),
}

/// Orders the blocks of one writer.
type Place = (Token, u64);

/// A listing may miss what is written while it goes on. So only the next one shows that all of a writer's
/// blocks have been judged, up to the newest that it found.
#[derive(Default)]
struct Progress {
    judged: Option<Place>,
    listed: Option<Place>,
    newest: Option<Place>,
}

/// Whoever is alive, and whatever a crash changes.
#[derive(Default)]
struct Census {
    writers: FxHashSet<Writer>,
    terms: BTreeMap<ShardId, u64>,
    gateways: BTreeSet<(String, u32)>,
    /// `None` if some shard is away, or does not count them.
    expiries: Option<u64>,
}

impl Census {
    async fn take(dialer: &Dialer) -> anyhow::Result<Census> {
        let (status, clients) = (dialer.status().await?, dialer.clients().await?);
        let serving = || status.servers.iter().flat_map(|it| &it.shards).filter(|it| it.serving);
        let terms = BTreeMap::from_iter(serving().map(|it| (it.id, it.term)));
        let shards = terms.iter().map(|(id, term)| Writer::Term(Token::of_term(*id, *term)));
        let writers = shards.chain(clients.iter().map(|it| Writer::Session(it.session))).collect();
        let count = |id| serving().find(|it| it.id == id)?.counters.get("expiries").copied();
        let expiries = dialer.cluster().shards().map(count).sum();
        let gateways = status.gateways.into_iter().map(|it| (it.name, it.pid)).collect();
        Ok(Census { writers, terms, gateways, expiries })
    }
}

/// Each includes those before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Suspected {
    #[default]
    Nothing,
    Blocks,
    /// Leaves, anchors and checkpoints, which only a shard's end leaves behind.
    Metadata,
}

/// What is known of one share.
#[derive(Default)]
pub struct Aftermath {
    census: Census,
    suspected: Suspected,
    writers: FxHashMap<Writer, Progress>,
    /// Where a sweep that has failed goes on.
    mark: String,
}

impl Aftermath {
    /// Finds out what has crashed or left since the last call. Call it only between whole sweeps.
    pub async fn look(&mut self, dialer: &Dialer) -> anyhow::Result<()> {
        let before = std::mem::replace(&mut self.census, Census::take(dialer).await?);
        let now = &self.census;
        before.writers.difference(&now.writers).for_each(|gone| _ = self.writers.remove(gone));
        self.suspected =
            self.suspected.max(if now.terms != before.terms || now.expiries.is_none() {
                Suspected::Metadata
            } else if now.expiries != before.expiries || now.gateways != before.gateways {
                Suspected::Blocks
            } else {
                Suspected::Nothing
            });
        Ok(())
    }

    /// After an error it can be called again, and goes on where it was.
    pub async fn sweep(
        &mut self,
        dialer: &Dialer,
        store: &dyn Store,
        share: Share,
    ) -> anyhow::Result<Swept> {
        let (suspected, writers) = (self.suspected, &mut self.writers);
        if suspected == Suspected::Nothing {
            return Ok(Swept::default());
        }
        let mut sweep = Sweep::new(dialer, store, self.mark.clone()).await?;
        sweep.share = share;
        sweep.is_suspect = Box::new(move |key| match BlockId::from_key(key) {
            Some((_, block)) => note(writers, block),
            None => suspected == Suspected::Metadata,
        });
        while sweep.next_leg(&mut drop).await? {
            self.mark.clone_from(&sweep.mark);
        }
        let swept = sweep.total;
        drop(sweep);
        for it in self.writers.values_mut() {
            (it.judged, it.listed) = (it.listed, it.newest.take());
        }
        self.writers.retain(|_, it| it.listed.is_some());
        (self.suspected, self.mark) = Default::default();
        Ok(swept)
    }
}

/// Returns whether the block must be judged.
fn note(writers: &mut FxHashMap<Writer, Progress>, block: BlockId) -> bool {
    let place = Some((block.token, block.number));
    let writer = match block.session {
        SessionId(0) => Writer::Term(block.token),
        session => Writer::Session(session),
    };
    if writers.len() >= WRITERS_MAX && !writers.contains_key(&writer) {
        return true;
    }
    let progress = writers.entry(writer).or_default();
    progress.newest = progress.newest.max(place);
    place > progress.judged
}

pub async fn run(hosting: &Hosting) {
    let (dialer, store) = (&hosting.node.dialer, &*hosting.node.store);
    let mut shares = BTreeMap::<Share, (Aftermath, Instant)>::new();
    loop {
        sleep(PAUSE).await;
        let shards = BTreeSet::from_iter(dialer.cluster().shards());
        let ours = shards.iter().enumerate().filter(|(_, shard)| hosting.get(**shard).is_some());
        let ours = Vec::from_iter(ours.map(|(number, _)| Share { number, of: shards.len() }));
        shares.retain(|share, _| ours.contains(share));
        for share in ours {
            let began = Instant::now();
            let (aftermath, due) = shares.entry(share).or_insert((Aftermath::default(), began));
            if began + PAUSE < *due {
                continue;
            }
            let swept = async {
                if aftermath.mark.is_empty() {
                    aftermath.look(dialer).await?;
                    sleep(SETTLING).await;
                }
                aftermath.sweep(dialer, store, share).await
            };
            match swept.await {
                Ok(swept) => {
                    tracing::info!(?swept, ?share, "looked for what crashes have left");
                    *due = began + DAY;
                }
                Err(error) => tracing::warn!(%error, "the sweep failed, and will go on later"),
            }
        }
    }
}
