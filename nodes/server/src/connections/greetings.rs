//! The handshakes that are under way, and which of them gives way when there are too
//! many. Anybody who reaches the port can make these, so they must not keep other callers waiting.
//!
//! Thousands of honest machines also call at once, and to break off their handshakes would only make
//! more work. So a connection gives way only if it is one of many from an address from which nobody is
//! getting in, or if callers have been waiting while next to nobody got in. Otherwise the next caller
//! waits in the lobby.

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
/// Of a longer gap between two looks, the rest is taken for our own slowness.
const GAP_MAX: Duration = Duration::from_millis(100);
/// An address's many callers are taken to be honest for so long after the first has come, and after
/// each that gets in.
const TRUST: Duration = Duration::from_secs(2);
/// Nobody gives way until callers have been waiting for so long, in case it was we who were stuck.
const GRACE: Duration = Duration::from_millis(500);
/// After so long without a look, either no caller has had to wait or we have been frozen.
const LULL: Duration = Duration::from_secs(1);
/// A siege begins once callers have waited for [`TRUST`] while fewer than one for so many places got in.
const PLACES_PER_ENTRY: usize = 16;
/// It ends after a lull, or after this long.
const SIEGE: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// An IPv4 address, or the network of an IPv6 one, which one machine can have all of.
pub fn source_of(from: SocketAddr) -> u64 {
    match from.ip().to_canonical() {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
    }
}

#[derive(Clone)]
pub struct Greetings {
    places: Arc<Semaphore>,
    table: Arc<Mutex<Table>>,
}

/// Greetings are numbered in the order of their arrival.
#[derive(Default)]
struct Table {
    places: usize,
    arrivals: u64,
    all: BTreeMap<u64, Waiting>,
    crush: Crush,
    sources: BTreeMap<u64, Source>,
    /// Each source after the number of its greetings.
    by_size: BTreeSet<(usize, u64)>,
}

/// A time in which callers keep finding every place taken.
#[derive(Default)]
struct Crush {
    last_look: Tick,
    /// How long it has lasted, without the times in which we were too slow to look.
    length: Duration,
    /// Its length when many had last got in, and how many have since.
    fruitful_at: Duration,
    entries: usize,
    besieged_until: Tick,
}

struct Waiting {
    source: u64,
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
        self.all.insert(number, Waiting { source, _sender: sender });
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

    fn count_entry(&mut self, source: u64, now: Tick) {
        self.change(source, |it| it.trusted_until = now + TRUST);
        self.crush.entries += 1;
    }

    /// The greeting that must give way to a caller who is waiting, if any need.
    fn least_deserving(&mut self, now: Tick) -> Option<u64> {
        let (gap, crush) = (now - self.crush.last_look, &mut self.crush);
        if gap >= LULL {
            *crush = Crush::default();
        }
        (crush.last_look, crush.length) = (now, crush.length + gap.min(GAP_MAX));
        // The other places are kept by callers who have got in.
        if crush.entries * PLACES_PER_ENTRY >= self.places || self.all.len() * 2 < self.places {
            (crush.fruitful_at, crush.entries) = (crush.length, 0);
        }
        if crush.besieged_until > now {
            crush.fruitful_at = crush.length;
        } else if crush.length - crush.fruitful_at >= TRUST {
            crush.besieged_until = now + SIEGE;
        }
        if crush.length < GRACE {
            return None;
        }
        let crowds = self.by_size.iter().rev().take_while(|(size, _)| *size > FEW);
        let flood = crowds.map(|(_, it)| &self.sources[it]).find(|it| it.trusted_until <= now);
        if let Some(flood) = flood {
            return flood.greetings.first().copied();
        }
        self.all.keys().next().copied().filter(|_| crush.besieged_until > now)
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
        let table = Arc::new(Mutex::new(Table { places, ..Table::default() }));
        Greetings { places: Arc::new(Semaphore::new(places)), table }
    }

    pub fn under_way(&self) -> usize {
        self.table.lock().all.len()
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
    /// Returns how many others are being greeted.
    pub fn has_got_in(&self) -> usize {
        let mut table = self.table.lock();
        table.count_entry(self.source, clock::tick());
        table.all.len().saturating_sub(1)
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

    const START: Tick = Tick(0);

    /// Every place is taken.
    fn table_of(sources: impl Iterator<Item = u64>) -> Table {
        let mut table = Table::default();
        sources.for_each(|source| _ = table.add(source, START));
        Table { places: table.all.len(), ..table }
    }

    /// A caller waits from then on, for so long. Returns the first greeting that must give way to it.
    fn wait(table: &mut Table, from: Tick, time: Duration) -> Option<u64> {
        let looks = 1..=time.div_duration_f64(LOOK_EVERY).round() as u32;
        looks.into_iter().find_map(|look| table.least_deserving(from + LOOK_EVERY * look))
    }

    #[test]
    fn the_oldest_of_a_flood_gives_way_unless_its_address_is_getting_callers_in() {
        let mut table = table_of([1, 1].into_iter().chain([2; 20]));
        assert_eq!(wait(&mut table, START, TRUST - LOOK_EVERY), None);
        assert_eq!(table.least_deserving(START + TRUST), Some(3));

        let mut table = table_of([1, 1].into_iter().chain([2; 20]));
        assert_eq!(wait(&mut table, START, TRUST / 2), None);
        (0..2).for_each(|_| table.count_entry(2, START + TRUST / 2));
        assert_eq!(wait(&mut table, START + TRUST / 2, TRUST - LOOK_EVERY), None);
    }

    #[test]
    fn nobody_gives_way_while_a_wave_is_getting_in() {
        let mut table = table_of(0..100);
        for second in 0..100 {
            let now = START + Duration::from_secs(second);
            (100..107).for_each(|source| table.count_entry(source, now));
            assert_eq!(wait(&mut table, now, Duration::from_secs(1)), None);
        }
        (1..=100).for_each(|number| table.remove(number));
        assert!(table.sources.is_empty() && table.by_size.is_empty());
    }

    #[test]
    fn nobody_gives_way_because_we_were_frozen_or_because_those_who_got_in_keep_their_places() {
        let mut table = table_of((0..50).chain([50; 50]));
        assert_eq!(wait(&mut table, START, TRUST / 2), None);
        assert_eq!(wait(&mut table, START + 2 * TRUST, GRACE / 2), None);

        let mut table = Table { places: 100, ..table_of(0..5) };
        assert_eq!(wait(&mut table, START, SIEGE), None);
    }

    #[test]
    fn while_nobody_gets_in_the_oldest_gives_way_however_young() {
        let mut table = table_of(0..100);
        assert_eq!(wait(&mut table, START, TRUST), Some(1));
        (1..=100).for_each(|number| table.remove(number));
        let [young, ..] = [0; 100].map(|_| table.add(0, START + TRUST).0);
        assert_eq!(table.least_deserving(START + TRUST), Some(young));
    }

    #[test]
    fn a_siege_ends_in_its_time_if_callers_get_in_although_the_places_stay_full() {
        let mut table = table_of(0..100);
        assert!(wait(&mut table, START, TRUST).is_some());
        let (mut now, end) = (START + TRUST, START + TRUST + SIEGE);
        while now < end + TRUST {
            now = now + LOOK_EVERY;
            (100..107).for_each(|source| table.count_entry(source, now));
            assert_eq!(table.least_deserving(now).is_some(), now < end);
        }
    }

    #[test]
    fn a_stranger_cannot_put_a_siege_off_by_hanging_up_and_its_siege_ends_with_it() {
        let (mut table, mut now) = (table_of(0..100), START);
        let gives_way = (1..=4).any(|turn| {
            Vec::from_iter(table.all.keys().copied()).into_iter().for_each(|it| table.remove(it));
            (0..100).for_each(|source| _ = table.add(100 * turn + source, now));
            let least_deserving = wait(&mut table, now, TRUST / 4);
            now = now + TRUST / 4;
            least_deserving.is_some()
        });
        assert!(gives_way);
        assert_eq!(wait(&mut table, now + LULL, TRUST / 2), None);
    }
}
