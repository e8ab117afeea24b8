//! The mounts of this namespace, as `/proc/self/mountinfo` lists them. Reading that asks no mount anything.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use crate::Device;

/// One line of the table. Its paths need not be text.
#[derive(Clone, Debug, PartialEq)]
pub struct MountRow {
    pub id: u64,
    pub parent: u64,
    pub device: Device,
    /// What it shows of its file system.
    pub root: PathBuf,
    pub point: PathBuf,
    /// Such as `ext4`.
    pub kind: Vec<u8>,
    pub line: Vec<u8>,
}

impl MountRow {
    pub fn all() -> std::io::Result<Vec<MountRow>> {
        Ok(MountRow::parse(&std::fs::read("/proc/self/mountinfo")?))
    }

    pub fn parse(table: &[u8]) -> Vec<MountRow> {
        let rows = table.split(|byte| *byte == b'\n').filter_map(|line| {
            let fields = Vec::from_iter(line.split(|byte| *byte == b' '));
            let [id, parent, device, root, point, ..] = fields[..] else { return None };
            let text = |field| str::from_utf8(field).ok();
            Some(MountRow {
                id: text(id)?.parse().ok()?,
                parent: text(parent)?.parse().ok()?,
                device: Device::parse(text(device)?)?,
                root: MountRow::unescape(root),
                point: MountRow::unescape(point),
                kind: fields.iter().skip_while(|it| **it != b"-").nth(1)?.to_vec(),
                line: line.to_vec(),
            })
        });
        rows.collect()
    }

    /// The kernel writes a space, a tab, a newline or a backslash as three octal digits.
    pub fn unescape(field: &[u8]) -> PathBuf {
        let mut pieces = field.split(|byte| *byte == b'\\');
        let mut path = pieces.next().unwrap_or_default().to_vec();
        for (digits, rest) in pieces.filter_map(<[u8]>::split_first_chunk::<3>) {
            path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
            path.extend(rest);
        }
        OsString::from_vec(path).into()
    }
}
