//! Folds dirty keys into pages: new leaves first, then the head by compare-and-swap.
//!
//! Only keys that are durable in the log are written, so a page never knows more than a successor
//! would. A key stays dirty until its head is known to be written.
//!
//! A head is created empty, and filled by a second write. "Only if absent" holds again once a
//! removed directory's head is deleted, so such a write may land at any later time, and must then
//! bring nothing back. From level 15 on, a shard with very many dirty directories instead creates
//! a small head **whole**, in one write. Such a head is believed only while its
//! directory is known to be alive. See `journal/heads-created-whole.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_protocol::store::{Condition, Version};
use baton_protocol::{Error, Id, Level, Region};

use super::absence::{Turn, declare_dead, forget_dead};
use super::cache::Cache;
use super::head_counts::{next_count, set_head_version};
use super::spent_leaves::SpentLeaves;
use crate::context::Context;
use crate::format::{Head, Key, LeafId, Page, PageId, StoredPage, cost_of, merge};
use crate::interface::{Event, Stop};
use crate::io::{Answer, Purpose};
use crate::state::{Lsn, ServiceTime};
use crate::waiting::{Halt, MaintenanceJob, Wait, Work};

/// Bounds the pages that one turn needs in memory, and the time for which it holds the core.
const LEAVES_PER_TURN: usize = 16;
/// Bounds those of all directories together.
const PAGES_IN_FLIGHT: usize = 256;

/// With more dirty directories than this, heads are created whole.
const MANY_HOMES: usize = 1024;

/// Work on more extents than this at a time is bulk work.
pub const BULK_EXTENTS: usize = 256;
/// Bulk work waits while more edits than this are on their way to the log.
const BULK_EDITS_UNLOGGED: u64 = 8192;

#[derive(Default)]
struct Job {
    head: Head,
    replaces: Option<Version>,
    /// The count of the head that it replaces.
    count_before: u64,
    keys: Range<Key>,
    as_of: Lsn,
    new: Vec<(LeafId, StoredPage)>,
    unwritten: usize,
    old: Vec<LeafId>,
}

impl Job {
    fn replacing(cx: &Context, head: Head, version: Option<Version>) -> Job {
        let (epoch, count_before) = (cx.log.durable_epoch, head.writes);
        let head = Head { epoch, writes: next_count(&head, epoch), ..head };
        Job { head, replaces: version, count_before, ..Job::default() }
    }
}

#[derive(Default)]
pub struct WriteBack {
    /// When bulk work was last let through.
    bulk_admitted: ServiceTime,
    jobs: BTreeMap<Id, Job>,
    spent: SpentLeaves,
    leaves_made: u64,
    heads_tried: u64,
}

impl WriteBack {
    /// Work that changes thousands of keys at a time waits until the log has caught up, and until
    /// its directory has no more than its share of the dirty keys. So it never brings the shard to
    /// the limits at which every change must wait. Others may keep the shard that busy for ever,
    /// so now and then a step is let through regardless.
    pub fn pace_bulk_work(&mut self, cx: &mut Context, home: Id) -> Result<(), Wait> {
        let dirty = &cx.state.own.dirty;
        let (own_bytes, limit) =
            (dirty.homes.get(&home).map_or(0, |it| it.bytes), cx.config.limits.dirty_bytes);
        let is_crowded = own_bytes >= limit / 8 || dirty.bytes() >= limit / 4 * 3;
        if own_bytes >= limit / 16 && self.vacancies(cx) > 0 {
            cx.waiting.start_jobs([MaintenanceJob::WriteBack(home)].into_iter());
        }
        let is_log_behind = cx.log.latest.0 - cx.log.committed.0 > BULK_EDITS_UNLOGGED
            || cx.log.has_a_full_record(&cx.config);
        let waited = cx.served().since(self.bulk_admitted);
        if (is_crowded || is_log_behind) && waited < cx.timing().bulk_wait() {
            return Err(Wait::Log);
        }
        self.bulk_admitted = cx.served();
        Ok(())
    }

    /// How many more directories may be written back now.
    pub fn vacancies(&self, cx: &Context) -> usize {
        let limit = MaintenanceJob::WriteBack(Id::ROOT).limit();
        limit.saturating_sub(self.jobs.len()).min(self.pages_to_spare(cx))
    }

    /// An old page goes only when its copy is in place. Without a bound, removals would have the
    /// shards fill a full store's reserve with copies, and none might find room to finish.
    fn pages_to_spare(&self, cx: &Context) -> usize {
        cx.pages_to_copy()
            .saturating_sub(self.spent.len())
            .min(PAGES_IN_FLIGHT)
            .saturating_sub(self.jobs.values().map(|job| job.new.len().max(1)).sum())
    }

    /// Call it at the end of each turn.
    pub fn delete_spent_leaves(&mut self, cx: &mut Context) {
        self.spent.delete_those_due(cx);
    }

    pub fn is_writing(&self, home: Id) -> bool {
        self.jobs.contains_key(&home)
    }

    pub fn export(&mut self, region: &Region) {
        self.jobs.retain(|home, _| !region.contains(home));
    }

    pub fn check_invariants(&self, cx: &Context) {
        for (home, job) in &self.jobs {
            assert!(cx.owns(*home) && job.as_of <= cx.log.durable);
        }
    }

    /// Begins to write the durable dirty keys of one home directory into its pages.
    pub fn begin(&mut self, cx: &mut Context, cache: &mut Cache, home: Id) -> Result<Turn, Halt> {
        let as_of = cx.log.durable;
        let Some(dirty) = cx.state.own.dirty.homes.get(&home) else { return Ok(Turn::Taken) };
        let durable = |keys: Range<Key>| {
            let entries = dirty.entries.range(keys).filter(move |(_, entry)| entry.lsn <= as_of);
            entries.map(|(key, entry)| (*key, entry.value.as_deref()))
        };
        let first_from = |key: Key| durable(key..Key::END).next().map(|(key, _)| key);
        if first_from(Key::default()).is_none() {
            return Ok(Turn::Taken);
        }
        let (head, version) = cache.head(home)?;
        if head.epoch > cx.log.durable_epoch {
            cx.io.stop(Stop::Deposed);
            return Ok(Turn::Taken);
        }

        if version.is_none() && cx.state.own.dirty.has_a_value(home) {
            let (all, limit) = (&cx.state.own.dirty, cx.config.limits.page_bytes);
            let may_be_whole = cx.io.level() >= Level::L15
                && (is_hurried(cx) || all.homes.len() > MANY_HOMES)
                && (head.writes == 0 && all.is_all_dirty(home) && dirty.bytes <= 4 * limit);
            let entries =
                || Vec::from_iter(merge(std::iter::empty(), durable(Key::default()..Key::END)));
            let entries =
                may_be_whole.then(entries).filter(|it| (1..=limit).contains(&cost_of(it)));
            let page = entries.map_or_else(StoredPage::default, |it| page_of(cx, &it));
            self.create_head(cx, home, Head { writes: head.writes, page, ..Head::default() });
            return Ok(Turn::Taken);
        }

        // Each old page with a change in it. One turn covers one range of keys, so it starts after
        // any damaged leaves and ends before the next. Their keys stay dirty.
        let keys_of = |at: usize| head.keys_of(at);
        let is_damaged =
            |at: &usize| matches!(cache.read(home, keys_of(*at).start, Ok), Err(Halt::Refuse(_)));
        let changed_from = |key: Key| -> Vec<usize> {
            let leaf_from = |key| first_from(key).map(|key| head.leaf_of(key));
            let changed = std::iter::successors(leaf_from(key), |at| leaf_from(keys_of(*at).end));
            let sound = changed.skip_while(is_damaged).take_while(|at| !is_damaged(at));
            sound.take(self.pages_to_spare(cx).clamp(1, LEAVES_PER_TURN)).collect()
        };
        let mut turns = [dirty.resume, Key::default()].into_iter().map(changed_from);
        let mut changed = turns.find(|changed| !changed.is_empty()).ok_or(Error::Corrupt)?;
        // One leaf may gain any number of keys, as when a file is written from end to end.
        let keys = keys_of(changed[0]).start..keys_of(changed[changed.len() - 1]).end;
        let mut added = durable(keys.clone()).filter(|(_, value)| value.is_some());
        let keys = keys.start..added.nth(cx.budget.limit()).map_or(keys.end, |(key, _)| key);
        drop(added);
        changed.retain(|at| keys_of(*at).start < keys.end);
        let keys_of = |at: usize| keys_of(at).start..keys_of(at).end.min(keys.end);
        let entries_at =
            |at: &usize| Ok(cache.read(home, keys_of(*at).start, StoredPage::entries)?.0);
        let pages: Vec<Result<_, Halt>> = changed.iter().map(entries_at).collect();
        if let Some(&Err(halt)) = pages.iter().find(|page| page.is_err()) {
            let wanted: Vec<Halt> = pages.into_iter().filter_map(Result::err).collect();
            for halt in wanted {
                if let Halt::Wait(Wait::Page(page)) = halt {
                    cache.load(page, &mut cx.io);
                }
            }
            return Err(halt);
        }

        let mut job = Job {
            keys: keys.clone(),
            as_of,
            old: changed.iter().filter_map(|at| Some(head.leaves.get(*at)?.1)).collect(),
            ..Job::replacing(cx, head.clone(), version.clone())
        };
        job.head.page = StoredPage::default();
        for (&at, page) in changed.iter().rev().zip(pages.into_iter().rev().flatten()) {
            let entries: Vec<_> = merge(page, durable(keys_of(at))).collect();
            let mut parts = split(cx, &entries);
            if head.leaves.len() <= 1 && parts.len() <= 1 {
                job.head.leaves.clear();
                job.head.page = parts.pop().map_or_else(StoredPage::default, |(_, page)| page);
                break;
            }
            let listed = parts.into_iter().map(|(least, page)| {
                self.leaves_made += 1;
                let (number, born) = (self.leaves_made, job.head.writes);
                let leaf = LeafId { shard: cx.config.id, term: cx.log.term, number, born };
                job.new.push((leaf, page));
                (least, leaf)
            });
            let listed: Vec<_> = listed.collect();
            job.head.leaves.splice(at..head.leaves.len().min(at + 1), listed);
        }
        if job.head.leaves.len() > head.leaves.len() {
            cx.io.report(Event::Split { dir: home, pages: job.head.leaves.len() as u64 });
        }

        // With no key left, not even the directory's own, nothing can ever be born here again.
        let is_dead = job.head.is_blank();
        if is_dead {
            // A predecessor that is still within its lease would take the deletion for a loss.
            let is_settled = durable(job.keys.clone()).count() == dirty.entries.len()
                && cx.now() >= cx.grace_until();
            if !is_settled {
                return Ok(Turn::Taken);
            } else if !dirty.entries.contains_key(&Key::AllDirty) {
                declare_dead(cx, home);
                return Ok(Turn::Taken);
            } else if version.is_none() {
                return Ok(forget_dead(cx, home));
            }
        }
        for (leaf, page) in &job.new {
            let key = PageId::leaf(home, *leaf).key();
            let body = cx.io.level().seal(&key, page);
            cx.io.put(Purpose::WriteLeaf(home), key, body, Condition::Always);
        }
        job.unwritten = job.new.len();
        cx.io.counters.pages_written += 1 + job.new.len() as u64;
        self.jobs.insert(home, job);
        if is_dead {
            cx.io.delete(Purpose::WriteHead(home), PageId::head(home).key());
        } else {
            self.write_head_once_ready(cx, home);
        }
        Ok(Turn::Taken)
    }

    /// An operator makes do with the head that the store has, however old. It is written again with a count that
    /// passes, and is believed only then. Returns that count.
    pub fn accept_older_head(
        &mut self,
        cx: &mut Context,
        cache: &mut Cache,
        home: Id,
    ) -> Result<u64, Halt> {
        match cache.head(home) {
            _ if self.is_writing(home) => {}
            Ok((head, _)) if head.is_blank() => return Err(Error::NotFound.into()),
            Ok((head, _)) => return Ok(head.writes),
            Err(_) => {
                let (head, version) = cache.take_older_head(home)?;
                if head.epoch > cx.log.durable_epoch {
                    cx.io.stop(Stop::Deposed);
                    return Err(Wait::Log.into());
                }
                let head = Head { may_have_gone_back: true, ..head };
                self.jobs.insert(home, Job::replacing(cx, head, Some(version)));
                self.write_head_once_ready(cx, home);
            }
        }
        Err(Wait::Log.into())
    }

    fn create_head(&mut self, cx: &mut Context, home: Id, head: Head) {
        self.heads_tried += 1;
        let (epoch, attempt) = (cx.log.durable_epoch, self.heads_tried);
        let (key, head) = (PageId::head(home).key(), Head { epoch, attempt, ..head });
        cx.io.put(
            Purpose::CreateHead(home),
            key.clone(),
            cx.io.level().seal(&key, &head),
            Condition::Absent,
        );
        cx.io.counters.pages_written += u64::from(!head.is_blank());
        let (keys, as_of) = (Key::default()..Key::END, cx.log.durable);
        self.jobs.insert(home, Job { head, keys, as_of, ..Job::default() });
    }

    /// The write that fills an empty head is drafted afresh, since the shard
    /// may have been deposed meanwhile.
    pub fn head_created(&mut self, cx: &mut Context, cache: &mut Cache, home: Id, answer: Answer) {
        if let Some(job) = self.end_job(cx, cache, home)
            && let Answer::Won(version) = answer
        {
            if job.head.is_blank() {
                cx.waiting.ready.push_back(Work::Maintenance(MaintenanceJob::WriteBack(home)));
            } else {
                cx.forget_written(home, job.keys, job.as_of, job.head.writes);
            }
            cache.set_head(home, job.head, Some(version));
        }
    }

    fn end_job(&mut self, cx: &mut Context, cache: &mut Cache, home: Id) -> Option<Job> {
        let job = self.jobs.remove(&home)?;
        cache.drop_head(home, &mut cx.io);
        cx.waiting.wake(Wait::Page(PageId::head(home)));
        Some(job)
    }

    pub fn leaf_written(&mut self, cx: &mut Context, home: Id) {
        if let Some(job) = self.jobs.get_mut(&home) {
            job.unwritten -= 1;
            self.write_head_once_ready(cx, home);
        }
    }

    fn write_head_once_ready(&mut self, cx: &mut Context, home: Id) {
        let job = &self.jobs[&home];
        if job.unwritten == 0 {
            let key = PageId::head(home).key();
            let body = cx.io.level().seal(&key, &job.head);
            let when = job.replaces.clone().map_or(Condition::Absent, Condition::Matches);
            cx.io.put(Purpose::WriteHead(home), key, body, when);
        }
    }

    pub fn head_written(&mut self, cx: &mut Context, cache: &mut Cache, home: Id, answer: Answer) {
        let Some(mut job) = self.end_job(cx, cache, home) else { return };
        if let Answer::Won(version) = answer {
            set_head_version(home, Some(job.head.writes), &mut cx.io);
            cx.forget_written(home, job.keys.clone(), job.as_of, job.head.writes);
            cache.set_head(home, std::mem::take(&mut job.head), Some(version));
            self.replace_leaves(cache, home, job);
        } else if let Answer::Deleted = answer {
            set_head_version(home, None, &mut cx.io);
            // The keys stay dirty until the next turn has told the birthplace.
            cache.set_head(home, Head::default(), None);
            cx.waiting.ready.push_back(Work::Maintenance(MaintenanceJob::WriteBack(home)));
            self.replace_leaves(cache, home, job);
        } else {
            // The last owner's final write came late. The next turn starts from that. The new
            // leaves are left to the sweep: ours may have won unseen, and been built upon since.
            cache.expect_writes(home, job.count_before);
        }
    }

    fn replace_leaves(&mut self, cache: &mut Cache, home: Id, job: Job) {
        for (leaf, page) in job.new {
            cache.set_leaf(home, leaf, page);
        }
        for leaf in job.old {
            cache.remove(PageId::leaf(home, leaf));
            self.spent.add(home, leaf);
        }
    }
}

/// Whether so much is dirty that changes may soon have to wait for write-back.
pub fn is_hurried(cx: &Context) -> bool {
    cx.writable_bytes() > cx.config.limits.dirty_bytes / 2
}

/// A page of under a sixty-fourth of the limit stays plain, since no store would take less room for it.
fn page_of(cx: &Context, entries: &[(Key, &[u8])]) -> StoredPage {
    cx.budget.charge_turn(entries.len());
    StoredPage::of(entries, cx.io.level(), cx.config.limits.page_bytes / 64)
}

/// Pages of about equal size, none much over the limit, each with its least key.
fn split(cx: &Context, entries: &[(Key, &[u8])]) -> Vec<(Key, StoredPage)> {
    let (total, limit) = (cost_of(entries), cx.config.limits.page_bytes);
    let share = total.div_ceil(total.div_ceil(limit).max(1));
    let (mut pages, mut start, mut bytes) = (Vec::new(), 0, 0);
    for (at, (_, value)) in entries.iter().enumerate() {
        bytes += Page::cost(value);
        if bytes >= share || at + 1 == entries.len() {
            pages.push((entries[start].0, page_of(cx, &entries[start..=at])));
            (start, bytes) = (at + 1, 0);
        }
    }
    pages
}
