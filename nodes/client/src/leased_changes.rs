//! Changes that are right only while some lease of the caller's lasts, such as that on the names above
//! a directory that it is emptying.

use baton_protocol::{Op, Tick};

use crate::Client;

tokio::task_local! {
    static UNTIL: Tick;
}

/// The time after which no shard may make this change, if the call that is being polled has one.
pub(crate) fn last_moment_for(op: &Op) -> Option<Tick> {
    let destroys = matches!(
        op,
        Op::Unlink { .. } | Op::UnlinkMany { .. } | Op::Rename(_) | Op::SetAttr { .. }
    );
    UNTIL.try_with(|it| *it).ok().filter(|_| destroys)
}

impl Client {
    /// The removals, renames and changes of attributes of `call` are made before the host's clock reaches
    /// `until`, whoever is frozen meanwhile. Otherwise they are never made, and fail with `Overdue`.
    pub fn no_later_than<F: Future>(until: Tick, call: F) -> impl Future<Output = F::Output> {
        UNTIL.scope(until, call)
    }
}
