//! Which links are lent to the [socket threads](super::sockets).
//!
//! A request that crosses threads costs the shard less, and its client more. So only a **crowd** is lent:
//! the links of a credential of which very many are talking. A flood therefore never stands between
//! another credential's few links and the shard. Nor is one of a few **regulars** lent, which make one
//! request after another and would feel each delay.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::Tick;
use baton_shard::LinkId;

const PERIOD: Duration = Duration::from_millis(100);
/// So many links that talk in one period make a crowd.
const CROWD: u32 = 128;
/// A link that is heard so often in one period is a regular, if there is room for one.
const REGULAR: u32 = 32;
const REGULARS_MAX: usize = 2;
/// How long each of these findings stands.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Crowds {
    period_ends: Tick,
    by_credential: BTreeMap<u64, Party>,
    regulars: Vec<(LinkId, Tick)>,
}

#[derive(Default)]
struct Party {
    talking: u32,
    crowd_until: Tick,
    barred_until: Tick,
}

/// How often one link has been heard in the period that ends then.
#[derive(Default)]
pub struct Talk(u32, Tick);

impl Crowds {
    pub fn hear(&mut self, now: Tick, (link, credential): (LinkId, u64), talk: &mut Talk) {
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.by_credential.retain(|_, it| now < it.crowd_until.max(it.barred_until));
            self.by_credential.values_mut().for_each(|it| it.talking = 0);
            self.regulars.retain(|(_, until)| now < *until);
        }
        if talk.1 != self.period_ends {
            *talk = Talk(0, self.period_ends);
            let party = self.by_credential.entry(credential).or_default();
            party.talking += 1;
            if party.talking >= CROWD && now >= party.barred_until {
                party.crowd_until = now + MEMORY;
            }
        }
        talk.0 += 1;
        if talk.0 == REGULAR {
            self.regulars.retain(|(it, _)| *it != link);
            self.regulars
                .extend((self.regulars.len() < REGULARS_MAX).then_some((link, now + MEMORY)));
        }
    }

    pub fn has(&self, now: Tick, (link, credential): (LinkId, u64)) -> bool {
        self.by_credential.get(&credential).is_some_and(|it| now < it.crowd_until)
            && self.regulars.iter().all(|(it, _)| *it != link)
    }

    /// The credential has run out of room, so it is no crowd for a while. Returns whether that is news.
    pub fn bar(&mut self, now: Tick, credential: u64) -> bool {
        let party = self.by_credential.entry(credential).or_default();
        party.crowd_until = Tick(0);
        std::mem::replace(&mut party.barred_until, now + MEMORY) <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowd_is_lent_and_neither_its_regulars_nor_one_that_has_no_room() {
        let (mut crowds, now) = (Crowds::default(), Tick(1));
        let (member, regular, other) = ((LinkId(0), 7), (LinkId(1), 7), (LinkId(1000), 8));
        for link in 0..CROWD {
            assert!(!crowds.has(now, member));
            crowds.hear(now, (LinkId(link.into()), 7), &mut Talk::default());
        }
        let mut talk = Talk::default();
        (0..REGULAR).for_each(|_| crowds.hear(now, regular, &mut talk));
        crowds.hear(now, other, &mut Talk::default());
        assert_eq!([member, regular, other].map(|it| crowds.has(now, it)), [true, false, false]);
        assert!(!crowds.has(now + MEMORY, member));
        assert!(crowds.bar(now, 7) && !crowds.bar(now, 7) && !crowds.has(now, member));
    }
}
