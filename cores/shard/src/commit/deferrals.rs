//! Transactions that have given way rather than wait for a silent reader.
//!
//! While one part of a transaction waits, the intents of its earlier parts hide their names from
//! everybody. So it is refused, and its client waits for that reader with nothing hidden. On a slow
//! network every reader is late, and a transaction could begin again for ever. So when it comes back,
//! it waits.

use std::collections::BTreeMap;

use baton_protocol::message::Cap;
use baton_protocol::{Id, SessionId, Tick};

use crate::caps::Caps;
use crate::context::Context;
use crate::state::Call;
use crate::waiting::Wait;

/// Beyond this, transactions wait.
const DEFERRALS_MAX: usize = 1 << 16;

/// What is known of one session's transactions in one directory.
#[derive(Clone, Copy)]
enum Deferral {
    /// A part has met a reader.
    Waiting(Call, Cap),
    /// The client has waited, so its next attempt waits too.
    Returning,
    Returned(Call),
}

#[derive(Default)]
pub struct Deferrals(BTreeMap<(SessionId, Id), (Tick, Deferral)>);

impl Deferrals {
    /// A part of the call's transaction is being prepared in this directory.
    pub fn preparing(&mut self, call: Call, dir: Id) {
        if let Some((_, it @ Deferral::Returning)) = self.0.get_mut(&(call.session, dir)) {
            *it = Deferral::Returned(call);
        }
    }

    /// That part needs `cap` revoked. Returns whether it must give way.
    pub fn gives_way(&mut self, cx: &Context, call: Call, cap: Cap) -> bool {
        let key = (call.session, cap.home());
        match self.0.get(&key) {
            Some((_, Deferral::Returned(it))) if *it == call => false,
            Some((since, Deferral::Waiting(of, it))) if (*of, *it) == (call, cap) => {
                cx.now() - *since >= cx.timing().hidden_wait()
            }
            _ => {
                self.note(key, cx.now(), Deferral::Waiting(call, cap));
                false
            }
        }
    }

    /// `Ok` once any revocation has ended for which the session was sent away from this directory.
    pub fn await_reader(
        &mut self,
        cx: &Context,
        caps: &mut Caps,
        key: (SessionId, Id),
    ) -> Result<(), Wait> {
        if let Some(&(_, Deferral::Waiting(_, cap))) = self.0.get(&key)
            && caps.is_revoking(cap)
        {
            caps.want(cap, cx.now());
            return Err(Wait::Revocation(cap));
        }
        self.note(key, cx.now(), Deferral::Returning);
        Ok(())
    }

    fn note(&mut self, key: (SessionId, Id), now: Tick, deferral: Deferral) {
        if self.0.len() < DEFERRALS_MAX || self.0.contains_key(&key) {
            self.0.insert(key, (now, deferral));
        }
    }

    pub fn forget_old(&mut self, cx: &Context) {
        self.0.retain(|_, (since, _)| cx.now() - *since < cx.timing().write_lease());
    }
}
