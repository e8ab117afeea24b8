//! Slows the clients that an operator has limited, each to so many requests a second.
//!
//! A request that is over the limit waits. None does that keeps a lease, gives something up, or may be what another
//! client is waiting for. A mount may be unable to answer a revocation while one of its own calls waits, so a client
//! that is slow to answer one has all its requests let in, and pays for them afterwards.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{LockMode, Op, Rates, Tick};

use super::{ClientSession, Sessions};
use crate::context::Context;
use crate::ids::ClientId;
use crate::waiting::{Admitted, Wait};

/// No request waits for what was let in longer ago than this.
const DEBT_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Bucket {
    /// Until then the client has had its share.
    paid_until: Tick,
    /// Somebody was waiting for the client at the last tick.
    was_awaited: bool,
    /// And at the one before.
    is_open: bool,
}

#[derive(Default)]
pub struct RequestLimits {
    rates: Rates,
    buckets: BTreeMap<ClientId, Bucket>,
}

fn is_spared(cx: &Context, admitted: &Admitted) -> bool {
    let op = &admitted.request.op;
    // A client has one change of a file in flight, so its next flush or unlock would wait too.
    let hold = cx.state.own.holds.get(&(op.target(), admitted.session));
    op.is_change() && hold.is_some_and(|it| it.grant.is_some() || !it.locks.is_empty())
        || op.is_urgent()
        || matches!(op, Op::Acquire { write_to: None, .. } | Op::Sync { .. } | Op::SetLoss { .. })
        || matches!(op, Op::QueueForLock { .. } | Op::LeaveLockQueue { .. } | Op::Forgo { .. })
        || matches!(op, Op::CatchUp { .. } | Op::Warn { .. })
        || matches!(op, Op::Lock { lock, .. } if lock.mode == LockMode::Unlock)
}

impl RequestLimits {
    pub fn set(&mut self, rates: Rates) {
        if self.rates != rates {
            self.rates = rates;
            self.buckets.values_mut().for_each(|it| it.paid_until = Tick(0));
        }
    }

    pub fn let_in(
        &mut self,
        cx: &Context,
        client: &ClientSession,
        admitted: &Admitted,
    ) -> Result<(), Wait> {
        let request = &admitted.request;
        if let Some(rate) = self.rates.of(client.name())
            && !(admitted.is_let_in.get() || is_spared(cx, admitted) || request.is_withdrawn())
        {
            let bucket = self.buckets.entry(admitted.client).or_default();
            if cx.now() < bucket.paid_until && !bucket.is_open {
                return Err(Wait::Limit(admitted.client));
            }
            // Waiting requests are woken only by ticks, so the share of two can be saved up.
            let from = bucket.paid_until.max(cx.now().earlier_by(2 * cx.timing().tick()));
            bucket.paid_until =
                (from + Duration::from_secs(1) / rate.get()).min(cx.now() + DEBT_MAX);
        }
        admitted.is_let_in.set(true);
        Ok(())
    }

    /// Call it in each tick. `is_awaited` tells whether a client has a revocation to answer.
    pub fn wake(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        is_awaited: impl Fn(ClientId) -> bool,
    ) {
        self.buckets.retain(|&client, bucket| {
            let (is_due, wait) = (bucket.paid_until <= cx.now(), Wait::Limit(client));
            let is_waiting = cx.waiting.has(wait);
            let is_awaited = is_waiting && is_awaited(client);
            bucket.is_open = std::mem::replace(&mut bucket.was_awaited, is_awaited) && is_awaited;
            if is_due || bucket.is_open {
                cx.waiting.wake(wait);
            }
            sessions.contains(client) && (is_waiting || !is_due)
        });
    }
}
