//! The marks on a server's own disk. No reply waits for them, so that a slow disk slows nothing down.
//!
//! Each server has one file, with two slots for each shard: for the mark of its own last term, and for the
//! furthest that it has heard of. Each slot is sealed by itself, and one that cannot be read says nothing.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::Context;
use baton_protocol::codec::{encode, seal, unseal};
use baton_protocol::{Identity, ShardId, Sites};
use baton_shard::Mark;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// A byte of length, and then a sealed shard and mark.
const SLOT: usize = 128;
const SEAL: &str = "mark";
const PRIVATE: u32 = 0o600;
const SYNC_GAP: Duration = Duration::from_secs(1);

type Unwritten = Mutex<BTreeMap<usize, (ShardId, Mark)>>;

/// One that some server of this file system has left in the folder.
pub struct Note {
    pub path: PathBuf,
    pub has_our_site: bool,
    pub has_our_url: bool,
    pub has_our_name: bool,
    pub marks: Vec<(ShardId, Mark)>,
}

impl Note {
    pub fn is_its_server_running(&self) -> bool {
        is_locked(&self.path)
    }
}

fn is_locked(note: &Path) -> bool {
    matches!(File::open(note).map(|it| it.try_lock()), Ok(Err(TryLockError::WouldBlock)))
}

/// The first form of a note, which still counts at an upgrade: the last record that a server had appended to each log.
pub struct PlainNote {
    pub path: PathBuf,
    pub records: Vec<(ShardId, u64)>,
}

impl PlainNote {
    pub fn read(
        dir: &Path,
        identity: &Identity,
        server: &str,
    ) -> anyhow::Result<Option<PlainNote>> {
        let place = xxh3_64(&encode(&(Some(site(identity)), server)));
        let path = dir.join(format!("{:016x}-{place:016x}", identity.id));
        if !path.exists() {
            return Ok(None);
        }
        let note = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let last = |(shard, end): (u16, &[u8; 8])| {
            Some((ShardId(shard), u64::from_le_bytes(*end).checked_sub(1)?))
        };
        let records = Vec::from_iter((0..ShardId::LIMIT).zip(note.as_chunks().0).filter_map(last));
        Ok((!records.is_empty()).then_some(PlainNote { path, records }))
    }
}

/// The number of a disk may change at a restart.
fn site(identity: &Identity) -> &str {
    identity.sites.metadata.split(Sites::DISK).next().unwrap_or_default()
}

pub struct Folder {
    dir: PathBuf,
    /// The file system, the site, the URL and the server, which together name our file.
    ours: [String; 4],
}

impl Folder {
    pub fn new(dir: &Path, identity: &Identity, url: &str, server: &str) -> Folder {
        let [site, url, server] = [site(identity), url, server].map(|it| xxh3_64(&encode(&it)));
        Folder {
            dir: dir.into(),
            ours: [identity.id, site, url, server].map(|it| format!("{it:016x}")),
        }
    }

    fn paths(&self) -> io::Result<Vec<PathBuf>> {
        if !self.dir.is_dir() {
            return Ok(Vec::new());
        }
        fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.path())).collect()
    }

    pub fn read(&self) -> anyhow::Result<Vec<Note>> {
        let unreadable = |path: &Path| format!("cannot read {}", path.display());
        let mut notes = Vec::new();
        for path in self.paths().with_context(|| unreadable(&self.dir))? {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_ours =
                Vec::from_iter(name.split('-').zip(&self.ours).map(|(its, ours)| its == ours));
            let [true, has_our_site, has_our_url, has_our_name] = is_ours[..] else { continue };
            let slots = fs::read(&path).with_context(|| unreadable(&path))?;
            let open = |slot: &[u8]| unseal(SEAL, slot.get(1..=slot[0].into())?).ok();
            let marks = Vec::from_iter(slots.chunks(SLOT).filter_map(open));
            if !marks.is_empty() {
                notes.push(Note { path, has_our_site, has_our_url, has_our_name, marks });
            }
        }
        Ok(notes)
    }

    /// A store that is served beside another under one URL and name has not taken its place. So what we note of
    /// it gets a URL that nobody has.
    pub fn apart_from_a_running_namesake(&self) -> Folder {
        let [id, site, url, server] = &self.ours;
        let is_a_namesakes = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let store = name.strip_suffix(&format!("-{url}-{server}"));
            store.is_some_and(|it| it != format!("{id}-{site}")) && is_locked(path)
        };
        let mut ours = self.ours.clone();
        if self.paths().is_ok_and(|it| it.iter().any(is_a_namesakes)) {
            ours[2] = format!("{:016x}", xxh3_64(&encode(&(site, url))));
        }
        Folder { dir: self.dir.clone(), ours }
    }

    /// Files which say that this server has seen that id replaced by an adoption: at our site, and at our URL.
    pub fn tombstones(&self, id: u64) -> [PathBuf; 2] {
        let [_, site, url, server] = &self.ours;
        [(site, "adopted"), (url, "replaced")]
            .map(|(place, how)| self.dir.join(format!("{id:016x}-{place}-{server}.{how}")))
    }

    /// A file which says that a server on this machine has seen the file system at our URL have keepers.
    pub fn note_of_keepers(&self) -> PathBuf {
        let [id, _, url, _] = &self.ours;
        self.dir.join(format!("{id}-{url}.keepers"))
    }

    /// An ancestor's tombstone names its last successor, so that a second restore of one backup marks the first as replaced too.
    pub fn mark_replaced(&self, ancestor: u64) -> io::Result<()> {
        let [our_id, ..] = &self.ours;
        for (place, path) in self.tombstones(ancestor).iter().enumerate() {
            let file =
                File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            let successor = io::read_to_string(&file)?;
            if successor != *our_id
                && let Ok(successor) = u64::from_str_radix(&successor, 16)
            {
                File::create(&self.tombstones(successor)[place])?;
            }
            file.write_all_at(our_id.as_bytes(), 0)?;
        }
        Ok(())
    }

    /// The note exists when this returns, so that a server which is killed at once can start again.
    pub fn begin_writing(&self) -> Writer {
        let path = self.dir.join(self.ours.join("-"));
        let ((wake, woken), unwritten) = (sync_channel(1), Arc::<Unwritten>::default());
        let writer = Writer { unwritten: unwritten.clone(), wake };
        let file = self.create(&path);
        let warn = move |why: io::Error| {
            tracing::warn!(
                "cannot write {}: {why}. After a restart, this server will not know an older copy of \
                 the store from its original",
                path.display()
            );
        };
        let warn_later = warn.clone();
        let thread = std::thread::Builder::new().name("high-water".into());
        let spawn =
            |file| thread.spawn(move || keep(&file, &unwritten, &woken).unwrap_or_else(warn_later));
        file.and_then(spawn).map(drop).unwrap_or_else(warn);
        writer
    }

    fn create(&self, path: &Path) -> io::Result<File> {
        fs::create_dir_all(&self.dir)?;
        // Whoever can open a note can lock it, and so keep its server waiting, or pass for that server.
        let file =
            File::options().write(true).create(true).truncate(false).mode(PRIVATE).open(path)?;
        file.set_permissions(Permissions::from_mode(PRIVATE))?;
        if file.try_lock_shared().is_err() {
            tracing::warn!("waiting for the process that has locked {}", path.display());
            file.lock_shared()?;
        }
        write(&file, 0, (ShardId(0), Mark::default()))?;
        Ok(file)
    }
}

pub struct Writer {
    unwritten: Arc<Unwritten>,
    wake: SyncSender<()>,
}

impl Writer {
    pub fn note(&self, shard: ShardId, mark: Mark) {
        let slot = 1 + 2 * usize::from(shard.0) + usize::from(mark.fence.is_some());
        self.unwritten.lock().insert(slot, (shard, mark));
        let _ = self.wake.try_send(());
    }
}

fn keep(file: &File, unwritten: &Unwritten, woken: &Receiver<()>) -> io::Result<()> {
    let mut synced = Instant::now();
    for () in woken {
        let marks = std::mem::take(&mut *unwritten.lock());
        marks.into_iter().try_for_each(|(slot, mark)| write(file, slot, mark))?;
        if synced.elapsed() >= SYNC_GAP {
            file.sync_data()?;
            synced = Instant::now();
        }
    }
    Ok(())
}

fn write(file: &File, slot: usize, mark: (ShardId, Mark)) -> io::Result<()> {
    let sealed = seal(SEAL, &mark);
    assert!(sealed.len() < SLOT);
    file.write_all_at(&[&[sealed.len() as u8], &sealed[..]].concat(), (slot * SLOT) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_of_the_first_form_is_found_by_its_own_server() {
        let (dir, identity) = (tempfile::tempdir().unwrap(), Identity::default());
        let name = format!("0000000000000000-{:016x}", xxh3_64(b"\x01\x00\x01a"));
        fs::write(dir.path().join(name), [0_u64, 8].map(u64::to_le_bytes).concat()).unwrap();
        let read =
            |server| PlainNote::read(dir.path(), &identity, server).unwrap().map(|it| it.records);
        assert_eq!([read("a"), read("b")], [Some(vec![(ShardId(1), 7)]), None]);
    }
}
