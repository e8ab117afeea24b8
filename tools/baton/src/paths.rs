//! The paths of directories that servers report by id.
//!
//! They are found in the background, since a report must also come when the directory that everyone
//! is waiting for cannot be read.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use baton_net::{AdminClient, AdminError, Dialer};
use baton_protocol::{Error, Id};
use tokio::sync::watch;

/// How long a report waits for its paths.
const PATIENCE: Duration = Duration::from_millis(500);
/// A directory may have been renamed after this long.
const TRUSTED: Duration = Duration::from_secs(60);
const KEPT: usize = 4096;

type Known = BTreeMap<Id, Found>;

struct Found {
    path: String,
    is_removed: bool,
    at: Instant,
}

pub struct Paths {
    known: watch::Receiver<Known>,
    wanted: watch::Sender<Vec<Id>>,
}

impl Paths {
    pub fn start(dialer: &Dialer) -> Paths {
        let (wanted, wishes) = watch::channel(Vec::new());
        let (publish, known) = watch::channel(Known::new());
        tokio::spawn(look_up(AdminClient::new(dialer), wishes, publish));
        Paths { known, wanted }
    }

    /// Returns when all are known, or after a moment.
    pub async fn learn(&mut self, dirs: Vec<Id>) {
        self.wanted.send_replace(dirs.clone());
        let all = self.known.wait_for(|known| dirs.iter().all(|dir| known.contains_key(dir)));
        drop(tokio::time::timeout(PATIENCE, all).await);
    }

    pub fn of(&self, dir: Id) -> String {
        match self.known.borrow().get(&dir) {
            Some(Found { path, is_removed: false, .. }) => path.clone(),
            Some(Found { path, is_removed: true, .. }) => format!("{path} (removed)"),
            None => "(no server has told its path yet)".into(),
        }
    }
}

async fn look_up(
    mut client: AdminClient,
    mut wishes: watch::Receiver<Vec<Id>>,
    known: watch::Sender<Known>,
) {
    while wishes.changed().await.is_ok() {
        let mut dirs = wishes.borrow_and_update().clone();
        if known.borrow().len() > KEPT {
            known.send_modify(|known| known.retain(|dir, _| dirs.contains(dir)));
        }
        dirs.sort_by_key(|dir| known.borrow().contains_key(dir));
        for dir in dirs {
            if known.borrow().get(&dir).is_some_and(|it| it.at.elapsed() < TRUSTED) {
                continue;
            }
            let last = known.borrow().get(&dir).map(|it| it.path.clone());
            let (path, is_removed) = match (path_if_it_exists(&mut client, dir).await, last) {
                (Ok(Some(path)), _) => (Ok(path), false),
                (Ok(None), Some(last)) => (Ok(last), true),
                (Ok(None), None) => (former_place(&mut client, dir).await, true),
                (Err(_), _) => continue,
            };
            if let Ok(path) = path {
                let found = Found { path, is_removed, at: Instant::now() };
                known.send_modify(|known| drop(known.insert(dir, found)));
            }
        }
    }
}

async fn path_if_it_exists(
    client: &mut AdminClient,
    dir: Id,
) -> Result<Option<String>, AdminError> {
    match client.path_of(dir).await {
        Err(AdminError::Refused(Error::NotFound | Error::Stale)) => Ok(None),
        path => path.map(Some),
    }
}

/// A removed directory has no name any more, but its id still tells where it was made.
async fn former_place(client: &mut AdminClient, dir: Id) -> Result<String, AdminError> {
    for ancestor in dir.lineage().skip(1).filter(|it| *it != Id::ROOT) {
        if let Some(path) = path_if_it_exists(client, ancestor).await? {
            return Ok(format!("{path}/…"));
        }
    }
    Ok("/…".into())
}
