//! One client's side of the [protocol](baton_protocol::message), without I/O.
//!
//! A [`Core`] is given calls, messages and the time. After each, its driver carries out
//! [`Core::effects`] in order, and calls [`Core::poll`] no later than [`Core::wake`].
//!
//! | Module | Owns |
//! |---|---|
//! | `route` | which shard probably owns what |
//! | `links` | connections and their read leases |
//! | `requests` | what has been asked and not answered |
//! | `cache` | names, attributes and layouts, by home |
//! | `upper` | what the cache above us has yet to drop |
//! | `write_lease` | how long all of our holds are sure to last, and the generation |
//! | `losses` | the files that lack a lost write |
//! | `unsettled` | the early replies that are not known to be stored |
//! | `files` | open files, holds, write buffers and locks |

mod answer;
mod cache;
mod error;
mod extents;
mod files;
mod interface;
mod lane;
mod links;
mod losses;
mod requests;
mod route;
mod session;
mod stranded;
mod unsettled;
mod upper;
mod write_lease;

pub use answer::Answer;
pub use error::Error;
pub use extents::View;
pub use files::{Tenure, Write};
pub use interface::{
    Access, Attr, Config, DirPage, Effect, Generation, Handle, Leased, LinkId, Stale, Stats,
    Ticket, Urgency,
};
pub use session::Core;
pub use unsettled::SyncStart;
