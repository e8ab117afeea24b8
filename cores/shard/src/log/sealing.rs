//! A successor's side of early answers: getting the edits that its predecessor may have answered and
//! not stored.
//!
//! Both witnesses hold every such edit, so one of them is enough. A successor that reaches neither
//! waits until its predecessor, if that is alive, has stopped answering early and has had time to store
//! the rest. Then it fences **blind**, and the log says so.

use std::time::Duration;

use baton_protocol::Tick;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::witness::{Batch, FromWitness, Order, Testimony, ToWitness, WitnessId};

use super::witnesses::open_batch;
use crate::format::Claim;
use crate::interface::{Config, Effect};
use crate::io::{Io, LogIo, Purpose};
use crate::state::{Edit, NUMBERS_AT_RISK, State};

#[derive(Default)]
pub struct Sealing {
    /// The witness that has been sealed, the term, and what it held.
    sealed: Option<(WitnessId, u64, Vec<Batch>)>,
    /// Only time in which the store answered counts, because the predecessor needs the store too.
    waited: Duration,
    last_probe: Option<Tick>,
    is_probing: bool,
}

/// What a fence must put ahead of itself.
pub struct Preamble {
    pub edits: Vec<Edit>,
    pub inos_drawn: u64,
}

impl Sealing {
    /// `None` while the successor has to wait.
    pub fn preamble(&self, state: &State, config: &Config) -> Option<Preamble> {
        let mut preamble = Preamble { edits: Vec::new(), inos_drawn: state.inos_drawn };
        let Some(pair) = state.terms.witnesses.filter(|_| !is_off(Defence::SuccessorSeals)) else {
            return Some(preamble);
        };
        if let Some((witness, term, tail)) = &self.sealed
            && (pair.contains(witness) || is_off(Defence::RestartedWitnessesDoNotCount))
            && *term == state.terms.current
        {
            // What lies beyond a gap was never acknowledged.
            let mut lsn = state.terms.lsn;
            for batch in tail {
                if batch.after == lsn {
                    let (inos_drawn, edits) = open_batch(batch)?;
                    (lsn, preamble.inos_drawn) = (batch.through, inos_drawn);
                    preamble.edits.extend(edits);
                }
            }
            return Some(preamble);
        }
        if self.waited < config.timing().blind_wait() && !is_off(Defence::BlindFencesWait) {
            return None;
        }
        preamble.edits.push(Edit::BlindFence);
        if !is_off(Defence::BlindFencesSkipInodeNumbers) {
            preamble.inos_drawn += NUMBERS_AT_RISK;
        }
        Some(preamble)
    }

    /// Asks both witnesses, again if need be, and sees whether the store answers.
    pub fn poll(&mut self, now: Tick, state: &State, config: &Config, io: &mut Io) {
        for witness in state.terms.witnesses.iter().flatten() {
            let (shard, term) = (config.id, state.terms.current);
            let message = ToWitness { shard, term, order: Order::Seal };
            io.effects.push(Effect::Witness { to: witness.server, message });
        }
        self.last_probe.get_or_insert(now);
        if !std::mem::replace(&mut self.is_probing, true) {
            io.get(Purpose::Log(LogIo::Probe), Claim::key(config.id));
        }
    }

    pub fn probed(&mut self, now: Tick, config: &Config) {
        let since = self.last_probe.replace(now).unwrap_or(now);
        self.waited += (now - since).min(config.timing().longest_step());
        self.is_probing = false;
    }

    pub fn heard(&mut self, FromWitness { witness, term, testimony }: FromWitness, state: &State) {
        let is_named = state.terms.witnesses.is_some_and(|pair| pair.contains(&witness));
        if let Testimony::Sealed { tail } = testimony
            && (is_named || is_off(Defence::RestartedWitnessesDoNotCount))
            && term == state.terms.current
            && tail.iter().all(|batch| open_batch(batch).is_some())
        {
            self.sealed = Some((witness, term, tail));
        }
    }
}
