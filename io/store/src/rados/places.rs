//! One record of a log, which is created only if absent, although it may be in any of several places.
//!
//! A frozen daemon stalls every placement group that it is in. So a log has a **home** and some
//! **spares**, each in a group of its own. Its owner's record counts once it is in any of them. A
//! successor's fence counts only once it is in all, and so cannot count beside such a record. Fences go to
//! the home first, which chooses among them, and whoever finds one there sees it through.
//!
//! | The places hold | The record is |
//! |---|---|
//! | A plain entry, anywhere | That entry. Only one owner writes at a position, so all are the same |
//! | A fence in every one | The fence |
//! | A fence at home, and some spare is empty | Decided by copying the fence there |
//! | Nothing at home, and no plain entry | Absent |

use bytes::Bytes;
use futures::future::try_join_all;

use crate::StoreError;

/// The home, which is place zero, and the spares. This number is part of the format.
pub const PLACES: u32 = 6;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub is_fence: bool,
    pub body: Bytes,
}

pub trait Places {
    async fn read(&self, place: u32) -> Result<Option<Entry>, StoreError>;

    /// Returns whether the place was empty.
    async fn create(&self, place: u32, entry: &Entry) -> Result<bool, StoreError>;
}

pub async fn get(places: &impl Places) -> Result<Option<Bytes>, StoreError> {
    loop {
        let home = match places.read(0).await? {
            Some(plain) if !plain.is_fence => return Ok(Some(plain.body)),
            home => home,
        };
        let spares = try_join_all((1..PLACES).map(|place| places.read(place))).await?;
        if let Some(plain) = spares.iter().flatten().find(|entry| !entry.is_fence) {
            return Ok(Some(plain.body.clone()));
        }
        let Some(fence) = home else { return Ok(None) };
        let empty = (1..PLACES).zip(&spares).filter(|(_, entry)| entry.is_none());
        let copies = try_join_all(empty.map(|(place, _)| places.create(place, &fence)));
        if !copies.await?.contains(&false) {
            return Ok(Some(fence.body));
        }
    }
}

/// Returns whether it has won every place. If not, [`get`] says what has.
pub async fn fence(places: &impl Places, body: Bytes) -> Result<bool, StoreError> {
    let fence = Entry { is_fence: true, body };
    let copies = (1..PLACES).map(|place| places.create(place, &fence));
    Ok(places.create(0, &fence).await? && !try_join_all(copies).await?.contains(&false))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::{BTreeMap, BTreeSet};

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    /// Each operation takes effect after a random wait, and a write's answer may be lost.
    #[derive(Default)]
    struct Shuffled(RefCell<BTreeMap<u32, Entry>>);

    async fn dawdle() {
        let longest = 1 << fastrand::u32(..6);
        for _ in 0..fastrand::u32(..longest) {
            tokio::task::yield_now().await;
        }
    }

    impl Places for Shuffled {
        async fn read(&self, place: u32) -> Result<Option<Entry>, StoreError> {
            dawdle().await;
            Ok(self.0.borrow().get(&place).cloned())
        }

        async fn create(&self, place: u32, entry: &Entry) -> Result<bool, StoreError> {
            dawdle().await;
            let was_empty = !self.0.borrow().contains_key(&place);
            self.0.borrow_mut().entry(place).or_insert(entry.clone());
            if fastrand::u8(..16) == 0 {
                Err(StoreError::Unavailable("lost".into()))
            } else {
                Ok(was_empty)
            }
        }
    }

    #[tokio::test]
    async fn an_owner_two_successors_and_a_reader_agree_on_the_record_in_any_order() {
        let mut winners = BTreeSet::new();
        for seed in 0..20_000 {
            fastrand::seed(seed);
            let places = &Shuffled::default();
            let append = async || {
                dawdle().await;
                let entry = Entry { is_fence: false, body: "owner".into() };
                (places.create(fastrand::u32(..PLACES), &entry).await == Ok(true))
                    .then_some(entry.body)
            };
            let succeed = async |name: &'static str| {
                (fence(places, name.into()).await == Ok(true)).then_some(Bytes::from(name))
            };
            let read = async || get(places).await.ok().flatten();
            let actors = [
                append().boxed_local(),
                append().boxed_local(),
                succeed("one").boxed_local(),
                succeed("other").boxed_local(),
                read().boxed_local(),
            ];
            let told = BTreeSet::from_iter(join_all(actors).await.into_iter().flatten());
            if let Ok(last) = get(places).await {
                assert!(
                    told.iter().all(|it| Some(it) == last.as_ref()),
                    "seed {seed}: {told:?}, {last:?}"
                );
            }
            winners.extend(told);
        }
        assert_eq!(winners.len(), 3);
    }
}
