//! What the other components tell the failover monitor's thread.

use baton_failover::{Heartbeat, Input};
use baton_net::Connection;
use baton_protocol::ShardId;

use crate::clocks::Clock;

pub const NEWS_MAX: usize = 4096;

pub enum News {
    Input(Input),
    /// From one start of one shard, which may have been stopped since.
    Shard {
        shard: ShardId,
        nonce: u64,
        input: Input,
    },
    Heartbeat {
        from: ShardId,
        revision: u64,
        clock: Clock,
        heartbeat: Heartbeat,
    },
    Caller(Connection),
}
