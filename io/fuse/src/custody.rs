//! Which process answers for a connection: its **holder**, who may have named an **heir**.
//!
//! Both are in one word of memory that they and their side processes share, so a handover takes effect in one
//! step, whoever is killed or stopped when. Until the heir has taken over, the holder can withdraw. The side
//! processes of the one that dies end the connection only if it was the holder. Nothing here allocates or locks.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::sys;

const NOBODY: u32 = 0;
/// In the heir's place, once the holder has died.
const ENDED: u32 = u32::MAX;

/// Processes are numbered from one, in the order in which they were named.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Word {
    holder: u32,
    heir: u32,
}

/// One process's view.
#[derive(Clone, Copy)]
pub struct Custody {
    word: &'static AtomicU64,
    /// The last number that was given out.
    named: &'static AtomicU64,
    own: u32,
}

impl Custody {
    /// Also returns the file through which heirs share it.
    pub(crate) fn new() -> io::Result<(Custody, File)> {
        let file = sys::memory_file()?;
        file.set_len(2 * size_of::<u64>() as u64)?;
        let first = Custody::of(&file, 1)?;
        first.word.store(1 << 32, SeqCst);
        first.named.store(1, SeqCst);
        Ok((first, file))
    }

    pub(crate) fn of(file: &File, own: u32) -> io::Result<Custody> {
        let words = sys::words_in(file, 2)?;
        Ok(Custody { word: &words[0], named: &words[1], own })
    }

    fn read(self) -> Word {
        self.change(|_| None)
    }

    /// Returns what the word is afterwards.
    fn change(self, step: impl Fn(Word) -> Option<Word>) -> Word {
        let unpack = |it: u64| Word { holder: (it >> 32) as u32, heir: it as u32 };
        let pack = |it: Word| u64::from(it.holder) << 32 | u64::from(it.heir);
        let before = self.word.fetch_update(SeqCst, SeqCst, |it| step(unpack(it)).map(pack));
        let before = unpack(before.unwrap_or_else(|it| it));
        step(before).unwrap_or(before)
    }

    /// Returns the heir's number. An earlier heir can no longer take over.
    pub(crate) fn name_heir(self) -> u32 {
        let heir = self.named.fetch_add(1, SeqCst) as u32 + 1;
        self.change(|it| self.may_name(it).then_some(Word { heir, ..it }));
        heir
    }

    fn may_name(self, word: Word) -> bool {
        word.holder == self.own && word.heir != ENDED
    }

    /// Returns false if the heir has taken over already.
    #[must_use]
    pub fn withdraw(self) -> bool {
        self.change(|it| self.may_name(it).then_some(Word { heir: NOBODY, ..it })).holder
            == self.own
    }

    /// Returns false if the holder has withdrawn or died.
    #[must_use]
    pub fn take_over(self) -> bool {
        let ours = Word { holder: self.own, heir: NOBODY };
        self.change(|it| (it.heir == self.own).then_some(ours)).holder == self.own
    }

    /// The process has died, or its connection has. Returns whether it was the holder.
    pub(crate) fn end(self) -> bool {
        let step = |it: Word| match it.holder == self.own {
            true => Some(Word { heir: ENDED, ..it }),
            false => (it.heir == self.own).then_some(Word { heir: NOBODY, ..it }),
        };
        self.change(step).holder == self.own
    }

    /// Whether the process is not the holder, and never will be.
    pub(crate) fn is_over(self) -> bool {
        let Word { holder, heir } = self.read();
        holder != self.own && heir != self.own
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A holder is stopped and waits for an heir. A death is followed, at any later time, by its watchdog's step.
    #[derive(Clone, Copy, PartialEq)]
    enum Step {
        HolderGivesUp,
        HolderNamesAnother,
        HeirTakesOver,
        Dies(usize),
        WatchdogActs(usize),
    }

    fn play(steps: &[Step]) {
        let (holder, file) = Custody::new().unwrap();
        let both = [holder, Custody::of(&file, holder.name_heir()).unwrap()];
        let [mut serves, mut is_dead, mut has_aborted] = [[false; 2]; 3];
        for &step in steps {
            match step {
                Step::HolderGivesUp if !is_dead[0] => serves[0] = holder.withdraw(),
                Step::HolderNamesAnother if serves[0] && !is_dead[0] => _ = holder.name_heir(),
                Step::HeirTakesOver if !is_dead[1] => serves[1] = both[1].take_over(),
                Step::Dies(who) => is_dead[who] = true,
                Step::WatchdogActs(who) if is_dead[who] => has_aborted[who] = both[who].end(),
                _ => {}
            }
            assert_ne!(serves, [true; 2], "both have served");
            assert!(
                !(has_aborted[0] && serves[1] || has_aborted[1] && serves[0]),
                "one was cut off"
            );
        }
        let is_settled = |who| match is_dead[who] {
            true => steps
                .iter()
                .skip_while(|it| **it != Step::Dies(who))
                .any(|it| *it == Step::WatchdogActs(who)),
            false => who == 1 || steps.contains(&Step::HolderGivesUp),
        };
        let answers = |who: usize| serves[who] && !is_dead[who] || has_aborted[who];
        assert!(
            !(is_settled(0) && is_settled(1)) || answers(0) != answers(1),
            "callers would hang"
        );
    }

    fn play_all_orders(done: &mut Vec<Step>, all: &[Step]) {
        play(done);
        for &step in Vec::from_iter(all.iter().filter(|it| !done.contains(it))) {
            done.push(step);
            play_all_orders(done, all);
            done.pop();
        }
    }

    #[test]
    fn in_every_order_of_events_exactly_one_process_serves_the_connection_or_ends_it() {
        use Step::*;
        let own = [HolderGivesUp, HolderNamesAnother, HeirTakesOver];
        let deaths = [Dies(0), Dies(1), WatchdogActs(0), WatchdogActs(1)];
        play_all_orders(&mut Vec::new(), &[&own[..], &deaths].concat());
    }
}
