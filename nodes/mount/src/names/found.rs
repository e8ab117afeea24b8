//! What lookups and listings find, and how it enters the ledger on its way to the kernel.

use baton_client::Leased;
use baton_fuse::{self as fuse, Listing, NodeId};
use baton_kernel_cache::{Chore, Found, Ledger, Occasion, RequestContext, Terms};
use baton_protocol::{Entry, Name, Tick};

/// The outcome of a lookup.
pub enum LookedUp {
    Absent(Leased<Name>),
    Found(Found),
    /// For a rename, which must not take this for the inode that its other name has led to.
    Double(Found),
    /// For an errand: a node that the kernel has, and whose attributes it is about to ignore.
    Again(NodeId),
}

pub struct Listed {
    /// Holds `.` and `..` where they belong, and has room for perhaps only some of the names.
    pub listing: Listing,
    pub names: Vec<(Name, Entry, Option<Found>)>,
    pub occasion: Occasion,
}

/// Returns the entry to send, and any chore that is to follow it.
pub fn enter(
    ledger: &mut Ledger,
    context: &RequestContext,
    (occasion, found): (Occasion, &Found),
    now: Tick,
) -> (fuse::Entry, Option<Chore>) {
    let Terms { node, name_timeout, chore } = ledger.tell_entry(context, occasion, found, now);
    let (attr, attr_timeout) = (found.attr.value.clone(), Default::default());
    (fuse::Entry { node, attr, name_timeout, attr_timeout }, chore)
}

impl Listed {
    pub fn enter(mut self, ledger: &mut Ledger, context: &RequestContext, now: Tick) -> Listing {
        for (name, entry, found) in self.names {
            if !self.listing.has_room_for(name.as_bytes()) {
                break;
            }
            // Only a lookup can wait for a directory's old name, or a file's last page, to go.
            let found = found.filter(|found| {
                let (node, inode) = (ledger.node_for(entry.ino), &found.attr.value);
                ledger.pages(node).is_none_or(|pages| pages.may_be_told(inode))
                    && !ledger.would_miscount(node, inode)
                    && !ledger.has_moved(entry, &(context.node, name.clone()))
            });
            // Only a revalidation causes a chore.
            let known = found.map(|it| enter(ledger, context, (self.occasion, &it), now).0);
            self.listing.push(
                name.as_bytes(),
                entry.ino.0,
                entry.kind,
                name.hashed().0,
                known.as_ref(),
            );
        }
        self.listing
    }
}
