//! Library clients in the test's own process, for load that needs no mount.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use baton_client::{Client, Options, RealHost};
use baton_net::Dialer;
use baton_net::security::Credential;
use bytes::Bytes;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::{Cluster, EVENTUALLY, eventually};

pub struct Clients {
    pub runtime: Runtime,
    pub host: Arc<RealHost>,
}

fn runtime() -> Runtime {
    baton_net::raise_open_file_limit();
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}

impl Clients {
    pub fn of(cluster: &Cluster) -> Clients {
        let runtime = runtime();
        let host = runtime.block_on(RealHost::connect(&cluster.addresses())).unwrap();
        Clients { runtime, host }
    }

    /// They share a new credential of this role, and have no keys to the store.
    pub fn with_credential(cluster: &Cluster, role: &str) -> Clients {
        let scratch = tempfile::tempdir().unwrap();
        let (dir, file) = (cluster.dir().to_str().unwrap(), scratch.path().join(role));
        let output = format!("--output={}", file.display());
        cluster.baton(&["credential", "issue", dir, role, "--role", role, &output]);
        let (runtime, credential) = (runtime(), Credential::read(&file).ok());
        let host = runtime.block_on(async {
            RealHost::keyless(Dialer::connect_with(&cluster.addresses(), credential).await.unwrap())
        });
        Clients { runtime, host }
    }

    /// With its own session, links and cache.
    pub fn client(&self) -> Client {
        let _inside = self.runtime.enter();
        Client::new(self.host.clone(), Options::default())
    }

    /// Waits up to a minute for calls that must succeed.
    #[track_caller]
    pub fn run<T>(&self, calls: impl Future<Output = baton_client::Result<T>>) -> T {
        let calls = async { tokio::time::timeout(EVENTUALLY, calls).await };
        self.runtime.block_on(calls).expect("a call hung").expect("a call failed")
    }
}

/// For each directory, a client that appends numbered lines to a file and syncs each, and another
/// that must then see that line, and no more. No call may fail.
pub struct Writers<'a> {
    clients: &'a Clients,
    stop: Arc<AtomicBool>,
    writers: Vec<Writer>,
}

struct Writer {
    path: String,
    synced: Arc<AtomicU64>,
    /// Returns its longest sync.
    task: JoinHandle<baton_client::Result<Duration>>,
}

impl<'a> Writers<'a> {
    /// Makes the directories too.
    pub fn start(clients: &'a Clients, dirs: &[&str]) -> Writers<'a> {
        let stop = Arc::<AtomicBool>::default();
        let start = |dir: &&str| {
            let (writer, reader) = (clients.client(), clients.client());
            clients.run(writer.paths().mkdir_all(dir));
            let (path, synced) = (format!("{dir}/lines"), Arc::<AtomicU64>::default());
            let work = write(writer, reader, path.clone(), synced.clone(), stop.clone());
            Writer { path, synced, task: clients.runtime.spawn(work) }
        };
        Writers { clients, writers: dirs.iter().map(start).collect(), stop }
    }

    /// Returns once each has synced a line that it began after this call.
    #[track_caller]
    pub fn make_progress(&self) {
        for Writer { path, synced, task } in &self.writers {
            let goal = synced.load(SeqCst) + 2;
            eventually(&format!("{path} grows"), || {
                synced.load(SeqCst) >= goal || task.is_finished()
            });
        }
    }

    /// Checks each file with a new client, and returns the longest that any sync took.
    pub fn finish(self) -> Duration {
        self.make_progress();
        self.stop.store(true, SeqCst);
        let paths = self.clients.client().paths();
        let check = |Writer { path, synced, task }| {
            let longest = self.clients.run(async { task.await.expect("a wrong answer") });
            let expected: Vec<u8> = (0..synced.load(SeqCst)).flat_map(line).collect();
            assert!(self.clients.run(paths.read(&path)) == expected, "{path} has other bytes");
            longest
        };
        self.writers.into_iter().map(check).max().unwrap_or_default()
    }
}

fn line(number: u64) -> Bytes {
    format!("line {number:010}\n").into()
}

async fn write(
    writer: Client,
    reader: Client,
    path: String,
    synced: Arc<AtomicU64>,
    stop: Arc<AtomicBool>,
) -> baton_client::Result<Duration> {
    let written = writer.paths().create_new(&path).await?;
    let read = reader.paths().open(&path, baton_client::Access::Read).await?;
    let mut longest = Duration::ZERO;
    while !stop.load(SeqCst) {
        let (line, began) = (line(synced.load(SeqCst)), Instant::now());
        let offset = written.append(line.clone()).await?;
        written.sync().await?;
        longest = longest.max(began.elapsed());
        assert_eq!(offset, synced.fetch_add(1, SeqCst) * line.len() as u64, "{path}");
        assert_eq!(read.read(offset, 2 * line.len()).await?, line, "{path}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    drop((written, read));
    writer.shutdown().await.and(reader.shutdown().await).map(|()| longest)
}
