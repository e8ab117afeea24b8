//! How a test watches, loses or holds back exactly the messages that it is about.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Waker};

use baton_protocol::ShardId;
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::store::{StoreOp, StoreResult};

use super::{Machine, world};

/// Something that is about to set out.
#[derive(Clone, Copy, Debug)]
pub enum Traffic<'a> {
    Up { client: usize, shard: ShardId, message: &'a ToShard },
    Down { client: usize, shard: ShardId, message: &'a ToClient },
    Peer { from: ShardId, to: ShardId },
    Keeper { from: ShardId, to: usize },
    Store { by: Machine, op: &'a StoreOp },
    Stored { by: Machine, op: &'a StoreOp, result: &'a StoreResult },
}

#[derive(Clone, Debug)]
pub enum Verdict {
    Pass,
    /// Even on a link, which otherwise loses nothing: that is how a faulty client behaves.
    Lose,
    /// On a link, all that follows it waits too.
    Hold(Gate),
}

/// Closed until it is opened.
#[derive(Clone, Debug, Default)]
pub struct Gate {
    open: Arc<AtomicBool>,
    reached: Arc<AtomicBool>,
}

impl Gate {
    pub fn hold(&self) -> Verdict {
        // That wakes all that is held, which with thousands held would use up a run's steps.
        if !self.reached.swap(true, Ordering::Relaxed) {
            world().rules.stir();
        }
        Verdict::Hold(self.clone())
    }

    pub fn open(&self) {
        self.open.store(true, Ordering::Relaxed);
        world().rules.stir();
    }

    /// Returns once something is held.
    pub async fn reached(&self) {
        Rules::until(|| self.reached.load(Ordering::Relaxed)).await;
    }
}

impl Verdict {
    /// Whether the traffic goes on its way, once it may.
    pub async fn passes(self) -> bool {
        if let Verdict::Hold(gate) = &self {
            Rules::until(|| gate.open.load(Ordering::Relaxed)).await;
        }
        !matches!(self, Verdict::Lose)
    }
}

type Judge = RefCell<dyn FnMut(Traffic) -> Verdict>;

/// In force until it is dropped.
#[must_use]
pub struct Rule {
    _judge: Rc<Judge>,
}

#[derive(Default)]
pub struct Rules {
    judges: RefCell<Vec<Weak<Judge>>>,
    waiting: Cell<Vec<Waker>>,
}

impl Rule {
    pub fn new(judge: impl FnMut(Traffic) -> Verdict + 'static) -> Rule {
        let judge: Rc<Judge> = Rc::new(RefCell::new(judge));
        world().rules.judges.borrow_mut().push(Rc::downgrade(&judge));
        Rule { _judge: judge }
    }

    pub fn lose(mut which: impl FnMut(Traffic) -> bool + 'static) -> Rule {
        Rule::new(move |traffic| if which(traffic) { Verdict::Lose } else { Verdict::Pass })
    }

    pub fn hold(gate: &Gate, mut which: impl FnMut(Traffic) -> bool + 'static) -> Rule {
        let gate = gate.clone();
        Rule::new(move |traffic| if which(traffic) { gate.hold() } else { Verdict::Pass })
    }

    pub fn watch(mut look: impl FnMut(Traffic) + 'static) -> Rule {
        Rule::new(move |traffic| {
            look(traffic);
            Verdict::Pass
        })
    }
}

impl Rules {
    /// Every rule sees everything. The oldest that objects decides.
    pub fn judge(&self, traffic: Traffic) -> Verdict {
        let mut verdict = Verdict::Pass;
        self.judges.borrow_mut().retain(|judge| {
            let Some(judge) = judge.upgrade() else { return false };
            let its = judge.borrow_mut()(traffic);
            if matches!(verdict, Verdict::Pass) {
                verdict = its;
            }
            true
        });
        verdict
    }

    /// Whoever changes what `holds` looks at must call [`Rules::stir`].
    pub async fn until(holds: impl Fn() -> bool) {
        poll_fn(|context| {
            if holds() {
                return Poll::Ready(());
            }
            let rules = &world().rules;
            let mut waiting = rules.waiting.take();
            waiting.push(context.waker().clone());
            rules.waiting.set(waiting);
            Poll::Pending
        })
        .await;
    }

    pub fn stir(&self) {
        self.waiting.take().into_iter().for_each(Waker::wake);
    }
}
