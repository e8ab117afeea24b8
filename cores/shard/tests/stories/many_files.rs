//! Packed pages, and heads that are created whole.

use std::time::Duration;

use baton_protocol::bulk::WholeFile;
use baton_protocol::*;
use baton_shard::Limits;

use crate::stage::*;

const SECOND: Duration = Duration::from_secs(1);

/// No page stays in the cache, and a few dirty keys make write-back hurry.
fn hurried(level: Level, head_counts: usize) -> Stage {
    let (dirty_age, dirty_bytes) = (SECOND / 10, 8000);
    let limits = Limits { cache_bytes: 0, log_records: 10, ..Limits::default() };
    let mut stage = Stage::with(Limits { dirty_age, dirty_bytes, head_counts, ..limits });
    stage.raise_level(A, level);
    stage
}

/// Makes a directory of so many frames that it is written back in a hurry.
fn shot(stage: &mut Stage, called: &str) -> (Entry, Vec<(String, Entry)>) {
    let shot = stage.make(A, Id::ROOT, called, Kind::Directory);
    let names = (0..20).map(|number| format!("{called}_lighting_v003.{number:04}.exr"));
    let frames = names.map(|name| (name.clone(), stage.make(A, shot.id, &name, Kind::File)));
    let frames = frames.collect();
    stage.pass(SECOND);
    (shot, frames)
}

fn restart(stage: &mut Stage, at: usize) -> usize {
    stage.paused = vec![A, B];
    let successors = [0, 1].map(|shard| stage.start(ShardId(shard)));
    stage.pass(3 * SECOND);
    successors[at]
}

#[test]
fn a_new_directory_is_one_small_object_but_only_from_level_15_on() {
    for (level, anchors, bytes) in [(Level::L14, 1, 100..200), (Level::L15, 0, 1..20)] {
        let mut stage = hurried(level, 0);
        let (Entry { id, .. }, frames) = shot(&mut stage, "sh010");
        assert_eq!(stage.keys(&format!("anchor/{id}")), anchors);
        assert!(bytes.contains(&(stage.store[&format!("dir/{id}")].0.len() / frames.len())));
        let at = restart(&mut stage, A);
        assert_eq!(stage.names(at, id), Vec::from_iter(frames.into_iter().map(|it| it.0)));
    }
}

#[test]
fn a_whole_head_that_lands_late_brings_no_removed_directory_back() {
    for (at, is_restarted) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut stage = hurried(Level::L15, 100);
        let (shot, frames) = shot(&mut stage, "sh010");
        let key = format!("dir/{}", shot.id);
        let created = stage.store[&key].clone();
        stage.hand_over(shot.id, A, at);
        // The dead home stays where it is.
        stage.losing = Some("offer");
        let names = frames.iter().map(|(called, entry)| (at, shot.id, &**called, *entry));
        for (at, dir, called, entry) in names.chain([(A, Id::ROOT, "sh010", shot)]) {
            let unlink = Op::Unlink { dir, name: name(called), entry, grounds: None };
            stage.call_once(at, unlink).outcome.unwrap();
        }
        stage.pass(2 * LEASES.write);
        assert_eq!(stage.store.insert(key, created), None);

        let at = if is_restarted { restart(&mut stage, at) } else { at };
        for id in [shot.id, frames[3].1.id] {
            assert_eq!(stage.inode(at, id), Err(Error::Stale));
        }
    }
}

#[test]
fn a_head_that_goes_back_to_its_creation_is_an_error_until_it_is_accepted() {
    for head_counts in [0, 100] {
        let mut stage = hurried(Level::L15, head_counts);
        let (Entry { id, .. }, frames) = shot(&mut stage, "sh010");
        let (head, anchor) = (format!("dir/{id}"), format!("anchor/{id}"));
        let created = stage.store[&head].clone();
        let later = stage.make(A, id, "later", Kind::File).id;
        stage.pass(20 * SECOND);
        stage.store.insert(head, created);
        stage.store.remove(&anchor).unwrap();
        let at = restart(&mut stage, A);
        assert_eq!(stage.inode(at, later), Err(Error::Corrupt));

        stage.call_once(at, Op::AcceptOlderHead { dir: id }).outcome.unwrap();
        assert_eq!(stage.names(at, id).len(), frames.len());
    }
}

#[test]
fn a_whole_head_outlives_a_birthplace_that_has_forgotten_it() {
    let mut stage = hurried(Level::L15, 0);
    let older = stage.store["dir/i"].clone();
    let (_, frames) = shot(&mut stage, "sh010");
    stage.pass(3 * SECOND);
    stage.store.insert("dir/i".into(), older);
    stage.call_once(A, Op::AcceptOlderHead { dir: Id::ROOT }).outcome.unwrap();
    assert_eq!(stage.inode(A, frames[0].1.id).unwrap().nlink, 1);
}

#[test]
fn a_batch_of_creates_is_packed_in_the_log_and_replayed_from_it() {
    for (level, bytes) in [(Level::L14, 80..200), (Level::L15, 1..20)] {
        let mut stage = Stage::new();
        stage.raise_level(A, level);
        let names =
            Vec::from_iter((0..100).map(|number| format!("sh010_lighting_v003.{number:04}.exr")));
        let (atime, mtime) = (Timestamp(1 << 60), Timestamp(1 << 60));
        let file = |it: &String| WholeFile {
            name: name(it),
            new: NewInode::default(),
            atime,
            mtime,
            data: "".into(),
        };
        let files = names.iter().map(file).collect();
        stage.call_once(A, Op::CreateMany { dir: Id::ROOT, files }).outcome.unwrap();
        let records = stage.store.iter().filter(|(key, _)| key.starts_with("log/0/"));
        assert!(bytes.contains(&(records.map(|(_, it)| it.0.len()).max().unwrap() / 100)));
        let at = restart(&mut stage, A);
        assert_eq!(stage.names(at, Id::ROOT), names);
    }
}
