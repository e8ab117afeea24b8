//! A rename waits until each client has given up the name, or its read lease has ended. A command gives a name up only
//! when its removals below that have ended, so that none is made after the directory has been moved away.

use std::collections::BTreeSet;

use baton_client::{Stale, UpperCache};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::leases::Revocations;
use super::trail::Trail;

#[derive(Default)]
pub struct Watch {
    pub revocations: Revocations,
    removals: Mutex<Vec<(Trail, watch::Sender<()>)>>,
}

/// The removal has ended when this is dropped.
pub type UnderWay = watch::Receiver<()>;

impl Watch {
    pub fn begin(&self, trail: &Trail) -> UnderWay {
        let ((end, under_way), mut removals) = (watch::channel(()), self.removals.lock());
        removals.retain(|(_, end)| !end.is_closed());
        removals.push((trail.clone(), end));
        under_way
    }
}

impl UpperCache for Watch {
    /// Other removals are not waited for, since they may be waiting for the rename.
    fn forget(&self, stale: Vec<Stale>) -> BoxFuture<'static, ()> {
        let names = BTreeSet::from_iter(stale.into_iter().filter_map(|it| match it {
            Stale::Name(dir, name) => Some((dir, name)),
            Stale::Inode(_) => None,
        }));
        if names.is_empty() {
            return Box::pin(async {});
        }
        self.revocations.count_one();
        let removals = self.removals.lock();
        let below = removals.iter().filter(|(trail, _)| trail.names().any(|it| names.contains(it)));
        let ends = Vec::from_iter(below.map(|(_, end)| end.clone()));
        Box::pin(async move {
            for end in ends {
                end.closed().await;
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{Entry, Id, Name};
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_name_is_given_up_only_after_the_removals_below_it() {
        let (watch, name) = (Watch::default(), |it: &str| Name::new(it).unwrap());
        let trail = Trail::default().then(Some((Id::ROOT, name("above"))), Entry::ROOT);
        let under_way = watch.begin(&trail.then(None, Entry::ROOT));
        let [mut above, beside] =
            ["above", "beside"].map(|it| watch.forget(vec![Stale::Name(Id::ROOT, name(it))]));
        assert_eq!(((&mut above).now_or_never(), beside.now_or_never()), (None, Some(())));
        drop(under_way);
        assert_eq!(above.now_or_never(), Some(()));
    }
}
