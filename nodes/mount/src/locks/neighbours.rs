//! The machine's other mounts whose lost locks stop changes here: those of our file system, and earlier ones at our path.
//!
//! Each has a [register](super::register). One in another container may have had another `/run`. If it was at our path,
//! its device's [`Label`] shows that, and once it has ended, every file of it that is still open counts as locked.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use baton_client::Generation;
use baton_fuse::Label;
use baton_net::clock::tick as now;
use baton_protocol::{Id, LockKind, Tick};
use parking_lot::Mutex;

use super::register::{self, Device, Entry, Place, Standing};
use super::reliance::{Held, LostLocks, Of};
use super::spans::Span;
use crate::caller::processes::{self, Moment};

/// How often we look whether anybody still has a file open that was locked on a mount that has ended.
const ENDED_LOOK_EVERY: Duration = Duration::from_secs(2);
/// Changes of a directory that are further apart give it different times: twice the longest tick of Linux.
const GRAIN: Duration = Duration::from_millis(20);

pub struct Neighbours {
    place: Place,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    all: Arc<[Arc<Neighbour>]>,
    /// The folder's device, size and mtime when we last listed it.
    stamp: Option<(u64, u64, i64, i64)>,
    /// A listing from before then may lack a register that has left the stamp as it was.
    settles: Option<Tick>,
}

impl Neighbours {
    pub fn new(place: Place) -> Neighbours {
        let is_foreign = |(device, label): &(Device, Label)| {
            Some(*label) != place.label && !place.is_shared_with(*device, *label)
        };
        let foreign = place.label.into_iter().flat_map(Label::in_same_place).filter(is_foreign);
        let foreign = foreign.map(|(device, label)| {
            let token = processes::memory_file_of(label.process(), &register::token_name(label));
            Neighbour::new(
                (device, Some(label)),
                Notes::OutOfReach(token, OnceLock::new()),
                true,
                true,
            )
        });
        let all = with_new_ones(&place, &Vec::from_iter(foreign), true);
        Neighbours { place, known: Mutex::new(Known { all, ..Known::default() }) }
    }

    /// While no mount comes or goes, this takes one `stat`.
    pub fn all(&self) -> Arc<[Arc<Neighbour>]> {
        let folder = fs::metadata(&self.place.folder).ok();
        let stamp = folder.map(|it| (it.dev(), it.len(), it.mtime(), it.mtime_nsec()));
        let (known, now) = (&mut *self.known.lock(), now());
        if std::mem::replace(&mut known.stamp, stamp) != stamp {
            known.settles = Some(now + GRAIN);
        }
        if known.settles.is_some() {
            known.settles.take_if(|it| *it <= now);
            known.all = with_new_ones(&self.place, &known.all, false);
        }
        known.all.clone()
    }
}

fn with_new_ones(place: &Place, known: &[Arc<Neighbour>], we_start: bool) -> Arc<[Arc<Neighbour>]> {
    let mut all = Vec::from_iter(known.iter().filter(|it| !it.is_replaced()).cloned());
    for path in fs::read_dir(&place.folder).into_iter().flatten().flatten().map(|it| it.path()) {
        // A register with the number of a mount that is out of reach is that of a still earlier one.
        if let Some(device) = register::device_of(&path)
            && device != place.device
            && all.iter().all(|it| it.device != device)
            && let Ok(file) = File::options().read(true).write(true).open(path)
            && let Ok([has_our_path, has_our_files]) = place.compare(&file)
            && (has_our_path || has_our_files)
            && let Ok(label) = register::label_in(&file)
            && !is_gone(device, label)
        {
            all.push(Neighbour::new(
                (device, label),
                Notes::Register(file),
                has_our_path,
                we_start,
            ));
        }
    }
    all.into()
}

/// Whether the device of the mount with this label is free, or another's. Without `/sys` we cannot tell.
fn is_gone(device: Device, label: Option<Label>) -> bool {
    label.is_some() && Label::of(device) != label && fs::exists("/sys/dev/block").is_ok_and(|it| it)
}

pub struct Neighbour {
    device: Device,
    label: Option<Label>,
    notes: Notes,
    /// It may still be running, if it was only detached.
    pub has_our_path: bool,
    /// It had ended when we began.
    pub precedes_us: bool,
    /// What its register last said, and at which version, before or after its end.
    read: Mutex<Option<((u64, bool), Unvouched)>>,
    is_watched: Once,
    /// It has ended, and nobody has any of its locked files open.
    is_over: OnceLock<()>,
}

/// Either file is locked until its mount has ended.
enum Notes {
    Register(File),
    /// The mount's token, and the locks that we presume.
    OutOfReach(Option<File>, OnceLock<Arc<LostLocks>>),
}

/// The locks of a mount that does not vouch for all of them.
#[derive(Clone)]
pub struct Unvouched {
    pub lost: Arc<LostLocks>,
    /// The others, unless it has ended.
    pub current: Option<Arc<LostLocks>>,
    /// Otherwise only the servers know whether those still stand.
    pub current_stand: bool,
}

impl Neighbour {
    fn new(
        (device, label): (Device, Option<Label>),
        notes: Notes,
        has_our_path: bool,
        we_start: bool,
    ) -> Arc<Neighbour> {
        Arc::new(Neighbour {
            device,
            label,
            precedes_us: we_start && notes.have_ended(),
            notes,
            has_our_path,
            read: Mutex::default(),
            is_watched: Once::new(),
            is_over: OnceLock::new(),
        })
    }

    /// Whether [`Neighbour::unvouched`] is sure to find nothing. This waits for nothing.
    pub fn is_in_order(&self) -> bool {
        match &self.notes {
            _ if self.is_over.get().is_some() => true,
            Notes::OutOfReach(..) => !self.notes.have_ended(),
            Notes::Register(file) => Standing::read(file).is_ok_and(|it| {
                let until = it.vouched_until;
                !it.has_lost
                    && (until == Standing::FOR_EVER || now() < until && !self.notes.have_ended())
            }),
        }
    }

    /// Whether the file was among its lost locks when we last looked.
    pub fn was_found_to_lock(&self, id: Id) -> bool {
        let lost = match &self.notes {
            Notes::Register(_) => self.read.lock().as_ref().map(|(_, it)| it.lost.clone()),
            Notes::OutOfReach(_, presumed) => presumed.get().cloned(),
        };
        lost.is_some_and(|it| it.has_any(Of::Only(id)))
    }

    /// This may search `/proc`, and so wait for our own answers.
    pub fn unvouched(self: &Arc<Self>) -> io::Result<Option<Unvouched>> {
        if self.is_replaced() {
            self.is_over.get_or_init(|| ());
        }
        if self.is_in_order() {
            return Ok(None);
        }
        let found = match &self.notes {
            Notes::Register(file) => self.read(file)?,
            Notes::OutOfReach(_, presumed) => {
                let search = || processes::all().flat_map(|it| self.presumed_of(it));
                let lost = presumed.get_or_init(|| LostLocks::new(self.device, search(), None));
                Unvouched { lost: lost.clone(), current: None, current_stand: false }
            }
        };
        if found.current.is_none() {
            let (this, lost) = (self.clone(), found.lost.clone());
            let thread = std::thread::Builder::new().name("old-locks".into());
            // Without it, changes only go on taking longer.
            self.is_watched.call_once(|| drop(thread.spawn(move || this.outwait(&lost))));
        }
        Ok(Some(found))
    }

    fn read(&self, register: &File) -> io::Result<Unvouched> {
        let last = &mut *self.read.lock();
        let (has_ended, standing) = (self.notes.have_ended(), Standing::read(register)?);
        let (version, current_stand) =
            ((standing.version, has_ended), now() < standing.vouched_until);
        if let Some((_, found)) = last.as_ref().filter(|it| it.0 == version) {
            return Ok(Unvouched { current_stand, ..found.clone() });
        }
        let all = Entry::read_all(register)?.into_iter().map(|(_, entry)| Held::from(entry));
        let (lost, others): (Vec<_>, Vec<_>) =
            all.partition(|it| has_ended || it.entry.generation < standing.generation);
        let (was_lost, was_current) = last.take().map(|(_, it)| (it.lost, it.current)).unzip();
        let found = Unvouched {
            lost: LostLocks::new(self.device, lost, was_lost),
            current_stand,
            current: (!has_ended)
                .then(|| LostLocks::new(self.device, others, was_current.flatten())),
        };
        Ok(last.insert((version, found)).1.clone())
    }

    /// The most that the process can have held. No file of a dead mount can be opened anew.
    fn presumed_of(&self, process: u32) -> impl Iterator<Item = Held> {
        processes::files_on(self.device, process).map(move |node| {
            Held::from(Entry {
                node,
                id: None,
                kind: LockKind::Flock,
                is_private: false,
                is_whole: true,
                owner: 0,
                grant: 0,
                bytes: Span { first: 0, last: i64::MAX as u64, is_exclusive: true },
                process,
                since: processes::start_of(process).unwrap_or(Moment(0)),
                generation: Generation(0),
                is_acknowledged: false,
            })
        })
    }

    fn outwait(&self, lost: &LostLocks) {
        while !self.is_replaced() && lost.is_any_open() {
            std::thread::sleep(ENDED_LOOK_EVERY);
        }
        self.is_over.get_or_init(|| ());
        if let Notes::Register(file) = &self.notes {
            // No later mount need look at it.
            let _ = register::clear(file);
        }
    }

    /// Tells the other mounts too, unless the register is still its mount's to write.
    pub fn note_acknowledged(&self, is_meant: impl Fn(&Entry) -> bool) {
        if let Notes::Register(file) = &self.notes
            && self.notes.have_ended()
        {
            // Otherwise they only go on refusing.
            let _ = register::acknowledge_in(file, is_meant);
        }
    }

    /// Its device is free, or another mount's.
    pub fn is_replaced(&self) -> bool {
        let is_removed = |file: &File| file.metadata().is_ok_and(|it| it.nlink() == 0);
        matches!(&self.notes, Notes::Register(file) if is_removed(file))
            || is_gone(self.device, self.label)
    }
}

impl Notes {
    fn have_ended(&self) -> bool {
        match self {
            Notes::Register(file) | Notes::OutOfReach(Some(file), _) => {
                file.try_lock_shared().is_ok()
            }
            Notes::OutOfReach(None, _) => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_fuse::NodeId;
    use baton_protocol::Ino;

    use super::super::register::Register;
    use super::*;

    fn entry(ino: u64) -> Entry {
        Entry {
            node: NodeId(ino),
            id: Some(Id::ROOT.file(Ino(ino))),
            kind: LockKind::Flock,
            is_private: true,
            is_whole: false,
            owner: 5,
            grant: 7,
            bytes: Span { first: 2, last: 3, is_exclusive: true },
            process: 4,
            since: Moment(6),
            generation: Generation(0),
            is_acknowledged: false,
        }
    }

    /// The lost locks, and the others.
    fn entries(neighbour: &Neighbour) -> [Vec<Entry>; 2] {
        let Notes::Register(file) = &neighbour.notes else { panic!("it is in reach") };
        let Unvouched { lost, current, .. } = neighbour.read(file).unwrap();
        let list = |it: Arc<LostLocks>| it.all().map(|it| it.entry.clone()).collect();
        [list(lost), current.map_or(Vec::new(), list)]
    }

    #[test]
    fn only_a_mount_of_the_same_path_or_file_system_finds_the_locks_that_stood_when_another_ended()
    {
        let folder = tempfile::tempdir().unwrap();
        let place = |minor, at: &str, of| Place::new(folder.path(), (0, minor), at.as_ref(), of);
        let found_by = |at, of| Neighbours::new(place(1, at, of)).all();
        let mut first = Register::new(place(0, "/shows", 1));
        let slots = [8, 9].map(|ino| first.enter(None, &entry(ino)).unwrap());
        first.strike(slots[0]);
        assert_eq!([found_by("/other", 2).len(), found_by("/other", 1).len()], [0, 1]);

        let left = &found_by("/shows/", 2)[0];
        assert_eq!((left.device, left.notes.have_ended()), ((0, 0), false));
        first.end();
        assert_eq!(entries(left), [vec![entry(9)], vec![]]);
        assert!(!left.is_replaced());
        Register::new(place(0, "/shows", 1));
        assert!(found_by("/shows", 1).is_empty() && left.is_replaced());
    }

    #[test]
    fn a_later_mounts_locks_are_in_doubt_unless_it_vouches_for_them_and_lost_once_it_has_expired() {
        let folder = tempfile::tempdir().unwrap();
        let place = |minor, at: &str| Place::new(folder.path(), (0, minor), at.as_ref(), 1);
        let ours = Neighbours::new(place(1, "/other"));
        assert!(ours.all().is_empty());
        let mut theirs = Register::new(place(0, "/shows"));
        theirs.enter(None, &entry(8)).unwrap();
        let neighbour = &ours.all()[0];
        assert!(!neighbour.is_in_order());
        assert_eq!(entries(neighbour), [vec![], vec![entry(8)]]);

        theirs.vouch(now() + Duration::from_secs(86_400), false);
        assert!(neighbour.is_in_order());
        theirs.expired(Generation(1));
        assert!(!neighbour.is_in_order());
        assert_eq!(entries(neighbour), [vec![entry(8)], vec![]]);
    }
}
