//! Lets the loops of one task pass work to each other within one turn.
//!
//! Tokio takes a task that wakes itself for one that yields: it queues it, and wakes another thread to take it.
//! That would cost each read two system calls and two switches of context, which is more than the read itself.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// A future that still wakes itself after so many polls gives others their turn.
const POLLS_MAX: usize = 4;

const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct Signal {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        if self.state.fetch_or(WOKEN, SeqCst) & POLLING == 0 {
            self.task.wake();
        }
    }
}

/// A future that is woken while it is being polled is polled again at once.
pub async fn in_one_turn<T>(future: impl Future<Output = T>) -> T {
    let (mut future, signal) = (pin!(future), Arc::new(Signal::default()));
    let waker = Waker::from(signal.clone());
    std::future::poll_fn(|context| {
        signal.task.register(context.waker());
        for _ in 0..POLLS_MAX {
            signal.state.store(POLLING, SeqCst);
            let polled = future.as_mut().poll(&mut Context::from_waker(&waker));
            if signal.state.swap(0, SeqCst) & WOKEN == 0 || polled.is_ready() {
                return polled;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;

    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicU8);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    /// Returns whether the future is ready after one turn, and how often its task has been woken ever.
    fn turn(future: &mut (impl Future + Unpin), wakes: &Arc<Wakes>) -> (bool, u8) {
        let waker = Waker::from(wakes.clone());
        let polled = pin!(future).poll(&mut Context::from_waker(&waker));
        (polled.is_ready(), wakes.0.load(SeqCst))
    }

    #[test]
    fn only_a_wake_from_outside_reaches_the_task() {
        let ((inner, passed), (outer, arrived)) = (oneshot::channel(), oneshot::channel());
        let last = async { (passed.await.unwrap(), arrived.await.unwrap()) };
        let both = futures::future::join(last, async { inner.send(1) });
        let (mut future, wakes) = (pin!(in_one_turn(both)), Arc::default());
        assert_eq!(turn(&mut future, &wakes), (false, 0));
        outer.send(2).unwrap();
        assert_eq!(turn(&mut future, &wakes), (true, 1));
    }

    #[test]
    fn a_future_that_always_wakes_itself_ends_its_turn_and_gets_another() {
        let restless = std::future::poll_fn(|context| {
            context.waker().wake_by_ref();
            Poll::<()>::Pending
        });
        assert_eq!(turn(&mut pin!(in_one_turn(restless)), &Arc::default()), (false, 1));
    }
}
