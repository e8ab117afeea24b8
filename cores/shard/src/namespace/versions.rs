//! Keeping what snapshots need of the values and blocks that a change replaces, and dropping it once
//! none does. `format/past.rs` says how it is stored.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::snapshot::Era;
use baton_protocol::stored::Value;
use baton_protocol::{BlockId, Error, Extent, Id};
use bytes::Bytes;

use super::draft::{Change, Draft};
use crate::context::{Context, Frozen};
use crate::format::{Key, Relic, Stamp};
use crate::state::{Edit, Eras, SnapshotEdit};
use crate::waiting::{Halt, Wait};

/// Copying this many bytes to a past key costs about as much as stepping over one key.
const BYTES_PER_KEY: usize = 256;
/// A dirty value can be in the log, a checkpoint and a page at once.
const COPIES: u64 = 3;
/// One step of pruning looks at no more keys than this, however large the budget.
const PRUNED_PER_STEP: usize = 1024;

pub(super) fn examine(key: Key, value: &[u8]) -> Result<(Stamp, Relic), Halt> {
    key.examine(value).map_err(|_| Error::Corrupt.into())
}

fn is_versioned((home, key): &(Id, Key)) -> bool {
    key.has_versions() && home.volume().is_some()
}

impl Draft<'_> {
    /// The only way from a draft to a change that can be committed. No change concerns two volumes.
    pub fn seal(mut self, cx: &Context) -> Result<Change, Halt> {
        let changed = self.change.puts.keys().rfind(|it| is_versioned(it)).map(|(home, _)| *home);
        // A transaction that has its verdict is what the snapshot is waiting for.
        if self.heeds_intents && changed.is_some_and(|home| cx.freezes.at(home) == Frozen::Changes)
        {
            return Err(Wait::Thaw.into());
        }
        let condemned = self.change.edits.iter().find_map(|edit| match edit {
            Edit::Garbage { file, .. } => Some(*file),
            _ => None,
        });
        if let Some(eras) = changed.or(condemned).and_then(|id| self.own.snapshots.of(id)) {
            let mut keepers = BTreeSet::new();
            let block_eras = self.keep_versions(eras, &mut keepers)?;
            self.stamp(eras.current, &block_eras)?;
            self.keep_blocks(eras, &block_eras, &mut keepers);
            self.list_homes(keepers);
        }
        Ok(Change { is_sealed: true, ..self.change })
    }

    /// Under a snapshot even a removal takes room, and gives none back. On a full store it must leave
    /// enough to delete that snapshot.
    pub fn has_room_for_its_past(&self, cx: &Context) -> Result<bool, Halt> {
        if !cx.store_is_full() {
            return Ok(true);
        }
        let mut bytes = 0;
        for &(home, key) in self.change.puts.keys().filter(|it| is_versioned(it)) {
            if let Some(eras) = self.own.snapshots.of(home)
                && let Some(old) = self.replaced(home, key)?
                && eras.keeper(examine(key, old)?.0.era..eras.current).is_some()
            {
                bytes += size_of::<Key>() + old.len();
            }
        }
        Ok(bytes == 0 || COPIES * (bytes + self.own.dirty.bytes()) as u64 <= cx.spare_room)
    }

    fn replaced(&self, home: Id, key: Key) -> Result<Option<&[u8]>, Halt> {
        let is_new_home = self.change.puts.contains_key(&(home, Key::AllDirty));
        if is_new_home { Ok(None) } else { self.committed(home, key) }
    }

    /// Copies the values that are being replaced, where a snapshot needs them. Returns the eras of their blocks.
    fn keep_versions(
        &mut self,
        eras: &Eras,
        keepers: &mut BTreeSet<(Id, Era)>,
    ) -> Result<BTreeMap<(u64, BlockId), Era>, Halt> {
        let (mut versions, mut block_eras) = (Vec::new(), BTreeMap::new());
        for &(home, key) in self.change.puts.keys().filter(|it| is_versioned(it)) {
            let Some(old) = self.replaced(home, key)? else { continue };
            let (stamp, relic) = examine(key, old)?;
            if let (Key::File { serial, .. }, Relic::Version(Some(block))) = (key, relic) {
                let era = block_eras.entry((serial, block)).or_insert(stamp.block_era);
                *era = stamp.block_era.min(*era);
            }
            if let Some(keeper) = eras.keeper(stamp.era..eras.current) {
                keepers.insert((home, keeper));
                versions.push(((home, key.until(eras.current)), Some(Bytes::copy_from_slice(old))));
            }
        }
        self.change.puts.extend(versions);
        Ok(block_eras)
    }

    /// An extent of an old block only ever replaces another of the same block.
    fn stamp(&mut self, era: Era, block_eras: &BTreeMap<(u64, BlockId), Era>) -> Result<(), Halt> {
        for (&(_, key), value) in self.change.puts.iter_mut().filter(|(it, _)| is_versioned(it)) {
            let Some(value) = value else { continue };
            let mut stamp = Stamp::of(era);
            if let Key::File { serial, end: 1.. } = key
                && let (_, Relic::Version(Some(block))) = examine(key, value)?
            {
                stamp.block_era = block_eras.get(&(serial, block)).copied().unwrap_or(era);
            }
            *value = stamp.onto(std::mem::take(value).into());
        }
        Ok(())
    }

    /// Spares the condemned blocks that were in use when a snapshot was taken.
    fn keep_blocks(
        &mut self,
        eras: &Eras,
        block_eras: &BTreeMap<(u64, BlockId), Era>,
        keepers: &mut BTreeSet<(Id, Era)>,
    ) {
        let Change { puts, edits, .. } = &mut self.change;
        edits.retain(|edit| {
            let &Edit::Garbage { file, block } = edit else { return true };
            // A backlog does not say how old its blocks are. Any other block has never had an extent.
            let has_backlog = self.own.backlogs.contains_key(&file);
            let unknown = if has_backlog { Era::default() } else { eras.current };
            let since = block_eras.get(&(file.serial(), block)).copied().unwrap_or(unknown);
            let Some(keeper) = eras.keeper(since..eras.current) else { return true };
            keepers.insert((file.home(), keeper));
            let value = Stamp::of(since).onto((file, block).store());
            puts.insert((file.home(), Key::past_block(file, block, eras.current)), Some(value));
            false
        });
    }

    fn list_homes(&mut self, keepers: BTreeSet<(Id, Era)>) {
        let listings =
            keepers.into_iter().filter_map(|(it, of)| self.own.snapshots.listing(it, of));
        self.change.edits.extend(listings.map(Edit::Snapshot));
    }

    /// Charges for an extent that is being removed, in case its bytes have to be copied.
    pub(super) fn charge_for_keeping(&self, file: Id, extent: &Extent) {
        if extent.block().is_none() && self.own.snapshots.of(file).is_some() {
            self.budget.charge((extent.len as usize / BYTES_PER_KEY).min(self.budget.limit() / 8));
        }
    }

    /// Takes out of `blocks`, which no visible extent uses, those that a snapshot may.
    pub fn strike_kept(&self, file: Id, blocks: &mut BTreeSet<BlockId>) -> Result<(), Halt> {
        if self.own.snapshots.of(file).is_none() || is_off(Defence::SweepsSpareSnapshots) {
            return Ok(());
        }
        // Until the file has been freed, blocks that it has stopped using may have no keys of their own.
        if self.own.backlogs.contains_key(&file)
            || self.own.orphans.contains_key(&file) && self.is_partly_reaped(file)?
        {
            blocks.clear();
        }
        for block in blocks.clone() {
            let [first, last] = [0, u32::MAX].map(|era| Key::past_block(file, block, Era(era)));
            self.scan(file.home(), first..last, |_, _| Ok(!blocks.remove(&block)))?;
            // The request bounds these seeks, and cannot go on from among them.
            self.budget.refund(self.budget.limit());
        }
        Ok(())
    }

    /// Drops the past keys of `home`, from `first` on, that no snapshot needs now that `deleted` is gone.
    /// Returns where to go on. With `is_crowded` it stops once it has listed one more home.
    pub fn prune(
        &mut self,
        (home, deleted): (Id, Era),
        first: Key,
        is_crowded: bool,
    ) -> Result<Option<Key>, Halt> {
        let eras = self.own.snapshots.of(home);
        let (mut dropped, mut keepers, mut rest) = (Vec::new(), BTreeSet::new(), None);
        let mut seen = 0;
        self.scan(home, first..Key::END, |key, value| {
            let ((stamp, relic), mut stops) = (examine(key, value)?, self.budget.is_spent());
            let (_, until) = key.version_of().ok_or(Error::Corrupt)?;
            match eras.and_then(|it| it.keeper(stamp.era..until)) {
                Some(keeper) => _ = keepers.insert((home, keeper)),
                None => {
                    stops |= is_crowded && matches!(relic, Relic::Mark(_));
                    dropped.push((key, stamp, relic));
                }
            }
            seen += 1;
            rest = (stops || seen == PRUNED_PER_STEP).then(|| key.next());
            Ok(rest.is_none())
        })?;
        for (key, stamp, relic) in dropped {
            self.remove(home, key);
            match relic {
                Relic::Version(_) => {}
                Relic::Block(file, block) => self.change.edits.push(Edit::Garbage { file, block }),
                Relic::Mark(dir) => _ = keepers.insert((dir, stamp.era)),
            }
        }
        self.list_homes(keepers);
        let done = SnapshotEdit::Home { home, keeper: deleted, is_listed: false };
        self.change.edits.extend(rest.is_none().then_some(Edit::Snapshot(done)));
        // It replaces nothing that could be kept.
        self.change.is_sealed = true;
        Ok(rest)
    }
}
