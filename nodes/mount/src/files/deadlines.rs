//! Tells the [`Deputy`] when each file's pages must go, in case this process stands still until then.
//!
//! That is just before the file's [cover](baton_client::Client::cover) ends. At the same time it invents
//! a size, as [we do](super::cover) when we are cut off. Pages that are lent under the right to buffer may
//! be dirty, and hold its tasks up. Only an eviction lets others change them before that right ends, so
//! until then they go only with the inventing of a size, as far as tasks can be spared.

use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Deputy, HandleId, NodeId, Post};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Tick};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::task::coop::consume_budget;
use tokio::time::sleep;

use super::{Files, OpenFile};
use crate::kernel::{Caches, SWEEP_EVERY};

/// The deputy gets this part of a read lease for its work, and its plans are renewed as often.
const LEADS_PER_LEASE: u32 = 8;

type Posts = FxHashMap<NodeId, (Id, Post)>;

pub struct Deadlines {
    lead: Duration,
    /// It is locked before the client and the ledger.
    posts: Mutex<(Deputy, Posts)>,
}

impl Deadlines {
    pub fn new(deputy: Deputy, caches: &Caches, read_lease: Duration) -> Deadlines {
        caches.begin_to_offer(deputy.offers());
        let posts = Mutex::new((deputy, FxHashMap::default()));
        Deadlines { lead: read_lease / LEADS_PER_LEASE, posts }
    }
}

impl Files {
    /// For before the kernel gets pages of the file.
    pub(super) fn set_deadline(&self, open: &OpenFile) {
        self.plan(open.node, Some(open.file.id()));
    }

    /// For before the kernel gets this handle, with which it can use the pages and the size that it has.
    pub fn set_first_deadline(&self, handle: HandleId) {
        _ = self.handles.get(handle).inspect(|open| self.set_deadline(open));
    }

    /// About as many as are open for reading.
    pub(super) fn planned_files(&self) -> usize {
        self.deadlines.as_ref().map_or(0, |it| it.posts.lock().1.len())
    }

    /// Without `id`, it only renews a plan.
    pub(super) fn plan(&self, node: NodeId, id: Option<Id>) {
        let Some(deadlines) = &self.deadlines else { return };
        let (deputy, posts) = &mut *deadlines.posts.lock();
        let post = posts.get(&node).copied();
        let Some(id) = id.or(post.map(|(id, _)| id)) else { return };
        let (size, is_read) = self.caches.pages(node, |pages| {
            let has_pages = !pages.is_empty() || pages.has_transfers();
            (has_pages.then(|| pages.size().newest()), pages.is_open())
        });
        let cover = (size.is_some() || is_read).then(|| self.client.cover(id));
        let ahead_of = |end: Tick| end.0.saturating_sub(deadlines.lead.as_nanos() as u64);
        let due = cover.flatten().map(|cover| ahead_of(cover.end));
        let Some(post) = post.map(|(_, post)| post).or_else(|| due.and_then(|_| deputy.post(node)))
        else {
            return;
        };
        let lent_until = self.borrows_pages(node).then(|| self.client.lent_until(id)).flatten();
        deputy.plan(&post, due.map(|due| due.max(lent_until.map_or(0, ahead_of))).zip(size));
        let may_invent = is_read && self.may_invent(node);
        if self.caches.offer(node, post, due.filter(|_| may_invent)) && due.is_none() {
            posts.remove(&node);
            deputy.relieve(post);
        } else {
            posts.insert(node, (id, post));
        }
    }

    /// Never returns, if there is a deputy.
    pub async fn keep_deadlines(self: &Arc<Self>) {
        let Some(deadlines) = &self.deadlines else { return };
        let mut planned_at = Tick(0);
        loop {
            deadlines.posts.lock().0.give_sign_of_life();
            for node in self.caches.take_raised() {
                let (files, Ok(id)) = (self.clone(), self.caches.id(node)) else { continue };
                tokio::spawn(async move { files.catch_up(node, id).await });
            }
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
