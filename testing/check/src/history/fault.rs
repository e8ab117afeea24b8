//! What was done to the cluster, in the terms that the promises use.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::Seat;

/// What a fault excuses. It never excuses a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    /// Nothing at all: a move, a wrong clock, or calls of an extreme size.
    Harmless,
    /// Servers are lost or cut off, and the rest can go on: one takeover's worth of time.
    Takeover,
    /// A client reaches the servers but not the store: as much time, and no lease starts again.
    Detour,
    /// No majority, or no store: the time that it lasts.
    Outage,
    /// The machine itself stood still, clients included.
    Stall,
    /// An outage in which writes may fail.
    StoreFull,
    /// Only the room that batonfs keeps for deleting is left. Writes may fail, and wait; reads and
    /// removals may do neither.
    ReserveOnly,
    /// The store has lost the object of the directory that `ReadRelic` reads. That call may fail.
    RelicLost,
    /// The client reaches some servers only.
    Hindered(Seat),
    /// The client is frozen, or reaches nobody.
    Silent(Seat),
    /// The same, except that it is known to be running, and so can drop what is mapped.
    CutOff(Seat),
    /// An operator ends the client's write lease.
    Evicted(Seat),
    /// The client's credential is revoked.
    Revoked(Seat),
    /// The client is dead.
    Killed(Seat),
}

impl FromStr for Effect {
    type Err = String;

    fn from_str(text: &str) -> Result<Effect, String> {
        let (word, seat) = text.split_once(':').unwrap_or((text, ""));
        let seat = || seat.parse().map_err(|_| format!("{word} needs a seat, as in {word}:2"));
        Ok(match word {
            "harmless" => Effect::Harmless,
            "takeover" => Effect::Takeover,
            "detour" => Effect::Detour,
            "outage" => Effect::Outage,
            "store-full" => Effect::StoreFull,
            "reserve-only" => Effect::ReserveOnly,
            "hindered" => Effect::Hindered(seat()?),
            "silent" => Effect::Silent(seat()?),
            "cut-off" => Effect::CutOff(seat()?),
            "evicted" => Effect::Evicted(seat()?),
            "revoked" => Effect::Revoked(seat()?),
            "killed" => Effect::Killed(seat()?),
            _ => return Err("see --help for the effects".into()),
        })
    }
}
