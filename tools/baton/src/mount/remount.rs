//! `mount -o remount`. Linux would ignore our options and report success, so a helper of mount(8) refuses them.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

use super::options::is_ignored;
use crate::mounts;

const SCRIPT: &str = include_str!("../../../../packaging/remount.baton");

pub fn run(mountpoint: &Path, list: &str) -> anyhow::Result<()> {
    let find = || {
        let mount = mounts::working_at(mountpoint);
        mount.with_context(|| format!("batonfs is not mounted on {}", mountpoint.display()))
    };
    let (before, options) = (find()?, Vec::from_iter(list.split(',').filter(|it| !is_ignored(it))));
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
