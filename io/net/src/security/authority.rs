//! The key that signs a cluster's credentials, and the list of what it has signed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use baton_protocol::permission::{Identities, Ids, PermitKey};
use baton_protocol::{Identity, Scope, Timestamp};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use serde::{Deserialize, Serialize};

use super::role::{ANY_SERVER, Holder, SECOND, keeper_dns_name};
use super::{Credential, Role};

/// The serial of the credentials that answer callers: those of keepers, and those that servers make for themselves.
pub(super) const UNLISTED: u64 = 0;
const RENEWED_RANGES_MAX: usize = 64;

/// Kept with the metadata. Whoever can read that is trusted with everything already.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    cluster: u64,
    key: String,
    certificate: String,
    /// Only grows, and an entry only changes by being revoked: no state ever comes back.
    issued: Vec<Issued>,
    /// The serials that have been revoked on top of a state for which no keeper had vouched. They are in force, but
    /// keepers do not count them, or they could make up for revocations that the store has lost. Stored after the scopes.
    #[serde(skip)]
    pub unconfirmed: BTreeSet<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    pub name: String,
    pub serial: u64,
    pub role: Role,
    pub identities: Identities,
    pub expires: Timestamp,
    pub revoked: bool,
    /// Stored after the authority, as its [`Authority::scopes`].
    #[serde(skip)]
    pub scope: Scope,
}

impl Issued {
    /// A later credential with the same terms is a renewal.
    pub(super) fn terms(&self) -> (&str, Role, &Identities, &Scope) {
        (&self.name, self.role, &self.identities, &self.scope)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum AuthorityError {
    #[error("cannot sign a certificate: {0}")]
    Signing(#[from] rcgen::Error),
    #[error("no credential is named {0:?}; `baton credential list` shows them")]
    Unknown(String),
}

impl Authority {
    pub fn new(cluster: u64) -> Result<Authority, AuthorityError> {
        let key = new_key()?;
        let certificate = own_parameters(cluster).self_signed(&key)?.pem();
        let (issued, unconfirmed) = Default::default();
        Ok(Authority { cluster, key: key.serialize_pem(), certificate, issued, unconfirmed })
    }

    pub fn cluster(&self) -> u64 {
        self.cluster
    }

    pub fn permit_key(&self) -> PermitKey {
        PermitKey::derived_from(self.key.as_bytes())
    }

    /// Returns the credential as PEM. Store the authority before handing that out, or it could not
    /// be revoked. A name may be used again, to replace a credential before it expires.
    pub fn issue(
        &mut self,
        name: &str,
        (role, identities, scope): (Role, Identities, Scope),
        expires: Timestamp,
    ) -> Result<String, AuthorityError> {
        let serial = self.issued.len() as u64 + 1;
        let new = Issued {
            name: name.into(),
            serial,
            role,
            identities,
            expires,
            revoked: false,
            scope: scope.clone(),
        };
        let (identities, renews) = (new.identities.clone(), self.renewed_by(&new));
        let pem =
            self.sign(name, Holder { role, serial, expires, identities, scope, renews }, None)?;
        self.issued.push(new);
        Ok(pem)
    }

    /// So many have been issued, of which the store has lost the last. Those are listed again, and revoked, since
    /// nobody knows any more whose they are. Returns how many that were.
    pub fn revoke_the_lost(&mut self, count: u64) -> usize {
        let lost = self.issued.len() as u64 + 1..=count;
        self.unconfirmed.extend(lost.clone());
        self.issued.extend(lost.clone().map(|serial| Issued {
            name: "(lost)".into(),
            serial,
            role: Role::ReadOnly,
            identities: Identities::all_but_root(),
            expires: Timestamp(0),
            revoked: true,
            scope: Scope::default(),
        }));
        lost.count()
    }

    fn renewed_by(&self, new: &Issued) -> Ids {
        let renewed = self.issued.iter().filter(|old| !old.revoked && old.terms() == new.terms());
        let serials = Vec::from_iter(renewed.map(|old| old.serial));
        let runs = serials.chunk_by(|one, next| one + 1 == *next).rev().take(RENEWED_RANGES_MAX);
        let ranges = Vec::from_iter(runs.map(|run| format!("{}-{}", run[0], run[run.len() - 1])));
        ranges.join(",").parse().unwrap_or_default()
    }

    /// A credential for a server that has read this authority, to last as long as its process.
    pub fn for_own_use(&self, server: &str) -> Result<Credential, AuthorityError> {
        let pem = self.sign(server, unlisted(Role::Server), Some(ANY_SERVER))?;
        Ok(Credential::from_pem(&pem).expect("we have just made it"))
    }

    /// A credential, as PEM, with which to answer as this keeper of this store. It never expires, and is
    /// of no use once the roster lacks the name.
    pub fn for_keeper(&self, name: &str, identity: &Identity) -> Result<String, AuthorityError> {
        Ok(self.sign(name, unlisted(Role::Keeper), Some(&keeper_dns_name(name, identity)))?)
    }

    /// Revokes every credential with this name, or the one with this serial. Returns how many.
    pub fn revoke(&mut self, which: &str) -> Result<usize, AuthorityError> {
        let named = |issued: &&mut Issued| {
            issued.name == which || which.strip_prefix('@') == Some(&issued.serial.to_string())
        };
        match self.issued.iter_mut().filter(named).map(|issued| issued.revoked = true).count() {
            0 => Err(AuthorityError::Unknown(which.into())),
            count => Ok(count),
        }
    }

    /// Takes in what another state of this authority has issued and revoked. Returns whether that was news.
    pub fn catch_up_with(&mut self, other: &Authority) -> bool {
        let (before, confirmed_before) = (self.issued.clone(), self.confirmed());
        if self.key == other.key {
            let confirmed = &confirmed_before | &other.confirmed();
            self.issued.extend(other.issued.iter().skip(before.len()).cloned());
            let pairs = self.issued.iter_mut().zip(&other.issued);
            pairs.for_each(|(ours, theirs)| ours.revoked |= theirs.revoked);
            self.unconfirmed.extend(&other.unconfirmed);
            self.unconfirmed.retain(|serial| !confirmed.contains(serial));
        }
        self.issued != before || self.confirmed() != confirmed_before
    }

    pub fn revoked(&self) -> BTreeSet<u64> {
        self.issued.iter().filter(|it| it.revoked).map(|it| it.serial).collect()
    }

    /// The revocations that keepers count.
    pub fn confirmed(&self) -> BTreeSet<u64> {
        &self.revoked() - &self.unconfirmed
    }

    /// Whether this credential, as PEM, is one of ours.
    pub fn has_issued(&self, pem: &str) -> bool {
        pem.contains(&self.certificate)
    }

    pub fn issued(&self) -> &[Issued] {
        &self.issued
    }

    /// By serial, of the credentials that do not open everything.
    pub fn scopes(&self) -> BTreeMap<u64, Scope> {
        let scoped = self.issued.iter().filter(|it| it.scope != Scope::Everything);
        scoped.map(|it| (it.serial, it.scope.clone())).collect()
    }

    pub fn with_scopes(mut self, mut scopes: BTreeMap<u64, Scope>) -> Authority {
        self.issued
            .iter_mut()
            .for_each(|it| it.scope = scopes.remove(&it.serial).unwrap_or_default());
        self
    }

    fn sign(
        &self,
        name: &str,
        holder: Holder,
        answers_as: Option<&str>,
    ) -> Result<String, rcgen::Error> {
        let mut parameters = CertificateParams::new(holder.dns_names())?;
        parameters.distinguished_name = common_name(name);
        let seconds = u64::try_from(holder.expires.0 / SECOND).unwrap_or(0);
        parameters.not_after = (UNIX_EPOCH + Duration::from_secs(seconds)).into();
        if holder.role != Role::Keeper {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        }
        // Callers cannot know of revocations, so nothing that can be revoked may answer them.
        if let Some(name) = answers_as.filter(|_| holder.serial == UNLISTED) {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            parameters.subject_alt_names.push(rcgen::SanType::DnsName(name.try_into()?));
        }
        let issuer = Issuer::new(own_parameters(self.cluster), KeyPair::from_pem(&self.key)?);
        let key = new_key()?;
        let certificate = parameters.signed_by(&key, &issuer)?;
        Ok([certificate.pem(), self.certificate.clone(), key.serialize_pem()].concat())
    }
}

fn unlisted(role: Role) -> Holder {
    Holder {
        role,
        serial: UNLISTED,
        expires: Timestamp(i64::MAX),
        identities: Identities::all_but_root(),
        scope: Scope::Everything,
        renews: Ids::default(),
    }
}

/// The cheapest to shake hands with, and after a takeover a whole farm does that at once.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ED25519)
}

fn own_parameters(cluster: u64) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = common_name(&format!("batonfs {cluster:016x}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages.push(KeyUsagePurpose::KeyCertSign);
    parameters
}

fn common_name(name: &str) -> DistinguishedName {
    let mut distinguished = DistinguishedName::new();
    distinguished.push(DnType::CommonName, name);
    distinguished
}
