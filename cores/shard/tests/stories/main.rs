//! The shard core, told as conversations. The simulator covers what these cannot foresee.

mod budget;
mod bulk;
mod checkpoints;
mod crowds;
mod damage;
mod delegations;
mod flow;
mod forgeries;
mod handoff;
mod hostile;
mod leases;
mod levels;
mod losses;
mod many_files;
mod mappings;
mod notes;
mod notices;
mod publishing;
mod removals;
mod rights;
mod stage;
mod stalls;
mod storage;
mod tethers;
mod transactions;
