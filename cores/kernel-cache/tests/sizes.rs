//! [`Size`] against a model of how Linux sets an inode's size, in which any thread may stall at any step.

use baton_kernel_cache::{Mark, Size};
use baton_protocol::Inode;
use fastrand::Rng;

/// What a thread of a program, or of the mount, does next.
#[derive(Clone, Copy, Debug)]
enum Step {
    Idle,
    /// `getattr` or a short read. The kernel has noted its version of the inode.
    Asked {
        version: u64,
        only_lowers: bool,
    },
    Answered {
        version: u64,
        only_lowers: bool,
        size: u64,
    },
    /// It has the lock, and its request has not been read yet.
    Changing,
    Changed {
        size: u64,
    },
    Writing {
        offset: u64,
        has_written: bool,
    },
    Wrote {
        end: u64,
    },
    Voiding(Mark, u64),
    Lengthening(Mark, u64),
    Lengthened(Mark, u64),
    Looking,
    Saw(u64),
    Passing,
    Passed,
    /// It has the lock, and has read the size in order to put it back after a failed write.
    RollingBack(u64),
    Refused,
}

struct World {
    rng: Rng,
    file: Inode,
    size: Size,
    believed: u64,
    version: u64,
    is_locked: bool,
}

impl World {
    fn resize(&mut self, size: u64) {
        (self.file.size, self.file.data_version) = (size, self.file.data_version + 1);
    }

    fn believe(&mut self, size: u64) {
        (self.believed, self.version) = (size, self.version + 1);
    }

    fn begin(&mut self) -> Step {
        match self.rng.u8(..8) {
            0 => Step::Asked { version: self.version, only_lowers: self.rng.bool() },
            1 | 2 if !self.is_locked => {
                self.is_locked = true;
                let write = Step::Writing { offset: self.rng.u64(..8), has_written: false };
                if self.rng.bool() { write } else { Step::Changing }
            }
            3 => Step::Voiding(self.size.start_lengthening(self.file.size), self.file.size),
            4 => {
                self.size.start_look();
                Step::Looking
            }
            5 if self.size.start_pass() => Step::Passing,
            6 if !self.is_locked => {
                self.is_locked = true;
                Step::RollingBack(self.believed)
            }
            _ => {
                let by_another_mount = self.rng.u64(..10);
                self.resize(by_another_mount);
                Step::Idle
            }
        }
    }

    fn step(&mut self, step: Step, thread: u32) -> Step {
        match step {
            Step::Idle => return self.begin(),
            Step::Asked { version, only_lowers } => {
                if only_lowers {
                    self.size.may_end_at(self.file.size);
                } else {
                    self.size.heard_from(thread);
                    self.size.told(&self.file);
                }
                return Step::Answered { version, only_lowers, size: self.file.size };
            }
            Step::Answered { version, only_lowers, size } => {
                if version == self.version && (!only_lowers || size < self.believed) {
                    self.believe(size);
                }
            }
            Step::Changing => {
                self.size.heard_with_the_lock(None);
                self.size.will_be_set(self.file.size, thread);
                return Step::Changed { size: self.file.size };
            }
            Step::Changed { size } => {
                self.believe(size);
                self.is_locked = false;
            }
            Step::Writing { offset, has_written } => {
                self.size.heard_with_the_lock(Some(offset));
                if self.rng.u8(..4) == 0 {
                    return Step::Wrote { end: if has_written { offset } else { 0 } };
                }
                self.resize(self.file.size.max(offset + 1));
                self.size.will_reach(offset + 1, thread);
                let next_piece = Step::Writing { offset: offset + 1, has_written: true };
                return if self.rng.bool() { next_piece } else { Step::Wrote { end: offset + 1 } };
            }
            Step::Wrote { end } => {
                self.believe(self.believed.max(end));
                self.is_locked = false;
            }
            Step::Voiding(began, size) => {
                self.version += 1;
                return Step::Lengthening(began, size);
            }
            Step::Lengthening(began, size) => {
                if size > self.believed {
                    self.believe(size);
                }
                return Step::Lengthened(began, size);
            }
            Step::Lengthened(began, size) => self.size.end_lengthening(began, size),
            Step::Looking => {
                self.version += 1;
                return Step::Saw(self.believed);
            }
            Step::Saw(size) => self.size.end_look(Some(size)),
            Step::Passing => return if self.is_locked { step } else { Step::Passed },
            Step::Passed => self.size.end_pass(true),
            Step::RollingBack(size) => {
                self.size.heard_with_the_lock(None);
                assert!(self.size.may_be_believed(size), "it would be taken for a truncate");
                return Step::Refused;
            }
            Step::Refused => {
                self.size.forget_doubts();
                self.is_locked = false;
            }
        }
        Step::Idle
    }
}

#[test]
fn the_kernel_believes_no_size_that_has_been_ruled_out() {
    for seed in 0..20_000 {
        let file = Inode::default();
        let (rng, size) = (Rng::with_seed(seed), Size::new(&file));
        let mut world = World { rng, file, size, believed: 0, version: 0, is_locked: false };
        let (mut threads, mut story) = ([Step::Idle; 4], Vec::new());
        for _ in 0..150 {
            let number = world.rng.usize(..threads.len());
            // Half of them cannot be seen.
            threads[number] = world.step(threads[number], number.saturating_sub(1) as u32);
            story.push((number, threads[number]));
            let (believed, size) = (world.believed, &world.size);
            size.check_invariants();
            let is_within_bounds = size.may_seem_shorter_than(believed + 1)
                && (believed == 0 || size.may_seem_longer_than(believed - 1));
            assert!(
                is_within_bounds && size.may_be_believed(believed),
                "seed {seed}: {believed} after {story:?}"
            );
        }
    }
}

#[test]
fn a_write_that_could_be_an_append_is_worth_repeating_a_few_times_and_not_for_ever() {
    let mut size = Size::new(&Inode { size: 100, ..Inode::default() });
    let tries = [(); 9].map(|()| size.refuse_write(100));
    assert_eq!(tries, [true, true, true, true, true, true, true, false, true]);
    assert!((0..20).all(|_| size.refuse_write(50)));
}
