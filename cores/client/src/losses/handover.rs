//! The losses of a client that is handed over.

use super::{Leniency, Loss, Losses};
use crate::estate::{Cause, LossEstate, LossesEstate};

impl Losses {
    pub fn bequeath(&self) -> LossesEstate {
        let Losses {
            files,
            unreported,
            count,
            overflow,
            unrecorded,
            recorded,
            without_expiry,
            pieces: _,
            clock: _,
        } = self;
        let files = files.iter().map(|(&id, loss)| {
            let Loss { fails_sync_all, is_unmarked, leniency, is_rewritten, .. } = *loss;
            let Leniency { is_stub, lacks_only_old_stores } = leniency;
            LossEstate {
                id,
                why: Cause::of(&loss.why),
                bytes: loss.bytes.iter().cloned().collect(),
                fails_sync_all,
                is_unmarked,
                is_stub,
                lacks_only_old_stores,
                is_rewritten,
            }
        });
        let recorded = recorded.iter().map(|(id, it)| (*id, Vec::from_iter(it.versions.clone())));
        LossesEstate {
            files: files.collect(),
            unreported: unreported.as_ref().map(Cause::of),
            overflow: overflow.as_ref().map(Cause::of),
            count: *count,
            without_expiry: *without_expiry,
            unrecorded: unrecorded.iter().copied().collect(),
            recorded: recorded.collect(),
        }
    }

    pub fn inherit(&mut self, estate: LossesEstate) {
        self.unreported = estate.unreported.map(Cause::error);
        self.overflow = estate.overflow.map(Cause::error);
        (self.count, self.without_expiry) = (estate.count, estate.without_expiry);
        self.unrecorded.extend(estate.unrecorded);
        for (id, versions) in estate.recorded {
            self.recorded.entry(id).or_default().versions.extend(versions);
        }
        for it in estate.files {
            let LossEstate { id, fails_sync_all, is_unmarked, is_rewritten, .. } = it;
            let LossEstate { is_stub, lacks_only_old_stores, .. } = it;
            let loss = Loss {
                bytes: it.bytes.into_iter().filter(|it| !it.is_empty()).collect(),
                fails_sync_all,
                is_unmarked,
                leniency: Leniency { is_stub, lacks_only_old_stores },
                is_rewritten,
                ..Loss::new(&it.why.error())
            };
            self.pieces += loss.pieces();
            self.files.insert(id, loss);
            // Its shard may have been about to be told.
            self.mark_maybe_lost(id);
        }
    }
}
