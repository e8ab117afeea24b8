//! Lists a bucket, or a share of it. A bucket lists its keys in order, so any of them is a mark.
//!
//! Keys that begin alike are a **lot**, and are in the same share. A tour leaps over the long lots of others.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectMeta, ObjectStore};
use xxhash_rust::xxh3::xxh3_64;

use super::errors::failure;
use super::folder_of;
use crate::{Share, Stop, StoreError, Tour};

const LEG: usize = 50_000;
/// Of a block's key, that is `data/i` and the first three bytes of its file's id: about a shot.
const LOT_LEN: usize = 12;
/// A leap costs a request, as this many keys do.
const PAGE: usize = 1000;

struct Walk<B> {
    bucket: Arc<B>,
    prefix: String,
    share: Share,
    objects: BoxStream<'static, object_store::Result<ObjectMeta>>,
}

pub fn tour(bucket: Arc<impl ObjectStore>, prefix: &str, from: &str, share: Share) -> Tour {
    let mut walk = Walk { bucket, prefix: prefix.into(), share, objects: stream::empty().boxed() };
    walk.go_on_after(from);
    let legs = stream::try_unfold(walk, |mut walk| async move {
        let keys = walk.next_leg().await?;
        let Some(mark) = keys.last().cloned() else { return Ok::<_, StoreError>(None) };
        let stops = keys.into_iter().map(Stop::Key).chain([Stop::Mark(mark)]);
        Ok(Some((stream::iter(stops).map(Ok), walk)))
    });
    legs.try_flatten().boxed()
}

impl<B: ObjectStore> Walk<B> {
    fn go_on_after(&mut self, key: &str) {
        let folder = folder_of(&self.prefix);
        let objects = match key {
            "" => self.bucket.list(Some(&folder)),
            _ => self.bucket.list_with_offset(Some(&folder), &key.into()),
        };
        self.objects = objects.fuse().boxed();
    }

    /// It is empty at the end.
    async fn next_leg(&mut self) -> Result<Vec<String>, StoreError> {
        let (mut keys, mut foreign, mut passed) = (Vec::new(), String::new(), 0);
        while keys.len() < LEG
            && let Some(object) = self.objects.try_next().await.map_err(failure)?
        {
            let key = String::from(object.location);
            let lot = key.get(..LOT_LEN).unwrap_or(&key);
            if self.share.has(xxh3_64(lot.as_bytes()) as usize) {
                keys.extend(key.starts_with(&self.prefix).then_some(key));
            } else if lot != foreign {
                (foreign, passed) = (lot.into(), 0);
            } else {
                passed += 1;
                if passed == PAGE {
                    // No id, and no number in a key, has a letter that late.
                    self.go_on_after(&format!("{lot}z"));
                }
            }
        }
        Ok(keys)
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn the_shares_have_each_key_once_although_they_leap_and_have_several_legs() {
        let lots = (0..9).flat_map(|lot| (0..PAGE * lot * lot).map(move |it| (lot, it)));
        let keys = Vec::from_iter(lots.map(|(lot, it)| format!("data/i{lot:06x}{it:06x}")));
        let (bucket, mut found, mut legs) = (Arc::new(InMemory::new()), Vec::new(), 0);
        for key in &keys {
            bucket.put(&key.as_str().into(), "x".into()).await.unwrap();
        }
        for number in 0..3 {
            let mut tour = tour(bucket.clone(), "data/", "", Share { number, of: 3 });
            while let Some(stop) = tour.try_next().await.unwrap() {
                match stop {
                    Stop::Key(key) => found.push(key),
                    Stop::Mark(_) => legs += 1,
                }
            }
        }
        found.sort();
        assert!(found == keys && legs > 3);
    }
}
