//! A striped directory's attributes are put together from several shards, and must read like those of one.

use std::collections::BTreeMap;

use baton_protocol::Id;

use super::{Verdict, violation};
use crate::history::{Ask, Attr, Call, History, Told};

/// Each sight is compared with this many before it.
const LOOK_BACK: usize = 50;

#[derive(Default)]
struct Directory<'a> {
    sights: Vec<(&'a Call, Attr)>,
    /// Those that have surely changed a name in it.
    namings: Vec<&'a Call>,
    utimens: Vec<&'a Call>,
}

pub(super) fn check(history: &History) -> Verdict {
    let mut all = BTreeMap::<Id, Directory>::new();
    for call in &history.calls {
        match (&call.ask, &call.told) {
            (Ask::Stat { file }, Told::Attr(attr)) if file.is_striped() && attr.nlink > 0 => {
                all.entry(*file).or_default().sights.push((call, *attr));
            }
            (Ask::Utimens { file, .. }, _) if file.is_striped() => {
                all.entry(*file).or_default().utimens.push(call);
            }
            (
                Ask::Create { dir, .. } | Ask::Link { dir, .. } | Ask::Remove { dir, .. },
                Told::Done | Told::Entry(Some(_)),
            ) if dir.is_striped() => all.entry(*dir).or_default().namings.push(call),
            _ => {}
        }
    }
    all.iter().try_for_each(|(id, dir)| dir.check(history, *id))
}

impl Directory<'_> {
    fn check(&self, history: &History, id: Id) -> Verdict {
        for (index, &(later, now)) in self.sights.iter().enumerate() {
            let before = &self.sights[index.saturating_sub(LOOK_BACK)..index];
            for &(earlier, then) in before.iter().filter(|it| it.0.end < later.start) {
                let may_be_between =
                    |it: &&Call| history.over_by(it) > earlier.start && it.start < later.end;
                if self.utimens.iter().any(may_be_between) {
                    continue;
                }
                let is_between = |it: &&&Call| earlier.end < it.start && it.end < later.start;
                match self.namings.iter().find(is_between) {
                    _ if now.mtime < then.mtime => {
                        return violation("a directory's mtime went backward", [earlier, later]);
                    }
                    Some(naming) if now.mtime == then.mtime => {
                        let witness = [earlier, naming, later];
                        return violation("a change did not raise its directory's mtime", witness);
                    }
                    _ => {}
                }
            }
            self.check_settings(history, id, later, now)?;
        }
        Ok(())
    }

    /// A time that was set stays exactly so until something else is begun there.
    fn check_settings(&self, history: &History, id: Id, stat: &Call, seen: Attr) -> Verdict {
        let set =
            self.utimens.iter().rfind(|it| it.end < stat.start && matches!(it.told, Told::Done));
        let Some(&set @ &Call { ask: Ask::Utimens { mtime, .. }, .. }) = set else { return Ok(()) };
        let touches = |call: &Call| match &call.ask {
            Ask::Create { dir, .. } | Ask::Link { dir, .. } | Ask::Remove { dir, .. } => *dir == id,
            Ask::Rename { from, to, .. } => from.0 == id || to.0 == id,
            Ask::Utimens { file, .. } => *file == id && !std::ptr::eq(call, set),
            _ => false,
        };
        let disturbs =
            |it: &Call| touches(it) && history.over_by(it) > set.start && it.start < stat.end;
        match seen.mtime == mtime || history.calls.iter().any(disturbs) {
            true => Ok(()),
            false => violation("utimensat of a directory was undone", [set, stat]),
        }
    }
}
