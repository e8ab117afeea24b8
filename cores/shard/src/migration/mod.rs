//! Moving a subtree to another shard.
//!
//! 1. **Prepare.** The exporter offers, and the importer accepts if it is healthy. Nothing is
//!    frozen, and the move can simply be dropped. What is dirty goes ahead in [`precopy`].
//! 2. **Export.** In one step the exporter stops serving the region and logs that. This is the
//!    commit point: from here on the move only rolls forward, and it never waits for a client.
//! 3. **Import.** The exporter, or its successor, sends the bundle until the importer has logged it.

mod exporter;
mod importer;
#[cfg(test)]
mod longest_turns;
mod precopy;

pub use self::exporter::Exporter;
pub use self::importer::Importer;
