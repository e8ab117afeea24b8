//! System calls, as programs and the mount's errands make them. A thread that has been answered may
//! not run for a long time, before or in the middle of taking the answer in.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use baton_kernel_cache::{Held, NodeId, Place};
use baton_protocol::Tick;

use crate::cluster::{ABSENT, Key, MOVABLE};
use crate::kernel::{self, Dentry, Inode};
use crate::mount::{self, Attributes, Entry};
use crate::tasks::ms;
use crate::{NAMES, Shared};

/// `ESTALE`.
pub struct Stale;

pub struct Thread {
    world: Shared,
    number: u32,
    /// The second try of a call trusts no cached name.
    revalidates: Cell<bool>,
    /// It has found no dentry, and is waiting for the lock to look the name up.
    pub waits_to_look_up: Cell<bool>,
}

impl Thread {
    pub fn new(world: &Shared, number: u32) -> Thread {
        let (revalidates, waits_to_look_up) = Default::default();
        Thread { world: world.clone(), number, revalidates, waits_to_look_up }
    }

    /// A timeout starts only when the thread runs.
    fn after(&self, timeout: Duration) -> Tick {
        if timeout.is_zero() { Tick(0) } else { self.world.tasks.now() + timeout }
    }

    async fn ask<T: 'static>(&self, answer: impl AsyncFnOnce(&Shared, u32) -> T + 'static) -> T {
        let (world, number, slot) = (self.world.clone(), self.number, Rc::new(RefCell::new(None)));
        let reply = slot.clone();
        self.world.tasks.spawn_in_mount(async move {
            let answer = answer(&world, number).await;
            reply.replace(Some(answer));
        });
        self.world.tasks.until(|| slot.borrow().is_some()).await;
        slot.take().unwrap()
    }

    /// A program's thread may be late by a whole lease, whatever it has been told.
    async fn be_late(&self) {
        let (odds, longest) =
            if self.number > crate::THREADS { (3, ms(10)) } else { (8, ms(2000)) };
        self.world.tasks.sleep(self.world.tasks.while_away(odds, longest)).await;
    }

    /// Returns whether the thread is to be late after it has made the entry's dentry, and not before.
    async fn be_late_for_an_entry(&self) -> bool {
        let is_late_afterwards = self.world.tasks.below(2) == 0;
        if !is_late_afterwards {
            self.be_late().await;
        }
        is_late_afterwards
    }

    async fn start_timeout(&self, dentry: &Dentry, entry: &Entry, is_late: bool) {
        if is_late {
            self.be_late().await;
        }
        dentry.until.set(self.after(entry.name_timeout));
    }

    fn take_in(&self, inode: &Inode, attributes: Attributes, asked_at: Tick) {
        if inode.touched_at.get() <= asked_at {
            inode.attributes.set(attributes.value);
            inode.until.set(self.after(attributes.timeout));
            inode.touched_at.set(self.world.tasks.now());
        }
    }

    fn get_inode(&self, entry: &Entry, asked_at: Tick) -> Option<Rc<Inode>> {
        let inode = entry.node.map(|node| self.world.kernel.get_inode(node));
        inode.inspect(|inode| self.take_in(inode, entry.attributes, asked_at))
    }

    /// Serves `stat`, and the permission check on a directory.
    async fn attributes(&self, node: NodeId, is_walking: bool) -> Result<u64, Stale> {
        let (inode, now) = (self.world.kernel.inode(node).unwrap(), self.world.tasks.now());
        if now < inode.until.get() {
            return Ok(inode.attributes.get());
        }
        let reply =
            self.ask(async move |it, thread| mount::getattr(it, thread, node, is_walking).await);
        let reply = reply.await?;
        self.be_late().await;
        self.take_in(&inode, reply, now);
        Ok(reply.value)
    }

    async fn ask_for_name(&self, place: &Place) -> (Entry, bool) {
        let place = place.clone();
        let entry = self.ask(async |it, thread| mount::lookup(it, thread, place).await).await;
        let is_late = self.be_late_for_an_entry().await;
        (entry, is_late)
    }

    /// A present name that has timed out is asked for again, with or without the directory's lock.
    async fn cached(&self, place: &Place) -> Option<Rc<Dentry>> {
        let (kernel, now) = (&self.world.kernel, self.world.tasks.now());
        let dentry = kernel.dentry(place)?;
        if now < dentry.until.get() && !self.revalidates.get() {
            return Some(dentry);
        }
        if let Some(inode) = &dentry.inode {
            let (entry, is_late) = self.ask_for_name(place).await;
            if entry.node == Some(inode.node) {
                self.get_inode(&entry, now);
                self.start_timeout(&dentry, &entry, is_late).await;
                return Some(dentry);
            }
            kernel.forgotten.borrow_mut().extend(entry.node.map(|node| (node, 1)));
        }
        kernel.unhash(&dentry);
        None
    }

    async fn look_up_with_lock(&self, place: &Place) -> Result<Rc<Dentry>, Stale> {
        let (kernel, tasks) = (&self.world.kernel, &self.world.tasks);
        loop {
            tasks.until(|| !kernel.being_looked_up.borrow().contains(place)).await;
            if kernel.dentry(place).is_none() {
                break;
            } else if let Some(dentry) = self.cached(place).await {
                return Ok(dentry);
            }
        }
        kernel.being_looked_up.borrow_mut().insert(place.clone());
        let (asked_at, (entry, is_late)) = (tasks.now(), self.ask_for_name(place).await);
        let dentry = kernel.splice(self.get_inode(&entry, asked_at), place);
        kernel.being_looked_up.borrow_mut().remove(place);
        let dentry = dentry.ok_or(Stale)?;
        self.start_timeout(&dentry, &entry, is_late).await;
        Ok(dentry)
    }

    async fn try_to_walk(&self, place: &Place) -> Result<Rc<Dentry>, Stale> {
        self.attributes(place.0, true).await?;
        self.world.tasks.dawdle(8, ms(10)).await;
        if let Some(dentry) = self.cached(place).await {
            return Ok(dentry);
        }
        self.waits_to_look_up.set(true);
        kernel::lock_shared(&self.world, place.0).await;
        self.waits_to_look_up.set(false);
        let dentry = self.look_up_with_lock(place).await;
        self.world.kernel.unlock_shared(place.0);
        dentry
    }

    /// The kernel tries a call once more after `ESTALE`. Only errands may come to that, since a program's
    /// call may have spent its second try already.
    pub async fn walk(&self, place: &Place) -> Result<Rc<Dentry>, Stale> {
        if let Ok(dentry) = self.try_to_walk(place).await {
            return Ok(dentry);
        }
        self.revalidates.set(true);
        self.try_to_walk(place).await
    }

    pub async fn list(&self, dir: NodeId) -> Result<(), Stale> {
        let (kernel, tasks) = (&self.world.kernel, &self.world.tasks);
        self.attributes(dir, false).await?;
        kernel::lock_shared(&self.world, dir).await;
        let asked_at = tasks.now();
        let entries = self.ask(async move |it, thread| mount::list(it, thread, dir)).await;
        self.be_late().await;
        for (name, entry) in entries {
            let place = (dir, name);
            // The real kernel would wait for the other lookup, and be late by that long.
            if kernel.being_looked_up.borrow().contains(&place) {
                kernel.forgotten.borrow_mut().extend(entry.node.map(|node| (node, 1)));
                continue;
            }
            let inode = self.get_inode(&entry, asked_at);
            let is_same = |it: &Rc<Dentry>| it.inode.as_ref().map(|inode| inode.node) == entry.node;
            let dentry =
                kernel.dentry(&place).filter(is_same).or_else(|| kernel.splice(inode, &place));
            dentry.inspect(|dentry| dentry.until.set(self.after(entry.name_timeout)));
        }
        kernel.unlock_shared(dir);
        Ok(())
    }

    async fn stat(&self, place: Place) -> Result<(), Stale> {
        let (world, began) = (&self.world, self.world.tasks.now());
        let check = |key: Key, value| {
            if !world.cluster.borrow().was_true_since(began, &key, value) {
                world.fail(format!("stale: {key:?} was not {value} from {began:?} on"));
            }
        };
        let dentry = self.try_to_walk(&place).await?;
        let Some(node) = dentry.inode.as_ref().map(|inode| inode.node) else {
            check(Key::Name(place), ABSENT);
            return Ok(());
        };
        let real = world.ledger.borrow().stands_in_for(node).unwrap_or(node);
        check(Key::Name(place), real.0);
        if node == MOVABLE && world.tasks.below(4) == 0 {
            world
                .kernel
                .working_directory
                .replace((world.tasks.below(4) > 0).then(|| dentry.clone()));
        }
        check(Key::Attributes(real), self.attributes(node, false).await?);
        Ok(())
    }

    async fn unlink(&self, place: Place) -> Result<(), Stale> {
        let (world, dir) = (&self.world, place.0);
        self.attributes(dir, true).await?;
        kernel::lock(world, dir).await;
        let removed = self.look_up_with_lock(&place).await?;
        let is_a_file = |it: &Rc<Inode>| !world.ledger.borrow().id(it.node).unwrap().is_directory();
        if removed.inode.as_ref().is_some_and(is_a_file) {
            self.attributes(dir, false).await?;
            let unlink = async move |it: &Shared, thread| mount::unlink(it, thread, place).await;
            let is_made = self.ask(unlink).await;
            self.be_late().await;
            if is_made {
                world.kernel.unhash(&removed);
            }
        }
        world.kernel.unlock(dir);
        Ok(())
    }

    async fn rename(&self, from: Place, to: Place) -> Result<(), Stale> {
        let (world, dirs) = (&self.world, BTreeSet::from([from.0, to.0]));
        for dir in &dirs {
            self.attributes(*dir, true).await?;
        }
        world.tasks.until(|| !world.kernel.is_renaming.get()).await;
        world.kernel.is_renaming.set(true);
        for dir in &dirs {
            kernel::lock(world, *dir).await;
        }
        let moved = self.look_up_with_lock(&from).await?;
        if moved.inode.is_some() {
            let replaced = self.look_up_with_lock(&to).await?;
            for dir in &dirs {
                self.attributes(*dir, false).await?;
            }
            let places = [from, to.clone()];
            let held = [&moved, &replaced]
                .map(|it| it.inode.as_ref().map_or(Held::Nothing, |it| Held::Node(it.node)));
            let rename =
                async move |it: &Shared, thread| mount::rename(it, thread, places, held).await;
            let is_made = self.ask(rename).await;
            self.be_late().await;
            if is_made {
                world.kernel.move_to(&moved, &to);
            }
        }
        world.kernel.is_renaming.set(false);
        dirs.iter().for_each(|dir| world.kernel.unlock(*dir));
        Ok(())
    }
}

pub async fn application(world: Shared, number: u32) {
    let thread = Thread::new(&world, number);
    let renames_one_in = [3, 40, 400][world.tasks.below(3) as usize];
    while world.is_under_load() {
        world.tasks.dawdle(1, ms(120)).await;
        let (place, other) = (world.any_place(), world.any_place());
        let outcome = if number <= 2 && place != other && world.tasks.below(renames_one_in) == 0 {
            thread.rename(place, other).await
        } else if world.has_unlinks && world.tasks.below(renames_one_in) == 0 {
            thread.unlink(place).await
        } else if world.tasks.below(8 * NAMES.len() as u64) == 0 {
            thread.list(place.0).await
        } else {
            thread.stat(place).await
        };
        if outcome.is_err() {
            world.fail("a program's call met ESTALE".into());
        }
    }
    world.threads_left.update(|left| left - 1);
}
