//! Threads that read and write by every means that Linux has, on files that all clients share.

use std::collections::HashMap;

use super::actor::Actor;
use super::roles::{Living, advance_one, any, any_shot, busy_shot, write};
use super::tree::{self, WATCHED_SLOTS};
use crate::history::{Call, File, Means, Reply, Trial, VARIED};

pub const ROLES: [fn(&mut Actor); 5] =
    [write_by_any_means, read_by_any_means, misfire, run_trials, copy_frames];

/// Only these can append.
const ASYNCHRONOUS: [Means; 2] = [Means::IoUring, Means::Libaio];
const ALL: [Means; 5] =
    [Means::IoUring, Means::Libaio, Means::CopyFileRange, Means::Splice, Means::Sendfile];

fn choose(actor: &mut Actor, among: &[Means]) {
    if actor.is_mount() {
        actor.means = any(actor, among.iter().copied());
    }
}

fn write_by_any_means(actor: &mut Actor) {
    while actor.pause(400) {
        let shot = busy_shot(actor);
        let file = any(actor, tree::varied(shot));
        actor.roundabout = actor.one_in(3);
        loop {
            choose(actor, if let File::Log(..) = file { &ASYNCHRONOUS } else { &ALL });
            write(actor, file, 3, 3);
            if !actor.has_open(file) || !actor.pause(30) {
                break;
            }
        }
    }
}

/// It never asks for a size, since that would tell the kernel where a log now ends.
fn read_by_any_means(actor: &mut Actor) {
    let mut lengths = HashMap::<File, u64>::new();
    while actor.pause(40) {
        let shot = any_shot(actor);
        let file = any(actor, tree::varied(shot));
        actor.roundabout = actor.one_in(3);
        choose(actor, &ALL);
        let from = lengths.get(&file).map_or(0, |known| known.saturating_sub(1));
        let call = match file {
            File::Log(..) => Call::Tail(file, from),
            _ => Call::Read(file, any(actor, WATCHED_SLOTS)),
        };
        if let Reply::Records(records) = actor.call(call) {
            lengths.insert(file, from + records.len() as u64);
        }
    }
}

/// When an asynchronous write fails, the kernel truncates the file to the size that it remembers.
fn misfire(actor: &mut Actor) {
    while actor.is_mount() && actor.pause(2000) {
        let file = File::Log(busy_shot(actor), Some(VARIED));
        choose(actor, &ASYNCHRONOUS);
        actor.call(Call::Misfire(file));
    }
}

fn run_trials(actor: &mut Actor) {
    use Trial::{Blocks, HugeOffsets, LongAppend, WriteUnderMapping};
    while actor.pause(4000) {
        let trial = any(actor, [Blocks, Blocks, HugeOffsets, WriteUnderMapping, LongAppend]);
        if actor.is_mount() || trial == HugeOffsets {
            actor.call(Call::Try(trial));
        }
    }
}

/// Each frame outlives the file that it was copied from, often by more than a write lease.
fn copy_frames(actor: &mut Actor) {
    let mut living = Vec::new();
    while actor.is_mount() && !actor.options().without_copies && actor.pause(1500) {
        if living.len() < 3 {
            let mut stamps = std::iter::repeat_with(|| actor.new_stamp());
            let frame =
                stamps.find(|&it| tree::frame_len(it) >= tree::LARGE).expect("it is endless");
            actor.means = Means::CopyFileRange;
            let is_open = actor.did(Call::Open(File::Frame(frame)));
            let is_copied = is_open && actor.did(Call::Fill(frame));
            actor.means = Means::Plain;
            if is_open && actor.did(Call::Close(File::Frame(frame))) && is_copied {
                living.push(Living { frame, step: 1 });
            }
        } else {
            advance_one(actor, &mut living);
        }
    }
}

pub fn audit(actor: &mut Actor) {
    for [cells, log] in tree::shots().map(tree::varied) {
        actor.call(Call::Tail(log, 0));
        for slot in WATCHED_SLOTS {
            actor.call(Call::Read(cells, slot));
        }
    }
}
