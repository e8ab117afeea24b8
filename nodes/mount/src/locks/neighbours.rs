//! The other mounts whose lost locks stop changes here: those of our file system, and earlier ones at our path.
//!
//! Each has a [register](super::register). One in another container may have had another `/run`. If it was at our path,
//! its device's [`Label`] shows that, and once it has ended, every file of it that is still open counts as locked.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use baton_client::Generation;
use baton_fuse::{Device, Label};
use baton_net::clock::tick as now;
use baton_protocol::{LockKind, Tick};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::register::{self, Entry, Place, Reach, Standing};
use super::roll::Roll;
use super::spans::Outline;
use crate::caller::processes;

/// Changes of a directory that are further apart give it different times: twice the longest tick of Linux.
const GRAIN: Duration = Duration::from_millis(20);

pub struct Neighbours {
    place: Place,
    known: Mutex<Known>,
    /// One has lost an exclusive lock, so our client must expire.
    pub loss: Notify,
}

struct Known {
    all: Vec<Arc<Neighbour>>,
    /// The folder's device, size and mtime when we last listed it.
    stamp: Option<(u64, u64, i64, i64)>,
    /// A listing from before then may lack a register that has left the stamp as it was.
    settles: Option<Tick>,
    /// What our client was last told.
    sure_until: Tick,
    /// It has yet to expire for a loss.
    owes_expiry: bool,
}

#[derive(Serialize, Deserialize)]
pub struct NeighboursEstate {
    all: Vec<NeighbourEstate>,
    sure_until: u64,
}

#[derive(Serialize, Deserialize)]
struct NeighbourEstate {
    device: Device,
    label: Option<u64>,
    precedes_us: bool,
    losses: u64,
    written_off_at: Option<u64>,
}

impl NeighbourEstate {
    fn memory(&self) -> Memory {
        let NeighbourEstate { precedes_us, losses, written_off_at, .. } = *self;
        Memory { precedes_us, losses, written_off_at: written_off_at.map(Tick) }
    }

    /// Of one that has gone. Its register stays until another mount gets its device.
    fn last_word(&self, place: &Place) -> Option<Look> {
        let (file, reach, label) = open_register(place, &place.register_of(self.device))?;
        (label.map(|it| it.0) == self.label).then(|| {
            let neighbour = Neighbour::new(self.device, label, Notes::Register(file), reach);
            *neighbour.memory.lock() = self.memory();
            neighbour.look()
        })
    }
}

impl Neighbours {
    /// `None` while our client has yet to expire for a loss.
    pub fn bequeath(&self) -> Option<NeighboursEstate> {
        let known = self.known.lock();
        let all = known.all.iter().map(|it| {
            let Memory { precedes_us, losses, written_off_at } = *it.memory.lock();
            let (label, written_off_at) = (it.label.map(|it| it.0), written_off_at.map(|it| it.0));
            NeighbourEstate { device: it.device, label, precedes_us, losses, written_off_at }
        });
        let estate = NeighboursEstate { all: all.collect(), sure_until: known.sure_until.0 };
        (!known.owes_expiry).then_some(estate)
    }

    /// What has been lost since the other process last looked is news, and so is the end of one that had locks.
    pub fn inherit(&self, NeighboursEstate { mut all, sure_until }: NeighboursEstate) {
        let known = &mut *self.known.lock();
        for neighbour in &known.all {
            let label = neighbour.label.map(|it| it.0);
            let memory = &mut *neighbour.memory.lock();
            match all.extract_if(.., |it| (it.device, it.label) == (neighbour.device, label)).next()
            {
                Some(estate) => *memory = estate.memory(),
                None if matches!(neighbour.notes, Notes::Register(_)) => {
                    *memory = Memory::default()
                }
                None => {}
            }
        }
        known.sure_until = Tick(sure_until);
        let had_exclusive = known.sure_until != Standing::FOR_EVER;
        known.owes_expiry = all.iter().any(|gone| match gone.last_word(&self.place) {
            Some(look) => look.is_newly_lost,
            None => had_exclusive && !gone.precedes_us,
        });
        if known.owes_expiry {
            self.loss.notify_one();
        }
    }

    pub fn new(place: Place) -> Neighbours {
        let is_foreign = |(device, label): &(Device, Label)| {
            Some(*label) != place.label && !place.is_shared_with(*device, *label)
        };
        let foreign = place.label.into_iter().flat_map(Label::in_same_place).filter(is_foreign);
        let mut all = Vec::from_iter(foreign.map(|(device, label)| {
            // It may have been handed over since it got its label.
            let (name, first) = (register::token_name(label), [label.process()].into_iter());
            let token =
                first.chain(processes::all()).find_map(|it| processes::memory_file_of(it, &name));
            let notes = Notes::OutOfReach { token, presumed: OnceLock::new() };
            Neighbour::new(device, Some(label), notes, Reach::Everybody)
        }));
        add_new_ones(&place, &mut all);
        // What has been lost so far concerns nothing that we have begun.
        for neighbour in &all {
            neighbour.memory.lock().precedes_us = neighbour.look().has_ended;
        }
        let known = Known {
            all,
            stamp: None,
            settles: None,
            sure_until: Standing::FOR_EVER,
            owes_expiry: false,
        };
        Neighbours { place, known: Mutex::new(known), loss: Notify::new() }
    }

    /// [Surveys](Roll::survey) the locks of earlier mounts. Their holders may end as soon as ours answers.
    pub fn survey(&self) {
        let all = self.known.lock().all.clone();
        let has_notes = |it: &&Arc<Neighbour>| matches!(it.notes, Notes::Register(_));
        let earlier = all.iter().filter(|it| it.precedes_us()).filter(has_notes);
        earlier.flat_map(|it| it.locks()).for_each(|it| it.lost.survey());
    }

    /// Returns those that may have lost a lock. If there is news of how long our client may make changes, it is
    /// given to `tell`. While no mount comes or goes, this takes one `stat`, and a look at each register.
    pub fn look(&self, tell: impl FnOnce(Tick)) -> Vec<Arc<Neighbour>> {
        let folder = fs::metadata(&self.place.folder).ok();
        let stamp = folder.map(|it| (it.dev(), it.len(), it.mtime(), it.mtime_nsec()));
        let (known, now) = (&mut *self.known.lock(), now());
        if std::mem::replace(&mut known.stamp, stamp) != stamp {
            known.settles = Some(now + GRAIN);
        }
        let (mut sure_until, mut is_newly_lost) = (Standing::FOR_EVER, false);
        if known.settles.is_some() {
            known.settles.take_if(|it| *it <= now);
            // The last word of one that has gone may be of a loss.
            let gone = known.all.extract_if(.., |it| it.is_replaced());
            is_newly_lost = gone.filter(|it| it.look().is_newly_lost).count() > 0;
            add_new_ones(&self.place, &mut known.all);
        }
        let mut troubled = Vec::new();
        for neighbour in &known.all {
            let look = neighbour.look();
            is_newly_lost |= look.is_newly_lost;
            sure_until = sure_until.min(look.exclusive_until);
            troubled.extend(look.may_have_lost.then(|| neighbour.clone()));
        }
        if is_newly_lost && !std::mem::replace(&mut known.owes_expiry, true) {
            self.loss.notify_one();
        }
        let sure_until = if known.owes_expiry { Tick(0) } else { sure_until };
        if std::mem::replace(&mut known.sure_until, sure_until) != sure_until {
            tell(sure_until);
        }
        troubled
    }

    /// The locks that are sure to stand on the other mounts of our machine.
    pub fn standing(&self) -> Vec<Arc<Roll>> {
        let all = self.known.lock().all.clone();
        let has_notes = |it: &&Arc<Neighbour>| matches!(it.notes, Notes::Register(_));
        let ours = all.iter().filter(|it| it.reach == Reach::Everybody).filter(has_notes);
        ours.flat_map(|it| it.locks())
            .filter(|it| now() < it.sure_until)
            .map(|it| it.current)
            .collect()
    }

    /// `expire` answers for all losses that have been seen. Changes go on after the next look.
    pub fn pay_for_losses(&self, expire: impl FnOnce()) {
        let known = &mut *self.known.lock();
        expire();
        known.owes_expiry = false;
    }
}

fn add_new_ones(place: &Place, all: &mut Vec<Arc<Neighbour>>) {
    for path in fs::read_dir(&place.folder).into_iter().flatten().flatten().map(|it| it.path()) {
        // A register with the number of a mount that is out of reach is that of a still earlier one.
        if let Some(device) = register::device_of(&path)
            && device != place.device
            && all.iter().all(|it| it.device != device)
            && let Some((file, reach, label)) = open_register(place, &path)
            && !is_gone(device, label)
        {
            // This needs no room, since it only overwrites.
            let _ = (reach == Reach::Everybody).then(|| register::follow(&file));
            all.push(Neighbour::new(device, label, Notes::Register(file), reach));
        }
    }
}

/// `None` unless it can be read, and concerns us.
fn open_register(place: &Place, path: &Path) -> Option<(File, Reach, Option<Label>)> {
    let file = File::options().read(true).write(true).open(path).ok()?;
    let (reach, label) = (place.reach_of(&file).ok()??, register::label_in(&file).ok()?);
    Some((file, reach, label))
}

/// Whether the device of the mount with this label is free, or another's. Without `/sys` we cannot tell.
fn is_gone(device: Device, label: Option<Label>) -> bool {
    label.is_some() && Label::of(device) != label && fs::exists("/sys/dev/block").is_ok_and(|it| it)
}

pub struct Neighbour {
    device: Device,
    label: Option<Label>,
    notes: Notes,
    pub reach: Reach,
    memory: Mutex<Memory>,
    /// What its register last said.
    copy: Mutex<Option<Registered>>,
}

enum Notes {
    /// It is locked until its mount has ended.
    Register(File),
    /// So is the token. The register is our own making.
    OutOfReach { token: Option<File>, presumed: OnceLock<io::Result<File>> },
}

#[derive(Default)]
struct Memory {
    /// It had ended when we began.
    precedes_us: bool,
    /// The [`Standing::losses`] that we have acted on.
    losses: u64,
    /// Its locks were found gone while it was silent, and this was the last time that it had announced.
    written_off_at: Option<Tick>,
}

struct Look {
    has_ended: bool,
    may_have_lost: bool,
    /// These two are of the locks whose loss would stop everybody here.
    is_newly_lost: bool,
    exclusive_until: Tick,
}

/// The locks in a register.
#[derive(Clone)]
pub struct Registered {
    pub lost: Arc<Roll>,
    pub current: Arc<Roll>,
    /// Until when the current ones are sure to stand.
    pub sure_until: Tick,
    /// Then nobody strikes a lock out when its file is closed.
    pub is_unattended: bool,
    version: u64,
}

impl Neighbour {
    fn new(device: Device, label: Option<Label>, notes: Notes, reach: Reach) -> Arc<Neighbour> {
        let (memory, copy) = Default::default();
        Arc::new(Neighbour { device, label, notes, reach, memory, copy })
    }

    pub fn precedes_us(&self) -> bool {
        self.memory.lock().precedes_us
    }

    /// This waits for nothing.
    fn look(&self) -> Look {
        let has_ended = self.has_ended();
        let standing = match &self.notes {
            Notes::Register(file) => Standing::read(file),
            Notes::OutOfReach { presumed, .. } => match presumed.get() {
                Some(Ok(file)) => Standing::read(file),
                _ => Ok(Standing { has_lost: has_ended, ..Standing::EMPTY }),
            },
        };
        // Each change then tries to read the entries, and fails.
        let standing = standing.unwrap_or(Standing { has_lost: true, ..Standing::EMPTY });
        let memory = &mut *self.memory.lock();
        let is_over = has_ended || memory.written_off_at == Some(standing.sure_until);
        let may_have_lost = standing.has_lost
            || standing.sure_until <= now()
            || is_over && standing.sure_until != Standing::FOR_EVER;
        let left = if is_over { standing.after_their_loss() } else { standing };
        let is_followed = self.reach == Reach::Everybody;
        let is_out_of_reach = matches!(self.notes, Notes::OutOfReach { .. });
        let losses = left.losses + u64::from(is_out_of_reach && has_ended);
        Look {
            has_ended,
            may_have_lost,
            is_newly_lost: std::mem::replace(&mut memory.losses, losses) < losses && is_followed,
            exclusive_until: match is_followed && left.has_exclusive {
                true => left.sure_until,
                false => Standing::FOR_EVER,
            },
        }
    }

    /// This may search `/proc`, and so wait for our own answers.
    pub fn locks(&self) -> io::Result<Registered> {
        let (copy, has_ended) = (&mut *self.copy.lock(), self.has_ended());
        let register = self.register()?;
        let Standing { sure_until, version, generation, .. } = Standing::read(register)?;
        let is_unattended = has_ended || self.memory.lock().written_off_at == Some(sure_until);
        let known =
            copy.as_ref().filter(|it| (it.version, it.is_unattended) == (version, is_unattended));
        let note_its_end = |lost: &Roll| {
            if has_ended && matches!(self.notes, Notes::Register(_)) {
                lost.note_end_of_mount(register::file_system_in(register)?);
            }
            io::Result::Ok(())
        };
        if let Some(known) = known {
            note_its_end(&known.lost)?;
            return Ok(Registered { sure_until, ..known.clone() });
        }
        let all = Entry::read_all(register)?.into_iter().map(|(_, entry)| entry);
        let (lost, current): (Vec<_>, Vec<_>) =
            all.partition(|it| is_unattended || it.generation < generation);
        let [lost, current] = [lost, current].map(|it| Roll::new(self.device, it));
        note_its_end(&lost)?;
        Ok(copy.insert(Registered { lost, current, sure_until, is_unattended, version }).clone())
    }

    /// As of the last [`Neighbour::locks`].
    pub fn known_lost(&self) -> Option<Arc<Roll>> {
        self.copy.lock().as_ref().map(|it| it.lost.clone())
    }

    fn register(&self) -> io::Result<&File> {
        let presume = || register::in_memory(processes::all().flat_map(|it| self.presumed_of(it)));
        match &self.notes {
            Notes::Register(file) => Ok(file),
            Notes::OutOfReach { presumed, .. } => {
                presumed.get_or_init(presume).as_ref().map_err(|it| it.kind().into())
            }
        }
    }

    /// The most that the process can have held. No file of a dead mount can be opened anew.
    fn presumed_of(&self, process: u32) -> impl Iterator<Item = Entry> {
        let last = i64::MAX as u64;
        processes::files_on(self.device, process).map(move |node| Entry {
            node,
            id: None,
            kind: LockKind::Flock,
            is_private: false,
            is_writable: None,
            bytes: Outline { first: 0, last, is_exclusive: true, is_whole: true, sample: 0 },
            owner: 0,
            process,
            generation: Generation(0),
            is_acknowledged: false,
            taking: Default::default(),
        })
    }

    /// Its locks count as lost for as long as this is the last time that it has announced.
    pub fn write_off(&self, sure_until: Tick) {
        self.memory.lock().written_off_at = Some(sure_until);
    }

    /// Changes its register for all mounts, unless that is still its own to write. If this fails, they only go on refusing.
    pub fn amend(&self, amend: impl FnOnce(&File) -> io::Result<()>) {
        let _ = self.has_ended().then(|| self.register().and_then(amend));
    }

    /// Its device is free, or another mount's, so no descriptor of it is left.
    pub fn is_replaced(&self) -> bool {
        let is_removed = |file: &File| file.metadata().is_ok_and(|it| it.nlink() == 0);
        matches!(&self.notes, Notes::Register(file) if is_removed(file))
            || is_gone(self.device, self.label)
    }

    fn has_ended(&self) -> bool {
        match &self.notes {
            Notes::Register(file) | Notes::OutOfReach { token: Some(file), .. } => {
                file.try_lock_shared().is_ok()
            }
            Notes::OutOfReach { token: None, .. } => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_fuse::NodeId;
    use baton_protocol::{Id, Ino, Machine};

    use super::super::register::Register;
    use super::*;

    const LATER: Tick = Tick(u64::MAX - 1);

    fn entry(ino: u64) -> Entry {
        Entry {
            node: NodeId(ino),
            id: Some(Id::ROOT.file(Ino(ino))),
            kind: LockKind::Flock,
            is_private: true,
            is_writable: Some(false),
            bytes: Outline { first: 2, last: 4, is_exclusive: true, is_whole: false, sample: 3 },
            owner: 5,
            process: 6,
            generation: Generation(0),
            is_acknowledged: false,
            taking: Default::default(),
        }
    }

    fn with_an_exclusive_lock(place: Place) -> Register {
        let mut register = Register::new(place);
        register.enter(None, &entry(9)).unwrap();
        register.set(Standing { sure_until: LATER, has_exclusive: true, ..register.standing() });
        register
    }

    /// What the client is told, before and after any expiry.
    fn news(neighbours: &Neighbours) -> Vec<Tick> {
        let mut told = Vec::new();
        neighbours.look(|it| told.push(it));
        neighbours.pay_for_losses(|| {});
        neighbours.look(|it| told.push(it));
        told
    }

    #[test]
    fn the_locks_that_stood_when_a_mount_ended_stop_everybody_at_its_path_and_on_its_machine() {
        let folder = tempfile::tempdir().unwrap();
        let place = |minor, at: &str, of, on| {
            Place::new(folder.path(), Device { major: 0, minor }, at.as_ref(), of, Machine(on))
        };
        let found_by = |at, of, on| Neighbours::new(place(1, at, of, on)).look(drop).pop();
        let mut first = with_an_exclusive_lock(place(0, "/shows", 1, 1));
        let slot = first.enter(None, &entry(8)).unwrap();
        first.rewrite(slot, None);
        first.end();
        let others = [("/other", 2, 1), ("/other", 1, 2), ("/other", 1, 1), ("/shows/", 2, 2)];
        assert_eq!(
            others.map(|(at, of, on)| found_by(at, of, on).map(|it| it.reach)),
            [None, Some(Reach::Holders), Some(Reach::Everybody), Some(Reach::Everybody)]
        );

        let left = found_by("/shows", 1, 1).unwrap();
        assert_eq!(left.locks().unwrap().lost.entries(), [entry(9)]);
        assert!(!left.is_replaced());
        Register::new(place(0, "/shows", 1, 1));
        assert!(found_by("/shows", 1, 1).is_none() && left.is_replaced());
    }

    #[test]
    fn each_loss_of_an_exclusive_lock_is_told_once_even_if_its_file_has_been_closed_since() {
        type Loss = fn(&mut Register, &Neighbours);
        let expires: Loss = |theirs, _| theirs.expired(Generation(1), true);
        let ends: Loss = |theirs, _| theirs.end();
        let is_written_off: Loss = |_, ours| ours.known.lock().all[0].write_off(LATER);
        let is_cleared: Loss = |theirs, ours| {
            theirs.end();
            ours.known.lock().all[0].amend(register::clear);
        };
        let stories =
            [[expires, ends], [ends, is_cleared], [is_written_off, expires], [is_cleared, ends]];
        for [first, then] in stories {
            let folder = tempfile::tempdir().unwrap();
            let place = |minor, at: &str| {
                Place::new(folder.path(), Device { major: 0, minor }, at.as_ref(), 1, Machine(1))
            };
            let ours = Neighbours::new(place(1, "/other"));
            let mut theirs = with_an_exclusive_lock(place(0, "/shows"));
            assert!(!theirs.is_followed());
            assert_eq!(news(&ours), [LATER]);
            assert!(theirs.is_followed());
            first(&mut theirs, &ours);
            assert_eq!(news(&ours), [Tick(0), Standing::FOR_EVER]);
            then(&mut theirs, &ours);
            assert_eq!(news(&ours), []);
        }
    }
}
