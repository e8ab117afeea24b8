//! Tells the [`Deputy`] when each file's pages must go, in case this process stands still until then.
//!
//! That is just before the file's [cover](baton_client::Client::cover) ends. Pages that are lent under
//! the right to buffer last as long as that right, since no other mount can change the file meanwhile.

use std::time::Duration;

use baton_fuse::{Deputy, NodeId, Post};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Tick};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::task::coop::consume_budget;
use tokio::time::sleep;

use super::{Files, OpenFile};
use crate::kernel::SWEEP_EVERY;

/// The deputy gets this part of a read lease for its work, and its plans are renewed as often.
const LEADS_PER_LEASE: u32 = 8;

type Posts = FxHashMap<NodeId, (Id, Post)>;

pub struct Deadlines {
    lead: Duration,
    /// It is locked before the client and the ledger.
    posts: Mutex<(Deputy, Posts)>,
}

impl Deadlines {
    pub fn new(deputy: Deputy, read_lease: Duration) -> Deadlines {
        let posts = Mutex::new((deputy, FxHashMap::default()));
        Deadlines { lead: read_lease / LEADS_PER_LEASE, posts }
    }
}

impl Files {
    /// For before the kernel gets pages of the file, or a handle with which to use those that it has.
    pub(super) fn set_deadline(&self, open: &OpenFile) {
        self.plan(open.node, Some(open.file.id()));
    }

    /// Without `id`, it only renews a plan.
    fn plan(&self, node: NodeId, id: Option<Id>) {
        let Some(deadlines) = &self.deadlines else { return };
        let (deputy, posts) = &mut *deadlines.posts.lock();
        let Some(id) = id.or_else(|| Some(posts.get(&node)?.0)) else { return };
        let size = self.caches.pages(node, |pages| {
            (!pages.is_empty() || pages.has_transfers()).then(|| pages.size().newest())
        });
        let until = size.and_then(|_| {
            let cover = self.client.cover(id)?;
            let is_lent = self.borrows_pages(node);
            is_lent.then(|| self.client.lent_until(id)).flatten().max(Some(cover.end))
        });
        let planned = size.zip(until).and_then(|(size, until)| {
            let post = posts.remove(&node).map(|(_, post)| post).or_else(|| deputy.post(node))?;
            deputy.plan(&post, until.0.saturating_sub(deadlines.lead.as_nanos() as u64), size);
            Some(post)
        });
        match planned {
            Some(post) => _ = posts.insert(node, (id, post)),
            None => posts.remove(&node).into_iter().for_each(|(_, post)| deputy.relieve(post)),
        }
    }

    /// Never returns, if there is a deputy.
    pub async fn keep_deadlines(&self) {
        let Some(deadlines) = &self.deadlines else { return };
        let mut planned_at = Tick(0);
        loop {
            deadlines.posts.lock().0.give_sign_of_life();
            if planned_at + deadlines.lead <= now() {
                planned_at = now();
                let nodes = Vec::from_iter(deadlines.posts.lock().1.keys().copied());
                for node in nodes {
                    self.plan(node, None);
                    deadlines.posts.lock().0.give_sign_of_life();
                    consume_budget().await;
                }
            }
            sleep(SWEEP_EVERY).await;
        }
    }
}
