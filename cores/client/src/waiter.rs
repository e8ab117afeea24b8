//! Whoever waits for something buffered to be committed or lost.

use baton_protocol::{Id, Op};

use crate::requests::Purpose;
use crate::{Generation, LinkId, Ticket};

pub(crate) enum Waiter {
    /// Fails with its batch of writes. For an append, `offset` counts from where the batch lands.
    Write {
        ticket: Ticket,
        offset: u64,
    },
    /// Only waits until the change is no longer on its way.
    Caller(Ticket),
    FlushRequest {
        id: Id,
        link: LinkId,
        nonce: u64,
    },
    /// A request that must not overtake the change.
    Request(Box<(Op, Purpose, Generation)>),
}
