//! The connections that have been greeted and are kept, and which of them gives way when there are too many.
//!
//! A client with claims loses its writes and locks unless it gets in, and any other only waits. So the last
//! seats are kept for callers with claims, and seats are taken back: from idle connections for anybody, from those
//! without claims for one that has some, and in turns if all have. Only a credential that has more than its share
//! gives any back.

use std::sync::Arc;
use std::time::Duration;

use baton_net::{Error, clock};
use baton_protocol::{Holdings, Tick};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Whoever asks for a relay shows no credential, so all of them share this one.
pub const STRANGERS: u64 = u64::MAX;
/// A link for blocks can also have a thousand calls that wait for buffers, and a relay has two sockets.
pub const WIDE: usize = 2;
/// This part of all seats is only for callers with claims, but for half of it that a credential's first may take.
const RESERVE: usize = 16;
/// Connections give way until this part is free besides, so that a whole wave of callers finds room.
const SLACK: usize = 64;
/// A caller that has been refused calls again sooner than this.
const REFUSAL_LASTS: Duration = Duration::from_secs(2);
/// No connection gives way before it has had this long to say what it has come for.
const FIRST_WORDS: Duration = Duration::from_secs(1);
/// While there are more connections with claims than seats, each keeps its own for this long.
const TURN: Duration = Duration::from_secs(8);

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
    limit: usize,
    taken: Holdings,
    refused_until: Tick,
    /// The latest spell in which callers with claims have kept being refused.
    claims_refused_since: Tick,
    claims_refused_until: Tick,
}

/// It is given back when this is dropped.
pub struct Seat {
    seats: Seats,
    credential: u64,
    width: usize,
    pub since: Tick,
}

impl Table {
    /// A lone credential gets seven tenths of the seats, and seven eighths with claims.
    fn has_room(&self, credential: u64, need: Need, slack: usize) -> bool {
        let (held, reserve) = (self.taken.of(credential), self.limit / RESERVE);
        let kept_free = match need {
            Need::Claims => held / 7,
            _ if held == 0 => reserve / 2,
            _ => reserve + held / 3,
        };
        self.taken.total() + kept_free + slack < self.limit
    }

    fn note_refusal(&mut self, need: Need, now: Tick) {
        self.refused_until = now + REFUSAL_LASTS;
        if need == Need::Claims {
            if self.claims_refused_until <= now {
                self.claims_refused_since = now;
            }
            self.claims_refused_until = self.refused_until;
        }
    }

    fn wants_back(&self, credential: u64, need: Need, age: Duration, now: Tick) -> bool {
        let lacks_room = |need| !self.has_room(credential, need, self.limit / SLACK);
        let are_claims_kept_out = now < self.claims_refused_until && lacks_room(Need::Claims);
        match need {
            _ if age < FIRST_WORDS => false,
            Need::Idle => now < self.refused_until && lacks_room(Need::Working),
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
    pub fn new(limit: usize) -> Seats {
        let table = Mutex::new(Table { limit, ..Table::default() });
        Seats(Arc::new(Shared { table, refusals: Notify::new() }))
    }

    pub fn take(&self, credential: u64) -> Result<Seat, Error> {
        self.take_some(credential, 1, Need::Working)
    }

    /// For a connection that its caller can do without. It gets none unless most seats are free.
    pub fn take_spare(&self, credential: u64) -> Option<Seat> {
        let (taken, limit) = self.figures();
        (taken < limit / 4).then(|| self.take(credential).ok())?
    }

    pub fn take_some(&self, credential: u64, width: usize, need: Need) -> Result<Seat, Error> {
        let (mut table, now) = (self.0.table.lock(), clock::tick());
        if !table.has_room(credential, need, width - 1) {
            table.note_refusal(need, now);
            self.0.refusals.notify_waiters();
            let why = "its credential has all the connections that --memory and the limit on open files allow";
            return Err(Error::Refused(why.into()));
        }
        table.taken.take(credential, width);
        Ok(Seat { seats: self.clone(), credential, width, since: now })
    }

    /// How many are taken, and how many there are.
    pub fn figures(&self) -> (usize, usize) {
        let table = self.0.table.lock();
        (table.taken.total(), table.limit)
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
        self.seats.0.table.lock().taken.give_back(self.credential, self.width);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Tick = Tick(1 << 40);

    /// Returns how many it has got.
    fn fill(table: &mut Table, credential: u64, need: Need) -> usize {
        let before = table.taken.total();
        while table.has_room(credential, need, 0) {
            table.taken.take(credential, 1);
        }
        table.taken.total() - before
    }

    fn table() -> Table {
        Table { limit: 1600, ..Table::default() }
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
            for credential in 0..5000 {
                if table.has_room(credential, need, 0) {
                    table.taken.take(credential, 1);
                }
            }
            assert_eq!(table.taken.total(), total);
        }
    }

    #[test]
    fn those_who_need_their_seats_least_give_way_first_and_only_beyond_their_share() {
        let mut table = table();
        table.taken.take(2, 10);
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
