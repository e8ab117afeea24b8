//! Shorthand for the store's operations.

use std::ffi::{c_int, c_void};
use std::sync::Arc;

use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply, Version};
use bytes::Bytes;
use futures::TryStreamExt;

/// The tests' harness returns from `main`, where a program would call [`baton_store::exit`]. Handlers run in reverse
/// order, so this one comes before the destructors of all that librados has made so far.
#[expect(unsafe_code, reason = "nothing safe runs at exit")]
fn spare_the_globals_of_librados() {
    extern "C" fn leave(status: c_int, _: *mut c_void) {
        baton_store::exit(status as u8)
    }
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    // SAFETY: the handler has the signature that glibc asks for, and ignores its argument.
    assert_eq!(unsafe { on_exit(leave, std::ptr::null_mut()) }, 0);
}

#[derive(Clone)]
pub struct Handle {
    pub store: Arc<dyn Store>,
    pub url: String,
}

impl Handle {
    pub async fn create(url: &str) -> Self {
        let store = baton_store::create(url).await.unwrap();
        spare_the_globals_of_librados();
        Self { store, url: url.to_owned() }
    }

    pub async fn put(
        &self,
        key: &str,
        body: impl Into<Bytes>,
        when: Condition,
    ) -> Result<Version, StoreError> {
        match self.store.execute(StoreOp::Put { key: key.into(), body: body.into(), when }).await? {
            StoreReply::Written(version) => Ok(version),
            other => panic!("a put was answered with {other:?}"),
        }
    }

    pub async fn get(&self, key: &str) -> Option<(Bytes, Version)> {
        self.read(StoreOp::Get { key: key.into() }).await
    }

    pub async fn body(&self, key: &str) -> Bytes {
        self.get(key).await.unwrap_or_else(|| panic!("{key} is missing")).0
    }

    pub async fn range(&self, key: &str, offset: u64, len: u64) -> Option<Bytes> {
        self.read(StoreOp::GetRange { key: key.into(), offset, len }).await.map(|found| found.0)
    }

    pub async fn delete(&self, key: &str) {
        let deleted = self.store.execute(StoreOp::Delete { key: key.into() }).await;
        assert_eq!(deleted, Ok(StoreReply::Deleted));
    }

    /// Sorted keys with their sizes.
    pub async fn list(&self, prefix: &str) -> Vec<(String, u64)> {
        let listing = self.store.list(prefix).map_ok(|object| (object.key, object.size));
        let mut objects: Vec<_> = listing.try_collect().await.unwrap();
        objects.sort();
        objects
    }

    async fn read(&self, op: StoreOp) -> Option<(Bytes, Version)> {
        match self.store.execute(op).await {
            Ok(StoreReply::Found { body, version }) => Some((body, version)),
            Ok(StoreReply::Missing) => None,
            other => panic!("a get was answered with {other:?}"),
        }
    }
}
