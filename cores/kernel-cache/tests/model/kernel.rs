//! The parts of Linux's VFS and of `fs/fuse` that cache names and attributes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use baton_kernel_cache::{NodeId, Place};
use baton_protocol::Tick;

use crate::cluster::MOVABLE;
use crate::{DIRS, World};

/// The nodes that the kernel has let go of, each with its count of lookups.
type Forgotten = Rc<RefCell<Vec<(NodeId, u64)>>>;

/// It lasts for as long as a dentry or a thread refers to it.
pub struct Inode {
    pub node: NodeId,
    pub attributes: Cell<u64>,
    pub until: Cell<Tick>,
    /// The reply to a request that was sent before this time is ignored.
    pub touched_at: Cell<Tick>,
    pub lookups: Cell<u64>,
    forgotten: Forgotten,
}

impl Drop for Inode {
    fn drop(&mut self) {
        self.forgotten.borrow_mut().push((self.node, self.lookups.get()));
    }
}

/// A thread keeps its reference to a dentry that has been moved or dropped meanwhile.
pub struct Dentry {
    pub inode: Option<Rc<Inode>>,
    pub parent: Cell<NodeId>,
    pub until: Cell<Tick>,
}

#[derive(Default)]
struct Lock {
    readers: u32,
    has_writer: bool,
}

#[derive(Default)]
pub struct Kernel {
    dentries: RefCell<BTreeMap<Place, Rc<Dentry>>>,
    inodes: RefCell<BTreeMap<NodeId, Weak<Inode>>>,
    /// The one dentry of the movable directory.
    alias: RefCell<Weak<Dentry>>,
    locks: RefCell<BTreeMap<NodeId, Lock>>,
    /// What programs hold open.
    pub dirs: RefCell<Vec<Rc<Inode>>>,
    pub working_directory: RefCell<Option<Rc<Dentry>>>,
    pub being_looked_up: RefCell<BTreeSet<Place>>,
    pub is_renaming: Cell<bool>,
    pub forgotten: Forgotten,
}

impl Kernel {
    pub fn new() -> Kernel {
        let kernel = Kernel::default();
        kernel.dirs.replace(DIRS.map(|dir| kernel.get_inode(dir)).into());
        kernel
    }

    pub fn inode(&self, node: NodeId) -> Option<Rc<Inode>> {
        self.inodes.borrow().get(&node)?.upgrade()
    }

    pub fn get_inode(&self, node: NodeId) -> Rc<Inode> {
        let inode = self.inode(node).unwrap_or_else(|| {
            let (attributes, until, touched_at, lookups) = Default::default();
            let forgotten = self.forgotten.clone();
            Rc::new(Inode { node, attributes, until, touched_at, lookups, forgotten })
        });
        self.inodes.borrow_mut().insert(node, Rc::downgrade(&inode));
        inode.lookups.update(|lookups| lookups + 1);
        inode
    }

    pub fn dentry(&self, place: &Place) -> Option<Rc<Dentry>> {
        self.dentries.borrow().get(place).cloned()
    }

    pub fn unhash(&self, dentry: &Rc<Dentry>) {
        self.dentries.borrow_mut().retain(|_, other| !Rc::ptr_eq(other, dentry));
    }

    pub fn move_to(&self, dentry: &Rc<Dentry>, place: &Place) {
        self.unhash(dentry);
        dentry.parent.set(place.0);
        self.dentries.borrow_mut().insert(place.clone(), dentry.clone());
    }

    /// `d_splice_alias`. `None` stands for `ESTALE`: a directory had to change parents, and a lock was busy.
    pub fn splice(&self, inode: Option<Rc<Inode>>, place: &Place) -> Option<Rc<Dentry>> {
        let is_movable = inode.as_ref().is_some_and(|inode| inode.node == MOVABLE);
        let alias = self.alias.borrow().upgrade().filter(|_| is_movable);
        let old_parent = alias.as_ref().map(|it| it.parent.get()).filter(|old| *old != place.0);
        if old_parent.is_some_and(|old| self.is_renaming.get() || self.is_locked(old)) {
            return None;
        }
        let (parent, until) = (Cell::new(place.0), Cell::default());
        let dentry = alias.unwrap_or_else(|| Rc::new(Dentry { inode, parent, until }));
        if is_movable {
            self.alias.replace(Rc::downgrade(&dentry));
        }
        self.move_to(&dentry, place);
        Some(dentry)
    }

    fn with_lock<T>(&self, dir: NodeId, act: impl FnOnce(&mut Lock) -> T) -> T {
        act(self.locks.borrow_mut().entry(dir).or_default())
    }

    pub fn is_locked(&self, dir: NodeId) -> bool {
        self.with_lock(dir, |lock| lock.has_writer)
    }

    pub fn unlock(&self, dir: NodeId) {
        self.with_lock(dir, |lock| lock.has_writer = false);
    }

    pub fn unlock_shared(&self, dir: NodeId) {
        self.with_lock(dir, |lock| lock.readers -= 1);
    }
}

pub async fn lock(world: &World, dir: NodeId) {
    let is_free = || world.kernel.with_lock(dir, |lock| !lock.has_writer && lock.readers == 0);
    world.tasks.until(is_free).await;
    world.kernel.with_lock(dir, |lock| lock.has_writer = true);
}

pub async fn lock_shared(world: &World, dir: NodeId) {
    world.tasks.until(|| !world.kernel.is_locked(dir)).await;
    world.kernel.with_lock(dir, |lock| lock.readers += 1);
}

/// The notice for attributes takes no lock, and finds nothing if the kernel has no such inode yet.
pub fn drop_attributes(world: &World, node: NodeId) -> bool {
    let Some(inode) = world.kernel.inode(node) else { return false };
    inode.until.set(Tick(0));
    inode.touched_at.set(world.tasks.now());
    true
}

/// What the notice for a name does, once it has the directory's lock.
pub fn expire_name(world: &World, place: &Place, outright: bool) {
    let Some(dentry) = world.kernel.dentry(place) else { return };
    dentry.until.set(Tick(0));
    if outright {
        world.kernel.unhash(&dentry);
    }
}
