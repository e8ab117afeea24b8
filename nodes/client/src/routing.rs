//! Carries out what the [`Router`] decides. Real clients and the simulator both run this code.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::Tick;
use baton_protocol::store::StoreError;
use baton_router::{Ending, RouteId, Router, Step, Trip, Weight};
use futures::future::{BoxFuture, Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

const PROBE_PATIENCE: Duration = Duration::from_secs(3);

/// The routes by which blocks can travel, and the clock by which they are judged.
pub trait Routes: Send + Sync + 'static {
    fn router(&self) -> &Mutex<Router>;

    fn now(&self) -> Tick;

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Whether the route reaches the store. It may wait for ever.
    fn probe(&self, route: RouteId) -> impl Future<Output = bool> + Send;
}

/// Why one attempt has no answer.
#[derive(Debug)]
pub enum Failure {
    Store(StoreError),
    Unreachable(String),
}

/// Makes attempts for the block with this key until one is answered, or the router gives up. Blocks
/// are immutable, so it does no harm if several attempts succeed.
pub async fn route<T, F: Future<Output = Result<T, Failure>>>(
    routes: &Arc<impl Routes>,
    key: &str,
    weight: Weight,
    attempt: impl Fn(RouteId) -> F,
) -> Result<T, StoreError> {
    let trip = routes.router().lock().begin(key, weight);
    follow(routes, trip, attempt).await
}

/// The same for a trip that has begun.
pub async fn follow<T, F: Future<Output = Result<T, Failure>>>(
    routes: &Arc<impl Routes>,
    mut trip: Trip,
    attempt: impl Fn(RouteId) -> F,
) -> Result<T, StoreError> {
    let mut attempts = FuturesUnordered::new();
    let mut error = StoreError::Unavailable("there is no gateway or server to ask".into());
    loop {
        let now = routes.now();
        let step = routes.router().lock().next(now, &mut trip);
        let pause = match step {
            Step::Send(route) => {
                attempts.push(attempt(route).map(move |result| (route, result)));
                continue;
            }
            Step::Probe(route) => {
                routes.spawn(probe(routes.clone(), route).boxed());
                continue;
            }
            Step::Wait(until) => routes.sleep(until - now),
            Step::GiveUp => return Err(error),
        };
        let Either::Left((Some((route, result)), _)) = select(attempts.next(), pause).await else {
            continue;
        };
        let ended = |trip, ending| routes.router().lock().ended(routes.now(), trip, route, ending);
        let (ending, new_error) = match result {
            Ok(answer) => {
                ended(&mut trip, Ending::Answered);
                return Ok(answer);
            }
            // Every route leads to the same store, so another would find it as full.
            Err(Failure::Store(StoreError::Full)) => {
                ended(&mut trip, Ending::Answered);
                return Err(StoreError::Full);
            }
            Err(Failure::Store(error)) => (Ending::StoreFailed, error),
            Err(Failure::Unreachable(why)) => (Ending::Unreachable, StoreError::Unavailable(why)),
        };
        ended(&mut trip, ending);
        // A refusal tells the caller more than silence does.
        if !matches!(error, StoreError::Refused(_)) {
            error = new_error;
        }
    }
}

async fn probe(routes: Arc<impl Routes>, route: RouteId) {
    let (probe, patience) = (pin!(routes.probe(route)), routes.sleep(PROBE_PATIENCE));
    let has_succeeded = matches!(select(probe, patience).await, Either::Left((true, _)));
    routes.router().lock().probed(routes.now(), route, has_succeeded);
}
