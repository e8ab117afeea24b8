//! The state of the whole model, and the steps that change it.

use super::log::{Edit, Log, Lsn, Record, Replay, Term, Witnesses, shows_loss, witnesses_of};
use super::{Rule, Scope};

const FIRST_WITNESSES: Witnesses = [(0, 0), (1, 0)];
const PAIRS: [[u8; 2]; 3] = [[0, 1], [0, 2], [1, 2]];

/// The first number of a step is the index of a process, unless the comment says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Change(usize),
    Name(usize, [u8; 2]),
    /// The owner sends its unstored edits to the first or the second of its witnesses.
    Witness(usize, usize),
    Answer(usize),
    StartAppend(usize),
    /// The first or the second append in flight reaches the store.
    Land(usize, usize),
    HearOfAppend(usize),
    Export(usize),
    /// The first process sends the bundle to the second, which imports it.
    Import(usize, usize),
    /// The second process acknowledges the bundle to the first.
    Acknowledge(usize, usize),
    /// The client asks this process for the fate of its shard's early answers.
    Ask(usize),
    Sync,
    /// A successor claims this shard and replays its log.
    Claim(usize),
    Seal(usize, usize),
    /// A witness of this shard writes its tail to the store.
    Deposit(usize, u8),
    GiveUpSealing(usize),
    Fence(usize),
    Crash(usize),
    /// A witness of this shard restarts with an empty memory.
    Restart(usize, u8),
    /// A witness of this shard can no longer be reached by successors, nor reach the store.
    CutOff(usize, u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Witness {
    incarnation: u8,
    is_cut_off: bool,
    sealed_through: Term,
    tail: Tail,
    /// How far it has seen the deposit reach.
    deposited: (Term, Lsn),
}

/// The edits of one term that follow the LSN `after`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Tail {
    term: Term,
    after: Lsn,
    edits: Vec<Edit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Shard {
    log: Log,
    deposit: Tail,
    claim: Term,
    witnesses: [Witness; 3],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Append {
    through: Lsn,
    has_landed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    history: Vec<Edit>,
    stored: Lsn,
    /// The position of the first append in flight, or else of the next.
    position: usize,
    appends: Vec<Append>,
    acknowledged: [Lsn; 2],
    /// The last change that it has answered.
    answered: Lsn,
    /// A successor has waited out its lease on the claim.
    has_lost_claim_lease: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Sealing(Replay),
    Fencing { replay: Replay, tail: Tail, is_blind: bool },
    Owner(Owner),
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    shard: usize,
    term: Term,
    role: Role,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Client {
    /// Each answered change's shard, and the edit that it was.
    answered: Vec<(usize, Edit)>,
    /// How many of those a sync has covered.
    synced: usize,
    /// By shard, the last answer whose fate is not known. This is all that a real client keeps.
    unsettled: [Option<(Term, Lsn)>; 2],
    has_heard_of_loss: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    shards: Vec<Shard>,
    processes: Vec<Process>,
    client: Client,
    changes: u8,
    replacements: u8,
    losses: u8,
}

impl Tail {
    fn reach(&self) -> (Term, Lsn) {
        (self.term, self.after + self.edits.len())
    }
}

impl Shard {
    fn name(&self, pair: [u8; 2]) -> Witnesses {
        pair.map(|server| (server, self.witnesses[usize::from(server)].incarnation))
    }
}

impl Owner {
    /// How far the edits may be sent to the witnesses that the stored log names.
    fn sendable(&self, scope: &Scope) -> Lsn {
        let is_barrier = |edit: &&Edit| match edit {
            Edit::Name(_) => scope.keeps(Rule::NamingWitnessesIsABarrier),
            _ => false,
        };
        self.stored + self.history[self.stored..].iter().take_while(|it| !is_barrier(it)).count()
    }

    /// How far the history survives the loss of any two servers.
    fn safe(&self, scope: &Scope) -> Lsn {
        let [first, second] = self.acknowledged;
        if self.has_lost_claim_lease && scope.keeps(Rule::EarlyAnswersNeedTheClaimLease) {
            self.stored
        } else if scope.keeps(Rule::BothWitnessesHoldIt) {
            self.stored.max(first.min(second))
        } else {
            self.stored.max(first.max(second))
        }
    }

    /// The part of the history that others may be told of, if `rule` makes them wait for the store.
    fn told(&self, scope: &Scope, rule: Rule) -> &[Edit] {
        &self.history[..if scope.keeps(rule) { self.stored } else { self.safe(scope) }]
    }

    fn owns_directory(&self, shard: usize) -> bool {
        if shard == 0 {
            !self.history.contains(&Edit::Export)
        } else {
            self.history.contains(&Edit::Import)
        }
    }
}

impl World {
    pub(super) fn new(scope: &Scope) -> World {
        let history = vec![Edit::Name(FIRST_WITNESSES)];
        let log = Log::new(Record { term: 1, edits: history.clone() }, scope.pipeline);
        let owner = Owner { history, stored: 1, position: 1, ..Owner::default() };
        let shards =
            vec![
                Shard { log, deposit: Tail::default(), claim: 1, witnesses: Default::default() };
                1 + usize::from(scope.moves)
            ];
        let process = |shard| Process { shard, term: 1, role: Role::Owner(owner.clone()) };
        let processes = (0..shards.len()).map(process).collect();
        World {
            shards,
            processes,
            client: Client::default(),
            changes: 0,
            replacements: 0,
            losses: 0,
        }
    }

    /// Lists every step that might be possible. [`World::take`] refuses those that are not.
    pub(super) fn steps(&self, scope: &Scope, steps: &mut Vec<Step>) {
        use Step::*;
        let may_lose = self.losses < scope.losses;
        for (p, process) in self.processes.iter().enumerate() {
            match process.role {
                Role::Sealing(_) => steps.extend([Seal(p, 0), Seal(p, 1), GiveUpSealing(p)]),
                Role::Fencing { .. } => steps.push(Fence(p)),
                Role::Owner(_) => {
                    steps.extend([Change(p), Witness(p, 0), Witness(p, 1), Answer(p), Ask(p)]);
                    steps.extend([StartAppend(p), Land(p, 0), Land(p, 1), HearOfAppend(p)]);
                    steps.extend(PAIRS.map(|pair| Name(p, pair)));
                    steps.extend(may_lose.then_some(Crash(p)));
                }
                Role::Gone => continue,
            }
            for (q, other) in self.processes.iter().enumerate() {
                if (process.shard, other.shard) == (0, 1) {
                    steps.extend([Export(p), Import(p, q), Acknowledge(p, q)]);
                }
            }
        }
        let takeovers = self.processes.len() - self.shards.len();
        for shard in 0..self.shards.len() {
            steps.extend((takeovers < scope.takeovers.into()).then_some(Claim(shard)));
            // The third server matters only once it can be named.
            let servers = if scope.replacements > 0 { 0..3 } else { 0..2 };
            steps.extend(
                servers.clone().filter(|_| scope.cuts).map(|server| Deposit(shard, server)),
            );
            for server in servers.filter(|_| may_lose) {
                steps.extend([Restart(shard, server), CutOff(shard, server)]);
            }
        }
        steps.push(Sync);
    }

    /// Returns `None` if the step is not possible now, and may then leave the world half changed.
    pub(super) fn take(&mut self, scope: &Scope, step: Step) -> Option<()> {
        match step {
            Step::Change(p) => {
                require(self.changes < scope.changes)?;
                self.changes += 1;
                let (number, Process { shard, term, .. }) = (self.changes, &self.processes[p]);
                let (edit, shard) = (Edit::Change { number, term: *term }, *shard);
                self.owner(p).filter(|owner| owner.owns_directory(shard))?.history.push(edit);
            }
            Step::Name(p, pair) => {
                require(self.replacements < scope.replacements)?;
                self.replacements += 1;
                let named = self.shards[self.processes[p].shard].name(pair);
                self.owner(p)?.history.push(Edit::Name(named));
            }
            Step::Witness(p, which) => self.witness(scope, p, which)?,
            Step::Answer(p) => self.answer(scope, p)?,
            Step::StartAppend(p) => {
                let owner = self.owner(p)?;
                let sent = owner.appends.last().map_or(owner.stored, |append| append.through);
                require(sent < owner.history.len() && owner.appends.len() < scope.pipeline.into())?;
                owner.appends.push(Append { through: owner.history.len(), has_landed: false });
            }
            Step::Land(p, which) => self.land(p, which)?,
            Step::HearOfAppend(p) => self.hear_of_append(p)?,
            Step::Export(p) => {
                self.owner(p).filter(|owner| owner.owns_directory(0))?.history.push(Edit::Export);
            }
            Step::Import(p, q) => {
                let exporter = self.owner(p).filter(|it| !it.history.contains(&Edit::Delivered))?;
                require(
                    exporter.told(scope, Rule::BundleWaitsForTheStore).contains(&Edit::Export),
                )?;
                self.owner(q).filter(|owner| !owner.owns_directory(1))?.history.push(Edit::Import);
            }
            Step::Acknowledge(p, q) => {
                require(
                    self.owner(q)?
                        .told(scope, Rule::ImportWaitsForTheStore)
                        .contains(&Edit::Import),
                )?;
                let exporter = self.owner(p).filter(|it| !it.owns_directory(0))?;
                require(!exporter.history.contains(&Edit::Delivered))?;
                exporter.history.push(Edit::Delivered);
            }
            Step::Ask(p) => self.settle(scope, p)?,
            Step::Sync => {
                let has_moved = self.stored(0).contains(&Edit::Export);
                let skipped = usize::from(has_moved && !scope.keeps(Rule::SyncAsksWhoeverAnswered));
                require(self.client.unsettled[skipped..].iter().all(Option::is_none))?;
                require(!self.client.has_heard_of_loss)?;
                self.client.synced = self.client.answered.len();
            }
            Step::Claim(shard) => {
                self.shards[shard].claim += 1;
                let Shard { claim, log, .. } = &self.shards[shard];
                self.processes.push(Process {
                    shard,
                    term: *claim,
                    role: Role::Sealing(log.replay()),
                });
            }
            Step::Seal(p, which) => self.seal(scope, p, which)?,
            Step::Deposit(shard, server) => {
                let Shard { deposit, witnesses, .. } = &mut self.shards[shard];
                let Witness { tail, is_cut_off, deposited, .. } =
                    &mut witnesses[usize::from(server)];
                require(!*is_cut_off && !tail.edits.is_empty() && *deposited < tail.reach())?;
                if tail.reach() > deposit.reach() || !scope.keeps(Rule::DepositsOnlyGrow) {
                    *deposit = tail.clone();
                }
                *deposited = tail.reach();
            }
            Step::GiveUpSealing(p) => self.give_up_sealing(scope, p)?,
            Step::Fence(p) => self.fence(scope, p)?,
            Step::Crash(p) => (self.processes[p].role, self.losses) = (Role::Gone, self.losses + 1),
            Step::Restart(shard, server) => {
                let witness = &mut self.shards[shard].witnesses[usize::from(server)];
                *witness = Witness { incarnation: witness.incarnation + 1, ..Witness::default() };
                self.losses += 1;
            }
            Step::CutOff(shard, server) => {
                let witness = &mut self.shards[shard].witnesses[usize::from(server)];
                require(!std::mem::replace(&mut witness.is_cut_off, true))?;
                self.losses += 1;
            }
        }
        Some(())
    }

    fn owner(&mut self, p: usize) -> Option<&mut Owner> {
        match &mut self.processes[p].role {
            Role::Owner(owner) => Some(owner),
            _ => None,
        }
    }

    fn witness(&mut self, scope: &Scope, p: usize, which: usize) -> Option<()> {
        let Process { shard, term, role: Role::Owner(owner) } = &mut self.processes[p] else {
            return None;
        };
        let (server, incarnation) = witnesses_of(&owner.history[..owner.stored])[which];
        let witness = &mut self.shards[*shard].witnesses[usize::from(server)];
        require(
            witness.incarnation == incarnation
                || !scope.keeps(Rule::RestartedWitnessDoesNotAcknowledge),
        )?;
        require(witness.sealed_through < *term || !scope.keeps(Rule::SealStopsAcknowledgements))?;
        let through = owner.sendable(scope);
        require(witness.tail.term <= *term && through > owner.stored)?;
        let edits = owner.history[owner.stored..through].to_vec();
        witness.tail = Tail { term: *term, after: owner.stored, edits };
        owner.acknowledged[which] = through;
        Some(())
    }

    /// The owner answers its next change.
    fn answer(&mut self, scope: &Scope, p: usize) -> Option<()> {
        let Process { shard, term, .. } = self.processes[p];
        if self.client.unsettled[shard].is_some_and(|(earlier, _)| earlier < term)
            && scope.keeps(Rule::NewTermSettlesTheOld)
        {
            self.settle(scope, p)?;
        }
        let owner = self.owner(p)?;
        let is_own = |edit: &Edit| matches!(*edit, Edit::Change { term: of, .. } if of == term);
        owner.answered +=
            1 + owner.history.get(owner.answered..owner.safe(scope))?.iter().position(is_own)?;
        let (lsn, is_early) = (owner.answered, owner.answered > owner.stored);
        let edit = owner.history[lsn - 1];
        self.client.answered.push((shard, edit));
        let unsettled = &mut self.client.unsettled[shard];
        *unsettled = (*unsettled).max(is_early.then_some((term, lsn)));
        Some(())
    }

    fn settle(&mut self, scope: &Scope, p: usize) -> Option<()> {
        let Process { shard, term, .. } = self.processes[p];
        let (of_term, lsn) = self.client.unsettled[shard].take()?;
        let known = self.owner(p)?.told(scope, Rule::SyncWaitsForTheStore);
        require(term > of_term || term == of_term && lsn <= known.len())?;
        self.client.has_heard_of_loss |= shows_loss(known, (of_term, lsn));
        Some(())
    }

    fn land(&mut self, p: usize, which: usize) -> Option<()> {
        let Process { shard, term, role } = &mut self.processes[p];
        let Role::Owner(owner) = role else { return None };
        let through = owner.appends.get(which).filter(|append| !append.has_landed)?.through;
        let after =
            which.checked_sub(1).map_or(owner.stored, |before| owner.appends[before].through);
        let record = Record { term: *term, edits: owner.history[after..through].to_vec() };
        // An owner whose append is refused need not hear of it, so it goes on answering.
        require(self.shards[*shard].log.put_if_absent(owner.position + which, record))?;
        owner.appends[which].has_landed = true;
        Some(())
    }

    /// What is stored is then forgotten everywhere else, which keeps the number of states down.
    fn hear_of_append(&mut self, p: usize) -> Option<()> {
        let Process { shard, term, .. } = self.processes[p];
        let owner = self.owner(p)?;
        require(owner.appends.first()?.has_landed)?;
        let stored = owner.appends.remove(0).through;
        (owner.stored, owner.position) = (stored, owner.position + 1);
        owner.acknowledged = owner.acknowledged.map(|lsn| if lsn > stored { lsn } else { 0 });
        for Witness { tail, deposited, .. } in &mut self.shards[shard].witnesses {
            if tail.term == term && tail.reach().1 <= stored {
                (*tail, *deposited) = (Tail { term, ..Tail::default() }, (0, 0));
            }
        }
        Some(())
    }

    fn seal(&mut self, scope: &Scope, p: usize, which: usize) -> Option<()> {
        let Process { shard, role, .. } = &mut self.processes[p];
        let Role::Sealing(replay) = role else { return None };
        let (server, incarnation) = witnesses_of(&replay.history)[which];
        let witness = &mut self.shards[*shard].witnesses[usize::from(server)];
        require(!witness.is_cut_off)?;
        require(
            witness.incarnation == incarnation || !scope.keeps(Rule::RestartedWitnessIsNotSealed),
        )?;
        witness.sealed_through = witness.sealed_through.max(replay.term);
        *role =
            Role::Fencing { replay: replay.clone(), tail: witness.tail.clone(), is_blind: false };
        if !scope.keeps(Rule::TailOutlivesTheSeal) {
            witness.tail.edits.clear();
        }
        Some(())
    }

    fn give_up_sealing(&mut self, scope: &Scope, p: usize) -> Option<()> {
        let Process { shard, role: Role::Sealing(replay), .. } = self.processes[p].clone() else {
            return None;
        };
        // A witness has had its chance once it has seen the store hold its tail. It does not look again.
        let Shard { deposit, witnesses, .. } = &self.shards[shard];
        let is_done = |(server, incarnation): (u8, u8)| {
            let witness = &witnesses[usize::from(server)];
            let has_deposited =
                witness.tail.edits.is_empty() || witness.deposited >= witness.tail.reach();
            witness.is_cut_off
                || witness.incarnation != incarnation
                || scope.cuts && (has_deposited || !scope.keeps(Rule::WitnessesDeposit))
        };
        let tail = deposit.clone();
        require(witnesses_of(&replay.history).into_iter().all(is_done))?;
        let old =
            self.processes.iter().position(|it| (it.shard, it.term) == (shard, replay.term))?;
        if let Some(owner) = self.owner(old) {
            require(owner.answered <= owner.stored || !scope.keeps(Rule::BlindFenceWaits))?;
            owner.has_lost_claim_lease = true;
        }
        self.processes[p].role = Role::Fencing { replay, tail, is_blind: true };
        Some(())
    }

    fn fence(&mut self, scope: &Scope, p: usize) -> Option<()> {
        let Process { shard, term, role } = &mut self.processes[p];
        let Role::Fencing { replay, tail, is_blind } = role.clone() else { return None };
        let witnesses = self.shards[*shard].name([0, 1]);
        let Shard { log, claim, .. } = &mut self.shards[*shard];
        let usable = Some(&tail)
            .filter(|tail| tail.term == replay.term || !scope.keeps(Rule::TailIsOfTheLastTerm));
        let missing =
            usable.and_then(|tail| tail.edits.get(replay.history.len().checked_sub(tail.after)?..));
        let (missing, fence) =
            (missing.unwrap_or_default(), [Edit::Fence { term: *term, is_blind, witnesses }]);
        let (edits, later) = if scope.keeps(Rule::TailIsInTheFence) {
            ([missing, &fence].concat(), [].as_slice())
        } else {
            (fence.to_vec(), missing)
        };
        let stored = replay.history.len() + edits.len();
        let history = [&replay.history, &edits, later].concat();
        let has_won = log.put_if_absent(replay.free_position, Record { term: *term, edits });
        *role = if *claim != *term {
            Role::Gone
        } else if has_won {
            let position = log.position_after_fence(replay.free_position);
            Role::Owner(Owner { history, stored, position, ..Owner::default() })
        } else if scope.keeps(Rule::LostFenceSealsAgain) {
            Role::Sealing(log.replay())
        } else {
            Role::Fencing { replay: log.replay(), tail, is_blind }
        };
        Some(())
    }

    fn stored(&self, shard: usize) -> Vec<Edit> {
        self.shards[shard].log.replay().history
    }

    /// Whether a later term has begun without some change that was answered.
    fn has_lost_an_answered_change(&self) -> bool {
        self.client.answered.iter().any(|(shard, edit)| {
            let replay = self.shards[*shard].log.replay();
            matches!(*edit, Edit::Change { term, .. } if term < replay.term)
                && !replay.history.contains(edit)
        })
    }

    pub(super) fn keeps_answered_changes(&self) -> bool {
        self.losses > 2 || !self.has_lost_an_answered_change()
    }

    pub(super) fn stores_synced_changes(&self) -> bool {
        let synced = &self.client.answered[..self.client.synced];
        synced.iter().all(|(shard, edit)| self.stored(*shard).contains(edit))
    }

    pub(super) fn reports_only_real_losses(&self) -> bool {
        !self.client.has_heard_of_loss || self.has_lost_an_answered_change()
    }

    pub(super) fn keeps_terms_in_order(&self) -> bool {
        let term_of = |edit: Edit| match edit {
            Edit::Change { term, .. } | Edit::Fence { term, .. } => Some(term),
            _ => None,
        };
        (0..self.shards.len())
            .all(|shard| self.stored(shard).into_iter().filter_map(term_of).is_sorted())
    }

    pub(super) fn has_one_owner(&self) -> bool {
        let is_imported = self.shards.len() > 1 && self.stored(1).contains(&Edit::Import);
        let exporter = self.stored(0);
        if is_imported {
            exporter.contains(&Edit::Export)
        } else {
            !exporter.contains(&Edit::Delivered)
        }
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
