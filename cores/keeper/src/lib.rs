//! Keepers hold the end of each shard's log on their disks, and vouch that the store has not gone back.
//!
//! The store's conditional write stays the only consensus. Each log has one [`Index`] there, which its owner
//! swaps. The index may name an open **segment**: three keepers, its **members**, that take the records
//! beyond the index's end. A record is committed once all three have synced it, or once a **drain** has put it
//! in the store. Either way, most keepers have first noted the swap that it rests on.
//!
//! | Module | What it owns |
//! |---|---|
//! | [`log`] | One term of one log: takeover, reading, appending and draining. Also an operator's repair |
//! | [`voucher`] | Vouching for an object that is no log, such as the revocations |
//! | `notes` | What one caller knows of the keepers, and when enough of them have vouched or noted |
//! | [`keeper`] | One keeper, and the layout of its disk |
//! | [`index`] | What is in the store |
//! | [`message`], `stamp` | What is sent |
//!
//! Nothing here does I/O, reads a clock or draws a random number. `testing/model` checks the same rules
//! exhaustively, and journal/keepers.md says why they were chosen.

pub mod index;
pub mod keeper;
pub mod log;
pub mod message;
mod notes;
mod stamp;
pub mod voucher;

pub use index::Index;
pub use keeper::Keeper;
pub use log::Replicated;
pub use message::{FromKeeper, KeeperName, ToKeeper};
pub use notes::Doubt;
pub use stamp::Stamp;
