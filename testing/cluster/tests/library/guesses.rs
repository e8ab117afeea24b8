//! Which blocks a client fetches that nobody has asked for.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_client::{Access, Client, Options, RealHost};

use crate::crowd::Crowd;
use crate::on_a_cluster;

/// In kB. The first three are tiny.
const SIZES: [usize; 9] = [50, 50, 50, 300, 300, 300, 300, 300, 300];
/// Tiny files that have no neighbours. The waits for them earn enough to guess all the others.
const LONERS: u64 = 16;

fn path(file: usize) -> String {
    format!("/set/{file}")
}

async fn pause() {
    tokio::time::sleep(Duration::from_millis(20)).await
}

/// A directory that has just been filled is not given whole, and nothing is guessed without its listing.
async fn client_with_the_listing(host: Arc<Crowd>) -> Client {
    loop {
        let client = Client::new(host.clone(), Options::default());
        client.paths().stat(path(0)).await.unwrap();
        let asked = client.stats().requests;
        client.paths().list("/set").await.unwrap();
        if client.stats().requests == asked {
            return client;
        }
        client.shutdown().await.unwrap();
        pause().await;
    }
}

async fn read_a_tile(client: &Client, file: usize) {
    let open = client.paths().open(path(file), Access::Read).await.unwrap();
    assert_eq!(open.read(0, 16_000).await.unwrap(), vec![file as u8; 16_000]);
}

async fn expect_fetches(client: &Client, blocks: u64) {
    while client.stats().blocks_fetched < blocks {
        pause().await;
    }
    pause().await;
    assert_eq!(client.stats().blocks_fetched, blocks);
}

fn loner(number: u64) -> String {
    format!("/{number}/only/file")
}

async fn fill(real: Arc<RealHost>) -> Arc<Crowd> {
    let artist = Client::new(real.clone(), Options::default());
    artist.paths().mkdir("/set").await.unwrap();
    for (file, kb) in SIZES.into_iter().enumerate() {
        artist.paths().write(path(file), vec![file as u8; kb * 1000].into()).await.unwrap();
    }
    for number in 0..LONERS {
        artist.paths().mkdir(format!("/{number}")).await.unwrap();
        artist.paths().mkdir(format!("/{number}/only")).await.unwrap();
        artist.paths().write(loner(number), vec![0; 50_000].into()).await.unwrap();
    }
    artist.shutdown().await.unwrap();
    Crowd::answering(real, |read| read.wanted, |_| {})
}

async fn read_a_tile_in_a_crowd(host: &Crowd, client: &Client, file: usize) {
    host.is_there.store(true, SeqCst);
    read_a_tile(client, file).await;
    host.is_there.store(false, SeqCst);
}

#[test]
fn after_a_crowd_large_neighbours_are_fetched_only_for_a_reader_of_whole_files() {
    on_a_cluster(async |_, real| {
        let host = fill(real).await;

        let alone = client_with_the_listing(host.clone()).await;
        read_a_tile(&alone, 3).await;
        read_a_tile(&alone, 4).await;
        expect_fetches(&alone, 9).await;

        let renderer = client_with_the_listing(host.clone()).await;
        read_a_tile_in_a_crowd(&host, &renderer, 3).await;
        for number in 0..LONERS {
            renderer.paths().read(loner(number)).await.unwrap();
        }
        // A second crowd leaves it what it has earned since the first.
        read_a_tile_in_a_crowd(&host, &renderer, 4).await;
        for file in [5, 0, 1] {
            read_a_tile(&renderer, file).await;
        }
        expect_fetches(&renderer, LONERS + 6).await;
        renderer.paths().read(path(6)).await.unwrap();
        expect_fetches(&renderer, LONERS + 9).await;
    });
}

#[test]
fn after_a_crowd_two_waits_pay_for_only_two_tiny_guesses() {
    on_a_cluster(async |_, real| {
        let host = fill(real).await;
        let renderer = client_with_the_listing(host.clone()).await;
        read_a_tile_in_a_crowd(&host, &renderer, 3).await;
        for file in [4, 5] {
            renderer.paths().read(path(file)).await.unwrap();
        }
        expect_fetches(&renderer, 3 + 2).await;
    });
}
