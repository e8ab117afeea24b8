//! `mount -o remount`. Linux would ignore our options and report success, so a helper of mount(8) refuses them.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use clap::{Args as _, FromArgMatches};

use super::Args;
use super::options::{is_for_linux, is_ignored, spell_out};
use crate::mounts;

const SCRIPT: &str = include_str!("../../../../packaging/remount.baton");

/// Those of a new mount with these options, if there could be one.
fn fixed_terms(list: &str) -> Option<String> {
    let list = Vec::from_iter(list.split(',').filter(|it| *it != "remount")).join(",");
    let words = spell_out(["baton", "mount", "-", "-", "-o", &list].map(Into::into).into());
    let parser = Args::augment_args(clap::Command::new("mount"));
    let mut args = Args::from_arg_matches(&parser.try_get_matches_from(&words[1..]).ok()?).ok()?;
    args.make_paths_absolute().ok()?;
    Some(args.fixed_terms(&args.read_credential().ok()?))
}

pub fn run(mountpoint: &Path, list: &str) -> anyhow::Result<()> {
    let find = || {
        let mount = mounts::working_at(mountpoint);
        mount.with_context(|| format!("batonfs is not mounted on {}", mountpoint.display()))
    };
    ensure!(
        !list.split(',').any(|it| it == "replace"),
        "a remount cannot replace the mount's process; use `mount -o replace`, without `remount`"
    );
    let before = find()?;
    let mut options = Vec::from_iter(list.split(',').filter(|it| !is_ignored(it)));
    // mount(8) repeats the options in fstab. If the mount has just those, they ask for no change.
    if before.terms().zip(fixed_terms(list)).is_some_and(|(has, asked)| has.starts_with(&asked)) {
        let allowed = options.iter().filter_map(|it| it.strip_prefix("allow_"));
        options = allowed.chain(options.iter().copied()).filter(|it| is_for_linux(it)).collect();
        options.push("remount");
    }
    let mut script = Command::new("/bin/sh");
    script
        .args(["-c", SCRIPT, "remount", "baton"])
        .arg(mountpoint)
        .args(["-o", &options.join(",")]);
    let said = script.output().context("cannot run /bin/sh")?;
    ensure!(said.status.success(), "{}", String::from_utf8_lossy(&said.stderr).trim());
    ensure!(
        find()? != before,
        "the remount has changed nothing; to change the options or the credential, `umount` and mount again"
    );
    Ok(())
}
