//! The capabilities' part in a move. The bundle carries who holds what, what is left of each lease,
//! and the revocations under way. A move neither shortens nor restarts any of them.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::message::Cap;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{MoveId, Region, SessionId, ShardId};
use rustc_hash::FxHashMap;

use super::Caps;
use super::cap_table::CapTable;
use crate::context::Context;
use crate::ids::ClientId;
use crate::notices::Haste;
use crate::peer::ExportedCaps;
use crate::sessions::Sessions;
use crate::state::ids_in;

/// A home with more separate capabilities than this is recalled rather than carried.
const SLOTS_CARRIED: usize = 20_000;

impl Caps {
    /// Gives up the region's capabilities, and tells their holders and the `writers` where it went.
    pub fn export(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        (id, region, to): (MoveId, &Region, ShardId),
        writers: impl Iterator<Item = SessionId>,
    ) -> ExportedCaps {
        let (now, homes) = (cx.now(), ids_in(&self.tables, region));
        for home in &homes {
            if self.tables[home].slots.len() > SLOTS_CARRIED {
                self.recall(cx, sessions, *home);
            }
        }
        let leaving = self.revocations.keys().filter(|cap| region.contains(&cap.home()));
        let leaving: Vec<Cap> = leaving.copied().collect();
        let revocations: Vec<_> =
            leaving.into_iter().filter_map(|cap| Some((cap, self.end_revocation(cap)?))).collect();
        // The changes that waited here will be made elsewhere.
        self.contended.retain(|cap, _| !region.contains(&cap.home()));

        let writers: Vec<_> = writers.filter_map(|writer| sessions.id_of(writer)).collect();
        let urgent = BTreeSet::from_iter(writers.iter().copied());
        let for_readers = Haste::InTurn.among(sessions.link_count(), &cx.config);
        let (mut exported, mut places) = (ExportedCaps::default(), FxHashMap::default());
        let mut place = |client: ClientId| {
            *places.entry(client).or_insert_with(|| {
                let haste = if urgent.contains(&client) { Haste::AtOnce } else { for_readers };
                exported.clients.push(sessions.export(cx, (client, haste), (id, region, to))?);
                Some(ClientId(exported.clients.len() as u32 - 1))
            })
        };
        for (home, mut table) in homes.iter().filter_map(|it| self.tables.remove_entry(it)) {
            self.capabilities -= table.capabilities;
            for holders in table.slots.values_mut() {
                *holders = holders.iter().filter_map(|client| place(*client)).collect();
            }
            exported.tables.push(table.export(home, now));
        }
        for (cap, revocation) in revocations {
            let waiting = revocation.waiting.into_iter();
            let left = waiting.filter_map(|(client, until)| Some((place(client)?, until - now)));
            exported.revocations.push((cap, left.collect()));
        }
        writers.into_iter().for_each(|client| _ = place(client));
        exported
    }

    /// Takes over capabilities that were exported at least `age` ago, and their holders with them.
    pub fn import(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        moved: (MoveId, &Region),
        (exported, age): (ExportedCaps, Duration),
    ) {
        let (now, count, clients) =
            (cx.now(), exported.clients.len(), exported.clients.into_iter());
        let adopted: Vec<_> =
            clients.map(|it| sessions.import(cx, (it, age), moved, count)).collect();
        let ours = |place: &ClientId| adopted.get(place.0 as usize).copied();
        for mut table in exported.tables {
            table.slots.retain(|_, holders| {
                *holders = holders.iter().filter_map(ours).collect();
                holders.sort_unstable();
                !holders.is_empty()
            });
            let (home, table) = (table.home, CapTable::import(table, now));
            self.capabilities += table.capabilities;
            self.capabilities -= self.tables.insert(home, table).map_or(0, |old| old.capabilities);
        }
        if is_off(Defence::RevocationsMove) {
            return;
        }
        // The holders' answers went to the exporter, so they are asked again, by the old deadline.
        for (cap, waiting) in exported.revocations {
            let deadline = |left: &Duration| now + left.saturating_sub(age);
            let waiting = waiting.iter().filter_map(|(it, left)| Some((ours(it)?, deadline(left))));
            self.revoke(cx, sessions, cap, waiting.collect());
        }
    }
}
