//! Vouches for an object that is no log, such as the revocations, by a count that each swap of it raises.
//!
//! Whoever acts on such an object, or confirms a change of it, first waits for [`Verdict::Vouched`]:
//!
//! ```text
//! let look = voucher.begin_look();
//! ... read or swap the object ...
//! voucher.looked(look, Stamp::of_count(count, digest));      // a missing one counts zero
//! ... poll, and pass messages, until the verdict is not Waiting ...
//! ```
//!
//! A swap must build on a state that has just been vouched for, or it could hide that the object had gone back.
//! A voucher that lives on and is given each later look also catches restarted keepers up.

use std::time::Duration;

use baton_protocol::Tick;

use crate::message::{Caller, FromKeeper, KeeperName, Subject, ToKeeper};
pub use crate::notes::Look;
use crate::notes::{Comparison, Doubt, Notes, Seen};
use crate::stamp::Stamp;

const REPEAT: Duration = Duration::from_millis(125);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Since the last look began, most keepers have answered that they have its count and know of no higher one.
    Vouched,
    /// There has been no look, or a keeper knows of a count that may have come after it.
    LookAgain,
    Waiting(Doubt),
    /// The object is an older copy.
    WentBack,
    /// Most keepers have been founded for another file system.
    OtherFileSystem,
}

pub struct Voucher {
    notes: Notes,
    keepers: Vec<KeeperName>,
    seen: Option<Seen>,
    /// The highest count that a look has shown, and the last look that had begun by then.
    highest: Option<Seen>,
    looks: Look,
}

impl Voucher {
    /// `nonce` is drawn at random.
    pub fn new(file_system: u64, key: &str, nonce: u64, keepers: Vec<KeeperName>) -> Voucher {
        Voucher::of(Caller { file_system, subject: Subject::Object(key.into()), nonce }, keepers)
    }

    /// Its count is the number of shards. A log has no owner to catch keepers up before it exists, so without
    /// this a new one would need all keepers, once most had ever restarted.
    pub fn of_logs(file_system: u64, nonce: u64, keepers: Vec<KeeperName>) -> Voucher {
        Voucher::of(Caller { file_system, subject: Subject::Logs, nonce }, keepers)
    }

    fn of(caller: Caller, keepers: Vec<KeeperName>) -> Voucher {
        let notes = Notes::new(caller, REPEAT, REPEAT);
        let (seen, highest, looks) = Default::default();
        let mut voucher = Voucher { notes, keepers: Vec::new(), seen, highest, looks };
        voucher.set_keepers(keepers);
        voucher
    }

    /// The set may gain or lose only one keeper at a time, each time after a verdict of `Vouched`.
    pub fn set_keepers(&mut self, mut keepers: Vec<KeeperName>) {
        keepers.sort();
        keepers.dedup();
        self.notes.talk_to(&keepers);
        self.keepers = keepers;
    }

    /// Called before a read or a swap of the object is sent.
    pub fn begin_look(&mut self) -> Look {
        self.notes.note_again();
        self.looks = self.notes.begin_look();
        self.looks
    }

    /// Whether a keeper has restarted, and can catch up only by another look.
    pub fn wants_a_look(&self) -> bool {
        self.notes.wants_a_look()
    }

    pub fn looked(&mut self, look: Look, stamp: Stamp) {
        if self.highest.is_none_or(|it| it.stamp.swaps < stamp.swaps) {
            self.highest = Some(Seen { stamp, look: self.looks });
        }
        if self.seen.is_none_or(|it| it.look < look) {
            self.seen = Some(Seen { stamp, look });
        }
    }

    /// Whether the object has once had this very state, by a keeper's note. Putting that back hides no loss.
    pub fn has_heard_of(&self, stamp: Stamp) -> bool {
        self.notes.has_told_of(stamp)
    }

    /// The highest that a keeper has told of.
    pub fn highest_count(&self) -> u64 {
        self.notes.most_swaps_told()
    }

    pub fn heard(&mut self, now: Tick, from: &KeeperName, message: FromKeeper) {
        self.notes.heard(now, from, message);
    }

    pub fn link_broke(&mut self, keeper: &KeeperName) {
        self.notes.forget(keeper);
    }

    /// Returns when to call it again at the latest.
    pub fn poll(&mut self, now: Tick) -> Option<Tick> {
        if let Some(seen) = self.seen.filter(|it| self.compare(*it) == Comparison::Agrees) {
            self.notes.may_catch_up |=
                self.notes.have_enough_answered(&self.keepers, seen.stamp.swaps == 0);
            if self.notes.may_catch_up {
                self.notes.publish(seen);
            }
        }
        self.notes.poll(now)
    }

    pub fn take_messages(&mut self) -> Vec<(KeeperName, ToKeeper)> {
        self.notes.take_messages()
    }

    pub fn verdict(&self) -> Verdict {
        let Some(seen) = self.seen else { return Verdict::LookAgain };
        let is_noted =
            self.notes.noted_by_most(&self.keepers).is_some_and(|it| it.follows(seen.stamp));
        match self.compare(seen) {
            _ if self.notes.are_most_foreign(&self.keepers) => Verdict::OtherFileSystem,
            Comparison::WentBack => Verdict::WentBack,
            Comparison::LookAgain => Verdict::LookAgain,
            Comparison::Agrees if is_noted => Verdict::Vouched,
            Comparison::Agrees => Verdict::Waiting(self.notes.doubt(&self.keepers)),
        }
    }

    fn compare(&self, seen: Seen) -> Comparison {
        match self.highest.filter(|it| !seen.stamp.follows(it.stamp)) {
            Some(highest) if highest.look < seen.look => Comparison::WentBack,
            Some(_) => Comparison::LookAgain,
            None => self.notes.compare(seen),
        }
    }
}
