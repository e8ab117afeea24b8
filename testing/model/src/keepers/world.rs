//! The store, the keepers and the servers, and every step that they can take.

use super::keeper::{Found, Keeper, Stamp, Standing};
use super::server::{Index, KEEPERS_MAX, Known, Members, Phase, Records, Sealed, Server};
use super::{Disks, Rule, Scope, Store};

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct World {
    index: Index,
    /// What the index can go back to. The first is a missing one.
    earlier: Vec<Index>,
    has_gone_back: bool,
    /// The claim's.
    checkpoint: u8,
    keepers: [Keeper; KEEPERS_MAX],
    /// In the order of their terms.
    servers: Vec<Server>,
    answered: Records,
    pub(super) has_taken_back: bool,
    records: u8,
    swaps: u8,
    restarts: u8,
    bad_disks: u8,
}

/// The first number is a server's and the second a keeper's. Sets of keepers are bits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Claim,
    ReadIndex(usize),
    Ask(usize, usize),
    Seal(usize, usize),
    FirstSwap {
        server: usize,
        members: u8,
    },
    Note(usize, usize),
    Append(usize),
    /// The keeper begins to write the server's next record.
    Take(usize, usize),
    Synced(usize, usize),
    /// The segment stays open.
    Drain {
        server: usize,
        end: u8,
    },
    /// The owner closes its segment, and opens one if it names members.
    Reopen {
        server: usize,
        members: u8,
    },
    ChangeKeepers {
        server: usize,
        keepers: u8,
    },
    Checkpoint(usize),
    Restart {
        keeper: usize,
        found: Found,
    },
    PowerCut {
        torn: u8,
    },
    BadDisk {
        keeper: usize,
        found: Found,
    },
    GoBack {
        swaps: usize,
    },
}

/// Nobody can lose what the last successor answers, so it does nothing once it serves.
fn is_last(scope: &Scope, server: usize) -> bool {
    server == usize::from(scope.successors)
}

impl World {
    pub(super) fn new(scope: &Scope) -> World {
        let stamp = Stamp { term: 1, first_swap: 1, swaps: 1, end: 0 };
        let members =
            std::array::from_fn(|it| (it < 3 && !scope.no_segments).then(Default::default));
        let keepers =
            (1 << if scope.needs_vouching() { scope.vouchers } else { scope.keepers }) - 1;
        let index = Index { stamp, keepers, members, ..Index::default() };
        let known =
            Known { standing: Standing::Current, is_fresh: true, noted: 1, ..Known::default() };
        let known = [scope.needs_vouching().then_some(known); KEEPERS_MAX];
        let owner =
            Server { term: 1, phase: Phase::Serving, index, known, opened: 1, ..Server::default() };
        let keeper = Keeper { standing: Standing::Current, stamp, ..Keeper::default() };
        let missing = Index { keepers, ..Index::default() };
        let earlier = Vec::from_iter(scope.needs_vouching().then_some(missing));
        World {
            index,
            earlier,
            keepers: [keeper; KEEPERS_MAX],
            servers: vec![owner],
            ..World::default()
        }
    }

    pub(super) fn steps(&self, scope: &Scope, steps: &mut Vec<Step>) {
        use Step::*;
        let keepers = 0..usize::from(scope.keepers);
        let sets = 0..1u8 << scope.keepers;
        let members =
            sets.clone().filter(|it| *it == 0 || it.count_ones() == 3 && !scope.no_segments);
        for (server, it) in self.servers.iter().enumerate() {
            let with_each = |step: fn(usize, usize) -> Step| {
                keepers.clone().map(move |keeper| step(server, keeper))
            };
            if scope.needs_vouching() && !matches!(it.phase, Phase::Claimed | Phase::Dead) {
                steps.extend(with_each(Ask));
            }
            match it.phase {
                Phase::Claimed => steps.push(ReadIndex(server)),
                Phase::Read => {
                    steps.extend(with_each(Seal));
                    if it.swap_to_note(scope).is_some() && it.is_vouched_for(scope, 0) {
                        steps.extend(with_each(Note));
                    }
                    let members = members.clone().filter(|it| *it == 0 || !is_last(scope, server));
                    steps.extend(members.map(|members| FirstSwap { server, members }));
                }
                Phase::Swapped => steps.extend(with_each(Note)),
                Phase::Serving => {
                    steps.extend([Note, Take, Synced].into_iter().flat_map(with_each));
                    steps.extend((self.records < scope.records).then_some(Append(server)));
                    steps.extend(scope.trims.then_some(Checkpoint(server)));
                }
                Phase::Dead => {}
            }
            if it.phase == Phase::Serving && self.swaps < scope.swaps {
                steps.extend((it.index.stamp.end..=it.next).map(|end| Drain { server, end }));
                steps.extend(members.clone().map(|members| Reopen { server, members }));
                let others =
                    sets.clone().filter(|set| scope.needs_vouching() && set.count_ones() >= 3);
                steps.extend(others.map(|keepers| ChangeKeepers { server, keepers }));
            }
        }
        // The last successor is kept for after the power cut, which would only kill it.
        let is_cut_to_come = scope.store == Store::RestoredInAPowerCut && !self.has_gone_back;
        let claims = usize::from(scope.successors).saturating_sub(is_cut_to_come.into());
        steps.extend((self.servers.len() <= claims).then_some(Claim));
        if self.restarts < scope.restarts {
            steps.extend(keepers.flat_map(|keeper| {
                [Found::Whole, Found::Torn].map(|found| Restart { keeper, found })
            }));
            steps.extend(sets.map(|torn| PowerCut { torn }));
        }
        // The first three keepers are alike, so it does not matter whose disks fail.
        let (keeper, faults): (_, &[_]) = match (scope.disks, self.bad_disks) {
            (Disks::OneBad, 0) => {
                (0, &[Found::WithoutItsLastRecord, Found::WithoutNotes, Found::Empty])
            }
            (Disks::TwoLost, lost @ 0..2) => (lost.into(), &[Found::Empty]),
            _ => (0, &[]),
        };
        steps.extend(faults.iter().map(|&found| BadDisk { keeper, found }));
        steps.extend((0..self.earlier.len()).map(|swaps| GoBack { swaps }));
    }

    pub(super) fn take(&mut self, scope: &Scope, step: Step) -> Option<()> {
        let before = self.index;
        match step {
            Step::Claim => {
                let term = self.servers.len() as u8 + 1;
                self.servers.push(Server {
                    term,
                    checkpoint: self.checkpoint,
                    ..Server::default()
                });
            }
            Step::ReadIndex(server) => {
                let it =
                    Some(&mut self.servers[server]).filter(|it| self.index.stamp.term < it.term)?;
                (it.phase, it.index) = (Phase::Read, self.index);
            }
            Step::Ask(server, keeper) => self.ask(scope, server, keeper)?,
            Step::Seal(server, keeper) => self.seal(scope, server, keeper)?,
            Step::FirstSwap { server, members } => self.first_swap(scope, server, members)?,
            Step::Note(server, keeper) => self.note(scope, server, keeper)?,
            Step::Append(server) => {
                self.records += 1;
                self.servers[server].next += 1;
            }
            Step::Take(server, keeper) => {
                let it = &mut self.servers[server];
                self.keepers[keeper].take(
                    scope,
                    it.term,
                    it.index.members[keeper]?.life,
                    it.next,
                )?;
                if !scope.keeps(Rule::KeepersSyncFirst) {
                    it.synced[keeper] = self.keepers[keeper].end;
                } else if scope.restarts == 0 {
                    // Nothing can come between the two.
                    return self.take(scope, Step::Synced(server, keeper));
                }
            }
            Step::Synced(server, number) => {
                let (it, keeper) = (&mut self.servers[server], &mut self.keepers[number]);
                (keeper.is_writing && keeper.stamp.term == it.term).then_some(())?;
                (keeper.is_writing, it.synced[number]) = (false, keeper.end);
            }
            Step::Drain { server, end } => {
                let index = self.servers[server].index;
                self.swap(server, index, end)?;
            }
            Step::Reopen { server, members } => {
                let it = &self.servers[server];
                (members != 0 || it.index.is_open()).then_some(())?;
                let end =
                    if scope.keeps(Rule::ClosingDrainsAll) { it.next } else { it.index.stamp.end };
                self.swap(
                    server,
                    Index { members: self.name(scope, server, members)?, ..it.index },
                    end,
                )?;
                self.servers[server].begin_segment();
            }
            Step::ChangeKeepers { server, keepers } => {
                let it = &self.servers[server];
                let changed = (keepers ^ it.index.keepers).count_ones();
                let is_noted = |keepers| it.is_noted(scope, keepers, it.index.stamp.swaps);
                let may = (changed == 1
                    || changed > 1 && !scope.keeps(Rule::OneKeeperChangesAtATime))
                    && (is_noted(keepers) && is_noted(it.index.keepers)
                        || !scope.keeps(Rule::ChangesOfKeepersWaitForNotes))
                    && !it.index.is_open();
                let (index, end) = may.then_some((Index { keepers, ..it.index }, it.next))?;
                self.swap(server, index, end)?;
            }
            Step::Checkpoint(server) => {
                let has_the_claim = server + 1 == self.servers.len();
                (has_the_claim || !scope.keeps(Rule::OnlyTheClaimsHolderTrims)).then_some(())?;
                let it = &mut self.servers[server];
                it.checkpoint = it.index.stamp.end;
                self.checkpoint = if has_the_claim { it.checkpoint } else { self.checkpoint };
            }
            Step::Restart { keeper, found } => {
                self.restarts += 1;
                self.keepers[keeper].restart(scope, found)?;
            }
            Step::PowerCut { torn } => {
                self.restarts += 1;
                self.cut_the_power(scope, torn)?;
            }
            Step::BadDisk { keeper, found } => {
                self.bad_disks += 1;
                self.keepers[keeper].restart(scope, found)?;
            }
            Step::GoBack { swaps } => {
                (self.index, self.has_gone_back) = (std::mem::take(&mut self.earlier)[swaps], true);
                match scope.store {
                    Store::Restored => self.servers.iter_mut().for_each(Server::die),
                    Store::RestoredInAPowerCut => self.cut_the_power(scope, 0)?,
                    Store::Sound | Store::GoesBack => {}
                }
            }
        }
        if self.index != before && !self.earlier.is_empty() {
            self.earlier.push(before);
        }
        for server in 0..self.servers.len() {
            self.serve(scope, server);
            let it = &mut self.servers[server];
            let can_only_lose = it.phase == Phase::Read
                && it.index != self.index
                && self.earlier.is_empty()
                && scope.keeps(Rule::NothingIsServedBeforeTheFirstSwap);
            if can_only_lose || it.phase == Phase::Serving && is_last(scope, server) {
                it.die();
            }
        }
        Some(())
    }

    fn cut_the_power(&mut self, scope: &Scope, torn: u8) -> Option<()> {
        self.servers.iter_mut().for_each(Server::die);
        let keepers = self.keepers[..scope.keepers.into()].iter_mut();
        (0..).zip(keepers).try_for_each(|(number, keeper)| {
            keeper.restart(scope, if torn >> number & 1 == 1 { Found::Torn } else { Found::Whole })
        })
    }

    /// A server that hears of a later state reads the index again or stops, and is then as one that starts later.
    fn ask(&mut self, scope: &Scope, server: usize, number: usize) -> Option<()> {
        let (it, keeper) = (&mut self.servers[server], &self.keepers[number]);
        let Keeper { identity, standing, stamp, .. } = *keeper;
        let agrees = it.index.stamp.follows(stamp) || !scope.keeps(Rule::KeepersVouchForTheStore);
        (agrees && it.known[number].is_none_or(|known| known.identity != identity)).then_some(())?;
        it.known[number] = Some(Known { identity, standing, is_fresh: false, noted: 0 });
        Some(())
    }

    fn seal(&mut self, scope: &Scope, server: usize, number: usize) -> Option<()> {
        let (it, keeper) = (&mut self.servers[server], &mut self.keepers[number]);
        let (named, stamp) =
            (it.index.members[number].filter(|_| it.is_vouched_for(scope, 0))?, it.index.stamp);
        keeper.sealed_term = keeper.sealed_term.max(stamp.term);
        if stamp.follows(keeper.stamp) || !scope.keeps(Rule::SealsReturnTheNote) {
            let has_records = keeper.stamp.term == stamp.term && keeper.stamp.end <= stamp.end;
            it.sealed[number] = Some(Sealed {
                has_its_life: keeper.identity == named,
                has_its_disk: keeper.identity.disk == named.disk,
                end: if has_records { keeper.end } else { 0 },
            });
        }
        Some(())
    }

    fn first_swap(&mut self, scope: &Scope, server: usize, members: u8) -> Option<()> {
        let members = self.name(scope, server, members)?;
        let it = &mut self.servers[server];
        let is_vouched_for = it.is_vouched_for(scope, it.swap_to_note(scope).unwrap_or(0));
        let end = it.closes_at(scope).filter(|_| is_vouched_for)?;
        let Index { stamp, mut records, .. } = it.index;
        records[stamp.end.into()..end.into()].fill(stamp.term);
        let stamp =
            Stamp { term: it.term, first_swap: stamp.swaps + 1, swaps: stamp.swaps + 1, end };
        if self.index != it.index {
            (!scope.keeps(Rule::NothingIsServedBeforeTheFirstSwap)).then_some(())?;
            it.replayed = Some(records);
            self.has_taken_back |=
                self.answered.iter().zip(records).any(|(its, ours)| ![0, ours].contains(its));
            return Some(());
        }
        self.index = Index { stamp, members, records, ..it.index };
        (it.phase, it.index, it.sealed) = (Phase::Swapped, self.index, Default::default());
        it.known.iter_mut().flatten().for_each(|known| known.is_fresh = true);
        it.begin_segment();
        Some(())
    }

    /// A swap that would be lost is no step.
    fn swap(&mut self, server: usize, mut index: Index, end: u8) -> Option<()> {
        let it = Some(&mut self.servers[server]).filter(|it| it.index == self.index)?;
        index.records[index.stamp.end.into()..end.into()].fill(it.term);
        index.stamp = Stamp { swaps: index.stamp.swaps + 1, end, ..index.stamp };
        index.trimmed_below = it.checkpoint;
        (self.index, it.index, self.swaps) = (index, index, self.swaps + 1);
        it.known.iter_mut().flatten().for_each(|known| known.is_fresh = true);
        Some(())
    }

    /// With a sound store nobody asks, and a segment names the lives that its members have.
    fn name(&self, scope: &Scope, server: usize, members: u8) -> Option<Members> {
        let (it, mut named) = (&self.servers[server], Members::default());
        (members & !it.index.keepers == 0).then_some(())?;
        for number in (0..KEEPERS_MAX).filter(|it| members >> it & 1 == 1) {
            named[number] = match scope.needs_vouching() {
                true => Some(it.known[number]?.identity),
                false => Some(self.keepers[number].identity),
            };
        }
        Some(named)
    }

    fn note(&mut self, scope: &Scope, server: usize, number: usize) -> Option<()> {
        let (it, keeper) = (&mut self.servers[server], &mut self.keepers[number]);
        let known = it.known[number].as_mut().filter(|known| known.identity == keeper.identity);
        let is_fresh =
            |known: &&mut Known| known.is_fresh || !scope.keeps(Rule::CatchingUpTakesAFreshLook);
        let catches_up = it.phase == Phase::Serving && known.as_ref().is_some_and(is_fresh);
        keeper.note(scope, it.index.stamp, catches_up)?;
        if let Some(known) = known {
            known.noted = it.index.stamp.swaps;
        }
        Some(())
    }

    /// A server begins to serve, and answers, as early as it may.
    fn serve(&mut self, scope: &Scope, server: usize) {
        let it = &mut self.servers[server];
        if it.phase == Phase::Swapped && it.is_vouched_for(scope, it.index.stamp.swaps) {
            (it.phase, it.replayed) = (Phase::Serving, Some(it.index.records));
            self.has_taken_back |= self
                .answered
                .iter()
                .zip(it.index.records)
                .any(|(its, ours)| ![0, ours].contains(its));
        }
        let it = &self.servers[server];
        if it.phase != Phase::Serving {
            return;
        }
        let inherited = it.replayed.iter().flatten().filter(|it| **it != 0).count();
        for position in inherited..it.committed(scope).into() {
            let mut later = self.servers[server + 1..].iter().filter_map(|it| it.replayed);
            self.has_taken_back |= later.any(|replayed| replayed[position] != it.term);
            self.answered[position] = it.term;
        }
    }

    pub(super) fn has_all_answered_records(&self) -> bool {
        let is_kept = |(position, term): (u8, u8)| {
            let has_it =
                |it: &Keeper| it.stamp.term == term && (it.stamp.end..it.end).contains(&position);
            term == 0
                || self.index.records[usize::from(position)] == term
                || self.keepers.iter().any(has_it)
        };
        self.has_gone_back || (0..).zip(self.answered).all(is_kept)
    }

    pub(super) fn is_whole(&self) -> bool {
        self.has_gone_back
            || (self.index.trimmed_below..=self.index.stamp.end).contains(&self.checkpoint)
    }
}
