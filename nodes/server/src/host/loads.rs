//! Starts a turn's loads of heads.
//!
//! To start one wakes a thread of the store, which is a quarter of what a cold lookup costs the shard. So when
//! there are many, the shard wakes one thread to start them all. A lone one would only be later for that.

use std::future::pending;

use baton_shard::Input;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

const MANY_AT_ONCE: usize = 4;
const MANY_UNDER_WAY: usize = 32;

type Load = BoxFuture<'static, Input>;

/// Returns what the shard must poll for them.
pub fn start(loads: Vec<Load>, under_way: usize, elsewhere: &Handle) -> Vec<Load> {
    if loads.is_empty() || loads.len() < MANY_AT_ONCE && under_way < MANY_UNDER_WAY {
        return loads;
    }
    let split = |load: Load| {
        let (tell, told) = oneshot::channel();
        // It ends without an answer only if the process is ending.
        let result = told.then(async |it| if let Ok(it) = it { it } else { pending().await });
        (load.map(|input| drop(tell.send(input))), result.boxed())
    };
    let (tasks, results): (Vec<_>, _) = loads.into_iter().map(split).unzip();
    elsewhere.spawn(async { tasks.into_iter().for_each(|task| drop(tokio::spawn(task))) });
    results
}
