//! Whether this store is the right one, and stays so. A copy that is served deletes its original's blocks, and
//! an older copy takes answers back.
//!
//! A server asks once, through [`establish`], which makes the checks in this order:
//!
//! | Module | What it catches |
//! |---|---|
//! | [`ownership`] | Metadata and blocks that do not belong together |
//! | [`high_water`] | A store that has gone back in time, at the levels without keepers |
//! | [`guard`] | A store that is adopted or upgraded while the process runs |
//! | [`revocations`] | A list of revoked credentials that has gone back |
//! | [`namesakes`] | A copy at its original's site, which only the other servers can tell |
//! | [`newcomers`] | A store that has gone back, before a new server adds a shard to it |

mod establish;
pub mod guard;
pub mod high_water;
pub mod namesakes;
pub mod newcomers;
pub mod ownership;
mod reporting;
pub mod revocations;

pub use self::establish::{Candidate, Established, establish};
pub use self::guard::Guarded;
pub use self::namesakes::Compared;
pub use self::ownership::FileSystem;
pub use self::reporting::Reporting;
