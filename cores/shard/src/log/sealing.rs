//! A successor's side of early answers: getting the edits that its predecessor may have answered and
//! not stored.
//!
//! Both witnesses hold every such edit, so one of them is enough. A successor that reaches neither
//! cannot tell whether they are lost or it is itself cut off, and need not. It waits until its
//! predecessor has stopped answering early, and until whoever is left of the three has had time to get
//! the edits into the store: the predecessor into its log, and a witness into a deposit. It takes what
//! it finds there. Since that may not be all, its fence is **blind**, and the log says so.
//!
//! If both witnesses have restarted, as after a power cut, the early answers have stopped already.

use std::time::Duration;

use baton_protocol::Tick;
use baton_protocol::codec::{Damaged, seal, unseal};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::store::Condition;
use baton_protocol::witness::{
    Batch, Deposit, FromWitness, Order, Testimony, ToWitness, WitnessId,
};

use super::witnesses::open_batch;
use crate::format::Claim;
use crate::interface::{Config, Effect, Stop};
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::state::{Edit, NUMBERS_AT_RISK, State};
use crate::timing::Timing;

#[derive(Default)]
pub struct Sealing {
    /// The witness that has been sealed, the term, and what it held.
    sealed: Option<(WitnessId, u64, Vec<Batch>)>,
    /// What the shard's deposit held of the last term, once the wait was over.
    deposited: Option<Vec<Batch>>,
    /// Only time in which the store took writes counts, because the others need it to.
    waited: Duration,
    /// The witnesses that we asked first. Whoever else answers for their servers has started since.
    asked: Option<[WitnessId; 2]>,
    /// How long we had waited when each of those was known to have restarted.
    restarted: [Option<Duration>; 2],
    last_probe: Option<Tick>,
    is_asking_store: bool,
}

/// What a fence must put ahead of itself.
pub struct Preamble {
    pub edits: Vec<Edit>,
    pub inos_drawn: u64,
}

impl Preamble {
    /// The edits of `tail` that carry on from the log. What lies beyond a gap was never acknowledged.
    fn of(tail: &[Batch], state: &State) -> Preamble {
        let mut preamble = Preamble { edits: Vec::new(), inos_drawn: state.inos_drawn };
        let mut lsn = state.terms.lsn;
        for batch in tail {
            if batch.after == lsn
                && let Ok((inos_drawn, edits)) = open_batch(batch)
            {
                (lsn, preamble.inos_drawn) = (batch.through, inos_drawn);
                preamble.edits.extend(edits);
            }
        }
        preamble
    }
}

impl Sealing {
    /// `None` while the successor has to wait.
    pub fn preamble(&self, state: &State) -> Option<Preamble> {
        let Some(pair) = state.terms.witnesses.filter(|_| !is_off(Defence::SuccessorSeals)) else {
            return Some(Preamble::of(&[], state));
        };
        if let Some((witness, term, tail)) = &self.sealed
            && (pair.contains(witness) || is_off(Defence::RestartedWitnessesDoNotCount))
            && *term == state.terms.current
        {
            return Some(Preamble::of(tail, state));
        }
        let mut preamble = Preamble::of(self.deposited.as_ref()?, state);
        preamble.edits.push(Edit::BlindFence);
        if !is_off(Defence::BlindFencesSkipInodeNumbers) {
            preamble.inos_drawn += NUMBERS_AT_RISK;
        }
        Some(preamble)
    }

    /// A fence is on its way. If it loses, the log has grown, and the deposit may have too.
    pub fn pause(&mut self, io: &mut Io) {
        io.cancel(|purpose| matches!(purpose, Purpose::Log(LogIo::Probe | LogIo::ReadDeposit)));
        (self.deposited, self.last_probe, self.is_asking_store) = (None, None, false);
    }

    /// Asks both witnesses, again if need be, and sees whether the store takes writes. Once it has
    /// done so for long enough, reads the deposit.
    pub fn poll(&mut self, now: Tick, state: &State, config: &Config, io: &mut Io) {
        for witness in state.terms.witnesses.iter().flatten() {
            let (shard, term) = (config.id, state.terms.current);
            let message = ToWitness { shard, term, order: Order::Seal };
            io.effects.push(Effect::Witness { to: witness.server, message });
        }
        self.asked = self.asked.or(state.terms.witnesses);
        self.last_probe.get_or_insert(now);
        if std::mem::replace(&mut self.is_asking_store, true) {
            return;
        }
        let (deposit, probe) = (Deposit::key(config.id), Purpose::Log(LogIo::Probe));
        if self.waited >= self.wait(state, config.timing()) || is_off(Defence::BlindFencesWait) {
            io.get(Purpose::Log(LogIo::ReadDeposit), deposit);
        } else if is_off(Defence::BlindFencesWaitForWrites) {
            io.get(probe, Claim::key(config.id));
        } else {
            let key = format!("{deposit}.probe");
            io.put(probe, key.clone(), seal(&key, &()), Condition::Always);
        }
    }

    fn wait(&self, state: &State, timing: Timing) -> Duration {
        match self.restarted {
            [Some(one), Some(other)] if self.asked == state.terms.witnesses => {
                timing.blind_wait().min(one.max(other) + timing.tail_wait())
            }
            _ => timing.blind_wait(),
        }
    }

    pub fn probed(&mut self, now: Tick, config: &Config) {
        let since = self.last_probe.replace(now).unwrap_or(now);
        self.waited += (now - since).min(config.timing().longest_step());
        self.is_asking_store = false;
    }

    /// A deposit that is damaged counts as none. The fence is blind either way, so no loss is hidden.
    pub fn deposit_read(
        &mut self,
        answer: Answer,
        state: &State,
        config: &Config,
    ) -> Result<(), Stop> {
        let deposit = match answer {
            Answer::Found(body, _) => unseal::<Deposit>(&Deposit::key(config.id), &body).ok(),
            _ => None,
        };
        let deposit = deposit.filter(|it| it.reaches.term == state.terms.current);
        let tail = deposit.map_or_else(Vec::new, |it| it.tail);
        is_sound(&tail, config)?;
        self.deposited = Some(tail);
        Ok(())
    }

    pub fn heard(
        &mut self,
        FromWitness { witness, term, testimony }: FromWitness,
        state: &State,
        config: &Config,
    ) -> Result<(), Stop> {
        let is_named = state.terms.witnesses.is_some_and(|pair| pair.contains(&witness));
        for (named, restarted) in self.asked.iter().flatten().zip(&mut self.restarted) {
            if *named != witness && named.server == witness.server {
                restarted.get_or_insert(self.waited);
            }
        }
        if let Testimony::Sealed { tail } = testimony
            && (is_named || is_off(Defence::RestartedWitnessesDoNotCount))
            && term == state.terms.current
            && is_sound(&tail, config)?
        {
            self.sealed = Some((witness, term, tail));
        }
        Ok(())
    }
}

/// Fails if a later release has made one of the edits, which may have been answered.
fn is_sound(tail: &[Batch], config: &Config) -> Result<bool, Stop> {
    match tail.iter().find_map(|batch| open_batch(batch).err()) {
        Some(Damaged::Newer(why)) => Err(Stop::Newer { key: Deposit::key(config.id), why }),
        fault => Ok(fault.is_none()),
    }
}
