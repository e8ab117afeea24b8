//! A run of puts in one home, as a log record holds it. A batch of new files takes a ninth of the room so.
//! See `journal/packed-pages.md`.

use baton_protocol::codec::Damaged;
use baton_protocol::{Id, Level};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Edit;
use crate::format::{Key, StoredPage, cost_of};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedPuts {
    home: Id,
    page: Bytes,
}

fn as_put(edit: &Edit) -> Option<(Id, (Key, &[u8]))> {
    let Edit::Put { home, key, value: Some(value) } = edit else { return None };
    Some((*home, (*key, value)))
}

impl PackedPuts {
    /// Packs each long run of puts in the order of their keys. Also returns about how many
    /// bytes that saves.
    pub fn among(edits: Vec<Edit>, level: Level, page_bytes: usize) -> (Vec<Edit>, usize) {
        let follows = |a: &Edit, b: &Edit| {
            as_put(a).zip(as_put(b)).is_some_and(|(a, b)| a.0 == b.0 && a.1.0 < b.1.0)
        };
        // That is 16 by default, and fewer in tests that make pages small.
        let (least, mut saved) = ((page_bytes / 8192).max(2), 0);
        let mut pack = |run: &[Edit]| {
            let (home, _) = as_put(&run[0]).filter(|_| run.len() >= least)?;
            let entries = Vec::from_iter(run.iter().filter_map(|edit| Some(as_put(edit)?.1)));
            let page = StoredPage::pack(&entries, level)?;
            saved += cost_of(&entries) - page.len();
            Some(Edit::PackedPuts(PackedPuts { home, page }))
        };
        let runs =
            Vec::from_iter(edits.chunk_by(follows).map(|run| (run.len(), pack(run).map(Box::new))));
        if saved == 0 {
            return (edits, 0);
        }
        let (mut plain, mut packed) = (edits.into_iter(), Vec::new());
        for (len, instead) in runs {
            packed.extend(plain.by_ref().take(len).filter(|_| instead.is_none()));
            packed.extend(instead.map(|edit| *edit));
        }
        (packed, saved)
    }

    pub fn unpack(&self) -> Result<Vec<Edit>, Damaged> {
        let (home, page) = (self.home, StoredPage::try_from(self.page.clone())?);
        let put =
            |(key, value)| Edit::Put { home, key, value: Some(Bytes::copy_from_slice(value)) };
        Ok(page.entries()?.map(put).collect())
    }
}
