//! Passes a running mount from one process, its **holder**, to another, its **heir**.
//!
//! The heir gets the same connection to the kernel and the same session, so programs see the same mount. The
//! holder pauses until it has nothing in hand, nothing buffered and no page lent, and then stands still while
//! the heir builds its state from an [`Estate`]. Nothing is final until the heir takes [custody](baton_fuse::Custody).
//! To the shards that is a broken link, and to the kernel a moment's freeze. `journal/replacing-a-mount.md` has the reasons.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_client::Host;
use baton_fuse::{ConnectionEstate, PAUSE, Session};
use baton_protocol::Tick;

use crate::serve::{Estate, FileSystem};
use crate::{Mount, Options};

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// A pause lets all callers go on once after this, and then after twice as long each time.
const FIRST_ROUND: Duration = Duration::from_millis(10);
/// Of each pause. One of eight rounds ends within the bound on a call, and only such are made for as long as a
/// call in hand may be waiting for a silent client. The last is for a slow machine, or a buffer that takes long to store.
const ROUNDS: [u32; 6] = [8, 8, 8, 8, 8, 11];
/// Work that outlasts the client's by this much may be waiting for a page that a resting fetch has locked.
const WORK_TAKES: Duration = Duration::from_millis(20);
/// The mount runs freely for so long after a pause in which it has not come to rest.
const BETWEEN_PAUSES: Duration = Duration::from_secs(2);

/// Its calls block, and must be made within the mount's runtime.
#[derive(Clone)]
pub struct Holder {
    pub(crate) session: Arc<Session>,
    pub(crate) file_system: Arc<FileSystem>,
}

impl Holder {
    /// Only the last one that is named can take over.
    pub fn name_heir(&self) -> io::Result<(ConnectionEstate, Vec<OwnedFd>)> {
        self.session.name_heir()
    }

    /// Returns false if the heir has taken over. This process must then end without another step.
    #[must_use]
    pub fn withdraw(&self) -> bool {
        self.session.custody().withdraw()
    }

    /// Comes to rest, and stands still during `offer`. That is given the estate, its descriptors, and the time
    /// until which standing still can cost no hold. It may return only once it has [withdrawn](Holder::withdraw).
    pub fn offer<T>(
        &self,
        is_wanted: impl Fn() -> bool,
        mut offer: impl FnMut(&[u8], &[BorrowedFd], Tick) -> T,
    ) -> io::Result<T> {
        for rounds in ROUNDS {
            PAUSE.set(true);
            let offered = self.pause(rounds, &is_wanted, &mut offer);
            PAUSE.set(false);
            self.file_system.unpark_all();
            match offered? {
                Some(outcome) => return Ok(outcome),
                None => std::thread::sleep(BETWEEN_PAUSES),
            }
        }
        Err(io::Error::other(
            "it has calls or writes that still wait for a server, the store or another client",
        ))
    }

    fn pause<T>(
        &self,
        rounds: u32,
        is_wanted: impl Fn() -> bool,
        mut offer: impl FnMut(&[u8], &[BorrowedFd], Tick) -> T,
    ) -> io::Result<Option<T>> {
        let Holder { session, file_system } = self;
        // A shard may be waiting for us, and we for a parked caller.
        let longest = file_system.leases.write / 4;
        for round in 0..rounds {
            let mut busy_at = Instant::now();
            let end = busy_at + longest.min(FIRST_ROUND * (1 << round));
            loop {
                let began = Instant::now();
                if session.has_ended() || !is_wanted() {
                    return Err(io::Error::other("the mount or its heir has ended"));
                } else if !file_system.come_to_rest() {
                    busy_at = began;
                } else if let Some(outcome) = file_system.bequeath(session, &mut offer)? {
                    return Ok(Some(outcome));
                } else if busy_at + WORK_TAKES <= began {
                    file_system.files.end_rests();
                    busy_at = began;
                }
                if end <= began {
                    break;
                }
                file_system.unpark_lock_holders();
                // A look at very many files must leave the client time to work.
                std::thread::sleep(LOOK_EVERY.max(began.elapsed()));
            }
            tracing::debug!(
                round,
                client = file_system.come_to_rest(),
                work = PAUSE.has_work(),
                awaited = ?BTreeSet::from_iter(PAUSE.awaited_nodes().iter().map(|it| (it.0, PAUSE.does_work_await(*it)))),
                "not yet at rest"
            );
            file_system.unpark_all();
        }
        Ok(None)
    }
}

/// A process that has its side processes ready, and has changed nothing yet.
pub struct Heir {
    session: Arc<Session>,
    options: Options,
}

impl Heir {
    pub fn new(
        at: &Path,
        options: Options,
        (connection, descriptors): (ConnectionEstate, Vec<OwnedFd>),
    ) -> io::Result<Heir> {
        PAUSE.freeze_until_thawed();
        let session = Session::inherit((at, options.kernel.generation), connection, descriptors)?;
        Ok(Heir { session: session.into(), options })
    }

    /// Must be called within a Tokio runtime. If it fails, the holder has been left as it was.
    pub fn take_over(
        self,
        host: Arc<dyn Host>,
        (estate, descriptors): (Estate, Vec<OwnedFd>),
        just_before: impl FnOnce(),
    ) -> io::Result<Mount> {
        let Heir { session, options } = self;
        let descriptors = descriptors.into_iter().map(File::from).collect();
        let (file_system, inheritance) =
            FileSystem::inherit((host.clone(), &session, options.clone()), estate, descriptors);
        let (readers, pools) = crate::start_threads(&session, &file_system)?;
        just_before();
        if !session.custody().take_over() {
            return Err(io::Error::other("it has stopped waiting for this process, or has died"));
        }
        file_system.go_on(&session, inheritance, || PAUSE.thaw());
        let mut mount = Mount::running(Holder { session, file_system }, readers, pools);
        mount.start_remedies(host, &options);
        Ok(mount)
    }
}
