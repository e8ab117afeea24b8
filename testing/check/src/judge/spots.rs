//! Names that are made once.

use std::collections::{BTreeMap, HashMap};

use super::{Case, Verdict};
use crate::history::{Batch, Call, NEVER, Op, Reply, SPOTS_PER_BATCH, Spot, Stamp, Time};
use crate::promise::Promise;

/// A call that made the name, or may have.
struct Planted<'h> {
    plant: &'h Op,
    /// The sync that first vouched for the name.
    sync: Option<&'h Op>,
    /// From when the name must be seen, and from when all of the file.
    name_due: Time,
    all_due: Time,
}

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let mut spots = BTreeMap::<Spot, (Vec<&Op>, Vec<(&Op, Reply)>)>::new();
    let mut dir_syncs = HashMap::<(u32, Batch), Vec<&Op>>::new();
    for op in &case.history.ops {
        match (&op.call, &op.reply) {
            (&Call::Plant(spot), _) => spots.entry(spot).or_default().0.push(op),
            (&Call::SyncDir(batch), _) => {
                dir_syncs.entry((op.client(), batch)).or_default().push(op)
            }
            _ if op.in_doubt() => {}
            (&Call::Look(spot), Some(seen)) => {
                spots.entry(spot).or_default().1.push((op, seen.clone()))
            }
            (&Call::Survey(batch), Some(reply)) => {
                let listed = if let Reply::Records(listed) = reply { &listed[..] } else { &[] };
                for number in 0..SPOTS_PER_BATCH {
                    let times = listed.iter().filter(|name| name.0 == u64::from(number)).count();
                    let seen = [Reply::Absent, Reply::Done].get(times).cloned();
                    let seen = seen.unwrap_or(Reply::Value(Stamp::GARBAGE));
                    spots.entry(Spot(batch, number)).or_default().1.push((op, seen));
                }
            }
            _ => {}
        }
    }
    for (spot, (plants, mut sightings)) in spots {
        let (losers, winners): (Vec<&Op>, Vec<&Op>) =
            plants.iter().partition(|plant| plant.reply == Some(Reply::Taken));
        let syncs =
            |plant: &Op| dir_syncs.get(&(plant.client(), spot.0)).map_or(&[][..], Vec::as_slice);
        let winners: Vec<_> =
            winners.iter().map(|plant| settle(case, plant, &winners, syncs(plant))).collect();
        sightings.extend(losers.iter().map(|&loser| (loser, Reply::Done)));
        sightings.sort_by_key(|(op, _)| op.begin);
        check_spot(spot, &winners, &sightings, verdict);
    }
}

fn settle<'h>(
    case: &Case<'h>,
    plant: &'h Op,
    winners: &[&'h Op],
    dir_syncs: &[&'h Op],
) -> Planted<'h> {
    let (trouble, client) = (&case.trouble, plant.client());
    let (returned, sync_all) = case.fates.syncs_after(plant);
    let until = returned.map_or(NEVER - 1, |sync| sync.end);
    let at_risk = !plant.done() || trouble.hindered(client, plant.begin, until);

    // A client that makes a lost name again has mended that loss, and its syncs may succeed.
    let again = winners.iter().find(|next| next.client() == client && next.begin > plant.end);
    let vouches = |sync: &&Op| plant.done() && again.is_none_or(|again| sync.end < again.begin);
    let sync_all = sync_all.filter(vouches);
    let sync_dir = dir_syncs.iter().copied().find(|sync| sync.begin > plant.end && sync.done());
    let sync_dir = sync_dir.filter(vouches);
    let sync = [sync_all, sync_dir].into_iter().flatten().min_by_key(|sync| sync.end);
    let due_by = |sync: Option<&Op>| sync.map_or(NEVER, |sync| sync.end);
    Planted {
        plant,
        sync,
        name_due: plant.done_by(),
        all_due: if at_risk { due_by(sync_all) } else { plant.end },
    }
}

fn check_spot<'h>(
    spot: Spot,
    winners: &[Planted<'h>],
    sightings: &[(&'h Op, Reply)],
    verdict: &mut Verdict<'h>,
) {
    let certain: Vec<_> =
        winners.iter().filter(|winner| winner.plant.done()).map(|w| w.plant).collect();
    if certain.len() > 1 {
        verdict.broken(Promise::Buffered, "two clients made the same name", &certain);
    }
    let mut first_seen: Option<&Op> = None;
    for (look, seen) in sightings {
        let mut begun = winners.iter().filter(|winner| winner.plant.begin <= look.end);
        let broken_by = |winner: &&Planted| match seen {
            Reply::Absent => winner.name_due < look.begin,
            Reply::Value(stamp) => winner.all_due < look.begin && *stamp != winner.plant.stamp,
            _ => winner.all_due < look.begin && matches!(look.call, Call::Look(_)),
        };
        let invented = match seen {
            Reply::Absent => false,
            Reply::Value(stamp) => !begun.clone().any(|winner| winner.plant.stamp == *stamp),
            _ => begun.clone().next().is_none(),
        };
        if invented || begun.clone().next().is_some() {
            verdict.count(Promise::Buffered);
        }
        if invented {
            verdict.broken(Promise::Buffered, format!("nobody made {spot:?} so"), &[look]);
        } else if let Some(winner) = begun.find(broken_by) {
            let witness: Vec<_> = winner.sync.into_iter().chain([winner.plant, look]).collect();
            verdict.broken(
                Promise::Buffered,
                format!("{spot:?} is missing or incomplete"),
                &witness,
            );
        } else if *seen == Reply::Absent
            && let Some(earlier) = first_seen.filter(|seen| seen.end < look.begin)
        {
            let witness: Vec<_> = winners.iter().map(|w| w.plant).chain([earlier, look]).collect();
            verdict.broken(Promise::Buffered, format!("{spot:?} was seen, and then not"), &witness);
        }
        if *seen != Reply::Absent && first_seen.is_none_or(|first| look.end < first.end) {
            first_seen = Some(look);
        }
    }
}
