//! The readers of a region, as they travel in a bundle: who holds what, what is left of each lease,
//! and the revocations under way. A move neither shortens nor restarts any of them.

use std::time::Duration;

use baton_protocol::message::{Cap, ToClient};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{MoveId, Region, SessionId, ShardId, Tick};
use rustc_hash::FxHashMap;

use super::cap_table::CapTable;
use crate::ids::{ClientId, Holders};
use crate::io::Io;
use crate::peer::{ExportedCaps, ExportedClient};
use crate::sessions::Readers;
use crate::state::{ServiceTime, ids_in};

/// A home with more separate capabilities than this is recalled rather than carried.
const SLOTS_CARRIED: usize = 20_000;

impl Readers {
    /// Takes the region's readers off the books, and tells them and the `writers` where it went.
    /// The leases are read in the very step that sends the notices, so none can be renewed between.
    pub fn export(
        &mut self,
        (id, region, to): (MoveId, &Region, ShardId),
        writers: impl Iterator<Item = SessionId>,
        (now, served): (Tick, ServiceTime),
        io: &mut Io,
    ) -> ExportedCaps {
        let homes = ids_in(&self.cap_tables, region);
        for home in &homes {
            if self.cap_tables[home].slots.len() > SLOTS_CARRIED {
                self.recall(*home, now, io);
            }
        }
        let leaving = self.revocations.keys().filter(|cap| region.contains(&cap.home()));
        let leaving: Vec<Cap> = leaving.copied().collect();
        let revocations: Vec<_> =
            leaving.into_iter().filter_map(|cap| Some((cap, self.end_revocation(cap)?))).collect();
        // The changes that waited here will be made elsewhere.
        self.contended.retain(|cap, _| !region.contains(&cap.home()));

        let mut readers = Vec::new();
        let mut places = FxHashMap::default();
        let mut place = |reader: ClientId| {
            *places.entry(reader).or_insert_with(|| {
                let reader = self.all.get_mut(&reader)?;
                reader.send(ToClient::Moved { id, region: region.clone(), to }, io);
                if !reader.carried_to.contains(&to) {
                    reader.carried_to.push(to);
                }
                readers.push(ExportedClient {
                    session: reader.session,
                    lease_left: reader.lease_until - now,
                    silent_for: served.since(reader.heard),
                });
                Some(ClientId(readers.len() as u32 - 1))
            })
        };
        let mut exported_caps = ExportedCaps::default();
        for (home, mut cap_table) in
            homes.iter().filter_map(|home| self.cap_tables.remove_entry(home))
        {
            self.capabilities -= cap_table.capabilities;
            for holders in cap_table.slots.values_mut() {
                *holders = holders.iter().filter_map(|reader| place(*reader)).collect();
            }
            exported_caps.tables.push(cap_table.export(home, now));
        }
        for (cap, revocation) in revocations {
            let waiting = revocation.waiting.into_iter();
            let left = waiting.filter_map(|(reader, until)| Some((place(reader)?, until - now)));
            exported_caps.revocations.push((cap, left.collect()));
        }
        writers.filter_map(|it| self.by_session.get(&it)).for_each(|reader| _ = place(*reader));
        ExportedCaps { clients: readers, ..exported_caps }
    }

    /// The capabilities were taken at least `age` ago.
    pub fn adopt(
        &mut self,
        (id, region): (MoveId, &Region),
        (exported_caps, age): (ExportedCaps, Duration),
        (now, served): (Tick, ServiceTime),
        io: &mut Io,
    ) {
        // The client has left the margin for drift. One added here would compound with each move.
        let deadline = |left: Duration| now + left.saturating_sub(age);
        let mut adopted = Vec::new();
        for listed in exported_caps.clients {
            let reader_id = self.enrol(listed.session);
            let reader = self.all.get_mut(&reader_id).expect("just found or added");
            if !is_off(Defence::LeasesMove) {
                reader.lease_until = reader.lease_until.max(deadline(listed.lease_left));
            }
            reader.send(ToClient::Adopted { id, region: region.clone() }, io);
            // A writer may buffer for a lease from when its session was heard, by whichever link.
            reader.heard = reader.heard.max(served.earlier_by(listed.silent_for));
            adopted.push(reader_id);
        }
        let ours = |place: &ClientId| adopted.get(place.0 as usize).copied();
        for table in exported_caps.tables {
            let (home, mut cap_table) = (table.home, CapTable::import(table, now));
            cap_table.slots.retain(|_, holders| {
                *holders = holders.iter().filter_map(ours).collect();
                holders.sort_unstable();
                !holders.is_empty()
            });
            cap_table.capabilities = cap_table.slots.values().map(Holders::len).sum();

            self.capabilities += cap_table.capabilities;
            self.capabilities -=
                self.cap_tables.insert(home, cap_table).map_or(0, |old| old.capabilities);
        }
        // Their answers went to the exporter, so they are asked again, by the old deadline.
        for (cap, waiting) in
            exported_caps.revocations.into_iter().filter(|_| !is_off(Defence::RevocationsMove))
        {
            let waiting =
                waiting.iter().filter_map(|(it, left)| Some((ours(it)?, deadline(*left))));
            self.revoke(cap, waiting.collect(), now, io);
        }
    }
}
