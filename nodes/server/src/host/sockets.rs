//! Threads that read, decrypt and decode for a shard, and encode, encrypt and write.
//!
//! They do only the plain case, and know of no limits. A link that brings a long message, falls behind
//! with its answers or ends is reported as stuck, and the shard's thread takes it back.

use std::future::poll_fn;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use baton_net::{Error, Receiver, Sender};
use baton_protocol::ShardId;
use baton_protocol::message::{ToClient, ToShard};
use baton_shard::LinkId;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

use super::bell::bell;
use crate::process::on_own_thread;

const THREADS_MAX: usize = 4;
/// A thread hands over what it has read once that takes this much memory.
const BATCH_BYTES: usize = 128 << 10;
const MESSAGE_BYTES_MAX: usize = 32 << 10;
/// The most that is taken from one link before the others are read.
const SHARE: usize = 32;
/// A thread that has run out of work rests for this long before it looks for more, so that the next
/// messages share its wake-up and the shard's. See journal/socket-threads.md.
const REST: Duration = Duration::from_micros(100);

pub enum Order {
    /// With whether the socket has yet to be watched from there.
    Take(LinkId, Sender<ToClient>, Receiver<ToShard>, bool),
    Send(LinkId, ToClient),
    /// Answered by [`Report::Lighter`] with these bytes, once all before it is with the socket.
    Confirm(LinkId, usize),
    /// Answered by [`Report::Back`], after all of the link's other reports.
    GiveBack(LinkId),
    Close(LinkId),
    /// For a link that the shard's thread has kept.
    Flush(LinkId, Sender<ToClient>),
}

#[allow(clippy::large_enum_variant, reason = "most reports are messages")]
pub enum Report {
    /// With its length on the wire.
    Message(ToShard, usize),
    Lighter(usize),
    /// It is read no further.
    Stuck(Option<Error>),
    Back(Receiver<ToShard>),
}

pub type Reports = Vec<(LinkId, Report)>;

/// The threads end when this is dropped, once they have carried out what was dispatched.
pub struct SocketThreads {
    /// A thread obeys all orders before it reads again, so the answers that wait here are bounded by
    /// the requests that fit in `reports` and in the shard.
    threads: Vec<(mpsc::UnboundedSender<Vec<Order>>, Vec<Order>)>,
    reports: mpsc::Receiver<Reports>,
}

impl SocketThreads {
    pub fn start(shard: ShardId) -> std::io::Result<SocketThreads> {
        let count = (std::thread::available_parallelism()?.get() / 2).clamp(1, THREADS_MAX);
        let (report, reports) = mpsc::channel(count);
        let start = |_| {
            let ((order, orders), report) = (mpsc::unbounded_channel(), report.clone());
            let run = move || tokio::task::unconstrained(Worker::new().run(orders, report));
            on_own_thread(format!("sockets-{shard}"), run).map(|()| (order, Vec::new()))
        };
        Ok(SocketThreads { threads: (0..count).map(start).collect::<Result<_, _>>()?, reports })
    }

    /// Holds it back until [`SocketThreads::dispatch`]. The orders for one link keep their order.
    pub fn order(&mut self, link: LinkId, order: Order) {
        let thread = link.0 as usize % self.threads.len();
        self.threads[thread].1.push(order);
    }

    pub fn dispatch(&mut self) {
        for (thread, orders) in self.threads.iter_mut().filter(|(_, it)| !it.is_empty()) {
            let _ = thread.send(std::mem::replace(orders, Vec::with_capacity(orders.len())));
        }
    }

    /// What is ready, but no more than the queue holds. If that is all, the task is woken for the next.
    pub fn poll_reports(&mut self, cx: &mut Context) -> Vec<Reports> {
        let next = |_| if let Poll::Ready(it) = self.reports.poll_recv(cx) { it } else { None };
        (0..=self.threads.len()).map_while(next).collect()
    }

    pub fn may_have_more_than(&self, taken: &[Reports]) -> bool {
        taken.len() > self.threads.len()
    }
}

struct Worker {
    links: FxHashMap<LinkId, Socket>,
    ring: mpsc::UnboundedSender<LinkId>,
    rung: mpsc::UnboundedReceiver<LinkId>,
    reports: Reports,
    read_bytes: usize,
}

struct Socket {
    sender: Sender<ToClient>,
    receiver: Receiver<ToShard>,
    bell: Waker,
    is_unflushed: bool,
    is_stuck: bool,
}

impl Worker {
    fn new() -> Worker {
        let (ring, rung) = mpsc::unbounded_channel();
        Worker { links: FxHashMap::default(), ring, rung, reports: Vec::new(), read_bytes: 0 }
    }

    async fn run(
        mut self,
        mut orders: mpsc::UnboundedReceiver<Vec<Order>>,
        shard: mpsc::Sender<Reports>,
    ) {
        while poll_fn(|cx| self.work(cx, &mut orders)).await {
            let is_behind = std::mem::take(&mut self.read_bytes) >= BATCH_BYTES;
            if !self.reports.is_empty() {
                let room = Vec::with_capacity(self.reports.len());
                let _ = shard.send(std::mem::replace(&mut self.reports, room)).await;
            }
            if !is_behind {
                std::thread::sleep(REST);
            }
            // Lets the runtime look at the sockets.
            tokio::task::yield_now().await;
        }
    }

    /// Pending if there was nothing to do. Otherwise says whether the shard still runs.
    fn work(
        &mut self,
        cx: &mut Context,
        orders: &mut mpsc::UnboundedReceiver<Vec<Order>>,
    ) -> Poll<bool> {
        let mut outcome = Poll::Pending;
        while let Poll::Ready(batch) = orders.poll_recv(cx) {
            let Some(batch) = batch else { return Poll::Ready(false) };
            self.obey(batch);
            outcome = Poll::Ready(true);
        }
        while self.read_bytes < BATCH_BYTES
            && let Poll::Ready(Some(id)) = self.rung.poll_recv(cx)
        {
            self.read(id);
            outcome = Poll::Ready(true);
        }
        outcome
    }

    fn obey(&mut self, orders: Vec<Order>) {
        let (mut unflushed, mut confirmations) = (Vec::new(), Vec::new());
        for order in orders {
            match order {
                Order::Take(id, sender, mut receiver, is_new) => {
                    let end = is_new.then(|| receiver.adopt().err()).flatten();
                    let (bell, is_stuck) = (bell(id, self.ring.clone()), end.is_some());
                    self.reports.extend(is_stuck.then(|| (id, Report::Stuck(end))));
                    bell.wake_by_ref();
                    self.links.insert(
                        id,
                        Socket { sender, receiver, bell, is_unflushed: false, is_stuck },
                    );
                }
                Order::Send(id, message) => {
                    let socket = self.links.get_mut(&id).expect("it has been taken");
                    socket.sender.queue(&message);
                    unflushed
                        .extend((!std::mem::replace(&mut socket.is_unflushed, true)).then_some(id));
                }
                Order::Confirm(id, bytes) => confirmations.push((id, bytes)),
                Order::GiveBack(id) => {
                    let socket = self.links.remove(&id).expect("it has been taken");
                    self.reports.push((id, Report::Back(socket.receiver)));
                }
                Order::Close(id) => {
                    self.links.remove(&id).expect("it has been taken").sender.close()
                }
                Order::Flush(id, sender) => {
                    sender.flush();
                    self.reports.push((id, Report::Lighter(0)));
                }
            }
        }
        for id in unflushed {
            let Some(socket) = self.links.get_mut(&id) else { continue };
            socket.is_unflushed = false;
            socket.sender.flush();
            if socket.sender.backlog() > 0 && !std::mem::replace(&mut socket.is_stuck, true) {
                self.reports.push((id, Report::Stuck(None)));
            }
        }
        // A link that is stuck keeps its weight until it is back, and can be weighed.
        confirmations.retain(|(id, _)| self.links.get(id).is_some_and(|it| !it.is_stuck));
        self.reports
            .extend(confirmations.into_iter().map(|(id, bytes)| (id, Report::Lighter(bytes))));
    }

    fn read(&mut self, id: LinkId) {
        let Some(socket) = self.links.get_mut(&id).filter(|it| !it.is_stuck) else { return };
        let cx = &mut Context::from_waker(&socket.bell);
        let mut read_until_stuck = || {
            for _ in 0..SHARE {
                let length = ready!(socket.receiver.poll_length(cx))?;
                if length > MESSAGE_BYTES_MAX {
                    return Poll::Ready(Ok(()));
                }
                let message = ready!(socket.receiver.poll_recv(cx))?;
                self.reports.push((id, Report::Message(message, length)));
                self.read_bytes += size_of::<Report>() + length;
                if self.read_bytes >= BATCH_BYTES {
                    break;
                }
            }
            cx.waker().wake_by_ref();
            Poll::Pending
        };
        if let Poll::Ready(stuck) = read_until_stuck() {
            socket.is_stuck = true;
            self.reports.push((id, Report::Stuck(stuck.err())));
        }
    }
}
