//! Telling a head that is rightly absent from one that the store has lost.
//!
//! A missing head is believed to be empty only on positive evidence, of which there are two kinds:
//!
//! - [`Key::AllDirty`] is dirty in the home itself. It is logged when a directory is made, and again
//!   before an empty head is deleted, and says that the dirty keys are all that the home holds.
//! - The home's birthplace has no [`Key::Child`] for it. That key is made with the directory, and
//!   is removed only after the head has been deleted.
//!
//! On the same evidence, a head that was created whole counts as empty if no dirty key exists.
//!
//! A shard that owns a dead home but not its birthplace can use only the first kind. It keeps that
//! one key dirty, and offers the home to the birthplace's owner.

use baton_protocol::codec::encode;
use baton_protocol::{Error, Id};

use super::cache::Cache;
use crate::context::Context;
use crate::format::{Key, PageId};
use crate::state::Edit;
use crate::waiting::Halt;

/// How a turn of write-back has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Taken,
    /// The home is dead, and should be offered to the shard that owns its birthplace.
    Stray,
}

/// Logs the evidence that `home` holds nothing, which must be durable before its head is deleted.
pub fn declare_dead(cx: &mut Context, home: Id) {
    cx.log(Edit::Put { home, key: Key::AllDirty, value: None });
}

/// Passes the evidence that the head of `home` was rightly deleted to its birthplace.
pub fn forget_dead(cx: &mut Context, home: Id) -> Turn {
    let Some(birthplace) = owned_birthplace(cx, home) else {
        cx.forget_dead(home, true);
        return Turn::Stray;
    };
    cx.log(Edit::Put { home: birthplace, key: Key::child(home), value: None });
    cx.forget_dead(home, false);
    Turn::Taken
}

/// A move parts `dir` from its birthplace. It must take the count of its head along or, if it is dead,
/// evidence of that. Returns false while those are not known.
pub fn may_part_from_birthplace(cx: &mut Context, cache: &mut Cache, dir: Id) -> bool {
    let (dirty, is_counted) = (&cx.state.own.dirty, cx.state.own.head_counts.contains_key(&dir));
    let is_alive = dirty.get(dir, Key::Directory).is_some_and(|entry| entry.value.is_some());
    if is_alive && is_counted || dirty.is_all_dirty(dir) || owned_birthplace(cx, dir).is_none() {
        return true;
    }
    match cache.head(dir) {
        Ok((head, _)) if head.is_blank() && !is_alive => declare_dead(cx, dir),
        Ok((head, _)) if !is_counted => cx.log(Edit::HeadCount { home: dir, writes: head.writes }),
        // Away from its birthplace, the doubt could never be resolved.
        Err(Halt::Refuse(_)) if !is_counted || cache.damaged().is_in_doubt(dir) => return false,
        Ok(_) | Err(Halt::Refuse(_)) => {}
        Err(Halt::Wait(_)) => {
            cache.load(PageId::head(dir), &mut cx.io);
            return false;
        }
    }
    true
}

/// Makes room in the state by leaving the count of a head to its birthplace, if that is here.
pub fn pass_count_to_birthplace(cx: &mut Context, home: Id) {
    // A dirty home may have died, and must not get its key back.
    if let Some(birthplace) = owned_birthplace(cx, home)
        && !cx.state.own.dirty.homes.contains_key(&home)
    {
        // The key is made with a count of zero.
        if let writes @ 1.. = cx.state.own.head_counts[&home] {
            let value = Some(encode(&writes).into());
            cx.log(Edit::Put { home: birthplace, key: Key::child(home), value });
        }
        cx.forget_head_count(home);
    }
}

/// `Ok` if the home has no head and never will have one again, so that no leaf of it is needed.
pub fn check_dead(cx: &Context, cache: &Cache, home: Id) -> Result<(), Halt> {
    let is_dead = cache.head(home)?.0.is_blank() && !cx.state.own.dirty.has_a_value(home);
    if is_dead { Ok(()) } else { Err(Error::NotEmpty.into()) }
}

/// The directory that `home` was made in, if this shard owns it.
pub fn owned_birthplace(cx: &Context, home: Id) -> Option<Id> {
    home.birthplace().filter(|birthplace| cx.owns(*birthplace))
}
