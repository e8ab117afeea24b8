//! `mount -o remount`. Linux would ignore our options and report success, so a helper of mount(8) refuses them.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

use super::options::{HELPERS, is_ignored};
use crate::mounts;

const SCRIPT: &str = include_str!("../../../../packaging/remount.baton");
/// mount(8) looks here for a helper that is not in `/sbin`.
const SPARE_HELPERS: &str = "/sbin/fs.d";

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

/// Gives mount(8) its helpers on a machine that lacks the package.
pub fn provide_helpers() -> io::Result<()> {
    for name in HELPERS.iter().filter(|it| !Path::new("/sbin").join(it).exists()) {
        let helper = Path::new(SPARE_HELPERS).join(name);
        if fs::read(&helper).is_ok_and(|it| it == SCRIPT.as_bytes()) {
            continue;
        }
        DirBuilder::new().recursive(true).mode(0o755).create(SPARE_HELPERS)?;
        let draft = tempfile::NamedTempFile::new_in(SPARE_HELPERS)?.into_temp_path();
        fs::write(&draft, SCRIPT)?;
        fs::set_permissions(&draft, Permissions::from_mode(0o755))?;
        draft.persist(helper)?;
    }
    Ok(())
}
