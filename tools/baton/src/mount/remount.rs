//! `mount -o remount`. Linux changes its own flags, tells the mount's process nothing, and reports
//! success. So this lets it do only what it can do alone, and refuses the rest.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

use super::options::is_ignored;
use crate::mounts;

const OBEYED_BY_LINUX: [&str; 10] =
    ["ro", "rw", "suid", "nosuid", "dev", "nodev", "exec", "noexec", "symfollow", "nosymfollow"];
/// Without a line in fstab, `mount` repeats the options that Linux shows, and so these too.
const SHOWN_BY_LINUX: [&str; 3] = ["user_id=", "group_id=", "blksize="];
const ADVICE: &str = "to change the options or the credential, `umount` and mount again";

pub fn run(mountpoint: &Path, list: &str) -> anyhow::Result<()> {
    let find = || {
        let mount = mounts::working_at(mountpoint);
        mount.with_context(|| format!("batonfs is not mounted on {}", mountpoint.display()))
    };
    let (before, options) = (find()?, list.split(','));
    let is_shown = |option: &str| SHOWN_BY_LINUX.iter().any(|it| option.starts_with(it));
    // These are our defaults, and not those of `mount`.
    let mut flags = vec!["remount"];
    if !options.clone().any(is_shown) {
        flags.extend(["nosuid", "nodev"]);
    }
    // Linux would make only the writes synchronous.
    let is_sync = before.has_option("sync");
    ensure!(
        options.clone().any(|it| it == "sync") == is_sync,
        "a remount cannot change `sync`; {ADVICE}"
    );
    for option in options.filter(|it| !is_ignored(it) && !is_shown(it) && *it != "remount") {
        let is_obeyed = OBEYED_BY_LINUX.contains(&option) || ["sync", "async"].contains(&option);
        ensure!(is_obeyed, "a remount cannot apply `{option}`; {ADVICE}");
        flags.push(option);
    }
    let mut mount = Command::new("mount");
    mount.args(["--internal-only", "-o", &flags.join(","), "baton"]).arg(mountpoint);
    ensure!(mount.status().context("cannot run `mount`")?.success(), "Linux refused the remount");
    ensure!(find()? != before, "the remount has changed nothing; {ADVICE}");
    Ok(())
}
