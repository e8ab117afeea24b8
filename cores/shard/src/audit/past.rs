//! What is left in the store for snapshots.

use std::ops::Range;

use baton_protocol::codec::Damaged;
use baton_protocol::snapshot::Era;
use baton_protocol::stored::Value;
use baton_protocol::{Entry, Extent, Id, Ino, Inode, Name};

use crate::format::{Head, Key, Relic, SERIAL_LIMIT, StoredPage, open};

/// Something that has been replaced, and is kept for the snapshots of these eras.
pub struct Version {
    /// The inode that it belongs to, or names.
    pub id: Id,
    pub span: Range<Era>,
    pub value: PastValue,
}

pub enum PastValue {
    Inode(Inode),
    Name(Name, Entry),
    Extent(Extent),
}

impl Version {
    pub(super) fn of(home: Id, key: Key, value: &[u8]) -> Result<Option<Version>, Damaged> {
        let (stamp, Relic::Version(_)) = key.examine(value)? else { return Ok(None) };
        let (live, until) = key.version_of().ok_or(Damaged::Malformed)?;
        let (id, value) = match live {
            Key::Name(_) => {
                let (name, entry): (Name, Entry) = Value::load(value)?;
                (entry.id, PastValue::Name(name, entry))
            }
            Key::File { serial: SERIAL_LIMIT.., .. } => return Err(Damaged::Malformed),
            Key::File { end: u64::MAX, .. } => return Ok(None),
            Key::File { serial, end: 0 } => {
                (home.file(Ino(serial)), PastValue::Inode(Value::load(value)?))
            }
            Key::File { serial, .. } => {
                (home.file(Ino(serial)), PastValue::Extent(Value::load(value)?))
            }
            _ => (home, PastValue::Inode(Value::load(value)?)),
        };
        Ok(Some(Version { id, span: stamp.era..until, value }))
    }
}

/// Whether the object is a head or a leaf, and holds something that no live file needs.
pub fn has_past_keys(key: &str, object: &[u8]) -> bool {
    let page = match key.split_once('/') {
        Some(("dir", _)) => open::<Head>(key, object).map(|head| head.page),
        _ => open::<StoredPage>(key, object),
    };
    page.is_ok_and(|page| page.entries().is_ok_and(|mut all| all.any(|it| it.0 >= Key::FIRST_PAST)))
}
