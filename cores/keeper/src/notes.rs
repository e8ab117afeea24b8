//! What one caller knows of the keepers, for one subject: who answers, who vouches, and who has noted what.
//!
//! Nothing is answered before most keepers have noted the state of the store that it rests on. So whoever hears
//! from most keepers learns of that state, provided that none of them has forgotten. A keeper that has restarted
//! may have, and cannot know. It counts again once a caller that has been vouched for has **caught it up**.
//! Until most have, as after a power cut, so many must be heard that two of them have the note, of which one may
//! then be wrong. That takes all of three or four, and four of five.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use baton_protocol::Tick;
use baton_protocol::sabotage::{Defence, is_off};
use serde::{Deserialize, Serialize};

use crate::message::{
    Call, Caller, DiskId, FromKeeper, KeeperName, Life, Refusal, Reply, Standing, ToKeeper,
};
use crate::stamp::Stamp;

/// A keeper is **away** once a call has been repeated this often in vain. This counts calls and not time,
/// so that a caller that has been paused does not take its own pause for the keepers' silence.
const REPEATS_UNTIL_AWAY: u32 = 4;
/// A keeper's pace is the mean of about so many notes, so that one slow sync does not make it a slow keeper.
const PACE_NOTES: u32 = 16;

/// Why the keepers do not vouch yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    pub silent: Vec<KeeperName>,
    /// These have not caught up since they started.
    pub restarted: Vec<KeeperName>,
    pub empty: Vec<KeeperName>,
    pub of_another_file_system: Vec<KeeperName>,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "too few keepers vouch for the store")?;
        for (what, names) in [
            ("no answer from", &self.silent),
            ("not caught up since a restart:", &self.restarted),
            ("an empty disk at", &self.empty),
            ("another file system at", &self.of_another_file_system),
        ] {
            if !names.is_empty() {
                write!(f, "; {what} {}", Vec::from_iter(names.iter().map(|it| &*it.0)).join(", "))?;
            }
        }
        Ok(())
    }
}

/// Numbers the caller's reads and swaps of the subject, by when they began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Look(u64);

/// A state that the store had, and the look that showed it.
#[derive(Clone, Copy)]
pub(crate) struct Seen {
    pub stamp: Stamp,
    pub look: Look,
}

/// How a state of the store compares with the stamps that keepers have told of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    Agrees,
    /// A keeper knows better, but perhaps of a swap that came after the look.
    LookAgain,
    WentBack,
}

/// One life of a keeper.
pub(crate) struct Known {
    pub life: Life,
    pub disk: DiskId,
    standing: Standing,
    /// The last look that had begun when this life was first heard of.
    since: Look,
    noted: Option<Stamp>,
}

impl Known {
    /// No lesser rise counts, since the caller's own note may be what has made an empty disk less empty.
    fn learn(&mut self, standing: Standing) {
        if standing == Standing::Current {
            self.standing = standing;
        }
    }
}

#[derive(Default)]
struct Peer {
    known: Option<Known>,
    is_foreign: bool,
    /// The furthest stamp that it has told of, and the last look that had begun by then.
    told: Option<Seen>,
    awaited: Option<Awaited>,
    /// How long its notes have lately taken. Spares take notes too, so members can be compared with them.
    pace: Duration,
}

struct Awaited {
    call: Call,
    /// When it last answered or was first called, and when it was last called.
    silent_since: Tick,
    sent: Tick,
    repeats: u32,
}

impl Peer {
    fn is_away(&self) -> bool {
        self.awaited.as_ref().is_some_and(|it| it.repeats >= REPEATS_UNTIL_AWAY)
    }

    fn is_late(&self, now: Tick, late: Duration) -> bool {
        self.awaited.as_ref().is_some_and(|it| now - it.silent_since >= late)
    }

    fn noted(&self) -> Option<Stamp> {
        self.known.as_ref()?.noted
    }
}

pub(crate) struct Notes {
    caller: Caller,
    late: Duration,
    repeat: Duration,
    peers: BTreeMap<KeeperName, Peer>,
    looks: Look,
    /// What all keepers are to note.
    latest: Option<Seen>,
    /// Whether the keepers have vouched for `latest`, or for a state that it has come of.
    pub may_catch_up: bool,
    ask_again_at: Tick,
    outbox: Vec<(KeeperName, ToKeeper)>,
}

fn is_most(count: usize, keepers: &[KeeperName]) -> bool {
    2 * count > keepers.len()
}

impl Notes {
    /// A keeper that has been silent for `late` is called only once in each `repeat`.
    pub fn new(caller: Caller, late: Duration, repeat: Duration) -> Notes {
        let (peers, looks, latest, may_catch_up, ask_again_at, outbox) = Default::default();
        Notes { caller, late, repeat, peers, looks, latest, may_catch_up, ask_again_at, outbox }
    }

    pub fn talk_to(&mut self, names: &[KeeperName]) {
        self.peers.retain(|name, _| names.contains(name));
        names.iter().for_each(|name| _ = self.peers.entry(name.clone()).or_default());
    }

    pub fn begin_look(&mut self) -> Look {
        self.looks.0 += 1;
        self.looks
    }

    pub fn publish(&mut self, seen: Seen) {
        self.latest = Some(seen);
    }

    pub fn send(&mut self, to: &KeeperName, call: Call) {
        self.outbox.push((to.clone(), ToKeeper::Call { caller: self.caller.clone(), call }));
    }

    pub fn take_messages(&mut self) -> Vec<(KeeperName, ToKeeper)> {
        std::mem::take(&mut self.outbox)
    }

    /// The keeper may have restarted, so it is asked anew.
    pub fn forget(&mut self, name: &KeeperName) {
        if let Some(peer) = self.peers.get_mut(name) {
            peer.known = None;
        }
    }

    /// Has all keepers note the latest state again, by which those that know of a later one say so.
    pub fn note_again(&mut self) {
        self.peers
            .values_mut()
            .filter_map(|peer| peer.known.as_mut())
            .for_each(|it| it.noted = None);
    }

    /// Takes in what a reply says of notes and lives, and returns it unless it is for somebody else.
    pub fn heard(
        &mut self,
        now: Tick,
        from: &KeeperName,
        message: FromKeeper,
    ) -> Option<(Life, Reply)> {
        let FromKeeper::Reply { caller, life, reply } = message else { return None };
        // Two names that lead to one process must not count as two keepers.
        let has_this_life = |peer: &Peer| peer.known.as_ref().is_some_and(|it| it.life == life);
        let is_a_twin = self.peers.iter().any(|(name, peer)| has_this_life(peer) && name != from);
        let peer = self.peers.get_mut(from).filter(|_| caller == self.caller && !is_a_twin)?;
        peer.known.take_if(|known| known.life != life);
        peer.is_foreign = matches!(reply, Reply::Refused(Refusal::OtherFileSystem(_)));
        let told = match &reply {
            &Reply::Known { disk, standing, stamp } => {
                let since = self.looks;
                let known = Known { life, disk, standing, since, noted: None };
                peer.known.get_or_insert(known).learn(standing);
                peer.awaited.take_if(|it| it.call == Call::Ask);
                Some(stamp)
            }
            &Reply::Noted { standing, stamp } => {
                if let Some(known) = &mut peer.known {
                    known.noted = known.noted.filter(|it| it.swaps > stamp.swaps).or(Some(stamp));
                    known.learn(standing);
                }
                if let Some(awaited) = &mut peer.awaited {
                    let took = (now - awaited.silent_since).min(self.late);
                    peer.pace = (peer.pace * (PACE_NOTES - 1) + took) / PACE_NOTES;
                    (awaited.silent_since, awaited.repeats) = (now, 0);
                }
                Some(stamp)
            }
            Reply::Contradicted { stamp } => Some(*stamp),
            Reply::Records(records) => Some(records.stamp),
            Reply::Synced { .. } | Reply::Refused(_) => None,
        };
        if let Some(stamp) = told.filter(|new| peer.told.is_none_or(|it| !it.stamp.follows(*new))) {
            peer.told = Some(Seen { stamp, look: self.looks });
        }
        if peer.is_foreign {
            peer.known = None;
        }
        Some((life, reply))
    }

    /// Asks the keepers that are not known, and sends the others what they have yet to note.
    pub fn poll(&mut self, now: Tick) -> Option<Tick> {
        let ask_again_at = self.ask_again(now);
        for (name, peer) in &mut self.peers {
            let wanted = match (&peer.known, self.latest) {
                (None, _) => Some(Call::Ask),
                (Some(_), None) => None,
                (Some(known), Some(Seen { stamp, look })) => {
                    let is_fresh = look > known.since || is_off(Defence::CatchingUpTakesAFreshLook);
                    let may = self.may_catch_up && is_fresh && known.standing < Standing::Current;
                    let is_noted = known.noted.is_some_and(|it| it.follows(stamp));
                    (may || !is_noted)
                        .then_some(Call::Note { stamp, catches_up: may.then_some(known.life) })
                }
            };
            let Some(call) = wanted else {
                peer.awaited = None;
                continue;
            };
            let is_late = peer.is_late(now, self.late);
            match &mut peer.awaited {
                None => {
                    peer.awaited = Some(Awaited {
                        call: call.clone(),
                        silent_since: now,
                        sent: now,
                        repeats: 0,
                    })
                }
                Some(it) if now - it.sent >= self.repeat => {
                    (it.call, it.sent, it.repeats) =
                        (call.clone(), now, it.repeats.saturating_add(1));
                }
                Some(it) if it.call != call && !is_late => (it.call, it.sent) = (call.clone(), now),
                Some(_) => continue,
            }
            self.outbox.push((name.clone(), ToKeeper::Call { caller: self.caller.clone(), call }));
        }
        let awaited = self.peers.values().filter_map(|peer| peer.awaited.as_ref());
        awaited.map(|it| it.sent + self.repeat).chain(ask_again_at).min()
    }

    /// A caller that waits to be vouched for must learn that an operator has founded a keeper.
    fn ask_again(&mut self, now: Tick) -> Option<Tick> {
        if self.may_catch_up {
            return None;
        }
        if self.ask_again_at <= now {
            self.ask_again_at = now + self.repeat;
            let is_behind =
                |peer: &Peer| peer.known.as_ref().is_some_and(|it| it.standing < Standing::Current);
            let behind = self.peers.iter().filter(|(_, peer)| is_behind(peer));
            for name in Vec::from_iter(behind.map(|(name, _)| name.clone())) {
                self.send(&name, Call::Ask);
            }
        }
        Some(self.ask_again_at)
    }

    pub fn has_told_of(&self, stamp: Stamp) -> bool {
        self.peers.values().any(|peer| peer.told.is_some_and(|it| it.stamp == stamp))
    }

    pub fn most_swaps_told(&self) -> u64 {
        self.peers.values().filter_map(|it| Some(it.told?.stamp.swaps)).max().unwrap_or_default()
    }

    pub fn compare(&self, seen: Seen) -> Comparison {
        let told = self.peers.values().filter_map(|peer| peer.told);
        match told.filter(|told| !seen.stamp.follows(told.stamp)).map(|told| told.look).min() {
            _ if is_off(Defence::KeepersVouchForTheStore) => Comparison::Agrees,
            None => Comparison::Agrees,
            Some(look) if look < seen.look => Comparison::WentBack,
            Some(_) => Comparison::LookAgain,
        }
    }

    fn each<'a>(&'a self, keepers: &'a [KeeperName]) -> impl Iterator<Item = &'a Peer> + Clone {
        keepers.iter().filter_map(|name| self.peers.get(name))
    }

    /// Whether one of those that have answered must know of every state that most keepers have noted.
    /// `is_new` says that the store has no such object.
    pub fn have_enough_answered(&self, keepers: &[KeeperName], is_new: bool) -> bool {
        let least = if is_new { Standing::Joined } else { Standing::Restarted };
        self.are_enough(keepers, least, |_| true)
    }

    /// The same of those that have also noted this state, and so refuse any that does not follow it.
    pub fn have_enough_noted(&self, keepers: &[KeeperName], stamp: Stamp) -> bool {
        let least = if stamp.swaps <= 1 { Standing::Joined } else { Standing::Restarted };
        self.are_enough(keepers, least, |it| it.noted.is_some_and(|it| it.follows(stamp)))
    }

    fn are_enough(
        &self,
        keepers: &[KeeperName],
        least: Standing,
        counts: impl Fn(&Known) -> bool,
    ) -> bool {
        let known =
            || self.each(keepers).filter_map(|it| it.known.as_ref()).filter(|it| counts(it));
        let are_most = |least| is_most(known().filter(|it| it.standing >= least).count(), keepers);
        let least = if is_off(Defence::EmptyDisksDoNotVouch) { Standing::Empty } else { least };
        // Only half of an even set need have noted the first swap of the next set.
        let have_two = known().count() >= keepers.len().min(keepers.len() / 2 + 2)
            || is_off(Defence::RestartedKeepersDoNotVouch);
        are_most(Standing::Current) || have_two && are_most(least)
    }

    /// The latest stamp that these keepers have told of, once all have answered and at most one lacks its disk.
    pub fn latest_of_all(&self, keepers: &[KeeperName], is_new: bool) -> Option<Stamp> {
        let known = self.each(keepers).filter_map(|it| it.known.as_ref());
        let least = if is_new { Standing::Joined } else { Standing::Restarted };
        let with_disks = known.clone().filter(|it| it.standing >= least).count();
        let are_enough = known.count() == keepers.len()
            && with_disks + 1 >= keepers.len()
            && is_most(with_disks, keepers);
        let told = self.each(keepers).filter_map(|it| Some(it.told?.stamp));
        told.max_by_key(|it| it.swaps).filter(|_| are_enough)
    }

    pub fn are_most_foreign(&self, keepers: &[KeeperName]) -> bool {
        is_most(self.each(keepers).filter(|it| it.is_foreign).count(), keepers)
    }

    pub fn noted_by_most(&self, keepers: &[KeeperName]) -> Option<Stamp> {
        let noted = self.each(keepers).filter_map(Peer::noted);
        let have_most = |stamp: &Stamp| {
            is_most(noted.clone().filter(|it| it.swaps >= stamp.swaps).count(), keepers)
        };
        noted.clone().filter(have_most).max_by_key(|it| it.swaps)
    }

    /// Whether most keepers are away, and all the others have noted this state.
    pub fn is_noted_by_the_few_left(&self, keepers: &[KeeperName], stamp: Stamp) -> bool {
        let mut left = self.each(keepers).filter(|it| !it.is_away());
        !is_most(left.clone().count(), keepers) && left.all(|it| it.noted() == Some(stamp))
    }

    pub fn are_most_here(&self, keepers: &[KeeperName]) -> bool {
        is_most(
            self.each(keepers).filter(|it| it.known.is_some() && !it.is_away()).count(),
            keepers,
        )
    }

    pub fn away(&self) -> Vec<KeeperName> {
        self.peers.iter().filter(|(_, peer)| peer.is_away()).map(|(name, _)| name.clone()).collect()
    }

    /// The keeper's present life, if it answers in time.
    pub fn prompt(&self, now: Tick, name: &KeeperName) -> Option<&Known> {
        self.peers.get(name).filter(|peer| !peer.is_late(now, self.late))?.known.as_ref()
    }

    /// The last swap that the keeper is known to have noted in this life.
    pub fn swaps_noted(&self, name: &KeeperName, life: Life) -> u64 {
        let known = self.peers.get(name).and_then(|peer| peer.known.as_ref());
        known.filter(|it| it.life == life).and_then(|it| it.noted).map_or(0, |it| it.swaps)
    }

    /// Whether it has answered, and its link has not broken since.
    pub fn is_in_touch(&self, name: &KeeperName) -> bool {
        self.peers.get(name).is_some_and(|peer| peer.known.is_some())
    }

    pub fn pace(&self, name: &KeeperName) -> Duration {
        self.peers.get(name).map_or(Duration::ZERO, |peer| peer.pace)
    }

    /// Whether some keeper can catch up only by a look that has not begun.
    pub fn wants_a_look(&self) -> bool {
        let mut known = self.peers.values().filter_map(|peer| peer.known.as_ref());
        self.may_catch_up
            && known.any(|it| it.standing < Standing::Current && it.since == self.looks)
    }

    pub fn doubt(&self, keepers: &[KeeperName]) -> Doubt {
        let mut doubt = Doubt::default();
        for (name, peer) in self.peers.iter().filter(|(name, _)| keepers.contains(name)) {
            let list = match peer.known.as_ref().map(|it| it.standing) {
                _ if peer.is_foreign => &mut doubt.of_another_file_system,
                _ if peer.is_away() => &mut doubt.silent,
                None => &mut doubt.silent,
                Some(Standing::Empty | Standing::Joined) => &mut doubt.empty,
                Some(Standing::Restarted) => &mut doubt.restarted,
                Some(Standing::Current) => continue,
            };
            list.push(name.clone());
        }
        doubt
    }
}
