//! The limits that operators put on clients.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// How many requests a second each shard takes of a client, by its name or that of its machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rates(pub BTreeMap<String, NonZeroU32>);

impl Rates {
    /// A client calls itself `MACHINE:WHAT`, unless it has been given another name.
    pub fn machine_of(client: &str) -> &str {
        client.split_once(':').map_or(client, |(machine, _)| machine)
    }

    pub fn of(&self, client: &str) -> Option<NonZeroU32> {
        if self.0.is_empty() {
            return None;
        }
        self.0.get(client).or_else(|| self.0.get(Rates::machine_of(client))).copied()
    }
}
