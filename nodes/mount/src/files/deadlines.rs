//! Says until when the kernel may use each open file without asking: to the read gate, and to the [`Deputy`]
//! in case this process stands still until then.
//!
//! That is just before the file's [cover](baton_client::Client::cover) ends, and for its pages earlier by the time that
//! the whole [burden](baton_kernel_cache::Burden) takes to drop. Pages that are lent under the right to buffer may be dirty, and hold the
//! deputy's tasks up. Only an eviction lets others change them before that right ends, so they stay until then.

use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Cached, Deputy, HandleId, NodeId, Post};
use baton_kernel_cache::{Pages, ReadGate, Share, Term};
use baton_net::clock::tick as now;
use baton_protocol::{Id, LARGE_FILE, Leases, Tick};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::task::coop::consume_budget;
use tokio::time::sleep;

use super::tethers::Tethers;
use super::{Files, OpenFile};
use crate::kernel::{REQUESTS, SWEEP_EVERY};

/// The deputy gets this part of a read lease for its work, and its plans are renewed as often.
const LEADS_PER_LEASE: u32 = 8;

/// With more open files than this, one without pages is planned only when its trust is about to end.
const FILES_FEW: usize = 1024;
/// The other files wait for the next round, or for the client's own catch-up.
const CATCH_UPS_PER_ROUND: usize = 256;
const LOOK_FOR_A_RENEWAL_EVERY: Duration = Duration::from_millis(1);

struct Plan {
    id: Id,
    post: Option<Post>,
    /// Until then it need not be renewed.
    lasts_until: Tick,
    /// When the file was first planned. Its lease may have been about to lapse then, and is being renewed.
    since: Tick,
    is_due: bool,
}

type Posts = FxHashMap<NodeId, Plan>;

pub struct Deadlines {
    lead: Duration,
    /// It is locked before all else.
    posts: Mutex<(Deputy, Posts)>,
    pub(super) gate: Arc<baton_fuse::ReadGate>,
    /// The gate is opened and shut under this lock.
    pub(super) rule: Arc<Mutex<ReadGate>>,
    pub(super) tethers: Tethers,
}

impl Deadlines {
    pub fn new(deputy: Deputy, gate: Arc<baton_fuse::ReadGate>, leases: Leases) -> Deadlines {
        let posts = Mutex::new((deputy, FxHashMap::default()));
        let (lead, tethers) = (leases.read / LEADS_PER_LEASE, Tethers::new(leases));
        Deadlines { lead, posts, gate, rule: Arc::default(), tethers }
    }

    /// While the result lasts the deputy gets no sign of life, and so acts.
    pub(super) fn stand_still(&self) -> impl Sized {
        self.posts.lock()
    }

    pub(super) fn give_sign_of_life(&self) {
        self.posts.lock().0.give_sign_of_life();
    }
}

impl Files {
    /// For before the kernel gets pages of the file.
    pub(super) fn set_deadline(&self, open: &OpenFile) {
        self.plan(open.node, Some(open.file.id()));
    }

    /// For before the kernel gets a handle with which it can map, without any fetch, the pages that earlier
    /// handles have left. Returns once those could be dropped in time.
    pub(super) async fn make_time_for_old_pages(&self, open: &OpenFile) {
        let (Deadlines { lead, posts, tethers, .. }, node) = (&self.deadlines, open.node);
        let bytes = self.caches.pages(node, |pages| pages.cached_bytes());
        if bytes == 0 {
            return;
        }
        self.set_deadline(open);
        tethers.until_there_is_room().await;
        let late = now() + *lead;
        while bytes >= LARGE_FILE && posts.lock().1.get(&node).is_some_and(|it| it.is_due) {
            if late <= now() {
                return self.shed(vec![(node, bytes)]).await;
            }
            sleep(LOOK_FOR_A_RENEWAL_EVERY).await;
            self.set_deadline(open);
        }
    }

    /// For before the kernel gets this handle, with which it can use the pages and the size that it has.
    pub fn set_first_deadline(&self, handle: HandleId) {
        _ = self.handles.get(handle).inspect(|open| self.set_deadline(open));
    }

    /// For before the kernel may count no link to the file, since its own gate cannot be relied on then.
    pub fn note_lost_name(&self, id: Id) {
        for node in self.nodes_of(id) {
            self.caches.pages(node, Pages::loses_a_name);
            self.plan(node, None);
        }
    }

    /// Without `id`, it only renews a plan. Returns the file if it needs a catch-up that nobody has begun.
    pub fn plan(&self, node: NodeId, id: Option<Id>) -> Option<Id> {
        let Deadlines { lead, posts, gate, rule, tethers } = &self.deadlines;
        let (deputy, posts) = &mut *posts.lock();
        let id = id.or(posts.get(&node).map(|it| it.id))?;
        let (post, since) = posts.remove(&node).map_or((None, now()), |it| (it.post, it.since));
        let (size, share, is_read, owed_until) = self.caches.pages(node, |it| {
            let has_pages = !it.is_empty() || it.has_transfers();
            (has_pages.then(|| it.size().newest()), it.share(), it.is_open(), it.owed_until())
        });
        let cover = (size.is_some() || is_read).then(|| self.client.cover(id)).flatten();
        let trust = cover.as_ref().filter(|_| is_read).and_then(|cover| {
            self.caches.pages(node, |it| {
                Some((it.standing(cover, now()), it.needs_catch_up(cover, now())))
            })
        });
        let needs_catch_up = matches!(trust, Some((_, true)));
        let may_rest = size.is_none() && posts.len() > FILES_FEW;
        let lasts_until = trust.as_ref().filter(|_| may_rest);
        let lasts_until = lasts_until.map_or(Tick(0), |(it, _)| it.until.earlier_by(*lead * 4));
        let mut rule = rule.lock();
        if let Some((mut standing, _)) = trust {
            standing.until = standing.until.earlier_by(*lead);
            if rule.trust(node, standing, now()) {
                tracing::debug!(node = node.0, "the read gate is shut");
                gate.shut();
            }
        } else {
            rule.close(node);
        }
        deputy.shut_gate_at(rule.deadline().map(|it| it.0));
        drop(rule);

        let Some(cover) = cover else {
            post.into_iter().for_each(|post| deputy.relieve(post));
            tethers.count(node, Term::ReadLease, Share::default());
            return None;
        };
        let post = post.or_else(|| size.and_then(|_| deputy.post(node)));
        let mut is_due = false;
        if let Some(post) = &post {
            let lent_until = self.borrows_pages(node).then(|| self.client.lent_until(id)).flatten();
            let tethered_until = self.tethered_until(id);
            // A writer that has asked for a catch-up need not heed a later renewal of the cover.
            let end = owed_until.map_or(cover.end, |it| it.min(cover.end));
            let term = match (lent_until, tethered_until) {
                (Some(_), _) => Term::Lent,
                (None, Some(_)) => Term::Tethered,
                (None, None) => Term::ReadLease,
            };
            let work = tethers.count(node, term, share);
            let due = match (lent_until, tethered_until) {
                (Some(until), _) => end.max(until.earlier_by(work)),
                (None, Some(until)) => end.min(until.earlier_by(work)),
                (None, None) => end.earlier_by(work),
            };
            let cached =
                |size| Cached { size, bytes: share.bytes, is_urgent: term == Term::ReadLease };
            is_due = due <= now() + *lead;
            // We may be cut off or slow, and the deputy uses every core.
            let due = match is_due && since + *lead <= now() {
                true => Deputy::AT_ONCE,
                false => due.earlier_by(*lead).0.max(Deputy::AT_ONCE + 1),
            };
            deputy.plan(post, size.map(|size| (due, cached(size))));
        }
        posts.insert(node, Plan { id, post, lasts_until, since, is_due });
        needs_catch_up.then_some(id)
    }

    /// Never returns.
    pub async fn keep_deadlines(self: &Arc<Self>) {
        tokio::join!(
            self.keep_planning(),
            self.keep_within_the_burden(),
            self.keep_counting_mappers()
        );
    }

    async fn keep_planning(self: &Arc<Self>) {
        let Deadlines { lead, posts, .. } = &self.deadlines;
        let mut planned_at = Tick(0);
        loop {
            posts.lock().0.give_sign_of_life();
            if planned_at + *lead <= now() {
                planned_at = now();
                self.note_all_that_are_saved();
                let if_due =
                    |(node, it): (&NodeId, &Plan)| (it.lasts_until <= planned_at).then_some(*node);
                let nodes = Vec::from_iter(posts.lock().1.iter().filter_map(if_due));
                let mut catch_ups = 0..CATCH_UPS_PER_ROUND;
                for node in nodes {
                    if let Some(id) = self.plan(node, None).filter(|_| catch_ups.next().is_some()) {
                        tokio::spawn(self.catch_up_all_nodes(id));
                    }
                    posts.lock().0.give_sign_of_life();
                    consume_budget().await;
                }
            }
            let is_idle = {
                let (deputy, posts) = &*posts.lock();
                (posts.is_empty() && self.caches.is_idle()).then(|| deputy.rest(*lead)).is_some()
            };
            if is_idle { REQUESTS.rest().await } else { sleep(SWEEP_EVERY).await }
        }
    }
}
