//! The parts of Linux's VFS and of `fs/fuse/dir.c` that cache names and attributes.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use baton_kernel_cache::{LONG_NAME_TIMEOUT, NodeId};
use baton_protocol::Tick;

use crate::cluster::{ABSENT, Key};
use crate::mount::{self, Reply, Request};
use crate::tasks::ms;
use crate::{Place, Shared, World};

/// A thread keeps its reference to a dentry that has been moved or dropped meanwhile.
struct Dentry {
    node: u64,
    until: Cell<Tick>,
}

#[derive(Clone, Copy, Default)]
struct Inode {
    attributes: u64,
    until: Tick,
    /// The reply to a request that was sent before this time is ignored.
    touched_at: Tick,
    readers: u32,
    is_locked: bool,
}

#[derive(Default)]
pub struct State {
    dentries: BTreeMap<Place, Rc<Dentry>>,
    being_looked_up: BTreeSet<Place>,
    inodes: BTreeMap<NodeId, Inode>,
    /// The threads that have been answered, and have not run since.
    runnable: BTreeSet<u32>,
    is_renaming: bool,
}

pub fn has_run(world: &World, thread: u32) -> bool {
    !world.kernel.borrow().runnable.contains(&thread)
}

/// The notice for attributes takes no lock, and finds nothing if the kernel has no such inode yet.
pub fn drop_attributes(world: &World, node: NodeId) {
    if let Some(inode) = world.kernel.borrow_mut().inodes.get_mut(&node) {
        (inode.until, inode.touched_at) = (Tick(0), world.tasks.now());
    }
}

/// The notice for a name waits for the directory's lock.
pub async fn expire_name(world: &World, place: Place) {
    lock(world, place.0).await;
    let dentry = world.kernel.borrow().dentries.get(&place).cloned();
    dentry.inspect(|dentry| dentry.until.set(Tick(0)));
    inode(world, place.0, |dir| dir.is_locked = false);
}

fn inode<T>(world: &World, node: NodeId, act: impl FnOnce(&mut Inode) -> T) -> T {
    act(world.kernel.borrow_mut().inodes.entry(node).or_default())
}

async fn lock(world: &World, dir: NodeId) {
    world.tasks.until(|| inode(world, dir, |dir| !dir.is_locked && dir.readers == 0)).await;
    inode(world, dir, |dir| dir.is_locked = true);
}

struct Thread {
    world: Shared,
    number: u32,
    /// The second try of a call trusts no cached name.
    revalidates: bool,
}

impl Thread {
    /// A timeout starts only when the thread runs.
    fn after(&self, timeout: Duration) -> Tick {
        if timeout.is_zero() { Tick(0) } else { self.world.tasks.now() + timeout }
    }

    async fn ask(&self, request: Request) -> Reply {
        let (world, number, slot) = (&self.world, self.number, Rc::new(Cell::new(None)));
        let (task, answer) = (world.clone(), slot.clone());
        world.tasks.spawn_in_mount(async move {
            answer.set(Some(mount::answer(&task, number, request).await));
            task.kernel.borrow_mut().runnable.insert(number);
        });
        world.tasks.until(|| slot.get().is_some()).await;
        let mut reply: Reply = slot.get().unwrap();
        // Timeouts rely on a thread's running within the margin. Long names must not.
        if reply.name_timeout == LONG_NAME_TIMEOUT && world.tasks.below(4) == 0 {
            reply.attr_timeout = Duration::ZERO;
            world.tasks.dawdle(1, ms(2000)).await;
        } else {
            world.tasks.dawdle(3, ms(100)).await;
        }
        world.kernel.borrow_mut().runnable.remove(&number);
        reply
    }

    fn take_in_attributes(&self, node: NodeId, reply: &Reply, asked_at: Tick) {
        let (until, touched_at) = (self.after(reply.attr_timeout), self.world.tasks.now());
        inode(&self.world, node, |inode| {
            if inode.touched_at <= asked_at {
                *inode = Inode { attributes: reply.attributes, until, touched_at, ..*inode };
            }
        });
    }

    /// Serves `stat`, and the permission check on a directory.
    async fn attributes(&self, node: NodeId, is_walking: bool) -> u64 {
        let (cached, now) = (inode(&self.world, node, |it| *it), self.world.tasks.now());
        if now < cached.until {
            return cached.attributes;
        }
        let reply = self.ask(Request::GetAttr { node, is_walking }).await;
        self.take_in_attributes(node, &reply, now);
        reply.attributes
    }

    async fn ask_for_name(&self, place: &Place) -> Reply {
        let asked_at = self.world.tasks.now();
        let reply = self.ask(Request::Lookup(place.clone())).await;
        if reply.node != ABSENT {
            self.take_in_attributes(NodeId(reply.node), &reply, asked_at);
        }
        reply
    }

    /// A present name that has timed out is asked for again without the directory's lock.
    async fn cached(&self, place: &Place) -> Option<Rc<Dentry>> {
        let dentry = self.world.kernel.borrow().dentries.get(place).cloned()?;
        if self.world.tasks.now() < dentry.until.get() && !self.revalidates {
            return Some(dentry);
        }
        if dentry.node != ABSENT {
            let reply = self.ask_for_name(place).await;
            if reply.node == dentry.node {
                dentry.until.set(self.after(reply.name_timeout));
                return Some(dentry);
            }
        }
        self.world.kernel.borrow_mut().dentries.retain(|_, other| !Rc::ptr_eq(other, &dentry));
        None
    }

    async fn look_up_with_lock(&self, place: &Place) -> Rc<Dentry> {
        let kernel = &self.world.kernel;
        self.world.tasks.until(|| !kernel.borrow().being_looked_up.contains(place)).await;
        kernel.borrow_mut().being_looked_up.insert(place.clone());
        let dentry = match self.cached(place).await {
            Some(dentry) => dentry,
            None => {
                let reply = self.ask_for_name(place).await;
                let until = Cell::new(self.after(reply.name_timeout));
                let dentry = Rc::new(Dentry { node: reply.node, until });
                kernel.borrow_mut().dentries.insert(place.clone(), dentry.clone());
                dentry
            }
        };
        kernel.borrow_mut().being_looked_up.remove(place);
        dentry
    }

    async fn stat(&self, place: Place) {
        let (world, began, dir) = (&self.world, self.world.tasks.now(), place.0);
        let check = |key: Key, value| {
            if !world.cluster.borrow().was_true_since(began, &key, value) {
                world.fail(format!("stale: {key:?} was not {value} from {began:?} on"));
            }
        };
        self.attributes(dir, true).await;
        world.tasks.dawdle(8, ms(10)).await;
        let node = match self.cached(&place).await {
            Some(dentry) => dentry.node,
            None => {
                world.tasks.until(|| inode(world, dir, |dir| !dir.is_locked)).await;
                inode(world, dir, |dir| dir.readers += 1);
                let node = self.look_up_with_lock(&place).await.node;
                inode(world, dir, |dir| dir.readers -= 1);
                node
            }
        };
        check(Key::Name(place), node);
        if node != ABSENT {
            check(Key::Attributes(NodeId(node)), self.attributes(NodeId(node), false).await);
        }
    }

    /// Returns whether the mount answered `ESTALE`.
    async fn try_rename(&self, from: &Place, to: &Place) -> bool {
        let (world, dirs) = (&self.world, BTreeSet::from([from.0, to.0]));
        for dir in &dirs {
            self.attributes(*dir, true).await;
        }
        world.tasks.until(|| !world.kernel.borrow().is_renaming).await;
        world.kernel.borrow_mut().is_renaming = true;
        for dir in &dirs {
            lock(world, *dir).await;
        }
        let moved = self.look_up_with_lock(from).await;
        let mut reply = Reply::default();
        if moved.node != ABSENT {
            self.look_up_with_lock(to).await;
            for dir in &dirs {
                self.attributes(*dir, false).await;
            }
            reply = self.ask(Request::Rename(from.clone(), to.clone())).await;
        }
        let mut kernel = world.kernel.borrow_mut();
        if reply.node != 0 {
            kernel.dentries.remove(from);
            kernel.dentries.insert(to.clone(), moved);
        }
        kernel.is_renaming = false;
        dirs.iter().for_each(|dir| kernel.inodes.get_mut(dir).unwrap().is_locked = false);
        reply.is_stale
    }
}

pub async fn application(world: Shared, number: u32) {
    let mut thread = Thread { world: world.clone(), number, revalidates: false };
    let renames_one_in = [3, 40, 400][world.tasks.below(3) as usize];
    while world.is_under_load() {
        world.tasks.dawdle(1, ms(120)).await;
        let (place, other) = (world.any_place(), world.any_place());
        if number > 2 || place == other || world.tasks.below(renames_one_in) > 0 {
            thread.stat(place).await;
        } else if thread.try_rename(&place, &other).await {
            thread.revalidates = true;
            if thread.try_rename(&place, &other).await {
                world.fail("a program saw ESTALE".into());
            }
            thread.revalidates = false;
            mount::end_second_try(&world, number);
        }
    }
    world.threads_left.update(|left| left - 1);
}
