//! Sending a region's dirty keys ahead of its move, so that the pause does not grow with them.
//!
//! While it goes on serving, the exporter sends them a chunk at a time, and the importer logs
//! each into a *precopy buffer*. The bundle then carries only what has changed since. A precopy
//! buffer is never needed: the exporter's log has everything, and the bundle is sent whole if the
//! importer says that it lacks the buffer.
//!
//! A key in the precopy buffer is replaced only by a later copy. So the region is not written back
//! meanwhile, or a key could change and be clean again without the importer hearing of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::{Id, Region, ShardId};

use crate::context::Context;
use crate::peer::Message;
use crate::state::{Dirty, ExportedState, Lsn, PrecopyCursor, ids_in};

/// About the most that one chunk carries.
fn chunk_bytes(cx: &Context) -> usize {
    cx.config.limits.dirty_bytes / 32
}

/// Dirty keys up to this size go in the bundle, where they add about a millisecond to the pause.
pub fn rest_bytes(cx: &Context) -> usize {
    chunk_bytes(cx).min(96 << 10)
}

/// The exporter's record of what the importer has.
pub struct Series {
    cursor: PrecopyCursor,
    /// How far each home's changes are in the precopy buffer.
    homes: BTreeMap<Id, Lsn>,
    /// The homes in the chunk that is on its way, and when it was taken.
    sending: Option<(Vec<Id>, Lsn)>,
    /// The bytes of the last chunk.
    last_bytes: usize,
}

impl Series {
    /// `name` is above that of every earlier series from this shard.
    pub fn new(name: (u64, u64)) -> Series {
        let cursor = PrecopyCursor { series: name, count: 0 };
        Series { cursor, homes: BTreeMap::new(), sending: None, last_bytes: usize::MAX }
    }

    /// Sends the next chunk, unless one is on its way. Returns whether what is left is light, or is
    /// getting no lighter, so that the bundle should carry it.
    pub fn send_chunk(&mut self, cx: &mut Context, to: ShardId, region: &Region) -> bool {
        if self.sending.is_some() {
            return false;
        }
        let (dirty, most) = (&cx.state.own.dirty, chunk_bytes(cx));
        let mut homes = ids_in(&dirty.homes, region);
        homes.sort_by_cached_key(|home| self.homes.get(home).copied());
        let owed = self.owed(dirty, homes.into_iter(), most);
        let gains_little = owed.bytes() <= most && owed.bytes() > self.last_bytes / 4 * 3;
        if owed.bytes() <= rest_bytes(cx) || gains_little {
            return true;
        }
        self.last_bytes = if owed.bytes() > most { usize::MAX } else { owed.bytes() };
        self.sending = Some((owed.homes.keys().copied().collect(), cx.log.latest));
        let (dir, cursor) = (region.root, self.cursor.next());
        cx.io.tell(to, Message::PrecopyChunk { dir, cursor, dirty: Arc::new(owed) });
        false
    }

    /// The importer has logged a chunk. Returns whether it was the one that was on its way.
    pub fn acknowledged(&mut self, cursor: PrecopyCursor) -> bool {
        let sent = self.sending.take_if(|_| self.cursor.next() == cursor);
        let Some((homes, as_of)) = sent else { return false };
        self.cursor = cursor;
        self.homes.extend(homes.into_iter().map(|home| (home, as_of)));
        true
    }

    /// The exported state less what the importer has in its precopy buffer, if it has anything.
    pub fn shorten(self, whole: &ExportedState) -> Option<(PrecopyCursor, Arc<ExportedState>)> {
        (self.cursor.count > 0).then(|| {
            let dirty = &whole.subtree.dirty;
            let subtree =
                whole.subtree.with(self.owed(dirty, dirty.homes.keys().copied(), usize::MAX));
            (
                self.cursor,
                Arc::new(ExportedState { region: whole.region.clone(), subtree, ..*whole }),
            )
        })
    }

    /// The keys that the importer may lack, of as many of those homes as it takes to pass `limit`.
    fn owed(&self, dirty: &Dirty, homes: impl Iterator<Item = Id>, limit: usize) -> Dirty {
        let mut owed = Dirty::default();
        for home in homes {
            owed.copy_changes(dirty, home, self.homes.get(&home).copied());
            if owed.bytes() > limit {
                break;
            }
        }
        owed
    }
}
