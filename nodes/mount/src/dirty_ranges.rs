//! A file in `/run` that lists a mount's files with unstored writes, for the next mount in its place.
//!
//! It lasts as long as the programs that made those writes can: until the machine restarts.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use baton_client::{DirtyRange, DirtyRanges};
use baton_protocol::Id;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The file begins with the mount's place, padded with zeros. Slots follow, of which a free one has only zeros.
const HEAD: usize = 8192;
/// None crosses a page, so that a mount which is killed has written all of one or nothing.
const SLOT: usize = 256;
const EXTENSION: &str = "writes";

/// The file system, the directory of it that is mounted, and the mountpoint.
pub type Place<'a> = (u64, Id, &'a Path);

pub struct DirtyRangesFile {
    path: PathBuf,
    head: Vec<u8>,
    own: Mutex<Own>,
    earlier: Mutex<Vec<(PathBuf, File)>>,
}

#[derive(Default)]
struct Own {
    /// It is locked for as long as the mount lives.
    file: Option<File>,
    offsets: FxHashMap<Id, u64>,
    free: Vec<u64>,
}

impl DirtyRangesFile {
    /// No other mount may have the same `number`.
    pub fn new(
        folder: &Path,
        (file_system, top, mountpoint): Place,
        number: u64,
    ) -> DirtyRangesFile {
        let mut head = format!("{file_system:x} {top} ").into_bytes();
        head.extend(mountpoint.as_os_str().as_bytes());
        head.resize(HEAD, 0);
        let open = |path: PathBuf| {
            path.extension().filter(|it| *it == EXTENSION)?;
            let (file, mut theirs) = (File::open(&path).ok()?, [0; HEAD]);
            file.read_exact_at(&mut theirs, 0).ok()?;
            (theirs[..] == head).then_some((path, file))
        };
        let names = fs::read_dir(folder).into_iter().flatten().flatten();
        let earlier = Mutex::new(names.filter_map(|it| open(it.path())).collect());
        let path = folder.join(format!("{number:016x}.{EXTENSION}"));
        let dirty_ranges = DirtyRangesFile { path, head, own: Mutex::default(), earlier };
        if let Err(error) = dirty_ranges.file(&mut dirty_ranges.own.lock()) {
            tracing::warn!(%error, "no write is buffered until {} can be written", folder.display());
        }
        dirty_ranges
    }

    fn file<'a>(&self, own: &'a mut Own) -> io::Result<&'a File> {
        if own.file.is_none() {
            let _ = self.path.parent().map(|it| DirBuilder::new().mode(0o755).create(it));
            // An attempt that found no room has left its file.
            let _ = fs::remove_file(&self.path);
            let file = File::options().write(true).create_new(true).mode(0o600).open(&self.path)?;
            file.lock()?;
            file.write_all_at(&self.head, 0)?;
            own.file = Some(file);
        }
        Ok(own.file.as_ref().expect("it has just been made"))
    }

    /// For a mount that makes no more writes.
    pub fn remove_if_empty(&self) {
        if self.own.lock().offsets.is_empty() {
            let _ = fs::remove_file(&self.path);
        }
    }
}

impl DirtyRanges for DirtyRangesFile {
    fn enter(&self, file: Id, bytes: Range<u64>) -> io::Result<()> {
        let own = &mut *self.own.lock();
        let mut slot = format!("{file} {} {} ", bytes.start, bytes.end).into_bytes();
        assert!(slot.len() <= SLOT, "an id's depth is capped");
        slot.resize(SLOT, 0);
        let end = (HEAD + SLOT * own.offsets.len()) as u64;
        let offset = *own.offsets.get(&file).or(own.free.last()).unwrap_or(&end);
        self.file(own)?.write_all_at(&slot, offset)?;
        own.free.pop_if(|it| *it == offset);
        own.offsets.insert(file, offset);
        Ok(())
    }

    fn strike(&self, file: Id) {
        let own = &mut *self.own.lock();
        if let Some(offset) = own.offsets.remove(&file) {
            // An entry that stays can only make the next mount refuse too much.
            let _ = self.file(own).and_then(|it| it.write_all_at(&[0; SLOT], offset));
            own.free.push(offset);
        }
    }

    fn read_earlier(&self, take: &mut dyn FnMut(DirtyRange) -> bool) -> io::Result<()> {
        let mut earlier = self.earlier.lock();
        for at in (0..earlier.len()).rev() {
            let (path, file) = &earlier[at];
            let has_ended = file.try_lock_shared().is_ok();
            let mut slots = vec![0; (file.metadata()?.len() as usize).saturating_sub(HEAD)];
            file.read_exact_at(&mut slots, HEAD as u64)?;
            let dirty_ranges = slots.as_chunks().0.iter().filter_map(|it| decode(it, has_ended));
            if dirty_ranges.fold(has_ended, |is_done, it| take(it) && is_done) {
                let _ = fs::remove_file(path);
                earlier.swap_remove(at);
            }
        }
        Ok(())
    }
}

fn decode(slot: &[u8; SLOT], has_ended: bool) -> Option<DirtyRange> {
    let mut words = str::from_utf8(slot).ok()?.split(' ');
    let (file, start, end) = (words.next()?, words.next()?, words.next()?);
    let bytes = start.parse().ok()?..end.parse().ok()?;
    Some(DirtyRange { file: file.parse().ok()?, bytes, has_ended })
}

#[cfg(test)]
mod tests {
    use baton_protocol::Ino;

    use super::*;

    fn read(dirty_ranges: &DirtyRangesFile, is_taken: bool) -> Vec<DirtyRange> {
        let mut all = Vec::new();
        let mut take = |it| {
            all.push(it);
            is_taken
        };
        dirty_ranges.read_earlier(&mut take).unwrap();
        all
    }

    #[test]
    fn a_will_is_read_only_in_its_place_and_until_its_mount_has_ended_and_all_is_taken() {
        let folder = tempfile::tempdir().unwrap();
        let mount = |number, file_system, at: &str| {
            DirtyRangesFile::new(folder.path(), (file_system, Id::ROOT, at.as_ref()), number)
        };
        let [stored, file] = [2, u64::MAX >> 3].map(|ino| Id::ROOT.file(Ino(ino)));
        let first = mount(0, 7, "/shows");
        first.enter(stored, 0..1).unwrap();
        first.enter(file, 3..4).unwrap();
        first.strike(stored);
        first.enter(file, 3..u64::MAX).unwrap();
        assert_eq!(read(&mount(1, 7, "/other"), true), []);
        assert_eq!(read(&mount(2, 8, "/shows"), true), []);

        let left = |has_ended| [DirtyRange { file, bytes: 3..u64::MAX, has_ended }];
        let next = mount(3, 7, "/shows");
        assert_eq!(read(&next, true), left(false));
        drop(first);
        assert_eq!(read(&next, false), left(true));
        assert_eq!(read(&next, true), left(true));
        assert_eq!(read(&next, true), []);
        assert_eq!(read(&mount(4, 7, "/shows"), true), []);
    }
}
