//! The mappings that any process has of a mount's files.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use baton_fuse::{NodeId, node_at, page_out, page_size};
use rustix::fs::{Advice, AtFlags, CWD, StatxFlags, fadvise, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::processes::{all, numbers, read_about};

struct Mapping {
    addresses: Range<u64>,
    ino: u64,
    /// It leads to the file, and its own mode tells how that was opened.
    link: PathBuf,
}

/// The process's mappings of files on this device.
fn mappings_of(process: u32, (major, minor): (u32, u32)) -> Vec<Mapping> {
    // Its first thread may have ended, and then shows none.
    let maps = |thread| Some((thread, read_about(thread, "maps").filter(|it| !it.is_empty())?));
    let (thread, maps) =
        numbers(format!("/proc/{process}/task")).find_map(maps).unwrap_or_default();
    let device = format!("{major:02x}:{minor:02x}");
    let parse = |line: &str| {
        let mut words = line.split(' ');
        let (start, end) = words.next()?.split_once('-')?;
        words.nth(2).filter(|it| *it == device)?;
        let (start, end) =
            (u64::from_str_radix(start, 16).ok()?, u64::from_str_radix(end, 16).ok()?);
        let link = format!("/proc/{thread}/map_files/{start:x}-{end:x}").into();
        Some(Mapping { addresses: start..end, ino: words.next()?.parse().ok()?, link })
    };
    maps.lines().filter_map(parse).collect()
}

/// Whether some process has mapped this file through a descriptor that could write.
pub fn any_may_store(device: (u32, u32), node: NodeId) -> bool {
    all().flat_map(|it| mappings_of(it, device)).any(|Mapping { ino, link, .. }| {
        ino == node.ino().0
            && fs::symlink_metadata(&link).is_ok_and(|it| !it.permissions().readonly())
            && node_at(&link, device) == Ok(Some(node))
    })
}

/// For a mount whose connection has been aborted: drops the pages that processes can still reach. Linux keeps
/// those that are dirty, locked or mapped twice.
pub fn drop_pages(device: (u32, u32)) {
    all().filter(|it| *it != std::process::id()).for_each(|it| _ = drop_pages_of(it, device));
}

fn drop_pages_of(process: u32, device: (u32, u32)) -> Option<()> {
    let handle = pidfd_open(Pid::from_raw(process as i32)?, PidfdFlags::empty()).ok()?;
    for Mapping { addresses, link, .. } in mappings_of(process, device) {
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
