//! This process's stores into shared mappings, beside which a mount may refuse a read by io_uring.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::OFlags;

/// One of these must outlive each shared writable mapping.
pub static MAPPINGS: Spans = Spans::new();
/// And one of these each mapping that a thread stores into without a pause.
pub static CONSTANT_STORES: Spans = Spans::new();

pub struct Spans {
    begun: AtomicU64,
    ended: AtomicU64,
}

/// It lasts until it is dropped.
pub struct Span(&'static Spans);

impl Spans {
    const fn new() -> Spans {
        Spans { begun: AtomicU64::new(0), ended: AtomicU64::new(0) }
    }

    pub fn begin(&'static self) -> Span {
        self.begun.fetch_add(1, SeqCst);
        Span(self)
    }
}

impl Drop for Span {
    fn drop(&mut self) {
        self.0.ended.fetch_add(1, SeqCst);
    }
}

/// How many spans of each kind had ended at one moment.
pub struct StoresSince {
    mappings: u64,
    constant_stores: u64,
}

impl StoresSince {
    pub fn now() -> StoresSince {
        let [mappings, constant_stores] =
            [&MAPPINGS, &CONSTANT_STORES].map(|it| it.ended.load(SeqCst));
        StoresSince { mappings, constant_stores }
    }

    /// Whether a mount may refuse a read that began at that moment, through a descriptor with these flags.
    /// Any descriptor may be uncached, since the mount decides that when it is opened.
    pub fn may_refuse_a_ring(&self, flags: OFlags) -> bool {
        let is_uncached = flags.intersects(OFlags::RDWR | OFlags::DIRECT);
        flags.contains(OFlags::APPEND)
            || is_uncached && MAPPINGS.begun.load(SeqCst) > self.mappings
            || CONSTANT_STORES.begun.load(SeqCst) > self.constant_stores
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_descriptor_may_be_refused_only_beside_constant_stores() {
        let may_refuse = |since: &StoresSince| {
            [OFlags::RDONLY, OFlags::DIRECT].map(|flags| since.may_refuse_a_ring(flags))
        };
        let since = StoresSince::now();
        assert_eq!(may_refuse(&since), [false, false]);
        drop(MAPPINGS.begin());
        assert_eq!(may_refuse(&since), [false, true]);
        drop(CONSTANT_STORES.begin());
        assert_eq!(may_refuse(&since), [true, true]);
        assert_eq!(may_refuse(&StoresSince::now()), [false, false]);
    }
}
