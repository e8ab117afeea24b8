//! The cluster's authority in the store, and a server's use of it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use baton_net::admin::{Reply, Request};
use baton_net::problems::{Kind, Problems};
use baton_net::security::{Admission, Authority, AuthorityError, Credential, Role};
use baton_net::{Dialer, clock};
use baton_protocol::Level;
use baton_protocol::codec::{Damaged, seal, unseal};
use baton_store::{Condition, Store, StoreError, Version};
use bytes::Bytes;

use crate::stored;

pub(crate) const KEY: &str = "authority";
/// How long a revocation can take to reach a server.
const REVIEW: Duration = Duration::from_secs(2);
/// So many servers are asked at a time, since the whole store may be silent to all.
const SERVERS_ASKED: usize = 3;
const HOUR_NS: i64 = 3_600_000_000_000;
const ATTEMPTS: usize = 100;

impl stored::Object for Authority {
    fn seal(&self, key: &str) -> Bytes {
        match self.scopes() {
            scopes if self.issued().iter().any(|it| it.role == Role::Monitor) => {
                Level::L18.seal(key, &(self, scopes, &self.unconfirmed))
            }
            scopes if !self.unconfirmed.is_empty() => {
                Level::L17.seal(key, &(self, scopes, &self.unconfirmed))
            }
            scopes if scopes.is_empty() => seal(key, self),
            scopes => Level::L14.seal(key, &(self, scopes)),
        }
    }

    fn open(key: &str, object: &[u8]) -> Result<Authority, Damaged> {
        match Level::L13.passed_by(key, object) {
            Some(level) if level.has_keepers() => {
                let (mut authority, scopes, unconfirmed): (Authority, _, _) = unseal(key, object)?;
                authority.unconfirmed = unconfirmed;
                Ok(authority.with_scopes(scopes))
            }
            Some(_) => unseal(key, object).map(|(it, scopes)| Authority::with_scopes(it, scopes)),
            None => unseal(key, object),
        }
    }
}

/// How a server treats callers, and who it says it is.
#[derive(Clone, Default)]
pub struct Security {
    /// Whether callers need a credential. By default they do, unless it listens on loopback. There,
    /// users other than root and its own need one in any case.
    pub tls: Option<bool>,
    /// What it calls other servers with. By default that is the one that it signs for itself, with
    /// which it answers in any case.
    pub credential: Option<Credential>,
}

impl Security {
    /// Returns the admission check, and the credential to show other servers if they will want one.
    pub(crate) async fn establish(
        self,
        store: &Arc<dyn Store>,
        problems: &Arc<Problems>,
        name: &str,
        listening: SocketAddr,
    ) -> anyhow::Result<(Arc<Admission>, Option<Credential>)> {
        let authority = read(&**store).await?;
        let answering = authority.for_own_use(name)?;
        let own = self.credential.unwrap_or_else(|| answering.clone());
        let role = own.role();
        ensure!(role == Role::Server, "that credential is {role}; issue one with --role server");
        let on_loopback = listening.ip().to_canonical().is_loopback();
        let tls = self.tls.unwrap_or(!on_loopback);
        if !tls && !on_loopback {
            tracing::warn!(%listening, "TLS is off: whoever reaches this port can do anything");
        }
        let admission = Arc::new(match on_loopback && !tls {
            true => Admission::private(&answering),
            false => Admission::new(&answering, tls),
        });
        admission.review(&authority, clock::wall());
        tokio::spawn(follow_revocations(store.clone(), admission.clone(), authority));
        tokio::spawn(warn_of_expiries(admission.clone(), problems.clone()));
        Ok((admission, tls.then_some(own)))
    }
}

/// An authority that has gone back is brought up to date, for the processes that start later.
async fn follow_revocations(
    store: Arc<dyn Store>,
    admission: Arc<Admission>,
    mut known: Authority,
) {
    loop {
        tokio::time::sleep(REVIEW).await;
        let mut mended = None;
        if let Ok((mut authority, version)) = read_with_version(&*store).await {
            mended = authority.catch_up_with(&known).then_some(version);
            known = authority;
            admission.review(&known, clock::wall());
        }
        if let Some(version) = mended
            && stored::put(&*store, KEY, &known, Condition::Matches(version)).await.is_ok()
        {
            tracing::warn!("the store's {KEY} was an older one, and has been brought up to date");
        }
    }
}

/// While the store does not answer for the authority, credentials still expire, and revocations come
/// from the servers that it does answer.
pub(crate) async fn ask_for_revocations(admission: Arc<Admission>, dialer: Dialer) {
    loop {
        tokio::time::sleep(REVIEW).await;
        if admission.unreviewed_for() < REVIEW * 3 / 2 {
            continue;
        }
        admission.revoke(Vec::new(), clock::wall());
        let cluster = dialer.cluster();
        let servers = cluster.servers.iter().filter(|_| admission.wants_credentials());
        let asked = fastrand::choose_multiple(servers, SERVERS_ASKED).into_iter().map(|it| {
            tokio::time::timeout(REVIEW / 2, dialer.ask_at(&it.address, &Request::Revocations))
        });
        for answer in futures::future::join_all(Vec::from_iter(asked)).await {
            if let Ok(Ok(Reply::Revocations(serials))) = answer {
                admission.revoke(serials, clock::wall());
            }
        }
    }
}

async fn warn_of_expiries(admission: Arc<Admission>, problems: Arc<Problems>) {
    loop {
        let now = clock::wall();
        for (credential, at) in admission.expiring(now) {
            let detail = match (at.0 - now.0) / HOUR_NS {
                _ if at < now => "it has expired".into(),
                0 => "it expires within an hour".into(),
                hours @ ..48 => format!("it expires within {} hours", hours + 1),
                hours => format!("it expires in {} days", hours / 24),
            };
            problems.raise_for(2 * REVIEW, Kind::CredentialExpires, &credential, detail);
        }
        tokio::time::sleep(REVIEW / 2).await;
    }
}

/// Loses to an authority that is there already.
pub(crate) async fn found(store: &dyn Store, authority: &Authority) -> Result<(), StoreError> {
    stored::put(store, KEY, authority, Condition::Absent).await
}

pub(crate) async fn find(store: &dyn Store) -> anyhow::Result<Option<Authority>> {
    Ok(stored::get(store, KEY).await?.map(|(authority, _)| authority))
}

pub async fn read(store: &dyn Store) -> anyhow::Result<Authority> {
    Ok(read_with_version(store).await?.0)
}

/// Returns what `change` returned, once the change is in the store. It may run several times.
pub async fn update<T>(
    store: &dyn Store,
    change: impl Fn(&mut Authority) -> Result<T, AuthorityError>,
) -> anyhow::Result<T> {
    for _ in 0..ATTEMPTS {
        let (mut authority, version) = read_with_version(store).await?;
        let result = change(&mut authority)?;
        match stored::put(store, KEY, &authority, Condition::Matches(version)).await {
            Ok(()) => return Ok(result),
            // It has lost to a copy of itself, whose answer went astray.
            Err(StoreError::Lost) if read(store).await?.issued() == authority.issued() => {
                return Ok(result);
            }
            Err(StoreError::Lost) => {}
            Err(error) => bail!("cannot write the authority: {error}; try again"),
        }
    }
    bail!("too many credentials are being changed at once; try again")
}

pub(crate) async fn read_with_version(store: &dyn Store) -> anyhow::Result<(Authority, Version)> {
    let found = stored::get(store, KEY).await?;
    found.context("the store has no authority; check the URL, and that `baton format` was run")
}
