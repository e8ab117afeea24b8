//! No inode number and no id is given out twice.

use std::collections::BTreeMap;

use super::{Verdict, violation};
use crate::history::{Ask, History, Told};

pub(super) fn check(history: &History) -> Verdict {
    let (mut inos, mut ids) = (BTreeMap::new(), BTreeMap::new());
    for call in history.calls.iter().filter(|call| matches!(call.ask, Ask::Create { .. })) {
        let Told::Entry(Some(entry)) = call.told else { continue };
        if let Some(earlier) = inos.insert(entry.ino, call) {
            return violation("an inode number was given out twice", [earlier, call]);
        }
        if let Some(earlier) = ids.insert(entry.id, call) {
            return violation("an id was given out twice", [earlier, call]);
        }
    }
    Ok(())
}
