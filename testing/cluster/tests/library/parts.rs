//! Reads through gateways that send only a part of a block.

use std::sync::Arc;

use baton_client::{Access, BlockCache, Client, File, Options, Proven, RealHost};
use baton_protocol::block::{PartRead, Span};
use baton_testing::Cluster;
use bytes::Bytes;
use futures::future::join_all;

use crate::crowd::Crowd;
use crate::{client, noise, on_a_cluster};

const KIB: u32 = 1024;

/// A client with keys to the store would pass the gateways by.
fn keyless(host: &RealHost) -> Arc<RealHost> {
    RealHost::keyless(host.dialer().clone())
}

async fn publish(host: &Arc<RealHost>, path: &str, len: u32) -> Bytes {
    let (artist, bytes) = (client(host), noise(&mut fastrand::Rng::new(), len as usize));
    artist.paths().write(path, bytes.clone()).await.unwrap();
    artist.shutdown().await.unwrap();
    bytes
}

async fn open(host: &Arc<Crowd>, blocks: BlockCache, path: &str) -> File {
    let client = Client::new(host.clone(), Options { blocks: Some(blocks), ..Options::default() });
    client.paths().open(path, Access::Read).await.unwrap()
}

/// The cache is too small for guesses.
fn small_cache() -> BlockCache {
    BlockCache::new(8 << 20)
}

async fn expect(file: &File, whole: &Bytes, start: u32, len: u32) {
    let read = file.read(start.into(), len as usize).await.unwrap();
    assert!(
        read == whole[start as usize..whole.len().min((start + len) as usize)],
        "{start}+{len}"
    );
}

fn bytes_sent(host: &Crowd) -> u32 {
    host.sent.lock().unwrap().iter().map(|span| span.len()).sum()
}

#[test]
fn a_crowded_gateway_sends_only_the_kib_that_are_read_and_none_twice() {
    on_a_cluster(async |_, real| {
        let whole = publish(&real, "/cache", 700 * KIB + 5).await;
        let host = Crowd::answering(keyless(&real), |read| read.needed, |_| {});
        let file = open(&host, small_cache(), "/cache").await;
        for (start, len) in [(300 * KIB + 1, KIB), (60 * KIB, 16 * KIB), (700 * KIB, KIB)].repeat(2)
        {
            expect(&file, &whole, start, len).await;
        }
        assert_eq!(bytes_sent(&host), 18 * KIB + 5);
    });
}

#[test]
fn readers_that_waited_for_what_was_not_sent_ask_once_more_each() {
    on_a_cluster(async |_, real| {
        let whole = publish(&real, "/cache", 1024 * KIB).await;
        let host = Crowd::answering(keyless(&real), |read| read.needed, |_| {});
        let file = open(&host, small_cache(), "/cache").await;
        join_all((1..=16).map(|page| expect(&file, &whole, page * 60 * KIB, 4 * KIB))).await;
        assert_eq!(bytes_sent(&host), 64 * KIB);
        assert_eq!(host.sent.lock().unwrap().len(), 16);
    });
}

#[test]
fn the_rest_of_a_block_comes_in_one_request_once_there_is_room() {
    on_a_cluster(async |_, real| {
        let whole = publish(&real, "/texture", 512 * KIB).await;
        let stingy = Crowd::answering(keyless(&real), |read| read.needed, |_| {});
        let lavish = Crowd::answering(keyless(&real), |read| read.wanted, |_| {});
        let cache = small_cache();
        let file = open(&stingy, cache.clone(), "/texture").await;
        for tile in [20, 9, 30] {
            expect(&file, &whole, tile * 16 * KIB, 16 * KIB).await;
        }
        let file = open(&lavish, cache, "/texture").await;
        for tile in [15, 3, 25, 9] {
            expect(&file, &whole, tile * 16 * KIB, 16 * KIB).await;
        }
        assert_eq!(*lavish.sent.lock().unwrap(), [Span::of_block(512 * KIB)]);
    });
}

/// Files of many sizes, one of them overwritten in odd places, are read all at once through caches of all kinds.
async fn read_at_random(cluster: &Cluster, real: &Arc<RealHost>, host: Arc<Crowd>) {
    let mut files = Vec::new();
    for len in [20_001, 64 * KIB, 64 * KIB + 1, 700_000, 9_000_000] {
        files.push((format!("/{len}"), publish(real, &format!("/{len}"), len).await));
    }
    let (artist, mut patched) = (client(real), publish(real, "/patched", 900_000).await.to_vec());
    let file = artist.paths().open("/patched", Access::Write).await.unwrap();
    for start in [1, 333_333, 800_001] {
        let patch = noise(&mut fastrand::Rng::new(), 70_007);
        patched[start..][..patch.len()].copy_from_slice(&patch);
        file.write(start as u64, patch).await.unwrap();
        file.sync().await.unwrap();
    }
    files.push(("/patched".into(), patched.into()));

    let on_disk = BlockCache::new(1 << 20).with_disk(&cluster.dir().join("cache"), 4 << 20);
    for cache in [BlockCache::new(100_000), BlockCache::new(64 << 20), on_disk.unwrap()] {
        let reader = async |(path, whole): &(String, Bytes)| {
            let file = open(&host, cache.clone(), path).await;
            for _ in 0..25 {
                let (start, bits) = (fastrand::u32(..whole.len() as u32), fastrand::u32(1..20));
                expect(&file, whole, start, fastrand::u32(1..1 << bits)).await;
            }
        };
        join_all(files.iter().cycle().take(4 * files.len()).map(reader)).await;
    }
}

#[test]
fn every_byte_is_right_whatever_gateways_have_room_for() {
    on_a_cluster(async |cluster, real| {
        let send = |read: PartRead| match fastrand::u8(..4) {
            0 => read.wanted,
            _ => read.needed,
        };
        read_at_random(cluster, &real, Crowd::answering(keyless(&real), send, |_| {})).await;
    });
}

#[test]
fn no_lie_of_a_gateway_is_believed() {
    on_a_cluster(async |cluster, real| {
        // These are genuine parts, and not the ones that were asked for.
        let send = |read: PartRead| match fastrand::u8(..6) {
            0 => Span { start: read.needed.start + KIB, ..read.needed },
            1 => Span { start: 0, end: KIB },
            2 => Span::default(),
            _ => read.needed,
        };
        let spoil = |proven: &mut Proven| {
            let (mut body, span) = (proven.body.to_vec(), &mut proven.span);
            let at = fastrand::usize(..=body.len());
            match fastrand::u8(..8) {
                0 => body.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1),
                1 => body.truncate(at),
                2 => body.push(0),
                3 => (span.start, span.end) = (span.start + KIB, span.end + KIB),
                4 => (span.start, span.end) = (fastrand::u32(..), fastrand::u32(..)),
                5 => *span = Span { start: 0, end: u32::MAX },
                _ => {}
            }
            proven.body = body.into();
        };
        read_at_random(cluster, &real, Crowd::answering(keyless(&real), send, spoil)).await;
    });
}
