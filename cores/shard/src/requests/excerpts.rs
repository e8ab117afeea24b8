//! Shows `baton fsck` the keys of a home. That grants nothing.

use baton_protocol::audit::{Excerpt, KEYS_MAX};
use baton_protocol::codec::{decode, encode, encode_onto};
use baton_protocol::{Error, Id, Ino, Outcome, Seq, SessionId};

use super::{Handler, Response};
use crate::format::{Key, SERIAL_LIMIT};
use crate::state::{Call, Role, Step, SubtreeState};
use crate::waiting::{Admitted, Halt};

const BYTES_MAX: usize = 256 << 10;

impl Handler<'_> {
    pub(super) fn excerpt(
        &mut self,
        admitted: &Admitted,
        home: Id,
        from: &[u8],
        most: u16,
    ) -> Result<Response, Halt> {
        let from = if from.is_empty() { Ok(Key::default()) } else { decode(from) };
        let mut next = from.ok().filter(|_| home.is_directory()).ok_or(Error::Invalid)?;
        // Names that their client keeps, because the store refuses them, are done without.
        if let Err(Halt::Wait(wait)) = self.clients.see_buffered_writes(self.cx, home, admitted) {
            return Err(wait.into());
        }
        let (own, mut buffered) = (&self.cx.state.own, Vec::new());
        let has_writers = own
            .holds
            .starting_at(Role::Buffers, home)
            .next()
            .is_some_and(|((id, _), _)| id.is_under(&home));
        let (view, mut entries, mut room) = (self.draft(), Vec::new(), most.clamp(1, KEYS_MAX));
        let mut has_more = false;
        let scanned = view.scan(home, next..Key::END, |key, value| {
            has_more = !entries.is_empty()
                && (room == 0 || entries.len() >= BYTES_MAX || view.budget.is_spent());
            next = key;
            if !has_more {
                entries = encode_onto(&(key, value.len()), std::mem::take(&mut entries));
                entries.extend_from_slice(value);
                (next, room) = (key.next(), room - 1);
                if has_writers && let Key::File { serial: serial @ ..SERIAL_LIMIT, end: 0 } = key {
                    buffered.extend(own.buffering(home.file(Ino(serial))).map(|_| Ino(serial)));
                }
            }
            Ok(!has_more)
        });
        let is_damaged = scanned.is_err();
        let next = match scanned {
            Ok(()) => has_more.then_some(next),
            Err(Halt::Refuse(_)) => self.cache.end_of_damage(home, next),
            Err(wait) => return Err(wait),
        };
        let excerpt = Excerpt {
            home,
            entries: entries.into(),
            next: next.map(|key| encode(&key).into()),
            is_damaged,
            head_writes: (self.cache.head(home).ok())
                .filter(|_| !own.dirty.is_all_dirty(home))
                .and_then(|(head, _)| (!head.is_blank()).then_some(head.writes)),
            in_doubt: in_doubt(own, home),
            buffered,
        };
        Ok(self.after_all_edits(Ok(Outcome::Excerpt(excerpt.into()))))
    }
}

fn in_doubt(own: &SubtreeState, home: Id) -> Vec<Id> {
    let first = (home, Call { session: SessionId(0), seq: Seq(0) });
    let below = own.intents.range(first..).take_while(|((id, _), _)| id.is_under(&home));
    let mut ids = Vec::new();
    for ((id, _), intent) in below.filter(|((id, _), _)| id.home() == home) {
        for step in &intent.steps {
            match step {
                Step::Name { from, to, .. } => ids.extend(from.iter().chain(to).map(|it| it.id)),
                _ => ids.push(*id),
            }
        }
    }
    ids
}
