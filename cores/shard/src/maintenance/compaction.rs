//! Rewrites the small pieces of a worn window as one block.
//!
//! Compaction changes no byte, so it revokes nothing and holds nobody up. Writers go on meanwhile,
//! and only the extents that are still as they were get replaced. A window with more extents than
//! the budget allows for is rewritten a part at a time.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::store::Condition;
use baton_protocol::{
    BlockHash, BlockId, Extent, Id, Region, SessionId, Source, Token, WINDOW, block,
};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::commit::Clients;
use crate::context::Context;
use crate::ids::Window;
use crate::interface::{Event, Limits};
use crate::io::{Answer, Purpose};
use crate::namespace::{Draft, Wear, Written, window_range};
use crate::state::{Edit, ServiceTime};
use crate::storage::{BULK_EXTENTS, Cache, WriteBack};
use crate::waiting::{Halt, MaintenanceJob, Wait};

/// A window that is at rest keeps this much in the directory's pages.
const INLINE_KEPT: u64 = 16 << 10;
/// A window that is being written keeps this much in the directory's pages.
const INLINE_TOLERATED: u64 = 256 << 10;
const SMALL_EXTENT: u64 = 64 << 10;
const WINDOWS_TRACKED: usize = 1 << 16;

struct Job {
    old: Vec<Extent>,
    /// The bytes of each, once its block has arrived. Nothing else of those blocks is kept.
    pieces: Vec<Option<Bytes>>,
    /// The blocks that are yet to be asked for and those that are on their way, with their lengths.
    wanted: BTreeMap<BlockId, u32>,
    fetching: BTreeMap<BlockId, u32>,
    block: BlockId,
    /// Of the new block, once the old ones have all arrived.
    hash: BlockHash,
    stage: Stage,
}

#[derive(PartialEq, Eq)]
enum Stage {
    Copying,
    Written,
    Failed,
}

#[derive(Default)]
pub struct Compaction {
    /// The wear of each window, and when it was last written. It is lost in a move or a takeover.
    /// The next write to the window finds all of its wear again.
    worn: FxHashMap<Window, (Wear, ServiceTime)>,
    jobs: BTreeMap<Window, Job>,
    blocks_made: u64,
}

impl Compaction {
    pub fn note(&mut self, file: Id, written: Written, now: ServiceTime) {
        for (number, new) in written {
            let window = Window { file, offset: number * WINDOW };
            if self.worn.len() < WINDOWS_TRACKED || self.worn.contains_key(&window) {
                let (wear, last) = self.worn.entry(window).or_default();
                wear.extents += new.extents;
                wear.inline_bytes += new.inline_bytes;
                wear.frayed |= new.frayed;
                *last = now;
            }
        }
    }

    /// The windows that should be compacted. The most worn come first, so that none is starved when
    /// there are more than can be done.
    pub fn due(
        &mut self,
        now: ServiceTime,
        rest: Duration,
        limits: &Limits,
    ) -> Vec<MaintenanceJob> {
        let mut due = Vec::new();
        self.worn.retain(|window, (wear, last)| {
            let is_at_rest = now.since(*last) >= rest;
            let is_due = wear.extents >= limits.fragments
                || wear.inline_bytes >= INLINE_TOLERATED
                || (is_at_rest && (wear.extents > 4 || wear.inline_bytes > INLINE_KEPT))
                || (is_at_rest && wear.frayed);
            due.extend(is_due.then_some((Reverse(wear.extents), *window)));
            is_due || !is_at_rest
        });
        due.sort_unstable();
        due.into_iter().map(|(_, window)| MaintenanceJob::Compact(window)).collect()
    }

    /// The window has been seen to, apart from its `next` part, which inherits its wear.
    fn advance(&mut self, window: Window, next: Option<Window>) {
        let wear = self.worn.remove(&window);
        self.worn.extend(next.zip(wear));
    }

    pub fn is_writing(&self, block: &BlockId) -> bool {
        self.jobs.values().any(|job| job.block == *block)
    }

    pub fn export(&mut self, region: &Region) {
        self.worn.retain(|window, _| !region.contains(&window.file));
        self.jobs.retain(|window, _| !region.contains(&window.file));
    }

    pub fn check_invariants(&self, cx: &Context) {
        assert!(self.worn.len() <= WINDOWS_TRACKED);
        assert!(self.worn.keys().chain(self.jobs.keys()).all(|window| cx.owns(window.file)));
    }

    /// Takes the next step in compacting a window. It waits while the new block is being made.
    pub fn compact(
        &mut self,
        cx: &mut Context,
        (cache, write_back): (&Cache, &mut WriteBack),
        clients: &mut Clients,
        window: Window,
    ) -> Result<(), Halt> {
        cx.may_change()?;
        let file = window.file;
        let written = self.jobs.get(&window).filter(|job| job.stage == Stage::Written);
        if written.is_some_and(|job| job.old.len() > BULK_EXTENTS) {
            write_back.pace_bulk_work(cx, file.home())?;
        }
        let mut draft = Draft::of(cx, cache);
        let rest = window.offset..window_range(window.offset / WINDOW).end;
        // Each extent is read twice and removed, with a few tombstones perhaps crossed on the way.
        let most = (cx.budget.limit() / 16).max(2);
        let (current, reached) = match draft.is_partly_reaped(file)? {
            true => (Vec::new(), rest.end),
            false => draft.extents(file, rest.clone(), most)?,
        };
        let next = (reached < rest.end).then_some(Window { file, offset: reached });
        let (old, new) = match self.jobs.get(&window) {
            Some(job) if job.stage == Stage::Copying => return Err(Wait::File(file).into()),
            Some(job) if job.stage == Stage::Written => job.replacements(&current),
            Some(_) => (Vec::new(), Vec::new()),
            None => {
                let old = worth_rewriting(current, &cx.config.limits);
                let bytes: u64 = old.iter().map(|extent| extent.len).sum();
                if bytes > INLINE_KEPT || old.iter().any(|extent| extent.block().is_some()) {
                    self.advance(window, next);
                    self.start_rewriting(cx, window, old);
                    return Err(Wait::File(file).into());
                }
                (old.clone(), joined(old))
            }
        };
        if old != new {
            draft.replace_extents(file, &old, &new)?;
        }
        let mut change = draft.seal(cx)?;
        match self.jobs.remove(&window) {
            Some(job) if new.is_empty() => {
                change.edits.push(Edit::Garbage { file, block: job.block })
            }
            Some(_) => {}
            None => self.advance(window, next),
        }
        if old != new {
            cx.io.report(Event::Compacted { file, extents: old.len() as u64 });
        }
        Ok(clients.commit(cx, change, SessionId(0), |_| None)?)
    }

    fn start_rewriting(&mut self, cx: &mut Context, window: Window, old: Vec<Extent>) {
        self.blocks_made += 1;
        // No client has session zero, and no other start of any shard has this token.
        let token = Token::of_term(cx.config.id, cx.log.term);
        // But a client's disk cache may have known another file system, or this one before a restore.
        let number = (cx.config.nonce >> 16) + self.blocks_made;
        let block = BlockId { session: SessionId(0), token, number };
        let (mut pieces, mut wanted) = (vec![None; old.len()], BTreeMap::new());
        for (extent, piece) in old.iter().zip(&mut pieces) {
            match &extent.source {
                Source::Inline(bytes) => *piece = Some(bytes.clone()),
                Source::Block { block, block_len, .. } => _ = wanted.insert(*block, *block_len),
                Source::Hole => {}
            }
        }
        let (fetching, hash, stage) = (BTreeMap::new(), BlockHash::default(), Stage::Copying);
        self.jobs.insert(window, Job { old, pieces, wanted, fetching, block, hash, stage });
        self.rewrite_once_fetched(cx, window);
    }

    pub fn fetched(&mut self, cx: &mut Context, window: Window, source: BlockId, answer: Answer) {
        let Some(job) = self.jobs.get_mut(&window) else { return };
        let key = source.key(window.file);
        let expected = job.old.iter().find_map(|extent| match extent.source {
            Source::Block { block, block_len, hash, .. } if block == source => {
                Some((block_len, hash))
            }
            _ => None,
        });
        // A block that is missing was overwritten since, and collected.
        if let (Answer::Found(object, _), Some((len, hash)), Stage::Copying) =
            (answer, expected, &job.stage)
        {
            match block::decode(hash, block::stripes(0..len.into()), len, object) {
                Ok(stripes) => {
                    job.keep_pieces(source, &stripes.concat());
                    return self.rewrite_once_fetched(cx, window);
                }
                Err(why) => cx.io.report(Event::Damaged { key, why: why.to_string() }),
            }
        }
        cx.io.cancel(|purpose| matches!(purpose, Purpose::Fetch(of, _) if *of == window));
        self.end_rewriting(cx, window, Stage::Failed);
    }

    fn rewrite_once_fetched(&mut self, cx: &mut Context, window: Window) {
        let job = self.jobs.get_mut(&window).expect("the caller has the job");
        // A window can have a sliver of each of hundreds of whole blocks.
        let mut on_the_way: u64 = job.fetching.values().map(|len| u64::from(*len)).sum();
        while let Some(next) = job.wanted.first_entry()
            && (on_the_way == 0 || on_the_way + u64::from(*next.get()) <= WINDOW)
        {
            let (source, len) = next.remove_entry();
            on_the_way += u64::from(len);
            job.fetching.insert(source, len);
            cx.io.get(Purpose::Fetch(window, source), source.key(window.file));
        }
        if !job.fetching.is_empty() {
            return;
        }
        let pieces = std::mem::take(&mut job.pieces).into_iter();
        let Some(pieces) = pieces.collect::<Option<Vec<_>>>() else {
            return self.end_rewriting(cx, window, Stage::Failed);
        };
        let key = job.block.key(window.file);
        let (body, hash) = block::encode(&pieces);
        job.hash = hash;
        cx.io.put(Purpose::Rewrite(window), key, body, Condition::Always);
    }

    pub fn rewritten(&mut self, cx: &mut Context, window: Window) {
        self.end_rewriting(cx, window, Stage::Written);
    }

    fn end_rewriting(&mut self, cx: &mut Context, window: Window, stage: Stage) {
        if let Some(job) = self.jobs.get_mut(&window) {
            job.stage = stage;
            cx.waiting.wake(Wait::File(window.file));
        }
    }
}

impl Job {
    fn keep_pieces(&mut self, source: BlockId, payload: &[u8]) {
        self.fetching.remove(&source);
        for (extent, piece) in self.old.iter().zip(&mut self.pieces) {
            if let Source::Block { block, at, .. } = extent.source
                && block == source
            {
                let bytes = payload.get(at as usize..).and_then(|it| it.get(..extent.len as usize));
                *piece = bytes.map(Bytes::copy_from_slice);
            }
        }
    }

    /// The extents that are still as they were, and the same bytes in the new block.
    fn replacements(&self, current: &[Extent]) -> (Vec<Extent>, Vec<Extent>) {
        let block_len = self.old.iter().map(|extent| extent.len as u32).sum();
        let (mut old, mut new, mut at) = (Vec::new(), Vec::new(), 0);
        for extent in &self.old {
            let found = current.binary_search_by_key(&extent.offset, |it| it.offset);
            if found.is_ok_and(|place| current[place] == *extent) {
                let source = Source::Block { block: self.block, at, block_len, hash: self.hash };
                old.push(extent.clone());
                new.push(Extent { source, ..*extent });
            }
            at += extent.len as u32;
        }
        (old, joined(new))
    }
}

/// The extents to rewrite: small ones, and those that keep a mostly dead block alive. If there are
/// very many, all are rewritten.
fn worth_rewriting(mut extents: Vec<Extent>, limits: &Limits) -> Vec<Extent> {
    let mut used = BTreeMap::new();
    extents.iter().for_each(|it| *used.entry(it.block()).or_insert(0) += it.len);
    let is_wasteful = |extent: &Extent| match extent.source {
        Source::Block { block, block_len, .. } => 2 * used[&Some(block)] < block_len.into(),
        _ => false,
    };
    let is_small = |extent: &Extent| extent.len < SMALL_EXTENT || extent.block().is_none();
    let scattered = extents.windows(2).filter(|pair| pair[0].end() != pair[1].offset).count();
    if extents.iter().filter(|it| !is_small(it)).count() + scattered < limits.fragments / 4 {
        extents.retain(|extent| is_small(extent) || is_wasteful(extent));
    }
    let is_one_sound_block = extents.first().and_then(Extent::block).is_some_and(|block| {
        extents.iter().all(|extent| extent.block() == Some(block) && !is_wasteful(extent))
    });
    if is_one_sound_block { Vec::new() } else { extents }
}

/// The same bytes, with neighbours that run on from one another made one.
fn joined(extents: Vec<Extent>) -> Vec<Extent> {
    let mut joined: Vec<Extent> = Vec::new();
    for next in extents {
        match (joined.last_mut().filter(|last| last.end() == next.offset), &next.source) {
            (Some(Extent { source: Source::Inline(bytes), len, .. }), Source::Inline(more)) => {
                *bytes = [&bytes[..], more].concat().into();
                *len += next.len;
            }
            (
                Some(Extent { source: Source::Block { block, at, .. }, len, .. }),
                &Source::Block { block: same, at: then, .. },
            ) if *block == same && u64::from(*at) + *len == u64::from(then) => {
                *len += next.len;
            }
            _ => joined.push(next),
        }
    }
    joined
}
