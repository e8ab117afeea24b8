//! What one link is being used for, so that its process can tell which links to keep when it has too many.

use std::time::Duration;

use baton_net::clock;
use baton_protocol::Tick;
use parking_lot::Mutex;

/// A client that is streaming leaves no such gap between its calls.
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Usage {
    uploads: Mutex<Calls>,
    others: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    under_way: usize,
    recent_until: Tick,
}

/// A call is under way until this is dropped.
pub(crate) struct Call<'a>(&'a Mutex<Calls>);

impl Calls {
    fn are_recent(&self) -> bool {
        self.under_way > 0 || clock::tick() < self.recent_until
    }
}

impl Usage {
    pub fn is_storing(&self) -> bool {
        self.uploads.lock().are_recent()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_storing() && !self.others.lock().are_recent()
    }

    pub(crate) fn begin(&self, is_upload: bool) -> Call<'_> {
        let calls = if is_upload { &self.uploads } else { &self.others };
        calls.lock().under_way += 1;
        Call(calls)
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut calls = self.0.lock();
        (calls.under_way, calls.recent_until) = (calls.under_way - 1, clock::tick() + PAUSE);
    }
}
