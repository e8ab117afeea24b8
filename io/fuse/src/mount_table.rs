//! The mounts of a namespace, as `/proc/PID/mountinfo` lists them. Reading that asks no mount anything.

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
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

/// A mount namespace, as the processes with one root directory see it.
pub struct MountView {
    /// Their directories in `/proc`.
    pub tasks: Vec<PathBuf>,
    pub rows: Vec<MountRow>,
}

impl MountView {
    /// No two have the same first line. Unlike the links to its namespace and root, that waits for no process's `execve`.
    pub fn all() -> std::io::Result<Vec<MountView>> {
        let mut views = BTreeMap::<Vec<u8>, MountView>::new();
        for task in processes()? {
            let Ok(table) = File::open(task.join("mountinfo")) else { continue };
            // Linux makes only as many lines as are asked for.
            let (mut table, mut text) = (BufReader::with_capacity(64, table), Vec::new());
            table.read_until(b'\n', &mut text)?;
            match views.entry(text.clone()) {
                Entry::Occupied(known) => known.into_mut().tasks.push(task),
                Entry::Vacant(new) => {
                    table.read_to_end(&mut text)?;
                    new.insert(MountView { tasks: vec![task], rows: MountRow::parse(&text) });
                }
            }
        }
        Ok(views.into_values().collect())
    }
}

/// Without the kernel's threads, which on a large machine are most of them.
fn processes() -> std::io::Result<impl Iterator<Item = PathBuf>> {
    let about_the_second = |file| std::fs::read_to_string(format!("/proc/2/task/2/{file}")).ok();
    let of_the_kernel = about_the_second("comm").filter(|it| it == "kthreadd\n");
    let of_the_kernel =
        of_the_kernel.and_then(|_| about_the_second("children")).unwrap_or_default();
    let of_the_kernel = BTreeSet::from_iter(of_the_kernel.split(' ').flat_map(str::parse::<u32>));
    let all = std::fs::read_dir("/proc")?.flatten().filter(move |it| {
        let number = it.file_name().to_str().and_then(|it| it.parse().ok());
        number.is_some_and(|it| !of_the_kernel.contains(&it))
    });
    Ok(all.map(|it| it.path()))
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
