//! Which bytes the latest changes of large open files have touched. See [`Op::Changed`].
//!
//! Nothing here is logged or moved. A mount that gets no answer drops all of the file's pages.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::{ByteRanges, Extent, Id, Inode, Op};

const CHANGES_MAX: usize = 16 << 10;
/// Whoever is further behind gets no answer.
const VERSIONS_MAX: u64 = 256;

#[derive(Default)]
pub struct ChangedBytes {
    /// By the data version that each change has ended.
    changes: BTreeMap<(Id, u64), ByteRanges>,
    oldest_first: VecDeque<(Id, u64)>,
}

impl ChangedBytes {
    /// The operation has been committed.
    pub fn note(&mut self, op: &Op, before: &Inode, after: &Inode) {
        if after.data_version != before.data_version + 1 {
            return;
        }
        let written = match op {
            Op::Flush(flush) if !flush.append => &flush.extents[..],
            _ => &[],
        };
        let tail = (before.size != after.size).then(|| before.size.min(after.size)..u64::MAX);
        let bytes = written.iter().map(|it: &Extent| it.offset..it.end()).chain(tail).collect();
        let key = (op.target(), before.data_version);
        self.changes.insert(key, bytes);
        self.oldest_first.push_back(key);
        if self.oldest_first.len() > CHANGES_MAX {
            self.oldest_first.pop_front().and_then(|oldest| self.changes.remove(&oldest));
        }
    }

    /// `None` unless every change between the two versions is known.
    pub fn between(&self, id: Id, from: u64, to: u64) -> Option<ByteRanges> {
        to.checked_sub(from).filter(|versions| *versions <= VERSIONS_MAX)?;
        let changes = (from..to).map(|version| self.changes.get(&(id, version)));
        Some(changes.collect::<Option<Vec<_>>>()?.into_iter().flat_map(ByteRanges::iter).collect())
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{AttrChange, Ino};

    use super::*;

    #[test]
    fn nothing_is_said_across_a_change_that_is_not_known() {
        let (mut changed, id) = (ChangedBytes::default(), Id::ROOT.file(Ino(3)));
        let inode = |data_version, size| Inode { data_version, size, ..Inode::default() };
        let truncate = Op::SetAttr { id, change: AttrChange::default() };
        changed.note(&truncate, &inode(1, 900), &inode(2, 100));
        changed.note(&truncate, &inode(2, 100), &inode(3, 900));
        changed.note(&truncate, &inode(4, 900), &inode(5, 800));

        let from = |start| Some(ByteRanges::from_iter(std::iter::once(start..u64::MAX)));
        assert_eq!((changed.between(id, 1, 3), changed.between(id, 4, 5)), (from(100), from(800)));
        for (from, to) in [(0, 2), (2, 5), (4, 6), (5, 4), (0, u64::MAX)] {
            assert_eq!(changed.between(id, from, to), None);
        }
    }
}
