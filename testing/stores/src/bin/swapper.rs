//! `swapper URL KEY`: a process for tests to freeze. It raises the number in that object by
//! compare-and-swap until its input closes, and then prints how often it won.

use baton_store::{Condition, StoreError, StoreOp, StoreReply};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let [url, key] = [1, 2].map(|n| std::env::args().nth(n).expect("usage: swapper URL KEY"));
    let store = baton_store::open(&url).await.unwrap();
    let input = std::thread::spawn(|| std::io::stdin().lines().count());
    let mut wins = 0;
    while !input.is_finished() {
        let found = store.execute(StoreOp::Get { key: key.clone() }).await;
        let Ok(StoreReply::Found { body, version }) = found else { panic!("{found:?}") };
        let next = str::from_utf8(&body).unwrap().parse::<u64>().unwrap() + 1;
        let (body, when) = (next.to_string().into(), Condition::Matches(version));
        match store.execute(StoreOp::Put { key: key.clone(), body, when }).await {
            Ok(_) => wins += 1,
            Err(error) => assert_eq!(error, StoreError::Lost),
        }
    }
    println!("{wins}");
}
