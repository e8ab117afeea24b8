//! The store gives back what is deleted, overwritten or never committed, and nothing else.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{BlockId, Id, Level, SessionId, ShardId, Token};
use baton_store::{
    Condition, Listing, Share, Stop, Store, StoreError, StoreOp, StoreResult, Tour, Usage,
};
use baton_testing::{Clients, Cluster, command, eventually, refusal};
use bytes::Bytes;

const MIB: u64 = 1 << 20;

fn cluster() -> Cluster {
    Cluster::builder().mounts(0).leases(Duration::from_secs(1), Duration::from_secs(3)).start()
}

fn bytes_under(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}

/// The size of the blocks, without the few bytes of the anchors and of their drafts, which come and go all the time.
fn block_bytes(data: &Path) -> u64 {
    match fs::read_dir(data) {
        Ok(entries) => entries.flatten().map(|entry| block_bytes(&entry.path())).sum(),
        Err(_) if !data.file_name().unwrap().to_string_lossy().starts_with('i') => 0,
        Err(_) => bytes_under(data),
    }
}

fn blocks_of(file: Id, data: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    match fs::read_dir(data) {
        Ok(entries) => entries.flatten().flat_map(|it| blocks_of(file, &it.path())).collect(),
        Err(_) if !data.to_str().unwrap().contains(&format!("/{file}.")) => Vec::new(),
        Err(_) => vec![(data.into(), fs::read(data).unwrap())],
    }
}

fn filled(byte: u8, length: u64) -> Bytes {
    vec![byte; length as usize].into()
}

#[test]
fn after_a_tree_is_written_and_deleted_the_store_is_about_as_small_as_before() {
    let cluster = cluster();
    let (clients, store) = (Clients::of(&cluster), cluster.dir().join("store"));
    let (client, before) = (clients.client(), bytes_under(&store));
    let paths = client.paths();
    for shot in 0..6 {
        let dir = format!("/show/shot{shot}");
        clients.run(paths.mkdir_all(&dir));
        cluster.move_to(&dir, &format!("server-{}", shot % 3));
        // Inline, in one block and in several; and then each is overwritten.
        let lengths = [2000; 40].into_iter().chain([100_000, 100_000, 5 * MIB]).enumerate();
        for (number, length) in lengths.clone().chain(lengths) {
            clients.run(paths.write(format!("{dir}/{number}"), filled(shot, length)));
        }
    }
    clients.run(client.sync_all());
    assert!(bytes_under(&store) > before + 30 * MIB);

    clients.run(paths.remove_all("/show"));
    clients.run(client.shutdown());
    eventually("the store has shrunk", || bytes_under(&store) < before + MIB / 4);
}

#[test]
fn a_sweep_deletes_what_a_dead_client_uploaded_and_spares_all_that_lives_or_may() {
    let cluster = cluster();
    let (clients, blocks) = (Clients::of(&cluster), cluster.dir().join("store/data"));
    let (alive, doomed) = (clients.client(), clients.client());
    let write = |client: &baton_client::Client, path, byte| {
        let file = clients.run(client.paths().create(path));
        clients.run(file.write(0, filled(byte, MIB)));
        clients.run(file.sync());
        file
    };
    let (unlinked, abandoned) = (write(&alive, "/unlinked", 1), write(&doomed, "/abandoned", 2));
    let kept = write(&alive, "/kept", 3);
    clients.run(alive.paths().unlink("/unlinked"));
    clients.run(alive.sync_all());
    let live = block_bytes(&blocks);

    // With no server to commit to, each can only upload.
    let servers = ["server-0", "server-1", "server-2"];
    servers.iter().for_each(|server| cluster.pause(server));
    clients.run(abandoned.write(0, filled(4, MIB)));
    clients.run(kept.write(0, filled(5, MIB)));
    let is_uploaded = |file: &baton_client::File| blocks_of(file.id(), &blocks).len() == 2;
    eventually("both are uploaded", || is_uploaded(&abandoned) && is_uploaded(&kept));
    let stored = blocks_of(abandoned.id(), &blocks);
    doomed.abandon();
    servers.iter().for_each(|server| cluster.kill(server));
    cluster.up();

    cluster.baton(&["gc"]);
    eventually("the dead client's block goes unasked", || block_bytes(&blocks) == live);
    // As if its upload had been under way all this time.
    for (path, block) in stored {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, block)).unwrap();
    }
    cluster.baton(&["gc"]);
    assert_eq!(block_bytes(&blocks), live);
    clients.run(kept.sync());
    let paths = clients.client().paths();
    assert!(clients.run(paths.read("/abandoned")) == filled(2, MIB));
    assert!(clients.run(paths.read("/kept")) == filled(5, MIB));
    assert!(clients.run(unlinked.read(0, MIB as usize)) == filled(1, MIB));
}

#[test]
fn a_dead_writers_blocks_are_found_past_gaps_and_under_further_names() {
    let cluster = cluster();
    let (clients, blocks) = (Clients::of(&cluster), cluster.dir().join("store/data"));
    let doomed = clients.client();
    let file = clients.run(doomed.paths().create("/cache"));
    clients.run(file.write(0, filled(1, MIB)));
    clients.run(file.sync());
    let committed = clients.run(doomed.layout(file.id(), 0)).extents[0].block().unwrap();
    let servers = ["server-0", "server-1", "server-2"];
    servers.iter().for_each(|server| cluster.pause(server));
    doomed.abandon();
    servers.iter().for_each(|server| cluster.kill(server));
    clients.runtime.block_on(async {
        let store = baton_store::open(cluster.dir().join("store").to_str().unwrap()).await.unwrap();
        for (later, name) in [(3, 0), (3, 11), (30, 0), (55, 0), (80, 0)] {
            let number = committed.number + later * BlockId::NAMES + name;
            let key = BlockId { number, ..committed }.key(file.id());
            let (body, when) = (filled(0, 10), Condition::Always);
            store.execute(StoreOp::Put { key, body, when }).await.unwrap();
        }
    });
    let before = block_bytes(&blocks);
    cluster.up();
    eventually("they have gone", || block_bytes(&blocks) == before - 50);
    assert!(clients.run(clients.client().paths().read("/cache")) == filled(1, MIB));
}

#[test]
fn a_block_that_a_gateway_has_forgotten_under_a_directorys_name_is_swept_too() {
    let cluster = cluster();
    let block = BlockId { session: SessionId(1), token: Token(0), number: 0 };
    let (key, body, when) = (block.key(Id::ROOT), filled(0, MIB), Condition::Always);
    Clients::of(&cluster).runtime.block_on(async {
        let store = baton_store::open(cluster.dir().join("store").to_str().unwrap()).await;
        store.unwrap().execute(StoreOp::Put { key, body, when }).await.unwrap();
    });
    assert_eq!(cluster.json(&["gc"])["blocks_deleted"], 1);
}

/// Has a mark after each key. Every tour of it fails after the first.
struct Faltering(Arc<dyn Store>, Vec<String>);

#[async_trait::async_trait]
impl Store for Faltering {
    async fn execute(&self, op: StoreOp) -> StoreResult {
        self.0.execute(op).await
    }

    fn list(&self, prefix: &str) -> Listing {
        self.0.list(prefix)
    }

    fn tour(&self, _: &str, from: &str, _: Share) -> Tour {
        let next = self.1.iter().find(|key| key.as_str() > from).cloned();
        let failure = Err(StoreError::Unavailable("it falters".into()));
        let stops = next.map(|key| [Ok(Stop::Key(key.clone())), Ok(Stop::Mark(key)), failure]);
        Box::pin(futures::stream::iter(stops.into_iter().flatten()))
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        self.0.usage().await
    }
}

#[test]
fn after_an_error_and_on_the_next_day_a_sweep_goes_on_from_where_it_was() {
    let cluster = cluster();
    let key = |number| BlockId { number, ..BlockId::FIRST }.key(Id::ROOT);
    Clients::of(&cluster).runtime.block_on(async {
        let store = baton_store::open(cluster.dir().join("store").to_str().unwrap()).await;
        let store = Faltering(store.unwrap(), (0..5).map(key).collect());
        for key in store.1.clone() {
            let (body, when) = (filled(0, 10), Condition::Always);
            store.execute(StoreOp::Put { key, body, when }).await.unwrap();
        }
        let dialer = baton_net::Dialer::connect(&cluster.addresses()).await.unwrap();
        for (seen, freed) in [(2, 20), (2, 20), (1, 10), (2, 0)] {
            let (store, mut mark) = ((&store as _, Level::WITHOUT_KEEPERS), String::new());
            let swept = baton_server::sweep_a_part(&dialer, store, &mut mark, 2).await.unwrap();
            assert_eq!((swept.blocks_seen, swept.bytes_freed), (seen, freed));
        }
    });
}

#[test]
fn h220_a_days_sweep_judges_what_is_new_or_has_lost_its_writer_and_nothing_without_a_crash() {
    let cluster = Cluster::builder().servers(1).mounts(0).start();
    let clients = Clients::of(&cluster);
    let writer = clients.client();
    (0..5).for_each(|it| clients.run(writer.paths().write(format!("/{it}"), filled(1, MIB))));
    let file = clients.run(writer.paths().create("/empty")).id();
    clients.run(writer.shutdown());

    let (runtime, store) = (&clients.runtime, cluster.dir().join("store"));
    let store = runtime.block_on(baton_store::open(store.to_str().unwrap())).unwrap();
    let dialer = runtime.block_on(baton_net::Dialer::connect(&cluster.addresses())).unwrap();
    let term = || runtime.block_on(dialer.status()).unwrap().servers[0].shards[0].term;
    let mut aftermath = baton_server::Aftermath::default();
    let mut day = |with_a_crash: bool| {
        if with_a_crash {
            let before = term();
            cluster.kill("server-0");
            cluster.up();
            eventually("it has a new term", || term() > before);
        }
        runtime.block_on(aftermath.look(&dialer)).unwrap();
        let swept = runtime.block_on(aftermath.sweep(&dialer, &*store, Share::ALL)).unwrap();
        (swept.blocks_seen, swept.blocks_deleted)
    };
    let compact = |token, number| {
        let key = BlockId { session: SessionId(0), token, number }.key(file);
        let (body, when) = (filled(0, 10), Condition::Always);
        runtime.block_on(store.execute(StoreOp::Put { key, body, when })).unwrap();
    };
    assert_eq!([day(false), day(true), day(true)], [(5, 0), (5, 0), (0, 0)]);
    compact(Token::of_term(ShardId(0), term()), 7);
    assert_eq!([day(false), day(true)], [(0, 0), (1, 1)]);
}

#[test]
fn no_second_file_system_gets_a_data_store_whose_blocks_it_would_sweep_away() {
    let scratch = tempfile::tempdir().unwrap();
    let url = |metadata: &str, data: &str| {
        format!("{0}/{metadata},data={0}/{data}", scratch.path().display())
    };
    let format = |url: &str| command(&["format", url]);
    assert!(format(&url("film", "blocks")).output().unwrap().status.success());
    assert!(refusal(format(&url("trial", "blocks"))).contains("another file system"));

    // The URL is given again to each server, so it can be wrong there too.
    assert!(format(&url("trial", "trial-blocks")).output().unwrap().status.success());
    let mistaken = ["server", &url("trial", "blocks"), "--name=a", "--listen=127.0.0.1:0"];
    assert!(refusal(command(&mistaken)).contains("not this file system's"));
}
