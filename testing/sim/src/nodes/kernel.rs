//! A cache of names and attributes above the client library, as the kernel keeps for a mount. It
//! answers for as long as it was told that it may, and is slow to forget when it is asked to.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use baton_client::{Leased, Stale, UpperCache};
use baton_protocol::{Entry, Id, Name, Tick};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::history::{Ask, Attr};
use crate::trace;
use crate::world::{Pid, ms, sleep, world};

#[derive(Clone)]
pub struct Kernel {
    pid: Pid,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    names: BTreeMap<(Id, Name), (Option<Entry>, Tick)>,
    attrs: BTreeMap<Id, (Attr, Tick)>,
    /// While a change is under way the cache is passed by, as if its locks were held.
    changes: usize,
    /// How often each inode has been revoked, or changed by this kernel.
    invalidations: BTreeMap<Id, u64>,
}

/// A change that this kernel is making, and of which the library will therefore not tell it. Like
/// the mount, it gives up the names concerned whether or not the change succeeds.
pub struct Changing {
    kernel: Kernel,
    names: Vec<(Id, Name)>,
    file: Option<Id>,
}

impl Kernel {
    pub fn new(pid: Pid) -> Kernel {
        Kernel { pid, state: Arc::default() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("one thread")
    }

    fn usable<T: Copy>(&self, state: &State, cached: Option<&(T, Tick)>) -> Option<T> {
        let (value, _) =
            cached.filter(|(_, until)| state.changes == 0 && self.pid.now().tick < *until)?;
        world().trace.count("calls: answered by the kernel's cache");
        Some(*value)
    }

    pub fn name(&self, dir: Id, name: &Name) -> Option<Option<Entry>> {
        let state = self.state();
        self.usable(&state, state.names.get(&(dir, name.clone())))
    }

    pub fn attr(&self, id: Id) -> Option<Attr> {
        let state = self.state();
        self.usable(&state, state.attrs.get(&id))
    }

    pub fn keep_name(&self, dir: Id, name: &Name, entry: &Leased<Option<Entry>>) {
        let until = self.pid.now().tick + entry.valid_for;
        self.state().names.insert((dir, name.clone()), (entry.value, until));
    }

    /// As with Linux and a mount's ledger, no answer is kept that one of these has overtaken.
    pub fn invalidations(&self, id: Id) -> u64 {
        self.state().invalidations.get(&id).copied().unwrap_or(0)
    }

    pub fn keep_attr(&self, id: Id, attr: Leased<Attr>) {
        self.state().attrs.insert(id, (attr.value, self.pid.now().tick + attr.valid_for));
    }

    pub fn begin(&self, ask: &Ask) -> Option<Changing> {
        let names = match ask {
            Ask::Create { dir, name, .. }
            | Ask::Link { dir, name, .. }
            | Ask::Remove { dir, name, .. } => {
                vec![(*dir, name.clone())]
            }
            Ask::Rename { from, to, .. } => vec![from.clone(), to.clone()],
            Ask::Write { .. } | Ask::Append { .. } | Ask::Punch { .. } | Ask::Allocate { .. } => {
                Vec::new()
            }
            Ask::Truncate { .. } | Ask::Utimens { .. } | Ask::Chgrp { .. } => Vec::new(),
            _ => return None,
        };
        self.state().changes += 1;
        Some(Changing { kernel: self.clone(), names, file: ask.file() })
    }
}

impl Drop for Changing {
    fn drop(&mut self) {
        let mut state = self.kernel.state();
        state.changes -= 1;
        match self.file {
            Some(file) => {
                *state.invalidations.entry(file).or_default() += 1;
                state.attrs.remove(&file);
            }
            None => {
                state.names.retain(|name, _| !self.names.contains(name));
                state.attrs.clear();
            }
        }
    }
}

impl UpperCache for Kernel {
    fn forget(&self, stale: Vec<Stale>) -> BoxFuture<'static, ()> {
        for stale in &stale {
            if let Stale::Inode(id) = stale {
                *self.state().invalidations.entry(*id).or_default() += 1;
            }
        }
        let (kernel, delay) = (self.clone(), world().dice.spread(ms(1) / 50, ms(30)));
        let forgetting = sleep(delay).map(move |()| {
            trace!(kernel.pid.machine(), "kernel forgets {stale:?}");
            for stale in stale {
                match stale {
                    Stale::Name(dir, name) => drop(kernel.state().names.remove(&(dir, name))),
                    Stale::Inode(id) => drop(kernel.state().attrs.remove(&id)),
                }
            }
        });
        forgetting.boxed()
    }
}
