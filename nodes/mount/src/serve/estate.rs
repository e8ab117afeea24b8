//! All that a mount leaves to the process that goes on with its connection and its session.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use baton_client::{Generation, Host, SnapshotsEstate};
use baton_fuse::Session;
use baton_kernel_cache::{Ledger, Recall, duties};
use baton_net::clock::tick as now;
use baton_protocol::{Tick, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::FileSystem;
use crate::expiry::HeldBackEstate;
use crate::files::FileEstate;
use crate::kernel::TrialEstate;
use crate::locks::LocksEstate;
use crate::names::{DirectoryEstate, NamelessEstate};
use crate::options::Options;

/// It is pinned, since the heir may be of a later release. With it go the descriptors of the register of locks,
/// and then that of the table of file handles.
#[derive(Serialize, Deserialize)]
pub struct Estate<L = Ledger> {
    foundations: Foundations,
    ledger: L,
    trial: TrialEstate,
    root_is_shown: bool,
    files: Vec<FileEstate>,
    directories: Vec<DirectoryEstate>,
    nameless: NamelessEstate,
    snapshots: SnapshotsEstate,
    held_back: Option<HeldBackEstate>,
    /// The number of the last loss that a `syncfs` has reported.
    told_loss: u64,
    /// As the kernel sent them.
    unanswered: Vec<Bytes>,
}

/// The parts without which the others cannot be built.
#[derive(Serialize, Deserialize)]
pub struct Foundations {
    pub client: baton_client::Estate,
    pub locks: LocksEstate,
}

/// What an heir has left to do once it has taken over.
pub struct Inheritance {
    recall: Recall,
    unanswered: Vec<Bytes>,
    generation: Generation,
}

impl FileSystem {
    /// `None` unless all is at rest. Otherwise the whole mount stands still during `offer`, which is given the
    /// estate, encoded as a result that is no error, its descriptors, and the time until which that can cost no hold.
    pub fn bequeath<T>(
        &self,
        session: &Session,
        offer: impl FnOnce(&[u8], &[BorrowedFd], Tick) -> T,
    ) -> io::Result<Option<T>> {
        let table = self.handle_table.as_ref().map(|it| it.bequeath()).transpose()?.flatten();
        let offer = || {
            let _frozen = session.freeze()?;
            let generation = self.client.generation();
            let is_at_rest = self.arrivals.has_caught_up_with(generation)
                && self.caches.ledger().can_be_handed_over();
            let (locks, _plans) =
                is_at_rest.then(|| self.locks.bequeath().zip(self.files.stand_still()))??;
            let (files, unanswered) = (self.files.bequeath(), self.unanswered(generation)?);
            let nameless = self.names.nameless.bequeath();
            let handles = Vec::from_iter(
                files.iter().map(|it| it.handle).chain(nameless.1.iter().map(|it| it.1)),
            );
            self.client.bequeath(generation, &handles, |client, sure_until| {
                locks.offer(|locks, register| {
                    session.end_all_timeouts();
                    let ledger = self.caches.ledger();
                    let estate = ledger.can_be_handed_over().then(|| {
                        codec::encode(&Ok::<_, String>(Estate {
                            foundations: Foundations { client, locks },
                            ledger: &*ledger,
                            trial: self.caches.trial.bequeath(),
                            root_is_shown: self.caches.root_is_shown.initialized(),
                            files,
                            directories: self.names.bequeath(),
                            nameless,
                            snapshots: self.snapshots.bequeath(),
                            held_back: self.arrivals.held_back.bequeath(),
                            told_loss: self.untold_losses.told.load(Relaxed),
                            unanswered,
                        }))
                    })?;
                    let descriptors =
                        Vec::from_iter(register.into_iter().chain(&table).map(AsFd::as_fd));
                    Some(offer(&estate, &descriptors, sure_until))
                })
            })?
        };
        Ok(offer())
    }

    /// It tells the kernel and the shards nothing, and writes no file.
    pub fn inherit(
        (host, session, options): (Arc<dyn Host>, &Session, Options),
        mut estate: Estate,
        descriptors: Vec<File>,
    ) -> (Arc<FileSystem>, Inheritance) {
        let this = FileSystem::new(host, session, options, (Some(estate.foundations), descriptors));
        let recall = estate.ledger.inherit(now());
        tracing::info!(
            nodes = estate.ledger.node_count(),
            files = estate.files.len(),
            requests = estate.unanswered.len(),
            "inheriting"
        );
        *this.caches.ledger() = estate.ledger;
        this.caches.trial.inherit(estate.trial);
        estate.root_is_shown.then(|| this.caches.root_is_shown.set(()));
        this.files.inherit(estate.files);
        this.names.inherit_directories(estate.directories);
        this.names.nameless.inherit(&this.client, estate.nameless);
        this.snapshots.inherit(estate.snapshots);
        estate.held_back.into_iter().for_each(|it| this.arrivals.held_back.inherit(it));
        this.untold_losses.told.store(estate.told_loss, Relaxed);
        this.untold_losses.look_again();
        let generation = this.client.generation();
        (this, Inheritance { recall, unanswered: estate.unanswered, generation })
    }

    /// For an heir that has taken over. `thaw` lets it read requests.
    pub fn go_on(self: &Arc<Self>, session: &Session, left: Inheritance, thaw: impl FnOnce()) {
        // The client has the pages of open files dropped, and acknowledges no revocation before that.
        duties::recall(&*self.caches, &left.recall);
        self.client.wake();
        thaw();
        for request in left.unanswered {
            session.serve_inherited(&request, |it, reply| self.take(it, reply, left.generation));
        }
    }
}
