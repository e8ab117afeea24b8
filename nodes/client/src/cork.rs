//! Lets the messages of one step of the core share a system call, which is made after its lock is free.

use std::cell::RefCell;
use std::sync::Arc;

use baton_net::Sender;
use baton_protocol::message::ToShard;

thread_local! {
    /// While this thread has a [`Cork`]: the links on which it has queued something.
    static QUEUED: RefCell<Option<Vec<Arc<Sender<ToShard>>>>> = const { RefCell::new(None) };
}

/// What its thread [sends](send) leaves when the outermost of these is dropped, or sooner.
pub(crate) struct Cork {
    is_outermost: bool,
}

impl Cork {
    pub fn new() -> Cork {
        let is_outermost = QUEUED.with_borrow(Option::is_none);
        QUEUED.with_borrow_mut(|queued| _ = queued.get_or_insert_default());
        Cork { is_outermost }
    }

    /// Lets everything leave now.
    pub fn pull(mut self) {
        self.is_outermost = true;
    }
}

impl Drop for Cork {
    fn drop(&mut self) {
        if self.is_outermost {
            QUEUED.take().into_iter().flatten().for_each(|link| link.flush());
        }
    }
}

pub(crate) fn send(link: &Arc<Sender<ToShard>>, message: &ToShard) {
    match message {
        ToShard::Request(_) | ToShard::Renew { .. } => link.queue(message),
        _ => link.queue_unanswered(message),
    }
    QUEUED.with_borrow_mut(|queued| match queued {
        Some(links) if links.iter().any(|it| Arc::ptr_eq(it, link)) => {}
        Some(links) => links.push(link.clone()),
        None => link.flush(),
    });
}
