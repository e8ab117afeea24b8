//! A keeper on a disk that can tear a write, go back, rot or be emptied.

use baton_keeper::keeper::ring::{BLOCK, RING_BYTES_MIN};
use baton_keeper::keeper::{Condition, Effect, Keeper, Link, Write};
use baton_keeper::message::{DiskId, Life};
use baton_keeper::{FromKeeper, ToKeeper};
use bytes::Bytes;
use fastrand::Rng;

const SECTOR: usize = 512;

pub struct Machine {
    pub core: Option<Keeper>,
    pub image: Vec<u8>,
    writing: Option<Write>,
    /// Where the last whole writes began, in order.
    pub written: Vec<usize>,
    pub sent: Vec<(Link, FromKeeper)>,
}

impl Machine {
    pub fn new(ring_bytes: usize, rng: &mut Rng) -> Machine {
        let image = vec![0; ring_bytes];
        let mut it =
            Machine { core: None, image, writing: None, written: Vec::new(), sent: Vec::new() };
        it.start(rng);
        it
    }

    pub fn start(&mut self, rng: &mut Rng) -> Condition {
        let start = || Keeper::start(&self.image, Life(rng.u64(..)), DiskId(rng.u64(..))).unwrap();
        self.core.get_or_insert_with(start).condition_at_start()
    }

    /// Any of the sectors of a write that is under way may reach the disk, or be left as garbage.
    pub fn cut_power(&mut self, rng: &mut Rng) {
        self.core = None;
        let Some(Write { offset, bytes }) = self.writing.take() else { return };
        for (old, new) in self.image[offset as usize..].chunks_mut(SECTOR).zip(bytes.chunks(SECTOR))
        {
            match rng.u8(..5) {
                0 => rng.fill(old),
                1 => {}
                _ => old.copy_from_slice(new),
            }
        }
    }

    /// Flips a bit in the header of the batch that was written so many before the last.
    pub fn rot(&mut self, before_last: usize) {
        if let Some(offset) = self.written.iter().rev().nth(before_last) {
            self.image[offset + 24] ^= 1;
        }
    }

    pub fn hear(&mut self, link: Link, message: ToKeeper) {
        self.drive(|core, out| core.heard(link, message, out));
    }

    pub fn poll(&mut self) {
        self.drive(Keeper::poll);
    }

    pub fn sync(&mut self) {
        if let Some(Write { offset, bytes }) = self.writing.take() {
            self.image[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
            self.written.push(offset as usize);
            self.drive(Keeper::synced);
        }
    }

    pub fn call(&mut self, message: ToKeeper) -> FromKeeper {
        self.hear(Link(u64::MAX), message);
        for _ in 0..2 {
            self.poll();
            self.sync();
        }
        self.sent.pop().expect("every call is answered").1
    }

    fn drive(&mut self, step: impl FnOnce(&mut Keeper, &mut Vec<Effect>)) {
        let (Some(core), mut out) = (&mut self.core, Vec::new()) else { return };
        step(core, &mut out);
        core.check_invariants();
        for effect in out {
            match effect {
                Effect::Send { link, message } => self.sent.push((link, message)),
                Effect::Write(write) => {
                    assert!(
                        [write.offset as usize, write.bytes.len()].iter().all(|it| it % BLOCK == 0)
                    );
                    assert_eq!(self.writing.replace(write), None);
                }
            }
        }
    }
}

mod alone {
    use baton_keeper::Stamp;
    use baton_keeper::keeper::Unusable;
    use baton_keeper::message::{Call, Caller, Refusal, Reply, Subject};
    use baton_protocol::ShardId;
    use baton_protocol::sabotage::{Defence, without};

    use super::*;

    fn message(file_system: u64, call: Call) -> ToKeeper {
        ToKeeper::Call {
            caller: Caller { file_system, subject: Subject::Log(ShardId(0)), nonce: 1 },
            call,
        }
    }

    fn call(machine: &mut Machine, call: Call) -> Reply {
        let FromKeeper::Reply { reply, .. } = machine.call(message(7, call)) else { panic!() };
        reply
    }

    fn append(machine: &Machine, position: u64, len: usize) -> Call {
        let (writer, life) =
            (Stamp::default().writer, machine.core.as_ref().unwrap().status().life);
        Call::Append { writer, life, position, record: Bytes::from(vec![position as u8; len]) }
    }

    fn note(end: u64) -> Call {
        Call::Note { stamp: Stamp { swaps: end + 1, end, ..Stamp::default() }, catches_up: None }
    }

    fn with_records(count: u64, rng: &mut Rng) -> Machine {
        let mut machine = Machine::new(RING_BYTES_MIN, rng);
        call(&mut machine, note(0));
        for position in 0..count {
            let append = append(&machine, position, 100);
            assert_eq!(call(&mut machine, append), Reply::Synced { end: position + 1 });
        }
        machine
    }

    fn restart(machine: &mut Machine, rng: &mut Rng) -> (Condition, usize) {
        machine.cut_power(rng);
        let condition = machine.start(rng);
        let seal = Call::Seal { writer: Stamp::default().writer, from: 0 };
        let Reply::Records(it) = call(machine, seal) else { panic!() };
        assert!(it.records.iter().zip(0..).all(|(record, position)| record[0] == position));
        (condition, it.records.len())
    }

    #[test]
    fn a_torn_write_harms_no_earlier_one_wherever_the_ring_stands() {
        for seed in 0..400 {
            let (rng, count) = (&mut Rng::with_seed(seed), seed % 40);
            let mut machine = with_records(count, rng);
            machine.hear(Link(0), message(7, append(&machine, count, 5000)));
            machine.poll();
            assert!(machine.sent.is_empty());
            let (condition, kept) = restart(&mut machine, rng);
            assert_eq!(condition, Condition::Whole);
            assert!((count..=count + 1).contains(&(kept as u64)), "seed {seed}");
        }
    }

    #[test]
    fn rot_before_a_good_batch_makes_the_disk_another_one() {
        let rotten = |before_last| {
            let rng = &mut Rng::with_seed(1);
            let mut machine = with_records(12, rng);
            let disk = machine.core.as_ref().unwrap().status().disk;
            machine.rot(before_last);
            let found = restart(&mut machine, rng);
            call(&mut machine, note(0));
            assert_eq!(restart(&mut machine, rng), (Condition::Whole, found.1));
            (found, machine.core.unwrap().status().disk == disk)
        };
        assert_eq!(rotten(0), ((Condition::Whole, 11), true));
        for before_last in 1..=4 {
            assert_eq!(rotten(before_last), ((Condition::Damaged, 0), false));
        }
        assert_eq!(
            rotten(6),
            ((Condition::Whole, 12), true),
            "the snapshot stands in for that batch"
        );
        assert_eq!(
            without(Defence::DamagedRingsCountAsEmpty, || rotten(2)),
            ((Condition::Whole, 9), true)
        );
    }

    #[test]
    fn a_full_ring_refuses_records_and_still_takes_the_note_that_frees_it() {
        let mut machine = with_records(0, &mut Rng::with_seed(1));
        let mut add = |position, drained| {
            call(&mut machine, note(drained));
            let append = append(&machine, position, 6000);
            call(&mut machine, append)
        };
        assert_eq!([add(0, 0), add(1, 0)], [1, 2].map(|end| Reply::Synced { end }));
        assert_eq!(add(2, 0), Reply::Refused(Refusal::Full));
        assert_eq!(add(2, 1), Reply::Synced { end: 3 });
    }

    #[test]
    fn a_file_of_another_size_is_not_taken_for_the_ring() {
        let rng = &mut Rng::with_seed(1);
        let mut machine = with_records(12, rng);
        machine.image.resize(2 * RING_BYTES_MIN, 0);
        assert_eq!(restart(&mut machine, rng), (Condition::Damaged, 0));
        assert_eq!(Keeper::start(&[0; 100], Life(1), DiskId(1)).err(), Some(Unusable::Size(100)));
    }

    #[test]
    fn only_an_order_that_names_its_file_system_makes_a_keeper_serve_another() {
        let mut machine = with_records(3, &mut Rng::with_seed(1));
        for (replaces, serves, subjects) in [(None, 7, 1), (Some(9), 7, 1), (Some(7), 8, 0)] {
            let FromKeeper::Status(status) =
                machine.call(ToKeeper::Found { file_system: 8, replaces })
            else {
                panic!()
            };
            assert_eq!((status.file_system, status.subjects), (Some(serves), subjects));
        }
        assert_eq!(call(&mut machine, Call::Ask), Reply::Refused(Refusal::OtherFileSystem(8)));
    }
}
