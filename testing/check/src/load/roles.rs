//! What each thread of a client does. They are apart so that one blocked call stops no other kind.

use std::collections::{HashMap, VecDeque};

use super::actor::Actor;
use super::tree::{self, RECORD, SHOTS, SLOTS, WATCHED_SLOTS};
use crate::history::{
    Call, File, FrameName, LIFE, NAMES_PER_FRAME, Reply, SECOND, SPOTS_PER_BATCH, Shot, Spot,
    Stamp, Time, now,
};

pub const ROLES: [fn(&mut Actor); 25] = [
    sync_own_logs,
    buffer_own_cells,
    write_shared_files,
    read_files,
    read_files,
    make_frames,
    watch_frames,
    publish,
    read_published,
    compete,
    read_assets,
    sync_everything,
    wait_for_locks,
    unpack,
    visit_batches,
    contest_nests,
    crowd,
    hold_unlinked_frames,
    append_together,
    store_through_mapping,
    read_mappings,
    write_roundabout,
    read_roundabout,
    share_locks,
    use_orphans,
];

pub fn any_shot(actor: &mut Actor) -> Shot {
    actor.rng.u8(..SHOTS.len() as u8)
}

/// Shared things are written in two shots at a time, which change every few seconds. A file that
/// was always contended would never be cached, and so could never be stale.
pub fn busy_shot(actor: &mut Actor) -> Shot {
    ((now() / (4 * SECOND) + 3 * actor.rng.u64(..2)) % SHOTS.len() as u64) as Shot
}

pub fn any<T>(actor: &mut Actor, choices: impl IntoIterator<Item = T>) -> T {
    let choices: Vec<T> = choices.into_iter().collect();
    actor.rng.choice(choices).expect("there are choices")
}

/// Sleeps until the clock shows a whole period, as all other clients do, and gives its number.
pub fn await_period(actor: &mut Actor, period: Time) -> Option<u64> {
    let next = now() / period + 1;
    while let Some(left) = (next * period).checked_sub(now()) {
        std::thread::sleep(std::time::Duration::from_nanos(left.min(SECOND / 10)));
        actor.pause(0).then_some(())?;
    }
    Some(next)
}

/// One write, then a sync and a close, each once in so many times.
pub fn write(actor: &mut Actor, file: File, sync: u32, close: u32) {
    if !actor.has_open(file) && !actor.did(Call::Open(file)) {
        return;
    }
    let slot = any(actor, WATCHED_SLOTS);
    let call = match file {
        File::Log(..) | File::Scroll | File::Burst(_) => Call::Append(file),
        File::Mapped(..) => Call::Write(file, slot..slot + 1),
        File::Cut(_) if actor.one_in(4) => Call::Truncate(file),
        File::Orphan(_) if actor.one_in(4) => Call::Write(file, 0..SLOTS),
        _ if actor.one_in(20) => Call::Write(file, 0..SLOTS),
        _ => Call::Write(file, slot..slot + 1),
    };
    let fine = actor.did(call) && (!actor.one_in(sync) || actor.did(Call::Sync(file)));
    if !fine || actor.one_in(close) {
        actor.call(Call::Close(file));
    }
}

fn sync_own_logs(actor: &mut Actor) {
    while actor.pause(10) {
        let file = File::Log(any_shot(actor), Some(actor.seat()));
        write(actor, file, 2, 100);
    }
}

fn buffer_own_cells(actor: &mut Actor) {
    while actor.pause(20) {
        let file = File::Cells(any_shot(actor), Some(actor.seat()));
        write(actor, file, 15, 30);
    }
}

/// Mostly alone, so that the buffer passes from client to client; at times all together.
fn write_shared_files(actor: &mut Actor) {
    while actor.pause(40) {
        let shot = busy_shot(actor);
        let file = any(actor, [File::Cells(shot, None), File::Log(shot, None), File::Cut(shot)]);
        write(actor, file, 4, 4);
        while actor.has_open(file) && actor.pause(15) {
            write(actor, file, 4, 4);
        }
    }
}

fn read_files(actor: &mut Actor) {
    let mut lengths = HashMap::<File, u64>::new();
    while actor.pause(3) {
        let shot = any_shot(actor);
        let seats = if actor.rng.bool() { actor.seats() } else { 0 };
        let file = any(actor, tree::files(shot, seats));
        let call = match (file, lengths.get(&file)) {
            _ if actor.one_in(3) => Call::Stat(file),
            (File::Log(..), Some(&known)) => {
                Call::Tail(file, known - actor.rng.u64(..=known.min(3)))
            }
            (File::Log(..), None) => Call::Stat(file),
            _ => Call::Read(file, any(actor, WATCHED_SLOTS)),
        };
        if let Reply::Attributes { size, .. } = actor.call(call) {
            lengths.insert(file, size / RECORD as u64);
        }
    }
}

fn make_frames(actor: &mut Actor) {
    let mut living = Vec::new();
    while actor.pause(20) {
        if living.len() < 6 {
            let frame = actor.new_stamp();
            let file = File::Frame(frame);
            if actor.did(Call::Open(file)) {
                let fine = actor.did(Call::Fill(frame))
                    && (!actor.one_in(4) || actor.did(Call::Backdate(frame)))
                    && (!actor.one_in(2) || actor.did(Call::Sync(file)));
                if actor.did(Call::Close(file)) && fine {
                    living.push(Living { frame, step: 1 });
                }
            }
        } else {
            advance_one(actor, &mut living);
        }
    }
}

/// A frame, and the next step of its life.
pub struct Living {
    pub frame: Stamp,
    pub step: u8,
}

pub fn advance_one(actor: &mut Actor, living: &mut Vec<Living>) {
    let Living { frame, step } = living.swap_remove(actor.rng.usize(..living.len()));
    if actor.did(Call::Advance(frame, step)) && usize::from(step) + 1 < LIFE.len() {
        living.push(Living { frame, step: step + 1 });
    }
}

/// Follows a frame from name to name, in both directions, hoping to catch a rename half done.
fn watch_frames(actor: &mut Actor) {
    while actor.pause(10) {
        let shot = any_shot(actor);
        let Reply::Names(names) = actor.call(Call::List(shot)) else { continue };
        let Some(name) = actor.rng.choice(names) else { continue };
        let next = FrameName(name.0, (name.1 + 1) % NAMES_PER_FRAME);
        actor.call(Call::Fetch(name));
        for _ in 0..10 {
            actor.call(Call::Probe(name));
            actor.call(Call::Probe(next));
            actor.pause(2);
        }
        actor.call(Call::Fetch(next));
    }
}

fn publish(actor: &mut Actor) {
    while actor.pause(100) {
        let shot = busy_shot(actor);
        let key = any(actor, tree::keys(shot));
        actor.call(Call::Put(key));
    }
}

fn read_published(actor: &mut Actor) {
    while actor.pause(4) {
        let shot = any_shot(actor);
        let key = any(actor, tree::keys(shot));
        actor.call(Call::Get(key));
    }
}

fn compete(actor: &mut Actor) {
    while actor.pause(30) {
        let shot = busy_shot(actor);
        if actor.did(Call::Lock(shot)) {
            actor.pause(60);
            actor.call(Call::Unlock(shot));
        }
        actor.call(Call::Claim(now() / (SECOND / 10)));
        actor.call(Call::Tangle);
    }
}

fn wait_for_locks(actor: &mut Actor) {
    while actor.pause(500) {
        let shot = busy_shot(actor);
        if actor.did(Call::AwaitLock(shot)) {
            actor.pause(60);
            actor.call(Call::Unlock(shot));
        }
    }
}

/// Clients fill a directory each second, alone or together.
fn unpack(actor: &mut Actor) {
    while let Some(batch) = await_period(actor, SECOND) {
        if actor.one_in(2) {
            continue;
        }
        for number in 0..SPOTS_PER_BATCH {
            let planted = actor.did(Call::Plant(Spot(batch, number)));
            if planted && actor.one_in(8) {
                actor.call(Call::SyncDir(batch));
            }
            actor.pause(120);
        }
    }
}

/// Seldom the newest directory, so that its makers have it to themselves.
fn visit_batches(actor: &mut Actor) {
    while actor.pause(200) {
        let age = if actor.one_in(20) { 0 } else { actor.rng.u64(1..40) };
        let spot = Spot(now() / SECOND - age, actor.rng.u8(..SPOTS_PER_BATCH));
        let call = match actor.rng.u8(..6) {
            0 if age < 4 => Call::Plant(spot),
            1 if age == 0 => Call::Plant(spot),
            2 | 3 => Call::Survey(spot.0),
            _ => Call::Look(spot),
        };
        actor.call(call);
    }
}

/// One client makes a directory. In the next period some fill it while the others remove it.
fn contest_nests(actor: &mut Actor) {
    while let Some(nest) = await_period(actor, SECOND / 4) {
        let settles = actor.one_in(u32::from(actor.seats()));
        if !settles {
            actor.pause(3);
        }
        actor.call(if settles { Call::Settle(nest - 1) } else { Call::Raze(nest - 1) });
        if nest % u64::from(actor.seats()) == u64::from(actor.seat()) {
            actor.call(Call::Dig(nest));
        }
    }
}

/// Lists a directory while it grows, splits and churns.
fn crowd(actor: &mut Actor) {
    let mut mine = VecDeque::new();
    while actor.pause(150) {
        if actor.one_in(40) {
            actor.call(Call::Roll);
        } else if mine.len() > 400 {
            actor.call(Call::Jostle(mine.pop_front().expect("it is not empty"), false));
        } else {
            let name = actor.new_stamp();
            mine.extend(actor.did(Call::Jostle(name, true)).then_some(name));
        }
    }
}

/// A frame is unlinked within a second or so. These are first read some 20 s later.
fn hold_unlinked_frames(actor: &mut Actor) {
    let mut held = Vec::<FrameName>::new();
    while actor.pause(500) {
        if held.len() == 80 {
            let name = held.swap_remove(actor.rng.usize(..held.len()));
            actor.call(Call::Reread(name));
        }
        let shot = any_shot(actor);
        let Reply::Names(names) = actor.call(Call::List(shot)) else { continue };
        let Some(name) = actor.rng.choice(names).filter(|name| !held.contains(name)) else {
            continue;
        };
        held.extend(actor.did(Call::Grip(name)).then_some(name));
    }
    for name in held {
        actor.call(Call::Reread(name));
    }
}

fn append_together(actor: &mut Actor) {
    while await_period(actor, 7 * SECOND).is_some() {
        if actor.rng.bool() {
            write(actor, File::Scroll, 2, 1);
        }
    }
}

fn store_through_mapping(actor: &mut Actor) {
    while actor.pause(300) {
        write(actor, tree::mapped(actor.seat()), 20, 20);
    }
}

/// Never its own, where a store shows before it has gone anywhere.
fn read_mappings(actor: &mut Actor) {
    while actor.pause(20) {
        let (seat, slot) = (actor.rng.u8(..actor.seats()), any(actor, WATCHED_SLOTS));
        let file = tree::mapped(seat);
        // Half are only ever mapped, since a `read` may refresh the pages.
        let call = if seat % 2 == actor.seat() % 2 {
            Call::Read(file, slot)
        } else {
            Call::Peek(file, slot)
        };
        if seat != actor.seat() {
            actor.call(call);
        }
    }
}

fn write_roundabout(actor: &mut Actor) {
    actor.roundabout = true;
    while actor.pause(1000) {
        let file = File::Cut(busy_shot(actor));
        write(actor, file, 4, 2);
        if actor.has_open(file) {
            actor.call(Call::Punch(file));
            actor.call(Call::Close(file));
        }
    }
}

/// It sends only files that [`read_mappings`] does not map, whose pages it must not refresh.
fn read_roundabout(actor: &mut Actor) {
    actor.roundabout = true;
    while actor.pause(100) {
        let (shot, seat) = (busy_shot(actor), actor.rng.u8(..actor.seats()));
        let slot = any(actor, WATCHED_SLOTS);
        let call = if actor.one_in(200) {
            Call::Roll
        } else if seat % 2 == actor.seat() % 2 && seat != actor.seat() {
            Call::Peek(tree::mapped(seat), slot)
        } else {
            let files = [File::Cut(shot), File::Cells(shot, None), File::Cells(shot, Some(seat))];
            Call::Read(any(actor, files), slot)
        };
        actor.call(call);
    }
}

fn share_locks(actor: &mut Actor) {
    // All at once, so that they do share.
    while await_period(actor, SECOND).is_some() {
        let shot = busy_shot(actor);
        if actor.did(Call::Share(shot)) {
            actor.pause(60);
            actor.call(Call::Unlock(shot));
        }
    }
}

/// As a program uses a temporary file: each for some 20 s, or until a call on it fails.
fn use_orphans(actor: &mut Actor) {
    while actor.pause(1000) {
        let file = File::Orphan(actor.new_stamp());
        write(actor, file, 3, 40);
        while actor.has_open(file) && actor.pause(1000) {
            let slot = any(actor, WATCHED_SLOTS);
            actor.call(Call::Read(file, slot));
            write(actor, file, 3, 40);
        }
    }
}

fn read_assets(actor: &mut Actor) {
    while actor.pause(20) {
        let shot = any_shot(actor);
        actor.call(Call::ReadAsset(shot));
        if actor.one_in(20) {
            actor.call(Call::Inode(shot));
        }
    }
}

fn sync_everything(actor: &mut Actor) {
    while actor.pause(2000) {
        actor.call(Call::SyncAll);
        if actor.cheats() {
            let shot = any_shot(actor);
            actor.call(Call::Overrun(shot));
        }
    }
}

/// The first may only report an earlier loss.
pub fn finish(actor: &mut Actor) {
    if !actor.did(Call::SyncAll) {
        actor.call(Call::SyncAll);
    }
}

pub fn audit(actor: &mut Actor) {
    for shot in tree::shots() {
        for file in tree::files(shot, actor.seats()) {
            actor.call(Call::Stat(file));
            if matches!(file, File::Log(..)) {
                actor.call(Call::Tail(file, 0));
            } else {
                for slot in WATCHED_SLOTS {
                    actor.call(Call::Read(file, slot));
                }
            }
        }
        for key in tree::keys(shot) {
            actor.call(Call::Get(key));
        }
        if let Reply::Names(names) = actor.call(Call::List(shot)) {
            for name in names {
                actor.call(Call::Fetch(name));
            }
        }
        actor.call(Call::ReadAsset(shot));
    }
    for (seat, slot) in (0..actor.seats()).flat_map(|seat| WATCHED_SLOTS.map(|slot| (seat, slot))) {
        actor.call(Call::Read(tree::mapped(seat), slot));
    }
    let batches = tree::shots().flat_map(|shot| actor.find(&tree::in_shot(shot, "batches")));
    let batches: Vec<u64> = batches.filter_map(|name| name.parse().ok()).collect();
    for batch in *batches.iter().min().unwrap_or(&1)..=*batches.iter().max().unwrap_or(&0) {
        if let Reply::Records(spots) = actor.call(Call::Survey(batch)) {
            for spot in spots {
                actor.call(Call::Look(Spot(batch, spot.0 as u8)));
            }
        }
    }
    actor.call(Call::Tail(File::Scroll, 0));
    actor.call(Call::Roll);
    actor.call(Call::Census);
}
