//! This client's copy of the locks that it holds on one file. The shard's is the one that counts.

use baton_protocol::{Lock, LockMode};

#[derive(Default)]
pub(crate) struct Locks(pub Vec<Lock>);

fn meet(a: &Lock, b: &Lock) -> bool {
    (a.kind, a.owner) == (b.kind, b.owner) && a.first <= b.last && b.first <= a.last
}

impl Locks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn any_is_exclusive(&self) -> bool {
        self.0.iter().any(|held| held.mode == LockMode::Exclusive)
    }

    /// Every `close` unlocks, and nearly always nothing.
    pub fn is_needless(&self, lock: &Lock) -> bool {
        lock.mode == LockMode::Unlock && !self.0.iter().any(|held| meet(held, lock))
    }

    /// Whether `lock` makes an exclusive one shared, of these or of those that are `coming`.
    pub fn is_downgrade<'a>(&'a self, lock: &Lock, coming: impl Iterator<Item = &'a Lock>) -> bool {
        let is_replaced = |held: &Lock| held.mode == LockMode::Exclusive && meet(held, lock);
        lock.mode == LockMode::Shared && self.0.iter().chain(coming).any(is_replaced)
    }

    pub fn apply(&mut self, lock: Lock) {
        for held in self.0.extract_if(.., |held| meet(held, &lock)).collect::<Vec<_>>() {
            if held.first < lock.first {
                self.0.push(Lock { last: lock.first - 1, ..held });
            }
            if lock.last < held.last {
                self.0.push(Lock { first: lock.last + 1, ..held });
            }
        }
        if lock.mode != LockMode::Unlock {
            self.0.push(lock);
        }
    }

    /// The steps that would take `lock` back, never letting go of what was held before it.
    pub fn undoing(&self, lock: Lock) -> Vec<Lock> {
        let mut gaps = Locks(vec![lock]);
        let mut steps = Vec::new();
        for held in self.0.iter().filter(|held| meet(held, &lock)) {
            let (first, last) = (held.first.max(lock.first), held.last.min(lock.last));
            gaps.apply(Lock { mode: LockMode::Unlock, ..*held });
            steps.extend((held.mode != lock.mode).then_some(Lock { first, last, ..*held }));
        }
        steps.extend(gaps.0.into_iter().map(|gap| Lock { mode: LockMode::Unlock, ..gap }));
        steps
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::LockMode::*;

    use baton_protocol::LockKind;

    use super::*;

    fn lock(mode: LockMode, first: u64, last: u64) -> Lock {
        Lock { kind: LockKind::Range, mode, owner: 1, pid: 1, first, last }
    }

    #[test]
    fn undoing_a_lock_restores_what_it_covered() {
        let mut locks = Locks::default();
        locks.apply(lock(Shared, 0, 19));
        locks.apply(lock(Unlock, 0, 9));
        assert!(locks.is_needless(&lock(Unlock, 0, 9)));
        assert_eq!(
            locks.undoing(lock(Exclusive, 5, 30)),
            [lock(Shared, 10, 19), lock(Unlock, 5, 9), lock(Unlock, 20, 30)]
        );
    }
}
