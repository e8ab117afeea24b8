//! What each thread of a client does. They are apart so that one blocked call stops no other kind.

use std::collections::HashMap;

use super::actor::Actor;
use super::tree::{self, RECORD, SHOTS, WATCHED_SLOTS};
use crate::history::{
    Call, File, FrameName, LIFE, NAMES_PER_FRAME, Reply, SECOND, Shot, Stamp, now,
};

pub const ROLES: [fn(&mut Actor); 12] = [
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
];

fn any_shot(actor: &mut Actor) -> Shot {
    actor.rng.u8(..SHOTS.len() as u8)
}

/// Shared things are written in two shots at a time, which change every few seconds. A file that
/// was always contended would never be cached, and so could never be stale.
fn busy_shot(actor: &mut Actor) -> Shot {
    ((now() / (4 * SECOND) + 3 * actor.rng.u64(..2)) % SHOTS.len() as u64) as Shot
}

fn any<T>(actor: &mut Actor, choices: impl IntoIterator<Item = T>) -> T {
    let choices: Vec<T> = choices.into_iter().collect();
    actor.rng.choice(choices).expect("there are choices")
}

/// One write, then a sync and a close, each once in so many times.
fn write(actor: &mut Actor, file: File, sync: u32, close: u32) {
    if !actor.has_open(file) && !actor.did(Call::Open(file)) {
        return;
    }
    let slot = any(actor, WATCHED_SLOTS);
    let call = match file {
        File::Log(..) => Call::Append(file),
        File::Cut(_) if actor.one_in(4) => Call::Truncate(file),
        _ if actor.one_in(20) => Call::Write(file, 0..WATCHED_SLOTS[2] + 1),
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
    let mut living: Vec<(Stamp, u8)> = Vec::new();
    while actor.pause(20) {
        if living.len() < 6 {
            let frame = actor.new_stamp();
            let file = File::Frame(frame);
            if actor.did(Call::Open(file)) {
                let fine = actor.did(Call::Fill(frame))
                    && (!actor.one_in(4) || actor.did(Call::Backdate(frame)))
                    && (!actor.one_in(2) || actor.did(Call::Sync(file)));
                if actor.did(Call::Close(file)) && fine {
                    living.push((frame, 1));
                }
            }
        } else {
            let (frame, step) = living.swap_remove(actor.rng.usize(..living.len()));
            if actor.did(Call::Advance(frame, step)) && usize::from(step) + 1 < LIFE.len() {
                living.push((frame, step + 1));
            }
        }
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

fn read_assets(actor: &mut Actor) {
    while actor.pause(20) {
        let shot = any_shot(actor);
        actor.call(Call::ReadAsset(shot));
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
    actor.call(Call::Census);
}
