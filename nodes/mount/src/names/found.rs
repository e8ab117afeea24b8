//! What lookups and listings find, and how it enters the ledger on its way to the kernel.

use baton_client::{Attr, Leased};
use baton_fuse::{self as fuse, Listing, NodeId};
use baton_kernel_cache::{Ledger, RequestContext};
use baton_protocol::{Entry, Kind, Name, Tick};

use crate::convert;

/// The outcome of a lookup.
pub enum LookedUp {
    Absent(Leased<Name>),
    Found(Found),
    /// A directory, under a node of its own.
    StandIn(Found),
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

impl Found {
    /// Of a directory, which has no twins.
    pub fn node(&self) -> NodeId {
        NodeId(self.entry.value.ino.0)
    }

    pub fn enter(&self, ledger: &mut Ledger, context: &RequestContext, now: Tick) -> fuse::Entry {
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
    pub fn enter(mut self, ledger: &mut Ledger, context: &RequestContext, now: Tick) -> Listing {
        for (name, entry, found) in self.names {
            if !self.listing.has_room_for(name.as_bytes()) {
                break;
            }
            // Only a lookup can wait for a directory's old name, or a file's last page, to go.
            let found = found.filter(|found| {
                let pages = ledger.pages(ledger.node_for(entry.ino));
                pages.is_none_or(|pages| pages.may_be_told(&found.attr.value))
                    && !ledger.places().has_moved(found.node(), context.node)
            });
            let known = found.map(|found| found.enter(ledger, context, now));
            let mode = convert::type_bits(entry.kind);
            self.listing.push(name.as_bytes(), entry.ino.0, mode, name.hashed().0, known.as_ref());
        }
        self.listing
    }
}
