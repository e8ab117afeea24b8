//! Handing a client over to another process of its machine, which goes on with its session.

use baton_client_core::Handle;
use baton_protocol::{Id, Tick};

use crate::{Client, Estate, File, Generation};

impl Client {
    /// Has all writes committed and all lent pages taken back. Returns whether that has happened already.
    pub fn come_to_rest(&self) -> bool {
        self.driver().with(|core| core.come_to_rest())
    }

    /// Has all lent pages taken back, and lends none again. Returns whether that has happened already, or no
    /// longer can.
    pub fn come_to_rest_for_good(&self) -> bool {
        self.driver().with(|core| core.come_to_rest_for_good())
            || self.driver().look(|_| ()).is_err()
    }

    /// See [`Core::call_in_all_loans`](baton_client_core::Core::call_in_all_loans).
    pub fn call_in_all_loans(&self) -> bool {
        self.driver().with(|core| core.call_in_all_loans())
    }

    /// `None` unless the client is at rest, and still in `generation`. It stands still during `offer`, which is also told until when that
    /// can cost no hold. If an heir [wakes](Client::wake), this one must never take another step.
    pub fn bequeath<T>(
        &self,
        generation: Generation,
        handles: &[Handle],
        offer: impl FnOnce(Estate, Tick) -> T,
    ) -> Option<T> {
        self.driver().stand_still(|core| {
            let unannounced = self.driver().watched.files();
            let estate = core.bequeath(handles).filter(|_| core.generation() == generation)?;
            Some(offer(Estate { core: estate, unannounced }, core.sure_until()))
        })
    }

    /// An [heir](Client::inherit) does nothing before this.
    pub fn wake(&self) {
        self.driver().wake();
    }

    /// The file that was open with this handle before the client was handed over.
    pub fn reopen(&self, id: Id, handle: Handle) -> File {
        File::new(self.clone(), id, handle)
    }
}

impl File {
    pub fn handle(&self) -> Handle {
        self.handle
    }
}
