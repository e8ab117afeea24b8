//! A process's credential, which follows its file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_protocol::Timestamp;
use baton_protocol::message::Rights;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use super::keys::Keys;
use super::role::keeper_dns_suffix;
use super::{Role, secret_file};
use crate::Error;

/// Names the file that [`Credential::from_environment`] reads.
pub const VARIABLE: &str = "BATON_CREDENTIAL";

const LOOK_GAP: Duration = Duration::from_secs(1);
/// The old connections last until every server has heard of the new credential.
const OVERLAP: Duration = Duration::from_secs(5);

/// Cheap to clone.
#[derive(Clone)]
pub struct Credential(Arc<Shared>);

struct Shared {
    keys: Mutex<Arc<Keys>>,
    /// The last renewal that was taken up, as PEM.
    renewal: watch::Sender<Option<String>>,
    /// With what it last held.
    file: Option<(PathBuf, tokio::sync::Mutex<String>)>,
}

/// What servers know a session's credential by.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Serials {
    first: u64,
    latest: u64,
}

impl Credential {
    pub fn serials(&self) -> Serials {
        let keys = self.keys();
        let latest = keys.holder.serial;
        Serials { first: keys.first.get().copied().unwrap_or(latest), latest }
    }

    /// For going on with another process's session. Returns false unless this is that credential, or renews it.
    #[must_use]
    pub fn follow(&self, Serials { first, latest }: Serials) -> bool {
        let keys = self.keys();
        let renews = u32::try_from(latest).is_ok_and(|it| keys.holder.renews.contains(it));
        (keys.holder.serial == latest || renews)
            && (keys.holder.serial == first || *keys.first.get_or_init(|| first) == first)
    }

    pub fn from_environment() -> Result<Option<Credential>, Error> {
        let file = std::env::var_os(VARIABLE).filter(|file| !file.is_empty());
        file.map(|file| Credential::read(file.as_ref())).transpose()
    }

    pub fn read(file: &Path) -> Result<Credential, Error> {
        Credential::of_file(file, secret_file::read(file).map_err(|why| unusable(file, why))?)
    }

    /// For a file that has been read already.
    pub fn of_file(file: &Path, pem: String) -> Result<Credential, Error> {
        let keys = Keys::from_pem(&pem).map_err(|why| unusable(file, why))?;
        // A pipe can be read only once.
        let path = std::path::absolute(file).ok().filter(|it| it.is_file());
        Ok(Credential::new(keys, path.map(|path| (path, pem.into()))))
    }

    pub fn from_pem(pem: &str) -> Result<Credential, Box<dyn std::error::Error + Send + Sync>> {
        Ok(Credential::new(Keys::from_pem(pem)?, None))
    }

    fn new(keys: Keys, file: Option<(PathBuf, tokio::sync::Mutex<String>)>) -> Credential {
        Credential(Arc::new(Shared {
            keys: Mutex::new(Arc::new(keys)),
            renewal: Default::default(),
            file,
        }))
    }

    pub fn role(&self) -> Role {
        self.keys().holder.role
    }

    /// Whether it was issued to the keeper of this name, of whichever store.
    pub fn is_of_keeper(&self, name: &str) -> bool {
        let (keys, suffix) = (self.keys(), keeper_dns_suffix(name));
        webpki::EndEntityCert::try_from(&keys.own)
            .is_ok_and(|own| own.valid_dns_names().any(|it| it.ends_with(&suffix)))
    }

    pub fn rights(&self) -> Rights {
        self.keys().holder.rights()
    }

    pub fn expires(&self) -> Timestamp {
        self.keys().holder.expires
    }

    /// Has each renewal that is taken up, as PEM.
    pub fn renewals(&self) -> watch::Receiver<Option<String>> {
        self.0.renewal.subscribe()
    }

    pub(crate) fn keys(&self) -> Arc<Keys> {
        self.0.keys.lock().clone()
    }

    /// Takes up each renewal, for as long as the credential is in use.
    pub(crate) fn follow_its_file(&self) {
        let shared = Arc::downgrade(&self.0);
        let follow = async move {
            while let Some(credential) = shared.upgrade().map(Credential) {
                credential.look().await;
                drop(credential);
                sleep(LOOK_GAP).await;
            }
        };
        if self.0.file.is_some() {
            tokio::spawn(follow);
        }
    }

    pub(crate) async fn has_replaced(&self, old: &Arc<Keys>) -> bool {
        self.look().await;
        !Arc::ptr_eq(old, &self.keys())
    }

    async fn look(&self) {
        let Some((path, seen)) = &self.0.file else { return };
        let mut seen = seen.lock().await;
        // A file that is being replaced may be missing or empty.
        let file = path.clone();
        let pem = tokio::task::spawn_blocking(move || secret_file::read(&file)).await;
        let pem = pem.ok().and_then(Result::ok).unwrap_or_default();
        if pem.is_empty() || pem == *seen {
            return;
        }
        let (old, file) = (self.keys(), path.display());
        match renewal_of(&old, &pem) {
            Ok(None) => {}
            Ok(Some(new)) => {
                tracing::info!(%file, serial = new.holder.serial, "took up a renewed credential");
                *self.0.keys.lock() = Arc::new(new);
                self.0.renewal.send_replace(Some(pem.clone()));
                tokio::spawn(async move {
                    sleep(OVERLAP).await;
                    old.is_retired.store(true, Relaxed);
                });
            }
            Err(why) => tracing::error!(%file, "cannot take up the new credential: {why}"),
        }
        *seen = pem;
    }
}

fn unusable(file: &Path, why: impl ToString) -> Error {
    Error::Credential(secret_file::shown(file), why.to_string())
}

/// A client's holds and its changes in flight belong to its first credential. Shards keep them for
/// as long as that has a renewal which is not revoked.
fn renewal_of(old: &Keys, pem: &str) -> Result<Option<Keys>, String> {
    let mut new = Keys::from_pem(pem).map_err(|error| error.to_string())?;
    let serial = old.holder.serial;
    if new.authority != old.authority {
        return Err("it is another file system's".into());
    } else if new.holder.serial == serial {
        return Ok(None);
    } else if u32::try_from(serial).is_ok_and(|it| new.holder.renews.contains(it)) {
        new.first = old.first.get().copied().unwrap_or(serial).into();
    } else if (old.holder.role, new.holder.role) != (Role::Server, Role::Server) {
        return Err(format!(
            "it does not renew @{serial}. Issue one with the same name, role, users, groups and volumes, \
             before revoking that; or mount again"
        ));
    }
    Ok(Some(new))
}
