//! What was done to the cluster, in the terms that the promises use.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::Seat;

/// What a fault excuses. It never excuses a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    /// Nothing at all: a move, a wrong clock, the replacement of a mount, or calls of an extreme size.
    Harmless,
    /// Servers are lost or cut off, and the rest can go on: one takeover's worth of time.
    Takeover,
    /// A gateway is lost, or a client cannot reach the store: as much time, and no lease stands still.
    Detour,
    /// No majority, or no store: the time that it lasts.
    Outage,
    /// The machine itself stood still, clients included.
    Stall,
    /// Packets are lost, so that any client may be silent for a while, though it is running.
    Lossy,
    /// The store has no room at all. Calls that need it fail, within the bound, and nothing is lost.
    StoreFull,
    /// The same, except that the room which batonfs keeps for removals and locks is left.
    ReserveOnly,
    /// Like `StoreFull`, but the store refuses writes for another reason, and the error is `EIO`.
    StoreRefuses,
    /// The store has lost the object of the directory that `ReadRelic` reads. That call may fail.
    RelicLost,
    /// The client reaches some servers only.
    Hindered(Seat),
    /// The client is frozen, or reaches nobody.
    Silent(Seat),
    /// The same, except that only its own process is frozen. A mount's deputy runs, and drops its pages.
    Stopped(Seat),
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
            "store-refuses" => Effect::StoreRefuses,
            "store-full" => Effect::StoreFull,
            "reserve-only" => Effect::ReserveOnly,
            "hindered" => Effect::Hindered(seat()?),
            "silent" => Effect::Silent(seat()?),
            "stopped" => Effect::Stopped(seat()?),
            "cut-off" => Effect::CutOff(seat()?),
            "evicted" => Effect::Evicted(seat()?),
            "revoked" => Effect::Revoked(seat()?),
            "killed" => Effect::Killed(seat()?),
            _ => return Err("see --help for the effects".into()),
        })
    }
}
