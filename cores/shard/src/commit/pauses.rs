//! The stripes whose subdirectories stay as they are for a moment, so that clients can count them. See [`Op::Pause`].
//!
//! Nothing relies on a pause: a client believes only two rounds of answers that agree. A change that came before a
//! pause began passes it, so none waits for more than one.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Id, Kind, Op, SessionId, Tick};

use crate::context::Context;
use crate::waiting::{Admitted, Wait};

struct Pause {
    began: Tick,
    readers: BTreeSet<SessionId>,
}

#[derive(Default)]
pub struct Pauses(BTreeMap<Id, Pause>);

impl Pauses {
    pub fn join(&mut self, cx: &Context, stripe: Id, reader: SessionId) {
        let new = || Pause { began: cx.now(), readers: BTreeSet::new() };
        self.0.entry(stripe).or_insert_with(new).readers.insert(reader);
    }

    pub fn leave(&mut self, cx: &mut Context, stripe: Id, reader: SessionId) {
        if let Some(pause) = self.0.get_mut(&stripe)
            && pause.readers.remove(&reader)
            && pause.readers.is_empty()
        {
            self.0.remove(&stripe);
            cx.waiting.wake(Wait::Pause(stripe));
        }
    }

    pub fn end_the_long(&mut self, cx: &mut Context) {
        let (now, longest) = (cx.now(), cx.timing().longest_pause());
        for (stripe, _) in self.0.extract_if(.., |_, it| now - it.began >= longest) {
            cx.waiting.wake(Wait::Pause(stripe));
        }
    }

    pub fn let_pass(&self, admitted: &Admitted) -> Result<(), Wait> {
        let stripe = match &admitted.request.op {
            Op::Create { dir, new, .. } if new.kind == Kind::Directory => *dir,
            Op::Unlink { dir, entry, .. } if entry.kind == Kind::Directory => *dir,
            Op::Rename(it) if it.entry.kind == Kind::Directory => it.from_dir,
            _ => return Ok(()),
        };
        match self.0.get(&stripe) {
            Some(pause) if pause.began <= admitted.since => Err(Wait::Pause(stripe)),
            _ => Ok(()),
        }
    }
}
