//! How much each volume holds, and how much it may.
//!
//! Each shard logs the changes of usage that it makes, together with their cause. Its sums never move:
//! one shard may count a file and another take it off again, and only the total means anything.
//!
//! Shards tell each other their [`Tally`] now and then, and at once if it has grown by a good part of
//! the room that is left. The table of volumes spreads in the same messages. Where that is not fresh
//! enough, as for `df` or a refusal, a shard takes a **census**: it asks all the others. None of this
//! is logged, and a file system without volumes sends nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use baton_protocol::volume::{Quota, Usage, VolumeReport};
use baton_protocol::{Id, ShardId, Tick};

use crate::context::Context;
use crate::peer::{Message, Tally, TallyMessage, TallyVersion};
use crate::state::{Edit, Lsn, Role, Sums, VolumeTable};
use crate::waiting::Wait;

/// A census keeps every shard busy. So a shard takes one in each tick, and can save up so many.
const CENSUSES_SAVED: u32 = 32;

#[derive(Default)]
pub struct Accounts {
    /// The newest that is known to be stored.
    table: Arc<VolumeTable>,
    /// Newer ones of our own, each with the edit with which it will be stored.
    unstored: VecDeque<(Arc<VolumeTable>, Lsn)>,
    peers: BTreeMap<ShardId, Peer>,
    /// The sum of their tallies.
    elsewhere: Sums,
    /// The bytes of each file that has been written since it was removed, while it has a writer.
    removed_files: BTreeMap<Id, Usage>,
    /// The same by volume.
    removed: Sums,
    versions: u64,
    /// What all the others were last told.
    told: Arc<Tally>,
    tell_at: Tick,
    /// The volumes that have grown in this turn.
    grown: BTreeSet<Id>,
    census: Option<Census>,
    last_census: Option<Census>,
    /// When the next may begin.
    census_at: Tick,
    /// When the question of the one that is under way is repeated.
    repeat_at: Tick,
}

#[derive(Default)]
struct Peer {
    tally: Arc<Tally>,
    has_heard: TallyVersion,
    revision: u64,
    is_owed_an_answer: bool,
    /// It has missed a census, so none waits for it until it is heard again.
    is_silent: bool,
}

#[derive(Clone, Copy)]
struct Census {
    began: Tick,
    question: TallyVersion,
}

impl Accounts {
    /// What may still be added to the volume, as far as is known here.
    pub fn room(&self, cx: &Context, volume: Id) -> Usage {
        let quota = self.table.volumes.get(&volume).map_or(Quota::default(), |it| it.quota);
        quota.room(self.used(cx, volume))
    }

    fn used(&self, cx: &Context, volume: Id) -> Usage {
        self.used_here(cx, volume) + self.elsewhere.of(volume)
    }

    fn used_here(&self, cx: &Context, volume: Id) -> Usage {
        cx.state.own.usage.of(volume) + self.removed.of(volume)
    }

    pub fn reports(&self, cx: &Context, is_wanted: impl Fn(Id) -> bool) -> Vec<VolumeReport> {
        let wanted = self.table.volumes.iter().filter(|(id, _)| is_wanted(**id));
        Vec::from_iter(wanted.map(|(&id, volume)| {
            let used = self.used(cx, id);
            let removed = self.peers.values().map(|peer| peer.tally.removed.of(id));
            let removed = removed.fold(self.removed.of(id), |sum, it| sum + it);
            let [bytes, files, removed_bytes] =
                [used.bytes, used.files, removed.bytes].map(|it| it.max(0) as u64);
            let (name, quota) = (volume.name.to_string(), volume.quota);
            VolumeReport { name, id, bytes, files, removed_bytes, quota, snapshots: None }
        }))
    }

    pub fn has_removed(&self, volume: Id) -> bool {
        self.table.has_removed(volume)
    }

    /// `Ok` once a census that began no earlier than `then` has ended.
    pub fn await_census_since(&self, then: Tick) -> Result<(), Wait> {
        self.last_census.filter(|it| it.began >= then).map(drop).ok_or(Wait::Census)
    }

    /// Whether so many have been taken that the next must wait. The last is then under a tick old.
    pub fn is_out_of_censuses(&self, cx: &Context) -> bool {
        self.census.is_none() && cx.now() < self.census_at
    }

    /// Whether every shard has answered the last census.
    pub fn is_exact(&self) -> bool {
        let has_all = |it: Census| self.peers.values().all(|peer| peer.has_heard >= it.question);
        self.last_census.is_some_and(has_all)
    }

    /// Otherwise a total may be far too high, for want of a shard that has removed much.
    pub fn has_heard_from_all(&self) -> bool {
        self.peers.values().all(|peer| peer.tally.version > TallyVersion::default())
    }

    pub fn note_growth(&mut self, volume: Id) {
        self.grown.insert(volume);
    }

    /// A job must not get round its quota because somebody has removed its log.
    pub fn count_removed_file(&mut self, volume: Id, file: Id, usage: Usage) {
        let before = self.removed_files.insert(file, usage).unwrap_or_default();
        self.removed.add(volume, usage - before);
    }

    pub fn hear(&mut self, from: ShardId, message: TallyMessage) {
        let TallyMessage { tally, has_heard, wants_answer, revision, table } = message;
        if let Some(table) = table.filter(|it| it.revision > self.table.revision) {
            self.table = table;
        }
        let peer = self.peers.entry(from).or_default();
        if tally.version > peer.tally.version {
            let is_new = tally.version.0 > peer.tally.version.0;
            peer.is_owed_an_answer |= wants_answer || is_new;
            peer.tally
                .used
                .iter()
                .for_each(|(id, it)| self.elsewhere.add(id, Usage::default() - it));
            tally.used.iter().for_each(|(id, it)| self.elsewhere.add(id, it));
            (peer.tally, peer.has_heard, peer.revision) = (tally, has_heard, revision);
            peer.is_silent = false;
        }
    }

    /// Call it at the end of each turn, with all the shards that exist.
    pub fn poll(&mut self, cx: &mut Context, shards: &[ShardId]) {
        self.publish_own_table(cx);
        let (now, is_asked) = (cx.now(), cx.waiting.has(Wait::Census));
        let is_idle = self.peers.is_empty() && self.table.revision == 0 && !is_asked;
        if is_idle && cx.state.own.usage.is_empty() {
            return;
        }
        let asks = match self.census {
            Some(_) => now >= self.repeat_at,
            None => is_asked && now >= self.census_at,
        };
        let has_grown = std::mem::take(&mut self.grown).iter().any(|it| self.has_news(cx, *it));
        if asks || has_grown || now >= self.tell_at {
            for shard in shards.iter().filter(|it| **it != cx.config.id) {
                self.peers.entry(*shard).or_default().is_owed_an_answer = true;
            }
            self.forget_removed_volumes(cx);
            (self.told, self.tell_at) = (self.tell(cx, asks), now + cx.timing().announcement());
        } else if self.peers.values().any(|peer| peer.is_owed_an_answer) {
            self.tell(cx, false);
        }
        if asks {
            let tick = cx.timing().tick();
            self.repeat_at = now + tick;
            self.census.get_or_insert_with(|| {
                self.census_at = self.census_at.max(now.earlier_by(CENSUSES_SAVED * tick)) + tick;
                Census { began: now, question: self.told.version }
            });
        }
        self.end_census(cx);
    }

    /// Call it before the root leaves too. Its importer will not tell of the table before the import is stored.
    pub fn note_own_table(&mut self, cx: &Context) {
        let (own, newest) =
            (&cx.state.own.volumes, self.unstored.back().map_or(&self.table, |it| &it.0));
        if own.revision > newest.revision {
            self.unstored.push_back((own.clone(), cx.log.latest));
        }
    }

    fn publish_own_table(&mut self, cx: &Context) {
        self.note_own_table(cx);
        while let Some((table, _)) = self.unstored.pop_front_if(|it| it.1 <= cx.log.committed) {
            if table.revision > self.table.revision {
                (self.table, self.tell_at) = (table, Tick(0));
            }
        }
    }

    /// What all shards together have left untold must fit into the room that each believes there is.
    fn has_news(&self, cx: &Context, volume: Id) -> bool {
        let untold = self.used_here(cx, volume) - self.told.used.of(volume);
        let (room, shards) = (self.room(cx, volume), self.peers.len() as i64 + 1);
        untold.bytes > room.bytes.max(0) / (4 * shards)
            || untold.files > room.files.max(0) / (4 * shards)
    }

    /// Sends a new tally to those who are owed one.
    fn tell(&mut self, cx: &mut Context, wants_answer: bool) -> Arc<Tally> {
        let is_closed = |id: &Id, _: &mut Usage| {
            cx.state.own.holds.in_role(Role::Writes, *id, &cx.budget).next().is_none()
        };
        for (file, usage) in self.removed_files.extract_if(.., is_closed) {
            self.removed.add(file.volume().expect("it was counted"), Usage::default() - usage);
        }
        let (mut used, removed) = (cx.state.own.usage.clone(), self.removed.clone());
        removed.iter().for_each(|(volume, usage)| used.add(volume, usage));
        self.versions += 1;
        let tally = Arc::new(Tally { version: (cx.log.term, self.versions), used, removed });
        for (shard, peer) in &mut self.peers {
            if std::mem::take(&mut peer.is_owed_an_answer) {
                let (tally, has_heard, revision) =
                    (tally.clone(), peer.tally.version, self.table.revision);
                let table = (peer.revision < revision).then(|| self.table.clone());
                let message = TallyMessage { tally, has_heard, wants_answer, revision, table };
                cx.io.tell(*shard, Message::Tally(message));
            }
        }
        tally
    }

    fn end_census(&mut self, cx: &mut Context) {
        let Some(Census { began, question }) = self.census else { return };
        let is_late = cx.now() - began >= cx.timing().census_patience();
        for peer in self.peers.values_mut().filter(|peer| peer.has_heard < question) {
            peer.is_silent |= is_late;
            if !peer.is_silent {
                return;
            }
        }
        self.last_census = self.census.take();
        cx.waiting.wake(Wait::Census);
    }

    /// Their sums cancel out over all shards, but would stay in each for ever.
    fn forget_removed_volumes(&self, cx: &mut Context) {
        let gone = cx.state.own.usage.iter().filter(|(id, _)| self.table.has_removed(*id));
        for (volume, sum) in Vec::from_iter(gone.take_while(|_| cx.may_change().is_ok())) {
            cx.log(Edit::Usage { volume, change: Usage::default() - sum });
        }
    }

    pub fn check_invariants(&self) {
        let (mut elsewhere, mut removed) = <(Sums, Sums)>::default();
        let tallies = self.peers.values().flat_map(|peer| peer.tally.used.iter());
        tallies.for_each(|(volume, sum)| elsewhere.add(volume, sum));
        for (file, usage) in &self.removed_files {
            removed.add(file.volume().expect("it was counted"), *usage);
        }
        assert_eq!((&elsewhere, &removed), (&self.elsewhere, &self.removed));
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::volume::Volume;

    use super::*;
    use crate::testkit::*;

    #[test]
    fn a_table_is_told_of_once_it_is_stored_although_the_root_has_left_with_it() {
        let (mut cx, mut accounts) = (context(), Accounts::default());
        for files in [Some(1), None] {
            accounts.poll(&mut cx, &[]);
            let quota = Quota { files, ..Quota::default() };
            let volume = Some(Volume { name: baton_protocol::Name::new("show").unwrap(), quota });
            cx.log(Edit::Volume { id: directory(), volume });
        }
        accounts.note_own_table(&cx);
        cx.log(Edit::Export { to: OTHER_SHARD, region: cx.state.ownership.region(Id::ROOT) });
        make_durable(&mut cx);
        accounts.poll(&mut cx, &[]);
        assert_eq!(accounts.table.volumes[&directory()].quota.files, None);
    }
}
