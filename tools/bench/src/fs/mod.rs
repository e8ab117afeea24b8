//! The few calls that a workload needs, and the two ways to make them.

mod ailing;
pub mod library;
pub mod mounts;

use std::io;
use std::time::{Duration, Instant};

use baton_protocol::Id;
use bytes::Bytes;

pub const PAGE: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Open {
    Read,
    /// An existing file, without truncating it.
    Write,
    Append,
    /// `O_CREAT | O_EXCL`.
    New,
}

pub struct Directory {
    pub path: String,
    /// Spares the library a lookup.
    pub id: Option<Id>,
}

/// How a client misbehaves, where its driver can make it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    /// It can be [frozen](FileSystem::freeze).
    Freezes,
    /// It renews its leases, and never answers a revocation.
    IgnoresRevocations,
    /// It is never told that a directory has moved.
    MissesMoves,
    /// Its link breaks whenever it is about to be told so.
    BreaksOnMoves,
    /// It asks for one name at a time and keeps almost none, so every lookup is a request.
    Forgets,
}

pub trait Driver: Send + Sync + 'static {
    type Client: FileSystem;

    /// A client with no part in the workload is numbered past those that have one.
    fn client(&self, number: u32, ailment: Option<Ailment>) -> Self::Client;

    /// The driver that makes the files that a run starts from, if that is another user's.
    fn for_preparation(&self) -> Option<Self>
    where
        Self: Sized,
    {
        None
    }

    /// The store, if this process's clients have opened it.
    fn store(&self) -> Option<std::sync::Arc<baton_store::Counted>> {
        None
    }

    /// For a workload that goes below the library.
    fn library(&self) -> Option<&library::Library> {
        None
    }

    /// Whether that client would really have the ailment.
    fn can_ail(&self, number: u32, ailment: Ailment) -> bool;
}

/// One client's view. Paths start at the directory of the run.
pub trait FileSystem: Clone + Send + Sync + 'static {
    type File: Send + Sync;

    /// Starts a process on this client. Every other call is made from within one.
    fn spawn(&self, process: impl Future<Output = ()> + Send + 'static);
    fn sleep_until(&self, when: Instant) -> impl Future<Output = ()> + Send;
    /// Stops the client dead, with its connections open, and returns when it runs again.
    fn freeze(&self, duration: Duration) -> impl Future<Output = ()> + Send;
    /// Ends the session, so that nobody has to wait for its leases.
    fn leave(&self) -> impl Future<Output = io::Result<()>> + Send;

    /// `stat`.
    fn size(&self, path: &str) -> impl Future<Output = io::Result<u64>> + Send;
    fn list(&self, path: &str) -> impl Future<Output = io::Result<Vec<String>>> + Send;
    fn read_link(&self, path: &str) -> impl Future<Output = io::Result<String>> + Send;
    fn mkdir(&self, path: &str) -> impl Future<Output = io::Result<()>> + Send;
    fn symlink(&self, target: &str, path: &str) -> impl Future<Output = io::Result<()>> + Send;
    fn rename(&self, from: &str, to: &str) -> impl Future<Output = io::Result<()>> + Send;
    fn open(&self, path: &str, how: Open) -> impl Future<Output = io::Result<Self::File>> + Send;
    /// Makes files with these names and data in one directory, by the quickest calls that there are.
    fn put_many(
        &self,
        dir: &Directory,
        files: Vec<(String, Bytes)>,
    ) -> impl Future<Output = io::Result<()>> + Send {
        put_each(self, &dir.path, files)
    }
    /// The same for subdirectories.
    fn mkdir_many(
        &self,
        dir: &str,
        names: &[String],
    ) -> impl Future<Output = io::Result<Vec<Directory>>> + Send {
        async move {
            let mut made = Vec::new();
            for name in names {
                let path = format!("{dir}/{name}");
                self.mkdir(&path).await?;
                made.push(Directory { path, id: None });
            }
            Ok(made)
        }
    }
    /// All that is in a directory which has only subdirectories.
    fn subdirectories(&self, dir: &str) -> impl Future<Output = io::Result<Vec<Directory>>> + Send {
        async move {
            let names = self.list(dir).await?.into_iter();
            Ok(names.map(|name| Directory { path: format!("{dir}/{name}"), id: None }).collect())
        }
    }
    /// `fstatat`.
    fn size_in(&self, dir: &Directory, name: &str) -> impl Future<Output = io::Result<u64>> + Send {
        async move { self.size(&format!("{}/{name}", dir.path)).await }
    }

    /// `fstat`.
    fn length(&self, file: &Self::File) -> impl Future<Output = io::Result<u64>> + Send;
    /// Short only at the end of the file.
    fn read(
        &self,
        file: &Self::File,
        offset: u64,
        len: u64,
    ) -> impl Future<Output = io::Result<Bytes>> + Send;
    /// Maps the file, copies out the [`PAGE`]s at those offsets, and unmaps it.
    fn map(
        &self,
        file: &Self::File,
        len: u64,
        offsets: &[u64],
    ) -> impl Future<Output = io::Result<Vec<Bytes>>> + Send;
    fn write(
        &self,
        file: &Self::File,
        offset: u64,
        data: Bytes,
    ) -> impl Future<Output = io::Result<()>> + Send;
    fn append(&self, file: &Self::File, data: Bytes)
    -> impl Future<Output = io::Result<()>> + Send;
    fn fsync(&self, file: &Self::File) -> impl Future<Output = io::Result<()>> + Send;
    fn close(&self, file: Self::File) -> impl Future<Output = io::Result<()>> + Send;
}

/// Runs a process on a client. It goes on even if nobody waits for its result.
pub fn start<F: FileSystem, T: Send + 'static>(
    client: &F,
    process: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> + Send + 'static {
    let (done, result) = tokio::sync::oneshot::channel();
    client.spawn(async move { drop(done.send(process.await)) });
    async { result.await.expect("a process of the benchmark panicked") }
}

/// Creates a file, and with `durable` syncs it.
pub async fn put<F: FileSystem>(fs: &F, path: &str, data: Bytes, durable: bool) -> io::Result<()> {
    let file = fs.open(path, Open::New).await?;
    if !data.is_empty() {
        fs.write(&file, 0, data).await?;
    }
    if durable {
        fs.fsync(&file).await?;
    }
    fs.close(file).await
}

async fn put_each<F: FileSystem>(fs: &F, dir: &str, files: Vec<(String, Bytes)>) -> io::Result<()> {
    for (name, data) in files {
        let durable = !data.is_empty();
        put(fs, &format!("{dir}/{name}"), data, durable).await?;
    }
    Ok(())
}

/// Reads at most `limit` bytes from the start of a file, if there is such a file.
pub async fn get<F: FileSystem>(fs: &F, path: &str, limit: u64) -> io::Result<Option<Bytes>> {
    let file = match fs.open(path, Open::Read).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    let data = fs.read(&file, 0, limit).await?;
    fs.close(file).await?;
    Ok(Some(data))
}
