//! Which servers have said that they are overloaded.
//!
//! Such a server is silent and slow to greet, as a dead one or a broken way would be. Whatever thousands of
//! clients did to tell these apart would be more work for it. So it says so itself, other servers pass
//! that on in their answers to surveys, and clients then wait in its queue.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{ShardId, Tick};
use parking_lot::Mutex;

/// A server's word shows for so long that it lives. Word that has been passed on may be twice as old,
/// which is still less than the silence after which its shard can have another host.
const FRESH: Duration = Duration::from_millis(350);
/// A server that is short of processors may be late with its word, and so may a survey.
const BELIEVED: Duration = Duration::from_secs(3);

/// By each server's own shard, when it was last heard or said to be overloaded.
#[derive(Default)]
pub(super) struct Overloads {
    first_hand: Mutex<BTreeMap<ShardId, Tick>>,
    /// This is not passed on, or servers could keep each other believing it.
    hearsay: Mutex<BTreeMap<ShardId, Tick>>,
}

impl Overloads {
    pub fn hear_from(&self, server: ShardId, now: Tick) {
        self.first_hand.lock().insert(server, now);
    }

    pub fn hear_of(&self, servers: &[ShardId], now: Tick) {
        self.hearsay.lock().extend(servers.iter().map(|it| (*it, now)));
    }

    pub fn to_pass_on(&self, now: Tick) -> Vec<ShardId> {
        let heard = self.first_hand.lock();
        heard.iter().filter(|(_, at)| now - **at < FRESH).map(|(server, _)| *server).collect()
    }

    pub fn is_overloaded(&self, server: ShardId, now: Tick) -> bool {
        self.last_word(server).is_some_and(|at| now - at < BELIEVED)
    }

    /// Whether there is no need to ask if its shards have another host.
    pub fn is_vouched_for(&self, server: ShardId, now: Tick) -> bool {
        self.last_word(server).is_some_and(|at| now - at < FRESH)
    }

    fn last_word(&self, server: ShardId) -> Option<Tick> {
        let first_hand = self.first_hand.lock().get(&server).copied();
        first_hand.max(self.hearsay.lock().get(&server).copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_servers_own_recent_word_is_passed_on() {
        let (overloads, [heard, told], now) = (Overloads::default(), [1, 2].map(ShardId), Tick(1));
        overloads.hear_from(heard, now);
        overloads.hear_of(&[told], now);
        assert_eq!(overloads.to_pass_on(now), [heard]);
        assert_eq!(overloads.to_pass_on(now + FRESH), []);
        for server in [heard, told] {
            assert!(overloads.is_vouched_for(server, now));
            assert!(!overloads.is_vouched_for(server, now + FRESH));
            assert!(overloads.is_overloaded(server, now + FRESH));
            assert!(!overloads.is_overloaded(server, now + BELIEVED));
        }
    }
}
