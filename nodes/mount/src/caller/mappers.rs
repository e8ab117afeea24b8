//! The mappings that any process has of a mount's files.

use std::ops::Range;
use std::path::PathBuf;

use baton_fuse::{Device, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::processes::{all, can_write, is_writable, numbers, read_about};

/// One line of `/proc/PID/maps`.
pub(super) struct Mapping {
    pub addresses: Range<u64>,
    pub is_readable: bool,
    pub is_writable: bool,
    pub is_shared: bool,
    pub offset: u64,
    device: Device,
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
            device: Device { major: hex(words.next()?)? as u32, minor: hex(words.next()?)? as u32 },
            ino: words.next()?.parse().ok()?,
        })
    };
    let maps = read_about(thread, "maps").ok_or(std::io::ErrorKind::NotFound)?;
    Ok(maps.lines().filter_map(parse).collect())
}

/// The process's mappings of files on this device, each with the link that leads to its file.
fn mappings_of(process: u32, device: Device) -> impl Iterator<Item = (Mapping, PathBuf)> {
    // Its first thread may have ended, and then shows none.
    let maps = |thread| Some((thread, mappings(thread).ok().filter(|it| !it.is_empty())?));
    let (thread, all) = numbers(format!("/proc/{process}/task")).find_map(maps).unwrap_or_default();
    all.into_iter().filter(move |it| it.device == device).map(move |it| {
        let Range { start, end } = it.addresses;
        (it, format!("/proc/{thread}/map_files/{start:x}-{end:x}").into())
    })
}

/// The files on this device that the process has mapped: each one's inode number and, if we may look, its node
/// and whether its descriptor could write.
pub fn files(
    process: u32,
    device: Device,
) -> impl Iterator<Item = (u64, Option<NodeId>, Option<bool>)> {
    mappings_of(process, device).map(move |(it, link)| {
        (it.ino, baton_fuse::node_at(&link, device).ok().flatten(), is_writable(&link))
    })
}

/// By inode number, how many of the processes that we may look at have mapped each file on this device.
pub fn count(device: Device) -> FxHashMap<u64, u32> {
    let mut counts = FxHashMap::default();
    for process in all() {
        for ino in FxHashSet::from_iter(mappings_of(process, device).map(|(it, _)| it.ino)) {
            *counts.entry(ino).or_default() += 1;
        }
    }
    counts
}

/// Whether some process has mapped this file through a descriptor that could write.
pub fn any_may_store(device: Device, node: NodeId) -> bool {
    let mut mappings = all().flat_map(|it| mappings_of(it, device));
    mappings.any(|(it, link)| it.ino == node.ino().0 && can_write(&link, device, node))
}
