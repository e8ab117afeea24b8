//! The job that decides whether a head that is missing from the store is rightly so, by the two kinds
//! of evidence that `storage/absence.rs` describes.

use baton_protocol::Id;

use crate::context::Context;
use crate::format::{Key, PageId};
use crate::namespace::Draft;
use crate::storage::{Cache, IN_DOUBT, owned_birthplace};
use crate::waiting::{Halt, Wait};

/// Decides what it means that the head of `home` was found missing or blank.
pub fn explain_absence(cx: &mut Context, cache: &mut Cache, home: Id) -> Result<(), Halt> {
    if !cache.is_unexplained(home) {
        return Ok(());
    }
    let explained = match owned_birthplace(cx, home) {
        _ if cx.state.own.dirty.is_all_dirty(home) => Ok(()),
        None => Err("it is missing"),
        Some(birthplace) => match Draft::of(cx, cache).get::<()>(birthplace, Key::child(home)) {
            Ok(None) => Ok(()),
            Ok(Some(())) => Err("it is missing"),
            Err(Halt::Refuse(_)) => Err(IN_DOUBT),
            Err(wait) => return Err(wait),
        },
    };
    cache.explain(home, explained, &cx.state.own.dirty, &mut cx.io);
    cx.waiting.wake(Wait::Page(PageId::head(home)));
    Ok(())
}
