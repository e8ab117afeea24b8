//! Which paths a call looks up and changes.

use crate::history::{Call, File, FrameName, History, Key, LIFE, Op, Trial};
use crate::load::tree::{self, in_shot};

/// What a call may touch. Where it chooses by chance, that is every choice.
#[derive(Default)]
pub struct Footprint {
    /// The paths that it only looks up. A directory that it lists ends in a slash.
    walks: Vec<String>,
    changes: Vec<String>,
    renames_across: bool,
}

impl Footprint {
    pub fn of(op: &Op, history: &History) -> Footprint {
        use Call::*;
        let walks = |walks| Footprint { walks, ..Footprint::default() };
        let changes = |changes| Footprint { changes, ..Footprint::default() };
        let renames = |paths| Footprint { renames_across: true, ..changes(paths) };
        let drafts = || tree::shots().map(|shot| in_shot(shot, "drafts/any"));
        let knots = || tree::KNOTS.iter().flat_map(|&(rest, inside)| [rest.into(), inside.into()]);
        match op.call {
            _ if history.pathless.contains(&op.stamp) => Footprint::default(),
            Open(file @ (File::Frame(_) | File::Orphan(_) | File::Draft(_))) => {
                changes(vec![file.path()])
            }
            Put(key @ Key::Saved(_)) => renames(vec![File::Draft(op.stamp).path(), key.path()]),
            Stock(name) | Discard(name) => changes(vec![tree::spare_path(name)]),
            Try(Trial::Hoist) => renames(Vec::new()),
            Try(trial) => walks(vec![tree::trial_path(trial, op.stamp)]),
            ReadRelic => walks(vec![tree::RELIC.into()]),
            TruncatePath(file) | Misfire(file) => walks(vec![file.path()]),
            Store(_) | Chown(_) | Chmod(_) => Footprint::default(),
            Put(key @ (Key::Published(_) | Key::Link(_))) => {
                renames(drafts().chain([key.path()]).collect())
            }
            Advance(frame, step) => {
                let (name, step) = (|hop| FrameName(frame, hop), &LIFE[usize::from(step)]);
                let changed = step.removes.iter().chain(&step.adds).map(|&hop| name(hop));
                let changed: Vec<_> = changed.collect();
                let linked = step.adds.and_then(|hop| hop.checked_sub(1));
                Footprint {
                    walks: linked.map(|hop| name(hop).path()).into_iter().collect(),
                    renames_across: changed.iter().any(|name| name.shot() != changed[0].shot()),
                    changes: changed.into_iter().map(FrameName::path).collect(),
                }
            }
            // In one step it renames nothing, though it may link a file of any shot.
            Claim(name) if !op.in_doubt() && !history.steps.contains_key(&op.stamp) => Footprint {
                walks: tree::shots().map(|shot| in_shot(shot, "linked")).collect(),
                ..changes(vec![tree::claim_path(name)])
            },
            Claim(name) => renames(drafts().chain([tree::claim_path(name)]).collect()),
            Plant(spot) => changes(vec![tree::batch_path(spot.0), spot.path()]),
            Dig(nest) => renames(vec![tree::nest_draft(nest), tree::nest_path(nest)]),
            Settle(nest) => changes(vec![tree::nest_path(nest) + "/any"]),
            Raze(nest) => changes(vec![tree::nest_path(nest), tree::nest_path(nest) + "/any"]),
            Jostle(name, _) => changes(vec![tree::in_crowd("passing", name.0)]),
            Tangle => renames(knots().collect()),

            Read(File::Orphan(_), _) | Punch(_) => Footprint::default(),
            Open(file) | Read(file, _) | Peek(file, _) | Tail(file, _) | Stat(file) => {
                walks(vec![file.path()])
            }
            Put(key) | Get(key) => walks(vec![key.path()]),
            Probe(name) | Fetch(name) | Grip(name) => walks(vec![name.path()]),
            List(shot) => walks(vec![in_shot(shot, "frames/")]),
            Look(spot) => walks(vec![spot.path()]),
            Survey(batch) | SyncDir(batch) => walks(vec![tree::batch_path(batch) + "/"]),
            Roll => walks(vec![format!("{}/", tree::CROWD_PATH)]),
            Inode(shot) | ReadAsset(shot) | Overrun(shot) => walks(vec![in_shot(shot, "any")]),
            Lock(lock) | AwaitLock(lock) | Share(lock) => walks(vec![tree::lock_path(lock)]),
            Snapshots | At(..) => walks(vec![tree::SNAPSHOTS_PATH.into()]),
            Census => walks(knots().collect()),

            Close(_) | Write(..) | Append(_) | Truncate(_) | Fill(_) | Backdate(_) | Sync(_)
            | SyncAll | Reread(_) | Unlock(_) => Footprint::default(),
            Start(_) | Commit(_) | KilledCommit(_) | Verify(_) | Run(_) => Footprint::default(),
        }
    }

    pub fn has_path(&self) -> bool {
        self.renames_across || !self.walks.is_empty() || !self.changes.is_empty()
    }

    /// The paths that it looks up. A directory that it lists ends in a slash.
    pub fn walks(&self) -> impl Iterator<Item = &str> {
        self.walks.iter().map(String::as_str)
    }

    pub fn waits_for(&self, other: &Footprint) -> bool {
        let mut locked = other.changes.iter().map(|path| directory(path));
        let paths = || self.walks.iter().chain(&self.changes);
        self.renames_across && other.renames_across
            || locked.any(|dir| paths().any(|path| path.starts_with(dir)))
    }
}

/// The names that the call may make or remove, and the file whose bytes or attributes it may change.
pub fn changed_paths(op: &Op, history: &History) -> Vec<String> {
    let mut paths = Footprint::of(op, history).changes;
    paths.extend(match op.call {
        Call::Put(key) => Some(key.path()),
        Call::Open(_) | Call::Close(_) | Call::Sync(_) => None,
        _ => op.call.writes().map(File::path),
    });
    paths
}

/// With its last slash.
pub fn directory(path: &str) -> &str {
    path.trim_end_matches(|c| c != '/')
}
