//! What a certificate says about its holder.

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::digest::{SHA256, digest};
use baton_protocol::message::Rights;
use baton_protocol::permission::{Identities, Ids};
use baton_protocol::{Identity, Scope, Timestamp};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

/// Every server's certificate has this name too. Any server may run any shard, so there is nothing
/// to gain by telling them apart, and a certificate need not know its server's address.
pub const ANY_SERVER: &str = "server.batonfs";

/// The name by which a keeper's certificate answers. Only the servers of this very store ask for it.
pub fn keeper_dns_name(keeper: &str, identity: &Identity) -> String {
    let store = format!("{:016x} {}", identity.id, identity.sites.lasting_metadata());
    format!("{}.{}", label(&store), keeper_dns_suffix(keeper))
}

pub(super) fn keeper_dns_suffix(keeper: &str) -> String {
    format!("{}.keeper.batonfs", label(keeper))
}

fn label(text: &str) -> String {
    let hash = digest(&SHA256, text.as_bytes());
    format!("{:032x}", u128::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes")))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    Server,
    Admin,
    ReadWrite,
    /// Like `ReadWrite`, but not as root, and perhaps only as some users and groups.
    RootSquashed,
    ReadOnly,
    /// It answers as one keeper, and can call nobody. The authority lists none of these, so this is never stored.
    Keeper,
    /// Like `ReadOnly`, and it may ask servers and gateways how they are. It is stored from level 18.
    Monitor,
}

const NAMES: [(Role, &str); 7] = [
    (Role::Server, "server"),
    (Role::Keeper, "keeper"),
    (Role::Admin, "admin"),
    (Role::Monitor, "monitor"),
    (Role::ReadWrite, "read-write"),
    (Role::RootSquashed, "root-squashed"),
    (Role::ReadOnly, "read-only"),
];

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(NAMES.iter().find(|(role, _)| role == self).map_or("", |(_, name)| name))
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Role, String> {
        let role = NAMES.iter().find(|(_, name)| *name == text).map(|(role, _)| *role);
        role.ok_or_else(|| format!("the roles are {}", NAMES.map(|(_, name)| name).join(", ")))
    }
}

/// Signed as a DNS name such as `read-only.7.1830297600.batonfs`, which is the one part of a
/// certificate that the library that verifies it will also read out. So we need no second parser.
/// Each range of its users and groups has a name too, such as `users.1000-1999.batonfs`, and so has
/// each range of what it renews, and the id of each of its volumes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    pub role: Role,
    pub serial: u64,
    pub expires: Timestamp,
    /// These bind only a root-squashed credential.
    pub identities: Identities,
    pub scope: Scope,
    /// The serials that had its name, role, identities and scope, and were not revoked, when it was issued.
    pub renews: Ids,
}

pub const SECOND: i64 = 1_000_000_000;

impl Holder {
    pub fn rights(&self) -> Rights {
        let rights = match self.role {
            Role::Server | Role::Admin => Rights::ALL,
            Role::ReadWrite => Rights { admin: false, ..Rights::ALL },
            Role::RootSquashed => Rights::confined_to(self.identities.clone()),
            Role::ReadOnly | Role::Monitor | Role::Keeper => Rights::READ_ONLY,
        };
        Rights { scope: self.scope.clone(), ..rights }
    }

    pub fn dns_names(&self) -> Vec<String> {
        let Holder {
            role,
            serial,
            expires,
            identities: Identities { users, groups },
            scope,
            renews,
        } = self;
        let mut names = vec![format!("{role}.{serial}.{}.batonfs", expires.0 / SECOND)];
        for (kind, ids) in [("users", users), ("groups", groups), ("renews", renews)] {
            let ranges = ids.to_string();
            let ranges = ranges.split(',').filter(|range| kind != "renews" || !range.is_empty());
            names.extend(ranges.map(|range| format!("{kind}.{range}.batonfs")));
        }
        if let Scope::Volumes(volumes) = scope {
            names.extend(volumes.iter().map(|id| format!("volume.{id}.batonfs")));
        }
        names
    }

    pub fn of(certificate: &CertificateDer) -> Option<Holder> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let labels = |kind: &str| -> Vec<&str> {
            let names = certificate.valid_dns_names();
            names.filter_map(|name| name.strip_prefix(kind)?.strip_suffix(".batonfs")).collect()
        };
        let ids = |kind: &str| labels(kind).join(",").parse::<Ids>().ok();
        let scope = match &labels("volume.")[..] {
            [] => Scope::Everything,
            ids => Scope::of(ids.iter().map(|id| id.parse().ok()).collect::<Option<_>>()?),
        };
        let identities = Identities { users: ids("users.")?, groups: ids("groups.")? };
        let (role, serial, seconds) = certificate.valid_dns_names().find_map(|name| {
            let mut labels = name.split('.');
            let (role, serial) = (labels.next()?.parse().ok()?, labels.next()?.parse().ok()?);
            Some((role, serial, labels.next()?.parse::<i64>().ok()?))
        })?;
        Some(Holder {
            role,
            serial,
            expires: Timestamp(seconds.saturating_mul(SECOND)),
            identities,
            scope,
            renews: ids("renews.").unwrap_or_default(),
        })
    }
}
