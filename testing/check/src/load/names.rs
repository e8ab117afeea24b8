//! The calls that race for names, each made of a few file operations.

use std::collections::HashSet;
use std::io::{self, ErrorKind};

use fastrand::Rng;

use super::actor::{if_there, read_to_end};
use super::tree::{self, BACKDATE, CROWD_PATH, in_shot, nest_path, stamped};
use super::{Access, FileSystem, Handle, Rename};
use crate::history::{Batch, Bid, File, Key, Publication, Reply, Spot, Stamp};

/// Called between two changes, since each has a bound of its own.
type Step<'a> = &'a dyn Fn();

fn won(made: io::Result<()>) -> io::Result<Reply> {
    match made {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(Reply::Taken),
        made => made.map(|()| Reply::Done),
    }
}

/// Gives a draft the name, unless that is taken.
fn promote(fs: &dyn FileSystem, draft: &str, path: &str, step: Step) -> io::Result<Reply> {
    step();
    let reply = won(fs.rename(draft, path, Rename::NoReplace))?;
    if reply == Reply::Taken {
        step();
        fs.unlink(draft)?;
    }
    Ok(reply)
}

pub fn claim(
    fs: &dyn FileSystem,
    name: u64,
    bid: Bid,
    stamp: Stamp,
    rng: &mut Rng,
    step: Step,
) -> io::Result<Reply> {
    let path = tree::claim_path(name);
    match bid {
        Bid::Mkdir => won(fs.mkdir(&path)),
        Bid::Create => won(fs.open(&path, Access::Create).map(drop)),
        Bid::Symlink => won(fs.symlink("-", &path)),
        Bid::Link => won(fs.link(&in_shot(rng.u8(..), "linked"), &path)),
        Bid::Rename => {
            let draft = in_shot(rng.u8(..), &format!("drafts/{}", stamp.0));
            fs.symlink("-", &draft)?;
            promote(fs, &draft, &path, step)
        }
    }
}

/// Gives a draft that was closed without a sync its public name.
pub fn publish(
    fs: &dyn FileSystem,
    how: Publication,
    stamp: Stamp,
    step: Step,
) -> io::Result<Reply> {
    let (draft, path) = (File::Draft(stamp).path(), Key::Saved(how).path());
    match how {
        Publication::Rename => {
            return fs.rename(&draft, &path, Rename::Replace).map(|()| Reply::Done);
        }
        Publication::Exchange => {
            let (one, other) = if fastrand::bool() { (&draft, &path) } else { (&path, &draft) };
            let exchanged = fs.rename(one, other, Rename::Exchange);
            step();
            match exchanged {
                // Nothing has been published yet.
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    return fs.rename(&draft, &path, Rename::Replace).map(|()| Reply::Done);
                }
                exchanged => exchanged?,
            }
        }
        Publication::Link => {
            let second = format!("{draft}-linked");
            fs.link(&draft, &second)?;
            step();
            if read_draft(&*fs.open(&second, Access::Read)?)? != stamp {
                return Ok(Reply::Wrong("a file was linked without its data".into()));
            }
            step();
            fs.rename(&second, &path, Rename::Replace)?;
            step();
        }
    }
    fs.unlink(&draft).map(|()| Reply::Done)
}

/// The stamp of a draft, if all of the draft is there.
pub fn read_draft(handle: &dyn Handle) -> io::Result<Stamp> {
    let bytes = read_to_end(handle, 0)?;
    let stamp = bytes.first_chunk().map(|first| Stamp(u64::from_le_bytes(*first)));
    Ok(stamp.filter(|&stamp| bytes == tree::draft_bytes(stamp)).unwrap_or(Stamp::GARBAGE))
}

/// Some travel inline, and some as blocks.
fn contents(stamp: Stamp) -> Vec<u8> {
    stamped(stamp, 0, if stamp.serial().is_multiple_of(8) { 20_000 } else { 100 })
}

pub fn plant(fs: &dyn FileSystem, spot: Spot, stamp: Stamp, step: Step) -> io::Result<Reply> {
    let unpack = |path: &str| {
        let file = fs.open(path, Access::Create)?;
        file.write(0, &contents(stamp))?;
        file.chown((stamp.client(), stamp.serial()))?;
        file.set_mtime(BACKDATE)?;
        file.close()
    };
    let dir = tree::batch_path(spot.0);
    if fs.stat(&dir).is_err() {
        won(fs.mkdir(&dir))?;
        step();
    }
    if spot.is_symlink() {
        won(fs.symlink(&stamp.0.to_string(), &spot.path()))
    } else if spot.is_renamed() {
        let draft = format!("{dir}/draft-{}", stamp.0);
        unpack(&draft)?;
        promote(fs, &draft, &spot.path(), step)
    } else {
        won(unpack(&spot.path()))
    }
}

pub fn look(fs: &dyn FileSystem, spot: Spot) -> io::Result<Reply> {
    if spot.is_symlink() {
        return if_there(fs.read_link(&spot.path()), |target| {
            Ok(Reply::Value(target.parse().map_or(Stamp::GARBAGE, Stamp)))
        });
    }
    if_there(fs.open(&spot.path(), Access::Read), |file| {
        let (bytes, stat) = (read_to_end(&*file, 0)?, file.stat()?);
        let Some(first) = bytes.first_chunk() else { return Ok(Reply::Done) };
        let stamp = Stamp(u64::from_le_bytes(*first));
        let finished = stat.owner == (stamp.client(), stamp.serial()) && stat.mtime == BACKDATE;
        Ok(match contents(stamp) {
            all if !all.starts_with(&bytes) => Reply::Value(Stamp::GARBAGE),
            all if all == bytes && finished => Reply::Value(stamp),
            _ => Reply::Done,
        })
    })
}

pub fn survey(fs: &dyn FileSystem, batch: Batch) -> io::Result<Reply> {
    if_there(fs.list(&tree::batch_path(batch)), |names| {
        Ok(Reply::Records(names.iter().filter_map(|name| name.parse().ok()).map(Stamp).collect()))
    })
}

/// Born elsewhere, so that removing it spans shards.
pub fn dig(fs: &dyn FileSystem, nest: u64, step: Step) -> io::Result<Reply> {
    let draft = tree::nest_draft(nest);
    fs.mkdir(&draft)?;
    step();
    fs.rename(&draft, &nest_path(nest), Rename::Replace).map(|()| Reply::Done)
}

pub fn settle(fs: &dyn FileSystem, nest: u64, stamp: Stamp) -> io::Result<Reply> {
    if_there(fs.symlink("-", &format!("{}/{}", nest_path(nest), stamp.0)), |()| Ok(Reply::Done))
}

pub fn raze(fs: &dyn FileSystem, nest: u64) -> io::Result<Reply> {
    match fs.rmdir(&nest_path(nest)) {
        Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(Reply::Taken),
        removed => if_there(removed, |()| Ok(Reply::Done)),
    }
}

pub fn roll(fs: &dyn FileSystem, in_parts: bool, step: &dyn Fn()) -> io::Result<Reply> {
    let names = if in_parts { fs.list_in_parts(CROWD_PATH, step) } else { fs.list(CROWD_PATH) }?;
    let twice = names.iter().collect::<HashSet<_>>().len() < names.len();
    let always = names.iter().filter(|name| name.starts_with("always")).count();
    Ok(Reply::Count(if twice { 0 } else { always as u32 }))
}
