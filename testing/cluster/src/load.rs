//! Requests that no cache answers, to keep servers busy.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_net::Link;
use baton_protocol::message::{Request, ToClient, ToShard};
use baton_protocol::{Id, Op, Seq, ShardId};
use tokio::task::JoinSet;

use crate::Clients;

/// It ends when it is dropped.
pub struct Load<'a> {
    clients: &'a Clients,
    tasks: JoinSet<()>,
    answers: Arc<AtomicU64>,
}

impl<'a> Load<'a> {
    pub fn new(clients: &'a Clients) -> Load<'a> {
        Load { clients, tasks: JoinSet::new(), answers: Arc::default() }
    }

    pub fn answers(&self) -> u64 {
        self.answers.load(Relaxed)
    }

    /// Asks about a file `rate` times a second, wherever it moves.
    pub fn heat(&mut self, id: Id, rate: u32) {
        const BURSTS_A_SECOND: u32 = 20;
        let (client, answers) = (self.clients.client(), self.answers.clone());
        let work = async move {
            let mut bursts = tokio::time::interval(Duration::from_secs(1) / BURSTS_A_SECOND);
            loop {
                bursts.tick().await;
                let burst = (0..rate / BURSTS_A_SECOND).map(|_| client.layout(id, 0));
                let answered = futures::future::try_join_all(burst).await.expect("a call failed");
                answers.fetch_add(answered.len() as u64, Relaxed);
            }
        };
        self.tasks.spawn_on(work, self.clients.runtime.handle());
    }

    /// Makes a directory with a file in it.
    pub fn file_in(&self, dir: &str) -> Id {
        let client = self.clients.client();
        self.clients.run(async {
            client.paths().mkdir_all(dir).await?;
            let id = client.paths().open_or_create(format!("{dir}/hot")).await?.id();
            client.shutdown().await.map(|()| id)
        })
    }

    /// One link to shard 0 that keeps `depth` requests about a file unanswered, whatever the
    /// protocol allows.
    pub fn flood(&mut self, id: Id, depth: usize) {
        let ((sender, mut receiver), answers) = (self.link(), self.answers.clone());
        let work = async move {
            let mut requests = (1..).map(|seq| request(id, seq));
            let mut ask = |count| {
                requests.by_ref().take(count).for_each(|request| sender.queue(&request));
                sender.flush();
            };
            let batch = depth.div_ceil(4);
            ask(depth);
            loop {
                for _ in 0..batch {
                    while !matches!(receiver.recv().await.expect("cut off"), ToClient::Reply(_)) {}
                }
                answers.fetch_add(batch as u64, Relaxed);
                ask(batch);
            }
        };
        self.tasks.spawn_on(work, self.clients.runtime.handle());
    }

    /// One link to shard 0 that sends whatever its socket will take, and never reads an answer.
    pub fn flood_deafly(&mut self, id: Id) {
        let (sender, mut receiver) = self.link();
        let work = async move {
            let mut requests = (1..).map(|seq| request(id, seq));
            while receiver.drained().await.is_ok() {
                requests.by_ref().take(1000).for_each(|request| sender.queue(&request));
            }
        };
        self.tasks.spawn_on(work, self.clients.runtime.handle());
    }

    /// One client that writes small files into `dir`, `depth` at a time, and removes them again.
    pub fn flood_with_files(&mut self, dir: &str, depth: usize) {
        let paths = self.clients.client().paths();
        self.clients.run(paths.mkdir_all(dir));
        for path in (0..depth).map(|number| format!("{dir}/{number}")) {
            let (paths, answers) = (paths.clone(), self.answers.clone());
            let work = async move {
                loop {
                    paths.write(&path, vec![7; 2000].into()).await.expect("a write failed");
                    paths.unlink(&path).await.expect("an unlink failed");
                    answers.fetch_add(1, Relaxed);
                }
            };
            self.tasks.spawn_on(work, self.clients.runtime.handle());
        }
    }

    /// How long shard 0 takes by that clock over each of a polite client's renewals, one every
    /// 10 ms. The shortest comes first.
    pub fn renewals(clients: &Clients, count: u64, clock: impl Fn() -> Duration) -> Vec<Duration> {
        let (sender, mut receiver) = Load::new(clients).link();
        let mut times = Vec::new();
        for nonce in 0..count {
            let began = clock();
            sender.send(&ToShard::Renew { nonce });
            clients.run(async {
                while !matches!(receiver.recv().await.expect("cut off"), ToClient::Renewed { .. }) {
                }
                Ok(())
            });
            times.push(clock() - began);
            std::thread::sleep(Duration::from_millis(10));
        }
        times.sort();
        times
    }

    fn link(&self) -> Link {
        let dialer = self.clients.host.dialer();
        self.clients
            .runtime
            .block_on(dialer.dial(ShardId(0), dialer.new_session(), "load"))
            .unwrap()
    }
}

fn request(id: Id, seq: u64) -> ToShard {
    let (seq, op) = (Seq(seq), Op::GetAttr { id, whole: false });
    ToShard::Request(Request {
        seq,
        answered_below: Seq(1),
        age: 0,
        handled: Vec::new(),
        permit: None,
        has_locks: false,
        op,
    })
}
