//! The outcome of a request, and its way to the kernel.
//!
//! Only here does the kernel get anything to hold on to: a node, a handle or a timeout. So an
//! answer that nobody waits for any more can simply be dropped.

use std::time::Duration;

use baton_client::{Attr, Generation, Leased};
use baton_fuse::{self as fuse, Caller, Errno, NodeId, Opened, Reply};
use baton_kernel_cache::duties::Driver;
use baton_kernel_cache::{Found, Occasion, RequestContext};
use baton_net::clock::tick as now;
use baton_protocol::{Entry, Inode, Kind, Name};
use bytes::Bytes;

use super::FileSystem;
use crate::files::OpenFile;
use crate::names::{Listed, LookedUp, enter};

pub enum Answer {
    Done,
    Removed(Name),
    /// With the caller's room for it.
    Xattr(Bytes, u32),
    Pieces(Vec<Bytes>),
    Count(usize),
    /// The kernel will make the node at least this long. `fallocate` takes no count.
    Wrote {
        node: NodeId,
        end: u64,
        count: Option<usize>,
    },
    Offset(u64),
    Conflict(Option<baton_protocol::Lock>),
    Space(baton_protocol::volume::Capacity),
    Attr(Leased<Attr>),
    /// For a read, a seek or a call of our own. The kernel must take the size in, and shows nobody the rest.
    Size(Leased<Attr>),
    /// What the kernel has already, to end its timeout.
    Marked(Attr),
    /// From `setattr`.
    Changed(Leased<Attr>),
    LookedUp(LookedUp),
    /// What a file handle leads to.
    Nameless(Entry, Leased<Attr>),
    /// A new name, for a new inode or an old one.
    Made(Found),
    Created(Found, OpenFile),
    File(OpenFile),
    Directory(Caller),
    Listing(Listed),
    OfSnapshot(Sender),
}

type Sender = Box<dyn FnOnce(&baton_client::SnapshotTree, Reply) + Send>;

impl Answer {
    /// Visits the inodes that the kernel will know after this answer.
    fn for_each_entry(&self, mut visit: impl FnMut(&Entry)) {
        match self {
            Answer::Nameless(entry, _) => visit(entry),
            Answer::LookedUp(LookedUp::Found(found))
            | Answer::Made(found)
            | Answer::Created(found, _) => visit(&found.entry.value),
            Answer::Listing(listed) => listed.names.iter().for_each(|(_, entry, _)| visit(entry)),
            _ => {}
        }
    }
}

impl FileSystem {
    pub(super) fn send(
        &self,
        context: &RequestContext,
        began: Generation,
        answer: Answer,
        reply: Reply,
    ) {
        let (caches, opener) = (&self.caches, (context.thread, began));
        if let Some(table) = self.handle_table.as_ref().filter(|it| it.outlives_the_mount()) {
            answer.for_each_entry(|entry| table.record(NodeId(entry.ino.0), entry.id));
        }
        match &answer {
            Answer::Attr(attr) | Answer::Size(attr) | Answer::Changed(attr)
                if attr.value.nlink == 0 =>
            {
                self.files.note_lost_name(context.id);
                context.id.is_directory().then(|| caches.screen(context.node, &attr.value));
            }
            Answer::Size(attr) if context.id.is_directory() => {
                caches.screen(context.node, &attr.value)
            }
            Answer::Attr(attr) | Answer::Nameless(_, attr) => {
                caches.screen(context.node, &attr.value)
            }
            Answer::LookedUp(LookedUp::Found(Found { attr, .. })) => {
                caches.screen(caches.node_for(&attr.value), &attr.value)
            }
            Answer::Listing(listed) => {
                let all =
                    listed.names.iter().filter_map(|(.., found)| Some(&found.as_ref()?.attr.value));
                all.filter(|it| it.kind == Kind::Directory)
                    .for_each(|it| caches.screen(caches.node_for(it), it))
            }
            _ => {}
        }
        match answer {
            Answer::Done => reply.done(),
            Answer::Removed(name) => {
                caches.ledger().tell_removed(context, name);
                reply.done()
            }
            Answer::OfSnapshot(send) => send(&self.snapshots, reply),
            Answer::Xattr(value, room) => reply.xattr(&value, room),
            Answer::Pieces(pieces) => reply.pieces(&pieces),
            Answer::Count(count) => reply.count(count as u32),
            Answer::Wrote { node, end, count } => {
                caches.size(node, |size| size.will_reach(end, context.thread));
                // No later copy may fail because our own call has changed the size.
                self.files.plan(node, None);
                match count {
                    Some(count) => reply.count(count as u32),
                    None => reply.done(),
                }
            }
            Answer::Offset(offset) => reply.offset(offset),
            Answer::Conflict(lock) => reply.conflict(lock),
            Answer::Space(space) => reply.space(&space),
            Answer::Attr(attr) => reply.attr(&attr.value, caches.promise_attrs(context, &attr)),
            Answer::Marked(attr) => reply.marked_attr(&attr),
            Answer::Size(mut attr) => {
                let unlinks =
                    if attr.value.nlink > 0 { caches.ledger().unlinks_of(context.id) } else { 0 };
                attr.valid_for = if unlinks > 0 { Duration::ZERO } else { attr.valid_for };
                let nlink = attr.value.nlink.saturating_add(unlinks);
                reply.attr(
                    &Inode { nlink, ..Inode::clone(&attr.value) },
                    caches.promise_attrs(context, &attr),
                );
            }
            Answer::Changed(mut attr) => {
                let mut ledger = caches.ledger();
                ledger.with_newest_size(context, &mut attr);
                ledger.promise_attrs(
                    context,
                    (context.node, &attr.value),
                    false,
                    attr.valid_for,
                    now(),
                );
                ledger.mode_is_taken_in(context.node);
                drop(ledger);
                self.files.plan(context.node, None);
                reply.attr(&attr.value, Duration::ZERO);
            }
            Answer::LookedUp(LookedUp::Absent(name)) => {
                let timeout = caches.ledger().tell_absent(context, &name, now());
                reply.entry(&fuse::Entry::absent(timeout));
            }
            Answer::LookedUp(LookedUp::Found(found)) => {
                self.send_entry(context, (Occasion::Lookup, &found), reply)
            }
            Answer::LookedUp(LookedUp::Double(Found { name, entry, attr })) => {
                let asked = (context.thread, (context.node, name));
                let node = caches.ledger().tell_double(asked, entry.value, &attr.value);
                reply.entry(&fuse::Entry::cached_for(Duration::ZERO, node, attr.value));
            }
            Answer::Nameless(entry, attr) => {
                let mut ledger = caches.ledger();
                let node =
                    if entry.id == context.id { context.node } else { ledger.node_for(entry.ino) };
                ledger.remember_by_handle(node, entry, &attr.value);
                ledger.promise_attrs(context, (node, &attr.value), false, attr.valid_for, now());
                drop(ledger);
                reply.entry(&fuse::Entry::cached_for(Duration::ZERO, node, attr.value));
            }
            Answer::LookedUp(LookedUp::Again(node)) => {
                let inode = caches.ledger().tell_again(node);
                match inode {
                    Some(inode) => {
                        reply.entry(&fuse::Entry::cached_for(Duration::ZERO, node, inode))
                    }
                    None => reply.error(Errno::NOENT),
                }
            }
            Answer::Made(mut found) => {
                caches.ledger().with_newest_size(context, &mut found.attr);
                self.send_entry(context, (Occasion::Change, &found), reply);
            }
            Answer::Created(mut found, mut file) => {
                let mut ledger = caches.ledger();
                ledger.with_newest_size(context, &mut found.attr);
                let (entry, _) = enter(&mut ledger, context, (Occasion::Change, &found), now());
                file.created(entry.node, context.node, context.thread);
                let opened = self.files.hand_out(&mut ledger, file, opener);
                if opened.is_err() {
                    ledger.forget(entry.node, 1);
                }
                drop(ledger);
                self.send_handle(opened, Some(entry), reply)
            }
            Answer::File(file) => {
                let opened = self.files.hand_out(&mut caches.ledger(), file, opener);
                self.send_handle(opened, None, reply)
            }
            Answer::Directory(opener) => {
                let handle = self.names.open_dir(context.node, opener);
                reply.opened(&Opened { handle, ..Opened::default() });
            }
            Answer::Listing(listed) => {
                let listing = listed.enter(&mut caches.ledger(), context, now());
                reply.listing(&listing);
            }
        }
    }

    fn send_entry(&self, context: &RequestContext, found: (Occasion, &Found), reply: Reply) {
        let (entry, chore) = enter(&mut self.caches.ledger(), context, found, now());
        reply.entry(&entry);
        chore.into_iter().for_each(|chore| self.caches.start(chore));
    }

    fn send_handle<E>(&self, opened: Result<Opened, E>, made: Option<fuse::Entry>, reply: Reply) {
        let Ok(opened) = opened else { return reply.error(Errno::IO) };
        self.files.set_first_deadline(opened.handle);
        if let Some(it) = made { reply.created(&it, &opened) } else { reply.opened(&opened) }
    }
}
