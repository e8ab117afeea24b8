//! The thread that has a keeper's core, its disk and its links, so that a record crosses no thread.
//!
//! It waits for each sync itself. What arrives meanwhile stays in the sockets, and shares the next one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use baton_keeper::keeper::{Effect, Link, Write};
use baton_keeper::message::KeeperStatus;
use baton_keeper::{FromKeeper, Keeper, ToKeeper};
use baton_net::latency::Recorder;
use baton_net::{Connection, Error, Sender, clock};
use baton_protocol::Tick;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::task::{LocalSet, spawn_local};

use super::disk::Disk;

/// Each shard has one, and each server a few more.
const LINKS_MAX: usize = 4096;

/// What other threads can see, even while the disk hangs.
pub struct Meter {
    pub reading: Mutex<Reading>,
    pub syncs: Recorder,
}

#[derive(Clone)]
pub struct Reading {
    pub contents: KeeperStatus,
    pub links: usize,
    pub syncing_since: Option<Tick>,
}

struct Driver {
    keeper: RefCell<Keeper>,
    links: RefCell<BTreeMap<Link, Sender<FromKeeper>>>,
    has_heard: Notify,
}

/// Returns only if the disk fails. The process must then end.
pub async fn run(
    keeper: Keeper,
    disk: Disk,
    meter: Arc<Meter>,
    mut callers: mpsc::Receiver<Connection>,
) -> anyhow::Error {
    let (keeper, links, has_heard) = (keeper.into(), RefCell::default(), Notify::new());
    let (driver, tasks) = (Rc::new(Driver { keeper, links, has_heard }), LocalSet::new());
    let serving = driver.clone();
    tasks.spawn_local(async move {
        let mut link = Link(0);
        while let Some(connection) = callers.recv().await {
            link.0 += 1;
            if serving.links.borrow().len() < LINKS_MAX {
                spawn_local(serving.clone().serve(link, connection));
            }
        }
    });
    let write = async {
        loop {
            driver.has_heard.notified().await;
            if let Err(error) = driver.write_what_was_heard(&disk, &meter) {
                return error;
            }
        }
    };
    tasks.run_until(write).await
}

impl Driver {
    async fn serve(self: Rc<Self>, link: Link, mut connection: Connection) -> Result<(), Error> {
        connection.adopt()?;
        let (sender, mut receiver) = connection.split::<FromKeeper, ToKeeper>();
        self.links.borrow_mut().insert(link, sender);
        let mut effects = Vec::new();
        // A caller that does not read its replies is not read from, which bounds them.
        while receiver.drained().await.is_ok()
            && let Ok(message) = receiver.recv().await
        {
            if let ToKeeper::Found { file_system, .. } = message {
                tracing::warn!("an operator founds this keeper for file system {file_system:016x}");
            }
            self.keeper.borrow_mut().heard(link, message, &mut effects);
            assert!(self.send(&mut effects).is_none(), "only a poll begins a write");
            self.has_heard.notify_one();
        }
        self.links.borrow_mut().remove(&link);
        self.has_heard.notify_one();
        Ok(())
    }

    fn write_what_was_heard(&self, disk: &Disk, meter: &Meter) -> anyhow::Result<()> {
        let (mut keeper, mut effects) = (self.keeper.borrow_mut(), Vec::new());
        keeper.poll(&mut effects);
        if let Some(write) = self.send(&mut effects) {
            let began = clock::tick();
            meter.reading.lock().syncing_since = Some(began);
            disk.write(&write)?;
            keeper.synced(&mut effects);
            assert!(self.send(&mut effects).is_none(), "only a poll begins a write");
            meter.syncs.record(clock::tick() - began);
        }
        let (contents, links) = (keeper.status(), self.links.borrow().len());
        *meter.reading.lock() = Reading { contents, links, syncing_since: None };
        Ok(())
    }

    /// Sends the replies, with one system call for each link, and returns the write if there is one.
    fn send(&self, effects: &mut Vec<Effect>) -> Option<Write> {
        let (links, mut queued, mut next) = (self.links.borrow(), BTreeMap::new(), None);
        for effect in effects.drain(..) {
            match effect {
                Effect::Send { link, message } => {
                    if let Some(sender) = links.get(&link) {
                        sender.queue(&message);
                        queued.insert(link, sender);
                    }
                }
                Effect::Write(write) => next = Some(write),
            }
        }
        queued.into_values().for_each(Sender::flush);
        next
    }
}
