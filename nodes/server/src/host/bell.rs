//! How a thread with thousands of links learns which of them are ready.

use std::sync::Arc;
use std::task::{Wake, Waker};

use baton_shard::LinkId;
use tokio::sync::mpsc;

struct Bell(LinkId, mpsc::UnboundedSender<LinkId>);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let _ = self.1.send(self.0);
    }
}

/// Sends the link's id whenever it is woken.
pub fn bell(id: LinkId, rung: mpsc::UnboundedSender<LinkId>) -> Waker {
    Arc::new(Bell(id, rung)).into()
}
