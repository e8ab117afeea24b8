//! Whether the shard has other clients wait for a file's buffered writes.

use baton_protocol::{Tick, Token};

use super::buffer::Waiter;

#[derive(Default)]
pub(crate) struct Shown {
    /// The hold in which it is logged.
    pub logged_in: Option<Token>,
    /// The shard has refused, so until then writes go through.
    pub refused_until: Tick,
    /// Those who are about to be shown kept writes.
    pub readers: Vec<Waiter>,
}

impl Shown {
    /// For a flush that is being sent, or a release that has been made. Returns whether others must still wait.
    pub fn ends_unless(&mut self, leaves_writes: bool) -> bool {
        self.logged_in.take_if(|_| !leaves_writes);
        self.logged_in.is_some()
    }
}
