//! Carries out what [`Hedging`] decides: further attempts at an operation that is late.

use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;

use baton_protocol::Tick;
use baton_router::Hedging;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

/// One is shared by all operations of one kind.
pub struct Hedger(Mutex<Hedging>);

impl Hedger {
    /// See [`Hedging::new`].
    pub fn new(floor: Duration, burst: u32) -> Hedger {
        Hedger(Mutex::new(Hedging::new(floor, burst)))
    }

    /// Returns what the first attempt to end returns, and drops the others. They are numbered from
    /// zero, and there are at most `most`. Each is given `extra` time for its size.
    pub async fn run<F: Future>(
        &self,
        (most, extra): (u32, Duration),
        attempt: impl FnMut(u32) -> F,
    ) -> F::Output {
        let began = tokio::time::Instant::now();
        let clock = (|| Tick(0) + began.elapsed(), tokio::time::sleep);
        self.run_by(clock, (most, extra), attempt).await
    }

    /// The same by another clock.
    pub async fn run_by<F: Future, S: Future>(
        &self,
        (now, sleep): (impl Fn() -> Tick, impl Fn(Duration) -> S),
        (most, extra): (u32, Duration),
        mut attempt: impl FnMut(u32) -> F,
    ) -> F::Output {
        let hedging = || self.0.lock().expect("nothing panics under this lock");
        let (mut attempts, mut made, mut since) = (FuturesUnordered::new(), 0, now());
        loop {
            let patience = hedging().patience() + extra;
            if made == 0 || now() - since >= patience {
                since = now();
                if made == 0 || made < most && hedging().spend() {
                    attempts.push(attempt(made).map(move |outcome| (made, since, outcome)));
                    made += 1;
                }
            }
            let pause = pin!(sleep(since + patience - now()));
            if let Either::Left((ended, _)) = select(attempts.next(), pause).await {
                let (number, began, outcome) = ended.expect("one has been made");
                hedging().ended(now() - began, if number > 0 { made - 1 } else { 0 });
                return outcome;
            }
        }
    }
}
