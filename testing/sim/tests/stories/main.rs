//! The simulator's tests: random seeds, and stories that aim at one race each.
//!
//! Every story ends with the same audit as a random run, so it need only bring the race about.

mod answers;
mod checkers;
mod crashes;
mod crowds;
mod deafness;
mod defences;
mod deposed;
mod events;
mod expiry;
mod fairness;
mod gateways;
mod guesses;
mod handovers;
mod hedges;
mod hostile;
mod idle_writers;
mod keepers;
mod kept;
mod levels;
mod limits;
mod marks;
mod neighbours;
mod pages;
mod reclaims;
mod refusals;
mod scale;
mod seeds;
mod shown;
mod snapshots;
mod stage;
mod stripes;
mod takeovers;
mod traps;
mod turns;
mod volumes;
