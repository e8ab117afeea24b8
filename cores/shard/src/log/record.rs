//! One record of a log: a group commit, a part of one, a heartbeat or a fence.

use std::time::Duration;

use baton_protocol::codec::{Damaged, decode_stored};
use baton_protocol::{ForeignTick, ShardId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::extension::EXTENSION_MAX;
use crate::format::{Stored, are_counts};
use crate::state::Edit;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// Only one start of the shard has this term, so a record that is read back is surely its own.
    pub term: u64,
    /// No lease that rests on this record, or on any before it, reaches a read lease and the
    /// extension beyond this.
    pub(super) dated: ForeignTick,
    pub(super) extension: Duration,
    /// The record's writer knew that all records before this position were in the store. That tells
    /// a lost record from a late one.
    pub(super) durable_below: u64,
    pub(super) inos_drawn: u64,
    pub edits: Vec<Edit>,
    /// In the place of `edits`, if the group is too long for one record.
    pub(super) part: Option<Part>,
}

/// A stretch of the encoded edits of one group.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Part {
    pub bytes: Bytes,
    pub is_last: bool,
}

impl Stored for Record {
    fn is_sound(&self) -> bool {
        let is_unsound = |edit: &Edit| match edit {
            Edit::Import { exported, .. } => !exported.is_sound(),
            Edit::Backlog { backlog: Some(backlog), .. } => !backlog.is_sound(),
            Edit::PackedPuts(puts) => puts.unpack().is_err(),
            Edit::HeadCount { writes, .. } => !are_counts([*writes]),
            _ => false,
        };
        are_counts([self.term, self.inos_drawn])
            && self.extension <= 2 * EXTENSION_MAX
            && !self.edits.iter().any(is_unsound)
    }
}

impl Record {
    /// Gives the record with a group's last part all of the group's edits. `parts` gathers the earlier ones.
    pub fn join(&mut self, parts: &mut Vec<u8>) -> Result<(), Damaged> {
        let Some(part) = self.part.take() else { return Ok(()) };
        parts.extend_from_slice(&part.bytes);
        if part.is_last {
            self.edits = decode_stored(&std::mem::take(parts))?;
        }
        if self.is_sound() { Ok(()) } else { Err(Damaged::Malformed) }
    }

    pub fn is_a_part(&self) -> bool {
        self.part.is_some()
    }

    pub(super) fn is_fence(&self) -> bool {
        self.edits.iter().any(|edit| matches!(edit, Edit::Fence))
    }
}

/// A record is sealed with this key, wherever it is kept.
pub fn record_key(shard: ShardId, position: u64) -> String {
    format!("log/{shard}/{position:016x}")
}

/// The shard and the position, if the key is a record's.
pub fn place_of_record(key: &str) -> Option<(ShardId, u64)> {
    let (shard, position) = key.strip_prefix("log/")?.split_once('/')?;
    Some((ShardId(shard.parse().ok()?), u64::from_str_radix(position, 16).ok()?))
}
