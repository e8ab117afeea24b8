//! Holds the events of a volume against the calls that were made in it, and against each other.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_client::RenameMode;
use baton_client::events::{Report, Verb};
use baton_protocol::{Id, Name};

use crate::history::{Ask, Call, History, NEVER, Told};
use crate::world::true_time;

pub type Path = Vec<Name>;
pub type Verdict = Result<(), String>;

/// What each path leads to.
pub type Tree = BTreeMap<Path, Id>;

fn client_of(report: &Report) -> Option<usize> {
    report.actor.client.strip_prefix('c')?.parse().ok()
}

/// The verb and the name, if it changes names in the volume.
fn change_of(call: &Call, volume: Id) -> Option<(Verb, &Name)> {
    let (verb, dir, name) = match &call.ask {
        Ask::Create { dir, name, .. } => (Verb::Create, dir, name),
        Ask::Link { dir, name, .. } => (Verb::Link, dir, name),
        Ask::Remove { dir, name, .. } => (Verb::Remove, dir, name),
        Ask::Rename { to: (dir, name), mode: RenameMode::Exchange, .. } => {
            (Verb::Exchange, dir, name)
        }
        Ask::Rename { to: (dir, name), .. } => (Verb::Rename, dir, name),
        _ => return None,
    };
    (dir.volume() == Some(volume)).then_some((verb, name))
}

/// Each event of a name falls within a call of its own, and each call that has succeeded has one. It takes true clocks.
///
/// A rename between two names of one file succeeds without a change, so [`replay`] alone finds missing renames.
pub fn match_calls(history: &History, volume: Id, reports: &[Report]) -> Verdict {
    let mut calls =
        Vec::from_iter(history.calls.iter().filter(|it| change_of(it, volume).is_some()));
    calls.retain(|it| !matches!(it.told, Told::Failed(_)));
    for report in reports.iter().filter(|it| it.verb <= Verb::Exchange) {
        let (time, name) = (true_time(report.time), report.path.as_ref().and_then(|it| it.last()));
        let fits = |call: &Call| {
            change_of(call, volume) == name.map(|it| (report.verb, it))
                && client_of(report).is_none_or(|it| it == call.client)
                && (call.start..call.end).contains(&time)
        };
        let fitting = calls.iter().enumerate().filter(|(_, it)| fits(it));
        let (at, _) = fitting
            .min_by_key(|(_, it)| it.end)
            .ok_or(format!("an event is invented: {report:?}"))?;
        calls.swap_remove(at);
    }
    let missed = calls.iter().find(|it| it.succeeded() && !matches!(it.ask, Ask::Rename { .. }));
    missed.map_or(Ok(()), |call| Err(format!("an event is missing: {call}")))
}

/// No file is called written while a writer is in the middle of it, and each that was written has an event later.
/// Only an expiry, or a store that says no, excuses an `Abandon` in the place of that `Write`.
/// All clients must have closed their files, or expired.
pub fn match_writes(history: &History, volume: Id, reports: &[Report]) -> Verdict {
    let writes =
        history.calls.iter().filter(|it| matches!(it.ask, Ask::Write { .. } | Ask::Append { .. }));
    let mut by_handle = BTreeMap::<_, Vec<&Call>>::new();
    let is_ours = |call: &Call| call.ask.file().and_then(|it| it.volume()) == Some(volume);
    for call in writes.filter(|it| it.succeeded() && is_ours(it)) {
        by_handle.entry((call.client, call.ask.handle())).or_default().push(call);
    }
    for ((client, _), calls) in by_handle {
        let (file, last) = (calls[0].ask.file(), calls[calls.len() - 1]);
        let first_end = calls.iter().map(|it| it.end).min().unwrap_or(Duration::MAX);
        let ends = reports.iter().filter(|it| matches!(it.verb, Verb::Write | Verb::Abandon));
        let mut ends =
            ends.filter(|it| Some(it.id) == file && client_of(it).is_none_or(|it| it == client));
        let is_early = |it: &&Report| {
            it.verb == Verb::Write && (first_end..last.start).contains(&true_time(it.time))
        };
        if let Some(early) = ends.clone().find(is_early) {
            return Err(format!("a file is not finished: {early:?}, but {last}"));
        }
        let may_be_cut_short =
            history.may_have_expired(client, NEVER) || history.may_have_kept(calls[0].start..NEVER);
        let is_its_end = |it: &Report| match it.verb {
            Verb::Write => true_time(it.time) > last.start,
            _ => may_be_cut_short && true_time(it.time) > first_end.min(last.start),
        };
        if !ends.any(is_its_end) {
            return Err(format!("an event is missing after {last}"));
        }
    }
    Ok(())
}

fn take(tree: &mut Tree, path: &Path) -> Vec<(Path, Id)> {
    let below = tree.extract_if(.., |it, _| it.starts_with(path));
    below.map(|(it, id)| (it[path.len()..].to_vec(), id)).collect()
}

fn put(tree: &mut Tree, path: &Path, taken: Vec<(Path, Id)>) {
    tree.extend(taken.into_iter().map(|(below, id)| ([&path[..], &below].concat(), id)));
}

/// Makes the change, unless the tree is not as the event says.
pub fn replay(tree: &mut Tree, report: &Report) -> Verdict {
    let unfit = || Err(format!("an event does not fit those before it: {report:?}"));
    let Some(path) = &report.path else { return unfit() };
    let (found, parent) = (tree.get(path).copied(), &path[..path.len() - 1]);
    let is_free =
        found.is_none() && (parent.is_empty() || tree.get(parent).is_some_and(Id::is_directory));
    let from = report.from.as_ref().filter(|it| tree.get(*it) == Some(&report.id));
    match (report.verb, from) {
        (Verb::Create | Verb::Link, _) if is_free => drop(tree.insert(path.clone(), report.id)),
        (Verb::Remove, _) if found == Some(report.id) && take(tree, path).len() == 1 => {}
        (Verb::Rename, Some(from))
            if if report.replaces { take(tree, path).len() == 1 } else { is_free } =>
        {
            let moved = take(tree, from);
            put(tree, path, moved);
        }
        (Verb::Exchange, Some(from)) if found.is_some() => {
            let (there, back) = (take(tree, from), take(tree, path));
            put(tree, path, there);
            put(tree, from, back);
        }
        (Verb::Write | Verb::Abandon, _)
            if report.is_removed && !tree.values().any(|it| *it == report.id) => {}
        (Verb::Write | Verb::Abandon | Verb::Truncate, _)
            if !report.is_removed && found == Some(report.id) => {}
        _ => return unfit(),
    }
    Ok(())
}
