//! One start of the shard: what it knows of the index and the keepers, and what it concludes.

use super::keeper::{Identity, Stamp, Standing};
use super::{Design, Rule, Scope};

pub const KEEPERS_MAX: usize = 5;
pub const RECORDS_MAX: usize = 3;

/// For each position the term of its record, or zero.
pub type Records = [u8; RECORDS_MAX];
pub type Members = [Option<Identity>; KEEPERS_MAX];

/// One that is missing has no swaps.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Index {
    pub stamp: Stamp,
    /// A bit for each keeper that vouches.
    pub keepers: u8,
    pub members: Members,
    pub records: Records,
    pub trimmed_below: u8,
}

impl Index {
    pub fn is_open(&self) -> bool {
        self.members.iter().any(Option::is_some)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    /// It has won the claim.
    #[default]
    Claimed,
    Read,
    Swapped,
    Serving,
    Dead,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Known {
    pub identity: Identity,
    pub standing: Standing,
    /// A swap has been won since this life was heard of.
    pub is_fresh: bool,
    pub noted: u8,
}

/// A member's reply to a seal.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Sealed {
    pub has_its_life: bool,
    pub has_its_disk: bool,
    pub end: u8,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Server {
    pub term: u8,
    pub phase: Phase,
    /// As it last read or wrote it, which stands for its version.
    pub index: Index,
    pub known: [Option<Known>; KEEPERS_MAX],
    pub sealed: [Option<Sealed>; KEEPERS_MAX],
    pub synced: [u8; KEEPERS_MAX],
    /// The swap that opened the segment.
    pub opened: u8,
    pub next: u8,
    pub checkpoint: u8,
    /// What it began to serve with.
    pub replayed: Option<Records>,
}

impl Server {
    pub fn die(&mut self) {
        *self = Server {
            term: self.term,
            phase: Phase::Dead,
            replayed: self.replayed,
            ..Server::default()
        };
    }

    /// The last swap has closed any earlier segment.
    pub fn begin_segment(&mut self) {
        let Stamp { swaps, end, .. } = self.index.stamp;
        (self.opened, self.next, self.synced) = (swaps, end, [0; KEEPERS_MAX]);
    }

    fn are_most(&self, keepers: u8, count: impl Fn(&Known) -> bool) -> bool {
        2 * self.count(keepers, count) > keepers.count_ones()
    }

    fn count(&self, keepers: u8, count: impl Fn(&Known) -> bool) -> u32 {
        let of_the_set =
            self.known.iter().enumerate().filter(|(number, _)| keepers >> number & 1 == 1);
        of_the_set.filter(|(_, known)| known.as_ref().is_some_and(&count)).count() as u32
    }

    /// Whether enough of the keepers that have noted this swap vouch. All have noted swap zero.
    pub fn is_vouched_for(&self, scope: &Scope, swap: u8) -> bool {
        let keepers = self.index.keepers;
        let are_most =
            |least| self.are_most(keepers, |it| it.noted >= swap && it.standing >= least);
        let needed = match scope.keeps(Rule::HalfOfAnEvenSetMayHaveNoted) {
            true => keepers.count_ones() / 2 + 2,
            false => keepers.count_ones().div_ceil(2) + 1,
        };
        let have_two = self.count(keepers, |it| it.noted >= swap) >= needed;
        let least = if scope.keeps(Rule::EmptyDisksDoNotVouch) {
            Standing::Restarted
        } else {
            Standing::Empty
        };
        let has_found_no_index = self.index.stamp.first_swap <= 1 && self.index.stamp.term != 1;
        !scope.needs_vouching()
            || !scope.keeps(Rule::KeepersVouchForTheStore)
            || has_found_no_index && !scope.keeps(Rule::AMissingIndexIsNoConsent)
            || are_most(Standing::Current)
            || (have_two || !scope.keeps(Rule::RestartedKeepersDoNotVouch)) && are_most(least)
    }

    /// The swap that keepers must note before it builds on the index that it has read. The first owner's is noted.
    pub fn swap_to_note(&self, scope: &Scope) -> Option<u8> {
        let Stamp { term, first_swap, swaps, .. } = self.index.stamp;
        let is_needed = scope.needs_vouching() && scope.keeps(Rule::SuccessorsNoteAFirstSwap);
        (is_needed && term > 1 && swaps == first_swap).then_some(swaps)
    }

    pub fn is_noted(&self, scope: &Scope, keepers: u8, swap: u8) -> bool {
        !scope.needs_vouching() || self.are_most(keepers, |it| it.noted >= swap)
    }

    /// Where the segment that it has read ends, if enough members have replied.
    pub fn closes_at(&self, scope: &Scope) -> Option<u8> {
        let drained = self.index.stamp.end;
        if !self.index.is_open() || !scope.keeps(Rule::SuccessorsClose) {
            return Some(drained);
        }
        let replies = || self.sealed.iter().flatten();
        let lives = replies().filter(|it| it.has_its_life).count();
        let disks =
            replies().filter(|it| it.has_its_disk || !scope.keeps(Rule::SegmentsNameDisks)).count();
        let are_enough = match scope.design {
            Design::AllOfThree if !scope.keeps(Rule::OneRestartedMemberCannotClose) => disks >= 1,
            Design::AllOfThree => lives >= 1 || disks >= 2,
            Design::TwoOfThree => disks >= 2 || replies().count() == 3,
            Design::TwoOfThreeWithoutTimer => lives >= 2 || disks >= 2 && replies().count() == 3,
        };
        let ends = replies().map(|it| it.end.max(drained));
        if scope.keeps(Rule::ClosingTakesAllThatItIsShown) { ends.max() } else { ends.min() }
            .filter(|_| are_enough)
    }

    /// It answers for its records below this position.
    pub fn committed(&self, scope: &Scope) -> u8 {
        let Index { stamp, keepers, members, .. } = self.index;
        let may_rest_on =
            |swap| self.is_noted(scope, keepers, swap) || !scope.keeps(Rule::AnswersWaitForNotes);
        let copies = |end: &u8| {
            (0..KEEPERS_MAX).filter(|it| members[*it].is_some() && self.synced[*it] >= *end).count()
        };
        let needed = if scope.design == Design::AllOfThree { 3 } else { 2 };
        let on_members =
            (1..=self.next).rfind(|end| copies(end) >= needed).filter(|_| may_rest_on(self.opened));
        on_members.max(may_rest_on(stamp.swaps).then_some(stamp.end)).unwrap_or(0)
    }
}
