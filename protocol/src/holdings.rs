//! How credentials share something of which there is only so much, such as memory.
//!
//! A credential may have half at most, and no more than three times what is still free. So any number
//! of them stay within the limit together, and each leaves some for the next.

use std::collections::BTreeMap;

/// What each credential holds, by its serial.
#[derive(Debug, Default)]
pub struct Holdings {
    by_credential: BTreeMap<u64, usize>,
    total: usize,
}

impl Holdings {
    pub fn of(&self, credential: u64) -> usize {
        self.by_credential.get(&credential).copied().unwrap_or(0)
    }

    pub fn total(&self) -> usize {
        self.total
    }

    pub fn has_room(&self, credential: u64, limit: usize) -> bool {
        self.of(credential) < limit.div_ceil(2) && self.has_reserve(credential, limit)
    }

    /// The second rule alone, which gives a lone credential three quarters. One that holds nothing
    /// always passes, so that others cannot shut it out.
    pub fn has_reserve(&self, credential: u64, limit: usize) -> bool {
        let held = self.of(credential);
        held == 0 || held / 3 < limit.saturating_sub(self.total)
    }

    /// The caller has asked whether there is room, or cannot do without.
    pub fn take(&mut self, credential: u64, amount: usize) {
        if amount > 0 {
            *self.by_credential.entry(credential).or_default() += amount;
            self.total += amount;
        }
    }

    pub fn give_back(&mut self, credential: u64, amount: usize) {
        match self.of(credential).checked_sub(amount).expect("it has been taken") {
            0 => self.by_credential.remove(&credential),
            left => self.by_credential.insert(credential, left),
        };
        self.total -= amount;
    }

    /// Gives back all that `part` lists, and empties that.
    pub fn give_back_all(&mut self, part: &mut Holdings) {
        part.total = 0;
        while let Some((credential, amount)) = part.by_credential.pop_first() {
            self.give_back(credential, amount);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_credentials_stay_within_the_limit_together_and_leave_room_for_another() {
        let mut holdings = Holdings::default();
        for credential in 0..4 {
            while holdings.has_room(credential, 1600) {
                holdings.take(credential, 1);
            }
        }
        assert_eq!([0, 1, 2, 3].map(|it| holdings.of(it)), [800, 600, 150, 38]);
        holdings.take(4, 1);
        assert!(holdings.has_room(4, 1600));

        holdings.give_back(0, 800);
        assert!(holdings.has_room(1, 1600));
        assert_eq!(holdings.total(), 789);
    }
}
