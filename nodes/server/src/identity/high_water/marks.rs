//! The marks of a running server, and its watch over the logs whose hosts have fallen silent or changed.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use baton_net::clock;
use baton_protocol::{ShardId, Tick};
use baton_shard::{Claim, Mark};
use baton_store::Store;
use futures::future::join_all;
use parking_lot::Mutex;

use super::comparison::{Comparison, Verdict};
use super::notes::Writer;
use crate::stored;

const LOOK_GAP: Duration = Duration::from_millis(100);
/// A few heartbeats. While a host is heard, it watches its log itself.
const SILENCE: Duration = Duration::from_millis(300);

pub struct HighWater {
    logs: Mutex<BTreeMap<ShardId, Log>>,
    writer: Option<Writer>,
    note_of_keepers: Option<PathBuf>,
}

#[derive(Default)]
struct Log {
    /// That of this server's last term.
    own: Option<Mark>,
    furthest: Mark,
    /// When that is next compared with the store, unless a host confirms it first.
    due: Tick,
    /// The last marks of earlier terms, until the store has been seen to have them.
    earlier: Vec<Mark>,
    /// The term and host that our store's claim has confirmed.
    host: Option<(u64, String)>,
    /// What any other has said. It may be serving a copy, and must not stop the original.
    rumour: Option<(String, Mark)>,
    is_reported: bool,
}

impl Log {
    fn raise(&mut self, mark: Mark) {
        if mark.fence.is_some() && self.own.is_none_or(|it| it.position <= mark.position) {
            self.own = Some(mark);
        }
        if mark.position >= self.furthest.position {
            let before = std::mem::replace(&mut self.furthest, mark);
            self.earlier.extend(Some(before).filter(|it| it.term != mark.term && it.position > 0));
        }
    }
}

impl HighWater {
    pub(super) fn knowing(marks: impl Iterator<Item = (ShardId, Mark)>) -> HighWater {
        let mut logs = BTreeMap::<_, Log>::new();
        for (shard, mark) in marks {
            let log = logs.entry(shard).or_default();
            log.raise(mark);
            log.earlier.extend(mark.fence.map(|_| mark));
        }
        HighWater { logs: Mutex::new(logs), writer: None, note_of_keepers: None }
    }

    pub(super) fn noting_with(self, writer: Writer, note_of_keepers: PathBuf) -> HighWater {
        HighWater { writer: Some(writer), note_of_keepers: Some(note_of_keepers), ..self }
    }

    /// What a start of the shard must reach.
    pub fn marks(&self, shard: ShardId) -> Vec<Mark> {
        let all = |log: &Log| [&log.earlier, log.own.as_slice(), &[log.furthest]].concat();
        self.logs.lock().get(&shard).map(all).unwrap_or_default()
    }

    pub fn raise(&self, shard: ShardId, mark: Mark) {
        let mut logs = self.logs.lock();
        let log = logs.entry(shard).or_default();
        if mark.position >= log.furthest.position {
            log.due = clock::tick() + SILENCE;
        }
        if mark.position > log.furthest.position || mark.fence.is_some() && log.own != Some(mark) {
            self.writer.iter().for_each(|it| it.note(shard, mark));
            log.raise(mark);
        }
    }

    /// A heartbeat of that server has told of it.
    pub fn hear(&self, host: &str, shard: ShardId, mark: Mark) {
        let mut logs = self.logs.lock();
        let log = logs.entry(shard).or_default();
        if log.host.as_ref().is_some_and(|(term, name)| *term == mark.term && name == host) {
            drop(logs);
            self.raise(shard, mark);
        } else if mark.term > 0 {
            log.rumour = Some((host.into(), mark));
        }
    }

    /// Ends once keepers vouch for the store. That is noted, and tells against any copy from before it.
    pub async fn watch(
        &self,
        store: &dyn Store,
        read_lease: Duration,
        has_keepers: impl Fn() -> bool,
    ) {
        while !has_keepers() {
            self.review(store, read_lease).await;
            tokio::time::sleep(LOOK_GAP).await;
        }
        let Some(path) = self.note_of_keepers.clone() else { return };
        let note = move || {
            std::fs::create_dir_all(path.with_file_name(""))?;
            File::create(&path)?.sync_all()?;
            File::open(path.with_file_name(""))?.sync_all()
        };
        if let Ok(Err(why)) = tokio::task::spawn_blocking(note).await {
            tracing::warn!("cannot note in --state-dir that the file system has keepers: {why}");
        }
    }

    pub(super) async fn review(&self, store: &dyn Store, read_lease: Duration) {
        let (now, mut rumours, mut doubts) = (clock::tick(), Vec::new(), Vec::new());
        for (&shard, log) in self.logs.lock().iter_mut() {
            rumours.extend(log.rumour.take().map(|it| (shard, it)));
            doubts.extend(log.earlier.iter().map(|it| (shard, *it)));
            if log.due <= now {
                log.due = now + SILENCE;
                doubts.push((shard, log.furthest));
            }
        }
        let verify = |(shard, rumour)| self.verify(store, shard, rumour);
        let compare = |(shard, mark)| self.compare(Comparison { store, shard, mark }, read_lease);
        let verified = join_all(rumours.into_iter().map(verify));
        let compared = join_all(doubts.into_iter().map(compare));
        tokio::join!(verified, compared);
    }

    async fn verify(&self, store: &dyn Store, shard: ShardId, (host, mark): (String, Mark)) {
        if let Ok(Some((claim, _))) = stored::get::<Claim>(store, &Claim::key(shard)).await
            && (claim.term, &claim.host) == (mark.term, &host)
        {
            self.logs.lock().entry(shard).or_default().host = Some((mark.term, host));
            self.raise(shard, mark);
        }
    }

    async fn compare(&self, comparison: Comparison<'_>, read_lease: Duration) {
        let Comparison { shard, mark, .. } = comparison;
        let Ok(verdict) = comparison.verdict().await else { return };
        if let Some(log) = self.logs.lock().get_mut(&shard) {
            if verdict == Verdict::Reached {
                return log.earlier.retain(|it| *it != mark);
            } else if !std::mem::replace(&mut log.is_reported, true) {
                tracing::error!(%shard, mark.position, "the log has gone back, so nobody may serve it");
            }
        }
        // The next review tries again.
        let _ = comparison.object(read_lease).await;
    }
}
