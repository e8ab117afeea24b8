//! The mappings that any process has of a mount's files.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use baton_fuse::{NodeId, node_at, page_out, page_size};
use rustix::fs::{Advice, AtFlags, CWD, StatxFlags, fadvise, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::processes::{all, can_write, numbers, read_about};

/// One line of `/proc/PID/maps`.
pub(super) struct Mapping {
    pub addresses: Range<u64>,
    pub is_readable: bool,
    pub is_writable: bool,
    pub is_shared: bool,
    pub offset: u64,
    device: (u32, u32),
    pub ino: u64,
}

pub(super) fn mappings(thread: u32) -> std::io::Result<Vec<Mapping>> {
    let parse = |line: &str| {
        let (mut words, hex) = (line.split([' ', ':']), |it| u64::from_str_radix(it, 16).ok());
        let ((start, end), access) = (words.next()?.split_once('-')?, words.next()?);
        Some(Mapping {
            addresses: hex(start)?..hex(end)?,
            is_readable: access.contains('r'),
            is_writable: access.contains('w'),
            is_shared: access.contains('s'),
            offset: hex(words.next()?)?,
            device: (hex(words.next()?)? as u32, hex(words.next()?)? as u32),
            ino: words.next()?.parse().ok()?,
        })
    };
    let maps = read_about(thread, "maps").ok_or(std::io::ErrorKind::NotFound)?;
    Ok(maps.lines().filter_map(parse).collect())
}

/// The process's mappings of files on this device, each with the link that leads to its file.
fn mappings_of(process: u32, device: (u32, u32)) -> impl Iterator<Item = (Mapping, PathBuf)> {
    // Its first thread may have ended, and then shows none.
    let maps = |thread| Some((thread, mappings(thread).ok().filter(|it| !it.is_empty())?));
    let (thread, all) = numbers(format!("/proc/{process}/task")).find_map(maps).unwrap_or_default();
    all.into_iter().filter(move |it| it.device == device).map(move |it| {
        let Range { start, end } = it.addresses;
        (it, format!("/proc/{thread}/map_files/{start:x}-{end:x}").into())
    })
}

/// The inode numbers of the files on this device that the process has mapped.
pub fn inos(process: u32, device: (u32, u32)) -> impl Iterator<Item = u64> {
    mappings_of(process, device).map(|(it, _)| it.ino)
}

/// Whether some process has mapped this file through a descriptor that could write.
pub fn any_may_store(device: (u32, u32), node: NodeId) -> bool {
    let mut mappings = all().flat_map(|it| mappings_of(it, device));
    mappings.any(|(it, link)| it.ino == node.ino().0 && can_write(&link, device, node))
}

/// For a mount whose connection has been aborted: drops the pages that processes can still reach. Linux keeps
/// those that are dirty, locked or mapped twice.
pub fn drop_pages(device: (u32, u32)) {
    all().filter(|it| *it != std::process::id()).for_each(|it| _ = drop_pages_of(it, device));
}

fn drop_pages_of(process: u32, device: (u32, u32)) -> Option<()> {
    let handle = pidfd_open(Pid::from_raw(process as i32)?, PidfdFlags::empty()).ok()?;
    for (Mapping { addresses, .. }, link) in mappings_of(process, device) {
        let memory = File::open(format!("/proc/{process}/mem")).ok()?;
        let stat = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE);
        let pages = stat.map_or(0, |it| it.stx_size as usize).div_ceil(page_size());
        // Only a page that the process has touched can be paged out.
        for address in addresses.clone().step_by(page_size()).take(pages) {
            _ = memory.read_at(&mut [0], address);
        }
        page_out(&handle, addresses);
    }
    for number in numbers(format!("/proc/{process}/fd")) {
        let link = PathBuf::from(format!("/proc/{process}/fd/{number}"));
        if matches!(node_at(&link, device), Ok(Some(_)))
            && let Ok(file) = pidfd_getfd(&handle, number as i32, PidfdGetfdFlags::empty())
        {
            _ = fadvise(file, 0, None, Advice::DontNeed);
        }
    }
    Some(())
}
