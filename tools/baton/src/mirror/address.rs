//! Finds what `URL[@SNAPSHOT[/PATH]]` means. A URL may have an `@` too, so only the stores can tell.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_mirror::{Head, Kept, Vault};

use super::place::Place;
use crate::output::time;

const OPTION: &str = "?conf=";
/// Each costs a look into a store.
const READINGS_MAX: usize = 8;

#[derive(Debug, PartialEq)]
struct Reading {
    url: String,
    snapshot: Option<String>,
    path: PathBuf,
}

pub struct Address {
    pub url: String,
    pub vault: Arc<Vault>,
    pub head: Head,
    /// `None` if no snapshot was named.
    pub snapshot: Option<Kept>,
    /// From the volume's top.
    pub path: PathBuf,
}

/// The one whose snapshot begins last comes first, and the one without a snapshot last.
fn readings(typed: &str) -> Vec<Reading> {
    let split = |(at, _)| {
        let (url, rest) = (&typed[..at], &typed[at + 1..]);
        let option = rest.find(OPTION).filter(|_| url.contains("://") && !url.contains(OPTION));
        let (rest, option) = rest.split_at(option.unwrap_or(rest.len()));
        let (name, path) = rest.split_once('/').unwrap_or((rest, ""));
        Reading { url: format!("{url}{option}"), snapshot: Some(name.into()), path: path.into() }
    };
    let whole = Reading { url: typed.into(), snapshot: None, path: PathBuf::new() };
    typed.rmatch_indices('@').take(READINGS_MAX).map(split).chain([whole]).collect()
}

/// By its name, or by the time that `restore --list` shows. Oldest first, and at least one.
fn snapshots_called<'a>(head: &'a Head, name: &str) -> Result<Vec<&'a Kept>> {
    let mut found = head.by_age();
    found.retain(|it| name.as_bytes() == it.taken.name.as_bytes() || name == time(it.taken.at));
    ensure!(!found.is_empty(), "it has no snapshot {name}; `baton restore --list` shows them");
    Ok(found)
}

/// Those that an option names, among the ones that it would change.
pub fn chosen(
    head: &Head,
    names: &[String],
    is_changed: fn(&Head, &Kept) -> bool,
) -> Result<Vec<Kept>> {
    let mut all = Vec::new();
    for name in names {
        let mut found = match name.as_str() {
            "all" => head.by_age(),
            name => snapshots_called(head, name.trim_start_matches('@'))?,
        };
        found.retain(|it| is_changed(head, it));
        let mut times = Vec::from_iter(found.iter().map(|it| time(it.taken.at)));
        times.dedup();
        ensure!(
            name == "all" || times.len() < 2,
            "{name} could mean several snapshots; give the time of one: {}",
            times.join(", ")
        );
        all.extend(found.into_iter().cloned());
    }
    Ok(all)
}

impl Address {
    pub async fn find(typed: &str) -> Result<Address> {
        let (mut found, mut failure) = (Vec::new(), None);
        for reading in readings(typed) {
            match Address::at(&reading).await.with_context(|| reading.url) {
                Ok(address) => found.extend(address),
                Err(error) => drop(failure.get_or_insert(error)),
            }
        }
        if let [first, second, ..] = &found[..] {
            bail!(
                "{typed} could mean the mirror {} or the mirror {}; name the one that you mean by a link or \
                 by another snapshot",
                first.url,
                second.url
            );
        }
        let none = || anyhow!("{typed} is no mirror; `baton mirror` makes one");
        found.pop().ok_or_else(|| failure.unwrap_or_else(none))
    }

    async fn at(Reading { url, snapshot, path }: &Reading) -> Result<Option<Address>> {
        let Some((vault, head)) = Place::parse(url)?.find().await? else { return Ok(None) };
        let snapshot = snapshot.as_ref().map(|it| snapshots_called(&head, it)).transpose()?;
        let snapshot = snapshot.and_then(|mut it| it.pop().cloned());
        Ok(Some(Address { url: url.clone(), vault, head, snapshot, path: path.clone() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_may_stand_before_or_after_the_option_and_may_have_a_path() {
        for (typed, url, path) in [
            ("s3://vault/moana@final?conf=/etc/s3", "s3://vault/moana?conf=/etc/s3", ""),
            ("s3://vault/moana?conf=/etc/s3@final/a", "s3://vault/moana?conf=/etc/s3", "a"),
            ("s3://vault/moana@final/a/b?conf=s3", "s3://vault/moana?conf=s3", "a/b"),
            ("/me@home/moana@final/logo@2x?conf=", "/me@home/moana", "logo@2x?conf="),
        ] {
            let meant =
                Reading { url: url.into(), snapshot: Some("final".into()), path: path.into() };
            assert!(readings(typed).contains(&meant), "{typed}");
        }
    }
}
