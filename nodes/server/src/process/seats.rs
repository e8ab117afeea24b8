//! The connections that have been greeted and are kept, and which of them gives way when there are too many.
//!
//! A client with claims loses its writes and locks unless it gets in, and any other only waits. So the last
//! seats are kept for callers with claims, and seats are taken back: from idle connections for anybody, from those
//! without claims for one that has some, and in turns if all have. Only a credential that has more than its share
//! gives any back.

use std::iter::zip;
use std::sync::Arc;
use std::time::Duration;

use baton_net::{Error, clock};
use baton_protocol::{Holdings, Tick};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Whoever asks for a relay shows no credential, so all of them share this one.
pub const STRANGERS: u64 = u64::MAX;
/// Connections give way until this part is free besides, so that a whole wave of callers finds room.
const SLACK: usize = 64;
/// A caller that has been refused calls again sooner than this.
const REFUSAL_LASTS: Duration = Duration::from_secs(2);
/// No connection gives way before it has had this long to say what it has come for.
const FIRST_WORDS: Duration = Duration::from_secs(1);
/// While there are more connections with claims than seats, each keeps its own for this long.
const TURN: Duration = Duration::from_secs(8);

/// What a connection takes of the memory, in links, and of the descriptors.
pub type Size = [usize; 2];
pub const LINK: Size = [1, 1];
/// It can also have a thousand calls that wait for buffers.
pub const BLOCKS: Size = [2, 1];
pub const RELAY: Size = [1, 2];

/// How much a connection needs its seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Idle,
    Working,
    /// Its client has holds to renew, or blocks to store.
    Claims,
}

#[derive(Clone)]
pub struct Seats(Arc<Shared>);

struct Shared {
    table: Mutex<Table>,
    refusals: Notify,
}

#[derive(Default)]
struct Table {
    /// In the order of a [`Size`].
    supplies: [Supply; 2],
    refused_until: Tick,
    /// How many more connections the latest refusal asks for. Callers that nobody has refused displace none.
    wanted: usize,
    /// The latest spell in which callers with claims have kept being refused.
    claims_refused_since: Tick,
    claims_refused_until: Tick,
}

#[derive(Default)]
struct Supply {
    limit: usize,
    taken: Holdings,
    /// Only for callers with claims, but for half of it that a credential's first connection may take.
    reserve: usize,
    /// A credential gets so many times what it leaves to others, and with claims twice that and one more.
    greed: usize,
}

/// It is given back when this is dropped.
pub struct Seat {
    seats: Seats,
    credential: u64,
    size: Size,
    pub since: Tick,
}

impl Supply {
    fn slack(&self) -> usize {
        2 + self.limit / SLACK
    }

    fn has_room(&self, credential: u64, need: Need, wanted: usize) -> bool {
        let held = self.taken.of(credential);
        let kept_free = match need {
            Need::Claims => held / (2 * self.greed + 1),
            _ if held == 0 => self.reserve / 2,
            _ => self.reserve + held / self.greed,
        };
        self.taken.total() + kept_free + wanted <= self.limit
    }
}

impl Table {
    /// A lone credential gets seven tenths of the memory, and seven eighths with claims. It gets nine tenths of
    /// the descriptors, of which a farm may have no more than it needs.
    fn new(links: usize, sockets: usize) -> Table {
        let supply = |limit, part: usize, greed| Supply {
            limit,
            reserve: limit / part,
            greed,
            ..Supply::default()
        };
        Table { supplies: [supply(links, 16, 3), supply(sockets, 32, 15)], ..Table::default() }
    }

    fn take(&mut self, credential: u64, size: Size, need: Need) -> bool {
        let fits =
            zip(&self.supplies, size).all(|(it, wanted)| it.has_room(credential, need, wanted));
        if fits {
            zip(&mut self.supplies, size)
                .for_each(|(it, wanted)| it.taken.take(credential, wanted));
        }
        fits
    }

    fn give_back(&mut self, credential: u64, size: Size) {
        zip(&mut self.supplies, size).for_each(|(it, held)| it.taken.give_back(credential, held));
        self.wanted = self.wanted.saturating_sub(1);
    }

    fn note_refusal(&mut self, need: Need, now: Tick) {
        let [memory, sockets] = &self.supplies;
        self.wanted = memory.slack().min(sockets.slack());
        self.refused_until = now + REFUSAL_LASTS;
        if need == Need::Claims {
            if self.claims_refused_until <= now {
                self.claims_refused_since = now;
            }
            self.claims_refused_until = self.refused_until;
        }
    }

    fn wants_back(&self, credential: u64, need: Need, age: Duration, now: Tick) -> bool {
        let lacks_room =
            |need| !self.supplies.iter().all(|it| it.has_room(credential, need, it.slack()));
        let are_claims_kept_out = now < self.claims_refused_until && lacks_room(Need::Claims);
        match need {
            _ if age < FIRST_WORDS => false,
            Need::Idle => {
                let is_asked_for = self.wanted > 0 || now < self.claims_refused_until;
                is_asked_for && now < self.refused_until && lacks_room(Need::Working)
            }
            Need::Working => are_claims_kept_out,
            // By then all without claims have given way.
            Need::Claims => {
                are_claims_kept_out
                    && age >= TURN
                    && self.claims_refused_until - self.claims_refused_since >= 2 * REFUSAL_LASTS
            }
        }
    }
}

impl Seats {
    pub fn new(links: usize, sockets: usize) -> Seats {
        let table = Mutex::new(Table::new(links, sockets));
        Seats(Arc::new(Shared { table, refusals: Notify::new() }))
    }

    pub fn take(&self, credential: u64) -> Result<Seat, Error> {
        self.take_some(credential, LINK, Need::Working)
    }

    /// For a connection that its caller can do without. It gets none unless most seats are free.
    pub fn take_spare(&self, credential: u64) -> Option<Seat> {
        let are_plenty =
            self.0.table.lock().supplies.iter().all(|it| it.taken.total() < it.limit / 4);
        are_plenty.then(|| self.take(credential).ok())?
    }

    pub fn take_some(&self, credential: u64, size: Size, need: Need) -> Result<Seat, Error> {
        let (mut table, now) = (self.0.table.lock(), clock::tick());
        if !table.take(credential, size, need) {
            table.note_refusal(need, now);
            self.0.refusals.notify_waiters();
            let why = "its credential has all the connections that --memory and the limit on open files allow";
            return Err(Error::Refused(why.into()));
        }
        Ok(Seat { seats: self.clone(), credential, size, since: now })
    }

    pub fn free_sockets(&self) -> usize {
        let [_, sockets] = &self.0.table.lock().supplies;
        sockets.limit - sockets.taken.total()
    }

    /// Whether a caller has just been refused. Otherwise no seat is wanted back.
    pub fn are_short(&self) -> bool {
        clock::tick() < self.0.table.lock().refused_until
    }
}

impl Seat {
    /// Whether its connection must be closed now.
    pub fn is_wanted_back(&self, need: Need) -> bool {
        let now = clock::tick();
        self.seats.0.table.lock().wants_back(self.credential, need, now - self.since, now)
    }

    /// Gives the seat back, and returns, once it is wanted.
    pub async fn keep(self, need: impl Fn() -> Need) {
        while !self.is_wanted_back(need()) {
            self.seats.0.refusals.notified().await;
            tokio::time::sleep(REFUSAL_LASTS.mul_f64(0.1 + fastrand::f64() / 4.0)).await;
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.seats.0.table.lock().give_back(self.credential, self.size);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Tick = Tick(1 << 40);

    /// Returns how many it has got.
    fn fill(table: &mut Table, credential: u64, need: Need) -> usize {
        (0..).take_while(|_| table.take(credential, LINK, need)).count()
    }

    fn table() -> Table {
        Table::new(1600, 1 << 20)
    }

    #[test]
    fn descriptors_bound_connections_too_and_have_their_own_reserve() {
        let mut table = Table::new(1 << 20, 1600);
        assert_eq!([Need::Working, Need::Claims].map(|it| fill(&mut table, 1, it)), [1454, 96]);
    }

    #[test]
    fn a_crowd_leaves_seats_for_claims_and_claims_leave_seats_for_another_credential() {
        let mut table = table();
        assert_eq!(fill(&mut table, 1, Need::Working), 1125);
        assert_eq!(fill(&mut table, 1, Need::Claims), 275);
        assert_eq!(fill(&mut table, 2, Need::Working), 75);
    }

    #[test]
    fn a_credential_for_each_caller_passes_neither_the_reserve_nor_the_limit() {
        let mut table = table();
        for (need, total) in [(Need::Working, 1550), (Need::Claims, 1600)] {
            (0..5000).for_each(|credential| _ = table.take(credential, LINK, need));
            assert_eq!(table.supplies[0].taken.total(), total);
        }
    }

    #[test]
    fn one_refusal_takes_back_seats_for_one_wave_however_many_others_call() {
        let mut table = table();
        fill(&mut table, 1, Need::Working);
        for _ in 0..2 {
            table.note_refusal(Need::Working, NOW);
            let mut closed = 0;
            while table.wants_back(1, Need::Idle, TURN, NOW) {
                table.give_back(1, LINK);
                fill(&mut table, 2, Need::Working);
                closed += 1;
            }
            assert_eq!(closed, 27);
        }
    }

    #[test]
    fn those_who_need_their_seats_least_give_way_first_and_only_beyond_their_share() {
        let mut table = table();
        table.take(2, [10, 10], Need::Working);
        fill(&mut table, 1, Need::Claims);
        let wanted = |table: &Table, credential, age, now| {
            [Need::Idle, Need::Working, Need::Claims]
                .map(|need| table.wants_back(credential, need, age, now))
        };
        assert_eq!(wanted(&table, 1, TURN, NOW), [false; 3]);
        table.note_refusal(Need::Working, NOW);
        assert_eq!(wanted(&table, 1, TURN, NOW), [true, false, false]);
        table.note_refusal(Need::Claims, NOW);
        assert_eq!(wanted(&table, 1, TURN, NOW), [true, true, false]);

        let later = NOW + REFUSAL_LASTS;
        table.note_refusal(Need::Claims, NOW + REFUSAL_LASTS / 2);
        table.note_refusal(Need::Claims, later);
        assert_eq!(wanted(&table, 1, TURN, later), [true; 3]);
        assert_eq!(wanted(&table, 1, TURN / 2, later), [true, true, false]);
        assert_eq!(wanted(&table, 2, TURN, later), [false; 3]);
        assert_eq!(wanted(&table, 1, TURN, later + REFUSAL_LASTS), [false; 3]);
    }
}
