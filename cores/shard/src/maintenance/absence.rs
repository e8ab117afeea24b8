//! The job that decides whether a head that is missing from the store is rightly so, by the two kinds
//! of evidence that `storage/absence.rs` describes. The same key also tells whether a head is too old.

use baton_protocol::Id;

use crate::context::Context;
use crate::format::{Key, PageId, are_counts};
use crate::namespace::Draft;
use crate::storage::{Cache, Evidence, owned_birthplace};
use crate::waiting::{Halt, Wait};

/// Asks the birthplace of `home` about a head that was found missing or blank, or that the state has
/// no count of.
pub fn explain_absence(cx: &mut Context, cache: &mut Cache, home: Id) -> Result<(), Halt> {
    if !cache.is_unexplained(home) {
        return Ok(());
    }
    let may_have_forgotten = |dir| cache.head(dir).is_ok_and(|(head, _)| head.may_have_gone_back);
    let evidence = match owned_birthplace(cx, home) {
        _ if cx.state.own.dirty.is_all_dirty(home) => Evidence::NoHead,
        None => Evidence::Perhaps(Some(0)),
        Some(birthplace) => match Draft::of(cx, cache).get(birthplace, Key::child(home)) {
            Ok(Some(writes)) if !are_counts([writes]) => Evidence::Unreadable,
            Ok(writes) if may_have_forgotten(birthplace) => Evidence::Perhaps(writes),
            Ok(writes) => writes.map_or(Evidence::NoHead, Evidence::Writes),
            Err(Halt::Refuse(_)) => Evidence::Unreadable,
            Err(wait) => return Err(wait),
        },
    };
    cache.explain(home, evidence, &cx.state.own.dirty, &mut cx.io);
    cx.waiting.wake(Wait::Page(PageId::head(home)));
    Ok(())
}
