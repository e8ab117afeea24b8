//! The order in which servers try to take a shard.

use std::collections::BTreeMap;

use baton_protocol::ShardId;

pub struct Load {
    /// It cannot take any shard.
    pub is_unfit: bool,
    /// It has yet to show that it lasts, and that all of the store answers it.
    pub is_unproven: bool,
    /// It runs its own shard, which it gets back only once it has shown that.
    pub is_home: bool,
    /// It gets far less of its processors than most.
    pub is_slow: bool,
    pub runs: usize,
}

/// This server's place in the queue for a shard: of the steady and fast ones its own server first, then the
/// least loaded. Every server works out much the same queue, and counts the shard against whoever heads it.
pub fn queue_for(shard: ShardId, me: ShardId, loads: &mut BTreeMap<ShardId, Load>) -> u32 {
    let mut queue: Vec<_> = loads.keys().copied().collect();
    queue.sort_by_key(|id| {
        let (load, is_foster) = (&loads[id], *id != shard);
        let is_unsteady = load.is_unproven || is_foster && !load.is_home;
        let runs = load.runs + usize::from(is_foster);
        (load.is_unfit, is_unsteady, load.is_slow, runs, id.0.wrapping_sub(shard.0))
    });
    loads.entry(queue[0]).and_modify(|load| load.runs += 1);
    queue.iter().take_while(|&&id| id != me).count() as u32
}
