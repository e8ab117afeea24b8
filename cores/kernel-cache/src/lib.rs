//! A mount's rules for the kernel's caches of names, attributes, sizes and pages.
//!
//! The kernel is one more cache under the client's capabilities. The [`Ledger`] decides which
//! timeout each reply may carry, and says in a [`Recall`] what a revocation has to take back. It is
//! given the time, and does no I/O: the mount writes the replies and the notices, and watches
//! threads in `/proc`. `docs/linux.md` lists the kernel's behaviours on which these rules rest.
//!
//! | Module | Owns |
//! |---|---|
//! | `ledger` | the inodes that the kernel has, and every timeout that it has been given |
//! | `recall` | what the kernel must forget before a revocation is acknowledged |
//! | `dentries` | the names that are cached in one directory for a short time |
//! | `gate` | the long names in one directory, which last until they are revoked |
//! | `pages`, `size` | the pages that are cached of one file, and the size that the kernel believes |
//! | `originals` | what each page that may be stored into held before, by which a write-back's stores are found |
//! | `places` | the parent under which the kernel has each directory |
//! | `timing` | how late the kernel and its threads may be |

mod dentries;
mod gate;
mod ledger;
mod node_id;
mod originals;
mod pages;
mod places;
mod recall;
mod size;
mod timing;

pub use gate::Doubt;
pub use ledger::{Ledger, NameDrop, RequestContext};
pub use node_id::NodeId;
pub use originals::{Originals, Serial, Stores};
pub use pages::{Dropping, Pages};
pub use places::{Place, Places};
pub use recall::Recall;
pub use size::{Late, Mark, Size};
pub use timing::*;
