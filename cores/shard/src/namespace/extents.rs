//! Reading and changing a file's extents, in no more steps than the budget allows.
//!
//! Whatever does not fit goes into the file's [`Backlog`], which also explains layers and cuts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use baton_protocol::{BlockId, Error, Extent, FILE_SIZE_MAX, Id, Inode, WINDOW};

use super::draft::{Draft, read};
use super::window::{Written, window_range};
use crate::budget::Budget;
use crate::format::{Key, Layer};
use crate::state::{Backlog, BlockCheck, Cut, Edit, Layers};
use crate::waiting::{Halt, Wait};

/// Removing an extent costs about as much as reading this many.
const REMOVAL_COST: usize = 3;
/// What each range of a request may spend beyond the budget, so that plain overwrites need no cuts.
pub(super) const RANGE_ALLOWANCE: usize = 16;
/// A change that would add to a backlog waits while that has this part of a budget in entries.
const BACKLOG_SHARE: usize = 64;
/// However small the budget, a file can have this many entries before a change must wait.
const BACKLOG_MIN: usize = 32;
/// A change that would give one more file of the shard a backlog waits in the same way.
const BACKLOGS_MAX: usize = 1024;
/// Thousands of files may be reaped at once, so the first step for each is a small one.
const FIRST_REAPING: usize = 64;

/// The blocks that have lost an extent, by the number of their window.
type Suspects = BTreeMap<u64, BTreeSet<BlockId>>;

/// One draft's changes to the extents of one file. [`ExtentEditor::finish`] completes them.
pub(super) struct ExtentEditor<'d, 'a> {
    draft: &'d mut Draft<'a>,
    file: Id,
    backlog: Backlog,
    layers: Layers,
    suspects: Suspects,
}

impl<'a> Draft<'a> {
    pub(super) fn edit_extents(&mut self, file: Id) -> ExtentEditor<'_, 'a> {
        let backlog = self.own.backlogs.get(&file).cloned().unwrap_or_default();
        let layers = self.layers(file);
        ExtentEditor { draft: self, file, backlog, layers, suspects: Suspects::new() }
    }

    pub(super) fn layers(&self, file: Id) -> Layers {
        let Some(backlog) = self.own.backlogs.get(&file) else { return Layers::default() };
        self.budget.charge_turn(backlog.entries());
        backlog.layers()
    }

    /// Visits the visible extents that overlap `range`, until `visit` returns false or the budget
    /// is spent. Returns the offset up to which none was missed, which is past the range's start.
    pub(super) fn visit_extents(
        &self,
        (file, layers): (Id, &Layers),
        range: Range<u64>,
        mut visit: impl FnMut(Extent) -> bool,
    ) -> Result<u64, Halt> {
        let (mut reached, mut goes_on) = (range.start, true);
        while goes_on && reached < range.end {
            let (layer, stretch) = layers.at(reached);
            let wanted = reached..stretch.end.min(range.end);
            reached = self.visit_layer((file, layer), wanted, |extent| {
                goes_on = extent.clipped(stretch.clone()).is_none_or(&mut visit);
                goes_on && !self.budget.is_spent()
            })?;
            goes_on &= !self.budget.is_spent();
        }
        Ok(reached)
    }

    /// Like [`Draft::visit_extents`] for one layer, hidden or not. `visit` must heed the budget.
    fn visit_layer(
        &self,
        (file, layer): (Id, Layer),
        range: Range<u64>,
        mut visit: impl FnMut(Extent) -> bool,
    ) -> Result<u64, Halt> {
        // No extent crosses the end of a window, so no key beyond that can matter.
        let last = range.end.min(FILE_SIZE_MAX).next_multiple_of(WINDOW);
        let keys =
            Key::extent(file, layer, range.start.min(last) + 1)..Key::extent(file, layer, last + 1);
        let mut reached = range.end;
        self.scan(file.home(), keys, |key, value| {
            let extent: Extent = read(value)?;
            if !extent.is_well_formed() || key != Key::extent(file, layer, extent.end()) {
                return Err(Error::Corrupt.into());
            }
            let end = extent.end();
            if extent.offset >= range.end {
                return Ok(false);
            } else if !visit(extent) {
                reached = end.min(range.end);
            }
            Ok(end < reached)
        })?;
        Ok(reached)
    }

    /// The first extents that overlap `range`, at most `most`, and the offset that they reach.
    pub fn extents(
        &self,
        file: Id,
        range: Range<u64>,
        most: usize,
    ) -> Result<(Vec<Extent>, u64), Halt> {
        let mut extents = Vec::new();
        let reached = self.visit_extents((file, &self.layers(file)), range, |extent| {
            extents.push(extent);
            extents.len() < most
        })?;
        Ok((extents, reached))
    }

    /// Takes out of `blocks` those that the file uses from `offset` on. If the budget does not
    /// reach to the end, it returns the offset from which the search must go on.
    ///
    /// A committed block never comes to be used at a new offset, so the file may change in between.
    pub fn strike_used(
        &self,
        file: Id,
        blocks: &mut BTreeSet<BlockId>,
        offset: u64,
    ) -> Result<Option<u64>, Halt> {
        self.strike_used_in((file, &self.layers(file)), blocks, offset..FILE_SIZE_MAX)
    }

    fn strike_used_in(
        &self,
        file: (Id, &Layers),
        blocks: &mut BTreeSet<BlockId>,
        range: Range<u64>,
    ) -> Result<Option<u64>, Halt> {
        let reached = self.visit_extents(file, range.clone(), |extent| {
            extent.block().map(|block| blocks.remove(&block));
            !blocks.is_empty()
        })?;
        Ok((reached < range.end && !blocks.is_empty()).then_some(reached))
    }

    /// Cuts go first, since a change may be waiting for a layer. But they add checks.
    pub fn folds_cuts_next(&self, file: Id) -> bool {
        self.own.backlogs.get(&file).is_some_and(|it| {
            !it.cuts.is_empty() && it.entries() - it.cuts.len() < self.entries_max() / 2
        })
    }

    fn entries_max(&self) -> usize {
        BACKLOG_MIN.max(self.budget.limit() / BACKLOG_SHARE)
    }

    /// Takes one step through the file's backlog.
    pub fn fold(&mut self, file: Id) -> Result<(), Halt> {
        let folds_cuts = self.folds_cuts_next(file);
        let mut editor = self.edit_extents(file);
        if folds_cuts {
            editor.fold_cuts()?;
        } else {
            editor.check_blocks()?;
        }
        editor.collect(&mut Written::new())?;
        editor.log_backlog();
        Ok(())
    }

    /// Removes some extents of a file that is being reaped. Returns whether none is left.
    pub(super) fn discard_some_data(&mut self, file: Id, is_first: bool) -> Result<bool, Halt> {
        let (mut keys, mut blocks, mut is_all) = (Vec::new(), BTreeSet::new(), true);
        self.scan(file.home(), Key::extents(file), |key, value| {
            keys.push(key);
            let extent: Extent = read(value)?;
            blocks.extend(extent.block());
            self.charge_for_keeping(file, &extent);
            self.budget.charge(REMOVAL_COST);
            is_all = !(self.budget.is_half_spent() || is_first && keys.len() == FIRST_REAPING);
            Ok(is_all)
        })?;
        keys.into_iter().for_each(|key| self.remove(file.home(), key));
        if let Some(backlog) = self.own.backlogs.get(&file) {
            blocks.extend(backlog.checks.iter().flat_map(|check| &check.blocks));
            self.change.edits.push(Edit::Backlog { file, backlog: None });
        }
        self.condemn(file, blocks);
        Ok(is_all)
    }

    /// Every block that a file has stopped using leaves it through here.
    fn condemn(&mut self, file: Id, blocks: BTreeSet<BlockId>) {
        self.change.edits.extend(blocks.into_iter().map(|block| Edit::Garbage { file, block }));
    }
}

impl ExtentEditor<'_, '_> {
    /// Makes a hole of `range`. What the budget does not allow to be removed is hidden by a cut.
    pub fn punch(&mut self, inode: &mut Inode, range: Range<u64>) -> Result<(), Halt> {
        let range = range.start..range.end.min(inode.size);
        if range.is_empty() || inode.stored == 0 {
            return Ok(());
        }
        self.draft.budget.refund(RANGE_ALLOWANCE);
        let mut reached = range.start;
        while reached < range.end && !self.draft.budget.is_half_spent() {
            let (layer, stretch) = self.layers.at(reached);
            let removed;
            (removed, reached) = self.remove(layer, reached..stretch.end.min(range.end))?;
            inode.stored = inode.stored.checked_sub(removed).ok_or(Error::Corrupt)?;
        }
        if reached < range.end {
            let range = reached..range.end;
            let layer = self.layers.unused(&range).ok_or_else(|| self.wait_for_backlog())?;
            let cut = Cut { range, layer };
            self.layers.add(&cut);
            self.backlog.cuts.push_back(cut);
            inode.is_freeing = true;
        }
        // What a cut hides has not been counted, but the rest of the file can hold only so much.
        let excess = inode.stored.saturating_sub(inode.size - (range.end - range.start));
        if inode.is_freeing {
            inode.stored -= excess;
            self.backlog.surplus += excess as i64;
        }
        Ok(())
    }

    /// The same for each of these starts and ends. If a page is missing, those of the later ones come with it.
    pub fn punch_all(
        &mut self,
        inode: &mut Inode,
        ranges: &BTreeMap<u64, u64>,
    ) -> Result<(), Halt> {
        for (&start, &end) in ranges {
            self.punch(inode, start..end).inspect_err(|halt| {
                if let Halt::Wait(Wait::Page(page)) = *halt {
                    let starts =
                        ranges.range(start..).map(|(it, _)| *it).take_while(|it| *it < inode.size);
                    let keys =
                        starts.map(|it| Key::extent(self.file, self.layers.at(it).0, it + 1));
                    self.draft.cache.expect_keys(page, keys);
                }
            })?;
        }
        Ok(())
    }

    /// Puts an extent, which lies within one window, where the file has a hole.
    pub fn put(&mut self, extent: &Extent) {
        let mut offset = extent.offset;
        while let Some(rest) = extent.clipped(offset..u64::MAX) {
            let (layer, stretch) = self.layers.at(offset);
            offset = stretch.end;
            rest.clipped(stretch).into_iter().for_each(|piece| self.put_in(layer, &piece));
        }
    }

    /// Removes one extent that [`Draft::extents`] has just returned.
    pub fn remove_visible(&mut self, extent: &Extent) -> Result<(), Halt> {
        self.remove(self.layers.at(extent.offset).0, extent.offset..extent.end()).map(drop)
    }

    /// Notes that the extent is not in the file, so that its block may have become garbage.
    pub fn suspect(&mut self, extent: &Extent) {
        if let Some(block) = extent.block() {
            self.suspects.entry(extent.offset / WINDOW).or_default().insert(block);
        }
    }

    /// Finds the blocks that have become garbage, and records what is left for later.
    pub fn finish(mut self, written: &mut Written) -> Result<(), Halt> {
        self.collect(written)?;
        let backlogs = &self.draft.own.backlogs;
        let before = backlogs.get(&self.file).map_or(0, Backlog::entries);
        let is_full =
            before >= self.draft.entries_max() || before == 0 && backlogs.len() >= BACKLOGS_MAX;
        if is_full && self.backlog.entries() > before {
            return Err(self.wait_for_backlog());
        }
        self.log_backlog();
        Ok(())
    }

    /// Nobody may wait for a backlog whose next step needs a damaged page.
    fn wait_for_backlog(&self) -> Halt {
        let (Draft { own, cache, budget, wall, .. }, file) = (&*self.draft, self.file);
        if cache.damaged().holds_any(file.home(), Key::extents(file)) {
            budget.charge_turn(budget.limit());
            let budget = Budget::new(budget.limit());
            if let Err(halt) = Draft::new(own, cache, &budget, *wall).fold(file) {
                return halt;
            }
        }
        Wait::File(file).into()
    }

    fn log_backlog(self) {
        let (file, backlog) = (self.file, Some(self.backlog).filter(|it| !it.is_empty()));
        if backlog.as_ref() != self.draft.own.backlogs.get(&file) {
            self.draft.change.edits.push(Edit::Backlog { file, backlog });
        }
    }

    fn put_in(&mut self, layer: Layer, extent: &Extent) {
        let key = Key::extent(self.file, layer, extent.end());
        self.draft.put(self.file.home(), key, Some(extent));
    }

    /// Takes the start of `range` out of a layer, as far as half of the budget goes. Returns what
    /// was there, and the offset that it reached, which is past the range's start.
    fn take(&mut self, layer: Layer, range: Range<u64>) -> Result<(Vec<Extent>, u64), Halt> {
        let (mut found, budget) = (Vec::new(), self.draft.budget);
        let reached = self.draft.visit_layer((self.file, layer), range.clone(), |extent| {
            self.draft.charge_for_keeping(self.file, &extent);
            found.push(extent);
            budget.charge(REMOVAL_COST);
            !budget.is_half_spent()
        })?;
        for old in &found {
            self.draft.remove(self.file.home(), Key::extent(self.file, layer, old.end()));
            let kept = [old.clipped(0..range.start), old.clipped(range.end..u64::MAX)];
            kept.iter().flatten().for_each(|rest| self.put_in(layer, rest));
        }
        Ok((found.iter().filter_map(|old| old.clipped(range.clone())).collect(), reached))
    }

    /// Like [`ExtentEditor::take`], for extents that are gone for good. Returns their length.
    fn remove(&mut self, layer: Layer, range: Range<u64>) -> Result<(u64, u64), Halt> {
        let (taken, reached) = self.take(layer, range)?;
        taken.iter().for_each(|extent| self.suspect(extent));
        Ok((taken.iter().map(|extent| extent.len).sum(), reached))
    }

    fn fold_cuts(&mut self) -> Result<(), Halt> {
        let mut inode = self.draft.inode(self.file)?;
        while !self.draft.budget.is_half_spent()
            && let Some(Cut { range, layer }) = self.backlog.cuts.pop_back()
        {
            let (below, stretch) = self.backlog.layers().at(range.start);
            let (removed, cleared) = self.remove(below, range.start..range.end.min(stretch.end))?;
            self.backlog.surplus -= removed as i64;
            let (newer, reached) = self.take(layer, range.start..cleared)?;
            newer.iter().for_each(|extent| self.put_in(below, extent));
            if reached < range.end {
                self.backlog.cuts.push_back(Cut { range: reached..range.end, layer });
            }
            // Finding the layer below took a pass over the cuts.
            self.draft.budget.charge(self.backlog.cuts.len().min(self.draft.budget.limit() / 4));
        }
        self.layers = self.backlog.layers();
        if self.backlog.cuts.is_empty() {
            let surplus = std::mem::take(&mut self.backlog.surplus);
            inode.stored = inode.stored.checked_add_signed(surplus).ok_or(Error::Corrupt)?;
            inode.is_freeing = false;
            self.draft.set_inode(self.file, &inode);
        }
        Ok(())
    }

    fn check_blocks(&mut self) -> Result<(), Halt> {
        while !self.draft.budget.is_spent()
            && let Some(check) = self.backlog.checks.pop_front()
        {
            if let (Some(unfinished), _) = self.search(check)? {
                self.backlog.checks.push_front(unfinished);
            }
        }
        Ok(())
    }

    fn collect(&mut self, written: &mut Written) -> Result<(), Halt> {
        for (window, blocks) in std::mem::take(&mut self.suspects) {
            let check = BlockCheck { unsearched: window_range(window), blocks };
            let (unfinished, is_any_used) = match self.draft.budget.is_spent() {
                true => (Some(check), false),
                false => self.search(check)?,
            };
            if is_any_used || unfinished.is_some() {
                written.entry(window).or_default().frayed = true;
            }
            unfinished.into_iter().for_each(|check| self.backlog.defer(check));
        }
        Ok(())
    }

    /// Returns what is left of the check, and whether any of its blocks was found to be in use.
    fn search(&mut self, mut check: BlockCheck) -> Result<(Option<BlockCheck>, bool), Halt> {
        let (file, suspected) = ((self.file, &self.layers), check.blocks.len());
        let rest = self.draft.strike_used_in(file, &mut check.blocks, check.unsearched.clone())?;
        let is_any_used = check.blocks.len() < suspected;
        let Some(offset) = rest else {
            self.draft.condemn(self.file, check.blocks);
            return Ok((None, is_any_used));
        };
        check.unsearched.start = offset;
        Ok((Some(check), is_any_used))
    }
}
