//! The client library against real servers.

mod crowd;
mod guesses;
mod parts;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use baton_client::{Access, BlockCache, Client, Options, RealHost, RenameMode};
use baton_protocol::{AttrChange, Lock, LockKind, LockMode, ShardId, WINDOW};
use baton_store::{Listing, Store, StoreError, StoreOp, StoreResult, Usage};
use baton_testing::{Clients, Cluster};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use libc::{EAGAIN, EEXIST, EINVAL, EISDIR, ELOOP, ENOENT, ENOTDIR, ENOTEMPTY, ENXIO};

const PATIENCE: Duration = Duration::from_secs(150);

fn on_a_cluster(story: impl AsyncFnOnce(&Cluster, Arc<RealHost>)) {
    let cluster = Cluster::builder().mounts(0).start();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    runtime.unwrap().block_on(async {
        let host = RealHost::connect(&cluster.addresses()).await.unwrap();
        tokio::time::timeout(PATIENCE, story(&cluster, host)).await.expect("a call hangs");
    });
}

fn client(host: &Arc<RealHost>) -> Client {
    Client::new(host.clone(), Options::default())
}

fn noise(random: &mut fastrand::Rng, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    random.fill(&mut bytes);
    bytes.into()
}

/// Passes the directory round the shards, for as long as it is polled.
async fn keep_moving(operator: Client, path: &str) {
    let dir = operator.paths().resolve(path).await.unwrap().id;
    for shard in (0..3).cycle() {
        // An importer that is still starting may refuse.
        let _ = operator.move_dir(dir, ShardId(shard)).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

async fn while_moving(host: &Arc<RealHost>, path: &str, work: impl Future<Output = ()>) {
    tokio::select! {
        () = keep_moving(client(host), path) => unreachable!(),
        () = work => {}
    }
}

#[test]
fn paths_behave_as_on_a_local_disk() {
    on_a_cluster(async |_, host| {
        let (paths, other) = (client(&host).paths(), client(&host).paths());
        paths.mkdir_all("/assets/tree/v1").await.unwrap();
        paths.write("/assets/tree/v1/model", "bark".into()).await.unwrap();
        paths.symlink("../tree/v1", "/assets/tree/latest").await.unwrap();
        paths.symlink("/loop", "/loop").await.unwrap();
        assert_eq!(other.read("assets/./tree/latest/model").await.unwrap(), "bark");
        assert_eq!(other.read_link("/assets/tree/latest").await.unwrap(), Path::new("../tree/v1"));

        let model = "/assets/tree/v1/model";
        for (refused, errno) in [
            (other.stat("/assets/bush").await.err(), ENOENT),
            (other.stat("/loop").await.err(), ELOOP),
            (other.stat("/assets/tree/v1/model/leaf").await.err(), ENOTDIR),
            (other.create_new(model).await.err(), EEXIST),
            (other.unlink("/assets").await.err(), EISDIR),
            (other.rmdir("/assets").await.err(), ENOTEMPTY),
            (other.rename("/assets", "/assets/tree/v2").await.err(), EINVAL),
            (other.rename("/assets/tree/v1", "/assets").await.err(), ENOTEMPTY),
            (other.rename_with(model, "/loop", RenameMode::NoReplace).await.err(), EEXIST),
        ] {
            assert_eq!(refused.as_ref().map(|error| error.errno()), Some(errno), "{refused:?}");
        }

        other.rename_with("/assets/tree/v1", "/loop", RenameMode::Exchange).await.unwrap();
        assert_eq!(paths.read("/loop/model").await.unwrap(), "bark");
        other.remove_all("/assets").await.unwrap();
        assert_eq!(paths.list("/").await.unwrap().len(), 1);
    });
}

#[test]
fn two_clients_take_turns_at_a_file_that_keeps_moving_and_always_agree_with_a_model() {
    on_a_cluster(async |_, host| {
        let clients = [client(&host).paths(), client(&host).paths()];
        clients[0].mkdir("/shot").await.unwrap();
        let open = async |who: usize| clients[who].open_or_create("/shot/cache").await.unwrap();
        let mut files = [open(0).await, open(1).await];
        let (mut model, mut random, mut who) = (Vec::new(), fastrand::Rng::with_seed(1), 0);
        while_moving(&host, "/shot", async {
            for step in 0..1500 {
                who ^= usize::from(random.u8(..12) == 0);
                let offset = random.usize(..2 * WINDOW as usize);
                let len = 1 + (random.usize(..1 << 20) >> random.u8(..16));
                let (file, end) = (&files[who], offset + len);
                let there = offset.min(model.len())..end.min(model.len());
                match random.u8(..20) {
                    0..7 => {
                        let data = noise(&mut random, len);
                        model.resize(model.len().max(end), 0);
                        model[offset..end].copy_from_slice(&data);
                        file.write(offset as u64, data).await.unwrap();
                    }
                    7 | 8 => {
                        let data = noise(&mut random, len);
                        assert_eq!(file.append(data.clone()).await, Ok(model.len() as u64));
                        model.extend(data);
                    }
                    9 => {
                        model[there].fill(0);
                        file.punch_hole(offset as u64, len as u64).await.unwrap();
                    }
                    10 => {
                        model.resize(end, 0);
                        clients[who].truncate("/shot/cache", end as u64).await.unwrap();
                    }
                    11 => file.sync().await.unwrap(),
                    12 => files[who] = open(who).await,
                    _ => {
                        let reader = &files[random.usize(..2)];
                        let read = reader.read(offset as u64, len).await.unwrap();
                        assert!(read == model[there], "step {step} read the wrong bytes");
                        assert_eq!(reader.attr().await.unwrap().value.size, model.len() as u64);
                    }
                }
            }
        })
        .await;
        assert!(client(&host).paths().read("/shot/cache").await.unwrap() == model);
    });
}

#[test]
fn two_hundred_clients_on_two_threads_append_every_record_exactly_once() {
    on_a_cluster(async |_, host| {
        let paths = client(&host).paths();
        paths.mkdir("/shot").await.unwrap();
        let record = |writer: u32, line: u32| format!("{writer:03}:{line}\n");
        let writers = (0..200).map(async |writer| {
            let client = client(&host);
            let log = client.paths().open_or_create("/shot/log").await?;
            for line in 0..5 {
                log.append(record(writer, line).into()).await?;
            }
            client.shutdown().await
        });
        while_moving(&host, "/shot", async { drop(try_join_all(writers).await.unwrap()) }).await;

        let log = paths.read("/shot/log").await.unwrap();
        let mut lines: Vec<&[u8]> = log.split_inclusive(|byte| *byte == b'\n').collect();
        lines.sort_by_key(|line| &line[..3]);
        let expected = (0..200).flat_map(|writer| (0..5).map(move |line| record(writer, line)));
        assert!(lines.concat() == expected.collect::<String>().as_bytes());
    });
}

#[test]
fn holes_are_found_in_a_sparse_file_of_a_hundred_gigabytes() {
    on_a_cluster(async |_, host| {
        const END: u64 = 100 << 30;
        let written = client(&host).paths().create("/sparse").await.unwrap();
        written.write(END / 2, "middle".into()).await.unwrap();
        written.allocate(END).await.unwrap();

        let file = client(&host).paths().open("/sparse", Access::Read).await.unwrap();
        assert_eq!((file.seek_hole(0).await, file.seek_data(0).await), (Ok(0), Ok(END / 2)));
        assert_eq!(file.seek_hole(END / 2).await, Ok(END / 2 + 6));
        assert_eq!(file.seek_data(END / 2 + 6).await.unwrap_err().errno(), ENXIO);
        assert_eq!(file.read(END / 2 - 1, 4).await.unwrap(), "\0mid");
        assert_eq!(file.read(END - 1, 4).await.unwrap(), "\0");
    });
}

#[test]
fn a_lock_goes_to_the_client_that_is_still_waiting_for_it() {
    on_a_cluster(async |_, host| {
        let opening = (0..3).map(async |_| client(&host).paths().open_or_create("/db").await);
        let [holder, impatient, patient] = &try_join_all(opening).await.unwrap()[..] else {
            unreachable!()
        };
        let mode = LockMode::Exclusive;
        let lock = Lock { kind: LockKind::Range, mode, owner: 1, pid: 1, first: 0, last: 9 };
        holder.lock(lock, false).await.unwrap();
        assert_eq!(patient.lock(lock, false).await.unwrap_err().errno(), EAGAIN);
        let interrupted = Duration::from_millis(100);
        tokio::time::timeout(interrupted, impatient.lock(lock, true)).await.unwrap_err();

        let unlock = holder.lock(Lock { mode: LockMode::Unlock, ..lock }, false);
        assert_eq!(tokio::join!(patient.lock(lock, true), unlock), (Ok(()), Ok(())));
        assert_eq!(impatient.test_lock(lock).await, Ok(Some(lock)));
    });
}

/// As from behind a firewall that drops everything.
struct Unreachable;

#[async_trait::async_trait]
impl Store for Unreachable {
    async fn execute(&self, _: StoreOp) -> StoreResult {
        std::future::pending().await
    }

    fn list(&self, _: &str) -> Listing {
        Box::pin(futures::stream::pending())
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        std::future::pending().await
    }
}

#[test]
fn a_client_cut_off_from_the_store_holds_up_no_reader_and_can_still_read() {
    on_a_cluster(async |_, host| {
        let cut_off = client(&RealHost::new(host.dialer().clone(), Arc::new(Unreachable)));
        let (other, mut random) = (client(&host), fastrand::Rng::with_seed(5));
        let [frame, plate] = [(); 2].map(|()| noise(&mut random, WINDOW as usize + 100_000));

        cut_off.paths().write("/frame", frame.clone()).await.unwrap();
        assert!(other.paths().read("/frame").await == Ok(frame));
        other.paths().write("/plate", plate.clone()).await.unwrap();
        assert!(cut_off.paths().read("/plate").await == Ok(plate));
    });
}

#[test]
fn a_client_that_has_been_stopped_does_not_show_a_write_that_it_has_refused() {
    on_a_cluster(async |_, host| {
        let client = client(&host);
        client.paths().write("/scene", Bytes::from("old")).await.unwrap();
        let file = client.paths().open("/scene", Access::Write).await.unwrap();
        file.write(0, "one".into()).await.unwrap();
        assert_eq!(file.read(0, 3).await.unwrap(), "one");

        client.abandon();
        assert!(file.write(0, "two".into()).await.is_err());
        assert_ne!(file.read(0, 3).await.ok(), Some("two".into()));
    });
}

#[test]
fn readers_of_one_texture_share_one_fetch() {
    on_a_cluster(async |_, host| {
        let (artist, texture) = (client(&host), noise(&mut fastrand::Rng::with_seed(2), 1 << 20));
        artist.paths().write("/texture", texture.clone()).await.unwrap();
        artist.shutdown().await.unwrap();

        let renderer = client(&host);
        let reads = join_all((0..20).map(async |_| renderer.paths().read("/texture").await)).await;
        assert!(reads.iter().all(|read| *read == Ok(texture.clone())));
        assert_eq!(renderer.stats().blocks_fetched, 1);
    });
}

fn cached_blocks(dir: &Path) -> Vec<PathBuf> {
    let folders = fs::read_dir(dir.join("blocks")).unwrap().flatten();
    folders.flat_map(|it| fs::read_dir(it.path()).unwrap().flatten()).map(|it| it.path()).collect()
}

#[test]
fn the_disk_cache_outlives_its_client_stays_in_bounds_and_never_serves_damage() {
    on_a_cluster(async |cluster, host| {
        let (artist, texture) = (client(&host), noise(&mut fastrand::Rng::with_seed(3), 1 << 20));
        for path in ["/a", "/b", "/c"] {
            artist.paths().write(path, texture.clone()).await.unwrap();
        }
        artist.shutdown().await.unwrap();

        let dir = cluster.dir().join("cache");
        // The last client has let go of the directory once its background writes are over.
        let open = async || loop {
            match BlockCache::new(1 << 20).with_disk(&dir, 5 << 19) {
                Err(busy) if busy.kind() == std::io::ErrorKind::ResourceBusy => {}
                opened => return opened.unwrap(),
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        };
        let fetches_to_read = async |path: &str| {
            let options = Options { blocks: Some(open().await), ..Options::default() };
            let renderer = Client::new(host.clone(), options);
            assert!(renderer.paths().read(path).await.unwrap() == texture);
            renderer.shutdown().await.unwrap();
            renderer.stats().blocks_fetched
        };
        assert_eq!([fetches_to_read("/a").await, fetches_to_read("/a").await], [1, 0]);

        let [entry] = &cached_blocks(&dir)[..] else { panic!("one block was read") };
        let mut rotten = fs::read(entry).unwrap();
        rotten[500_000] ^= 1;
        fs::write(entry, rotten).unwrap();
        assert_eq!([fetches_to_read("/a").await, fetches_to_read("/a").await], [1, 0]);

        assert_eq!([fetches_to_read("/b").await, fetches_to_read("/c").await], [1, 1]);
        drop(open().await);
        assert_eq!(cached_blocks(&dir).len(), 2);
    });
}

#[test]
fn a_disk_cache_that_another_file_system_has_filled_serves_none_of_its_bytes() {
    let cache = tempfile::tempdir().unwrap();
    for byte in [1, 2] {
        on_a_cluster(async |_, host| {
            // Both shards do just the same, and so compact the same file at the same point.
            let log = client(&host).paths().create("/log").await.unwrap();
            for _ in 0..4 {
                log.append(vec![byte; 10_000].into()).await.unwrap();
                log.sync().await.unwrap();
            }
            let blocks = BlockCache::new(1 << 20).with_disk(cache.path(), 1 << 20).unwrap();
            let options = Options { blocks: Some(blocks), ..Options::default() };
            let cached_before = cached_blocks(cache.path()).len();
            while cached_blocks(cache.path()).len() == cached_before {
                let reader = Client::new(host.clone(), options.clone());
                assert!(reader.paths().read("/log").await.unwrap() == vec![byte; 40_000]);
                reader.shutdown().await.unwrap();
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        });
    }
}

#[test]
fn two_textures_bring_the_rest_of_their_directory_but_only_into_a_roomy_cache() {
    on_a_cluster(async |_, host| {
        let (artist, path) = (client(&host), |n| format!("/set/{n}"));
        let texture = |n| noise(&mut fastrand::Rng::with_seed(n), 100_000);
        artist.paths().mkdir("/set").await.unwrap();
        for n in 0..8 {
            artist.paths().write(path(n), texture(n)).await.unwrap();
        }
        artist.shutdown().await.unwrap();
        // A directory that has just been filled is not given whole.
        tokio::time::sleep(Duration::from_millis(1500)).await;

        let fetches = async |cache_bytes, files| {
            let blocks = Some(BlockCache::new(cache_bytes));
            let renderer = Client::new(host.clone(), Options { blocks, ..Options::default() });
            for n in 0..files {
                assert!(renderer.paths().read(path(n)).await.unwrap() == texture(n));
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            renderer.stats().blocks_fetched
        };
        assert_eq!(fetches(64 << 20, 1).await, 1);
        assert_eq!(fetches(4 << 20, 2).await, 2);
        assert!(fetches(64 << 20, 2).await > 2);
        assert_eq!(fetches(64 << 20, 8).await, 8, "nothing is fetched twice");
    });
}

#[test]
fn reading_a_directory_of_small_files_takes_a_few_requests_and_stays_coherent() {
    on_a_cluster(async |_, host| {
        let writer = client(&host);
        let (path, data) = (|n| format!("/lib/{n}"), |n| Bytes::from(vec![n; 4000]));
        writer.paths().mkdir("/lib").await.unwrap();
        for n in 0..100 {
            writer.paths().write(path(n), data(n)).await.unwrap();
        }
        writer.shutdown().await.unwrap();

        // A directory that has just been filled is not given whole, so this may take a few tries.
        let cold = loop {
            let cold = client(&host);
            for n in 0..100 {
                assert_eq!(cold.paths().read(path(n)).await.unwrap(), data(n));
            }
            if cold.stats().requests < 20 {
                break cold;
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        };

        client(&host).paths().write(path(99), data(7)).await.unwrap();
        assert_eq!(cold.paths().read(path(99)).await.unwrap(), data(7));
    });
}

#[test]
fn sendfile_on_a_mount_sees_each_change_of_the_library_that_has_returned() {
    let cluster = Cluster::builder().mounts(1).start();
    let (clients, scratch) = (Clients::of(&cluster), tempfile::tempdir().unwrap());
    let file = clients.run(clients.client().paths().create_new("/log"));
    let reader = fs::File::open(cluster.mount(0).join("log")).unwrap();
    let sent = || {
        let (path, mut offset) = (scratch.path().join("copy"), 0);
        let copy = fs::File::create(&path).unwrap();
        while rustix::fs::sendfile(&copy, &reader, Some(&mut offset), 100).unwrap() > 0 {}
        fs::read(path).unwrap()
    };
    for _ in 0..5 {
        clients.run(file.append("one".into()));
        assert_eq!(sent(), b"one");
        clients.run(file.write(2, "two".into()));
        assert_eq!(sent(), b"ontwo");
        clients.run(file.punch_hole(1, 1));
        assert_eq!(sent(), b"o\0two");
        clients.run(file.allocate(6));
        assert_eq!(sent(), b"o\0two\0");
        clients.run(file.setattr(AttrChange { size: Some(7), ..AttrChange::default() }));
        assert_eq!(sent(), b"o\0two\0\0");
        clients.run(file.setattr(AttrChange { size: Some(0), ..AttrChange::default() }));
        assert_eq!(sent(), b"");
    }
}

/// If the writer fell silent, other clients would be shown only what is committed, unless they wait for it.
#[test]
fn a_stat_shows_only_writes_that_no_other_client_can_miss() {
    on_a_cluster(async |_, host| {
        let writer = client(&host);
        writer.paths().write("/log", Bytes::new()).await.unwrap();
        let id = writer.paths().resolve("/log").await.unwrap().id;
        let file = writer.open(id, Access::Write);
        for size in 1..=20 {
            file.write(size - 1, Bytes::from_static(b"x")).await.unwrap();
            let shown = match size % 2 {
                0 => writer.paths().stat("/log").await.unwrap(),
                _ => file.attr().await.unwrap().value,
            };
            assert_eq!(shown.size, size);
            assert!(!writer.is_dirty(id), "it has shown a size that others could miss");
        }
    });
}
