//! Leaves, checkpoints and runs that a crash or a move has left behind: written for a swap that lost,
//! or replaced by one whose writer did not live to delete them.
//!
//! Age proves nothing. Each is judged by the one object that could list it, which must be read
//! after the suspect was seen. A missing object proves nothing either, since the store may have lost
//! it: the leaves and the head version of a directory without a head go only if its shard says that it is dead.

use std::collections::BTreeMap;

use baton_keeper::Index;
use baton_keeper::index::Run;
use baton_protocol::codec::Damaged;
use baton_protocol::{Id, ShardId};

use crate::format::{Claim, Head, PageId, open, spent_leaves};
use crate::log::spent_checkpoints;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    Home(Id),
    Shard(ShardId),
    Log(ShardId),
}

/// Leaves and the head version of one directory, checkpoints of one shard, or runs of one log.
pub struct Suspects {
    owner: Owner,
    keys: Vec<String>,
}

/// Keys that may be deleted.
pub enum Leftovers {
    Certain(Vec<String>),
    /// Only if `Op::FindGarbage` succeeds for this directory, which means that it is dead.
    IfDead(Id, Vec<String>),
}

impl Suspects {
    pub const PREFIXES: [&str; 4] = ["anchor/", "leaf/", "run/", "snap/"];

    pub fn among(keys: impl IntoIterator<Item = String>) -> Vec<Suspects> {
        let owner_of = |key: &str| match key.split_once('/')? {
            ("anchor", home) => home.parse().ok().map(Owner::Home),
            ("leaf", rest) => rest.split_once('.')?.0.parse().ok().map(Owner::Home),
            ("snap", rest) => Some(Owner::Shard(ShardId(rest.split_once('/')?.0.parse().ok()?))),
            ("run", _) => Run::of_key(key).map(|(shard, _)| Owner::Log(shard)),
            _ => None,
        };
        let mut by_owner = BTreeMap::<Owner, Vec<String>>::new();
        for key in keys {
            if let Some(owner) = owner_of(&key) {
                by_owner.entry(owner).or_default().push(key);
            }
        }
        by_owner.into_iter().map(|(owner, keys)| Suspects { owner, keys }).collect()
    }

    /// The key of their head, their claim or their index.
    pub fn judge(&self) -> String {
        match self.owner {
            Owner::Home(home) => PageId::head(home).key(),
            Owner::Shard(shard) => Claim::key(shard),
            Owner::Log(shard) => Index::key(shard),
        }
    }

    /// What may be deleted, given what the store has under [`Suspects::judge`].
    pub fn leftovers(self, judge: Option<&[u8]>) -> Result<Leftovers, Damaged> {
        let key = self.judge();
        Ok(match (self.owner, judge) {
            (Owner::Home(home), Some(head)) => {
                Leftovers::Certain(spent_leaves(home, &open::<Head>(&key, head)?, self.keys))
            }
            (Owner::Home(home), None) => Leftovers::IfDead(home, self.keys),
            (Owner::Shard(shard), Some(claim)) => {
                Leftovers::Certain(spent_checkpoints(shard, &open(&key, claim)?, self.keys))
            }
            (Owner::Log(shard), Some(index)) => {
                let index = Index::open(shard, index)?;
                Leftovers::Certain(
                    self.keys.into_iter().filter(|key| index.has_spent(shard, key)).collect(),
                )
            }
            (Owner::Shard(_) | Owner::Log(_), None) => Leftovers::Certain(Vec::new()),
        })
    }
}
