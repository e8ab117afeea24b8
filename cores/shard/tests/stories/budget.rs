//! Files and directories that are many times larger than a turn's budget, or than a log record.
//! The shard asserts that no piece of work passes its budget.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::message::{Cap, Fact};
use baton_protocol::*;
use baton_shard::{Event, Limits};

use crate::stage::*;

const WRITER: Client = Client(2);
const SECOND: Duration = Duration::from_secs(1);
const SIZE: u64 = 600;

fn small() -> Limits {
    Limits { keys_per_turn: 32, record_bytes: 256, fragments: usize::MAX, ..Limits::default() }
}

/// A file that straddles two windows, and what each of its bytes should be: the number of the
/// block that holds it, or zero in a hole. No block has any contents, and nothing reads one.
struct Modelled {
    stage: Stage,
    at: usize,
    dir: Id,
    entry: Entry,
    token: Token,
    model: Vec<u64>,
    blocks: u64,
}

const START: u64 = WINDOW - SIZE / 2;

impl Modelled {
    fn new() -> Modelled {
        // With so few dirty keys allowed, freeing goes only as fast as pages are written.
        Modelled::with(Limits { dirty_bytes: 4 << 10, ..small() })
    }

    fn with(limits: Limits) -> Modelled {
        let mut stage = Stage::with(limits);
        stage.is_store_slow = true;
        let dir = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
        let reply = stage.call(WRITER, A, create(dir, "cache", Kind::File, true));
        let (token, entry) = (Token(reply.seq.0), created(reply));
        let mut file =
            Modelled { stage, at: A, dir, entry, token, model: vec![0; SIZE as usize], blocks: 0 };
        file.call(Op::Release { id: entry.id, token, release: Release::Buffer });
        file
    }

    /// Returns how long it took.
    fn call(&mut self, op: Op) -> Duration {
        let mut took = Duration::ZERO;
        let request = self.stage.ask_handling(WRITER, self.at, op, vec![Cap::Inode(self.entry.id)]);
        let reply = (1..20_000).find_map(|step| {
            if step % 500 == 0 {
                // A real client keeps its hold alive while a change waits for the backlog.
                let (id, token) = (self.entry.id, self.token);
                self.stage.ask(WRITER, self.at, Op::RenewHold { id, token });
            }
            self.stage.reply(WRITER, self.at, &request).or_else(|| {
                self.stage.pass(SECOND / 100);
                took += SECOND / 100;
                None
            })
        });
        reply.expect("a reply").outcome.unwrap();
        self.stage.send(WRITER, self.at, message::ToShard::Goodbye);
        self.stage.break_link(WRITER, self.at);
        took
    }

    fn block(&self, number: u64) -> BlockId {
        BlockId { session: SessionId(WRITER.0), token: self.token, number }
    }

    /// One flush, with a new block for each window. The ranges may overlap.
    fn write(&mut self, ranges: impl Iterator<Item = (u64, u64)>) {
        let mut extents = Vec::new();
        for (start, end) in ranges {
            for (half, start, end) in [(1, start, end.min(SIZE / 2)), (2, start.max(SIZE / 2), end)]
            {
                if start < end {
                    let block = self.block(self.blocks + half);
                    self.model[start as usize..end as usize].fill(block.number);
                    let empty = (Default::default(), store::Version(String::new()));
                    self.stage.store.insert(block.key(self.entry.id), empty);
                    let source = Source::Block {
                        block,
                        at: start as u32,
                        block_len: SIZE as u32,
                        hash: Default::default(),
                    };
                    extents.push(Extent { offset: START + start, len: end - start, source });
                }
            }
        }
        self.blocks += 2;
        self.call(Op::Flush(flush(self.entry.id, self.token, extents)));
    }

    fn shred(&mut self) {
        self.write((0..SIZE).step_by(2).map(|at| (at, at + 1)));
    }

    fn punch(&mut self, start: u64, end: u64) {
        self.model[start as usize..end as usize].fill(0);
        let hole = Extent { offset: START + start, len: end - start, source: Source::Hole };
        self.call(Op::Flush(flush(self.entry.id, self.token, vec![hole])));
    }

    fn truncate(&mut self, size: u64) {
        self.model[size.saturating_sub(START) as usize..].fill(0);
        let change = AttrChange { size: Some(size), ..AttrChange::default() };
        self.call(Op::SetAttr { id: self.entry.id, change });
    }

    /// Reads the layout piece by piece, and holds it and the inode against the model.
    #[track_caller]
    fn check(&mut self) -> Inode {
        let (id, mut offset, mut found) = (self.entry.id, 0, vec![0; SIZE as usize]);
        while offset < u64::MAX {
            let op = Op::Layout { id, offset, len: u64::MAX - offset, neighbours: false };
            let reply = self.stage.call_once(self.at, op);
            let [Fact::Inode { layout: Some(layout), .. }] = &reply.facts[..] else { panic!() };
            for Extent { offset, len, source } in &layout.extents {
                let Source::Block { block, at, .. } = source else { panic!("{source:?}") };
                assert_eq!(u64::from(*at), offset - START);
                assert!(self.stage.store.contains_key(&block.key(id)), "a used block was deleted");
                found[*at as usize..][..*len as usize].fill(block.number);
            }
            offset = layout.covers.end;
        }
        assert_eq!(found, self.model);
        let inode = self.stage.inode(self.at, id).unwrap();
        let stored = self.model.iter().filter(|block| **block > 0).count() as u64;
        assert!(inode.stored == stored || inode.is_freeing && inode.stored > stored, "{inode:?}");
        assert!(inode.stored <= inode.size);
        inode
    }

    /// Once the background has finished, the count is exact and only used blocks are left.
    #[track_caller]
    fn check_at_rest(&mut self) {
        self.stage.pass(60 * SECOND);
        assert!(!self.check().is_freeing);
        let used: BTreeSet<_> = self.model.iter().filter(|block| **block > 0).collect();
        assert_eq!(self.stage.keys("data/i"), used.len());
    }
}

#[test]
fn a_truncate_is_whole_at_once_and_its_freeing_follows_a_move_and_survives_a_takeover() {
    let mut file = Modelled::new();
    file.shred();
    file.truncate(START + 9);
    assert!(file.check().is_freeing);

    file.stage.hand_over(file.dir, A, B);
    file.stage.pass(SECOND / 5);
    file.at = B;
    file.write([(400, 410)].into_iter());
    assert!(file.check().is_freeing);

    file.stage.paused = vec![B];
    file.at = file.stage.start(ShardId(1));
    assert!(file.check().is_freeing);
    file.check_at_rest();
    assert!(file.stage.events.contains(&Event::Freed { file: file.entry.id }));
}

#[test]
fn a_file_truncated_to_nothing_holds_nothing_at_once() {
    let mut file = Modelled::new();
    file.shred();
    file.truncate(0);
    file.write([(3, 5)].into_iter());
    let inode = file.check();
    assert!(inode.is_freeing && inode.stored == 2, "{inode:?}");
    file.check_at_rest();
}

#[test]
fn cuts_upon_cuts_match_a_model_and_free_exactly_the_unused_blocks() {
    for seed in 1..=4u64 {
        let (mut file, mut state) = (Modelled::new(), seed);
        let mut below = move |bound: u64| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) % bound
        };
        for _ in 0..40 {
            let start = below(SIZE);
            let end = start + 1 + below(SIZE - start);
            match below(6) {
                0 | 1 => file.shred(),
                2 => file.punch(start, end),
                3 => file.truncate(START + start),
                4 => file.write([(start, end)].into_iter()),
                _ => file.write((0..30).map(|_| below(SIZE - 40)).map(|at| (at, at + 1 + at % 40))),
            }
            file.check();
        }
        file.check_at_rest();
    }
}

#[test]
fn changes_neither_wait_nor_fail_behind_a_cut_that_a_lost_page_has_stopped() {
    let (dirty_age, page_bytes) = (SECOND / 10, 2000);
    let mut file = Modelled::with(Limits { cache_bytes: 0, page_bytes, dirty_age, ..small() });
    file.shred();
    file.stage.pass(5 * SECOND);
    // The leaf with the extent in the middle of the file is lost. No change below reads that far.
    let middle = codec::encode(&(START + SIZE / 2, 1u64));
    let has_it = |body: &[u8]| body.windows(middle.len()).any(|it| *it == *middle);
    let lost = file.stage.store.extract_if(.., |key, it| key.starts_with("leaf/") && has_it(&it.0));
    let lost: Vec<_> = lost.collect();
    assert_eq!(lost.len(), 1);

    let (id, token) = (file.entry.id, file.token);
    let refusal = (0..40).find_map(|round| {
        let extents = (0..SIZE / 2).map(|at| Extent::inline(2 * at, "x".into()));
        let mut write = flush(id, token, extents.collect());
        write.size_at_least = START + SIZE;
        let empty = AttrChange { size: Some(0), ..AttrChange::default() };
        [Op::SetAttr { id, change: empty }, Op::Flush(write)].into_iter().find_map(|op| {
            let request = file.stage.ask_handling(WRITER, A, op, vec![Cap::Inode(id)]);
            file.stage.await_reply(WRITER, A, &request).0.outcome.err().map(|error| (round, error))
        })
    });
    assert_eq!(refusal, None);
    assert!(file.stage.inode(A, id).unwrap().is_freeing);

    file.stage.store.extend(lost);
    file.stage.pass(60 * SECOND);
    assert!(!file.stage.inode(A, id).unwrap().is_freeing);
}

#[test]
fn a_file_that_is_removed_while_it_is_being_freed_leaves_nothing() {
    let mut file = Modelled::new();
    let (id, token) = (file.entry.id, file.token);
    file.shred();
    file.stage.call_once(
        A,
        Op::Unlink { dir: file.dir, name: name("cache"), entry: file.entry, grounds: None },
    );
    for _ in 0..3 {
        file.stage.pass(LEASES.write / 2);
        file.shred();
    }
    file.punch(1, SIZE - 1);
    file.shred();
    file.call(Op::Release { id, token, release: Release::Hold });
    file.stage.pass(LEASES.write);
    assert_eq!((file.stage.inode(A, id), file.stage.keys("data/i")), (Err(Error::Stale), 0));
    assert_eq!(file.stage.status(A).dirty_bytes, 0);
}

#[test]
fn the_search_for_garbage_goes_on_where_it_stopped_and_spares_a_block_that_is_used_last() {
    let mut file = Modelled::new();
    file.shred();
    file.call(Op::Release { id: file.entry.id, token: file.token, release: Release::Hold });
    let (mut blocks, mut next, mut questions) = (vec![file.block(2), file.block(9)], Some(0), 0);
    while let Some(offset) = next {
        let op = Op::FindGarbage { id: file.entry.id, blocks, offset, ignore_holds: false };
        let outcome = file.stage.call_once(A, op).outcome;
        let Ok(Outcome::Garbage { blocks: left, resume_at }) = outcome else { panic!() };
        (blocks, next, questions) = (left, resume_at, questions + 1);
    }
    assert!(blocks == [file.block(9)] && questions > 5, "{blocks:?} after {questions}");
}

#[test]
fn a_directory_full_of_tombstones_is_listed_and_removed_over_several_turns() {
    let mut stage = Stage::with(Limits { dirty_age: 1000 * SECOND, ..small() });
    let dir = stage.make(A, Id::ROOT, "frames", Kind::Directory);
    let unlink =
        |called: &str, entry| Op::Unlink { dir: dir.id, name: name(called), entry, grounds: None };
    for frame in 0..500 {
        let entry = stage.make(A, dir.id, &frame.to_string(), Kind::File);
        stage.call_once(A, unlink(&frame.to_string(), entry)).outcome.unwrap();
    }
    assert!(stage.names(A, dir.id).is_empty());

    // The new name lies in a gap that the listing has just recorded.
    let entry = stage.make(A, dir.id, "late", Kind::File);
    let rmdir = Op::Unlink { dir: Id::ROOT, name: name("frames"), entry: dir, grounds: None };
    assert_eq!(stage.call_once(A, rmdir.clone()).outcome, Err(Error::NotEmpty));
    assert_eq!(stage.names(A, dir.id), ["late"]);
    stage.call_once(A, unlink("late", entry)).outcome.unwrap();
    stage.call_once(A, rmdir).outcome.unwrap();
}

#[test]
fn more_holds_and_orphans_than_one_round_looks_at_all_end_in_a_few_rounds() {
    let mut stage = Stage::with(small());
    for number in 0..700 {
        let called = number.to_string();
        let entry = created(stage.call_once(A, create(Id::ROOT, &called, Kind::File, true)));
        let unlink = Op::Unlink { dir: Id::ROOT, name: name(&called), entry, grounds: None };
        stage.call_once(A, unlink).outcome.unwrap();
    }
    assert_eq!(stage.status(A).holds, 700);
    stage.pass(LEASES.write + 3 * LEASES.read);
    let reaped = stage.events.iter().filter(|event| matches!(event, Event::Reaped { .. })).count();
    assert_eq!((stage.status(A).holds, reaped), (0, 700));
}

#[test]
fn a_change_that_spans_several_records_counts_only_if_all_of_them_are_there() {
    let mut file = Modelled::with(small());
    file.shred();
    let records = file.stage.store.iter().filter(|(key, _)| key.starts_with("log/"));
    assert!(records.map(|(_, (body, _))| body.len()).max() <= Some(small().record_bytes));

    for _ in 0..2 {
        // The server dies when it has appended only the first few records of a long flush.
        let before = file.stage.keys("log/0/");
        let extents = (0..SIZE).step_by(2).map(|at| Extent::inline(START + at + 1, "x".into()));
        let long = Op::Flush(flush(file.entry.id, file.token, extents.collect()));
        let request = file.stage.ask(WRITER, file.at, long);
        while file.stage.keys("log/0/") < before + 3 {
            file.stage.pass(SECOND / 100);
        }
        assert_eq!(file.stage.reply(WRITER, file.at, &request), None);
        file.stage.paused.push(file.at);

        // The second successor also replays what the first wrote after the unfinished group.
        file.at = file.stage.start(ShardId(0));
        file.check();
        file.write((0..SIZE).step_by(20).map(|at| (at, at + 1)));
    }
}

#[test]
fn rewriting_a_file_again_and_again_does_not_wait_for_an_old_cut_to_be_freed() {
    let mut file = Modelled::new();
    let id = file.entry.id;
    for start in (0..20_000).step_by(200) {
        let extents =
            (start..start + 200).map(|at| Extent::inline(2 * WINDOW + 2 * at, "x".into()));
        file.call(Op::Flush(flush(id, file.token, extents.collect())));
    }
    file.truncate(0);
    for _ in 0..20 {
        file.write((0..40).step_by(2).map(|at| (at, at + 1)));
        file.truncate(0);
    }
    let Ok(inode) = file.stage.inode(A, id) else { panic!("the file is gone") };
    assert!(inode.is_freeing, "the rewriting has waited until the first cut was freed");
}

/// The stage's small limits make freeing slow, so thousands of extents stand for millions.
#[test]
fn a_punch_does_not_wait_for_the_freeing_of_a_large_cut() {
    let wait_behind = |extents: u64| {
        let mut file = Modelled::new();
        let (id, token, offset) = (file.entry.id, file.token, |at: u64| 2 * WINDOW + 2 * at);
        let end = 200 + extents + 13 * 400;
        for start in (0..end).step_by(200) {
            let extents = (start..start + 200).map(|at| Extent::inline(offset(at), "x".into()));
            file.call(Op::Flush(flush(id, token, extents.collect())));
        }
        let mut punch_from = |at| {
            let hole = Extent { offset: offset(at), len: 2 * (end - at), source: Source::Hole };
            file.call(Op::Flush(flush(id, token, vec![hole])))
        };
        // Each cut lies over the earlier ones, and the fourteenth hides those extents.
        for at in (1..14).map(|n| end - 400 * n).chain([200]) {
            assert!(punch_from(at) < SECOND);
        }
        let took = punch_from(0);
        assert!(took < LEASES.read + 2 * SECOND, "the next punch took {took:?}");
    };
    wait_behind(400);
    baton_known_bugs::expect_failure("K64", "the next punch took", || wait_behind(4000));
}

#[test]
fn neither_a_session_nor_a_shard_can_have_holds_without_bound() {
    let mut stage = Stage::with(Limits { holds: 8, ..Limits::default() });
    let open = |stage: &mut Stage, client, at, n: u64| {
        let op = create(Id::ROOT, &format!("{client}.{n}"), Kind::File, true);
        stage.call(Client(client), at, op).outcome.map(drop)
    };
    for client in 1..=4 {
        let outcomes = [0, 1, 2].map(|n| open(&mut stage, client, A, n));
        assert_eq!(outcomes, [Ok(()), Ok(()), Err(Error::TooManyHolds)]);
    }
    let successor = stage.start(ShardId(0));
    assert_eq!(open(&mut stage, 5, successor, 0), Err(Error::TooManyHolds));
    stage.pass(LEASES.write + 3 * SECOND);
    assert_eq!(open(&mut stage, 5, successor, 0), Ok(()));
}

#[test]
fn a_directory_whose_head_is_full_takes_no_new_name_but_gives_old_ones_up() {
    let mut stage = Stage::with(Limits { page_bytes: 256, leaves: 4, ..Limits::default() });
    let made = (0..40).map(|n| stage.make(A, Id::ROOT, &n.to_string(), Kind::File));
    let made: Vec<_> = made.collect();
    stage.pass(2 * stage.limits.dirty_age);
    let refused = stage.call_once(A, create(Id::ROOT, "more", Kind::File, false));
    assert_eq!(refused.outcome, Err(Error::NoSpace));
    let unlink = Op::Unlink { dir: Id::ROOT, name: name("0"), entry: made[0], grounds: None };
    assert_eq!(stage.call_once(A, unlink).outcome, Ok(Outcome::Removed));
}

#[test]
fn a_change_fails_rather_than_wait_for_a_backlog_that_lost_pages_have_stopped() {
    let (dirty_age, page_bytes) = (SECOND / 10, 400);
    let mut file = Modelled::with(Limits { cache_bytes: 0, page_bytes, dirty_age, ..small() });
    let (id, token) = (file.entry.id, file.token);
    let offset = |stretch: u64, at: u64| WINDOW + 2 * (200 * stretch + at);
    for stretch in 0..40 {
        let extents = (0..200).map(|at| Extent::inline(offset(stretch, at), "x".into()));
        file.call(Op::Flush(flush(id, token, extents.collect())));
    }
    file.stage.pass(5 * SECOND);
    // Each stretch loses a leaf, which its punch does not read and its freeing does.
    for stretch in 0..40 {
        let middle = codec::encode(&(offset(stretch, 100), 1u64));
        let has_it = |body: &[u8]| body.windows(middle.len()).any(|it| *it == *middle);
        file.stage.store.retain(|key, it| !(key.starts_with("leaf/") && has_it(&it.0)));
    }
    let refusal = (0..40).find_map(|stretch| {
        let hole = Extent { offset: offset(stretch, 0), len: 300, source: Source::Hole };
        let punch = Op::Flush(flush(id, token, vec![hole]));
        let request = file.stage.ask_handling(WRITER, A, punch, vec![Cap::Inode(id)]);
        file.stage.await_reply(WRITER, A, &request).0.outcome.err().map(|error| (stretch, error))
    });
    assert!(matches!(refusal, Some((30.., Error::Corrupt))), "{refusal:?}");
}

#[test]
fn a_search_for_garbage_does_not_wait_for_its_directory_to_be_written_back() {
    let mut file =
        Modelled::with(Limits { dirty_bytes: 128 << 10, record_bytes: 4 << 20, ..small() });
    file.stage.unwritable = Some("dir/");
    file.shred();
    file.write([(1, 2)].into_iter());
    file.stage.pass(10 * SECOND);
    file.stage.events.clear();
    file.write([(1, 2)].into_iter());
    file.stage.pass(SECOND / 4);
    assert!(file.stage.events.iter().any(|it| matches!(it, Event::Freed { .. })));
    file.check();
}
