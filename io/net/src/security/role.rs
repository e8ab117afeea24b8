//! What a certificate says about its holder.

use std::fmt;
use std::str::FromStr;

use baton_protocol::Timestamp;
use baton_protocol::message::Rights;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

/// Every server's certificate has this name too. Any server may run any shard, so there is nothing
/// to gain by telling them apart, and a certificate need not know its server's address.
pub const ANY_SERVER: &str = "server.batonfs";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Server,
    Admin,
    ReadWrite,
    /// Like `ReadWrite`, but not as root.
    RootSquashed,
    ReadOnly,
}

const NAMES: [(Role, &str); 5] = [
    (Role::Server, "server"),
    (Role::Admin, "admin"),
    (Role::ReadWrite, "read-write"),
    (Role::RootSquashed, "root-squashed"),
    (Role::ReadOnly, "read-only"),
];

impl Role {
    pub fn rights(self) -> Rights {
        match self {
            Role::Server | Role::Admin => Rights::ALL,
            Role::ReadWrite => Rights { write: true, root: true, admin: false },
            Role::RootSquashed => Rights { write: true, root: false, admin: false },
            Role::ReadOnly => Rights { write: false, root: false, admin: false },
        }
    }
}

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub role: Role,
    pub serial: u64,
    pub expires: Timestamp,
}

pub const SECOND: i64 = 1_000_000_000;

impl Holder {
    pub fn dns_name(&self) -> String {
        format!("{}.{}.{}.batonfs", self.role, self.serial, self.expires.0 / SECOND)
    }

    pub fn of(certificate: &CertificateDer) -> Option<Holder> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        certificate.valid_dns_names().find_map(|name| {
            let mut labels = name.split('.');
            let (role, serial) = (labels.next()?.parse().ok()?, labels.next()?.parse().ok()?);
            let seconds: i64 = labels.next()?.parse().ok()?;
            Some(Holder { role, serial, expires: Timestamp(seconds.saturating_mul(SECOND)) })
        })
    }
}
