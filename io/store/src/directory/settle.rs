//! Making names durable before anybody relies on them.
//!
//! A new name is visible at once, but durable only when its directory has been synced, and its
//! writer may be frozen or killed in between. So every file and directory is born with a mark (the
//! sticky bit), which means "my name may not be durable yet". Whoever meets the mark finishes the
//! job and removes it. Reading a settled object costs no sync.

use std::fs::{DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::claim::Staged;
use super::keeper::Keeper;
use crate::backend::if_present;

const UNSETTLED: u32 = 0o1000;

/// Other users may not read it: that would get them around every permission in the file system.
pub fn new_file(path: &Path, keeper: Option<Keeper>) -> io::Result<File> {
    let file =
        OpenOptions::new().write(true).create_new(true).mode(0o660 | UNSETTLED).open(path)?;
    keeper.map_or(Ok(()), |it| it.give(&file, 0o060))?;
    Ok(file)
}

/// Makes what is missing of `folder` below `root`. A deleter may remove it again at any time.
pub fn new_folders(root: &Path, folder: &Path, keeper: Option<Keeper>) -> io::Result<()> {
    let missing: Vec<_> = folder.ancestors().take_while(|&folder| folder != root).collect();
    for folder in missing.into_iter().rev() {
        match new_folder(folder, keeper) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            other => drop(if_present(other)?),
        }
    }
    Ok(())
}

/// A folder is the keeper's before it has its name, since others may write into it at once.
fn new_folder(folder: &Path, keeper: Option<Keeper>) -> io::Result<()> {
    let make = |path: &Path| DirBuilder::new().mode(0o777 | UNSETTLED).create(path);
    let (Some(keeper), Some(parent)) = (keeper, folder.parent()) else { return make(folder) };
    if folder.try_exists()? {
        return Ok(());
    }
    let (draft, flags) = (Staged::draft(parent), libc::O_DIRECTORY | libc::O_NOFOLLOW);
    make(draft.path())?;
    keeper.give(&OpenOptions::new().read(true).custom_flags(flags).open(draft.path())?, 0o077)?;
    Ok(renameat_with(CWD, draft.path(), CWD, folder, RenameFlags::NOREPLACE)?)
}

/// Returns once the way from `root` to `file`, which was found at `path`, is durable.
pub fn settle(root: &Path, path: &Path, file: &File) -> io::Result<()> {
    let mode = file.metadata()?.mode();
    if mode & UNSETTLED == 0 || path == root {
        return Ok(());
    }
    sync_folder_of(root, path)?;
    // A reader may lack the right to do this. The mark then costs the next reader a sync.
    let _ = file.set_permissions(Permissions::from_mode(mode & 0o7777 & !UNSETTLED));
    Ok(())
}

/// Returns once the presence or absence of `path` is durable.
pub fn sync_folder_of(root: &Path, path: &Path) -> io::Result<()> {
    // A folder that has gone was emptied, and then it is its own absence that counts.
    for folder in path.ancestors().skip(1).take_while(|folder| folder.starts_with(root)) {
        if let Some(opened) = if_present(File::open(folder))? {
            opened.sync_all()?;
            return settle(root, folder, &opened);
        }
    }
    Err(io::ErrorKind::NotFound.into())
}
