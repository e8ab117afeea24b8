//! Reads the snapshots of the volume, again and again, through a mount's `.snapshot`.

use std::io;

use super::actor::{self, Actor, if_there, read_to_end};
use super::tree::{self, RECORD, SLOT, WATCHED_SLOTS};
use super::{Access, FileSystem};
use crate::history::{Call, File, Reply, Snapshot, Stamp};

/// How many records are read at the end of each log.
const TAIL: u64 = 20;

/// Mostly the newest, so that each is read. The others show whether one has changed since.
pub fn revisit(actor: &mut Actor) {
    while can_see_them(actor) && actor.pause(1000) {
        let all = list(actor);
        let chosen = if actor.one_in(3) { actor.rng.choice(all) } else { all.into_iter().max() };
        if let Some(snapshot) = chosen {
            survey(actor, snapshot, 8);
        }
    }
}

pub fn audit(actor: &mut Actor) {
    if can_see_them(actor) {
        list(actor).into_iter().for_each(|snapshot| _ = survey(actor, snapshot, 0));
    }
}

fn can_see_them(actor: &Actor) -> bool {
    actor.is_mount() && actor.options().volume.is_some()
}

fn list(actor: &mut Actor) -> Vec<Snapshot> {
    let Reply::Records(all) = actor.call(Call::Snapshots) else { return Vec::new() };
    all.into_iter().map(Stamp::serial).collect()
}

/// Asks the same questions each time, and gives up at the first that fails.
fn survey(actor: &mut Actor, snapshot: Snapshot, pause: u64) -> Option<()> {
    let seats = actor.seats();
    let mut ask = |call| {
        let reply = actor.pause(pause).then(|| actor.call(Call::At(snapshot, Box::new(call))));
        reply.filter(|reply| !matches!(reply, Reply::Failed(_)))
    };
    ask(Call::Census)?;
    for shot in tree::shots() {
        if let Reply::Names(names) = ask(Call::List(shot))? {
            names.into_iter().try_for_each(|name| ask(Call::Fetch(name)).map(drop))?;
        }
    }
    for shot in tree::shots() {
        ask(Call::ReadAsset(shot))?;
        tree::keys(shot).into_iter().try_for_each(|key| ask(Call::Get(key)).map(drop))?;
        for file in tree::files(shot, seats) {
            let Reply::Attributes { size, .. } = ask(Call::Stat(file))? else { continue };
            if let File::Log(..) = file {
                ask(Call::Tail(file, (size / RECORD as u64).saturating_sub(TAIL)))?;
            } else {
                WATCHED_SLOTS.iter().try_for_each(|&slot| ask(Call::Read(file, slot)).map(drop))?;
            }
        }
    }
    Some(())
}

pub fn names(fs: &dyn FileSystem) -> io::Result<Reply> {
    let number = |name: String| name.parse().map_or(Stamp::GARBAGE, Stamp);
    Ok(Reply::Records(fs.list(tree::SNAPSHOTS_PATH)?.into_iter().map(number).collect()))
}

pub fn read(fs: &dyn FileSystem, snapshot: Snapshot, call: &Call) -> io::Result<Reply> {
    let top = tree::snapshot_path(snapshot);
    let open = |path: String| fs.open(&format!("{top}{path}"), Access::Read);
    match *call {
        Call::Stat(file) => {
            let stat = fs.stat(&format!("{top}{}", file.path()))?;
            Ok(Reply::Attributes { size: stat.size, mtime: stat.mtime })
        }
        Call::Read(file, slot) => {
            let bytes = open(file.path())?.read(u64::from(slot) * SLOT as u64, SLOT)?;
            Ok(actor::cell(&bytes, slot))
        }
        Call::Tail(file, from) => {
            let bytes = read_to_end(&*open(file.path())?, from * RECORD as u64)?;
            Ok(actor::records(&bytes, RECORD))
        }
        Call::Fetch(name) => {
            if_there(open(name.path()), |frame| actor::read_frame(&*frame, name, &|| ()))
        }
        _ => actor::look_under(fs, &top, call),
    }
}
