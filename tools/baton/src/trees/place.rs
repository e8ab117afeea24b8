//! The place in the cluster that a command names, and a client to work there.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use baton_client::{Client, Error, Host, Options, RealHost};
use baton_net::Dialer;
use baton_protocol::{Entry, Error as Refusal, Id, Name};

use super::confinement::Confinement;
use super::faults::unless_gone;
use super::under_way::Watch;
use crate::object::{Object, Purpose};
use crate::target::Target;

pub struct Place {
    pub dialer: Dialer,
    pub host: Arc<dyn Host>,
    pub client: Client,
    pub object: Object,
    watch: Arc<Watch>,
}

#[derive(Default)]
pub struct Needs {
    /// The client may open the data store itself.
    pub store: bool,
    pub confinement: bool,
}

impl Place {
    /// Only the last name may be missing.
    pub async fn find(
        target: &Target,
        path: &str,
        purpose: Purpose,
        Needs { store, confinement }: Needs,
    ) -> Result<Place> {
        let (dialer, object) = Object::find(target, path, purpose).await?;
        if object.named.is_none() {
            object.existing()?;
        }
        dialer.check_admission().await?;
        let host = match store {
            true => RealHost::through(dialer.clone()).await?,
            false => RealHost::keyless(dialer.clone()),
        };
        let watch = Arc::<Watch>::default();
        let options = Options {
            name: format!("{}:baton", rustix::system::uname().nodename().to_string_lossy()),
            user: Some(rustix::process::getuid().as_raw()),
            upper_cache: confinement.then(|| watch.clone() as _),
            // What it reads are copies, to see whether they are whole.
            reads_afresh: true,
            cached_facts: 200_000,
            ..Options::default()
        };
        Ok(Place { dialer, client: Client::new(host.clone(), options), host, object, watch })
    }

    /// Only a place whose [`Needs`] named it can make changes through it.
    pub fn confinement(&self) -> Confinement {
        let leases = self.dialer.cluster().leases;
        Confinement { client: self.client.clone(), watch: self.watch.clone(), leases }
    }

    /// Says goodbye, so that no writer has to wait for this client's lease.
    pub async fn leave<T>(&self, outcome: Result<T>) -> Result<T> {
        let left = self.client.shutdown().await;
        outcome.and_then(|it| Ok(left.map(|()| it)?))
    }
}

pub fn inside(dir: &Path, name: &Name) -> Box<Path> {
    dir.join(std::ffi::OsStr::from_bytes(name.as_bytes())).into()
}

/// The condition of a removal or a rename that its name has not come to lead elsewhere.
pub fn leads_to(id: Id) -> impl Fn(&[Option<Entry>]) -> Result<(), Error> {
    move |now| match now {
        [Some(entry), ..] if entry.id == id => Ok(()),
        _ => Err(Refusal::NotFound.into()),
    }
}

/// Does nothing, and returns false, unless the name still leads to `id`.
pub async fn remove_exactly(client: &Client, name: (Id, &Name), id: Id) -> Result<bool> {
    Ok(unless_gone(client.remove_if(name, id.is_directory(), &leads_to(id)).await)?.is_some())
}
