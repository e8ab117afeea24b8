//! Ordered pipes, which lose nothing until they break, and datagrams, which promise nothing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::codec;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{AbortHandle, abortable};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Machine, Pid, Rules, Verdict, now, sleep, sleep_until, world};

/// How a network or a store behaves for the time being.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// Everything takes between this and twice this.
    pub delay: Duration,
    /// The share that takes longer, by up to `spike`.
    pub spiky: f64,
    pub spike: Duration,
    /// The share of datagrams that is lost, and the share that is doubled; for a store, the share
    /// of operations whose outcome is unknown.
    pub lossy: f64,
}

impl Weather {
    pub const fn calm(delay: Duration) -> Weather {
        Weather { delay, spiky: 0.0, spike: Duration::ZERO, lossy: 0.0 }
    }

    pub fn longest(&self) -> Duration {
        2 * self.delay + if self.spiky > 0.0 { self.spike } else { Duration::ZERO }
    }

    pub fn draw(&self) -> Duration {
        let dice = &world().dice;
        let spike = dice.chance(self.spiky).then(|| dice.spread(self.delay, self.spike));
        self.delay + dice.up_to(self.delay) + spike.unwrap_or_default()
    }
}

pub struct Net {
    pub weather: Cell<Weather>,
    /// How many faults at once stop what the first machine sends to the second.
    cuts: RefCell<BTreeMap<(Machine, Machine), u32>>,
    lags: RefCell<BTreeMap<Machine, Duration>>,
}

impl Default for Net {
    fn default() -> Net {
        let weather = Cell::new(Weather::calm(Duration::from_micros(100)));
        Net { weather, cuts: RefCell::default(), lags: RefCell::default() }
    }
}

/// The sending end of a pipe. Dropping it closes the pipe, behind what was sent.
pub struct Inlet<T> {
    from: Pid,
    to: Machine,
    queue: mpsc::UnboundedSender<(Duration, Verdict, T)>,
}

/// What arrives of a message, which is only what its encoding has.
pub fn carried<T: Serialize + DeserializeOwned>(message: &T) -> T {
    let undecodable = |why| panic!("a {} has arrived, but {why}", std::any::type_name::<T>());
    codec::decode(&codec::encode(message)).unwrap_or_else(undecodable)
}

impl<T: Serialize + DeserializeOwned> Inlet<T> {
    /// False once the pipe is broken.
    pub fn send(&self, message: T, verdict: Verdict) -> bool {
        let arrival = now() + world().net.delay(self.from.machine(), self.to);
        self.from.is_alive()
            && self.queue.unbounded_send((arrival, verdict, carried(&message))).is_ok()
    }
}

impl Net {
    /// One way only.
    pub fn cut(&self, from: Machine, to: Machine) {
        *self.cuts.borrow_mut().entry((from, to)).or_default() += 1;
    }

    pub fn mend(&self, from: Machine, to: Machine) {
        self.cuts.borrow_mut().entry((from, to)).and_modify(|cuts| *cuts -= 1);
        world().rules.stir();
    }

    pub(super) fn heal(&self) {
        self.weather.set(Net::default().weather.get());
        self.cuts.take();
        self.lags.take();
    }

    /// Delays all that the machine sends or is sent.
    pub fn set_lag(&self, machine: Machine, lag: Duration) {
        self.lags.borrow_mut().insert(machine, lag);
    }

    pub fn reaches(&self, from: Machine, to: Machine) -> bool {
        self.cuts.borrow().get(&(from, to)).is_none_or(|cuts| *cuts == 0)
    }

    pub async fn until_reaches(from: Machine, to: Machine) {
        Rules::until(|| world().net.reaches(from, to)).await;
    }

    pub fn delay(&self, from: Machine, to: Machine) -> Duration {
        let lag = |machine| self.lags.borrow().get(&machine).copied().unwrap_or_default();
        self.weather.get().draw() + lag(from) + lag(to)
    }

    /// What meets a cut waits for it to be mended, as with TCP. `deliver` is dropped when the pipe
    /// has closed, or at once when the handle breaks it.
    pub fn pipe<T: 'static>(
        from: Pid,
        to: Machine,
        mut deliver: impl FnMut(T) + 'static,
    ) -> (Inlet<T>, AbortHandle) {
        let (queue, mut queued) = mpsc::unbounded::<(Duration, Verdict, T)>();
        let source = from.machine();
        let (carry, breaker) = abortable(async move {
            while let Some((arrival, verdict, message)) = queued.next().await {
                sleep_until(arrival).await;
                if !from.gets_it_out().await {
                    break;
                }
                if verdict.passes().await {
                    Net::until_reaches(source, to).await;
                    deliver(message);
                }
            }
            sleep(world().net.delay(source, to)).await;
            Net::until_reaches(source, to).await;
        });
        Pid::DIRECTOR.detach(async move { carry.await.unwrap_or_default() });
        (Inlet { from, to, queue }, breaker)
    }

    /// `deliver` is called once as a rule, but perhaps never or twice.
    pub fn datagram(
        from: Machine,
        to: Machine,
        verdict: Verdict,
        deliver: impl FnOnce() + Clone + 'static,
    ) {
        let world = world();
        let lossy = world.net.weather.get().lossy;
        let copies =
            1 + usize::from(world.dice.chance(lossy)) - usize::from(world.dice.chance(lossy));
        for (deliver, verdict) in std::iter::repeat_n((deliver, verdict), copies) {
            let delay = world.net.delay(from, to);
            Pid::DIRECTOR.detach(async move {
                sleep(delay).await;
                if verdict.passes().await && super::world().net.reaches(from, to) {
                    deliver();
                }
            });
        }
    }
}
