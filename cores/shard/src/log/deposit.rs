//! Succeeding a shard of release 0.2.0 that may have answered ahead of the store, on the word of its
//! [witnesses](baton_protocol::witness).
//!
//! The successor waits until its predecessor has stopped answering early, and until whoever is left of the
//! three has had time to get the edits into the store: the predecessor into its log, and a witness into a
//! deposit. It takes what it finds there. Since that may not be all, its fence is **blind**, and the log
//! says so. That is how a client learns whether its early answers were kept.

use std::time::Duration;

use baton_protocol::Tick;
use baton_protocol::codec::{Damaged, decode_stored, seal, unseal};
use baton_protocol::store::Condition;
use baton_protocol::witness::{Batch, Deposit};

use crate::interface::{Config, Stop};
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::state::{Edit, NUMBERS_AT_RISK, State};

#[derive(Default)]
pub struct DepositWait {
    /// Only time in which the store took writes counts, because the others need it to.
    waited: Duration,
    last_probe: Option<Tick>,
    is_asking_store: bool,
}

/// What a fence must put ahead of itself.
pub struct Preamble {
    pub edits: Vec<Edit>,
    pub inos_drawn: u64,
}

impl Preamble {
    pub fn empty(state: &State) -> Preamble {
        Preamble { edits: Vec::new(), inos_drawn: state.inos_drawn }
    }

    /// The deposited edits that carry on from the log. What lies beyond a gap was never acknowledged.
    fn blind(deposit: Option<Deposit>, state: &State) -> Result<Preamble, Damaged> {
        let (mut preamble, mut lsn) = (Preamble::empty(state), state.terms.lsn);
        let deposit = deposit.filter(|it| it.reaches.term == state.terms.current);
        for Batch { after, through, edits } in deposit.into_iter().flat_map(|it| it.tail) {
            if after == lsn {
                let (inos_drawn, edits): (u64, Vec<Edit>) = decode_stored(&edits)?;
                let is_whole = through.checked_sub(after) == Some(edits.len() as u64);
                if !is_whole || !edits.iter().all(Edit::may_be_deposited) {
                    return Err(Damaged::Malformed);
                }
                (lsn, preamble.inos_drawn) = (through, inos_drawn);
                preamble.edits.extend(edits);
            }
        }
        preamble.edits.push(Edit::BlindFence);
        preamble.inos_drawn += NUMBERS_AT_RISK;
        Ok(preamble)
    }
}

impl DepositWait {
    /// Sees whether the store takes writes. Once it has done so for long enough, reads the deposit.
    pub fn poll(&mut self, now: Tick, config: &Config, io: &mut Io) {
        self.last_probe.get_or_insert(now);
        if std::mem::replace(&mut self.is_asking_store, true) {
            return;
        }
        let deposit = Deposit::key(config.id);
        if self.waited >= config.timing().blind_wait() {
            io.get(Purpose::Log(LogIo::ReadDeposit), deposit);
        } else {
            let key = format!("{deposit}.probe");
            io.put(Purpose::Log(LogIo::Probe), key.clone(), seal(&key, &()), Condition::Always);
        }
    }

    pub fn probed(&mut self, now: Tick, config: &Config) {
        let since = self.last_probe.replace(now).unwrap_or(now);
        self.waited += (now - since).min(config.timing().longest_step());
        self.is_asking_store = false;
    }

    /// A deposit that is damaged counts as none. The fence is blind either way, so no loss is hidden.
    pub fn read(
        &mut self,
        answer: Answer,
        state: &State,
        config: &Config,
    ) -> Result<Preamble, Stop> {
        (self.last_probe, self.is_asking_store) = (None, false);
        let key = Deposit::key(config.id);
        let deposit =
            if let Answer::Found(body, _) = answer { unseal(&key, &body).ok() } else { None };
        Preamble::blind(deposit, state).map_err(|why| Stop::unreadable(key, why))
    }
}
