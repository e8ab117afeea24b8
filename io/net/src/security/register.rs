//! What an admission check knows of the credentials that have been issued.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use baton_protocol::Timestamp;

use super::Issued;

/// How long before its end a credential is reported, and how long after it.
const NOTICE: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Default)]
pub(super) struct Register {
    all: BTreeMap<u64, Entry>,
    /// A revocation is never forgotten.
    pub revoked: BTreeSet<u64>,
    /// Those of them that no credential carries on.
    pub ended: BTreeSet<u64>,
}

struct Entry {
    name: String,
    expires: Timestamp,
    /// The last credential with the same terms, whether or not it is revoked.
    family: u64,
    /// A later one with the same terms is not revoked.
    is_renewed: bool,
}

impl Register {
    pub fn update(&mut self, issued: &[Issued]) {
        self.revoked.extend(issued.iter().filter(|it| it.revoked).map(|it| it.serial));
        let mut families = HashMap::new();
        for it in issued.iter().rev() {
            let (family, is_renewed) = families.entry(it.terms()).or_insert((it.serial, false));
            let (name, expires) = (it.name.clone(), it.expires);
            self.all.insert(
                it.serial,
                Entry { name, expires, family: *family, is_renewed: *is_renewed },
            );
            *is_renewed |= !self.revoked.contains(&it.serial);
        }
        let is_renewed = |serial: &u64| self.all.get(serial).is_some_and(|it| it.is_renewed);
        self.ended = self.revoked.iter().copied().filter(|it| !is_renewed(it)).collect();
    }

    /// `None` if it has not heard of the later one yet.
    pub fn renews(&self, later: u64, earlier: u64) -> Option<bool> {
        let family = self.all.get(&later)?.family;
        Some(earlier < later && self.all.get(&earlier).is_some_and(|it| it.family == family))
    }

    /// All that have the same terms as this one, whether or not they are revoked.
    pub fn family_of(&self, serial: u64) -> impl Iterator<Item = u64> {
        let family = self.all.get(&serial).map(|it| it.family);
        self.all.iter().filter(move |(_, it)| Some(it.family) == family).map(|(serial, _)| *serial)
    }

    /// Those that end about now, and are `in_use` or have no renewal. Each is named with its serial.
    pub fn expiring(
        &self,
        now: Timestamp,
        in_use: impl Fn(u64) -> bool,
    ) -> Vec<(String, Timestamp)> {
        let is_due = |(serial, it): &(&u64, &Entry)| {
            Duration::from_nanos(it.expires.0.abs_diff(now.0)) < NOTICE
                && !self.revoked.contains(serial)
                && (!it.is_renewed || in_use(**serial))
        };
        let due = self.all.iter().filter(is_due);
        due.map(|(serial, it)| (format!("{} (@{serial})", it.name), it.expires)).collect()
    }
}
