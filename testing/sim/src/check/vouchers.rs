//! The calls that succeed only if none of their client's writes to a file has been lost, whatever
//! has been reported before: every sync of it, and every rename, exchange or link that publishes it.

use std::collections::BTreeMap;

use baton_client::RenameMode;
use baton_protocol::{Id, Name};

use crate::history::{Ask, Call, History, Told};

pub struct Vouchers<'a> {
    of_all: Vec<&'a Call>,
    /// Those of a directory vouch for the files that were created in it.
    by_id: BTreeMap<Id, Vec<&'a Call>>,
}

impl<'a> Vouchers<'a> {
    pub fn in_history(history: &'a History) -> Vouchers<'a> {
        let mut vouchers = Vouchers { of_all: Vec::new(), by_id: BTreeMap::new() };
        let makers = makers(history);
        for call in history.calls.iter().filter(|call| call.succeeded()) {
            // A rename does not say what it moved, unless only one create can have put it there.
            let moved_from = |(dir, name): &(Id, Name)| {
                let mut others =
                    makers.get(&(*dir, name))?.iter().filter(|it| !std::ptr::eq(**it, call));
                match (others.next(), others.next()) {
                    (Some(Call { told: Told::Entry(Some(entry)), .. }), None) => Some(entry.id),
                    _ => None,
                }
            };
            let covered = match &call.ask {
                Ask::SyncAll => {
                    vouchers.of_all.push(call);
                    continue;
                }
                Ask::Sync { file, .. } | Ask::Link { file, .. } => [Some(*file), None],
                Ask::Rename { from, to, mode } => {
                    [moved_from(from), moved_from(to).filter(|_| *mode == RenameMode::Exchange)]
                }
                _ => continue,
            };
            covered
                .into_iter()
                .flatten()
                .for_each(|id| vouchers.by_id.entry(id).or_default().push(call));
        }
        vouchers
    }

    pub fn of(&self, file: Id) -> impl Iterator<Item = &'a Call> {
        let own = self.by_id.get(&file).into_iter().flatten();
        let of_home = self.by_id.get(&file.home()).into_iter().flatten();
        own.chain(of_home.filter(|it| !it.ask.is_sync())).chain(&self.of_all).copied()
    }
}

/// The calls that may have put something under each name.
fn makers(history: &History) -> BTreeMap<(Id, &Name), Vec<&Call>> {
    let mut makers = BTreeMap::<_, Vec<_>>::new();
    for call in history.calls.iter().filter(|call| !matches!(call.told, Told::Failed(_))) {
        let names = match &call.ask {
            Ask::Create { dir, name, .. } | Ask::Link { dir, name, .. } => {
                [Some((*dir, name)), None]
            }
            Ask::Rename { from, to, mode } => {
                [Some((to.0, &to.1)), (*mode == RenameMode::Exchange).then_some((from.0, &from.1))]
            }
            _ => continue,
        };
        names.into_iter().flatten().for_each(|name| makers.entry(name).or_default().push(call));
    }
    makers
}
