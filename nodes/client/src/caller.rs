//! Keeps a call whose caller has gone from changing anything more.
//!
//! Such a call still runs to its end, so that it leaves everything in order. Its [`Caller`] travels
//! with its future, and hears of every change that it asks for, however deep in the call that is.

use std::sync::Arc;

use baton_client_core::Ticket;
use parking_lot::Mutex;

use crate::{Client, Error, Result};

tokio::task_local! {
    static CALLER: Option<Caller>;
    static USER: u32;
}

/// Whoever waits for one call.
#[derive(Clone, Default)]
pub struct Caller(Arc<Mutex<Changes>>);

/// It is used only under the driver's lock.
#[derive(Default)]
struct Changes {
    asked: Vec<Ticket>,
    has_gone: bool,
}

/// Fails if the caller of the call that is being polled has gone.
pub(crate) fn check() -> Result<()> {
    let has_gone = CALLER.try_with(|it| it.as_ref().is_some_and(|it| it.0.lock().has_gone));
    if has_gone == Ok(true) { Err(Error::Lost) } else { Ok(()) }
}

/// That call is asking for a change.
pub(crate) fn note(ticket: Ticket) {
    let _ = CALLER.try_with(|it| it.iter().for_each(|it| it.0.lock().asked.push(ticket)));
}

pub(crate) fn user() -> Option<u32> {
    USER.try_with(|it| *it).ok()
}

impl Client {
    /// Runs `call` for somebody who may [go away](Client::withdraw_call). Without one it is seen through.
    pub fn called_by<F: Future>(
        caller: Option<Caller>,
        call: F,
    ) -> impl Future<Output = F::Output> {
        CALLER.scope(caller, call)
    }

    /// Names the user behind `call`, in the place of [`Options::user`](crate::Options::user).
    pub fn on_behalf_of<F: Future>(user: u32, call: F) -> impl Future<Output = F::Output> {
        USER.scope(user, call)
    }

    /// The call begins no further change, and those that it is waiting for are withdrawn.
    pub fn withdraw_call(&self, caller: &Caller) {
        self.driver().withdraw(|| {
            let mut changes = caller.0.lock();
            changes.has_gone = true;
            std::mem::take(&mut changes.asked)
        });
    }

    /// Returns once every change that has been withdrawn is answered, or past its deadline.
    pub async fn outwait_withdrawn_calls(&self) {
        let driver = self.driver();
        while driver.with(|core| core.may_orphans_be_made()) {
            driver.host.sleep(driver.host.leases().read / 16).await;
        }
    }
}
