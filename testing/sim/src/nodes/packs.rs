//! Stands in for the gateways' packs. On a lossy network some reads are spoilt.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use baton_client::Client;
use baton_protocol::pack::PackId;
use bytes::Bytes;
use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};

use super::Cluster;
use crate::world::{Machine, Pid, sleep, world};

#[derive(Default)]
pub(super) struct Packs {
    fetcher: OnceCell<Client>,
    kept: RefCell<BTreeMap<PackId, Bytes>>,
}

type Read = (PackId, Range<u32>, oneshot::Sender<Option<Bytes>>);

/// The cluster is not `Send`, so a task of the client's reads on its behalf.
pub(super) struct PackReader(mpsc::UnboundedSender<Read>);

impl PackReader {
    pub fn start(cluster: &Cluster, pid: Pid) -> PackReader {
        let ((reads, wanted), cluster) = (mpsc::unbounded::<Read>(), cluster.clone());
        pid.detach(wanted.for_each_concurrent(None, move |(id, range, answer)| {
            read(cluster.clone(), pid, id, range).map(|bytes| drop(answer.send(bytes)))
        }));
        PackReader(reads)
    }

    pub fn read(&self, id: PackId, range: Range<u32>) -> BoxFuture<'static, Option<Bytes>> {
        let (answer, answered) = oneshot::channel();
        drop(self.0.unbounded_send((id, range, answer)));
        answered.map(|answer| answer.ok().flatten()).boxed()
    }
}

async fn read(cluster: Cluster, pid: Pid, id: PackId, range: Range<u32>) -> Option<Bytes> {
    let Packs { fetcher, kept } = &cluster.packs;
    sleep(2 * world().net.delay(pid.machine(), Machine::Director)).await;
    if !kept.borrow().contains_key(&id) {
        let pack = fetcher.get_or_init(|| cluster.client().client).pack(id).await;
        let pack = pack.inspect_err(|_| world().trace.count("packs: gone")).ok()?;
        kept.borrow_mut().insert(id, pack);
    }
    world().trace.count("packs: read");
    let mut bytes = kept.borrow()[&id][range.start as usize..range.end as usize].to_vec();
    if world().net.weather.get().lossy > 0.0 && world().dice.chance(0.2) {
        let at = world().dice.below(bytes.len() as u64);
        bytes[at as usize] ^= 1;
    }
    Some(bytes.into())
}
