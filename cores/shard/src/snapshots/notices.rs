//! Telling every shard which snapshots of a volume it need keep no more.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, Region, ShardId};

use super::{Leader, Post, all_shards};
use crate::context::Context;
use crate::peer::{SnapshotMessage, Ticket};
use crate::state::{Edit, Eras, Lsn, SnapshotEdit};

/// Each of its maps is by volume.
#[derive(Default)]
pub(super) struct Notices {
    own: BTreeMap<Id, Notice>,
    /// Those to acknowledge once the log is durable this far.
    taken: BTreeMap<Id, (ShardId, Ticket, Lsn)>,
}

struct Notice {
    ticket: Ticket,
    eras: Eras,
    /// A deletion that a takeover could undo must cost no snapshot its keys.
    after: Lsn,
    /// Since the last round of repeats.
    is_sent: bool,
    noted_by: BTreeSet<ShardId>,
}

impl Notices {
    /// Has those sent again that have not been acknowledged.
    pub fn repeat(&mut self) {
        self.own.values_mut().for_each(|it| it.is_sent = false);
    }

    pub fn send(&mut self, cx: &mut Context, post: &mut Post, leader: &Leader, peers: &[ShardId]) {
        for (&volume, catalog) in &cx.state.own.snapshots.catalogs {
            let current = leader.undecided(volume).unwrap_or(catalog.drawn.next());
            let kept = catalog.snapshots.iter().map(|it| &it.era).filter(|era| **era < current);
            let is_told = |it: &Notice| it.eras.current == current && it.eras.kept.iter().eq(kept);
            if !self.own.get(&volume).is_some_and(is_told) {
                let (ticket, eras) = (post.draw_ticket(cx), catalog.eras_before(current));
                let notice = Notice {
                    ticket,
                    eras,
                    after: cx.log.latest,
                    is_sent: false,
                    noted_by: BTreeSet::new(),
                };
                self.own.insert(volume, notice);
            }
        }
        for (&volume, Notice { ticket, eras, after, is_sent, noted_by }) in &mut self.own {
            let is_stored =
                cx.log.await_durable(*after) || is_off(Defence::DeletionsWaitForTheStore);
            if !is_stored || std::mem::replace(is_sent, true) {
                continue;
            }
            for shard in all_shards(cx, peers) {
                if !noted_by.contains(&shard) {
                    post.send(cx, shard, volume, SnapshotMessage::Notice(*ticket, eras.clone()));
                }
            }
        }
        let log = &cx.log;
        let noted = Vec::from_iter(self.taken.extract_if(.., |_, it| log.await_durable(it.2)));
        for (volume, (leader, ticket, _)) in noted {
            post.send(cx, leader, volume, SnapshotMessage::Noted(ticket));
        }
    }

    pub fn take(
        &mut self,
        cx: &mut Context,
        (from, volume): (ShardId, Id),
        ticket: Ticket,
        eras: Eras,
    ) {
        if cx.state.own.snapshots.eras.get(&volume).is_none_or(|own| own.merged(&eras) != *own) {
            cx.log(Edit::Snapshot(SnapshotEdit::Eras { volume, eras }));
        }
        // A repeat must not put the answer off.
        if self.taken.get(&volume).is_none_or(|it| (it.0, it.1) != (from, ticket)) {
            self.taken.insert(volume, (from, ticket, cx.log.latest));
        }
    }

    pub fn noted(&mut self, (from, volume): (ShardId, Id), ticket: Ticket) {
        if let Some(notice) = self.own.get_mut(&volume).filter(|it| it.ticket == ticket) {
            notice.noted_by.insert(from);
        }
    }

    pub fn export(&mut self, region: &Region) {
        self.own.retain(|volume, _| !region.contains(volume));
    }
}
