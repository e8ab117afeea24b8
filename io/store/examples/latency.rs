//! How fast is this store at what batonfs asks of it? Writes scratch objects and deletes them.
//!
//!     cargo run --release -p baton-store --example latency -- rados://film

use std::time::{Duration, Instant};

use baton_store::{Condition, Store, StoreOp, StoreReply};
use bytes::Bytes;
use futures::future::join_all;

const SMALL: usize = 4 << 10;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let url = std::env::args().nth(1).ok_or("usage: latency URL")?;
    let store = &*baton_store::create(&url).await?;
    let small = Bytes::from(vec![1; SMALL]);
    let block = Bytes::from(vec![1; 4 << 20]);
    let put = |key, body: &Bytes, when| StoreOp::Put { key, body: body.clone(), when };

    for (writers, each) in [(1, 1000), (16, 200)] {
        let log = |writer, n| format!("log/latency-{writer}/{n:016x}");
        let append = |writer, n| put(log(writer, n), &small, Condition::Absent);
        measure("append 4 KiB", store, writers, each, append).await;
        measure("get 4 KiB", store, writers, each, |w, n| StoreOp::Get { key: log(w, n) }).await;
        measure("delete", store, writers, each, |w, n| StoreOp::Delete { key: log(w, n) }).await;
    }

    let key = |writer, n| format!("data/latency.{writer}.{n}");
    let tile = block.slice(..200 << 10);
    measure("put 200 KiB", store, 32, 40, |w, n| put(key(w, n), &tile, Condition::Always)).await;
    measure("delete", store, 32, 40, |w, n| StoreOp::Delete { key: key(w, n) }).await;
    measure("put 4 MiB", store, 4, 16, |w, n| put(key(w, n), &block, Condition::Always)).await;
    measure("get 4 MiB", store, 4, 16, |w, n| StoreOp::Get { key: key(w, n) }).await;
    measure("delete 4 MiB", store, 4, 16, |w, n| StoreOp::Delete { key: key(w, n) }).await;

    let (mut when, mut times) = (Condition::Absent, Vec::new());
    for n in 0..1000 {
        let (body, start) = (format!("{n:SMALL$}").into(), Instant::now());
        let written = store.execute(put("latency".into(), &body, when)).await?;
        let StoreReply::Written(version) = written else { unreachable!() };
        times.push(start.elapsed());
        when = Condition::Matches(version);
    }
    report("swap 4 KiB", 1, times);
    store.execute(StoreOp::Delete { key: "latency".into() }).await?;
    Ok(())
}

async fn measure(
    what: &str,
    store: &dyn Store,
    writers: usize,
    each: usize,
    op: impl Fn(usize, usize) -> StoreOp,
) {
    let writer = async |writer| {
        let mut times = Vec::new();
        for n in 0..each {
            let start = Instant::now();
            store.execute(op(writer, n)).await.expect(what);
            times.push(start.elapsed());
        }
        times
    };
    report(what, writers, join_all((0..writers).map(writer)).await.concat());
}

fn report(what: &str, writers: usize, mut times: Vec<Duration>) {
    times.sort();
    let ms = |percent: usize| times[times.len() * percent / 100].as_secs_f64() * 1e3;
    println!(
        "{what:<13} {writers:>2} at once   median {:>7.2} ms   p99 {:>7.2} ms",
        ms(50),
        ms(99)
    );
}
