//! The open files or directories that the kernel names by number.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use baton_fuse::{Errno, HandleId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::convert::Result;

pub struct Handles<T> {
    open: Mutex<FxHashMap<HandleId, Arc<T>>>,
    next: AtomicU64,
}

impl<T> Handles<T> {
    pub fn new() -> Handles<T> {
        Handles { open: Mutex::default(), next: AtomicU64::new(1) }
    }

    pub fn insert(&self, opened: T) -> HandleId {
        let handle = HandleId(self.next.fetch_add(1, Ordering::Relaxed));
        self.open.lock().insert(handle, Arc::new(opened));
        handle
    }

    pub fn get(&self, handle: HandleId) -> Result<Arc<T>> {
        Ok(self.open.lock().get(&handle).ok_or(Errno::BADF)?.clone())
    }

    pub fn remove(&self, handle: HandleId) -> Result<Arc<T>> {
        Ok(self.open.lock().remove(&handle).ok_or(Errno::BADF)?)
    }
}
