//! The connections that have yet to show a credential, and which of them gives way when there are too
//! many. Anybody who reaches the port can make these, so they must not keep other callers waiting.
//!
//! Thousands of honest machines also call at once, and to break off their handshakes would only make
//! more work. So a connection gives way only if it is one of many from an address from which nobody is
//! getting in, if it says nothing, or if most of all have lately been stuck. Otherwise the next caller
//! waits in the kernel's queue.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use baton_net::clock;
use baton_protocol::Tick;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

/// An address may have this many greetings however they end.
const FEW: usize = 8;
/// A caller speaks first, and at once.
const SILENCE: Duration = Duration::from_millis(100);
/// An address's many callers are taken to be honest for so long after the first has come, and after
/// each that gets in.
const TRUST: Duration = Duration::from_secs(2);
/// Once half of the greetings have been stuck for that long, the oldest gives way for this long.
const SIEGE: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// An IPv4 address, or the network of an IPv6 one, which one machine can have all of.
pub fn source_of(from: SocketAddr) -> u64 {
    match from.ip().to_canonical() {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
    }
}

pub struct Greetings {
    places: Arc<Semaphore>,
    table: Arc<Mutex<Table>>,
}

/// Greetings are numbered in the order of their arrival.
#[derive(Default)]
struct Table {
    arrivals: u64,
    all: BTreeMap<u64, Waiting>,
    /// Those that have sent nothing.
    silent: BTreeSet<u64>,
    besieged_until: Tick,
    sources: BTreeMap<u64, Source>,
    /// Each source after the number of its greetings.
    by_size: BTreeSet<(usize, u64)>,
}

struct Waiting {
    source: u64,
    since: Tick,
    /// Dropping it tells the connection to give way.
    _sender: oneshot::Sender<()>,
}

#[derive(Default)]
struct Source {
    greetings: BTreeSet<u64>,
    trusted_until: Tick,
}

impl Table {
    fn add(&mut self, source: u64, now: Tick) -> (u64, oneshot::Receiver<()>) {
        let (sender, ended) = oneshot::channel();
        self.arrivals += 1;
        let number = self.arrivals;
        self.all.insert(number, Waiting { source, since: now, _sender: sender });
        self.silent.insert(number);
        self.change(source, |it| {
            if it.greetings.is_empty() {
                it.trusted_until = now + TRUST;
            }
            it.greetings.insert(number);
        });
        (number, ended)
    }

    fn remove(&mut self, number: u64) {
        if let Some(Waiting { source, .. }) = self.all.remove(&number) {
            self.silent.remove(&number);
            self.change(source, |it| _ = it.greetings.remove(&number));
        }
    }

    fn change(&mut self, source: u64, change: impl FnOnce(&mut Source)) {
        let mut known = self.sources.remove(&source).unwrap_or_default();
        self.by_size.remove(&(known.greetings.len(), source));
        change(&mut known);
        if !known.greetings.is_empty() {
            self.by_size.insert((known.greetings.len(), source));
            self.sources.insert(source, known);
        }
    }

    /// The greeting that must give way to a new one, if any need.
    fn least_deserving(&mut self, now: Tick) -> Option<u64> {
        let crowds = self.by_size.iter().rev().take_while(|(size, _)| *size > FEW);
        let flood = crowds.map(|(_, it)| &self.sources[it]).find(|it| it.trusted_until <= now);
        if let Some(flood) = flood {
            return flood.greetings.first().copied();
        }
        let age = |number: &u64| now - self.all[number].since;
        // A machine that makes many calls at once may be slow to speak on each.
        let is_lone = |number: &u64| self.sources[&self.all[number].source].greetings.len() <= FEW;
        let mut silent = self.silent.iter().take_while(|it| age(it) >= SILENCE);
        if self.besieged_until <= now {
            if let Some(silent) = silent.find(|it| is_lone(it)) {
                return Some(*silent);
            }
            self.all.keys().nth(self.all.len() / 2).filter(|it| age(it) >= TRUST)?;
            self.besieged_until = now + SIEGE;
        }
        self.all.keys().next().copied()
    }
}

/// One connection's entry, until it has been judged.
pub struct Greeting {
    table: Arc<Mutex<Table>>,
    number: u64,
    source: u64,
}

impl Greetings {
    pub fn new(places: usize) -> Greetings {
        Greetings { places: Arc::new(Semaphore::new(places)), table: Arc::default() }
    }

    /// Returns once the connection has a place. The receiver ends if it must give that up.
    pub async fn enter(
        &self,
        source: u64,
    ) -> (OwnedSemaphorePermit, Greeting, oneshot::Receiver<()>) {
        let place = loop {
            if self.places.available_permits() == 0 {
                let mut table = self.table.lock();
                table.least_deserving(clock::tick()).into_iter().for_each(|it| table.remove(it));
            }
            if let Ok(place) = timeout(LOOK_EVERY, self.places.clone().acquire_owned()).await {
                break place.expect("it is never closed");
            }
        };
        let (number, ended) = self.table.lock().add(source, clock::tick());
        (place, Greeting { table: self.table.clone(), number, source }, ended)
    }
}

impl Greeting {
    pub fn has_spoken(&self) {
        self.table.lock().silent.remove(&self.number);
    }

    pub fn has_got_in(&self) {
        self.table.lock().change(self.source, |it| it.trusted_until = clock::tick() + TRUST);
    }
}

impl Drop for Greeting {
    fn drop(&mut self) {
        self.table.lock().remove(self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table_of(sources: impl Iterator<Item = u64>) -> Table {
        let mut table = Table::default();
        sources.for_each(|source| _ = table.add(source, Tick(0)));
        table.silent.clear();
        table
    }

    #[test]
    fn the_oldest_of_a_flood_gives_way_unless_its_address_is_getting_callers_in() {
        let mut table = table_of([1, 1].into_iter().chain([2; 20]));
        assert_eq!(table.least_deserving(Tick(0)), None);
        assert_eq!(table.least_deserving(Tick(0) + TRUST), Some(3));
        table.change(2, |it| it.trusted_until = Tick(0) + 2 * TRUST);
        (0..30).for_each(|_| _ = table.add(2, Tick(0) + TRUST));
        assert_eq!(table.least_deserving(Tick(0) + TRUST), None);
    }

    #[test]
    fn of_a_wave_from_many_addresses_only_one_that_says_nothing_gives_way() {
        let mut table = table_of(0..100);
        let (silent, _) = table.add(100, Tick(0));
        assert_eq!(table.least_deserving(Tick(0)), None);
        assert_eq!(table.least_deserving(Tick(0) + SILENCE), Some(silent));
        (1..=silent).for_each(|number| table.remove(number));
        assert!(table.sources.is_empty() && table.by_size.is_empty() && table.silent.is_empty());
    }

    #[test]
    fn once_most_greetings_are_stuck_the_oldest_gives_way_however_young() {
        let mut table = table_of(0..100);
        assert_eq!(table.least_deserving(Tick(0) + TRUST), Some(1));
        (1..=100).for_each(|number| table.remove(number));
        let (young, _) = table.add(0, Tick(0) + SIEGE);
        table.silent.clear();
        assert_eq!(table.least_deserving(Tick(0) + SIEGE), Some(young));
        let later = Tick(0) + TRUST + SIEGE;
        (1..10).for_each(|source| _ = table.add(source, later));
        assert_eq!(table.least_deserving(later), None);
    }
}
