//! The calls that use a mount's page cache, which is where the open bugs H25 and W22 are.

use std::collections::HashMap;

use super::queues::Span;
use crate::history::{Call, File, History, Op, Through};

pub struct Pages<'h> {
    /// By file and mount, in the order in which they began.
    uses: HashMap<(File, u32), Vec<&'h Op>>,
}

impl<'h> Pages<'h> {
    pub fn new(history: &'h History) -> Self {
        let mut uses = HashMap::<_, Vec<_>>::new();
        for op in &history.ops {
            if let Some(file) = used_by(op, history) {
                uses.entry((file, op.client())).or_default().push(op);
            }
        }
        Pages { uses }
    }

    /// Those that were under way at some moment of the span.
    pub fn uses(&self, file: File, client: u32, (from, to): Span) -> impl Iterator<Item = &'h Op> {
        let uses = self.uses.get(&(file, client)).into_iter().flatten().copied();
        uses.take_while(move |op| op.begin <= to).filter(move |op| from <= op.end)
    }
}

/// The file whose cached pages this call may fetch or make dirty.
pub fn used_by(op: &Op, history: &History) -> Option<File> {
    let file = match op.call {
        // It is read through the descriptor that writes it, which bypasses them.
        Call::Read(File::Orphan(_), _) => return None,
        Call::Read(file, _) | Call::Tail(file, _) | Call::Peek(file, _) => file,
        Call::Store(file) | Call::Write(file @ File::Mapped(..), _) => file,
        _ => return None,
    };
    let is_mount = history.clients[&op.client()].through == Through::Mount;
    (is_mount && !history.direct.contains(&op.stamp)).then_some(file)
}
