//! The open files or directories that the kernel names by number.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_fuse::{Errno, HandleId, NodeId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::convert::Result;

pub struct Handles<T>(Mutex<Table<T>>);

struct Table<T> {
    open: FxHashMap<HandleId, (NodeId, Arc<T>)>,
    /// (node, handle), so that the handles of one node can be found.
    by_node: BTreeSet<(u64, u64)>,
    last: u64,
}

impl<T> Handles<T> {
    pub fn new() -> Handles<T> {
        Handles(Mutex::new(Table { open: FxHashMap::default(), by_node: BTreeSet::new(), last: 0 }))
    }

    pub fn insert(&self, node: NodeId, opened: T) -> HandleId {
        let table = &mut *self.0.lock();
        table.last += 1;
        let earlier = table.open.insert(HandleId(table.last), (node, Arc::new(opened)));
        assert!(earlier.is_none(), "no handle is given out twice, even after a replacement");
        table.by_node.insert((node.0, table.last));
        HandleId(table.last)
    }

    /// Under the number that another process has given it.
    pub fn inherit(&self, handle: HandleId, node: NodeId, opened: T) {
        let table = &mut *self.0.lock();
        table.last = table.last.max(handle.0);
        table.open.insert(handle, (node, Arc::new(opened)));
        table.by_node.insert((node.0, handle.0));
    }

    pub fn with_numbers(&self) -> Vec<(HandleId, Arc<T>)> {
        self.0.lock().open.iter().map(|(handle, (_, it))| (*handle, it.clone())).collect()
    }

    pub fn get(&self, handle: HandleId) -> Result<Arc<T>> {
        Ok(self.0.lock().open.get(&handle).ok_or(Errno::BADF)?.1.clone())
    }

    pub fn remove(&self, handle: HandleId) -> Result<Arc<T>> {
        let table = &mut *self.0.lock();
        let (node, opened) = table.open.remove(&handle).ok_or(Errno::BADF)?;
        assert!(table.by_node.remove(&(node.0, handle.0)), "each handle is listed by its node");
        Ok(opened)
    }

    pub fn all(&self) -> Vec<(NodeId, Arc<T>)> {
        self.0.lock().open.values().cloned().collect()
    }

    pub fn oldest_of(&self, node: NodeId) -> Option<Arc<T>> {
        let table = self.0.lock();
        let (_, handle) = table.by_node.range((node.0, 0)..=(node.0, u64::MAX)).next()?;
        Some(table.open[&HandleId(*handle)].1.clone())
    }

    pub fn all_of(&self, node: NodeId) -> Vec<Arc<T>> {
        let table = self.0.lock();
        let handles = table.by_node.range((node.0, 0)..=(node.0, u64::MAX));
        handles.map(|(_, it)| table.open[&HandleId(*it)].1.clone()).collect()
    }

    /// Whether `test` holds for any handle of the node. It runs with the table unlocked.
    pub fn any_of(&self, node: NodeId, test: impl Fn(&T) -> bool) -> bool {
        self.all_of(node).iter().any(|it| test(it))
    }
}
