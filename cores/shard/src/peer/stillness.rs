//! How long a directory's names must be still before it is listed whole.
//!
//! A listing is soon revoked where frames keep arriving. But readers come right behind an install, and each of
//! their searches would be a request.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A run of at least so many changes is over once it has paused for [`GAPS`] times its longest gap.
const RUN_MIN: u32 = 8;
const GAPS: u32 = 3;
/// After so many names have been granted singly with no change between them, a listing is the cheaper way.
const SINGLE_NAMES_MAX: u32 = 64;
/// So many show what a crowd wants of the directory.
const SAMPLE: u32 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stillness {
    changes: u32,
    longest_gap: Duration,
    is_change_waiting: bool,
    single_names: u32,
}

impl Stillness {
    pub fn name_granted(&mut self) {
        self.single_names = self.single_names.saturating_add(1);
    }

    pub fn change_waits(&mut self) {
        self.is_change_waiting = true;
    }

    /// With no `gap`, the change begins a run.
    pub fn name_changed(&mut self, gap: Option<Duration>) {
        let run = gap.map(|gap| (self.changes.saturating_add(1), self.longest_gap.max(gap)));
        let (changes, longest_gap) = run.unwrap_or((1, Duration::ZERO));
        *self = Stillness { changes, longest_gap, ..Stillness::default() };
    }

    /// Whether a crowd has come for single names since the last of several changes.
    pub fn is_followed_by_a_crowd(&self) -> bool {
        self.changes > 1 && self.single_names >= SAMPLE
    }

    pub fn needed(&self, at_most: Duration) -> Duration {
        if self.is_change_waiting {
            at_most
        } else if self.single_names >= SINGLE_NAMES_MAX {
            Duration::ZERO
        } else if self.changes >= RUN_MIN {
            self.longest_gap.saturating_mul(GAPS).clamp(at_most / 8, at_most)
        } else {
            at_most
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_install_is_listed_sooner_than_a_directory_of_frames() {
        let ms = Duration::from_millis;
        let after = |gaps: &[u64]| {
            let mut stillness = Stillness::default();
            gaps.iter().for_each(|gap| stillness.name_changed(Some(ms(*gap))));
            stillness
        };
        let (mut install, mut frames) = (after(&[5; 50]), after(&[1, 1, 1, 1, 400].repeat(10)));
        assert_eq!([install, frames].map(|it| it.needed(ms(1000))), [ms(125), ms(1000)]);
        install.change_waits();
        (0..64).for_each(|_| frames.name_granted());
        assert_eq!([install, frames].map(|it| it.needed(ms(1000))), [ms(1000), ms(0)]);
    }
}
