//! Takes requests on as they arrive, and counts them for the balancer.

use baton_protocol::Id;
use baton_protocol::message::Request;
use rustc_hash::FxHashMap;

use crate::commit::Clients;
use crate::context::Context;
use crate::ids::ClientId;
use crate::interface::LinkId;
use crate::waiting::{Admitted, Work};

/// Bounds the count of requests by directory that is kept for the balancer.
const HOMES_COUNTED: usize = 1 << 16;

#[derive(Default)]
pub struct Intake {
    /// Requests since the balancer last asked, by the directory that they were about.
    load: FxHashMap<Id, u64>,
}

impl Intake {
    /// Queues a request to be served, unless it is here already or its client has too many here.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        clients: &mut Clients,
        (link, id): (LinkId, ClientId),
        request: Request,
    ) {
        let Some(client) = clients.sessions.get_mut(id) else { return };
        let (session, rights, target) = (client.session(), client.rights(), request.op.target());
        let heard = cx.served();
        // Even a repeat of a request that is waiting shows that the holder is alive.
        if let Some(token) = request.op.token() {
            clients.liveness.renew(cx, target, session, token, heard);
        }
        if !client.begin_request(&request, &mut cx.io) {
            return;
        }
        cx.io.counters.requests += 1;
        if self.load.len() < HOMES_COUNTED || self.load.contains_key(&target.home()) {
            *self.load.entry(target.home()).or_default() += 1;
        }
        let (arrived, since) = (clients.callbacks.next_arrival(), cx.now());
        let admitted =
            Admitted { client: id, link, session, rights, request, arrived, since, heard };
        cx.waiting.ready.push_back(Work::Request(Box::new(admitted)));
    }

    /// The counts since the last call, for the directories that the shard still owns.
    pub fn take_load(&mut self, cx: &Context) -> Vec<(Id, u64)> {
        self.load.drain().filter(|(home, _)| cx.owns(*home)).collect()
    }

    pub fn check_invariants(&self) {
        assert!(self.load.len() <= HOMES_COUNTED);
    }
}
