//! Loads of extreme size, which a client runs when a fault asks it to. They excuse nothing, so all
//! other calls are bystanders, and are held to the usual bound.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::actor::Actor;
use super::roles::{await_period, write};
use super::tree::{BALLAST, BURSTS, HOARDS};
use crate::history::{Call, File, SECOND, Seat, Trial};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Extreme {
    /// Files of this many extents.
    Fragments(u32),
    DeepRename,
    /// Large appends to many files at once, three times.
    Bursts,
    /// Writes many files and keeps them open, so as to die with them.
    Hoard,
    /// Writes all of those files at once, each from a thread of its own.
    ClaimHoard,
    /// Writes one file until the store is full.
    Ballast,
    /// Removes that file, and then tries until it can write and sync another.
    Jettison,
    /// Reads the relic for this many seconds.
    WatchRelic(u64),
}

impl Extreme {
    /// The file that names what is asked of a seat. Its client removes it when that is done.
    pub fn request(history: &Path, seat: Seat) -> PathBuf {
        history.join(format!("extreme-{seat}"))
    }
}

pub fn obey(actor: &mut Actor) {
    let request = Extreme::request(&actor.options().history, actor.seat());
    while actor.pause(200) {
        let text = std::fs::read(&request).unwrap_or_default();
        let Ok(extreme) = serde_json::from_slice(&text) else { continue };
        match extreme {
            Extreme::Fragments(extents) => _ = actor.call(Call::Try(Trial::Fragments(extents))),
            Extreme::DeepRename => {
                _ = actor.did(Call::Try(Trial::Descend)) && actor.did(Call::Try(Trial::Hoist))
            }
            Extreme::Bursts => all_at_once(actor, BURSTS, |actor, number| {
                for _ in 0..3 {
                    await_period(actor, 3 * SECOND);
                    write(actor, File::Burst(number), 1, u32::MAX);
                }
            }),
            Extreme::Hoard => {
                for number in (0..HOARDS).chain(0..HOARDS) {
                    write(actor, File::Hoard(number), u32::MAX, u32::MAX);
                }
            }
            Extreme::ClaimHoard => {
                all_at_once(actor, HOARDS, |actor, number| write(actor, File::Hoard(number), 1, 1))
            }
            Extreme::Ballast => _ = actor.call(Call::Try(Trial::Ballast)),
            Extreme::Jettison => {
                actor.call(Call::Discard(BALLAST));
                while !actor.did(Call::Try(Trial::LongAppend)) && actor.pause(1000) {}
            }
            Extreme::WatchRelic(seconds) => {
                for _ in 0..seconds * 5 {
                    actor.call(Call::ReadRelic);
                    actor.pause(400);
                }
            }
        }
        std::fs::remove_file(&request).expect("the request is ours to remove");
    }
}

fn all_at_once(actor: &Actor, count: u8, role: impl Fn(&mut Actor, u8) + Sync) {
    let (colleague, role) = (&actor.colleagues(), &role);
    std::thread::scope(|threads| {
        for number in 0..count {
            threads.spawn(move || colleague(number).play(|actor| role(actor, number)));
        }
    });
}

pub fn audit(actor: &mut Actor) {
    for number in 0..BURSTS {
        actor.call(Call::Tail(File::Burst(number), 0));
    }
    for number in 0..HOARDS {
        for slot in super::tree::WATCHED_SLOTS {
            actor.call(Call::Read(File::Hoard(number), slot));
        }
    }
    actor.call(Call::ReadRelic);
}
