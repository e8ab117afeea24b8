//! Tells the mounts that have a file open that its writer has writes in its buffer. See [`Op::Warn`].
//!
//! Nothing here is logged or moved. The writer asks again wherever its request is not answered.
//!
//! [`Op::Warn`]: baton_protocol::Op::Warn

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::message::ToClient;
use baton_protocol::{Error, Id, SessionId, Tick};

use super::{Callbacks, Liveness};
use crate::context::Context;
use crate::sessions::Sessions;
use crate::waiting::{Admitted, Halt, Wait};

/// A larger crowd is not warned. Its writer commits and has it catch up, which spares a sync another round.
const WATCHERS_MAX: usize = 64;

struct Warning {
    /// The arrival of the request. It is the nonce too, and stands for all earlier ones.
    arrived: u64,
    began: Tick,
    sent: Option<Tick>,
    unanswered: BTreeSet<SessionId>,
}

/// There is one at most for each hold that buffers.
#[derive(Default)]
pub struct Warnings(BTreeMap<Id, Warning>);

impl Warnings {
    /// `Ok` once each other watcher has answered, or [may be passed](Callbacks::may_pass).
    /// Refuses with `Error::TooLarge` if they are a crowd.
    pub fn warn(
        &mut self,
        cx: &mut Context,
        (sessions, liveness, callbacks): (&mut Sessions, &Liveness, &mut Callbacks),
        id: Id,
        request: &Admitted,
    ) -> Result<(), Halt> {
        if self.0.get(&id).is_none_or(|it| it.arrived < request.arrived) {
            let holders = cx.state.own.holds.on(id, &cx.budget).map(|(it, _)| it);
            let others = holders.chain(callbacks.expected_holders(id));
            let others =
                Vec::from_iter(others.filter(|it| *it != request.session).take(WATCHERS_MAX));
            let buffers = cx.state.own.buffering(id).is_some_and(|(of, _)| of == request.session);
            if !buffers {
                return Ok(callbacks.catch_up(cx, (sessions, liveness), id, request)?);
            } else if others.len() == WATCHERS_MAX {
                return Err(Error::TooLarge.into());
            }
            let (arrived, unanswered) = (request.arrived, others.into_iter().collect());
            self.0.insert(id, Warning { arrived, began: cx.now(), sent: None, unanswered });
        }
        let warning = self.0.get_mut(&id).expect("it has just been made");
        cx.budget.charge_turn(warning.unanswered.len());
        let may_pass = |it: &SessionId, waited| {
            !callbacks.is_watched_by(cx, id, *it)
                || callbacks.may_pass(cx, (sessions, liveness), (id, *it), waited)
        };
        warning.unanswered.retain(|it| !may_pass(it, Duration::ZERO));
        if warning.unanswered.iter().all(|it| may_pass(it, cx.now() - request.since)) {
            return Ok(());
        }
        if warning.sent.is_none_or(|at| cx.now() - at >= cx.timing().callback_resend()) {
            warning.sent = Some(cx.now());
            for watcher in &warning.unanswered {
                if let Some(client) = sessions.of_mut(*watcher).filter(|it| it.is_linked()) {
                    client.send(ToClient::Warn { id, nonce: warning.arrived }, &mut cx.io);
                }
            }
        }
        Err(Wait::Watchers(id).into())
    }

    pub fn warned(&mut self, cx: &mut Context, id: Id, watcher: SessionId, nonce: u64) {
        if let Some(warning) = self.0.get_mut(&id).filter(|it| it.arrived == nonce)
            && warning.unanswered.remove(&watcher)
            && warning.unanswered.is_empty()
        {
            cx.waiting.wake(Wait::Watchers(id));
        }
    }

    pub fn forget_old(&mut self, cx: &Context) {
        self.0.retain(|id, it| {
            cx.now() - it.began < cx.timing().write_lease() && cx.state.own.buffering(*id).is_some()
        });
    }
}
