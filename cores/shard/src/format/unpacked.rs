//! Work on a head that needs none of the shard's state, so that other threads can do it.

use baton_protocol::store::{StoreReply, StoreResult};

use super::{Head, open};

/// A page whose entries cost more is unpacked only as far as it is searched.
const UNPACKED_MAX: usize = 32 << 10;

/// A sound head, as it was read under this key.
#[derive(Clone, Debug)]
pub struct UnpackedHead {
    key: String,
    head: Head,
}

impl UnpackedHead {
    /// Checks and decodes what a read has found. That is two fifths of a lookup which misses the cache.
    pub fn of(key: String, result: &StoreResult) -> Option<Box<UnpackedHead>> {
        let Ok(StoreReply::Found { body, .. }) = result else { return None };
        let head: Head = open(&key, body).ok()?;
        head.page.unpack_within(UNPACKED_MAX);
        Some(Box::new(UnpackedHead { key, head }))
    }

    pub(crate) fn under(self, key: &str) -> Option<Head> {
        (self.key == key).then_some(self.head)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Level;
    use baton_protocol::codec::seal;
    use baton_protocol::store::Version;

    use super::*;
    use crate::format::{Key, StoredPage};

    #[test]
    fn only_a_small_sound_head_is_unpacked_ahead_and_only_for_its_own_key() {
        let read = |count, key: &str| {
            let entries = Vec::from_iter((0..count).map(|it| (Key::Child(it), &[7; 100][..])));
            let head = Head { page: StoredPage::of(&entries, Level::L15, 0), ..Head::default() };
            let (body, version) = (seal("dir/a", &head), Version("1".into()));
            let unpacked = UnpackedHead::of(key.into(), &Ok(StoreReply::Found { body, version }))?;
            assert!(unpacked.clone().under("dir/b").is_none());
            let page = unpacked.under(key)?.page;
            let was_unpacked = page.bytes() > head.page.bytes();
            assert!(page.entries().unwrap().eq(entries));
            Some(was_unpacked)
        };
        assert_eq!(
            [read(100, "dir/a"), read(1000, "dir/a"), read(100, "dir/b")],
            [Some(true), Some(false), None]
        );
    }
}
