//! A keeper, and the stamps that it notes.

use super::{Rule, Scope};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stamp {
    pub term: u8,
    pub first_swap: u8,
    pub swaps: u8,
    pub end: u8,
}

impl Stamp {
    pub fn follows(self, earlier: Stamp) -> bool {
        match self.term == earlier.term {
            true => self.swaps >= earlier.swaps,
            false => self.term > earlier.term && self.first_swap > earlier.swaps,
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Standing {
    #[default]
    Empty,
    Restarted,
    Current,
}

/// What a segment names of a member.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Identity {
    pub life: u8,
    pub disk: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Keeper {
    pub identity: Identity,
    pub standing: Standing,
    pub stamp: Stamp,
    /// It has the records of the stamp's term from the stamp's end to here.
    pub end: u8,
    /// The last of them is being written.
    pub is_writing: bool,
    pub sealed_term: u8,
}

/// How a keeper finds its disk when it starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Found {
    Whole,
    /// Without a record that was being written.
    Torn,
    WithoutItsLastRecord,
    /// As it was founded, which agrees with any store.
    WithoutNotes,
    Empty,
}

impl Keeper {
    pub fn restart(&mut self, scope: &Scope, found: Found) -> Option<()> {
        self.identity.life += 1;
        self.standing = self.standing.min(Standing::Restarted);
        match found {
            Found::Whole => {}
            Found::Torn => self.end -= u8::from(self.is_writing),
            Found::WithoutItsLastRecord => {
                self.end = self.end.checked_sub(1).filter(|it| *it >= self.stamp.end)?
            }
            Found::WithoutNotes => (self.stamp, self.end) = (Stamp::default(), 0),
            Found::Empty => {
                let identity = Identity { disk: self.identity.disk + 1, ..self.identity };
                let standing = if scope.keeps(Rule::OnlyAnOperatorFounds) {
                    Standing::Empty
                } else {
                    Standing::Current
                };
                *self = Keeper { identity, standing, ..Keeper::default() };
            }
        }
        (self.is_writing, self.sealed_term) = (false, 0);
        Some(())
    }

    pub fn note(&mut self, scope: &Scope, stamp: Stamp, catches_up: bool) -> Option<()> {
        if !stamp.follows(self.stamp) && scope.keeps(Rule::KeepersRefuseForks) {
            return None;
        }
        self.end = if stamp.term == self.stamp.term { self.end.max(stamp.end) } else { stamp.end };
        (self.stamp, self.is_writing) = (stamp, false);
        self.standing =
            self.standing.max(if catches_up { Standing::Current } else { Standing::Restarted });
        Some(())
    }

    /// Takes the next of the records that the term has sent to this life.
    pub fn take(&mut self, scope: &Scope, term: u8, life: u8, sent: u8) -> Option<()> {
        let may = self.stamp.term == term
            && self.end < sent
            && !self.is_writing
            && (life == self.identity.life || !scope.keeps(Rule::RecordsNameALife))
            && (self.sealed_term < term || !scope.keeps(Rule::SealsRefuseRecords));
        may.then(|| (self.end, self.is_writing) = (self.end + 1, true))
    }
}
