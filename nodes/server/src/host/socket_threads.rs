//! Threads that read, decrypt, encrypt and write for a server's shards.
//!
//! That is most of what a request costs. But a request that crosses threads takes longer, so a shard works
//! its sockets itself until several wait at once. It then gives each a **job**, which is one flush
//! and one read. Limits and turns stay with the shard, which leaves a socket alone until it is back.

use std::sync::Arc;
use std::task::{Context, Poll};

use baton_shard::LinkId;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::socket::{Pause, Room, Socket, Weight};
use crate::process::Pool;

const THREADS_MAX: usize = 6;
/// So many jobs share the cost of waking a thread, and of waking the shard again.
const BATCH: usize = 16;

pub struct SocketThreads(Pool);

impl SocketThreads {
    pub fn start() -> std::io::Result<SocketThreads> {
        let threads = (std::thread::available_parallelism()?.get() - 1).clamp(1, THREADS_MAX);
        Pool::start("sockets", threads).map(SocketThreads)
    }

    pub fn jobs(&self) -> SocketJobs {
        let threads = self.0.handle().clone();
        let (report, reports) = mpsc::unbounded_channel();
        SocketJobs { threads, batch: Vec::new(), under_way: 0, report, reports }
    }
}

pub struct SocketJob {
    pub link: LinkId,
    pub socket: Arc<Mutex<Socket>>,
    /// `None` if it is not to be read.
    pub room: Option<Room>,
}

pub struct Report {
    pub link: LinkId,
    pub weight: Weight,
    /// It was not read to its end.
    pub has_more: bool,
}

impl SocketJob {
    fn run(self) -> Report {
        let mut socket = self.socket.lock();
        socket.flush();
        let has_more = self.room.is_some_and(|room| socket.read(room) != Pause::Socket);
        Report { link: self.link, weight: socket.weight(), has_more }
    }
}

/// Those of one shard. A link is on one at most, which bounds them.
pub struct SocketJobs {
    threads: Handle,
    batch: Vec<SocketJob>,
    under_way: usize,
    report: mpsc::UnboundedSender<Vec<Report>>,
    reports: mpsc::UnboundedReceiver<Vec<Report>>,
}

impl SocketJobs {
    pub fn under_way(&self) -> usize {
        self.under_way
    }

    /// It may not begin before [`SocketJobs::dispatch`].
    pub fn add(&mut self, job: SocketJob) {
        self.under_way += 1;
        self.batch.push(job);
        if self.batch.len() == BATCH {
            self.dispatch();
        }
    }

    pub fn dispatch(&mut self) {
        if !self.batch.is_empty() {
            let batch = std::mem::replace(&mut self.batch, Vec::with_capacity(BATCH));
            let report = self.report.clone();
            // Tokio's budget would make a socket that is ready look idle.
            self.threads.spawn(tokio::task::unconstrained(async move {
                _ = report.send(batch.into_iter().map(SocketJob::run).collect());
            }));
        }
    }

    pub fn poll_reports(&mut self, cx: &mut Context) -> Option<Vec<Report>> {
        let Poll::Ready(reports) = self.reports.poll_recv(cx) else { return None };
        reports.inspect(|it| self.under_way -= it.len())
    }
}
