//! The callers that have been accepted and whose handshakes have not begun.
//!
//! In the kernel's queue nobody can tell a client with claims from a stranger. So every caller is accepted at once,
//! and one that is here gives way if there are too many. It has cost next to nothing yet, and calls again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

/// More callers than this from one address are a crowd, which gives way before others that have come as far.
const FEW: usize = 8;
/// So many callers that have yet to begin a handshake are no farm's.
const FLOOD: usize = 1024;

/// How far a caller has come. Whoever floods the port fills one of these, and the fullest gives way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Connected,
    /// It has sent its preamble.
    Opened,
    /// It has sent the beginning of its handshake, and waits for us.
    Queued,
    /// The same, for a session with claims. It gives way only if no other is left.
    Claiming,
}

pub struct Lobby {
    /// For those that have had to give way, until they are closed.
    leaving: Semaphore,
    table: Mutex<Table>,
}

/// Callers are numbered in the order of their arrival.
#[derive(Default)]
struct Table {
    arrivals: u64,
    /// Dropping a sender tells its caller to give way.
    all: BTreeMap<u64, (Group, oneshot::Sender<()>)>,
    stages: [BTreeSet<u64>; 4],
    groups: BTreeMap<Group, BTreeSet<u64>>,
    /// Each group after the number of its callers, but for those with claims.
    by_size: BTreeSet<(usize, Group)>,
}

/// The callers from one address that are at one stage.
type Group = (Stage, u64);

/// One caller's entry, until this is dropped.
pub struct Visit {
    lobby: Arc<Lobby>,
    number: u64,
}

impl Table {
    fn add(&mut self, number: u64, group: Group, sender: oneshot::Sender<()>) {
        self.all.insert(number, (group, sender));
        self.stages[group.0 as usize].insert(number);
        self.change(group, |it| it.insert(number));
    }

    fn remove(&mut self, number: u64) -> Option<(Group, oneshot::Sender<()>)> {
        let (group, sender) = self.all.remove(&number)?;
        self.stages[group.0 as usize].remove(&number);
        self.change(group, |it| it.remove(&number));
        Some((group, sender))
    }

    fn change(&mut self, group: Group, change: impl FnOnce(&mut BTreeSet<u64>) -> bool) {
        let mut callers = self.groups.remove(&group).unwrap_or_default();
        self.by_size.remove(&(callers.len(), group));
        change(&mut callers);
        if !callers.is_empty() {
            self.by_size.extend((group.0 != Stage::Claiming).then_some((callers.len(), group)));
            self.groups.insert(group, callers);
        }
    }

    fn least_deserving(&self) -> Option<u64> {
        let [others @ .., claiming] = &self.stages;
        let crowd = self.by_size.last().filter(|(size, _)| *size > FEW);
        let fullest = others.iter().max_by_key(|it| it.len());
        let callers = crowd.map(|(_, group)| &self.groups[group]).or(fullest)?;
        callers.first().or(claiming.first()).copied()
    }
}

impl Lobby {
    pub fn new(leaving: usize) -> Arc<Lobby> {
        Arc::new(Lobby { leaving: Semaphore::new(leaving), table: Mutex::default() })
    }

    /// Another gives way if there is `room` for no more. The receiver ends if this caller must.
    pub async fn enter(
        self: &Arc<Self>,
        source: u64,
        room: usize,
    ) -> (Visit, oneshot::Receiver<()>) {
        let leaving = self.leaving.acquire().await.expect("it is never closed");
        let (mut table, (sender, gives_way)) = (self.table.lock(), oneshot::channel());
        if table.all.len() >= room
            && let Some(number) = table.least_deserving()
        {
            table.remove(number);
            leaving.forget();
        }
        table.arrivals += 1;
        let number = table.arrivals;
        table.add(number, (Stage::Connected, source), sender);
        (Visit { lobby: self.clone(), number }, gives_way)
    }

    pub fn is_flooded(&self) -> bool {
        self.table.lock().stages[..Stage::Queued as usize].iter().any(|it| it.len() > FLOOD)
    }

    /// How many wait for their handshakes.
    pub fn queued(&self) -> usize {
        self.table.lock().stages[Stage::Queued as usize..].iter().map(BTreeSet::len).sum()
    }
}

impl Visit {
    pub fn reach(&self, stage: Stage) {
        let mut table = self.lobby.table.lock();
        if let Some(((_, source), sender)) = table.remove(self.number) {
            table.add(self.number, (stage, source), sender);
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        if self.lobby.table.lock().remove(self.number).is_none() {
            self.lobby.leaving.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures::FutureExt;
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    /// Whether a caller at one stage keeps its place through a flood at another, from so many addresses.
    fn outlasts(caller: Stage, flood: Stage, addresses: u64) -> bool {
        let (lobby, mut strangers) = (Lobby::new(8), VecDeque::new());
        let enter = |source, stage| {
            let entered = lobby.enter(source, 64).now_or_never().expect("no caller waits for room");
            entered.0.reach(stage);
            entered
        };
        let (_visit, mut gives_way) = enter(u64::MAX, caller);
        for number in 0..1000 {
            strangers.push_back(enter(number % addresses, flood));
            strangers.retain_mut(|(_, it)| it.try_recv() == Err(TryRecvError::Empty));
        }
        gives_way.try_recv() == Err(TryRecvError::Empty)
    }

    #[test]
    fn a_flood_displaces_only_callers_that_cannot_be_told_from_it() {
        let stages = [Stage::Connected, Stage::Opened, Stage::Queued];
        for flood in stages {
            assert!(outlasts(Stage::Claiming, flood, 1000));
            for caller in stages {
                assert!(outlasts(caller, flood, 1));
                assert_eq!(outlasts(caller, flood, 1000), caller != flood);
            }
        }
    }
}
