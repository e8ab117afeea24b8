//! All that a faithful copy of a tree must keep.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{SeekFrom, lgetxattr, llistxattr, seek};

/// A line for each name.
pub fn describe(top: &Path) -> BTreeMap<PathBuf, String> {
    let (mut lines, mut first_names) = (BTreeMap::new(), BTreeMap::new());
    let mut waiting = std::collections::BTreeSet::from([PathBuf::new()]);
    while let Some(name) = waiting.pop_first() {
        let path = top.join(&name);
        let it = fs::symlink_metadata(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
        if it.is_dir() {
            waiting
                .extend(fs::read_dir(&path).unwrap().map(|it| name.join(it.unwrap().file_name())));
        }
        let first_name = first_names.entry(it.ino()).or_insert(name.clone());
        let attributes = (it.mode(), it.uid(), it.gid(), it.rdev(), it.modified().unwrap());
        let contents = it.is_file().then(|| (it.len(), it.nlink(), digest(&path)));
        let all = (first_name, attributes, contents, fs::read_link(&path).ok(), xattrs(&path));
        lines.insert(name, format!("{all:?}"));
    }
    lines
}

/// Pages of zeros count as holes.
fn digest(path: &Path) -> u64 {
    let (file, mut offset, mut digest) = (File::open(path).unwrap(), 0, 0);
    while let Ok(start) = seek(&file, SeekFrom::Data(offset)) {
        offset = seek(&file, SeekFrom::Hole(start)).unwrap();
        let mut data = vec![0; (offset - start) as usize];
        file.read_exact_at(&mut data, start).unwrap();
        let pages = (start..).step_by(4096).zip(data.chunks(4096));
        for (at, page) in pages.filter(|(_, page)| page.iter().any(|it| *it != 0)) {
            digest = xxhash_rust::xxh3::xxh3_64_with_seed(page, digest ^ at);
        }
    }
    digest
}

fn xattrs(path: &Path) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let (mut list, mut value) = ([0; 4096], [0; 4096]);
    let len = llistxattr(path, &mut list).unwrap();
    let names = list[..len].split(|it| *it == 0).filter(|it| !it.is_empty());
    BTreeMap::from_iter(names.map(|name| {
        let len = lgetxattr(path, name, &mut value).unwrap();
        (name.into(), value[..len].into())
    }))
}
