//! The outcome of a request, and its way to the kernel.
//!
//! Only here does the kernel get anything to hold on to: a node, a handle or a timeout. So an
//! answer that nobody waits for any more can simply be dropped.

use std::time::Duration;

use baton_client::{Attr, Generation, Leased};
use baton_fuse::{self as fuse, Errno, NodeId, Opened, Reply};
use baton_kernel_cache::{Ledger, RequestContext};
use baton_protocol::{Entry, Kind, Name, Tick};
use bytes::Bytes;

use super::FileSystem;
use crate::convert::{self, Failure, Result};
use crate::files::OpenFile;
use crate::names::{Found, Listed, LookedUp};

pub enum Answer {
    Done,
    Data(Bytes),
    Pieces(Vec<Bytes>),
    Count(usize),
    /// The kernel will make the node at least this long. `fallocate` takes no count.
    Wrote {
        node: NodeId,
        end: u64,
        count: Option<usize>,
    },
    Offset(u64),
    Lock(fuse::Lock),
    Space(fuse::Space),
    Attr(Leased<Attr>),
    /// From `setattr`.
    Changed(Leased<Attr>),
    Absent(Leased<Name>),
    Found(Found),
    /// What a file handle leads to.
    Nameless(Entry, Leased<Attr>),
    /// A directory, under a node of its own.
    StandIn(Found),
    /// A new name, for a new inode or an old one.
    Made(Found),
    Created(Found, OpenFile),
    File(OpenFile),
    Directory,
    Listing(Listed),
}

impl From<LookedUp> for Answer {
    fn from(outcome: LookedUp) -> Answer {
        match outcome {
            LookedUp::Absent(name) => Answer::Absent(name),
            LookedUp::Found(found) => Answer::Found(found),
            LookedUp::StandIn(found) => Answer::StandIn(found),
        }
    }
}

impl Answer {
    /// An extended attribute or a list of them, for a caller with this much room.
    pub fn fitted(value: Bytes, room: u32) -> Result<Answer> {
        match room as usize {
            0 => Ok(Answer::Count(value.len())),
            room if room < value.len() => Err(Errno::RANGE.into()),
            _ => Ok(Answer::Data(value)),
        }
    }

    /// Visits the inodes that the kernel will know after this answer.
    fn for_each_entry(&self, mut visit: impl FnMut(&Entry)) {
        match self {
            Answer::Nameless(entry, _) => visit(entry),
            Answer::Found(found) | Answer::Made(found) | Answer::Created(found, _) => {
                visit(&found.entry.value)
            }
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
        match answer {
            Answer::Done => reply.done(),
            Answer::Data(data) => reply.data(&data),
            Answer::Pieces(pieces) => reply.pieces(&pieces),
            Answer::Count(count) => reply.count(count as u32),
            Answer::Wrote { node, end, count } => {
                caches.size(node, |size| size.will_reach(end, context.thread));
                match count {
                    Some(count) => reply.count(count as u32),
                    None => reply.done(),
                }
            }
            Answer::Offset(offset) => reply.offset(offset),
            Answer::Lock(lock) => reply.lock(&lock),
            Answer::Space(space) => reply.space(&space),
            Answer::Attr(attr) => caches.promise(
                |ledger, now| describe(ledger, context, &attr, true, now),
                |(attr, timeout)| reply.attr(&attr, timeout),
            ),
            Answer::Changed(mut attr) => caches.promise(
                |ledger, now| {
                    ledger.with_newest_size(context, &mut attr);
                    describe(ledger, context, &attr, false, now)
                },
                |(attr, timeout)| reply.attr(&attr, timeout),
            ),
            Answer::Absent(name) => caches.promise(
                |ledger, now| {
                    ledger.promise_name(context, (&name.value, None), name.valid_for, now)
                },
                |timeout| reply.entry(&fuse::Entry::absent(timeout)),
            ),
            Answer::Found(found) => caches.promise(
                |ledger, now| found.enter(ledger, context, now),
                |entry| reply.entry(&entry),
            ),
            Answer::Nameless(entry, attr) => caches.promise(
                |ledger, now| {
                    let Leased { value, valid_for } = attr;
                    let is_directory = entry.kind == Kind::Directory;
                    let node = if is_directory { NodeId(entry.ino.0) } else { context.node };
                    ledger.remember_by_handle(node, entry, &value);
                    let attr_timeout =
                        ledger.promise_attrs(context, (node, &value), false, valid_for, now);
                    fuse::Entry {
                        node,
                        attr: convert::attr(&value),
                        name_timeout: Duration::ZERO,
                        attr_timeout,
                    }
                },
                |entry| reply.entry(&entry),
            ),
            Answer::StandIn(Found { name, entry, attr }) => {
                let mut ledger = caches.ledger();
                let node = ledger.stand_in(entry.value, &attr.value);
                ledger.places().found(node, (context.node, name));
                drop(ledger);
                let (attr, name_timeout, attr_timeout) =
                    (convert::attr(&attr.value), Duration::ZERO, Duration::ZERO);
                reply.entry(&fuse::Entry { node, attr, name_timeout, attr_timeout });
            }
            Answer::Made(mut found) => {
                let Entry { kind, id, .. } = found.entry.value;
                let is_new_directory = kind == Kind::Directory && !self.client.has_delegation(id);
                caches.promise(
                    |ledger, now| {
                        ledger.with_newest_size(context, &mut found.attr);
                        let entry = found.enter(ledger, context, now);
                        if is_new_directory {
                            ledger.is_about_to_be_filled(entry.node, now);
                        }
                        entry
                    },
                    |entry| reply.entry(&entry),
                )
            }
            Answer::Created(mut found, mut file) => caches.promise(
                |ledger, now| {
                    ledger.with_newest_size(context, &mut found.attr);
                    let mut entry = found.enter(ledger, context, now);
                    file.move_to(entry.node);
                    let opened = self.files.hand_out(ledger, file, opener);
                    if opened.is_err() {
                        ledger.forget(entry.node, 1);
                    } else if ledger.is_old(entry.node) {
                        // It was made in time, but answered after an expiry.
                        entry.name_timeout = Duration::ZERO;
                    }
                    opened.map(|opened| (entry, opened))
                },
                |created| match created {
                    Ok((entry, opened)) => reply.created(&entry, &opened),
                    Err(Failure(errno)) => reply.error(errno),
                },
            ),
            Answer::File(file) => {
                let opened = self.files.hand_out(&mut caches.ledger(), file, opener);
                match opened {
                    Ok(opened) => reply.opened(&opened),
                    Err(Failure(errno)) => reply.error(errno),
                }
            }
            Answer::Directory => {
                let handle = self.names.open_dir(context.node);
                reply.opened(&Opened {
                    handle,
                    direct: false,
                    keep_pages: false,
                    flush_on_close: false,
                });
            }
            Answer::Listing(listed) => caches.promise(
                |ledger, now| listed.enter(ledger, context, now),
                |listing| reply.listing(&listing),
            ),
        }
    }
}

fn describe(
    ledger: &mut Ledger,
    context: &RequestContext,
    Leased { value, valid_for }: &Leased<Attr>,
    is_getattr: bool,
    now: Tick,
) -> (fuse::Attr, Duration) {
    let timeout = ledger.promise_attrs(context, (context.node, value), is_getattr, *valid_for, now);
    (convert::attr(value), timeout)
}
