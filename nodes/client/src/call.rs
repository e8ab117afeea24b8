//! What travels with a call's future, so that every change which the call asks for is checked against it.
//!
//! - **Its [`Generation`].** A call takes several steps, such as a lookup, a flush and a rename, and the
//!   client may expire between any two. A call that began before then changes nothing more.
//! - **Its [`Caller`].** A call whose caller has gone still runs to its end, so that it leaves everything
//!   in order, but it too changes nothing more.
//! - **Its last moment,** if its changes are right only while some lease of the caller's lasts, such as
//!   that on the names above a directory which it is emptying.

use std::sync::Arc;

use baton_client_core::{Core, Ticket};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Op, Tick};
use parking_lot::Mutex;

use crate::{Error, Generation, Result};

tokio::task_local! {
    pub(crate) static BEGAN: Generation;
    pub(crate) static CALLER: Option<Caller>;
    pub(crate) static UNTIL: Tick;
    pub(crate) static USER: u32;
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

impl Caller {
    /// Notes that the caller has gone, and returns the changes that its call has asked for.
    pub(crate) fn leave(&self) -> Vec<Ticket> {
        let mut changes = self.0.lock();
        changes.has_gone = true;
        std::mem::take(&mut changes.asked)
    }
}

/// Fails if the caller of the call that is being polled has gone.
pub(crate) fn check_caller() -> Result<()> {
    let has_gone = CALLER.try_with(|it| it.as_ref().is_some_and(|it| it.0.lock().has_gone));
    if has_gone == Ok(true) { Err(Error::Lost) } else { Ok(()) }
}

/// Tells the caller of the call that is being polled of a change that it asks for.
pub(crate) fn note(ticket: Ticket) {
    let _ = CALLER.try_with(|it| it.iter().for_each(|it| it.0.lock().asked.push(ticket)));
}

pub(crate) fn user() -> Option<u32> {
    USER.try_with(|it| *it).ok()
}

/// The generation of the call that is being polled. Outside any call, it is the current one.
pub(crate) fn generation(core: &Core) -> Generation {
    BEGAN.try_with(|began| *began).unwrap_or(core.generation())
}

/// Fails if the client has expired since the call that is being polled began, or its caller has gone.
pub(crate) fn check(core: &Core) -> Result<()> {
    check_caller()?;
    let is_current = generation(core) == core.generation() || is_off(Defence::OldCallsAreVoid);
    if is_current { Ok(()) } else { Err(Error::Lost) }
}

/// The time after which no shard may make this change, if the call that is being polled has one.
pub(crate) fn last_moment_for(op: &Op) -> Option<Tick> {
    let destroys = matches!(
        op,
        Op::Unlink { .. } | Op::UnlinkMany { .. } | Op::Rename(_) | Op::SetAttr { .. }
    );
    UNTIL.try_with(|it| *it).ok().filter(|_| destroys)
}
