//! Adds [events](baton_protocol::events) to the shard's streams.
//!
//! An event is logged in the same turn as its change, and so in the same group commit. That of a transaction goes
//! with the verdict, from which on nobody can see the names as they were.

mod archive;

use baton_protocol::events::{Action, Actor, Dentry, Event, SEGMENT_EVENTS_MAX};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error, Id, Name, Op};

pub use self::archive::Archive;
pub use self::archive::Segment;
use crate::context::Context;
use crate::state::{Edit, EventEdit, Step};

/// A segment has an event for each so many bytes of a page, so that tests which shrink pages fill segments too.
const PAGE_BYTES_PER_EVENT: usize = 32;

/// Does nothing unless `id` is in a volume that is being recorded.
pub fn add(cx: &mut Context, id: Id, actor: Actor, action: Action) {
    let Some(volume) = cx.state.own.events.recorded(id) else { return };
    let time = cx.time_of_an_event();
    cx.log(Edit::Event(volume, EventEdit::Add(Box::new(Event { time, actor, action }))));
    let most = (cx.config.limits.page_bytes / PAGE_BYTES_PER_EVENT).min(SEGMENT_EVENTS_MAX);
    if cx.state.own.events.streams[&volume].open.len() >= most {
        cx.log(Edit::Event(volume, EventEdit::Close));
    }
}

pub fn dentry(dir: Id, name: &Name) -> Dentry {
    Dentry { dir: dir.unstriped(), name: name.clone() }
}

/// What a link, an unlink or a rename does. Only these can span shards.
pub fn action_of(op: &Op) -> Option<Action> {
    Some(match *op {
        Op::Link { dir, ref name, entry, .. } => Action::Link { at: dentry(dir, name), entry },
        Op::Unlink { dir, ref name, entry, .. } => Action::Remove { at: dentry(dir, name), entry },
        Op::Rename(ref it) => Action::Rename {
            from: dentry(it.from_dir, &it.from_name),
            to: dentry(it.to_dir, &it.to_name),
            entry: it.entry,
            replaced: it.replaced,
            is_exchange: it.exchange,
        },
        _ => return None,
    })
}

/// The coordinator at `id` is about to commit these parts. Fails if they were begun before their volume was recorded.
pub fn add_for_verdict(cx: &mut Context, id: Id, parts: &[(Id, Vec<Step>)]) -> Result<(), Error> {
    if cx.state.own.events.recorded(id).is_none() || is_off(Defence::VerdictsHaveEvents) {
        return Ok(());
    }
    let mut steps = parts.iter().flat_map(|(_, steps)| steps);
    // It only sets the attributes of a striped directory.
    if !steps.clone().any(|it| matches!(it, Step::Name { .. })) {
        return Ok(());
    }
    let Some(Step::Event(actor, action)) = steps.find(|it| matches!(it, Step::Event(..))) else {
        return Err(Error::Raced);
    };
    add(cx, id, Actor::clone(actor), Action::clone(action));
    Ok(())
}
