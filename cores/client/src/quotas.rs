//! The volumes that are so near their quotas that nothing more is buffered there.

use std::collections::BTreeMap;

use baton_protocol::Id;
use baton_protocol::message::Fact;
use baton_protocol::volume::{Nearing, VOLUMES_MAX};

#[derive(Default)]
pub(crate) struct Quotas(BTreeMap<Id, Nearing>);

impl Quotas {
    pub fn nearing(&self, id: Id) -> Nearing {
        id.volume().and_then(|volume| self.0.get(&volume).copied()).unwrap_or_default()
    }

    pub fn learn(&mut self, facts: &[Fact]) {
        let Some(&Fact::Quota { volume, nearing }) = facts.last() else { return };
        if nearing == Nearing::default() {
            self.0.remove(&volume);
        } else if self.0.insert(volume, nearing).is_none() && self.0.len() > 2 * VOLUMES_MAX {
            // Most of them have been removed.
            self.0.retain(|it, _| *it == volume);
        }
    }
}
