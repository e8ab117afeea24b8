//! Deletes what crashes have left in the store. Shards delete all else as they go.
//!
//! Nearly all of it is blocks that a client uploaded and did not live to commit. Their names follow from its
//! hold, so [`strays`] finds them as soon as that expires, whatever the size of the store. The rest is a few
//! objects for each crash of a server. Only a listing finds those, which the servers share each day
//! in [`aftermath`]. What is left by no crash at all is rarer still, and [`daily`] looks for it in a bounded part.

mod aftermath;
mod daily;
mod judge;
pub(crate) mod settlement;
mod strays;
mod tour;

use std::sync::Arc;

pub use self::aftermath::Aftermath;
pub use self::daily::sweep_a_part;
pub use self::judge::Swept;
pub use self::tour::sweep;
use crate::host::Hosting;

/// Where the daily sweep goes on. From level 15.
pub(crate) const KEY: &str = "sweep";

pub async fn run(hosting: Arc<Hosting>) {
    tokio::join!(aftermath::run(&hosting), daily::run(&hosting), strays::run(&hosting));
}
