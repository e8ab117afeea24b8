//! What a server's failover monitor tells its shards.

/// What the other servers show of whether this one can be reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Contact {
    /// It and most of the cluster are getting each other's heartbeats.
    #[default]
    Majority,
    /// The cluster has no other server.
    OnlyServer,
    /// It is in a minority, and the store shows that all the rest are dead, paused or without the store.
    Survivor,
    /// It may be cut off.
    Unsure,
}
