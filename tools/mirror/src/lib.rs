//! A **mirror** keeps snapshots of one volume in a store of its own.
//!
//! Each snapshot there is a sorted map from inodes, names and windows of files to their values. The map is a tree of
//! immutable objects, which shares all that has not changed with the tree of the snapshot before. One object, the
//! **head**, names the trees, and is only ever swapped. So whatever stops a run, the head names whole snapshots.
//!
//! | Module | What it owns |
//! |---|---|
//! | `run` | Claiming the head, and taking snapshots through to it |
//! | `walk`, `copy` | Reading changes in the order of their keys, and storing the bytes of files |
//! | `mend` | Whether the source has got back what a snapshot lacks |
//! | `own`, `record` | Which snapshots a mirror has taken, and whether it is whole. They do no I/O |
//! | `image`, `verify`, `garbage` | Reading one snapshot, checking objects, and deleting those that nothing uses |
//! | `tree`, `vault` | The map, and the objects |
//! | `plan`, `chain`, `window`, `update`, `keys`, `format` | What to copy and to keep, and what is stored. They do no I/O |

mod chain;
mod copy;
mod format;
mod garbage;
mod image;
mod keys;
mod mend;
mod own;
mod plan;
mod record;
mod run;
#[cfg(test)]
mod tests;
mod tree;
mod update;
mod vault;
mod verify;
mod walk;
mod window;

pub use format::{Head, Kept, Lost, Source, Taken};
pub use image::{Image, Stretch};
pub use own::{Mark, unmarked_taker};
pub use record::Shortfall;
pub use run::{Mirror, Options, Progress, Report, Run, Superseded};
pub use vault::Vault;
pub use verify::{Verified, verify};
