//! Tells the snapshots that mirrors take from those of people.
//!
//! A mirror calls its own `mirror-ID-NUMBER`. The number ends with a **mark**: six digits for the mirror's place, and
//! six that are a hash of all the rest. So no name that a person makes up passes for one, and the volume itself says
//! which mirror is to be expected at a place.

use baton_protocol::Name;

use crate::format::{Head, Kept, Taken, hash};

const PREFIX: &str = "mirror-";
const DIGITS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// Of the mirror that has taken the snapshot.
    pub id: u32,
    place: u64,
}

fn digits(text: &str) -> u64 {
    let sum = u64::from_le_bytes(*hash(text.as_bytes()).first_chunk().expect("it is longer"));
    sum % 10u64.pow(DIGITS as u32)
}

fn id_and_number(name: &Name) -> Option<(u32, &str)> {
    let rest = str::from_utf8(name.as_bytes()).ok()?.strip_prefix(PREFIX)?;
    let (id, number) = rest.split_once('-').filter(|it| it.0.len() == 8)?;
    Some((u32::from_str_radix(id, 16).ok()?, number))
}

/// The mirror of release 0.3.0 that may have taken this snapshot. Those made no marks, so a person may have too.
pub fn unmarked_taker(name: &Name) -> Option<u32> {
    let (id, number) = id_and_number(name).filter(|_| Mark::of(name).is_none())?;
    // People write dates, which one id in 100,000 looks like.
    let is_date = format!("{id:08x}").parse().is_ok_and(|it: u32| {
        it / 1_000_000 == 20 && matches!((it / 100 % 100, it % 100), (1..=12, 1..=31))
    });
    (!is_date && !number.starts_with('0') && number.parse::<u64>().is_ok()).then_some(id)
}

impl Mark {
    pub fn new(id: u32, place: &str) -> Mark {
        Mark { id, place: digits(place) }
    }

    pub fn of(name: &Name) -> Option<Mark> {
        let (id, number) = id_and_number(name)?;
        let (batch, rest) = number.split_at_checked(number.len().checked_sub(2 * DIGITS)?)?;
        let mark = Mark { id, place: rest.get(..DIGITS)?.parse().ok()? };
        (mark.name(batch.parse().ok()?) == *name).then_some(mark)
    }

    pub fn is_for(self, place: &str) -> bool {
        self.place == digits(place)
    }

    pub(crate) fn name(self, batch: u64) -> Name {
        let start = format!("{PREFIX}{:08x}-{batch}{:0DIGITS$}", self.id, self.place);
        Name::new(format!("{start}{:0DIGITS$}", digits(&start))).expect("it is plain")
    }
}

/// Which snapshots of the volume one run may delete.
pub struct Own {
    pub mark: Mark,
    /// Those that the mirror took at another place before it was moved, or under release 0.3.0, which made no marks.
    earlier: Vec<Taken>,
}

impl Own {
    pub fn new(head: &Head, place: &str, source: &[Taken]) -> Own {
        let mut marks = head.snapshots.iter().filter_map(|it| Mark::of(&it.taken.name));
        let (mut earlier, mut has_marks) = (Vec::new(), marks.any(|it| it.id == head.id));
        for it in source {
            let Some((_, number)) = id_and_number(&it.name).filter(|it| it.0 == head.id) else {
                continue;
            };
            let is_own = if let Some(mark) = Mark::of(&it.name) {
                has_marks = true;
                // It may be a copy of the mirror, whose original needs what it has yet to mend.
                let is_base = head.tip().is_some_and(|tip| tip.taken == *it && tip.is_whole());
                let is_begun = head.unfinished.as_ref().is_some_and(|begun| begun.taken == *it);
                !mark.is_for(place) && (is_base || is_begun && !head.has(it))
            } else {
                !has_marks && number.parse().is_ok_and(|batch: u64| batch <= head.batch)
            };
            earlier.extend((is_own || head.notes.inherited.contains(it)).then(|| it.clone()));
        }
        Own { mark: Mark::new(head.id, place), earlier }
    }

    /// Once the head has a snapshot with this mark, nothing else in it tells the earlier ones from those of others.
    pub fn note_in(&self, head: &mut Head) {
        let is_marked = |it: &Kept| Mark::of(&it.taken.name) == Some(self.mark);
        if !head.notes.inherited.is_empty() || head.snapshots.iter().rev().any(is_marked) {
            head.notes.inherited = self.earlier.clone();
        }
    }

    /// The source has deleted it.
    pub fn forget(&mut self, snapshot: &Taken) {
        self.earlier.retain(|it| it != snapshot);
    }

    pub fn has(&self, snapshot: &Taken) -> bool {
        Mark::of(&snapshot.name) == Some(self.mark) || self.earlier.contains(snapshot)
    }

    pub fn is_another_mirrors(&self, snapshot: &Taken) -> bool {
        Mark::of(&snapshot.name).is_some() && !self.has(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn l3313_only_a_name_that_a_mirror_has_made_has_a_mark() {
        let mark = Mark::new(0x2027_0110, "/vault");
        assert_eq!(Mark::of(&mark.name(17)), Some(mark));
        assert!(mark.is_for("/vault") && !mark.is_for("/vault2"));
        let longer = format!("{}0", mark.name(17));
        for name in ["mirror-20270110-1530", "mirror-20270110-20270110153000", "mirror-", &longer] {
            assert_eq!(Mark::of(&Name::new(name).unwrap()), None, "{name}");
        }
    }
}
