//! The flags of `baton mount`, and the options of a mount that they stand for.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use baton_client::BlockCache;
use baton_net::security::secret_file;
use baton_protocol::message::Rights;
use bytesize::ByteSize;

use super::background::STANDARD_ERROR;
use crate::input;
use crate::metrics::Watching;

/// Mount the file system, and serve it until it is unmounted
#[derive(clap::Args)]
#[command(
    args_override_self = true,
    after_help = "Examples:
  baton mount meta1:7420,meta2:7420 /film --cache-dir /var/cache/baton
  baton mount meta1:7420,meta2:7420:/moana /shows/moana
  mount -t baton meta1:7420,meta2:7420 /film -o sync_close,cache_dir=/var/cache/baton
  baton mount meta1:7420,meta2:7420 /film --replace --background
  umount /film"
)]
pub struct Args {
    /// One or more of the cluster's servers, and perhaps a volume to mount by itself
    #[arg(value_name = "HOST[:PORT][,...][:/VOLUME]")]
    pub(super) addresses: String,
    /// A directory of this machine
    pub(super) mountpoint: PathBuf,
    /// What `baton clients` calls this mount [default: HOSTNAME:MOUNTPOINT]
    #[arg(long)]
    name: Option<String>,
    // Lets one kernel play several machines, as `baton up` does. It is off because programs can use every
    // mount of their kernel. Turn it on only in a test cluster. See journal/records-of-losses.md.
    /// For test clusters: count as a machine of this name, which shares no lost writes or locks with
    /// the mounts of other names [default: all mounts of this boot are one machine]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// A file from `baton credential issue`. Servers off loopback want one
    #[arg(long, env = baton_net::security::VARIABLE, hide_env_values = true, value_name = "FILE")]
    pub(super) credential: Option<PathBuf>,
    // Saves fetching blocks again once they have left memory, or after a remount. That gain was not
    // measured. It is off because only the operator knows of a local disk with room. Turn it on for
    // a render node that has one. See journal/client.md.
    /// Keep file data in this directory too, where it survives a remount
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The most that the cache directory holds
    #[arg(long, value_name = "SIZE", value_parser = input::size, default_value = "20GiB", requires = "cache_dir")]
    cache_size: ByteSize,
    /// The most file data that is kept in memory, besides the kernel's page cache. Copies of
    /// pages that may be mapped for writing can take as much again, or an eighth of the machine's memory.
    /// The mount also keeps track of one file for each 512 bytes of this
    #[arg(long, value_name = "SIZE", value_parser = input::size, default_value = "256MiB")]
    memory_cache: ByteSize,
    // Keeps file handles good across a remount; nothing was measured. It is off because it needs a
    // file on a local disk, and few programs keep handles that long. Turn it on for a mount that
    // NFS exports. See journal/old-sizes.md.
    /// Keep a table in this file, on a local disk, so that file handles outlive a remount: for
    /// an NFS server that exports the mount
    #[arg(long, value_name = "FILE")]
    file_handles: Option<PathBuf>,
    // Saves the hop through a gateway. On a directory store a task waited 9 to 10 ms for textures,
    // against 19 to 21; a warm night on RADOS showed no gain. It is off because whoever has the
    // store's keys can destroy its data. Turn it on only for a trusted machine. See
    // journal/gateways.md.
    /// Read and write file data in the store itself, with this machine's keys to it. That is the
    /// default only while the cluster has no gateway and its servers are not --keyless
    #[arg(long)]
    pub(super) direct: bool,
    // Lets this machine do without keys to the store, even if the cluster has no gateway. It gains
    // safety, and what it costs when servers carry the blocks was not measured. It is off so that a
    // mount does what its cluster says. Turn it on for a machine that must hold no keys, in a
    // cluster whose other mounts open the store. See journal/gateways.md.
    /// Never open the store: gateways or servers carry all file data
    #[arg(long, conflicts_with = "direct")]
    pub(super) keyless: bool,
    // A file that has been closed then outlives its mount, and `close` reports a failed write. It
    // is off because each `close` after a write would wait for the store, which was not measured.
    // Turn it on for programs that rely on `close`, as on NFS, and never sync. No journal entry
    // weighs it; journal/independent-check.md tells how it is checked.
    /// Make close wait until the file is durable, as fsync does
    #[arg(long)]
    sync_close: bool,
    // A lost exclusive lock stops all changes on its machine until its holder lets go, and this ends that
    // within a second. It is off because the holder may be an artist's program with unsaved work. Turn it
    // on for a render node, whose scheduler runs the task again. See journal/lost-locks.md.
    /// For render nodes: kill the programs that have lost an exclusive lock, and their children, so
    /// that the machine can write again
    #[arg(long)]
    kill_lock_holders: bool,
    /// Changes nothing: no name is buffered
    #[arg(long, hide = true)]
    buffer_names: bool,
    /// Changes nothing: every change of names or attributes is durable when it returns
    #[arg(long, hide = true)]
    dirsync: bool,
    /// Changes nothing: names are always long where the kernel allows it
    #[arg(long, hide = true)]
    long_names: bool,
    /// Changes nothing: no write goes through the page cache
    #[arg(long, hide = true)]
    loose_mappings: bool,
    /// Changes nothing: no write goes through the page cache
    #[arg(long, hide = true)]
    ring_pages: bool,
    // Guards against changes by mistake. It is off because jobs write. Turn it on for a machine
    // that only reads. It is mount(8)'s usual option: nothing was measured, and it has no journal
    // entry.
    /// Refuse all changes [-o ro]
    #[arg(long)]
    read_only: bool,
    // Lets setuid programs work from the mount. It is off because root on any machine that may
    // write could then make itself root here. Turn it on only if all of those are trusted. Nothing
    // was measured. journal/bugs/S3-former-owner.md shows the risk.
    /// Honour setuid and setgid programs [in fstab: allow_suid]
    #[arg(long)]
    suid: bool,
    // Lets device nodes work, as in a root file system. It is off because a node that was made on
    // another machine could open this one's disks. Turn it on only if every machine that may write
    // is trusted. It is mount(8)'s usual option: nothing was measured, and it has no journal entry.
    /// Let device nodes be opened [in fstab: allow_dev]
    #[arg(long)]
    dev: bool,
    // Keeps what others have written from being run here. It is off because farms load their
    // software from the mount. Turn it on for a machine that only handles data. It is mount(8)'s
    // usual option: nothing was measured, and it has no journal entry.
    /// Run no programs from the mount
    #[arg(long)]
    noexec: bool,
    // Keeps a link that another machine has made from leading a program here astray. It is off because
    // shows are full of links. Turn it on for a privileged service that walks users' directories. It is
    // mount(8)'s usual option: nothing was measured, and it has no journal entry.
    /// Follow no symbolic links in the mount
    #[arg(long)]
    nosymfollow: bool,
    // Nothing that has returned is then lost with the mount. It is off because every write waits for the
    // store. Turn it on for programs that never sync, and must lose nothing. It is mount(8)'s usual
    // option: nothing was measured, and it has no journal entry.
    /// Make every write wait until it is durable, as O_SYNC does
    #[arg(long)]
    sync: bool,
    /// How long to keep trying if no server answers, such as 0s, 10min or forever. The `_netdev` of a
    /// line in fstab means forever, so that a machine which starts before its servers still mounts
    #[arg(long, env = "BATON_WAIT", value_name = "TIME", value_parser = input::time_or_forever, default_value = "5s")]
    pub(super) wait: Duration,
    /// Return once the mount works, and serve it in the background
    #[arg(long)]
    pub(super) background: bool,
    /// Take over from the process that serves the mount there, as for an upgrade. Programs keep their
    /// files, mappings and locks, and see the same mount
    #[arg(long)]
    pub(super) replace: bool,
    /// Where a mount in the background logs, or - for standard error [default: /var/log/baton/MOUNTPOINT.log]
    #[arg(long, value_name = "FILE")]
    pub(super) log: Option<PathBuf>,
    /// What `mount --fake` passes on: check the options, and mount nothing
    #[arg(short = 'f', hide = true)]
    pub(super) fake: bool,
    /// All the options of `mount -o remount`
    #[arg(long, hide = true)]
    pub(super) remount: Option<String>,
    #[command(flatten)]
    pub watching: Watching,
    /// Any of the above as in fstab, such as `-o ro,sync_close,cache_size=100GiB`
    #[arg(short = 'o', value_name = "OPTION[,...]")]
    _spelled_out_before_parsing: Vec<String>,
}

impl Args {
    pub(super) fn make_paths_absolute(&mut self) -> std::io::Result<()> {
        let log = self.log.as_mut().filter(|it| *it != Path::new(STANDARD_ERROR));
        for path in [&mut self.cache_dir, &mut self.file_handles].into_iter().flatten().chain(log) {
            *path = std::path::absolute(&path)?;
        }
        Ok(())
    }

    /// The files and directories that the mount goes on using.
    pub(super) fn own_files(&self) -> impl Iterator<Item = &Path> {
        [&self.cache_dir, &self.file_handles, &self.credential]
            .into_iter()
            .filter_map(Option::as_deref)
    }

    /// Call it once, since it may be a pipe.
    pub(super) fn read_credential(&self) -> Result<Option<String>, baton_net::Error> {
        let pem = self.credential.as_deref().map(secret_file::read).transpose();
        pem.map_err(|why| self.unusable_credential(why))
    }

    fn unusable_credential(&self, why: impl ToString) -> baton_net::Error {
        let file = self.credential.clone().unwrap_or_default();
        baton_net::Error::Credential(secret_file::shown(&file), why.to_string())
    }

    /// A digest of what decides how the mount behaves. It has the credential itself, and not its path.
    pub(super) fn terms(&self, credential: &Option<String>) -> String {
        let flags = [self.read_only, self.suid, self.dev, self.noexec, self.nosymfollow];
        format!("{}{flags:?}", self.fixed_terms(credential))
    }

    /// How the terms begin: with all that no remount can change.
    pub(super) fn fixed_terms(&self, credential: &Option<String>) -> String {
        let mut digest = DefaultHasher::new();
        (credential, self.sync, &self.log, format!("{:?}", self.watching)).hash(&mut digest);
        ([self.direct, self.keyless], &self.machine).hash(&mut digest);
        [self.sync_close, self.dirsync, self.kill_lock_holders].hash(&mut digest);
        (&self.name, &self.file_handles).hash(&mut digest);
        (&self.cache_dir, self.cache_size.as_u64(), self.memory_cache.as_u64()).hash(&mut digest);
        format!("{:016x}", digest.finish())
    }

    /// Without its directory.
    pub(super) fn block_cache(&self) -> BlockCache {
        BlockCache::new(self.memory_cache.as_u64() as usize)
    }

    pub(super) fn cache_dir(&self) -> Option<(PathBuf, u64)> {
        self.cache_dir.clone().map(|dir| (dir, self.cache_size.as_u64()))
    }

    pub(super) fn options(
        &self,
        mountpoint: &Path,
        blocks: BlockCache,
        rights: Rights,
    ) -> anyhow::Result<baton_mount::Options> {
        // Limits are kept by the exact name, so the mountpoint stays as it was typed.
        let name = self.name.clone().unwrap_or_else(|| {
            let machine = rustix::system::uname();
            format!("{}:{}", machine.nodename().to_string_lossy(), mountpoint.display())
        });
        let machine = crate::mounts::this_machine(self.machine.as_deref().unwrap_or_default())?;
        let handle_table = self.file_handles.as_ref().map(|path| {
            baton_mount::HandleTable::on_disk(path).map(std::sync::Arc::new).with_context(|| {
                format!("give another --file-handles, since {} cannot be used", path.display())
            })
        });
        Ok(baton_mount::Options {
            handle_table: handle_table.transpose()?,
            kernel: baton_mount::MountOptions {
                read_only: self.read_only || !rights.write,
                suid: self.suid,
                dev: self.dev,
                no_exec: self.noexec,
                no_symfollow: self.nosymfollow,
                sync: self.sync,
                ..Default::default()
            },
            client: baton_client::Options {
                name,
                machine: Some(machine),
                blocks: Some(blocks),
                // A long name lasts only while the client caches it. A listed file that is in use counts four times.
                cached_facts: (self.memory_cache.as_u64() as usize / 256).max(100_000),
                ..Default::default()
            },
            mapped_bytes: self.memory_cache.as_u64().max(usable_memory() / 8),
            sync_close: self.sync_close,
            kill_lock_holders: self.kill_lock_holders,
            ..Default::default()
        })
    }
}

/// The machine's memory, or a container's share of it.
fn usable_memory() -> u64 {
    let machine = rustix::system::sysinfo();
    let limits = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];
    let limits =
        limits.iter().filter_map(|it| std::fs::read_to_string(it).ok()?.trim().parse().ok());
    limits.fold(machine.totalram * u64::from(machine.mem_unit), u64::min)
}
