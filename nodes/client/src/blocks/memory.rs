//! Which spans of which blocks are in memory or on their way, and so what a read has to ask for.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::block::{STRIPE, Span};
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::Shared;
use lru::LruCache;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::visits::Visits;
use super::{Block, Fault};

/// What the bookkeeping of one piece costs in memory, roughly.
const PIECE_COST: usize = 512;

pub(super) type Fetch = Shared<oneshot::Receiver<Result<Run, Fault>>>;

/// Bytes that were fetched together. They share one buffer, so they are kept and evicted together.
#[derive(Clone, Default)]
pub(crate) struct Run {
    pub span: Span,
    /// One for each stripe that the span touches.
    pub pieces: Arc<[Bytes]>,
}

/// A fetch that is under way. It brings what is needed, and perhaps all that is wanted.
pub(super) struct Coming {
    pub needed: Span,
    pub wanted: Span,
    pub fetch: Fetch,
}

pub(super) struct Memory {
    capacity: usize,
    /// Disjoint, and by where each starts.
    runs: BTreeMap<(Block, u32), Run>,
    /// What each of those costs.
    costs: LruCache<(Block, u32), usize, FxBuildHasher>,
    bytes: usize,
    /// By a number of their own.
    coming: BTreeMap<(Block, u64), Coming>,
    last_number: u64,
    /// The blocks that were fetched on a guess, and that nobody has used yet.
    pub guessed: FxHashSet<Block>,
    pub visits: Visits,
}

impl Run {
    /// The bytes of a span that it covers.
    pub fn slices(&self, span: Span) -> impl Iterator<Item = Bytes> {
        span.stripes().map(move |number| {
            let start = self.span.start.max((number * STRIPE) as u32);
            let piece = &self.pieces[(number - self.span.stripes().start) as usize];
            let end = piece.len().min((span.end - start) as usize);
            piece.slice(span.start.saturating_sub(start) as usize..end)
        })
    }

    /// To fetch it again costs less than a request of its own for what lies beyond it.
    fn is_a_scrap(&self) -> bool {
        u64::from(self.span.len()) < STRIPE
    }
}

impl Memory {
    pub fn new(capacity: usize) -> Memory {
        let (runs, coming, guessed, visits) = Default::default();
        let costs = LruCache::unbounded_with_hasher(FxBuildHasher);
        Memory { capacity, runs, costs, bytes: 0, coming, last_number: 0, guessed, visits }
    }

    pub fn run_at(&mut self, block: Block, at: u32) -> Option<&Run> {
        let (key, run) = self.runs.range((block, 0)..=(block, at)).next_back()?;
        (at < run.span.end).then(|| {
            self.costs.promote(key);
            run
        })
    }

    /// A fetch that brings this byte, and up to where. Unless that must be `sure`, one that may bring it will do.
    pub fn coming_at(&self, block: Block, at: u32, sure: bool) -> Option<(&Fetch, u32)> {
        let find = |span_of: fn(&Coming) -> Span| {
            let spans = self.coming_of(block).map(|it| (&it.fetch, span_of(it)));
            spans
                .filter(|(_, it)| (it.start..it.end).contains(&at))
                .map(|(it, span)| (it, span.end))
                .next()
        };
        find(|it| it.needed).or_else(|| find(|it| it.wanted).filter(|_| !sure))
    }

    /// Around a byte that is missing, and inside `bounds`, all that is neither here nor coming. Scraps do not count.
    pub fn gap_around(&self, block: Block, at: u32, bounds: Span) -> Span {
        let before = self.runs.range((block, 0)..(block, at)).rev().map(|(_, run)| run);
        let after = self.runs.range((block, at)..=(block, u32::MAX)).map(|(_, run)| run);
        let is_near = |run: &&Run| !run.span.within(bounds).is_empty();
        let runs = [
            before.take_while(is_near).find(|it| !it.is_a_scrap()),
            after.take_while(is_near).find(|it| !it.is_a_scrap()),
        ];
        let runs = runs.into_iter().flatten().map(|run| run.span);
        let taken = runs.chain(self.coming_of(block).map(|it| it.wanted));
        taken.fold(bounds, |gap, taken| match taken {
            Span { end, .. } if end <= at => Span { start: gap.start.max(end), ..gap },
            Span { start, .. } if at < start => Span { end: gap.end.min(start), ..gap },
            _ => gap,
        })
    }

    /// Whether anything of the block is here or coming.
    pub fn knows(&self, block: Block) -> bool {
        self.runs_of(block).next().is_some() || self.coming_of(block).next().is_some()
    }

    /// Returns the number for [`Memory::end`].
    pub fn begin(&mut self, block: Block, coming: Coming) -> u64 {
        self.last_number += 1;
        self.coming.insert((block, self.last_number), coming);
        self.last_number
    }

    /// A fetch has ended, and the run is empty if it has brought nothing.
    pub fn end(&mut self, block: Block, number: u64, run: Run) {
        self.coming.remove(&(block, number)).expect("a fetch ends once");
        if run.span.is_empty() {
            self.guessed.remove(&block);
            return;
        }
        let nearby = self.runs.range((block, 0)..(block, run.span.end)).rev();
        let overlapped = nearby.map(|(_, it)| it.span).take_while(|it| it.end > run.span.start);
        for old in Vec::from_iter(overlapped) {
            if old.covers(run.span) {
                return;
            }
            self.remove((block, old.start));
        }
        let cost = run.pieces.iter().map(|piece| PIECE_COST + piece.len()).sum();
        self.costs.put((block, run.span.start), cost);
        self.runs.insert((block, run.span.start), run);
        self.bytes += cost;
        while self.bytes > self.capacity
            && let Some((&coldest, _)) = self.costs.peek_lru()
        {
            self.remove(coldest);
            self.guessed.remove(&coldest.0);
        }
    }

    /// Drops what is here of the block. What is coming still comes.
    pub fn evict(&mut self, block: Block) {
        for start in Vec::from_iter(self.runs_of(block).map(|run| run.span.start)) {
            self.remove((block, start));
        }
        self.guessed.remove(&block);
    }

    fn remove(&mut self, key: (Block, u32)) {
        self.runs.remove(&key);
        self.bytes -= self.costs.pop(&key).expect("each run has a cost");
    }

    fn runs_of(&self, block: Block) -> impl Iterator<Item = &Run> {
        self.runs.range((block, 0)..=(block, u32::MAX)).map(|(_, run)| run)
    }

    fn coming_of(&self, block: Block) -> impl Iterator<Item = &Coming> {
        self.coming.range((block, 0)..=(block, u64::MAX)).map(|(_, coming)| coming)
    }
}
