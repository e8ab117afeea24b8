//! Takes requests on as they arrive, and counts them: for the balancer, and against the share of their
//! credential while they wait.

use baton_protocol::message::Request;
use baton_protocol::permission::Principal;
use baton_protocol::{Holdings, Id};
use rustc_hash::FxHashMap;

use crate::commit::Clients;
use crate::context::Context;
use crate::ids::ClientId;
use crate::interface::LinkId;
use crate::waiting::{Admitted, Wait, Work};

/// Bounds the count of requests by directory that is kept for the balancer.
const HOMES_COUNTED: usize = 1 << 16;
/// A large request that nobody else waits for is rare, and as good when it is sent again. It is kept
/// only while its credential uses less than this part of its share.
const DISPENSABLE_SHARE: usize = 32;

#[derive(Default)]
pub struct Intake {
    /// Requests since the balancer last asked, by the directory that they were about.
    load: FxHashMap<Id, u64>,
    /// The bytes of the requests that have had to wait, by credential.
    waiting: Holdings,
}

impl Intake {
    /// Queues a request to be served, unless it is here already or its client has too many here.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        clients: &mut Clients,
        (link, id): (LinkId, ClientId),
        mut request: Request,
    ) {
        request.op.take_off_wire();
        let Some(client) = clients.sessions.get_mut(id) else { return };
        let (session, rights, target) = (client.session(), client.rights(), request.op.target());
        let heard = cx.served();
        let author = client.users.author;
        client.note_lag(cx, &request);
        // Even a repeat of a request that is waiting shows that the holder is alive.
        if let Some(token) = request.op.token() {
            clients.liveness.renew(
                cx,
                target,
                Principal { credential: rights.credential, session },
                token,
                heard,
            );
        }
        let is_new = client.begin_request(&request, &mut cx.io);
        // Even a new copy may have a transaction, if an earlier one was dropped.
        if request.is_withdrawn() {
            client.withdraw_request(request.seq);
        }
        if !is_new {
            if request.is_withdrawn() {
                cx.waiting.wake(Wait::File(target));
            }
            return;
        }
        cx.io.counters.requests += 1;
        if self.load.len() < HOMES_COUNTED || self.load.contains_key(&target.home()) {
            *self.load.entry(target.home()).or_default() += 1;
        }
        let (arrived, since) = (clients.callbacks.next_arrival(), cx.now());
        let admitted = Admitted {
            client: id,
            link,
            session,
            rights,
            request,
            author,
            is_let_in: false.into(),
            arrived,
            since,
            heard,
            charged: 0,
        };
        cx.waiting.ready.push_back(Work::Request(Box::new(admitted)));
    }

    /// A request has been tried, and must wait. Returns whether it is kept.
    pub fn keep(
        &mut self,
        cx: &mut Context,
        clients: &mut Clients,
        request: &mut Admitted,
        wait: Wait,
    ) -> bool {
        if request.charged > 0 && wait != Wait::Share {
            return true;
        }
        let (Request { seq, op, .. }, credential) = (&request.request, request.rights.credential);
        let is_dispensable = op.bulk_bytes() > 0 && !op.is_urgent();
        // A change loses nothing by being forgotten, but a read that starts again must ask for another
        // flush, and is forgotten again before that comes. So the last of the room is for reads.
        let most = cx.config.limits.waiting_bytes;
        let room = if op.is_change() { 2 * most - most / 4 } else { 2 * most };
        let is_over = wait == Wait::Share
            || is_dispensable && self.waiting.of(credential) >= most / DISPENSABLE_SHARE
            || !self.waiting.has_room(credential, room);
        // Keeping those that have begun is what bounds the transactions that one session can have.
        if is_over && !cx.state.own.transactions.contains_key(&(op.target(), request.call())) {
            let client = clients.sessions.get_mut(request.client);
            if let Some(client) = client.filter(|client| client.is_on(request.link)) {
                client.forget_request(*seq, &mut cx.io);
            }
            return false;
        }
        if request.charged == 0 {
            request.charged = size_of::<Admitted>() + op.bytes();
            self.waiting.take(credential, request.charged);
        }
        true
    }

    /// The request has been answered or dropped.
    pub fn release(&mut self, request: &Admitted) {
        if request.charged > 0 {
            self.waiting.give_back(request.rights.credential, request.charged);
        }
    }

    /// The counts since the last call, for the directories that the shard still owns.
    pub fn take_load(&mut self, cx: &Context) -> Vec<(Id, u64)> {
        self.load.drain().filter(|(home, _)| cx.owns(*home)).collect()
    }

    pub fn check_invariants(&self, cx: &Context) {
        let charged = |work: &Work| if let Work::Request(it) = work { it.charged } else { 0 };
        let all = cx.waiting.iter().chain(&cx.waiting.ready);
        assert_eq!(all.map(charged).sum::<usize>(), self.waiting.total());
        assert!(self.load.len() <= HOMES_COUNTED);
    }
}
