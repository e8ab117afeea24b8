//! The outcome of a request, and its way to the kernel.
//!
//! Only here does the kernel get anything to hold on to: a node, a handle or a timeout. So an
//! answer that nobody waits for any more can simply be dropped.

use std::time::Duration;

use baton_client::{Attr, Leased};
use baton_fuse::{self as fuse, Listing, NodeId, Opened, Reply};
use baton_kernel_cache::{Ledger, RequestContext};
use baton_protocol::{Entry, Kind, Name, Tick};
use bytes::Bytes;

use crate::convert;
use crate::files::OpenFile;
use crate::names::OpenDirectory;
use crate::serve::FileSystem;

pub enum Answer {
    Done,
    Data(Bytes),
    Pieces(Vec<Bytes>),
    Count(usize),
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
    Directory(OpenDirectory),
    Listing(Listed),
}

/// A name in the directory asked about, and what it leads to.
pub struct Found {
    pub name: Name,
    pub entry: Leased<Entry>,
    pub attr: Leased<Attr>,
}

pub struct Listed {
    /// Holds `.` and `..` where they belong, and has room for perhaps only some of the names.
    pub listing: Listing,
    pub names: Vec<(Name, Entry, Option<Found>)>,
}

impl Answer {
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
    pub fn send(&self, context: &RequestContext, answer: Answer, reply: Reply) {
        let caches = &self.caches;
        if let Some(table) = self.handle_table.as_ref().filter(|it| it.outlives_the_mount()) {
            answer.for_each_entry(|entry| table.record(NodeId(entry.ino.0), entry.id));
        }
        match answer {
            Answer::Done => reply.done(),
            Answer::Data(data) => reply.data(&data),
            Answer::Pieces(pieces) => reply.pieces(&pieces),
            Answer::Count(count) => reply.count(count as u32),
            Answer::Offset(offset) => reply.offset(offset),
            Answer::Lock(lock) => reply.lock(&lock),
            Answer::Space(space) => reply.space(&space),
            Answer::Attr(attr) => caches.promise(
                |ledger, now| describe(ledger, context, &attr, true, now),
                |(attr, timeout)| reply.attr(&attr, timeout),
            ),
            Answer::Changed(mut attr) => caches.promise(
                |ledger, now| {
                    ledger.with_newest_size(context, &mut attr, now);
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
                    let (node, Leased { value, valid_for }) =
                        (ledger.remember(entry, &attr.value), attr);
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
                        ledger.with_newest_size(context, &mut found.attr, now);
                        let entry = found.enter(ledger, context, now);
                        if is_new_directory {
                            ledger.is_about_to_be_filled(entry.node, now);
                        }
                        entry
                    },
                    |entry| reply.entry(&entry),
                )
            }
            Answer::Created(mut found, file) => caches.promise(
                |ledger, now| {
                    ledger.with_newest_size(context, &mut found.attr, now);
                    (found.enter(ledger, context, now), self.hand_out(ledger, file))
                },
                |(entry, opened)| reply.created(&entry, &opened),
            ),
            Answer::File(file) => {
                let opened = self.hand_out(&mut caches.ledger(), file);
                reply.opened(&opened);
            }
            Answer::Directory(open) => {
                let handle = self.directories.insert(context.node, open);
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

    fn hand_out(&self, ledger: &mut Ledger, file: OpenFile) -> Opened {
        if file.uses_pages() {
            ledger.opened(file.node);
        }
        let (direct, flush_on_close) = (file.is_direct, file.reports_close);
        // We drop stale pages ourselves: the kernel would do it too late for a concurrent open.
        Opened {
            handle: self.files.insert(file.node, file),
            direct,
            keep_pages: true,
            flush_on_close,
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

impl Found {
    pub fn node(&self) -> NodeId {
        NodeId(self.entry.value.ino.0)
    }

    fn enter(&self, ledger: &mut Ledger, context: &RequestContext, now: Tick) -> fuse::Entry {
        let Found { name, entry, attr } = self;
        let node = ledger.remember(entry.value, &attr.value);
        if entry.value.kind == Kind::Directory {
            ledger.places().found(node, (context.node, name.clone()));
        }
        let name_timeout =
            ledger.promise_name(context, (name, Some(entry.value.kind)), entry.valid_for, now);
        let attr_timeout =
            ledger.promise_attrs(context, (node, &attr.value), false, attr.valid_for, now);
        fuse::Entry { node, attr: convert::attr(&attr.value), name_timeout, attr_timeout }
    }
}

impl Listed {
    fn enter(mut self, ledger: &mut Ledger, context: &RequestContext, now: Tick) -> Listing {
        for (name, entry, found) in self.names {
            if !self.listing.has_room_for(name.as_bytes()) {
                break;
            }
            // Only a lookup can wait for a directory's old name, or a file's last page, to go.
            let found = found.filter(|found| {
                let pages = ledger.pages(found.node());
                !pages.is_some_and(|pages| pages.would_show_padding(&found.attr.value))
                    && !ledger.places().has_moved(found.node(), context.node)
            });
            let known = found.map(|found| found.enter(ledger, context, now));
            let mode = convert::type_bits(entry.kind);
            self.listing.push(name.as_bytes(), entry.ino.0, mode, name.hashed().0, known.as_ref());
        }
        self.listing
    }
}
