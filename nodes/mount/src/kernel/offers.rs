//! Lets the deputy invent sizes while this process stands still, and enters those in the ledger.
//!
//! Every decision about a size takes the ledger, so that is where we listen. A file has an offer only
//! while no size is being invented for it.

use baton_fuse::{NodeId, Offers, Post, Raising};
use baton_kernel_cache::Ledger;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Caches;

/// Its locks are taken after the ledger's.
pub(super) struct Offered {
    offers: Offers,
    posts: Mutex<FxHashMap<NodeId, Post>>,
    /// The files whose size the deputy has raised, and nobody has begun to take back.
    raised: Mutex<FxHashSet<NodeId>>,
}

impl Offered {
    pub fn listen(&self, ledger: &mut Ledger) {
        self.offers.listen(|node, raising| {
            let Some(pages) = ledger.pages(node) else { return };
            match raising {
                Raising::Begun(size) => pages.size().invent(size),
                Raising::Ended => {
                    pages.size().end_inventing(Default::default(), false);
                    self.raised.lock().insert(node);
                }
            }
        });
    }
}

impl Caches {
    pub fn begin_to_offer(&self, offers: Offers) {
        let (posts, raised) = Default::default();
        self.offered.get_or_init(|| Offered { offers, posts, raised });
    }

    /// The deputy may invent a size when that is `due`. Without that time, this withdraws the offer.
    /// Returns false if the post is still in use for an earlier one.
    pub fn offer(&self, node: NodeId, post: Post, due: Option<u64>) -> bool {
        let (mut ledger, Some(offered)) = (self.ledger(), self.offered.get()) else { return true };
        let offer = due.and_then(|due| Some((ledger.pages(node)?.size().to_be_offered()?, due)));
        let is_made = offered.offers.make(&post, node, offer);
        match offer {
            _ if !is_made => {}
            Some(_) => _ = offered.posts.lock().insert(node, post),
            None => _ = offered.posts.lock().remove(&node),
        }
        is_made
    }

    /// The caller has the ledger. Returns false if the deputy has taken the offer.
    pub(super) fn withdraw_offer(&self, node: NodeId) -> bool {
        self.offered.get().is_none_or(|Offered { offers, posts, .. }| {
            posts.lock().get(&node).is_none_or(|post| offers.make(post, node, None))
        })
    }

    /// The files whose size must be set right again.
    pub fn take_raised(&self) -> FxHashSet<NodeId> {
        self.offered.get().map(|it| std::mem::take(&mut *it.raised.lock())).unwrap_or_default()
    }
}
